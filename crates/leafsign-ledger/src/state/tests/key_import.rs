//! Every replica refuses an import that could repeat a leaf.

use std::sync::Arc;

use leafsign_lms::{HashFamily, KeyParams, encode_hss_public_key};
use leafsign_protocol::Epoch;

use super::fixture::*;
use crate::state::{
    AdminEvent, CeilingId, Decision, EpochCause, EpochStart, KeyIndex, Restore, SectorState,
};

const IMPORTED_KEY: KeyIndex = KeyIndex(1);

fn parse_params(text: &str) -> KeyParams {
    KeyParams::parse(text, HashFamily::Sha256).unwrap()
}

/// Imports one top tree, whatever `name` and `params` are.
pub fn create_import(name: &str, params: &str, first_leaf: u64) -> [Decision; 2] {
    let [upload, Decision::Change(change)] = create_key(name, name.len() as u64 + 100, params, 100)
    else {
        panic!("a key's creation ends with a change");
    };
    let AdminEvent::CreateKey(mut key) = change.event else { panic!("the change creates a key") };
    key.public_key = encode_hss_public_key(key.params.level_count(), &[3; 56]).into();
    [upload, create_change(AdminEvent::ImportKey { key, first_leaf })]
}

fn create_ledger(generation: u8) -> Fixture {
    let mut fixture = Fixture::new("h5w8", 1);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
    let restore = Restore { sectors: vec![SectorState::Unplaced], ..Restore::default() };
    let start = fixture.create_epoch_start(EpochCause::Restored(restore), vec![32]);
    let epoch = Epoch::from_generation(generation, fixture.wall_time_ms + 10);
    fixture.start_epoch(EpochStart { epoch, ..start });
    fixture
}

#[test]
fn starts_at_a_whole_lower_tree_in_the_sector_of_the_generation() {
    for (generation, params, first_unused_leaf, expected) in [
        (0, "h10w8", 0, Ok(0)),
        (0, "h10w8", 895, Ok(895)),
        (0, "h5w8", 31, Ok(31)),
        (0, "h5w8/h5w8", 32, Ok(32)),
        (0, "h5w8/h5w8", 33, Ok(64)),
        (1, "h5w8/h5w8", 33, Ok(896)),
        (1, "h5w8/h5w8", 897, Ok(928)),
        (2, "h10w8", 5, Ok(960)),
        (0, "h10w8", 896, Err("from 896 on are set aside")),
        (0, "h5w8/h5w8", 865, Err("from 896 on are set aside")),
        (0, "h5w8/h5w8", 993, Err("leaves no top leaf unused")),
        (0, "h5w8/h5w8", u64::MAX, Err("leaves no top leaf unused")),
        (1, "h5w8", 0, Err("no leaf in generation 1")),
    ] {
        let state = create_ledger(generation).state;
        match (state.compute_import_start(parse_params(params), first_unused_leaf), expected) {
            (Ok(start), Ok(expected)) => assert_eq!(start, expected),
            (Err(error), Err(expected)) => assert!(error.to_string().contains(expected), "{error}"),
            (result, _) => panic!("{params} from leaf {first_unused_leaf} gives {result:?}"),
        }
    }
}

#[test]
fn counts_earlier_leaves_as_skipped_and_reserves_none() {
    let mut fixture = create_ledger(0);
    fixture.apply_valid(create_import("imported", "h5w8/h5w8", 64));
    let key = fixture.state.get_key(IMPORTED_KEY);
    let leaves = &key.leaves;
    assert_eq!((leaves.get_skipped(), leaves.skipped_by_import, leaves.ceiling), (64, 64, 0));
    assert_eq!((leaves.get_remaining(), leaves.recovery_leaves), (832, 128));
    assert!(key.is_frozen && !key.needs_slice(1, 0) && key.needs_slice(2, 0));

    let mark = fixture.state.header.accepted;
    fixture.apply_valid([Decision::Accept { mark, ceilings: vec![(IMPORTED_KEY, 96)] }]);
    let key = fixture.state.get_key(IMPORTED_KEY);
    assert!((0..2).all(|tree_index| !key.is_certifiable(tree_index, Some(u64::MAX))));
}

#[test]
fn refuses_a_first_leaf_inside_a_lower_tree_or_outside_the_sector() {
    Fixture::new("h5w8", 1).assert_refused(create_import("imported", "h10w8", 5));
    for (generation, first_leaf) in [(0, 33), (0, 896), (1, 864), (1, 960)] {
        let import = create_import("imported", "h5w8/h5w8", first_leaf);
        create_ledger(generation).assert_refused(import);
    }
}

#[test]
fn refuses_a_top_tree_that_the_state_or_a_lost_history_has() {
    let mut fixture = create_ledger(0);
    fixture.apply_valid(create_import("imported", "h10w8", 5));
    let id = CeilingId::from_public_key(&fixture.state.get_key(IMPORTED_KEY).identity.public_key);
    let mut restored = create_ledger(0);
    restored.state.absent_ceilings = Arc::new([(id, 0)].into());
    for params in ["h10w8", "h10w8/h5w8"] {
        fixture.assert_refused(create_import("other", params, 64));
        restored.assert_refused(create_import("other", params, 64));
    }
}
