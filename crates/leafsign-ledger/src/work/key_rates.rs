//! How fast the keys spend leaves. A sample visits only the keys that are in use.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::state::{ChunkedVec, Key, KeyIndex, LedgerState, MICROS_PER_SECOND, SharedKey};

/// Time constant of [`RateEstimate::get_leaves_per_hour`].
const AVERAGING_US: u64 = 300 * MICROS_PER_SECOND;

/// Follows the applied state's keys.
pub(super) struct KeySampler {
    rates: KeyRates,
    /// At the last sample. The state copies a key before it changes it, so the address shows a change.
    keys: ChunkedVec<SharedKey>,
    /// Of the keys whose average rate has not decayed to 0.
    active_indexes: BTreeSet<usize>,
    /// Of the keys without an unspent leaf.
    exhausted_ids: BTreeSet<u64>,
}

/// How fast each key spends leaves. Each replica measures this itself; it is not replicated.
#[derive(Clone, Debug, Default)]
pub struct KeyRates {
    /// A sample leaves that of an idle key unchanged, so it copies only the chunks of the used keys.
    estimates: Arc<ChunkedVec<RateEstimate>>,
    /// Of a key that has been idle since the first sample, and has had every sample.
    idle_estimate: RateEstimate,
}

#[derive(Clone, Copy, Debug, Default)]
struct RateEstimate {
    sampled_us: u64,
    sampled_spent: u64,
    last_rate: u64,
    /// Exponentially decayed count and duration; their ratio is unbiased for a young key too.
    decayed_count_micros: u128,
    decayed_duration_us: u128,
}

impl KeySampler {
    pub fn new(state: &LedgerState) -> Self {
        let exhausted = state.keys.iter().filter(|key| key.leaves.get_unspent() == 0);
        Self {
            rates: KeyRates::new(state),
            keys: state.keys.clone(),
            active_indexes: BTreeSet::new(),
            exhausted_ids: exhausted.map(|key| key.identity.id.0).collect(),
        }
    }

    pub fn get_rates(&self) -> KeyRates {
        self.rates.clone()
    }

    /// As of the last sample.
    pub fn list_exhausted_ids(&self) -> impl Iterator<Item = u64> {
        self.exhausted_ids.iter().copied()
    }

    /// Takes a sample once a second of the ledger's clock has passed.
    pub fn update(&mut self, state: &LedgerState) {
        let now_us = state.header.clock.elapsed_us;
        if now_us - self.rates.idle_estimate.sampled_us < MICROS_PER_SECOND {
            return;
        }
        let earlier_keys = std::mem::replace(&mut self.keys, state.keys.clone());
        for (index, key) in state.keys.list_changed_items(&earlier_keys, SharedKey::ptr_eq) {
            self.active_indexes.insert(index);
            match key.leaves.get_unspent() {
                0 => self.exhausted_ids.insert(key.identity.id.0),
                _ => self.exhausted_ids.remove(&key.identity.id.0),
            };
        }
        let spent_counts = self.active_indexes.iter().map(|&it| (it, state.keys[it].leaves.spent));
        self.rates.take_samples(spent_counts, now_us);
        self.active_indexes.retain(|&index| self.rates.estimates[index].decayed_count_micros > 0);
    }
}

impl KeyRates {
    fn new(state: &LedgerState) -> Self {
        let idle_estimate = RateEstimate::new(state.header.clock.elapsed_us);
        let create_estimate =
            |key: &SharedKey| RateEstimate { sampled_spent: key.leaves.spent, ..idle_estimate };
        Self {
            estimates: Arc::new(state.keys.iter().map(create_estimate).collect()),
            idle_estimate,
        }
    }

    pub fn get_leaves_per_hour(&self, key_index: KeyIndex) -> u64 {
        self.get_estimate(key_index).get_leaves_per_hour()
    }

    /// Returns leaves per second, following a rise within a second and a fall over minutes.
    pub fn get_peak_rate(&self, key_index: KeyIndex, key: &Key) -> u64 {
        let estimate = self.get_estimate(key_index);
        let unsampled_count = key.leaves.spent.saturating_sub(estimate.sampled_spent);
        let rate =
            unsampled_count.max(estimate.last_rate).max(estimate.get_leaves_per_hour() / 3600);
        rate.min(key.leaves.pacing.rate)
    }

    /// `spent_counts` has the indexes of the new and the active keys, in ascending order.
    fn take_samples(&mut self, spent_counts: impl Iterator<Item = (usize, u64)>, now_us: u64) {
        let (estimates, previous) = (Arc::make_mut(&mut self.estimates), self.idle_estimate);
        for (index, spent) in spent_counts {
            if estimates.get(index).is_none() {
                estimates.push(RateEstimate::new(previous.sampled_us));
            }
            if estimates[index].sampled_spent != spent || estimates[index].decayed_count_micros > 0
            {
                estimates[index].skip_idle_samples(&previous);
                estimates[index].take_sample(spent, now_us);
            }
        }
        self.idle_estimate.take_sample(0, now_us);
    }

    fn get_estimate(&self, key_index: KeyIndex) -> RateEstimate {
        self.estimates.get(key_index.0 as usize).copied().unwrap_or_default()
    }
}

impl RateEstimate {
    fn new(sampled_us: u64) -> Self {
        Self { sampled_us, ..Self::default() }
    }

    /// Adds the time up to the last sample of `idle_estimate`, whose decayed duration is the longest possible.
    fn skip_idle_samples(&mut self, idle_estimate: &Self) {
        let idle_us = u128::from(idle_estimate.sampled_us - self.sampled_us);
        self.decayed_duration_us =
            idle_estimate.decayed_duration_us.min(self.decayed_duration_us + idle_us);
        self.sampled_us = idle_estimate.sampled_us;
    }

    fn take_sample(&mut self, spent: u64, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.sampled_us, now_us);
        let count = spent.saturating_sub(std::mem::replace(&mut self.sampled_spent, spent));
        let count_micros = u128::from(count) * u128::from(MICROS_PER_SECOND);
        let decay =
            |value: u128| value * u128::from(AVERAGING_US) / u128::from(AVERAGING_US + elapsed_us);
        self.decayed_count_micros = decay(self.decayed_count_micros) + count_micros;
        self.decayed_duration_us = decay(self.decayed_duration_us) + u128::from(elapsed_us);
        self.last_rate = (count_micros / u128::from(elapsed_us)) as u64;
    }

    fn get_leaves_per_hour(&self) -> u64 {
        (self.decayed_count_micros * 3600).checked_div(self.decayed_duration_us).unwrap_or(0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Verdict;
    use crate::state::tests::fixture::{Fixture, KEY, create_item, create_key, create_lease};

    #[test]
    fn sampler_follows_the_used_key_among_idle_ones() {
        let mut fixture = Fixture::new("h5w8", 100);
        let mut sampler = KeySampler::new(&fixture.state);
        for id in 100..300 {
            fixture.apply_valid(create_key(&format!("idle-{id}"), id, "h5w8", 100));
        }
        fixture.accept_ceiling(32);
        fixture.apply_valid([create_lease(0..32)]);
        for leaves in [0..10, 10..10, 10..32] {
            let create_binding = |leaf: u64| create_item(&leaf.to_string(), Verdict::Bind(leaf));
            fixture.advance_time(1000);
            fixture.sign(leaves.clone().map(create_binding).collect());
            sampler.update(&fixture.state);
            assert_eq!(sampler.get_rates().get_estimate(KEY).last_rate, leaves.end - leaves.start);
            assert_eq!(sampler.active_indexes, [0].into());
            assert!(sampler.list_exhausted_ids().eq((leaves.end == 32).then_some(7)));
        }
    }

    #[test]
    fn keys_that_skip_their_idle_samples_get_the_rates_of_keys_that_take_all() {
        const USED_SECOND: u64 = 7200;
        // An old key, a young one and one that is used at once.
        let creation_seconds = [1, USED_SECOND - 10, USED_SECOND];
        let mut rates = KeyRates::default();
        let mut expected =
            creation_seconds.map(|it| RateEstimate::new((it - 1) * MICROS_PER_SECOND));
        for second in 1..USED_SECOND + 600 {
            let spent = 100 * (second + 1).saturating_sub(USED_SECOND).min(300);
            let key_count = creation_seconds.iter().filter(|it| **it <= second).count();
            let now_us = second * MICROS_PER_SECOND;
            rates.take_samples(std::iter::repeat_n(spent, key_count).enumerate(), now_us);
            for (index, expected) in (0..).zip(&mut expected[..key_count]) {
                expected.take_sample(spent, now_us);
                let estimate = rates.get_estimate(KeyIndex(index));
                let [actual_rate, expected_rate] =
                    [&estimate, expected].map(RateEstimate::get_leaves_per_hour);
                assert!(
                    actual_rate.abs_diff(expected_rate) <= expected_rate / 50,
                    "key {index} at {second} s"
                );
                assert_eq!(estimate.last_rate, expected.last_rate);
                assert_eq!(estimate.sampled_us == now_us, spent > 0);
            }
        }
    }
}
