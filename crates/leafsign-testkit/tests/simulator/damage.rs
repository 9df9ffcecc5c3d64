//! Damage on every replica costs only the requests whose records no replica has.

mod certificates;
mod copies;
mod leaf_hashes;
mod lost_indexes;
mod partitions;

use leafsign_ledger::Policy;
use leafsign_ledger::state::{BlobKind, CLUSTER_VERSION};
use leafsign_protocol::{ErrorCode, Slot};
use leafsign_testkit::simulator::{
    Answer, Build, Fault, MAIN_KEY, NodeId, Request, Settings, World, run_scenario,
};

use crate::script::*;

/// Longer than any timeout of a replica.
const OBSERVATION_MS: u64 = 25_000;

fn create_checkpointing_settings() -> Settings {
    let mut settings =
        Settings { log_segment_len: 32 << 20, log_retention_len: 0, ..create_settings() };
    settings.timing.checkpoint_interval_ms = 500;
    settings
}

/// The state then has no hash of a certificate, and no placeholder has unknown requests.
fn create_version_4_settings() -> Settings {
    Settings { first_version: 4, ..create_checkpointing_settings() }
}

/// Signs `COUNT` requests, and waits until a checkpoint covers them.
fn sign_requests<const COUNT: usize>(world: &mut World) -> Outcome<[Request; COUNT]> {
    let requests = [(); COUNT].map(|()| world.create_sign_request(MAIN_KEY));
    requests.iter().try_for_each(|request| assert_signed(world, request))?;
    world.run_for(2000).map(|()| requests)
}

fn assert_signed(world: &mut World, request: &Request) -> Outcome {
    let answer = world.call_signer(0, request.clone(), 3000)?;
    assert!(matches!(answer, Some(Answer::Signature(..))), "{request}: {answer:?}");
    Ok(())
}

fn assert_lost(world: &mut World, request: &Request) -> Outcome {
    let answer = world.call_signer(0, request.clone(), 3000)?;
    let Some(Answer::Refusal(problem)) = answer else { panic!("{answer:?}") };
    assert_eq!(problem.code, ErrorCode::Unavailable);
    assert!(problem.detail.contains("is damaged"), "{problem:?}");
    Ok(())
}

/// Returns whether the record of `request` was intact.
fn damage_record(world: &mut World, slot: Slot, file_prefix: &str, request: &Request) -> bool {
    let Request::Sign(request, _) = request else { panic!("{request} has no request ID") };
    world.damage_text(slot, file_prefix, &request.request_id).unwrap()
}

fn damage_all_copies(world: &mut World, request: &Request) {
    for slot in world.list_slots() {
        assert!(damage_record(world, slot, "archive-0", request));
    }
}

#[test]
fn restarts_with_a_damaged_obsolete_log_record_on_every_replica() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_requests::<3>(world)?;
        for (slot, request) in world.list_slots().into_iter().zip(&requests) {
            assert!(damage_record(world, slot, "log-", request));
        }
        kill(world, list_replicas(world), 100);
        world.run_for(5000)?;
        requests.iter().try_for_each(|request| assert_signed(world, request))
    });
}

#[test]
fn refuses_only_the_retry_of_a_record_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, intact] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        let end_ms = world.now_ms + OBSERVATION_MS;
        while world.now_ms < end_ms {
            assert_lost(world, &lost)?;
            assert_signed(world, &intact)?;
            assert!(try_sign(world, 0, MAIN_KEY, 1000)?);
            world.run_for(1000)?;
        }
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

/// Loses `lost_count` recent bindings, of which no two are adjacent, and restarts every replica.
/// Asserts that the ledger signs soon, and returns each lost request with the next one.
fn restart_without_bindings(world: &mut World, lost_count: usize) -> Outcome<Vec<Vec<Request>>> {
    // The last 420 request IDs have equal lengths, so none is a prefix of another.
    let (requests, slots) = (sign_requests::<520>(world)?, world.list_slots());
    // No file has a request ID that crosses the end of a segment. A hash follows each ID, so an earlier,
    // shorter ID can match too.
    let pairs = requests.chunks(2).rev().filter(|pair| {
        let Request::Sign(request, _) = &pair[0] else { panic!("{} has no request ID", pair[0]) };
        slots
            .iter()
            .all(|slot| world.damage_last_text(*slot, "archive-0", &request.request_id).unwrap())
    });
    let pairs = Vec::from_iter(pairs.take(lost_count));
    assert_eq!(pairs.len(), lost_count);
    kill(world, list_replicas(world), 100);
    assert!(try_sign_within(world, 10_000)?, "{lost_count} lost records stop signing");
    Ok(pairs.into_iter().map(Vec::from).collect())
}

fn assert_retries_after_restart(world: &mut World, lost_count: usize) -> Outcome {
    restart_without_bindings(world, lost_count)?.iter().try_for_each(|pair| {
        assert_lost(world, &pair[0])?;
        assert_signed(world, &pair[1])
    })
}

#[test]
fn signs_soon_after_a_restart_with_many_records_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        assert_retries_after_restart(world, 12)
    });
    assert_passes(&create_checkpointing_settings(), |world| {
        assert_retries_after_restart(world, 200)
    });
}

#[test]
fn signs_soon_after_a_restart_with_many_lost_records_in_three_regions() {
    assert_passes(&Settings { has_regions: true, ..create_checkpointing_settings() }, |world| {
        let pairs = restart_without_bindings(world, 200)?;
        pairs.iter().try_for_each(|pair| assert_signed(world, &pair[1]))?;
        // A retry waits until each peer was asked for its record.
        for pair in pairs.iter().step_by(10) {
            let answer = world.call_signer(0, pair[0].clone(), 3000)?;
            assert!(!matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
        }
        Ok(())
    });
}

#[test]
fn repairs_a_record_after_one_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        choose_home(world, 0)?;
        let [lost, repairable] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        world.call_signer(0, lost, 3000)?;
        let leader = rank_slots(world)[0];
        for _ in 0..2 {
            assert!(damage_record(world, leader, "archive-0", &repairable), "it is not repaired");
            assert_signed(world, &repairable)?;
            world.run_for(2000)?;
        }
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn answers_a_retry_after_a_majority_restarts_with_a_misplaced_record() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [_, hidden] = sign_requests(world)?;
        let slots = &rank_slots(world)[..2];
        slots.iter().for_each(|slot| world.misplace_binding(*slot, 0).unwrap());
        kill(world, slots.iter().copied().map(NodeId::Replica).collect(), 100);
        world.run_for(5000)?;
        assert_signed(world, &hidden)?;
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn replaces_every_disk_in_turn_while_no_replica_has_a_record() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, intact] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        kill(world, list_replicas(world), 100);
        world.wait_for_recovery()?;
        for node in list_replicas(world) {
            world.inject_fault(Fault::EraseDisks(vec![node]));
            world.run_for(2000)?;
            world.wait_for_recovery()?;
            assert_lost(world, &lost)?;
            assert_signed(world, &intact)?;
        }
        Ok(())
    });
}

/// Restores the old, damaged disk of slot 0 while slot 2, whose disk is whole, is down for
/// `downtime_ms`. Returns the damaged record's request.
fn restore_damaged_disk(world: &mut World, downtime_ms: u64) -> Outcome<Request> {
    let [damaged, intact] = sign_requests(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    sign_requests::<3>(world)?;
    let [first, second, third] = [0, 1, 2].map(|slot| NodeId::Replica(Slot(slot)));
    kill(world, vec![third], downtime_ms);
    world.inject_fault(Fault::EraseDisks(vec![second]));
    world.inject_fault(Fault::RestoreDisks { nodes: vec![first], snapshot: 0 });
    assert!(damage_record(world, Slot(0), "archive-0", &damaged));
    wait_for_seal(world)?;
    recover_restored(world)?;
    sign(world, MAIN_KEY)?;
    assert_signed(world, &intact).map(|()| damaged)
}

#[test]
fn restores_a_disk_with_a_damaged_record_and_repairs_it_from_a_discarded_history() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let damaged = restore_damaged_disk(world, 120_000)?;
        assert_lost(world, &damaged)?;
        world.wait_for_recovery()?;
        world.run_for(5000)?;
        assert!(world.list_statuses().all(|status| status.damaged_archive_offset.is_none()));
        assert_signed(world, &damaged)
    });
}

#[test]
fn signs_with_leaf_hashes_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [request] = sign_requests(world)?;
        world.damage_blobs(&[BlobKind::Leaves]).unwrap();
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        assert_signed(world, &request)
    });
}

/// Asserts that a key with `params` still signs after every replica has lost its blobs of `blob_kinds`.
fn assert_signs_without(world: &mut World, params: &str, blob_kinds: &[BlobKind]) -> Outcome {
    let [request] = sign_requests(world)?;
    // A tree without its certificate and its hash answers no retry, so `MAIN_KEY` keeps its own.
    let other_key_offset = world.get_archive_len(Slot(0));
    let is_certificate_lost = blob_kinds.contains(&BlobKind::Certificate)
        && world.list_statuses().all(|status| status.cluster_version == 4);
    create_key(world, "other", params)?;
    // The first request certifies a tree.
    sign(world, "other")?;
    world.run_for(2000)?;
    let min_offset = if is_certificate_lost { other_key_offset } else { 0 };
    world.damage_blobs_from(min_offset, &world.list_slots(), blob_kinds).unwrap();
    kill(world, vec![NodeId::Signer(0)], 100);
    world.run_for(2000)?;
    if is_certificate_lost {
        assert_skips_first_tree(world)?;
    } else {
        assert!(try_sign(world, 0, "other", 10_000)?, "{params} needs {blob_kinds:?}");
        assert_eq!(get_key_status(world, "other")?.skipped, 0);
    }
    assert_signed(world, &request)
}

/// Asserts that the key `other` signs within 10 s, and skips only the rest of its first tree of 32
/// leaves. Only the request that reveals the loss may spend another leaf of that tree.
fn assert_skips_first_tree(world: &mut World) -> Outcome {
    let expected_count = 32 - get_key_status(world, "other")?.spent - 1;
    let is_signed = try_sign_with_key_within(world, "other", 10_000)?;
    let status = get_key_status(world, "other")?;
    assert!(is_signed, "{status:?}");
    assert_eq!((status.skipped, status.skipped_by_faulty_tree), (expected_count, expected_count));
    Ok(())
}

#[test]
fn signs_with_a_summary_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        create_key(world, "other", "h5w2")?;
        create_key(world, "uncertified", "h5w2/h5w2")?;
        world.run_for(2000)?;
        world.damage_blobs(&[BlobKind::Summary]).unwrap();
        sign(world, "other")?;
        sign(world, "uncertified")
    });
}

#[test]
fn signs_after_the_loss_of_any_two_kinds_of_records_of_a_tree() {
    use BlobKind::{Certificate, Leaves, Summary};
    let settings = &create_checkpointing_settings();
    assert_passes(settings, |world| assert_signs_without(world, "h5w2", &[Summary, Leaves]));
    assert_passes(settings, |world| assert_signs_without(world, "h5w2/h5w2", &[Summary, Leaves]));
    for settings in [settings, &create_version_4_settings()] {
        assert_passes(settings, |world| {
            assert_signs_without(world, "h5w2/h5w2", &[Summary, Certificate])
        });
        assert_passes(settings, |world| {
            assert_signs_without(world, "h5w2/h5w2", &[Leaves, Certificate])
        });
    }
}

#[test]
fn binds_no_request_in_a_tree_that_every_replica_reports_as_lost() {
    assert_passes(&create_version_4_settings(), |world| {
        sign_requests::<1>(world)?;
        world.damage_blobs(&[BlobKind::Certificate]).unwrap();
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        assert!(!try_sign(world, 0, MAIN_KEY, 3000)?);
        sign(world, MAIN_KEY)
    });
}

/// Returns whether a retry succeeds after the key has skipped its trees without a certificate.
fn retry_without_certificate(world: &mut World) -> Outcome<bool> {
    create_key(world, "other", "h10w2/h5w2")?;
    let request = world.create_sign_request("other");
    sign(world, "other")?;
    assert_signed(world, &request)?;
    world.run_for(2000)?;
    world.damage_blobs(&[BlobKind::Certificate]).unwrap();
    kill(world, vec![NodeId::Signer(0)], 100);
    world.run_for(2000)?;
    assert_skips_first_tree(world)?;
    Ok(matches!(world.call_signer(0, request, 3000)?, Some(Answer::Signature(..))))
}

/// Nothing then shows which root its top leaf has signed.
#[test]
fn shows_limit_skips_a_tree_whose_certificate_is_lost_before_it_has_a_hash() {
    assert_passes(&create_version_4_settings(), |world| {
        assert!(!retry_without_certificate(world)?);
        Ok(())
    });
}

/// Another history may have certified them, so they are never built again.
#[test]
fn skips_the_uncertified_trees_whose_roots_are_lost() {
    assert_passes(&create_checkpointing_settings(), |world| {
        create_key(world, "other", "h10w2/h5w2")?;
        let signed = world.create_sign_request("other");
        assert_signed(world, &signed)?;
        world.run_for(2000)?;
        // Only the first of the built trees have a certificate.
        world.damage_blobs(&[BlobKind::Summary, BlobKind::Leaves, BlobKind::Certificate]).unwrap();
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        for _ in 0..200 {
            assert!(try_sign_with_key_within(world, "other", 60_000)?);
        }
        let status = get_key_status(world, "other")?;
        assert!(status.skipped > 0 && status.skipped % 32 == 0, "{status:?}");
        assert_signed(world, &signed)
    });
}

#[test]
fn skips_only_the_unspent_leaves_of_trees_whose_records_are_all_lost() {
    assert_passes(&create_version_4_settings(), |world| {
        create_key(world, "other", "h10w2/h5w2")?;
        let signed = world.create_sign_request("other");
        sign(world, "other")?;
        assert_signed(world, &signed)?;
        world.run_for(2000)?;
        // Only the first of the built trees have a certificate.
        world.damage_blobs(&[BlobKind::Summary, BlobKind::Leaves, BlobKind::Certificate]).unwrap();
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        let deadline_ms = world.now_ms + 60_000;
        while !try_sign(world, 0, "other", 3000)? {
            assert!(world.now_ms < deadline_ms, "{:?}", get_key_status(world, "other"));
            world.run_for(500)?;
        }
        let status = get_key_status(world, "other")?;
        assert!(status.skipped_by_faulty_tree > 32, "{status:?}");
        let answer = world.call_signer(0, signed, 3000)?;
        assert!(!matches!(answer, Some(Answer::Signature(..))), "the retry has a new leaf");
        Ok(())
    });
}

#[test]
fn signs_with_a_lost_tree_whose_summary_the_signer_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        create_key(world, "other", "h5w2/h10w2")?;
        sign(world, "other")?;
        world.run_for(2000)?;
        world.damage_blobs(&[BlobKind::Summary, BlobKind::Leaves, BlobKind::Certificate]).unwrap();
        (0..600).try_for_each(|_| sign(world, "other"))
    });
}

#[test]
fn skips_no_tree_that_an_absent_replica_has() {
    assert_passes(&create_version_4_settings(), |world| {
        create_key(world, "other", "h5w2/h5w2")?;
        sign(world, "other")?;
        world.run_for(2000)?;
        let slots = rank_slots(world);
        let blob_kinds = [BlobKind::Summary, BlobKind::Leaves, BlobKind::Certificate];
        world.damage_replica_blobs(&slots[..2], &blob_kinds).unwrap();
        isolate(world, vec![NodeId::Replica(slots[2])], OBSERVATION_MS);
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        assert!(!try_sign(world, 0, "other", 10_000)?);
        assert!(!try_sign(world, 0, "other", 10_000)?);
        world.wait_for_recovery()?;
        sign(world, "other")?;
        assert_eq!(get_key_status(world, "other")?.skipped, 0);
        Ok(())
    });
}

/// With some `delay_ms`, the damage is between the signer's reads of the summary and the leaf hashes.
#[test]
fn keeps_a_signer_in_service_if_a_faulty_tree_is_damaged_after_it_has_read_the_summary() {
    for delay_ms in (0..100).step_by(5) {
        let report = run_scenario(0, create_checkpointing_settings(), |world| {
            choose_home(world, 0)?;
            world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
            create_key(world, "other", "h5w2/h5w2")?;
            world.run_for(4000)?;
            world.inject_fault(Fault::CorruptTreeJobs { percent: 0 });
            // The ledger builds the first tree itself.
            (0..34).try_for_each(|_| try_sign(world, 0, "other", 3000).map(drop))?;
            kill(world, vec![NodeId::Signer(0)], 100);
            world.run_for(4000)?;
            let request = world.create_sign_request("other");
            world.send_request(0, request);
            world.run_for(delay_ms)?;
            let leader = rank_slots(world)[0];
            world.damage_replica_blobs(&[leader], &[BlobKind::Summary, BlobKind::Leaves]).unwrap();
            world.run_for(6000)?;
            sign(world, MAIN_KEY)
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}");
    }
}

#[test]
fn keeps_a_signer_in_service_if_leaf_hashes_of_a_faulty_tree_are_damaged() {
    assert_passes(&create_checkpointing_settings(), |world| {
        choose_home(world, 0)?;
        world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
        create_key(world, "other", "h5w2/h5w2")?;
        world.run_for(4000)?;
        world.inject_fault(Fault::CorruptTreeJobs { percent: 0 });
        let leader = rank_slots(world)[0];
        // The ledger builds the first tree itself.
        (0..20).try_for_each(|_| sign(world, "other"))?;
        world.damage_replica_blobs(&[leader], &[BlobKind::Leaves]).unwrap();
        for _ in 0..200 {
            let request = world.create_sign_request("other");
            world.send_request(0, request);
        }
        world.run_for(5000)?;
        sign(world, MAIN_KEY)
    });
}

/// Returns whether a retry in an archived tree succeeds after `replica_count` replicas have lost the
/// record with that tree's offsets.
fn retry_without_tree_offsets(world: &mut World, replica_count: usize) -> Outcome<bool> {
    let policy = Policy { block_slice_count: 1, ..Policy::default() };
    for slot in world.list_slots() {
        world.inject_fault(Fault::InstallBuild {
            slot,
            build: Build { policy, ..Build::default() },
        });
        world.run_for(5000)?;
    }
    let [request, ..] = sign_requests::<200>(world)?;
    world.run_for(5000)?;
    world.damage_replica_blobs(&world.list_slots()[..replica_count], &[BlobKind::Trees]).unwrap();
    kill(world, vec![NodeId::Signer(0)], 100);
    world.run_for(OBSERVATION_MS)?;
    sign(world, MAIN_KEY)?;
    Ok(matches!(world.call_signer(0, request, 10_000)?, Some(Answer::Signature(..))))
}

#[test]
fn answers_a_retry_whose_tree_offsets_one_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        assert!(retry_without_tree_offsets(world, 2)?);
        Ok(())
    });
}

/// Returns a request that is bound to a faulty leaf.
fn bind_faulty_leaf(world: &mut World) -> Outcome<Request> {
    choose_home(world, 0)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
    create_key(world, "other", "h5w2/h5w2")?;
    let mut requests = Vec::from_iter((0..200).map(|_| world.create_sign_request("other")));
    let request = loop {
        let request = requests.pop().expect("no request got a faulty leaf");
        if let Some(Answer::SigningError(_)) = world.call_signer(0, request.clone(), 5000)? {
            break request;
        }
    };
    world.run_for(2000).map(|()| request)
}

/// Returns whether a follower applies a `Rebind` that it receives late. If `is_binding_lost`, every
/// replica has lost the replaced binding by then.
fn try_apply_late_rebind(world: &mut World, is_binding_lost: bool) -> Outcome<bool> {
    let request = bind_faulty_leaf(world)?;
    let follower = rank_replicas(world)[2];
    isolate(world, vec![follower], 10_000);
    // The new leaf can be faulty too.
    let answer = world.call_signer(0, request.clone(), 3000)?;
    assert!(matches!(answer, Some(Answer::Signature(..) | Answer::SigningError(_))), "{answer:?}");
    if is_binding_lost {
        damage_all_copies(world, &request);
    }
    world.end_faults();
    let list_applied_indexes = |world: &World| {
        Vec::from_iter(world.list_statuses().map(|status| Some(status.applied?.position.index)))
    };
    let rebind_index = list_applied_indexes(world).into_iter().max();
    world.run_for(OBSERVATION_MS)?;
    Ok(list_applied_indexes(world).into_iter().min() >= rebind_index)
}

#[test]
fn applies_a_late_rebind() {
    assert_passes(&create_checkpointing_settings(), |world| {
        assert!(try_apply_late_rebind(world, false)?);
        Ok(())
    });
}

#[test]
fn applies_the_rebind_of_a_lost_binding() {
    for settings in [create_checkpointing_settings(), create_version_4_settings()] {
        assert_passes(&settings, |world| {
            assert!(try_apply_late_rebind(world, true)?);
            // Each majority signs, so the late follower serves too.
            for node in list_replicas(world) {
                isolate(world, vec![node], 20_000);
                assert!(try_sign_within(world, 10_000)?);
                world.wait_for_recovery()?;
            }
            assert_eq!(world.list_exit_errors(), []);
            Ok(())
        });
    }
}

#[test]
fn repeats_the_catch_up_past_a_rebind_until_a_checkpoint_is_confirmed() {
    assert_passes(&create_version_4_settings(), |world| {
        let request = bind_faulty_leaf(world)?;
        let nodes = rank_replicas(world);
        isolate(world, vec![nodes[2]], 3000);
        assert!(world.call_signer(0, request.clone(), 3000)?.is_some());
        damage_all_copies(world, &request);
        isolate(world, vec![nodes[1]], OBSERVATION_MS);
        world.run_for(2 * OBSERVATION_MS)?;
        assert!(world.are_all_replicas_ready());
        isolate(world, vec![nodes[0]], OBSERVATION_MS);
        assert!(try_sign_within(world, 10_000)?);
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

/// Returns whether the ledger signs after all replicas restart from a checkpoint before a `Rebind`.
fn try_replay_rebind(world: &mut World, is_binding_lost: bool) -> Outcome<bool> {
    let request = bind_faulty_leaf(world)?;
    take_backup(world)?;
    let answer = world.call_signer(0, request.clone(), 3000)?;
    assert!(matches!(answer, Some(Answer::Signature(..) | Answer::SigningError(_))), "{answer:?}");
    if is_binding_lost {
        damage_all_copies(world, &request);
    }
    kill(world, list_replicas(world), 100);
    try_sign_within(world, OBSERVATION_MS)
}

#[test]
fn replays_a_rebind() {
    assert_passes(&create_settings(), |world| {
        assert!(try_replay_rebind(world, false)?);
        Ok(())
    });
}

#[test]
fn replays_the_rebind_of_a_lost_binding() {
    assert_passes(&create_settings(), |world| {
        assert!(try_replay_rebind(world, true)?);
        assert!(world.list_statuses().all(|status| status.last_refused_index.is_none()));
        Ok(())
    });
}

/// That entry does not name the replaced leaf, and no peer has a later checkpoint.
#[test]
fn replays_the_rebind_of_a_lost_binding_at_version_4() {
    assert_passes(&Settings { first_version: 4, ..create_settings() }, |world| {
        assert!(try_replay_rebind(world, true)?);
        assert!(world.list_statuses().all(|status| status.last_refused_index.is_none()));
        Ok(())
    });
}

fn damage_indexes(world: &mut World, slot: Slot) {
    assert!(world.damage_text(slot, "archive-index-tail", "leafsign").unwrap());
    world.damage_text(slot, "archive-index-0", "leafsign").unwrap();
}

/// Loses a record and its index on `copy_count` replicas, and the whole disks of the others.
fn recover_unindexed_record(world: &mut World, copy_count: usize) -> Outcome {
    let [lost, _] = sign_requests(world)?;
    damage_all_copies(world, &lost);
    world.list_slots().into_iter().for_each(|slot| damage_indexes(world, slot));
    let nodes = list_replicas(world);
    world.inject_fault(Fault::EraseDisks(nodes[copy_count..].into()));
    kill(world, nodes, 100);
    world.run_for(10_000)?;
    let answer = world.call_signer(0, lost, 3000)?;
    assert!(!matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
    let count_reports = |world: &World| {
        world.list_statuses().filter_map(|status| status.unindexed_archive_offset.0).count()
    };
    assert_eq!(count_reports(world), copy_count);
    world.wait_for_recovery()?;
    assert_eq!(count_reports(world), 0);
    assert!(world.list_statuses().all(|status| status.last_restore.is_some()));
    Ok(())
}

#[test]
fn reports_the_loss_of_a_record_and_its_index_at_version_4_until_a_restore() {
    assert_passes(&create_version_4_settings(), |world| recover_unindexed_record(world, 1));
    assert_passes(&create_version_4_settings(), |world| recover_unindexed_record(world, 3));
}

#[test]
fn copies_the_only_archive_while_the_index_of_a_lost_record_is_only_in_memory() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, intact] = sign_requests(world)?;
        assert!(damage_record(world, Slot(0), "archive-0", &lost));
        assert!(world.damage_text(Slot(0), "archive-index-tail", "leafsign").unwrap());
        world.inject_fault(Fault::EraseDisks(list_replicas(world)[1..].into()));
        world.wait_for_recovery()?;
        assert_lost(world, &lost)?;
        assert_signed(world, &intact)
    });
}

#[test]
fn takes_and_restores_a_backup_while_no_replica_has_a_record() {
    assert_passes(&create_checkpointing_settings(), |world| {
        take_backup(world)?;
        let [lost, intact] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        let deadline_ms = world.now_ms + OBSERVATION_MS;
        while !world.take_backup()? {
            assert!(world.now_ms < deadline_ms, "no backup passes a record that no replica has");
            world.run_for(1000)?;
        }
        restore_backup(world, 2)?;
        sign(world, MAIN_KEY)?;
        world.run_for(5000)?;
        assert_lost(world, &lost)?;
        assert_signed(world, &intact)
    });
}

#[test]
fn catches_up_from_an_offset_inside_a_placeholder() {
    let settings = Settings { log_segment_len: 2 << 10, ..create_checkpointing_settings() };
    assert_passes(&settings, |world| {
        sign_requests::<2>(world)?;
        let follower = rank_slots(world)[2];
        let offset = world.get_archive_len(follower);
        world.inject_fault(Fault::TakeSnapshot);
        create_key(world, "other", "h5w2")?;
        sign_requests::<30>(world)?;
        // One placeholder replaces the snapshot's last record and the blob after it.
        world.damage_archive_byte(offset - 1);
        world.damage_archive_byte(offset);
        world.run_for(OBSERVATION_MS)?;
        let nodes = vec![NodeId::Replica(follower)];
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        world.run_for(2000)?;
        let is_ready = world.run_until(OBSERVATION_MS, World::are_all_replicas_ready)?;
        assert!(is_ready, "no copy starts inside a placeholder");
        sign(world, MAIN_KEY)
    });
}

#[test]
fn replica_on_a_disk_from_before_a_move_votes_without_the_retired_stores() {
    const OUTAGE_MS: u64 = 60_000;
    assert_passes(&create_settings(), |world| {
        let (nodes, old_stores) = (list_replicas(world), world.list_stores());
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::MoveStores(2));
        keep_signing(world, 1000)?;
        world.wait_for_recovery()?;
        assert!(world.is_move_finished());
        isolate(world, old_stores, OUTAGE_MS);
        kill(world, vec![nodes[1]], OUTAGE_MS);
        world.inject_fault(Fault::RestoreDisks { nodes: vec![nodes[0]], snapshot: 0 });
        // Only the data directory is old.
        world.configure_stores(2);
        let deadline_ms = world.now_ms + 30_000;
        while !try_sign(world, 0, MAIN_KEY, 1000)? {
            assert!(world.now_ms < deadline_ms, "the replica needs the retired stores");
            world.run_for(100)?;
        }
        Ok(())
    });
}

#[test]
fn signs_no_misplaced_summary_in_place_of_a_damaged_certificate() {
    let settings = Settings { key_params: "h5w2/h5w2", ..create_checkpointing_settings() };
    assert_passes(&settings, |world| {
        let [request] = sign_requests(world)?;
        let slots = [Slot(1), Slot(2)];
        slots.iter().for_each(|slot| world.misplace_summaries(*slot).unwrap());
        world.damage_replica_blobs(&slots, &[BlobKind::Certificate]).unwrap();
        isolate(world, vec![NodeId::Replica(Slot(0))], 6000);
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        // The checker compares each signature with the first. This attempt may precede the repair.
        world.call_signer(0, request.clone(), 3000)?;
        world.run_for(15_000)?;
        assert_signed(world, &request)
    });
}

#[test]
fn answers_retries_after_each_replica_has_overwritten_another_binding() {
    assert_passes(&create_settings(), |world| {
        // The later request IDs have two digits, and so equal lengths.
        sign_requests::<10>(world)?;
        // A span can end between the bindings of one round, but not of both.
        for _ in 0..2 {
            let requests = sign_requests::<8>(world)?;
            for (index, slot) in rank_slots(world).into_iter().enumerate() {
                world.misplace_binding(slot, 2 * index + 1).unwrap();
            }
            kill(world, vec![NodeId::Signer(0)], 100);
            world.run_for(20_000)?;
            requests.iter().try_for_each(|request| assert_signed(world, request))?;
        }
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn misplaced_leaf_hashes_change_no_retry() {
    assert_passes(&create_checkpointing_settings(), |world| {
        choose_home(world, 1)?;
        // Only a key's first tree has its hashes in the archive. Those of `MAIN_KEY` overwrite this key's.
        create_key(world, "other", "h5w2/h5w2")?;
        let requests = [(); 20].map(|()| world.create_sign_request("other"));
        requests.iter().try_for_each(|request| assert_signed(world, request))?;
        world.run_for(2000)?;
        world.misplace_leaf_hashes(rank_slots(world)[1]).unwrap();
        kill(world, vec![NodeId::Signer(0)], 0);
        world.run_for(500)?;
        requests.iter().try_for_each(|request| assert_signed(world, request))?;
        assert_eq!(get_key_status(world, "other")?.skipped, 0);
        Ok(())
    });
}

#[test]
fn certifies_no_misplaced_summary() {
    let settings = Settings { key_params: "h5w2/h5w2", ..create_checkpointing_settings() };
    assert_passes(&settings, |world| {
        // The trees that are built ahead get their certificates only on demand.
        sign(world, MAIN_KEY)?;
        world.run_for(2000)?;
        world.misplace_summaries(rank_slots(world)[0]).unwrap();
        for _ in 0..100 {
            assert!(try_sign_within(world, 20_000)?);
        }
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}
