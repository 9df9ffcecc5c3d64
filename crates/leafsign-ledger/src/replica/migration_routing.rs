//! Keeps faults from stalling the upgrade from release 0.2.0. See [`super::migration`].

use std::time::Duration;

use leafsign_protocol::Slot;

use super::Replica;
use super::messages::{HeadAccess, PeerStatus};
use crate::consensus::is_majority;

impl Replica {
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
}
