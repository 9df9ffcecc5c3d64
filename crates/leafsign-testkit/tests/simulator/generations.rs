//! A recovery without the stores continues in a sector that no other generation uses.
//!
//! The checker fails every run in which two generations lease one leaf.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{
    OperatorReply, OperatorRequest, RestoreRequest, StoreState, StoresAssertion,
};
use leafsign_protocol::{Appended, ErrorCode};
use leafsign_testkit::simulator::{
    Answer, CopySource, Cut, Fault, MAIN_KEY, NodeId, Property, SecondCluster, Settings, World,
    create_refill_request, run_scenario,
};

use crate::divergence::run_to_result;
use crate::script::*;

/// Where the sectors of the generations 1 to 3 start, for a key with 32,768 leaves.
pub const SECTOR_STARTS: [u64; 3] = [28_672, 30_720, 31_744];
const SECOND_KEY: &str = "second";

/// Empties every store and `Signer(0)`, and puts `backup` on every replica.
pub fn lose_everything(world: &mut World, backup: usize) -> Outcome {
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    world.inject_fault(Fault::EraseDisks([world.list_stores(), vec![NodeId::Signer(0)]].concat()));
    wait_for_seal(world).map(drop)
}

fn create_request(world: &World, generation: u8) -> RestoreRequest {
    RestoreRequest { generation: Appended(generation), ..world.create_generation_request() }
}

fn start_generation_and_sign(world: &mut World) -> Outcome {
    start_generation(world)?;
    keep_signing(world, 2000)
}

/// Returns the lowest leaf of the key that is neither spent nor skipped.
pub fn get_first_unused_leaf(world: &mut World, name: &str) -> Outcome<u64> {
    get_key_status(world, name).map(|status| status.spent + status.skipped)
}

/// Signs until the key is exhausted, and returns the count of those signatures.
pub fn exhaust_key(world: &mut World, name: &str) -> Outcome<u64> {
    for signature_count in 0.. {
        let request = world.create_sign_request(name);
        match world.call_signer(0, request, 10_000)? {
            Some(Answer::Signature(..)) => world.run_for(25)?,
            Some(Answer::Refusal(it)) if it.code == ErrorCode::KeyExhausted => {
                return Ok(signature_count);
            }
            answer => panic!("request {signature_count} for key {name} got {answer:?}"),
        }
    }
    unreachable!("a key has finitely many leaves")
}

#[test]
fn each_generation_starts_at_its_sector_with_a_backup_of_any_age() {
    assert_caught(Mutant::RecoversWithoutSkip, Property::Accounting, create_settings(), |world| {
        world.run_for(20_000)?;
        take_backup(world)?;
        keep_signing(world, 1000)?;
        for (backup, expected) in [0, 1, 2].into_iter().zip(SECTOR_STARTS) {
            lose_everything(world, backup)?;
            start_generation(world)?;
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, expected);
            take_backup(world)?;
            keep_signing(world, 1000)?;
        }
        Ok(())
    });
}

#[test]
fn old_cluster_signs_to_the_end_of_its_sector_beside_the_new_generation() {
    let settings = Settings { key_params: "h10w2", ..create_settings() };
    assert_caught(Mutant::RaisesPastSector, Property::Accounting, settings, |world| {
        let cluster = SecondCluster {
            backup: 0,
            store_set: 2,
            duration_ms: FAULT_DURATION_MS,
            replaces_originals: true,
        };
        world.inject_fault(Fault::RunSecondCluster(cluster));
        world.operate_copies(true);
        wait_for_seal(world)?;
        start_generation(world)?;
        assert!(try_sign(world, 1, MAIN_KEY, 5000)?, "the second cluster does not sign");
        assert_eq!(exhaust_key(world, MAIN_KEY)?, 896);
        assert!(try_sign(world, 1, MAIN_KEY, 5000)?, "the second cluster has stopped");
        Ok(())
    });
}

/// A further generation would give up half of the leaves that the second cluster has left.
#[test]
fn mark_of_a_later_generation_stops_the_old_cluster_without_advising_another() {
    assert_passes(&create_settings(), |world| {
        let cluster = SecondCluster {
            backup: 0,
            store_set: 2,
            duration_ms: 10_000,
            replaces_originals: false,
        };
        let end_ms = world.now_ms + cluster.duration_ms;
        world.inject_fault(Fault::RunSecondCluster(cluster));
        world.operate_copies(true);
        wait_for_seal(world)?;
        start_generation(world)?;
        assert!(try_sign(world, 1, MAIN_KEY, 3000)?, "the second cluster does not sign");
        // Its signer then connects to the old cluster.
        world.run_for(end_ms + 5000 - world.now_ms)?;
        let advice = wait_for_seal(world)?;
        assert!(!advice.contains("--stores-lost"), "{advice}");
        assert!(!world.get_counters().contains_key("seals_with_suspect_keys"));
        assert_refused(restore_on_intact_stores(world)?, "shows generation 1");
        Ok(())
    });
}

#[test]
fn starts_a_generation_with_every_clock_wrong() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 2000)?;
        let offsets_ms = [-86_400_000, 400 * 86_400_000, -86_400_000];
        for (offset_ms, expected) in offsets_ms.into_iter().zip(SECTOR_STARTS) {
            let (nodes, duration_ms) = (world.list_nodes(), FAULT_DURATION_MS);
            world.inject_fault(Fault::SetClocks { nodes, offset_ms, duration_ms });
            lose_everything(world, 0)?;
            start_generation(world)?;
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, expected);
            keep_signing(world, 1000)?;
        }
        Ok(())
    });
}

#[test]
fn key_counts_its_sectors_from_the_generation_that_created_it() {
    assert_counted("signatures.recovered_later_key", &create_settings(), |world| {
        lose_everything(world, 0)?;
        start_generation(world)?;
        create_key(world, SECOND_KEY, "h10w2/h5w2")?;
        assert_eq!(get_first_unused_leaf(world, SECOND_KEY)?, 0);
        world.run_for(300)?;
        take_backup(world)?;
        sign(world, SECOND_KEY)?;
        lose_everything(world, 1)?;
        start_generation(world)?;
        assert_eq!(get_first_unused_leaf(world, SECOND_KEY)?, SECTOR_STARTS[0]);
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[1]);
        sign(world, SECOND_KEY)
    });
}

#[test]
fn restore_of_a_later_backup_rescues_a_key_that_the_generation_lacked() {
    let mutant = Mutant::RestoreOmitsSectorStart;
    assert_caught(mutant, Property::Accounting, create_settings(), |world| {
        create_key(world, SECOND_KEY, "h10w2/h5w2")?;
        world.run_for(300)?;
        take_backup(world)?;
        sign(world, SECOND_KEY)?;
        lose_everything(world, 0)?;
        start_generation_and_sign(world)?;
        restore_backup(world, 1)?;
        assert_eq!(get_first_unused_leaf(world, SECOND_KEY)?, SECTOR_STARTS[0]);
        sign(world, SECOND_KEY)?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn key_that_one_generation_lacked_signs_in_the_next() {
    assert_passes(&create_settings(), |world| {
        create_key(world, SECOND_KEY, "h10w2/h5w2")?;
        world.run_for(300)?;
        take_backup(world)?;
        world.run_for(30_000)?;
        take_backup(world)?;
        for (backup, has_key) in [(1, true), (0, false), (2, true)] {
            lose_everything(world, backup)?;
            start_generation(world)?;
            assert_eq!(try_sign(world, 0, SECOND_KEY, 10_000)?, has_key, "backup {backup}");
        }
        Ok(())
    });
}

#[test]
fn names_a_lost_key_that_a_remaining_record_lists() {
    assert_passes(&create_settings(), |world| {
        create_key(world, SECOND_KEY, "h10w2/h5w2")?;
        world.run_for(5000)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0), NodeId::Store(1)]));
        replace_disks(world, 0, 0)?;
        world.keep_all_keys(true);
        let reply = world.recover_restored(world.create_generation_request())?;
        assert_refused(reply, &format!("--accept-key-loss {SECOND_KEY}"));
        world.keep_all_keys(false);
        assert_eq!(start_generation(world)?.missing_keys.0, [SECOND_KEY]);
        Ok(())
    });
}

#[test]
fn refuses_data_of_a_later_generation_than_the_stores() {
    let mutant = Mutant::RestoresOnEarlierGeneration;
    assert_caught(mutant, Property::Stability, create_settings(), |world| {
        replace_disks(world, 2, 0)?;
        start_generation(world)?;
        take_backup(world)?;
        keep_signing(world, 8000)?;
        replace_disks(world, 0, 1)?;
        assert_refused(restore_on_intact_stores(world)?, "generation");
        Ok(())
    });
}

/// Each of these is the only evidence that generation 1 has run.
#[test]
fn refuses_a_number_that_the_data_a_signer_or_a_store_shows() {
    let scenarios: [Scenario; 3] = [
        |world| repeat_generation_1(world, 1, world.list_endpoints()),
        |world| repeat_generation_1(world, 0, [list_replicas(world), world.list_stores()].concat()),
        |world| {
            let stores = vec![NodeId::Store(0), NodeId::Store(1)];
            repeat_generation_1(world, 0, [world.list_nodes(), stores].concat())
        },
    ];
    for scenario in scenarios {
        assert_caught(Mutant::RepeatsGeneration, Property::Stability, create_settings(), scenario);
    }
}

fn repeat_generation_1(world: &mut World, backup: usize, erased_nodes: Vec<NodeId>) -> Outcome {
    lose_everything(world, 0)?;
    start_generation(world)?;
    take_backup(world)?;
    keep_signing(world, 2000)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::EraseDisks(erased_nodes));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    wait_for_seal(world)?;
    assert_refused(world.prepare_restore(create_request(world, 1))?, "generation 1");
    start_generation_and_sign(world)
}

/// Every disk and store is as it was before the first recovery, so nothing can refuse the second.
#[test]
fn shows_limit_of_a_number_that_is_used_twice() {
    let report = run_scenario(0, create_settings(), |world| {
        for _ in 0..2 {
            lose_everything(world, 0)?;
            world.recover_restored(create_request(world, 1))?.expect("nothing shows the number");
            world.run_for(UNSEAL_NOTICE_MS)?;
            keep_signing(world, 1000)?;
        }
        Ok(())
    });
    let violation = report.violation.expect("the second recovery repeats the first one's leaves");
    assert!(violation.description.contains("resumes key main at leaf 28672"), "{violation}");
}

#[test]
fn accepts_a_number_that_is_too_high_and_later_a_lower_unused_one() {
    assert_passes(&create_settings(), |world| {
        for generation in [3, 1] {
            lose_everything(world, 0)?;
            world.recover_restored(create_request(world, generation))?.expect("it is unused");
            world.run_for(UNSEAL_NOTICE_MS)?;
            let expected = SECTOR_STARTS[usize::from(generation) - 1];
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, expected);
            keep_signing(world, 1000)?;
        }
        Ok(())
    });
}

#[test]
fn repeats_an_interrupted_recovery_with_its_number() {
    // The first delays end it before or within the writes of the placeholders.
    for delay_ms in (0..150).step_by(10).chain([3000]) {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            keep_signing(world, 500)?;
            lose_everything(world, 0)?;
            for _ in 0..2 {
                let request = create_request(world, 1);
                world.start_restore_on_every_replica(request);
                world.run_for(delay_ms)?;
                kill(world, list_replicas(world), 100);
                wait_for_seal(world)?;
            }
            world.recover_restored(create_request(world, 1))?.expect("it has not started");
            world.run_for(UNSEAL_NOTICE_MS)?;
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
            sign(world, MAIN_KEY)
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}");
    }
}

/// A second cluster repeats the command, and its claims arrive after the first run has signed.
#[test]
fn late_claim_of_a_repeated_recovery_lowers_no_ceiling() {
    assert_passes(&create_settings(), |world| {
        lose_everything(world, 0)?;
        let request = create_request(world, 1);
        let (slot, plan) = world.prepare_restore(request.clone())?.expect("the number is new");
        crate::rollbacks::start_drill(world, CopySource::Backup(0));
        wait_for_seal(world)?;
        world.run_for(3000)?;
        // The copies have read the stores, and their next requests are held.
        let copies = Vec::from_iter(world.list_slots().into_iter().map(NodeId::ReplicaCopy));
        world.start_restore_on_every_replica(request);
        world.run_for(10)?;
        cut_links(world, copies, world.list_stores(), Cut::Hold, 1500);
        world.operate_copies(false);
        world
            .call_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch })?
            .expect("no claim has arrived");
        assert!(try_sign_within(world, 1000)?, "the first run does not sign");
        world.run_for(6000)?;
        world.end_faults();
        replace_disks(world, 0, 0)?;
        restore_on_intact_stores(world)?.expect("no store was lost");
        Ok(())
    });
}

#[test]
fn recovers_after_interrupted_recoveries_on_two_store_sets() {
    assert_passes(&create_settings(), |world| {
        for store_set in [0, 0, 2] {
            replace_disks(world, store_set, 0)?;
            world.prepare_restore(world.create_generation_request())?.expect("none has started");
        }
        start_generation(world)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[1]);
        keep_signing(world, 1000)?;
        // The claims of the first two remain, and a restore finishes their generation.
        replace_disks(world, 0, 0)?;
        restore_on_intact_stores(world)?.expect("a majority holds generation 1");
        world.run_for(UNSEAL_NOTICE_MS)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        keep_signing(world, 1000)
    });
}

/// `Signer(1)` has a mark from 20 s after the backup, and returns after the recovery.
#[test]
fn mark_of_an_earlier_generation_causes_no_seal() {
    for first_version in [4, 5, 6] {
        let settings = Settings { signer_count: 2, first_version, ..create_settings() };
        assert_passes(&settings, |world| {
            world.finish_upgrade();
            world.run_for(5000)?;
            take_backup(world)?;
            world.run_for(20_000)?;
            kill(world, vec![NodeId::Signer(1)], 15_000);
            lose_everything(world, 1)?;
            start_generation(world)?;
            crate::seals::assert_no_seal(world, 20_000)?;
            assert!(try_sign(world, 1, MAIN_KEY, 5000)?, "the returning signer does not sign");
            Ok(())
        });
    }
}

/// The clone shares no node or store with the original, so it runs first, and a snapshot of everything
/// then returns to the original.
#[test]
fn generation_avoids_the_leaves_of_a_clone_on_copied_stores() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 3000)?;
        for backup in [0, 1] {
            replace_disks(world, 0, backup)?;
            start_generation_and_sign(world)?;
            take_backup(world)?;
        }
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        replace_disks(world, 0, 0)?;
        start_generation_and_sign(world)
    });
}

#[test]
fn refuses_records_whose_ceilings_are_below_those_of_the_data() {
    assert_caught(Mutant::IgnoresLowCeilings, Property::Stability, create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 8000)?;
        take_backup(world)?;
        keep_signing(world, 2000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_stores(), snapshot: 0 });
        // The heads would show the rollback too.
        delete_heads(world);
        replace_disks(world, 0, 1)?;
        assert_refused(restore_on_intact_stores(world)?, "--generation");
        start_generation_and_sign(world)
    });
}

#[test]
fn refuses_a_refill_right_after_the_loss_of_most_records() {
    assert_passes(&create_settings(), |world| {
        sign(world, MAIN_KEY)?;
        world.delete_object(NodeId::Store(0), ObjectName::Record);
        world.run_for(3000)?;
        // The request arrives before the leader reads this record again.
        world.delete_object(NodeId::Store(1), ObjectName::Record);
        let first_reply = world.call_coordinator(create_refill_request(false))?.1;
        // `list_statuses` has those of the simulator's last poll, which can precede the reply.
        let leader = world.find_leader().expect("a replica leads");
        let reply = world.call_replica(leader, OperatorRequest::GetStatus)?;
        let Ok(OperatorReply::Status(status)) = reply else { panic!("no status: {reply:?}") };
        let states = Vec::from_iter(status.stores.iter().map(|store| store.state));
        // Every replica must have applied the refusal before the next command.
        world.run_for(100)?;
        assert_refused(world.call_coordinator(create_refill_request(false))?.1, "--generation");
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        kill(world, world.list_nodes(), 100);
        wait_for_seal(world)?;
        start_generation(world)?;
        sign(world, MAIN_KEY)?;
        assert_eq!(states, [StoreState::Empty, StoreState::Empty, StoreState::Current]);
        assert_refused(first_reply, "--generation");
        Ok(())
    });
}

#[test]
fn refuses_the_refill_of_most_stores_of_release_0_4() {
    assert_passes(&create_settings(), |world| {
        assert_refused(world.call_coordinator(create_refill_request(true))?.1, "--generation");
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        wait_for_seal(world)?;
        assert_refused(world.call_coordinator(create_refill_request(true))?.1, "--generation");
        Ok(())
    });
}

/// Only the head of the replica that was down is left, and it shows nothing of the last 8 s.
#[test]
fn restore_without_most_heads_covers_a_signer_that_returns() {
    let seal = run_to_result(|world| {
        let [leader, follower, stopped] = rank_replicas(world)[..] else { unreachable!() };
        kill(world, vec![stopped], 60_000);
        keep_signing(world, 8000)?;
        kill(world, vec![NodeId::Signer(1)], 20_000);
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(
            [list_replicas(world), vec![NodeId::Signer(0)]].concat(),
        ));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        for replica in [leader, follower] {
            let name = ObjectName::Head(replica.get_slot().unwrap().0);
            world.delete_object(get_head_store(replica), name);
        }
        wait_for_seal(world)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        world.recover_restored(request)?.expect("the records are intact");
        world.run_for(25_000)?;
        Ok(world.find_seal().map(String::from))
    });
    assert_eq!(seal, None);
}

/// The move checks only the records, so it takes a store that still has a head of the later generation.
#[test]
fn replica_with_a_head_of_a_later_generation_does_not_follow_the_replaced_one() {
    assert_counted("replaced_generations", &create_settings(), |world| {
        let (backup, store_set, duration_ms) = (0, 2, FAULT_DURATION_MS);
        let cluster = SecondCluster { backup, store_set, duration_ms, replaces_originals: false };
        world.inject_fault(Fault::RunSecondCluster(cluster));
        world.operate_copies(true);
        wait_for_seal(world)?;
        start_generation(world)?;
        drop_frames_in_flight(world)?;
        world.end_faults();
        world.delete_object(NodeId::Store(3), ObjectName::Record);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(4), NodeId::Store(5)]));
        world.inject_fault(Fault::MoveStores(store_set));
        keep_signing(world, 5000)?;
        assert!(!world.are_all_replicas_ready());
        Ok(())
    });
}

/// The backup names the stores of generation 0, whose heads still answer. A follower that adopted one of
/// those would count as restarted, and the two replicas with a head would be no quorum.
#[test]
fn restores_a_backup_of_an_earlier_generation_while_a_store_is_down() {
    for backup_count in [1, 3] {
        assert_passes(&create_settings(), |world| {
            replace_disks(world, 2, 0)?;
            start_generation_and_sign(world)?;
            drop_frames_in_flight(world)?;
            let slots = world.list_slots();
            isolate(world, vec![NodeId::Store(5)], 600_000);
            world.inject_fault(Fault::EraseDisks(list_replicas(world)));
            let slots = slots[..backup_count].to_vec();
            world.inject_fault(Fault::RestoreBackup { slots, backup: 0 });
            world.run_for(8000)?;
            restore_on_intact_stores(world)?.expect("most stores of generation 1 answer");
            world.run_for(UNSEAL_NOTICE_MS)?;
            keep_signing(world, 1000)
        });
    }
}
