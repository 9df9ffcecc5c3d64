//! The identities of calls and sessions, and the copies that a signer must not send (I11).

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::admin::{AdminRequest, KeySpec, KeyUpdate};
use leafsign_protocol::operation::{CallIdentity, get_start_time_ms};
use leafsign_protocol::signer::{BoundLeaf, Outcome, SignResult, SignerCommand};
use leafsign_protocol::{Appended, ErrorCode, Refusal, Slot, TeamId, TokenHash};
use leafsign_signer::core::{CallId, Input};
use leafsign_signer::jobs::sign_messages;

use crate::harness::*;

/// Returns the sequence number and the operation ID of the submission.
fn submit_change(
    harness: &mut Harness,
    is_frozen: bool,
    identity: Option<CallIdentity>,
) -> (u64, u128) {
    harness.handle_input(Input::Admin {
        connection_id: 0,
        call_id: CallId(0),
        token_hash: TokenHash([1; 32]),
        request: AdminRequest::SetKeyFrozen { name: "key".into(), is_frozen },
        identity,
    });
    take_change(harness)
}

fn take_change(harness: &mut Harness) -> (u64, u128) {
    match harness.take_commands()[..] {
        [(_, sequence, SignerCommand::Admin { operation_id, .. })] => (sequence, operation_id),
        ref commands => panic!("expected one change, got {commands:?}"),
    }
}

#[test]
fn derives_one_operation_id_from_the_identity_on_every_signer() {
    let (mut first, mut second) = (Harness::start(), Harness::start());
    second.advance_ms(7);
    let identity = Some(CallIdentity { started_at_ms: 5, nonce: "nonce".into() });
    let (_, operation_id) = submit_change(&mut first, true, identity.clone());
    assert_eq!(submit_change(&mut second, true, identity).1, operation_id);
    assert_eq!(get_start_time_ms(operation_id), Some(5));
}

/// A clone of the harness repeats its random values.
#[test]
fn resumed_snapshot_repeats_no_operation_id() {
    let snapshot = Harness::start();
    let (_, operation_id) = submit_change(&mut snapshot.clone(), false, None);
    assert_ne!(submit_change(&mut snapshot.clone(), true, None).1, operation_id);
    let mut later = snapshot;
    later.time.monotonic += std::time::Duration::from_nanos(1);
    assert_ne!(submit_change(&mut later, false, None).1, operation_id);
}

#[test]
fn resumed_snapshot_repeats_no_session_id() {
    let snapshot = Harness::start();
    let [first, second] = [20_000, 30_000].map(|age_ms| {
        let mut resumed = snapshot.clone();
        resumed.time.wall_ms += age_ms;
        resumed.handle_input(Input::Timeout);
        resumed.advance_ms(35);
        resumed.open_session()
    });
    assert_ne!(first, second);
}

#[test]
fn starts_a_call_by_the_ledgers_clock_if_its_own_differs() {
    for offset_ms in [3_600_000, -1000] {
        let mut harness = Harness::start();
        let time_ms = harness.time.wall_ms.checked_add_signed(offset_ms);
        harness.ledger_time_ms = time_ms;
        harness.advance_ms(300);
        assert_eq!(harness.core.get_ledger_time_ms().ok(), time_ms);
        assert_eq!(get_start_time_ms(submit_change(&mut harness, true, None).1), time_ms);
    }
}

#[test]
fn reports_no_time_while_no_replica_responds() {
    let mut harness = Harness::start();
    harness.replicas.iter_mut().for_each(|replica| replica.readiness = None);
    harness.advance_ms(500);
    assert_eq!(harness.core.get_ledger_time_ms().unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn submits_a_deferred_change_again() {
    let mut harness = Harness::start();
    let (sequence, operation_id) = submit_change(&mut harness, true, None);
    let result = Err(Refusal::TreeNotReady);
    harness.answer(
        Slot(0),
        sequence,
        Outcome::Admin { operation_id, result, token_owner: Appended(None) },
    );
    assert_eq!(take_change(&mut harness).1, operation_id);
    assert!(harness.problems.is_empty());
}

#[test]
fn sends_no_further_copy_of_an_abandoned_call() {
    let mut harness = Harness::start();
    submit_change(&mut harness, false, None);
    harness.request(1, 5..7);
    harness.take_batch();
    harness.handle_input(Input::Abandon([0, 5].map(CallId).into()));
    harness.handle_input(Input::LinkReset(Slot(0)));
    assert_eq!(harness.take_batch().requests, [create_request(1, 6)]);
    assert_eq!(Vec::from_iter(harness.problems.into_keys()), [0, 5]);
}

#[test]
fn reports_a_duplicate_as_replayed_after_the_removal_of_an_abandoned_call() {
    let mut harness = Harness::start();
    let calls = [(0, 0), (1, 1), (2, 1)]
        .map(|(call_id, request_id)| (CallId(call_id), create_request(1, request_id)));
    harness.handle_input(Input::Sign { connection_id: 1, calls: calls.into() });
    let first_copy = harness.take_batch();
    harness.handle_input(Input::Abandon([CallId(0)].into()));
    harness.replicas[0].readiness = None;
    harness.advance_ms(500);
    let second_copy = harness.take_batch();
    assert_eq!(second_copy.sequence, first_copy.sequence);
    assert_eq!(second_copy.requests, first_copy.requests[1..]);

    let results = [(0, false), (1, false), (1, true)].map(|(leaf_index, is_replayed)| SignResult {
        request: create_request(1, leaf_index.into()),
        result: Ok(BoundLeaf { team_id: TeamId(1), tree_id: TREE_ID, leaf_index, is_replayed }),
    });
    let outcome = Outcome::Signed {
        results: results.to_vec().into(),
        leases: Vec::new(),
        has_other_copies: false,
    };
    harness.answer(first_copy.slot, first_copy.sequence, outcome);

    let mut replayed_flags = BTreeMap::new();
    harness.run_tree_work();
    while let Some(job) = harness.sign_jobs.pop() {
        let signature = sign_messages(&[(&job, &1_u64.to_be_bytes())]).remove(0).unwrap();
        replayed_flags.insert(job.get_call_id().0, signature.is_replayed);
        harness.handle_input(Input::SignJobsFinished(vec![job.into_receipt(None)]));
    }
    assert_eq!(replayed_flags, [(1, false), (2, true)].into());
}

#[test]
fn sends_no_further_copy_after_a_clock_gap() {
    let mut harness = Harness::start();
    submit_change(&mut harness, false, None);
    harness.request(1, 5..6);
    harness.take_batch();
    harness.time.wall_ms += 20_000;
    harness.handle_input(Input::Timeout);
    harness.advance_ms(35);
    assert_eq!(harness.sent.len(), 1);
    harness.open_session();
    assert!(harness.sent.is_empty());
    assert_eq!([0, 5].map(|id| harness.problems[&id].code), [ErrorCode::Unavailable; 2]);
}

#[test]
fn signers_with_different_homes_send_a_long_key_build_to_one_replica() {
    let find_builder = |home_index: usize| {
        let mut harness = Harness::start();
        for (index, replica) in harness.replicas.iter_mut().enumerate() {
            replica.round_trip = Duration::from_millis(if index == home_index { 1 } else { 60 });
        }
        harness.advance_ms(20_000);
        let params = KeyParams::parse("h20w4", HashFamily::Sha256).unwrap();
        let spec = KeySpec {
            name: "key".into(),
            params,
            max_rate: None,
            profile: None,
            held_leaves: None,
            recovery_leaves: None,
            prebuilt_leaves: None,
            import: None,
        };
        harness.handle_input(Input::Admin {
            connection_id: 0,
            call_id: CallId(0),
            token_hash: TokenHash([1; 32]),
            request: AdminRequest::CreateKey(spec),
            identity: Some("1:a".parse().unwrap()),
        });
        let builder = harness.take_commands().pop().unwrap().0;
        harness.request(1, 1..2);
        assert_eq!(usize::from(harness.take_batch().slot.0), home_index);
        builder
    };
    assert_eq!([find_builder(1), find_builder(2)], [find_builder(0); 2]);
}

#[test]
fn call_without_an_identity_waits_for_the_ledgers_time() {
    let mut harness = Harness::create(10, None, 1000);
    harness.ledger_time_ms = Some(harness.time.wall_ms + 3_600_000);
    submit_admin_call(
        &mut harness,
        AdminRequest::SetKeyFrozen { name: "key".into(), is_frozen: true },
    );
    harness.advance_ms(90);
    let start_times =
        harness.take_commands().into_iter().filter_map(|(.., command)| match command {
            SignerCommand::Admin { operation_id, .. } => Some(get_start_time_ms(operation_id)),
            _ => None,
        });
    assert_eq!(Vec::from_iter(start_times), [harness.ledger_time_ms]);
}

#[test]
fn sends_a_new_field_only_from_cluster_version_5() {
    for (cluster_version, max_rate, is_sent) in
        [(4, None, true), (4, Some(9), false), (5, Some(9), true)]
    {
        let mut harness = Harness::start();
        harness.cluster_version = cluster_version;
        harness.advance_ms(300);
        let update = KeyUpdate { max_rate, ..KeyUpdate::default() };
        submit_admin_call(&mut harness, AdminRequest::UpdateKey { name: "key".into(), update });
        assert_eq!(harness.take_commands().len(), usize::from(is_sent));
        assert_eq!(
            harness.problems.get(&0).map(|it| it.code),
            (!is_sent).then_some(ErrorCode::Unavailable)
        );
    }
}

fn submit_admin_call(harness: &mut Harness, request: AdminRequest) {
    let (call_id, token_hash) = (CallId(0), TokenHash([1; 32]));
    harness.handle_input(Input::Admin {
        connection_id: 0,
        call_id,
        token_hash,
        request,
        identity: None,
    });
}
