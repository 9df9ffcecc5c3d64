//! Whether a replica still fetches the leaf hashes of the trees that were built in advance.

use leafsign_protocol::operator::{LeafHashStatus, ReplicaStatus};

/// Like [`describe_fetch`], and also for a replica that does not know yet what it lacks.
pub fn describe_wait(status: &ReplicaStatus, statuses: &[&ReplicaStatus]) -> Option<String> {
    match status.leaf_hashes.0? {
        LeafHashStatus::Unreviewed => {
            Some(format!("{} has not listed its files of leaf hashes yet", status.id.slot))
        }
        LeafHashStatus::Reviewed { .. } => describe_fetch(status, statuses),
    }
}

/// Returns a description if `status` lacks leaf hashes that one of `statuses` may have.
pub fn describe_fetch(status: &ReplicaStatus, statuses: &[&ReplicaStatus]) -> Option<String> {
    let LeafHashStatus::Reviewed { missing_tree_count, pending_slice_count } =
        status.leaf_hashes.0?
    else {
        return None;
    };
    // After a restore all replicas lack the same trees, and take minutes to ask each other for them.
    let lacks_as_many = |other: &&ReplicaStatus| {
        matches!(other.leaf_hashes.0, Some(LeafHashStatus::Reviewed { missing_tree_count: count, .. })
            if count >= missing_tree_count.max(1))
    };
    (pending_slice_count > 0 && !statuses.iter().all(lacks_as_many)).then(|| {
        format!("{} is fetching {pending_slice_count} slices of leaf hashes", status.id.slot)
    })
}

#[cfg(test)]
mod tests {
    use super::super::tests::create_row;
    use super::*;

    /// Takes each replica's missing trees and pending slices.
    fn is_waiting(counts: [Option<(u64, u64)>; 3]) -> bool {
        let create_status = |counts: Option<(u64, u64)>| {
            let leaf_hashes = counts.map(|(missing_tree_count, pending_slice_count)| {
                LeafHashStatus::Reviewed { missing_tree_count, pending_slice_count }
            });
            create_row(0, |it| it.leaf_hashes.0 = leaf_hashes).status.unwrap()
        };
        let statuses = counts.map(create_status);
        statuses.iter().any(|status| describe_wait(status, &statuses.each_ref()).is_some())
    }

    #[test]
    fn waits_only_while_a_peer_may_supply_a_slice() {
        let complete = Some((0, 0));
        assert!(!is_waiting([complete; 3]));
        assert!(is_waiting([complete, complete, Some((5, 40))]));
        assert!(is_waiting([complete, complete, Some((0, 3))]), "the last tree's slices");
        assert!(is_waiting([None, None, Some((5, 40))]), "peers of release 0.5.0");
        assert!(is_waiting([Some((3, 0)), Some((3, 0)), Some((5, 40))]));
        assert!(!is_waiting([None, None, Some((5, 0))]), "every peer has been asked");
        assert!(!is_waiting([Some((5, 40)); 3]), "after a restore");
    }
}
