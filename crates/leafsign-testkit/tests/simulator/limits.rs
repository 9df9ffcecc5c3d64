//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId, Settings, World};

use crate::script::*;

fn assert_exempted(limit: &str, settings: Settings, scenario: Scenario) {
    let reports: Vec<_> = run_on_seeds(&settings, scenario).collect();
    assert!(reports.iter().all(|report| report.violation.is_none()), "{reports:#?}");
    let counter = format!("exemption.{limit}");
    assert!(reports.iter().any(|report| report.counters.contains_key(&counter)), "{reports:#?}");
}

/// Signs, goes back `age_ms` on `nodes` with their clocks, and tries to sign again.
fn sign_across_revert(world: &mut World, nodes: Vec<NodeId>, age_ms: u64) -> Outcome {
    sign(world, MAIN_KEY)?;
    world.inject_fault(Fault::TakeSnapshot);
    sign(world, MAIN_KEY)?;
    world.run_for(age_ms)?;
    // A frame still in flight would be evidence of the lost history.
    for node in world.list_nodes() {
        isolate(world, vec![node], 20);
    }
    world.run_for(20)?;
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 4000 });
    try_sign(world, 0, MAIN_KEY, 3000).map(drop)
}

#[test]
fn exempts_a_revert_of_everything_with_its_clocks() {
    assert_exempted("JointRevert", create_settings(), |world| {
        sign_across_revert(world, world.list_nodes(), 3000)
    });
}

#[test]
fn exempts_a_revert_below_the_clock_tolerances() {
    assert_exempted("ShortReplicaRevert", create_settings(), |world| {
        sign_across_revert(world, world.list_nodes(), 100)
    });
}

#[test]
fn exempts_vouchers_that_were_cut_off() {
    assert_exempted("CutOffVouchers", Settings { signer_count: 2, ..create_settings() }, |world| {
        kill(world, vec![NodeId::Signer(1)], 4000);
        world.run_for(3700)?;
        isolate(world, vec![NodeId::Signer(0)], 4500);
        world.run_for(100)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(3500)?;
        assert!(try_sign(world, 1, MAIN_KEY, 500)?, "the newer signer signs after the expiry");
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(1)]));
        world.inject_fault(Fault::RestoreDisks { nodes: list_replicas(world), snapshot: 0 });
        world.run_for(4000)
    });
}

#[test]
fn needs_no_exemption_while_the_signer_keeps_its_clock() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        sign(world, MAIN_KEY)?;
        world.run_for(3000)?;
        let nodes = list_replicas(world);
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 4000 });
        // The signer loses its mark, so only its clock is left as evidence.
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
        assert!(!try_sign(world, 0, MAIN_KEY, 3000)?, "a reverted ledger signed");
        Ok(())
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "needs the Raft library's debug assertions")]
fn exempts_a_raft_failure_in_a_reverted_majority() {
    assert_exempted("RaftFailureInRevertedMajority", create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(1200)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(2000)?;
        let nodes = list_replicas(world);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 4000 });
        world.run_for(1100)?;
        // The follower forgets entries that it acknowledged, yet its clock agrees with the leader's.
        let nodes = vec![NodeId::Replica(rank_slots(world)[1])];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 1, lag_duration_ms: 3000 });
        assert!(!try_sign(world, 0, MAIN_KEY, 2000)?, "a reverted ledger signed");
        Ok(())
    });
}
