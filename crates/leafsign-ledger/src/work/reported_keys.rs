//! Chooses the keys that `/metrics` reports, so that its length does not grow with the count of keys.

use std::cmp::Reverse;

use leafsign_protocol::admin::KeyStatus;

use super::snapshot::Snapshot;
use crate::state::{Key, KeyIndex};

/// Each key has up to 17 series.
const MAX_REPORTED_KEY_COUNT: usize = 1000;
/// The alert on a key's capacity fires below one part in this many.
const LOW_CAPACITY_DIVISOR: u64 = 5;

/// Why a key is reported, in descending order of weight.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Priority {
    /// It is in use, and needs attention. Thousands of unused keys can await their trees.
    is_urgent: bool,
    leaves_per_hour: u64,
    needs_attention: bool,
}

impl Priority {
    fn new(leaves_per_hour: u64, needs_attention: bool) -> Self {
        Self { is_urgent: needs_attention && leaves_per_hour > 0, leaves_per_hour, needs_attention }
    }
}

impl Snapshot {
    /// Returns the used keys that an alert would name, the busiest, the unused ones that an alert
    /// would name, and then the newest.
    pub(super) fn describe_reported_keys(&self) -> Vec<KeyStatus> {
        let priorities = self.state.list_keys().map(|(index, key)| {
            let leaves_per_hour = self.rates.get_leaves_per_hour(index);
            (Priority::new(leaves_per_hour, needs_attention(key)), index)
        });
        let indexes = select_keys(priorities.collect(), MAX_REPORTED_KEY_COUNT);
        indexes.into_iter().map(|index| self.describe_key(index)).collect()
    }
}

/// Returns whether an active key has few leaves left that are not held, or no built one.
fn needs_attention(key: &Key) -> bool {
    let (leaves, unspent) = (&key.leaves, key.leaves.get_unspent());
    let built_end = key.get_built_end().min(leaves.get_sector_end());
    unspent > 0
        && !key.is_frozen
        && (unspent.saturating_sub(key.policy.held_leaves) < leaves.capacity / LOW_CAPACITY_DIVISOR
            || leaves.count_unspent_below(built_end) == 0)
}

fn select_keys(mut keys: Vec<(Priority, KeyIndex)>, max_count: usize) -> Vec<KeyIndex> {
    if keys.len() > max_count {
        keys.select_nth_unstable_by_key(max_count, |key| Reverse(*key));
    }
    keys.into_iter().take(max_count).map(|(_, index)| index).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_busy_then_alerting_then_new_keys() {
        let keys =
            [(0, false), (5, false), (0, true), (9, false), (0, false), (0, false), (1, true)];
        let keys =
            Vec::from_iter((0..).zip(keys).map(|(index, (leaves_per_hour, needs_attention))| {
                (Priority::new(leaves_per_hour, needs_attention), KeyIndex(index))
            }));
        let order = [6, 3, 1, 2, 5, 4, 0];
        for max_count in 0..9 {
            let mut selected = select_keys(keys.clone(), max_count);
            let mut expected = Vec::from_iter(order.into_iter().take(max_count).map(KeyIndex));
            selected.sort_unstable();
            expected.sort_unstable();
            assert_eq!(selected, expected);
        }
    }
}
