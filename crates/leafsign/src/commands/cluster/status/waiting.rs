//! What `cluster status --wait` waits for in a cluster that is ready, and whether that work advances.

use std::collections::BTreeMap;

use leafsign_protocol::Slot;
use leafsign_protocol::operator::{LeafHashStatus, ReplicaStatus};

use super::{archive, leaf_hashes};

/// By replica, the remaining work on its filters and on its leaf hashes.
#[derive(Default)]
pub struct ProgressMonitor(BTreeMap<(Slot, WorkKind), RemainingWork>);

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum WorkKind {
    Filters,
    LeafHashes,
}

struct RemainingWork {
    highest: u64,
    /// Since `highest` was reported.
    lowest: u64,
}

/// Returns why a replica cannot carry the load yet.
pub fn describe_pending_work(statuses: &[&ReplicaStatus]) -> Option<String> {
    archive::describe_missing_filters(statuses)
        .or_else(|| statuses.iter().find_map(|it| leaf_hashes::describe_wait(it, statuses)))
}

impl ProgressMonitor {
    /// Returns whether a replica's remaining work has reached a new minimum. Work that only rises and
    /// falls is no progress, so every wait ends.
    pub fn record_statuses(&mut self, statuses: &[&ReplicaStatus]) -> bool {
        let mut has_advanced = false;
        for status in statuses {
            let slot = status.id.slot;
            has_advanced |= self
                .record_amount((slot, WorkKind::Filters), u64::MAX - status.filter_read_count.0);
            if let Some(LeafHashStatus::Reviewed { pending_slice_count, .. }) = status.leaf_hashes.0
            {
                has_advanced |=
                    self.record_amount((slot, WorkKind::LeafHashes), pending_slice_count);
            }
        }
        has_advanced
    }

    fn record_amount(&mut self, key: (Slot, WorkKind), amount: u64) -> bool {
        let work = self.0.entry(key).or_insert(RemainingWork { highest: amount, lowest: amount });
        if amount > work.highest {
            *work = RemainingWork { highest: amount, lowest: amount };
        }
        let has_advanced = amount < work.lowest;
        work.lowest = work.lowest.min(amount);
        has_advanced
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::create_row;
    use super::*;

    #[test]
    fn counts_reads_and_fetches_as_progress_but_no_oscillation() {
        let mut monitor = ProgressMonitor::default();
        let record_counts = |(read_count, pending_slice_count)| {
            let row = create_row(0, |status| {
                status.filter_read_count.0 = read_count;
                status.leaf_hashes.0 =
                    Some(LeafHashStatus::Reviewed { missing_tree_count: 1, pending_slice_count });
            });
            monitor.record_statuses(&[&row.status.unwrap()])
        };
        let counts = [(0, 5), (0, 5), (1, 5), (1, 40), (1, 39), (1, 40), (1, 39), (1, 38)];
        assert_eq!(
            counts.map(record_counts),
            [false, false, true, false, true, false, false, true]
        );
    }
}
