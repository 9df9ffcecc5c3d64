//! Concurrent reads of the flushed part of the archive.

use std::ops::Range;
use std::sync::Arc;

use super::checksums::DAMAGED_SPAN_DETAIL;
use super::frame::Frame;
use super::index::Catalog;
use super::record::{
    ArchiveRecord, BLOB_OVERHEAD_LENS, BLOB_PREFIX_LEN, MAX_COPY_LEN, describe_damage,
    parse_records_at,
};
use super::segments::PLACEHOLDER_DETAIL;
use crate::{Result, StorageError};

/// Reads flushed records, and holds no lock during I/O. An `offset` must be the start of a
/// record and an `end` the end of one; any other position inside the archive reads as
/// `DamagedRecord`.
#[derive(Clone)]
pub struct ArchiveReader {
    pub(super) catalog: Arc<Catalog>,
}

impl ArchiveReader {
    pub fn get_flushed_len(&self) -> u64 {
        self.catalog.segments.get_flushed_len()
    }

    /// Returns the bytes of memory that the loaded filters take.
    pub fn get_filter_len(&self) -> u64 {
        self.catalog.get_filter_len()
    }

    /// Returns how many keys still lack the filters that the first [`crate::Archive::review_filters`] after
    /// the loading of the index has granted. Before that review it returns 1, if there is an index file.
    pub fn count_unfiltered_keys(&self) -> usize {
        self.catalog.count_unfiltered_keys()
    }

    /// Returns the reads so far for the keys of [`Self::count_unfiltered_keys`].
    pub fn count_initial_filter_reads(&self) -> u64 {
        self.catalog.count_initial_filter_reads()
    }

    /// Returns whole, verified records from `offset` that end by `end`: as many as fit in
    /// `max_len` bytes, but at least one. Returns no bytes if `offset == end`.
    pub fn read_raw(&self, offset: u64, end: u64, max_len: usize) -> Result<Vec<u8>> {
        let mut bytes = self.read_intact(offset, end, max_len)?;
        // A read that damage has shortened continues up to the damaged record, and fails there.
        while bytes.len() < max_len
            && let record = self.read_intact(offset + bytes.len() as u64, end, 0)?
            && (1..=max_len - bytes.len()).contains(&record.len())
        {
            bytes.extend(record);
        }
        Ok(bytes)
    }

    /// Like [`Self::read_raw`], but damage after the first record only shortens the result.
    pub fn read_intact(&self, offset: u64, end: u64, max_len: usize) -> Result<Vec<u8>> {
        self.catalog.segments.read_records(offset, end, max_len)
    }

    /// Returns the first intact records of `range` for a peer, up to `MAX_COPY_LEN` bytes.
    /// Damage, a misplaced span or an invalid `range` shortens the result, possibly to no bytes.
    pub fn read_copy(&self, Range { start, end }: Range<u64>) -> Result<Vec<u8>> {
        let mut records = self.read_unverified_copy(start..end)?;
        let range = start..start + records.len() as u64;
        // The receiver may overwrite a record with these, so no earlier verification counts.
        self.catalog.checksums.clear_cache();
        let misplaced_offset = self.catalog.checksums.find_mismatch(range.clone())?;
        let span_start = self.catalog.checksums.find_damaged_span(range)?;
        for offset in misplaced_offset.into_iter().chain(span_start) {
            records.truncate(offset.saturating_sub(start) as usize);
        }
        Ok(records)
    }

    /// Like [`Self::read_copy`], but includes valid records that are misplaced.
    pub fn read_unverified_copy(&self, Range { start, end }: Range<u64>) -> Result<Vec<u8>> {
        // A failed read makes the scrub examine that record. The records before it are of use.
        let result = (self.read_raw(start, end, MAX_COPY_LEN))
            .or_else(|_| self.read_intact(start, end, MAX_COPY_LEN));
        match result {
            Err(error @ StorageError::Io { .. }) => Err(error),
            result => Ok(result.unwrap_or_default()),
        }
    }

    /// Returns the bytes of the blob that `append_blob` put at `offset`.
    pub fn read_blob(&self, offset: u64) -> Result<Vec<u8>> {
        self.extract_blob(&self.read_raw(offset, self.get_flushed_len(), 0)?, offset)
    }

    /// Like [`Self::read_blob`], and reports a blob of another kind than `expected_kind` as misplaced.
    pub fn read_blob_of_kind(&self, offset: u64, expected_kind: u8) -> Result<Vec<u8>> {
        let record = self.read_raw(offset, self.get_flushed_len(), 0)?;
        self.extract_blob_of_kind(&record, offset, expected_kind)
    }

    /// Fails with `DamagedRecord` if the record at `offset` has no anchor, and its span has only
    /// valid records but not its checksum. It reads that span, even if an earlier call has.
    pub fn verify_placement(&self, offset: u64) -> Result<()> {
        if !self.is_unanchored(offset) {
            return Ok(());
        }
        self.catalog.checksums.clear_cache();
        let span_start = self.catalog.checksums.find_mismatch(offset..offset + 1)?;
        span_start.map_or(Ok(()), |start| Err(self.report_misplaced(start)))
    }

    pub(super) fn extract_blob_of_kind(
        &self,
        record: &[u8],
        offset: u64,
        expected_kind: u8,
    ) -> Result<Vec<u8>> {
        match parse_records_at(record, offset).next() {
            Some(Ok((_, ArchiveRecord::Blob { kind, .. }))) if kind != expected_kind => {
                Err(self.report_misplaced(offset))
            }
            _ => self.extract_blob(record, offset),
        }
    }

    /// Returns the blob in `record`, which was read at a blob's `offset`. Any other record is misplaced.
    pub(super) fn extract_blob(&self, record: &[u8], offset: u64) -> Result<Vec<u8>> {
        let (bytes, _) =
            parse_blob(record, offset)?.ok_or_else(|| self.report_misplaced(offset))?;
        Ok(bytes.to_vec())
    }

    /// Returns whether the files have `expected` at `position` of the blob at `offset`, even if that
    /// record is damaged, or has an overlay.
    pub fn has_unverified_blob_bytes(&self, offset: u64, position: usize, expected: &[u8]) -> bool {
        let start = offset + (BLOB_PREFIX_LEN + position) as u64;
        let result = self.catalog.segments.read_renamed("", start..start + expected.len() as u64);
        result.is_ok_and(|(bytes, is_readable)| is_readable && bytes == expected)
    }

    /// Returns the concatenated bytes of blobs `indices` of a run of `blob_len` bytes each, which
    /// directly follows the blob of `first_len` bytes at `offset`. That one may be damaged.
    pub fn read_blob_run(
        &self,
        (offset, first_len): (u64, usize),
        blob_len: usize,
        indices: Range<u32>,
    ) -> Result<Vec<u8>> {
        let segments = &self.catalog.segments;
        let read_blobs = |overhead_len: usize, is_overhead_known: bool| {
            let record_len = blob_len + overhead_len;
            let start =
                offset + (first_len + overhead_len + indices.start as usize * record_len) as u64;
            let records = segments.read_unverified(start, indices.len() * record_len);
            let records = records.map_err(|error| match error.is_corruption() {
                true => describe_damage(start + (indices.len() * record_len) as u64 - 1, error),
                false => error,
            })?;
            let records = records.chunks(record_len).zip((start..).step_by(record_len));
            let blobs = records.map(|(record, offset)| match parse_blob(record, offset)? {
                Some((bytes, len)) if (bytes.len(), len) == (blob_len, record_len) => Ok(bytes),
                _ if is_overhead_known => Err(self.report_misplaced(offset)),
                // No appended record need start at `offset`, so no repair may start there.
                _ => Err(describe_damage(offset, format!("is no blob of {record_len} bytes"))),
            });
            Ok(blobs.collect::<Result<Vec<_>>>()?.concat())
        };
        // The blobs of one entry have the same format, and so the same overhead.
        let first_record = self.read_raw(offset, self.get_flushed_len(), 0);
        match first_record.and_then(|record| match parse_blob(&record, offset)? {
            Some((bytes, record_len)) if bytes.len() == first_len => Ok(record_len - first_len),
            _ => Err(self.report_misplaced(offset)),
        }) {
            Ok(overhead_len) => {
                // A first record without an anchor may have overwritten an anchored one.
                let [anchored_overhead_len, _] = BLOB_OVERHEAD_LENS;
                read_blobs(overhead_len, overhead_len == anchored_overhead_len).inspect_err(
                    |error| {
                        if let StorageError::DamagedRecord { offset, .. } = error {
                            segments.add_suspect(*offset);
                        }
                    },
                )
            }
            Err(error) => {
                let mut candidates =
                    BLOB_OVERHEAD_LENS.into_iter().flat_map(|len| read_blobs(len, false));
                candidates.find(|bytes| bytes.len() == indices.len() * blob_len).ok_or(error)
            }
        }
    }

    /// Returns whether the record at `offset` is valid, and would be at any other offset.
    pub fn is_unanchored(&self, offset: u64) -> bool {
        self.read_raw(offset, self.get_flushed_len(), 0).is_ok_and(|record| {
            Frame::decode(&record, offset).is_ok_and(|frame| !frame.is_anchored)
        })
    }

    /// Lets a repair replace the valid record at `offset`, which was not appended there.
    pub fn report_misplaced(&self, offset: u64) -> StorageError {
        self.catalog.segments.report_misplaced(offset)
    }

    /// Returns the offset of blob `index` of [`Self::read_blob_run`], if it is valid without an anchor.
    pub fn find_unanchored_blob(
        &self,
        (offset, first_len): (u64, usize),
        blob_len: usize,
        index: u32,
    ) -> Option<u64> {
        let [_, overhead_len] = BLOB_OVERHEAD_LENS;
        let distance = first_len + overhead_len + index as usize * (blob_len + overhead_len);
        // With anchors, no record starts at `start`, so its bytes must not choose the length of the read.
        let start = offset + distance as u64;
        let record = self.catalog.segments.read_unverified(start, blob_len + overhead_len).ok()?;
        Frame::decode(&record, start).is_ok_and(|frame| !frame.is_anchored).then_some(start)
    }

    /// Returns `len` flushed bytes from `offset`, which need not be the start of a record.
    /// It fails for valid records that were not appended there, which no receiver could detect.
    pub fn read_unverified(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let segments = &self.catalog.segments;
        let range = offset..offset + len as u64;
        if let Some(start) = self.catalog.checksums.find_mismatch(range.clone())? {
            return Err(segments.report_misplaced(start));
        }
        if let Some(start) = self.catalog.checksums.find_damaged_span(range)? {
            return Err(describe_damage(start, DAMAGED_SPAN_DETAIL));
        }
        let result = segments.read_unverified(offset, len);
        result.inspect_err(|_| segments.add_suspect(offset + len as u64 - 1))
    }
}

/// Returns the bytes and the record length of the blob at the start of `records`, which were read at
/// `offset`. Returns `None` for a valid record of another type.
fn parse_blob(records: &[u8], offset: u64) -> Result<Option<(&[u8], usize)>> {
    match parse_records_at(records, offset).next().transpose()? {
        Some((range, ArchiveRecord::Blob { bytes, .. })) => Ok(Some((bytes, range.len()))),
        Some((_, ArchiveRecord::Placeholder(_))) => {
            Err(describe_damage(offset, PLACEHOLDER_DETAIL))
        }
        Some(_) => Ok(None),
        None => {
            Err(StorageError::InvalidArgument(format!("no blob is at archive offset {offset}")))
        }
    }
}
