//! Copies of a change that fails its check (D2), which the leader decides before it applies that entry.

use leafsign_protocol::operation::CallIdentity;

use super::*;
use crate::state::{AdminEvent, CLUSTER_VERSION, OperationKey, Teams};

/// Logs the creation of a team that exists, after `alter_teams` has got the speculative teams and
/// those without that team. Then asserts that a copy of the call is not confirmed.
fn assert_copy_is_unconfirmed(alter_teams: fn(&mut Teams, Teams)) {
    let mut applied = Fixture::new("h5w8", 1);
    applied.apply_valid([Decision::RaiseVersion { cluster_version: CLUSTER_VERSION }]);
    let original_teams = applied.state.teams.clone();
    let mut harness = Harness::from_fixture(applied, Policy::default());
    let request =
        AdminRequest::CreateTeam(TeamSpec { name: "camera".into(), ..TeamSpec::default() });
    harness.run_admin(ADMIN_TOKEN, request.clone()).unwrap();

    let Harness { applied, leader: Leader { entry, logins, refusals, .. }, .. } = &mut harness;
    let mut state = applied.state.clone();
    alter_teams(&mut state.teams, original_teams);
    *entry = EntryBuilder::new(entry.get_now(), state, applied.state.history.get_next_index());
    let identity = CallIdentity { started_at_ms: entry.get_now().wall_time_ms, nonce: "a".into() };
    let operation_id = identity.derive_operation_id(&());
    let event = AdminEvent::CreateTeam { name: "camera".into(), change: Default::default() };
    entry.decide_change(operation_id, Some(&ADMIN_TOKEN), (event, String::new()));
    let key = OperationKey { operation_id, credential_id: ADMIN_TOKEN.to_credential_id() };
    operations::record_outcome(entry, key, &Ok(()));
    applied.append_payload(&entry.take_payload());
    assert!(applied.is_last_entry_refused());

    entry.set_next_index(applied.state.history.get_next_index());
    entry.open_batch();
    let answer = admin::decide_admin_request(
        entry,
        logins,
        refusals,
        None,
        operation_id,
        &ADMIN_TOKEN,
        request,
    );
    entry.answer(ORIGIN, answer);
    let replies = applied.append_payload(&entry.take_payload()).replies;
    let is_confirmed =
        matches!(replies[..], [(.., Reply::Answer(Answer::Admin { result: Ok(()), .. }))]);
    assert!(!is_confirmed, "the refused change is confirmed: {replies:?}");
}

#[test]
fn confirms_no_change_that_only_the_speculative_state_accepted() {
    assert_copy_is_unconfirmed(|teams, original_teams| *teams = original_teams);
}

#[test]
fn confirms_no_change_that_both_states_refused() {
    assert_copy_is_unconfirmed(|_, _| {});
}
