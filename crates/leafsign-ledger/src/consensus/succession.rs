//! Takes the successor's own write of its vote out of a failover.
//!
//! A follower reports a silent leader to the successor before it suspects that leader. The successor
//! then stores its vote while the follower's is written and in transit. A report promises nothing,
//! and changes only when the successor votes.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::{Ballot, ReplicaId, Slot};

use super::election::get_next_ballot;
use super::{Message, Raft};

#[derive(Clone, Debug, Default)]
pub(super) struct Succession {
    /// When this follower last sent a report.
    reported_at: Duration,
    /// The last report of each slot: its sender, its ballot, and when it expires.
    reports: BTreeMap<Slot, (ReplicaId, Ballot, Duration)>,
}

impl Raft {
    /// Returns when [`Self::report_silence`] is due.
    pub(super) fn get_silence_deadline(&self) -> Option<Duration> {
        let heard_at = self.election.find_leader_contact()?;
        self.election.successor.filter(|id| id.slot != self.id.slot)?;
        let since = heard_at.max(self.succession.reported_at);
        self.permissions.has_version_5.then_some(since + self.config.suspicion_timeout / 2)
    }

    pub(super) fn report_silence(&mut self, now: Duration) {
        if let Some(successor) = self.election.successor
            && self.get_silence_deadline().is_some_and(|deadline| now >= deadline)
        {
            self.succession.reported_at = now;
            self.send_control(successor.slot, Message::Silence { ballot: self.vote });
        }
    }

    pub(super) fn handle_silence(&mut self, now: Duration, from: ReplicaId, ballot: Ballot) {
        let expires_at = now + self.config.suspicion_timeout;
        self.succession.reports.insert(from.slot, (from, ballot, expires_at));
        self.campaign_if_reported(now);
    }

    /// Without the reports of a quorum, a stall of the successor's own link would depose the leader.
    pub(super) fn campaign_if_reported(&mut self, now: Duration) {
        let has_reported = |voter: ReplicaId| {
            let report = self.succession.reports.get(&voter.slot);
            voter == self.id
                || report.is_some_and(|&(from, ballot, expires_at)| {
                    (from, ballot) == (voter, self.vote) && now < expires_at
                })
        };
        if self.election.succeeded_ballot == Some(self.vote)
            && self.can_campaign(self.vote)
            && self.is_intact()
            && self.log.get_members().has_quorum(has_reported)
        {
            self.cast_vote(now, get_next_ballot(self.vote, self.id));
        }
    }
}
