//! Inputs that this replica has proposed, and whose decision it has not applied yet.
//!
//! They go to whichever replica has this one's vote, so a candidate has them once it is elected.
//! They are sent again only to a new candidate or after a link reset. A second copy of an input
//! repeats its effect, but may succeed where the first was refused, so the reply reports such copies.
//!
//! The leader gets the first copy of a [`Shortcut`] from its signer. This replica forwards its own
//! only if its log still lacks the decision when that is due, or if the first went to another replica than the candidate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leafsign_flow::StageMetrics;
use leafsign_protocol::operation::derive_id;
use leafsign_protocol::signer::{Shortcut, SignerCommand};
use leafsign_protocol::{Ballot, Mark, Priority, Slot};

use crate::consensus::Log;
use crate::replica::io::Now;
use crate::replica::messages::{MAX_ENTRY_BYTES, Proposal, Request};
use crate::state::{Batch, Origin};
use crate::timing::BATCH_INTERVAL;
use crate::work::{Caller, Waiter};

/// Bytes of pending proposals, past which submissions are declined.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// The low bits of a counter are a hash of the entropy and the clocks, so that a process that resumes
/// from a memory snapshot does not take an old decision for the answer to a new read.
const RANDOM_COUNTER_BITS: u32 = 20;
/// Set in the counter of a shortcut, and in no other.
const SHORTCUT_BIT: u64 = 1 << 63;

/// Who waits for a proposal's answer.
#[derive(Clone, Debug)]
pub enum Proposer {
    Signer(Waiter, Arc<SignerCommand>),
    /// The signer's latest submission is in the key build of this operation ID.
    KeyBuild(u128),
    Operator(Caller),
    Replica,
}

#[derive(Clone, Debug)]
pub struct ProposalTracker {
    slot: Slot,
    /// Starts at a random value, so that a decision for an earlier process matches nothing.
    next_sequence: u64,
    /// By counter.
    pending: BTreeMap<u64, PendingProposal>,
    pending_bytes: usize,
    /// The ballot whose candidate has the proposals before `unsent_counter`.
    sent_to: Option<Ballot>,
    unsent_counter: u64,
    sent_at: Duration,
    /// When each shortcut of `pending` is forwarded, with its counter; in that order.
    shortcuts: VecDeque<(Duration, u64)>,
    /// The entries before this index were searched for the decisions of `shortcuts`.
    searched_count: u64,
}

#[derive(Clone, Debug)]
pub struct PendingProposal {
    pub proposer: Proposer,
    pub request: Request,
    pub deadline: Duration,
    pub copy_count: u32,
    mark: Option<Mark>,
    byte_count: usize,
}

/// One frame for the candidate.
#[derive(Debug)]
pub struct Forward {
    pub priority: Priority,
    pub proposals: Vec<Proposal>,
}

pub fn compute_shortcut_counter(shortcut: Shortcut) -> u64 {
    SHORTCUT_BIT | shortcut.nonce
}

impl PendingProposal {
    pub fn new(
        proposer: Proposer,
        request: Request,
        mark: Option<Mark>,
        deadline: Duration,
    ) -> Self {
        let byte_count = request.estimate_bytes();
        Self { proposer, request, deadline, copy_count: 0, mark, byte_count }
    }
}

impl ProposalTracker {
    pub fn new(slot: Slot, entropy: u64) -> Self {
        Self {
            slot,
            next_sequence: entropy >> 28,
            pending: BTreeMap::new(),
            pending_bytes: 0,
            sent_to: None,
            unsent_counter: 0,
            sent_at: Duration::ZERO,
            shortcuts: VecDeque::new(),
            searched_count: 0,
        }
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn has_request(&self, is_match: impl Fn(&Request) -> bool) -> bool {
        self.pending.values().any(|pending| is_match(&pending.request))
    }

    pub fn has_room(&self) -> bool {
        self.pending_bytes < MAX_PENDING_BYTES
    }

    pub fn get_metrics(&self) -> StageMetrics {
        let (in_flight, limit) = (self.pending_bytes, MAX_PENDING_BYTES);
        StageMetrics { name: "forward_bytes", in_flight, limit, ..StageMetrics::default() }
    }

    pub fn add_proposal(
        &mut self,
        now: Now,
        proposer: Proposer,
        request: Request,
        mark: Option<Mark>,
        timeout: Duration,
    ) {
        let hash = derive_id(&(now.entropy, now.wall_time_ms, now.monotonic)) as u64;
        let random_bits = hash >> (u64::BITS - RANDOM_COUNTER_BITS);
        let pending = PendingProposal::new(proposer, request, mark, now.monotonic + timeout);
        self.insert_proposal(self.next_sequence << RANDOM_COUNTER_BITS | random_bits, pending);
        self.next_sequence += 1;
    }

    /// The leader's copy is overdue at `due_at`.
    pub fn add_shortcut(&mut self, due_at: Duration, shortcut: Shortcut, pending: PendingProposal) {
        let counter = compute_shortcut_counter(shortcut);
        // The clone of a signer can repeat a nonce. It then times out.
        if self.pending.contains_key(&counter) {
            return;
        }
        self.insert_proposal(counter, PendingProposal { copy_count: 1, ..pending });
        match self.sent_to.is_some_and(|ballot| ballot.leader.slot == shortcut.leader) {
            true => self.shortcuts.push_back((due_at, counter)),
            false => self.shortcuts.push_front((Duration::ZERO, counter)),
        }
    }

    fn insert_proposal(&mut self, counter: u64, pending: PendingProposal) {
        self.pending_bytes += pending.byte_count;
        self.pending.insert(counter, pending);
    }

    pub fn remove_proposal(&mut self, counter: u64) -> Option<PendingProposal> {
        let pending = self.pending.remove(&counter)?;
        self.pending_bytes -= pending.byte_count;
        Some(pending)
    }

    /// Removes the proposals whose deadline is before `time`. Each may still take effect.
    pub fn remove_expired(&mut self, time: Duration) -> Vec<Proposer> {
        self.remove_matching(|pending| pending.deadline < time)
    }

    /// Removes the proposals that satisfy `is_match`. Each may still take effect.
    pub fn remove_matching(
        &mut self,
        is_match: impl Fn(&PendingProposal) -> bool,
    ) -> Vec<Proposer> {
        let removed = self.pending.extract_if(.., |_, pending| is_match(pending));
        let take_proposer = |(_, pending): (u64, PendingProposal)| {
            self.pending_bytes -= pending.byte_count;
            pending.proposer
        };
        removed.map(take_proposer).collect()
    }

    pub fn handle_link_reset(&mut self, slot: Slot) {
        self.sent_to.take_if(|ballot| ballot.leader.slot == slot);
    }

    /// Returns when [`Self::take_forwards`] has frames.
    pub fn get_deadline(&self) -> Option<Duration> {
        let unsent = self.pending.range(self.unsent_counter..SHORTCUT_BIT).next();
        let due_at =
            unsent.map(|_| Duration::ZERO).or(self.shortcuts.front().map(|entry| entry.0))?;
        let is_local = self.sent_to.is_some_and(|ballot| ballot.leader.slot == self.slot);
        Some(if is_local { due_at } else { due_at.max(self.sent_at + BATCH_INTERVAL) })
    }

    /// Cancels the forwarding of the shortcuts that only wait for their commit, since a needless copy
    /// turns a refusal into an unknown outcome. It decodes no entry unless a shortcut is overdue.
    pub fn cancel_decided_forwards(&mut self, now: Duration, log: &Log, applied_count: u64) {
        let mut overdue = self.shortcuts.iter().take_while(|(due_at, _)| *due_at <= now);
        if !overdue.any(|(_, counter)| self.pending.contains_key(counter)) {
            return;
        }
        let first_index = self.searched_count.max(applied_count);
        self.searched_count = log.get_next_index();
        let origins: BTreeSet<_> = log
            .iter_from(first_index.clamp(log.get_first_index(), log.get_next_index()))
            .filter(|entry| Some(entry.mark.position.ballot()) == self.sent_to)
            // The applier reports an entry that does not decode.
            .filter_map(|entry| Batch::decode(entry.get_payload(), u32::MAX).ok().flatten())
            .flat_map(|batch| batch.decisions)
            .filter_map(|decision| decision.get_origin())
            .collect();
        let slot = self.slot;
        self.shortcuts.retain(|&(_, counter)| !origins.contains(&Origin { slot, counter }));
    }

    /// Returns the proposals that the candidate of `ballot` lacks, if they are due.
    pub fn take_forwards(&mut self, now: Duration, ballot: Ballot) -> Vec<Forward> {
        if self.sent_to.replace(ballot) != Some(ballot) {
            (self.unsent_counter, self.sent_at, self.searched_count) = (0, Duration::ZERO, 0);
            let counters = self.pending.range(SHORTCUT_BIT..).map(|(counter, _)| *counter);
            self.shortcuts = counters.map(|counter| (Duration::ZERO, counter)).collect();
        }
        while self
            .shortcuts
            .pop_front_if(|(_, counter)| !self.pending.contains_key(counter))
            .is_some()
        {}
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let next_counter = self.next_sequence << RANDOM_COUNTER_BITS;
        let first_counter = std::mem::replace(&mut self.unsent_counter, next_counter);
        self.sent_at = now;
        let (mut forwards, mut batch, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        let unsent = self.pending.range(first_counter..SHORTCUT_BIT).map(|(counter, _)| *counter);
        let overdue = std::iter::from_fn(|| self.shortcuts.pop_front_if(|entry| entry.0 <= now));
        for counter in Vec::from_iter(overdue.map(|(_, counter)| counter).chain(unsent)) {
            let Some(pending) = self.pending.get_mut(&counter) else { continue };
            pending.copy_count += 1;
            let proposal = Proposal {
                counter,
                timeout_ms: pending.deadline.saturating_sub(now).as_millis() as u32,
                mark: pending.mark,
                request: pending.request.clone(),
            };
            if let Request::CreateKey(_) = proposal.request {
                forwards.push(Forward { priority: Priority::Bulk, proposals: vec![proposal] });
                continue;
            }
            batch.push(proposal);
            batch_bytes += pending.byte_count;
            if batch_bytes >= MAX_ENTRY_BYTES {
                let proposals = std::mem::take(&mut batch);
                forwards.push(Forward { priority: Priority::Log, proposals });
                batch_bytes = 0;
            }
        }
        if !batch.is_empty() {
            forwards.push(Forward { priority: Priority::Log, proposals: batch });
        }
        forwards
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::ReplicaId;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn add_barrier(tracker: &mut ProposalTracker, entropy: u64) {
        let now = Now { entropy, ..Now::default() };
        tracker.add_proposal(now, Proposer::Replica, Request::Barrier, None, TIMEOUT);
    }

    fn take_counters(tracker: &mut ProposalTracker, now_ms: u64, leader_slot: u8) -> Vec<u64> {
        let leader = ReplicaId { slot: Slot(leader_slot), nonce: 0 };
        let ballot = Ballot { leader, ..Ballot::default() };
        let forwards = tracker.take_forwards(Duration::from_millis(now_ms), ballot).into_iter();
        forwards.flat_map(|forward| forward.proposals).map(|proposal| proposal.counter).collect()
    }

    #[test]
    fn sends_a_proposal_again_only_to_a_new_candidate_or_after_a_reset() {
        let mut tracker = ProposalTracker::new(Slot(0), 7);
        add_barrier(&mut tracker, u64::MAX);
        let counters = take_counters(&mut tracker, 10, 1);
        assert_eq!(counters.len(), 1);
        assert!(take_counters(&mut tracker, 20, 1).is_empty());
        tracker.handle_link_reset(Slot(1));
        assert_eq!(take_counters(&mut tracker, 30, 1), counters);
        assert_eq!(take_counters(&mut tracker, 30, 2), counters);
        assert_eq!(tracker.remove_proposal(counters[0]).unwrap().copy_count, 3);
    }

    #[test]
    fn forwards_a_shortcut_only_if_the_candidate_may_lack_it() {
        let mut tracker = ProposalTracker::new(Slot(0), 7);
        take_counters(&mut tracker, 0, 1);
        let mut add_shortcut = |nonce, leader_slot| {
            let shortcut = Shortcut { leader: Slot(leader_slot), follower: Slot(0), nonce };
            let pending = PendingProposal::new(Proposer::Replica, Request::Barrier, None, TIMEOUT);
            tracker.add_shortcut(Duration::from_millis(250), shortcut, pending);
            compute_shortcut_counter(shortcut)
        };
        let [answered, overdue, misdirected] =
            [(1, 1), (2, 1), (3, 2)].map(|(nonce, slot)| add_shortcut(nonce, slot));
        assert_eq!(take_counters(&mut tracker, 10, 1), [misdirected]);
        assert_eq!(tracker.remove_proposal(answered).unwrap().copy_count, 1);
        assert!(take_counters(&mut tracker, 249, 1).is_empty());
        assert_eq!(take_counters(&mut tracker, 250, 1), [overdue]);
        assert_eq!(tracker.get_deadline(), None);
        assert_eq!(take_counters(&mut tracker, 260, 2), [overdue, misdirected]);
        assert_eq!(tracker.remove_proposal(overdue).unwrap().copy_count, 3);
    }

    #[test]
    fn gives_a_resumed_copy_other_counters() {
        let mut original = ProposalTracker::new(Slot(0), 7);
        let mut copy = original.clone();
        add_barrier(&mut original, 1 << 60);
        add_barrier(&mut copy, 2 << 60);
        assert!(copy.remove_proposal(take_counters(&mut original, 10, 1)[0]).is_none());
    }

    #[test]
    fn gives_a_resumed_copy_other_counters_although_its_entropy_repeats() {
        let [original, copy] = [0, 1].map(|wall_time_ms| {
            let mut tracker = ProposalTracker::new(Slot(0), 7);
            let now = Now { wall_time_ms, ..Now::default() };
            tracker.add_proposal(now, Proposer::Replica, Request::Barrier, None, TIMEOUT);
            take_counters(&mut tracker, 10, 1)
        });
        assert_ne!(original, copy);
    }

    #[test]
    fn frees_the_bytes_of_expired_proposals() {
        let mut tracker = ProposalTracker::new(Slot(0), 7);
        add_barrier(&mut tracker, 0);
        assert!(tracker.remove_expired(TIMEOUT).is_empty());
        assert_eq!(tracker.remove_expired(2 * TIMEOUT).len(), 1);
        assert_eq!(tracker.get_metrics().in_flight, 0);
    }
}
