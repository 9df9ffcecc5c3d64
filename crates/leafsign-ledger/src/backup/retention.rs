//! Which restore points a backup keeps.
//!
//! The first restore point of an hour or a day outlives the others. So a copy of a live backup that
//! takes hours still receives a whole restore point from about when it started.

use std::collections::BTreeSet;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const DAY_MS: u64 = 24 * HOUR_MS;
const MIN_RESTORE_POINT_COUNT: usize = 3;
const DEFAULT_DAY_COUNT: u32 = 30;

/// Returns the count of days for a backup that has recorded none. If it has kept more than the default
/// would, the count covers all of `times_ms` at `next_time_ms`.
pub fn infer_day_count(times_ms: &[u64], next_time_ms: u64) -> u32 {
    if !select_restore_points(times_ms, DEFAULT_DAY_COUNT).contains(&false) {
        return DEFAULT_DAY_COUNT;
    }
    let day_count = next_time_ms.saturating_sub(times_ms[0]).div_ceil(DAY_MS);
    u32::try_from(day_count).unwrap_or(u32::MAX).max(DEFAULT_DAY_COUNT)
}

/// Returns whether to keep each restore point, given their wall times, oldest first.
pub fn select_restore_points(times_ms: &[u64], day_count: u32) -> Vec<bool> {
    let latest_ms = times_ms.last().copied().unwrap_or(0);
    let max_age_ms = u64::from(day_count) * DAY_MS;
    // Each tier keeps the first restore point of each period, up to an age.
    let tiers = [(1, 10 * MINUTE_MS), (HOUR_MS, DAY_MS), (DAY_MS, max_age_ms)];
    let mut seen_periods = BTreeSet::new();
    let is_kept = |(index, &time_ms): (usize, &u64)| {
        let mut is_kept = index + MIN_RESTORE_POINT_COUNT >= times_ms.len();
        for (period_ms, max_age_ms) in tiers {
            is_kept |= seen_periods.insert((period_ms, time_ms / period_ms))
                && latest_ms.abs_diff(time_ms) <= max_age_ms;
        }
        is_kept
    };
    times_ms.iter().enumerate().map(is_kept).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_backups(interval_ms: u64, duration_ms: u64) -> Vec<u64> {
        let mut times_ms = Vec::new();
        for time_ms in (0..=duration_ms).step_by(interval_ms as usize) {
            times_ms.push(time_ms);
            let mut selection = select_restore_points(&times_ms, 7).into_iter();
            times_ms.retain(|_| selection.next().unwrap());
        }
        times_ms
    }

    #[test]
    fn keeps_minutes_hours_and_days_of_a_continuous_backup() {
        let end_ms = 9 * DAY_MS;
        let days = (2..8).map(|day| day * DAY_MS);
        let hours = (0..24).map(|hour| 8 * DAY_MS + hour * HOUR_MS);
        let minutes = (end_ms - 10 * MINUTE_MS..=end_ms).step_by(MINUTE_MS as usize);
        let expected = Vec::from_iter(days.chain(hours).chain(minutes));
        assert_eq!(run_backups(MINUTE_MS, end_ms), expected);
    }

    #[test]
    fn keeps_three_restore_points_of_a_monthly_backup() {
        assert_eq!(run_backups(30 * DAY_MS, 120 * DAY_MS), [60, 90, 120].map(|day| day * DAY_MS));
    }
}
