//! Keeps faults from stalling the upgrade from release 0.2.0. See [`super::migration`].

use std::time::Duration;

use leafsign_protocol::Slot;

use super::Replica;
use super::messages::{HeadAccess, PeerStatus};
use super::recovery::Diagnosis;
use crate::consensus::{Members, is_majority};
use crate::state::HEADS_VERSION;

impl Replica {
    /// Returns whether no leader can be elected, and the replicas of 0.2.0 can start an epoch without
    /// this one. They wait for a promise from every replica that reports, which this release never gives.
    pub(super) fn must_withhold_status(&self) -> bool {
        if self.summary.header.has_heads() || !matches!(self.diagnosis, Some(Diagnosis::Sealed(_)))
        {
            return false;
        }
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let mut earlier = statuses.filter(|it| it.head.0.is_none() && it.disk.is_quorum_eligible);
        let commit = self.raft.get_commit_mark().map(|mark| mark.position);
        // They must not start without the evidence of a rollback that only this replica has.
        is_majority(earlier.clone().count(), self.config.replica_count)
            && earlier.any(|status| status.disk.last >= commit)
            && (self.raft.is_intact() || !self.raft.has_head())
            && self.get_seal().is_none()
    }

    /// Removes the voter of each upgraded replica whose store fails. It may be a process of 0.2.0,
    /// whose snapshot would vote without a head after the switch.
    pub(super) fn vacate_slots_without_store(&mut self) {
        if !self.is_switch_pending() {
            return;
        }
        let now = self.now.monotonic;
        for status in self.peers.list_statuses(now) {
            if self.has_failed_store(status) {
                self.raft.vacate_slot(now, status.disk.id.slot);
            }
        }
    }

    /// Returns the slots in `statuses` whose store fails, once a cold start could finish the upgrade
    /// without them. A replica that has left 0.2.0 has a new ID, whose promotion may need their votes.
    pub(super) fn list_slots_blocking_upgrade(&self, statuses: &[&PeerStatus]) -> Vec<Slot> {
        let head_count = statuses.iter().filter_map(|status| status.find_owned_head()).count();
        let can_start_epoch = !self.summary.header.has_heads()
            && is_majority(head_count, self.config.replica_count)
            && self.has_waited_for(Duration::from_millis(self.config.timing.max_pause_ms));
        let failed = statuses.iter().filter(|it| can_start_epoch && self.has_failed_store(it));
        failed.map(|status| status.disk.id.slot).collect()
    }

    fn has_failed_store(&self, status: &PeerStatus) -> bool {
        status.head.0.is_some_and(|head| {
            matches!(head.access, HeadAccess::Unavailable)
                && self.stores.is_store_down(head.store_id)
        })
    }

    /// Returns whether the cluster can switch to heads: each slot is in `settled_slots`, or is vacant.
    pub(super) fn can_switch_to_heads(&self, settled_slots: &[Slot]) -> bool {
        let is_vacant = |slot| self.summary.members.is_promoted(Members::get_vacant_id(slot));
        self.is_switch_pending()
            && self.config.list_slots().all(|slot| settled_slots.contains(&slot) || is_vacant(slot))
    }

    fn is_switch_pending(&self) -> bool {
        !self.summary.header.has_heads() && self.find_common_version() >= Some(HEADS_VERSION)
    }
}
