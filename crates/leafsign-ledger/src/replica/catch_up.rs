//! Joining a group: having the disk's history confirmed, and pulling what the log no longer holds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{Checkpoint, ChunkRequest};
use leafsign_protocol::{LogPosition, Mark, ReplicaId, Slot};

use super::lifecycle::Task;
use super::messages::HistoryOutline;
use super::{Node, Request, Response};
use crate::ReplicaError;
use crate::transfer::{Source, TransferError, complete_checkpoint, copy_archive};

const CONFIRM_TIMEOUT: Duration = Duration::from_millis(700);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A joiner that is further behind copies the archive, which is faster than replaying entries.
const MAX_REPLAYED_COUNT: u64 = 30_000;

/// The peer at `slot`, called under `id`.
struct PeerSource<'a> {
    node: &'a Arc<Node>,
    id: ReplicaId,
    slot: Slot,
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
    pub(super) async fn catch_up(
        self: &Arc<Self>,
        id: ReplicaId,
        fallback: Slot,
    ) -> Result<(), ReplicaError> {
        let now = self.host.get_monotonic_time();
        let slot = {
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
        let source = PeerSource { node: self, id, slot };
        let copy_ledger = async {
            let checkpoint = source.fetch_checkpoint(base).await?;
            let byte_count = checkpoint.archive_len - base_len;
            tracing::info!(source = %slot, byte_count, "copying the archive");
            let append_records = |records: Bytes| {
                self.access_disk(move |disk| {
                    Ok(disk.machine.lock().archive.append_raw(&records)?)
                })
            };
            copy_archive(&source, &checkpoint, base_len, append_records).await?;
            Ok(checkpoint)
        };
        match copy_ledger.await {
            Ok(checkpoint) => {
                self.access_disk(move |disk| disk.install_checkpoint(&checkpoint)).await?;
                #[cfg(feature = "simulation")]
                self.host.observe_catch_up();
                self.publish_replaced_state()
            }
            Err(TransferError::Source(cause)) => {
                tracing::warn!(source = %slot, cause, "the catch-up failed");
                // The index must not find bindings that the state does not include.
                Ok(self
                    .access_disk(move |disk| disk.machine.lock().archive.truncate(base_len))
                    .await?)
            }
            Err(TransferError::Destination(error)) => Err(error),
        }
    }
}

impl PeerSource<'_> {
    /// Returns a checkpoint that continues the history from `base`.
    async fn fetch_checkpoint(&self, base: Option<Mark>) -> Result<Checkpoint, TransferError> {
        let continues_base =
            |checkpoint: &Checkpoint| checkpoint.contains_base && Some(checkpoint.mark) > base;
        match self.call_peer(Request::GetCheckpoint { base }).await {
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
