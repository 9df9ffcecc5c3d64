//! The library's state machine, over the node's applied state.
//!
//! A library snapshot carries no data. It only names the latest checkpoint: a replica that is
//! behind it stops Raft and pulls the archive itself (`replica::catch_up`).

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{RaftSnapshotBuilder, Snapshot, SnapshotMeta};

use super::report_failure;
use super::types::{Types, to_log_id, to_position, to_stored_membership};
use crate::replica::Node;

const DECODE_AHEAD_COUNT: usize = 4;

#[derive(Clone)]
pub struct StateMachine {
    node: Arc<Node>,
    is_stopped: Arc<AtomicBool>,
}

impl StateMachine {
    pub fn new(node: Arc<Node>, is_stopped: Arc<AtomicBool>) -> Self {
        Self { node, is_stopped }
    }

    fn get_snapshot(&self) -> SnapshotOf<Types, ()> {
        let checkpoint = self.node.checkpoints.get_latest();
        let meta = SnapshotMeta {
            last_log_id: checkpoint.position.map(to_log_id),
            last_membership: to_stored_membership(checkpoint.members.as_ref()),
        };
        Snapshot { meta, snapshot: () }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let state = &self.node.disk.machine.lock().state;
        let last_applied = state.history.get_mark().map(|mark| to_log_id(mark.position));
        Ok((last_applied, to_stored_membership(state.members.as_ref())))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let node = &self.node;
        let decode = |(entry, responder): EntryResponder<Types>| async move {
            Ok((node.decode_entry(to_position(&entry.log_id), entry.payload).await, responder))
        };
        let mut entries = entries.map_ok(decode).try_buffered(DECODE_AHEAD_COUNT);
        while let Some((entry, responder)) = entries.try_next().await? {
            {
                let machine = self.node.disk.machine.lock();
                if self.is_stopped.load(Ordering::Relaxed) {
                    return Err(io::Error::other("this Raft instance has stopped"));
                }
                self.node
                    .apply_entry(machine, entry)
                    .map_err(|error| report_failure(&self.node, error))?;
            }
            if let Some(responder) = responder {
                responder.send(());
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        Err(io::Error::other(format!("snapshot {meta} is ahead of the applied state")))
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(Some(self.get_snapshot()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(self.get_snapshot())
    }
}
