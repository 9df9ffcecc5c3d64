//! The *unanchored prefix*: the records from before cluster version 4, each of which is valid at any
//! offset (journal/archive-verification.md).
//!
//! The ledger verifies the prefix once, and then installs a hash per block. From then on, a block
//! that lacks its hash reads like a bad sector, and a repair writes only blocks that have theirs.
//! If no peer has the block, `record_proofs` identifies its intact records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::block_hashes::{BlockHash, BlockHashes, BlockLayout, FILE_NAME, InstalledHashes};
use super::checksums::Checksums;
use super::index::Catalog;
use super::record::MAX_COPY_LEN;
use super::record_proofs::RecordProofs;
use super::segments::Segments;
use super::{Archive, ArchiveReader};
use crate::error::ensure_argument;
use crate::{Result, StorageError, read_document, write_document};

const FORMAT_VERSION: u32 = 1;
/// Starts the name of a block that a repair has replaced with one of an accepted prefix.
const REPLACED_BLOCK_PREFIX: &str = "replaced-block-";

#[derive(Serialize, Deserialize)]
struct HashesFile {
    prefix_len: u64,
    hashes: Bytes,
    is_accepted: bool,
    is_index_verified: bool,
    /// See [`RecordProofs`].
    record_hashes: BTreeSet<BlockHash>,
}

impl Archive {
    /// Returns whether lookups and searches in the prefix are exact.
    pub fn is_prefix_verified(&self) -> bool {
        self.reader.is_prefix_verified()
    }

    /// Compares every later read of the prefix with `hashes`. It writes no file.
    pub fn install_hashes(&mut self, hashes: BlockHashes, is_accepted: bool) -> Result<()> {
        let (prefix_len, catalog) = (hashes.get_layout().get_prefix_len(), &self.reader.catalog);
        let flushed_len = catalog.segments.get_flushed_len();
        ensure_argument!(
            prefix_len <= flushed_len,
            "prefix_len {prefix_len} exceeds {flushed_len}"
        );
        let previous = self.reader.get_installed_hashes();
        // A placeholder can cover blocks that lacked only their previous hashes.
        let is_replaced = previous.as_ref().is_some_and(|it| it.hashes != hashes);
        let is_index_verified =
            previous.is_some_and(|it| it.hashes == hashes && it.is_index_verified);
        let installed = InstalledHashes { hashes, is_accepted, is_index_verified };
        catalog.segments.set_installed_hashes(Some(installed));
        catalog.checksums.remove_prefix(prefix_len)?;
        if is_replaced {
            catalog.segments.remove_overlays(0..prefix_len);
            catalog.record_repair();
        }
        Ok(())
    }
}

impl ArchiveReader {
    /// See [`Archive::is_prefix_verified`].
    pub fn is_prefix_verified(&self) -> bool {
        self.catalog.segments.is_index_verified()
    }

    pub fn get_installed_hashes(&self) -> Option<InstalledHashes> {
        self.catalog.segments.get_installed_hashes()
    }

    pub fn get_block_layout(&self, prefix_len: u64) -> BlockLayout {
        BlockLayout::new(prefix_len, self.catalog.segments.segment_len)
    }

    /// Makes the next opening of the archive install the present hashes. No truncation may run.
    pub fn save_installed_hashes(&self) -> Result<()> {
        let Some(RecordProofs { installed, mut record_hashes, .. }) = self.load_record_proofs()?
        else {
            return Ok(());
        };
        let InstalledHashes { hashes, is_accepted, is_index_verified } = installed;
        let (prefix_len, hashes) =
            (hashes.get_layout().get_prefix_len(), hashes.as_bytes().clone());
        if is_index_verified {
            record_hashes.extend(self.hash_last_records(prefix_len)?);
        }
        let file = HashesFile { prefix_len, hashes, is_accepted, is_index_verified, record_hashes };
        let file_system = &*self.catalog.segments.file_system;
        write_document(file_system, FILE_NAME, FORMAT_VERSION, &encode(&file))
    }

    /// Returns the installed hashes, and the hashes of records that were saved with them.
    pub(super) fn load_record_proofs(&self) -> Result<Option<RecordProofs>> {
        let Some(installed) = self.get_installed_hashes() else { return Ok(None) };
        let file = read_hashes_file(&self.catalog.segments)?;
        let file = file.filter(|file| file.hashes == installed.hashes.as_bytes());
        let record_hashes = file.map(|file| file.record_hashes).unwrap_or_default();
        Ok(Some(RecordProofs { installed, record_hashes, list: None }))
    }

    /// Returns the files' unverified bytes of the blocks at `indexes`, with zeros in place of each
    /// unreadable block.
    pub fn read_blocks(&self, layout: BlockLayout, indexes: Range<u64>) -> Result<Vec<u8>> {
        let range = layout.locate_bytes(indexes.clone());
        let mut bytes = vec![0; range.clone().count()];
        match self.catalog.segments.read_files_unchecked(range.start, &mut bytes) {
            Err(error) if error.is_corruption() && indexes.end - indexes.start == 1 => {
                Ok(vec![0; bytes.len()])
            }
            Err(error) if error.is_corruption() => {
                let middle = indexes.start.midpoint(indexes.end);
                let left = self.read_blocks(layout, indexes.start..middle)?;
                Ok([left, self.read_blocks(layout, middle..indexes.end)?].concat())
            }
            result => result.map(|()| bytes),
        }
    }

    /// Returns the unverified blocks from the one that contains `offset`, for one reply to a peer.
    pub fn read_block_copy(&self, layout: BlockLayout, offset: u64) -> Result<Vec<u8>> {
        let start = layout.find_block_start(offset);
        let indexes = layout.locate_blocks(offset..start.saturating_add(MAX_COPY_LEN as u64));
        self.read_blocks(layout, indexes)
    }

    /// Returns a reader of the same files that has `substitutes` in place of the blocks at their
    /// indexes, and compares the other blocks with `hashes`. It has no index and no placeholder of
    /// this reader, and keeps its suspected damage to itself.
    pub fn create_view(&self, hashes: BlockHashes, substitutes: BTreeMap<u64, Bytes>) -> Self {
        let own = &self.catalog.segments;
        let segments = Arc::new(Segments::new(own.file_system.clone(), own.segment_len));
        segments.set_flushed_len(own.get_flushed_len());
        for (index, block) in substitutes {
            assert!(hashes.matches_block(index, &block), "substitute {index} lacks its hash");
            let offset = hashes.get_layout().locate_bytes(index..index + 1).start;
            segments.insert_overlay(offset, block.into());
        }
        let installed = InstalledHashes { hashes, is_accepted: false, is_index_verified: false };
        segments.set_installed_hashes(Some(installed));
        let checksums = Arc::new(Checksums::new(segments.clone()));
        Self { catalog: Arc::new(Catalog::new(segments, checksums)) }
    }

    /// Makes [`Self::list_damage`] examine the record at `offset`, at which a view has failed.
    pub fn suspect_record(&self, offset: u64) {
        self.catalog.segments.add_suspect(offset);
    }

    /// Lets copies and the indexing pass the span of the prefix at `offset`, whose valid records lack their
    /// checksum, and which no peer supplies. No placeholder can, since the wrong record is unknown.
    /// The prefix's verification then finds that record, as after the loss of the checksums' file.
    pub fn discard_span_checksum(&self, offset: u64) -> Result<()> {
        if self.catalog.checksums.remove_mismatch(offset)? {
            tracing::warn!(
                offset,
                "no peer has this span of the archive; leaving it to the verification"
            );
            self.catalog.segments.remove_suspects(offset..offset + 1);
            self.catalog.record_repair();
        }
        Ok(())
    }

    /// Returns the installed hashes if they cover `offset`.
    pub(super) fn find_installed_hashes(&self, offset: u64) -> Option<InstalledHashes> {
        self.get_installed_hashes().filter(|it| offset < it.hashes.get_layout().get_prefix_len())
    }

    /// Returns the length of the prefix if the installed hashes have `digest`.
    pub(super) fn find_prefix_len(&self, digest: &[u8; 32]) -> Option<u64> {
        let hashes = self.get_installed_hashes()?.hashes;
        (hashes.get_digest() == *digest).then(|| hashes.get_layout().get_prefix_len())
    }

    /// Saves each block in `range` of an accepted prefix that lacks its hash, unless an earlier call has.
    /// Call it before a write of single records.
    pub(super) fn keep_replaced_blocks(&self, range: Range<u64>) -> Result<()> {
        let Some(installed) = self.get_installed_hashes().filter(|it| it.is_accepted) else {
            return Ok(());
        };
        let (file_system, layout) =
            (&*self.catalog.segments.file_system, installed.hashes.get_layout());
        for index in layout.locate_blocks(range) {
            let name =
                format!("{REPLACED_BLOCK_PREFIX}{}", layout.locate_bytes(index..index + 1).start);
            if file_system.open_file(&name)?.is_none()
                && let block = self.read_blocks(layout, index..index + 1)?
                && !installed.hashes.matches_block(index, &block)
            {
                crate::replace_file(file_system, &name, &block)?;
            }
        }
        Ok(())
    }

    /// Durably replaces each block that lacks its hash, and has it with `bytes` written at `offset`,
    /// or in a combination with the local copy and those of earlier calls.
    /// Returns `InvalidArgument` if there is a block without its hash, and none is replaced.
    pub(super) fn repair_blocks(
        &self,
        InstalledHashes { hashes, is_accepted, .. }: &InstalledHashes,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let (segments, layout) = (&self.catalog.segments, hashes.get_layout());
        ensure_argument!(!bytes.is_empty(), "the copy at offset {offset} is empty");
        let indexes = layout.locate_blocks(offset..offset + bytes.len() as u64);
        let start = layout.find_block_start(offset);
        let end = layout.get_prefix_len().min(offset + bytes.len() as u64);
        let mut patched = self.read_blocks(layout, indexes.clone())?;
        patched[(offset - start) as usize..(end - start) as usize]
            .copy_from_slice(&bytes[..(end - offset) as usize]);
        let (mut repaired_count, mut damaged_offset, mut has_searched) = (0, None, false);
        for (index, block) in layout.split_blocks(indexes.start, &patched) {
            let block_offset = layout.locate_bytes(index..index + 1).start;
            let mut local = vec![0; block.len()];
            let is_readable = match segments.read_files_unchecked(block_offset, &mut local) {
                Err(error) if error.is_corruption() => false,
                result => result.map(|()| true)?,
            };
            if is_readable && hashes.matches_block(index, &local) {
                continue;
            }
            let block = match hashes.matches_block(index, block) {
                true => Some(block.to_vec()),
                // The scrub asks for each later block again, so one search per reply suffices.
                false if std::mem::replace(&mut has_searched, true) => None,
                false => {
                    segments.damaged_copies.lock().combine_block(hashes, index, [&local, block])
                }
            };
            let Some(block) = block else {
                damaged_offset.get_or_insert(block_offset);
                continue;
            };
            if *is_accepted && is_readable {
                let name = format!("{REPLACED_BLOCK_PREFIX}{block_offset}");
                crate::replace_file(&*segments.file_system, &name, &local)?;
            }
            segments.repair_at(block_offset, &block)?;
            repaired_count += 1;
        }
        segments.sync()?;
        if let Some(block_offset) = damaged_offset.filter(|_| repaired_count == 0) {
            let cause = format!("the received block at offset {block_offset} lacks its hash");
            return Err(StorageError::InvalidArgument(cause));
        }
        // An accepted block can hold a damaged record, which stays a suspect so that it gets a placeholder.
        for suspect in segments.list_suspects().into_iter().filter(|it| (offset..end).contains(it))
        {
            if repaired_count > 0 || segments.is_misplaced(suspect) {
                segments.remove_suspects(suspect..suspect + 1);
            }
        }
        // The damage may continue.
        segments.add_suspect(damaged_offset.unwrap_or(end));
        self.catalog.record_repair();
        Ok(())
    }
}

/// Installs the saved hashes in `segments`. The ledger supplies
/// the hashes again if the file is missing or damaged.
pub fn load_hashes(segments: &Segments) -> Result<()> {
    let Some(file) = read_hashes_file(segments)? else { return Ok(()) };
    let HashesFile { prefix_len, hashes, is_accepted, is_index_verified, .. } = file;
    let hashes =
        BlockHashes::from_bytes(BlockLayout::new(prefix_len, segments.segment_len), hashes);
    let installed = hashes.map(|hashes| InstalledHashes { hashes, is_accepted, is_index_verified });
    segments.set_installed_hashes(installed);
    Ok(())
}

/// Returns `None` if the file is missing or damaged.
fn read_hashes_file(segments: &Segments) -> Result<Option<HashesFile>> {
    let result = read_document(&*segments.file_system, FILE_NAME, FORMAT_VERSION);
    match result.map_err(StorageError::classify_read_error) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "ignoring the saved hashes of the archive's unanchored prefix");
            Ok(None)
        }
        result => Ok(result?.and_then(|bytes| decode(&bytes).ok())),
    }
}
