//! Holds the reply to a decision of this replica until a peer has checked that decision too, because
//! its own check can repeat a fault in its memory (D1). Before heads, replies also wait for the stores.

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
    /// Protective ones, which must not hold the others up.
    unaccepted: Vec<WaitingReply>,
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
    pub is_protective: bool,
}

#[derive(Clone, Debug)]
pub enum Recipient {
    Signer(Waiter, Content),
    Operator(Caller, Result<(), String>),
}

/// The highest indexes whose replies may leave.
#[derive(Clone, Copy, Debug)]
pub struct ReplyLimits {
    pub confirmed_index: Option<u64>,
    /// For protective replies.
    pub accepted_index: Option<u64>,
    /// For replies that need a peer's check.
    pub checked_index: Option<u64>,
}

impl ReplyQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.unaccepted.is_empty()
    }

    /// Returns whether a reply waits for a confirmation of the entries after `confirmed_index`.
    pub fn awaits_confirmation(&self, confirmed_index: Option<u64>) -> bool {
        self.waiting.iter().any(|reply| Some(reply.mark.position.index) > confirmed_index)
    }

    pub fn push_reply(&mut self, reply: WaitingReply) {
        match reply.is_protective {
            true => self.unaccepted.push(reply),
            false => self.waiting.push_back(reply),
        }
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
    /// decision of it, since a retry is answered from the state. `own_index` is a newly applied one,
    /// or an entry with a refusal that a peer must share.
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

    /// Removes the oldest reply if `limits` allow it.
    pub fn pop_reply(&mut self, limits: ReplyLimits) -> Option<WaitingReply> {
        let get_index = |reply: &WaitingReply| Some(reply.mark.position.index);
        let accepted =
            self.unaccepted.extract_if(.., |reply| get_index(reply) <= limits.accepted_index);
        self.waiting.extend(accepted);
        self.waiting.pop_front_if(|reply| {
            get_index(reply) <= limits.confirmed_index
                && (reply.unchecked_index <= limits.checked_index || is_mutant!(SkipsPeerCheck))
        })
    }

    /// Removes the replies whose deadline is before `time`.
    pub fn remove_expired(&mut self, time: Duration) -> Vec<Recipient> {
        let is_expired = |reply: &WaitingReply| reply.deadline < time;
        let (expired, kept): (VecDeque<_>, _) =
            std::mem::take(&mut self.waiting).into_iter().partition(is_expired);
        self.waiting = kept;
        let unaccepted = self.unaccepted.extract_if(.., |reply| is_expired(reply));
        expired.into_iter().chain(unaccepted).map(|reply| reply.recipient).collect()
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{Address, ConnectionId};

    use super::*;

    fn push_reply(queue: &mut ReplyQueue, index: u64, needs_peer_check: bool, is_protective: bool) {
        let caller = Caller { address: Address::Operator(ConnectionId(0)), sequence: index };
        let (mut mark, deadline) = (Mark::default(), Duration::from_secs(index));
        mark.position.index = index;
        let recipient = Recipient::Operator(caller, Ok(()));
        queue.push_reply(WaitingReply {
            recipient,
            mark,
            deadline,
            unchecked_index: needs_peer_check.then_some(index),
            is_protective,
        });
    }

    fn pop_indexes(queue: &mut ReplyQueue, accepted_index: u64, checked_index: u64) -> Vec<u64> {
        let limits = ReplyLimits {
            confirmed_index: Some(3),
            accepted_index: Some(accepted_index),
            checked_index: Some(checked_index),
        };
        std::iter::from_fn(|| queue.pop_reply(limits))
            .map(|reply| reply.mark.position.index)
            .collect()
    }

    #[test]
    fn releases_each_reply_only_within_its_limits() {
        let mut queue = ReplyQueue::default();
        push_reply(&mut queue, 1, false, true);
        push_reply(&mut queue, 2, false, false);
        push_reply(&mut queue, 3, true, false);
        assert_eq!(pop_indexes(&mut queue, 0, 2), [2]);
        assert_eq!(pop_indexes(&mut queue, 1, 3), [3, 1]);
        push_reply(&mut queue, 4, false, false);
        assert!(pop_indexes(&mut queue, 4, 4).is_empty() && queue.awaits_confirmation(Some(3)));
        assert_eq!(queue.remove_expired(Duration::from_secs(5)).len(), 1);
        assert!(queue.is_empty());
    }
}
