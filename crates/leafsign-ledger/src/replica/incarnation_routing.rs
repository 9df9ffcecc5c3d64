//! Routes the confirmation of incarnations, and the proxy writes to other slots' heads (H9 to H11).

use leafsign_protocol::Slot;

use super::Replica;
use super::head_conditions::is_proxy_write_due;
use super::messages::IncarnationReport;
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

    /// Votes or acknowledges for the slots that a majority lacks only by H10.
    pub(super) fn advance_proxy_writes(&mut self) {
        let Some(blocked) = self.raft.find_blocked_update().filter(|_| self.is_replicating())
        else {
            return;
        };
        let now = self.now.monotonic;
        let blocked_duration =
            self.confirmations.record_blocking(now, self.raft.get_commit_count());
        let heads = self.stores.read_peer_heads(now, self.get_voter_slots());
        let is_overdue = |head: &Head| {
            is_proxy_write_due(
                now,
                &self.peers,
                head.id.slot,
                blocked_duration,
                &self.config.timing,
            )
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

    pub(super) fn create_nonce(&mut self) -> u64 {
        let random = self.draw_random();
        self.now.derive_nonce(random)
    }
}
