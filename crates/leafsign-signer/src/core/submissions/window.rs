//! Congestion control toward the ledger.
//!
//! Every queue between a signer and the commit is first-in, first-out and shared by all signers.
//! Once it is longer than the callers' timeout they send copies, which lengthen it further. So
//! behind a standing queue each signer keeps in flight only what the ledger answers within a target
//! delay. The excess waits in the signer, where it is fair and can be refused.
//! See journal/ledger-congestion.md.

use std::time::Duration;

/// Half of a caller's timeout, and below the ledger's election timeout.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(250);
/// Requests in flight beyond the target. Since every signer adds the same count, their rates
/// converge; it is also the smallest window.
const EXTRA_REQUEST_COUNT: usize = 32;
/// The window ends once no batch has been late for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    /// The delay of the fastest batch of this process.
    lowest_delay: Option<Duration>,
    /// Since when every answered batch has been late.
    late_since: Option<Duration>,
    limit: Option<Limit>,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    request_count: usize,
    last_late_at: Duration,
}

impl Window {
    /// Returns the most requests that may be in flight; `None` while the ledger keeps up.
    pub fn get_limit(&self) -> Option<usize> {
        self.limit.map(|limit| limit.request_count)
    }

    /// Records the answer to a batch that left at `sent_at`, as the last of `in_flight_count`
    /// requests. The ledger has answered all of them since, which gives this signer's rate.
    pub fn record_answer(&mut self, now: Duration, sent_at: Duration, in_flight_count: usize) {
        let delay = now.saturating_sub(sent_at).max(Duration::from_millis(1));
        self.lowest_delay = Some(self.lowest_delay.map_or(delay, |lowest| lowest.min(delay)));
        let target_delay = self.get_target_delay();
        let is_late = delay > target_delay;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        // The late answers after an election or a stall come all at once, and start no window.
        let has_standing_queue = self.late_since.is_some_and(|since| now >= since + target_delay);
        let last_late_at = match self.limit {
            Some(limit) if !is_late => limit.last_late_at,
            None if !has_standing_queue => return,
            _ => now,
        };
        let answered_count = in_flight_count as f64 * target_delay.div_duration_f64(delay);
        let request_count = answered_count as usize + EXTRA_REQUEST_COUNT;
        self.limit = Some(Limit { request_count, last_late_at });
    }

    /// Called once per heartbeat, with the time at which the oldest unanswered batch left.
    pub fn check_recovery(&mut self, now: Duration, oldest_sent_at: Option<Duration>) {
        let is_late = oldest_sent_at.is_some_and(|at| now > at + self.get_target_delay());
        match &mut self.limit {
            Some(limit) if is_late => limit.last_late_at = now,
            Some(limit) if now >= limit.last_late_at + RECOVERY_TIME => self.limit = None,
            _ => {}
        }
        if oldest_sent_at.is_none() {
            self.late_since = None;
        }
    }

    /// A distant ledger is not a congested one.
    fn get_target_delay(&self) -> Duration {
        MIN_TARGET_DELAY.max(self.lowest_delay.unwrap_or_default() * 3 / 2)
    }
}
