//! The nodes below one summary node, and the chain checkpoints of its leaves.

use alloc::vec::Vec;
use core::fmt;

use crate::backend::{CheckpointTable, HashBatch};
use crate::hash::{D_LEAF, encode_prefix};
use crate::merkle::{MerkleTree, check_node_count};
use crate::{Backend, TreeError, TreeParams, TreeSecret};

/// Which secret chain values a [`Subtree`] keeps, so that signing need not recompute them.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Checkpoints {
    /// None: a signature recomputes half of its leaf on average.
    None,
    /// One per this many steps of each chain, rounded up to a power of two of at most 2^w.
    Every(u16),
}

impl Checkpoints {
    /// Returns a spacing that makes signing nearly free, for a subtree whose leaves sign soon.
    pub fn recommend_for(params: TreeParams) -> Self {
        Self::Every(if params.w() == 8 { 32 } else { 4 })
    }
}

/// The nodes of `params.subtree_leaf_count()` consecutive leaves.
///
/// Checkpoints are as secret as the seed: they are zeroized on drop and omitted from `Debug`.
pub struct Subtree {
    pub(crate) tree: MerkleTree,
    pub(crate) checkpoints: Option<CheckpointTable>,
    index: u32,
}

impl Subtree {
    /// Computes subtree `subtree_index`. Leaf `q` is in subtree `q >> params.subtree_height()`.
    ///
    /// # Panics
    /// If `subtree_index` is not below `secret.params().subtree_count()`.
    pub fn compute(secret: &TreeSecret, subtree_index: u32, checkpoints: Checkpoints) -> Self {
        Backend::detect().compute_subtree(secret, subtree_index, checkpoints)
    }

    /// Restores a subtree, without checkpoints, from the bytes of [`Self::leaf_hashes`].
    pub fn from_leaf_hashes(
        params: TreeParams,
        identifier: [u8; 16],
        subtree_index: u32,
        leaf_hashes: &[u8],
    ) -> Result<Self, TreeError> {
        let root_number = compute_root_number(params, subtree_index)?;
        check_node_count(params, leaf_hashes, params.subtree_leaf_count())?;
        let tree =
            MerkleTree::build(Backend::detect(), params, identifier, root_number, leaf_hashes);
        Ok(Self { tree, checkpoints: None, index: subtree_index })
    }

    /// Returns the index of the subtree within its tree.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// Returns the root, which is node [`Self::index`] of the summary.
    pub fn root(&self) -> &[u8] {
        self.tree.get_root()
    }

    /// Returns the concatenated leaf hashes, which are public.
    pub fn leaf_hashes(&self) -> &[u8] {
        self.tree.get_bottom_level()
    }

    /// Returns whether the subtree holds checkpoints.
    pub fn has_checkpoints(&self) -> bool {
        self.checkpoints.is_some()
    }

    /// Zeroizes and frees the checkpoints. Signatures stay the same, but take longer.
    pub fn drop_checkpoints(&mut self) {
        self.checkpoints = None;
    }

    /// Returns a copy of the public nodes alone.
    pub fn clone_without_checkpoints(&self) -> Self {
        Self { tree: self.tree.clone(), checkpoints: None, index: self.index }
    }

    /// Returns the heap memory in use, in bytes.
    pub fn memory_len(&self) -> usize {
        self.tree.memory_len() + self.checkpoints.as_ref().map_or(0, CheckpointTable::memory_len)
    }
}

impl fmt::Debug for Subtree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Subtree"))
            .field("tree", &self.tree)
            .field("index", &self.index)
            .finish_non_exhaustive()
    }
}

impl Backend {
    /// [`Subtree::compute`] on this back end.
    pub fn compute_subtree(
        self,
        secret: &TreeSecret,
        subtree_index: u32,
        checkpoints: Checkpoints,
    ) -> Subtree {
        let (params, identifier) = (secret.params(), secret.identifier());
        let root_number =
            compute_root_number(params, subtree_index).unwrap_or_else(|error| panic!("{error}"));
        let mut checkpoints = match checkpoints {
            Checkpoints::None => None,
            Checkpoints::Every(spacing) => Some(CheckpointTable::new(params, spacing)),
        };
        let first_leaf = subtree_index << params.subtree_height();
        let ots_keys = self.compute_ots_keys(secret, first_leaf, checkpoints.as_mut());

        let node_len = params.hash().output_len();
        let mut batch = HashBatch::new(self, params.hash());
        for (number, ots_key) in (root_number << params.subtree_height()..).zip(&ots_keys) {
            batch.push(&encode_prefix(&identifier, number, D_LEAF), [&ots_key[..node_len]]);
        }
        let mut leaf_hashes = Vec::with_capacity(ots_keys.len() * node_len);
        batch.finish().for_each(|node| leaf_hashes.extend_from_slice(&node[..node_len]));
        let tree = MerkleTree::build(self, params, identifier, root_number, &leaf_hashes);
        Subtree { tree, checkpoints, index: subtree_index }
    }
}

fn compute_root_number(params: TreeParams, subtree_index: u32) -> Result<u32, TreeError> {
    let subtree_count = params.subtree_count();
    if subtree_index >= subtree_count {
        return Err(TreeError::SubtreeOutOfRange { subtree_index, subtree_count });
    }
    Ok(subtree_count + subtree_index)
}
