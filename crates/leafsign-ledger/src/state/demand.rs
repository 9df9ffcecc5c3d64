//! A key's recent peaks, and how many of its leaves to keep built.

use serde::{Deserialize, Serialize};

const SECONDS_PER_DAY: u64 = 86_400;
/// A peak counts for this many days, so that a monthly release finds its trees built.
const RECENT_DAY_COUNT: u64 = 35;

/// It is empty below cluster version 5.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyDemand {
    /// An admin's setting, which replaces the busiest recent day.
    pub fixed_prebuilt_leaves: Option<u64>,
    /// The Unix time of the latest second with a spent leaf, and the key's `spent` at its start.
    open_second: Option<(u64, u64)>,
    /// The leaves of that second's day, without that second's.
    day_count: u64,
    busiest_days: RecentMaximum,
    busiest_seconds: RecentMaximum,
}

/// Each day whose value exceeds those of all later days, with that value, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RecentMaximum(Vec<(u64, u64)>);

/// The highest counts of spent leaves in the last [`RECENT_DAY_COUNT`] days, today included.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Peaks {
    pub leaves_per_day: u64,
    pub leaves_per_second: u64,
}

impl KeyDemand {
    pub(super) fn is_second_open(&self, wall_time_ms: u64) -> bool {
        self.open_second.is_some_and(|(second, _)| second == wall_time_ms / 1000)
    }

    /// Ends the open second. `spent` is the key's counter before the first leaf of the new one.
    pub(super) fn open_second(&mut self, wall_time_ms: u64, spent: u64) {
        let second = wall_time_ms / 1000;
        let Some((last_second, last_spent)) = self.open_second.replace((second, spent)) else {
            return;
        };
        let (last_day, count) = (last_second / SECONDS_PER_DAY, spent.saturating_sub(last_spent));
        self.day_count += count;
        self.busiest_seconds.record_value(last_day, count);
        self.busiest_days.record_value(last_day, self.day_count);
        if second / SECONDS_PER_DAY != last_day {
            self.day_count = 0;
        }
    }

    pub fn get_peaks(&self, wall_time_ms: u64, spent: u64) -> Peaks {
        let Some((second, first_spent)) = self.open_second else { return Peaks::default() };
        let today = wall_time_ms / 1000 / SECONDS_PER_DAY;
        if !is_recent(second / SECONDS_PER_DAY, today) {
            return Peaks::default();
        }
        let count = spent.saturating_sub(first_spent);
        Peaks {
            leaves_per_day: self.busiest_days.get_value(today).max(self.day_count + count),
            leaves_per_second: self.busiest_seconds.get_value(today).max(count),
        }
    }
}

impl RecentMaximum {
    fn record_value(&mut self, day: u64, value: u64) {
        // A later day is from a clock that was ahead.
        self.0.retain(|&(old_day, old_value)| {
            old_value > value && old_day <= day && is_recent(old_day, day)
        });
        if self.0.last().is_none_or(|&(last_day, _)| last_day < day) {
            self.0.push((day, value));
        }
    }

    fn get_value(&self, today: u64) -> u64 {
        self.0.iter().find(|(day, _)| is_recent(*day, today)).map_or(0, |(_, value)| *value)
    }
}

fn is_recent(day: u64, today: u64) -> bool {
    day.abs_diff(today) <= RECENT_DAY_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 1000 * SECONDS_PER_DAY;

    #[test]
    fn keeps_the_peaks_of_recent_days_and_ignores_earlier_leaves() {
        let (mut demand, mut spent) = (KeyDemand::default(), 1_000_000);
        assert_eq!(demand.get_peaks(0, spent), Peaks::default());
        for (day, second, count) in
            [(100, 0, 50), (100, 1, 70), (100, 9, 60), (110, 0, 90), (120, 0, 5)]
        {
            demand.open_second(day * DAY_MS + second * 1000, spent);
            spent += count;
        }
        let get_peaks = |day| {
            let peaks = demand.get_peaks(day * DAY_MS, spent);
            (peaks.leaves_per_day, peaks.leaves_per_second)
        };
        let expected = [(180, 90), (180, 90), (90, 90), (5, 5), (0, 0)];
        assert_eq!([120, 135, 136, 146, 156].map(get_peaks), expected);
    }

    #[test]
    fn stays_small_under_falling_use_and_a_clock_that_steps_back() {
        let (mut demand, mut spent) = (KeyDemand::default(), 0);
        for (index, day) in (0..200).chain(20..200).enumerate() {
            for second in 0..3 {
                demand.open_second(day * DAY_MS + second * 1000, spent);
                spent += 10_000 - 3 * index as u64 - second;
            }
            for maximum in [&demand.busiest_days, &demand.busiest_seconds] {
                assert!(maximum.0.len() as u64 <= RECENT_DAY_COUNT + 1, "{maximum:?}");
            }
        }
    }
}
