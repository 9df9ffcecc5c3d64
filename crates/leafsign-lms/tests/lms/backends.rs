//! Every back end and thread count gives the results of the portable back end.

use leafsign_lms::*;

use crate::{Tree, build_small_trees};

fn get_portable() -> Backend {
    Backend::list_supported().find(|backend| backend.as_str() == "portable").unwrap()
}

#[test]
fn builds_identical_summaries_on_every_backend() {
    for Tree { secret, summary, .. } in build_small_trees() {
        for backend in Backend::list_supported() {
            assert_eq!(
                backend.compute_subtree_roots(&secret, 0..1),
                summary.nodes(),
                "{backend} {secret:?}"
            );
        }
    }
}

#[test]
fn builds_identical_summaries_at_every_thread_count_and_in_slices() {
    let Tree { secret, summary, .. } = Tree::new(HashFamily::Sha256_192, 10, 2);
    assert_eq!(TreeSummary::build(&secret), summary);
    for thread_count in [1, 2, 3, 7] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        assert_eq!(pool.install(|| TreeSummary::build_parallel(&secret)), summary);
    }
    let nodes =
        [0..1, 1..1, 1..20, 20..32].map(|slice| secret.compute_subtree_roots(slice)).concat();
    assert_eq!(TreeSummary::from_nodes(secret.params(), secret.identifier(), &nodes), Ok(summary));
}

#[test]
fn signs_identically_with_every_backend_and_checkpoint_spacing() {
    for tree in build_small_trees() {
        let sign_leaves = |backend: Backend, checkpoints| {
            let subtree = backend.compute_subtree(&tree.secret, 0, checkpoints);
            backend
                .sign_batch(&[0, 13, 31].map(|leaf| tree.make_job(&subtree, leaf, b"image".into())))
        };
        let expected = sign_leaves(get_portable(), Checkpoints::None);
        assert!(expected.iter().all(Result::is_ok));
        for backend in Backend::list_supported() {
            assert_eq!(
                sign_leaves(backend, Checkpoints::Every(8)),
                expected,
                "{backend} {:?}",
                tree.secret
            );
        }
        for spacing in [0, 1, 3, 16, 256, u16::MAX] {
            assert_eq!(
                sign_leaves(Backend::detect(), Checkpoints::Every(spacing)),
                expected,
                "{spacing}"
            );
        }
    }
}

/// The batch lengths leave every kernel full, partly filled and unused.
#[test]
fn signs_and_verifies_mixed_batches_of_any_length() {
    let mut trees = build_small_trees();
    trees.push(Tree::new(HashFamily::Sha256, 10, 4));
    let subtrees: Vec<_> =
        trees.iter().map(|tree| Subtree::compute(&tree.secret, 0, Checkpoints::None)).collect();
    let messages: Vec<_> = (0..400).map(|index| vec![index as u8; index]).collect();
    let get_tree_index = |index: usize| if index < 70 { 2 } else { index * 5 % trees.len() };
    let make_job = |index: usize| {
        let tree_index = get_tree_index(index);
        trees[tree_index].make_job(
            &subtrees[tree_index],
            index as u32 % 32,
            (&messages[index]).into(),
        )
    };
    let sign_jobs: Vec<_> = (0..messages.len()).map(make_job).collect();
    let signatures = get_portable().sign_batch(&sign_jobs);
    let is_valid = |index: usize| index % 7 != 3;
    let make_job = |index: usize| VerifyJob {
        public_key: &trees[get_tree_index(index)].public_key,
        message: if is_valid(index) { (&messages[index]).into() } else { b"other".into() },
        signature: signatures[index].as_ref().unwrap(),
    };
    let verify_jobs: Vec<_> = (0..messages.len()).map(make_job).collect();
    for backend in Backend::list_supported() {
        for len in [0, 1, 2, 3, 4, 5, 8, 9, 16, 17, 31, 32, 33, 65, messages.len()] {
            assert_eq!(backend.sign_batch(&sign_jobs[..len]), signatures[..len], "{backend} {len}");
            let results = backend.verify_batch(&verify_jobs[..len]);
            assert!(
                results.iter().map(Result::is_ok).eq((0..len).map(is_valid)),
                "{backend} {len}"
            );
        }
    }
}
