//! Copied stores, configurations that differ from the log, and false assertions about the stores.
//! journal/heads-review.md describes each case.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::operator::OperatorError;
use leafsign_testkit::simulator::{
    Build, Cut, Fault, MAIN_KEY, NodeId, Settings, World, create_refill_request, run_scenario,
};

use crate::script::*;

/// The index of the set of stores 3, 4 and 5.
const DESTINATION_SET: usize = 2;

/// Signs while one follower is isolated, and then stops the leader. Returns the other follower,
/// whose head is the only reachable evidence of those signatures.
fn sign_without_one_follower(world: &mut World) -> Outcome<NodeId> {
    let nodes = rank_replicas(world);
    isolate(world, vec![nodes[2]], 700);
    keep_signing(world, 500)?;
    drop_frames_in_flight(world)?;
    kill(world, vec![nodes[0]], 8000);
    Ok(nodes[1])
}

/// Sends both requests of `refill-stores` to each replica, although the stores are intact.
fn assert_refill_is_refused(world: &mut World) -> Outcome {
    wait_for_seal(world)?;
    world.run_for(8000)?;
    let mut is_refused = false;
    for (slot, are_stores_lost) in
        world.list_slots().into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let reply = world.call_replica(slot, create_refill_request(are_stores_lost))?;
        assert!(reply.is_err(), "{slot} resumed a log that was rolled back");
        is_refused |= matches!(reply, Err(OperatorError::Refused(_)));
    }
    assert!(is_refused, "no replica refused the refill");
    Ok(())
}

/// Takes snapshot 0, and signs a history of which signer 1 sees nothing.
fn sign_without_second_signer(world: &mut World) -> Outcome {
    isolate(world, vec![NodeId::Signer(1)], 3000);
    world.run_for(100)?;
    world.inject_fault(Fault::TakeSnapshot);
    keep_signing(world, 1000)
}

fn roll_back_all_but_second_signer(world: &mut World) {
    let nodes = [list_replicas(world), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
}

#[test]
fn counts_no_old_head_after_a_move_to_copies_of_the_stores() {
    assert_passes(&create_settings(), |world| {
        sign(world, MAIN_KEY)?;
        (0..3).for_each(|index| world.copy_store(index, index + 3));
        // A copied record is refused, since its store could be the original under another URL.
        world.inject_fault(Fault::MoveStores(DESTINATION_SET));
        world.run_for(1000)?;
        assert!(!world.get_counters().contains_key("stores.Joint"));
        (3..6).for_each(|index| world.delete_object(NodeId::Store(index), ObjectName::Record));
        world.inject_fault(Fault::MoveStores(DESTINATION_SET));
        world.wait_for_recovery()?;
        keep_signing(world, 2000)?;
        let follower = sign_without_one_follower(world)?;
        // A move needs no restart, so a configuration file can still name the old stores.
        world.configure_stores(0);
        world.inject_fault(Fault::EraseDisks(vec![follower, NodeId::Signer(0)]));
        world.run_for(5000)?;
        world.configure_stores(DESTINATION_SET);
        Ok(())
    });
}

#[test]
fn refuses_to_refill_intact_stores_for_old_disks_during_a_move() {
    assert_passes(&Settings { signer_count: 2, ..create_settings() }, |world| {
        sign_without_second_signer(world)?;
        world.inject_fault(Fault::MoveStores(DESTINATION_SET));
        let is_filled = |world: &World| world.get_counters().contains_key("stores.MovingHeads");
        assert!(world.run_until(1500, is_filled)?, "the destination was not filled");
        roll_back_all_but_second_signer(world);
        world.configure_stores(DESTINATION_SET);
        assert_refill_is_refused(world)
    });
}

#[test]
fn refuses_to_refill_intact_stores_for_old_disks_with_other_head_stores() {
    assert_passes(&Settings { signer_count: 2, ..create_settings() }, |world| {
        sign_without_second_signer(world)?;
        for slot in world.list_slots() {
            let build = Build { head_store_offset: 1, ..Build::default() };
            world.inject_fault(Fault::InstallBuild { slot, build });
        }
        roll_back_all_but_second_signer(world);
        assert_refill_is_refused(world)
    });
}

#[test]
fn restores_a_backup_while_any_one_store_is_unreachable() {
    for store_index in 0..3 {
        let report = run_scenario(0, create_settings(), |world| {
            keep_signing(world, 500)?;
            isolate(world, vec![NodeId::Store(store_index)], 60_000);
            restore_backup(world, 0)?;
            sign(world, MAIN_KEY)
        });
        assert_eq!(report.violation, None, "store_index {store_index}");
    }
}

/// Rolls back the disk of the only reachable replica that has the last entries, and the store of its head.
fn roll_back_one_region(world: &mut World, erased_nodes: Vec<NodeId>) -> Outcome {
    keep_signing(world, 2000)?;
    world.inject_fault(Fault::TakeSnapshot);
    let follower = sign_without_one_follower(world)?;
    kill(world, vec![follower], 8000);
    world.inject_fault(Fault::EraseDisks(erased_nodes));
    world.run_for(2000)?;
    let nodes = vec![follower, get_head_store(follower)];
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
    world.run_for(5000)
}

#[test]
fn tolerates_one_region_whose_store_and_disk_go_back_while_another_is_down() {
    assert_passes(&create_settings(), |world| roll_back_one_region(world, vec![NodeId::Signer(0)]));
}

#[test]
fn elects_no_log_that_lacks_the_mark_of_a_connected_signer() {
    assert_passes(&create_settings(), |world| roll_back_one_region(world, Vec::new()));
}

#[test]
fn refills_no_old_ceilings_from_a_resumed_leader() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 500)?;
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        let [first, stale, emptied] = [0, 1, 2].map(|rank| get_head_store(nodes[rank]));
        world.inject_fault(Fault::TakeSnapshot);
        let NodeId::Store(stale_index) = stale else { unreachable!("a head is in a store") };
        refuse_writes(world, vec![stale_index], 60_000);
        keep_signing(world, 5000)?;
        drop_frames_in_flight(world)?;
        kill(world, nodes[1..].to_vec(), 60_000);
        world.inject_fault(Fault::EraseDisks(vec![emptied, NodeId::Signer(0)]));
        world.inject_fault(Fault::RevertMemory {
            nodes: vec![nodes[0]],
            snapshot: 0,
            lag_duration_ms: 60_000,
        });
        world.send_to_replica(slots[0], create_refill_request(false));
        world.run_for(1000)?;
        world.end_faults();
        isolate(world, vec![first], 40_000);
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world.inject_fault(Fault::RestoreBackup { slots: slots[1..].to_vec(), backup: 0 });
        wait_for_seal(world)?;
        world.recover_restored(world.create_restore_request()).map(drop)
    });
}

#[test]
fn relays_no_survivor_whose_marks_the_log_lacks() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 1000)?;
        drop_frames_in_flight(world)?;
        // Only `nodes[1]` hears the survivor, which cannot be elected without its store.
        let nodes = rank_replicas(world);
        let (rolled_back, survivor) = (nodes[..2].to_vec(), nodes[2]);
        let unreachable = vec![nodes[0], NodeId::Signer(0), get_head_store(survivor)];
        cut_links(world, vec![survivor], unreachable.clone(), Cut::Drop, 12_000);
        cut_links(world, unreachable, vec![survivor], Cut::Drop, 12_000);
        let stores = rolled_back.iter().copied().map(get_head_store).collect();
        let nodes = [rolled_back, stores, vec![NodeId::Signer(0)]].concat();
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        world.run_for(8000)
    });
}

#[test]
fn answers_from_a_former_leader_whose_history_was_replaced_by_a_shorter_one() {
    assert_passes(&Settings { max_job_delay_ms: 20, ..create_settings() }, |world| {
        world.run_for(60_000)?;
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        isolate(world, vec![nodes[0]], 60_000);
        world.inject_fault(Fault::RestoreBackup { slots: slots[1..].to_vec(), backup: 0 });
        wait_for_seal(world)?;
        recover_restored(world)?;
        world.wait_for_recovery()?;
        let others = nodes[1..].to_vec();
        cut_links(world, vec![NodeId::Signer(0)], others, Cut::Drop, 8000);
        world.run_for(2000)?;
        assert!(try_sign(world, 0, MAIN_KEY, 3000)?, "the former leader did not answer");
        Ok(())
    });
}
