//! Holds replies until the reservation stores confirm this replica's history (S4).
//!
//! A reply leaves once a majority of the stores, each read after its request arrived, shows a recent
//! mark of this history and the term that committed it, and one of those reads began after the entry
//! was applied. The distant reads run beside the commit, and waiting replies share all reads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_protocol::operator::{OperatorError, OperatorReply};
use leafsign_protocol::signer::{Outcome, ReplicaMessage};
use leafsign_protocol::{Mark, Slot, is_mutant};

use super::marks::Finding;
use super::messages::AnsweredMark;
use super::proposals::Proposer;
use super::{Action, Replica};
use crate::reservations::{Content as StoreContent, Record, RecordedTerm};
use crate::timing::{MAX_MARK_AGE, MAX_READ_SPACING, RECORD_INTERVAL, RECORD_SILENCE};
use crate::work::{AdminQuery, Caller, Summary, Waiter};

#[derive(Clone, Debug, Default)]
pub struct Replies {
    /// In the order of their entries.
    waiting: VecDeque<WaitingReply>,
    /// Replies that first wait for the stores to accept the entry at this index.
    unaccepted: Vec<(u64, WaitingReply)>,
    unaccepted_for_operators: Vec<UnacceptedOperatorReply>,
    /// The last mark that passed the check, and when it did.
    confirmed: Option<(AnsweredMark, Duration)>,
    /// Each peer's last applied entry, and the hash of the decisions that it has refused.
    peer_checks: BTreeMap<Slot, (Mark, u64)>,
    reread_at: Duration,
}

#[derive(Clone, Debug)]
pub struct WaitingReply {
    /// `None` for the periodic check that keeps the replica ready.
    content: Option<(Waiter, Content)>,
    mark: Mark,
    arrival_sequence: u64,
    applied_sequence: u64,
    needs_peer_check: bool,
    accepted_index: Option<u64>,
    deadline: Duration,
}

/// It waits for the stores to accept the entry at `index`.
#[derive(Clone, Debug)]
struct UnacceptedOperatorReply {
    caller: Caller,
    result: Result<(), String>,
    index: u64,
    deadline: Duration,
}

#[derive(Clone, Debug)]
pub enum Content {
    Outcome(Outcome),
    Query(Box<AdminQuery>),
    /// A request for a new key, which this replica authorizes and builds.
    KeyRequest(Box<AdminQuery>),
}

impl WaitingReply {
    pub fn new(
        summary: &Summary,
        content: Option<(Waiter, Content)>,
        arrival_sequence: u64,
        deadline: Duration,
    ) -> Self {
        let mark = summary.mark.expect("only an applied entry is answered");
        Self {
            content,
            mark,
            arrival_sequence,
            applied_sequence: 0,
            needs_peer_check: false,
            accepted_index: None,
            deadline,
        }
    }

    /// With `needs_peer_check`, a peer must also have checked the entry, because this replica's own
    /// check of its own decision can repeat a fault in its memory (D1).
    pub fn with_conditions(self, needs_peer_check: bool, accepted_index: Option<u64>) -> Self {
        Self {
            needs_peer_check: needs_peer_check && !is_mutant!(SkipsPeerCheck),
            accepted_index,
            ..self
        }
    }
}

impl Replies {
    pub fn has_waiting(&self) -> bool {
        self.waiting.iter().any(|reply| reply.content.is_some()) || !self.unaccepted.is_empty()
    }

    pub fn add_operator_reply(
        &mut self,
        caller: Caller,
        result: Result<(), String>,
        index: u64,
        deadline: Duration,
    ) {
        self.unaccepted_for_operators.push(UnacceptedOperatorReply {
            caller,
            result,
            index,
            deadline,
        });
    }

    pub fn get_confirmed(&self) -> Option<AnsweredMark> {
        self.confirmed.map(|(answered, _)| answered)
    }

    pub fn is_confirmed(&self, now: Duration) -> bool {
        self.confirmed.is_some_and(|(_, confirmed_at)| {
            now < confirmed_at + RECORD_SILENCE && !confirmed_at.is_zero()
        })
    }

    /// Keeps the mark, which stays evidence.
    pub fn forget_confirmation(&mut self) {
        self.confirmed.iter_mut().for_each(|(_, confirmed_at)| *confirmed_at = Duration::ZERO);
    }

    pub fn record_peer_check(&mut self, slot: Slot, mark: Mark, refusal_hash: u64) {
        self.peer_checks.insert(slot, (mark, refusal_hash));
    }
}

impl Replica {
    pub(super) fn add_waiting_reply(&mut self, mut reply: WaitingReply) {
        reply.applied_sequence = self.stores.request_heads();
        match reply.accepted_index {
            Some(index) => self.replies.unaccepted.push((index, reply)),
            None => self.replies.waiting.push_back(reply),
        }
    }

    pub(super) fn decline_waiting_replies(
        &mut self,
        deadline: Duration,
        actions: &mut Vec<Action>,
    ) {
        let late =
            self.replies.unaccepted_for_operators.extract_if(.., |reply| reply.deadline < deadline);
        for reply in late.collect::<Vec<_>>() {
            self.decline_proposal(Proposer::Operator(reply.caller), actions);
        }
        let Replies { waiting, unaccepted, .. } = &mut self.replies;
        let (declined, kept): (VecDeque<_>, _) =
            std::mem::take(waiting).into_iter().partition(|reply| reply.deadline < deadline);
        *waiting = kept;
        let late: Vec<_> = unaccepted
            .extract_if(.., |(_, reply)| reply.deadline < deadline)
            .map(|(_, reply)| reply)
            .collect();
        for (waiter, _) in declined.into_iter().chain(late).filter_map(|reply| reply.content) {
            self.decline_submission(waiter, actions);
        }
    }

    /// Compares the stores' records with this history, and then writes and answers what they allow.
    pub(super) fn check_stores(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        let Some(origin) = self.summary.header.origin.filter(|_| self.is_replicating()) else {
            return;
        };
        let is_due = self
            .replies
            .confirmed
            .is_none_or(|(_, at)| now >= at + RECORD_INTERVAL || at.is_zero());
        if is_due && self.replies.waiting.is_empty() && self.is_committing() {
            let reply = WaitingReply::new(
                &self.summary,
                None,
                self.stores.request_heads(),
                now + RECORD_INTERVAL,
            );
            self.add_waiting_reply(reply);
        }
        let (mut sequences, mut obstacle) = (Vec::new(), None);
        for store in self.stores.iter() {
            let mut current_sequence = None;
            for (sequence, record) in store.list_heads(origin) {
                match self.marks.assess_record(&self.raft, record) {
                    Finding::Own if self.is_record_current(record) => {
                        current_sequence = Some(sequence)
                    }
                    Finding::Own | Finding::Earlier => {}
                    Finding::Pending => obstacle = obstacle.or(Some(None)),
                    Finding::Ahead(seal) => obstacle = Some(Some(seal)),
                }
            }
            sequences.extend(current_sequence);
        }
        match obstacle.filter(|_| !is_mutant!(OverwritesForeignRecord)) {
            Some(Some(seal)) => {
                self.get_leader().into_iter().for_each(|leader| leader.record_foreign_store(seal))
            }
            Some(None) => {}
            None => {
                self.with_leader(actions, |leader, context| leader.write_record(context));
                self.write_term();
            }
        }
        sequences.sort_unstable_by(|first, second| second.cmp(first));
        let majority_sequence =
            sequences.get(self.stores.iter().len() / 2).filter(|_| obstacle.is_none());
        let confirmed = majority_sequence.map(|sequence| (*sequence, sequences[0]));
        if let Some(sequences) =
            is_mutant!(AnswersWithoutStoreRead).then_some((u64::MAX, u64::MAX)).or(confirmed)
        {
            self.release_replies(sequences, actions);
        }
        // The stores may soon show the mark or the term that the first reply waits for.
        if sequences.len() < self.stores.iter().len() || obstacle.is_some() {
            let has_reply = self.replies.waiting.front().map(|reply| reply.content.is_some());
            if let Some(has_reply) = has_reply.filter(|_| now >= self.replies.reread_at) {
                self.replies.reread_at = now
                    + if has_reply {
                        MAX_READ_SPACING
                    } else {
                        crate::timing::MAINTENANCE_INTERVAL
                    };
                self.stores.request_heads();
            }
        }
    }

    /// Returns whether the mark of an own record is recent, and its term covers every applied entry.
    pub(super) fn is_record_current(&self, record: &Record) -> bool {
        let age_us = record
            .mark
            .map(|mark| self.summary.header.clock.elapsed_us.saturating_sub(mark.elapsed_us));
        let commit_ballot = self.raft.get_commit_mark().map(|mark| mark.position.ballot());
        age_us.is_some_and(|age_us| Duration::from_micros(age_us) <= MAX_MARK_AGE)
            && (record.term.map(|term| term.ballot) >= commit_ballot
                || is_mutant!(AnswersBeforeTermIsAccepted))
    }

    /// Writes a new leader's term beside its first append, so that a failover waits for no further
    /// round trip. Each replica reaches its nearest store first.
    fn write_term(&mut self) {
        let (log, ballot) = (self.raft.get_log(), self.raft.get_vote());
        let Some(previous) =
            log.get_last_ballot_start().filter(|_| log.get_last_ballot() == ballot)
        else {
            return;
        };
        let origin = self.summary.header.origin;
        self.stores.update_records(|_, content| {
            let StoreContent::Record(record) = content else { return None };
            // With a mark of the previous leader, a cold start can tell which entries this one replaced.
            let continues_mark = record
                .mark
                .is_some_and(|mark| mark.mark.position.ballot() == previous.position.ballot());
            let is_due = (Some(record.origin), record.owner) == (origin, ballot.term.epoch)
                && previous.epoch() == record.owner
                && record.term.is_some_and(|term| term.ballot < ballot);
            (is_due && continues_mark).then(|| Record {
                term: Some(RecordedTerm { ballot, previous }),
                ..(**record).clone()
            })
        });
    }

    /// A majority of the stores was read from `majority_sequence` on, and one from `latest_sequence` on.
    fn release_replies(
        &mut self,
        (majority_sequence, latest_sequence): (u64, u64),
        actions: &mut Vec<Action>,
    ) {
        if self.checkpoints.is_diverged() || self.get_seal().is_some() {
            return;
        }
        let accepted_index = self.summary.header.accepted.position.index;
        let accepted = self
            .replies
            .unaccepted_for_operators
            .extract_if(.., |reply| reply.index <= accepted_index);
        for UnacceptedOperatorReply { caller, result, .. } in accepted.collect::<Vec<_>>() {
            let result = result.map(|()| OperatorReply::Done).map_err(OperatorError::Refused);
            self.answer_caller(caller, result, actions);
        }
        let (header, log) = (&self.summary.header, self.raft.get_log());
        let Replies { waiting, unaccepted, peer_checks, .. } = &mut self.replies;
        let accepted =
            unaccepted.extract_if(.., |(index, _)| *index <= header.accepted.position.index);
        waiting.extend(accepted.map(|(_, reply)| reply));
        let agreeing_peers = peer_checks.values().filter(|(mark, refusal_hash)| {
            *refusal_hash == header.refusal_hash && log.contains(mark) == Some(true)
        });
        let checked_index = agreeing_peers.map(|(mark, _)| mark.position.index).max();
        let has_peers = self.config.replica_count > 1;
        let is_ready = |reply: &mut WaitingReply| {
            reply.arrival_sequence <= majority_sequence
                && reply.applied_sequence <= latest_sequence
                && (!reply.needs_peer_check
                    || !has_peers
                    || checked_index >= Some(reply.mark.position.index))
        };
        while let Some(reply) = self.replies.waiting.pop_front_if(is_ready) {
            let answered = AnsweredMark { mark: reply.mark, wall_time_ms: self.now.wall_time_ms };
            self.replies.confirmed = Some((
                answered.max(self.replies.get_confirmed().unwrap_or(answered)),
                self.now.monotonic,
            ));
            match reply.content {
                Some((waiter, content)) => {
                    self.send_reply(waiter, reply.mark, reply.deadline, content, actions)
                }
                None => {}
            }
        }
    }

    pub(super) fn send_reply(
        &mut self,
        waiter: Waiter,
        mark: Mark,
        deadline: Duration,
        content: Content,
        actions: &mut Vec<Action>,
    ) {
        match content {
            Content::Outcome(outcome) => self.send_to_signer(
                waiter.connection,
                ReplicaMessage::Applied { sequence: waiter.sequence, mark, outcome },
                actions,
            ),
            Content::Query(query) => self.enqueue_query(waiter, mark, deadline, query, actions),
            Content::KeyRequest(query) => self.build_key(waiter, mark, deadline, query, actions),
        }
    }
}
