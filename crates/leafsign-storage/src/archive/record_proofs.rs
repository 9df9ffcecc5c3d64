//! Identifies the intact records of a block of the prefix that lacks its hash on every replica
//! (journal/bug-lost-block.md).
//!
//! A valid checksum proves nothing there, since such a record is valid at any offset. So a record
//! needs evidence that was computed while its block had its hash:
//!
//! - A verified run lists a binding's offset under its request, its digest and its leaf.
//! - The prefix's last chunk may have no run, so each of its records has a saved hash.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use super::ArchiveReader;
use super::block_hashes::{BlockHash, InstalledHashes, compute_block_hash};
use super::frame::{HEADER_LEN, get_frame_len};
use super::index::terms::{Table, TermHasher};
use super::record::{ArchiveRecord, BindingRecord, parse_records_at};
use crate::Result;

/// What [`ArchiveReader::read_proven_record`] compares a record with.
pub struct RecordProofs {
    pub installed: InstalledHashes,
    /// The result of [`ArchiveReader::hash_last_records`].
    pub record_hashes: BTreeSet<BlockHash>,
}

impl ArchiveReader {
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
        proofs: &RecordProofs,
        offset: u64,
    ) -> Result<Option<Vec<u8>>> {
        let RecordProofs { installed, record_hashes } = proofs;
        let bytes = match self
            .read_unhashed_frame(offset, installed.hashes.get_layout().get_prefix_len())
        {
            Err(error) if error.is_corruption() => return Ok(None),
            result => result?,
        };
        let is_proven = match parse_records_at(&bytes, offset).next() {
            None | Some(Err(_) | Ok((_, ArchiveRecord::Placeholder(_)))) => false,
            _ if record_hashes.contains(&compute_block_hash(offset, &bytes)) => true,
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
