//! A file with the requests of the records that have no run yet, as of the latest checkpoint.
//!
//! A start indexes those records again. Only a placeholder for a damaged one needs this file.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Placeholder;
use crate::{FileSystem, Result, StorageError, read_document, write_document};

/// Release 0.3.0 removes every `archive-index-*` file but its runs when it opens the archive.
/// So this file never outlasts a history that that release replaces.
pub const FILE_NAME: &str = "archive-index-tail";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct TailIndex {
    pub hash_key: [u8; 16],
    pub range: Range<u64>,
    /// The first record of each chunk and of each zone.
    pub zone_starts: Vec<u64>,
    /// The offset of each binding, and the hash of its request.
    pub bindings: Vec<(u64, u64)>,
    pub placeholders: Vec<Placeholder>,
}

/// Sync jobs run in any order, so each writes the latest index that none has written.
#[derive(Default)]
pub struct TailWriter {
    pending: Mutex<Option<TailIndex>>,
    file_lock: Mutex<()>,
}

impl TailIndex {
    pub fn read(file_system: &dyn FileSystem) -> Result<Option<Self>> {
        let bytes = read_document(file_system, FILE_NAME, FORMAT_VERSION);
        let bytes = bytes.map_err(StorageError::classify_read_error)?;
        let tail = bytes.map(|bytes| leafsign_protocol::decode(&bytes)).transpose();
        tail.map_err(|error| StorageError::from_corruption(FILE_NAME, error))
    }
}

impl TailWriter {
    pub fn set_pending(&self, tail: TailIndex) {
        *self.pending.lock() = Some(tail);
    }

    pub fn write_pending(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        let Some(tail) = self.pending.lock().take() else { return Ok(()) };
        write_document(file_system, FILE_NAME, FORMAT_VERSION, &leafsign_protocol::encode(&tail))
    }

    pub fn remove_file(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        *self.pending.lock() = None;
        file_system.remove_file(FILE_NAME)
    }
}
