//! Which replicas hold the whole history. A command that removes a replica must leave a majority of them.

use leafsign_protocol::operator::Role;
use leafsign_protocol::{Slot, SlotSet};

use super::Replica;

impl Replica {
    /// Returns the replicas that answer, this one included, and whose disks hold the whole history.
    /// One that copies a peer's archive is none, even if it has once been promoted, or votes meanwhile.
    pub(super) fn list_full_copies(&self) -> Vec<Slot> {
        let own = self.get_peer_status();
        let peers = self.peers.list_answering(self.now.monotonic);
        let peers = peers.map(|peer| (peer.get_status(), peer.is_partial()));
        let statuses = Vec::from_iter(peers.chain([(&own, self.is_partial())]));
        // While no group commits, no history is ahead of the disks.
        let has_group = statuses.iter().any(|(status, _)| status.is_committing);
        let full_copies = statuses.into_iter().filter(|(status, is_partial)| {
            let is_current = status.is_committing && status.role != Role::Detached;
            status.disk.is_quorum_eligible && !is_partial && (is_current || !has_group)
        });
        let mut slots = Vec::from_iter(full_copies.map(|(status, _)| status.disk.id.slot));
        slots.sort_unstable();
        slots
    }

    pub(super) fn list_ready_full_copies(&self) -> SlotSet {
        let peers = self.peers.list_answering(self.now.monotonic);
        let peers = peers.filter(|peer| peer.get_status().is_ready && !peer.is_partial());
        let own_slot = (self.is_ready() && !self.is_partial()).then_some(self.config.slot);
        peers.map(|peer| peer.get_slot()).chain(own_slot).collect()
    }
}
