//! The leader's stream of appends to one follower.
//!
//! After a failure the library sends the whole pipeline again, which a link that is only slow cannot
//! afford. So no request fails for being late. A link delivers in order: a request is lost only if
//! a probe that was sent behind it is answered first. See journal/ledger-congestion.md.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::alias::LogIdOf;
use openraft::base::{BoxFuture, BoxStream};
use openraft::raft::{AppendEntriesRequest, AppendError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::network::{AppendOutcome, CALL_TIMEOUT, Network, create_unreachable_error};
use super::send_window::SendWindow;
use super::types::Types;
use crate::Timing;

/// Unacknowledged requests per follower: over 140 ms at 2,000 requests a second.
const MAX_PIPELINED_COUNT: usize = 512;
/// Period of the probes while the oldest request is unanswered.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A request fails after this long even if those before it are still being answered.
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(300);

type Request = AppendEntriesRequest<Types>;

/// What the earlier pipelines to a follower have shown.
pub struct FollowerState {
    /// The last entry that the follower acknowledged.
    matched: Option<LogIdOf<Types>>,
    /// Whether the link may still hold the requests of a pipeline that failed.
    has_failed: bool,
    window: SendWindow,
}

struct Pipeline<'a> {
    network: &'a Network,
    progress: Mutex<Progress>,
    has_deliveries: Notify,
}

struct Progress {
    answer_count: usize,
    last_answer_at: Instant,
    has_succeeded: bool,
    /// The window's last request before the latest probe of its delivery.
    probed_sequence: u64,
}

impl FollowerState {
    pub fn new(timing: &Timing) -> Self {
        let window = SendWindow::new(timing.get_max_clock_error());
        Self { matched: None, has_failed: false, window }
    }
}

impl Network {
    /// Sends each request without waiting for the responses to earlier ones.
    pub(super) async fn pipeline_appends(
        &self,
        first: Request,
        rest: impl Stream<Item = Request> + Send + 'static,
    ) -> BoxStream<'_, AppendOutcome> {
        let FollowerState { matched, has_failed, .. } = *self.follower.lock();
        let pipeline = Arc::new(Pipeline::new(self));
        let answer_once = |outcome| stream::iter([pipeline.record_outcome(outcome)]).boxed();
        if let Some(result) = self.ballots.answer_request(self.target, &first).await {
            return answer_once(Ok(result));
        }
        if is_search_request(&first, matched) {
            let probe = create_probe(&first, first.prev_log_id);
            return answer_once(self.call_append(probe, true, CALL_TIMEOUT).await);
        }
        if has_failed && !first.entries.is_empty() {
            if let Err(error) = self.drain_link(create_probe(&first, None)).await {
                return answer_once(Err(error));
            }
            self.follower.lock().has_failed = false;
        }
        pipeline.send_requests(stream::iter([first]).chain(rest))
    }

    /// Sends copies of `probe` behind all earlier requests, and returns the first answer. Fails once
    /// the follower does not echo heartbeats, which wait behind no data.
    async fn drain_link(&self, probe: Request) -> AppendOutcome {
        // An older frame is dropped anyway, and the library purges no entry while it waits here.
        let deadline = Instant::now() + 2 * self.node.config.timing.get_max_clock_error();
        let mut probes = FuturesUnordered::new();
        loop {
            probes.push(self.call_append(probe.clone(), false, MAX_QUEUEING_TIME));
            if let Ok(Some(outcome)) = timeout(PROBE_INTERVAL, probes.next()).await {
                return outcome;
            }
            if Instant::now() >= deadline || !self.node.is_peer_reachable(self.target.slot) {
                return Err(create_unreachable_error(self.target));
            }
        }
    }
}

impl<'a> Pipeline<'a> {
    fn new(network: &'a Network) -> Self {
        network.follower.lock().window.clear_requests();
        let progress = Progress {
            answer_count: 0,
            last_answer_at: Instant::now(),
            has_succeeded: false,
            probed_sequence: 0,
        };
        Self { network, progress: Mutex::new(progress), has_deliveries: Notify::new() }
    }

    fn send_requests(
        self: Arc<Self>,
        requests: impl Stream<Item = Request> + Send + 'static,
    ) -> BoxStream<'a, AppendOutcome> {
        // Followers that count acknowledgements need no request that only announces a commit.
        let (follower_commit, mut last_sent) = (self.network.node.config.follower_commit, None);
        let requests = requests.filter(move |request| {
            let is_repeat = last_sent.replace(request.last_log_id()) == Some(request.last_log_id());
            ready(!(follower_commit && is_repeat && request.entries.is_empty()))
        });
        let pipeline = self.clone();
        let calls = requests
            .enumerate()
            .then(move |(index, request)| pipeline.clone().send_request(index, request));
        let outcomes = calls.buffered(MAX_PIPELINED_COUNT);
        // A deposed leader reads on after a failure, and each request would wait for its own probe.
        let outcomes = stream::unfold(Some(outcomes.boxed()), |outcomes| async {
            let mut outcomes = outcomes?;
            let outcome = outcomes.next().await?;
            let rest = outcome.is_ok().then_some(outcomes);
            Some((outcome, rest))
        });
        outcomes.map(move |outcome| self.record_outcome(outcome)).boxed()
    }

    /// Sends `request` once the window has room, and returns the future of its outcome.
    async fn send_request(
        self: Arc<Self>,
        index: usize,
        request: Request,
    ) -> BoxFuture<'a, AppendOutcome> {
        let network = self.network;
        if index == 0 && request.entries.is_empty() {
            return network.call_append(request, true, CALL_TIMEOUT).boxed();
        }
        let len: usize = request.entries.iter().map(|entry| entry.payload.get_command_len()).sum();
        let (sequence, sent_at) = self.enter_window(len).await;
        // A follower that has the entries answers this probe after their fsync, like the request.
        let probe = create_probe(&request, request.last_log_id());
        let call = network.call_append(request, false, MAX_QUEUEING_TIME);
        Box::pin(async move {
            let detect_loss = async {
                self.wait_until_overdue(index, sent_at).await;
                let _ = network.drain_link(probe.clone()).await;
                tracing::info!(peer = %network.target, len, "an append was not answered");
                Err(create_unreachable_error(network.target))
            };
            let outcome = tokio::select! {
                biased;
                outcome = call => outcome,
                outcome = detect_loss => outcome,
                outcome = self.probe_delivery(sequence, sent_at, &probe).then(|()| pending()) => outcome,
            };
            if outcome.is_ok() {
                self.record_delivery(sequence);
            }
            outcome
        })
    }

    /// Waits for room for a request of `len` bytes, and returns its sequence number and time.
    async fn enter_window(&self, len: usize) -> (u64, Instant) {
        while !self.network.follower.lock().window.has_room(Instant::now(), len) {
            self.has_deliveries.notified().await;
        }
        let (window, now) = (&mut self.network.follower.lock().window, Instant::now());
        window.record_request(now, len);
        (window.get_last_sequence(), now)
    }

    /// Frees the window for a follower that only waits for its disk: this probe needs no fsync.
    async fn probe_delivery(&self, sequence: u64, sent_at: Instant, request: &Request) {
        let delay = self.network.follower.lock().window.get_probe_delay();
        sleep_until(sent_at + delay).await;
        let last_sequence = self.network.follower.lock().window.get_last_sequence();
        if self.progress.lock().probed_sequence >= sequence {
            return;
        }
        self.progress.lock().probed_sequence = last_sequence;
        let probe = create_probe(request, None);
        if self.network.call_append(probe, false, MAX_QUEUEING_TIME).await.is_ok() {
            self.record_delivery(last_sequence);
        }
    }

    fn record_delivery(&self, sequence: u64) {
        self.network.follower.lock().window.record_delivery(Instant::now(), sequence);
        self.has_deliveries.notify_one();
    }

    /// Returns once `PROBE_INTERVAL` has passed since both `sent_at` and the answer to request
    /// `index - 1`.
    async fn wait_until_overdue(&self, index: usize, sent_at: Instant) {
        loop {
            let now = Instant::now();
            let start = match &*self.progress.lock() {
                progress if progress.answer_count < index => now,
                progress => sent_at.max(progress.last_answer_at),
            };
            if now >= start + PROBE_INTERVAL {
                return;
            }
            sleep_until(start + PROBE_INTERVAL).await;
        }
    }

    /// Called in the order of the requests. Returns the outcome for the library.
    fn record_outcome(&self, mut outcome: AppendOutcome) -> AppendOutcome {
        let (mut progress, mut follower) = (self.progress.lock(), self.network.follower.lock());
        // Each request continues the one before it, so a conflict after a success only shows that
        // frames were reordered. The library would take it for a follower that lost entries.
        if progress.has_succeeded && matches!(outcome, Ok(Err(AppendError::Conflict { .. }))) {
            outcome = Err(create_unreachable_error(self.network.target));
        }
        match outcome {
            Ok(Ok(matched)) => (progress.has_succeeded, follower.matched) = (true, matched),
            Ok(Err(_)) => {}
            Err(_) => {
                follower.has_failed = true;
                follower.window.record_failure();
            }
        }
        progress.answer_count += 1;
        progress.last_answer_at = Instant::now();
        outcome
    }
}

/// Whether the library sends `request` to find the end of the follower's log. A binary search sends
/// entries that the follower mostly has, so their first position alone is probed. The exception is a
/// new leader's first entry, which usually does continue the follower's log.
fn is_search_request(request: &Request, matched: Option<LogIdOf<Types>>) -> bool {
    request.prev_log_id != matched
        && request.entries.first().is_some_and(|entry| entry.payload.tick.is_some())
}

/// Returns a request without entries that succeeds if the follower's log has `log_id`.
fn create_probe(request: &Request, log_id: Option<LogIdOf<Types>>) -> Request {
    Request { vote: request.vote, prev_log_id: log_id, entries: Vec::new(), leader_commit: None }
}
