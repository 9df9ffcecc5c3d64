use leafsign_protocol::admin::{AdminReply, AdminRequest, KeyStatus};
use leafsign_protocol::signer::{Outcome, SignerCommand, Submission};
use leafsign_protocol::{ReplicaId, encode};

use super::fixture::{ADMIN_TOKEN, Fixture, KEY_NAME, Signer, create_request};
use crate::state::{Command, DecodedEntry, Effect, Proposal};

fn create_admin_command(request: AdminRequest) -> SignerCommand {
    SignerCommand::Admin { operation_id: u128::MAX, token_hash: ADMIN_TOKEN, request }
}

/// Applies `commands` as one entry.
fn append_commands(fixture: &mut Fixture, commands: [SignerCommand; 2]) {
    let proposals = (fixture.entries.len() as u64..).zip(commands).map(|(counter, command)| {
        let command = Command::Signer(Box::new(Submission { mark: None, command }));
        Proposal { origin: ReplicaId::default(), counter, command: encode(&command) }
    });
    fixture.apply_tick(0, proposals.collect());
}

/// Replays `fixture` on a replica with `max_clock_error_ms`, and returns the last entry's statuses.
fn replay_last_entry(fixture: &Fixture, max_clock_error_ms: u64) -> (Fixture, Vec<KeyStatus>) {
    let (last, earlier_entries) = fixture.entries.split_last().unwrap();
    let mut replica = Fixture::replay(earlier_entries);
    let mut entry = DecodedEntry::new(last.position, last.payload.clone());
    entry.max_clock_error_ms = max_clock_error_ms;
    let mut statuses = Vec::new();
    let collect_status = |_: &Proposal, effect| {
        if let Effect::Reply(Outcome::Admin { result: Ok(AdminReply::Key(status)), .. }) = effect {
            statuses.push(*status);
        }
    };
    replica.state.apply_entry(&mut entry, &mut replica.archive, collect_status).unwrap();
    (replica, statuses)
}

#[test]
fn changes_replies_but_not_the_state_with_max_clock_error() {
    let mut fixture = Fixture::new("h20w8", Some(100));
    // The state keeps the first reply, and answers the copy from it.
    let request = AdminRequest::SetKeyFrozen { name: KEY_NAME.into(), is_frozen: true };
    append_commands(&mut fixture, [request.clone(), request].map(create_admin_command));
    for (max_clock_error_ms, margin_seconds) in [(1000, 3), (10_000, 30)] {
        let (replica, statuses) = replay_last_entry(&fixture, max_clock_error_ms);
        assert_eq!(encode(&replica.state), encode(&fixture.state));
        let metrics_status = replica.state.get_key_status(replica.get_key(), max_clock_error_ms);
        let costs: Vec<_> = statuses
            .iter()
            .chain([&metrics_status])
            .map(|status| status.hour_old_restore_cost)
            .collect();
        assert_eq!(costs, [1024 + (3600 + margin_seconds) * 100; 3]);
    }
}

#[test]
fn takes_the_cost_and_the_counters_from_the_same_state() {
    let mut fixture = Fixture::new("h10w8", None);
    let Signer { session_id, fencing_token } = fixture.open_active_session(1);
    let commands = [
        create_admin_command(AdminRequest::GetKey { name: KEY_NAME.into() }),
        SignerCommand::Sign { session_id, fencing_token, requests: vec![create_request("a")] },
    ];
    append_commands(&mut fixture, commands);
    let (replica, statuses) = replay_last_entry(&fixture, 10_000);
    assert_eq!(replica.get_status().spent, 1);
    // A restore skips every unspent leaf of so small a key.
    assert_eq!((statuses[0].spent, statuses[0].hour_old_restore_cost), (0, 1024));
}
