//! The file with which a catch-up resumes after a restart.
//!
//! It exists only while the archive has a peer's records beyond the checkpoint. It is written after
//! those records are synced, and removed durably before any of them is truncated.

use std::sync::Arc;

use leafsign_protocol::{Mark, decode, encode};
use serde::{Deserialize, Serialize};

use super::quarantine::return_copied_segments;
use crate::ReplicaError;
use crate::storage::{
    Archive, FileSystem, StorageError, StorageOptions, read_document, write_document,
};

pub(super) const FILE_NAME: &str = "catch-up";
const FORMAT_VERSION: u32 = 1;

/// The archive's first `archive_len` bytes are a prefix of the archive of every history that has `mark`.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct CopyProgress {
    pub mark: Mark,
    pub archive_len: u64,
}

impl CopyProgress {
    /// A damaged file only costs the copy, so it counts as absent.
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Option<Self>, ReplicaError> {
        match read_document(file_system, FILE_NAME, FORMAT_VERSION)
            .map_err(StorageError::classify_read_error)
        {
            Err(error) if error.is_corruption() => Ok(None),
            result => Ok(result?.and_then(|bytes| decode(&bytes).ok())),
        }
    }

    pub fn write_file(&self, file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
        Ok(write_document(file_system, FILE_NAME, FORMAT_VERSION, &encode(self))?)
    }

    pub fn remove_file(file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
        if file_system.open_file(FILE_NAME)?.is_some() {
            file_system.remove_file(FILE_NAME)?;
            file_system.sync_directory()?;
        }
        Ok(())
    }
}

/// Opens the archive with the records of an interrupted copy, if `may_resume` and those are whole, and
/// otherwise at `checkpoint_len`.
pub(super) fn open_archive(
    file_system: &Arc<dyn FileSystem>,
    options: &StorageOptions,
    checkpoint_len: u64,
    may_resume: bool,
) -> Result<Archive, ReplicaError> {
    let open_at = |len: u64| -> Result<Archive, ReplicaError> {
        return_copied_segments(&**file_system, len.div_ceil(options.archive_segment_len))?;
        Ok(Archive::open(file_system.clone(), options, len)?)
    };
    let copy = CopyProgress::read_file(&**file_system)?;
    if let Some(copy) = copy.filter(|copy| may_resume && copy.archive_len > checkpoint_len) {
        match open_at(copy.archive_len) {
            Err(error) if error.is_corruption() || error.is_unreadable() => {
                tracing::warn!(%error, "discarding the records of an interrupted catch-up")
            }
            result => return result,
        }
    }
    CopyProgress::remove_file(&**file_system)?;
    open_at(checkpoint_len)
}
