//! A replica that has lost a binding applies a correct log to the same state as one that has it.

use std::sync::Arc;

use leafsign_protocol::Refusal;

use super::fixture::*;
use crate::state::*;
use crate::storage::{Archive, FileSystem, MemoryFileSystem, StorageOptions};

const SEGMENT_HEADER_LEN: u64 = 32;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Damage {
    None,
    Record,
    RecordAndIndex,
}

const DAMAGES: [Damage; 3] = [Damage::None, Damage::Record, Damage::RecordAndIndex];

/// Binds `lost` to leaf 0 and `kept` to leaf 1, and damages the first binding. Returns its range.
fn create_fixture(damage: Damage) -> (Fixture, std::ops::Range<u64>) {
    let mut fixture = Fixture::with_lease(10);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: CLUSTER_VERSION }]);
    let start = fixture.archive.len();
    assert_eq!(fixture.sign_one("lost", Verdict::Bind(0)), Ok(0));
    let range = start..fixture.archive.len();
    assert_eq!(fixture.sign_one("kept", Verdict::Bind(1)), Ok(1));
    let (disk, len) = (MemoryFileSystem::new(), fixture.archive.len());
    let open =
        |len| Archive::open(Arc::new(disk.clone()), &StorageOptions::default(), len).unwrap();
    let mut copy = open(0);
    copy.append_raw(&fixture.archive.create_reader().read_raw(0, len, usize::MAX).unwrap())
        .unwrap();
    copy.create_sync_job().unwrap().run().unwrap();
    if damage != Damage::None {
        assert!(disk.flip_bit("archive-00000000", 8 * (SEGMENT_HEADER_LEN + start + 20)));
    }
    if damage == Damage::RecordAndIndex {
        disk.remove_file("archive-index-tail").unwrap();
    }
    fixture.archive = open(len);
    let is_inserted = fixture.archive.create_reader().insert_unknown_placeholders(start).unwrap();
    assert_eq!(is_inserted, damage != Damage::None);
    (fixture, range)
}

fn look_up(fixture: &mut Fixture, request_id: &str) -> Lookup {
    let (item, records) =
        (create_item(request_id, Verdict::Replay), Records::Archive(&mut fixture.archive));
    fixture.state.look_up(&item, &records).unwrap_or(Lookup::Damaged)
}

/// Runs `apply` on a replica with each kind of damage, and asserts that all reach one state.
fn assert_equal_states(apply: impl Fn(&mut Fixture, std::ops::Range<u64>)) {
    let states = DAMAGES.map(|damage| {
        let (mut fixture, range) = create_fixture(damage);
        apply(&mut fixture, range);
        fixture.state.encode()
    });
    assert!(states.iter().all(|state| *state == states[0]));
}

fn create_acceptance(range: std::ops::Range<u64>) -> Decision {
    Decision::AcceptLostRecords { ranges: vec![range], description: "accept".into() }
}

#[test]
fn lookup_never_reports_a_lost_request_as_unbound() {
    use Lookup::{Bound, Damaged, Unbound};
    let expected_lookups = [
        [Bound { leaf: 0 }, Bound { leaf: 1 }, Unbound],
        [Damaged, Bound { leaf: 1 }, Unbound],
        [Damaged, Bound { leaf: 1 }, Damaged],
    ];
    for (damage, expected) in DAMAGES.into_iter().zip(expected_lookups) {
        let (mut fixture, _) = create_fixture(damage);
        assert_eq!(
            ["lost", "kept", "new"].map(|id| look_up(&mut fixture, id)),
            expected,
            "{damage:?}"
        );
    }
}

#[test]
fn applies_a_logged_binding_and_still_refuses_a_second_one_of_an_intact_record() {
    assert_equal_states(|fixture, _| {
        assert_eq!(fixture.sign_one("new", Verdict::Bind(2)), Ok(2));
        assert_eq!(fixture.sign_one("kept", Verdict::Bind(3)), Err(Refusal::TreeNotReady));
    });
}

#[test]
fn replaces_a_lost_binding_only_if_the_named_leaf_is_unusable() {
    assert_equal_states(|fixture, _| {
        let replace = |leaf| Verdict::Replace { leaf, replaced_leaf: 0 };
        assert_eq!(fixture.sign_one("lost", replace(2)), Err(Refusal::TreeNotReady));
        fixture.apply_valid([create_faulty_skip(0..1)]);
        assert_eq!(fixture.sign_one("kept", replace(3)), Err(Refusal::TreeNotReady));
        assert_eq!(fixture.sign_one("lost", replace(4)), Ok(4));
        assert_eq!(fixture.sign_one("lost", replace(5)), Err(Refusal::TreeNotReady));
        assert_eq!(look_up(fixture, "lost"), Lookup::Bound { leaf: 4 });
    });
}

#[test]
fn every_replica_binds_a_lost_request_again_after_the_acceptance() {
    assert_equal_states(|fixture, range| {
        fixture.assert_refused([create_acceptance(range.start..fixture.archive.len() + 1)]);
        fixture.apply_valid([create_acceptance(range)]);
        assert_eq!(look_up(fixture, "new"), Lookup::Unbound);
        assert_eq!(fixture.sign_one("lost", Verdict::Bind(2)), Ok(2));
        assert_eq!(fixture.sign_one("lost", Verdict::Bind(3)), Err(Refusal::TreeNotReady));
        assert_eq!(look_up(fixture, "lost"), Lookup::Bound { leaf: 2 });
    });
}

/// Makes leaf 0 faulty, and leaf 1 void.
fn skip_both_bindings(fixture: &mut Fixture) {
    fixture.apply_valid([create_faulty_skip(0..1)]);
    Arc::make_mut(&mut crate::state::SharedKey::make_mut(&mut fixture.state.keys[0]).voided_leaves)
        .insert(1..2);
}

/// `Rebind` does not say which counter the replaced leaf moves to, and release 0.4.0 reads that from the record.
#[test]
fn rebinds_a_lost_binding_with_an_anchor_although_its_key_has_void_leaves() {
    assert_equal_states(|fixture, _| {
        skip_both_bindings(fixture);
        assert_eq!(fixture.sign_one("lost", Verdict::Rebind(2)), Ok(2));
    });
}

#[test]
#[should_panic(expected = "known issue: a rebind waits for a lost binding")]
fn known_issue_rebind_of_version_4_waits_for_a_lost_binding() {
    let (mut fixture, range) = create_fixture(Damage::Record);
    fixture.state.unanchored_archive_len = range.end;
    let can_check = |fixture: &mut Fixture| {
        let item = create_item("lost", Verdict::Rebind(2));
        fixture.state.read_checked_records(&item, &Records::Archive(&mut fixture.archive)).is_ok()
    };
    fixture.apply_valid([create_faulty_skip(0..1)]);
    assert!(can_check(&mut fixture), "the key has only faulty leaves");
    Arc::make_mut(&mut crate::state::SharedKey::make_mut(&mut fixture.state.keys[0]).voided_leaves)
        .insert(1..2);
    assert!(can_check(&mut fixture), "known issue: a rebind waits for a lost binding");
}
