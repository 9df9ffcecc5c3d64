//! The attempts of one call: timeouts, failover, backoff, the retry budget and the deadline.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::{Response, header};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;

use crate::connection::{Request, TransportError};
use crate::endpoints::{ATTEMPT_TIMEOUT, AttemptGuard};
use crate::selection::Selection;
use crate::{Client, Error};

/// Attempts that follow a failure without backoff, the first one included.
const IMMEDIATE_ATTEMPT_COUNT: usize = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(100);
const MAX_POSTPONEMENT_COUNT: u32 = 3;
/// A request with more `extra_time` than this may occupy its connection for longer than a probe's
/// margin.
const MIN_BULK_TIME: Duration = Duration::from_millis(50);
const MAX_RETRY_AFTER_SECONDS: u64 = 86_400;

/// One transmission of a request to one endpoint.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    /// Index into [`ClientConfig::endpoints`](crate::ClientConfig::endpoints).
    pub endpoint_index: usize,
    pub start: Instant,
    pub end: Instant,
    pub outcome: AttemptOutcome,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum AttemptOutcome {
    /// A complete reply; `code` is set for a leafsign error.
    Replied {
        status: u16,
        code: Option<ErrorCode>,
    },
    /// The request was not sent.
    ConnectFailed,
    ConnectionLost,
    /// Still unanswered when the call ended.
    Abandoned,
}

/// The result of a call, with its attempts in order of their start.
pub(crate) struct Exchange {
    pub result: Result<Bytes, Error>,
    pub attempts: Vec<Attempt>,
}

/// The state of one call between attempts.
struct Call<'a> {
    client: &'a Client,
    started_at: Instant,
    attempts: Vec<Attempt>,
    /// Endpoint index of each attempt that lost its connection or timed out.
    failed_indexes: Vec<usize>,
    /// Endpoint index of each attempt that got a server error.
    refused_indexes: Vec<usize>,
    /// Endpoint indexes, each with the time before which this call does not use it again.
    paused_endpoints: Vec<(usize, Instant)>,
    untrusted_endpoint_count: usize,
    /// No attempt starts before this time, which a 429 sets.
    paused_until: Instant,
    last_cause: Option<String>,
    last_problem: Option<Problem>,
}

impl Exchange {
    /// Returns whether an attempt other than the answered one may have taken effect.
    pub fn has_ambiguous_attempt(&self) -> bool {
        self.attempts.iter().any(|attempt| match attempt.outcome {
            AttemptOutcome::Replied { status, .. } => status >= 500,
            AttemptOutcome::ConnectFailed => false,
            AttemptOutcome::ConnectionLost | AttemptOutcome::Abandoned => true,
        })
    }
}

impl Client {
    /// Sends `request` until it gets a definite answer or the deadline passes. `extra_time` is
    /// what one attempt may need beyond a small request. An attempt that times out keeps running
    /// beside the next one, and the first definite answer wins.
    pub(crate) async fn send_with_retries(
        &self,
        mut request: Request,
        extra_time: Duration,
    ) -> Exchange {
        request.headers.insert(header::AUTHORIZATION, self.authorization.clone());
        let mut call = Call::new(self);
        let deadline = call.started_at + self.timeout + 2 * extra_time;
        // A token that a queued call gets after this time would probably be wasted.
        let queue_deadline = deadline.checked_sub(ATTEMPT_TIMEOUT).unwrap_or(call.started_at);
        let is_bulk = extra_time > MIN_BULK_TIME;
        let budget = &self.pool.retry_budget;
        budget.record_call(call.started_at);
        let mut running = FuturesUnordered::new();
        let mut next_attempt_at = call.started_at;
        // The first attempt is free.
        let mut has_token = true;
        // The endpoint of the last attempt, until that ends or times out.
        let mut awaited_endpoint = None;
        // Attempts that were followed by another before their timeout, because of silence.
        let mut superseded_count = 0;
        let mut postponement_count = 0;
        let result = loop {
            let now = Instant::now();
            if now >= deadline || (running.is_empty() && !call.can_retry(now, extra_time)) {
                break Err(call.create_timeout_error());
            }
            if now >= next_attempt_at && (has_token || budget.try_withdraw_token(now)) {
                has_token = true;
                if let Some(attempt) = call.start_attempt(now, is_bulk) {
                    has_token = false;
                    awaited_endpoint = Some(attempt.endpoint_index);
                    let attempt_index = call.attempts.len() - 1;
                    let timeout = ATTEMPT_TIMEOUT
                        + extra_time
                        + self.pool.get_connect_allowance(attempt.endpoint_index);
                    // Doubling limits the duplicates that a slow cluster receives.
                    let doubling_count = (running.len() + 1)
                        .saturating_sub(IMMEDIATE_ATTEMPT_COUNT - 1 + superseded_count);
                    next_attempt_at = now + timeout * (1 << doubling_count.min(8));
                    let reply = attempt.send_request(&request);
                    running.push(reply.map(move |result| (attempt_index, result)));
                } else {
                    next_attempt_at = call.find_end_of_pause(now);
                }
            }
            let is_queued = now >= next_attempt_at && now < queue_deadline;
            let wake_at = match now < next_attempt_at {
                true => next_attempt_at.min(deadline),
                false if is_queued => queue_deadline,
                false => deadline,
            };
            tokio::select! {
                biased;
                Some((attempt_index, result)) = running.next() => {
                    if let Some(error) = request.body.get_read_error() {
                        break Err(error.clone());
                    }
                    if let Some(result) = call.finish_attempt(attempt_index, result) {
                        if attempt_index > 0 {
                            budget.record_successful_retry(Instant::now());
                        }
                        break result;
                    }
                    if attempt_index + 1 == call.attempts.len() || awaited_endpoint.is_none() {
                        awaited_endpoint = None;
                        next_attempt_at = call.paused_until.max(Instant::now() + call.get_backoff());
                    }
                }
                () = budget.withdraw_token(), if is_queued => has_token = true,
                () = self.pool.wait_for_silence(awaited_endpoint.unwrap_or_default()),
                    if awaited_endpoint.is_some() && !is_bulk =>
                {
                    if let Some(endpoint_index) = awaited_endpoint.take() {
                        call.record_failure(endpoint_index, "no reply");
                    }
                    superseded_count += 1;
                    next_attempt_at = call.paused_until;
                }
                () = tokio::time::sleep_until(wake_at.into()) => {
                    let Some(endpoint_index) = awaited_endpoint else { continue };
                    // A late timer shows that this process is overloaded, and may not have read a
                    // reply yet. More attempts would only add to its load.
                    let lateness = next_attempt_at.elapsed();
                    if lateness > MAX_TIMER_LATENESS
                        && postponement_count < MAX_POSTPONEMENT_COUNT
                    {
                        postponement_count += 1;
                        next_attempt_at = Instant::now() + 4 * lateness;
                    } else {
                        awaited_endpoint = None;
                        let start = call.attempts[call.attempts.len() - 1].start;
                        self.pool.report_timeout(endpoint_index, start);
                        call.record_failure(endpoint_index, "no reply");
                    }
                }
            }
        };
        let now = Instant::now();
        for attempt in
            call.attempts.iter_mut().filter(|attempt| attempt.outcome == AttemptOutcome::Abandoned)
        {
            attempt.end = now;
        }
        Exchange { result, attempts: call.attempts }
    }
}

impl<'a> Call<'a> {
    fn new(client: &'a Client) -> Self {
        let started_at = Instant::now();
        Self {
            client,
            started_at,
            attempts: Vec::new(),
            failed_indexes: Vec::new(),
            refused_indexes: Vec::new(),
            paused_endpoints: Vec::new(),
            untrusted_endpoint_count: 0,
            paused_until: started_at,
            last_cause: None,
            last_problem: None,
        }
    }

    /// Records a new attempt, unless every endpoint is paused or still has an attempt of this call.
    fn start_attempt(&mut self, now: Instant, is_bulk: bool) -> Option<AttemptGuard<'a>> {
        if now < self.paused_until {
            return None;
        }
        let is_excluded = |index| {
            let is_running = |attempt: &Attempt| {
                attempt.endpoint_index == index && attempt.outcome == AttemptOutcome::Abandoned
            };
            (self.attempts.is_empty() && self.client.avoided_endpoint == Some(index))
                || self.attempts.iter().any(is_running)
                || self
                    .paused_endpoints
                    .iter()
                    .any(|&(paused, until)| paused == index && now < until)
        };
        let selection = Selection {
            started_at: self.started_at,
            is_excluded: &is_excluded,
            failed_indexes: &self.failed_indexes,
            refused_indexes: &self.refused_indexes,
        };
        let attempt = self.client.pool.start_attempt(now, &selection, is_bulk)?;
        self.attempts.push(Attempt {
            endpoint_index: attempt.endpoint_index,
            start: now,
            end: now,
            outcome: AttemptOutcome::Abandoned,
        });
        Some(attempt)
    }

    /// Returns the first time after `now` at which a `Retry-After` expires, within [`MAX_BACKOFF`].
    fn find_end_of_pause(&self, now: Instant) -> Instant {
        let times = self.paused_endpoints.iter().map(|&(_, until)| until);
        let times = times.chain([self.paused_until]).filter(|&until| until > now);
        times.fold(now + MAX_BACKOFF, Instant::min)
    }

    /// Returns the result of the call if `result` is definite.
    fn finish_attempt(
        &mut self,
        attempt_index: usize,
        result: Result<Response<Bytes>, TransportError>,
    ) -> Option<Result<Bytes, Error>> {
        self.attempts[attempt_index].end = Instant::now();
        match result {
            Ok(response) => self.handle_response(attempt_index, response),
            Err(error) => self.handle_transport_error(attempt_index, &error).map(Err),
        }
    }

    fn handle_response(
        &mut self,
        attempt_index: usize,
        response: Response<Bytes>,
    ) -> Option<Result<Bytes, Error>> {
        let status = response.status();
        let problem = if status.is_success() {
            None
        } else {
            serde_json::from_slice::<Problem>(response.body()).ok()
        };
        let code = problem.as_ref().map(|problem| problem.code);
        self.attempts[attempt_index].outcome =
            AttemptOutcome::Replied { status: status.as_u16(), code };
        if status.is_success() {
            return Some(Ok(response.into_body()));
        }
        let Attempt { endpoint_index, end, .. } = self.attempts[attempt_index];
        let cause = problem
            .as_ref()
            .map_or_else(|| format!("HTTP {status}"), |problem| problem.detail.clone());
        let retry_after = parse_retry_after(&response);
        if status.is_server_error() {
            self.refused_indexes.push(endpoint_index);
            self.record_cause(endpoint_index, &cause);
            self.paused_endpoints.push((endpoint_index, end + retry_after));
        } else if status == 429 && code != Some(ErrorCode::QuotaExceeded) {
            // Rate limits hold across the cluster. The jitter spreads the callers' retries.
            self.paused_until =
                end + retry_after.max(MIN_BACKOFF).mul_f64(rand::random_range(1.0..1.5));
            self.last_cause = Some(cause);
        } else {
            let endpoint = self.client.pool.format_endpoint(endpoint_index);
            return Some(Err(
                problem.map_or(Error::InvalidReply(format!("{endpoint}: {cause}")), Error::Refused)
            ));
        }
        self.last_problem = problem.or(self.last_problem.take());
        None
    }

    fn handle_transport_error(
        &mut self,
        attempt_index: usize,
        error: &TransportError,
    ) -> Option<Error> {
        let attempt = &mut self.attempts[attempt_index];
        attempt.outcome = match error {
            TransportError::Lost(_) => AttemptOutcome::ConnectionLost,
            TransportError::Connect(_) | TransportError::Certificate(_) => {
                AttemptOutcome::ConnectFailed
            }
        };
        let Attempt { endpoint_index, end, .. } = *attempt;
        self.record_failure(endpoint_index, &error.to_string());
        if matches!(error, TransportError::Certificate(_)) {
            self.paused_endpoints
                .push((endpoint_index, end + Duration::from_secs(MAX_RETRY_AFTER_SECONDS)));
            self.untrusted_endpoint_count += 1;
        }
        let is_misconfigured =
            self.untrusted_endpoint_count == self.client.pool.get_endpoint_count();
        self.last_cause.clone().filter(|_| is_misconfigured).map(Error::Config)
    }

    fn record_failure(&mut self, endpoint_index: usize, cause: &str) {
        self.failed_indexes.push(endpoint_index);
        self.record_cause(endpoint_index, cause);
    }

    fn record_cause(&mut self, endpoint_index: usize, cause: &str) {
        self.last_cause =
            Some(format!("{}: {cause}", self.client.pool.format_endpoint(endpoint_index)));
    }

    /// The timeout is extended only by time that an attempt has really used, so a long upload
    /// gives up on an unreachable cluster as soon as a small request does.
    fn can_retry(&self, now: Instant, extra_time: Duration) -> bool {
        let durations = self.attempts.iter().map(|attempt| attempt.end - attempt.start);
        let used_time = durations.max().unwrap_or_default().min(extra_time);
        now.max(self.paused_until) < self.started_at + self.client.timeout + used_time
    }

    fn get_backoff(&self) -> Duration {
        let Some(exponent) = self.attempts.len().checked_sub(IMMEDIATE_ATTEMPT_COUNT) else {
            return Duration::ZERO;
        };
        MAX_BACKOFF.min(MIN_BACKOFF * (1 << exponent.min(8))).mul_f64(rand::random_range(0.5..1.0))
    }

    /// Prefers a signer's own explanation, such as a sealed ledger, to a transport error.
    fn create_timeout_error(&self) -> Error {
        let detail = self.last_problem.as_ref().map(|problem| problem.detail.clone());
        Error::Unavailable {
            elapsed: self.started_at.elapsed(),
            attempt_count: self.attempts.len(),
            cause: detail.or_else(|| self.last_cause.clone()).unwrap_or_else(|| "no reply".into()),
            problem: self.last_problem.clone(),
        }
    }
}

fn parse_retry_after(response: &Response<Bytes>) -> Duration {
    let value = response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok());
    Duration::from_secs(
        value.and_then(|text| text.parse().ok()).unwrap_or(0).min(MAX_RETRY_AFTER_SECONDS),
    )
}
