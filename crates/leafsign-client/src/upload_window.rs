//! Bounds concurrent uploads by what a link or a signer has recently carried.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// About the time that each of several concurrent uploads takes.
const PERIOD: Duration = Duration::from_secs(1);

/// Admits as many bytes as were uploaded in the last [`PERIOD`], and always one upload.
///
/// Further uploads would finish no sooner. They would slow each other below the signer's minimum
/// rate, and wait for each other's space in its spool.
///
/// An upload that stalls at a frozen signer leaves the link idle, so it stops counting. Each successful
/// upload allows that once: during an outage, no further file starts.
pub struct UploadWindow {
    min_byte_count: u64,
    in_flight_byte_count: u64,
    has_success_since_stall: bool,
    /// The end and the byte count of each recent upload, oldest first.
    finished_uploads: VecDeque<(Instant, u64)>,
}

impl UploadWindow {
    pub fn new(min_byte_count: u64) -> Self {
        Self {
            min_byte_count,
            in_flight_byte_count: 0,
            has_success_since_stall: false,
            finished_uploads: VecDeque::new(),
        }
    }

    /// Returns whether an upload of `byte_count` bytes may start, and counts it if so.
    pub fn try_start(&mut self, now: Instant, byte_count: u64) -> bool {
        while self.finished_uploads.pop_front_if(|(end, _)| *end + PERIOD < now).is_some() {}
        // The first upload of the period may have started long before it.
        let recent_byte_count: u64 =
            self.finished_uploads.iter().skip(1).map(|(_, byte_count)| byte_count).sum();
        let limit = recent_byte_count.max(self.min_byte_count);
        let is_admitted =
            self.in_flight_byte_count == 0 || self.in_flight_byte_count + byte_count <= limit;
        if is_admitted {
            self.in_flight_byte_count += byte_count;
        }
        is_admitted
    }

    /// Returns whether a stalled upload stops counting. It then finishes with a `byte_count` of 0.
    pub fn try_exclude(&mut self, byte_count: u64) -> bool {
        let is_excluded = std::mem::take(&mut self.has_success_since_stall);
        if is_excluded {
            self.in_flight_byte_count -= byte_count;
        }
        is_excluded
    }

    pub fn finish(&mut self, now: Instant, byte_count: u64, is_successful: bool) {
        self.in_flight_byte_count -= byte_count;
        if is_successful {
            self.has_success_since_stall = true;
            self.finished_uploads.push_back((now, byte_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grows_only_while_uploads_finish_within_the_period() {
        for (duration, expected_counts) in [(PERIOD / 10, [1, 1, 1, 2, 4, 8]), (2 * PERIOD, [1; 6])]
        {
            let (mut window, mut now) = (UploadWindow::new(1), Instant::now());
            let upload_counts = expected_counts.map(|_| {
                let upload_count = (0..).take_while(|_| window.try_start(now, 100)).count();
                now += duration;
                (0..upload_count).for_each(|_| window.finish(now, 100, true));
                upload_count
            });
            assert_eq!(upload_counts, expected_counts);
        }
    }
}
