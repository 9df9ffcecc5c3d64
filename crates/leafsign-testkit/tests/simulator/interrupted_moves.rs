//! A restore after an interrupted move needs no generation while the stores are intact.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::operator::{OperatorError, RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{
    Fault, MAIN_KEY, NodeId, Settings, StoreDegradation, World, run_scenario,
};

use crate::script::*;

/// The set of stores 3 to 5.
const DESTINATION: usize = 2;

/// Retires the old stores, while `store_indexes` of the destination refuse the fill for `duration_ms`.
pub fn stall_fill(
    world: &mut World,
    store_set: usize,
    store_indexes: Vec<usize>,
    duration_ms: u64,
) -> Outcome {
    let count_steps = |world: &World| {
        ["move.Retiring", "move.Filling"].map(|step| world.get_counters().get(step).copied())
    };
    let earlier_counts = count_steps(world);
    world.inject_fault(Fault::MoveStores(store_set));
    assert!(world.run_until(3000, |world| count_steps(world) != earlier_counts)?);
    refuse_writes(world, store_indexes, duration_ms);
    // No head has moved at the end of the fill.
    let count_fills = |world: &World| world.get_counters().get("move.MovingHeads").copied();
    let earlier_fill_count = count_fills(world);
    world.run_until(1000, |world| count_fills(world) != earlier_fill_count)?;
    assert!(count_steps(world)[1] > earlier_counts[1], "the fill has not started");
    Ok(())
}

fn restore(
    world: &mut World,
    stores: StoresAssertion,
) -> Outcome<Result<RecoveryPlan, OperatorError>> {
    world.recover_restored(RestoreRequest { stores, ..RestoreRequest::default() })
}

fn restore_and_sign(world: &mut World, store_set: usize) -> Outcome {
    replace_disks(world, store_set, 0)?;
    assert_refused(restore(world, StoresAssertion::Unstated)?, "--stores-intact");
    restore(world, StoresAssertion::Intact)?.expect("the stores are intact");
    world.run_for(UNSEAL_NOTICE_MS)?;
    sign(world, MAIN_KEY)
}

#[test]
fn restores_with_intact_stores_between_retirement_and_fill() {
    // The last destination is a single store.
    for (store_set, store_indexes) in
        [(DESTINATION, vec![3, 4, 5]), (DESTINATION, vec![4, 5]), (4, vec![4])]
    {
        let report = run_scenario(0, create_settings(), |world| {
            keep_signing(world, 2000)?;
            stall_fill(world, store_set, store_indexes.clone(), 2000)?;
            replace_disks(world, 0, 0)?;
            assert_refused(restore(world, StoresAssertion::Intact)?, "moved to other stores");
            restore_and_sign(world, store_set)?;
            // The restore has finished the fill.
            restore_backup(world, 0)
        });
        assert_eq!(report.violation, None, "{store_indexes:?}");
        assert!(!report.counters.keys().any(|name| name.starts_with("limit.")), "{report:?}");
    }
}

#[test]
fn restores_after_a_failed_move_back() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::MoveStores(DESTINATION));
        world.wait_for_recovery()?;
        keep_signing(world, 2000)?;
        stall_fill(world, 0, vec![0, 1, 2], 2000)?;
        restore_and_sign(world, 0)
    });
}

#[test]
fn retires_nothing_for_a_destination_that_refuses_writes() {
    assert_passes(&create_settings(), |world| {
        refuse_writes(world, vec![5], 4000);
        world.inject_fault(Fault::MoveStores(DESTINATION));
        keep_signing(world, 3000)?;
        assert!(!world.get_counters().contains_key("move.Retiring"));
        // The placeholders must not make the destination look like an unfilled one.
        replace_disks(world, DESTINATION, 0)?;
        assert_refused(
            restore(world, StoresAssertion::Intact)?,
            "lost their heads or their record",
        );
        replace_disks(world, 0, 0)?;
        restore(world, StoresAssertion::Intact)?.map(drop).expect("the old stores are valid");
        Ok(())
    });
}

/// The old records are retired in both cases, and their ceilings are stale.
#[test]
fn inherits_nothing_into_a_destination_that_was_used() {
    type Damage = fn(Vec<NodeId>) -> Fault;
    let damages: [Damage; 2] =
        [Fault::EraseDisks, |nodes| Fault::RestoreDisks { nodes, snapshot: 0 }];
    for damage in damages {
        let mut reply = None;
        let report = run_scenario(0, create_settings(), |world| {
            stall_fill(world, DESTINATION, vec![3, 4, 5], 2000)?;
            world.inject_fault(Fault::TakeSnapshot);
            assert!(world.run_until(15_000, World::is_move_finished)?);
            keep_signing(world, 2000)?;
            drop_frames_in_flight(world)?;
            world.inject_fault(damage((3..6).map(NodeId::Store).collect()));
            replace_disks(world, DESTINATION, 0)?;
            reply = Some(restore(world, StoresAssertion::Intact)?);
            world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
            start_generation(world).map(drop)
        });
        assert_eq!(report.violation, None);
        assert_refused(reply.unwrap(), "--stores-lost");
    }
}

/// Signs more than a reserve, while the last store of the destination has only its placeholder.
fn sign_during_partial_fill(world: &mut World) -> Outcome {
    stall_fill(world, DESTINATION, vec![5], FAULT_DURATION_MS)?;
    for index in 0..300 {
        assert!(try_sign(world, 0, MAIN_KEY, 5000)?, "request {index} was not signed");
    }
    Ok(())
}

#[test]
fn signing_continues_while_one_new_store_refuses_the_fill() {
    assert_passes(&create_settings(), |world| {
        sign_during_partial_fill(world)?;
        refuse_writes(world, vec![5], 0);
        assert!(world.run_until(15_000, World::is_move_finished)?);
        Ok(())
    });
}

#[test]
fn restores_from_a_destination_of_which_only_a_majority_was_filled() {
    assert_passes(&create_settings(), |world| {
        sign_during_partial_fill(world)?;
        replace_disks(world, DESTINATION, 0)?;
        refuse_writes(world, vec![5], 0);
        restore(world, StoresAssertion::Intact)?.expect("the stores are intact");
        world.run_for(UNSEAL_NOTICE_MS)?;
        keep_signing(world, 1000)
    });
}

/// The destination has the records of generation 0, which the move replaces with its placeholders.
#[test]
fn restores_during_a_move_to_the_stores_of_an_earlier_generation() {
    assert_passes(&create_settings(), |world| {
        replace_disks(world, DESTINATION, 0)?;
        start_generation(world)?;
        keep_signing(world, 2000)?;
        stall_fill(world, 0, vec![0, 1, 2], 2000)?;
        restore_and_sign(world, 0)
    });
}

/// One record of generation 1 beside two of generation 0 looks like an unfinished fill.
#[test]
fn inherits_nothing_into_stores_that_went_back_to_an_earlier_generation() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        replace_disks(world, 0, 0)?;
        start_generation(world)?;
        refuse_writes(world, vec![2], 10_000);
        keep_signing(world, 10_000)?;
        drop_frames_in_flight(world)?;
        let nodes = vec![NodeId::Store(0), NodeId::Store(1)];
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        replace_disks(world, 0, 0)?;
        assert_refused(restore(world, StoresAssertion::Intact)?, "generation 1");
        Ok(())
    });
}

/// The heads have not left store 0, so only its retired record names the other two.
#[test]
fn restores_during_a_move_to_one_of_the_old_stores() {
    assert_passes(&Settings { store_count: 1, ..create_settings() }, |world| {
        let count_steps = |world: &World, step| world.get_counters().get(step).copied();
        keep_signing(world, 500)?;
        (1..3).for_each(|index| world.damage_object(index, ObjectName::Head(index as u8)));
        world.inject_fault(Fault::MoveStores(0));
        assert!(world.run_until(3000, |world| count_steps(world, "move.MovingHeads").is_some())?);
        world.run_for(200)?;
        let fill_count = count_steps(world, "move.Filling");
        world.inject_fault(Fault::MoveStores(1));
        assert!(world.run_until(3000, |world| count_steps(world, "move.Filling") > fill_count)?);
        refuse_writes(world, vec![0], 500);
        restore_and_sign(world, 1)
    });
}

/// The next move starts before store 5 is filled, and retires only store 3.
#[test]
fn restores_on_a_set_with_a_placeholder_and_one_retired_record() {
    let refuse_record_writes_in = |world: &mut World, store_indexes, duration_ms| {
        let until_ms = world.now_ms + duration_ms;
        let degradation =
            StoreDegradation { refuses_record_writes: true, until_ms, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes, degradation });
    };
    let count_steps = |world: &World, step: &str| world.get_counters().get(step).copied();
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::MoveStores(DESTINATION));
        assert!(world.run_until(3000, |world| count_steps(world, "move.Retiring") == Some(1))?);
        refuse_record_writes_in(world, vec![5], FAULT_DURATION_MS);
        keep_signing(world, 5000)?;
        refuse_record_writes_in(world, vec![4], FAULT_DURATION_MS);
        world.inject_fault(Fault::MoveStores(0));
        assert!(world.run_until(3000, |world| count_steps(world, "move.Retiring") == Some(2))?);
        world.run_for(500)?;
        replace_disks(world, DESTINATION, 0)?;
        refuse_record_writes_in(world, vec![4, 5], 0);
        restore_and_sign(world, DESTINATION)
    });
}
