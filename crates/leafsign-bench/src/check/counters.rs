//! Checks one key's status samples against the requests that clients made (P3, P4).

use super::{ViolationKind, ViolationSummary};
use crate::history::StatusSample;

/// The samples of one key, with Unix times, and counts of the requests around each.
///
/// The sample that ended first is the baseline; leaves that were used before it do not matter.
pub struct CounterCheck {
    by_start: Vec<StatusSample>,
    by_end: Vec<StatusSample>,
    /// Requests that surely took effect after the baseline and before `by_start[index]`, but not
    /// surely before the preceding sample. The last element counts the later ones.
    certain_counts: Vec<u64>,
    /// Likewise for requests that may have taken effect between the baseline and `by_end[index]`.
    possible_counts: Vec<u64>,
    clock_error_us: i64,
}

impl CounterCheck {
    pub fn new(mut samples: Vec<StatusSample>, clock_error_us: i64) -> Self {
        samples.sort_by_key(|sample| sample.start_us);
        let mut by_end = samples.clone();
        by_end.sort_by_key(|sample| sample.end_us);
        let counts = vec![0; samples.len() + 1];
        Self {
            by_start: samples,
            by_end,
            certain_counts: counts.clone(),
            possible_counts: counts,
            clock_error_us,
        }
    }

    /// Counts one request ID, by when it was first sent and first answered with a signature.
    pub fn add_request(&mut self, sent_us: i64, signed_us: Option<i64>) {
        let Some(baseline) = self.by_end.first() else { return };
        let earliest_us = sent_us - self.clock_error_us;
        let latest_us = signed_us.map_or(i64::MAX, |time| time + self.clock_error_us);
        if earliest_us > baseline.end_us {
            let index = self.by_start.partition_point(|sample| sample.start_us <= latest_us);
            self.certain_counts[index] += 1;
        }
        if latest_us >= baseline.start_us {
            let index = self.by_end.partition_point(|sample| sample.end_us < earliest_us);
            self.possible_counts[index] += 1;
        }
    }

    /// Returns the Unix time and size of each increase of `skipped`.
    pub fn list_skips(&self) -> Vec<(i64, u64)> {
        let mut highest = self.by_end.first().map_or(0, |sample| sample.skipped);
        let mut skips = Vec::new();
        for sample in &self.by_end {
            if sample.skipped > highest {
                skips.push((sample.end_us, sample.skipped - highest));
                highest = sample.skipped;
            }
        }
        skips
    }

    /// `capacity` is the one that the key's signatures show. With `has_all_traffic`, no other
    /// client used the key.
    pub fn check_samples(
        &self,
        name: &str,
        capacity: Option<u64>,
        has_all_traffic: bool,
        findings: &mut ViolationSummary,
    ) {
        let Some(baseline) = self.by_end.first() else { return };
        let mut report = |kind: ViolationKind, sample: &StatusSample, detail: String| {
            findings.add(kind.describe(format!("key {name}: {detail}, in {sample:?}")));
        };
        let capacity = capacity.unwrap_or(baseline.capacity);
        let mut earlier_samples = self.by_end.iter().peekable();
        let (mut signed_count, mut earlier_used) = (0, 0);
        for (sample, count) in self.by_start.iter().zip(&self.certain_counts) {
            let sum = get_used(sample) + u128::from(sample.leased) + u128::from(sample.remaining);
            if sum != capacity.into() || sample.capacity != capacity {
                let detail = format!("the counters add up to {sum}, expected {capacity}");
                report(ViolationKind::CountersDoNotAddUp, sample, detail);
            }
            signed_count += u128::from(*count);
            while let Some(earlier) = earlier_samples
                .next_if(|earlier| earlier.end_us + self.clock_error_us < sample.start_us)
            {
                earlier_used = earlier_used.max(get_used(earlier));
            }
            let since_baseline =
                if signed_count > 0 { get_used(baseline) + signed_count } else { 0 };
            let least_used = earlier_used.max(since_baseline);
            if get_used(sample) < least_used {
                let detail = format!("at least {least_used} leaves were spent or skipped");
                report(ViolationKind::RemainingOverstated, sample, detail);
            }
        }
        let mut sent_count = 0;
        for (sample, count) in self.by_end.iter().zip(&self.possible_counts) {
            sent_count += count;
            if has_all_traffic && sample.spent.saturating_sub(baseline.spent) > sent_count {
                let detail =
                    format!("only {sent_count} request IDs followed spent = {}", baseline.spent);
                report(ViolationKind::LeafSpentWithoutRequest, sample, detail);
            }
        }
    }
}

fn get_used(sample: &StatusSample) -> u128 {
    u128::from(sample.spent) + u128::from(sample.skipped)
}
