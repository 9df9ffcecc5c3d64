//! Holds each reply until a disk shows its commit (H14). It holds the reply to a decision of
//! this replica until a peer has checked that decision too, because its own check can repeat a fault in
//! its memory (D1).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_protocol::{Mark, Slot, is_mutant};

use super::matching::Content;
use crate::consensus::Log;
use crate::work::{Caller, Waiter};

#[derive(Clone, Debug, Default)]
pub struct ReplyQueue {
    /// In the order of their entries.
    waiting: VecDeque<WaitingReply>,
    /// Each peer's last applied entry, and the hash of the decisions that it has refused.
    peer_checks: BTreeMap<Slot, (Mark, u64)>,
    /// Up to here the applied entries include decisions of this replica that no peer has checked.
    unchecked_index: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct WaitingReply {
    pub recipient: Recipient,
    /// The last entry that was applied with the decision.
    pub mark: Mark,
    pub deadline: Duration,
    /// The last own entry that a peer must have checked.
    pub unchecked_index: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum Recipient {
    Signer(Waiter, Content),
    Operator(Caller, Result<(), String>),
}

impl ReplyQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn find_last_mark(&self) -> Option<Mark> {
        self.waiting.back().map(|reply| reply.mark)
    }

    pub fn push_reply(&mut self, reply: WaitingReply) {
        let (index, last_index) =
            (reply.mark.position.index, self.waiting.back().map(|it| it.mark.position.index));
        assert!(
            Some(index) >= last_index,
            "the reply of entry {index} follows that of {last_index:?}"
        );
        self.waiting.push_back(reply);
    }

    pub fn record_peer_check(&mut self, slot: Slot, mark: Mark, refusal_hash: u64) {
        self.peer_checks.insert(slot, (mark, refusal_hash));
    }

    /// Returns the last entry of `log` up to which a peer has refused the same decisions.
    pub fn find_checked_index(&self, log: &Log, refusal_hash: u64) -> Option<u64> {
        let agreeing = self
            .peer_checks
            .values()
            .filter(|(mark, hash)| *hash == refusal_hash && log.contains(mark) == Some(true));
        agreeing.map(|(mark, _)| mark.position.index).max()
    }

    /// Returns the last applied own entry, unless a peer has checked it. Any reply may repeat a
    /// decision of it, since a retry is answered from the state. `own_index` is a newly applied one.
    pub fn update_unchecked(
        &mut self,
        own_index: Option<u64>,
        log: &Log,
        refusal_hash: u64,
    ) -> Option<u64> {
        self.unchecked_index = self.unchecked_index.max(own_index);
        if self.unchecked_index.is_some()
            && self.unchecked_index <= self.find_checked_index(log, refusal_hash)
        {
            self.unchecked_index = None;
        }
        self.unchecked_index
    }

    /// Removes the oldest reply, unless it needs a peer's check of an entry after `checked_index`,
    /// or the disks show only commits up to a `saved_index` before its own.
    pub fn pop_reply(
        &mut self,
        checked_index: Option<u64>,
        saved_index: Option<u64>,
    ) -> Option<WaitingReply> {
        self.waiting.pop_front_if(|reply| {
            (reply.unchecked_index <= checked_index || is_mutant!(SkipsPeerCheck))
                && (Some(reply.mark.position.index) <= saved_index
                    || is_mutant!(RepliesBeforeCommitIsSaved))
        })
    }

    /// Removes the replies whose deadline is before `time`.
    pub fn remove_expired(&mut self, time: Duration) -> Vec<Recipient> {
        let is_expired = |reply: &WaitingReply| reply.deadline < time;
        let (expired, kept): (VecDeque<_>, _) =
            std::mem::take(&mut self.waiting).into_iter().partition(is_expired);
        self.waiting = kept;
        expired.into_iter().map(|reply| reply.recipient).collect()
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{Address, ConnectionId};

    use super::*;

    fn push_reply(queue: &mut ReplyQueue, index: u64, needs_peer_check: bool) {
        let caller = Caller { address: Address::Operator(ConnectionId(0)), sequence: index };
        let (mut mark, deadline) = (Mark::default(), Duration::from_secs(index));
        mark.position.index = index;
        let recipient = Recipient::Operator(caller, Ok(()));
        queue.push_reply(WaitingReply {
            recipient,
            mark,
            deadline,
            unchecked_index: needs_peer_check.then_some(index),
        });
    }

    fn pop_indexes(queue: &mut ReplyQueue, checked_index: u64) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop_reply(Some(checked_index), Some(u64::MAX)))
            .map(|reply| reply.mark.position.index)
            .collect()
    }

    #[test]
    #[should_panic(expected = "the reply of entry 1 follows")]
    fn panics_on_a_reply_out_of_order() {
        let mut queue = ReplyQueue::default();
        push_reply(&mut queue, 2, false);
        push_reply(&mut queue, 1, false);
    }

    #[test]
    fn releases_a_reply_only_once_its_commit_is_saved() {
        let mut queue = ReplyQueue::default();
        push_reply(&mut queue, 2, false);
        let results = [None, Some(1), Some(2)].map(|index| queue.pop_reply(None, index).is_some());
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn releases_replies_in_order_once_a_peer_has_checked_them() {
        let mut queue = ReplyQueue::default();
        push_reply(&mut queue, 1, false);
        push_reply(&mut queue, 2, true);
        push_reply(&mut queue, 3, false);
        assert_eq!(pop_indexes(&mut queue, 1), [1]);
        assert_eq!(pop_indexes(&mut queue, 2), [2, 3]);
        push_reply(&mut queue, 4, true);
        assert!(pop_indexes(&mut queue, 3).is_empty());
        assert_eq!(queue.remove_expired(Duration::from_secs(5)).len(), 1);
        assert!(queue.is_empty());
    }
}
