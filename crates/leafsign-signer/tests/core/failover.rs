//! The choice of the home replica, resending, sessions and outages.

use std::time::Duration;

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::signer::Outcome;
use leafsign_protocol::signer::SignResult;
use leafsign_protocol::signer::*;
use leafsign_protocol::*;
use leafsign_signer::core::{CallId, Input};

use crate::harness::*;

#[test]
fn changes_home_only_for_a_clearly_nearer_replica() {
    let mut harness = Harness::start();
    harness.replicas[0].round_trip = Duration::from_millis(35);
    harness.advance_ms(8000);
    assert_eq!(harness.core.get_metrics().home, Some(Slot(0)));
    harness.replicas[2].round_trip = Duration::from_millis(5);
    harness.advance_ms(200);
    assert_eq!(harness.core.get_metrics().home, Some(Slot(2)));
}

#[test]
fn resends_to_the_next_nearest_replica_when_the_home_fails() {
    for (readiness, delay_ms) in [(None, 135), (Some(Readiness::NotReady), 110)] {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        harness.take_batch();
        harness.replicas[0].readiness = readiness;
        harness.advance_ms(delay_ms);
        let batch = harness.take_batch();
        assert_eq!(batch.slot, Slot(1));
        harness.bind(&batch);
        assert_eq!(harness.sign_all().len(), 1);
    }
}

#[test]
fn leaves_a_lagging_home_with_one_copy_of_its_batch_and_returns_to_it() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let first_batch = harness.take_batch();
    harness.replicas[0].is_lagging = true;
    harness.advance_ms(110);
    assert_eq!(harness.take_batch().slot, Slot(1));
    harness.request(1, 6..7);
    assert_eq!(harness.take_batch().slot, Slot(1));
    harness.bind(&first_batch);
    assert_eq!(harness.sign_all().len(), 1);

    harness.replicas[0].is_lagging = false;
    harness.advance_ms(110);
    assert_eq!(harness.core.get_metrics().home, Some(Slot(0)));
}

#[test]
fn resends_after_declined_copy_or_link_reset() {
    for is_declined in [true, false] {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        let sequence = harness.take_batch().sequence;
        match is_declined {
            true => harness.deliver(
                Slot(0),
                ReplicaMessage::Declined { sequence, is_queue_full: Appended(false) },
            ),
            false => harness.handle_input(Input::LinkReset(Slot(0))),
        }
        let batch = harness.take_batch();
        assert_eq!((batch.slot, batch.sequence), (Slot(1), sequence));
        // The first copy may have bound, so the refusal of the second is not definite.
        harness.refuse(&batch, &Refusal::KeyFrozen);
        assert_eq!(harness.problems[&5].code, ErrorCode::Unavailable);
    }
}

#[test]
fn false_suspicion_costs_one_copy_and_loses_no_answer() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let first_batch = harness.take_batch();
    harness.replicas[0].readiness = None;
    harness.advance_ms(135);
    assert_eq!(harness.take_batch().slot, Slot(1));

    harness.replicas[0].readiness = Some(Readiness::Ready);
    harness.advance_ms(100);
    assert_eq!(harness.core.get_metrics().home, Some(Slot(0)));
    assert!(harness.take_batches().is_empty());
    harness.bind(&first_batch);
    assert_eq!(harness.sign_all().len(), 1);
}

#[test]
fn stays_ready_while_all_replicas_are_only_suspected() {
    let mut harness = Harness::start();
    set_readiness(&mut harness, None);
    harness.advance_ms(250);
    assert!(harness.core.check_ready().is_ok());
    harness.advance_ms(400);
    assert!(harness.core.check_ready().is_err());
}

#[test]
fn submission_carries_the_remaining_timeout() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    harness.advance_ms(700);
    harness.handle_input(Input::LinkReset(Slot(0)));
    let timeouts_ms = harness.take_sent(|_, message| match message {
        SignerMessage::Submit { timeout_ms, .. } => Some(*timeout_ms),
        _ => None,
    });
    assert_eq!(timeouts_ms, [5001, 4301]);
}

#[test]
fn a_transient_refusal_after_a_lost_copy_is_an_unknown_outcome() {
    for (refusal, expected_code) in [
        (Refusal::KeyFrozen, ErrorCode::Unavailable),
        (Refusal::Unauthenticated, ErrorCode::Unavailable),
        (Refusal::KeyRateExceeded { max_rate: 1 }, ErrorCode::Unavailable),
        (Refusal::RequestIdConflict, ErrorCode::RequestIdConflict),
    ] {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        harness.take_batch();
        harness.handle_input(Input::LinkReset(Slot(0)));
        let batch = harness.take_batch();
        harness.refuse(&batch, &refusal);
        assert_eq!(harness.problems[&5].code, expected_code, "{refusal:?}");
    }
}

#[test]
fn a_refusal_is_an_unknown_outcome_if_the_replica_forwarded_two_copies() {
    for (has_other_copies, expected_code) in
        [(false, ErrorCode::KeyFrozen), (true, ErrorCode::Unavailable)]
    {
        let mut harness = Harness::start();
        harness.request(1, 5..6);
        let batch = harness.take_batch();
        let results = vec![SignResult {
            request: batch.requests[0].clone(),
            result: Err(Refusal::KeyFrozen),
        }];
        harness.answer(
            batch.slot,
            batch.sequence,
            Outcome::Signed { results: results.into(), leases: Vec::new(), has_other_copies },
        );
        assert_eq!(harness.problems[&5].code, expected_code);
    }
}

#[test]
fn holds_requests_through_an_election() {
    let mut harness = Harness::start();
    set_readiness(&mut harness, Some(Readiness::NotReady));
    harness.advance_ms(200);
    harness.request(1, 5..6);
    harness.advance_ms(3000);
    assert!(harness.core.check_ready().is_err());
    assert!(harness.take_batches().is_empty());

    set_readiness(&mut harness, Some(Readiness::Ready));
    harness.advance_ms(200);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert_eq!(harness.sign_all().len(), 1);
}

#[test]
fn refuses_waiting_and_new_requests_after_five_seconds_without_a_majority() {
    let mut harness = Harness::start();
    set_readiness(&mut harness, None);
    harness.request(1, 5..6);
    harness.advance_ms(4900);
    assert!(harness.problems.is_empty());
    harness.advance_ms(700);
    harness.request(1, 6..7);
    assert_eq!([5, 6].map(|id| harness.problems[&id].code), [ErrorCode::Unavailable; 2]);
    assert_eq!(harness.core.get_metrics().queue_depth, 0);
}

#[test]
fn reports_the_reason_of_a_sealed_ledger() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    set_readiness(&mut harness, Some(Readiness::Sealed("run recover".into())));
    harness.advance_ms(300);
    harness.request(1, 6..7);
    for problem in [&harness.problems[&5], &harness.problems[&6]] {
        assert_eq!(
            (problem.code, problem.detail.as_str()),
            (ErrorCode::LedgerSealed, "run recover")
        );
    }
}

#[test]
fn reopens_the_same_session_after_a_stale_token_and_submits_again() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    let batch = harness.take_batch();
    harness.answer(batch.slot, batch.sequence, Outcome::StaleFencingToken);
    assert_eq!(harness.open_session(), batch.session_id);
    assert_eq!(harness.take_batch().requests, batch.requests);
}

#[test]
fn sends_no_copy_while_a_responsive_replica_has_one() {
    let mut harness = Harness::start();
    harness.request(1, 5..6);
    harness.advance_ms(6000);
    assert_eq!(harness.take_batches().len(), 1);
    assert!(harness.problems[&5].detail.contains("the outcome is unknown"));
}

#[test]
fn reopens_an_idle_session_that_the_home_keeps_denying() {
    let mut harness = Harness::start();
    let session_id = harness.core.get_session_id();
    harness.replicas[0].is_session_open = false;
    harness.advance_ms(400);
    assert!(harness.take_commands().is_empty());
    harness.advance_ms(300);
    assert_eq!(harness.open_session(), session_id);
}

#[test]
fn resends_an_admin_request_with_the_same_operation_id() {
    let mut harness = Harness::start();
    let (token_hash, request) = (TokenHash([1; 32]), AdminRequest::ListLoginRules);
    harness.handle_input(Input::Admin {
        identity: None,
        connection_id: 0,
        call_id: CallId(1),
        token_hash,
        request,
    });
    harness.handle_input(Input::LinkReset(Slot(0)));
    let [
        (_, _, SignerCommand::Admin { operation_id: first_id, .. }),
        (slot, sequence, SignerCommand::Admin { operation_id, .. }),
    ] = harness.take_commands()[..]
    else {
        panic!("expected two copies");
    };
    assert_eq!(first_id, operation_id);

    let result = Err(Refusal::Unauthenticated);
    harness.answer(
        slot,
        sequence,
        Outcome::Admin { operation_id: 999, result: result.clone(), token_owner: Appended(None) },
    );
    assert!(harness.problems.is_empty());
    harness.answer(
        slot,
        sequence,
        Outcome::Admin { operation_id, result, token_owner: Appended(None) },
    );
    assert_eq!(harness.problems[&1].code, ErrorCode::Unauthenticated);
}

fn set_readiness(harness: &mut Harness, readiness: Option<Readiness>) {
    harness.replicas.iter_mut().for_each(|replica| replica.readiness = readiness.clone());
}
