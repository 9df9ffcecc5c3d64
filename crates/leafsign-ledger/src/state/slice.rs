//! A slice of a signing tree: the unit in which trees are built, committed and stored.
//!
//! In the archive a slice is one blob of subtree roots, then one blob of leaf hashes per subtree,
//! unless those are in a local file (`leaf_hashes.rs`).
//! The summary of a tree is the concatenation of its slices' roots.

use std::ops::Range;

use bytes::Bytes;
use leafsign_lms::{Subtree, TreeParams};
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::has_stored_leaves;
use serde::{Deserialize, Serialize};

use super::records::{BlobKind, Records};
use crate::storage::{ArchiveReader, SliceAddress, StorageError};

/// Leaves in one slice, as a power of two: about half a second of one core for W8.
const SLICE_HEIGHT: u8 = 12;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TreeSlice {
    pub subtree_roots: Bytes,
    /// Empty unless the tree `has_stored_leaves`.
    pub leaf_hashes: Bytes,
}

/// The sizes of the slices of trees with these parameters.
#[derive(Clone, Copy, Debug)]
pub struct SliceLayout(pub TreeParams);

impl SliceLayout {
    pub fn get_slice_count(self) -> u32 {
        1 << self.0.height().saturating_sub(SLICE_HEIGHT)
    }

    pub fn get_subtrees_per_slice(self) -> u32 {
        self.0.subtree_count() / self.get_slice_count()
    }

    pub fn locate_subtrees(self, slice_index: u32) -> Range<u32> {
        let subtree_count = self.get_subtrees_per_slice();
        slice_index * subtree_count..(slice_index + 1) * subtree_count
    }

    /// Returns the length of a builder's result for one slice.
    pub fn get_nodes_len(self) -> usize {
        match has_stored_leaves(self.0) {
            true => self.get_subtrees_per_slice() as usize * self.get_subtree_leaves_len(),
            false => self.get_roots_len(),
        }
    }

    /// Completes a builder's result, which has `get_nodes_len` bytes. The roots derive from the
    /// leaf hashes, so the two agree even if the builder computed a wrong leaf.
    pub fn create_slice(self, identifier: [u8; 16], slice_index: u32, nodes: Bytes) -> TreeSlice {
        if !has_stored_leaves(self.0) {
            return TreeSlice { subtree_roots: nodes, leaf_hashes: Bytes::new() };
        }
        let mut roots = Vec::with_capacity(self.get_roots_len());
        let first_subtree = slice_index * self.get_subtrees_per_slice();
        for (index, hashes) in (first_subtree..).zip(nodes.chunks(self.get_subtree_leaves_len())) {
            let subtree = Subtree::from_leaf_hashes(self.0, identifier, index, hashes);
            roots.extend_from_slice(subtree.expect("nodes has the length of a slice").root());
        }
        TreeSlice { subtree_roots: roots.into(), leaf_hashes: nodes }
    }

    /// Returns the offset of the slice's first blob.
    pub(crate) fn append_slice(
        self,
        slice: &TreeSlice,
        records: &mut Records<'_>,
    ) -> Result<u64, StorageError> {
        let offset = records.append_blob(BlobKind::Summary, &slice.subtree_roots)?;
        for hashes in slice.leaf_hashes.chunks(self.get_subtree_leaves_len()) {
            records.append_blob(BlobKind::Leaves, hashes)?;
        }
        Ok(offset)
    }

    /// Returns where a local file has the leaf hashes of the slice whose roots are at `slice_offset`.
    pub fn get_address(self, tree_id: TreeId, slice_index: u32, slice_offset: u64) -> SliceAddress {
        let (subtrees, subtree_len) =
            (self.locate_subtrees(slice_index), self.get_subtree_leaves_len());
        SliceAddress { tree_id, slice_offset, subtrees, subtree_len }
    }

    /// Returns the leaf hashes of `subtrees`, up to the end of the first one's slice, which is at
    /// `slice_offset`. The tree must have stored leaves.
    pub fn read_leaf_hashes(
        self,
        archive: &ArchiveReader,
        slice_offset: u64,
        subtrees: Range<u32>,
    ) -> Result<Vec<u8>, StorageError> {
        let slice_len = self.get_subtrees_per_slice();
        let start = subtrees.start % slice_len;
        let indices = start..start + (subtrees.len() as u32).min(slice_len - start);
        archive.read_blob_run(
            (slice_offset, self.get_roots_len()),
            self.get_subtree_leaves_len(),
            indices,
        )
    }

    /// Returns the offset of the leaf hashes of `subtree_index`, if their record has no anchor.
    pub fn find_unanchored_leaves(
        self,
        archive: &ArchiveReader,
        slice_offset: u64,
        subtree_index: u32,
    ) -> Option<u64> {
        let index = subtree_index % self.get_subtrees_per_slice();
        archive.find_unanchored_blob(
            (slice_offset, self.get_roots_len()),
            self.get_subtree_leaves_len(),
            index,
        )
    }

    fn get_roots_len(self) -> usize {
        self.get_subtrees_per_slice() as usize * self.0.hash().output_len()
    }

    pub fn get_subtree_leaves_len(self) -> usize {
        self.0.subtree_leaf_count() as usize * self.0.hash().output_len()
    }
}
