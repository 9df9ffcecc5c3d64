//! Moves a key's old trees from the state to the archive, so that the state does not grow with the
//! count of signatures. Only retries and leaves that a lease has returned still need such a tree.

use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Appended, DecodeError, decode, encode};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::LedgerState;
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{KeyIndex, TreeHashes};
use super::key::{Key, Tree};
use super::records::{BlobKind, Records};
use crate::storage::{ArchiveReader, MAX_BLOB_LEN, StorageError};

/// The most encoded bytes of a certificate's hash, or of a tree with one slice, and so per slice.
const MAX_ITEM_BYTES: usize = 40;

/// The archive offset of each block of trees, by its key and its last tree's index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TreeBlocks(RedBlackTreeMapSync<(KeyIndex, u32), u64>);

/// One record with the offsets of old trees.
#[derive(Clone, Copy, Debug)]
pub struct TreeBlock {
    pub offset: u64,
    pub last_tree_index: u32,
}

pub struct BlockContent {
    pub trees: Vec<(u32, Tree)>,
    pub hashes: TreeHashes,
}

/// Where a tree's offsets are.
#[derive(Clone, Debug)]
pub enum TreeLocation {
    State(Tree),
    Block { block: TreeBlock, tree_index: u32 },
}

impl TreeBlocks {
    /// Returns the block that would have `tree_index`, and the key's later ones.
    pub fn list_from(
        &self,
        key_index: KeyIndex,
        tree_index: u32,
    ) -> impl Iterator<Item = TreeBlock> {
        self.0.range((key_index, tree_index)..=(key_index, u32::MAX)).map(TreeBlock::from_entry)
    }

    /// Returns the key's last block that ends before `tree_index`.
    pub fn find_before(&self, key_index: KeyIndex, tree_index: u32) -> Option<TreeBlock> {
        self.0.range((key_index, 0)..(key_index, tree_index)).next_back().map(TreeBlock::from_entry)
    }

    pub fn find_last(&self, key_index: KeyIndex) -> Option<TreeBlock> {
        self.find_before(key_index, u32::MAX)
    }
}

impl TreeBlock {
    fn from_entry((&(_, last_tree_index), &offset): (&(KeyIndex, u32), &u64)) -> Self {
        Self { offset, last_tree_index }
    }

    pub fn read(self, archive: &ArchiveReader) -> Result<BlockContent, StorageError> {
        // Before the read, so that a concurrent repair cannot pass outdated bytes.
        archive.verify_placement(self.offset)?;
        let bytes = archive.read_blob_of_kind(self.offset, BlobKind::Trees as u8)?;
        let (trees, hashes) = decode_tree_block(&bytes).unwrap_or_default();
        if trees.last().is_none_or(|(index, _)| *index != self.last_tree_index) {
            return Err(archive.report_misplaced(self.offset));
        }
        Ok(BlockContent { trees, hashes })
    }
}

impl TreeLocation {
    /// Returns `None` if the block has no certified tree of that index.
    pub fn read_tree(&self, archive: &ArchiveReader) -> Result<Option<Tree>, StorageError> {
        let (block, tree_index) = match *self {
            Self::State(ref tree) => return Ok(Some(tree.clone())),
            Self::Block { block, tree_index } => (block, tree_index),
        };
        let tree = block.read(archive)?.trees.into_iter().find(|(index, _)| *index == tree_index);
        Ok(tree.map(|(_, tree)| tree).filter(|tree| tree.certificate_offset.is_some()))
    }

    /// Call it if the tree's records are not at its offsets. A block without an anchor may be another
    /// key's, so it is compared with a peer's copy.
    pub fn suspect_block(&self, archive: &ArchiveReader) {
        if let Self::Block { block, .. } = *self
            && archive.is_unanchored(block.offset)
        {
            archive.report_misplaced(block.offset);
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
        match self.tree_blocks.list_from(key_index, tree_index).next() {
            Some(block) => Some(TreeLocation::Block { block, tree_index }),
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
        let hashes = self.certificate_hashes.list_block_hashes(key_index, last_index);
        let item_count = slice_count + hashes.len();
        ensure(item_count < MAX_BLOB_LEN / MAX_ITEM_BYTES, CheckFailure::LeavesOverLimit)?;
        let offset = records.append_blob(BlobKind::Trees, &encode_tree_block(&trees, &hashes))?;
        let key = self.get_key_mut(key_index)?;
        trees.iter().for_each(|(index, _)| _ = key.trees.remove_mut(index));
        if let Some(previous) = self.tree_blocks.find_last(key_index) {
            self.certificate_hashes.remove_archived(key_index, previous.last_tree_index);
        }
        self.tree_blocks.0.insert_mut((key_index, last_index), offset);
        Ok(())
    }
}

/// A tree as a block of the archive, or a state below cluster version 5, stores it. It never changes.
#[derive(Serialize, Deserialize)]
pub(super) struct TreeLayout {
    slice_offsets: Arc<[u64]>,
    built_index: u64,
    certificate_offset: Option<u64>,
}

impl From<&Tree> for TreeLayout {
    fn from(tree: &Tree) -> Self {
        Self {
            slice_offsets: tree.slice_offsets.clone(),
            built_index: tree.built_index,
            certificate_offset: tree.certificate_offset,
        }
    }
}

impl From<TreeLayout> for Tree {
    fn from(layout: TreeLayout) -> Self {
        Self {
            slice_offsets: layout.slice_offsets,
            built_index: layout.built_index,
            certificate_offset: layout.certificate_offset,
        }
    }
}

/// Encodes an archive record of kind [`BlobKind::Trees`]. `hashes` follow the trees, and
/// are empty before cluster version 5.
fn encode_tree_block(trees: &[(u32, Tree)], hashes: &TreeHashes) -> Bytes {
    let trees = Vec::from_iter(trees.iter().map(|(index, tree)| (*index, TreeLayout::from(tree))));
    if hashes.is_empty() { encode(&trees) } else { encode(&(trees, hashes)) }
}

/// Reverses [`encode_tree_block`].
fn decode_tree_block(bytes: &[u8]) -> Result<(Vec<(u32, Tree)>, TreeHashes), DecodeError> {
    let (trees, Appended(hashes)): (Vec<(u32, TreeLayout)>, _) = decode(bytes)?;
    Ok((trees.into_iter().map(|(index, tree)| (index, tree.into())).collect(), hashes))
}
