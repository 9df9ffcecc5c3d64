//! Detects altered counters before cluster version 4, whose entries have no `CheckCounters` (P4).

use std::hash::BuildHasher;
use std::num::Wrapping;
use std::sync::Arc;

use foldhash::quality::FixedState;

use crate::state::{ChunkedVec, Key, RangeQueue};

/// The sum of a hash of each key's counters. An update reads only the chunks that entries have
/// changed, and preserves any difference from [`Self::from_keys`]. It is neither replicated nor saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalChecksum(Wrapping<u64>);

impl LocalChecksum {
    pub fn from_keys(keys: &ChunkedVec<Arc<Key>>) -> Self {
        Self(keys.iter().map(hash_counters).sum())
    }

    /// `previous_keys` is a clone of `keys` from before the entries were applied.
    pub fn record_changes(
        &mut self,
        previous_keys: &ChunkedVec<Arc<Key>>,
        keys: &ChunkedVec<Arc<Key>>,
    ) {
        self.0 -= previous_keys.iter_unshared(keys).map(hash_counters).sum::<Wrapping<u64>>();
        self.0 += keys.iter_unshared(previous_keys).map(hash_counters).sum::<Wrapping<u64>>();
    }
}

/// Includes the length of the leases, since the end of a lease adds it to `remaining`.
fn hash_counters(key: &Arc<Key>) -> Wrapping<u64> {
    let leaves = &key.leaves;
    let lease_len: u64 = leaves.leases.values().map(RangeQueue::get_leaf_count).sum();
    let counters = (leaves.get_remaining(), leaves.leased, leaves.spent, leaves.get_skipped());
    Wrapping(FixedState::default().hash_one((key.identity.id, counters, lease_len)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::fixture::{Fixture, create_key};
    use crate::state::{Leaves, Verdict};

    /// Returns whether the updated checksum is correct after `alter`, a binding and a new key.
    fn matches_after_entries(alter: fn(&mut Leaves)) -> bool {
        let mut fixture = Fixture::with_lease(4);
        let mut checksum = LocalChecksum::from_keys(&fixture.state.keys);
        alter(&mut Arc::make_mut(&mut fixture.state.keys[0]).leaves);
        let previous_keys = fixture.state.keys.clone();
        fixture.sign_one("a", Verdict::Bind(0)).unwrap();
        fixture.apply_valid(create_key("other", 77, "h5w8", 1));
        checksum.record_changes(&previous_keys, &fixture.state.keys);
        checksum == LocalChecksum::from_keys(&fixture.state.keys)
    }

    #[test]
    #[should_panic(expected = "known issue: the checksum includes an alteration during an entry")]
    fn known_issue_detects_an_alteration_during_an_entry() {
        let mut fixture = Fixture::with_lease(4);
        let previous_keys = fixture.state.keys.clone();
        let mut checksum = LocalChecksum::from_keys(&previous_keys);
        fixture.sign_one("a", Verdict::Bind(0)).unwrap();
        let leaves = &mut Arc::make_mut(&mut fixture.state.keys[0]).leaves;
        (leaves.spent, leaves.frontier) = (leaves.spent - 1, leaves.frontier - 1);
        checksum.record_changes(&previous_keys, &fixture.state.keys);
        assert_ne!(
            checksum,
            LocalChecksum::from_keys(&fixture.state.keys),
            "known issue: the checksum includes an alteration during an entry"
        );
    }

    #[test]
    fn follows_entries_but_no_alteration() {
        assert!(matches_after_entries(|_| {}));
        assert!(!matches_after_entries(|leaves| (leaves.spent, leaves.leased) = (1, 3)));
        assert!(!matches_after_entries(|leaves| leaves
            .leases
            .update_values(|lease| lease.push_range(9..10))));
    }
}
