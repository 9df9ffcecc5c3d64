//! The commit rule, which the leader and the followers share: an entry is committed once the heads
//! of a quorum hold it, or a later entry of its ballot.
//!
//! A follower can then be ahead of the leader, which is why every read goes through the log.
//! See journal/follower-commit.md.

use std::collections::BTreeMap;

use leafsign_protocol::{Ballot, LogPosition, Mark, Priority, ReplicaId, Slot, is_mutant};

use super::{Message, Raft};

/// Acknowledgements per slot that may wait for their entries.
const MAX_EARLY_COUNT: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    /// The latest acknowledgement of each slot whose hash matches this log.
    matched: BTreeMap<Slot, (ReplicaId, LogPosition)>,
    /// Acknowledgements that overtook their entries, oldest first.
    early: BTreeMap<Slot, Vec<(ReplicaId, Mark)>>,
}

impl Acknowledgements {
    /// Returns how many entries of this log `id` has acknowledged.
    pub fn find_acknowledged_count(&self, id: ReplicaId) -> Option<u64> {
        let (matched_id, position) = self.matched.get(&id.slot)?;
        (*matched_id == id).then_some(position.index + 1)
    }
}

impl Raft {
    /// Returns the durable entry that the head's mark can move to (H3).
    pub(super) fn find_next_mark(&self) -> Option<Mark> {
        let (head, durable) = (self.head?, self.get_durable_mark()?);
        let passes_mark = self.log.passes(head.mark) || is_mutant!(MovesMarkAcrossFork);
        let is_later = head.mark.is_none_or(|mark| mark.position < durable.position);
        // Without a leader, the heads stay as a restart found them, so that their rollback shows (S7).
        let is_current = durable.position.ballot() == self.vote && self.has_heard_leader();
        (is_current && passes_mark && is_later).then_some(durable)
    }

    /// Tells the peers of the head's new `mark`, which is of `ballot`.
    pub(super) fn announce_mark(&mut self, ballot: Ballot, mark: Option<Mark>) {
        let message = Message::Acknowledge { ballot, durable: mark };
        if self.config.follower_commit {
            self.broadcast(Priority::Control, &message);
        } else if ballot.leader.slot != self.id.slot {
            self.send_control(ballot.leader.slot, message);
        }
        self.count_acknowledgement(self.id, ballot, mark);
    }

    /// Keeps the leader's window open if no write of the head will acknowledge the log's end.
    pub(super) fn report_unacknowledged_progress(&mut self) {
        if is_mutant!(AcknowledgesBeforeHeadWrite) {
            self.announce_mark(self.vote, self.get_durable_mark());
        } else if !self.permissions.can_write_head || self.find_next_mark().is_none() {
            self.report_progress();
        }
    }

    /// Sends the leader an acknowledgement of the head's mark, or else how far the log reaches.
    pub(super) fn report_progress(&mut self) {
        let ballot = self.vote;
        let durable = self.replacement.last().map(|entry| entry.mark).or(self.get_durable_mark());
        let is_current =
            |mark: Option<Mark>| mark.is_some_and(|mark| mark.position.ballot() == ballot);
        let message = match self.head.filter(|_| self.permissions.can_write_head) {
            Some(head) if is_current(head.mark) && self.is_intact() => {
                Message::Acknowledge { ballot, durable: head.mark }
            }
            Some(head) if !is_current(head.mark) && !is_current(durable) => {
                Message::Acknowledge { ballot, durable }
            }
            _ => {
                let mark = self.head.and_then(|head| head.mark);
                Message::Progress { ballot, durable, mark, has_head: self.has_head() }
            }
        };
        if ballot.leader.slot != self.id.slot {
            self.send_control(ballot.leader.slot, message);
        }
    }

    fn get_durable_mark(&self) -> Option<Mark> {
        let count = if is_mutant!(AcknowledgesBeforeSync) {
            self.log.get_next_index()
        } else {
            self.durable_count
        };
        self.log.get_mark_before(count)
    }

    pub(super) fn count_acknowledgement(
        &mut self,
        from: ReplicaId,
        ballot: Ballot,
        durable: Option<Mark>,
    ) {
        // An entry that a later leader replicated does not count: a third leader can still replace it.
        let is_countable = |mark: &Mark| {
            mark.position.ballot() == ballot || is_mutant!(CommitsEarlierTermOnFollower)
        };
        if let Some(mark) = durable.filter(is_countable) {
            let early = self.acknowledgements.early.entry(from.slot).or_default();
            early.truncate(MAX_EARLY_COUNT - 1);
            early.push((from, mark));
            self.count_quorum();
        }
    }

    /// Call it after an acknowledgement or an append.
    pub(super) fn count_quorum(&mut self) {
        let Acknowledgements { matched, early } = &mut self.acknowledgements;
        // An acknowledgement of a lower ballot waits for an entry that will never come.
        let is_comparable = |mark: &Mark| {
            mark.position.index < self.log.get_next_index() || mark.position.ballot() < self.vote
        };
        // One of a higher ballot may wait forever too, so it must not block those that follow it.
        for early in early.values_mut() {
            for (id, mark) in early.extract_if(.., |(_, mark)| is_comparable(mark)) {
                if self.log.contains(&mark) == Some(true) {
                    matched.insert(id.slot, (id, mark.position));
                }
            }
        }
        // During a membership change only the leader counts.
        if self.replication.is_none() && !self.log.is_membership_committed(self.commit_count) {
            return;
        }
        let has_quorum = |candidate: &&LogPosition| {
            self.log.get_members().has_quorum(|voter| {
                matched.get(&voter.slot).is_some_and(|(id, position)| {
                    (*id == voter || is_mutant!(CountsLearnerAcknowledgement))
                        && position.ballot() == candidate.ballot()
                        && position.index >= candidate.index
                })
            })
        };
        let positions = matched.values().map(|(_, position)| position);
        let uncommitted = positions.filter(|position| position.index >= self.commit_count);
        if let Some(position) = uncommitted.filter(has_quorum).max() {
            self.commit_count = position.index + 1;
        }
    }
}
