//! Incarnations and their confirmation (H9).
//!
//! A process that adopts a head cannot tell whether the store was rolled back, and has lost votes and
//! acknowledgements. None of those matters once its head holds a committed entry that was created
//! after the adoption. See journal/bug-returning-replica.md.

use std::time::Duration;

use leafsign_protocol::{Epoch, LogPosition, Slot, is_mutant};
use serde::{Deserialize, Serialize};

use super::entry::encode_incarnation;
use super::{Confirmation, Raft};
use crate::reservations::Head;

/// The time from one adoption of a head to the next, as its process reports it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Incarnation {
    pub nonce: u64,
    /// The store of the head.
    store_id: u64,
    /// `None` while it is unconfirmed. Otherwise no later incarnation is logged up to this position.
    confirmed_position: Option<LogPosition>,
    /// Always true. Release 0.4.0 reads it as "the head has the format of cluster version 4".
    has_current_head_format: bool,
}

/// The incarnation of this process.
#[derive(Clone, Debug, Default)]
pub(super) struct OwnIncarnation {
    nonce: u64,
    /// The latest head of this incarnation, even if it is released.
    last_head: Option<Head>,
    /// The successor of `last_head` that this incarnation has sent, and that its store may hold.
    unanswered_head: Option<Head>,
    /// The epoch whose claim has started this incarnation, and the nonce before it.
    claim: Option<(Epoch, u64)>,
    /// The index of its entry, once that is committed.
    entry_index: Option<u64>,
    confirmed_position: Option<LogPosition>,
}

impl Incarnation {
    pub fn is_confirmed(&self) -> bool {
        self.confirmed_position.is_some()
    }
}

impl OwnIncarnation {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// Starts the incarnation `nonce`, unless `head` is the last one, even in another store.
    pub fn adopt_head(&mut self, head: Head, nonce: u64) {
        let is_transferred = self.last_head.is_some_and(|last| {
            last.store_id != head.store_id
                && head == Head { store_id: head.store_id, counter: last.counter + 1, ..last }
        });
        if !is_transferred && !self.is_last_head(&head) {
            let epoch = head.vote.term.epoch;
            let is_new_claim =
                head.is_claimed() && self.last_head.is_none_or(|last| last.vote.term.epoch < epoch);
            *self = Self { claim: is_new_claim.then_some((epoch, self.nonce)), ..Self::new(nonce) };
        }
        if is_mutant!(TrustsAdoptedHead) {
            self.confirmed_position = head.mark.map(|mark| mark.position);
        }
        self.record_head(head);
    }

    pub fn record_head(&mut self, head: Head) {
        (self.last_head, self.unanswered_head) = (Some(head), None);
    }

    fn is_last_head(&self, head: &Head) -> bool {
        [self.last_head, self.unanswered_head].contains(&Some(*head))
    }
}

impl Raft {
    pub fn get_incarnation(&self) -> Incarnation {
        let commit_position = self.get_commit_mark().map(|mark| mark.position).unwrap_or_default();
        let OwnIncarnation { nonce, last_head, confirmed_position, .. } = self.incarnation;
        Incarnation {
            nonce,
            store_id: last_head.map_or(0, |head| head.store_id),
            confirmed_position: confirmed_position.map(|position| position.max(commit_position)),
            has_current_head_format: true,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.incarnation.confirmed_position.is_some()
    }

    /// Call it after [`Self::release_head`] if another process may have used the head.
    pub fn end_incarnation(&mut self, nonce: u64) {
        assert!(self.head.is_none(), "an incarnation ends although its head is adopted");
        self.incarnation = OwnIncarnation::new(nonce);
    }

    /// Returns whether `head` is the last one that this incarnation has adopted or written.
    pub fn is_last_head(&self, head: &Head) -> bool {
        self.incarnation.is_last_head(head)
    }

    /// Call it after [`Self::release_head`] with a write whose outcome is unknown. Finding `head` later
    /// is a late reply to that write, so it starts no incarnation.
    pub fn record_unanswered_head(&mut self, head: Head) {
        if self.incarnation.last_head.is_some() {
            self.incarnation.unanswered_head = Some(head);
        }
    }

    /// Returns the lowest index at which this process can still find the entry of its incarnation,
    /// or `None` if it needs none. A catch-up can skip that entry.
    pub fn find_min_incarnation_index(&self) -> Option<u64> {
        let needs_entry =
            self.head.is_some() && !self.is_confirmed() && self.incarnation.entry_index.is_none();
        needs_entry.then(|| self.log.get_first_index())
    }

    /// Appends the entry of an incarnation if this replica leads, and has none from `min_index` on.
    pub fn log_incarnation(&mut self, now: Duration, slot: Slot, nonce: u64, min_index: u64) {
        if self.is_leader()
            && self.log.list_incarnation_indexes(slot, nonce).all(|index| index < min_index)
            && min_index <= self.log.get_next_index()
        {
            self.append_own_entry(now, None, &encode_incarnation(slot, nonce));
        }
    }

    /// Confirms the incarnation `nonce` without an entry: the caller knows that its head has lost
    /// nothing that matters from `position` on.
    pub fn confirm_incarnation(&mut self, nonce: u64, position: LogPosition) {
        // The coordinator of a cold start may know only the nonce from before its own claim.
        let is_own = nonce == self.incarnation.nonce
            || self.incarnation.claim == Some((position.term.epoch, nonce));
        if let Some(head) = self.head.filter(|_| is_own && !self.is_confirmed()) {
            tracing::info!(%position, "this replica's incarnation is confirmed");
            self.incarnation.confirmed_position = Some(position);
            if self.is_intact() && self.has_heard_leader() {
                self.announce_mark(head.vote, head.mark);
            }
        }
    }

    /// Call it after a commit, or a write of the head.
    pub(super) fn confirm_logged_incarnation(&mut self) {
        if self.is_confirmed() {
            return;
        }
        let OwnIncarnation { nonce, entry_index, .. } = self.incarnation;
        let first_index = self.log.list_incarnation_indexes(self.id.slot, nonce).next();
        self.incarnation.entry_index =
            entry_index.or(first_index.filter(|index| *index < self.commit_count));
        if let Some(index) = self.incarnation.entry_index
            && self.acknowledgements.find_acknowledged_count(self.id) > Some(index)
            && let Some(commit) = self.get_commit_mark()
        {
            self.confirm_incarnation(nonce, commit.position);
        }
    }

    /// Returns how this log counts a vote of `slot` that states `incarnation` (H10).
    pub fn classify_vote(&self, slot: Slot, incarnation: Option<Incarnation>) -> Confirmation {
        let Some(Incarnation { nonce, store_id, confirmed_position, .. }) = incarnation else {
            return Confirmation::default();
        };
        // A later incarnation may have been confirmed on a head that has lost this vote.
        let is_latest = |position| !self.log.may_have_other_incarnation(slot, nonce, position);
        if confirmed_position.is_some_and(is_latest) {
            Confirmation::Confirmed
        } else {
            Confirmation::Unconfirmed { store_id }
        }
    }

    /// Returns how this process's own votes and acknowledgements count.
    pub fn get_confirmation(&self) -> Confirmation {
        match self.classify_vote(self.id.slot, Some(self.get_incarnation())) {
            Confirmation::Unconfirmed { .. } if self.is_confirmed() => Confirmation::Confirmed,
            confirmation => confirmation,
        }
    }
}
