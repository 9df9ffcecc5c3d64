//! Periodic checkpoints and log compaction.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::LogPosition;
use parking_lot::Mutex;

use super::Node;
use crate::ReplicaError;
use crate::disk::{Disk, Machine};
use crate::state::Members;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Entries stay in the log for this many checks, whatever their size. A replica that has copied the
/// archive needs a few round trips to resume from the log, or else it has to copy again, forever.
const MIN_RETENTION_CHECK_COUNT: usize = 20;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Archive growth that triggers a checkpoint, which bounds the replay after a restart.
const MAX_UNSAVED_LEN: u64 = 64 << 20;

pub struct Checkpoints {
    latest: Mutex<SavedState>,
    /// Held while the checkpoint file is being written, or the state replaced.
    pub writer: tokio::sync::Mutex<()>,
}

/// A state that the checkpoint file includes.
#[derive(Clone, Debug)]
pub struct SavedState {
    pub position: Option<LogPosition>,
    pub members: Option<(LogPosition, Members)>,
    archive_len: u64,
}

impl Checkpoints {
    /// `machine` must be the state that the checkpoint file holds.
    pub fn new(machine: &Machine) -> Self {
        Self { latest: Mutex::new(SavedState::new(machine)), writer: Default::default() }
    }

    pub fn get_latest(&self) -> SavedState {
        self.latest.lock().clone()
    }
}

impl SavedState {
    fn new(machine: &Machine) -> Self {
        Self {
            position: machine.state.history.get_mark().map(|mark| mark.position),
            members: machine.state.members.clone(),
            archive_len: machine.archive.len(),
        }
    }
}

impl Node {
    pub(super) async fn save_checkpoints(self: Arc<Self>) -> Result<(), ReplicaError> {
        let interval = Duration::from_millis(self.config.timing.checkpoint_interval_ms);
        let mut saved_at = self.host.get_monotonic_time();
        let mut applied_indexes = VecDeque::from([0; MIN_RETENTION_CHECK_COUNT]);
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            applied_indexes
                .push_back(self.applied.lock().mark.map_or(0, |mark| mark.position.index));
            let old_index = applied_indexes.pop_front().expect("an index was just added");
            let now = self.host.get_monotonic_time();
            self.exports.remove_idle(now);
            let unsaved_len = self
                .applied
                .lock()
                .archive_len
                .saturating_sub(self.checkpoints.get_latest().archive_len);
            if now.saturating_sub(saved_at) < interval && unsaved_len < MAX_UNSAVED_LEN {
                continue;
            }
            saved_at = now;
            self.save_checkpoint().await?;
            if let Some(position) = self.checkpoints.get_latest().position
                && let Some(group) = self.get_group()
            {
                let purge_index = self
                    .disk
                    .log
                    .lock()
                    .find_purge_index(position.index.min(old_index), self.config.log_retention_len);
                if let Some(purge_index) = purge_index {
                    let _ = tokio::time::timeout(
                        COMPACTION_TIMEOUT,
                        group.compact_log(position, purge_index),
                    )
                    .await;
                }
            }
        }
    }

    pub(super) async fn save_checkpoint(self: &Arc<Self>) -> Result<(), ReplicaError> {
        self.write_checkpoint(self.checkpoints.writer.lock().await).await
    }

    /// Saves the applied state if it has changed; `_writer` is the lock of [`Checkpoints::writer`].
    pub(super) async fn write_checkpoint(
        self: &Arc<Self>,
        _writer: tokio::sync::MutexGuard<'_, ()>,
    ) -> Result<(), ReplicaError> {
        if self.applied.lock().mark.map(|mark| mark.position)
            == self.checkpoints.get_latest().position
        {
            return Ok(());
        }
        let node = self.clone();
        let save_state = move |disk: &Disk| {
            let machine = disk.machine.lock();
            if !node.is_published(&machine) {
                return Err(ReplicaError::IncompleteState);
            }
            let saved = SavedState::new(&machine);
            disk.save_checkpoint(machine).map(|()| saved)
        };
        let saved = self.access_disk(save_state).await?;
        *self.checkpoints.latest.lock() = saved;
        Ok(())
    }

    /// Publishes a state that was replaced, and saved, while Raft was stopped.
    pub(super) fn publish_replaced_state(&self) -> Result<(), ReplicaError> {
        let machine = self.disk.machine.lock();
        *self.checkpoints.latest.lock() = SavedState::new(&machine);
        self.exports.clear();
        self.publish_state(&machine)
    }

    /// Returns false during a catch-up, and after an entry or a catch-up that failed part of the way.
    pub(super) fn is_published(&self, machine: &Machine) -> bool {
        let applied = self.applied.lock();
        (applied.mark, applied.archive_len)
            == (machine.state.history.get_mark(), machine.archive.len())
    }
}
