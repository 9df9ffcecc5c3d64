//! No restore trusts the records that a move with `--stores-lost` has left, and no move is repeated.

use leafsign_ledger::reservations::{Content, ObjectName};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{OperatorRequest, RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{
    Fault, MAIN_KEY, NodeId, Property, Settings, World, run_scenario,
};

use crate::interrupted_moves::stall_fill;
use crate::script::*;

/// Asserts that `scenario` returns true, and that with `mutant` it returns false or skips too few leaves.
fn assert_needs_rule(mutant: Mutant, scenario: fn(&mut World) -> Outcome<bool>) {
    let mut settings = create_settings();
    // A replica forgets its proposals after a longer pause.
    settings.timing.max_pause_ms = 5000;
    for mutant in [None, Some(mutant)] {
        ACTIVE_MUTANT.set(mutant);
        let result = std::cell::Cell::new(None);
        let report = run_scenario(0, settings.clone(), |world| {
            scenario(world).map(|it| result.set(Some(it)))
        });
        ACTIVE_MUTANT.set(None);
        if mutant.is_none() {
            assert_eq!((result.get(), report.violation), (Some(true), None));
        } else if result.get() != Some(false) {
            assert_eq!(report.violation.map(|it| it.property), Some(Property::Accounting));
        }
    }
}

fn force_move(world: &mut World, store_set: usize) -> Outcome {
    world.inject_fault(Fault::ForceMove(store_set));
    assert!(world.run_until(15_000, World::is_move_finished)?, "the move did not finish");
    keep_signing(world, 2000)
}

/// Loses every disk, and returns whether a restore that trusts `store_set` is refused.
fn is_restore_refused(world: &mut World, store_set: usize) -> Outcome<bool> {
    drop_frames_in_flight(world)?;
    world.configure_stores(store_set);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
    world.end_faults();
    wait_for_seal(world)?;
    let request = RestoreRequest { stores: StoresAssertion::Intact, ..RestoreRequest::default() };
    let reply = world.recover_restored(request)?;
    if reply.is_ok() {
        return Ok(false);
    }
    assert_refused(reply, "moved to other stores");
    Ok(true)
}

#[test]
fn retires_the_old_stores_that_answer() {
    assert_needs_rule(Mutant::SkipsRetirement, |world| {
        force_move(world, 2)?;
        // Without the new stores, only the old records show the move.
        world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
        is_restore_refused(world, 0)
    });
}

#[test]
fn later_leader_retires_the_old_stores_when_they_return() {
    assert_needs_rule(Mutant::SkipsRetirement, |world| {
        abandon_unreachable_destination(world)?;
        kill(world, rank_replicas(world)[..1].to_vec(), 1000);
        keep_signing(world, 3000)?;
        world.end_faults();
        keep_signing(world, 12_000)?;
        world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
        is_restore_refused(world, 2)
    });
}

/// Stalls a move with two of its three records written, cuts those off, and returns to the first stores.
fn abandon_unreachable_destination(world: &mut World) -> Outcome {
    stall_fill(world, 2, vec![5], 60_000)?;
    isolate(world, (3..6).map(NodeId::Store).collect(), 60_000);
    force_move(world, 0)
}

#[test]
fn refuses_a_restore_on_stores_that_could_not_be_retired() {
    assert_needs_rule(Mutant::IgnoresLaterGeneration, |world| {
        abandon_unreachable_destination(world)?;
        let is_refused = is_restore_refused(world, 2)?;
        // The operator follows the refusal's advice.
        world.configure_stores(0);
        Ok(is_refused)
    });
}

#[test]
fn resumed_replica_does_not_repeat_an_answered_move() {
    assert_needs_rule(Mutant::RepeatsStoreCommand, |world| {
        sign(world, MAIN_KEY)?;
        let slot = rank_slots(world)[1];
        let urls = (3..6).map(|index| format!("s3://store-{index}")).collect();
        world.configure_stores(2);
        world.send_to_replica(
            slot,
            OperatorRequest::MoveStores { urls, options: Default::default() },
        );
        world.run_for(10)?;
        world.inject_fault(Fault::TakeSnapshot);
        assert!(world.run_until(5000, World::is_move_finished)?);
        world.inject_fault(Fault::MoveStores(0));
        assert!(world.run_until(5000, World::is_move_finished)?);
        let move_count = world.get_counters()["move.Retiring"];
        let nodes = vec![NodeId::Replica(slot)];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        world.run_for(5000)?;
        Ok(world.get_counters()["move.Retiring"] == move_count)
    });
}

#[test]
fn forces_a_move_that_has_stalled_in_its_retirement() {
    let mut settings = create_settings();
    settings.timing.max_pause_ms = 5000;
    assert_passes(&settings, |world| {
        // The heads stay writable, and the records are not.
        for index in [1, 2] {
            world.delete_object(NodeId::Store(index), ObjectName::Record);
        }
        world.inject_fault(Fault::MoveStores(2));
        world.run_for(2000)?;
        let counters = world.get_counters();
        assert!(counters.contains_key("move.Retiring") && !counters.contains_key("move.Filling"));
        force_move(world, 2)
    });
}

fn refill_stores(world: &mut World) -> Outcome {
    let request =
        OperatorRequest::RefillStores { are_stores_lost: true, old_stores: Default::default() };
    world.call_coordinator(request)?.1.expect("the disks are intact");
    Ok(())
}

fn skip_by_time(world: &mut World) -> Outcome {
    let request =
        RestoreRequest { stores: StoresAssertion::Lost, ..world.create_restore_request() };
    world.recover_restored(request)?.expect("the skip by time is allowed");
    Ok(())
}

/// Runs `start_epoch` on new stores while two old ones fail, and returns whether the third is then retired.
fn leave_failed_stores(world: &mut World, start_epoch: Scenario) -> Outcome<bool> {
    sign(world, MAIN_KEY)?;
    isolate(world, vec![NodeId::Store(1), NodeId::Store(2)], 60_000);
    world.configure_stores(2);
    kill(world, list_replicas(world), 0);
    world.run_for(8000)?;
    start_epoch(world)?;
    world.run_for(UNSEAL_NOTICE_MS)?;
    keep_signing(world, 4000)?;
    Ok(world.is_record_retired(0))
}

fn assert_retires_stores(settings: Settings, start_epoch: Scenario) {
    let mut is_refused = false;
    let report = run_scenario(0, settings, |world| {
        assert!(leave_failed_stores(world, start_epoch)?, "store 0 is not retired");
        is_restore_refused(world, 0).map(|it| is_refused = it)
    });
    assert_eq!((is_refused, report.violation), (true, None));
}

#[test]
fn cold_start_on_other_stores_retires_the_earlier_ones() {
    for start_epoch in [refill_stores, skip_by_time] {
        assert_retires_stores(create_settings(), start_epoch);
    }
}

#[test]
fn advises_the_restore_of_data_from_before_a_move_whose_old_stores_are_gone() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::MoveStores(2));
        assert!(world.run_until(15_000, World::is_move_finished)?, "the move did not finish");
        isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        assert!(wait_for_seal(world)?.contains("--restored"));
        recover_restored(world).map(drop)
    });
}

/// Moves to the stores 3 to 5, loses store 4 and `erased_stores`, and restores a backup from before the
/// move on the emptied store 4. Returns whether the other two are then retired.
fn restore_from_before_a_move(erased_stores: &[usize]) -> bool {
    let mut is_retired = None;
    let report = run_scenario(0, create_settings(), |world| {
        world.inject_fault(Fault::MoveStores(2));
        assert!(world.run_until(15_000, World::is_move_finished)?, "the move did not finish");
        drop_frames_in_flight(world)?;
        world.configure_stores(4);
        let stores = erased_stores.iter().chain(&[4]).copied().map(NodeId::Store);
        world.inject_fault(Fault::EraseDisks(stores.chain(world.list_nodes()).collect()));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        wait_for_seal(world)?;
        skip_by_time(world)?;
        world.run_for(UNSEAL_NOTICE_MS)?;
        keep_signing(world, 2000)?;
        is_retired = Some(world.is_record_retired(3) && world.is_record_retired(5));
        Ok(())
    });
    assert_eq!(report.violation, None);
    is_retired.expect("the scenario finishes")
}

#[test]
fn restore_from_before_a_move_retires_its_destination() {
    assert!(restore_from_before_a_move(&[]));
    assert!(restore_from_before_a_move(&[0, 1]));
}

#[test]
#[should_panic(expected = "known issue: nothing names the destination of a lost move")]
fn known_issue_restore_retires_a_destination_that_no_store_names() {
    let is_retired = restore_from_before_a_move(&[0, 1, 2]);
    assert!(is_retired, "known issue: nothing names the destination of a lost move");
}

pub fn move_stores(world: &mut World, store_set: usize) -> Outcome {
    world.inject_fault(Fault::MoveStores(store_set));
    assert!(world.run_until(30_000, World::is_move_finished)?, "the move did not finish");
    Ok(())
}

/// Loses every disk, and restores the first backup on `store_set` with a skip by time, while only the
/// store `failed_index` is unreachable.
fn restore_on_stores(world: &mut World, store_set: usize, failed_index: usize) -> Outcome {
    drop_frames_in_flight(world)?;
    world.end_faults();
    isolate(world, vec![NodeId::Store(failed_index)], 120_000);
    world.configure_stores(store_set);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
    world.run_for(8000)?;
    skip_by_time(world)?;
    world.run_for(8000)
}

fn assert_retires_returning_store(world: &mut World, store_index: usize) -> Outcome {
    assert!(!world.is_record_retired(store_index), "store {store_index} was reachable");
    world.end_faults();
    world.run_for(15_000)?;
    assert!(world.is_record_retired(store_index), "store {store_index} is not retired");
    sign(world, MAIN_KEY)
}

#[test]
fn second_restore_retires_the_destination_of_a_lost_move() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 4)?;
        restore_on_stores(world, 5, 4)?;
        restore_on_stores(world, 5, 4)?;
        assert_retires_returning_store(world, 4)
    });
}

#[test]
fn restore_retires_a_store_that_only_the_lost_log_had_left() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 4)?;
        restore_on_stores(world, 5, 4)?;
        world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
        restore_on_stores(world, 5, 4)?;
        assert_retires_returning_store(world, 4)
    });
}

#[test]
fn restore_on_a_lower_generation_retires_the_higher_one() {
    assert_passes(&create_settings(), |world| {
        restore_on_stores(world, 4, 5)?;
        restore_on_stores(world, 5, 4)?;
        restore_on_stores(world, 4, 5)?;
        assert_retires_returning_store(world, 5)
    });
}

#[test]
fn restore_retires_a_destination_that_only_a_shared_store_names() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 3)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
        restore_on_stores(world, 5, 3)?;
        assert_retires_returning_store(world, 3)
    });
}

#[test]
fn retires_a_store_that_was_unreachable_during_a_plain_move() {
    for first_version in [4, 5] {
        assert_passes(&Settings { first_version, ..create_settings() }, |world| {
            isolate(world, vec![NodeId::Store(2)], 120_000);
            move_stores(world, 3)?;
            world.finish_upgrade();
            world.run_for(3000)?;
            assert_retires_returning_store(world, 2)
        });
    }
}

/// Asserts that `scenario` passes, and that it violates `expected` with `mutant`.
fn assert_needs_head_claim(mutant: Mutant, expected: Property, scenario: Scenario) {
    assert_caught(mutant, expected, create_snapshot_settings(), scenario);
}

fn create_snapshot_settings() -> Settings {
    let mut settings = create_settings();
    settings.timing.session_timeout_ms = 60_000;
    settings
}

/// Takes a snapshot with the last entry of the old heads, and restarts the replicas on `store_set`
/// while the first `failed_count` stores are unreachable.
fn restart_after_snapshot(world: &mut World, store_set: usize, failed_count: usize) -> Outcome {
    sign(world, MAIN_KEY)?;
    world.run_for(500)?;
    world.inject_fault(Fault::TakeSnapshot);
    isolate(world, (0..failed_count).map(NodeId::Store).collect(), 60_000);
    world.configure_stores(store_set);
    kill(world, list_replicas(world), 0);
    Ok(())
}

/// The snapshot has not read the later records.
fn assert_snapshot_cannot_sign(world: &mut World) -> Outcome {
    sign(world, MAIN_KEY)?;
    assert!(world.list_statuses().all(|status| status.unretired_stores.0.is_empty()));
    assert_resumed_snapshot_cannot_sign(world)
}

fn assert_resumed_snapshot_cannot_sign(world: &mut World) -> Outcome {
    drop_frames_in_flight(world)?;
    let nodes = world.list_nodes();
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 10_000 });
    assert!(!try_sign_within(world, 5000)?, "the old history has signed");
    Ok(())
}

#[test]
fn resumed_snapshot_commits_nothing_on_retired_stores() {
    assert_needs_head_claim(Mutant::KeepsRetiredHeads, Property::Consensus, |world| {
        restart_after_snapshot(world, 2, 3)?;
        world.run_for(8000)?;
        refill_stores(world)?;
        world.end_faults();
        world.run_for(12_000)?;
        assert!((0..3).all(|store_index| world.is_record_retired(store_index)));
        assert_snapshot_cannot_sign(world)
    });
}

#[test]
fn resumed_snapshot_commits_nothing_after_a_move_back_to_unretired_stores() {
    assert_needs_head_claim(Mutant::DropsEnteredStores, Property::Consensus, |world| {
        restart_after_snapshot(world, 2, 3)?;
        world.run_for(8000)?;
        refill_stores(world)?;
        // The first attempt has failed, and its retry is not due.
        world.run_for(6000)?;
        world.end_faults();
        move_stores(world, 6)?;
        world.run_for(12_000)?;
        assert_snapshot_cannot_sign(world)
    });
}

#[test]
fn resumed_snapshot_commits_nothing_after_a_move_to_stores_that_a_restore_forgot() {
    // The checker allows a fork after a skip by time, so only the scenario's assertion fails.
    assert_needs_head_claim(Mutant::DropsEnteredStores, Property::Stability, |world| {
        move_stores(world, 5)?;
        world.run_for(8000)?;
        take_backup(world)?;
        move_stores(world, 0)?;
        world.run_for(8000)?;
        restart_after_snapshot(world, 5, 0)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(5)]));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
        world.run_for(8000)?;
        skip_by_time(world)?;
        world.run_for(3000)?;
        move_stores(world, 6)?;
        world.run_for(12_000)?;
        assert_snapshot_cannot_sign(world)
    });
}

#[test]
fn resumed_snapshot_commits_nothing_after_a_refill_of_reordered_stores_without_records() {
    assert_needs_head_claim(Mutant::DropsEnteredStores, Property::Consensus, |world| {
        restart_after_snapshot(world, 2, 3)?;
        world.run_for(8000)?;
        refill_stores(world)?;
        world.run_for(5500)?;
        (0..3).for_each(|index| world.delete_object(NodeId::Store(index), ObjectName::Record));
        world.end_faults();
        isolate(world, (3..6).map(NodeId::Store).collect(), 60_000);
        world.configure_stores(6);
        kill(world, list_replicas(world), 0);
        world.run_for(8000)?;
        refill_stores(world)?;
        world.end_faults();
        world.run_for(12_000)?;
        assert_snapshot_cannot_sign(world)
    });
}

#[test]
fn resumed_snapshot_commits_nothing_on_a_shared_store_that_a_restore_could_not_reach() {
    // The checker allows a fork after a skip by time, so only the scenario's assertion fails.
    assert_needs_head_claim(Mutant::DropsEnteredStores, Property::Stability, |world| {
        move_stores(world, 1)?;
        world.run_for(3000)?;
        restart_after_snapshot(world, 6, 1)?;
        world.inject_fault(Fault::EraseDisks((1..3).map(NodeId::Store).collect()));
        world.run_for(8000)?;
        skip_by_time(world)?;
        world.end_faults();
        world.run_for(12_000)?;
        assert_snapshot_cannot_sign(world)
    });
}

/// Refills other stores, and applies `damage_store` to the index of each old one before that returns.
fn leave_damaged_stores(world: &mut World, damage_store: fn(&mut World, usize)) -> Outcome {
    restart_after_snapshot(world, 2, 3)?;
    world.run_for(8000)?;
    refill_stores(world)?;
    (0..3).for_each(|store_index| damage_store(world, store_index));
    world.end_faults();
    world.run_for(12_000)?;
    sign(world, MAIN_KEY)?;
    assert_resumed_snapshot_cannot_sign(world)
}

#[test]
fn resumed_snapshot_commits_nothing_on_old_stores_without_records() {
    assert_passes(&create_snapshot_settings(), |world| {
        leave_damaged_stores(world, |world, store_index| {
            world.delete_object(NodeId::Store(store_index), ObjectName::Record)
        })
    });
}

#[test]
fn resumed_snapshot_commits_nothing_beside_a_damaged_record() {
    assert_passes(&create_snapshot_settings(), |world| {
        leave_damaged_stores(world, |world, index| world.damage_object(index, ObjectName::Record))
    });
}

#[test]
fn retires_an_old_store_with_a_damaged_head() {
    assert_passes(&Settings { store_count: 1, ..create_snapshot_settings() }, |world| {
        leave_damaged_stores(world, |world, index| {
            world.damage_object(index, ObjectName::Head(0))
        })?;
        assert!(world.is_record_retired(0), "store 0 is not retired");
        Ok(())
    });
}

#[test]
fn resumed_snapshot_commits_nothing_with_a_released_head() {
    assert_passes(&create_snapshot_settings(), |world| {
        sign(world, MAIN_KEY)?;
        world.inject_fault(Fault::MoveStores(4));
        let find_release = |world: &World| {
            (0..3).find(|index| {
                let content = world.read_object(*index, ObjectName::Head(*index as u8));
                matches!(content, Content::Redirect(_))
            })
        };
        assert!(world.run_until(5000, |world| find_release(world).is_some())?);
        let source_index = find_release(world).unwrap();
        refuse_writes(world, vec![4], 60_000);
        restart_after_snapshot(world, 5, 5)?;
        let reservation = world.read_object(4, ObjectName::Head(source_index as u8));
        assert!(matches!(reservation, Content::Redirect(_)), "{reservation:?}");
        world.run_for(8000)?;
        refill_stores(world)?;
        world.end_faults();
        // The head in this store and the released one are a majority.
        isolate(world, vec![NodeId::Store((source_index + 1) % 3)], 60_000);
        world.run_for(12_000)?;
        sign(world, MAIN_KEY)?;
        kill(world, list_replicas(world), 1000);
        drop_frames_in_flight(world)?;
        world.end_faults();
        assert_resumed_snapshot_cannot_sign(world)
    });
}
