//! How far a follower may move its head's mark (H12).
//!
//! A leader that resumes from a memory snapshot sends a second fork of its ballot before its head stops
//! it. With marks on both forks, no log might pass a majority. See journal/bug-reverted-leader.md.

use leafsign_protocol::{Mark, Priority, ReplicaId, is_mutant};

use super::acknowledgements::{Acknowledgement, Acknowledgements};
use super::{Confirmation, Message, Output, Raft};

/// What shows a follower that no other fork of its log's ballot can get a majority's marks.
#[derive(Clone, Debug, Default)]
pub(super) struct MarkLimit {
    /// How many entries of this log an append has shown to be in the leader's head.
    leader_count: u64,
    /// The fsyncs of the other followers.
    syncs: Acknowledgements,
}

impl MarkLimit {
    pub fn raise_leader_count(&mut self, count: u64) {
        self.leader_count = self.leader_count.max(count);
    }
}

impl Raft {
    /// Returns how many entries the head's mark may cover once they are durable.
    pub fn get_markable_count(&self) -> u64 {
        if self.is_leader() || is_mutant!(MarksAnyFork) {
            return self.log.get_next_index();
        }
        let MarkLimit { leader_count, syncs } = &self.mark_limit;
        // A follower keeps the first fork that it gets, so only one fork reaches a majority of them.
        let is_synced_by_majority = |count: &u64| {
            self.log.get_members().has_quorum(|voter| match voter == self.id {
                true => self.durable_count >= *count,
                false => syncs.find_acknowledged_count(voter) >= Some(*count),
            })
        };
        let synced_counts = syncs.list_counts().chain([self.durable_count]);
        // Another follower's acknowledgement has met this limit too.
        let counts = self.acknowledgements.list_counts().chain([*leader_count]);
        counts.chain(synced_counts.filter(is_synced_by_majority)).fold(self.commit_count, u64::max)
    }

    /// Returns how many entries of this log the head has acknowledged.
    pub fn get_marked_count(&self) -> u64 {
        self.acknowledgements.find_acknowledged_count(self.id).unwrap_or(0)
    }

    /// Returns how many entries of this leader are in its head, or are committed.
    pub(super) fn get_leader_marked_count(&self) -> u64 {
        self.get_marked_count().max(self.commit_count)
    }

    /// Tells the other followers of an fsync that cannot be marked yet. They can then commit although
    /// the leader's disk or store is slow.
    pub(super) fn announce_sync(&mut self) {
        if self.get_markable_count() >= self.durable_count || !self.has_heard_leader() {
            return;
        }
        let (ballot, has_head) = (self.vote, self.has_head());
        let durable = self.log.get_mark_before(self.durable_count);
        let message = Message::Progress { ballot, durable, mark: None, has_head };
        for to in self.list_peer_slots().filter(|slot| *slot != ballot.leader.slot) {
            let message = message.clone();
            self.outputs.push(Output::Send { to, priority: Priority::Control, message });
        }
    }

    /// Records that the follower `from` has fsynced its log up to `mark`.
    pub(super) fn record_sync(&mut self, from: ReplicaId, mark: Mark) {
        let confirmation = Confirmation::default();
        self.mark_limit.syncs.record_acknowledgement(Acknowledgement { from, mark, confirmation });
        self.match_syncs();
    }

    /// Call it after an append.
    pub(super) fn match_syncs(&mut self) {
        self.mark_limit.syncs.match_entries(&self.log, self.vote);
    }
}
