//! Immutable views of the applied state, for the event loop and for jobs.

use std::sync::Arc;

use leafsign_protocol::Mark;

use crate::ReplicaError;
use crate::consensus::Members;
use crate::migration::void::BindingScan;
use crate::reservations::StorePlacement;
use crate::state::{
    ChunkedVec, Header, Key, KeyIndex, LedgerState, MICROS_PER_SECOND, PrefixAnchor, Sessions,
    SharedKey,
};
use crate::storage::{BlockLayout, InstalledHashes};

/// Time constant of [`RateEstimate::get_leaves_per_hour`].
const AVERAGING_US: u64 = 300 * MICROS_PER_SECOND;

/// What the event loop knows of the applied state. It follows every run of entries.
#[derive(Clone, Debug)]
pub struct AppliedSummary {
    /// Counts the replacements of the state, so that the results of earlier jobs are ignored.
    pub install_count: u64,
    pub mark: Option<Mark>,
    pub header: Header,
    /// The start time for a new call (I11).
    pub call_time_ms: u64,
    pub archive_len: u64,
    /// The growth of the log or of the archive since the last checkpoint, whichever is larger.
    pub unsaved_bytes: u64,
    /// The records that are lost with their index, and whose loss no operator has accepted.
    pub unknown_ranges: Vec<std::ops::Range<u64>>,
    /// All records that placeholders replace, unless an operator has accepted their loss.
    pub placeholder_ranges: Vec<std::ops::Range<u64>>,
    pub accepted_losses: crate::state::AcceptedLosses,
    /// The records of a suspended catch-up, which follow those of the state.
    pub copy: Option<crate::disk::CopyProgress>,
    /// `None` for a whole archive. It is current only in the summary of a replaced state.
    pub partial_copy: Option<crate::storage::PartialCopy>,
    /// Whether the applier has refused a checkpoint without its history.
    pub needs_whole_copy: bool,
    pub key_count: usize,
    pub members: Arc<Members>,
    pub replica_changes: Arc<crate::state::ReplicaChangeState>,
    pub sessions: Arc<Sessions>,
    pub placement: Option<Arc<StorePlacement>>,
    pub store_commands: Arc<crate::reservations::StoreCommandState>,
    /// `None` if the archive has no key from before cluster version 4.
    pub prefix: Option<PrefixSummary>,
    pub revocations: crate::state::LoggedRevocations,
    pub rates: KeyRates,
}

/// The whole applied state. It shares its large parts with the state that goes on applying.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub state: LedgerState,
    pub archive_len: u64,
    pub rates: KeyRates,
    /// Only [`ApplyTask::TakeSnapshot`](super::ApplyTask::TakeSnapshot) fills it.
    pub binding_scan: Result<BindingScan, ReplicaError>,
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

impl AppliedSummary {
    /// Returns `None` below cluster version 5, where the configuration names the replicas.
    pub fn find_replicas(&self) -> Option<leafsign_protocol::ReplicaSet> {
        let slots =
            self.placement.as_ref().filter(|_| self.header.has_version_5())?.layout.get_slots();
        let mut addresses = self.replica_changes.addresses.clone();
        addresses.retain(|slot, _| slots.contains(*slot));
        Some(leafsign_protocol::ReplicaSet { epoch: self.header.epoch, slots, addresses })
    }

    pub fn get_applied_count(&self) -> u64 {
        self.mark.map_or(0, |mark| mark.position.index + 1)
    }
}

impl KeyRates {
    pub(super) fn new(state: &LedgerState) -> Self {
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

    /// Takes a sample once a second of the ledger's clock has passed.
    pub(super) fn update(&mut self, state: &LedgerState) {
        let now_us = state.header.clock.elapsed_us;
        if now_us - self.idle_estimate.sampled_us >= MICROS_PER_SECOND {
            self.take_samples(state.keys.iter().map(|key| key.leaves.spent), now_us);
        }
    }

    /// `spent_counts` has one for each key.
    fn take_samples(&mut self, spent_counts: impl Iterator<Item = u64>, now_us: u64) {
        let (estimates, previous) = (Arc::make_mut(&mut self.estimates), self.idle_estimate);
        for (index, spent) in spent_counts.enumerate() {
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

/// The applied state's prefix, if it needs a verification.
#[derive(Clone, Debug)]
pub struct PrefixSummary {
    pub layout: BlockLayout,
    pub anchor: Option<PrefixAnchor>,
    pub installed: Option<InstalledHashes>,
}

#[cfg(test)]
mod tests {
    use super::*;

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
            rates.take_samples(std::iter::repeat_n(spent, key_count), now_us);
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
