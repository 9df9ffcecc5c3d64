//! Passes the nodes' reports to the components that notice an outage or a rollback, and say why.

use std::time::Duration;

use leafsign_protocol::{Epoch, Priority, Slot};

use super::evidence::{ClusterEvidence, LocalHistory, RollbackResponse};
use super::messages::{DiskReport, PeerMessage};
use super::recovery::{ColdStart, GroupView, NodeReport, NodeSurvey, Participants, QuorumForecast};
use super::seal_cause::{Loss, SealCause};
use super::{Action, Phase, Replica};

impl Replica {
    /// Lets the leader compare the marks of its peers and signers with its history (R1).
    pub(super) fn check_evidence(&mut self, actions: &mut Vec<Action>) {
        let Phase::Leading(leader) = &self.phase else { return };
        let state = leader.get_state();
        let reports =
            self.peers.list_statuses(self.now.monotonic).map(|status| status.disk.clone());
        let evidence = self.collect_evidence(state.header.origin, reports.collect());
        let verdict =
            LocalHistory { marks: &mut self.marks, raft: &self.raft, header: &state.header }
                .judge_as_leader(&evidence, |position| state.is_covered(position));
        for (slot, kept) in verdict.replaced_histories {
            self.send_to_peer(
                slot,
                Priority::Control,
                PeerMessage::DiscardHistory { kept },
                actions,
            );
        }
        match (verdict.response, &mut self.phase) {
            (Some(RollbackResponse::Resign), _) => self.raft.resign(self.now.monotonic),
            (Some(RollbackResponse::Suspect(seal)), Phase::Leading(leader)) => {
                leader.suspect_rollback(seal)
            }
            _ => {}
        }
    }

    /// Updates whether this replica may campaign (S7), and why no group commits if none does.
    pub(super) fn check_group(&mut self) {
        self.peers.remove_abandoned_histories(&self.summary.header);
        self.signers.remove_abandoned_marks(&self.summary.header);
        if self.is_committing() || !self.is_replicating() {
            self.gate.update_from_uptime();
            self.outage.end_outage();
            return self.set_group_lost(false);
        }
        let Some(nodes) = self.create_node_report() else { return };
        let is_lost = self.diagnose_outage(&nodes);
        self.resign_if_blocked();
        self.set_group_lost(is_lost);
        let now = self.now.monotonic;
        if let Phase::Recovering(cold_start) = &mut self.phase {
            cold_start.watch_stores(now, self.stores.get_objects());
            if let Some(records) = cold_start.find_records() {
                self.outage.set_configured_records(records);
            }
        } else {
            let (objects, urls) = (self.stores.get_objects(), &self.config.reservation_stores);
            self.outage.refresh_configured_records(now, objects, urls);
        }
        let slots = (self.config.slot, self.list_participants().choose_coordinator());
        let (peers, duration) =
            (self.peers.list_answering(now), self.phase.get_outage_duration(now));
        if let Some(cause) = self.outage.update_seal(slots, peers, duration, &self.config.timing) {
            tracing::warn!("the ledger is sealed: {}", self.describe_seal_cause(cause));
        }
        if is_lost && slots.0 == slots.1 && self.has_every_voter_a_head() {
            // It passes the gate's new result to Raft.
            self.observe_head();
            self.raft.campaign_after_restart(now);
        }
    }

    fn has_every_voter_a_head(&self) -> bool {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let heads = statuses.filter_map(|status| status.find_owned_head());
        let slots = Vec::from_iter(heads.map(|head| head.id.slot).chain([self.config.slot]));
        self.get_voter_slots().iter().all(|slot| slots.contains(&slot))
    }

    /// Returns whether a majority answers, and none of it commits.
    fn diagnose_outage(&mut self, nodes: &NodeReport) -> bool {
        let (now, own) = (self.now.monotonic, self.get_peer_status());
        let statuses = Vec::from_iter([&own].into_iter().chain(self.peers.list_statuses(now)));
        let accepted_commit_count = self.confirmations.accepted_commit_count;
        let heads = self.create_forecast().assess_heads(nodes, &statuses, accepted_commit_count);
        self.gate.update_without_commits(self.peers.list_fresh_statuses(now), nodes, heads);
        let is_lost = self.is_group_majority(statuses.iter().map(|status| status.disk.id.slot))
            && !statuses.iter().any(|status| status.is_committing);
        let slots = self.known_replicas.get_slots();
        let peer_heads = if is_lost { self.stores.read_peer_heads(now, slots) } else { Vec::new() };
        let view = GroupView {
            has_heads: self.summary.header.has_heads(),
            needs_migration: self.needs_migration(),
            log: self.raft.get_log(),
            statuses: &statuses,
            delayed_slots: &self.list_delayed_slots(),
            nodes,
            heads,
            may_campaign: self.gate.may_campaign(),
            has_empty_stores: matches!(&self.phase, Phase::Recovering(cold_start)
                if cold_start.has_empty_stores()),
            later_stores_loss: self.find_loss_in_later_stores(),
        };
        let outage = is_lost.then(|| self.create_forecast().diagnose_outage(&view, &peer_heads));
        self.confirmations.needs_operator = outage.as_ref().is_some_and(|it| it.needs_operator);
        self.outage.record_diagnosis(outage.map(|it| it.diagnosis), self.peers.get_next_counter());
        self.outage.set_stored_peer_heads(peer_heads);
        is_lost
    }

    pub(super) fn create_forecast(&self) -> QuorumForecast<'_> {
        QuorumForecast {
            raft: &self.raft,
            peers: &self.peers,
            voter_slots: self.get_voter_slots(),
            has_version_4: self.summary.header.has_version_4(),
        }
    }

    /// Returns why the ledger is sealed, as the replica with the highest log sees it.
    pub(super) fn find_seal_cause(&self) -> Option<SealCause> {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        self.outage.find_seal_cause(statuses, || self.list_participants().choose_coordinator())
    }

    pub(super) fn list_participants(&self) -> Participants {
        let own = (self.get_disk_report(), self.stores.get_head_access());
        Participants::new(self.peers.list_statuses(self.now.monotonic), own)
    }

    /// Compares the marks of all nodes with the log. Returns `None` while one is being looked up.
    pub(super) fn create_node_report(&mut self) -> Option<NodeReport> {
        let (now, header) = (self.now.monotonic, &self.summary.header);
        let known = self.peers.list_known().map(|peer| peer.get_status().disk.clone());
        let evidence =
            self.collect_evidence(header.origin, known.chain([self.get_disk_report()]).collect());
        let marks = LocalHistory { marks: &mut self.marks, raft: &self.raft, header }
            .compare_marks(&evidence)?;
        let survey = NodeSurvey {
            config: &self.config,
            now: self.now,
            raft: &self.raft,
            header,
            peers: &self.peers,
            slots: self.known_replicas.get_slots(),
            voter_slots: self.get_voter_slots(),
            missing_slots: self.list_missing_replicas(),
            current_heads: self.list_current_heads().collect(),
            seal: self.get_seal(),
            observed: self.merge_observed_marks(),
            has_witness: self.gate.has_continuous_uptime()
                || self.peers.list_fresh_statuses(now).any(|it| it.disk.has_continuous_uptime)
                || self.signers.has_witness(self.peers.get_challenge()),
            common_version: self.get_answering_version(),
        };
        Some(survey.create_report(&self.list_participants(), marks))
    }

    fn collect_evidence(&self, origin: Option<Epoch>, reports: Vec<DiskReport>) -> ClusterEvidence {
        let signers = self.signers.list_connected().map(|connection| connection.observed);
        ClusterEvidence::new(origin, reports, signers.chain([self.get_observed_marks()]))
    }

    /// Returns whether the log is from before the move to the configured stores.
    pub(super) fn has_outdated_placement(&self) -> bool {
        let Phase::Recovering(cold_start) = &self.phase else { return false };
        let history = self.summary.header.origin.zip(self.summary.placement.as_ref());
        history.is_some_and(|(origin, placement)| cold_start.has_later_stores(origin, placement))
    }

    fn find_loss_in_later_stores(&self) -> Option<Loss> {
        let Phase::Recovering(cold_start) = &self.phase else { return None };
        let (origin, placement) =
            self.summary.header.origin.zip(self.summary.placement.as_ref())?;
        cold_start.find_loss_in_later_stores(self.raft.get_log(), origin, placement)
    }

    /// Returns the replicas that have been silent for less than `max_pause_ms`.
    fn list_delayed_slots(&self) -> Vec<Slot> {
        let (now, max_pause) =
            (self.now.monotonic, Duration::from_millis(self.config.timing.max_pause_ms));
        let (mut slots, skewed_slots) =
            (self.list_missing_replicas(), self.peers.list_ignored_slots(now, false));
        slots.retain(|slot| {
            self.peers.get_idle_duration(now, *slot) < max_pause && !skewed_slots.contains(slot)
        });
        slots
    }

    fn set_group_lost(&mut self, is_lost: bool) {
        match &self.phase {
            Phase::Following if is_lost => {
                let config = self.create_cold_start_config(self.known_replicas.get_slots());
                let cold_start = ColdStart::new(self.now.monotonic, config);
                self.phase.enter(Phase::Recovering(Box::new(cold_start)));
            }
            Phase::Recovering(cold_start) if !is_lost && !cold_start.has_attempt() => {
                self.phase.enter(Phase::Following)
            }
            _ => {}
        }
    }
}
