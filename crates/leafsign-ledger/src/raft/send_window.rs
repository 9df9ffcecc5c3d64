//! How many bytes of appends may be on their way to a follower.
//!
//! A follower drops a frame whose time differs from its clock by `max_clock_error_ms`, also if the
//! frame only waited that long in a link's queue. So once delivery takes a quarter of that time, the
//! backlog waits in the leader's log instead. See journal/ledger-congestion.md.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_protocol::signer::CONGESTION_DELAY;
use tokio::time::Instant;

use super::log_store::MAX_REQUEST_LEN;

/// Over 140 ms at 100 MB a second.
const MAX_LEN: usize = 16 << 20;
const MIN_LEN: usize = MAX_REQUEST_LEN;

pub struct SendWindow {
    limit: usize,
    target_delay: Duration,
    /// The requests that are not known to have left the link, oldest first.
    in_flight: VecDeque<SentRequest>,
    in_flight_len: usize,
    last_sequence: u64,
}

struct SentRequest {
    sequence: u64,
    len: usize,
    sent_at: Instant,
    /// Bytes in flight at that time, with this request.
    in_flight_len: usize,
}

impl SendWindow {
    pub fn new(max_clock_error: Duration) -> Self {
        Self {
            limit: MAX_LEN,
            target_delay: CONGESTION_DELAY.max(max_clock_error / 4),
            in_flight: VecDeque::new(),
            in_flight_len: 0,
            last_sequence: 0,
        }
    }

    /// A request that is unanswered for this long needs a probe, which tells a slow link from a slow disk.
    pub fn get_probe_delay(&self) -> Duration {
        self.target_delay / 4
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn has_room(&self, now: Instant, len: usize) -> bool {
        let Some(oldest) = self.in_flight.front() else { return true };
        let limit = if now > oldest.sent_at + self.target_delay { MIN_LEN } else { self.limit };
        self.in_flight_len + len <= limit
    }

    /// Records a request of `len` bytes under the next sequence number.
    pub fn record_request(&mut self, now: Instant, len: usize) {
        self.last_sequence += 1;
        self.in_flight_len += len;
        let (sequence, in_flight_len) = (self.last_sequence, self.in_flight_len);
        self.in_flight.push_back(SentRequest { sequence, len, sent_at: now, in_flight_len });
    }

    /// Records that the requests up to `sequence` have left the link, which gives its lowest rate.
    pub fn record_delivery(&mut self, now: Instant, sequence: u64) {
        while let Some(request) = self.in_flight.pop_front_if(|sent| sent.sequence <= sequence) {
            self.in_flight_len -= request.len;
            let delay = (now - request.sent_at).max(Duration::from_millis(1));
            let target_len =
                request.in_flight_len as f64 * self.target_delay.div_duration_f64(delay);
            let limit = (target_len as usize + MIN_LEN).min(MAX_LEN);
            self.limit = if delay > self.target_delay { limit } else { limit.max(self.limit) };
        }
    }

    pub fn record_failure(&mut self) {
        self.limit = MIN_LEN;
    }

    /// Forgets the requests of a pipeline that has ended.
    pub fn clear_requests(&mut self) {
        self.in_flight.clear();
        self.in_flight_len = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROMPT_DELAY: Duration = Duration::from_millis(100);

    fn create_window() -> SendWindow {
        SendWindow::new(Duration::from_secs(4))
    }

    fn deliver_request(window: &mut SendWindow, len: usize, delay: Duration) {
        let now = Instant::now();
        window.record_request(now, len);
        window.record_delivery(now + delay, window.get_last_sequence());
    }

    #[test]
    fn stops_behind_an_overdue_request() {
        let (mut window, now) = (create_window(), Instant::now());
        window.record_request(now, MIN_LEN);
        assert!(window.has_room(now + PROMPT_DELAY, 8 << 20));
        assert!(!window.has_room(now + Duration::from_millis(1001), 1));
    }

    #[test]
    fn shrinks_to_the_rate_of_a_late_delivery() {
        let mut window = create_window();
        deliver_request(&mut window, 300_000, Duration::from_secs(3));
        assert_eq!(window.limit, 100_000 + MIN_LEN);
        assert!(window.has_room(Instant::now(), MAX_LEN), "one long entry must pass");
    }

    #[test]
    fn reopens_within_three_prompt_round_trips_after_a_failure() {
        let mut window = create_window();
        window.record_failure();
        assert_eq!(window.limit, MIN_LEN);
        for _ in 0..3 {
            let len = window.limit;
            deliver_request(&mut window, len, PROMPT_DELAY);
        }
        assert_eq!(window.limit, MAX_LEN);
    }
}
