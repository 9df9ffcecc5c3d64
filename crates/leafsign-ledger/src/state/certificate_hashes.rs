//! The SHA-256 of each lower tree's certificate, which proves what its top leaf has signed (I5).
//!
//! Certificates are deterministic. So a replica can compute a lost one again, and release it only if it
//! has this hash. Every replica derives the hash from the logged certificate.
//!
//! The state keeps a hash until the block after its tree's is archived. Each block has the hashes of
//! its own trees and of the previous block's, so one lost block loses no hash.
//!
//! The trees from before cluster version 5 get their hashes from [`HashedTrees`].

use std::ops::Range;

use leafsign_protocol::{decode, encode};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::LedgerState;
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{CertificateHash, HashedTrees, KeyIndex, TreeHashes};
use super::ranges::RangeQueue;
use super::records::{BlobKind, Records};
use super::tree_blocks::TreeBlock;
use crate::storage::{ArchiveReader, StorageError};

/// The most hashes in one [`HashedTrees`].
pub const MAX_SUPPLIED_HASH_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CertificateHashes {
    /// Of the trees in the state, and in each key's latest block.
    recent: RedBlackTreeMapSync<(KeyIndex, u32), CertificateHash>,
    /// The indexes of the trees that may have a certificate from before cluster version 5, but no hash.
    missing: RedBlackTreeMapSync<KeyIndex, RangeQueue>,
    /// The archive offset of the supplied hashes of archived trees, by key and first tree index.
    supplied_offsets: RedBlackTreeMapSync<(KeyIndex, u32), u64>,
}

/// The copies of one certificate's hash.
#[derive(Clone, Debug, Default)]
pub struct HashLocation {
    tree_index: u32,
    hash: Option<CertificateHash>,
    blocks: Vec<TreeBlock>,
    supplied_offset: Option<u64>,
}

impl HashLocation {
    /// Returns `None` if no intact record has the hash.
    pub fn read_hash(
        &self,
        archive: &ArchiveReader,
    ) -> Result<Option<CertificateHash>, StorageError> {
        if self.hash.is_some() {
            return Ok(self.hash);
        }
        let block_hashes = self.blocks.iter().map(|block| Ok(block.read(archive)?.hashes));
        let supplied_hashes = self.supplied_offset.into_iter().map(|offset| {
            let bytes = archive.read_blob_of_kind(offset, BlobKind::CertificateHashes as u8)?;
            decode::<TreeHashes>(&bytes).map_err(|_| archive.report_misplaced(offset))
        });
        for result in block_hashes.chain(supplied_hashes) {
            let hashes = match result {
                Err(StorageError::DamagedRecord { .. }) => continue,
                result => result?,
            };
            if let Some((_, hash)) = hashes.iter().find(|(index, _)| *index == self.tree_index) {
                return Ok(Some(*hash));
            }
        }
        Ok(None)
    }
}

impl CertificateHashes {
    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Returns the first trees at or after `start` that lack their hashes.
    pub fn find_missing(&self, start: (KeyIndex, u32)) -> Option<(KeyIndex, Range<u32>)> {
        let mut ranges = self.missing.range(start.0..).flat_map(|(key_index, ranges)| {
            let min_index = if *key_index == start.0 { start.1 } else { 0 };
            ranges.iter().map(move |it| (*key_index, min_index.max(it.start as u32)..it.end as u32))
        });
        ranges.find(|(_, range)| !range.is_empty())
    }

    pub fn can_supply(
        &self,
        HashedTrees { key_index, tree_indexes, hashes }: &HashedTrees,
    ) -> bool {
        let is_missing = |range: &Range<u64>| {
            range.start <= tree_indexes.start.into() && u64::from(tree_indexes.end) <= range.end
        };
        !tree_indexes.is_empty()
            && self.missing.get(key_index).is_some_and(|ranges| ranges.iter().any(is_missing))
            && hashes.len() <= MAX_SUPPLIED_HASH_COUNT
            && hashes.iter().all(|(index, _)| tree_indexes.contains(index))
    }

    pub(super) fn record_certificate(
        &mut self,
        key_index: KeyIndex,
        tree_index: u32,
        certificate: &[u8],
    ) {
        self.recent
            .insert_mut((key_index, tree_index), CertificateHash::from_certificate(certificate));
    }

    /// Returns the hashes for the block that ends with `last_index`.
    pub(super) fn list_block_hashes(&self, key_index: KeyIndex, last_index: u32) -> TreeHashes {
        let hashes = self.recent.range((key_index, 0)..=(key_index, last_index));
        hashes.map(|((_, index), hash)| (*index, *hash)).collect()
    }

    /// Call it once two blocks have the hashes up to `last_index`.
    pub(super) fn remove_archived(&mut self, key_index: KeyIndex, last_index: u32) {
        for (index, _) in self.list_block_hashes(key_index, last_index) {
            self.recent.remove_mut(&(key_index, index));
        }
    }
}

impl LedgerState {
    pub fn locate_certificate_hash(&self, key_index: KeyIndex, tree_index: u32) -> HashLocation {
        let CertificateHashes { recent, supplied_offsets, .. } = &self.certificate_hashes;
        let supplied = supplied_offsets.range((key_index, 0)..=(key_index, tree_index)).next_back();
        HashLocation {
            tree_index,
            hash: recent.get(&(key_index, tree_index)).copied(),
            blocks: self.tree_blocks.list_from(key_index, tree_index).take(2).collect(),
            supplied_offset: supplied.map(|(_, offset)| *offset),
        }
    }

    /// Call it when the cluster version reaches 5.
    pub(super) fn record_unhashed_trees(&mut self) {
        let mut missing = RedBlackTreeMapSync::default();
        for (key_index, key) in self.list_keys() {
            let mut trees = key.trees.iter().rev();
            let last_index = (trees.find(|(_, tree)| tree.certificate_offset.is_some()))
                .map(|(index, _)| *index)
                .or_else(|| Some(self.tree_blocks.find_last(key_index)?.last_tree_index));
            if let Some(last_index) = last_index {
                let mut ranges = RangeQueue::default();
                ranges.push_range(0..u64::from(last_index) + 1);
                missing.insert_mut(key_index, ranges);
            }
        }
        self.certificate_hashes.missing = missing;
    }

    pub(super) fn supply_certificate_hashes(
        &mut self,
        trees: HashedTrees,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        ensure(self.certificate_hashes.can_supply(&trees), CheckFailure::DuplicateSubject)?;
        let HashedTrees { key_index, tree_indexes, hashes } = trees;
        let key = &self.keys[key_index.0 as usize];
        let (recent_hashes, archived_hashes): (TreeHashes, TreeHashes) =
            hashes.into_iter().partition(|(index, _)| key.trees.contains_key(index));
        let CertificateHashes { recent, missing, supplied_offsets } = &mut self.certificate_hashes;
        if !archived_hashes.is_empty() {
            let offset =
                records.append_blob(BlobKind::CertificateHashes, &encode(&archived_hashes))?;
            supplied_offsets.insert_mut((key_index, tree_indexes.start), offset);
        }
        for (index, hash) in recent_hashes {
            if key.find_certified_tree(index).is_some() && !recent.contains_key(&(key_index, index))
            {
                recent.insert_mut((key_index, index), hash);
            }
        }
        let ranges = missing.get_mut(&key_index).expect("`can_supply` has found the key");
        ranges.remove_range(&(tree_indexes.start.into()..tree_indexes.end.into()));
        if ranges.get_leaf_count() == 0 {
            missing.remove_mut(&key_index);
        }
        Ok(())
    }
}
