//! Votes and acknowledgements that a candidate or a leader writes to an absent voter's head (H11).

use std::time::Duration;

use leafsign_protocol::{ReplicaId, is_mutant};

use super::election::get_next_ballot;
use super::{Confirmation, Raft};
use crate::reservations::{Head, HeadUpdate, StoredHead};

impl Raft {
    /// Returns the ballot or the entry that has a majority, but no quorum by H10. A ballot has no mark.
    pub fn find_blocked_update(&self) -> Option<HeadUpdate> {
        if self.is_leader() {
            let mark = self.find_blocked_mark()?;
            return Some(HeadUpdate { vote: self.vote, mark: Some(mark) });
        }
        let vote = self.find_campaign_ballot()?;
        let has_voted = |voter| self.count_vote(voter, vote).is_some_and(Confirmation::is_own);
        self.log.get_members().has_quorum(has_voted).then_some(HeadUpdate { vote, mark: None })
    }

    /// Returns whether `head` could vote for this log in a higher ballot (H4).
    pub fn can_use_head(&self, head: &Head) -> bool {
        self.log.get_members().is_voter(head.id)
            && head.vote.term.epoch <= self.log.get_last_ballot().term.epoch
            && (self.log.covers_mark(head.mark) || is_mutant!(ProxyIgnoresMark))
    }

    /// Returns the writes to `heads` that give `blocked` a quorum, or none if they would not suffice.
    pub fn plan_proxy_writes(
        &self,
        blocked: HeadUpdate,
        heads: &[Head],
    ) -> Vec<(Head, HeadUpdate)> {
        let count_voter = |voter: ReplicaId| match blocked.mark {
            Some(mark) => self.find_acknowledgement(voter, mark.position),
            None => self.count_vote(voter, blocked.vote),
        };
        let usable_heads = heads.iter().filter(|head| {
            count_voter(head.id).is_none() && head.vote <= blocked.vote && self.can_use_head(head)
        });
        let find_proxy = |voter: ReplicaId| {
            usable_heads.clone().find(|head| head.id == voter).map(Confirmation::from_proxied_head)
        };
        let count_answer = |voter| self.count_answer(voter, blocked.vote).or(find_proxy(voter));
        let is_sufficient = self
            .has_confirmed_quorum(|voter| count_voter(voter).or(find_proxy(voter)))
            || (blocked.mark.is_none() && self.has_confirmed_quorum(count_answer));
        let plan_write = |head: &Head| {
            let mark = std::cmp::max_by_key(head.mark, blocked.mark, |it| it.map(|it| it.position));
            (*head, HeadUpdate { mark, ..blocked })
        };
        usable_heads.filter(|_| is_sufficient).map(plan_write).collect()
    }

    /// Starts a higher ballot if only the votes in `heads` prevent the writes for `blocked` (H3).
    pub fn campaign_above_heads(&mut self, now: Duration, blocked: HeadUpdate, heads: &[Head]) {
        let votes = heads.iter().filter(|head| self.can_use_head(head)).map(|head| head.vote);
        if let Some(vote) = votes.max().filter(|vote| *vote > blocked.vote)
            && self.is_intact()
            && !self.plan_proxy_writes(HeadUpdate { vote, ..blocked }, heads).is_empty()
        {
            self.cast_vote(now, get_next_ballot(vote, self.id));
        }
    }

    /// Counts the vote and the acknowledgement in another slot's `head`, which this process wrote.
    pub fn handle_proxy_write(&mut self, now: Duration, head: StoredHead) {
        self.proxied_heads.insert(head.id.slot, head);
        self.count_quorum();
        self.confirm_logged_incarnation();
        self.lead_if_elected(now);
    }

    /// Returns whether the voters that `count_voter` counts are a quorum (H10).
    pub fn has_confirmed_quorum(
        &self,
        count_voter: impl Fn(ReplicaId) -> Option<Confirmation>,
    ) -> bool {
        self.log.get_members().has_confirmed_quorum(&self.regions, count_voter)
    }

    pub(super) fn find_proxied_head(&self, voter: ReplicaId) -> Option<&Head> {
        self.proxied_heads.get(&voter.slot).map(|head| &**head).filter(|head| head.id == voter)
    }
}
