//! Every step of a change of the layout is as safe as its ends (C4).

use leafsign_ledger::layout_change::Planner;
use leafsign_ledger::reservations::{Content, ObjectName, StoreLayout};
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{MoveOptions, OperatorRequest};
use leafsign_protocol::{Appended, ReplicaChange, Slot, SlotSet};
use leafsign_testkit::simulator::{
    Fault, NodeId, Property, SeedRunner, Settings, World, run_plan_seed,
};

use crate::interrupted_moves::stall_change;
use crate::members::{add_replica, create_member_settings, remove_replica};
use crate::script::*;

const RANDOM_SEED_COUNT: u64 = 24;

/// `heads` has the index of a store for each slot, and `-` for a removed one.
fn create_planner(world: &World, stores: &str, heads: &str) -> Planner {
    let format_url =
        |index| if index == '-' { String::new() } else { format!("s3://store-{index}") };
    world.create_planner(StoreLayout {
        record_urls: stores.chars().map(format_url).collect(),
        head_urls: heads.chars().map(format_url).collect(),
    })
}

/// The slots take the stores in turn.
fn create_move(store_indexes: [usize; 3]) -> OperatorRequest {
    let urls = store_indexes.map(|index| format!("s3://store-{index}")).into();
    OperatorRequest::MoveStores { urls, options: Appended(MoveOptions::default()) }
}

fn stop_replica(world: &mut World, slot: u8, duration_ms: u64) -> Outcome {
    kill(world, vec![NodeId::Replica(Slot(slot))], duration_ms);
    keep_signing(world, 3000)
}

/// Runs up to `max_count` steps, and returns their count.
fn run_steps(world: &mut World, planner: &Planner, max_count: usize) -> Outcome<usize> {
    for count in 0..max_count {
        if world.run_planned_step(planner)?.is_none() {
            return Ok(count);
        }
        keep_signing(world, 300)?;
    }
    Ok(max_count)
}

/// Gives the regions 0 and 2 new machines, while the old one of region 2 is down.
fn replace_two_replicas(world: &mut World, step_count: usize) -> Outcome {
    stop_replica(world, 2, 12_000)?;
    let planner = create_planner(world, "012", "-1-0-2");
    assert_eq!(run_steps(world, &planner, step_count)?, step_count);
    world.configure_members();
    Ok(())
}

/// Rolls store 1 back together with its replica's disk, while the signer keeps its memory.
fn roll_back_store_1(world: &mut World) -> Outcome {
    world.inject_fault(Fault::TakeSnapshot);
    keep_signing(world, 1000)?;
    let nodes = vec![NodeId::Replica(Slot(1))];
    world.inject_fault(Fault::RollBackOneStore { snapshot: 0, nodes, has_record: true });
    assert!(
        world.get_counters().contains_key("single_store_rollbacks"),
        "store 1 has held most heads"
    );
    world.run_for(3000)
}

#[test]
fn keeps_the_promises_through_random_plans_under_random_faults() {
    let summary = SeedRunner::default().run_seeds(0..RANDOM_SEED_COUNT, run_plan_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for name in ["voter_additions", "voter_removals"] {
        assert!(summary.counters.contains_key(name), "no {name} in {:?}", summary.counters);
    }
}

#[test]
fn survives_the_rollback_of_a_region_after_each_step_of_a_replacement() {
    for step_count in 1..=4 {
        assert_passes(&create_member_settings(), |world| {
            replace_two_replicas(world, step_count)?;
            roll_back_store_1(world)
        });
    }
}

#[test]
fn catches_a_replacement_that_passes_through_a_majority_in_one_store() {
    let (mutant, settings) = (Mutant::AllowsMajorityInOneDomain, create_member_settings());
    assert_caught(mutant, Property::Durability, settings, |world| replace_two_replicas(world, 4));
}

#[test]
fn catches_a_shift_of_the_heads_in_one_move() {
    assert_caught(
        Mutant::AllowsMajorityInOneDomain,
        Property::Durability,
        create_settings(),
        |world| {
            let planner = create_planner(world, "123", "123");
            assert_eq!(run_steps(world, &planner, 4)?, 3);
            // The configuration must name the stores in use.
            run_steps(world, &create_planner(world, "012", "012"), 4).map(drop)
        },
    );
}

/// The requests are those of release 0.5.0, which name no target.
#[test]
fn leader_refuses_the_unsafe_steps_of_an_earlier_command() {
    for first_version in [5, 6] {
        assert_passes(&Settings { first_version, ..create_member_settings() }, |world| {
            assert_refused(world.call_coordinator(create_move([1, 2, 3]))?.1, "holds most heads");
            // Every replica must have applied a refusal before the next command.
            world.run_for(100)?;
            remove_replica(world, 2)?;
            let removal = ReplicaChange::Remove { slot: Slot(0) };
            assert_refused(world.start_change(removal)?, "ledger-1 is the only replica");
            world.run_for(100)?;
            // Its head has a store of its own, but it is in the region of ledger-0.
            let (slot, head_url) = (Slot(3), "s3://store-2".into());
            let addition = ReplicaChange::Add { slot, head_url, addresses: Default::default() };
            assert_refused(world.start_change(addition)?, "region 0 holds most heads");
            Ok(())
        });
    }
}

#[test]
fn replaces_a_replica_that_is_lost_during_a_move() {
    assert_passes(&create_member_settings(), |world| {
        stall_change(world, 2, "stores.Joint", vec![3, 4, 5], 1000)?;
        stop_replica(world, 2, FAULT_DURATION_MS)?;
        keep_signing(world, 5000)?;
        assert!(world.find_layout_state().is_some_and(|state| state.destination.is_some()));
        let planner = create_planner(world, "345", "34---5");
        assert!(run_steps(world, &planner, 4)? < 4);
        world.configure_members();
        Ok(())
    });
}

/// Without ledger-2, store 0 would hold two of three heads.
#[test]
fn adds_a_replica_during_a_move_before_it_removes_the_lost_one() {
    let settings =
        Settings { configured_slots: Some(SlotSet::from_count(4)), ..create_member_settings() };
    assert_passes(&settings, |world| {
        stall_change(world, 2, "stores.Joint", vec![3, 4, 5], 1000)?;
        stop_replica(world, 2, FAULT_DURATION_MS)?;
        keep_signing(world, 5000)?;
        assert_refused(
            world.start_change(ReplicaChange::Remove { slot: Slot(2) })?,
            "holds most heads",
        );
        let planner = create_planner(world, "345", "34-3-5");
        assert!(run_steps(world, &planner, 4)? < 4);
        world.configure_members();
        Ok(())
    });
}

#[test]
fn cancels_a_removal_that_cannot_finish() {
    assert_passes(&create_member_settings(), |world| {
        let [leader, leaving, lost] = rank_slots(world)[..3] else { unreachable!() };
        world.start_change(ReplicaChange::Remove { slot: leaving })?.expect("the removal starts");
        kill(world, vec![NodeId::Replica(lost)], 15_000);
        world.run_for(5000)?;
        world.start_change(ReplicaChange::Cancel)?.expect("the removal ends");
        world.run_for(2000)?;
        let state = world.find_layout_state().expect("a replica leads");
        assert!(state.ready_slots.contains(leader) && state.ready_slots.contains(leaving));
        world.wait_for_members(SlotSet::from_count(3))
    });
}

#[test]
fn cancellation_ends_a_removal_or_lets_it_finish_at_any_time() {
    for delay_ms in (900..1200).step_by(30) {
        assert_passes(&create_member_settings(), |world| {
            add_replica(world, 3)?;
            world
                .start_change(ReplicaChange::Remove { slot: Slot(0) })?
                .expect("the removal starts");
            world.run_for(delay_ms)?;
            world.start_change(ReplicaChange::Cancel)?.expect("the leader answers");
            keep_signing(world, 2000)?;
            world.wait_for_members(world.get_member_slots())?;
            world.configure_members();
            Ok(())
        });
    }
}

#[test]
fn cancellation_ends_a_change_that_waits_for_the_records() {
    assert_passes(&create_member_settings(), |world| {
        add_replica(world, 3)?;
        let leader = world.find_leader().expect("a healthy cluster has a leader");
        let removal =
            |slot| OperatorRequest::ChangeReplicas(ReplicaChange::Remove { slot }, Appended(None));
        // The second removal waits for the first, and would start within the leader's timeout.
        add_replica(world, 4)?;
        world.call_coordinator(removal(Slot(4)))?.1.expect("the removal starts");
        world.send_to_replica(leader, removal(Slot(3)));
        world.run_for(100)?;
        world.start_change(ReplicaChange::Cancel)?.expect("the leader answers");
        world.run_for(6000)?;
        world.wait_for_members(SlotSet::from_count(5))?;
        world.configure_members();
        Ok(())
    });
}

#[test]
fn refuses_a_third_move_into_the_store_of_a_stopped_replica() {
    assert_passes(&create_settings(), |world| {
        world.call_coordinator(create_move([3, 1, 2]))?.1.expect("the move starts");
        let has_moved =
            |world: &World| matches!(world.read_object(3, ObjectName::Head(0)), Content::Head(_));
        assert!(world.run_until(3000, has_moved)?, "the head of ledger-0 did not move");
        stop_replica(world, 0, 20_000)?;
        world.call_coordinator(create_move([0, 1, 2]))?.1.expect("the move is given up");
        world.run_for(2000)?;
        assert!(has_moved(world), "the head of ledger-0 has left store 3");
        let reply = world.call_coordinator(create_move([0, 3, 2]))?.1;
        assert_refused(reply, "s3://store-3 holds most heads");
        Ok(())
    });
}

#[test]
fn redirects_moving_heads_only_from_cluster_version_6_on() {
    assert_passes(&Settings { first_version: 5, ..create_settings() }, |world| {
        crate::moves::start_unfinished_move(world)?;
        assert_refused(world.call_coordinator(create_move([0, 1, 2]))?.1, "cluster version 6");
        Ok(())
    });
}
