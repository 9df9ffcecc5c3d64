//! A change of the stores that stalls in any step needs no generation while the stores are intact.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{OperatorError, RecoveryPlan, RestoreRequest, StoreState};
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Property, Settings, StoreDegradation, World,
    create_refill_request, run_scenario,
};
use rayon::prelude::*;

use crate::moves::start_unfinished_move;
use crate::script::*;

/// The set of stores 3 to 5.
const DESTINATION: usize = 2;
const JOINT: &str = "stores.Joint";
const FINAL: &str = "stores.Final";

fn count_steps(world: &World, step: &str) -> u64 {
    world.get_counters().get(step).copied().unwrap_or(0)
}

fn refuse_record_writes_in(world: &mut World, store_indexes: Vec<usize>, duration_ms: u64) {
    let until_ms = world.now_ms + duration_ms;
    let degradation =
        StoreDegradation { refuses_record_writes: true, until_ms, ..StoreDegradation::default() };
    world.inject_fault(Fault::DegradeStores { store_indexes, degradation });
}

/// Starts a move to `store_set`. From `step` on, `store_indexes` refuse the record for `duration_ms`.
pub fn stall_change(
    world: &mut World,
    store_set: usize,
    step: &str,
    store_indexes: Vec<usize>,
    duration_ms: u64,
) -> Outcome {
    let earlier_count = count_steps(world, step);
    world.inject_fault(Fault::MoveStores(store_set));
    assert!(world.run_until(3000, |world| count_steps(world, step) > earlier_count)?);
    refuse_record_writes_in(world, store_indexes, duration_ms);
    world.run_for(500)
}

fn restore_backup_on(
    world: &mut World,
    store_set: usize,
) -> Outcome<Result<RecoveryPlan, OperatorError>> {
    replace_disks(world, store_set, 0)?;
    world.end_faults();
    restore_on_intact_stores(world)
}

/// Restores on `store_set`, signs more than a reserve, and restores again without an assertion.
fn restore_and_sign(world: &mut World, store_set: usize) -> Outcome {
    restore_backup_on(world, store_set)?.expect("the stores are intact");
    assert!(world.run_until(5000, World::is_move_finished)?, "the restore left the change open");
    world.run_for(UNSEAL_NOTICE_MS)?;
    sign_beyond_reserve(world)?;
    replace_disks(world, store_set, 0)?;
    world.recover_restored(RestoreRequest::default())?.expect("every store has the record");
    world.run_for(UNSEAL_NOTICE_MS)?;
    sign(world, MAIN_KEY)
}

fn sign_beyond_reserve(world: &mut World) -> Outcome {
    (0..200).try_for_each(|_| sign(world, MAIN_KEY))
}

#[test]
fn restores_on_either_set_of_a_joint_membership() {
    // The destination, the stores that stall, and the stores of the restore.
    let cases = [
        (DESTINATION, vec![3, 4, 5], 0),
        (DESTINATION, vec![4, 5], 0),
        (DESTINATION, vec![4, 5], DESTINATION),
        (DESTINATION, vec![0, 1, 2], DESTINATION),
        (DESTINATION, vec![1, 2], 0),
        (3, vec![1, 2], 3),
        (1, vec![1, 2], 1),
        (4, vec![4], 0),
    ];
    cases.into_par_iter().for_each(|(destination, store_indexes, store_set)| {
        let report = run_scenario(0, create_settings(), |world| {
            keep_signing(world, 2000)?;
            stall_change(world, destination, JOINT, store_indexes.clone(), FAULT_DURATION_MS)?;
            restore_and_sign(world, store_set)
        });
        assert_eq!(report.violation, None, "{destination}, {store_indexes:?}, {store_set}");
        assert_eq!(report.counters.get("stores.AdoptedJoint"), Some(&1), "{report:?}");
        assert!(!report.counters.keys().any(|name| name.starts_with("limit.")), "{report:?}");
    });
}

#[test]
fn restore_on_stores_that_are_only_enrolled_names_the_present_ones() {
    assert_passes(&create_settings(), |world| {
        // The enrolment of the last store fails, so nothing depends on the others.
        refuse_writes(world, vec![5], 4000);
        world.inject_fault(Fault::MoveStores(DESTINATION));
        keep_signing(world, 3000)?;
        assert_eq!(count_steps(world, JOINT), 0);
        assert_refused(restore_backup_on(world, DESTINATION)?, "s3://store-0, s3://store-1");
        restore_backup_on(world, 0)?.map(drop).expect("the old stores are valid");
        Ok(())
    });
}

#[test]
fn restores_only_on_the_destination_once_one_of_its_stores_has_left_the_joint_membership() {
    assert_passes(&create_settings(), |world| {
        stall_change(world, DESTINATION, FINAL, vec![4, 5], FAULT_DURATION_MS)?;
        assert_refused(restore_backup_on(world, 0)?, "moved to other stores");
        restore_and_sign(world, DESTINATION)
    });
}

/// No head can move, so only the old stores' records show the move.
fn restore_on_old_stores_with_every_head(world: &mut World) -> Outcome {
    start_unfinished_move(world)?;
    sign_beyond_reserve(world)?;
    assert_refused(restore_backup_on(world, 0)?, "moved to other stores");
    Ok(())
}

#[test]
fn catches_a_move_without_a_joint_membership() {
    assert_caught(
        Mutant::SkipsJointMembership,
        Property::Accounting,
        create_settings(),
        restore_on_old_stores_with_every_head,
    );
}

#[test]
fn catches_a_restore_that_claims_only_one_set_of_a_joint_membership() {
    assert_caught(
        Mutant::ClaimsOnlyConfiguredStores,
        Property::Accounting,
        create_settings(),
        restore_on_old_stores_with_every_head,
    );
}

#[test]
fn ceilings_rise_during_a_joint_membership_and_beside_a_new_store_that_refuses_writes() {
    assert_passes(&create_settings(), |world| {
        stall_change(world, DESTINATION, JOINT, vec![2, 5], FAULT_DURATION_MS)?;
        sign_beyond_reserve(world)?;
        restore_and_sign(world, DESTINATION)
    });
}

#[test]
fn returns_to_the_old_stores_after_the_loss_of_the_destination() {
    for store_set in [0, 3] {
        assert_passes(&create_settings(), |world| {
            stall_change(world, DESTINATION, JOINT, vec![3, 4, 5], 1000)?;
            isolate(world, vec![NodeId::Store(4), NodeId::Store(5)], FAULT_DURATION_MS);
            world.run_for(3000)?;
            assert_eq!(count_steps(world, FINAL), 0);
            move_stores(world, store_set)?;
            sign_beyond_reserve(world)?;
            assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
            restore_and_sign(world, store_set)
        });
    }
}

/// The destination acknowledges the joint membership, and gets `fail` 3 s before the old stores accept it.
/// A new leader counts no earlier acknowledgement, so `delay_ms` varies the time since the last handover.
fn check_move_waits_for_its_destination(fail: fn(&mut World), finish: fn(&mut World) -> Outcome) {
    (0..16).into_par_iter().map(|index| 250 * index).for_each(|delay_ms| {
        assert_passes(&create_settings(), |world| {
            stall_change(world, DESTINATION, JOINT, vec![0, 1, 2], 60_000)?;
            world.run_for(delay_ms)?;
            fail(world);
            world.run_for(3000)?;
            assert_eq!(count_steps(world, FINAL), 0);
            refuse_record_writes_in(world, vec![0, 1, 2], 0);
            world.run_for(3000)?;
            assert_eq!(count_steps(world, FINAL), 0, "the move has left the old stores");
            finish(world)
        });
    });
}

fn isolate_destination(world: &mut World) {
    let nodes = (3..6).map(NodeId::Store).collect();
    world.inject_fault(Fault::Isolate { nodes, cut: Cut::Reset, duration_ms: 10_000 });
}

#[test]
fn move_stays_revocable_if_its_destination_fails_after_the_acknowledgement() {
    check_move_waits_for_its_destination(isolate_destination, |world| move_stores(world, 0));
}

#[test]
fn move_stays_revocable_if_its_destination_refuses_writes_after_the_acknowledgement() {
    check_move_waits_for_its_destination(
        |world| refuse_record_writes_in(world, vec![4, 5], 10_000),
        |world| move_stores(world, 0),
    );
}

#[test]
fn move_continues_once_its_failed_destination_returns() {
    check_move_waits_for_its_destination(isolate_destination, |world| {
        assert!(world.run_until(20_000, World::is_move_finished)?);
        assert_eq!(count_steps(world, FINAL), 1);
        sign_beyond_reserve(world)
    });
}

#[test]
fn refill_enrols_the_emptied_destination_of_a_stalled_move() {
    assert_passes(&create_settings(), |world| {
        stall_change(world, DESTINATION, JOINT, vec![3, 4, 5], 2000)?;
        for index in 3..6 {
            world.delete_object(NodeId::Store(index), ObjectName::Record);
        }
        world.run_for(2000)?;
        world.call_coordinator(create_refill_request(false))?.1.expect("the old stores are intact");
        assert!(world.run_until(15_000, World::is_move_finished)?);
        sign_beyond_reserve(world)
    });
}

/// The old stores keep the joint membership, and their ceilings are stale.
#[test]
fn refuses_a_restore_after_the_loss_of_a_destination_that_was_used() {
    type Damage = fn(Vec<NodeId>) -> Fault;
    let damages: [Damage; 2] =
        [Fault::EraseDisks, |nodes| Fault::RestoreDisks { nodes, snapshot: 0 }];
    for (damage, store_set) in damages.into_iter().flat_map(|it| [(it, 0), (it, DESTINATION)]) {
        let report = run_scenario(0, create_settings(), |world| {
            stall_change(world, DESTINATION, JOINT, vec![3, 4, 5], 2000)?;
            world.inject_fault(Fault::TakeSnapshot);
            assert!(world.run_until(15_000, World::is_move_finished)?);
            keep_signing(world, 2000)?;
            drop_frames_in_flight(world)?;
            world.inject_fault(damage((3..6).map(NodeId::Store).collect()));
            assert_refused(restore_backup_on(world, store_set)?, "stores");
            start_generation(world).map(drop)
        });
        assert_eq!(report.violation, None, "store_set {store_set}");
    }
}

/// The destination has the records of generation 0, which the enrolment replaces.
#[test]
fn restores_during_a_move_to_the_stores_of_an_earlier_generation() {
    assert_passes(&create_settings(), |world| {
        replace_disks(world, DESTINATION, 0)?;
        start_generation(world)?;
        keep_signing(world, 2000)?;
        stall_change(world, 0, JOINT, vec![1, 2], FAULT_DURATION_MS)?;
        restore_backup_on(world, 0)?.expect("the stores are intact");
        world.run_for(UNSEAL_NOTICE_MS)?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn refuses_a_restore_on_stores_that_went_back_to_an_earlier_generation() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        replace_disks(world, 0, 0)?;
        start_generation(world)?;
        refuse_writes(world, vec![2], 10_000);
        keep_signing(world, 10_000)?;
        drop_frames_in_flight(world)?;
        let nodes = vec![NodeId::Store(0), NodeId::Store(1)];
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        assert_refused(restore_backup_on(world, 0)?, "generation 1");
        Ok(())
    });
}

/// The heads have not left store 0, so only its membership names the other two.
#[test]
fn restores_during_a_move_to_one_of_the_old_stores() {
    assert_passes(&Settings { store_count: 1, ..create_settings() }, |world| {
        keep_signing(world, 500)?;
        (1..3).for_each(|index| world.damage_object(index, ObjectName::Head(index as u8)));
        world.inject_fault(Fault::MoveStores(0));
        assert!(world.run_until(3000, |world| count_steps(world, "stores.MovingHeads") > 0)?);
        world.run_for(200)?;
        stall_change(world, 1, JOINT, vec![1, 2], FAULT_DURATION_MS)?;
        restore_and_sign(world, 1)
    });
}

/// The record from before the store was emptied returns, as by a delayed write.
#[test]
fn catches_a_refill_that_keeps_the_identity_of_the_store() {
    assert_caught(Mutant::EnrolsWithoutNonce, Property::Stability, create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
        world.call_coordinator(create_refill_request(false))?.1.expect("two stores are intact");
        refuse_record_writes_in(world, vec![1], FAULT_DURATION_MS);
        sign_beyond_reserve(world)?;
        drop_frames_in_flight(world)?;
        // The stale records of the stores 1 and 2 are no quorum, since store 2 is no member any more.
        world.inject_fault(Fault::RestoreDisks { nodes: vec![NodeId::Store(2)], snapshot: 0 });
        isolate(world, vec![NodeId::Store(0)], FAULT_DURATION_MS);
        replace_disks(world, 0, 0)?;
        refuse_record_writes_in(world, vec![1], 0);
        restore_on_intact_stores(world)?.expect_err("only store 1 is a member");
        Ok(())
    });
}

#[test]
fn reports_a_refill_whose_majority_is_lost_afterwards() {
    assert_passes(&create_settings(), |world| {
        world.delete_object(NodeId::Store(0), ObjectName::Record);
        refuse_record_writes_in(world, vec![1], 3000);
        let leader = world.find_leader().expect("a healthy cluster has a leader");
        world.send_to_replica(leader, create_refill_request(false));
        assert!(
            world.run_until(2000, |world| count_steps(world, JOINT) > 0)?,
            "no refill has started"
        );
        world.delete_object(NodeId::Store(1), ObjectName::Record);
        world.run_for(8000)?;
        for status in world.list_statuses() {
            let empty_stores = status.stores.iter().filter(|it| it.state == StoreState::Empty);
            assert_eq!(empty_stores.count(), 2, "{:?}", status.stores);
        }
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        kill(world, world.list_nodes(), 100);
        wait_for_seal(world)?;
        start_generation(world).map(drop)
    });
}
