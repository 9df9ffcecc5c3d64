//! Concurrent reads of the flushed part of the archive.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::frame::{Frame, FrameError, HEADER_LEN, get_frame_len};
use super::record::{Record, describe_damage, parse_records_at};
use crate::storage::document::ENVELOPE_LEN;
use crate::storage::error::ensure_argument;
use crate::storage::{File, Result, StorageError};

/// Archive offsets do not count the file's header.
pub const FILE_HEADER_LEN: u64 = ENVELOPE_LEN as u64;
/// The frame's header and the blob's kind.
const BLOB_OVERHEAD_LEN: usize = HEADER_LEN + 1;

/// Reads flushed records, and shares no lock with appends. An `offset` must be the start of a
/// record and an `end` the end of one; any other position inside the archive reads as `Corrupt`.
#[derive(Clone)]
pub struct ArchiveReader {
    pub(super) file: Arc<dyn File>,
    pub(super) flushed_len: Arc<AtomicU64>,
}

impl ArchiveReader {
    pub fn get_flushed_len(&self) -> u64 {
        self.flushed_len.load(Ordering::Acquire)
    }

    /// Returns whole, verified records from `offset` that end by `end`: as many as fit in
    /// `max_len` bytes, but at least one. Returns no bytes if `offset == end`.
    pub fn read_raw(&self, offset: u64, end: u64, max_len: usize) -> Result<Vec<u8>> {
        let flushed_len = self.get_flushed_len();
        ensure_argument!(
            offset <= end && end <= flushed_len,
            "range {offset}..{end} is outside the archive of length {flushed_len}"
        );
        let available_len = (end - offset) as usize;
        let mut bytes = self.read_unverified(offset, max_len.max(HEADER_LEN).min(available_len))?;
        if let Some(first_len) = get_frame_len(&bytes).filter(|&len| len > bytes.len()) {
            bytes = self.read_unverified(offset, first_len.min(available_len))?;
        }
        let mut len = 0;
        while len < bytes.len() {
            match Frame::decode(&bytes[len..]) {
                Ok(frame) => len += frame.get_encoded_len(),
                Err(FrameError::Incomplete) if len > 0 => break,
                Err(error) => return Err(describe_damage(offset + len as u64, error)),
            }
        }
        bytes.truncate(len);
        Ok(bytes)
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
        let locate_blob = |index| {
            offset
                + (BLOB_OVERHEAD_LEN + first_len) as u64
                + u64::from(index) * (BLOB_OVERHEAD_LEN + blob_len) as u64
        };
        let (start, end) = (locate_blob(indices.start), locate_blob(indices.end));
        let records = self.read_raw(start, end, (end - start) as usize)?;
        let mut bytes = Vec::with_capacity(indices.len() * blob_len);
        for record in records.chunks(BLOB_OVERHEAD_LEN + blob_len) {
            bytes.extend(extract_blob(record, start)?);
        }
        Ok(bytes)
    }

    /// Returns `len` flushed bytes from `offset`, which need not be the start of a record.
    pub fn read_unverified(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        self.file.read_range(FILE_HEADER_LEN + offset, len)
    }
}

/// Returns the blob at the start of `records`, which were read at `offset`.
pub fn extract_blob(records: &[u8], offset: u64) -> Result<Vec<u8>> {
    match parse_records_at(records, offset).next().transpose()? {
        Some((_, Record::Blob { bytes, .. })) => Ok(bytes.to_vec()),
        _ => Err(StorageError::InvalidArgument(format!("no blob is at archive offset {offset}"))),
    }
}
