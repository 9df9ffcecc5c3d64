//! How many bytes of appends a follower may have unanswered.
//!
//! A follower drops a frame whose time differs from its clock by `max_clock_error_ms`, also if the
//! frame only waited that long in a link's queue. So once answers take a quarter of that time, the
//! backlog waits in the leader's log instead. See journal/ledger-congestion.md.

use std::time::Duration;

use super::log_store::MAX_REQUEST_LEN;

/// Over 140 ms at 100 MB a second.
const MAX_LEN: usize = 16 << 20;
const MIN_LEN: usize = MAX_REQUEST_LEN;

pub struct SendWindow {
    limit: usize,
    target_delay: Duration,
}

impl SendWindow {
    pub fn new(max_clock_error: Duration) -> Self {
        Self { limit: MAX_LEN, target_delay: max_clock_error / 4 }
    }

    /// Whether `len` more bytes may follow `in_flight_len` bytes, the first of which left `age` ago.
    pub fn has_room(&self, len: usize, in_flight_len: usize, age: Duration) -> bool {
        let limit = if age > self.target_delay { MIN_LEN } else { self.limit };
        in_flight_len == 0 || in_flight_len + len <= limit
    }

    /// Records the answer to the last of `in_flight_len` bytes, which gives the link's lowest rate.
    pub fn record_answer(&mut self, in_flight_len: usize, delay: Duration) {
        let scale = self.target_delay.div_duration_f64(delay.max(Duration::from_millis(1)));
        let limit = ((in_flight_len as f64 * scale) as usize + MIN_LEN).min(MAX_LEN);
        self.limit = if delay > self.target_delay { limit } else { limit.max(self.limit) };
    }

    pub fn record_failure(&mut self) {
        self.limit = MIN_LEN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROMPT: Duration = Duration::from_millis(100);

    fn create_window() -> SendWindow {
        SendWindow::new(Duration::from_secs(4))
    }

    #[test]
    fn stops_behind_an_overdue_request() {
        let window = create_window();
        assert!(window.has_room(1 << 20, 8 << 20, PROMPT));
        assert!(!window.has_room(1, MIN_LEN, Duration::from_millis(1001)));
    }

    #[test]
    fn shrinks_to_the_rate_of_a_late_answer() {
        let mut window = create_window();
        window.record_answer(300_000, Duration::from_secs(3));
        assert_eq!(window.limit, 100_000 + MIN_LEN);
        assert!(window.has_room(MAX_LEN, 0, Duration::ZERO), "one long entry must pass");
    }

    #[test]
    fn reopens_within_three_prompt_round_trips_after_a_failure() {
        let mut window = create_window();
        window.record_failure();
        assert!(!window.has_room(1, MIN_LEN, PROMPT));
        (0..3).for_each(|_| window.record_answer(window.limit, PROMPT));
        assert_eq!(window.limit, MAX_LEN);
    }
}
