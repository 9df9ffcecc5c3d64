//! Joining a group: having the disk's history confirmed, and pulling what the log no longer holds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{Checkpoint, ChunkRequest};
use leafsign_protocol::{LogPosition, Mark, ReplicaId, Slot};
use tokio::time::{Instant, sleep};

use super::lifecycle::Task;
use super::messages::HistoryOutline;
use super::{Node, Request, Response};
use crate::ReplicaError;
use crate::transfer::{Source, TransferError, complete_checkpoint, copy_archive};

const CONFIRM_TIMEOUT: Duration = Duration::from_millis(700);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a failed copy looks for a source before it discards its records. A cold start that needs
/// this replica waits meanwhile, and for a last attempt's `READ_TIMEOUT`.
const RESUME_TIMEOUT: Duration = Duration::from_secs(8);
const RESUME_INTERVAL: Duration = Duration::from_millis(250);
/// A joiner that is further behind copies the archive, which is faster than replaying entries.
const MAX_REPLAYED_COUNT: u64 = 30_000;

/// The peer at `slot`, called under `id`.
struct PeerSource<'a> {
    node: &'a Arc<Node>,
    id: ReplicaId,
    slot: Slot,
}

/// The `archive_len` bytes on disk are a prefix of the archive of every history that contains `mark`.
struct Progress {
    mark: Option<Mark>,
    archive_len: u64,
}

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
    ///
    /// A failed copy resumes at the end of the copied records, from any peer of the same history.
    /// They never outlive this call without their checkpoint.
    pub(super) async fn catch_up(
        self: &Arc<Self>,
        id: ReplicaId,
        fallback: Slot,
    ) -> Result<(), ReplicaError> {
        let _writer = self.checkpoints.writer.lock().await;
        let (base, base_len) = {
            let applied = self.applied.lock();
            (applied.mark, applied.archive_len)
        };
        let mut progress = Progress { mark: base, archive_len: base_len };
        let mut resume_deadline = Instant::now();
        loop {
            let slot = self.find_nearest_ready_peer().unwrap_or(fallback);
            let start_len = progress.archive_len;
            match (PeerSource { node: self, id, slot }).copy_ledger(base, &mut progress).await {
                Ok(checkpoint) => {
                    self.access_disk(move |disk| disk.install_checkpoint(&checkpoint)).await?;
                    #[cfg(feature = "simulation")]
                    self.host.observe_catch_up();
                    return self.publish_replaced_state();
                }
                Err(TransferError::Source(cause)) => {
                    tracing::warn!(source = %slot, cause, "the catch-up failed");
                }
                Err(TransferError::Destination(error)) => return Err(error),
            }
            if progress.archive_len > start_len {
                resume_deadline = Instant::now() + RESUME_TIMEOUT;
            }
            // Under a new ID, the leader must confirm the disk again.
            if Instant::now() >= resume_deadline || self.get_current_id() != id {
                // The index must not find bindings that the state does not include.
                return Ok(self
                    .access_disk(move |disk| disk.machine.lock().archive.truncate(base_len))
                    .await?);
            }
            sleep(RESUME_INTERVAL).await;
        }
    }

    fn find_nearest_ready_peer(&self) -> Option<Slot> {
        let now = self.host.get_monotonic_time();
        let peers = self.peers.lock();
        let ready_peers = peers.list_answering(now).filter(|peer| peer.heartbeat.status.is_ready);
        let nearest = ready_peers.min_by_key(|peer| peer.get_round_trip_us().unwrap_or(u64::MAX));
        nearest.map(|peer| peer.heartbeat.status.id.slot)
    }
}

impl PeerSource<'_> {
    /// Copies a checkpoint above `base`, and its archive from `progress`, which a failure advances too.
    async fn copy_ledger(
        &self,
        base: Option<Mark>,
        progress: &mut Progress,
    ) -> Result<Checkpoint, TransferError> {
        let (node, offset) = (self.node, progress.archive_len);
        let checkpoint = self.fetch_checkpoint(base, progress).await?;
        let byte_count = checkpoint.archive_len - offset;
        tracing::info!(source = %self.slot, offset, byte_count, "copying the archive");
        let append_records = |records: Bytes| {
            node.access_disk(move |disk| Ok(disk.machine.lock().archive.append_raw(&records)?))
        };
        let result = copy_archive(self, &checkpoint, offset, append_records).await;
        let archive_len = node.disk.machine.lock().archive.len();
        *progress = Progress { mark: Some(checkpoint.mark), archive_len };
        result.map(|()| checkpoint)
    }

    /// Returns a checkpoint above `base` that continues the history from `progress`.
    async fn fetch_checkpoint(
        &self,
        base: Option<Mark>,
        progress: &Progress,
    ) -> Result<Checkpoint, TransferError> {
        let continues_base = |checkpoint: &Checkpoint| {
            checkpoint.contains_base
                && Some(checkpoint.mark) > base
                && checkpoint.archive_len >= progress.archive_len
        };
        match self.call_peer(Request::GetCheckpoint { base: progress.mark }).await {
            Some(Response::Checkpoint(checkpoint)) if continues_base(&checkpoint) => Ok(checkpoint),
            Some(Response::PartialCheckpoint(partial)) if continues_base(&partial.checkpoint) => {
                complete_checkpoint(self, partial).await
            }
            _ => Err(TransferError::Source("no checkpoint continues the applied history".into())),
        }
    }

    async fn call_peer(&self, request: Request) -> Option<Response> {
        self.node.call_peer(self.id, self.slot, request, READ_TIMEOUT).await
    }
}

impl Source for PeerSource<'_> {
    async fn read_chunk(&self, request: ChunkRequest) -> Result<Bytes, String> {
        match self.call_peer(Request::ReadChunk(request)).await {
            Some(Response::Chunk(chunk)) => Ok(chunk),
            _ => Err(format!("refused, or no reply within {READ_TIMEOUT:?}")),
        }
    }

    async fn verify_archive(&self, checkpoint: Mark, offset: u64, end: u64) {
        self.call_peer(Request::ReadArchive { checkpoint, offset, end }).await;
    }
}
