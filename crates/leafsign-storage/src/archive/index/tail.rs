//! A file with the requests of the records that have no run yet, as of the latest checkpoint.
//!
//! A start indexes those records again. Only a placeholder for a damaged one needs this file.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::terms::{Table, ZONE_LEN, mix_bits};
use super::{Placeholder, Run};
use crate::document::update_document;
use crate::{FileSystem, Result, StorageError, read_document};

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

    /// Covers at least the part of `range` that is in `run`. It reads the run's whole table of requests.
    pub fn from_run(run: &Run, range: Range<u64>) -> Result<Self> {
        let (mut zone_starts, run_end) = (Vec::new(), run.get_coverage().range.end);
        let mut zones = run.seek(Table::Zone, range.start / ZONE_LEN * ZONE_LEN, 0)?;
        let end = loop {
            let start = zones.get_entry().term.min(run_end);
            zone_starts.push(start);
            if start >= range.end.min(run_end) {
                break start;
            }
            zones.advance()?;
        };
        let (mut requests, mut bindings) = (run.seek(Table::Request, 0, 0)?, Vec::new());
        let range = zone_starts[0]..end;
        for _ in run.footer.keys.iter().flat_map(|key| 0..key.binding_count) {
            let entry = requests.get_entry();
            if range.contains(&entry.offset) {
                let key_id = run.footer.keys[entry.qualifier as usize].key_id;
                bindings.push((entry.offset, mix_bits(entry.term, key_id)));
            }
            requests.advance()?;
        }
        let (hash_key, placeholders) = (run.footer.hash_key, run.footer.placeholders.0.clone());
        let mut index = Self { hash_key, range, zone_starts, bindings, placeholders };
        index.truncate(end);
        Ok(index)
    }

    /// Removes the records from `len` on, which must be the end of a record.
    pub fn truncate(&mut self, len: u64) {
        self.range.end = self.range.end.min(len);
        self.zone_starts.retain(|start| *start < len);
        self.bindings.retain(|(start, _)| *start < len);
        self.placeholders.retain_mut(|Placeholder { range, .. }| {
            range.end = range.end.min(len);
            range.start < len
        });
    }
}

impl TailWriter {
    pub fn set_pending(&self, tail: TailIndex) {
        *self.pending.lock() = Some(tail);
    }

    pub fn write_pending(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        let Some(tail) = self.pending.lock().take() else { return Ok(()) };
        update_document(file_system, FILE_NAME, FORMAT_VERSION, &leafsign_protocol::encode(&tail))
    }

    /// Durably writes the index of `run` for `range`, unless the file covers that. Call it before the
    /// removal of a run that a truncation cuts: the file may be of a later checkpoint, and start after
    /// `range`, and no rebuild passes a damaged record.
    pub fn save_run(
        &self,
        file_system: &dyn FileSystem,
        run: &Run,
        range: Range<u64>,
    ) -> Result<()> {
        let covers_range =
            |tail: TailIndex| tail.range.start <= range.start && range.end <= tail.range.end;
        if TailIndex::read(file_system).is_ok_and(|tail| tail.is_some_and(covers_range)) {
            return Ok(());
        }
        let mut tail = TailIndex::from_run(run, range.clone())?;
        tail.truncate(range.end);
        self.set_pending(tail);
        self.write_pending(file_system)
    }

    pub fn remove_file(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        *self.pending.lock() = None;
        file_system.remove_file(FILE_NAME)
    }
}
