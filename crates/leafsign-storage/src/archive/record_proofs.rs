//! Identifies the intact records of a block of the prefix that lacks its hash on every replica
//! (journal/bug-lost-block.md).
//!
//! A valid checksum proves nothing there, since such a record is valid at any offset. So a record
//! needs evidence that was computed while its block had its hash:
//!
//! - The list of its segment has its offset and its checksum (`record_lists.rs`).
//! - A peer with the same block hashes has such evidence. A replica that copied the block has no other.
//!
//! A block can lose its hash before the scrub has listed it, as under release 0.5.0. Then these remain:
//!
//! - A verified run lists a binding's offset under its request, its digest and its leaf.
//! - The prefix's last chunk may have no run, so each of its records has a saved hash.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use super::ArchiveReader;
use super::block_hashes::{BlockHash, InstalledHashes, compute_block_hash};
use super::frame::{HEADER_LEN, get_frame_len};
use super::index::terms::{Table, TermHasher};
use super::record::{ArchiveRecord, BindingRecord, parse_records_at, verify_received_records};
use super::record_lists::RecordList;
use super::segments::Segments;
use crate::error::ensure_argument;
use crate::{Result, StorageError};

/// The records of one reply to a peer, unless the first is longer.
const MAX_PROVEN_LEN: usize = 256 << 10;

/// What [`ArchiveReader::read_proven_record`] compares a record with.
pub struct RecordProofs {
    pub installed: InstalledHashes,
    /// The result of [`ArchiveReader::hash_last_records`].
    pub record_hashes: BTreeSet<BlockHash>,
    /// The list that was used last, and the number of its segment.
    pub list: Option<(u64, RecordList)>,
}

impl RecordProofs {
    /// Returns the list of the segment that has `offset`.
    fn load_list(&mut self, segments: &Segments, offset: u64) -> Result<&RecordList> {
        let (number, digest) = (offset / segments.segment_len, self.installed.hashes.get_digest());
        let list = match self.list.take() {
            Some(cached) if cached.0 == number => cached,
            _ => (number, RecordList::load(segments, digest, number)?),
        };
        Ok(&self.list.insert(list).1)
    }
}

impl ArchiveReader {
    /// Returns the first records from `offset` for a peer whose block hashes have `digest`. Each is a
    /// placeholder, is proven, or is in blocks that have their hashes. Returns none for another `digest`.
    pub fn read_proven_copy(&self, digest: &[u8; 32], offset: u64) -> Result<Vec<u8>> {
        let Some(prefix_len) = self.find_prefix_len(digest).filter(|len| offset < *len) else {
            return Ok(Vec::new());
        };
        let mut records = self.read_placeholder_suffix(offset).unwrap_or_default();
        match self.read_intact(offset + records.len() as u64, prefix_len, MAX_PROVEN_LEN) {
            Err(error @ StorageError::Io { .. }) => return Err(error),
            result => records.extend(result.unwrap_or_default()),
        }
        Ok(self.find_prefix_len(digest).map_or(Vec::new(), |_| records))
    }

    /// Durably takes those of a peer's [`Self::read_proven_copy`] that have a placeholder here. The rest
    /// of such a placeholder reads as damaged again. Returns `InvalidArgument` if the installed hashes
    /// lack `digest`, or if a record is invalid.
    pub fn repair_from_proven(&self, digest: &[u8; 32], offset: u64, records: &[u8]) -> Result<()> {
        let (segments, end) = (&*self.catalog.segments, offset + records.len() as u64);
        ensure_argument!(
            self.find_prefix_len(digest).is_some_and(|prefix_len| end <= prefix_len),
            "the installed block hashes do not cover the proven records at {offset}..{end}"
        );
        verify_received_records(records, offset)?;
        let mut missing = Vec::new();
        for (indexes, record) in parse_records_at(records, offset).flatten() {
            let (start, bytes) = (offset + indexes.start as u64, &records[indexes]);
            if !matches!(record, ArchiveRecord::Placeholder(_))
                && segments.has_overlay(start..start + bytes.len() as u64)
                && !segments.read_unverified(start, bytes.len()).is_ok_and(|local| local == bytes)
            {
                missing.push((start, bytes));
            }
        }
        let get_number = |start: u64| start / segments.segment_len;
        for group in missing.chunk_by(|left, right| get_number(left.0) == get_number(right.0)) {
            let mut list = RecordList::load(segments, *digest, get_number(group[0].0))?;
            for &(start, bytes) in group {
                let range = start..start + bytes.len() as u64;
                self.keep_replaced_blocks(range.clone())?;
                segments.repair_at(start, bytes)?;
                segments.insert_overlay(start, bytes.into());
                segments.remove_suspects(range);
                list.insert_record(start, bytes);
            }
            segments.sync()?;
            list.save(segments)?;
        }
        if let Some((start, bytes)) = missing.last() {
            segments.add_suspect(offset);
            segments.add_suspect(start + bytes.len() as u64);
            self.catalog.record_repair();
        }
        Ok(())
    }

    /// Returns the offset of the first listed record in `range` that the files have.
    pub(super) fn find_listed_record(
        &self,
        proofs: &mut RecordProofs,
        mut range: Range<u64>,
    ) -> Result<Option<u64>> {
        let segments = &*self.catalog.segments;
        range.end = range.end.min(proofs.installed.hashes.get_layout().get_prefix_len());
        while !range.is_empty() {
            for offset in proofs.load_list(segments, range.start)?.list_offsets(range.clone()) {
                if self.read_proven_record(proofs, offset)?.is_some() {
                    return Ok(Some(offset));
                }
            }
            range.start = (range.start + 1).next_multiple_of(segments.segment_len);
        }
        Ok(None)
    }

    /// Returns a hash of the offset and the bytes of each record in the last chunk length of the prefix,
    /// up to the first damaged one. The index must be verified.
    pub(super) fn hash_last_records(&self, prefix_len: u64) -> Result<Vec<BlockHash>> {
        let segments = &self.catalog.segments;
        let start = self.find_record_start(prefix_len.saturating_sub(segments.get_chunk_len()))?;
        let mut ranges = Vec::new();
        match segments.scan_records(start..prefix_len, |range, _| {
            ranges.push(range);
            ControlFlow::Continue(())
        }) {
            Err(error) if !error.is_corruption() => return Err(error),
            _ => {}
        }
        let len = ranges.last().map_or(0, |range| range.end - start);
        let bytes = match segments.read_unverified(start, len as usize) {
            Err(error) if error.is_corruption() => return Ok(Vec::new()),
            result => result?,
        };
        Ok(Vec::from_iter(ranges.into_iter().map(|range| {
            let record = &bytes[(range.start - start) as usize..(range.end - start) as usize];
            compute_block_hash(range.start, record)
        })))
    }

    /// Returns the files' record at `offset` if `proofs` show that it was appended there.
    pub(super) fn read_proven_record(
        &self,
        proofs: &mut RecordProofs,
        offset: u64,
    ) -> Result<Option<Vec<u8>>> {
        let prefix_len = proofs.installed.hashes.get_layout().get_prefix_len();
        let bytes = match self.read_unhashed_frame(offset, prefix_len) {
            Err(error) if error.is_corruption() => return Ok(None),
            result => result?,
        };
        let is_listed =
            proofs.load_list(&self.catalog.segments, offset)?.has_record(offset, &bytes);
        let RecordProofs { installed, record_hashes, .. } = proofs;
        let is_proven = match parse_records_at(&bytes, offset).next() {
            None | Some(Err(_) | Ok((_, ArchiveRecord::Placeholder(_)))) => false,
            _ if is_listed || record_hashes.contains(&compute_block_hash(offset, &bytes)) => true,
            // An acceptance ends the check of a run at its first lost record.
            Some(Ok((_, ArchiveRecord::Binding(binding)))) if !installed.is_accepted => {
                installed.is_index_verified && self.is_binding_listed(offset, &binding)?
            }
            Some(Ok(_)) => false,
        };
        Ok(is_proven.then_some(bytes))
    }

    /// Returns the unverified frame at `offset`, or no bytes if it ends beyond `end`.
    fn read_unhashed_frame(&self, offset: u64, end: u64) -> Result<Vec<u8>> {
        let (segments, mut header) = (&self.catalog.segments, [0; HEADER_LEN]);
        if offset + HEADER_LEN as u64 > end {
            return Ok(Vec::new());
        }
        segments.read_files_unchecked(offset, &mut header)?;
        let len = get_frame_len(&header).filter(|len| offset + *len as u64 <= end);
        let mut bytes = vec![0; len.unwrap_or(0)];
        segments.read_files_unchecked(offset, &mut bytes).map(|()| bytes)
    }

    /// Returns whether a run lists `offset` under every term of `binding` that a retry depends on.
    fn is_binding_listed(&self, offset: u64, binding: &BindingRecord) -> Result<bool> {
        let runs = self.catalog.list_runs();
        let Some(run) = runs.iter().find(|run| run.get_coverage().range.contains(&offset)) else {
            return Ok(false);
        };
        let hasher = TermHasher::new(&run.footer.hash_key);
        for table in [Table::Request, Table::Digest, Table::Leaf] {
            let term = hasher.compute_term(table, binding).expect("the table lists every binding");
            let entry = run.seek(table, term, offset)?.get_entry();
            let has_key = table != Table::Request
                || run.find_key(binding.key_id) == Some(entry.qualifier as usize);
            if (entry.term, entry.offset) != (term, offset) || !has_key {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
