//! Which replicas hold the whole history. A command that removes a replica must leave a majority of them.

use leafsign_protocol::Slot;
use leafsign_protocol::operator::Role;

use super::Replica;

impl Replica {
    /// Returns the replicas that answer, this one included, and whose disks hold the whole history.
    /// One that copies a peer's archive is none, even if it has once been promoted.
    pub(super) fn list_full_copies(&self) -> Vec<Slot> {
        let own = self.get_peer_status();
        let statuses = Vec::from_iter(self.peers.list_statuses(self.now.monotonic).chain([&own]));
        // While no group commits, no history is ahead of the disks.
        let has_group = statuses.iter().any(|status| status.is_committing);
        let full_copies = statuses.into_iter().filter(|status| {
            let is_current = status.is_committing && status.role != Role::Detached;
            status.disk.is_quorum_eligible && (is_current || !has_group)
        });
        let mut slots = Vec::from_iter(full_copies.map(|status| status.disk.id.slot));
        slots.sort_unstable();
        slots
    }
}
