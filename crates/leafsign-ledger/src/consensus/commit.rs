//! The commit rule, which the leader and the followers share: an entry is committed once the heads
//! of a quorum hold it, or a later entry of its ballot.
//!
//! A follower can then be ahead of the leader, which is why every read goes through the log.
//! See journal/follower-commit.md.

use leafsign_protocol::{Ballot, LogPosition, Mark, Priority, ReplicaId, is_mutant};

use super::acknowledgements::Acknowledgement;
use super::{Confirmation, Message, Raft};

impl Raft {
    /// Returns the durable entry that the head's mark can move to (H3, H12).
    pub(super) fn find_next_mark(&self) -> Option<Mark> {
        let is_due =
            self.replication.as_ref().is_none_or(|it| !it.awaits_backlog(self.durable_count));
        self.find_mark_within(self.get_markable_count()).filter(|_| is_due)
    }

    /// Returns the last durable one of the first `max_count` entries, if H3 lets the mark move there.
    fn find_mark_within(&self, max_count: u64) -> Option<Mark> {
        let (head, durable) = (self.head?, self.get_durable_mark(max_count)?);
        let covers_mark = self.log.covers_mark(head.mark) || is_mutant!(MovesMarkAcrossFork);
        let is_later = head.mark.is_none_or(|mark| mark.position < durable.position);
        // Without a leader, the heads stay as a restart found them, so that their rollback shows (S7).
        let is_current = durable.position.ballot() == self.vote && self.has_heard_leader();
        (is_current && covers_mark && is_later).then_some(durable)
    }

    /// Tells the peers of the head's new `mark`, which is of `ballot`.
    pub(super) fn announce_mark(&mut self, ballot: Ballot, mark: Option<Mark>) {
        let confirmation = self.get_acknowledging_confirmation();
        let message = Message::Acknowledge { ballot, durable: mark, confirmation };
        if self.config.follower_commit || self.is_leader() {
            self.broadcast(Priority::Control, &message);
        } else if ballot.leader.slot != self.id.slot {
            self.send_control(ballot.leader.slot, message);
        }
        self.count_acknowledgement(self.id, ballot, mark, confirmation);
    }

    /// Keeps the leader's window open if no write of the head will acknowledge the log's end.
    pub(super) fn report_unacknowledged_progress(&mut self) {
        if is_mutant!(AcknowledgesBeforeHeadWrite) {
            self.announce_mark(self.vote, self.get_durable_mark(u64::MAX));
        } else if !self.permissions.can_write_head || self.find_mark_within(u64::MAX).is_none() {
            self.report_progress();
        }
    }

    /// Sends the leader an acknowledgement of the head's mark, or else how far the log reaches.
    pub(super) fn report_progress(&mut self) {
        let ballot = self.vote;
        let durable =
            self.replacement.last().map(|entry| entry.mark).or(self.get_durable_mark(u64::MAX));
        let is_current =
            |mark: Option<Mark>| mark.is_some_and(|mark| mark.position.ballot() == ballot);
        let confirmation = self.get_acknowledging_confirmation();
        let message = match self.head.filter(|_| self.permissions.can_write_head) {
            Some(head) if is_current(head.mark) && self.is_intact() => {
                Message::Acknowledge { ballot, durable: head.mark, confirmation }
            }
            Some(head) if !is_current(head.mark) && !is_current(durable) => {
                Message::Acknowledge { ballot, durable, confirmation }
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

    fn get_durable_mark(&self, max_count: u64) -> Option<Mark> {
        let count = if is_mutant!(AcknowledgesBeforeSync) {
            self.log.get_next_index()
        } else {
            self.durable_count
        };
        self.log.get_mark_before(count.min(max_count))
    }

    pub(super) fn count_acknowledgement(
        &mut self,
        from: ReplicaId,
        ballot: Ballot,
        durable: Option<Mark>,
        confirmation: Confirmation,
    ) {
        // An entry that a later leader replicated does not count: a third leader can still replace it.
        let is_countable = |mark: &Mark| {
            mark.position.ballot() == ballot || is_mutant!(CommitsEarlierTermOnFollower)
        };
        if let Some(mark) = durable.filter(is_countable) {
            self.acknowledgements.record_acknowledgement(Acknowledgement {
                from,
                mark,
                confirmation,
            });
            self.count_quorum();
        }
    }

    /// Call it after an acknowledgement or an append.
    pub(super) fn count_quorum(&mut self) {
        self.acknowledgements.match_entries(&self.log, self.vote);
        // During a membership change only the leader counts.
        if !(self.is_leader()
            || (self.config.follower_commit && self.log.is_membership_committed(self.commit_count)))
        {
            return;
        }
        let has_quorum = |mark: &Mark| {
            self.has_confirmed_quorum(|voter| self.find_acknowledgement(voter, mark.position))
                || (is_mutant!(CountsUnconfirmedAcknowledgement) && self.has_majority(mark))
        };
        if let Some(mark) = self.list_uncommitted_marks().filter(has_quorum).max() {
            self.raise_commit_count(mark.position.index + 1);
        }
    }

    /// Returns this leader's last entry that a majority has acknowledged, unless it is committed.
    pub(super) fn find_blocked_mark(&self) -> Option<Mark> {
        let marks = self.list_uncommitted_marks();
        marks.filter(|mark| mark.position.ballot() == self.vote && self.has_majority(mark)).max()
    }

    /// Returns how `voter` has acknowledged the entry of this log at `position`, if it has.
    pub(super) fn find_acknowledgement(
        &self,
        voter: ReplicaId,
        position: LogPosition,
    ) -> Option<Confirmation> {
        let covers_position = |mark: &Mark| {
            mark.position.ballot() == position.ballot() && mark.position.index >= position.index
        };
        let matched = self.acknowledgements.matched.get(&voter.slot).filter(|it| {
            (it.from == voter || is_mutant!(CountsLearnerAcknowledgement))
                && covers_position(&it.mark)
        });
        let own =
            matched.map(|it| self.classify_acknowledgement(voter.slot, it.confirmation, position));
        own.or_else(|| {
            let head = self.find_proxied_head(voter)?;
            let mark = head.mark.filter(covers_position)?;
            (head.vote == position.ballot() && self.log.contains(&mark) == Some(true))
                .then(|| Confirmation::from_proxied_head(head))
        })
    }

    fn has_majority(&self, mark: &Mark) -> bool {
        self.log.get_members().has_quorum(|voter| {
            self.find_acknowledgement(voter, mark.position).is_some_and(Confirmation::is_own)
        })
    }

    fn list_uncommitted_marks(&self) -> impl Iterator<Item = Mark> {
        let marks = self.acknowledgements.matched.values().map(|it| it.mark);
        marks.filter(|mark| mark.position.index >= self.commit_count)
    }
}
