//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{
    AlteredState, Answer, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings, TEAM,
    Violation, World, create_quota_update, run_scenario,
};

use crate::rollbacks::sign_after_snapshot;
use crate::script::*;

fn deny_rollback_of_everything(world: &mut World) -> Outcome {
    sign_after_snapshot(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
    wait_for_seal(world)?;
    recover_nothing_lost(world)
}

#[test]
fn exempts_stores_that_were_rolled_back_with_everything_else_if_the_operator_denies_it() {
    let name = "exemption.UnreportedStoreRollback";
    assert_counted(name, &create_settings(), deny_rollback_of_everything);
}

#[test]
fn catches_an_unrelated_reuse_after_an_exempt_one() {
    let report = run_scenario(0, create_settings(), |world| {
        deny_rollback_of_everything(world)?;
        keep_signing(world, 500)?;
        assert!(world.get_counters().contains_key("exemption.UnreportedStoreRollback"));
        ACTIVE_MUTANT.set(Some(Mutant::MatchesBySequenceNumber));
        world.inject_fault(Fault::CloneSigner { index: 0, shares_connection: true });
        for signer_index in 0..2 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(signer_index, request);
        }
        world.run_for(1000)
    });
    ACTIVE_MUTANT.set(None);
    assert_eq!(report.violation.map(|it| it.property), Some(Property::LeafUniqueness));
}

/// Returns whether the ledger has applied `request`.
fn try_change(world: &mut World, request: AdminRequest) -> Outcome<bool> {
    let answer = world.call_signer(0, Request::Admin(request), 5000)?.expect("the signer answers");
    Ok(matches!(answer, Answer::Admin(..)))
}

/// Creates the team `name`, and sends the update to `quota` again. The checker takes it for a copy.
fn repeat_refused_update(world: &mut World, name: &str, quota: u64) -> Outcome {
    let spec = TeamSpec { name: name.into(), ..TeamSpec::default() };
    assert!(try_change(world, AdminRequest::CreateTeam(spec))?);
    assert!(try_change(world, create_quota_update(name, quota))?);
    Ok(())
}

/// Loses a refusal and a confirmed update in a rollback, and asserts that each needs the exemption.
fn lose_answered_updates(world: &mut World) -> Outcome {
    world.inject_fault(Fault::TakeSnapshot);
    assert!(!try_change(world, create_quota_update("late", 1))?);
    assert!(try_change(world, create_quota_update(TEAM, 2))?);
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
    wait_for_seal(world)?;
    recover_nothing_lost(world)?;
    let count_exemptions =
        |world: &World| world.get_counters().get("exemption.UnreportedStoreRollback").copied();
    let initial_count = count_exemptions(world).unwrap_or(0);
    repeat_refused_update(world, "late", 1)?;
    assert_eq!(count_exemptions(world), Some(initial_count + 1));
    assert!(try_change(world, create_quota_update(TEAM, 3))?);
    assert_eq!(count_exemptions(world), Some(initial_count + 2));
    Ok(())
}

#[test]
fn exempts_the_answered_updates_that_a_rollback_of_everything_lost() {
    assert_counted("exemption.UnreportedStoreRollback", &create_settings(), lose_answered_updates);
}

#[test]
fn catches_a_refused_and_applied_update_after_an_exempt_one() {
    let report = run_scenario(0, create_settings(), |world| {
        lose_answered_updates(world)?;
        assert!(!try_change(world, create_quota_update("later", 4))?);
        repeat_refused_update(world, "later", 4)
    });
    let violation = report.violation.expect("no rollback has lost that refusal");
    assert!(violation.description.contains("quota 4 was both refused and applied"), "{violation}");
}

#[test]
fn needs_no_exemption_for_a_catch_up_from_an_altered_leader() {
    assert_passes(&Settings { log_retention_len: 0, ..create_settings() }, |world| {
        keep_signing(world, 1500)?;
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        world.inject_fault(Fault::AlterState { slot: slots[0], state: AlteredState::Applied });
        cut_links(world, vec![nodes[1]], vec![nodes[2]], Cut::Drop, 2000);
        world.inject_fault(Fault::EraseDisks(vec![nodes[2]]));
        world.run_for(12_000)
    });
}

#[test]
fn recovers_with_a_new_key_if_the_main_key_is_exhausted() {
    let settings = Settings { key_params: "h5w2", ..create_settings() };
    assert_counted("exemption.KeyExhausted", &settings, |world| {
        (0..32).try_for_each(|_| sign(world, MAIN_KEY))
    });
}

/// Rolls two replicas back with the stores of their heads. The third has missed the lost entries.
fn assert_tolerates_rollback_of_most_heads(store_count: usize) {
    let report =
        run_scenario(0, Settings { store_count, signer_count: 2, ..create_settings() }, |world| {
            keep_signing(world, 2000)?;
            let [leader, follower, survivor] = rank_replicas(world)[..] else { unreachable!() };
            isolate(world, vec![survivor, NodeId::Signer(1)], 700);
            world.inject_fault(Fault::TakeSnapshot);
            keep_signing(world, 500)?;
            drop_frames_in_flight(world)?;
            let mut nodes = match store_count {
                1 => world.list_stores(),
                _ => [leader, follower].map(get_head_store).into(),
            };
            nodes.extend([leader, follower, NodeId::Signer(0)]);
            world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
            try_sign_within(world, 5000).map(drop)
        });
    assert_eq!(report.violation, None);
    assert!(
        !report.counters.contains_key("limit.UnreportedStoreRollback"),
        "known issue: a second history commits on the old heads"
    );
}

#[test]
#[should_panic(expected = "known issue: a second history commits on the old heads")]
fn known_issue_two_stores_go_back_with_their_replicas() {
    assert_tolerates_rollback_of_most_heads(3);
}

#[test]
#[should_panic(expected = "known issue: a second history commits on the old heads")]
fn known_issue_store_of_most_heads_goes_back_with_their_replicas() {
    assert_tolerates_rollback_of_most_heads(1);
}

/// The clone shares no node or store with the original, so it runs first, and a snapshot of everything
/// then returns to the original.
#[test]
#[should_panic(expected = "known issue: the skip by time ends below the clone's leaves")]
fn known_issue_skip_by_time_covers_a_clone_on_copied_stores() {
    let restore_and_sign = |world: &mut World, backup, request| -> Outcome {
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
        wait_for_seal(world)?;
        world.recover_restored(request)?.expect("the restore is accepted");
        world.run_for(UNSEAL_NOTICE_MS)?;
        sign(world, MAIN_KEY)
    };
    let create_request = |world: &World| RestoreRequest {
        stores: StoresAssertion::Lost,
        ..world.create_restore_request()
    };
    let report = run_scenario(0, create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        let original_request = create_request(world);
        restore_and_sign(world, 0, create_request(world))?;
        take_backup(world)?;
        restore_and_sign(world, 1, create_request(world))?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        restore_and_sign(world, 0, original_request)
    });
    let is_below = |it: &Violation| it.description.contains("a cold start resumes key main");
    assert!(
        !report.violation.as_ref().is_some_and(is_below),
        "known issue: the skip by time ends below the clone's leaves"
    );
    assert_eq!(report.violation, None);
}
