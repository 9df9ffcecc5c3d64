//! The timeouts that both paths share, and the measurement of a path's round trip.

use std::time::Duration;

/// On the path in use and on a control stream, when there is nothing else to send.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
/// A path is stalled once an acknowledgement is overdue by this much.
pub const ACK_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(2);
/// A prompt acknowledgement waits this long for data to travel with.
pub const MAX_ACK_DELAY: Duration = Duration::from_millis(5);
/// An acknowledgement is overdue this long after the round trip.
pub const ACK_SLACK: Duration = MAX_ACK_DELAY.saturating_mul(4);
/// On the stream while datagrams are in use, so that no firewall forgets the connection. Also the
/// longest interval between probes, and the memory of the loss rate.
pub const IDLE_INTERVAL: Duration = Duration::from_secs(10);
/// A path is judged by what it delivers in at least this time.
pub const JUDGEMENT_TIME: Duration = KEEPALIVE_INTERVAL.saturating_mul(5);
/// How long a verdict about a path holds without new evidence.
pub const VERDICT_LIFETIME: Duration = IDLE_INTERVAL.saturating_mul(6);
/// The base round trip is the least of the last one or two such periods.
const BASE_PERIOD: Duration = Duration::from_millis(1500);

/// The round trips of one path. Both are zero before the first sample.
#[derive(Default)]
pub struct RoundTrips {
    /// The least in the previous and in the current period.
    minimums: [Duration; 2],
    period_end_time: Duration,
    smoothed: Duration,
}

impl RoundTrips {
    pub fn record_sample(&mut self, now: Duration, sample: Duration) {
        if self.period_end_time.is_zero() {
            (self.minimums, self.smoothed) = ([sample; 2], sample);
        }
        if now >= self.period_end_time {
            self.minimums = [self.minimums[1], sample];
            self.period_end_time = now + BASE_PERIOD;
        }
        self.minimums[1] = self.minimums[1].min(sample);
        self.smoothed = (7 * self.smoothed + sample) / 8;
    }

    /// Returns the round trip without any queue that has emptied lately.
    pub fn get_base(&self) -> Duration {
        self.minimums[0].min(self.minimums[1])
    }

    pub fn get_smoothed(&self) -> Duration {
        self.smoothed
    }
}
