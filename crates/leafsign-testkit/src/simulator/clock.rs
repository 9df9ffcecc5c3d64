//! A node's clocks, as offsets from the simulation's true time.

use std::time::Duration;

use super::settings::START_TIME_MS;

/// Monotonic time at the start of a run. It leaves room for subtractions.
const UPTIME_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub wall_offset_ms: i64,
    monotonic_offset_ms: i64,
}

impl Clock {
    pub fn get_wall_time_ms(self, now_ms: u64) -> u64 {
        (START_TIME_MS + now_ms).saturating_add_signed(self.wall_offset_ms)
    }

    pub fn get_monotonic_time(self, now_ms: u64) -> Duration {
        Duration::from_millis((UPTIME_MS + now_ms).saturating_add_signed(self.monotonic_offset_ms))
    }

    /// Returns the clocks of a machine that resumes from a snapshot of `age_ms` ago. The monotonic
    /// clock continues from its old reading; so does the wall clock, unless `is_wall_time_kept`.
    pub fn resume(self, age_ms: u64, is_wall_time_kept: bool) -> Self {
        let age_ms = age_ms as i64;
        Self {
            wall_offset_ms: self.wall_offset_ms - if is_wall_time_kept { 0 } else { age_ms },
            monotonic_offset_ms: self.monotonic_offset_ms - age_ms,
        }
    }
}
