//! The library's log storage, over [`crate::disk::Log`].

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use leafsign_protocol::is_mutant;
use openraft::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::report_failure;
use super::types::{Types, to_log_id, to_position, to_raft_entry, to_raft_vote, to_vote};
use crate::ReplicaError;
use crate::disk::LogEntry;
use crate::replica::Node;

/// Bytes of entries in one replication request, unless a single entry is larger. Requests are
/// pipelined, and small ones show progress on a slow link.
pub const MAX_REQUEST_LEN: usize = 64 << 10;

/// Group commit: one fsync acknowledges every append that came before it.
#[derive(Default)]
pub struct LogSyncer {
    callbacks: Mutex<Vec<IOFlushed<Types>>>,
    has_appends: Notify,
    /// Held across an fsync, so that acknowledgements stay in order.
    is_syncing: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
pub struct LogStore {
    node: Arc<Node>,
}

impl LogSyncer {
    pub async fn run(node: Arc<Node>) -> Result<(), ReplicaError> {
        loop {
            node.log_syncer.has_appends.notified().await;
            Self::sync_log(&node).await?;
        }
    }

    /// Makes all earlier appends durable. After a failure none of them is ever acknowledged.
    pub async fn sync_log(node: &Node) -> Result<(), ReplicaError> {
        let syncer = &node.log_syncer;
        let _is_syncing = syncer.is_syncing.lock().await;
        // A second fsync can succeed although the first one lost the data.
        node.check_health()?;
        // Callbacks first: each one's entries were appended before it was queued.
        let callbacks = std::mem::take(&mut *syncer.callbacks.lock());
        let sync_job = node.disk.log.lock().create_sync_job();
        if let Err(error) = node.host.run_blocking(|| sync_job.run()).await {
            node.fail(error.into());
            return node.check_health();
        }
        callbacks.into_iter().for_each(|callback| callback.io_completed(Ok(())));
        Ok(())
    }
}

impl LogStore {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node }
    }

    fn read_entries(
        &self,
        indexes: std::ops::Range<u64>,
        max_len: usize,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let entries = self.node.disk.log.lock().read_entries(indexes, max_len);
        Ok(entries
            .map_err(|error| report_failure(&self.node, error))?
            .into_iter()
            .map(to_raft_entry)
            .collect())
    }

    /// The library requires every write to follow the completion of the writes before it.
    async fn write_in_order(
        &self,
        write: impl FnOnce(&crate::disk::Disk) -> Result<(), ReplicaError> + Send + 'static,
    ) -> io::Result<()> {
        let result = async {
            LogSyncer::sync_log(&self.node).await?;
            self.node.access_disk(write).await
        };
        result.await.map_err(|error| report_failure(&self.node, error))
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end + 1,
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        self.read_entries(start..end, usize::MAX)
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        self.read_entries(start..end, MAX_REQUEST_LEN)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.node.disk.get_metadata().vote.map(to_raft_vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.node.disk.log.lock();
        Ok(LogState {
            last_purged_log_id: log.get_purged().map(to_log_id),
            last_log_id: log.get_last().map(to_log_id),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let vote = to_vote(vote);
        self.write_in_order(move |disk| disk.update_metadata(|metadata| metadata.vote = Some(vote)))
            .await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
        I::IntoIter: Send,
    {
        let mut log = self.node.disk.log.lock();
        for entry in entries {
            log.append_entry(LogEntry {
                position: to_position(&entry.log_id),
                payload: entry.payload,
            })
            .map_err(|error| report_failure(&self.node, error))?;
        }
        drop(log);
        if is_mutant!(AcknowledgesBeforeSync) {
            callback.io_completed(Ok(()));
        } else {
            self.node.log_syncer.callbacks.lock().push(callback);
        }
        self.node.log_syncer.has_appends.notify_one();
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<Types>>) -> io::Result<()> {
        let last = last_log_id.as_ref().map(to_position);
        self.write_in_order(move |disk| disk.log.lock().truncate_after(last)).await
    }

    async fn purge(&mut self, log_id: LogIdOf<Types>) -> io::Result<()> {
        let deletion = self.node.disk.log.lock().purge_through(to_position(&log_id));
        let node = self.node.clone();
        self.node.host.spawn_blocking(Box::new(move || {
            deletion.run().unwrap_or_else(|error| node.fail(error.into()))
        }));
        Ok(())
    }
}
