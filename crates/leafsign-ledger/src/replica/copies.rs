//! Which replicas hold the whole history. A command that removes a replica must leave a majority of them.

use leafsign_protocol::Slot;
use leafsign_protocol::operator::Role;

use super::messages::PeerStatus;

/// Takes the status of each answering replica, and whether it lacks records that are available. Returns those whose disks
/// hold the whole history. One that copies a peer's archive is none, even if it has once been promoted,
/// or votes meanwhile.
pub fn select_full_copies(statuses: &[(&PeerStatus, bool)]) -> Vec<Slot> {
    // While no group commits, no history is ahead of the disks.
    let has_group = statuses.iter().any(|(status, _)| status.is_committing);
    let full_copies = statuses.iter().filter(|(status, lacks_records)| {
        let is_current = status.is_committing && status.role != Role::Detached;
        status.disk.is_quorum_eligible && !lacks_records && (is_current || !has_group)
    });
    let mut slots = Vec::from_iter(full_copies.map(|(status, _)| status.disk.id.slot));
    slots.sort_unstable();
    slots
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    #[test]
    fn counts_a_lagging_disk_only_while_no_group_commits() {
        let [mut current, lagging, mut new] =
            [0, 1, 2].map(|slot| create_voter_status(create_head(slot, None)));
        new.disk.is_quorum_eligible = false;
        let select = |current: &PeerStatus, lacks_records| {
            select_full_copies(&[(&new, false), (&lagging, false), (current, lacks_records)])
        };
        assert_eq!(select(&current, false), [Slot(0), Slot(1)]);
        current.is_committing = true;
        assert_eq!(select(&current, false), [Slot(0)]);
        assert_eq!(select(&current, true), []);
        current.role = Role::Detached;
        assert_eq!(select(&current, false), []);
    }
}
