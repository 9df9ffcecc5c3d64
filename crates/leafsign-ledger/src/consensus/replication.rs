//! The leader's streams of appends, its heartbeats, and its changes of the voters.
//!
//! A link is reliable until it resets, so no append is sent again for being late. A follower
//! rejects the first append after a gap, and only that restarts its stream.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::{Ballot, Mark, Priority, ReplicaId, Slot, SlotSet};

use super::election::get_next_ballot;
use super::routes::{Route, SharedAppend};
use super::{Entry, Members, Message, Output, Raft};

/// Bytes of entries in one append, unless a single entry is larger.
const MAX_APPEND_BYTES: usize = 64 << 10;
/// Over 140 ms at 100 MB a second.
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// The backlog of a slow follower beyond this many election timeouts waits in the log.
const QUEUEING_TIMEOUT_COUNT: u32 = 3;

#[derive(Clone, Debug)]
pub(super) struct Replication {
    first_index: u64,
    next_heartbeat_at: Duration,
    heartbeat_count: u64,
    expects_backlog: bool,
    /// Until then, it leads even without a quorum.
    earliest_resignation_at: Duration,
    pub followers: BTreeMap<Slot, Follower>,
    /// See [`Raft::set_target_slots`].
    target_slots: Option<SlotSet>,
}

#[derive(Clone, Debug)]
pub(super) struct Follower {
    id: Option<ReplicaId>,
    pub route: Route,
    /// Numbers the restarts of the stream, so that each gap causes one.
    pub stream: u64,
    /// `None` while the follower's log has no entry in common with this one.
    pub next_index: Option<u64>,
    pub durable_count: u64,
    /// Whether its last report came from a head, without which it is not promoted.
    has_head: bool,
    window: DelayWindow,
    /// The end of each unacknowledged append.
    in_flight: VecDeque<(u64, Permit)>,
    pub sent_at: Duration,
    /// Its last report from a head.
    pub heard_at: Duration,
    /// A learner is promoted if it has this many entries by this time.
    promotion_goal: (u64, Duration),
}

impl Replication {
    pub fn get_deadline(&self) -> Duration {
        self.next_heartbeat_at
    }

    /// Returns whether a write of the head should wait for more than `durable_count` entries.
    pub fn awaits_backlog(&self, durable_count: u64) -> bool {
        self.expects_backlog && self.heartbeat_count < 2 && durable_count <= self.first_index + 1
    }
}

impl Follower {
    pub fn restart_stream(&mut self, next_index: Option<u64>) {
        self.in_flight.drain(..).for_each(|(_, permit)| self.window.cancel(permit));
        (self.stream, self.next_index) = (self.stream + 1, next_index);
    }
}

impl Raft {
    pub(super) fn start_leading(
        &mut self,
        now: Duration,
        members: Option<Members>,
        payload: &[u8],
    ) {
        let (vote, last) = (self.vote, self.log.get_last().map(|mark| mark.position));
        assert_eq!(vote.leader, self.id, "the vote is for another replica");
        assert!(
            last.is_none_or(|last| last.ballot() < vote),
            "ballot {vote:?} already has the entry at {last:?}"
        );
        // Only a cold start names the voters, and its claim is the adopted vote.
        assert!(
            vote > self.adopted_vote || members.is_some(),
            "an earlier process may have led ballot {vote:?}"
        );
        let first_index = self.log.get_next_index();
        self.replication = Some(Replication {
            first_index,
            next_heartbeat_at: now,
            heartbeat_count: 0,
            expects_backlog: false,
            earliest_resignation_at: Duration::ZERO,
            followers: BTreeMap::new(),
            target_slots: None,
        });
        self.update_followers(now);
        self.clear_election(now);
        self.append_own_entry(now, members, payload);
    }

    /// Lets this leader add and remove voters, one at a time, until exactly `slots` have one (C1). With
    /// `None`, as at the start of its term, it only replaces a slot's ID and finishes a joint change.
    pub fn set_target_slots(&mut self, slots: Option<SlotSet>) {
        self.replication.as_mut().expect("only a leader changes the voters").target_slots = slots;
    }

    /// Keeps a new leader from marking its first, empty entry alone, for up to one heartbeat interval.
    /// The requests that waited for the election would otherwise wait for that write too.
    pub fn expect_backlog(&mut self) {
        self.replication.as_mut().expect("only a leader has a backlog").expects_backlog = true;
    }

    /// Gives a leader one stream for each peer.
    pub(super) fn update_followers(&mut self, now: Duration) {
        let slots = SlotSet::from_iter(self.list_peer_slots());
        let Some(Replication { followers, .. }) = &mut self.replication else { return };
        followers.retain(|slot, _| slots.contains(*slot));
        let target_delay = QUEUEING_TIMEOUT_COUNT * self.config.election_timeout;
        for slot in slots.iter() {
            let vote = self.election.find_vote(slot, self.vote);
            let last = vote.map(|vote| vote.last).filter(|last| self.log.can_continue(*last));
            followers.entry(slot).or_insert_with(|| Follower {
                id: vote.map(|vote| vote.from),
                route: Route::Direct { retry_at: now },
                stream: 1,
                next_index: Some(last.map_or(self.log.get_next_index(), count_entries)),
                durable_count: 0,
                has_head: false,
                window: DelayWindow::new(target_delay, MAX_APPEND_BYTES..=MAX_WINDOW_BYTES),
                in_flight: VecDeque::new(),
                sent_at: now,
                // Its first answer takes a round trip.
                heard_at: now + self.config.election_timeout,
                promotion_goal: (u64::MAX, now),
            });
        }
    }

    /// Keeps this leader from resigning for silent followers before `deadline`.
    pub fn postpone_resignation(&mut self, deadline: Duration) {
        self.replication.as_mut().expect("only a leader resigns").earliest_resignation_at =
            deadline;
    }

    pub(super) fn append_own_entry(
        &mut self,
        now: Duration,
        members: Option<Members>,
        payload: &[u8],
    ) -> u64 {
        assert!(self.is_leader(), "only a leader appends its own entries");
        let index = self.log.get_next_index();
        let entry = Entry::new(self.log.get_last(), self.vote, self.commit_count, members, payload);
        let has_members = entry.members.is_some();
        self.append_entry(entry);
        if has_members {
            self.update_followers(now);
        }
        self.list_peer_slots().for_each(|slot| self.send_appends(now, slot));
        index
    }

    pub(super) fn send_heartbeats(&mut self, now: Duration, stall: Duration) {
        let timeout = self.election.get_suspicion_timeout(&self.config);
        let replication = self.replication.as_mut().expect("only a leader sends heartbeats");
        replication.next_heartbeat_at = now + self.config.heartbeat_interval;
        replication.heartbeat_count += 1;
        let sequence = replication.heartbeat_count;
        replication.followers.values_mut().for_each(|follower| follower.heard_at += stall);
        // A leader that can send but not receive must resign, or nobody replaces it.
        let has_recent_contact = |id: ReplicaId| {
            // A leader without a head needs a majority of followers with heads. No seal precedes its resignation.
            let needs_heads = self.head.is_none();
            replication.followers.get(&id.slot).map_or(!needs_heads, |follower| {
                // A process has a provisional ID until it adopts its head.
                let is_voter =
                    if follower.has_head { follower.id == Some(id) } else { !needs_heads };
                is_voter && now < follower.heard_at + timeout + self.config.heartbeat_interval
            })
        };
        // A leader whose own ID was replaced is promoted again only as a follower.
        let is_removed = !self.log.get_members().is_voter(self.id)
            && self.log.is_membership_committed(self.commit_count);
        let lacks_quorum = now >= replication.earliest_resignation_at
            && !self.log.get_members().has_quorum(has_recent_contact);
        if is_removed || lacks_quorum {
            return self.resign(now);
        }
        let (commit, successor) = (self.get_commit_mark(), self.election.successor);
        self.broadcast(
            Priority::Control,
            &Message::Heartbeat { ballot: self.vote, sequence, commit, successor },
        );
        self.update_routes(now, timeout + self.config.heartbeat_interval);
        // An append that a reset has lost is noticed only when another one follows it. That one also
        // replaces a lost acknowledgement of this leader, for which the follower's mark waits (H12).
        for slot in self.list_peer_slots() {
            let (next_index, interval) = (self.log.get_next_index(), self.config.suspicion_timeout);
            let Follower { id, durable_count, has_head, sent_at, .. } = *self.get_follower(slot);
            let marked_count = id.and_then(|id| self.acknowledgements.find_acknowledged_count(id));
            let is_behind =
                durable_count < next_index || (has_head && marked_count < Some(next_index));
            if is_behind && now >= sent_at + interval {
                self.send_probe(now, slot);
            }
        }
        if let Some(members) = self.choose_next_members(now, timeout) {
            self.append_own_entry(now, Some(members), &[]);
        }
    }

    pub(super) fn record_progress(
        &mut self,
        now: Duration,
        from: ReplicaId,
        ballot: Ballot,
        durable: Option<Mark>,
        has_head: bool,
    ) {
        if !self.record_follower_contact(now, from, ballot, durable) {
            return;
        }
        let (is_known, count) = (self.log.can_continue(durable), count_entries(durable));
        let follower = self.get_follower(from.slot);
        // The count goes back if the follower restarts on an older disk, and then causes a probe.
        (follower.durable_count, follower.has_head) = (if is_known { count } else { 0 }, has_head);
        if has_head {
            follower.heard_at = now;
        }
        if !is_known {
            return;
        }
        while let Some((_, permit)) = follower.in_flight.pop_front_if(|(end, _)| *end <= count) {
            follower.window.complete(now, permit);
        }
        follower.next_index = follower.next_index.max(Some(count));
        self.send_appends(now, from.slot);
    }

    /// `marks` are the end of the follower's log, and its last committed entry.
    pub(super) fn handle_reject(
        &mut self,
        now: Duration,
        from: ReplicaId,
        ballot: Ballot,
        stream: u64,
        marks @ [last, commit]: [Option<Mark>; 2],
    ) {
        if self.has_follower(from.slot)
            && ballot > self.vote
            && ballot.term.epoch == self.vote.term.epoch
        {
            return self.cast_vote(now, ballot);
        }
        if !self.record_follower_contact(now, from, ballot, last)
            || self.get_follower(from.slot).stream != stream
        {
            return;
        }
        let common = marks.into_iter().find(|mark| self.log.can_continue(*mark));
        self.get_follower(from.slot).restart_stream(common.map(count_entries));
        if common.is_none() && count_entries(commit) < self.log.get_first_index() {
            self.send_control(from.slot, Message::CatchUp { ballot });
        }
        self.send_appends(now, from.slot);
    }

    /// Starts a higher ballot, and returns true, if a follower of `ballot` holds an entry of it that
    /// this leader did not write: this process was reverted or cloned (H4).
    pub(super) fn check_fork(&mut self, now: Duration, ballot: Ballot, mark: Option<Mark>) -> bool {
        let is_foreign = |mark: Mark| {
            mark.position.ballot() == ballot && self.log.contains(&mark) == Some(false)
        };
        let is_fork = self.is_leader() && ballot == self.vote && mark.is_some_and(is_foreign);
        if is_fork {
            tracing::warn!("a peer holds an entry that this leader does not remember writing");
            self.cast_vote(now, get_next_ballot(ballot, self.id));
        }
        is_fork
    }

    /// Returns whether `from` follows this leader. `mark` is an entry of its log.
    fn record_follower_contact(
        &mut self,
        now: Duration,
        from: ReplicaId,
        ballot: Ballot,
        mark: Option<Mark>,
    ) -> bool {
        if !self.has_follower(from.slot)
            || ballot != self.vote
            || self.check_fork(now, ballot, mark)
        {
            return false;
        }
        let follower = self.get_follower(from.slot);
        if follower.id.replace(from).is_some_and(|id| id != from) {
            (follower.durable_count, follower.promotion_goal) = (0, (u64::MAX, now));
            follower.restart_stream(None);
            self.send_probe(now, from.slot);
        }
        true
    }

    pub(super) fn send_appends(&mut self, now: Duration, to: Slot) {
        let marked_count = self.get_leader_marked_count();
        loop {
            let replication = self.replication.as_mut().expect("only a leader sends appends");
            let follower = replication.followers.get_mut(&to).expect("each peer has a stream");
            if follower.next_index.is_some_and(|index| index < self.log.get_first_index()) {
                follower.restart_stream(None);
            }
            let is_open =
                follower.window.get_available() > 0 && follower.route.find_forwarder().is_none();
            let Some(index) =
                follower.next_index.filter(|index| is_open && *index < self.log.get_next_index())
            else {
                return;
            };
            let entries = self.log.copy_entries(index, MAX_APPEND_BYTES);
            let byte_count = entries.iter().map(|bytes| bytes.len()).sum();
            let end = index + entries.len() as u64;
            follower.in_flight.push_back((end, follower.window.acquire(now, byte_count)));
            (follower.next_index, follower.sent_at) = (Some(end), now);
            let append = SharedAppend {
                ballot: self.vote,
                stream: follower.stream,
                previous: self.log.get_mark_before(index),
                entries,
                unmarked_count: end.saturating_sub(marked_count),
                receivers: self.advance_receivers(now, to, end),
            };
            let message = append.into_message();
            self.outputs.push(Output::Send { to, priority: Priority::Log, message });
        }
    }

    /// Sends an empty append, which the follower rejects if it lacks an entry that was sent.
    fn send_probe(&mut self, now: Duration, to: Slot) {
        self.send_appends(now, to);
        let follower = self.get_follower(to);
        follower.sent_at = now;
        let (stream, next_index) = (follower.stream, follower.next_index);
        let previous = self.log.get_mark_before(next_index.unwrap_or(self.log.get_next_index()));
        let unmarked_count = count_entries(previous).saturating_sub(self.get_leader_marked_count());
        let (ballot, entries) = (self.vote, Vec::new());
        let message = Message::Append { ballot, stream, previous, entries, unmarked_count };
        self.outputs.push(Output::Send { to, priority: Priority::Log, message });
    }

    fn can_change_members(&self) -> bool {
        self.replication.as_ref().is_some_and(|it| self.commit_count > it.first_index)
            && self.log.is_membership_committed(self.commit_count)
    }

    /// Changes one slot's voter in each joint change. A new ID must keep up with the log, and a removal
    /// must leave a majority that was heard within `timeout`. Only another leader removes this one.
    fn choose_next_members(&mut self, now: Duration, timeout: Duration) -> Option<Members> {
        self.can_change_members().then_some(())?;
        let (replication, members) = (self.replication.as_mut()?, self.log.get_members());
        if let Some(finished) = members.finish_joint_change() {
            return finished.get_slots().contains(self.id.slot).then_some(finished);
        }
        let voter_slots = members.get_slots();
        let target_slots = replication.target_slots.unwrap_or(voter_slots);
        let followers = &mut replication.followers;
        let is_removed =
            |slot: &&Slot| voter_slots.contains(**slot) && !target_slots.contains(**slot);
        let removal = followers.keys().find(is_removed).map(|slot| members.with_removal(*slot));
        let has_recent_contact = |id: ReplicaId| {
            followers.get(&id.slot).is_none_or(|follower| {
                follower.has_head && follower.id == Some(id) && now < follower.heard_at + timeout
            })
        };
        if let Some(joint) = removal.filter(|joint| joint.has_quorum(has_recent_contact)) {
            return Some(joint);
        }
        followers.values_mut().find_map(|follower| {
            let id = follower.id.filter(|id| {
                follower.has_head && !members.is_voter(*id) && target_slots.contains(id.slot)
            })?;
            let (count, deadline) = follower.promotion_goal;
            if now > deadline {
                let timeout = QUEUEING_TIMEOUT_COUNT * self.config.election_timeout;
                follower.promotion_goal = (self.commit_count, now + timeout);
            }
            (now <= deadline && follower.durable_count >= count).then(|| members.with_promotion(id))
        })
    }

    fn has_follower(&self, slot: Slot) -> bool {
        self.replication.as_ref().is_some_and(|it| it.followers.contains_key(&slot))
    }

    pub(super) fn get_follower(&mut self, slot: Slot) -> &mut Follower {
        let replication = self.replication.as_mut().expect("only a leader has followers");
        replication.followers.get_mut(&slot).expect("each peer has a stream")
    }
}

/// Returns the length of a log that ends at `last`.
pub(super) fn count_entries(last: Option<Mark>) -> u64 {
    last.map_or(0, |mark| mark.position.index.saturating_add(1))
}
