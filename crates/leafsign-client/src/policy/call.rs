//! The attempts of one call: timeouts, failover, backoff and the deadline.

use std::time::Duration;

use leafsign_protocol::limits::ATTEMPT_TIMEOUT;

use super::health::Status;
use super::selection::{STICKY_DURATION, Selection};
use super::{RetryPolicy, get_attempt_timeout};

/// Attempts that follow a failure without backoff, the first one included.
const IMMEDIATE_ATTEMPT_COUNT: usize = 3;
/// An endpoint gets a second attempt beside one that has run for this long. It may be a load
/// balancer with one hung back end.
const REPEAT_TIMEOUT: Duration = ATTEMPT_TIMEOUT.saturating_mul(4);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A later timer shows that this process is overloaded, and may not have read a reply yet.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(100);
/// A request with more `extra_time` than this may occupy its connection for longer than a probe's
/// margin.
const MIN_BULK_TIME: Duration = Duration::from_millis(50);
/// The part of `extra_time` that a bulk attempt gets before it has a connection.
const MAX_UNCONNECTED_EXTRA_TIME: Duration = Duration::from_secs(1);
/// An attempt that ends sooner does not show that a signer is processing the request.
const MIN_PROCESSING_TIME: Duration = ATTEMPT_TIMEOUT.saturating_mul(2);

/// The limits of one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallOptions {
    /// How long the call keeps retrying.
    pub timeout: Duration,
    /// What one attempt may need beyond a small request, after its last progress.
    pub extra_time: Duration,
    /// Whether the request and its reply are short, so that `extra_time` is only for the signer's work.
    pub is_transfer_short: bool,
    /// For this long, `timeout` restarts whenever an endpoint replies to a probe while it holds an
    /// attempt. The request must be one whose attempts share their work.
    pub max_processing_time: Duration,
    /// The first attempt goes to no address of the endpoint that [`RetryPolicy::new`] got at this index.
    pub avoided_endpoint: Option<usize>,
    /// The first attempt goes to this endpoint, if it is ready.
    pub first_endpoint: Option<usize>,
    /// The region of this endpoint ranks before all others.
    pub preferred_endpoint: Option<usize>,
}

/// The state of one call. An attempt that times out keeps running beside the next one.
#[derive(Clone, Debug)]
pub struct Call {
    options: CallOptions,
    started_at: Duration,
    /// `options.timeout` counts from here.
    timeout_started_at: Duration,
    attempts: Vec<Attempt>,
    /// Endpoint index of each attempt that lost its connection or timed out.
    failed_indexes: Vec<usize>,
    /// Whether the last attempt runs, and has not timed out.
    is_awaiting: bool,
    is_postponed: bool,
    next_attempt_at: Duration,
    /// No attempt starts before this time, which a 429 sets.
    paused_until: Duration,
    backoff: Duration,
    timeout_count: u32,
    longest_attempt: Duration,
    /// The longest time from an attempt's start to its last progress.
    longest_transfer: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    endpoint_index: usize,
    start: Duration,
    /// The endpoint's `silence_count` at `start`.
    silence_count: u64,
    is_running: bool,
    /// The call does not use the endpoint again before this time.
    paused_until: Duration,
}

/// What the driver of a call does next.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    /// Start an attempt, and poll again. Attempts are numbered from 0.
    Send { endpoint_index: usize },
    /// Poll again at `until`, after an attempt ends, or once `awaited_endpoint` is found silent.
    Wait { until: Duration, awaited_endpoint: Option<usize> },
    /// The call has timed out.
    GiveUp,
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Reply {
    /// A success, or a refusal that a retry would get too. It ends the call.
    Definite,
    ServerError {
        retry_after: Duration,
    },
    RateLimited {
        retry_after: Duration,
    },
    /// The connection failed. If `is_permanent`, this call does not try the endpoint again.
    TransportError {
        is_permanent: bool,
    },
}

impl RetryPolicy {
    /// The driver passes the call to [`Self::end_call`] however it ends.
    pub fn start_call(&mut self, now: Duration, options: CallOptions) -> Call {
        self.budget.record_call(now);
        Call {
            options,
            started_at: now,
            timeout_started_at: now,
            attempts: Vec::new(),
            failed_indexes: Vec::new(),
            is_awaiting: false,
            is_postponed: false,
            next_attempt_at: now,
            paused_until: now,
            backoff: MIN_BACKOFF,
            timeout_count: 0,
            longest_attempt: Duration::ZERO,
            longest_transfer: Duration::ZERO,
        }
    }

    /// Returns the next step of `call`. An early poll is harmless.
    pub fn poll_call(
        &mut self,
        now: Duration,
        call: &mut Call,
        is_connected: impl FnOnce(usize) -> bool,
    ) -> Step {
        self.restart_timeout_if_processing(call);
        let deadline = call.get_deadline();
        if now >= deadline || (call.paused_until >= deadline && !call.has_running_attempt()) {
            return Step::GiveUp;
        }
        self.check_awaited_attempt(now, call);
        if now >= call.next_attempt_at.max(call.paused_until)
            && let Some(endpoint_index) = self.choose_endpoint(now, call)
        {
            if call.is_small() {
                let in_flight_count = self.healths[endpoint_index].in_flight_count;
                self.selector.record_small_attempt(now, endpoint_index, in_flight_count);
            }
            self.record_attempt(now, endpoint_index, call.can_delay_probe());
            let silence_count = self.healths[endpoint_index].silence_count;
            let factor = call.get_timeout_factor();
            let extra_time = match call.is_bulk() {
                true => call.options.extra_time.min(MAX_UNCONNECTED_EXTRA_TIME),
                false => call.options.extra_time,
            };
            let (is_running, paused_until) = (true, now + (REPEAT_TIMEOUT + extra_time) * factor);
            call.attempts.push(Attempt {
                endpoint_index,
                start: now,
                silence_count,
                is_running,
                paused_until,
            });
            let timeout = get_attempt_timeout(is_connected(endpoint_index)) + extra_time;
            call.next_attempt_at = now + timeout * factor;
            call.is_awaiting = true;
            return Step::Send { endpoint_index };
        }
        Step::Wait {
            until: call.next_attempt_at.max(call.paused_until).min(deadline),
            awaited_endpoint: call.get_awaited_attempt().map(|attempt| attempt.endpoint_index),
        }
    }

    /// Records the end of attempt `attempt_index`.
    pub fn finish_attempt(
        &mut self,
        now: Duration,
        call: &mut Call,
        attempt_index: usize,
        reply: Reply,
    ) {
        self.restart_timeout_if_processing(call);
        let Attempt { endpoint_index, start, .. } = call.attempts[attempt_index];
        let health = &mut self.healths[endpoint_index];
        health.end_attempt(call.can_delay_probe());
        if !matches!(reply, Reply::TransportError { .. }) {
            health.record_attempt_reply(now, start, matches!(reply, Reply::ServerError { .. }));
        }
        let mut paused_until = now;
        match reply {
            Reply::Definite if attempt_index > 0 => self.budget.record_successful_retry(now),
            Reply::Definite => {}
            Reply::ServerError { retry_after } => paused_until += retry_after,
            // Rate limits hold across the cluster. The jitter spreads the callers' retries.
            Reply::RateLimited { retry_after } => {
                call.paused_until =
                    now + retry_after.max(MIN_BACKOFF).mul_f64(1.0 + self.rng.f64() / 2.0);
            }
            Reply::TransportError { is_permanent } => {
                self.mark_failed(now, endpoint_index, Status::Down);
                call.failed_indexes.push(endpoint_index);
                paused_until = if is_permanent { Duration::MAX } else { now };
            }
        }
        let attempt = &mut call.attempts[attempt_index];
        (attempt.is_running, attempt.paused_until) = (false, paused_until);
        call.longest_attempt = call.longest_attempt.max(now.saturating_sub(start));
        call.is_awaiting &= attempt_index + 1 < call.attempts.len();
        if !call.is_awaiting {
            let is_immediate = call.attempts.len() < IMMEDIATE_ATTEMPT_COUNT;
            call.next_attempt_at = if is_immediate { now } else { now + self.take_backoff(call) };
        }
    }

    /// Ends the attempts of `call` that still run.
    pub fn end_call(&mut self, call: &Call) {
        for attempt in call.attempts.iter().filter(|attempt| attempt.is_running) {
            self.healths[attempt.endpoint_index].end_attempt(call.can_delay_probe());
        }
    }

    /// Applies [`CallOptions::max_processing_time`]. A load balancer may end each attempt before
    /// the work ends, and the work goes on only if the next attempt follows soon.
    fn restart_timeout_if_processing(&self, call: &mut Call) {
        let end = call.started_at + call.options.max_processing_time;
        for attempt in call.attempts.iter().filter(|attempt| attempt.is_running) {
            if let Some(time) = self.healths[attempt.endpoint_index].last_reply_at
                && (attempt.start + MIN_PROCESSING_TIME..end).contains(&time)
                && time > call.timeout_started_at
            {
                (call.timeout_started_at, call.backoff) = (time, MIN_BACKOFF);
            }
        }
    }

    /// Stops waiting for the last attempt if it has timed out, or its endpoint was found silent.
    fn check_awaited_attempt(&mut self, now: Duration, call: &mut Call) {
        let Some(attempt) = call.get_awaited_attempt() else { return };
        let is_silent = self.healths[attempt.endpoint_index].silence_count > attempt.silence_count;
        if is_silent && !call.can_delay_probe() {
            call.next_attempt_at = now;
        } else {
            let Some(lateness) = now.checked_sub(call.next_attempt_at) else { return };
            if lateness > MAX_TIMER_LATENESS && !std::mem::replace(&mut call.is_postponed, true) {
                call.next_attempt_at = now + MAX_BACKOFF.min(4 * lateness);
                return;
            }
            call.timeout_count += 1;
            self.request_sweep(now);
        }
        call.is_awaiting = false;
        call.failed_indexes.push(attempt.endpoint_index);
    }

    /// Returns the endpoint of the next attempt, or postpones the attempt.
    fn choose_endpoint(&mut self, now: Duration, call: &mut Call) -> Option<usize> {
        let list_attempts =
            |index| call.attempts.iter().filter(move |attempt| attempt.endpoint_index == index);
        let is_first = call.attempts.is_empty();
        if let Some(index) = call.options.first_endpoint
            && is_first
            && self.healths[index].status == Status::Ready
        {
            return Some(index);
        }
        let selection = Selection {
            started_at: call.started_at,
            preferred_index: call.options.preferred_endpoint,
            sticky_index: self.selector.get_sticky_index(now).filter(|_| call.is_small()),
            is_excluded: &|index| {
                (is_first
                    && call.options.avoided_endpoint == Some(self.selector.get_url_index(index)))
                    || list_attempts(index).any(|attempt| now < attempt.paused_until)
            },
            is_tried: &|index| list_attempts(index).next().is_some(),
            failed_indexes: &call.failed_indexes,
        };
        let Some(index) = self.selector.select_endpoint(&self.healths, &selection) else {
            let pause_ends = call.attempts.iter().map(|attempt| attempt.paused_until);
            call.next_attempt_at =
                pause_ends.filter(|&end| end > now).min().unwrap_or(Duration::MAX);
            return None;
        };
        if is_first || self.budget.try_withdraw_token(now) {
            return Some(index);
        }
        call.next_attempt_at = now + self.take_backoff(call);
        None
    }

    fn take_backoff(&mut self, call: &mut Call) -> Duration {
        let backoff = call.backoff;
        call.backoff = MAX_BACKOFF.min(2 * backoff);
        backoff.mul_f64(0.5 + self.rng.f64() / 2.0)
    }
}

impl Call {
    /// Records that attempt `attempt_index` got its connection, or transferred a chunk, at `time`.
    /// A duplicate of a transfer that advances would only halve its share of the client's link.
    pub fn record_progress(&mut self, attempt_index: usize, time: Duration) {
        if !self.is_bulk() {
            return;
        }
        let (factor, extra_time) = (self.get_timeout_factor(), self.options.extra_time);
        let attempt = &mut self.attempts[attempt_index];
        self.longest_transfer = self.longest_transfer.max(time.saturating_sub(attempt.start));
        if attempt.is_running {
            attempt.paused_until = time + (REPEAT_TIMEOUT + extra_time) * factor;
            let timeout_at = time + (ATTEMPT_TIMEOUT + extra_time) * factor;
            self.next_attempt_at = self.next_attempt_at.max(timeout_at);
        }
    }

    /// Doubling limits the duplicates that a slow cluster receives.
    fn get_timeout_factor(&self) -> u32 {
        1 << self.timeout_count.clamp(1, 9).saturating_sub(1)
    }

    /// Whether it is one message of a few kilobytes at most, which fills no packets by itself.
    fn is_small(&self) -> bool {
        self.options.extra_time < STICKY_DURATION
    }

    fn is_bulk(&self) -> bool {
        self.options.extra_time > MIN_BULK_TIME && self.options.max_processing_time.is_zero()
    }

    /// While such an attempt runs, a late probe does not show that its endpoint is silent.
    fn can_delay_probe(&self) -> bool {
        self.is_bulk() && !self.options.is_transfer_short
    }

    fn has_running_attempt(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.is_running)
    }

    fn get_awaited_attempt(&self) -> Option<Attempt> {
        self.attempts.last().filter(|_| self.is_awaiting).copied()
    }

    /// Between attempts, the timeout is extended only by time that an attempt has really used. So a
    /// long upload gives up on an unreachable cluster as soon as a small request does.
    fn get_deadline(&self) -> Duration {
        let extra_time = self.options.extra_time + self.longest_transfer;
        let extension = match self.has_running_attempt() {
            true => 2 * extra_time,
            false => self.longest_attempt.min(extra_time),
        };
        self.timeout_started_at + self.options.timeout + extension
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time and endpoint of each attempt of a call of 5 s whose attempts end with `reply`.
    fn list_attempts(endpoint_count: usize, reply: Option<Reply>) -> Vec<(u128, usize)> {
        let mut now = Duration::ZERO;
        let mut policy = RetryPolicy::new(now, &(0..endpoint_count).collect::<Vec<_>>(), 0);
        let options = CallOptions { timeout: Duration::from_secs(5), ..CallOptions::default() };
        let (mut call, mut attempts) = (policy.start_call(now, options), Vec::new());
        loop {
            match policy.poll_call(now, &mut call, |_| true) {
                Step::Send { endpoint_index } => {
                    if let Some(reply) = reply {
                        policy.finish_attempt(now, &mut call, attempts.len(), reply);
                    }
                    attempts.push((now.as_millis(), endpoint_index));
                }
                Step::Wait { until, .. } => now = until,
                Step::GiveUp => return attempts,
            }
        }
    }

    #[test]
    fn keeps_small_and_nearly_simultaneous_calls_of_a_busy_client_on_one_endpoint() {
        for (interval_ms, extra_time, expected_run_lens) in [
            (0, Duration::ZERO, [1, 1, 1, 1, 2, 3, 4, 6, 8, 8]),
            (1, Duration::ZERO, [1, 1, 1, 1, 2, 3, 4, 4, 4, 4]),
            (4, Duration::ZERO, [1; 10]),
            (0, STICKY_DURATION, [1; 10]),
        ] {
            let mut policy = RetryPolicy::new(Duration::ZERO, &[0; 3], 0);
            let options = CallOptions { timeout: MAX_BACKOFF, extra_time, ..Default::default() };
            let start_call = |call_index: u64| {
                let now = Duration::from_millis(interval_ms * call_index);
                let mut call = policy.start_call(now, options);
                policy.poll_call(now, &mut call, |_| true)
            };
            let steps: Vec<_> = (0..120).map(start_call).collect();
            for endpoint_index in 0..3 {
                let runs =
                    steps.chunk_by(Step::eq).filter(|run| run[0] == Step::Send { endpoint_index });
                assert_eq!(runs.map(<[Step]>::len).take(10).collect::<Vec<_>>(), expected_run_lens);
            }
        }
    }

    #[test]
    fn hedges_on_other_endpoints_with_doubling_timeout() {
        assert_eq!(list_attempts(9, None), [(0, 0), (500, 1), (1000, 2), (2000, 3), (4000, 4)]);
        assert_eq!(list_attempts(1, None), [(0, 0), (2000, 0), (4000, 0)]);
    }

    #[test]
    fn neither_hedges_nor_gives_up_while_a_transfer_advances() {
        let second = Duration::from_secs(1);
        let mut policy = RetryPolicy::new(Duration::ZERO, &[0, 1], 0);
        let options = CallOptions { timeout: 5 * second, extra_time: second, ..Default::default() };
        let mut call = policy.start_call(Duration::ZERO, options);
        policy.poll_call(Duration::ZERO, &mut call, |_| true);
        for now in (1..=100).map(|count| count * second) {
            call.record_progress(0, now);
            let expected_step =
                Step::Wait { until: now + ATTEMPT_TIMEOUT + second, awaited_endpoint: Some(0) };
            assert_eq!(policy.poll_call(now, &mut call, |_| true), expected_step);
        }
        let mut poll_at = |now| policy.poll_call(now, &mut call, |_| true);
        assert_eq!(poll_at(101 * second + ATTEMPT_TIMEOUT), Step::Send { endpoint_index: 1 });
        assert_eq!(poll_at(207 * second), Step::GiveUp);
    }

    #[test]
    fn pauses_only_refusing_endpoint_for_retry_after() {
        let reply = Reply::ServerError { retry_after: Duration::from_secs(3) };
        assert_eq!(list_attempts(2, Some(reply))[..3], [(0, 0), (0, 1), (3000, 0)]);
    }

    #[test]
    fn gives_up_at_once_if_rate_limit_outlasts_timeout() {
        let reply = Reply::RateLimited { retry_after: Duration::from_secs(6) };
        assert_eq!(list_attempts(2, Some(reply)), [(0, 0)]);
    }
}
