//! A replica that may have been rolled back with its store counts only once it has caught up (H9 to H11).

mod catch_ups;
mod partial_copies;

use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId, Property, Settings, World, run_seed};

use crate::SEED_COUNT;
use crate::script::*;

/// Requires that nothing is signed, and that the status names `absent` with its remedy.
pub fn assert_waits_for(world: &mut World, absent: NodeId) -> Outcome {
    let (advice, slot) = wait_without_signing(world, absent)?;
    assert!(advice.contains(&format!("Start or reconnect {slot} on its own disk")), "{advice}");
    Ok(())
}

/// Like [`assert_waits_for`], for a replica that runs, and cannot reach its store.
pub fn assert_waits_for_store_of(world: &mut World, replica: NodeId) -> Outcome {
    let (advice, slot) = wait_without_signing(world, replica)?;
    assert!(advice.contains(&format!("{slot} runs, but cannot use its head")), "{advice}");
    Ok(())
}

/// Returns the advice, and the slot of `absent`.
fn wait_without_signing(
    world: &mut World,
    absent: NodeId,
) -> Outcome<(String, leafsign_protocol::Slot)> {
    let end_ms = world.now_ms + world.settings.timing.max_pause_ms + 4000;
    while world.now_ms < end_ms {
        assert!(!try_sign(world, 0, MAIN_KEY, 500)?, "an unconfirmed majority signed");
        world.run_for(100)?;
    }
    Ok((wait_for_seal(world)?, absent.get_slot().expect("it is a replica")))
}

/// Signs while one follower is isolated, and stops the leader, the other follower and the signer.
/// Returns that leader and that follower.
fn sign_and_stop_majority(world: &mut World) -> Outcome<[NodeId; 2]> {
    let nodes = rank_replicas(world);
    isolate(world, vec![nodes[2]], 700);
    keep_signing(world, 500)?;
    drop_frames_in_flight(world)?;
    kill(world, nodes[..2].to_vec(), 60_000);
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
    Ok([nodes[0], nodes[1]])
}

fn roll_back_head_store(world: &mut World, replica: NodeId) {
    world.inject_fault(Fault::RestoreDisks { nodes: vec![get_head_store(replica)], snapshot: 0 });
}

/// Returns one region to snapshot 0, while the only other replica with the last entries is down.
fn roll_back_region(world: &mut World) -> Outcome {
    let [leader, follower] = sign_and_stop_majority(world)?;
    world.run_for(2000)?;
    roll_back_head_store(world, follower);
    world.inject_fault(Fault::RestoreDisks { nodes: vec![follower], snapshot: 0 });
    assert_waits_for(world, leader)?;
    world.end_faults();
    world.run_for(5000)?;
    sign(world, MAIN_KEY)?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    Ok(())
}

#[test]
fn waits_for_the_absent_replica_after_the_rollback_of_a_region() {
    for mutant in [Mutant::TrustsAdoptedHead, Mutant::ProxyIgnoresMark] {
        assert_caught(mutant, Property::Stability, create_settings(), |world| {
            keep_signing(world, 2000)?;
            world.inject_fault(Fault::TakeSnapshot);
            roll_back_region(world)
        });
    }
}

#[test]
fn waits_for_the_absent_replica_after_the_rollback_of_a_retired_store() {
    assert_caught(Mutant::TrustsAdoptedHead, Property::Stability, create_settings(), |world| {
        keep_signing(world, 500)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::MoveStores(2));
        world.wait_for_recovery()?;
        let [leader, follower] = sign_and_stop_majority(world)?;
        // Their placeholders would lead the follower to its current head.
        let other_stores = (0..3).map(NodeId::Store).filter(|it| *it != get_head_store(follower));
        isolate(world, other_stores.collect(), 60_000);
        world.run_for(2000)?;
        roll_back_head_store(world, follower);
        world.inject_fault(Fault::RestoreDisks { nodes: vec![follower], snapshot: 0 });
        assert_waits_for(world, leader)
    });
}

#[test]
fn waits_for_the_absent_replica_after_a_late_write_recreates_a_head() {
    assert_caught(Mutant::TrustsAdoptedHead, Property::Consensus, create_settings(), |world| {
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::TakeSnapshot);
        let [leader, follower] = sign_and_stop_majority(world)?;
        assert_eq!(get_head_store(follower), NodeId::Store(1));
        world.run_for(2000)?;
        let nodes = vec![follower];
        world.inject_fault(Fault::RollBackOneStore { snapshot: 0, nodes, has_record: false });
        assert_waits_for(world, leader)
    });
}

#[test]
fn resumes_on_the_assertion_that_only_one_store_was_rolled_back() {
    assert_passes(&create_settings(), |world| {
        let nodes = list_replicas(world);
        kill(world, vec![nodes[2]], 60_000);
        keep_signing(world, 500)?;
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 1000)?;
        kill(world, nodes.clone(), 0);
        world.inject_fault(Fault::RollBackOneStore {
            snapshot: 0,
            nodes: vec![nodes[1]],
            has_record: true,
        });
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("at least one reservation store was rolled back"), "{advice}");
        recover_nothing_lost(world)?;
        keep_signing(world, 500)?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}

#[test]
fn confirms_a_replica_with_an_empty_disk_by_the_operator() {
    assert_passes(&Settings { store_count: 1, ..create_settings() }, |world| {
        let nodes = rank_replicas(world);
        kill(world, vec![nodes[2]], 60_000);
        keep_signing(world, 500)?;
        world.inject_fault(Fault::EraseDisks(vec![nodes[1]]));
        assert_waits_for(world, nodes[2])?;
        recover_nothing_lost(world)?;
        keep_signing(world, 500)
    });
}

#[test]
fn random_rollbacks_of_one_store_fork_a_ledger_that_trusts_its_heads() {
    ACTIVE_MUTANT.set(Some(Mutant::TrustsAdoptedHead));
    let is_caught = (0..SEED_COUNT).map(run_seed).any(|report| {
        report.counters.contains_key("single_store_rollbacks")
            && report.violation.is_some_and(|violation| violation.property == Property::Consensus)
    });
    ACTIVE_MUTANT.set(None);
    assert!(is_caught, "no seed below {SEED_COUNT} forks");
}

#[test]
fn shows_limit_of_a_memory_snapshot_that_goes_back_with_its_store_without_a_clock_gap() {
    let settings = crate::seals::create_tolerant_settings(3);
    for report in run_on_seeds(&settings, |world| {
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::TakeSnapshot);
        let [_, follower] = sign_and_stop_majority(world)?;
        roll_back_head_store(world, follower);
        let nodes = vec![follower];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        world.run_for(5000)
    }) {
        assert_eq!(report.violation, None);
        assert!(report.counters.contains_key("limit.UnreportedStoreRollback"), "{report:?}");
    }
}

/// Stops one follower permanently, restarts the other, and returns the first.
fn restart_beside_absent_replica(world: &mut World) -> Outcome<NodeId> {
    let nodes = rank_replicas(world);
    kill(world, vec![nodes[2]], 60_000);
    keep_signing(world, 500)?;
    kill(world, vec![nodes[1]], 0);
    world.run_for(100).map(|()| nodes[2])
}

#[test]
fn confirms_a_restarted_replica_by_the_head_of_an_absent_one() {
    assert_passes(&create_settings(), |world| {
        restart_beside_absent_replica(world)?;
        world.run_for(1500)?;
        assert!(try_sign(world, 0, MAIN_KEY, 500)?, "no signature within 2 s");
        Ok(())
    });
}

#[test]
fn confirms_a_restarted_replica_by_the_operator_if_no_other_store_can() {
    for store_count in [1, 3] {
        assert_passes(&Settings { store_count, ..create_settings() }, |world| {
            if world.settings.store_count == 3 {
                isolate(world, vec![get_head_store(rank_replicas(world)[2])], 60_000);
            }
            let absent = restart_beside_absent_replica(world)?;
            assert_waits_for(world, absent)?;
            recover_nothing_lost(world)?;
            keep_signing(world, 500)?;
            assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
            Ok(())
        });
    }
}
