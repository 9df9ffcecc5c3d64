//! Concurrent reads of the flushed part of the archive.

use std::ops::Range;
use std::sync::Arc;

use super::index::Catalog;
use super::record::{Record, describe_damage, parse_records_at};
use super::segments::PLACEHOLDER_DETAIL;
use crate::storage::{Result, StorageError};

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

    /// Returns the bytes of the blob that `append_blob` put at `offset`.
    pub fn read_blob(&self, offset: u64) -> Result<Vec<u8>> {
        extract_blob(&self.read_raw(offset, self.get_flushed_len(), 0)?, offset)
    }

    /// Returns the concatenated bytes of blobs `indices` of a run of `blob_len` bytes each, which
    /// directly follows the blob of `first_len` bytes at `offset`.
    pub fn read_blob_run(
        &self,
        (offset, first_len): (u64, usize),
        blob_len: usize,
        indices: Range<u32>,
    ) -> Result<Vec<u8>> {
        // The blobs of one entry have the same format, and so the same overhead.
        let first_record = self.read_raw(offset, self.get_flushed_len(), 0)?;
        let first_record_len = extract_blob(&first_record, offset).map(|_| first_record.len())?;
        let record_len = (first_record_len + blob_len).saturating_sub(first_len);
        let locate_blob =
            |index| offset + first_record_len as u64 + u64::from(index) * record_len as u64;
        let (start, end) = (locate_blob(indices.start), locate_blob(indices.end));
        let records = self.read_raw(start, end, (end - start) as usize)?;
        let mut bytes = Vec::with_capacity(indices.len() * blob_len);
        for (index, record) in indices.zip(records.chunks(record_len)) {
            bytes.extend(extract_blob(record, locate_blob(index))?);
        }
        Ok(bytes)
    }

    /// Returns the start of the first span in `range` with valid records that were not appended there.
    pub fn find_misplaced_span(&self, range: Range<u64>) -> Result<Option<u64>> {
        self.catalog.checksums.find_mismatch(range)
    }

    /// Returns `len` flushed bytes from `offset`, which need not be the start of a record.
    /// It fails for valid records that were not appended there, which no receiver could detect.
    pub fn read_unverified(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let segments = &self.catalog.segments;
        if let Some(start) = self.find_misplaced_span(offset..offset + len as u64)? {
            return Err(segments.report_misplaced(start));
        }
        let result = segments.read_unverified(offset, len);
        result.inspect_err(|_| segments.add_suspect(offset + len as u64 - 1))
    }
}

/// Returns the blob at the start of `records`, which were read at `offset`.
pub fn extract_blob(records: &[u8], offset: u64) -> Result<Vec<u8>> {
    match parse_records_at(records, offset).next().transpose()? {
        Some((_, Record::Blob { bytes, .. })) => Ok(bytes.to_vec()),
        Some((_, Record::Placeholder(_))) => Err(describe_damage(offset, PLACEHOLDER_DETAIL)),
        _ => Err(StorageError::InvalidArgument(format!("no blob is at archive offset {offset}"))),
    }
}
