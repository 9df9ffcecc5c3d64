//! Requests to sign whose signer has not seen the latest entries (I11).

use leafsign_protocol::admin::TeamUpdate;

use super::*;

fn mark_last_entry(harness: &mut Harness) {
    harness.signer_index = Some(harness.applied.state.header.clock.index);
}

#[test]
fn defers_a_copy_that_was_sent_before_a_grant_or_a_resumption() {
    let update_team = |update| AdminRequest::UpdateTeam { name: "camera".into(), update };
    let suspend_team =
        |is_suspended| AdminRequest::SetTeamSuspended { name: Some("camera".into()), is_suspended };
    let key_names = vec![String::from("firmware")];
    for (removal, addition) in [
        (
            update_team(TeamUpdate { revoke_keys: key_names.clone(), ..TeamUpdate::default() }),
            update_team(TeamUpdate { grant_keys: key_names, ..TeamUpdate::default() }),
        ),
        (suspend_team(true), suspend_team(false)),
    ] {
        let mut harness = Harness::with_team(None, None);
        harness.run_admin(ADMIN_TOKEN, removal).unwrap();
        mark_last_entry(&mut harness);
        harness.run_admin(ADMIN_TOKEN, addition.clone()).unwrap();
        assert_eq!(harness.sign(TEAM_TOKEN, 0), Err(Refusal::TreeNotReady));
        mark_last_entry(&mut harness);
        // It adds no right, so a loop of such changes cannot starve the team.
        harness.run_admin(ADMIN_TOKEN, addition).unwrap();
        assert_eq!(harness.sign(TEAM_TOKEN, 0), Ok(0));
    }
}

#[test]
fn refusal_of_a_revoked_token_defers_no_request_of_a_valid_one() {
    const VALID_TOKEN: TokenHash = TokenHash([3; 32]);
    let mut harness = Harness::with_team(None, None);
    harness.run_admin(ADMIN_TOKEN, create_token_request("camera", VALID_TOKEN)).unwrap();
    let request = AdminRequest::RevokeToken { team: "camera".into(), id: TEAM_TOKEN.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    mark_last_entry(&mut harness);
    assert_eq!(harness.sign(TEAM_TOKEN, 0), Err(Refusal::Unauthenticated));
    assert_eq!(harness.sign(VALID_TOKEN, 0), Ok(0));
}

#[test]
fn defers_a_copy_that_a_full_ledger_may_have_refused_without_an_entry() {
    // The leader changes never, before the disks have room again, or after that.
    for failover_step in [None, Some(0), Some(1)] {
        let mut harness = Harness::with_team(None, None);
        harness.applied.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
        harness = Harness::from_fixture(harness.applied, Policy::default());
        let mut signer_index = None;
        for (step, is_full) in [true, false].into_iter().enumerate() {
            signer_index = Some(harness.applied.state.header.clock.index);
            harness.leader.set_ledger_full(is_full);
            harness.commit();
            if failover_step == Some(step) {
                harness = Harness::from_fixture(harness.applied, Policy::default());
            }
        }
        harness.signer_index = signer_index;
        assert_eq!(harness.sign(TEAM_TOKEN, 0), Err(Refusal::TreeNotReady));
        mark_last_entry(&mut harness);
        assert_eq!(harness.sign(TEAM_TOKEN, 0), Ok(0));
    }
}

#[test]
fn defers_a_copy_that_was_sent_before_its_unknown_token_was_refused() {
    const LATER_TOKEN: TokenHash = TokenHash([3; 32]);
    let mut harness = Harness::with_team(None, None);
    mark_last_entry(&mut harness);
    assert_eq!(harness.sign(LATER_TOKEN, 0), Err(Refusal::Unauthenticated));
    harness.run_admin(ADMIN_TOKEN, create_token_request("camera", LATER_TOKEN)).unwrap();
    assert_eq!(harness.sign(LATER_TOKEN, 0), Err(Refusal::TreeNotReady));
    mark_last_entry(&mut harness);
    assert_eq!(harness.sign(LATER_TOKEN, 0), Ok(0));
}
