//! No signature without a matching binding, or from a history that the signer knows to be lost.

use std::time::Duration;

use leafsign_protocol::signer::*;
use leafsign_protocol::*;
use leafsign_signer::core::{Input, SavedState, SavedStateError};
use leafsign_signer::jobs::{SignJob, SignJobError, sign_messages};

use crate::harness::*;

#[test]
fn signs_only_after_the_binding_and_raises_the_mark_first() {
    let mut harness = Harness::start();
    harness.request(1, 40..41);
    let batch = harness.take_batch();
    assert!(harness.sign_all().is_empty());

    harness.mark = create_mark(1, 9);
    harness.bind(&batch);
    assert_eq!(harness.core.get_saved_state().mark, Some(create_mark(1, 9)));
    let [(40, signature)] = &harness.sign_all()[..] else { panic!("expected one signature") };
    assert_eq!(signature.leaf_index, 3 * 1024 + 40);
    assert_eq!(harness.core.get_metrics().queue_depth, 0);
}

#[test]
fn ignores_a_result_that_differs_from_the_request_in_any_field() {
    let edits: [fn(&mut SignRequest); 4] = [
        |request| request.token_hash.0[31] ^= 1,
        |request| request.key_name = "other".into(),
        |request| request.request_id = "6".into(),
        |request| request.message_digest.0[31] ^= 1,
    ];
    for edit in edits {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        let mut clones_batch = harness.take_batch();
        edit(&mut clones_batch.requests[0]);
        harness.bind(&clones_batch);
        assert!(harness.sign_all().is_empty());
        assert_eq!(harness.take_batch().requests, [create_request(1, 5)]);
    }
}

#[test]
fn a_memory_copy_produces_the_same_signature() {
    let mut original = Harness::start();
    original.request(1, 5..6);
    let batch = original.take_batch();
    original.bind(&batch);
    let mut copy = original.clone();
    assert_eq!(original.sign_all()[0], copy.sign_all()[0]);
}

#[test]
fn refuses_to_sign_a_message_other_than_the_bound_one() {
    let mut harness = Harness::start();
    harness.request(1, 5..7);
    let batch = harness.take_batch();
    harness.bind(&batch);
    harness.run_tree_work();
    let (jobs, message) = (&harness.sign_jobs, 5u64.to_be_bytes());

    let results = sign_messages(&[(&jobs[0], &message), (&jobs[1], &message)]);
    assert!(matches!(results[1], Err(SignJobError::WrongMessage)));
    let sign_stream = |job: &SignJob| {
        let mut hashers = job.create_hashers();
        hashers.iter_mut().for_each(|hasher| hasher.update(&message));
        job.sign_stream(hashers)
    };
    let streamed = sign_stream(&jobs[0]).unwrap();
    assert_eq!(results[0].as_ref().unwrap(), &streamed);
    let result = sign_stream(&jobs[1]);
    assert!(matches!(result, Err(SignJobError::WrongMessage)));
}

#[test]
fn a_gap_in_either_clock_replaces_the_session_and_discards_replies() {
    for (wall_step_ms, monotonic_step_ms) in [(10_001, 0), (-10_001, 0), (0, 10_001)] {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        let batch = harness.take_batch();
        harness.time.wall_ms = harness.time.wall_ms.strict_add_signed(wall_step_ms);
        harness.time.monotonic += Duration::from_millis(monotonic_step_ms);

        harness.bind(&batch);
        assert!(harness.sign_all().is_empty());
        harness.advance_ms(35);
        assert_ne!(harness.open_session(), batch.session_id);
    }
}

#[test]
fn a_later_epoch_replaces_only_the_mark_that_it_was_checked_against() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let early_batch = harness.take_batch();
    harness.advance_ms(2);
    harness.mark = create_mark(1, 8);
    harness.sign_once(1, 6);

    harness.mark = create_mark(2, 3);
    harness.bind(&early_batch);
    assert!(harness.sign_all().is_empty());
    assert_eq!(harness.core.get_saved_state().mark, Some(create_mark(1, 8)));
}

#[test]
fn ignores_a_result_from_an_epoch_below_its_mark() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let batch = harness.take_batch();
    harness.mark = create_mark(2, 3);
    harness.advance_ms(200);
    harness.mark = create_mark(1, 9);
    harness.bind(&batch);
    assert!(harness.sign_all().is_empty());
}

#[test]
fn ignores_a_replica_whose_clock_is_behind() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let batch = harness.take_batch();
    harness.replicas[0].clock_lag_ms = 10_001;
    harness.bind(&batch);
    assert!(harness.sign_all().is_empty());
    harness.advance_ms(600);
    assert_eq!(harness.take_batch().slot, Slot(1));
    assert_eq!(harness.warnings.len(), 1);
}

#[test]
fn closes_the_session_only_after_the_last_signature() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let batch = harness.take_batch();
    harness.handle_input(Input::Shutdown);
    harness.request(1, 6..7);
    assert_eq!(harness.problems[&6].code, ErrorCode::Unavailable);
    harness.bind(&batch);
    harness.run_tree_work();
    assert!(harness.take_commands().is_empty());

    assert_eq!(harness.sign_all().len(), 1);
    let [(slot, sequence, SignerCommand::CloseSession { .. })] = harness.take_commands()[..] else {
        panic!("expected CloseSession");
    };
    assert!(!harness.core.is_closed());
    harness.answer(slot, sequence, Outcome::SessionClosed);
    assert!(harness.core.is_closed());
}

#[test]
fn saved_state_is_refused_only_if_it_names_another_authority() {
    let state = Harness::start().core.get_saved_state();
    assert_eq!(SavedState::decode(&state.encode("a"), "b"), Err(SavedStateError::OtherCluster));
    // Release 0.3.0 names no authority.
    let mut bytes = [b"leafsign-signer\x01", &leafsign_protocol::encode(&state)[..]].concat();
    bytes.extend(leafsign_protocol::MessageDigest::from_message(&bytes).0);
    assert_eq!(SavedState::decode(&bytes, "b"), Ok(state));
}

#[test]
fn saved_state_round_trips_and_detects_any_damage() {
    let state = Harness::start().core.get_saved_state();
    let bytes = state.encode("a");
    assert!(state.mark.is_some());
    assert_eq!(SavedState::decode(&bytes, "a"), Ok(state));
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        assert_eq!(SavedState::decode(&damaged, "a"), Err(SavedStateError::Checksum));
        assert_eq!(SavedState::decode(&bytes[..index], "a"), Err(SavedStateError::Checksum));
    }
}
