//! The timeout of a request whose reply is one long frame, and so shows no progress before its end.
//!
//! A timeout only permits the next request. The reply may still be on a slow link, and is used when it arrives.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::STEP_TIMEOUT;

/// The requests for which a late reply is still recognized.
const MAX_UNANSWERED_COUNT: usize = 64;
const MAX_TIMEOUT: Duration = STEP_TIMEOUT.saturating_mul(100);

/// A silent peer costs [`STEP_TIMEOUT`]. A late reply lengthens the timeout, and so do timeouts without any
/// reply between them, since each further request adds to the queue of a slow link.
#[derive(Clone, Debug)]
pub struct ReplyTimeout<Request> {
    /// The longest that a reply has taken.
    max_delay: Duration,
    /// The requests since the latest reply.
    request_count: u32,
    /// The sequence number and the time of each request, oldest first.
    unanswered: VecDeque<(u64, Duration, Request)>,
}

impl<Request> Default for ReplyTimeout<Request> {
    fn default() -> Self {
        Self { max_delay: Duration::ZERO, request_count: 0, unanswered: VecDeque::new() }
    }
}

impl<Request> ReplyTimeout<Request> {
    pub fn record_request(&mut self, now: Duration, sequence: u64, request: Request) {
        if self.unanswered.len() == MAX_UNANSWERED_COUNT {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((sequence, now, request));
        self.request_count = self.request_count.saturating_add(1);
    }

    pub fn get_latest_request(&mut self) -> Option<&mut Request> {
        self.unanswered.back_mut().map(|(_, _, request)| request)
    }

    pub fn is_unanswered(&self, sequence: u64) -> bool {
        self.unanswered.iter().any(|(other, ..)| *other == sequence)
    }

    /// Returns the request that the reply with `sequence` answers.
    pub fn record_reply(&mut self, now: Duration, sequence: u64) -> Option<Request> {
        let index = self.unanswered.iter().position(|(other, ..)| *other == sequence)?;
        let (_, sent_at, request) = self.unanswered.remove(index)?;
        (self.max_delay, self.request_count) = (self.max_delay.max(now.saturating_sub(sent_at)), 0);
        Some(request)
    }

    pub fn get_timeout(&self) -> Duration {
        // It doubles after every second timeout, so each of two silent peers costs the shortest.
        let factor = 2u32.saturating_pow(self.request_count.saturating_sub(1) / 2);
        let timeout = STEP_TIMEOUT.saturating_mul(factor);
        match self.max_delay < STEP_TIMEOUT {
            true => timeout.min(MAX_TIMEOUT),
            false => timeout.max(2 * self.max_delay).min(MAX_TIMEOUT),
        }
    }
}
