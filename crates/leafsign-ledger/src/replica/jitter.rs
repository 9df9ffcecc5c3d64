//! How late the frames of a running peer can be, from losses, queues or a lack of CPU time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::{NODE_TIMEOUT, STATUS_INTERVAL};

/// The reports of 30 s.
const SAMPLE_COUNT: usize = 300;

#[derive(Clone, Debug, Default)]
pub struct JitterMeter {
    /// Of the latest status reports, newest first.
    delays: VecDeque<Duration>,
}

impl JitterMeter {
    /// Records a report that arrived `interval` after its predecessor, and whose round trip exceeded
    /// the shortest one by `queue_delay`.
    pub fn record_report(&mut self, interval: Duration, queue_delay: Duration) {
        // Reports that arrive together share one delay, and a longer silence was an outage.
        if (STATUS_INTERVAL / 2..NODE_TIMEOUT).contains(&interval) {
            self.delays.truncate(SAMPLE_COUNT - 1);
            self.delays.push_front(interval.saturating_sub(STATUS_INTERVAL).max(queue_delay));
        }
    }

    /// Returns the second longest delay, since a single one predicts no other.
    pub fn get_jitter(&self) -> Duration {
        let keep_longest = |[first, second]: [Duration; 2], delay: &Duration| {
            [first.max(*delay), second.max(first.min(*delay))]
        };
        self.delays.iter().fold([Duration::ZERO; 2], keep_longest)[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_repeated_and_recent_delays() {
        let (mut meter, delay) = (JitterMeter::default(), 3 * STATUS_INTERVAL);
        meter.record_report(NODE_TIMEOUT, NODE_TIMEOUT);
        meter.record_report(STATUS_INTERVAL + delay, Duration::ZERO);
        meter.record_report(Duration::ZERO, delay);
        assert_eq!(meter.get_jitter(), Duration::ZERO);
        meter.record_report(STATUS_INTERVAL, 2 * delay);
        assert_eq!(meter.get_jitter(), delay);
        (0..SAMPLE_COUNT).for_each(|_| meter.record_report(STATUS_INTERVAL, Duration::ZERO));
        assert_eq!(meter.get_jitter(), Duration::ZERO);
    }
}
