//! The attempts of one call: timeouts, failover, backoff and the deadline.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::{Response, header};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;

use crate::connection::{Request, TransportError};
use crate::endpoints::{ATTEMPT_TIMEOUT, Selection};
use crate::{Client, Error};

/// Attempts that follow a failure without backoff, the first one included.
const IMMEDIATE_ATTEMPT_COUNT: usize = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(100);
const MAX_POSTPONEMENT_COUNT: u32 = 3;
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
    /// Endpoint index of each attempt that failed or timed out.
    failed_indexes: Vec<usize>,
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
        let mut running = FuturesUnordered::new();
        let mut next_attempt_at = call.started_at;
        let mut postponement_count = 0;
        let result = loop {
            let now = Instant::now();
            if now >= deadline || (running.is_empty() && !call.can_retry(now, extra_time)) {
                break Err(call.create_timeout_error());
            }
            if now >= next_attempt_at {
                next_attempt_at = now + MIN_BACKOFF;
                if let Some(endpoint_index) = call.start_attempt(now) {
                    let attempt_index = call.attempts.len() - 1;
                    let timeout = ATTEMPT_TIMEOUT
                        + extra_time
                        + self.pool.get_connect_allowance(endpoint_index);
                    // Doubling limits the duplicates that a slow cluster receives.
                    let doubling_count =
                        (running.len() + 1).saturating_sub(IMMEDIATE_ATTEMPT_COUNT - 1).min(8);
                    next_attempt_at = now + timeout * (1 << doubling_count);
                    let reply = self.pool.send_request(endpoint_index, &request);
                    running.push(reply.map(move |result| (attempt_index, result)));
                }
            }
            tokio::select! {
                biased;
                Some((attempt_index, result)) = running.next() => {
                    if let Some(error) = request.body.get_read_error() {
                        break Err(error.clone());
                    }
                    if let Some(result) = call.finish_attempt(attempt_index, result) {
                        break result;
                    }
                    if attempt_index + 1 == call.attempts.len() {
                        next_attempt_at = call.paused_until.max(Instant::now() + call.get_backoff());
                    }
                }
                () = tokio::time::sleep_until(next_attempt_at.min(deadline).into()) => {
                    // A late timer shows that this process is overloaded, and may not have read a
                    // reply yet. More attempts would only add to its load.
                    let lateness = next_attempt_at.elapsed();
                    if lateness > MAX_TIMER_LATENESS
                        && !running.is_empty()
                        && postponement_count < MAX_POSTPONEMENT_COUNT
                    {
                        postponement_count += 1;
                        next_attempt_at = Instant::now() + 4 * lateness;
                    } else {
                        call.time_out_last_attempt();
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
            paused_endpoints: Vec::new(),
            untrusted_endpoint_count: 0,
            paused_until: started_at,
            last_cause: None,
            last_problem: None,
        }
    }

    /// Records a new attempt and returns its endpoint index, unless every endpoint is paused or
    /// still has an attempt of this call.
    fn start_attempt(&mut self, now: Instant) -> Option<usize> {
        let is_excluded = |index| {
            let is_running = |attempt: &Attempt| {
                attempt.endpoint_index == index && attempt.outcome == AttemptOutcome::Abandoned
            };
            now < self.paused_until
                || (self.attempts.is_empty() && self.client.avoided_endpoint == Some(index))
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
        };
        let endpoint_index = self.client.pool.select_endpoint(&selection)?;
        self.attempts.push(Attempt {
            endpoint_index,
            start: now,
            end: now,
            outcome: AttemptOutcome::Abandoned,
        });
        Some(endpoint_index)
    }

    fn time_out_last_attempt(&mut self) {
        if let Some(&Attempt { endpoint_index, start, outcome: AttemptOutcome::Abandoned, .. }) =
            self.attempts.last()
            && self.failed_indexes.last() != Some(&endpoint_index)
        {
            self.client.pool.report_timeout(endpoint_index, start);
            self.remember_failure(endpoint_index, "no reply");
        }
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
            self.record_failure(endpoint_index, &cause);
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
        self.client.pool.report_failure(endpoint_index);
        self.remember_failure(endpoint_index, cause);
    }

    fn remember_failure(&mut self, endpoint_index: usize, cause: &str) {
        self.failed_indexes.push(endpoint_index);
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
