//! The public upper part of a tree.

use alloc::vec::Vec;
use core::ops::Range;

use crate::merkle::{MerkleTree, check_node_count};
use crate::{Backend, Checkpoints, Subtree, TreeError, TreeParams, TreeSecret};

/// The roots of all subtrees of one tree, and the nodes above them. It holds no secret.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct TreeSummary {
    pub(crate) tree: MerkleTree,
}

impl TreeSummary {
    /// Computes every leaf of the tree on the calling thread.
    pub fn build(secret: &TreeSecret) -> Self {
        let roots = secret.compute_subtree_roots(0..secret.params().subtree_count());
        Self::from_roots(secret.params(), secret.identifier(), &roots)
    }

    /// Computes every leaf of the tree on the current rayon pool.
    #[cfg(feature = "std")]
    pub fn build_parallel(secret: &TreeSecret) -> Self {
        use rayon::prelude::*;

        let roots: Vec<u8> = (0..secret.params().subtree_count())
            .into_par_iter()
            .flat_map_iter(|index| secret.compute_subtree_roots(index..index + 1))
            .collect();
        Self::from_roots(secret.params(), secret.identifier(), &roots)
    }

    /// Restores a summary from the bytes of [`Self::nodes`].
    pub fn from_nodes(
        params: TreeParams,
        identifier: [u8; 16],
        nodes: &[u8],
    ) -> Result<Self, TreeError> {
        check_node_count(params, nodes, params.subtree_count())?;
        Ok(Self::from_roots(params, identifier, nodes))
    }

    /// Returns the parameter set.
    pub fn params(&self) -> TreeParams {
        self.tree.params
    }

    /// Returns the tree identifier (`I`).
    pub fn identifier(&self) -> [u8; 16] {
        self.tree.identifier
    }

    /// Returns the concatenated subtree roots.
    pub fn nodes(&self) -> &[u8] {
        self.tree.get_bottom_level()
    }

    /// Returns the bare LMS public key.
    pub fn public_key(&self) -> Vec<u8> {
        let lms_type = self.params().lms_type().to_be_bytes();
        let ots_type = self.params().ots_type().to_be_bytes();
        [&lms_type[..], &ots_type, &self.identifier(), self.tree.get_root()].concat()
    }

    /// Returns whether `subtree` belongs to this tree and has the recorded root.
    pub fn matches(&self, subtree: &Subtree) -> bool {
        subtree.tree.is_part_of(self.params(), self.identifier())
            && self.tree.get_bottom_node(subtree.index()) == subtree.root()
    }

    /// Returns the heap memory in use, in bytes.
    pub fn memory_len(&self) -> usize {
        self.tree.memory_len()
    }

    fn from_roots(params: TreeParams, identifier: [u8; 16], roots: &[u8]) -> Self {
        Self { tree: MerkleTree::build(Backend::detect(), params, identifier, 1, roots) }
    }
}

impl TreeSecret {
    /// Returns the concatenated roots of `subtrees`: a slice of [`TreeSummary::nodes`].
    ///
    /// # Panics
    /// If `subtrees` ends above `params().subtree_count()`.
    pub fn compute_subtree_roots(&self, subtrees: Range<u32>) -> Vec<u8> {
        Backend::detect().compute_subtree_roots(self, subtrees)
    }

    /// Returns the concatenated hashes of all leaves, computed on the calling thread.
    pub fn compute_leaf_hashes(&self) -> Vec<u8> {
        (0..self.params().subtree_count())
            .flat_map(|index| self.compute_subtree_leaves(index))
            .collect()
    }

    /// Like [`Self::compute_leaf_hashes`], on the current rayon pool.
    #[cfg(feature = "std")]
    pub fn compute_leaf_hashes_parallel(&self) -> Vec<u8> {
        use rayon::prelude::*;

        let indices = (0..self.params().subtree_count()).into_par_iter();
        indices.flat_map_iter(|index| self.compute_subtree_leaves(index)).collect()
    }

    fn compute_subtree_leaves(&self, subtree_index: u32) -> Vec<u8> {
        Subtree::compute(self, subtree_index, Checkpoints::None).leaf_hashes().to_vec()
    }
}

impl Backend {
    /// [`TreeSecret::compute_subtree_roots`] on this back end.
    pub fn compute_subtree_roots(self, secret: &TreeSecret, subtrees: Range<u32>) -> Vec<u8> {
        let mut roots = Vec::new();
        for index in subtrees {
            roots.extend_from_slice(self.compute_subtree(secret, index, Checkpoints::None).root());
        }
        roots
    }
}
