//! Conversion of format version 1, which kept the whole stream in one file, into segments.

use super::segments::Segments;
use super::{Archive, index};
use crate::document::{ENVELOPE_LEN, decode_document};
use crate::{FileSystem, Result, StorageError};

pub const FILE_NAME: &str = "archive";
pub const INDEX_FILE_NAME: &str = "archive-index";
const FORMAT_VERSION: u32 = 1;
const FILE_HEADER_LEN: u64 = ENVELOPE_LEN as u64;

impl Archive {
    /// Returns the unverified bytes of a version 1 archive from `offset` on, or none without that file.
    pub fn read_single_file_suffix(file_system: &dyn FileSystem, offset: u64) -> Result<Vec<u8>> {
        let Some(file) = file_system.open_file(FILE_NAME)? else { return Ok(Vec::new()) };
        let start = FILE_HEADER_LEN + offset;
        let len = file.get_len()?.saturating_sub(start);
        match file.read_range(start, len as usize).map_err(StorageError::classify_read_error) {
            Err(error) if error.is_corruption() => Ok(Vec::new()),
            result => result,
        }
    }
}

/// Moves the first `len` bytes of a version 1 archive into segments, if that file exists.
///
/// It works from the end, and shortens the file after each segment is durable. So it needs free
/// space for one segment only, and after a crash it continues from the file's length.
pub fn migrate_single_file(segments: &Segments, len: u64) -> Result<()> {
    let file_system = &*segments.file_system;
    let Some(file) = file_system.open_file(FILE_NAME)? else { return Ok(()) };
    let header = file.read_range(0, ENVELOPE_LEN).map_err(StorageError::classify_read_error)?;
    // A damaged header loses nothing.
    if let Err(error @ StorageError::UnsupportedVersion { .. }) =
        decode_document(FILE_NAME, FORMAT_VERSION, &header)
    {
        return Err(error);
    }
    let mut end = len.min(file.get_len()? - FILE_HEADER_LEN);
    if end != len && !end.is_multiple_of(segments.segment_len) {
        let detail = format!("the file has {end} bytes of records, expected {len}");
        return Err(StorageError::from_corruption(FILE_NAME, detail));
    }
    tracing::info!(byte_count = end, "converting the archive into segments");
    file_system.remove_file(INDEX_FILE_NAME)?;
    index::remove_other_files(file_system, &[])?;
    while end > 0 {
        let start = (end - 1) / segments.segment_len * segments.segment_len;
        let bytes = file.read_range(FILE_HEADER_LEN + start, (end - start) as usize)?;
        segments.write_at(start, &bytes)?;
        segments.sync()?;
        // An interrupted run may have created this segment.
        file_system.sync_directory()?;
        file.set_len(FILE_HEADER_LEN + start)?;
        file.sync()?;
        end = start;
    }
    file_system.remove_file(FILE_NAME)?;
    file_system.sync_directory()
}
