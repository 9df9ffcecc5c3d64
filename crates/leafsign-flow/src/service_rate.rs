//! The rate at which a server can work.

use std::time::Duration;

/// Estimates a server's capacity as the work that it completes per time in which it is busy. So the
/// estimate is at least the rate of its arrivals, however long each item takes.
///
/// ```
/// # use std::time::Duration;
/// # use leafsign_flow::ServiceRate;
/// let period = Duration::from_secs(1);
/// let mut rate = ServiceRate::new(period, 1000.0);
/// rate.record_work(5 * period, 0, 1.0);
/// assert_eq!(rate.estimate_work(period), 1000, "the server was idle");
/// rate.record_work(6 * period, 200, 0.0);
/// assert_eq!(rate.estimate_work(period), 600);
/// ```
#[derive(Clone, Debug)]
pub struct ServiceRate {
    time_constant: Duration,
    /// Per second.
    rate: f64,
    sampled_at: Duration,
    utilization: f64,
}

impl ServiceRate {
    pub fn new(time_constant: Duration, rate: f64) -> Self {
        Self { time_constant, rate, sampled_at: Duration::ZERO, utilization: 0.0 }
    }

    /// The server has completed `amount` since the last call. `utilization`, from 0 to 1, holds
    /// until the next one. A gap above the time constant is a pause of the caller, and is cut to it.
    pub fn record_work(&mut self, now: Duration, amount: usize, utilization: f64) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.sampled_at, now));
        let busy_seconds = elapsed.min(self.time_constant).as_secs_f64()
            * std::mem::replace(&mut self.utilization, utilization);
        let period = self.time_constant.as_secs_f64();
        self.rate = (self.rate * period + amount as f64) / (period + busy_seconds);
    }

    /// Returns how much work the server completes in `duration`.
    pub fn estimate_work(&self, duration: Duration) -> usize {
        (self.rate * duration.as_secs_f64()) as usize
    }
}
