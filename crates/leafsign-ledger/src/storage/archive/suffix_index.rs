//! Lookups for the keys that are newer than a damaged record at which the indexing has stopped.
//!
//! The state names the first record of each key, so a scan from there needs no earlier record.

use std::collections::{BTreeMap, BTreeSet};

use super::Archive;
use super::frame::is_anchored_frame;
use super::index::terms::{Request, mix_bits};
use super::index::{SCAN_READ_LEN, compute_binding_hash};
use super::record::{BindingRecord, Record, describe_damage, parse_records_at};
use super::segments::PLACEHOLDER_DETAIL;
use crate::storage::{Result, StorageError};

/// Bounds the memory of the index, and the duration of its first scan.
const MAX_SUFFIX_LEN: u64 = 64 << 20;

#[derive(Default)]
pub struct SuffixIndex {
    damaged_offset: u64,
    /// A reload of the runs can change the catalog's.
    hash_key: [u8; 16],
    /// The end of each scanned range, by its start.
    range_ends: BTreeMap<u64, u64>,
    /// The request hash and the offset of each scanned binding.
    bindings: BTreeSet<(u64, u64)>,
}

impl Archive {
    /// Call it before a key's first record, so that no flushed record shares a checksum with that one.
    pub fn start_span(&mut self) {
        if self.history_hash.is_some() {
            self.reader.catalog.checksums.start_span();
        }
    }

    /// Like [`Self::find_binding`], for a key that has no binding before the record at `min_offset`.
    /// Earlier damage does not fail it if all records from there on are anchored, are in intact spans,
    /// and take at most [`MAX_SUFFIX_LEN`] bytes.
    pub fn find_binding_since(
        &self,
        min_offset: u64,
        request @ (team_id, key_id, request_id): Request,
    ) -> Result<Option<BindingRecord>> {
        let mut suffix_index = self.suffix_index.lock();
        match self.find_binding(team_id, key_id, request_id) {
            // Only the flushed length counts, so that no append fails a later lookup of its entry.
            Err(StorageError::DamagedRecord { offset, .. })
                if offset < min_offset
                    && self.reader.get_flushed_len() <= min_offset + MAX_SUFFIX_LEN =>
            {
                let hash_key = self.reader.catalog.get_hasher().get_key();
                let index = suffix_index.get_or_insert_default();
                if (index.damaged_offset, index.hash_key) != (offset, hash_key) {
                    *index = SuffixIndex { damaged_offset: offset, hash_key, ..Default::default() };
                }
                index.scan_records(self, min_offset)?;
                index.find_binding(self, request)
            }
            result => result.inspect(|_| *suffix_index = None),
        }
    }
}

impl SuffixIndex {
    /// Indexes the records from `min_offset` on that no earlier call has indexed.
    fn scan_records(&mut self, archive: &Archive, min_offset: u64) -> Result<()> {
        let (start, mut end) = match self.range_ends.range(..=min_offset).next_back() {
            Some((&start, &end)) if end >= min_offset => (start, end),
            _ => (min_offset, min_offset),
        };
        while end < archive.len() {
            end = match self.range_ends.range(start + 1..).next() {
                Some((&next_start, &next_end)) if next_start <= end => {
                    self.range_ends.remove(&next_start);
                    end.max(next_end)
                }
                _ => self.insert_records(archive, end)?,
            };
            self.range_ends.insert(start, end);
        }
        Ok(())
    }

    /// Indexes the records of one read at `start`, and returns their end.
    fn insert_records(&mut self, archive: &Archive, start: u64) -> Result<u64> {
        let catalog = &archive.reader.catalog;
        // No span has an unflushed record, so no append fails a later lookup of its entry.
        catalog.checksums.verify_range(start..start + SCAN_READ_LEN as u64)?;
        let (records, hasher) =
            (archive.writer.read_records(start, SCAN_READ_LEN)?, catalog.get_hasher());
        for item in parse_records_at(&records, start) {
            let (range, record) = item?;
            let offset = start + range.start as u64;
            match record {
                Record::Placeholder(_) => {
                    return Err(catalog.segments.report_damage(offset, PLACEHOLDER_DETAIL));
                }
                // Such a record may have no span, and then nothing shows that it was appended here.
                _ if !is_anchored_frame(&records[range]) => {
                    let detail = format!("is damaged, and the one at {offset} has no anchor");
                    return Err(describe_damage(self.damaged_offset, detail));
                }
                Record::Binding(binding) => {
                    self.bindings.insert((compute_binding_hash(&hasher, &binding), offset));
                }
                Record::Blob { .. } => {}
            }
        }
        Ok(start + records.len() as u64)
    }

    fn find_binding(&self, archive: &Archive, request: Request) -> Result<Option<BindingRecord>> {
        let ((team_id, key_id, request_id), index) = (request, archive.index.lock());
        let term = archive.reader.catalog.get_hasher().compute_request_term(team_id, request_id);
        let hash = mix_bits(term, key_id);
        let candidates = self.bindings.range((hash, 0)..=(hash, u64::MAX));
        let offsets = Vec::from_iter(candidates.map(|(_, offset)| *offset));
        let found = index.find_latest_match(&archive.writer, &offsets, hash, request)?;
        Ok(found.map(|(_, binding)| binding))
    }
}
