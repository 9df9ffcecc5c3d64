//! Skips a lower tree whose records a replica has lost, and no peer supplies.
//!
//! Its top leaf may have signed a faulty builder's root, so the tree is never built again.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::{Slot, SlotSet, TreeId};

use super::entry::EntryBuilder;
use crate::state::Decision;

/// Each replica must report trees of a key for this long, in which replicas that lack different
/// records repair each other.
const MIN_LOSS_DURATION: Duration = Duration::from_secs(5);
/// One replica's reports suffice after this long. A peer can read the proven records of a block that
/// lacks its hash everywhere, but cannot supply them.
const MIN_SINGLE_LOSS_DURATION: Duration = Duration::from_secs(20);
/// A replica's reports no longer count if it sends none for this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(60);
/// A tree gets no binding for this long after every replica has reported it.
const SUSPENSION_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct LostTrees {
    /// The times of each replica's first report of the tree's key, and of its latest report of the tree.
    report_times: BTreeMap<(TreeId, Slot), (Duration, Duration)>,
    suspension_deadlines: BTreeMap<TreeId, Duration>,
}

impl LostTrees {
    /// Returns whether every replica reports `tree_id`, so that a binding in it might never be signed.
    pub fn is_suspended(&self, now: Duration, tree_id: TreeId) -> bool {
        self.suspension_deadlines.get(&tree_id).is_some_and(|deadline| now < *deadline)
    }

    /// Skips `tree_id` once each of `slots`, or `slot` alone, has reported it for long enough.
    pub fn record_report(
        &mut self,
        entry: &mut EntryBuilder,
        tree_id @ TreeId { key_id, tree_index }: TreeId,
        slot: Slot,
        slots: SlotSet,
    ) {
        let is_lost = self.insert_report(entry.get_now().monotonic, tree_id, slot, slots);
        let Some(&key_index) = entry.get_state().key_ids.get(&key_id) else { return };
        let key = entry.get_state().get_key(key_index);
        if is_lost && key.can_skip_tree(tree_index) {
            let description = format!(
                "skip the unspent leaves in {:?} of key {}: no replica supplies the records of their tree",
                key.get_tree_leaves(tree_index),
                key.identity.name
            );
            tracing::error!("{description}");
            entry.decide(Decision::SkipTree { key_index, tree_index, description });
        }
    }

    /// Returns whether the reports so far show that `tree_id` is lost.
    fn insert_report(
        &mut self,
        now: Duration,
        tree_id: TreeId,
        slot: Slot,
        slots: SlotSet,
    ) -> bool {
        self.report_times.retain(|_, (_, latest)| now < *latest + REPORT_TIMEOUT);
        let key_reports = self
            .report_times
            .iter()
            .filter(|((id, origin), _)| id.key_id == tree_id.key_id && *origin == slot);
        let first = key_reports.map(|(_, (first, _))| *first).min().unwrap_or(now);
        self.report_times.insert((tree_id, slot), (first, now));
        let times = slots.iter().map(|slot| self.report_times.get(&(tree_id, slot)));
        let Some(times) = times.collect::<Option<Vec<_>>>() else {
            return now >= first + MIN_SINGLE_LOSS_DURATION;
        };
        let reported_at = times.iter().map(|(_, latest)| *latest).fold(now, Duration::min);
        self.suspension_deadlines.retain(|_, deadline| now < *deadline);
        self.suspension_deadlines.insert(tree_id, reported_at + SUSPENSION_DURATION);
        times.iter().all(|(first, latest)| *latest >= *first + MIN_LOSS_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::KeyId;

    use super::*;

    #[test]
    fn finds_a_loss_sooner_if_every_replica_reports_it() {
        let (tree_id, slots) =
            (TreeId { key_id: KeyId(1), tree_index: 2 }, SlotSet::from_iter((0..3).map(Slot)));
        for (reporter_count, expected) in [(3, MIN_LOSS_DURATION), (1, MIN_SINGLE_LOSS_DURATION)] {
            let mut trees = LostTrees::default();
            let found_at = (0..60).map(Duration::from_secs).find(|now| {
                (0..reporter_count)
                    .any(|slot| trees.insert_report(*now, tree_id, Slot(slot), slots))
            });
            assert_eq!(found_at, Some(expected), "reporter_count {reporter_count}");
        }
    }
}
