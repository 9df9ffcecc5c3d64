//! Where the leaf hashes of each slice are (journal/leaf-hashes.md).
//!
//! From cluster version 5 on, only a key's first tree has them in the archive. The others are in local
//! files until their tree is spent or their key retired, and the seed gives them afterwards. A faulty builder's
//! hashes differ from the seed's, yet can be in valid signatures. So a slice is *unchecked* until the leader
//! has computed it again, and has then either released its hashes or put them into the archive.

use std::ops::Range;

use leafsign_protocol::TreeId;
use leafsign_protocol::signer::has_stored_leaves;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::LedgerState;
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{KeyIndex, SliceId};
use super::records::{BlobKind, Records};
use super::slice::TreeSlice;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeafHashes {
    /// One bit per slice, since a tree with stored leaves has at most 8. No value is 0.
    unchecked: RedBlackTreeMapSync<(KeyIndex, u32), u8>,
    /// The archive offset of the copy of each faulty slice.
    archived: RedBlackTreeMapSync<SliceId, u64>,
}

/// Where one slice's leaf hashes are.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LeafLocation {
    /// They follow the slice's roots in the archive.
    Inline,
    /// They follow a copy of its roots at this offset.
    Archived(u64),
    /// In the files of the replicas that have applied the slice, or fetched it.
    Unchecked,
    /// The seed gives each hash that a valid signature can have. A file may still hold them.
    Released,
}

/// The [`LeafLocation`] of each slice of one tree.
#[derive(Clone, Debug)]
pub struct LeafLocations {
    /// The slices below this archive offset are inline.
    inline_end: u64,
    unchecked_mask: u8,
    archived: Vec<(u32, u64)>,
}

impl LeafLocations {
    pub const INLINE: Self = Self { inline_end: u64::MAX, unchecked_mask: 0, archived: Vec::new() };

    /// A slice whose offset is lost counts as inline, unless the state knows better.
    pub fn locate_slice(&self, slice_index: u32, slice_offset: Option<u64>) -> LeafLocation {
        match self.archived.iter().find(|(index, _)| *index == slice_index) {
            Some((_, offset)) => LeafLocation::Archived(*offset),
            None if has_bit(self.unchecked_mask, slice_index) => LeafLocation::Unchecked,
            None if slice_offset < Some(self.inline_end) => LeafLocation::Inline,
            None => LeafLocation::Released,
        }
    }
}

impl LeafHashes {
    pub fn is_unchecked(&self, SliceId { key_index, tree_index, slice_index }: SliceId) -> bool {
        has_bit(self.get_mask(key_index, tree_index), slice_index)
    }

    /// Returns the first tree from `start` on that has unchecked slices, with those.
    pub fn find_unchecked(&self, start: (KeyIndex, u32)) -> Option<Vec<SliceId>> {
        let (&(key_index, tree_index), &mask) = self.unchecked.range(start..).next()?;
        let indexes = (0..u8::BITS).filter(|index| has_bit(mask, *index));
        Some(indexes.map(|slice_index| SliceId { key_index, tree_index, slice_index }).collect())
    }

    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    pub(super) fn release_slice(&mut self, slice: SliceId) -> Result<(), CheckFailure> {
        ensure(self.is_unchecked(slice), CheckFailure::UnknownSubject)?;
        let tree = (slice.key_index, slice.tree_index);
        match self.get_mask(tree.0, tree.1) & !(1 << slice.slice_index) {
            0 => _ = self.unchecked.remove_mut(&tree),
            mask => self.unchecked.insert_mut(tree, mask),
        }
        Ok(())
    }

    fn get_mask(&self, key_index: KeyIndex, tree_index: u32) -> u8 {
        self.unchecked.get(&(key_index, tree_index)).copied().unwrap_or(0)
    }
}

impl LedgerState {
    pub fn locate_leaf_hashes(&self, key_index: KeyIndex, tree_index: u32) -> LeafLocations {
        if self.has_inline_leaves(key_index, tree_index) {
            return LeafLocations::INLINE;
        }
        let [first, last] =
            [0, u32::MAX].map(|slice_index| SliceId { key_index, tree_index, slice_index });
        let archived = self.leaf_hashes.archived.range(first..=last);
        LeafLocations {
            inline_end: self.header.version_4_archive_len,
            unchecked_mask: self.leaf_hashes.get_mask(key_index, tree_index),
            archived: archived.map(|(slice, offset)| (slice.slice_index, *offset)).collect(),
        }
    }

    /// Returns whether no replica needs the file of this tree any more.
    pub fn is_tree_released(&self, TreeId { key_id, tree_index }: TreeId) -> bool {
        // The file can be of an entry that this state has not applied yet.
        let Some(&key_index) = self.key_ids.get(&key_id) else { return false };
        let (key, mask) =
            (self.get_key(key_index), self.leaf_hashes.get_mask(key_index, tree_index));
        mask == 0 && !key.has_unspent_leaf(tree_index)
    }

    /// Returns the unchecked slices whose hashes can be in a signature.
    pub fn list_leased_unchecked_slices(&self) -> std::collections::BTreeSet<SliceId> {
        let trees = self.leaf_hashes.unchecked.keys();
        let slices = trees.filter_map(|tree| self.leaf_hashes.find_unchecked(*tree)).flatten();
        let is_leased = |slice: &SliceId| {
            self.get_slice_leaves(*slice).start < self.get_key(slice.key_index).leaves.frontier
        };
        slices.filter(is_leased).collect()
    }

    pub fn get_slice_leaves(&self, slice: SliceId) -> Range<u64> {
        let key = self.get_key(slice.key_index);
        let len = key.get_tree_len() / u64::from(key.get_layout().get_slice_count());
        let start =
            key.get_tree_leaves(slice.tree_index).start + u64::from(slice.slice_index) * len;
        start..start + len
    }

    /// Returns whether the key of `slice` was retired before any of the slice's leaves was leased. No
    /// signature then depends on its hashes.
    pub fn is_slice_unusable(&self, slice: SliceId) -> bool {
        let key = self.get_key(slice.key_index);
        key.is_retired() && self.get_slice_leaves(slice).start >= key.leaves.frontier
    }

    pub(super) fn store_slice(
        &mut self,
        SliceId { key_index, tree_index, slice_index }: SliceId,
        slice: &TreeSlice,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let key = self.get_key_mut(key_index)?;
        ensure(key.needs_slice(tree_index, slice_index), CheckFailure::DuplicateSubject)?;
        let (layout, tree_id) = (key.get_layout(), TreeId { key_id: key.identity.id, tree_index });
        let offset = if self.has_inline_leaves(key_index, tree_index) {
            layout.append_slice(slice, records)?
        } else {
            let offset = records.append_blob(BlobKind::Summary, &slice.subtree_roots)?;
            if let Records::Archive(archive) = records {
                let address = layout.get_address(tree_id, slice_index, offset);
                archive.get_leaf_files().write_slice(&address, &slice.leaf_hashes)?;
            }
            let mask = self.leaf_hashes.get_mask(key_index, tree_index) | 1 << slice_index;
            self.leaf_hashes.unchecked.insert_mut((key_index, tree_index), mask);
            offset
        };
        let entry_index = self.header.clock.index;
        self.get_key_mut(key_index)?.store_slice(tree_index, slice_index, offset, entry_index);
        Ok(())
    }

    pub(super) fn archive_leaf_hashes(
        &mut self,
        slice_id: SliceId,
        slice: &TreeSlice,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        self.leaf_hashes.release_slice(slice_id)?;
        let offset = self.get_key(slice_id.key_index).get_layout().append_slice(slice, records)?;
        self.leaf_hashes.archived.insert_mut(slice_id, offset);
        Ok(())
    }

    /// Returns whether the tree's next slice goes to the archive whole. A key's upload has its first tree.
    fn has_inline_leaves(&self, key_index: KeyIndex, tree_index: u32) -> bool {
        !self.header.has_version_5()
            || tree_index == 0
            || !has_stored_leaves(self.get_key(key_index).identity.params.bottom())
    }
}

fn has_bit(mask: u8, index: u32) -> bool {
    mask.checked_shr(index).is_some_and(|bits| bits & 1 == 1)
}
