//! Passes the latest known replicas to Raft, the peers and the status.

use std::sync::Arc;

use leafsign_protocol::{MembershipStatus, MoveStatus, ReplicaSet, Slot, SlotSet};

use super::messages::StatusReport;
use super::{Phase, Replica};
use crate::ReplicaConfig;
use crate::reservations::StoreRecord;

impl Replica {
    /// Returns the replicas to which the driver must keep links.
    pub fn get_replicas(&self) -> &Arc<ReplicaSet> {
        self.known_replicas.get_replicas()
    }

    /// Call it periodically, and when the applied state or a peer shows later replicas.
    pub(super) fn update_replicas(&mut self) {
        let (origin, applied) = (self.summary.header.origin, self.summary.find_replicas());
        let recorded = self.find_latest_record().and_then(StoreRecord::find_replicas);
        let earlier_slots = self.known_replicas.get_slots();
        self.known_replicas.choose_latest(origin, applied.map(Arc::new), recorded);
        let slots = self.known_replicas.get_slots();
        if slots != earlier_slots {
            let is_member = slots.contains(self.config.slot);
            tracing::info!(replicas = %slots, is_member, "the cluster's replicas have changed");
            let config = self.create_cold_start_config(slots);
            match &mut self.phase {
                Phase::Recovering(cold_start) if !cold_start.has_attempt() => {
                    cold_start.set_replicas(config)
                }
                _ => {}
            }
        }
        self.peers.retain_slots(self.get_linked_slots());
        let leaving_slot = self.summary.replica_changes.leaving_slot;
        let learner_slots = leaving_slot.into_iter().fold(slots, SlotSet::without_slot);
        self.raft.set_learner_slots(self.now.monotonic, learner_slots);
    }

    /// A peer reports its replicas even if this replica does not know that peer yet.
    pub(super) fn record_reported_replicas(&mut self, from: Slot, report: &StatusReport) {
        if let Some(replicas) = report.replicas.0.clone()
            && self.known_replicas.record_report(from, report.status.disk.origin, replicas)
        {
            self.update_replicas();
        }
    }

    /// Returns the settings of a cold start whose replicas are `slots`.
    pub(super) fn create_cold_start_config(&self, slots: SlotSet) -> ReplicaConfig {
        self.config.with_slots(slots, self.find_latest_record().map_or(&[], |it| &it.head_urls))
    }

    /// Returns the record with the latest replicas, in the log's stores or the configured ones.
    fn find_latest_record(&self) -> Option<&StoreRecord> {
        let configured_records = match &self.phase {
            Phase::Following | Phase::Recovering(_) => self.outage.get_configured_records(),
            _ => &[],
        };
        let origin = self.summary.header.origin;
        let records = (self.stores.list_valid_records().map(|(_, record)| record))
            .chain(configured_records.iter().map(|record| &**record))
            .filter(|record| origin.is_none_or(|origin| origin == record.origin));
        records.max_by_key(|record| record.get_replicas_rank())
    }

    pub(super) fn get_linked_slots(&self) -> SlotSet {
        self.known_replicas.get_linked_slots(self.is_committing())
    }

    pub(super) fn list_peer_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        self.known_replicas.get_slots().without_slot(self.config.slot).iter()
    }

    /// Returns the replicas of which a majority must work. One that is being added is not among them.
    pub(super) fn get_voter_slots(&self) -> SlotSet {
        match self.summary.header.has_version_5() {
            true => self.raft.get_log().get_members().get_slots(),
            false => self.known_replicas.get_slots(),
        }
    }

    /// Returns the voters while one of the known replicas has no vote.
    pub(super) fn find_changing_voter_slots(&self) -> Option<SlotSet> {
        Some(self.get_voter_slots()).filter(|it| it.lacks_one_of(self.known_replicas.get_slots()))
    }

    /// Returns whether `slots` could elect a leader, or run a cold start.
    pub(super) fn is_group_majority(&self, slots: impl Iterator<Item = Slot> + Clone) -> bool {
        self.known_replicas.is_group_majority(self.get_voter_slots(), slots)
    }

    /// Returns whether this replica is being removed, and so must give up its signers and the lead.
    pub(super) fn is_leaving(&self) -> bool {
        self.summary.replica_changes.leaving_slot == Some(self.config.slot)
    }

    pub(super) fn describe_pending_move(&self) -> Option<MoveStatus> {
        let placement = self.summary.placement.as_ref()?;
        Some(MoveStatus {
            head_urls: placement.pending_move.as_ref()?.destination.head_urls.clone(),
            may_transfer_heads: placement.find_head_layout().is_some(),
            redirected_heads: placement
                .find_redirected_heads()
                .into_iter()
                .flatten()
                .copied()
                .collect(),
        })
    }

    pub(super) fn describe_membership(&self) -> MembershipStatus {
        let layout = self.summary.placement.as_ref().map(|placement| &placement.layout);
        MembershipStatus {
            replicas: ReplicaSet::clone(self.get_replicas()),
            head_urls: layout.map(|layout| layout.head_urls.clone()).unwrap_or_default(),
            voter_slots: self.summary.members.get_slots(),
            leaving_slot: self.summary.replica_changes.leaving_slot,
        }
    }
}
