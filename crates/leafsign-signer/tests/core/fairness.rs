//! One team's calls leave room for other teams' requests.

use std::ops::Range;

use leafsign_protocol::admin::{AdminRequest, TokenRole};
use leafsign_protocol::login::Login;
use leafsign_protocol::signer::{Outcome, ReplicaMessage, SignerCommand, TokenOwner};
use leafsign_protocol::{Appended, Refusal, Slot, TeamId, TokenHash};
use leafsign_signer::core::{CallId, Client, Input};

use crate::harness::*;

/// Sends a request whose name has `name_len` bytes, with the token `[call_id; 32]`.
fn request_change(harness: &mut Harness, connection_id: u64, call_id: u8, name_len: usize) {
    harness.handle_input(Input::Admin {
        connection_id,
        call_id: CallId(call_id.into()),
        token_hash: TokenHash([call_id; 32]),
        request: AdminRequest::SetKeyFrozen { name: "k".repeat(name_len), is_frozen: true },
        identity: None,
    });
}

#[test]
fn gives_no_token_a_share_besides_its_team_s() {
    let mut harness = Harness::start();
    let owner = TokenOwner { team_id: TeamId(9), role: TokenRole::Signer };
    let clients = [(1, Some(owner)), (2, Some(owner)), (3, None)].map(|(call_id, owner)| {
        request_change(&mut harness, 1, call_id, 1);
        let Some((slot, sequence, SignerCommand::Admin { operation_id, token_hash, .. })) =
            harness.take_commands().pop()
        else {
            panic!("expected an admin command");
        };
        let (result, token_owner) = (Err(Refusal::Forbidden(String::new())), Appended(owner));
        harness.answer(slot, sequence, Outcome::Admin { operation_id, result, token_owner });
        harness.core.find_client(&token_hash)
    });
    assert_eq!(clients, [Some(Client::Team(TeamId(9))), Some(Client::Team(TeamId(9))), None]);
}

#[test]
fn separates_the_logins_of_projects_but_not_of_their_jobs() {
    let hash_subject = |repository, job_index: u8| {
        let run_id = job_index.to_string();
        let claims = [("sub", "job"), ("repository", repository), ("run_id", run_id.as_str())];
        let (claims, token_hash) = (claims.into_iter().collect(), TokenHash([job_index; 32]));
        Login { audiences: Vec::new(), claims, team: None, token_hash, role: None }.hash_subject()
    };
    assert_eq!(hash_subject("acme/boot", 1), hash_subject("acme/boot", 2));
    assert_ne!(hash_subject("acme/boot", 1), hash_subject("acme/radio", 1));
}

#[test]
fn keeps_a_home_with_a_full_query_queue_and_resends_after_a_heartbeat() {
    let mut harness = Harness::start();
    request_change(&mut harness, 1, 1, 1);
    let (slot, sequence, _) = harness.take_commands().remove(0);
    harness.deliver(slot, ReplicaMessage::Declined { sequence, is_queue_full: Appended(true) });
    let metrics = harness.core.get_metrics();
    assert_eq!((metrics.home, metrics.ready_replica_count), (Some(Slot(0)), 3));
    assert!(harness.take_commands().is_empty());
    harness.advance_ms(110);
    assert!(matches!(harness.take_commands()[..], [(Slot(0), _, SignerCommand::Admin { .. })]));
}

#[test]
fn sends_one_long_change_of_a_client_at_a_time() {
    for name_len in [16 << 10, 1 << 20] {
        let mut harness = Harness::start();
        (0..32).for_each(|call_id| request_change(&mut harness, 1, call_id, name_len));
        assert_eq!(harness.take_commands().len(), 1);
        request_change(&mut harness, 2, 32, 1);
        assert_eq!(harness.take_commands().len(), 1, "another client's change passes them");
    }
}

/// Sends the login of a job of one repository, with about 1 KiB of claims.
fn request_login(harness: &mut Harness, call_id: u64) {
    let claims = [("sub", "job".repeat(340))].into_iter().collect();
    let token_hash = TokenHash::from_token(&call_id.to_string());
    let login = Login { audiences: Vec::new(), claims, team: None, token_hash, role: None };
    harness.handle_input(Input::Admin {
        connection_id: 1,
        call_id: CallId(call_id),
        token_hash: login.hash_subject(),
        request: AdminRequest::LogIn(login),
        identity: None,
    });
}

#[test]
fn keeps_hundreds_of_a_client_s_logins_in_flight_beside_its_other_calls() {
    let mut harness = Harness::start_with_capacity(8192);
    (1000..1600).for_each(|call_id| request_login(&mut harness, call_id));
    let mut commands = harness.take_commands();
    assert_eq!(commands.len(), 512);
    request_change(&mut harness, 1, 1, 1);
    assert_eq!(harness.take_commands().len(), 1, "a change does not wait for the logins");
    let (slot, sequence, SignerCommand::Admin { operation_id, .. }) = commands.remove(0) else {
        panic!("expected an admin command");
    };
    let (result, token_owner) = (Err(Refusal::Forbidden(String::new())), Appended(None));
    harness.answer(slot, sequence, Outcome::Admin { operation_id, result, token_owner });
    assert_eq!(harness.take_commands().len(), 1, "an answer makes room for one login");
}

#[test]
fn sends_few_logins_while_the_ledger_has_a_backlog() {
    let mut harness = Harness::start_with_capacity(8192);
    harness.backlog_ms = 100;
    harness.advance_ms(110);
    (1000..1600).for_each(|call_id| request_login(&mut harness, call_id));
    assert_eq!(harness.take_commands().len(), 16);
}

/// Sends one call for each of `call_ids`, on the connection that all teams share.
fn request_on_shared_connection(harness: &mut Harness, team: u8, call_ids: Range<u64>) {
    for call_id in call_ids {
        let calls = vec![(CallId(call_id), create_request(team, call_id))];
        harness.handle_input(Input::Sign { connection_id: 0, calls });
    }
}

#[test]
fn admits_a_new_token_beside_another_s_burst_on_its_connection() {
    for (capacity, burst_count, quiet_count) in [(64, 1, 1), (64, 1, 10), (8192, 20, 10)] {
        let mut harness = Harness::start_with_capacity(capacity);
        for team in 1..=burst_count {
            let first_id = 5000 * u64::from(team);
            request_on_shared_connection(&mut harness, team, first_id..first_id + 5000);
            assert!(harness.problems.contains_key(&(first_id + capacity / 2)));
        }
        request_on_shared_connection(&mut harness, 99, 0..quiet_count);
        harness.request(100, quiet_count..2 * quiet_count);
        let refused_id = (0..2 * quiet_count).find(|id| harness.problems.contains_key(id));
        assert_eq!(refused_id, None, "capacity {capacity}, burst_count {burst_count}");
    }
}

#[test]
fn limits_a_connection_with_a_new_token_per_request_to_half_of_the_budget() {
    let mut harness = Harness::start_with_capacity(64);
    (0..200).for_each(|call_id| request_change(&mut harness, 1, call_id, 1));
    assert_eq!(harness.core.get_metrics().queue_depth, 32);
}

#[test]
fn submits_a_new_token_s_request_before_another_s_backlog_on_its_connection() {
    let mut harness = Harness::start_with_capacity(8192);
    request_on_shared_connection(&mut harness, 1, 1..4000);
    assert!(harness.take_batches().iter().map(|batch| batch.requests.len()).sum::<usize>() < 1000);
    request_on_shared_connection(&mut harness, 2, 0..1);
    harness.advance_ms(8);
    assert!(harness.take_batches()[0].requests.contains(&create_request(2, 0)));
}
