//! Joining a group: having the disk's history confirmed, and pulling what the log no longer holds.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{LogPosition, Mark, ReplicaId, Slot};

use super::lifecycle::Task;
use super::messages::HistoryOutline;
use super::{Node, Request, Response};
use crate::ReplicaError;

const CONFIRM_TIMEOUT: Duration = Duration::from_millis(700);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const READ_ATTEMPT_COUNT: u32 = 3;
/// A joiner that is further behind copies the archive, which is faster than replaying entries.
const MAX_REPLAYED_COUNT: u64 = 30_000;

impl Node {
    /// Asks the lifecycle task to catch up to `position`, because the leader has purged it.
    pub fn request_catch_up(&self, position: LogPosition) {
        self.enqueue_task(Task::CatchUp(position));
    }

    /// Answers a joiner whose disk holds `outline`.
    pub(super) fn confirm_history(&self, outline: &HistoryOutline) -> Option<Response> {
        let machine = self.disk.machine.lock();
        let state = &machine.state;
        let log = self.disk.log.lock();
        let is_unapplied = |position: LogPosition| position.index >= state.history.get_next_index();
        let has_entry = |position: LogPosition| match is_unapplied(position) {
            true => self.unwrap_or_fail(log.contains(position)) == Some(true),
            false => state.history.get_position(position.index) == Some(position),
        };
        let is_known = |mark: &Mark| {
            state.history.contains(mark)
                || (is_unapplied(mark.position) && has_entry(mark.position))
        };
        let Some(mark) = outline.applied.filter(|mark| !is_known(mark)) else {
            // An entry that a higher log lacks was never committed, or was lost in a rollback.
            let conflict =
                outline.memberships.iter().copied().find(|position| !has_entry(*position));
            let conflict = conflict.filter(|_| log.get_last() > outline.last_log);
            return Some(Response::HistoryConfirmed { conflict });
        };
        // Any other unknown mark is evidence of a rollback, and reaches the leader by heartbeat.
        let last_restore = state
            .get_last_restore()
            .max(self.seal.lock().get_founded_restore(self.get_current_id()));
        (outline.origin == state.origin && Some(mark.epoch()) < last_restore)
            .then_some(Response::HistoryReplaced)
    }

    /// Makes the disk a prefix of the history of `confirmer`, a leader or founder. Raft must be stopped.
    ///
    /// Returns whether Raft may start.
    pub(super) async fn prepare_to_join(
        self: &Arc<Self>,
        id: ReplicaId,
        confirmer: Slot,
        confirmer_index: u64,
    ) -> Result<bool, ReplicaError> {
        let outline = {
            let (log, applied) = (self.disk.log.lock(), self.applied.lock());
            HistoryOutline {
                origin: applied.origin,
                applied: applied.mark,
                last_log: log.get_last(),
                memberships: log.list_memberships(applied.mark.map(|mark| mark.position)).to_vec(),
            }
        };
        match self.call_peer(id, confirmer, Request::ConfirmHistory(outline), CONFIRM_TIMEOUT).await
        {
            Some(Response::HistoryConfirmed { conflict: None }) => {}
            // The library takes every membership but the last for committed, and cannot truncate it.
            // That is wrong before the first entry of an epoch, and after a rollback.
            Some(Response::HistoryConfirmed { conflict: Some(position) }) => {
                self.access_disk(move |disk| disk.log.lock().truncate_from(position)).await?;
            }
            Some(Response::HistoryReplaced) => {
                tracing::warn!("a restore has replaced this replica's history; discarding it");
                let _writer = self.checkpoints.writer.lock().await;
                self.access_disk(|disk| disk.discard_history()).await?;
                self.publish_replaced_state()?;
            }
            _ => return Ok(false),
        }
        self.access_disk(|disk| disk.remove_quarantined_files()).await?;
        let next_index = self.disk.log.lock().get_next_index();
        if confirmer_index > next_index + MAX_REPLAYED_COUNT {
            self.catch_up(id, confirmer).await?;
        }
        Ok(true)
    }

    /// Copies the state of the nearest committing voter, or else of `fallback`. Raft must be stopped.
    pub(super) async fn catch_up(
        self: &Arc<Self>,
        id: ReplicaId,
        fallback: Slot,
    ) -> Result<(), ReplicaError> {
        let now = self.host.get_monotonic_time();
        let source = {
            let peers = self.peers.lock();
            let ready_peers =
                peers.list_answering(now).filter(|peer| peer.heartbeat.status.is_ready);
            let nearest =
                ready_peers.min_by_key(|peer| peer.get_round_trip_us().unwrap_or(u64::MAX));
            nearest.map_or(fallback, |peer| peer.heartbeat.status.id.slot)
        };
        let _writer = self.checkpoints.writer.lock().await;
        let (base, base_len) = {
            let applied = self.applied.lock();
            (applied.mark, applied.archive_len)
        };
        let checkpoint =
            match self.call_peer(id, source, Request::GetCheckpoint { base }, READ_TIMEOUT).await {
                Some(Response::Checkpoint(checkpoint))
                    if checkpoint.contains_base && Some(checkpoint.mark) > base =>
                {
                    checkpoint
                }
                _ => return Ok(()),
            };
        tracing::info!(%source, byte_count = checkpoint.archive_len - base_len, "copying the archive");
        if self.copy_archive(id, source, &checkpoint, base_len).await? {
            self.access_disk(move |disk| disk.install_checkpoint(&checkpoint)).await?;
            #[cfg(feature = "simulation")]
            self.host.observe_catch_up();
            self.publish_replaced_state()
        } else {
            // The index must not find bindings that the state does not include.
            Ok(self.access_disk(move |disk| disk.machine.lock().archive.truncate(base_len)).await?)
        }
    }

    /// Appends the archive from `offset` to the checkpoint's length; returns false if the source fails.
    async fn copy_archive(
        self: &Arc<Self>,
        id: ReplicaId,
        source: Slot,
        checkpoint: &Checkpoint,
        mut offset: u64,
    ) -> Result<bool, ReplicaError> {
        let end = checkpoint.archive_len;
        let read_chunk = async |offset: u64| {
            for _ in (0..READ_ATTEMPT_COUNT).filter(|_| offset < end) {
                let request = Request::ReadArchive { checkpoint: checkpoint.mark, offset, end };
                if let Some(Response::Archive(records)) =
                    self.call_peer(id, source, request, READ_TIMEOUT).await
                {
                    return Some(records);
                }
            }
            None
        };
        let mut chunk = read_chunk(offset).await;
        while let Some(records) = chunk {
            offset += records.len() as u64;
            let append =
                self.access_disk(move |disk| disk.machine.lock().archive.append_raw(&records));
            let appended;
            (chunk, appended) = futures_util::join!(read_chunk(offset), append);
            appended?;
        }
        Ok(offset == end)
    }
}
