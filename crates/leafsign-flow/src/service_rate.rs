//! The rate at which a server can work.

use std::time::Duration;

/// Estimates a server's capacity from what it completes while work waits for it. At other times its
/// rate is only that of its arrivals, so the estimate then rises toward `max_rate`.
///
/// ```
/// # use std::time::Duration;
/// # use leafsign_flow::ServiceRate;
/// let (mut rate, period) = (ServiceRate::new(Duration::from_secs(1), 1000.0), Duration::from_secs(1));
/// rate.record_work(Duration::from_secs(1), 5, true);
/// assert_eq!(rate.estimate_work(period), 1000, "nothing waited during the first second");
/// rate.record_work(Duration::from_secs(2), 200, false);
/// assert_eq!(rate.estimate_work(period), 600);
/// rate.record_work(Duration::from_millis(2500), 0, false);
/// assert_eq!(rate.estimate_work(period), 900);
/// ```
#[derive(Clone, Debug)]
pub struct ServiceRate {
    time_constant: Duration,
    /// Per second.
    rate: f64,
    max_rate: f64,
    sampled_at: Duration,
    had_backlog: bool,
}

impl ServiceRate {
    pub fn new(time_constant: Duration, max_rate: f64) -> Self {
        Self {
            time_constant,
            rate: max_rate,
            max_rate,
            sampled_at: Duration::ZERO,
            had_backlog: false,
        }
    }

    /// The server has completed `amount` since the last call. `has_backlog` holds until the next one.
    pub fn record_work(&mut self, now: Duration, amount: usize, has_backlog: bool) {
        let elapsed =
            now.saturating_sub(std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        let period = self.time_constant.as_secs_f64();
        let rate = match std::mem::replace(&mut self.had_backlog, has_backlog) {
            true => (self.rate * period + amount as f64) / (period + elapsed),
            false => self.rate * (1.0 + elapsed / period),
        };
        self.rate = rate.clamp(1.0 / period, self.max_rate);
    }

    /// Returns how much work the server completes in `duration`.
    pub fn estimate_work(&self, duration: Duration) -> usize {
        (self.rate * duration.as_secs_f64()) as usize
    }
}
