//! The hash of every applied entry, against which marks are checked.

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_protocol::Mark;
use serde::{Deserialize, Serialize};

use super::records::{BlobKind, Records};
use crate::storage::{ArchiveRecord, StorageError};

/// Hashes that move to the archive together.
const BLOCK_HASH_COUNT: usize = 4096;

/// The part of an entry's hash that is kept. It covers the entry's position and all entries before.
type ShortHash = [u8; 8];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    last: Option<Mark>,
    /// Hashes of the latest entries, oldest first.
    recent_hashes: Vec<ShortHash>,
    /// The first index and the archive offset of each block of earlier hashes.
    blocks: Arc<Vec<(u64, u64)>>,
}

/// A pass over the archive's records that finds misplaced blocks of hashes.
#[derive(Clone, Debug, Default)]
pub struct BlockScan {
    first_hashes: BTreeSet<ShortHash>,
}

impl History {
    /// Returns a history that ends at `last`, and of which only the latest `hashes` are known.
    pub fn from_hashes(last: Option<Mark>, hashes: impl IntoIterator<Item = [u8; 16]>) -> Self {
        Self {
            last,
            recent_hashes: hashes.into_iter().map(shorten_hash).collect(),
            blocks: Arc::default(),
        }
    }

    /// Returns the mark of the last applied entry.
    pub fn get_mark(&self) -> Option<Mark> {
        self.last
    }

    pub fn get_next_index(&self) -> u64 {
        self.last.map_or(0, |mark| mark.position.index + 1)
    }

    /// Returns whether this history holds `mark`, or `None` if release 0.1.0 dropped that hash, or if
    /// no replica has its record.
    pub fn contains(
        &self,
        mark: &Mark,
        records: &Records<'_>,
    ) -> Result<Option<bool>, StorageError> {
        let (index, expected) = (mark.position.index, shorten_hash(mark.hash));
        if let Some(offset) = index.checked_sub(self.get_first_recent_index()) {
            return Ok(Some(self.recent_hashes.get(offset as usize) == Some(&expected)));
        }
        let block_count = self.blocks.partition_point(|(first_index, _)| *first_index <= index);
        let Some((first_index, offset)) = self.blocks[..block_count].last() else {
            return Ok(None);
        };
        let position = (index - first_index) as usize * expected.len();
        match records.read_blob(BlobKind::EntryHashes, *offset) {
            // Damage cannot produce the hash, so a match needs no checksum. A mismatch proves nothing.
            Err(StorageError::DamagedRecord { .. })
                if records.has_unverified_blob_bytes(*offset, position, &expected) =>
            {
                Ok(Some(true))
            }
            Err(StorageError::DamagedRecord { .. }) if records.is_lost(*offset) => {
                tracing::warn!(offset, position = %mark.position, "cannot check a mark: no replica has its hash");
                Ok(None)
            }
            Ok(block) if block.get(position..).is_some_and(|it| it.starts_with(&expected)) => {
                Ok(Some(true))
            }
            block => self.verify_block(*offset, &block?, records).map(|it| it.then_some(false)),
        }
    }

    /// Adds the record at `offset` to `scan`, if a block of earlier hashes belongs there.
    pub fn extend_block_scan(&self, scan: &mut BlockScan, offset: u64, record: &ArchiveRecord<'_>) {
        if let ArchiveRecord::Blob { kind, bytes } = record
            && *kind == BlobKind::EntryHashes as u8
            && self.blocks.binary_search_by_key(&offset, |(_, offset)| *offset).is_ok()
        {
            scan.first_hashes.extend(bytes.first_chunk::<{ size_of::<ShortHash>() }>());
        }
    }

    /// Fails unless `scan`, which covers the records below `end`, has found another block at each offset.
    /// No two entries have one hash, so a repeated block has overwritten another.
    pub fn verify_block_scan(&self, scan: &BlockScan, end: u64) -> Result<(), String> {
        let expected_count = self.blocks.partition_point(|(_, offset)| *offset < end);
        match scan.first_hashes.len() {
            count if count == expected_count => Ok(()),
            count => Err(format!(
                "the archive has {count} distinct blocks of entry hashes below offset {end}, \
                 expected {expected_count}"
            )),
        }
    }

    /// Fails with `DamagedRecord` if `block`, which was read at `offset`, may be misplaced. Returns false
    /// if no repair can change that, so that a mismatch with `block` proves nothing.
    fn verify_block(
        &self,
        offset: u64,
        block: &[u8],
        records: &Records<'_>,
    ) -> Result<bool, StorageError> {
        let Records::Archive(archive) = records else { return Ok(true) };
        let reader = archive.create_reader();
        if reader.is_unanchored(offset) {
            reader.verify_placement(offset)?;
            // The span's checksum can be missing, or later than the misplaced write.
            let prefix = &block[..block.len().min(2 * size_of::<ShortHash>())];
            for &(_, other_offset) in self.blocks.iter() {
                if other_offset != offset
                    && reader.has_unverified_blob_bytes(other_offset, 0, prefix)
                {
                    // An operator has accepted the repeated block, or release 0.5.0 has verified it.
                    if reader.is_prefix_verified() {
                        tracing::warn!(
                            offset,
                            other_offset,
                            "cannot check a mark: two blocks of hashes are equal"
                        );
                        return Ok(false);
                    }
                    reader.report_misplaced(other_offset);
                    return Err(reader.report_misplaced(offset));
                }
            }
        }
        // A repair may have replaced it since the first read.
        match records.read_blob(BlobKind::EntryHashes, offset)? == block {
            true => Ok(true),
            false => Err(reader.report_misplaced(offset)),
        }
    }

    pub(super) fn append_mark(
        &mut self,
        mark: Mark,
        records: &mut Records<'_>,
    ) -> Result<(), StorageError> {
        assert_eq!(mark.position.index, self.get_next_index(), "entries must be applied in order");
        if self.recent_hashes.len() >= BLOCK_HASH_COUNT {
            let offset =
                records.append_blob(BlobKind::EntryHashes, self.recent_hashes.as_flattened())?;
            let first_index = self.get_first_recent_index();
            Arc::make_mut(&mut self.blocks).push((first_index, offset));
            self.recent_hashes.clear();
        }
        self.recent_hashes.push(shorten_hash(mark.hash));
        self.last = Some(mark);
        Ok(())
    }

    fn get_first_recent_index(&self) -> u64 {
        self.get_next_index() - self.recent_hashes.len() as u64
    }
}

fn shorten_hash(hash: [u8; 16]) -> ShortHash {
    *hash.first_chunk().expect("a short hash is a prefix")
}
