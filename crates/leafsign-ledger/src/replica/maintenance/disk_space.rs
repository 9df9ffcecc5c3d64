//! Tracks the free space. All replicas store the same records, so their disks fill together; the
//! leader stops binding while there is still room for the log, retries and the audit.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_protocol::operator::DiskSpace;

use crate::consensus::is_majority;

/// The least time between two entries of a full ledger. The archive keeps 8 bytes of each, so this
/// bounds its growth under refused requests to 7 MB a day.
pub const FULL_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Space is spare above this many times `min_free_bytes`.
const SPARE_SPACE_FACTOR: u64 = 8;
/// The forecast uses the archive's growth over this many measurements.
const SAMPLE_COUNT: usize = 60;

#[derive(Clone, Debug)]
pub struct DiskMonitor {
    min_free_bytes: u64,
    free_bytes: Option<u64>,
    /// The time and the archive's length at each measurement, oldest first.
    archive_lens: VecDeque<(Duration, u64)>,
}

impl DiskMonitor {
    pub fn new(min_free_bytes: u64) -> Self {
        Self { min_free_bytes, free_bytes: None, archive_lens: VecDeque::new() }
    }

    /// Growth while the replica is not serving is a catch-up, so it restarts the forecast.
    pub fn record_sample(
        &mut self,
        now: Duration,
        free_bytes: u64,
        archive_len: u64,
        is_serving: bool,
    ) {
        self.free_bytes = Some(free_bytes);
        if !is_serving {
            self.archive_lens.clear();
        }
        self.archive_lens.push_back((now, archive_len));
        if self.archive_lens.len() > SAMPLE_COUNT {
            self.archive_lens.pop_front();
        }
    }

    pub fn get_disk_space(&self) -> Option<DiskSpace> {
        let window = self.archive_lens.front().zip(self.archive_lens.get(SAMPLE_COUNT - 1));
        let growth_rate = window.map_or(0, |((start, start_len), (end, end_len))| {
            end_len.saturating_sub(*start_len) / end.saturating_sub(*start).as_secs().max(1)
        });
        let free_bytes = self.free_bytes?;
        Some(DiskSpace { free_bytes, min_free_bytes: self.min_free_bytes, growth_rate })
    }

    /// Returns whether data that can wait leaves enough room for bindings.
    pub fn has_spare_space(&self) -> bool {
        self.free_bytes.is_some_and(|bytes| bytes / SPARE_SPACE_FACTOR >= self.min_free_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes.is_some_and(|bytes| bytes < self.min_free_bytes)
    }
}

/// Returns whether the ledger would lose its majority if the full replicas stopped. `disks` has
/// [`DiskMonitor::is_full`] of each replica that answers.
pub fn is_ledger_full(mut disks: impl Iterator<Item = bool> + Clone, voter_count: usize) -> bool {
    let remaining_count = disks.clone().filter(|is_full| !is_full).count();
    disks.any(|is_full| is_full) && !is_majority(remaining_count, voter_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecasts_from_a_whole_window_of_service() {
        let mut monitor = DiskMonitor::new(1000);
        assert!(monitor.get_disk_space().is_none() && !monitor.is_full());
        let mut sample = |second: u64, is_serving| {
            monitor.record_sample(Duration::from_secs(second), 999, 50 * second, is_serving);
            monitor.get_disk_space().unwrap().growth_rate
        };
        assert!((0..59).all(|second| sample(second, true) == 0));
        assert_eq!([sample(59, true), sample(60, true), sample(61, false)], [50, 50, 0]);
        assert!(monitor.is_full());
    }

    #[test]
    fn is_full_only_if_the_majority_needs_a_full_disk() {
        let is_full = |disks: &[bool]| is_ledger_full(disks.iter().copied(), 3);
        assert!(!is_full(&[true, false, false]) && !is_full(&[false]));
        assert!(is_full(&[true, false]) && is_full(&[true, true, false]));
    }
}
