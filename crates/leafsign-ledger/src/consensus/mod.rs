//! Raft, as a value without I/O: [`Raft`] takes messages and time, and returns [`Output`]s.
//!
//! It differs from the paper in five ways. journal/consensus.md justifies the first four.
//!
//! - A [`Ballot`] is a term and its candidate, so ballots are totally ordered and no vote splits.
//! - Entries are matched by [`Mark`], whose hash covers the whole history. A leader that resumed
//!   from a memory snapshot reuses positions, and is then noticed instead of believed.
//! - The acceptor is the slot's head in a store, not the process or its disk. A vote or an
//!   acknowledgement is sent, or counted, only from a [`StoredHead`].
//! - Followers count each other's acknowledgements, and learn of a commit without the leader.
//! - A store can be rolled back, so a quorum does not rely on a head that was just adopted. See
//!   [`Incarnation`] and [`Confirmation`].

mod acknowledgements;
mod commit;
mod confirmation;
mod deferred_appends;
mod election;
mod entry;
mod follower;
mod forks;
mod forwarding;
mod incarnation;
mod invariants;
mod log;
mod mark_limit;
mod members;
mod proxy;
mod regions;
mod replication;
mod routes;
mod succession;
mod suspicions;
#[cfg(test)]
mod tests;
mod ties;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Appended, Ballot, Mark, Priority, ReplicaId, Slot, SlotSet, is_mutant};
use serde::{Deserialize, Serialize};

use self::acknowledgements::Acknowledgements;
pub use self::confirmation::{Confirmation, is_confirmed_quorum};
use self::deferred_appends::{Append, DeferredAppends};
use self::election::{Election, ReceivedVote};
pub use self::entry::Entry;
pub use self::incarnation::Incarnation;
use self::incarnation::OwnIncarnation;
pub use self::log::Log;
use self::mark_limit::MarkLimit;
pub use self::members::Members;
pub use self::regions::Regions;
use self::replication::Replication;
use self::routes::SharedAppend;
use self::succession::Succession;
pub use self::suspicions::Jitter;
pub use crate::quorum::is_majority;
use crate::reservations::{HeadUpdate, StoredHead};

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub heartbeat_interval: Duration,
    /// Silence of the leader after which a follower votes for the leader's successor, and of a
    /// quorum after which the leader does. The peers' jitter lengthens it.
    pub suspicion_timeout: Duration,
    /// Time without a leader after which a voter campaigns.
    pub election_timeout: Duration,
    /// Whether followers count acknowledgements.
    pub follower_commit: bool,
}

#[derive(Clone, Debug)]
pub struct Raft {
    config: Config,
    id: ReplicaId,
    /// The highest ballot that this process follows. No entry of the log has a higher one.
    vote: Ballot,
    /// `None` while this process may not write its slot's head.
    head: Option<StoredHead>,
    /// The head's vote when it was adopted. An earlier process may have led that ballot.
    adopted_vote: Ballot,
    incarnation: OwnIncarnation,
    /// The last head of each other slot that this process has written (H11).
    proxied_heads: BTreeMap<Slot, StoredHead>,
    /// The last reported incarnation of each other slot.
    peer_nonces: BTreeMap<Slot, u64>,
    regions: Regions,
    permissions: Permissions,
    /// The slots that get the log even without a voter.
    learner_slots: SlotSet,
    log: Log,
    /// Counts truncations, so that the sync of a removed entry acknowledges nothing.
    truncation_count: u64,
    durable_count: u64,
    commit_count: u64,
    /// The leader's entries from the first that conflicts with the log, until they reach its ballot.
    replacement: Vec<Entry>,
    deferred_appends: DeferredAppends,
    acknowledgements: Acknowledgements,
    mark_limit: MarkLimit,
    election: Election,
    succession: Succession,
    /// Exists only while this replica leads.
    replication: Option<Replication>,
    outputs: Vec<Output>,
}

/// What the replica allows Raft to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Permissions {
    /// False while the head's store fails, so that the leader waits for no acknowledgement.
    pub can_write_head: bool,
    /// False while nothing shows that the stores were not restored with the disks (S7), and
    /// while the log needs a migration.
    pub may_campaign: bool,
    /// False while a follower may not decode [`Message::SharedAppend`] or [`Message::Silence`].
    pub has_version_5: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Shows that the leader is alive, however long its appends wait in a link's queue.
    Heartbeat {
        ballot: Ballot,
        sequence: u64,
        commit: Option<Mark>,
        successor: Option<ReplicaId>,
    },
    /// The successor has received this heartbeat, so a follower that has not only has a bad link.
    RelayHeartbeat {
        ballot: Ballot,
        sequence: u64,
    },
    /// `entries` continue `previous`. A `Reject` repeats `stream`.
    Append {
        ballot: Ballot,
        stream: u64,
        previous: Option<Mark>,
        entries: Vec<Bytes>,
        /// How many of the last entries, up to the end of these, the leader's head lacks (H12).
        unmarked_count: u64,
    },
    /// If `durable` is of `ballot`, it is the mark in the sender's head. Otherwise it only tells
    /// the leader how far the sender's log reaches.
    Acknowledge {
        ballot: Ballot,
        durable: Option<Mark>,
        confirmation: Confirmation,
    },
    /// The sender's log does not continue with an append, or its vote `ballot` is higher.
    Reject {
        ballot: Ballot,
        stream: u64,
        last: Option<Mark>,
        commit: Option<Mark>,
    },
    /// The leader no longer has the entries that the receiver needs.
    CatchUp {
        ballot: Ballot,
    },
    /// Asks whether the receiver would vote for a log that ends at `last`.
    RequestPreVote {
        last: Option<Mark>,
    },
    GrantPreVote {
        vote: Ballot,
    },
    /// The sender's head holds `ballot` and `mark`, and its log ends at `last` if it is intact.
    Vote {
        ballot: Ballot,
        last: Option<Mark>,
        mark: Option<Mark>,
        incarnation: Option<Incarnation>,
        /// The candidate's incarnation, if the sender has received its own vote for `ballot`.
        answered_nonce: Appended<Option<u64>>,
    },
    /// The sender has fsynced its log up to `durable`, but cannot move its head's `mark` there.
    /// Another follower gets no `mark`.
    Progress {
        ballot: Ballot,
        durable: Option<Mark>,
        mark: Option<Mark>,
        has_head: bool,
    },
    /// Entries of the suspected leader of `ballot`, which its successor has not acknowledged. They
    /// precede the sender's vote, which counts only for a log that holds them.
    RelayAppend {
        ballot: Ballot,
        previous: Option<Mark>,
        entries: Vec<Bytes>,
    },
    /// An append that the receiver passes on within its region. Since cluster version 5.
    SharedAppend(Box<SharedAppend>),
    /// The sender has not heard the leader of `ballot` for half a suspicion timeout. Since cluster version 5.
    Silence {
        ballot: Ballot,
    },
}

#[derive(Clone, Debug)]
pub enum Output {
    Send {
        to: Slot,
        priority: Priority,
        message: Message,
    },
    /// Write and fsync the entry, then call [`Raft::handle_sync`].
    Append {
        entry: Entry,
        truncation_count: u64,
    },
    /// Atomically replace the entries from `next_index` on, then call [`Raft::handle_sync`] (H4).
    Replace {
        next_index: u64,
        entries: Vec<Entry>,
        truncation_count: u64,
    },
    /// Durably empty the log, which continues at `next_index`.
    Reset {
        next_index: u64,
    },
    /// Copy a checkpoint, then call [`Raft::install_checkpoint`].
    CatchUp {
        leader: Slot,
    },
    /// This replica does not hear the leader that the others follow, or as the leader no quorum.
    CutOff,
}

impl Raft {
    /// Starts as a follower. All of `log` is durable. No voter has `id`; it names this replica
    /// until [`Self::adopt_head`].
    pub fn new(config: Config, id: ReplicaId, log: Log, now: Duration) -> Self {
        let logged_commits = log.iter_from(log.get_first_index()).map(|entry| entry.commit_count);
        Self {
            config,
            id,
            vote: log.get_last_ballot(),
            head: None,
            adopted_vote: Ballot::default(),
            incarnation: OwnIncarnation::new(id.nonce),
            proxied_heads: BTreeMap::new(),
            peer_nonces: BTreeMap::new(),
            regions: Regions::default(),
            permissions: Permissions::default(),
            learner_slots: SlotSet::default(),
            truncation_count: 0,
            durable_count: log.get_next_index(),
            commit_count: logged_commits.fold(log.get_first_index(), u64::max),
            replacement: Vec::new(),
            deferred_appends: DeferredAppends::default(),
            acknowledgements: Acknowledgements::default(),
            mark_limit: MarkLimit::default(),
            election: Election::new(id, now),
            succession: Succession::default(),
            replication: None,
            outputs: Vec::new(),
            log,
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.id
    }

    pub fn get_vote(&self) -> Ballot {
        self.vote
    }

    pub fn get_log(&self) -> &Log {
        &self.log
    }

    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    pub fn get_durable_count(&self) -> u64 {
        self.durable_count
    }

    pub fn get_commit_mark(&self) -> Option<Mark> {
        self.log.get_mark_before(self.commit_count)
    }

    /// Returns whether the log holds all that this slot has acknowledged.
    pub fn is_intact(&self) -> bool {
        self.head.is_some_and(|head| self.log.covers_mark(head.mark))
    }

    /// Returns whether this replica can vote and acknowledge.
    pub fn has_head(&self) -> bool {
        self.head.is_some() && self.permissions.can_write_head
    }

    /// Returns whether a live leader has committed an entry, and has none left to commit.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.get_leader(now).is_some()
            && self.commit_count == self.log.get_next_index()
            && self.log.get_last_ballot() == self.vote
            && (self.is_leader() || self.election.leader_commit == self.get_commit_mark())
    }

    pub fn is_leader(&self) -> bool {
        self.replication.is_some()
    }

    pub fn is_voter(&self) -> bool {
        self.log.get_members().is_voter(self.id)
    }

    /// Returns the leader, unless it has been silent for the suspicion timeout.
    pub fn get_leader(&self, now: Duration) -> Option<ReplicaId> {
        (self.is_leader() || self.has_live_leader(now)).then_some(self.vote.leader)
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.check_invariants();
        std::mem::take(&mut self.outputs)
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn get_deadline(&self) -> Duration {
        self.get_role_deadline().min(self.get_silence_deadline().unwrap_or(Duration::MAX))
    }

    fn get_role_deadline(&self) -> Duration {
        match &self.replication {
            Some(replication) => replication.get_deadline(),
            None => self.election.get_deadline(&self.config),
        }
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.report_silence(now);
        let Some(lateness) = now.checked_sub(self.get_role_deadline()) else { return };
        // A stall of this process says nothing about its peers, whose frames are still unread.
        let stall =
            if lateness > self.config.heartbeat_interval { lateness } else { Duration::ZERO };
        match self.is_leader() {
            true => self.send_heartbeats(now, stall),
            false => self.check_leader(now, stall),
        }
    }

    pub fn handle_message(&mut self, now: Duration, from: ReplicaId, message: Message) {
        self.election.suspicions.record_message(now, from);
        match message {
            Message::Silence { ballot } => self.handle_silence(now, from, ballot),
            Message::Heartbeat { ballot, sequence, commit, successor } => {
                self.handle_heartbeat(now, (ballot, sequence), commit, successor)
            }
            Message::RelayHeartbeat { ballot, sequence } => {
                self.handle_relayed_heartbeat(now, ballot, sequence)
            }
            Message::Append { ballot, stream, previous, entries, unmarked_count } => {
                let append = Append { ballot, stream, previous, entries, unmarked_count };
                self.handle_append(now, append)
            }
            Message::SharedAppend(append) => {
                let own_append = self.forward_append(*append);
                self.handle_message(now, from, own_append)
            }
            Message::RelayAppend { ballot, previous, entries } => {
                self.handle_relayed_append(ballot, previous, entries)
            }
            Message::Acknowledge { ballot, durable, confirmation } => {
                if durable.is_some_and(|mark| {
                    mark.position.ballot() == self.vote
                        && mark.position.index >= self.log.get_next_index()
                }) {
                    self.record_indirect_leader_contact(now);
                }
                self.record_progress(now, from, ballot, durable, true);
                self.count_acknowledgement(from, ballot, durable, confirmation);
            }
            Message::Reject { ballot, stream, last, commit } => {
                self.handle_reject(now, from, ballot, stream, [last, commit])
            }
            Message::CatchUp { ballot } if ballot == self.vote && !self.is_leader() => {
                self.outputs.push(Output::CatchUp { leader: from.slot })
            }
            Message::CatchUp { .. } => {}
            Message::RequestPreVote { last } => self.handle_pre_vote_request(now, from, last),
            Message::GrantPreVote { vote } => self.handle_pre_vote(now, from, vote),
            Message::Vote {
                ballot,
                last,
                mark,
                incarnation,
                answered_nonce: Appended(answered_nonce),
            } => self.handle_vote(
                now,
                ReceivedVote { from, ballot, last, mark, incarnation, answered_nonce },
            ),
            Message::Progress { durable: Some(mark), .. } if !self.is_leader() => {
                self.record_sync(from, mark)
            }
            Message::Progress { ballot, durable, mark, has_head } => {
                if !self.check_fork(now, ballot, mark) {
                    self.record_progress(now, from, ballot, durable, has_head);
                }
            }
        }
        self.confirm_logged_incarnation();
    }

    /// Records that the entries up to `mark` are durable.
    pub fn handle_sync(&mut self, truncation_count: u64, mark: Mark) {
        assert!(
            truncation_count != self.truncation_count || self.log.contains(&mark) != Some(false),
            "the synced entry {} is not in the log",
            mark.position
        );
        let is_current = truncation_count == self.truncation_count
            || (is_mutant!(AcceptsStaleSync) && mark.position.index < self.log.get_next_index());
        if is_current && mark.position.index >= self.durable_count {
            self.durable_count = mark.position.index + 1;
            self.report_unacknowledged_progress();
            self.announce_sync();
        }
    }

    /// Appends an entry, and returns its index. This replica must lead.
    pub fn propose(&mut self, now: Duration, payload: &[u8]) -> u64 {
        self.append_own_entry(now, None, payload)
    }

    pub fn get_regions(&self) -> &Regions {
        &self.regions
    }

    /// A slot keeps the first region that this process learns for it.
    pub fn add_regions(&mut self, regions: &Regions) {
        self.regions.add_missing(regions);
    }

    pub fn set_permissions(&mut self, permissions: Permissions) {
        self.permissions = permissions;
    }

    /// Names the slots that get the log even without a voter. A slot that is being removed must not be
    /// among them: with the entry that removes it, it would refuse its vote and could not campaign.
    pub fn set_learner_slots(&mut self, now: Duration, slots: SlotSet) {
        if std::mem::replace(&mut self.learner_slots, slots) != slots {
            self.update_followers(now);
        }
    }

    /// Takes the ID and the vote of `head`, whichever process wrote it. `nonce` names the new
    /// incarnation, and must differ from all earlier ones.
    pub fn adopt_head(&mut self, now: Duration, head: StoredHead, nonce: u64) {
        self.release_head(now);
        self.incarnation.adopt_head(*head, nonce);
        let vote = if is_mutant!(ForgetsVote) { Ballot::default() } else { head.vote };
        (self.id, self.head, self.adopted_vote) = (head.id, Some(head), vote);
        self.vote = vote.max(self.log.get_last_ballot());
        self.election = Election::new(head.id, now);
    }

    /// Stops leading, voting and acknowledging. The log still follows a leader, as after a restart.
    pub fn release_head(&mut self, now: Duration) {
        self.raise_vote(self.vote);
        self.vote = self.log.get_last_ballot();
        (self.head, self.election) = (None, Election::new(self.id, now));
    }

    /// Returns what the head must hold before the next vote or acknowledgement (H1).
    pub fn get_head_update(&self) -> Option<HeadUpdate> {
        let head = self.head?;
        let mark = self.find_next_mark();
        let is_vote_due = self.election.unsent_vote.is_some() && head.vote < self.vote;
        (mark.is_some() || is_vote_due)
            .then_some(HeadUpdate { vote: self.vote.max(head.vote), mark: mark.or(head.mark) })
    }

    /// Sends the vote or the acknowledgement that waited for `head`.
    pub fn handle_head_write(&mut self, now: Duration, head: StoredHead) {
        let earlier = self.head.replace(head).expect("only an adopted head is written");
        earlier.check_successor(&head);
        let position = head.mark.map(|mark| mark.position);
        assert!(
            position.is_none_or(|position| position.ballot() <= head.vote),
            "the ballot of mark {position:?} exceeds vote {:?}",
            head.vote
        );
        self.incarnation.record_head(*head);
        if head.mark != earlier.mark {
            self.announce_mark(head.vote, head.mark);
            self.confirm_logged_incarnation();
        }
        self.send_stored_vote(now);
    }

    /// Leads the epoch that `head` was claimed for, with the first `kept_count` entries of the log
    /// and with `members` as its voters.
    pub fn start_epoch(
        &mut self,
        now: Duration,
        head: StoredHead,
        kept_count: u64,
        members: Members,
        payload: &[u8],
    ) {
        assert_eq!((head.vote.leader, head.vote.term.number), (head.id, 0), "no own claim");
        self.check_epoch_vote(head.vote);
        let nonce = self.get_incarnation().nonce;
        self.adopt_head(now, head, nonce);
        self.lead_epoch(now, head.vote, kept_count, members, payload);
        // The head has promised nothing in the new epoch, so it has lost nothing.
        self.confirm_incarnation(nonce, self.log.get_last().expect("it has an entry").position);
    }

    /// Like [`Self::start_epoch`], for a `vote` whose leader has no head. Only the other voters count.
    pub fn start_epoch_without_head(
        &mut self,
        now: Duration,
        vote: Ballot,
        kept_count: u64,
        members: Members,
        payload: &[u8],
    ) {
        self.check_epoch_vote(vote);
        self.release_head(now);
        (self.id, self.adopted_vote) = (vote.leader, vote);
        self.lead_epoch(now, vote, kept_count, members, payload);
    }

    /// Returns whether this replica leads by [`Self::start_epoch_without_head`].
    pub fn is_leader_without_head(&self) -> bool {
        self.is_leader() && self.head.is_none()
    }

    /// Continues after a durable checkpoint at `mark`, whose membership is `members`. Without a
    /// mark, the log starts again from nothing.
    pub fn install_checkpoint(&mut self, now: Duration, mark: Option<Mark>, members: Members) {
        assert!(!self.is_leader(), "a leader cannot install a checkpoint");
        let next_index = mark.map_or(0, |mark| mark.position.index + 1);
        self.election = Election::new(self.id, now);
        if mark.is_some_and(|mark| self.log.contains(&mark) == Some(true)) {
            self.raise_commit_count(next_index);
            return;
        }
        self.log = Log::new(mark, members);
        self.truncation_count += 1;
        (self.durable_count, self.commit_count) = (next_index, next_index);
        self.vote = self.vote.max(self.log.get_last_ballot());
        (self.acknowledgements, self.mark_limit, self.replacement) = Default::default();
        self.outputs.push(Output::Reset { next_index });
    }

    /// Frees the oldest entries before `applied_count` that exceed `retention_bytes`.
    pub fn compact_log(&mut self, applied_count: u64, retention_bytes: usize) {
        self.log.compact(applied_count.min(self.durable_count), retention_bytes);
    }

    fn lead_epoch(
        &mut self,
        now: Duration,
        vote: Ballot,
        kept_count: u64,
        members: Members,
        payload: &[u8],
    ) {
        if kept_count < self.log.get_next_index() {
            self.replace_entries(kept_count, Vec::new());
        }
        self.vote = vote;
        self.start_leading(now, Some(members), payload);
    }

    fn append_entry(&mut self, entry: Entry) {
        let (ballot, last_ballot) = (entry.mark.position.ballot(), self.log.get_last_ballot());
        assert!(
            (last_ballot..=self.vote).contains(&ballot),
            "entry ballot {ballot:?} is not between the log's {last_ballot:?} and vote {:?}",
            self.vote
        );
        self.log.append(entry.clone());
        self.outputs.push(Output::Append { entry, truncation_count: self.truncation_count });
    }

    /// Replaces the entries from `next_index` on, none of which is committed.
    fn replace_entries(&mut self, next_index: u64, entries: Vec<Entry>) {
        let commit_count = self.commit_count;
        assert!(next_index >= commit_count, "index {next_index} is below commit {commit_count}");
        self.log.truncate(next_index);
        entries.iter().for_each(|entry| self.log.append(entry.clone()));
        self.truncation_count += 1;
        self.durable_count = self.durable_count.min(next_index);
        (self.acknowledgements, self.mark_limit) = Default::default();
        let truncation_count = self.truncation_count;
        self.outputs.push(Output::Replace { next_index, entries, truncation_count });
    }

    /// Records that at least the first `count` entries are committed.
    pub fn raise_commit_count(&mut self, count: u64) {
        let next_index = self.log.get_next_index();
        assert!(count <= next_index, "commit count {count} exceeds the log's {next_index} entries");
        self.commit_count = self.commit_count.max(count);
    }

    /// Follows `ballot` from now on, which is at least the vote.
    fn raise_vote(&mut self, ballot: Ballot) {
        assert!(ballot >= self.vote, "ballot {ballot:?} is below vote {:?}", self.vote);
        (self.vote, self.replication, self.election.unsent_vote) = (ballot, None, None);
        self.replacement.clear();
    }

    fn list_peer_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        let voter_slots = self.log.get_members().get_slots();
        self.learner_slots
            .iter()
            .fold(voter_slots, SlotSet::with_slot)
            .without_slot(self.id.slot)
            .iter()
    }

    fn send_control(&mut self, to: Slot, message: Message) {
        self.check_promise(&message);
        self.outputs.push(Output::Send { to, priority: Priority::Control, message });
    }

    fn broadcast(&mut self, priority: Priority, message: &Message) {
        self.check_promise(message);
        let send = |to| Output::Send { to, priority, message: message.clone() };
        let sends = self.list_peer_slots().map(send);
        self.outputs.extend(sends);
    }
}
