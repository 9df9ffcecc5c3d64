//! A follower's handling of its leader's heartbeats and appends.

use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Ballot, Mark, ReplicaId, is_mutant};

use super::deferred_appends::Append;
use super::election::get_next_ballot;
use super::replication::count_entries;
use super::{Entry, Message, Raft};

impl Raft {
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Duration,
        (ballot, sequence): (Ballot, u64),
        commit: Option<Mark>,
        successor: Option<ReplicaId>,
    ) {
        if !self.follow_leader(now, ballot) {
            return self.reject_append(ballot, 0);
        }
        (self.election.successor, self.election.last_heartbeat) = (successor, (ballot, sequence));
        self.election.last_heartbeat_at = now;
        if successor == Some(self.id) {
            for slot in self.list_peer_slots().filter(|slot| *slot != ballot.leader.slot) {
                self.send_control(slot, Message::RelayHeartbeat { ballot, sequence });
            }
        }
        self.election.leader_commit = commit;
        let is_logged = |mark: &Mark| {
            self.log.contains(mark) == Some(true)
                || (is_mutant!(CommitsByIndex) && mark.position.index < self.log.get_next_index())
        };
        if let Some(mark) = commit.filter(is_logged) {
            self.raise_commit_count(mark.position.index + 1);
        }
        self.report_progress();
    }

    pub(super) fn handle_relayed_heartbeat(
        &mut self,
        now: Duration,
        ballot: Ballot,
        sequence: u64,
    ) {
        let (election, interval) = (&mut self.election, self.config.heartbeat_interval);
        let (last_ballot, last_sequence) = election.last_heartbeat;
        if ballot == self.vote && (ballot, sequence) > election.last_heartbeat {
            self.record_indirect_leader_contact(now);
        } else if ballot == last_ballot {
            let later_count = last_sequence.saturating_sub(sequence).try_into().unwrap_or(u32::MAX);
            let lag = now.saturating_sub(election.last_heartbeat_at) + interval * later_count;
            election.relay_timeout =
                (lag + interval * 5 / 4).min(self.config.suspicion_timeout + interval);
        }
    }

    pub(super) fn handle_append(&mut self, now: Duration, append: Append) {
        if !self.follow_leader(now, append.ballot) {
            return self.reject_append(append.ballot, append.stream);
        }
        if let Some(append) = self.deferred_appends.admit_append(append) {
            self.accept_append(now, append);
        }
    }

    /// While `has_backlog`, the leader's appends wait for [`Self::resume_append`].
    pub fn set_applier_backlog(&mut self, has_backlog: bool) {
        self.deferred_appends.has_backlog = has_backlog;
    }

    /// Handles the oldest deferred append that is due, and returns whether there was one. It is no sign
    /// that its leader is still alive.
    pub fn resume_append(&mut self, now: Duration) -> bool {
        let Some(append) = self.deferred_appends.pop_append() else { return false };
        if append.ballot == self.vote {
            self.accept_append(now, append);
            self.confirm_logged_incarnation();
        }
        true
    }

    fn accept_append(&mut self, now: Duration, append: Append) {
        let Append { ballot, stream, previous, entries, unmarked_count } = append;
        let count = count_entries(previous).saturating_add(entries.len() as u64);
        if self.append_entries(previous, entries).is_none() {
            return self.reject_append(ballot, stream);
        }
        match self.replacement.is_empty() {
            true => self.mark_limit.raise_leader_count(count.saturating_sub(unmarked_count)),
            false => self.report_progress(),
        }
        self.match_syncs();
        self.count_quorum();
        self.lead_if_elected(now);
    }

    /// Treats the entries as a late append of the leader, but not as a sign that it is alive.
    pub(super) fn handle_relayed_append(
        &mut self,
        ballot: Ballot,
        previous: Option<Mark>,
        entries: Vec<Bytes>,
    ) {
        // Another follower's vote may have made this replica a candidate already.
        let is_current = [ballot, get_next_ballot(ballot, self.id)].contains(&self.vote);
        if is_current
            && !self.is_leader()
            && ballot.leader.slot != self.id.slot
            && !self.deferred_appends.has_backlog
        {
            self.append_entries(previous, entries);
            self.count_quorum();
        }
    }

    /// Returns `None` at the first entry that does not fit.
    fn append_entries(&mut self, mut previous: Option<Mark>, entries: Vec<Bytes>) -> Option<()> {
        if self.replacement.last().is_none_or(|entry| Some(entry.mark) != previous) {
            self.replacement.clear();
            self.log.can_continue(previous).then_some(())?;
        }
        for bytes in entries {
            let entry = Entry::parse(bytes).ok().filter(|entry| entry.follows(previous))?;
            let (index, commit_count) = (entry.mark.position.index, entry.commit_count);
            previous = Some(entry.mark);
            let is_new = self.log.contains(&entry.mark) == Some(false);
            if !self.replacement.is_empty() || (is_new && index < self.log.get_next_index()) {
                self.extend_replacement(entry)?;
            } else if is_new {
                self.append_entry(entry);
            }
            if self.replacement.is_empty() {
                self.raise_commit_count(commit_count);
            }
        }
        Some(())
    }

    /// Replaces the conflicting entries once the new ones pass every mark that the head can hold,
    /// so that a crash never leaves a log that looks restored (H4).
    fn extend_replacement(&mut self, entry: Entry) -> Option<()> {
        let next_index = self.replacement.first().unwrap_or(&entry).mark.position.index;
        // Only a restore contradicts a commit. Only a reverted or cloned leader contradicts its own
        // ballot, and the rejection makes it start a higher one.
        if next_index < self.commit_count || self.log.get_last_ballot() == self.vote {
            self.replacement.clear();
            return None;
        }
        let is_complete = entry.mark.position.ballot() == self.vote;
        self.replacement.push(entry);
        if is_complete {
            let entries = std::mem::take(&mut self.replacement);
            self.replace_entries(next_index, entries);
        }
        Some(())
    }

    fn reject_append(&mut self, ballot: Ballot, stream: u64) {
        let (last, commit) = (self.log.get_last(), self.get_commit_mark());
        self.send_control(
            ballot.leader.slot,
            Message::Reject { ballot: self.vote, stream, last, commit },
        );
    }
}
