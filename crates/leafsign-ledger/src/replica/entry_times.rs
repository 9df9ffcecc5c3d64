//! Measures the time from the append of an entry to this replica's log to each of its later steps.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_flow::{DurationHistogram, StepDurations};

/// The steps, in the order of the counts that [`EntryTimes::record_counts`] takes.
const STEP_NAMES: [&str; 6] = [
    "append_to_sync",
    "append_to_markable",
    "append_to_mark",
    "append_to_commit",
    "append_to_apply",
    "append_to_peer_check",
];
/// A step that lags by more appends has no sample of the older ones.
const MAX_APPEND_COUNT: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct EntryTimes {
    /// The length of the log after each of the latest appends, and its time.
    appends: VecDeque<(u64, Duration)>,
    /// The count of entries that have finished each step, and their times.
    steps: [(u64, DurationHistogram); STEP_NAMES.len()],
}

impl EntryTimes {
    /// The log has `log_count` entries, of which the first `step_counts` have finished each step.
    pub fn record_counts(
        &mut self,
        now: Duration,
        log_count: u64,
        step_counts: [u64; STEP_NAMES.len()],
    ) {
        while self.appends.pop_back_if(|(count, _)| *count > log_count).is_some() {}
        if self.appends.back().is_none_or(|(count, _)| *count < log_count) {
            if self.appends.len() == MAX_APPEND_COUNT {
                self.appends.pop_front();
            }
            self.appends.push_back((log_count, now));
        }
        for ((finished_count, durations), step_count) in self.steps.iter_mut().zip(step_counts) {
            if step_count > *finished_count {
                let start = self.appends.partition_point(|(count, _)| count <= finished_count);
                let appends = self.appends.range(start..).take_while(|it| it.0 <= step_count);
                appends.for_each(|(_, time)| durations.record_duration(now.saturating_sub(*time)));
            }
            *finished_count = step_count.max(*finished_count).min(log_count);
        }
    }

    pub fn list_durations(&self) -> impl Iterator<Item = StepDurations> {
        STEP_NAMES.into_iter().zip(self.steps.iter().map(|(_, durations)| durations.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_each_append_once_and_a_replaced_entry_from_its_replacement() {
        let mut times = EntryTimes::default();
        for (now_ms, log_count, synced_count) in
            [(0, 1, 0), (2, 2, 0), (5, 2, 2), (6, 2, 2), (10, 1, 1), (20, 2, 1), (21, 2, 2)]
        {
            let step_counts = [synced_count, 0, 0, 0, 0, 0];
            times.record_counts(Duration::from_millis(now_ms), log_count, step_counts);
        }
        let (_, durations) = times.list_durations().next().unwrap();
        assert_eq!((durations.get_count(), durations.get_sum().as_millis()), (3, 5 + 3 + 1));
    }
}
