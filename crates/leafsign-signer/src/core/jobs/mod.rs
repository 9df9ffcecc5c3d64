//! The hashing that [`crate::core`] asks for, as plain functions. Any thread may run them.

mod sign;
mod tree;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use leafsign_lms::{Checkpoints, Subtree, TreeParams, TreeSecret};
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::{TreeJobId, TreeMaterial, has_stored_leaves};

pub use sign::{SignJob, SignJobError, SignReceipt, Signature, StreamHasher, sign_messages};
pub(crate) use tree::{MaterialError, Tree};

/// A few milliseconds of work on a tree.
#[derive(Clone)]
pub struct Job(pub(crate) Task);

/// The result of a [`Job`], for [`crate::core::Input::JobFinished`].
#[derive(Clone)]
pub struct JobOutput(pub(crate) Output);

impl Job {
    /// Returns about how many hash compressions the job takes.
    pub fn estimate_cost(&self) -> usize {
        let (params, subtree_count) = match &self.0 {
            Task::CheckTree(material) => return estimate_leaf_cost(material.key_params.top()),
            Task::ComputeSubtree { tree, .. } => (tree.secret.params(), 1),
            Task::BuildSlice { secret, slice } => (secret.params(), slice.subtrees.len()),
        };
        subtree_count * params.subtree_leaf_count() as usize * estimate_leaf_cost(params)
    }

    pub fn run(self) -> JobOutput {
        JobOutput(match self.0 {
            Task::CheckTree(material) => match Tree::from_material(&material) {
                Ok(tree) => Output::Tree(Arc::new(tree)),
                Err(error) => Output::InvalidTree { tree_id: material.tree_id, error },
            },
            Task::ComputeSubtree { tree, subtree_index, keeps_checkpoints, is_prefetch } => {
                let checkpoints = if keeps_checkpoints {
                    Checkpoints::recommend_for(tree.secret.params())
                } else {
                    Checkpoints::None
                };
                let subtree = Arc::new(Subtree::compute(&tree.secret, subtree_index, checkpoints));
                Output::Subtree { tree, subtree, is_prefetch }
            }
            Task::BuildSlice { secret, slice } => {
                let mut nodes = Vec::new();
                for index in slice.subtrees.clone() {
                    let subtree = Subtree::compute(&secret, index, Checkpoints::None);
                    nodes.extend_from_slice(if has_stored_leaves(secret.params()) {
                        subtree.leaf_hashes()
                    } else {
                        subtree.root()
                    });
                }
                Output::Slice(SliceOutput { slice, nodes })
            }
        })
    }
}

/// Returns the hash compressions of one leaf. Signing and verifying with it take as many.
fn estimate_leaf_cost(params: TreeParams) -> usize {
    params.chain_count() << params.w()
}

#[derive(Clone)]
pub(crate) enum Task {
    CheckTree(Box<TreeMaterial>),
    ComputeSubtree {
        tree: Arc<Tree>,
        subtree_index: u32,
        keeps_checkpoints: bool,
        is_prefetch: bool,
    },
    BuildSlice {
        secret: Arc<TreeSecret>,
        slice: Slice,
    },
}

#[derive(Clone)]
pub(crate) enum Output {
    Tree(Arc<Tree>),
    InvalidTree {
        tree_id: TreeId,
        error: MaterialError,
    },
    /// Not yet compared with the summary.
    Subtree {
        tree: Arc<Tree>,
        subtree: Arc<Subtree>,
        is_prefetch: bool,
    },
    Slice(SliceOutput),
}

/// Part `index` of a tree job.
#[derive(Clone)]
pub(crate) struct Slice {
    pub job_id: TreeJobId,
    pub index: usize,
    pub subtrees: Range<u32>,
}

#[derive(Clone)]
pub(crate) struct SliceOutput {
    pub slice: Slice,
    /// Leaf hashes if the ledger stores them, else subtree roots.
    pub nodes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct SubtreeId {
    pub tree_id: TreeId,
    pub subtree_index: u32,
}

impl fmt::Display for SubtreeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tree_id: TreeId { key_id, tree_index }, subtree_index } = self;
        write!(formatter, "subtree {subtree_index} of tree {tree_index} of key {:016x}", key_id.0)
    }
}
