//! Lets a follower learn of a commit by counting fsync acknowledgements, without waiting for the leader.
//!
//! It applies the leader's own rule: an entry is committed once a quorum has fsynced it while
//! following the leader that proposed it. A follower can then be ahead of the leader, which is why
//! every read goes through the log. See journal/follower-commit.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::{LogPosition, ReplicaId, Slot, is_mutant};
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Group;
use super::types::{to_log_id, to_position, to_raft_vote};
use crate::disk::Vote;
use crate::replica::{Node, PeerMessage};
use crate::state::Members;

/// The latest acknowledgement of each slot.
#[derive(Default)]
pub struct FlushPoints {
    points: Mutex<BTreeMap<Slot, (LogPosition, ReplicaId)>>,
    has_changed: Notify,
}

impl FlushPoints {
    pub fn record_flush(&self, id: ReplicaId, position: LogPosition) {
        let mut points = self.points.lock();
        let point = points.entry(id.slot).or_insert((position, id));
        *point = (position, id).max(*point);
        self.has_changed.notify_one();
    }

    /// Returns the highest entry of `last_log`'s leader, up to `last_log`, that a quorum has fsynced.
    fn find_committed(&self, members: &Members, last_log: LogPosition) -> Option<LogPosition> {
        let points = self.points.lock();
        let acknowledgements = points.values().filter(|(position, _)| {
            (position.term, position.leader) == (last_log.term, last_log.leader)
                || is_mutant!(CommitsEarlierTermOnFollower)
        });
        let has_quorum = |candidate: &LogPosition| {
            members.has_quorum(|voter| {
                acknowledgements.clone().any(|(position, id)| *id == voter && position >= candidate)
            })
        };
        let committed =
            acknowledgements.clone().map(|(position, _)| *position).filter(has_quorum).max()?;
        Some(committed.min(last_log))
    }
}

/// Tells the other followers of each fsync.
pub async fn announce_flushes(node: Arc<Node>, group: Arc<Group>) {
    let mut progress = group.raft.watch_log_progress();
    while let Ok(point) = progress.next().await {
        // An entry that a later leader replicated does not count: a third leader can still replace it.
        if let Some(point) = point
            && let Some(log_id) = point.last_log_id
            && point.vote.committed
            && point.vote.leader_id == log_id.leader_id
        {
            let position = to_position(&log_id);
            group.record_flush(group.id, position);
            for slot in node.config.list_peer_slots().filter(|slot| *slot != position.leader.slot) {
                node.send_to_peer(group.id, slot, PeerMessage::Flushed(position));
            }
        }
    }
}

/// Commits locally what a quorum has fsynced.
pub async fn count_flushes(node: Arc<Node>, group: Arc<Group>) {
    let mut last_committed = None;
    loop {
        group.flush_points.has_changed.notified().await;
        if let Some(committed) =
            find_committed(&node, &group).filter(|committed| Some(*committed) > last_committed)
        {
            last_committed = Some(committed);
            let vote = to_raft_vote(Vote {
                term: committed.term,
                candidate: committed.leader,
                is_elected: true,
            });
            let log_id = Some(to_log_id(committed));
            let request = AppendEntriesRequest {
                vote,
                prev_log_id: log_id,
                entries: Vec::new(),
                leader_commit: log_id,
            };
            let _ = group.raft.append_entries(request).await;
        }
    }
}

fn find_committed(node: &Node, group: &Group) -> Option<LogPosition> {
    let (last_log, last_membership) = {
        let log = node.disk.log.lock();
        (log.get_last()?, log.list_memberships(None).last().copied())
    };
    let applied = node.applied.lock();
    let (members_position, members) = applied.members.as_ref()?;
    // During a membership change only the leader counts.
    if last_log.leader.slot == group.id.slot || last_membership > Some(*members_position) {
        return None;
    }
    let committed = group.flush_points.find_committed(members, last_log)?;
    (Some(committed) > applied.mark.map(|mark| mark.position)).then_some(committed)
}
