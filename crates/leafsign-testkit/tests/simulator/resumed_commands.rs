//! A memory snapshot resumes an operator's command at each of its steps, and writes nothing stale (H13).
//!
//! The resumed replicas keep their old clocks, send their pending writes again, and hear no other node.

use std::ops::Range;

use leafsign_ledger::reservations::{Content, ObjectName};
use leafsign_protocol::Slot;
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{OperatorRequest, RestoreRequest};
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Report, World, run_scenario, run_scenario_with_setup_faults,
};

use crate::generations::lose_everything;
use crate::script::*;

/// An operation on a store takes longer.
const SNAPSHOT_INTERVAL_MS: u64 = 10;
const SNAPSHOT_COUNT: usize = 70;
/// Time for every step of an attempt, and below the timeout of the peers' statuses.
const RESUMPTION_MS: u64 = 400;
const FIRST_STORES: Range<usize> = 0..3;

fn list_snapshot_faults(start_ms: u64) -> Vec<(u64, Fault)> {
    let delays_ms = (0..SNAPSHOT_COUNT as u64).map(|it| start_ms + it * SNAPSHOT_INTERVAL_MS);
    delays_ms.map(|delay_ms| (delay_ms, Fault::TakeSnapshot)).collect()
}

/// Runs `command` during the snapshots, and checks that they cover all of its writes.
fn run_with_snapshots(world: &mut World, command: impl FnOnce(&mut World) -> Outcome) -> Outcome {
    let end_ms = world.now_ms + SNAPSHOT_COUNT as u64 * SNAPSHOT_INTERVAL_MS;
    for (delay_ms, fault) in list_snapshot_faults(0) {
        world.inject_fault_after(delay_ms, fault);
    }
    command(world)?;
    assert!(world.now_ms <= end_ms, "the command ended {} ms too late", world.now_ms - end_ms);
    world.run_for(end_ms - world.now_ms)
}

fn resume_replicas(world: &mut World, slots: &[Slot], snapshot: usize) {
    let nodes = Vec::from_iter(slots.iter().copied().map(NodeId::Replica));
    let mut other_nodes = world.list_nodes();
    other_nodes.retain(|node| !nodes.contains(node));
    cut_links(world, other_nodes.clone(), nodes.clone(), Cut::Drop, RESUMPTION_MS);
    cut_links(world, nodes, other_nodes, Cut::Drop, RESUMPTION_MS);
    let (slots, lag_duration_ms) = (slots.to_vec(), RESUMPTION_MS);
    world.inject_fault(Fault::ResendStoreWrites { slots, snapshot, lag_duration_ms });
}

fn list_objects(world: &World, store_indexes: Range<usize>) -> Vec<Content> {
    let names = [0, 1, 2].map(ObjectName::Head).into_iter().chain([ObjectName::Record]);
    let objects =
        store_indexes.flat_map(|index| names.clone().map(move |it| world.read_object(index, it)));
    objects.filter(|content| !matches!(content, Content::Missing)).collect()
}

/// Moves away from the first stores. Resumes each snapshot of `slots` once those are empty, runs
/// `continue_command`, and asserts that they stay empty.
fn check_former_stores_stay_empty(
    world: &mut World,
    slots: &[Slot],
    continue_command: impl Fn(&mut World) -> Outcome,
) -> Outcome {
    keep_signing(world, 500)?;
    move_stores(world, 2)?;
    keep_signing(world, 2000)?;
    for snapshot in 0..SNAPSHOT_COUNT {
        world.inject_fault(Fault::EraseDisks(FIRST_STORES.map(NodeId::Store).collect()));
        let end_ms = world.now_ms + RESUMPTION_MS;
        resume_replicas(world, slots, snapshot);
        continue_command(world)?;
        world.run_for(end_ms - world.now_ms)?;
        kill(world, slots.iter().copied().map(NodeId::Replica).collect(), 0);
        let objects = list_objects(world, FIRST_STORES);
        assert!(objects.is_empty(), "snapshot {snapshot} has recreated {objects:?}");
    }
    world.configure_stores(2);
    Ok(())
}

fn prepare_generation(world: &mut World) -> Outcome<RestoreRequest> {
    lose_everything(world, 0)?;
    world.run_for(2000)?;
    let request = world.create_generation_request();
    let mut prepared = None;
    run_with_snapshots(world, |world| {
        prepared =
            world.repeat_request(Slot(0), OperatorRequest::PrepareRestore(request.clone()))?.ok();
        Ok(())
    })?;
    assert!(prepared.is_some(), "slot 0 has not prepared the generation");
    start_generation(world).map(|_| request)
}

/// Asserts that `run` passes, and that with `mutant` it fails with `expected`.
fn assert_mutant_fails(mutant: Mutant, expected: &str, run: impl Fn() -> Report) {
    assert_eq!(run().violation, None);
    ACTIVE_MUTANT.set(Some(mutant));
    let violation = run().violation;
    ACTIVE_MUTANT.set(None);
    let violation = violation.unwrap_or_else(|| panic!("the run did not catch {mutant:?}"));
    assert!(violation.description.contains(expected), "{violation}");
}

#[test]
fn resumed_generation_recreates_no_former_store() {
    assert_mutant_fails(Mutant::CreatesWithoutPlaceholder, "has recreated", || {
        run_scenario(0, create_settings(), |world| {
            prepare_generation(world)?;
            check_former_stores_stay_empty(world, &[Slot(0)], |_| Ok(()))
        })
    });
}

#[test]
fn generation_that_resumes_on_every_replica_recreates_no_former_store() {
    assert_mutant_fails(Mutant::ClaimsChangedObjects, "has recreated", || {
        run_scenario(0, create_settings(), |world| {
            prepare_generation(world)?;
            check_former_stores_stay_empty(world, &world.list_slots(), |_| Ok(()))
        })
    });
}

/// The operator has run the command on the coordinator's machine.
#[test]
fn generation_that_resumes_with_its_command_recreates_no_former_store() {
    assert_mutant_fails(Mutant::ClaimsOnOldStatuses, "has recreated", || {
        run_scenario(0, create_settings(), |world| {
            let request = OperatorRequest::PrepareRestore(prepare_generation(world)?);
            check_former_stores_stay_empty(world, &[Slot(0)], |world| {
                (0..4).try_for_each(|_| {
                    world.send_to_replica(Slot(0), request.clone());
                    world.run_for(RESUMPTION_MS / 5)
                })
            })
        })
    });
}

#[test]
fn resumed_bootstrap_recreates_no_former_store() {
    assert_mutant_fails(Mutant::CreatesWithoutPlaceholder, "has recreated", || {
        run_scenario_with_setup_faults(0, create_settings(), list_snapshot_faults(300), |world| {
            check_former_stores_stay_empty(world, &[Slot(0)], |_| Ok(()))
        })
    });
}

/// One snapshot repeats the placeholders, and a later one then finds them as it remembers them.
#[test]
fn shows_limit_of_two_snapshots_of_one_command_that_resume_in_turn() {
    let report = run_scenario(0, create_settings(), |world| {
        prepare_generation(world)?;
        move_stores(world, 2)?;
        keep_signing(world, 2000)?;
        for first_snapshot in 0..SNAPSHOT_COUNT {
            world.inject_fault(Fault::EraseDisks(FIRST_STORES.map(NodeId::Store).collect()));
            for snapshot in first_snapshot..SNAPSHOT_COUNT {
                resume_replicas(world, &[Slot(0)], snapshot);
                world.run_for(30)?;
            }
        }
        Ok(())
    });
    let violation = report.violation.expect("the second snapshot replaces a placeholder");
    assert!(violation.description.contains("a head went from"), "{violation}");
}

/// No replica outside the snapshot remains to contradict the outage.
#[test]
fn shows_limit_of_a_command_that_resumes_with_every_replica() {
    let report = run_scenario(0, create_settings(), |world| {
        let request = OperatorRequest::PrepareRestore(prepare_generation(world)?);
        check_former_stores_stay_empty(world, &world.list_slots(), |world| {
            (0..4).try_for_each(|_| {
                world.send_to_replica(Slot(0), request.clone());
                world.run_for(RESUMPTION_MS / 5)
            })
        })
    });
    let violation = report.violation.expect("the resumed command claims the emptied stores");
    assert!(violation.description.contains("has recreated"), "{violation}");
}

/// The restore fails because the stores refuse its writes, and `--nothing-lost` then succeeds.
#[test]
fn resumed_restore_that_had_failed_does_not_stop_the_ledger() {
    for take_over in [false, true] {
        assert_mutant_fails(Mutant::ClaimsChangedObjects, "has claimed", || {
            run_scenario(0, create_settings(), |world| {
                keep_signing(world, 500)?;
                kill(world, world.list_nodes(), 0);
                wait_for_seal(world)?;
                world.run_for(8000)?;
                let request = RestoreRequest { take_over, ..world.create_restore_request() };
                let (coordinator, reply) =
                    world.call_coordinator(OperatorRequest::PlanRestore(request.clone()))?;
                reply.expect("the restore is allowed");
                refuse_writes(world, FIRST_STORES.collect(), 8000);
                run_with_snapshots(world, |world| {
                    world.send_to_replica(coordinator, OperatorRequest::PrepareRestore(request));
                    Ok(())
                })?;
                world.run_for(14_000)?;
                recover_nothing_lost(world)?;
                keep_signing(world, 500)?;
                for snapshot in 0..SNAPSHOT_COUNT {
                    resume_replicas(world, &[coordinator], snapshot);
                    world.run_for(RESUMPTION_MS)?;
                    kill(world, vec![NodeId::Replica(coordinator)], 0);
                    let mut objects = list_objects(world, FIRST_STORES);
                    objects.retain(|it| matches!(it, Content::Head(head) if head.is_claimed()));
                    assert!(objects.is_empty(), "snapshot {snapshot} has claimed {objects:?}");
                }
                assert!(try_sign(world, 0, MAIN_KEY, 5000)?, "the ledger has stopped");
                Ok(())
            })
        });
    }
}

/// The leader can write an enrolment and an intent to the emptied destination, but no ceiling or head.
#[test]
fn restore_refuses_the_former_stores_after_a_resumed_move() {
    let report = run_scenario(0, create_settings(), |world| {
        let leader = rank_slots(world)[0];
        run_with_snapshots(world, |world| {
            world.inject_fault(Fault::MoveStores(2));
            Ok(())
        })?;
        move_stores(world, 2)?;
        keep_signing(world, 500)?;
        move_stores(world, 0)?;
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
        for snapshot in (0..SNAPSHOT_COUNT).rev() {
            resume_replicas(world, &[leader], snapshot);
            world.run_for(RESUMPTION_MS)?;
        }
        let objects = list_objects(world, 3..6);
        let is_enrolment = |content: &Content| match content {
            Content::Record(record) => !record.is_member(),
            Content::Redirect(intent) => intent.head.is_none(),
            _ => false,
        };
        assert!(!objects.is_empty() && objects.iter().all(is_enrolment), "{objects:?}");
        replace_disks(world, 2, 0)?;
        assert!(restore_on_intact_stores(world)?.is_err());
        replace_disks(world, 0, 0)
    });
    assert_eq!(report.violation, None);
}
