//! A retry needs neither its tree's certificate nor the record with that tree's offsets.

use leafsign_ledger::state::BlobKind::{Certificate, Leaves, Summary, Trees};
use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{Property, RecordLoss};

use super::*;

pub const KEY: &str = "other";
pub const TREE_LEN: usize = 32;

/// Restarts each replica on a build that archives a key's trees in blocks of `tree_count`.
fn archive_trees_early(world: &mut World, tree_count: u32, max_cluster_version: u32) -> Outcome {
    let policy = Policy { block_slice_count: tree_count, ..Policy::default() };
    for slot in world.list_slots() {
        let build = Build { policy, max_cluster_version, ..Build::default() };
        world.inject_fault(Fault::InstallBuild { slot, build });
        world.run_for(5000)?;
    }
    Ok(())
}

/// Sends `count` requests for a new key, and returns those that got a signature.
pub fn sign_with_new_key(world: &mut World, count: usize) -> Outcome<Vec<Request>> {
    create_key(world, KEY, "h10w2/h5w2")?;
    let mut signed_requests = Vec::new();
    for _ in 0..count {
        let request = world.create_sign_request(KEY);
        if let Some(Answer::Signature(..)) = world.call_signer(0, request.clone(), 5000)? {
            signed_requests.push(request);
        }
    }
    world.run_for(5000).map(|()| signed_requests)
}

/// Returns the signed requests of the trees that a faulty builder has built. The ledger builds the first.
pub fn sign_in_faulty_trees(world: &mut World, tree_count: usize) -> Outcome<Vec<Request>> {
    choose_home(world, 0)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
    let requests = sign_with_new_key(world, (1 + tree_count) * TREE_LEN)?.split_off(TREE_LEN);
    world.inject_fault(Fault::CorruptTreeJobs { percent: 0 });
    assert!(
        (1..tree_count * TREE_LEN).contains(&requests.len()),
        "no leaf, or every leaf, is faulty"
    );
    Ok(requests)
}

/// Makes the signer read its trees again, once the scrubs have found the damage.
fn restart_signer(world: &mut World) -> Outcome {
    kill(world, vec![NodeId::Signer(0)], 100);
    world.run_for(OBSERVATION_MS)
}

/// The checker compares each signature with the first one of its request.
pub fn assert_retries(world: &mut World, requests: &[Request]) -> Outcome {
    restart_signer(world)?;
    let skipped_count = get_key_status(world, KEY)?.skipped;
    for request in requests.iter().step_by(TREE_LEN / 4) {
        let answer = world.call_signer(0, request.clone(), 10_000)?;
        assert!(matches!(answer, Some(Answer::Signature(..))), "{request}: {answer:?}");
    }
    assert_eq!(get_key_status(world, KEY)?.skipped, skipped_count);
    Ok(())
}

fn assert_retries_without(
    world: &mut World,
    request_count: usize,
    blob_kinds: &[BlobKind],
) -> Outcome {
    let requests = sign_with_new_key(world, request_count)?;
    assert_eq!(requests.len(), request_count);
    world.damage_blobs(blob_kinds).unwrap();
    assert_retries(world, &requests)
}

#[test]
fn answers_a_retry_whose_certificate_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        assert_retries_without(world, 2 * TREE_LEN + 2, &[Certificate])?;
        sign(world, KEY)?;
        assert_eq!(get_key_status(world, KEY)?.skipped, 0);
        Ok(())
    });
}

#[test]
fn answers_a_retry_after_the_loss_of_every_record_of_its_tree() {
    assert_passes(&create_checkpointing_settings(), |world| {
        assert_retries_without(world, TREE_LEN + 2, &[Certificate, Summary, Leaves])
    });
}

#[test]
fn answers_a_retry_in_an_archived_tree_without_its_certificate() {
    assert_passes(&create_checkpointing_settings(), |world| {
        archive_trees_early(world, 1, CLUSTER_VERSION)?;
        assert_retries_without(world, 6 * TREE_LEN, &[Certificate])
    });
}

#[test]
fn answers_a_retry_whose_tree_offsets_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        archive_trees_early(world, 1, CLUSTER_VERSION)?;
        assert_retries_without(world, 6 * TREE_LEN, &[Trees])
    });
    assert_passes(&create_checkpointing_settings(), |world| {
        archive_trees_early(world, 2, CLUSTER_VERSION)?;
        assert_retries_without(world, 7 * TREE_LEN, &[Trees, Summary])
    });
}

/// The next block, or the state, has the hashes of a lost block.
#[test]
fn answers_a_retry_after_the_loss_of_its_certificate_and_its_block() {
    assert_passes(&create_checkpointing_settings(), |world| {
        archive_trees_early(world, 1, CLUSTER_VERSION)?;
        let (requests, mut block_count) = (sign_with_new_key(world, 7 * TREE_LEN)?, 0);
        let is_damaged = |_, kind| {
            block_count += usize::from(kind == Trees as u8);
            kind == Certificate as u8 || (kind == Trees as u8 && block_count % 2 == 1)
        };
        world.damage_selected_blobs(&world.list_slots(), is_damaged).unwrap();
        assert!(block_count >= 4, "{block_count} blocks");
        assert_retries(world, &requests)
    });
}

#[test]
fn answers_a_retry_in_a_faulty_tree_without_its_certificate() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_in_faulty_trees(world, 1)?;
        world.damage_blobs(&[Certificate, Summary]).unwrap();
        assert_retries(world, &requests)
    });
}

/// The seed gives another root, so only the search finds these trees.
#[test]
fn answers_a_retry_in_a_faulty_tree_without_its_offsets() {
    assert_passes(&create_checkpointing_settings(), |world| {
        archive_trees_early(world, 1, CLUSTER_VERSION)?;
        let requests = sign_in_faulty_trees(world, 4)?;
        world.damage_blobs(&[Trees]).unwrap();
        assert_retries(world, &requests)
    });
}

/// Only the seed is left, and its root is not the one that the top leaf has signed.
#[test]
fn releases_no_certificate_for_the_correct_root_of_a_faulty_tree() {
    let (mutant, settings) =
        (Mutant::ReleasesAnyRecomputedCertificate, create_checkpointing_settings());
    assert_caught(mutant, Property::LeafUniqueness, settings, |world| {
        let requests = sign_in_faulty_trees(world, 1)?;
        world.damage_blobs(&[Certificate, Summary, Leaves]).unwrap();
        restart_signer(world)?;
        let answer = world.call_signer(0, requests[0].clone(), 10_000)?;
        assert!(!matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
        Ok(())
    });
}

/// Returns requests in trees that were certified, and partly archived, at cluster version 4.
fn sign_before_version_5(world: &mut World) -> Outcome<Vec<Request>> {
    archive_trees_early(world, 2, 4)?;
    let requests = sign_with_new_key(world, 7 * TREE_LEN)?;
    assert!(world.list_statuses().all(|status| status.cluster_version == 4));
    Ok(requests)
}

#[test]
fn answers_a_retry_without_a_certificate_from_before_version_5() {
    assert_passes(&create_version_4_settings(), |world| {
        let requests = sign_before_version_5(world)?;
        archive_trees_early(world, 2, CLUSTER_VERSION)?;
        world.damage_blobs(&[Certificate, Trees]).unwrap();
        assert_retries(world, &requests)
    });
}

#[test]
fn hashes_the_old_certificates_beside_a_lost_one() {
    assert_passes(&create_version_4_settings(), |world| {
        let requests = sign_before_version_5(world)?;
        let (slots, mut offsets) = (world.list_slots(), Vec::new());
        let record_offset = |offset, kind| {
            offsets.extend((kind == Certificate as u8).then_some(offset));
            false
        };
        world.damage_selected_blobs(&slots, record_offset).unwrap();
        // `MAIN_KEY` has the first ones.
        let lost_offset = offsets.remove(offsets.len() / 2);
        world.damage_archive_byte(lost_offset);
        archive_trees_early(world, 2, CLUSTER_VERSION)?;
        offsets.into_iter().for_each(|offset| world.damage_archive_byte(offset));
        restart_signer(world)?;
        let mut failure_count = 0;
        for request in requests.iter().step_by(TREE_LEN) {
            let answer = world.call_signer(0, request.clone(), 3000)?;
            failure_count += usize::from(!matches!(answer, Some(Answer::Signature(..))));
        }
        assert_eq!(failure_count, 1);
        Ok(())
    });
}

/// Each round loses some blobs of one kind on every replica, at times with the indexes, and restarts all nodes.
fn assert_retries_after_random_losses(world: &mut World, seed: u64) -> Outcome {
    let mut rng = fastrand::Rng::with_seed(seed);
    archive_trees_early(world, rng.u32(1..=2), CLUSTER_VERSION)?;
    let requests = sign_with_new_key(world, 6 * TREE_LEN)?;
    // Two lost blocks can hold both copies of a hash.
    let mut blob_kinds = [Certificate, Certificate, Summary, Leaves, Trees];
    rng.shuffle(&mut blob_kinds);
    for blob_kind in blob_kinds {
        let max_count = if blob_kind == Trees { 1 } else { rng.usize(1..8) };
        let (slots, loses_indexes) = (world.list_slots(), rng.u8(..3) == 0);
        let loss = RecordLoss { slots, blob_kind: Some(blob_kind), max_count, loses_indexes };
        world.inject_fault(Fault::LoseRecords(loss));
        kill(world, list_replicas(world), 100);
        world.run_for(rng.u64(..5000))?;
    }
    world.run_for(OBSERVATION_MS)?;
    world.wait_for_recovery()?;
    assert_retries(world, &requests)
}

#[test]
fn answers_every_retry_after_random_losses_of_blobs() {
    for seed in 0..8 {
        let report = run_scenario(seed, create_checkpointing_settings(), |world| {
            assert_retries_after_random_losses(world, seed)
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

/// Signs one request in a faulty tree, and then damages that tree's leaf hashes on every replica.
fn lose_faulty_leaf_hashes(world: &mut World) -> Outcome {
    choose_home(world, 0)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
    let (key_offset, mut tree_count) = (world.get_archive_len(Slot(0)), 0);
    sign_with_new_key(world, TREE_LEN + 1)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 0 });
    let is_second_tree = |offset, kind| {
        let is_tree = offset >= key_offset && kind == Leaves as u8;
        tree_count += usize::from(is_tree);
        is_tree && tree_count == 2
    };
    world.damage_selected_blobs(&world.list_slots(), is_second_tree).unwrap();
    Ok(())
}

/// The certificate has the faulty root, which the seed's leaf hashes do not give.
#[test]
fn skips_a_faulty_tree_whose_leaf_hashes_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        lose_faulty_leaf_hashes(world)?;
        restart_signer(world)?;
        assert!(try_sign_with_key_within(world, KEY, 30_000)?, "no request was signed");
        let status = get_key_status(world, KEY)?;
        assert!(status.skipped_by_faulty_tree >= TREE_LEN as u64 / 2, "{status:?}");
        Ok(())
    });
}

/// The signer still has the hashes, and waits for a verdict on the first faulty leaf.
#[test]
fn skips_a_faulty_tree_whose_disputed_leaf_no_replica_can_judge() {
    assert_passes(&create_checkpointing_settings(), |world| {
        lose_faulty_leaf_hashes(world)?;
        world.run_for(OBSERVATION_MS)?;
        let start_ms = world.now_ms;
        for _ in 0..TREE_LEN {
            try_sign(world, 0, KEY, 10_000)?;
        }
        let duration_ms = world.now_ms - start_ms;
        assert!(duration_ms < 20_000, "{TREE_LEN} requests took {duration_ms} ms");
        Ok(())
    });
}
