//! The source's side of catch-up and backups: checkpoints, and reads of their state and archive.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Mark;
use leafsign_protocol::operator::{
    Checkpoint, ChunkRequest, MAX_CHUNK_LEN, Part, PartialCheckpoint,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Node;
use crate::storage::ArchiveReader;

/// An export that is not read for this long is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_EXPORT_COUNT: usize = 8;
/// On a slow disk, more reads would take the threads that the log's syncs need.
const MAX_CONCURRENT_READ_COUNT: usize = 4;
/// Running and waiting reads: a full transfer window for each export.
pub(super) const MAX_PENDING_READ_COUNT: usize = 4096;
const MAX_READ_LEN: usize = 4 << 20;

/// The checkpoints that are being copied. Reading them needs no lock of the applied state.
pub struct Exports {
    /// With the time of the last use, least recent first.
    exports: Mutex<VecDeque<(Arc<Export>, Duration)>>,
    readers: Semaphore,
    pending_reads: Arc<Semaphore>,
}

struct Export {
    checkpoint: Checkpoint,
    archive: ArchiveReader,
}

impl Exports {
    pub fn new() -> Self {
        Self {
            exports: Mutex::default(),
            readers: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            pending_reads: Arc::new(Semaphore::new(MAX_PENDING_READ_COUNT)),
        }
    }

    pub fn remove_idle(&self, now: Duration) {
        self.exports.lock().retain(|(_, used_at)| now.saturating_sub(*used_at) < IDLE_TIMEOUT);
    }

    /// Must be called before the archive receives the records of another history.
    pub fn clear(&self) {
        self.exports.lock().clear();
    }

    /// Keeps an earlier export of the same mark, so that a reader never mixes two encodings.
    fn insert_export(&self, export: Export, now: Duration) -> Arc<Export> {
        if let Some(export) = self.find_export(&export.checkpoint.mark, now) {
            return export;
        }
        let (mut exports, export) = (self.exports.lock(), Arc::new(export));
        if exports.len() == MAX_EXPORT_COUNT {
            exports.pop_front();
        }
        exports.push_back((export.clone(), now));
        export
    }

    fn find_export(&self, mark: &Mark, now: Duration) -> Option<Arc<Export>> {
        let mut exports = self.exports.lock();
        let index = exports.iter().position(|(export, _)| export.checkpoint.mark == *mark)?;
        let (export, _) = exports.remove(index)?;
        exports.push_back((export.clone(), now));
        Some(export)
    }
}

impl Node {
    /// Runs the blocking `job` once fewer than [`MAX_CONCURRENT_READ_COUNT`] are running.
    /// Drops it if [`MAX_PENDING_READ_COUNT`] are pending; its requester times out as after a lost frame.
    pub(super) fn spawn_read(self: &Arc<Self>, job: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let Ok(pending_permit) = self.exports.pending_reads.clone().try_acquire_owned() else {
            return;
        };
        let node = self.clone();
        self.runtime.spawn(async move {
            let _permit = node.exports.readers.acquire().await;
            let reader = node.clone();
            node.host.run_blocking(move || job(&reader)).await;
            drop(pending_permit);
        });
    }

    /// Exports the applied state, unless Raft is stopped and the archive may be changing under it.
    pub(super) fn export_checkpoint(&self, base: Option<Mark>) -> Option<PartialCheckpoint> {
        let machine = self.disk.machine.lock();
        let checkpoint = self.is_published(&machine).then(|| machine.create_checkpoint(base))??;
        let contains_base = checkpoint.contains_base;
        let export = Export { checkpoint, archive: machine.archive.create_reader() };
        let export = self.exports.insert_export(export, self.host.get_monotonic_time());
        let state = &export.checkpoint.state;
        let first_chunk = state.slice(..state.len().min(MAX_CHUNK_LEN));
        Some(PartialCheckpoint {
            checkpoint: Checkpoint { state: first_chunk, contains_base, ..export.checkpoint },
            state_len: state.len() as u64,
        })
    }

    /// Reads bytes of an exported checkpoint, without verifying them. Blocks.
    pub(super) fn read_chunk(&self, request: ChunkRequest) -> Option<Bytes> {
        let ChunkRequest { checkpoint: mark, part, offset, len } = request;
        let end = offset.checked_add(len.into()).filter(|_| len as usize <= MAX_CHUNK_LEN)?;
        let now = self.host.get_monotonic_time();
        let export = self.exports.find_export(&mark, now)?;
        let Checkpoint { state, archive_len, .. } = &export.checkpoint;
        match part {
            Part::State if end <= state.len() as u64 => {
                Some(state.slice(offset as usize..end as usize))
            }
            Part::Archive if end <= *archive_len => {
                let result = export.archive.read_unverified(offset, len as usize);
                if result.is_err() {
                    self.verify_archive();
                }
                // A restore may have replaced the history during the read.
                self.exports.find_export(&mark, now).filter(|found| Arc::ptr_eq(found, &export))?;
                result.ok().map(Bytes::from)
            }
            _ => None,
        }
    }

    /// Reads whole, verified records of the history that contains `checkpoint`. Blocks.
    pub(super) fn read_archive(&self, checkpoint: &Mark, offset: u64, end: u64) -> Option<Bytes> {
        let archive = {
            let machine = self.disk.machine.lock();
            let is_available = machine.state.history.contains(checkpoint)
                && offset < end
                && end <= machine.archive.len();
            is_available.then(|| machine.archive.create_reader())?
        };
        let result = archive.read_raw(offset, end, MAX_READ_LEN);
        // A wrong `offset` or `end` reads as damage too, and must not quarantine an intact disk.
        if let Err(error) = &result {
            tracing::warn!(%error, offset, end, "cannot read the archive; verifying all of it");
            self.verify_archive();
        }
        result.ok().map(Bytes::from)
    }

    /// Stops the replica unless every applied record can be read. Blocks.
    fn verify_archive(&self) {
        let (archive, applied_len) = {
            let machine = self.disk.machine.lock();
            let applied_len = self.applied.lock().archive_len;
            (machine.archive.create_reader(), applied_len.min(machine.archive.len()))
        };
        let mut verified_len = 0;
        while verified_len < applied_len {
            let result = archive.read_raw(verified_len, applied_len, MAX_READ_LEN);
            let Some(records) = self.unwrap_or_fail(result) else { return };
            verified_len += records.len() as u64;
        }
    }
}
