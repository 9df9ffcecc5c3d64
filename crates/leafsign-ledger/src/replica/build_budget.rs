//! The rate at which the leader hands out tree jobs.
//!
//! Their results share the log with requests, and an idle fleet builds faster than a link between
//! regions can replicate. So building keeps up with the demand, and runs further ahead only while
//! entries commit promptly.

use std::time::Duration;

/// Leaves per second beyond the demand, plus half of the demand.
const MAX_SPARE_RATE: u64 = 80_000;
/// The spare rate is used in steps of this fraction, and never falls below one step.
const STEP_COUNT: u64 = 32;
const MAX_BURST_DURATION: Duration = Duration::from_millis(200);

pub struct BuildBudget {
    /// Leaves that may still be handed out, as of `refilled_at`.
    leaf_count: i64,
    refilled_at: Duration,
    /// From 1 to `STEP_COUNT`.
    spare_step_count: u64,
}

impl Default for BuildBudget {
    /// A new leader has a backlog of requests, so it starts slowly.
    fn default() -> Self {
        Self { leaf_count: 0, refilled_at: Duration::ZERO, spare_step_count: STEP_COUNT / 4 }
    }
}

impl BuildBudget {
    /// Called at each of the leader's checks, with the leaves per second that all keys spend.
    pub fn refill(&mut self, now: Duration, demand: u64, is_congested: bool) {
        self.spare_step_count = match is_congested {
            true => self.spare_step_count.div_ceil(2),
            false => (self.spare_step_count + 1).min(STEP_COUNT),
        };
        let rate = demand + (MAX_SPARE_RATE + demand / 2) * self.spare_step_count / STEP_COUNT;
        let count_leaves = |duration: Duration| (rate as f64 * duration.as_secs_f64()) as i64;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.refilled_at, now));
        self.leaf_count = (self.leaf_count + count_leaves(elapsed.min(MAX_BURST_DURATION)))
            .min(count_leaves(MAX_BURST_DURATION));
    }

    pub fn is_spent(&self) -> bool {
        self.leaf_count <= 0
    }

    pub fn spend_leaves(&mut self, leaf_count: u32) {
        self.leaf_count -= i64::from(leaf_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the leaves per second that an unlimited fleet gets, after 10 s of warm-up.
    fn measure_rate(demand: u64, is_congested: bool) -> u64 {
        let (mut budget, mut leaf_count) = (BuildBudget::default(), 0);
        for check_index in 0..400 {
            let now = Duration::from_millis(50 * check_index);
            budget.refill(now, demand, is_congested);
            while !budget.is_spent() {
                budget.spend_leaves(100);
                leaf_count += 100 * u64::from(check_index >= 200);
            }
        }
        leaf_count / 10
    }

    #[test]
    fn builds_ahead_only_while_entries_commit_promptly() {
        assert!((259_000..261_000).contains(&measure_rate(120_000, false)));
        assert!((121_000..126_000).contains(&measure_rate(120_000, true)));
        assert!((2000..3000).contains(&measure_rate(0, true)));
    }
}
