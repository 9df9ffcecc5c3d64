//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{
    AlteredState, Answer, Cut, Fault, MAIN_KEY, NodeId, Noise, Property, Request, Settings, TEAM,
    World, create_quota_update, run_scenario,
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
fn shows_limit_of_a_false_nothing_lost_after_everything_went_back() {
    let name = "exemption.UnreportedStoreRollback";
    assert_counted(name, &create_settings(), deny_rollback_of_everything);
}

#[test]
fn catches_a_reuse_between_generations_after_an_exempt_one() {
    let report = run_scenario(0, create_settings(), |world| {
        // The lost branch leases more than the ceiling of the history that replaces it.
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 8000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        wait_for_seal(world)?;
        recover_nothing_lost(world)?;
        sign(world, MAIN_KEY)?;
        assert!(world.get_counters().contains_key("exemption.UnreportedStoreRollback"));
        ACTIVE_MUTANT.set(Some(Mutant::RecoversWithoutSkip));
        replace_disks(world, 0, 0)?;
        start_generation(world).map(drop)
    });
    ACTIVE_MUTANT.set(None);
    let violation = report.violation.expect("no limit covers another generation");
    assert!(violation.description.contains("a cold start resumes key main"), "{violation}");
}

/// The second snapshot is on the branch that the first rollback has lost.
#[test]
fn exempts_a_rollback_to_a_branch_that_an_earlier_one_lost() {
    assert_counted("exemption.UnreportedStoreRollback", &create_settings(), |world| {
        for _ in 0..2 {
            world.inject_fault(Fault::TakeSnapshot);
            keep_signing(world, 1000)?;
        }
        for snapshot in 0..2 {
            drop_frames_in_flight(world)?;
            world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot });
            wait_for_seal(world)?;
            recover_nothing_lost(world)?;
            sign(world, MAIN_KEY)?;
        }
        Ok(())
    });
}

/// A duplicate of the request that created a head arrives after its store was emptied.
#[test]
fn shows_limit_of_a_duplicated_request_that_recreates_an_object() {
    assert_counted("recreated_objects", &create_settings(), |world| {
        let until_ms = world.now_ms + 500;
        let noise = Noise {
            duplication_rate: 100,
            max_reordering_delay_ms: 5000,
            until_ms,
            ..Noise::default()
        };
        world.inject_fault(Fault::AddNoise(noise));
        move_stores(world, 4)?;
        keep_signing(world, 500)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(4)]));
        world.run_for(6000)
    });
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
fn assert_rollback_of_most_heads_forks(store_count: usize) {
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
    assert!(report.counters.contains_key("limit.UnreportedStoreRollback"), "{report:?}");
}

#[test]
fn shows_limit_of_two_stores_that_go_back_with_their_replicas() {
    assert_rollback_of_most_heads_forks(3);
}

#[test]
fn shows_limit_of_the_only_store_that_goes_back_with_most_replicas() {
    assert_rollback_of_most_heads_forks(1);
}
