//! The stores that a generation has left are harmless: a restore or a snapshot on them signs only in
//! the sector of their own generation. The checker fails every run in which two generations share a leaf.

use leafsign_ledger::reservations::{Content, ObjectName};
use leafsign_protocol::Slot;
use leafsign_protocol::operator::OperatorRequest;
use leafsign_testkit::simulator::{Build, Fault, MAIN_KEY, NodeId, Settings, World};

use crate::interrupted_moves::stall_change;
use crate::script::*;

/// Outlasts a recovery. The scenarios end it themselves.
const OUTAGE_MS: u64 = 120_000;

fn isolate_stores(world: &mut World, store_indexes: impl IntoIterator<Item = usize>) {
    isolate(world, store_indexes.into_iter().map(NodeId::Store).collect(), OUTAGE_MS);
}

/// Restarts the replicas with their disks on `store_set`, and starts a generation there.
fn restart_in_new_generation(world: &mut World, store_set: usize) -> Outcome {
    world.configure_stores(store_set);
    kill(world, list_replicas(world), 0);
    world.run_for(8000)?;
    start_generation(world)?;
    keep_signing(world, 2000)
}

/// Loses every disk, and starts a generation on `store_set` with the first backup.
fn restore_in_new_generation(world: &mut World, store_set: usize) -> Outcome {
    replace_disks(world, store_set, 0)?;
    start_generation(world)?;
    keep_signing(world, 2000)
}

/// Lets every store return, restores the first backup on `store_set`, and signs.
fn sign_on_old_stores(world: &mut World, store_set: usize) -> Outcome {
    world.end_faults();
    replace_disks(world, store_set, 0)?;
    restore_on_intact_stores(world)?.expect("a majority of those stores is intact");
    world.run_for(UNSEAL_NOTICE_MS)?;
    keep_signing(world, 2000)
}

#[test]
fn restore_on_the_stores_of_generation_0_reuses_no_leaf() {
    let scenarios: [Scenario; 3] = [
        |world| restore_in_new_generation(world, 2),
        |world| {
            isolate_stores(world, 1..3);
            restart_in_new_generation(world, 2)
        },
        |world| {
            refuse_writes(world, vec![0, 1, 2], FAULT_DURATION_MS);
            restore_in_new_generation(world, 2)?;
            take_backup(world)?;
            restore_backup(world, 1)?;
            keep_signing(world, 2000)
        },
    ];
    for leave_stores in scenarios {
        assert_passes(&create_settings(), |world| {
            keep_signing(world, 2000)?;
            leave_stores(world)?;
            sign_on_old_stores(world, 0)?;
            // The later generation continues too.
            sign_on_old_stores(world, 2)
        });
    }
}

#[test]
fn restore_on_old_stores_with_other_credentials_reuses_no_leaf() {
    // The backup has the revoked URLs, or the current ones.
    for (backup, is_reachable) in [(0, true), (0, false), (1, true), (1, false)] {
        assert_passes(&create_settings(), |world| {
            for slot in world.list_slots() {
                let credentials_query = "?credentials_file=/second";
                let build = Build { credentials_query, ..Build::default() };
                world.inject_fault(Fault::InstallBuild { slot, build });
                world.run_for(3000)?;
            }
            world.revoke_store_credentials(Build::default().credentials_query);
            keep_signing(world, 2000)?;
            take_backup(world)?;
            isolate_stores(world, (0..3).filter(|_| !is_reachable));
            replace_disks(world, 2, backup)?;
            start_generation(world)?;
            keep_signing(world, 2000)?;
            sign_on_old_stores(world, 0)
        });
    }
}

/// The backup is from before the move, and with every old store erased nothing names its destination.
#[test]
fn restore_on_the_destination_of_a_lost_move_reuses_no_leaf() {
    for erased_indexes in [&[4][..], &[0, 1, 4], &[0, 1, 2, 4]] {
        assert_passes(&create_settings(), |world| {
            move_stores(world, 2)?;
            keep_signing(world, 2000)?;
            let stores = erased_indexes.iter().copied().map(NodeId::Store);
            world.inject_fault(Fault::EraseDisks(stores.collect()));
            restore_in_new_generation(world, 4)?;
            // Store 4 now belongs to another set.
            isolate_stores(world, [4]);
            replace_disks(world, 2, 0)?;
            restore_on_intact_stores(world)?.expect("stores 3 and 5 are intact");
            world.run_for(UNSEAL_NOTICE_MS)?;
            keep_signing(world, 2000)
        });
    }
}

#[test]
fn restore_on_a_store_that_two_generations_could_not_reach_reuses_no_leaf() {
    for erases_first_stores in [false, true] {
        assert_passes(&create_settings(), |world| {
            move_stores(world, 4)?;
            keep_signing(world, 2000)?;
            isolate_stores(world, [4]);
            restore_in_new_generation(world, 5)?;
            let stores = (0..3).filter(|_| erases_first_stores).map(NodeId::Store);
            world.inject_fault(Fault::EraseDisks(stores.collect()));
            restore_in_new_generation(world, 5)?;
            sign_on_old_stores(world, 4)
        });
    }
}

#[test]
fn generations_that_alternate_between_two_stores_reuse_no_leaf() {
    assert_passes(&create_settings(), |world| {
        for (store_set, failed_index) in [(4, 5), (5, 4), (4, 5)] {
            world.end_faults();
            isolate_stores(world, [failed_index]);
            restore_in_new_generation(world, store_set)?;
        }
        sign_on_old_stores(world, 5)
    });
}

#[test]
fn restore_on_a_destination_that_shares_stores_with_the_first_set_reuses_no_leaf() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 3)?;
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
        isolate_stores(world, [3]);
        restore_in_new_generation(world, 5)?;
        sign_on_old_stores(world, 3)
    });
}

#[test]
fn refuses_a_restore_on_a_store_that_was_unreachable_during_a_move() {
    assert_passes(&create_settings(), |world| {
        isolate_stores(world, [2]);
        move_stores(world, 3)?;
        keep_signing(world, 2000)?;
        world.end_faults();
        replace_disks(world, 0, 0)?;
        assert_refused(restore_on_intact_stores(world)?, "moved to other stores");
        Ok(())
    });
}

/// The move stalls with two of its three records written, and those stores then become unreachable.
#[test]
fn restore_on_the_abandoned_destination_of_a_move_reuses_no_leaf() {
    assert_passes(&create_settings(), |world| {
        stall_change(world, 2, "stores.Joint", vec![5], OUTAGE_MS)?;
        isolate_stores(world, 3..6);
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
        restart_in_new_generation(world, 0)?;
        world.end_faults();
        replace_disks(world, 2, 0)?;
        // Its heads are still in the first stores, where the later generation has claimed them.
        assert_refused(restore_on_intact_stores(world)?, "generation");
        sign_on_old_stores(world, 0)
    });
}

#[test]
fn starts_a_generation_after_a_move_has_stalled_in_its_joint_membership() {
    assert_passes(&create_settings(), |world| {
        crate::interrupted_moves::stall_change(world, 2, "stores.Joint", vec![1, 2], 1000)?;
        // The heads stay writable, and the records are not.
        for index in [1, 2] {
            world.delete_object(NodeId::Store(index), ObjectName::Record);
        }
        world.run_for(2000)?;
        let counters = world.get_counters();
        assert!(counters.contains_key("stores.Joint") && !counters.contains_key("stores.Final"));
        isolate_stores(world, 0..3);
        restart_in_new_generation(world, 2)
    });
}

fn create_snapshot_settings() -> Settings {
    let mut settings = create_settings();
    settings.timing.session_timeout_ms = 60_000;
    settings
}

/// Takes a snapshot with the last entry of the old heads, and starts a generation on `store_set`
/// while the first `failed_count` stores are unreachable.
fn leave_stores_after_snapshot(
    world: &mut World,
    store_set: usize,
    failed_count: usize,
) -> Outcome {
    sign(world, MAIN_KEY)?;
    world.run_for(500)?;
    world.inject_fault(Fault::TakeSnapshot);
    isolate_stores(world, 0..failed_count);
    restart_in_new_generation(world, store_set)
}

/// Lets the stores return, resumes every node from the snapshot, and asserts that its history signs.
/// Otherwise the checker would have no leaves of two generations to compare.
fn resume_snapshot(world: &mut World) -> Outcome {
    world.end_faults();
    world.run_for(12_000)?;
    sign(world, MAIN_KEY)?;
    drop_frames_in_flight(world)?;
    let nodes = world.list_nodes();
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 10_000 });
    assert!(try_sign_within(world, 5000)?, "the old history has not signed");
    Ok(())
}

#[test]
fn resumed_snapshot_signs_only_in_its_sector_on_old_stores() {
    type Damage = fn(&mut World, usize);
    let damages: [Damage; 3] = [
        |_, _| {},
        |world, index| world.delete_object(NodeId::Store(index), ObjectName::Record),
        |world, index| world.damage_object(index, ObjectName::Record),
    ];
    for damage_store in damages {
        assert_passes(&create_snapshot_settings(), |world| {
            leave_stores_after_snapshot(world, 2, 3)?;
            (0..3).for_each(|store_index| damage_store(world, store_index));
            resume_snapshot(world)?;
            world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
            Ok(())
        });
    }
}

#[test]
fn resumed_snapshot_signs_only_in_its_sector_beside_a_damaged_head() {
    assert_passes(&Settings { store_count: 1, ..create_snapshot_settings() }, |world| {
        leave_stores_after_snapshot(world, 2, 3)?;
        world.damage_object(0, ObjectName::Head(0));
        resume_snapshot(world)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0)]));
        Ok(())
    });
}

#[test]
fn resumed_snapshot_reuses_no_leaf_after_a_move_back_to_its_stores() {
    assert_passes(&create_snapshot_settings(), |world| {
        leave_stores_after_snapshot(world, 2, 3)?;
        world.inject_fault(Fault::MoveStores(6));
        world.wait_for_recovery()?;
        resume_snapshot(world)
    });
}

#[test]
fn resumed_snapshot_reuses_no_leaf_after_a_move_to_stores_that_a_generation_forgot() {
    assert_passes(&create_snapshot_settings(), |world| {
        move_stores(world, 5)?;
        world.run_for(8000)?;
        take_backup(world)?;
        move_stores(world, 0)?;
        world.run_for(8000)?;
        sign(world, MAIN_KEY)?;
        world.run_for(500)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(5)]));
        replace_disks(world, 5, 1)?;
        start_generation(world)?;
        world.inject_fault(Fault::MoveStores(6));
        world.wait_for_recovery()?;
        resume_snapshot(world)
    });
}

#[test]
fn resumed_snapshot_reuses_no_leaf_after_a_generation_on_its_reordered_stores() {
    assert_passes(&create_snapshot_settings(), |world| {
        leave_stores_after_snapshot(world, 2, 3)?;
        (0..3).for_each(|index| world.delete_object(NodeId::Store(index), ObjectName::Record));
        world.end_faults();
        isolate_stores(world, 3..6);
        restart_in_new_generation(world, 6)?;
        resume_snapshot(world)
    });
}

#[test]
fn resumed_snapshot_reuses_no_leaf_on_a_shared_store_that_a_generation_could_not_reach() {
    assert_passes(&create_snapshot_settings(), |world| {
        move_stores(world, 1)?;
        world.run_for(3000)?;
        world.inject_fault(Fault::EraseDisks((1..3).map(NodeId::Store).collect()));
        leave_stores_after_snapshot(world, 6, 1)?;
        resume_snapshot(world)
    });
}

#[test]
fn resumed_snapshot_reuses_no_leaf_with_a_released_head() {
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
        refuse_writes(world, vec![4], OUTAGE_MS);
        leave_stores_after_snapshot(world, 5, 5)?;
        let reservation = world.read_object(4, ObjectName::Head(source_index as u8));
        assert!(matches!(reservation, Content::Redirect(_)), "{reservation:?}");
        resume_snapshot(world)
    });
}

/// A follower that still runs with the old configuration gets the first entry before the new stores' URLs.
#[test]
fn generation_writes_no_head_in_the_old_stores() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1000)?;
        let (slot, replicas) = (Slot(2), list_replicas(world));
        kill(world, world.list_nodes(), 0);
        world.run_for(3000)?;
        world.configure_stores(2);
        kill(world, replicas[..2].to_vec(), 0);
        world.run_for(8000)?;
        start_generation(world)?;
        keep_signing(world, 2000)?;
        assert!(world.run_until(10_000, World::are_all_replicas_ready)?);
        let Content::Head(head) = world.read_object(2, ObjectName::Head(slot.0)) else {
            panic!("store 2 has lost the head of {slot}")
        };
        assert_eq!(head.vote.term.epoch.get_generation(), 0);
        Ok(())
    });
}

/// The coordinator leads without a head, and only one other replica is left with one.
#[test]
fn seals_if_a_claimed_head_is_lost_before_the_first_commit_of_a_leader_without_one() {
    assert_passes(&create_settings(), |world| {
        isolate_stores(world, [0]);
        world.inject_fault(Fault::EraseDisks(list_replicas(world)));
        world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0)], backup: 0 });
        world.run_for(8000)?;
        let request = world.create_generation_request();
        let (slot, plan) = world.prepare_restore(request)?.expect("two stores work");
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0), NodeId::Store(2)]));
        world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
        world.end_faults();
        world.run_for(15_000)?;
        wait_for_seal(world).map(drop)
    });
}
