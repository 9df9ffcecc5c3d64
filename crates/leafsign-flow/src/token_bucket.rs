//! A limit on the average rate of events that allows bursts.

use std::time::Duration;

/// Gains one token per `interval`, and holds at most `capacity`. It starts full.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    interval: Duration,
    capacity: u32,
    /// When the bucket is full again.
    full_at: Duration,
}

impl TokenBucket {
    pub fn new(interval: Duration, capacity: u32) -> Self {
        assert!(capacity > 0, "capacity is 0");
        Self { interval, capacity, full_at: Duration::ZERO }
    }

    /// Returns the time from which the bucket has a token.
    pub fn get_next_token_time(&self) -> Duration {
        self.full_at.saturating_sub(self.interval * (self.capacity - 1))
    }

    /// Keeps the count of tokens.
    pub fn set_interval(&mut self, now: Duration, interval: Duration) {
        if interval != self.interval {
            let missing_count = self.full_at.saturating_sub(now).div_duration_f64(self.interval);
            (self.interval, self.full_at) = (interval, now + interval.mul_f64(missing_count));
        }
    }

    /// Takes the next token ahead of its time, unless another one is already borrowed.
    pub fn borrow_token(&mut self, now: Duration) -> bool {
        let can_borrow = now + self.interval >= self.get_next_token_time();
        if can_borrow {
            self.full_at = self.full_at.max(now) + self.interval;
        }
        can_borrow
    }

    /// Takes a token. If there is none, the next one comes `interval` after `now`.
    pub fn take_token(&mut self, now: Duration) {
        self.full_at =
            (self.full_at.max(now) + self.interval).min(now + self.interval * self.capacity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_burst_and_then_one_token_per_interval() {
        let mut bucket = TokenBucket::new(Duration::from_millis(10), 3);
        let mut times_ms = Vec::new();
        for time_ms in 100..130 {
            let now = Duration::from_millis(time_ms);
            while now >= bucket.get_next_token_time() {
                bucket.take_token(now);
                times_ms.push(time_ms);
            }
        }
        assert_eq!(times_ms, [100, 100, 100, 110, 120]);
    }
}
