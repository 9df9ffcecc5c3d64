//! The old stores fail during any step of a move, and a generation continues on its destination.

use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId, StoreDegradation, World, run_scenario};

use crate::interrupted_moves::stall_change;
use crate::script::*;

const MOVE_STEPS: [&str; 3] = ["stores.Joint", "stores.Final", "stores.MovingHeads"];

/// Runs a move to `store_set` until `step` starts.
fn start_move(world: &mut World, store_set: usize, step: &str) -> Outcome {
    sign(world, MAIN_KEY)?;
    world.inject_fault(Fault::MoveStores(store_set));
    assert!(world.run_until(5000, |world| world.get_counters().contains_key(step))?);
    Ok(())
}

/// Runs `scenario` at the start of each step of a move to each kind of destination.
fn run_in_each_step(scenario: Scenario) {
    let mut violations = Vec::new();
    for step in MOVE_STEPS {
        // Three new stores, one replaced store, and a single store.
        for store_set in [2, 3, 4] {
            let report = run_scenario(0, create_settings(), |world| {
                start_move(world, store_set, step)?;
                scenario(world)
            });
            violations.extend(report.violation.map(|violation| (step, store_set, violation)));
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

/// The operator's cheapest remedy is a generation, unless most heads have already moved.
fn assert_generation_finishes_move(world: &mut World, emptied_count: usize) -> Outcome {
    world.inject_fault(Fault::EraseDisks((0..emptied_count).map(NodeId::Store).collect()));
    kill(world, list_replicas(world), 0);
    world.wait_for_recovery()?;
    sign(world, MAIN_KEY)
}

#[test]
fn generation_finishes_a_move_whose_old_stores_were_emptied() {
    run_in_each_step(|world| assert_generation_finishes_move(world, 3));
}

#[test]
fn generation_finishes_a_move_beside_one_intact_old_store() {
    run_in_each_step(|world| assert_generation_finishes_move(world, 2));
}

#[test]
fn move_continues_when_most_old_stores_return() {
    run_in_each_step(|world| {
        isolate(world, vec![NodeId::Store(1), NodeId::Store(2)], 60_000);
        world.run_for(8000)?;
        world.end_faults();
        assert!(world.run_until(30_000, World::is_move_finished)?, "the move did not continue");
        Ok(())
    });
}

#[test]
fn generation_accepts_the_configured_destination_of_a_move_whose_old_stores_are_unreachable() {
    for step in MOVE_STEPS {
        // Three new stores, and a single store.
        for store_set in [2, 4] {
            let report = run_scenario(0, create_settings(), |world| {
                start_move(world, store_set, step)?;
                isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
                world.configure_stores(store_set);
                kill(world, list_replicas(world), 0);
                world.run_for(8000)?;
                let reply = world.recover_restored(world.create_generation_request())?;
                assert!(reply.is_ok(), "{step}, store_set {store_set}: {reply:?}");
                world.run_for(UNSEAL_NOTICE_MS)?;
                sign(world, MAIN_KEY)
            });
            assert_eq!(report.violation, None, "{step}, store_set {store_set}");
        }
    }
}

/// The generation cannot reach the old stores, so it creates a second head for each slot, without a mark.
#[test]
fn restore_names_a_generation_that_has_claimed_only_heads_in_the_destination() {
    assert_passes(&create_settings(), |world| {
        stall_change(world, 2, "stores.Joint", vec![0, 1, 2], FAULT_DURATION_MS)?;
        let (refuses_record_writes, until_ms) = (true, FAULT_DURATION_MS);
        let degradation =
            StoreDegradation { refuses_record_writes, until_ms, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![3, 4, 5], degradation });
        isolate(world, (0..3).map(NodeId::Store).collect(), FAULT_DURATION_MS);
        replace_disks(world, 2, 0)?;
        world
            .prepare_restore(world.create_generation_request())?
            .expect_err("no record is written");
        world.end_faults();
        replace_disks(world, 2, 0)?;
        assert_refused(restore_on_intact_stores(world)?, "a head shows generation 1");
        start_generation(world)?;
        sign(world, MAIN_KEY)
    });
}
