//! Moves a key's old trees from the state to the archive, so that the state does not grow with the
//! count of signatures. Only retries and leaves that a lease has returned still need such a tree.

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::LedgerState;
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::KeyIndex;
use super::key::{Key, Tree};
use super::records::{BlobKind, Records};
use crate::migration::layouts::{decode_tree_block, encode_tree_block};
use crate::storage::{ArchiveReader, MAX_BLOB_LEN, StorageError};

/// The most encoded bytes of a tree with one slice, and so per slice.
const MAX_SLICE_BYTES: usize = 40;

/// The archive offset of each block of trees, by its key and its last tree's index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TreeBlocks(RedBlackTreeMapSync<(KeyIndex, u32), u64>);

/// Where a tree's offsets are.
#[derive(Clone, Debug)]
pub enum TreeLocation {
    State(Tree),
    Block { offset: u64, tree_index: u32, last_tree_index: u32 },
}

impl TreeLocation {
    /// Returns `None` if the block has no certified tree of that index.
    pub fn read_tree(&self, archive: &ArchiveReader) -> Result<Option<Tree>, StorageError> {
        let tree_index = match *self {
            Self::State(ref tree) => return Ok(Some(tree.clone())),
            Self::Block { tree_index, .. } => tree_index,
        };
        let tree = self.read_trees(archive)?.into_iter().find(|(index, _)| *index == tree_index);
        Ok(tree.map(|(_, tree)| tree).filter(|tree| tree.certificate_offset.is_some()))
    }

    /// Returns every tree of the block with its index, and none for a tree of the state.
    pub fn read_trees(&self, archive: &ArchiveReader) -> Result<Vec<(u32, Tree)>, StorageError> {
        let Self::Block { offset, last_tree_index, .. } = *self else { return Ok(Vec::new()) };
        // Before the read, so that a concurrent repair cannot pass outdated bytes.
        archive.verify_placement(offset)?;
        let bytes = archive.read_blob_of_kind(offset, BlobKind::Trees as u8)?;
        let trees = decode_tree_block(&bytes).unwrap_or_default();
        if trees.last().is_none_or(|(index, _)| *index != last_tree_index) {
            return Err(archive.report_misplaced(offset));
        }
        Ok(trees)
    }

    /// Call it if the tree's records are not at its offsets. A block without an anchor may be another
    /// key's, so it is compared with a peer's copy.
    pub fn suspect_block(&self, archive: &ArchiveReader) {
        if let Self::Block { offset, .. } = *self
            && archive.is_unanchored(offset)
        {
            archive.report_misplaced(offset);
        }
    }
}

impl Key {
    /// Returns the trees that no decision reads or changes any more, oldest first.
    pub fn list_finished_trees(&self) -> impl Iterator<Item = (&u32, &Tree)> {
        let end = self.first_uncertified.min(self.leaves.frontier / self.get_tree_len());
        let has_lower_trees = self.identity.params.lower().is_some();
        self.trees.range(..if has_lower_trees { end as u32 } else { 0 })
    }
}

impl LedgerState {
    /// Returns `None` if the state shows that the tree cannot sign.
    pub fn locate_certified_tree(
        &self,
        key_index: KeyIndex,
        tree_index: u32,
    ) -> Option<TreeLocation> {
        let mut blocks = self.tree_blocks.0.range((key_index, tree_index)..=(key_index, u32::MAX));
        match blocks.next() {
            Some((&(_, last_tree_index), &offset)) => {
                Some(TreeLocation::Block { offset, tree_index, last_tree_index })
            }
            None => self
                .get_key(key_index)
                .find_certified_tree(tree_index)
                .cloned()
                .map(TreeLocation::State),
        }
    }

    pub(super) fn archive_trees(
        &mut self,
        key_index: KeyIndex,
        tree_count: usize,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let key = self.get_key_mut(key_index)?;
        let trees = key.list_finished_trees().take(tree_count);
        let trees = Vec::from_iter(trees.map(|(index, tree)| (*index, tree.clone())));
        let slice_count = trees.len() * key.get_layout().get_slice_count() as usize;
        let &(last_index, _) = trees.last().ok_or(CheckFailure::UnknownSubject)?;
        ensure(slice_count < MAX_BLOB_LEN / MAX_SLICE_BYTES, CheckFailure::LeavesOverLimit)?;
        let offset = records.append_blob(BlobKind::Trees, &encode_tree_block(&trees))?;
        trees.iter().for_each(|(index, _)| _ = key.trees.remove_mut(index));
        self.tree_blocks.0.insert_mut((key_index, last_index), offset);
        Ok(())
    }
}
