//! A limit on the work in flight that keeps its delay near a target.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Bounds the work in flight to what a first-in, first-out server completes within `target_delay`.
///
/// The unit of work is the caller's, such as bytes or requests. Each completion measures the
/// server's rate, and gives the estimate (as in FAST TCP)
///
/// ```text
/// in_flight_at_send * target_delay / delay + min_limit
/// ```
///
/// A completion later than `target_delay` sets the limit to that estimate. A timely one only raises
/// the limit, since a sender with little work measures its own rate, not the server's. All senders
/// add the same `min_limit`, so those that share a server converge to equal rates.
///
/// ```
/// # use std::time::Duration;
/// # use leafsign_flow::DelayWindow;
/// let mut window = DelayWindow::new(Duration::from_millis(100), 10..=5000);
/// let permit = window.acquire(Duration::ZERO, 1000);
/// window.complete(Duration::from_millis(500), permit);
/// assert_eq!(window.get_limit(), 210);
/// ```
#[derive(Clone, Debug)]
pub struct DelayWindow {
    target_delay: Duration,
    min_limit: usize,
    max_limit: usize,
    limit: usize,
    is_reopening: bool,
    in_flight: usize,
    /// The last completion, or the time at which `in_flight` left 0.
    progress_at: Duration,
    last_delay: Duration,
}

/// One stage of the request path, for monitoring. The amounts are in the unit that ends its name.
#[derive(Clone, Copy, Debug, Default)]
pub struct StageMetrics {
    pub name: &'static str,
    /// Items that wait in front of the stage.
    pub queued_count: usize,
    pub in_flight: usize,
    pub limit: usize,
    /// Of the latest completion.
    pub delay: Duration,
}

/// Work in flight. Pass it once to [`DelayWindow::complete`] or [`DelayWindow::cancel`].
#[derive(Clone, Debug)]
#[must_use = "the window counts the work until its permit is completed or cancelled"]
pub struct Permit {
    amount: usize,
    sent_at: Duration,
    /// Includes `amount`.
    in_flight_at_send: usize,
}

impl DelayWindow {
    /// Returns a window whose limit stays within `limits`, and starts at the highest.
    pub fn new(target_delay: Duration, limits: RangeInclusive<usize>) -> Self {
        let (min_limit, max_limit) = limits.into_inner();
        assert!(
            0 < min_limit && min_limit <= max_limit,
            "invalid limits {min_limit}..={max_limit}"
        );
        Self {
            target_delay,
            min_limit,
            max_limit,
            limit: max_limit,
            is_reopening: false,
            in_flight: 0,
            progress_at: Duration::ZERO,
            last_delay: Duration::ZERO,
        }
    }

    /// Returns this window at its lowest limit, for a server whose rate may be far below the highest.
    pub fn start_at_min_limit(self) -> Self {
        Self { limit: self.min_limit, ..self }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn get_in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn get_metrics(&self, name: &'static str, queued_count: usize) -> StageMetrics {
        let Self { in_flight, limit, last_delay: delay, .. } = *self;
        StageMetrics { name, queued_count, in_flight, limit, delay }
    }

    /// Returns how much more work fits under the limit.
    pub fn get_available(&self) -> usize {
        self.limit.saturating_sub(self.in_flight)
    }

    /// Returns the delay of the latest completion.
    pub fn get_last_delay(&self) -> Duration {
        self.last_delay
    }

    pub fn get_target_delay(&self) -> Duration {
        self.target_delay
    }

    /// Takes effect at the next completion. The target must exceed the delay of an idle server.
    pub fn set_target_delay(&mut self, target_delay: Duration) {
        self.target_delay = target_delay;
    }

    /// Counts `amount` as in flight from `now`. It may exceed [`Self::get_available`], so that an
    /// item larger than the limit can still be sent.
    pub fn acquire(&mut self, now: Duration, amount: usize) -> Permit {
        if self.in_flight == 0 {
            self.progress_at = now;
        }
        self.in_flight += amount;
        Permit { amount, sent_at: now, in_flight_at_send: self.in_flight }
    }

    /// Records that the server completed the work of `permit`, and adjusts the limit.
    pub fn complete(&mut self, now: Duration, permit: Permit) {
        let delay = now.saturating_sub(permit.sent_at);
        self.last_delay = delay;
        let completed_in_target = permit.in_flight_at_send as u128 * self.target_delay.as_nanos()
            / delay.as_nanos().max(1);
        let estimate = (completed_in_target + self.min_limit as u128).min(self.max_limit as u128);
        let estimate = estimate as usize;
        self.limit = if delay > self.target_delay { estimate } else { self.limit.max(estimate) };
        self.is_reopening &= delay <= self.target_delay;
        self.progress_at = now;
        self.cancel(permit);
    }

    /// Like [`Self::complete`], with a new target. Work that is late by the earlier target still sets
    /// the limit, since the owner may learn only later that a queue has delayed it.
    pub fn complete_with_target(&mut self, now: Duration, permit: Permit, target_delay: Duration) {
        if now > permit.sent_at + std::mem::replace(&mut self.target_delay, target_delay) {
            self.limit = self.min_limit;
        }
        self.complete(now, permit);
    }

    /// If nothing has completed for twice the target delay, lowers the limit to the lowest, since
    /// more work would only grow stale. Returns whether the limit is a stall's: from then until the
    /// next late completion, it says nothing about the server's rate.
    pub fn detect_stall(&mut self, now: Duration) -> bool {
        if self.in_flight > 0 && now >= self.progress_at + 2 * self.target_delay {
            (self.limit, self.is_reopening) = (self.min_limit, true);
        }
        self.is_reopening
    }

    /// Stops counting work whose delay is unknown, as after a link reset. The limit is unchanged.
    pub fn cancel(&mut self, permit: Permit) {
        self.in_flight = self
            .in_flight
            .checked_sub(permit.amount)
            .expect("permit was acquired from this window");
    }
}

impl Permit {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn get_sent_at(&self) -> Duration {
        self.sent_at
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TARGET_DELAY: Duration = Duration::from_millis(100);
    const MIN_LIMIT: usize = 4;

    /// Runs senders with unlimited work against a server that completes one item per millisecond.
    /// Returns each sender's completions in the last second, and the last delay.
    fn run_senders(mut windows: Vec<DelayWindow>) -> (Vec<usize>, Duration) {
        let mut server_queue = VecDeque::<(usize, Permit)>::new();
        let mut completion_counts = vec![0; windows.len()];
        let mut delay = Duration::ZERO;
        for now in (0..30_000).map(Duration::from_millis) {
            if let Some((index, permit)) = server_queue.pop_front() {
                delay = now - permit.get_sent_at();
                windows[index].complete(now, permit);
                completion_counts[index] += usize::from(now.as_secs() == 29);
            }
            for (index, window) in windows.iter_mut().enumerate() {
                while window.get_available() > 0 {
                    server_queue.push_back((index, window.acquire(now, 1)));
                }
            }
        }
        (completion_counts, delay)
    }

    #[test]
    fn keeps_server_busy_at_target_delay() {
        let (counts, delay) = run_senders(vec![DelayWindow::new(TARGET_DELAY, MIN_LIMIT..=2000)]);
        assert_eq!(counts, [1000]);
        assert_eq!(delay, TARGET_DELAY + Duration::from_millis(MIN_LIMIT as u64));
    }

    #[test]
    fn senders_converge_to_similar_rates() {
        let windows = [2000, 200].map(|limit| DelayWindow::new(TARGET_DELAY, MIN_LIMIT..=limit));
        let (counts, _) = run_senders(windows.into());
        assert!(counts[0].abs_diff(counts[1]) < 250, "completion counts: {counts:?}");
    }

    #[test]
    fn timely_completion_never_lowers_limit() {
        let mut window = DelayWindow::new(TARGET_DELAY, MIN_LIMIT..=2000);
        let permit = window.acquire(Duration::ZERO, 1);
        window.complete(TARGET_DELAY, permit);
        assert_eq!((window.get_limit(), window.get_in_flight()), (2000, 0));
    }

    #[test]
    fn closes_only_while_work_in_flight_is_stalled() {
        let mut window = DelayWindow::new(TARGET_DELAY, MIN_LIMIT..=2000);
        let start = Duration::from_secs(9);
        window.detect_stall(start);
        let _permit = window.acquire(start, 100);
        let limits = [199, 200].map(|elapsed_ms| {
            window.detect_stall(start + Duration::from_millis(elapsed_ms));
            window.get_limit()
        });
        assert_eq!(limits, [2000, MIN_LIMIT]);
    }

    #[test]
    fn reopens_with_last_completion_after_stall() {
        let mut window = DelayWindow::new(TARGET_DELAY, MIN_LIMIT..=2000);
        let permits = [0, 950].map(|time_ms| window.acquire(Duration::from_millis(time_ms), 100));
        let limits = permits.map(|permit| {
            window.complete(Duration::from_secs(1), permit);
            window.get_limit()
        });
        assert_eq!(limits, [10 + MIN_LIMIT, 400 + MIN_LIMIT]);
    }
}
