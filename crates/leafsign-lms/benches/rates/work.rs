//! The CPU time per signature of each way to obtain a subtree (journal/work-per-signature.md).

use std::hint::black_box;

use leafsign_lms::{Backend, Checkpoints, HashFamily, Subtree, TreeSummary};

use crate::timing::{Case, measure_alternately};
use crate::{SUBTREE_LEAF_COUNT, Tree};

pub fn compare_options() {
    for w in [8, 4] {
        let tree = &Tree::new(HashFamily::Sha256, 15, w);
        for batch_len in [SUBTREE_LEAF_COUNT, 1] {
            println!("\nH15 W{w}, {batch_len} signatures per subtree: microseconds per signature");
            print_times(list_signing_options(tree, batch_len));
        }
        println!("\nH15 W{w}, other costs: microseconds per operation");
        print_times(list_other_costs(tree));
    }
}

/// Each batch restores its subtree from leaf hashes, signs and verifies.
pub fn compare_batch_lengths() {
    let tree = &Tree::new(HashFamily::Sha256, 15, 8);
    let (params, identifier) = (tree.secret.params(), tree.secret.identifier());
    let original = &Subtree::compute(&tree.secret, 7, Checkpoints::None);
    let make_case = |batch_len: u32| {
        Case::new(format!("batches of {batch_len}"), SUBTREE_LEAF_COUNT, move || {
            for start in (0..SUBTREE_LEAF_COUNT).step_by(batch_len as usize) {
                let subtree =
                    Subtree::from_leaf_hashes(params, identifier, 7, original.leaf_hashes());
                tree.sign_and_verify(
                    Backend::detect(),
                    &subtree.unwrap(),
                    start..start + batch_len,
                );
            }
        })
    };
    println!("H15 W8, from leaf hashes: microseconds per signature");
    print_times([1, 2, 4, 8, 16, 32].map(make_case).into());
}

/// Each option ends with signing and verification; none includes the first build of the tree.
fn list_signing_options(tree: &Tree, batch_len: u32) -> Vec<Case<'_>> {
    let (backend, params) = (Backend::detect(), tree.secret.params());
    let spacings = [2, 4, 8, 16, 32, 64].into_iter().filter(|&spacing| spacing < 1 << params.w());
    let sign = move |subtree: &Subtree| drop(tree.sign_and_verify(backend, subtree, 0..batch_len));
    let mut cases = Vec::new();
    for checkpoints in spacings.map(Checkpoints::Every).chain([Checkpoints::None]) {
        let compute_subtree = move || Subtree::compute(&tree.secret, 7, checkpoints);
        let subtree = compute_subtree();
        let name = format!("{checkpoints:?}, {} bytes", subtree.memory_len());
        cases.push(Case::new(format!("recomputed, {name}"), batch_len, move || {
            sign(&compute_subtree())
        }));
        cases.push(Case::new(format!("kept, {name}"), batch_len, move || sign(&subtree)));
    }
    let leaf_hashes = Subtree::compute(&tree.secret, 7, Checkpoints::None).leaf_hashes().to_vec();
    cases.push(Case::new("shipped leaf hashes", batch_len, move || {
        sign(
            &Subtree::from_leaf_hashes(params, tree.secret.identifier(), 7, &leaf_hashes).unwrap(),
        );
    }));
    cases
}

fn list_other_costs(tree: &Tree) -> Vec<Case<'_>> {
    let Tree { secret, summary, .. } = tree;
    let build_subtrees = |count| move || drop(black_box(secret.compute_subtree_roots(0..count)));
    let load_summary = || {
        black_box(
            TreeSummary::from_nodes(secret.params(), secret.identifier(), summary.nodes()).unwrap(),
        );
    };
    vec![
        Case::new("build one leaf", 8 * SUBTREE_LEAF_COUNT, build_subtrees(8)),
        Case::new("recompute 32 leaves", 1, build_subtrees(1)),
        Case::new("recompute 128 leaves", 1, build_subtrees(4)),
        Case::new("recompute 1,024 leaves", 1, build_subtrees(32)),
        Case::new("load a summary of 1,024 nodes", 1, load_summary),
    ]
}

fn print_times(cases: Vec<Case>) {
    for rates in measure_alternately(cases) {
        let [median, min, max] = [rates.median, rates.max, rates.min].map(|rate| 1e6 / rate);
        println!("  {:40}{median:9.1} ({min:.1}-{max:.1})", rates.name);
    }
}
