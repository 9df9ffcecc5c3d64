//! An empty replica votes before the old history has arrived, and never takes a missing part for absent.

mod standby;

use leafsign_protocol::Slot;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{OperatorRequest, ReplicaStatus, Role};
use leafsign_protocol::signer::Readiness;
use leafsign_testkit::simulator::{
    Answer, Fault, MAIN_KEY, NodeId, Property, Request, SeedRunner, Settings, StalledWorkers, Stop,
    World, run_partial_seed, run_scenario,
};

use crate::script::*;

const OLD_REQUEST_COUNT: usize = 300;
const TIMEOUT_MS: u64 = 20_000;

/// The history then takes over a minute to arrive.
fn create_partial_settings() -> Settings {
    let mut settings = Settings {
        max_history_rate: Some(1000),
        has_small_index: true,
        log_retention_len: 0,
        max_latency_ms: 20,
        max_rate: 1000,
        ..create_settings()
    };
    settings.timing.checkpoint_interval_ms = 500;
    settings
}

fn find_status(world: &World, slot: Slot) -> Option<&ReplicaStatus> {
    world.list_statuses().find(|status| status.id.slot == slot)
}

fn is_partial_voter(world: &World, slot: Slot) -> bool {
    find_status(world, slot)
        .is_some_and(|status| status.catch_up.0.is_some() && status.voting_replicas.contains(&slot))
}

fn count_full_copies(world: &World) -> Option<usize> {
    let leader = world.list_statuses().find(|status| status.role == Role::Leader)?;
    Some(leader.full_copies.0.as_ref()?.len())
}

/// Returns once a checkpoint covers them.
fn sign_old_requests(world: &mut World) -> Outcome<Vec<Request>> {
    let requests =
        Vec::from_iter((0..OLD_REQUEST_COUNT).map(|_| world.create_sign_request(MAIN_KEY)));
    for requests in requests.chunks(20) {
        requests.iter().for_each(|request| _ = world.send_request(0, request.clone()));
        assert_signed(world, requests)?;
    }
    world.run_for(2000).map(|()| requests)
}

/// Returns the old requests, and a replica that votes without their records.
fn replace_disk(world: &mut World) -> Outcome<(Vec<Request>, Slot)> {
    let requests = sign_old_requests(world)?;
    let slot = rank_slots(world)[2];
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
    world.run_for(100)?;
    assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, slot))?);
    assert!(world.run_until(1000, |world| count_full_copies(world) == Some(2))?);
    Ok((requests, slot))
}

/// The checker compares each signature with the request's earlier one.
fn assert_signed(world: &mut World, requests: &[Request]) -> Outcome {
    for request in requests {
        let deadline_ms = world.now_ms + TIMEOUT_MS;
        while !matches!(world.call_signer(0, request.clone(), 3000)?, Some(Answer::Signature(..))) {
            assert!(world.now_ms < deadline_ms, "{request} is not signed");
            world.run_for(50)?;
        }
    }
    Ok(())
}

fn assert_serves(world: &mut World, old_requests: &[Request]) -> Outcome {
    assert!(try_sign_within(world, TIMEOUT_MS)?, "no new request is signed");
    assert_signed(world, &Vec::from_iter(old_requests.iter().step_by(75).cloned()))
}

/// Restarts the partial replicas without the limit of their rate.
fn finish_copy(world: &mut World) -> Outcome {
    world.end_faults();
    world.settings.max_history_rate = Some(u64::MAX);
    for slot in world.list_slots() {
        if find_status(world, slot).is_some_and(|status| status.catch_up.0.is_some()) {
            kill(world, vec![NodeId::Replica(slot)], 100);
            world.run_for(2000)?;
        }
    }
    assert!(world.run_until(TIMEOUT_MS, |world| count_full_copies(world) == Some(3))?);
    assert_eq!(world.list_exit_errors(), []);
    Ok(())
}

/// Stops the leader while the other full copy's applier hangs, so that it supplies no records either.
fn make_partial_leader(world: &mut World, slot: Slot) -> Outcome {
    let leader = world.find_leader().expect("a replica leads");
    let other = world.list_slots().into_iter().find(|it| ![leader, slot].contains(it)).unwrap();
    let workers = StalledWorkers::Applier;
    world.inject_fault(Fault::StallWorkers { slots: vec![other], workers, duration_ms: 6000 });
    send_refused_requests(world, 1);
    world.run_for(2000)?;
    kill(world, vec![NodeId::Replica(leader)], 8000);
    assert!(
        world.run_until(5000, |world| world.find_leader() == Some(slot))?,
        "{slot} does not lead"
    );
    Ok(())
}

#[test]
fn signs_with_either_full_copy_stopped() {
    assert_passes(&create_partial_settings(), |world| {
        let (requests, slot) = replace_disk(world)?;
        // One of them has supplied the index.
        for other in world.list_slots().into_iter().filter(|other| *other != slot) {
            kill(world, vec![NodeId::Replica(other)], 8000);
            let restart_ms = world.now_ms + 8000;
            assert_serves(world, &requests)?;
            assert!(world.now_ms < restart_ms && is_partial_voter(world, slot));
            world.run_for(restart_ms + 2000 - world.now_ms)?;
        }
        finish_copy(world)
    });
}

#[test]
fn leads_without_the_history_and_then_hands_over() {
    assert_passes(&create_partial_settings(), |world| {
        let (requests, slot) = replace_disk(world)?;
        make_partial_leader(world, slot)?;
        requests.iter().step_by(10).for_each(|request| _ = world.send_request(0, request.clone()));
        assert_serves(world, &requests)?;
        assert!(world.run_until(5000, |world| world.find_leader().is_some_and(|it| it != slot))?);
        assert!(is_partial_voter(world, slot));
        finish_copy(world)
    });
}

fn retry_without_a_source(world: &mut World) -> Outcome {
    let (requests, slot) = replace_disk(world)?;
    make_partial_leader(world, slot)?;
    requests.iter().step_by(10).for_each(|request| _ = world.send_request(0, request.clone()));
    world.run_for(3000)?;
    assert_serves(world, &requests)?;
    finish_copy(world)
}

#[test]
fn resumes_a_memory_snapshot_with_entries_that_await_a_fetch() {
    assert_passes(&create_partial_settings(), |world| {
        let requests = sign_old_requests(world)?;
        let slot = rank_slots(world)[2];
        let nodes = vec![NodeId::Replica(slot)];
        world.inject_fault(Fault::EraseDisks(nodes.clone()));
        world.start_workload();
        assert!(world.run_until(TIMEOUT_MS, |world| world.has_blocked_entries(slot))?);
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, slot))?);
        world.run_for(2000)?;
        assert_serves(world, &requests)?;
        finish_copy(world)
    });
}

#[test]
fn catches_a_missing_page_that_counts_as_unbound() {
    let settings = create_partial_settings();
    assert_caught(
        Mutant::TreatsUnfetchedAsUnbound,
        Property::Consensus,
        settings,
        retry_without_a_source,
    );
}

/// Each replica builds its filters at its start, and no request has read the partitions since.
fn retry_after_restarts(world: &mut World) -> Outcome {
    let requests = sign_old_requests(world)?;
    for slot in world.list_slots() {
        kill(world, vec![NodeId::Replica(slot)], 100);
        world.run_for(1000)?;
        assert!(world.run_until(TIMEOUT_MS, World::are_all_replicas_ready)?);
    }
    assert_signed(world, &Vec::from_iter(requests.into_iter().step_by(5)))
}

#[test]
fn catches_a_key_filter_that_lacks_requests() {
    let (mutant, settings) = (Mutant::OmitsPartitionFromKeyFilter, create_partial_settings());
    assert_caught(mutant, Property::Idempotence, settings, retry_after_restarts);
}

#[test]
fn resumes_after_a_power_loss_at_any_step() {
    assert_passes(&create_partial_settings(), |world| {
        let (requests, slot) = replace_disk(world)?;
        let get_copied_len = |world: &World| Some(find_status(world, slot)?.catch_up.0?.copied_len);
        for restart_index in 0..6 {
            let copied_len = get_copied_len(world).expect("the copy has not ended");
            let nodes = vec![NodeId::Replica(slot)];
            world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 100 });
            world.run_for(3000 + 237 * restart_index)?;
            assert!(get_copied_len(world) >= Some(copied_len));
        }
        assert_serves(world, &requests)?;
        finish_copy(world)
    });
}

#[test]
fn continues_from_a_source_whose_disk_was_replaced() {
    assert_passes(&create_partial_settings(), |world| {
        let (requests, slot) = replace_disk(world)?;
        let source = find_status(world, slot).unwrap().catch_up.0.unwrap().source;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(source)]));
        assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, source))?);
        assert!(world.run_until(1000, |world| count_full_copies(world) == Some(1))?);
        assert_serves(world, &requests)?;
        finish_copy(world)
    });
}

#[test]
fn signs_after_a_restore_while_only_the_backup_has_the_history() {
    assert_passes(&create_partial_settings(), |world| {
        let requests = sign_old_requests(world)?;
        take_backup(world)?;
        world.copy_index(Slot(1))?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(list_replicas(world)));
        world.restore_in_background(Slot(0));
        wait_for_seal(world)?;
        recover_restored(world)?;
        assert_serves(world, &requests)?;
        assert!(world.run_until(TIMEOUT_MS, World::are_all_replicas_ready)?);
        for slot in world.list_slots() {
            assert_eq!(count_full_copies(world), Some(0));
            let nodes = vec![NodeId::Replica(slot)];
            world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 500 });
            assert_serves(world, &requests[1 + usize::from(slot.0)..])?;
            world.run_for(2000)?;
        }
        assert!(!world.take_backup()?);
        finish_copy(world)?;
        take_backup(world)
    });
}

/// The records between the snapshot and the partial copies' last segment are then on no disk.
#[test]
fn rollback_of_the_only_full_copy_needs_a_restore() {
    assert_passes(&create_partial_settings(), |world| {
        keep_signing(world, 2000)?;
        world.inject_fault(Fault::TakeSnapshot);
        sign_old_requests(world)?;
        let [full, partial @ ..] = <[Slot; 3]>::try_from(rank_slots(world)).unwrap();
        let partial_nodes = partial.map(NodeId::Replica).to_vec();
        for slot in partial {
            world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
            world.run_for(100)?;
            assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, slot))?);
        }
        world.inject_fault(Fault::RestoreDisks { nodes: vec![NodeId::Replica(full)], snapshot: 0 });
        world.run_for(TIMEOUT_MS)?;
        assert!(!find_status(world, full).unwrap().voting_replicas.contains(&full));
        assert_eq!(count_full_copies(world).unwrap_or(0), 0);

        kill(world, list_replicas(world), 100);
        world.inject_fault(Fault::EraseDisks(partial_nodes));
        wait_for_seal(world)?;
        recover_restored(world)?;
        finish_copy(world)?;
        sign(world, MAIN_KEY)
    });
}

/// Erases the disks of two replicas in turn, signs new requests, and erases the only full copy.
/// Returns those requests, that copy's slot, and a partial one's.
fn lose_the_only_full_copy(world: &mut World) -> Outcome<(Vec<Request>, Slot, Slot)> {
    let [full, partial @ ..] = <[Slot; 3]>::try_from(rank_slots(world)).unwrap();
    for slot in partial {
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
        world.run_for(100)?;
        assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, slot))?);
    }
    let requests = Vec::from_iter((0..10).map(|_| world.create_sign_request(MAIN_KEY)));
    assert_signed(world, &requests)?;
    world.run_for(2000)?;
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(full)]));
    world.run_for(5000).map(|()| (requests, full, partial[0]))
}

#[test]
fn completes_a_partial_copy_from_a_recent_snapshot() {
    assert_passes(&create_partial_settings(), |world| {
        let old_requests = sign_old_requests(world)?;
        world.inject_fault(Fault::TakeSnapshot);
        let (new_requests, full, partial) = lose_the_only_full_copy(world)?;
        assert_eq!(
            world.complete_partial_copy(partial, &[(0, full)], false).unwrap().missing_len,
            0
        );
        // While the rate is limited, the others vote and leave the signers to the completed copy.
        let has_recovered = |world: &World| {
            let is_ready =
                |slot| find_status(world, slot).is_some_and(|it| it.readiness == Readiness::Ready);
            count_full_copies(world) == Some(1)
                && world.list_slots().into_iter().all(|slot| match slot == partial {
                    true => is_ready(slot),
                    false => is_partial_voter(world, slot) && !is_ready(slot),
                })
        };
        assert!(world.run_until(TIMEOUT_MS, has_recovered)?, "the cluster does not recover");
        assert_serves(world, &old_requests)?;
        finish_copy(world)?;
        world.wait_for_recovery()?;
        assert!(world.list_slots().into_iter().all(|slot| world.has_all_records(slot)));
        assert_serves(world, &old_requests)?;
        assert_signed(world, &new_requests)
    });
}

/// Only the records between the snapshot and the partial copies' segments are lost.
#[test]
fn completes_a_partial_copy_from_an_old_snapshot_and_keeps_its_own_bindings() {
    assert_passes(&create_partial_settings(), |world| {
        let old_requests = sign_old_requests(world)?;
        world.inject_fault(Fault::TakeSnapshot);
        (0..3).try_for_each(|_| sign_old_requests(world).map(drop))?;
        let (new_requests, full, partial) = lose_the_only_full_copy(world)?;
        let completion = world.complete_partial_copy(partial, &[(0, full)], false).unwrap();
        assert!(completion.supplied_len > 0 && completion.missing_len > 0, "{completion:?}");
        world.run_for(5000)?;
        finish_copy(world)?;
        world.wait_for_recovery()?;
        assert_serves(world, &old_requests)?;
        assert_signed(world, &new_requests)
    });
}

#[test]
fn completes_no_partial_copy_from_a_history_that_a_restore_has_dropped() {
    assert_passes(&create_partial_settings(), |world| {
        keep_signing(world, 1000)?;
        world.run_for(2000)?;
        world.inject_fault(Fault::TakeSnapshot);
        drop_frames_in_flight(world)?;
        restore_backup(world, 0)?;
        let (_, slot) = replace_disk(world)?;
        for assumes_same_history in [false, true] {
            let result = world.complete_partial_copy(slot, &[(0, slot)], assumes_same_history);
            assert!(result.is_err_and(|error| error.to_string().contains("another history")));
        }
        world.run_for(2000)?;
        finish_copy(world)
    });
}

/// Returns a partial copy after a restore that has kept the snapshot's entries. The hash of the snapshot's
/// mark is in an unfetched block, which holds those of 4,096 entries. Snapshot 1 has the restored backup.
fn replace_disk_after_restore(world: &mut World) -> Outcome<Slot> {
    sign_old_requests(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    sign(world, MAIN_KEY)?;
    world.run_for(2000)?;
    take_backup(world)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
    wait_for_seal(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    recover_restored(world)?;
    while world.list_statuses().all(|it| it.applied.is_none_or(|mark| mark.position.index < 4200)) {
        keep_signing(world, 5000)?;
    }
    Ok(replace_disk(world)?.1)
}

#[test]
fn completes_a_partial_copy_from_a_snapshot_that_a_restore_has_kept() {
    let report = run_scenario(0, create_partial_settings(), |world: &mut World| {
        let slot = replace_disk_after_restore(world)?;
        assert!(world.complete_partial_copy(slot, &[(0, slot)], false).unwrap().supplied_len > 0);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// Below cluster version 6, the state shows only the audit head at which the restore has cut the history.
#[test]
fn completes_a_partial_copy_from_before_a_restore_only_with_the_operator_s_assumption() {
    let settings = Settings { first_version: 5, ..create_partial_settings() };
    let report = run_scenario(0, settings, |world: &mut World| {
        let slot = replace_disk_after_restore(world)?;
        let error = world.complete_partial_copy(slot, &[(0, slot)], false).unwrap_err();
        assert!(error.to_string().contains("--assume-same-history"), "{error}");
        assert!(world.complete_partial_copy(slot, &[(0, slot)], true).unwrap().supplied_len > 0);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

#[test]
fn completes_a_partial_copy_from_the_backup_of_a_restore_at_version_5() {
    let settings = Settings { first_version: 5, ..create_partial_settings() };
    let report = run_scenario(0, settings, |world: &mut World| {
        let slot = replace_disk_after_restore(world)?;
        assert!(world.complete_partial_copy(slot, &[(1, slot)], false).unwrap().supplied_len > 0);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// Makes a replica lag beyond the retained log, and returns whether it still copies when it first votes.
fn votes_during_its_catch_up(world: &mut World) -> Outcome<bool> {
    keep_signing(world, 2000)?;
    // The first handover for latency is due about now.
    assert!(world.run_until(TIMEOUT_MS, |world| world.find_leader().is_some())?);
    let slot = rank_slots(world)[2];
    kill(world, vec![NodeId::Replica(slot)], FAULT_DURATION_MS);
    sign_old_requests(world)?;
    world.end_faults();
    let is_copying =
        |world: &World| find_status(world, slot).is_some_and(|it| it.catch_up.0.is_some());
    assert!(world.run_until(TIMEOUT_MS, is_copying)?, "the log has sufficed");
    let is_voter = |world: &World| {
        find_status(world, slot).is_some_and(|it| it.voting_replicas.contains(&slot))
    };
    assert!(world.run_until(TIMEOUT_MS, is_voter)?);
    Ok(is_copying(world))
}

/// The history's rate limits only a partial copy, which would need over a minute.
#[test]
fn lagging_replica_copies_all_that_it_lacks_before_it_votes() {
    assert_passes(&create_partial_settings(), |world| {
        assert!(!votes_during_its_catch_up(world)?, "it votes as a partial copy");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a lagging replica copies before it votes")]
fn known_issue_lagging_replica_votes_as_a_partial_copy() {
    assert_passes(&create_partial_settings(), |world| {
        assert!(
            votes_during_its_catch_up(world)?,
            "known issue: a lagging replica copies before it votes"
        );
        Ok(())
    });
}

#[test]
fn completes_no_backup() {
    assert_passes(&create_partial_settings(), |world| {
        let (_, slot) = replace_disk(world)?;
        let reply = world.call_replica(slot, OperatorRequest::GetCheckpoint { base: None })?;
        assert!(reply.is_err_and(|error| error.to_string().contains("not a full copy")));
        finish_copy(world)
    });
}

#[test]
fn keeps_the_promises_under_random_faults_with_partial_copies() {
    let summary = SeedRunner::default().run_seeds(0..40, run_partial_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{}", summary.describe_violations());
    assert!(summary.counters.contains_key("partial_voter_statuses"), "{summary:#?}");
}
