//! Counts durations in fixed buckets.
//!
//! The histogram of `prometheus-client` is shared between its clones, so it cannot be part of a snapshot.

use std::time::Duration;

/// Upper bounds in microseconds, dense within a region and around the round trips between regions.
const BOUNDS_US: [u64; 36] = [
    100, 250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 6_000, 8_000, 10_000, 12_000, 15_000,
    20_000, 30_000, 40_000, 50_000, 60_000, 65_000, 70_000, 75_000, 80_000, 85_000, 90_000, 95_000,
    100_000, 110_000, 120_000, 140_000, 160_000, 180_000, 200_000, 300_000, 500_000, 1_000_000,
];

#[derive(Clone, Debug)]
pub struct DurationHistogram {
    /// The last bucket has no bound.
    counts: [u64; BOUNDS_US.len() + 1],
    sum: Duration,
}

/// The durations of one step of a request, with the step's name.
pub type StepDurations = (&'static str, DurationHistogram);

impl Default for DurationHistogram {
    fn default() -> Self {
        Self { counts: [0; _], sum: Duration::ZERO }
    }
}

impl DurationHistogram {
    pub fn record_duration(&mut self, duration: Duration) {
        let duration_us = duration.as_nanos().div_ceil(1000);
        self.counts[BOUNDS_US.partition_point(|bound| u128::from(*bound) < duration_us)] += 1;
        self.sum += duration;
    }

    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn get_sum(&self) -> Duration {
        self.sum
    }

    /// Returns each bucket's upper bound in seconds, and its own count. The last bound is `f64::MAX`.
    pub fn list_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = BOUNDS_US.iter().map(|bound| *bound as f64 / 1e6).chain([f64::MAX]);
        bounds.zip(self.counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_a_duration_in_the_first_bucket_whose_bound_it_does_not_exceed() {
        let mut histogram = DurationHistogram::default();
        for duration_ns in [0, 1_000_000, 1_000_001, 5_000_000_000] {
            histogram.record_duration(Duration::from_nanos(duration_ns));
        }
        let mut buckets = histogram.list_buckets();
        buckets.retain(|(_, count)| *count > 0);
        assert_eq!(buckets, [(0.0001, 1), (0.001, 1), (0.0015, 1), (f64::MAX, 1)]);
        assert_eq!((histogram.get_count(), histogram.get_sum().as_millis()), (4, 5002));
    }
}
