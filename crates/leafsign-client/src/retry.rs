//! Runs the attempts of one call as the [`policy`](crate::policy) directs, and interprets replies.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::{Response, header};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;

use crate::connection::Request;
use crate::endpoints::EndpointPool;
use crate::error::TransportError;
use crate::message::FRAME_LEN;
use crate::policy::{Call, CallOptions, Reply, Step};
use crate::progress::Progress;
use crate::reply_kind::ReplyDecoder;
use crate::{Client, Error};

const MAX_RETRY_AFTER_SECONDS: u64 = 86_400;
const GATEWAY_NOTE: &str = " from a gateway or proxy, not from a signer";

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
pub(crate) struct Exchange<T> {
    pub result: Result<T, Error>,
    pub attempts: Vec<Attempt>,
}

/// A call, whose attempts count as in flight until this is dropped.
struct RunningCall<'a, T> {
    pool: &'a EndpointPool,
    call: Call,
    decode_reply: ReplyDecoder<T>,
    attempts: Vec<Attempt>,
    /// By attempt index.
    progresses: Vec<Progress>,
    /// By attempt index, the pool's endpoint.
    endpoint_indexes: Vec<usize>,
    /// Endpoints whose certificate or gateway rules this call out.
    unusable_endpoints: BTreeSet<usize>,
    /// Endpoints at which an attempt has ended without a reply from a signer.
    failed_endpoints: BTreeSet<usize>,
    last_cause: Option<String>,
    last_problem: Option<Problem>,
}

impl Attempt {
    pub(crate) fn may_have_taken_effect(&self) -> bool {
        match self.outcome {
            // A gateway's 2xx can replace a signer's reply.
            AttemptOutcome::Replied { status, .. } => matches!(status, 200..300 | 500..),
            AttemptOutcome::ConnectFailed => false,
            AttemptOutcome::ConnectionLost | AttemptOutcome::Abandoned => true,
        }
    }
}

impl<T> Exchange<T> {
    /// Continues the call with `later`, whose result replaces this one.
    pub fn append(&mut self, later: Self) {
        self.result = later.result;
        self.attempts.extend(later.attempts);
    }

    /// Returns whether an attempt of a failed call may have taken effect.
    pub fn has_ambiguous_attempt(&self) -> bool {
        self.attempts.iter().any(Attempt::may_have_taken_effect)
    }
}

impl Client {
    /// Sends `request` until it gets a definite answer or the deadline passes. `extra_time` is
    /// what one attempt may need beyond a small request.
    pub(crate) async fn send_with_retries<T>(
        &self,
        request: &mut Request,
        extra_time: Duration,
        decode_reply: ReplyDecoder<T>,
    ) -> Exchange<T> {
        let token = match self.credentials.fetch_token().await {
            Ok(token) => token,
            Err(error) => return Exchange { result: Err(error), attempts: Vec::new() },
        };
        request.headers.insert(header::AUTHORIZATION, token.authorization.clone());
        let mut exchange = self.run_attempts(request, extra_time, decode_reply).await;
        if let Some(token) = self.credentials.replace_token(&token, &mut exchange.result).await {
            request.headers.insert(header::AUTHORIZATION, token.authorization);
            exchange.append(self.run_attempts(request, extra_time, decode_reply).await);
        }
        exchange
    }

    /// Like [`Self::send_with_retries`], for a `request` that has its `Authorization` header.
    pub(crate) async fn run_attempts<T>(
        &self,
        request: &Request,
        extra_time: Duration,
        decode_reply: ReplyDecoder<T>,
    ) -> Exchange<T> {
        let (pool, started_at) = (&self.pool, Instant::now());
        let options = CallOptions {
            timeout: self.timeout,
            extra_time,
            is_transfer_short: request.has_short_reply
                && request.body.get_len() <= FRAME_LEN as u64,
            max_processing_time: request.max_processing_time,
            avoided_endpoint: self.avoided_endpoint,
            first_endpoint: self.first_endpoint,
            preferred_endpoint: self.preferred_endpoint,
        };
        let mut call = RunningCall::new(pool, options, decode_reply);
        let mut replies = FuturesUnordered::new();
        let result = loop {
            call.record_progress();
            let (until, silence) = {
                let mut policy = pool.policy.lock();
                match policy
                    .poll_call(pool.get_time(), &mut call.call, |index| pool.is_connected(index))
                {
                    Step::Send { endpoint_index } => {
                        drop(policy);
                        pool.start_monitor();
                        if let Some(handle_stall) = &self.stall_handler
                            && !replies.is_empty()
                        {
                            handle_stall();
                        }
                        let attempt_index = call.add_attempt(endpoint_index);
                        let progress = call.progresses[attempt_index].clone();
                        let connection = &pool.endpoints[endpoint_index].connection;
                        let reply = connection.send_request(request, progress);
                        replies.push(reply.map(move |result| (attempt_index, result)));
                        continue;
                    }
                    // Subscribing under the lock misses no notification.
                    Step::Wait { until, awaited_endpoint } => (
                        until,
                        awaited_endpoint.map(|index| pool.endpoints[index].silence.notified()),
                    ),
                    Step::GiveUp => break Err(call.create_timeout_error(started_at.elapsed())),
                }
            };
            tokio::select! {
                biased;
                Some((attempt_index, reply)) = replies.next() => {
                    // A local read error is not the endpoint's failure.
                    if let Some(error) = request.body.get_read_error() {
                        break Err(error.clone());
                    }
                    if let Some(result) = call.finish_attempt(attempt_index, reply) {
                        break result;
                    }
                    if let Some(problem) = call.last_problem.take_if(|problem| {
                        request.ends_at_expiry && problem.is_operation_expired()
                    }) {
                        break Err(Error::Refused(problem));
                    }
                    pool.start_probe_if_due(call.endpoint_indexes[attempt_index]);
                    pool.start_monitor();
                }
                Some(()) = OptionFuture::from(silence) => {}
                () = tokio::time::sleep_until((pool.created_at + until).into()) => {}
            }
        };
        let (mut attempts, now) = (std::mem::take(&mut call.attempts), Instant::now());
        let is_abandoned = |attempt: &&mut Attempt| attempt.outcome == AttemptOutcome::Abandoned;
        attempts.iter_mut().filter(is_abandoned).for_each(|attempt| attempt.end = now);
        Exchange { result, attempts }
    }
}

impl<'a, T> RunningCall<'a, T> {
    fn new(pool: &'a EndpointPool, options: CallOptions, decode_reply: ReplyDecoder<T>) -> Self {
        Self {
            pool,
            decode_reply,
            call: pool.policy.lock().start_call(pool.get_time(), options),
            attempts: Vec::new(),
            progresses: Vec::new(),
            endpoint_indexes: Vec::new(),
            unusable_endpoints: BTreeSet::new(),
            failed_endpoints: BTreeSet::new(),
            last_cause: None,
            last_problem: None,
        }
    }

    /// Returns the index of the new attempt.
    fn add_attempt(&mut self, endpoint_index: usize) -> usize {
        let (start, outcome) = (Instant::now(), AttemptOutcome::Abandoned);
        // A signer that only sheds load is ready, and handshakes would add to its load.
        let needs_another_signer = |(attempt, index): (&Attempt, &usize)| {
            *index == endpoint_index
                && (attempt.outcome == outcome
                    || self.pool.policy.lock().is_unready(endpoint_index))
        };
        if self.failed_endpoints.remove(&endpoint_index)
            || self.attempts.iter().zip(&self.endpoint_indexes).any(needs_another_signer)
        {
            self.pool.endpoints[endpoint_index].connection.replace();
        }
        let url_index = self.pool.endpoints[endpoint_index].url_index;
        self.attempts.push(Attempt { endpoint_index: url_index, start, end: start, outcome });
        self.endpoint_indexes.push(endpoint_index);
        self.progresses.push(Progress::default());
        self.attempts.len() - 1
    }

    fn record_progress(&mut self) {
        for (attempt_index, progress) in self.progresses.iter().enumerate() {
            if let Some(time) = progress.take_time() {
                self.call.record_progress(attempt_index, time - self.pool.created_at);
            }
        }
    }

    /// Returns the result of the call if this attempt ends it.
    fn finish_attempt(
        &mut self,
        attempt_index: usize,
        result: Result<Response<Bytes>, TransportError>,
    ) -> Option<Result<T, Error>> {
        self.attempts[attempt_index].end = Instant::now();
        let (reply, result) = match result {
            Ok(response) => self.handle_response(attempt_index, response),
            Err(error) => self.handle_transport_error(attempt_index, &error),
        };
        self.pool.policy.lock().finish_attempt(
            self.pool.get_time(),
            &mut self.call,
            attempt_index,
            reply,
        );
        result
    }

    fn handle_response(
        &mut self,
        attempt_index: usize,
        response: Response<Bytes>,
    ) -> (Reply, Option<Result<T, Error>>) {
        let (status, attempt) = (response.status(), &mut self.attempts[attempt_index]);
        let parse_problem = || serde_json::from_slice::<Problem>(response.body()).ok();
        let problem = if status.is_success() { None } else { parse_problem() };
        let code = problem.as_ref().map(|problem| problem.code);
        attempt.outcome = AttemptOutcome::Replied { status: status.as_u16(), code };
        let endpoint_index = self.endpoint_indexes[attempt_index];
        let decode_error = match status.is_success().then(|| (self.decode_reply)(&response)) {
            Some(Ok(value)) => return (Reply::Definite, Some(Ok(value))),
            result => result.and_then(Result::err),
        };
        let mut cause = format!("{}: HTTP {status}", self.pool.format_endpoint(endpoint_index));
        let retry_after = parse_retry_after(&response);
        let reply = match (&problem, status.as_u16()) {
            (Some(_), 500..) => Reply::ServerError { retry_after },
            (Some(_), 429) if code != Some(ErrorCode::QuotaExceeded) => {
                Reply::RateLimited { retry_after }
            }
            (Some(problem), _) => {
                return (Reply::Definite, Some(Err(Error::Refused(problem.clone()))));
            }
            // A gateway without a route or a back end, or with a rate limit, may recover.
            (None, 200..300 | 404 | 408 | 421 | 429 | 500..) => {
                cause += GATEWAY_NOTE;
                cause.extend(decode_error.map(|error| format!(" ({error:.200})")));
                self.failed_endpoints.insert(endpoint_index);
                Reply::ServerError { retry_after }
            }
            (None, _) => {
                return self.exclude_endpoint(
                    endpoint_index,
                    cause + GATEWAY_NOTE,
                    Error::InvalidReply,
                );
            }
        };
        self.last_cause = Some(cause);
        self.last_problem = problem.or(self.last_problem.take());
        (reply, None)
    }

    fn handle_transport_error(
        &mut self,
        attempt_index: usize,
        error: &TransportError,
    ) -> (Reply, Option<Result<T, Error>>) {
        let attempt = &mut self.attempts[attempt_index];
        attempt.outcome = match error {
            TransportError::Lost(_) => AttemptOutcome::ConnectionLost,
            TransportError::Connect(_) | TransportError::Certificate(_) => {
                AttemptOutcome::ConnectFailed
            }
        };
        let endpoint_index = self.endpoint_indexes[attempt_index];
        let cause = format!("{}: {error}", self.pool.format_endpoint(endpoint_index));
        if matches!(error, TransportError::Certificate(_)) {
            return self.exclude_endpoint(endpoint_index, cause, Error::Config);
        }
        self.last_cause = Some(cause);
        self.failed_endpoints.insert(endpoint_index);
        (Reply::TransportError { is_permanent: false }, None)
    }

    /// Ends the call with `create_error(cause)` once every endpoint is excluded.
    fn exclude_endpoint(
        &mut self,
        endpoint_index: usize,
        cause: String,
        create_error: fn(String) -> Error,
    ) -> (Reply, Option<Result<T, Error>>) {
        self.last_cause = Some(cause.clone());
        self.unusable_endpoints.insert(endpoint_index);
        let is_last = self
            .pool
            .policy
            .lock()
            .list_endpoints()
            .all(|it| self.unusable_endpoints.contains(&it));
        (Reply::TransportError { is_permanent: true }, is_last.then(|| Err(create_error(cause))))
    }

    /// Prefers a signer's own explanation, such as a sealed ledger, to a transport error or silence.
    fn create_timeout_error(&self, elapsed: Duration) -> Error {
        let detail = self.last_problem.as_ref().map(|problem| problem.detail.clone());
        let unanswered =
            self.attempts.iter().rposition(|attempt| attempt.outcome == AttemptOutcome::Abandoned);
        let silence = unanswered.map(|index| {
            format!("{}: no reply", self.pool.format_endpoint(self.endpoint_indexes[index]))
        });
        Error::Unavailable {
            elapsed,
            attempt_count: self.attempts.len(),
            cause: detail.or(self.last_cause.clone()).or(silence).unwrap_or("no reply".into()),
            problem: self.last_problem.clone(),
        }
    }
}

impl<T> Drop for RunningCall<'_, T> {
    fn drop(&mut self) {
        self.pool.policy.lock().end_call(&self.call);
    }
}

fn parse_retry_after(response: &Response<Bytes>) -> Duration {
    let value = response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok());
    Duration::from_secs(
        value.and_then(|text| text.parse().ok()).unwrap_or(0).min(MAX_RETRY_AFTER_SECONDS),
    )
}
