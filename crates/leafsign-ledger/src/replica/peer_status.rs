//! What a replica reports to its peers, and to its own leader.

use leafsign_protocol::operator::{NodeVersion, Role};
use leafsign_protocol::{Appended, Mark};

use super::Replica;
use super::leader::ClusterView;
use super::messages::{AnsweredMark, DiskReport, HeadReport, ObservedMarks, PeerStatus};
use crate::reservations::Head;

impl Replica {
    pub(super) fn get_peer_status(&self) -> PeerStatus {
        let round_trips =
            self.peers.list_answering(self.now.monotonic).filter_map(|peer| peer.round_trip_us);
        let header = &self.summary.header;
        let role = match self.raft.is_voter() {
            _ if !self.is_replicating() => Role::Detached,
            _ if self.raft.is_leader() => Role::Leader,
            true => Role::Follower,
            false if self.raft.get_leader(self.now.monotonic).is_some() => Role::Learner,
            false => Role::Detached,
        };
        PeerStatus {
            version: NodeVersion {
                release: leafsign_protocol::RELEASE.into(),
                max_cluster_version: self.config.max_cluster_version,
            },
            role,
            vote: self.raft.get_vote(),
            members: self.raft.get_log().get_members().clone(),
            is_committing: self.is_committing(),
            is_ready: self.is_ready(),
            is_lagging: self.is_lagging(),
            is_disk_full: self.disk_monitor.is_full(),
            applied: self.summary.mark,
            entry_time_ms: header.clock.wall_time_ms,
            refusal_hash: header.refusal_hash,
            last_refused_index: header.last_refused_index,
            digest: self.checkpoints.get_own_digest(),
            heard_count: round_trips.clone().count() as u8,
            round_trip_sum_us: round_trips.sum(),
            seal_cause: self.outage.get_own_seal_cause(),
            disk: self.get_disk_report(),
            head: Appended(Some(HeadReport {
                access: self.stores.get_head_access(),
                store_id: self.stores.get_head_store_id(),
                set_number: self.stores.get_set_number(),
                vote_floor: self.raft.get_vote_floor().map(|mark| mark.position),
                can_write_records: self.stores.can_write_records(self.now.monotonic),
                is_electable: self.outage.is_electable(),
                is_confirmed: self.gate.is_confirmed(),
            })),
        }
    }

    pub(super) fn get_disk_report(&self) -> DiskReport {
        DiskReport {
            id: self.raft.get_id(),
            origin: self.summary.header.origin,
            last: self.find_last_viable_entry().map(|mark| mark.position),
            kept: self.raft.get_commit_mark(),
            is_provisional: self.summary.header.is_provisional()
                && self.raft.get_commit_count() == self.summary.get_applied_count(),
            is_quorum_eligible: self.eligibility.is_eligible(),
            is_quarantined: self.eligibility.is_quarantined(),
            has_continuous_uptime: self.gate.has_continuous_uptime(),
            seal: self.get_seal(),
            observed: self.get_authentic_marks(),
        }
    }

    /// A recovery starts from the highest log, so the end of a dead fork must not count (H12).
    pub(super) fn find_last_viable_entry(&self) -> Option<Mark> {
        let statuses = self.peers.list_known().map(|peer| peer.get_status());
        let answered = self.merge_observed_marks().answered.map(|answered| answered.mark);
        let commits = statuses.filter_map(|status| status.disk.kept).chain(answered);
        self.raft.find_last_viable_entry(
            commits,
            self.list_current_heads(),
            self.summary.header.has_version_4(),
        )
    }

    /// Omits a silent peer's last status, since that peer may have acknowledged more entries.
    pub(super) fn list_current_heads(&self) -> impl Iterator<Item = Head> {
        let own_head = self.stores.get_head_access().find_head();
        let heads = self.peers.list_statuses(self.now.monotonic).filter_map(PeerStatus::find_head);
        heads.chain(own_head).chain(self.outage.get_stored_peer_heads().iter().copied())
    }

    pub(super) fn get_observed_marks(&self) -> ObservedMarks {
        let mut observed = self.get_authentic_marks();
        if self.trusts_unauthenticated_marks() {
            observed.merge(&self.signers.get_reported_marks());
        }
        observed
    }

    /// Returns the part of [`Self::get_observed_marks`] that the peers may rely on.
    fn get_authentic_marks(&self) -> ObservedMarks {
        let (header, mut observed) = (&self.summary.header, self.signers.get_authentic_marks());
        let wall_time_ms = header.clock.wall_time_ms;
        let later_epoch =
            self.eligibility.find_later_epoch().filter(|it| !header.has_abandoned(*it));
        observed.merge(&ObservedMarks {
            answered: self.get_confirmed_mark().map(|mark| AnsweredMark { mark, wall_time_ms }),
            last_restore: header.last_restore.max(later_epoch),
            activity_time_ms: wall_time_ms,
            highest_epoch: later_epoch.unwrap_or_default().max(self.raft.get_vote().term.epoch),
        });
        observed
    }

    /// Returns what this replica and every peer that it has heard know.
    pub(super) fn merge_observed_marks(&self) -> ObservedMarks {
        let mut observed = self.get_observed_marks();
        self.peers.list_known().for_each(|peer| observed.merge(&peer.get_status().disk.observed));
        observed
    }

    pub(super) fn create_cluster_view(&self) -> ClusterView {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let refusals =
            statuses.filter(|status| status.is_committing).map(|status| status.last_refused_index);
        ClusterView {
            is_ledger_full: self.is_ledger_full(),
            has_spare_disk_space: self.disk_monitor.has_spare_space()
                && self.peers.list_answering(self.now.monotonic).all(|peer| peer.has_spare_space())
                && !self.is_ledger_full(),
            last_refused_index: refusals.fold(self.summary.header.last_refused_index, Option::max),
            common_version: self.find_common_version(),
            settled_slots: self.list_voters_with_placed_head(),
            ready_slots: self.list_ready_full_copies(),
        }
    }
}
