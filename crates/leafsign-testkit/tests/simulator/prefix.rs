//! Records without anchors that a misdirected write has replaced before their verification.

use leafsign_ledger::state::BlobKind;
use leafsign_ledger::storage::ArchiveRecord;
use leafsign_protocol::Slot;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{OperatorError, OperatorRequest};
use leafsign_testkit::simulator::{
    Answer, Fault, MAIN_KEY, NodeId, Property, Request, SecondCluster, Settings, StalledWorkers,
    World, run_scenario,
};

use crate::script::*;

/// Their records fill several blocks.
const REQUEST_COUNT: usize = 150;
/// The indexes of bindings in different blocks.
const BINDING_INDEXES: [usize; 3] = [20, 80, 140];

fn create_prefix_settings() -> Settings {
    let mut settings =
        Settings { first_version: 4, has_unanchored_prefix: true, ..create_settings() };
    settings.timing.checkpoint_interval_ms = 500;
    settings
}

fn assert_signed(world: &mut World, requests: &[Request]) -> Outcome {
    for request in requests {
        let answer = world.call_signer(0, request.clone(), 10_000)?;
        assert!(matches!(answer, Some(Answer::Signature(..))), "{request}: {answer:?}");
    }
    Ok(())
}

/// Returns the requests of a prefix that has just ended, and its bytes.
fn fill_prefix(world: &mut World) -> Outcome<(Vec<Request>, Vec<u8>)> {
    let requests = Vec::from_iter((0..REQUEST_COUNT).map(|_| world.create_sign_request(MAIN_KEY)));
    assert_signed(world, &requests)?;
    // A restart would append the records after the checkpoint again.
    world.run_for(1500)?;
    world.finish_prefix()?;
    assert!(!world.has_prefix_anchor());
    Ok((requests, world.read_prefix(Slot(0))))
}

/// Overwrites the selected record at each of a replica's `indexes` with the one before it, and makes
/// every replica index and verify its archive again.
fn misplace_records(
    world: &mut World,
    indexes: [&[usize]; 3],
    is_selected: fn(&ArchiveRecord) -> bool,
) {
    let (prefix, ranges) =
        (world.read_prefix(Slot(0)), world.list_prefix_records(Slot(0), is_selected));
    for (slot, indexes) in world.list_slots().into_iter().zip(indexes) {
        for &index in indexes {
            assert_eq!(ranges[index - 1].len(), ranges[index].len());
            world.overwrite_prefix(
                slot,
                ranges[index].start as u64,
                &prefix[ranges[index - 1].clone()],
            );
        }
        world.rebuild_archive_indexes(slot);
    }
}

fn is_binding(record: &ArchiveRecord) -> bool {
    matches!(record, ArchiveRecord::Binding(_))
}

fn is_blob<const KIND: u8>(record: &ArchiveRecord) -> bool {
    matches!(record, ArchiveRecord::Blob { kind, .. } if *kind == KIND)
}

fn assert_repaired(world: &mut World, requests: &[Request], expected: &[u8]) -> Outcome {
    assert_signed(world, requests)?;
    assert!(world.run_until(10_000, |world| world.are_all_replicas_ready()
        && world.are_archives_verified())?);
    assert!(world.list_slots().into_iter().all(|slot| world.read_prefix(slot) == expected));
    assert_signed(world, requests)
}

fn assert_repairs(indexes: [&[usize]; 3], is_selected: fn(&ArchiveRecord) -> bool) {
    assert_passes(&create_prefix_settings(), |world| {
        let (requests, expected) = fill_prefix(world)?;
        misplace_records(world, indexes, is_selected);
        assert_repaired(world, &requests, &expected)
    });
}

#[test]
fn repairs_one_replica() {
    assert_repairs([&BINDING_INDEXES, &[], &[]], is_binding);
}

#[test]
fn one_intact_copy_outvotes_two_equal_ones() {
    assert_repairs([&[20], &[20], &[]], is_binding);
}

#[test]
fn combines_three_copies_that_all_fail() {
    assert_repairs([&[20], &[80], &[140]], is_binding);
}

/// The chain covers none of these records, and the vote alone would choose the wrong one.
#[test]
fn keys_decide_between_the_copies_of_a_tree() {
    assert_repairs([&[2], &[2], &[]], is_blob::<{ BlobKind::Summary as u8 }>);
    assert_repairs([&[2], &[2], &[]], is_blob::<{ BlobKind::Leaves as u8 }>);
    assert_repairs([&[2], &[2], &[]], is_blob::<{ BlobKind::Certificate as u8 }>);
}

#[test]
fn repairs_after_the_anchor_what_each_pair_of_replicas_lacks() {
    assert_passes(&create_prefix_settings(), |world| {
        let (requests, expected) = fill_prefix(world)?;
        assert_repaired(world, &requests[..1], &expected)?;
        let ranges = world.list_prefix_records(Slot(0), is_binding);
        for (slot, indexes) in world.list_slots().into_iter().zip([[20, 80], [80, 140], [20, 140]])
        {
            for index in indexes {
                world.overwrite_prefix(
                    slot,
                    ranges[index].start as u64,
                    &expected[ranges[index - 1].clone()],
                );
            }
        }
        assert_signed(world, &requests)?;
        assert!(world.run_until(20_000, |world| {
            world.list_slots().into_iter().all(|slot| world.read_prefix(slot) == expected)
        })?);
        Ok(())
    });
}

#[test]
fn empty_replica_and_restored_backup_verify_against_the_anchor() {
    assert_passes(&create_prefix_settings(), |world| {
        let (requests, expected) = fill_prefix(world)?;
        assert_repaired(world, &requests[..1], &expected)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(Slot(1))]));
        assert_repaired(world, &requests, &expected)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        world.wait_for_recovery()?;
        assert_repaired(world, &requests, &expected)
    });
}

/// Overwrites one binding of a verified prefix on every replica. Returns the requests of the others.
fn overwrite_verified_binding(world: &mut World) -> Outcome<Vec<Request>> {
    let (mut requests, prefix) = fill_prefix(world)?;
    assert_repaired(world, &requests[..1], &prefix)?;
    world.run_for(10_000)?;
    let ranges = world.list_prefix_records(Slot(0), is_binding);
    for slot in world.list_slots() {
        world.overwrite_prefix(slot, ranges[20].start as u64, &prefix[ranges[19].clone()]);
    }
    requests.remove(20);
    assert_signed(world, &requests[15..25])?;
    Ok(requests)
}

/// The new disk copies the block with a placeholder, so it never has that block with its hash.
#[test]
fn answers_the_retries_beside_a_lost_binding_after_every_disk_was_replaced() {
    assert_passes(&create_prefix_settings(), |world| {
        let requests = overwrite_verified_binding(world)?;
        for slot in world.list_slots() {
            world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
            world.run_for(20_000)?;
            if let Some(slot) = world.find_failed_verification() {
                world.call_replica(slot, OperatorRequest::AcceptArchive)?.expect("it is accepted");
            }
            assert!(world.run_until(20_000, World::are_archives_verified)?);
        }
        kill(world, list_replicas(world), 100);
        world.wait_for_recovery()?;
        assert_signed(world, &requests)?;
        world.forget_sign_requests();
        Ok(())
    });
}

/// Returns the requests of the other bindings.
fn accept_lost_binding(world: &mut World) -> Outcome<Vec<Request>> {
    let requests = overwrite_verified_binding(world)?;
    // The final check would retry the lost binding.
    world.forget_sign_requests();
    assert!(world.run_until(20_000, |world| {
        world.list_statuses().all(|status| !status.placeholder_ranges.0.is_empty())
    })?);
    let leader = world.list_statuses().find(|status| status.leader == Some(status.id.slot));
    let (slot, ranges) = leader.map(|it| (it.id.slot, it.placeholder_ranges.0.clone())).unwrap();
    let reply = world.call_replica(slot, OperatorRequest::AcceptLostRecords { ranges })?;
    reply.expect("every replica lacks the binding");
    world.run_for(2000)?;
    assert!(world.are_archives_verified());
    sign(world, MAIN_KEY)?;
    Ok(requests)
}

fn assert_verified_without_acceptance(world: &mut World) -> Outcome {
    assert!(world.run_until(30_000, |world| {
        world.find_failed_verification().is_some()
            || world.are_all_replicas_ready() && world.are_archives_verified()
    })?);
    assert_eq!(
        world.find_failed_verification(),
        None,
        "known issue: an accepted loss fails the verification of the prefix"
    );
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: an accepted loss fails the verification of the prefix")]
fn known_issue_verifies_a_restored_prefix_with_an_accepted_loss() {
    assert_passes(&create_prefix_settings(), |world| {
        let requests = accept_lost_binding(world)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        assert_verified_without_acceptance(world)?;
        assert_signed(world, &requests)
    });
}

#[test]
#[should_panic(expected = "known issue: an accepted loss fails the verification of the prefix")]
fn known_issue_verifies_a_prefix_with_an_accepted_loss_on_a_replaced_disk() {
    assert_passes(&create_prefix_settings(), |world| {
        let requests = accept_lost_binding(world)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(Slot(1))]));
        world.run_for(20_000)?;
        assert_verified_without_acceptance(world)?;
        assert_signed(world, &requests)
    });
}

/// No chain covers these records, so the vote alone would choose the wrong one.
#[test]
fn one_intact_copy_of_the_entry_hashes_outvotes_two_with_a_repeated_block() {
    let is_selected = is_blob::<{ BlobKind::EntryHashes as u8 }>;
    assert_passes(&create_prefix_settings(), |world| {
        let start = world.get_archive_len(Slot(0));
        while world.get_archive_len(Slot(0)) < start + 2 * 32_768 {
            send_refused_requests(world, 1);
            world.run_for(5)?;
        }
        let (requests, expected) = fill_prefix(world)?;
        misplace_records(world, [&[1], &[1], &[]], is_selected);
        assert_repaired(world, &requests[..1], &expected)
    });
}

fn lose_a_binding_on_every_replica(world: &mut World) -> Outcome<Vec<Request>> {
    let (requests, _) = fill_prefix(world)?;
    misplace_records(world, [&[20]; 3], is_binding);
    assert!(world.run_until(10_000, |world| world.find_failed_verification().is_some())?);
    Ok(requests)
}

#[test]
fn catches_a_lookup_in_an_unverified_prefix() {
    assert_caught(
        Mutant::TrustsUnverifiedPrefix,
        Property::Idempotence,
        create_prefix_settings(),
        |world| {
            let requests = lose_a_binding_on_every_replica(world)?;
            world.call_signer(0, requests[20].clone(), 3000).map(drop)
        },
    );
}

#[test]
fn defers_requests_until_the_operator_accepts_a_loss() {
    assert_passes(&create_prefix_settings(), |world| {
        let requests = lose_a_binding_on_every_replica(world)?;
        assert!(!try_sign(world, 0, MAIN_KEY, 2000)?);
        let slot = world.find_failed_verification().expect("the verification still fails");
        world.call_replica(slot, OperatorRequest::AcceptArchive)?.expect("it needs an acceptance");
        assert!(world.run_until(10_000, World::are_archives_verified)?);
        sign(world, MAIN_KEY)?;
        assert_signed(world, &requests[30..])?;
        let reply = world.call_replica(slot, OperatorRequest::AcceptArchive)?;
        assert!(matches!(reply, Err(OperatorError::Refused(_))), "{reply:?}");
        // The final check would retry the lost binding, whose new leaf the operator has accepted.
        world.forget_sign_requests();
        Ok(())
    });
}

/// The checksum of the binding's span shows the damage, but not which record is wrong.
#[test]
fn restores_from_the_only_disk_although_a_binding_of_it_is_misplaced() {
    let report = run_scenario(0, create_prefix_settings(), |world| {
        let (_, prefix) = fill_prefix(world)?;
        let ranges = world.list_prefix_records(Slot(0), is_binding);
        world.overwrite_prefix(Slot(0), ranges[20].start as u64, &prefix[ranges[19].clone()]);
        kill(world, vec![NodeId::Replica(Slot(0))], 100);
        let others = vec![NodeId::Replica(Slot(1)), NodeId::Replica(Slot(2))];
        world.inject_fault(Fault::EraseDisks(others));
        world.forget_sign_requests();
        world.wait_for_recovery()
    });
    assert_eq!(report.violation, None);
    assert!(report.counters.contains_key("restored_prefixes"), "{report:?}");
}

/// The replaced replicas' last reports reach the restored ones, whose prefix is shorter.
#[test]
fn logs_no_anchor_from_the_reports_of_a_replaced_history() {
    let settings = Settings { max_latency_ms: 70, ..create_prefix_settings() };
    assert_passes(&settings, |world| {
        fill_prefix(world)?;
        assert!(world.run_until(10_000, World::are_archives_verified)?);
        let (backup, store_set, duration_ms) = (0, 2, FAULT_DURATION_MS);
        let cluster = SecondCluster { backup, store_set, duration_ms, replaces_originals: true };
        world.inject_fault(Fault::RunSecondCluster(cluster));
        world.operate_copies(true);
        wait_for_seal(world)?;
        world.recover_restored(world.create_generation_request())?.expect("the generation starts");
        world.wait_for_recovery()
    });
}

/// The index has listed a misplaced copy of that binding, which a repair has replaced since.
#[test]
fn replays_a_binding_that_the_index_lists_at_the_offset_of_another() {
    let mut settings = create_prefix_settings();
    settings.timing.checkpoint_interval_ms = 60_000;
    assert_passes(&settings, |world| {
        let requests = Vec::from_iter((0..400).map(|_| world.create_sign_request(MAIN_KEY)));
        assert_signed(world, &requests[..399])?;
        take_backup(world)?;
        assert_signed(world, &requests[399..])?;
        world.run_for(200)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.finish_prefix()?;
        let (slot, node) = (Slot(2), NodeId::Replica(Slot(2)));
        let (prefix, ranges) =
            (world.read_prefix(slot), world.list_prefix_records(slot, is_binding));
        let offset = ranges[110].start as u64;
        isolate(world, vec![node], 1000);
        world.inject_fault(Fault::RestoreDisks { nodes: vec![node], snapshot: 0 });
        world.overwrite_prefix(slot, offset, &prefix[ranges[399].clone()]);
        world.rebuild_archive_indexes(slot);
        world.run_for(500)?;
        world.overwrite_prefix(slot, offset, &prefix[ranges[110].clone()]);
        kill(world, vec![node], 100);
        world.run_for(1000)?;
        assert_repaired(world, &requests[105..115], &prefix)
    });
}

/// The receiver holds the record beyond its confirmed checkpoint, and so compares it with the source's.
fn assert_disk_is_kept_beside_a_misplaced_binding<const BACKUP_RANK: usize>() {
    let mut settings = Settings { log_retention_len: 0, ..create_prefix_settings() };
    settings.timing.checkpoint_interval_ms = 60_000;
    assert_counted("catch_ups", &settings, |world| {
        keep_signing(world, 1000)?;
        let slots = rank_slots(world);
        isolate(world, vec![NodeId::Replica(slots[2])], 8000);
        world.run_for(2000)?;
        sign(world, MAIN_KEY)?;
        assert!(world.take_backup_from(slots[BACKUP_RANK])?, "the backup did not finish");
        for &slot in &slots[..2] {
            world.misplace_binding(slot, 3).unwrap();
            world.rebuild_archive_indexes(slot);
            world.run_for(1500)?;
        }
        world.run_for(6000)?;
        assert_eq!(world.list_exit_errors(), []);
        world.finish_prefix()?;
        world.forget_sign_requests();
        Ok(())
    });
}

#[test]
fn keeps_its_disk_if_the_source_of_a_catch_up_has_a_misplaced_binding() {
    // The third replica is isolated during the backup.
    assert_disk_is_kept_beside_a_misplaced_binding::<0>();
    assert_disk_is_kept_beside_a_misplaced_binding::<1>();
}

/// The case of seed 800060351 on release 0.5.0: the simulator's image lacked the hashes that were not saved yet.
#[test]
fn memory_snapshot_resumes_in_each_step_of_the_verification() {
    assert_passes(&create_prefix_settings(), |world| {
        keep_signing(world, 1000)?;
        let is_verifying = |world: &World| {
            !world.has_prefix_anchor()
                || world.list_statuses().any(|status| status.archive_verification.0.is_some())
        };
        world.finish_upgrade();
        let mut snapshot_count = 0;
        while is_verifying(world) {
            // Each snapshot finishes one step.
            let (slots, workers) = (vec![Slot(0)], StalledWorkers::Applier);
            world.inject_fault(Fault::StallWorkers { slots, workers, duration_ms: 100 });
            assert!(snapshot_count < 1000, "the verification does not end");
            world.inject_fault(Fault::TakeSnapshot);
            world.run_for(5)?;
            snapshot_count += 1;
        }
        (0..snapshot_count).try_for_each(|snapshot| {
            let nodes = vec![NodeId::Replica(Slot(0))];
            world.inject_fault(Fault::RevertMemory { nodes, snapshot, lag_duration_ms: 100 });
            world.run_for(50)
        })
    });
}
