//! Rate limits and rate estimates on the ledger's clock, in integer arithmetic.

use serde::{Deserialize, Serialize};

pub const MICROS_PER_SECOND: u64 = 1_000_000;

/// Time constant of [`RateEstimate::get_leaves_per_hour`].
const AVERAGING_US: u64 = 300 * MICROS_PER_SECOND;

/// A token bucket. For a key, its level is `ceiling - frontier`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenBucket {
    pub rate: u64,
    pub burst: u64,
    /// Millionths of a leaf at `updated_us`; negative after a forced withdrawal.
    level_micros: i128,
    updated_us: u64,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(rate: u64, burst: u64, now_us: u64) -> Self {
        Self { rate, burst, level_micros: to_micros(burst), updated_us: now_us }
    }

    /// Returns the whole leaves available at `now_us`.
    pub fn get_level(&self, now_us: u64) -> u64 {
        u64::try_from(self.get_level_micros(now_us)).unwrap_or(0) / MICROS_PER_SECOND
    }

    pub fn withdraw(&mut self, leaf_count: u64, now_us: u64) {
        self.level_micros = self.get_level_micros(now_us) - to_micros(leaf_count);
        self.updated_us = now_us;
    }

    pub fn clear(&mut self, now_us: u64) {
        self.level_micros = 0;
        self.updated_us = now_us;
    }

    fn get_level_micros(&self, now_us: u64) -> i128 {
        let refill = i128::from(self.rate) * i128::from(now_us - self.updated_us);
        (self.level_micros + refill).min(to_micros(self.burst))
    }
}

fn to_micros(leaf_count: u64) -> i128 {
    i128::from(leaf_count) * i128::from(MICROS_PER_SECOND)
}

/// How fast a key spends leaves; sampled about once a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RateEstimate {
    unsampled_count: u64,
    last_rate: u64,
    /// Exponentially decayed count and duration; their ratio is unbiased for a young key too.
    decayed_count_micros: u128,
    decayed_duration_us: u128,
}

impl RateEstimate {
    pub fn count_leaf(&mut self) {
        self.unsampled_count += 1;
    }

    pub fn get_unsampled_count(&self) -> u64 {
        self.unsampled_count
    }

    pub fn take_sample(&mut self, elapsed_us: u64) {
        let count_micros = u128::from(self.unsampled_count) * u128::from(MICROS_PER_SECOND);
        let decay =
            |value: u128| value * u128::from(AVERAGING_US) / u128::from(AVERAGING_US + elapsed_us);
        self.decayed_count_micros = decay(self.decayed_count_micros) + count_micros;
        self.decayed_duration_us = decay(self.decayed_duration_us) + u128::from(elapsed_us);
        self.last_rate = (count_micros / u128::from(elapsed_us)) as u64;
        self.unsampled_count = 0;
    }

    pub fn get_leaves_per_hour(&self) -> u64 {
        (self.decayed_count_micros * 3600).checked_div(self.decayed_duration_us).unwrap_or(0) as u64
    }

    /// Returns leaves per second, following a rise within a second and a fall over minutes.
    pub fn get_peak_rate(&self) -> u64 {
        self.unsampled_count.max(self.last_rate).max(self.get_leaves_per_hour() / 3600)
    }
}
