//! The ledger stage: requests wait in a fair queue, and leave in batches through a window.
//!
//! Every queue between a signer and the commit is first-in, first-out and shared by all signers.
//! The window keeps those queues short, so that a backlog waits here, before a leaf is spent. It
//! shrinks only for a backlog that the ledger reports: any other delay, such as a slow store's or an
//! election's, would stay the same with less load.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::{DelayWindow, Permit, Stage, StageMetrics, TokenBucket};
use leafsign_protocol::http::Problem;
use leafsign_protocol::limits::MAX_BATCH_COUNT;
use leafsign_protocol::signer::{CONGESTION_DELAY, SignRequest};
use leafsign_protocol::{FencingToken, Mark, Slot, TokenHash};

use super::{
    Call, Client, Context, Core, CoreConfig, HEARTBEAT_INTERVAL, LEDGER_TIMEOUT,
    create_unavailable_problem,
};

mod admin_queue;
mod held;
mod in_flight;
mod intake;
mod outcomes;

use admin_queue::AdminQueue;
use held::HeldRequests;
use in_flight::{InFlight, Payload};

/// The smallest window, about 36 requests.
const MIN_WINDOW_BYTES: usize = 4096;
/// Far above what `queue_capacity` admits, so the window is open until an answer is late.
const MAX_WINDOW_BYTES: usize = 1 << 26;
/// Bounds a queue that no replica can measure.
const MAX_TARGET_DELAY: Duration = LEDGER_TIMEOUT.checked_div(2).unwrap();
/// The ledger commits a batch only as a whole, and on a slow link a long one would look like a stall.
const MAX_BATCH_BYTES: usize = 60 << 10;
/// A window that left as one batch would have room only once per round trip.
const BATCHES_PER_WINDOW: usize = 4;
/// One late answer fits the window to 250 ms of the present load. An election takes twice as long, and can
/// double that load. So the window admits this multiple after the answer to a batch that neither filled
/// it nor met a backlog.
const HEADROOM_FACTOR: usize = 4;
const MAX_HEADROOM_BACKLOG: Duration = Duration::from_millis(50);
/// During overload, the work that waits for the cores. Teams without a backlog pass it, so the others
/// wait several times as long.
const OVERLOAD_SIGNING_BACKLOG: Duration = Duration::from_millis(30);
/// Batches that may leave at once after a quiet period, so that random arrivals are not delayed.
const BATCH_BURST_COUNT: u32 = 16;
/// While neither side is busy, batches are up to this many times as frequent as `batch_interval`
/// allows. That saves 3 ms of a request, and costs about 0.1 ms of CPU time per batch on each side.
const MAX_BATCH_RATE_FACTOR: u32 = 4;
/// The time between two batches is one such fraction for this many requests per thread and heartbeat period.
const REQUESTS_PER_STEP: usize = 75;
/// The ledger is busy while it reports at least this backlog.
const BUSY_LEDGER_BACKLOG: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub(super) struct Submissions {
    /// Its unit is bytes of requests.
    stage: Stage<Client, PendingRequest>,
    batch_tokens: TokenBucket,
    /// The requests that were queued in this heartbeat period.
    recent_request_count: usize,
    /// Whether the current input has queued a light client's request.
    has_light_request: bool,
    /// Of the requests of the latest call.
    mean_request_bytes: usize,
    /// Whether a caller has left a request in this queue, or in that of the cores, since the last check.
    pub has_abandoned_request: bool,
    /// Whether [`HEADROOM_FACTOR`] applies until the next answer or stall.
    has_headroom: bool,
    /// When a batch last left room in the window, without that factor.
    unfilled_at: Duration,
    /// When the backlog of the ledger's last stall has expired. Until then the window reopens gradually.
    stall_expires_at: Duration,
    pub held: HeldRequests,
    admin_queue: AdminQueue,
    /// Unanswered submissions by sequence number.
    in_flight: BTreeMap<u64, InFlight>,
    /// Whether some entry of `in_flight` may need a copy.
    pub must_check_copies: bool,
    /// The replica and sequence number of each copy that found its queue full since the last heartbeat.
    deferred_copies: Vec<(Slot, u64)>,
    next_sequence: u64,
    pub batch_count: u64,
    pub resend_count: u64,
}

/// An admitted sign request.
#[derive(Clone, Debug)]
pub(super) struct PendingRequest {
    pub call: Call,
    pub request: SignRequest,
    /// When its caller presumably times out. It then yields to its client's other requests.
    pub deadline: Duration,
    /// When it is refused.
    pub expires_at: Duration,
    /// Whether a copy with an unknown outcome was submitted, so that no refusal is definite.
    pub may_be_bound: bool,
    pub step_started_at: Duration,
    /// Whether its call has no other request.
    pub is_single: bool,
    /// The signer's mark and its count of discontinuities at the admission.
    admitted_mark: Option<Mark>,
    discontinuity_count: u64,
}

impl Submissions {
    pub fn new(config: &CoreConfig, first_sequence: u64) -> Self {
        Self {
            stage: Stage::new(DelayWindow::new(
                CONGESTION_DELAY,
                MIN_WINDOW_BYTES..=MAX_WINDOW_BYTES,
            )),
            batch_tokens: TokenBucket::new(config.batch_interval, BATCH_BURST_COUNT),
            recent_request_count: 0,
            has_light_request: false,
            mean_request_bytes: 0,
            has_abandoned_request: false,
            has_headroom: false,
            unfilled_at: Duration::ZERO,
            stall_expires_at: Duration::ZERO,
            held: HeldRequests::default(),
            admin_queue: AdminQueue::default(),
            in_flight: BTreeMap::new(),
            must_check_copies: false,
            deferred_copies: Vec::new(),
            next_sequence: first_sequence,
            batch_count: 0,
            resend_count: 0,
        }
    }

    pub fn count_queued(&self) -> usize {
        self.stage.queue.len()
    }

    /// Whether requests wait for room in the window.
    pub fn is_ledger_congested(&self) -> bool {
        !self.stage.queue.is_empty() && self.get_max_batch_bytes() == 0
    }

    /// Removes and returns the requests whose callers have gone, except those at the ledger.
    pub fn remove_requests(
        &mut self,
        is_removed: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let mut removed = self.stage.queue.remove_items(&is_removed);
        removed.extend(self.held.remove_requests(is_removed));
        removed
    }

    /// Queues the requests of one call, which share a client and a deadline.
    fn queue_call(&mut self, requests: Vec<PendingRequest>) {
        let Some(first) = requests.first() else { return };
        self.mean_request_bytes = count_bytes(&requests) / requests.len();
        self.recent_request_count += requests.len();
        self.stage.push_group(first.call.client, first.deadline, self.mean_request_bytes, requests);
    }

    fn queue_request(&mut self, pending: PendingRequest) {
        self.queue_call(vec![pending]);
    }

    /// Returns the time in which the cores must be able to sign all requests past this stage.
    fn get_binding_horizon(&self, now: Duration) -> Duration {
        let window = &self.stage.window;
        match self.stage.is_overloaded(now) {
            true => (window.get_last_delay() * 5 / 4 + OVERLOAD_SIGNING_BACKLOG)
                .min(window.get_target_delay()),
            false => window.get_target_delay(),
        }
    }

    /// Returns 0 while the window has so little room that headers would dominate a batch.
    fn get_max_batch_bytes(&self) -> usize {
        let window = &self.stage.window;
        let share =
            (window.get_limit() / BATCHES_PER_WINDOW).clamp(MIN_WINDOW_BYTES, MAX_BATCH_BYTES);
        let factor = if self.has_headroom { HEADROOM_FACTOR } else { 1 };
        let available_bytes = (factor * window.get_limit()).saturating_sub(window.get_in_flight());
        if available_bytes < MIN_WINDOW_BYTES / 2 { 0 } else { available_bytes.min(share) }
    }

    /// `backlog` is the part of the delay that less load would remove. The target allows half of the
    /// other part for it, so without a backlog the window grows by half per round trip.
    fn record_answer(&mut self, now: Duration, permit: Permit, backlog: Duration) {
        self.has_headroom = backlog < MAX_HEADROOM_BACKLOG
            && permit.get_sent_at() <= self.unfilled_at
            && now >= self.stall_expires_at;
        let base_delay = now.saturating_sub(permit.get_sent_at() + backlog);
        let target_delay = (base_delay * 3 / 2).clamp(CONGESTION_DELAY, MAX_TARGET_DELAY);
        self.stage.window.complete_with_target(now, permit, target_delay);
    }
}

impl Core {
    pub(super) fn list_submission_metrics(&self) -> [StageMetrics; 3] {
        let Submissions { stage: Stage { queue, window, .. }, held, .. } = &self.submissions;
        let queued_count = held.count_requests();
        let horizon = self.submissions.get_binding_horizon(self.previous_time.monotonic);
        [
            window.get_metrics("ledger_bytes", queue.len()),
            StageMetrics { name: "held_requests", queued_count, ..StageMetrics::default() },
            StageMetrics {
                name: "binding_requests",
                in_flight: self.admission.get_admitted_count() - queued_count - queue.len(),
                limit: self.signing.estimate_capacity(horizon),
                ..StageMetrics::default()
            },
        ]
    }

    /// Call it once per heartbeat period.
    pub(super) fn update_batch_interval(&mut self, now: Duration) {
        let request_count = std::mem::take(&mut self.submissions.recent_request_count);
        let load = request_count / (REQUESTS_PER_STEP * self.config.thread_count);
        let backlog = self.replicas.get_home().map(|home| self.replicas.get_backlog_delay(home));
        let step_count = match backlog.is_some_and(|backlog| backlog < BUSY_LEDGER_BACKLOG) {
            true => load.clamp(1, MAX_BATCH_RATE_FACTOR as usize) as u32,
            false => MAX_BATCH_RATE_FACTOR,
        };
        let interval = self.config.batch_interval * step_count / MAX_BATCH_RATE_FACTOR;
        self.submissions.batch_tokens.set_interval(now, interval);
    }

    /// Returns when `send_submissions` next has something to do without another input.
    pub(super) fn get_submission_deadline(&self) -> Option<Duration> {
        self.replicas.get_home()?;
        self.session.get_fencing_token()?;
        let submissions = &self.submissions;
        let has_batch =
            !submissions.stage.queue.is_empty() && submissions.get_max_batch_bytes() > 0;
        let batch_at = has_batch.then(|| submissions.batch_tokens.get_next_token_time());
        batch_at.into_iter().chain(submissions.held.get_probe_deadline()).min()
    }

    pub(super) fn send_submissions(&mut self, context: &mut Context<'_>) {
        let Some(home) = self.replicas.get_home() else { return };
        let now = context.time.monotonic;
        if let Some(command) = self.session.get_needed_command()
            && !self.submissions.has_session_command(command)
        {
            self.session.is_requested = true;
            self.submissions.add_payload(Payload::Session(command), now + LEDGER_TIMEOUT);
        }
        self.submissions.start_admin_calls(now, self.replicas.get_backlog_delay(home));
        if let Some(fencing_token) = self.session.get_fencing_token() {
            for probe in self.submissions.held.take_due_probes(now) {
                self.submissions.queue_request(probe);
            }
            self.form_batches(now, fencing_token);
        }
        if std::mem::take(&mut self.submissions.must_check_copies) {
            self.send_copies(home, context);
        }
    }

    /// A lone request leaves at once. Under load each batch takes a token, which bounds the rate of
    /// messages and of bytes. A light client may borrow the next one from a flood that uses them all.
    fn form_batches(&mut self, now: Duration, fencing_token: FencingToken) {
        let mut may_borrow = std::mem::take(&mut self.submissions.has_light_request);
        while !self.submissions.stage.queue.is_empty() && self.submissions.get_max_batch_bytes() > 0
        {
            let Submissions { batch_tokens, in_flight, .. } = &mut self.submissions;
            if now >= batch_tokens.get_next_token_time() || in_flight.is_empty() {
                batch_tokens.take_token(now);
            } else if !may_borrow || !batch_tokens.borrow_token(now) {
                return;
            }
            may_borrow = false;
            let requests = self.take_batch(now);
            let Some(expires_at) = requests.iter().map(|pending| pending.expires_at).max() else {
                return;
            };
            let permit = self.submissions.stage.window.acquire(now, count_bytes(&requests));
            let window = &self.submissions.stage.window;
            if window.get_available() >= window.get_limit() / BATCHES_PER_WINDOW {
                self.submissions.unfilled_at = now;
            }
            self.submissions
                .add_payload(Payload::Sign { requests, fencing_token, permit }, expires_at);
            self.submissions.batch_count += 1;
        }
    }

    /// Binding a request that the cores cannot sign in time would waste its leaf. So the requests
    /// past this stage are limited to what the cores sign within the binding horizon. A client
    /// within its equal share of that is exempt, and so never waits for another's excess.
    fn take_batch(&mut self, now: Duration) -> Vec<PendingRequest> {
        let (submissions, admission) = (&mut self.submissions, &self.admission);
        let capacity = self.signing.estimate_capacity(submissions.get_binding_horizon(now));
        let unqueued_count = admission.get_admitted_count() - submissions.held.count_requests();
        let (max_byte_count, queue) =
            (submissions.get_max_batch_bytes(), &mut submissions.stage.queue);
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_byte_count && batch.len() < MAX_BATCH_COUNT {
            let has_capacity = unqueued_count - queue.len() < capacity;
            let is_eligible = |client| has_capacity || admission.is_within_share(client, capacity);
            let Some(mut pending) = queue.pop_item(now, is_eligible) else { break };
            self.step_durations.submission_wait.record_duration(pending.finish_step(now));
            byte_count += pending.count_bytes();
            batch.push(pending);
        }
        batch
    }

    /// Returns whether a sign request with this token would be queued. If not, the driver refuses
    /// it without reading it.
    ///
    /// The first request of an unknown token is always queued, since its answer names the team.
    pub fn admit_sign_request(
        &mut self,
        now: Duration,
        connection_id: u64,
        token_hash: &TokenHash,
    ) -> bool {
        let (admission, stage) = (&self.admission, &mut self.submissions.stage);
        match admission.find_client(token_hash) {
            Some(client) => stage.admit_item(now, client) && admission.has_room(client),
            None => (admission.find_group(connection_id, token_hash))
                .is_none_or(|group| stage.admit_item(now, group)),
        }
    }

    /// Whether [`Self::admit_sign_request`] can return false.
    pub fn is_overloaded(&self) -> bool {
        self.submissions.stage.is_overloaded(self.previous_time.monotonic)
            || 2 * (self.admission.get_admitted_count() as u64 + 1) > self.config.queue_capacity
    }

    /// During overload, removes the requests that would pass their deadline before the next check.
    /// Their callers then get a refusal instead of a timeout, which would cost many their connection.
    fn shed_requests(&mut self, now: Duration) -> Vec<PendingRequest> {
        let stage = &mut self.submissions.stage;
        // A request that has waited in a socket is cancelled before its deadline here.
        if std::mem::take(&mut self.submissions.has_abandoned_request) {
            stage.record_excess(now);
        }
        let is_reopening = stage.window.detect_stall(now);
        if is_reopening && stage.window.get_limit() == MIN_WINDOW_BYTES {
            self.signing.reset_saturated_rate();
            self.submissions.stall_expires_at = now + LEDGER_TIMEOUT;
            self.submissions.has_headroom = false;
        }
        // Only a backlog at the ledger ends the reopening, but the stall's own backlog expires.
        if is_reopening && now < self.submissions.stall_expires_at
            || self.replicas.get_home().is_none()
            || self.session.get_fencing_token().is_none()
        {
            stage.reset_overload();
        }
        stage.shed_items(now, |pending| now + HEARTBEAT_INTERVAL >= pending.deadline)
    }

    /// Refuses the calls that have expired, or all of them with `ledger_problem`.
    pub(super) fn expire_submissions(
        &mut self,
        ledger_problem: Option<Problem>,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        let overdue_requests = self.shed_requests(now);
        let is_expired = |expires_at| ledger_problem.is_some() || now >= expires_at;
        let is_request_expired = |pending: &PendingRequest| is_expired(pending.expires_at);
        let submissions = &mut self.submissions;
        let list_calls =
            |requests: Vec<PendingRequest>| requests.iter().map(|pending| pending.call).collect();
        for (calls, cause) in [
            (
                submissions.remove_expired_entries(now, is_expired),
                "the ledger did not answer in time, so the outcome is unknown",
            ),
            (list_calls(overdue_requests), "the ledger or this signer's cores are overloaded"),
            (
                list_calls(submissions.stage.queue.remove_items(is_request_expired)),
                "the ledger did not take the request in time",
            ),
            (
                submissions.remove_queued_admin_calls(|_, expires_at| is_expired(expires_at)),
                "this client has too many requests at the ledger",
            ),
            (
                list_calls(submissions.held.remove_requests(is_request_expired)),
                "the key's next tree is still being built",
            ),
        ] {
            for call in calls {
                let problem =
                    ledger_problem.clone().unwrap_or_else(|| create_unavailable_problem(cause));
                self.refuse(call, problem, context);
            }
        }
    }
}

impl PendingRequest {
    /// Returns the time since its arrival or the previous call.
    pub fn finish_step(&mut self, now: Duration) -> Duration {
        now.saturating_sub(std::mem::replace(&mut self.step_started_at, now))
    }

    /// Returns the mark that its copies carry after a discontinuity. Another process may have got a
    /// refusal for it, and the leader defers a copy whose mark precedes that refusal (I11).
    fn find_pinned_mark(&self, discontinuity_count: u64) -> Option<Option<Mark>> {
        (self.discontinuity_count < discontinuity_count).then_some(self.admitted_mark)
    }

    /// Returns about the bytes that the request takes on a link.
    fn count_bytes(&self) -> usize {
        let SignRequest { token_hash, key_name, request_id, message_digest, annotations, .. } =
            &self.request;
        token_hash.0.len()
            + key_name.len()
            + request_id.len()
            + message_digest.0.len()
            + annotations.count_bytes()
    }
}

fn count_bytes(requests: &[PendingRequest]) -> usize {
    requests.iter().map(PendingRequest::count_bytes).sum()
}
