//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_testkit::simulator::{AlteredState, Cut, Fault, MAIN_KEY, NodeId, Settings, World};

use crate::rollbacks::sign_after_snapshot;
use crate::script::*;

/// Takes snapshot 0, and signs once in a history whose marks reach no store.
fn sign_unmarked(world: &mut World) -> Outcome {
    keep_signing(world, 1500)?;
    refuse_writes(world, vec![0, 1, 2], 500);
    world.run_for(100)?;
    world.inject_fault(Fault::TakeSnapshot);
    sign(world, MAIN_KEY)?;
    drop_frames_in_flight(world)
}

#[test]
fn exempts_a_memory_snapshot_whose_lost_history_reached_no_store() {
    assert_counted("exemption.LeafReused.UnmarkedHistory", &create_settings(), |world| {
        sign_unmarked(world)?;
        world.inject_fault(Fault::RevertMemory {
            nodes: world.list_nodes(),
            snapshot: 0,
            lag_duration_ms: 4000,
        });
        sign(world, MAIN_KEY)
    });
}

#[test]
fn exempts_the_loss_but_not_the_leaf_of_a_binding_that_no_disk_or_store_holds() {
    let scenario: Scenario = |world| {
        sign_unmarked(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
        wait_for_seal(world)?;
        recover_nothing_lost(world)?;
        keep_signing(world, 500)
    };
    assert_counted("exemption.BindingLost.UnmarkedHistory", &create_settings(), scenario);
    assert_passes(&create_settings(), scenario);
}

#[test]
fn exempts_stores_that_were_rolled_back_with_everything_else_if_the_operator_denies_it() {
    assert_counted("exemption.UnreportedStoreRollback", &create_settings(), |world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        wait_for_seal(world)?;
        world.recover_nothing_lost().map(drop)
    });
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
fn needs_no_exemption_for_an_unmarked_revert_of_one_follower() {
    assert_passes(&create_settings(), |world| {
        let follower = NodeId::Replica(rank_slots(world)[1]);
        sign_unmarked(world)?;
        world.inject_fault(Fault::RevertMemory {
            nodes: vec![follower],
            snapshot: 0,
            lag_duration_ms: 4000,
        });
        keep_signing(world, 1000)
    });
}
