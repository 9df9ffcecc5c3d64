//! A move to other stores is safe to interrupt at every step.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{MoveOptions, OperatorRequest, RestoreRequest, StoresAssertion};
use leafsign_protocol::{Appended, Slot};
use leafsign_testkit::simulator::{
    Build, CopySource, Cut, Fault, MAIN_KEY, NodeId, Property, Settings, Stop, StoreDegradation,
    World, run_scenario,
};
use rayon::prelude::*;

use crate::interrupted_moves::stall_change;
use crate::rollbacks::start_drill;
use crate::script::*;

/// Indexes of sets of stores: one that shares none with the first set, and one that shares two.
const DESTINATIONS: [usize; 2] = [2, 3];

/// Finishes the move, signs, and then tries to restore the first backup with the first configuration.
fn restore_with_old_stores(world: &mut World) -> Outcome {
    world.wait_for_recovery()?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    keep_signing(world, 4000)?;
    drop_frames_in_flight(world)?;
    world.configure_stores(0);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
    wait_for_seal(world)?;
    let request = RestoreRequest { stores: StoresAssertion::Intact, ..RestoreRequest::default() };
    assert_refused(world.recover_restored(request)?, "moved to other stores");
    Ok(())
}

/// Runs `interrupt` at each point of a move.
fn assert_move_survives(interrupt: fn(&mut World)) {
    for destination in DESTINATIONS {
        for delay_ms in [0, 15, 30, 45, 60, 75, 100, 150, 250, 400, 600] {
            let report = run_scenario(delay_ms, create_settings(), |world| {
                sign(world, MAIN_KEY)?;
                world.inject_fault(Fault::MoveStores(destination));
                world.run_for(delay_ms)?;
                interrupt(world);
                restore_with_old_stores(world)
            });
            assert_eq!(report.violation, None, "destination {destination}, delay_ms {delay_ms}");
        }
    }
}

#[test]
fn finishes_a_move_after_a_power_loss_of_all_replicas() {
    assert_move_survives(|world| {
        let nodes = list_replicas(world);
        world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 100 });
    });
}

#[test]
fn finishes_a_move_after_one_replica_restarts_with_the_new_configuration() {
    assert_move_survives(|world| kill(world, list_replicas(world)[..1].to_vec(), 0));
}

#[test]
fn finishes_a_move_after_two_old_stores_refuse_writes() {
    assert_move_survives(|world| refuse_writes(world, vec![0, 1], 3000));
}

#[test]
fn moves_back_to_stores_that_it_has_left() {
    assert_passes(&create_settings(), |world| {
        for store_set in [2, 0, 1, 0] {
            world.inject_fault(Fault::MoveStores(store_set));
            keep_signing(world, 1000)?;
            world.wait_for_recovery()?;
        }
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}

/// Starts a move, and stops it with most heads in the old stores: with one replica down, no vote is spare.
pub fn start_unfinished_move(world: &mut World) -> Outcome {
    sign(world, MAIN_KEY)?;
    let follower = rank_replicas(world)[2];
    kill(world, vec![follower], 60_000);
    world.run_for(2000)?;
    world.inject_fault(Fault::MoveStores(DESTINATIONS[0]));
    let is_filled = |world: &World| world.get_counters().contains_key("stores.MovingHeads");
    assert!(world.run_until(3000, is_filled)?, "the destination was not filled");
    keep_signing(world, 500)
}

/// Applies `fail` to each slot at each point of a move, and asserts that the other two keep signing.
fn assert_move_has_spare_vote(fail: fn(&mut World, Slot)) {
    let cases = (0..900).step_by(60).flat_map(|delay_ms| (0..3).map(move |slot| (delay_ms, slot)));
    Vec::from_iter(cases).into_par_iter().for_each(|(delay_ms, slot)| {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            sign(world, MAIN_KEY)?;
            world.inject_fault(Fault::MoveStores(DESTINATIONS[0]));
            world.run_for(delay_ms)?;
            fail(world, Slot(slot));
            world.run_for(1000)?;
            let is_signed = try_sign(world, 0, MAIN_KEY, 3000)?;
            assert!(is_signed, "no signature: slot {slot}, delay_ms {delay_ms}");
            Ok(())
        });
        assert_eq!(report.violation, None, "slot {slot}, delay_ms {delay_ms}");
        assert!(!report.counters.contains_key("cold_start.refill"), "{report:?}");
    });
}

#[test]
fn keeps_signing_when_a_replica_stops_during_a_move() {
    assert_move_has_spare_vote(|world, slot| kill(world, vec![NodeId::Replica(slot)], 5000));
}

#[test]
fn keeps_signing_when_a_replica_loses_its_disk_during_a_move() {
    assert_move_has_spare_vote(|world, slot| {
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]))
    });
}

#[test]
fn keeps_signing_when_an_old_store_is_emptied_during_a_move() {
    assert_move_has_spare_vote(|world, slot| {
        world.inject_fault(Fault::EraseDisks(vec![get_head_store(NodeId::Replica(slot))]))
    });
}

#[test]
fn replaces_an_unreachable_store() {
    assert_passes(&create_settings(), |world| {
        isolate(world, vec![NodeId::Store(2)], 60_000);
        keep_signing(world, 3000)?;
        world.inject_fault(Fault::MoveStores(DESTINATIONS[1]));
        let is_finished =
            |world: &World| world.is_move_finished() && world.are_all_replicas_ready();
        assert!(world.run_until(10_000, is_finished)?, "the move waits for the old store");
        sign(world, MAIN_KEY)
    });
}

/// Restores backup 0 beside the running ledger, which must then answer nothing.
fn take_over_ledger(world: &mut World) -> Outcome {
    start_drill(world, CopySource::Backup(0));
    wait_for_seal(world)?;
    keep_signing(world, 6000)?;
    let request = world.create_restore_request();
    assert_refused(world.recover_restored(request.clone())?, "another copy");
    world.recover_restored(RestoreRequest { take_over: true, ..request })?.expect("it takes over");
    assert!(!try_sign(world, 0, MAIN_KEY, 1000)?, "the old ledger still answers");
    Ok(())
}

#[test]
fn stops_the_old_ledger_at_once_when_a_restore_takes_over_during_a_move() {
    assert_passes(&create_settings(), |world| {
        start_unfinished_move(world)?;
        take_over_ledger(world)
    });
}

#[test]
fn stops_the_old_ledger_at_once_when_a_restore_with_other_head_stores_takes_over() {
    assert_passes(&create_settings(), |world| {
        for slot in world.list_slots() {
            let build = Build { head_store_offset: 1, ..Build::default() };
            world.inject_fault(Fault::InstallBuild { slot, build });
            keep_signing(world, 1500)?;
        }
        take_over_ledger(world)
    });
}

/// Loses every disk of an unfinished move, and puts backup 0 in their place.
fn lose_disks_during_move(world: &mut World) -> Outcome {
    start_unfinished_move(world)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
    wait_for_seal(world).map(drop)
}

#[test]
fn recovers_when_a_restore_during_a_move_loses_its_leader() {
    for delay_ms in [0, 5, 10, 15, 20, 30, 50, 80] {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            lose_disks_during_move(world)?;
            let request = world.create_restore_request();
            let (slot, plan) = world.prepare_restore(request)?.expect("the restore is allowed");
            world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
            world.run_for(delay_ms)?;
            kill(world, vec![NodeId::Replica(slot)], 500);
            world.run_for(1000)
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}");
    }
}

#[test]
fn restores_during_a_move_without_the_old_stores_only_if_they_are_declared_lost() {
    assert_passes(&create_settings(), |world| {
        lose_disks_during_move(world)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
        let request = world.create_restore_request();
        let plan_request = OperatorRequest::PlanRestore(request.clone());
        let error = world.call_replica(Slot(0), plan_request)?.expect_err("no head can be read");
        assert!(error.to_string().contains("s3://store-0"), "{error}");
        let request = world.create_generation_request();
        world.recover_restored(request)?.expect("a generation needs no old head");
        world.run_for(UNSEAL_NOTICE_MS)?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn moves_to_stores_that_a_lost_history_has_left() {
    assert_passes(&create_settings(), |world| {
        for store_set in [2, 0, 2] {
            world.inject_fault(Fault::MoveStores(store_set));
            world.wait_for_recovery()?;
        }
        world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
        restore_backup(world, 0)?;
        world.inject_fault(Fault::MoveStores(0));
        world.wait_for_recovery()
    });
}

#[test]
fn starts_an_epoch_whose_followers_still_have_heads_in_the_old_stores() {
    assert_passes(&Settings { log_retention_len: 0, ..create_settings() }, |world| {
        keep_signing(world, 1500)?;
        take_backup(world)?;
        stall_change(world, DESTINATIONS[0], "stores.Joint", vec![3, 4, 5], 2000)?;
        world.run_for(900)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0)], backup: 1 });
        wait_for_seal(world)?;
        // The followers' catch-up outlasts the leader's wait for a quorum.
        world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 20, duration_ms: 20_000 });
        let request = world.create_generation_request();
        world.recover_restored(request)?.expect("the new epoch serves");
        Ok(())
    });
}

#[test]
fn finds_the_heads_of_a_new_epoch_after_a_restart_with_other_stores() {
    for delay_ms in [10, 15, 20, 25, 30, 40] {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            keep_signing(world, 500)?;
            world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
            wait_for_seal(world)?;
            let request = world.create_restore_request();
            let (slot, plan) = world.prepare_restore(request)?.expect("the restore is allowed");
            world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
            world.run_for(delay_ms)?;
            world.configure_stores(DESTINATIONS[0]);
            kill(world, list_replicas(world), 0);
            world.run_for(3000)?;
            let seal = world.find_seal().unwrap_or_default();
            assert!(!seal.contains("lost their heads"), "{seal}");
            Ok(())
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}");
    }
}

#[test]
fn restores_while_a_store_refuses_the_head_of_the_coordinator() {
    assert_passes(&create_settings(), |world| {
        lose_disks_during_move(world)?;
        refuse_writes(world, vec![3], FAULT_DURATION_MS);
        world.run_for(6000)?;
        assert_eq!(recover_restored(world)?.chosen_slot, Slot(0));
        keep_signing(world, 2000)
    });
}

#[test]
fn names_the_coordinator_s_store_if_the_other_replicas_are_no_majority() {
    assert_passes(&create_settings(), |world| {
        lose_disks_during_move(world)?;
        kill(world, vec![NodeId::Replica(Slot(2))], FAULT_DURATION_MS);
        world.run_for(6000)?;
        let mut request = world.create_restore_request();
        request.abandoned_replicas.0.push(Slot(2).to_string());
        let request = OperatorRequest::PrepareRestore(request);
        let reply = world.call_replica(Slot(0), request.clone())?;
        assert!(
            reply.expect_err("it writes placeholders").to_string().contains("must be repeated")
        );
        refuse_writes(world, vec![3], FAULT_DURATION_MS);
        world.run_for(200)?;
        // Only the first claim shows that the store refuses writes.
        for expected in ["has changed or failed", "cannot claim its head"] {
            let reply = world.call_replica(Slot(0), request.clone())?;
            let cause = reply.expect_err("slot 0 has no head").to_string();
            assert!(cause.contains(expected) && cause.contains("store-3"), "{cause}");
            world.run_for(200)?;
        }
        world.end_faults();
        recover_restored(world).map(drop)
    });
}

/// Returns the refusals of two restores, while the coordinator's store refuses even its placeholder.
fn restore_twice_beside_a_refusing_store(world: &mut World) -> Outcome<Vec<String>> {
    lose_disks_during_move(world)?;
    refuse_writes(world, vec![3], FAULT_DURATION_MS);
    kill(world, vec![NodeId::Replica(Slot(2))], FAULT_DURATION_MS);
    world.run_for(6000)?;
    let mut request = world.create_restore_request();
    request.abandoned_replicas.0.push(Slot(2).to_string());
    let mut causes = Vec::new();
    for _ in 0..2 {
        let reply =
            world.repeat_request(Slot(0), OperatorRequest::PrepareRestore(request.clone()))?;
        causes.push(reply.expect_err("slot 0 has no head").to_string());
        world.run_for(200)?;
    }
    Ok(causes)
}

#[test]
fn names_the_coordinator_s_store_if_it_refuses_the_placeholders_too() {
    assert_passes(&create_settings(), |world| {
        let causes = restore_twice_beside_a_refusing_store(world)?;
        assert!(causes.iter().all(|cause| cause.contains("store-3")), "{causes:?}");
        assert!(causes[1].contains("cannot claim its head"), "{causes:?}");
        world.end_faults();
        recover_restored(world).map(drop)
    });
}

#[test]
#[should_panic(expected = "known issue: a restore blames another cold start")]
fn known_issue_blames_no_other_cold_start_beside_a_refusing_store() {
    assert_passes(&create_settings(), |world| {
        let cause = restore_twice_beside_a_refusing_store(world)?.remove(0);
        let is_false = cause.contains("another cold start");
        assert!(!is_false, "known issue: a restore blames another cold start: {cause}");
        Ok(())
    });
}

/// Only the coordinator has the backup, and its store returns before, during or after the copies.
#[test]
fn restores_while_the_coordinator_s_store_is_down() {
    for replica_count in [3, 5] {
        for delay_ms in [0, 20, 200, 5000] {
            let settings = Settings { replica_count, max_latency_ms: 40, ..create_settings() };
            let report = run_scenario(delay_ms, settings, |world| {
                keep_signing(world, 1000)?;
                isolate(world, vec![NodeId::Store(0)], FAULT_DURATION_MS);
                world.inject_fault(Fault::EraseDisks(list_replicas(world)));
                world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0)], backup: 0 });
                world.run_for(8000)?;
                let request =
                    RestoreRequest { stores: StoresAssertion::Intact, ..RestoreRequest::default() };
                let (slot, plan) = world.prepare_restore(request)?.expect("two stores work");
                world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
                world.run_for(delay_ms)?;
                if delay_ms < 5000 {
                    world.end_faults();
                }
                assert!(try_sign_within(world, 10_000)?, "epoch {} did not serve", plan.epoch);
                Ok(())
            });
            assert_eq!(
                report.violation, None,
                "replica_count {replica_count}, delay_ms {delay_ms}"
            );
        }
    }
}

#[test]
fn resumed_coordinator_does_not_claim_the_stores_again() {
    check_resumed_coordinator(Slot(0));
}

/// The case of seed 60044805 on release 0.3.0.
#[test]
fn resumed_coordinator_does_not_overtake_the_restore_of_another_replica() {
    check_resumed_coordinator(Slot(1));
}

/// Resumes an attempt of slot 0 after `next_coordinator` has finished the restore.
fn check_resumed_coordinator(next_coordinator: Slot) {
    for (delay_ms, take_over) in [30, 100].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            keep_signing(world, 500)?;
            world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
            wait_for_seal(world)?;
            world.run_for(8000)?;
            let mut request = RestoreRequest { take_over, ..world.create_restore_request() };
            request.abandoned_replicas.0.extend(world.list_slots().iter().map(Slot::to_string));
            // At the snapshot, the attempt still waits for this store.
            world.set_latency(NodeId::Replica(Slot(0)), NodeId::Store(2), 100);
            world.send_to_replica(Slot(0), OperatorRequest::PrepareRestore(request));
            world.run_for(delay_ms)?;
            world.inject_fault(Fault::TakeSnapshot);
            world.set_latency(NodeId::Replica(Slot(0)), NodeId::Store(2), 0);
            world.run_for(500)?;
            if next_coordinator != Slot(0) {
                kill(world, vec![NodeId::Replica(Slot(0))], FAULT_DURATION_MS);
                world.run_for(2000)?;
            }
            assert_eq!(recover_restored(world)?.chosen_slot, next_coordinator);
            keep_signing(world, 1500)?;
            let nodes = vec![NodeId::Replica(Slot(0))];
            // It reads the stores before it hears of a later log.
            cut_links(world, world.list_nodes(), nodes.clone(), Cut::Drop, 3000);
            world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
            world.run_for(3000)?;
            assert!(try_sign(world, 0, MAIN_KEY, 3000)?, "the ledger has stopped");
            Ok(())
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}, take_over {take_over}");
    }
}

#[test]
fn resumed_replica_does_not_repeat_an_answered_move() {
    let mut settings = create_settings();
    // A replica forgets its proposals after a longer pause.
    settings.timing.max_pause_ms = 5000;
    assert_caught(Mutant::RepeatsStoreCommand, Property::Stability, settings, |world| {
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
        move_stores(world, 0)?;
        let move_count = world.get_counters()["stores.Joint"];
        let nodes = vec![NodeId::Replica(slot)];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        world.run_for(5000)?;
        assert_eq!(world.get_counters()["stores.Joint"], move_count);
        Ok(())
    });
}

#[test]
fn advises_the_restore_of_data_from_before_a_move_whose_old_stores_are_gone() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 2)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        assert!(wait_for_seal(world)?.contains("--restored"));
        recover_restored(world).map(drop)
    });
}

#[test]
fn refuses_the_forced_move_of_release_0_4() {
    assert_passes(&create_settings(), |world| {
        let urls = (3..6).map(|index| format!("s3://store-{index}")).collect();
        let options = Appended(MoveOptions { are_stores_lost: true, ..MoveOptions::default() });
        let reply = world.call_coordinator(OperatorRequest::MoveStores { urls, options })?.1;
        assert_refused(reply, "--generation");
        assert!(!world.get_counters().contains_key("stores.Joint"));
        Ok(())
    });
}

/// Store 2 has missed the change, store 1 loses it and the record of store 0 fails. So only the heads
/// lead to the later set.
#[test]
fn refuses_a_restore_on_old_stores_of_which_one_went_back() {
    let mutant = Mutant::IgnoresLaterGeneration;
    assert_caught(mutant, Property::Accounting, create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        let degradation = StoreDegradation {
            refuses_record_writes: true,
            until_ms: world.now_ms + 60_000,
            ..Default::default()
        };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![2], degradation });
        move_stores(world, 2)?;
        keep_signing(world, 4000)?;
        world.inject_fault(Fault::RollBackOneStore {
            snapshot: 0,
            nodes: Vec::new(),
            has_record: true,
        });
        replace_disks(world, 0, 0)?;
        world.end_faults();
        world.damage_object(0, ObjectName::Record);
        assert_refused(restore_on_intact_stores(world)?, "moved to other stores");
        Ok(())
    });
}
