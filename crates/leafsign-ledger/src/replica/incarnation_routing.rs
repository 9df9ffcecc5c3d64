//! Routes the confirmation of incarnations, and the proxy writes to other slots' heads (H9 to H11).

use std::time::Duration;

use leafsign_protocol::{ReplicaId, Slot};

use super::Replica;
use super::messages::{IncarnationReport, PeerStatus};
use super::recovery::{GroupView, HeadsAssessment, NodeReport};
use super::seal_cause::SealCause;
use super::single_rollback::{can_one_domain_explain_commit, is_one_domain_behind};
use crate::consensus::Confirmation;
use crate::reservations::Head;

impl Replica {
    /// Logs the incarnations that need an entry, if this replica leads.
    pub(super) fn log_incarnations(&mut self) {
        let now = self.now.monotonic;
        let own = (self.config.slot, self.create_incarnation_report(self.config.slot));
        let peers = self.peers.list_answering(now);
        let reports = peers.filter_map(|peer| Some((peer.get_slot(), peer.find_incarnation()?)));
        for (slot, report) in reports.chain([own]) {
            if let Some(min_index) = report.min_entry_index {
                self.raft.log_incarnation(now, slot, report.incarnation.nonce, min_index);
            }
        }
    }

    /// Confirms the replicas that answer, for a new epoch or on the operator's assertion, and the last
    /// reported incarnations of `planned_slots`.
    pub(super) fn confirm_running_replicas(&mut self, planned_slots: &[Slot]) {
        let Some(last) = self.raft.get_log().get_last() else { return };
        self.raft.confirm_incarnation(self.raft.get_incarnation().nonce, last.position);
        let planned = self.peers.list_known().filter(|it| planned_slots.contains(&it.get_slot()));
        let nonces = planned
            .chain(self.peers.list_answering(self.now.monotonic))
            .filter_map(|peer| Some((peer.get_slot(), peer.find_incarnation()?.incarnation.nonce)));
        self.confirmations.confirm_peers(nonces.collect(), last.position);
    }

    pub(super) fn create_incarnation_report(&self, receiver: Slot) -> IncarnationReport {
        IncarnationReport {
            incarnation: self.raft.get_incarnation(),
            has_version_4: self.summary.header.has_version_4(),
            min_entry_index: self.raft.find_min_incarnation_index(),
            confirmed_receiver: self.confirmations.find_confirmed_peer(receiver),
        }
    }

    /// Votes or acknowledges for the slots that a majority lacks only by H10. A proxy write ends the
    /// incarnation of a running replica, so one that answers gets more time to write its head itself.
    pub(super) fn advance_proxy_writes(&mut self) {
        let Some(blocked) = self.raft.find_blocked_update().filter(|_| self.is_replicating())
        else {
            return;
        };
        let now = self.now.monotonic;
        let timeout = Duration::from_millis(self.config.timing.election_timeout_ms);
        let blocked_duration =
            self.confirmations.record_blocking(now, self.raft.get_commit_count());
        let heads = self.stores.read_peer_heads(now, self.get_voter_slots());
        let is_overdue = |head: &Head| {
            // The replica finishes one write of its head before it starts the awaited one.
            let peer = self
                .peers
                .find_peer(head.id.slot)
                .filter(|it| it.get_status().find_owned_head().is_some());
            let latency = peer.and_then(|it| it.find_head_latency()).unwrap_or_default();
            self.peers.get_idle_duration(now, head.id.slot) >= timeout
                || blocked_duration >= 2 * (timeout + latency)
        };
        let writes = self.raft.plan_proxy_writes(blocked, &heads);
        if writes.is_empty() {
            let overdue_heads = Vec::from_iter(heads.into_iter().filter(is_overdue));
            return self.raft.campaign_above_heads(now, blocked, &overdue_heads);
        }
        for (head, update) in writes.into_iter().filter(|(head, _)| is_overdue(head)) {
            self.stores.write_peer_head(self.now, head, update);
        }
    }

    /// A leader that hears a majority keeps leading, but only a replica without one can be recovered.
    pub(super) fn resign_if_blocked(&mut self) {
        let (now, commit_count) = (self.now.monotonic, self.raft.get_commit_count());
        if self.confirmations.needs_operator
            && self.raft.is_leader()
            && self.confirmations.record_blocking(now, commit_count)
                >= self.config.timing.get_commit_timeout()
        {
            self.raft.resign(now);
        }
    }

    /// Compares the heads in `statuses` with the highest commit (S7).
    pub(super) fn assess_reported_heads(
        &self,
        nodes: &NodeReport,
        statuses: &[&PeerStatus],
    ) -> HeadsAssessment {
        let heads = Vec::from_iter(statuses.iter().filter_map(|status| status.find_head()));
        let is_confirmed =
            |head: &Head| self.predict_confirmation(head.id.slot) == Confirmation::Confirmed;
        let (members, regions) = (self.raft.get_log().get_members(), self.raft.get_regions());
        // Commits before cluster version 4 did not wait for confirmed voters.
        let is_tolerated = self.summary.header.has_version_4()
            && is_one_domain_behind(members, regions, &heads, nodes.highest_commit, is_confirmed);
        let is_accepted = self.confirmations.accepted_commit_count == Some(nodes.commit_count);
        match nodes.assess_heads(&heads) {
            HeadsAssessment::Behind if is_tolerated || is_accepted => HeadsAssessment::Current,
            assessment => assessment,
        }
    }

    /// Returns whether the heads lack a commit as they would after the rollback of one store or region,
    /// beside a replica that lagged. Every voter would vote for this log, so H10 covers that case.
    pub(super) fn may_be_single_rollback(&self, view: &GroupView<'_>) -> bool {
        let (members, commit) = (view.log.get_members(), view.nodes.highest_commit);
        let heads = Vec::from_iter(view.statuses.iter().filter_map(|it| it.find_owned_head()));
        self.summary.header.has_version_4()
            && view.heads == HeadsAssessment::Behind
            && view.nodes.loss.is_none()
            && heads.len() == self.get_voter_slots().len()
            && heads
                .iter()
                .all(|head| members.is_promoted(head.id) && view.is_vote_counted(head.id))
            && can_one_domain_explain_commit(members, self.raft.get_regions(), &heads, commit)
            && view.statuses.iter().any(|status| status.disk.last < commit)
    }

    /// Returns the cause if `view` predicts a majority that is no quorum, even with `peer_heads`.
    pub(super) fn find_unconfirmed_quorum(
        &self,
        view: &GroupView<'_>,
        peer_heads: &[Head],
    ) -> Option<SealCause> {
        // The votes of the next campaign are newer than every running incarnation.
        let predict_own_vote = |voter: ReplicaId| {
            view.is_vote_counted(voter).then(|| self.predict_confirmation(voter.slot).to_current())
        };
        let predict_vote = |voter: ReplicaId| {
            let head = peer_heads.iter().find(|it| it.id == voter && self.raft.can_use_head(it));
            predict_own_vote(voter).or(head.map(Confirmation::from_proxied_head))
        };
        let has_majority = view.log.get_members().has_quorum(|voter| view.is_vote_counted(voter));
        if !has_majority || self.raft.has_confirmed_quorum(predict_vote) {
            return None;
        }
        let find_own_vote = |slot: &Slot| {
            let mut ids = view.statuses.iter().map(|status| status.disk.id);
            let is_promoted = |id: &ReplicaId| view.log.get_members().is_promoted(*id);
            ids.find(|id| id.slot == *slot).filter(is_promoted).and_then(predict_own_vote)
        };
        let is_unconfirmed =
            |slot: &Slot| find_own_vote(slot).is_some_and(|it| it != Confirmation::Confirmed);
        Some(SealCause::Unconfirmed {
            restarted_slot: self.get_voter_slots().iter().find(is_unconfirmed)?,
            absent_slot: self
                .get_voter_slots()
                .iter()
                .find(|slot| find_own_vote(slot).is_none())?,
        })
    }

    /// Returns how this log would count a vote of the process that last reported for `slot`.
    pub(super) fn predict_confirmation(&self, slot: Slot) -> Confirmation {
        match self.peers.find_peer(slot) {
            Some(peer) => {
                let incarnation = peer.find_incarnation().map(|report| report.incarnation);
                self.raft.classify_vote(slot, incarnation)
            }
            None => self.raft.get_confirmation(),
        }
    }

    pub(super) fn create_nonce(&mut self) -> u64 {
        let random = self.draw_random();
        self.now.derive_nonce(random)
    }
}
