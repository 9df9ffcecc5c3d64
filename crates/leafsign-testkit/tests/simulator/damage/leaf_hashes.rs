//! The leaf hashes outside the archive: their deletion, their loss, and those of a faulty builder.

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::LeafHashStatus;
use leafsign_testkit::simulator::{Property, StalledWorkers, create_key_request};

use super::certificates::{KEY, TREE_LEN, assert_retries, sign_in_faulty_trees, sign_with_new_key};
use super::*;

/// Returns the indexes of the trees of [`KEY`] that have a file, for each replica.
fn list_trees(world: &mut World) -> Outcome<Vec<Vec<u32>>> {
    let list_files = |slot| world.list_leaf_files(slot, KEY);
    Ok(world.list_slots().into_iter().map(list_files).collect())
}

fn replace_each_disk(world: &mut World) -> Outcome {
    for node in list_replicas(world) {
        world.inject_fault(Fault::EraseDisks(vec![node]));
        world.run_for(2000)?;
        assert!(world.run_until(OBSERVATION_MS, World::are_all_replicas_ready)?);
        world.run_for(5000)?;
    }
    Ok(())
}

#[test]
fn deletes_the_hashes_of_spent_trees_and_answers_their_retries() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_with_new_key(world, 5 * TREE_LEN + 1)?;
        world.run_for(OBSERVATION_MS)?;
        for tree_indexes in list_trees(world)? {
            assert_eq!(tree_indexes.first(), Some(&5), "{tree_indexes:?}");
        }
        assert_retries(world, &requests)
    });
}

/// Only a checked tree's file is deleted, and the leader cannot check while the leaves are spent.
#[test]
fn checks_prebuilt_trees_before_their_use() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let mut request = create_key_request(KEY, "h10w2/h5w2", 10);
        if let AdminRequest::CreateKey(spec) = &mut request {
            spec.prebuilt_leaves = Some(40 * TREE_LEN as u64);
        }
        world.call_signer(0, Request::Admin(request), 10_000)?;
        world.run_for(20_000)?;
        let (slots, workers) = (world.list_slots(), StalledWorkers::IdleJobs);
        world.inject_fault(Fault::StallWorkers { slots, workers, duration_ms: FAULT_DURATION_MS });
        for _ in 0..=20 * TREE_LEN {
            assert!(try_sign_with_key_within(world, KEY, 60_000)?);
        }
        world.run_for(OBSERVATION_MS)?;
        for tree_indexes in list_trees(world)? {
            assert_eq!(tree_indexes.first(), Some(&20), "{tree_indexes:?}");
        }
        Ok(())
    });
}

#[test]
fn answers_the_retries_of_faulty_trees_without_any_file() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_in_faulty_trees(world, 3)?;
        world.run_for(OBSERVATION_MS)?;
        assert!(list_trees(world)?.concat().iter().all(|tree_index| *tree_index > 2));
        assert_retries(world, &requests)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        assert_retries(world, &requests)
    });
}

/// The leader has no idle core for its checks, so the archive lacks the faulty builder's hashes.
#[test]
fn answers_retries_in_a_faulty_tree_that_was_unchecked_in_the_backup() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let (slots, workers) = (world.list_slots(), StalledWorkers::IdleJobs);
        world.inject_fault(Fault::StallWorkers { slots, workers, duration_ms: FAULT_DURATION_MS });
        let requests = sign_in_faulty_trees(world, 3)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(OBSERVATION_MS)?;
        sign(world, MAIN_KEY)?;
        for request in requests.iter().step_by(TREE_LEN / 4) {
            let answer = world.call_signer(0, request.clone(), 10_000)?;
            assert!(
                matches!(answer, Some(Answer::Signature(..))),
                "a retry fails after the restore: {answer:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn catches_the_deletion_of_a_faulty_builder_s_hashes() {
    let (mutant, settings) = (Mutant::ReleasesFaultyLeafHashes, create_checkpointing_settings());
    assert_caught(mutant, Property::Idempotence, settings, |world| {
        let requests = sign_in_faulty_trees(world, 3)?;
        world.run_for(OBSERVATION_MS)?;
        kill(world, vec![NodeId::Signer(0)], 100);
        world.run_for(2000)?;
        requests.into_iter().try_for_each(|it| world.call_signer(0, it, 10_000).map(drop))
    });
}

/// Creates a key whose next trees a faulty builder has built, and that are not reserved, and so not checked.
fn build_unchecked_faulty_trees(world: &mut World) -> Outcome {
    choose_home(world, 0)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
    create_key(world, KEY, "h10w2/h5w2")?;
    world.run_for(5000)?;
    world.inject_fault(Fault::CorruptTreeJobs { percent: 0 });
    assert!(list_trees(world)?.iter().all(|tree_indexes| tree_indexes.contains(&1)));
    Ok(())
}

/// Returns the leaves that the first two trees' worth of requests skip.
fn count_skipped_leaves(world: &mut World) -> Outcome<u64> {
    for _ in 0..2 * TREE_LEN {
        assert!(try_sign_with_key_within(world, KEY, 60_000)?);
    }
    Ok(get_key_status(world, KEY)?.skipped_by_faulty_tree)
}

#[test]
fn empty_replica_fetches_the_hashes_that_are_not_checked_yet() {
    assert_passes(&create_checkpointing_settings(), |world| {
        build_unchecked_faulty_trees(world)?;
        replace_each_disk(world)?;
        assert!(list_trees(world)?.iter().all(|tree_indexes| tree_indexes.contains(&1)));
        // A faulty leaf counts as skipped only once its request is retried.
        assert_eq!(count_skipped_leaves(world)?, 0);
        Ok(())
    });
}

/// The signer computes another subtree than the summary has, and its home must get the peers' hashes.
#[test]
fn signs_with_a_faulty_tree_whose_files_only_the_home_has_lost() {
    assert_passes(&create_checkpointing_settings(), |world| {
        build_unchecked_faulty_trees(world)?;
        (0..TREE_LEN - 1).try_for_each(|_| sign(world, KEY))?;
        world.remove_leaf_files(&[Slot(0)]).unwrap();
        assert_eq!(count_skipped_leaves(world)?, 0);
        Ok(())
    });
}

#[test]
fn skips_a_faulty_tree_whose_files_are_lost_before_its_check() {
    assert_passes(&create_checkpointing_settings(), |world| {
        build_unchecked_faulty_trees(world)?;
        world.remove_leaf_files(&world.list_slots()).unwrap();
        (0..TREE_LEN).try_for_each(|_| sign(world, KEY))?;
        // The later trees are faulty too, and each takes about 5 s.
        try_sign_with_key_within(world, KEY, OBSERVATION_MS)?;
        assert!(get_key_status(world, KEY)?.skipped_by_faulty_tree >= TREE_LEN as u64);
        Ok(())
    });
}

#[test]
fn signs_with_correct_trees_whose_files_are_lost() {
    assert_passes(&create_checkpointing_settings(), |world| {
        create_key(world, KEY, "h10w2/h5w2")?;
        world.run_for(5000)?;
        world.remove_leaf_files(&world.list_slots()).unwrap();
        assert_eq!(count_skipped_leaves(world)?, 0);
        Ok(())
    });
}

/// The idle leader has checked these trees, so only their next signers need the files.
#[test]
fn reports_its_fetch_until_it_has_every_tree_and_takes_the_next_trees_of_all_keys_first() {
    const KEYS: [&str; 2] = ["older", "newer"];
    assert_passes(&create_checkpointing_settings(), |world| {
        for name in KEYS {
            let mut request = create_key_request(name, "h10w2/h5w2", 10);
            if let AdminRequest::CreateKey(spec) = &mut request {
                spec.prebuilt_leaves = Some(20 * TREE_LEN as u64);
            }
            world.call_signer(0, Request::Admin(request), 10_000)?;
        }
        world.run_for(15_000)?;
        let [leader, _, slot] = rank_slots(world)[..] else { panic!("expected 3 replicas") };
        let list_files = |world: &World, slot| KEYS.map(|name| world.list_leaf_files(slot, name));
        let expected = list_files(world, leader);
        assert!(expected.iter().all(|tree_indexes| tree_indexes.len() >= 19), "{expected:?}");
        for peer in list_replicas(world) {
            world.set_bulk_delay(peer, NodeId::Replica(slot), 1000);
        }
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
        world.run_for(2000)?;
        assert!(world.run_until(OBSERVATION_MS, World::are_all_replicas_ready)?);
        let mut incomplete_count = 0;
        while list_files(world, slot) != expected {
            let files = list_files(world, slot);
            let status = world.list_statuses().find(|it| it.id.slot == slot).unwrap().leaf_hashes.0;
            let is_finished =
                matches!(status, Some(LeafHashStatus::Reviewed { pending_slice_count: 0, .. }));
            assert!(!is_finished, "{files:?}");
            assert!(files[0].len().abs_diff(files[1].len()) <= 2, "{files:?}");
            incomplete_count += 1;
            assert!(incomplete_count < 600, "{files:?}");
            world.run_for(50)?;
        }
        assert!(incomplete_count > 20, "the replica was ready only after its fetch");
        Ok(())
    });
}
