//! The checksum of the keys' counters, by which a second replica confirms a reply (P4).
//!
//! From cluster version 6 it is a sum with one term per key, so a check reads only the changed keys. A
//! memory fault changes a key without a trace, so each reported key is also compared with its own term.

use std::fmt;
use std::sync::Arc;

use super::{ChunkedVec, Key, KeyIndex, LedgerState, SharedKey};

/// A cache, which no encoding of the state has.
#[derive(Clone, Default)]
pub struct CounterTerms {
    /// At the last update. The state copies a key before it changes it, so the address shows a change.
    keys: ChunkedVec<SharedKey>,
    /// Of `keys`.
    terms: ChunkedVec<u64>,
    sum: u64,
}

impl CounterTerms {
    fn update_terms(&mut self, keys: &ChunkedVec<SharedKey>) {
        let earlier_keys = std::mem::replace(&mut self.keys, keys.clone());
        for (index, key) in keys.list_changed_items(&earlier_keys, SharedKey::ptr_eq) {
            if index == self.terms.len() {
                self.terms.push(0);
            }
            let term = compute_term(index, key);
            let earlier_term = std::mem::replace(&mut self.terms[index], term);
            self.sum = self.sum.wrapping_sub(earlier_term).wrapping_add(term);
        }
    }
}

impl fmt::Debug for CounterTerms {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CounterTerms")
    }
}

impl LedgerState {
    /// Returns a checksum of what bounds each key's unspent leaves. It leaves out how the others
    /// divide into spent and skipped ones, which a speculative state does not know after a rebinding.
    /// It includes the recent changes, so that no later entry confirms one that only the leader accepted.
    pub fn compute_counter_checksum(&mut self) -> u64 {
        self.update_counter_terms();
        let checksum = match self.header.has_version_6() {
            true => self.counter_terms.sum,
            false => self.keys.iter().flat_map(|key| list_counters(key)).fold(0, mix_number),
        };
        let operation_ids = self.recent_operations.iter().map(|(id, _)| (id ^ (id >> 64)) as u64);
        operation_ids.fold(checksum, mix_number)
    }

    /// Panics if a memory fault has altered the key's counters since they entered the checksum.
    pub fn assert_intact_counters(&self, key_index: KeyIndex) {
        let (CounterTerms { keys, terms, .. }, index) =
            (&*self.counter_terms, key_index.0 as usize);
        if let Some(key) = keys.get(index) {
            let name = &key.identity.name;
            assert!(
                compute_term(index, key) == terms[index],
                "a memory fault has altered the counters of key {name}"
            );
        }
    }

    /// Changes no checksum, and frees the earlier copies of the changed keys.
    pub(super) fn update_counter_terms(&mut self) {
        if self.header.has_version_6() {
            Arc::make_mut(&mut self.counter_terms).update_terms(&self.keys);
        }
    }
}

fn list_counters(key: &Key) -> [u64; 3] {
    [key.leaves.get_remaining(), key.leaves.leased, key.leaves.skipped_by_refusal]
}

/// The last step keeps the changes of two keys from cancelling in the sum.
fn compute_term(index: usize, key: &Key) -> u64 {
    let term = list_counters(key).into_iter().fold(mix_number(1, index as u64), mix_number);
    mix_number(term, term >> 32)
}

fn mix_number(checksum: u64, number: u64) -> u64 {
    (checksum.rotate_left(23) ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::fixture::{Fixture, KEY};

    fn create_state(key_count: usize) -> LedgerState {
        let mut state = Fixture::new("h10w8", 1).state;
        state.header.cluster_version = 6;
        let key = state.get_key(KEY).clone();
        (1..key_count).for_each(|_| state.keys.push(SharedKey::new(key.clone())));
        state
    }

    /// Returns a state in which the key at `index` differs from its term, although its address does not.
    fn alter_key_in_place(mut state: LedgerState, index: usize) -> LedgerState {
        state.compute_counter_checksum();
        SharedKey::make_mut(&mut state.keys[index]).leaves.leased += 1;
        Arc::make_mut(&mut state.counter_terms).keys = state.keys.clone();
        state
    }

    #[test]
    fn checksum_depends_on_each_key_and_not_on_the_cache() {
        let (mut state, mut checksums) = (create_state(200), std::collections::BTreeSet::new());
        for step in 0..400 {
            SharedKey::make_mut(&mut state.keys[step * 7 % 200]).leaves.skipped_by_refusal += 1;
            if step % 50 == 0 {
                state.keys.push(state.keys[0].clone());
            }
            let mut uncached = LedgerState { counter_terms: Arc::default(), ..state.clone() };
            let checksum = state.compute_counter_checksum();
            assert_eq!(checksum, uncached.compute_counter_checksum());
            assert!(checksums.insert(checksum));
        }
    }

    #[test]
    fn check_reads_no_unchanged_key() {
        let mut state = create_state(200);
        let mut altered = alter_key_in_place(state.clone(), 150);
        assert_eq!(altered.compute_counter_checksum(), state.compute_counter_checksum());
        altered.assert_intact_counters(KeyIndex(149));
    }

    #[test]
    #[should_panic(expected = "a memory fault has altered the counters")]
    fn altered_key_is_not_reported_even_after_a_later_change() {
        let mut state = alter_key_in_place(create_state(200), 150);
        SharedKey::make_mut(&mut state.keys[150]).leaves.skipped_by_refusal += 1;
        state.assert_intact_counters(KeyIndex(150));
    }
}
