//! Replicas whose builds or memory differ: policy, cluster versions and altered state (D1 to D5).

use std::sync::Arc;
use std::time::Duration;

use leafsign_ledger::Policy;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::Slot;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_testkit::simulator::{
    AlteredState, Answer, Build, Fault, MAIN_KEY, NodeId, Request, Settings, World,
};

use crate::script::*;

const NEXT_BUILD_VERSION: u32 = CLUSTER_VERSION + 1;

fn create_loaded_settings(replica_count: u8) -> Settings {
    Settings {
        replica_count,
        signer_count: 3,
        max_latency_ms: 10,
        max_rate: 1000,
        key_params: "h10w1/h10w1",
        ..create_settings()
    }
}

/// Sends 200 calls a second through the retry policy until `is_done`, and asserts that none fails.
fn run_load_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> Outcome {
    let (start_ms, mut call_count) = (world.now_ms, 0);
    while world.now_ms < start_ms + 1000 || !is_done(world) {
        assert!(world.now_ms < start_ms + 20_000, "the condition did not hold within 20 s");
        let request = world.create_sign_request(MAIN_KEY);
        world.send_with_retries(request);
        call_count += 1;
        world.run_for(5)?;
    }
    world.run_for(1000)?;
    assert_eq!(
        world.take_call_results().iter().filter_map(|result| result.latency_ms).count(),
        call_count
    );
    Ok(())
}

fn install_under_load(world: &mut World, slot: Slot, build: Build) -> Outcome {
    world.inject_fault_after(200, Fault::InstallBuild { slot, build });
    run_load_until(world, World::are_all_replicas_ready)
}

fn list_versions(world: &World) -> Vec<u32> {
    world.list_statuses().map(|status| status.cluster_version).collect()
}

#[test]
fn signs_through_a_rolling_restart_to_other_policies() {
    for replica_count in [3, 5] {
        assert_passes(&create_loaded_settings(replica_count), |world| {
            // The leader restarts first each time, so every policy decides while the others apply.
            for (duration_ms, max_target_per_spent_leaf) in [(1000, 4), (100, 32), (8000, 1)] {
                let policy = Policy {
                    lease_duration: Duration::from_millis(duration_ms),
                    max_target_per_spent_leaf,
                    ..Policy::default()
                };
                install_under_load(
                    world,
                    rank_slots(world)[0],
                    Build { policy, ..Build::default() },
                )?;
            }
            assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
            Ok(())
        });
    }
}

#[test]
fn raises_the_version_after_the_last_upgrade_and_then_refuses_the_old_build() {
    assert_passes(&create_loaded_settings(3), |world| {
        let next_build = Build { max_cluster_version: NEXT_BUILD_VERSION, ..Build::default() };
        for slot in world.list_slots() {
            assert_eq!(list_versions(world), [CLUSTER_VERSION; 3], "before the upgrade of {slot}");
            install_under_load(world, slot, next_build)?;
        }
        assert_eq!(list_versions(world), [NEXT_BUILD_VERSION; 3]);

        world.inject_fault(Fault::InstallBuild { slot: Slot(1), build: Build::default() });
        run_load_until(world, |world| !world.list_exit_errors().is_empty())?;
        let (slot, error) = &world.list_exit_errors()[0];
        let expected = format!(
            "cluster version {NEXT_BUILD_VERSION}, but this build supports up to {CLUSTER_VERSION}"
        );
        assert!(*slot == Slot(1) && error.contains(&expected), "{slot}: {error}");
        install_under_load(world, Slot(1), next_build)
    });
}

/// Signs, alters the state of the replica with this index in [`rank_slots`], and signs on.
pub fn sign_across_alteration(
    world: &mut World,
    rank: usize,
    state: AlteredState,
) -> Outcome<Slot> {
    let slot = rank_slots(world)[rank];
    choose_home(world, rank)?;
    keep_signing(world, 2000)?;
    assert!(get_key_status(world, MAIN_KEY)?.leased > 0, "no lease can be altered");
    world.inject_fault(Fault::AlterState { slot, state });
    keep_signing(world, 1000)?;
    Ok(slot)
}

/// Asserts that only `slot` stops, and that it rejoins with the others' state.
fn assert_replaced(world: &mut World, slot: Slot) -> Outcome {
    world.run_until(world.settings.timing.checkpoint_interval_ms, |world| {
        !world.list_exit_errors().is_empty()
    })?;
    world.wait_for_recovery()?;
    keep_signing(world, 500)?;
    let [(stopped_slot, error)] = world.list_exit_errors() else {
        panic!("expected one exit: {:?}", world.list_exit_errors())
    };
    assert!(
        *stopped_slot == slot && error.contains("differs from that of a majority"),
        "{stopped_slot}: {error}"
    );
    Ok(())
}

#[test]
fn refuses_the_decision_of_an_altered_speculative_state() {
    assert_passes(&create_settings(), |world| {
        sign_across_alteration(world, 0, AlteredState::Speculative)?;
        assert!(world.list_statuses().all(|status| status.last_refused_index.is_some()));
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn stops_a_leader_whose_own_check_repeats_its_fault() {
    assert_passes(&create_settings(), |world| {
        let slot = sign_across_alteration(world, 0, AlteredState::Both)?;
        assert_replaced(world, slot)
    });
}

#[test]
fn stops_a_replica_with_an_altered_applied_state() {
    for scenario in [
        (|world| {
            sign_across_alteration(world, 0, AlteredState::Applied)
                .and_then(|slot| assert_replaced(world, slot))
        }) as Scenario,
        |world| {
            sign_across_alteration(world, 1, AlteredState::Applied)
                .and_then(|slot| assert_replaced(world, slot))
        },
    ] {
        assert_passes(&create_settings(), scenario);
    }
}

/// Reads the key's status from the replica with this index in [`rank_slots`], after its alteration.
fn read_altered_counters(world: &mut World, rank: usize, state: AlteredState) -> Outcome {
    let slot = rank_slots(world)[rank];
    choose_home(world, rank)?;
    keep_signing(world, 2000)?;
    world.run_for(200)?;
    let expected = get_key_status(world, MAIN_KEY)?;
    assert!(expected.leased > 0, "no lease can be altered");
    world.inject_fault(Fault::AlterState { slot, state });
    let request = Request::Admin(AdminRequest::GetKey { name: MAIN_KEY.into() });
    for _ in 0..3 {
        if let Some(Answer::Admin(AdminReply::Key(status), _)) =
            world.call_signer(0, request.clone(), 3000)?
        {
            assert_eq!(status.spent, expected.spent);
        }
    }
    assert_replaced(world, slot)
}

#[test]
fn reports_no_altered_counter() {
    for scenario in [
        (|world| read_altered_counters(world, 0, AlteredState::Applied)) as Scenario,
        |world| read_altered_counters(world, 0, AlteredState::Both),
        |world| read_altered_counters(world, 1, AlteredState::Applied),
    ] {
        assert_passes(&create_settings(), scenario);
    }
}

/// The fault changes no counter, but the follower then refuses bindings that its peers record.
#[test]
fn reports_no_counter_after_an_unshared_refusal() {
    assert_passes(&create_settings(), |world| {
        let slot = rank_slots(world)[1];
        choose_home(world, 1)?;
        keep_signing(world, 2000)?;
        let spent = get_key_status(world, MAIN_KEY)?.spent;
        world.alter_state(slot, AlteredState::Applied, |state| state.sessions = Arc::default());
        let request = world.create_sign_request(MAIN_KEY);
        world.send_request(0, request);
        world.run_until(1000, |world| {
            world.list_statuses().any(|status| status.last_refused_index.is_some())
        })?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.spent, spent + 1);
        Ok(())
    });
}

/// Alters a follower's state after its last signature, so that only a checkpoint can show it.
fn alter_idle_follower(world: &mut World) -> Outcome<[Slot; 3]> {
    let slots: [Slot; 3] = rank_slots(world).try_into().expect("the cluster has three replicas");
    keep_signing(world, 2 * world.settings.timing.checkpoint_interval_ms)?;
    assert!(get_key_status(world, MAIN_KEY)?.leased > 0, "no lease can be altered");
    world.inject_fault(Fault::AlterState { slot: slots[1], state: AlteredState::Applied });
    Ok(slots)
}

/// The third replica loses its disk, and the altered one is its nearest source.
fn catch_up_from_altered_replica(world: &mut World) -> Outcome {
    let [leader, altered, empty] = alter_idle_follower(world)?;
    world.set_latency(NodeId::Replica(empty), NodeId::Replica(leader), 20);
    world.set_latency(NodeId::Replica(empty), NodeId::Replica(altered), 0);
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(empty)]));
    assert_replaced(world, altered)
}

#[test]
fn catches_up_from_an_altered_replica_without_its_fault() {
    assert_passes(&create_retaining_nothing_settings(), catch_up_from_altered_replica);
}

/// The empty replica stays away until the other two have different digests.
fn decide_divergence_by_catch_up(world: &mut World) -> Outcome {
    let [leader, altered, empty] = alter_idle_follower(world)?;
    let interval_ms = world.settings.timing.checkpoint_interval_ms;
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(empty)]));
    kill(world, vec![NodeId::Replica(empty)], 3 * interval_ms);
    world.run_for(3 * interval_ms - 100)?;
    assert_eq!(world.list_statuses().filter(|status| status.is_diverged).count(), 2);
    world.set_latency(NodeId::Replica(empty), NodeId::Replica(leader), 20);
    world.run_until(10_000, |world| !world.list_exit_errors().is_empty())?;
    assert_replaced(world, altered)
}

#[test]
fn decides_a_divergence_by_the_replica_that_catches_up() {
    assert_passes(&create_retaining_nothing_settings(), decide_divergence_by_catch_up);
}

/// The altered replica restarts after a checkpoint that no majority has confirmed.
pub fn restart_altered_replica(world: &mut World) -> Outcome {
    let [_, altered, absent] = alter_idle_follower(world)?;
    let interval_ms = world.settings.timing.checkpoint_interval_ms;
    isolate(world, vec![NodeId::Replica(absent)], 2 * interval_ms + 100);
    world.run_for(2 * interval_ms)?;
    kill(world, vec![NodeId::Replica(altered)], 0);
    world.wait_for_recovery()?;
    keep_signing(world, 2 * interval_ms)?;
    assert_eq!(world.list_exit_errors(), []);
    Ok(())
}

#[test]
fn repairs_an_altered_state_by_a_restart() {
    assert_passes(&create_settings(), restart_altered_replica);
}

#[test]
fn backs_up_no_altered_state() {
    assert_passes(&create_settings(), |world| {
        alter_idle_follower(world)?;
        // The source is a random replica. A restore of an altered state would fail the checker.
        let backup_count =
            (0..6).map(|_| world.take_backup()).filter(|done| *done == Ok(true)).count();
        assert!(backup_count > 0);
        world.wait_for_recovery()?;
        restore_backup(world, 0)?;
        keep_signing(world, 500)
    });
}

fn create_retaining_nothing_settings() -> Settings {
    Settings { log_retention_len: 0, ..create_settings() }
}

#[test]
fn answers_retries_from_archived_trees_on_a_new_signer() {
    assert_passes(&Settings { key_params: "h10w1/h5w1", ..create_loaded_settings(3) }, |world| {
        let policy = Policy { block_slice_count: 1, ..Policy::default() };
        for slot in world.list_slots() {
            install_under_load(world, slot, Build { policy, ..Build::default() })?;
        }
        let requests = Vec::from_iter((0..200).map(|_| world.create_sign_request(MAIN_KEY)));
        for _ in 0..2 {
            for request in &requests {
                let answer = world.call_signer(0, request.clone(), 5000)?;
                assert!(matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
            }
            kill(world, vec![NodeId::Signer(0)], 0);
            world.run_for(2000)?;
        }
        Ok(())
    });
}

/// The leader's disk has a pending failure, which does not prevent the quarantine of its files.
#[test]
fn waits_for_the_operator_if_a_quarantine_loses_the_leader_s_mark() {
    let mut settings = create_settings();
    settings.timing.checkpoint_interval_ms = 200;
    assert_counted("recovery.NothingLost", &settings, |world| {
        choose_home(world, 0)?;
        keep_signing(world, 2000)?;
        let (slot, nodes) = (rank_slots(world)[0], rank_replicas(world));
        nodes[1..].iter().for_each(|follower| world.set_latency(nodes[0], *follower, 60));
        world.inject_fault(Fault::FailDiskOperation { slot, operation_count: 1_000_000 });
        world.inject_fault(Fault::AlterState { slot, state: AlteredState::Applied });
        let deadline_ms = world.now_ms + 5000;
        while world.list_exit_errors().is_empty() {
            assert!(world.now_ms < deadline_ms, "{slot} does not detect its divergence");
            send_refused_requests(world, 1);
            world.run_for(5)?;
        }
        kill(world, nodes[1..].to_vec(), 200);
        world.run_for(3000)
    });
}
