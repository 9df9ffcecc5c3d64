//! Additions and removals of replicas (C1 to C3).

use leafsign_ledger::layout_change::Step;
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{ReplicaChange, Slot, SlotSet};
use leafsign_testkit::simulator::{Fault, NodeId, SeedRunner, Settings, World, run_member_seed};

use crate::interrupted_moves::stall_change;
use crate::script::{
    FAULT_DURATION_MS, Outcome, assert_passes, assert_refused, create_settings, isolate,
    keep_signing, kill, list_replicas, recover_restored, replace_disks, start_generation, try_sign,
    try_sign_within, wait_for_seal,
};

const RANDOM_SEED_COUNT: u64 = 40;

/// Has six machines, of which the first three are the replicas.
pub fn create_member_settings() -> Settings {
    Settings {
        replica_count: 6,
        configured_slots: Some(SlotSet::from_count(3)),
        ..create_settings()
    }
}

pub fn add_replica(world: &mut World, slot: u8) -> Outcome {
    let slots = world.get_member_slots().with_slot(Slot(slot));
    world.start_change(world.create_addition(Slot(slot)))?.expect("the addition starts");
    world.wait_for_members(slots)
}

pub fn remove_replica(world: &mut World, slot: u8) -> Outcome {
    let slots = world.get_member_slots().without_slot(Slot(slot));
    world.start_change(ReplicaChange::Remove { slot: Slot(slot) })?.expect("the removal starts");
    world.wait_for_members(slots)
}

/// The leader leaves a single replica only if the request has that as its target.
fn remove_second_last_replica(world: &mut World, slot: u8) -> Outcome {
    let target =
        world.find_layout_state().expect("a replica leads").layout.without_slot(Slot(slot));
    let request =
        world.create_planner(target.clone()).create_request(&Step::RemoveReplica(Slot(slot)), &[]);
    world
        .call_coordinator(request.expect("a removal has a request"))?
        .1
        .expect("the removal starts");
    world.wait_for_members(target.get_slots())
}

/// Replaces the slots 0 to 2 by 3 to 5, whose heads are in the same stores.
fn replace_all_replicas(world: &mut World) -> Outcome {
    for slot in 0..3 {
        add_replica(world, slot + 3)?;
        remove_replica(world, slot)?;
        keep_signing(world, 300)?;
    }
    Ok(())
}

fn list_nodes(slots: std::ops::Range<u8>) -> Vec<NodeId> {
    slots.map(|slot| NodeId::Replica(Slot(slot))).collect()
}

#[test]
fn keeps_the_promises_through_random_changes_under_random_faults() {
    let summary = SeedRunner::default().run_seeds(0..RANDOM_SEED_COUNT, run_member_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for name in ["voter_additions", "voter_removals"] {
        assert!(summary.counters.contains_key(name), "no {name} in {:?}", summary.counters);
    }
}

#[test]
fn signs_with_each_count_from_six_down_to_one() {
    assert_passes(&create_member_settings(), |world| {
        world.start_workload();
        (3..6).try_for_each(|slot| add_replica(world, slot))?;
        for slot in 0..4 {
            remove_replica(world, slot)?;
            keep_signing(world, 300)?;
        }
        remove_second_last_replica(world, 4)?;
        keep_signing(world, 300)?;
        assert_refused(
            world.start_change(ReplicaChange::Remove { slot: Slot(5) })?,
            "last replica",
        );
        assert_refused(world.start_change(world.create_addition(Slot(0)))?, "never used again");
        Ok(())
    });
}

#[test]
fn former_replicas_sign_nothing_from_a_snapshot_before_the_change() {
    assert_passes(&create_member_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        replace_all_replicas(world)?;
        isolate(world, list_nodes(3..6), 15_000);
        // The signer goes back too, so only the heads show the change.
        let nodes = [list_nodes(0..3), vec![NodeId::Signer(0)]].concat();
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 15_000 });
        assert!(!try_sign_within(world, 10_000)?, "the former replicas have signed");
        world.configure_members();
        Ok(())
    });
}

#[test]
fn restore_of_an_older_backup_takes_the_replicas_from_the_records() {
    assert_passes(&create_member_settings(), |world| {
        replace_all_replicas(world)?;
        let slots = world.get_member_slots();
        // Every configuration still lists the former replicas.
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        world.run_for(6000)?;
        world.recover_restored(world.create_restore_request())?.expect("the restore succeeds");
        world.wait_for_members(slots)
    });
}

#[test]
fn finishes_a_change_after_a_crash_of_every_replica_at_any_time() {
    for delay_ms in [0, 60, 150, 1040, 1100] {
        assert_passes(&create_member_settings(), |world| {
            let leader = world.find_leader().expect("a healthy cluster has a leader");
            let slots = SlotSet::from_count(4);
            let removal = ReplicaChange::Remove { slot: leader };
            for (change, slots) in
                [(world.create_addition(Slot(3)), slots), (removal, slots.without_slot(leader))]
            {
                world.start_change(change)?.expect("the change starts");
                world.run_for(delay_ms)?;
                kill(world, list_replicas(world), 0);
                world.run_for(100)?;
                world.wait_for_members(slots)?;
            }
            Ok(())
        });
    }
}

#[test]
fn keeps_signing_beside_a_new_replica_that_never_starts() {
    assert_passes(&create_member_settings(), |world| {
        kill(world, list_nodes(3..4), FAULT_DURATION_MS);
        world.start_change(world.create_addition(Slot(3)))?.expect("the addition starts");
        assert_refused(
            world.start_change(world.create_addition(Slot(4)))?,
            "ledger-3 is unfinished",
        );
        kill(world, list_nodes(2..3), 3000);
        assert!(
            try_sign(world, 0, leafsign_testkit::simulator::MAIN_KEY, 2000)?,
            "two of three voters sign"
        );
        remove_replica(world, 3)
    });
}

/// Store 0 holds two of the four heads.
#[test]
fn advises_no_generation_after_the_loss_of_one_store_with_half_of_the_heads() {
    assert_passes(&create_member_settings(), |world| {
        add_replica(world, 3)?;
        world.configure_members();
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0)]));
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("the heads of ledger-0, ledger-3 are lost"), "{advice}");
        assert!(advice.contains("--stores-intact") && !advice.contains("--generation"), "{advice}");
        assert_eq!(recover_restored(world)?.epoch.get_generation(), 0);
        keep_signing(world, 300)
    });
}

#[test]
fn reports_no_seal_for_a_partition_between_two_voters_beside_a_new_replica() {
    assert_passes(&create_member_settings(), |world| {
        remove_replica(world, 0)?;
        isolate(world, list_nodes(3..4), 1000);
        world.start_change(world.create_addition(Slot(3)))?.expect("the addition starts");
        world.run_for(500)?;
        isolate(world, list_nodes(1..2), 8000);
        assert!(
            !world.run_until(7000, |world| world.find_seal().is_some())?,
            "{:?}",
            world.find_seal()
        );
        world.wait_for_members(SlotSet::from_count(4).without_slot(Slot(0)))
    });
}

/// Leaves slot 0 with a disk that has removed both peers, and the peers with empty disks. Only the records
/// of a later generation, in the configured stores 3 to 5, list all three.
fn restore_disk_from_before_a_generation(world: &mut World) -> Outcome {
    remove_replica(world, 1)?;
    remove_second_last_replica(world, 2)?;
    world.run_for(12_000)?;
    world.inject_fault(Fault::TakeSnapshot);
    kill(world, list_replicas(world), 0);
    world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
    replace_disks(world, 2, 0)?;
    start_generation(world)?;
    replace_disks(world, 2, 0)?;
    world.inject_fault(Fault::RestoreDisks { nodes: list_nodes(0..1), snapshot: 0 });
    world.configure_stores(2);
    kill(world, list_nodes(0..1), 0);
    Ok(())
}

/// Returns whether a running replica knows other replicas than the slots 0 to 2.
fn has_other_replicas(world: &World) -> bool {
    let mut memberships = world.list_statuses().filter_map(|it| it.membership.0.as_ref());
    memberships.any(|it| it.replicas.slots != SlotSet::from_count(3))
}

#[test]
fn reports_a_seal_if_the_records_of_a_later_generation_list_removed_replicas() {
    assert_passes(&create_member_settings(), |world| {
        restore_disk_from_before_a_generation(world)?;
        world.run_for(5000)?;
        assert!(!world.run_until(2000, has_other_replicas)?, "a replica ignores the records");
        wait_for_seal(world)?;
        recover_restored(world)?;
        keep_signing(world, 300)
    });
}

#[test]
fn forgets_the_silent_replicas_of_records_whose_stores_are_emptied() {
    assert_passes(&create_member_settings(), |world| {
        restore_disk_from_before_a_generation(world)?;
        kill(world, list_nodes(1..6), FAULT_DURATION_MS);
        world.run_for(5000)?;
        assert!(!world.run_until(2000, has_other_replicas)?, "the replica ignores the records");
        world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
        assert!(world.run_until(3000, has_other_replicas)?, "the replica keeps the lost records");
        wait_for_seal(world).map(drop)
    });
}

#[test]
fn removes_a_replica_that_is_lost_during_a_move() {
    assert_passes(&create_member_settings(), |world| {
        stall_change(world, 2, "stores.Joint", vec![3, 4, 5], 1000)?;
        kill(world, list_nodes(2..3), FAULT_DURATION_MS);
        world.run_for(20_000)?;
        keep_signing(world, 300)?;
        let reply = world.start_change(ReplicaChange::Remove { slot: Slot(2) })?;
        reply.expect("the removal starts");
        world.wait_for_members(SlotSet::from_count(3).without_slot(Slot(2)))?;
        assert!(world.run_until(5000, World::is_move_finished)?, "the move did not finish");
        Ok(())
    });
}

#[test]
fn restarted_signer_serves_with_two_of_three_voters_beside_a_new_replica() {
    assert_passes(&create_member_settings(), |world| {
        kill(world, list_nodes(3..4), FAULT_DURATION_MS);
        world.start_change(world.create_addition(Slot(3)))?.expect("the addition starts");
        kill(world, list_nodes(1..2), 20_000);
        keep_signing(world, 3000)?;
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(200)?;
        assert!(try_sign_within(world, 5000)?, "the restarted signer does not sign");
        remove_replica(world, 3)
    });
}

/// `cluster apply` gives a new replica a file with the target's replicas, here only itself.
#[test]
fn reports_no_seal_on_a_new_replica_that_is_cut_off() {
    assert_passes(&create_member_settings(), |world| {
        add_replica(world, 3)?;
        world.settings.configured_slots = Some(SlotSet::from_iter([Slot(3)]));
        kill(world, list_nodes(3..4), 100);
        keep_signing(world, 2000)?;
        world.configure_members();
        let (nodes, cut) = (list_nodes(3..4), leafsign_testkit::simulator::Cut::Drop);
        world.inject_fault(Fault::Partition { nodes, cut, duration_ms: 8000 });
        let has_seal = |world: &World| {
            world.list_statuses().any(|status| matches!(status.readiness, Readiness::Sealed(_)))
        };
        assert!(
            !world.run_until(7000, has_seal)?,
            "the new replica reports a seal during a partition"
        );
        Ok(())
    });
}
