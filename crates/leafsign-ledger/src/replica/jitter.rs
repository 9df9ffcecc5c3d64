//! How late the frames of a running peer can be, from losses, queues or a lack of CPU time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::{NODE_TIMEOUT, STATUS_INTERVAL};

/// The reports of 30 s.
const SAMPLE_COUNT: usize = 300;

#[derive(Clone, Debug, Default)]
pub struct JitterMeter {
    /// Of the latest status reports, newest first, with whether this process stalled meanwhile.
    delays: VecDeque<(Duration, bool)>,
}

impl JitterMeter {
    /// Records a report that arrived `interval` after its predecessor, and whose round trip exceeded
    /// the shortest one by `queue_delay`.
    pub fn record_report(
        &mut self,
        interval: Duration,
        queue_delay: Duration,
        has_own_stall: bool,
    ) {
        // Reports that arrive together share one delay, and a longer silence was an outage.
        if (STATUS_INTERVAL / 2..NODE_TIMEOUT).contains(&interval) {
            self.delays.truncate(SAMPLE_COUNT - 1);
            self.delays.push_front((
                interval.saturating_sub(STATUS_INTERVAL).max(queue_delay),
                has_own_stall,
            ));
        }
    }

    pub fn get_jitter(&self) -> Duration {
        find_second_longest(self.delays.iter().map(|(delay, _)| *delay))
    }

    /// Like [`Self::get_jitter`], without the delays that this process may have caused.
    pub fn get_remote_jitter(&self) -> Duration {
        let remote = self.delays.iter().filter(|(_, has_own_stall)| !has_own_stall);
        find_second_longest(remote.map(|(delay, _)| *delay))
    }
}

/// A single delay predicts no other.
fn find_second_longest(delays: impl Iterator<Item = Duration>) -> Duration {
    let keep_longest = |[first, second]: [Duration; 2], delay: Duration| {
        [first.max(delay), second.max(first.min(delay))]
    };
    delays.fold([Duration::ZERO; 2], keep_longest)[1]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_repeated_and_recent_delays() {
        let (mut meter, delay) = (JitterMeter::default(), 3 * STATUS_INTERVAL);
        meter.record_report(NODE_TIMEOUT, NODE_TIMEOUT, false);
        meter.record_report(STATUS_INTERVAL + delay, Duration::ZERO, false);
        meter.record_report(Duration::ZERO, delay, false);
        assert_eq!(meter.get_jitter(), Duration::ZERO);
        meter.record_report(STATUS_INTERVAL, 2 * delay, true);
        assert_eq!((meter.get_jitter(), meter.get_remote_jitter()), (delay, Duration::ZERO));
        (0..SAMPLE_COUNT).for_each(|_| meter.record_report(STATUS_INTERVAL, Duration::ZERO, false));
        assert_eq!(meter.get_jitter(), Duration::ZERO);
    }
}
