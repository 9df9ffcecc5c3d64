//! The signs by which a signer notices that it may have resumed from a memory snapshot (I11).

use std::time::Duration;

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::signer::SignerMessage;
use leafsign_protocol::{ErrorCode, Refusal, Slot, TokenHash};
use leafsign_signer::core::{CallId, Input};

use crate::harness::*;

/// Returns a signer whose only call has one copy, at replica 0.
fn start_with_sent_request() -> Harness {
    let mut harness = Harness::start();
    harness.advance_ms(300);
    harness.request(1, 5..6);
    assert_eq!(harness.take_batch().slot, Slot(0));
    harness
}

fn submit_unfreeze(harness: &mut Harness) {
    harness.handle_input(Input::Admin {
        connection_id: 0,
        call_id: CallId(0),
        token_hash: TokenHash([1; 32]),
        request: AdminRequest::SetKeyFrozen { name: "key".into(), is_frozen: false },
        identity: None,
    });
}

/// Returns the log index of the mark in the latest submission to `slot`, and discards all of them.
fn take_sent_index(harness: &mut Harness, slot: Slot) -> u64 {
    let marks = harness.take_sent(|to, message| match message {
        SignerMessage::Submit { submission, .. } => Some((to, submission.mark)),
        _ => None,
    });
    marks.into_iter().rfind(|(to, _)| *to == slot).unwrap().1.unwrap().position.index
}

#[test]
fn keeps_the_mark_of_a_request_when_all_links_have_reset() {
    let mut harness = start_with_sent_request();
    (0..3).rev().for_each(|slot| harness.handle_input(Input::LinkReset(Slot(slot))));
    (harness.mark, harness.last_refusal_index) = (create_mark(1, 9), 5);
    harness.advance_ms(500);
    let sent = harness.sent.clone();
    assert_eq!(take_sent_index(&mut harness, Slot(0)), 1);

    // The leader defers that copy.
    harness.sent = sent;
    let batch = harness.take_batch();
    harness.refuse(&batch, &Refusal::TreeNotReady);
    assert_eq!(harness.problems[&5].code, ErrorCode::Unavailable);
    harness.request(1, 6..7);
    assert_eq!(take_sent_index(&mut harness, Slot(0)), 9);
}

#[test]
fn holds_a_pinned_request_whose_mark_precedes_no_refusal() {
    let mut harness = start_with_sent_request();
    (0..3).rev().for_each(|slot| harness.handle_input(Input::LinkReset(Slot(slot))));
    (harness.mark, harness.last_refusal_index) = (create_mark(1, 9), 1);
    harness.advance_ms(500);
    let batch = harness.take_batch();
    harness.refuse(&batch, &Refusal::TreeNotReady);
    assert!(harness.problems.is_empty());
}

#[test]
fn keeps_the_calls_before_its_first_link_unless_another_process_may_have_run() {
    let cases: [(fn(&mut Harness), _); 4] = [
        (|_| {}, false),
        (|harness| harness.is_session_requested = true, true),
        (|harness| harness.time.monotonic += Duration::from_secs(1), true),
        (|harness| harness.replicas.iter_mut().for_each(|it| it.clock_lead_ms = 1000), true),
    ];
    for (prepare, may_have_original) in cases {
        let mut harness = Harness::create(10, None, 1000);
        submit_unfreeze(&mut harness);
        harness.request(1, 5..6);
        prepare(&mut harness);
        harness.advance_ms(200);
        assert_eq!(harness.problems.contains_key(&0), may_have_original);
        assert_eq!(harness.core.get_discontinuity_count() > 0, may_have_original);
    }
}

#[test]
fn uses_no_new_link_while_the_old_ones_may_be_about_to_reset() {
    let mut harness = start_with_sent_request();
    harness.replicas[1..].iter_mut().for_each(|replica| replica.readiness = None);
    harness.handle_input(Input::LinkReset(Slot(0)));
    harness.mark = create_mark(1, 9);
    harness.advance_ms(1000);
    assert_eq!(take_sent_index(&mut harness, Slot(0)), 1);
}

#[test]
fn sends_its_latest_mark_when_the_links_reset_one_after_another() {
    let mut harness = start_with_sent_request();
    harness.mark = create_mark(1, 9);
    for slot in [2, 1, 0] {
        harness.handle_input(Input::LinkReset(Slot(slot)));
        harness.advance_ms(300);
    }
    assert_eq!(take_sent_index(&mut harness, Slot(1)), 9);
}

/// Submits a change, runs `interrupt`, and returns whether the signer has refused the change.
fn is_change_refused_after(interrupt: impl Fn(&mut Harness)) -> bool {
    let mut harness = Harness::start();
    harness.advance_ms(300);
    submit_unfreeze(&mut harness);
    interrupt(&mut harness);
    harness.advance_ms(300);
    harness.problems.contains_key(&0)
}

/// The original has sent nothing, so every link continues.
#[test]
fn refuses_a_change_when_the_replicas_clocks_jump_ahead_of_its_own() {
    assert!(is_change_refused_after(|harness| harness.time.wall_ms += 400));
    assert!(!is_change_refused_after(|harness| harness.time.wall_ms += 100));
}

/// After a resumption, the clocks of the other two replicas would show the same step.
#[test]
#[should_panic(expected = "known issue: a step of one replica's clock refuses a waiting change")]
fn known_issue_keeps_a_change_when_only_one_replica_clock_steps() {
    assert!(!is_change_refused_after(|harness| harness.replicas[1].clock_lead_ms = 100));
    assert!(
        !is_change_refused_after(|harness| harness.replicas[1].clock_lead_ms = 400),
        "known issue: a step of one replica's clock refuses a waiting change"
    );
}

/// The original has used only the link that carried its answer.
#[test]
fn refuses_a_change_when_one_link_resets_across_a_pause() {
    for (pause_ms, is_reset) in [(1000, true), (1000, false), (0, true)] {
        let is_refused = is_change_refused_after(|harness| {
            harness.time.wall_ms += pause_ms;
            harness.time.monotonic += Duration::from_millis(pause_ms);
            harness.handle_input(if is_reset { Input::LinkReset(Slot(0)) } else { Input::Timeout });
        });
        assert_eq!(is_refused, pause_ms > 0 && is_reset);
    }
}
