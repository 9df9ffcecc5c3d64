//! What a signer keeps across a restart, and what it needs before it uses a replica.

use leafsign_protocol::Slot;
use leafsign_protocol::signer::{MarkTag, Readiness, TaggedMark};
use leafsign_signer::core::{Input, SavedState};

use crate::harness::*;

fn silence_remote_replicas(harness: &mut Harness) {
    harness.replicas[1..].iter_mut().for_each(|replica| replica.readiness = None);
}

#[test]
fn uses_no_replica_before_a_majority_has_replied() {
    let mut harness = Harness::create(10, None, 1000);
    silence_remote_replicas(&mut harness);
    harness.request(1, 0..1);
    harness.advance_ms(1000);
    assert!(harness.sent.is_empty(), "{:?}", harness.sent);
    assert!(harness.core.get_ledger_time_ms().is_err());
    assert_eq!(harness.core.get_saved_state().mark, None);
    assert_eq!(harness.last_heartbeat.as_ref().unwrap().job_capacity, 0);

    // A replica that votes while it catches up is not ready, and the ledger serves with it.
    harness.replicas[2].readiness = Some(Readiness::NotReady);
    harness.advance_ms(100);
    harness.open_session();
    assert_eq!(harness.take_batch().slot, Slot(0));
}

#[test]
fn opens_its_session_one_round_trip_after_its_start_with_a_region_down() {
    for (silent_index, round_trip_ms) in [(0, 60), (1, 60), (2, 30)] {
        let mut harness = Harness::create(10, None, 1000);
        harness.replicas[silent_index].readiness = None;
        harness.advance_ms(1 + round_trip_ms);
        harness.open_session();
        assert!(harness.core.check_ready().is_ok());
    }
}

#[test]
fn counts_the_revocations_of_a_replica_whose_clock_is_behind() {
    let mut harness = Harness::create(10, None, 1000);
    harness.replicas[0].clock_lag_ms = 20_000;
    harness.replicas[2].readiness = None;
    harness.advance_ms(200);
    harness.open_session();
    harness.request(1, 0..1);
    assert_eq!(harness.take_batch().slot, Slot(1));
}

#[test]
fn reports_no_seal_of_a_single_replica() {
    let mut harness = Harness::create(10, None, 1000);
    silence_remote_replicas(&mut harness);
    harness.replicas[0].readiness = Some(Readiness::Sealed("text of a revoked replica".into()));
    harness.advance_ms(300);
    assert!(!harness.core.get_metrics().is_ledger_sealed);
}

#[test]
fn keeps_serving_through_one_replica_until_a_clock_gap() {
    let mut harness = Harness::start();
    silence_remote_replicas(&mut harness);
    harness.advance_ms(1000);
    harness.sign_once(1, 0);

    // A memory snapshot has the revocations of its own time.
    harness.time.wall_ms += 20_000;
    harness.handle_input(Input::Timeout);
    harness.advance_ms(1000);
    assert!(harness.take_commands().is_empty());
}

#[test]
fn saves_its_highest_tagged_mark_beside_an_untagged_one() {
    let (mut harness, tag) = (Harness::start(), MarkTag([7; 16]));
    (harness.mark, harness.mark_tag) = (create_mark(1, 8), Some(tag));
    harness.sign_once(1, 0);
    // A replica of release 0.4.0 sends no tag.
    (harness.mark, harness.mark_tag) = (create_mark(1, 9), None);
    harness.advance_ms(200);
    let saved = SavedState::decode(&harness.core.get_saved_state().encode("ca"), "ca").unwrap();
    let expected = Some(TaggedMark { mark: create_mark(1, 8), tag });
    assert_eq!((saved.mark, saved.tagged_mark), (Some(create_mark(1, 9)), expected));
    assert_eq!(harness.last_heartbeat.unwrap().details.0.unwrap().tagged_mark, expected);
}
