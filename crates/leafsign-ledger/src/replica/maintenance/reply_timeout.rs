//! The timeout of a request whose reply is one long frame, and so shows no progress before its end.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::STEP_TIMEOUT;

/// The requests for which a late reply is still recognized.
const MAX_UNANSWERED_COUNT: usize = 64;
const MAX_TIMEOUT: Duration = STEP_TIMEOUT.saturating_mul(100);

/// A silent peer costs [`STEP_TIMEOUT`]. Only a late reply shows a slow link, and lengthens the timeout.
#[derive(Clone, Debug, Default)]
pub struct ReplyTimeout {
    /// The longest that a reply has taken.
    max_delay: Duration,
    /// The sequence number and the time of each request, oldest first.
    unanswered: VecDeque<(u64, Duration)>,
}

impl ReplyTimeout {
    pub fn record_request(&mut self, now: Duration, sequence: u64) {
        if self.unanswered.len() == MAX_UNANSWERED_COUNT {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((sequence, now));
    }

    pub fn is_unanswered(&self, sequence: u64) -> bool {
        self.unanswered.iter().any(|(other, _)| *other == sequence)
    }

    pub fn record_reply(&mut self, now: Duration, sequence: u64) {
        let index = self.unanswered.iter().position(|(other, _)| *other == sequence);
        if let Some((_, sent_at)) = index.and_then(|index| self.unanswered.remove(index)) {
            self.max_delay = self.max_delay.max(now.saturating_sub(sent_at));
        }
    }

    pub fn get_timeout(&self) -> Duration {
        match self.max_delay < STEP_TIMEOUT {
            true => STEP_TIMEOUT,
            false => MAX_TIMEOUT.min(2 * self.max_delay),
        }
    }
}
