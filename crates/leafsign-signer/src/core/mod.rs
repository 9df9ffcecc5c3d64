//! Every protocol decision of a signer, as a deterministic step function.
//!
//! [`Core`] has no I/O, clock or random generator. A driver feeds it [`Input`]s, performs the
//! [`Action`]s that it appends, and delivers [`Input::Timeout`] at [`Core::get_next_deadline`].
//! A clone of a `Core` is a memory snapshot of the signer.
//!
//! A sign request passes through `admission`, `submissions` (to the ledger and back), `binding`
//! and `signing`, which waits for `trees` and emits [`Action::Sign`].

mod admission;
mod binding;
mod cache;
mod continuity;
mod evidence;
mod frames;
pub mod jobs;
mod leaves;
mod public_keys;
mod replicas;
mod session;
mod signing;
mod submissions;
mod tree_jobs;
mod tree_results;
mod trees;

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use leafsign_flow::{DurationHistogram, StageMetrics, StepDurations};
use leafsign_protocol::admin::{AdminReply, AdminRequest, TokenRole};
use leafsign_protocol::http::Problem;
use leafsign_protocol::operation::{CallIdentity, derive_id};
use leafsign_protocol::signer::{
    HeartbeatDetails, Readiness, ReplicaFrame, SignRequest, SignerEvidence, SignerHeartbeat,
    SignerMessage,
};
use leafsign_protocol::{ErrorCode, ReplicaSet, SessionId, Slot, SlotSet, TokenHash, is_mutant};
use serde::Serialize;

pub use admission::{Client, FairBudget};
pub use binding::Binding;
pub use evidence::{SavedState, SavedStateError};

use crate::jobs::{Job, JobOutput, SignJob, SignReceipt};
use admission::Admission;
use continuity::{Continuity, Discontinuity};
use evidence::ObservedMarks;
use public_keys::PublicKeyFetches;
use replicas::Replicas;
use session::Session;
use signing::SigningQueue;
use submissions::{PendingRequest, Submissions};
use tree_jobs::TreeJobs;
use trees::Trees;

/// Period of heartbeats, and the resolution of every timeout above it.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a request waits for the ledger, and how long the signer waits for a ready replica
/// before it refuses requests at once.
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

const PAUSE_CAUSE: &str = "this signer was paused, so the outcome is unknown";

/// The state of one signer process.
#[derive(Clone)]
pub struct Core {
    config: CoreConfig,
    service: Service,
    previous_time: Time,
    next_heartbeat_at: Duration,
    /// When a home replica last existed, or the process or session began.
    last_home_at: Duration,
    replicas: Replicas,
    continuity: Continuity,
    discontinuity_count: u64,
    evidence: ObservedMarks,
    session: Session,
    admission: Admission,
    submissions: Submissions,
    public_keys: PublicKeyFetches,
    signing: SigningQueue,
    trees: Trees,
    tree_jobs: TreeJobs,
    step_durations: RequestSteps,
}

/// The consecutive steps of a sign request.
#[derive(Clone, Default)]
struct RequestSteps {
    /// From its arrival to its batch.
    submission_wait: DurationHistogram,
    /// From there to its binding.
    ledger: DurationHistogram,
    /// From there to its job, which needs a subtree and room in the window.
    signing_wait: DurationHistogram,
    /// From there to the job's receipt.
    signing: DurationHistogram,
}

/// The fixed settings of a [`Core`].
#[derive(Clone, Debug)]
pub struct CoreConfig {
    pub name: CompactString,
    /// The replicas until one of them reports those of the log.
    pub slots: SlotSet,
    /// Threads that run jobs; it sizes the windows of jobs that are handed out at once.
    pub thread_count: usize,
    /// A longer gap in either clock ends the session.
    pub max_pause: Duration,
    /// Frames from a replica whose clock is further behind are ignored.
    pub max_clock_error: Duration,
    /// Lower bound for the size of leases; 0 lets demand decide.
    pub min_lease_len: u64,
    /// Least average time between two batches to the ledger while an earlier one is unanswered, and
    /// this signer or the ledger is busy.
    pub batch_interval: Duration,
    /// Most unfinished requests; one team may hold half of them.
    pub queue_capacity: u64,
    /// Bytes of cached tree summaries.
    pub tree_cache_len: usize,
    /// Bytes of cached subtrees that have only their Merkle nodes.
    pub subtree_cache_len: usize,
    /// Bytes of cached subtrees that also have chain checkpoints.
    pub checkpoint_cache_len: usize,
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Time {
    pub wall_ms: u64,
    pub monotonic: Duration,
}

/// What the driver lends to one step.
pub struct Context<'a> {
    pub time: Time,
    /// Returns fresh randomness from the operating system, never from state in this process.
    pub generate_random: &'a mut dyn FnMut() -> u128,
    /// The step appends the driver's work here.
    pub actions: &'a mut Vec<Action>,
}

/// The driver's name for one request of a client. Each gets exactly one [`Action::Sign`],
/// [`Action::Reply`] or [`Action::Refuse`].
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CallId(pub u64);

/// An event for [`Core::handle_input`].
#[derive(Clone)]
pub enum Input {
    /// Requests with one token that arrived together on the client connection `connection_id`.
    Sign {
        connection_id: u64,
        calls: Vec<(CallId, SignRequest)>,
    },
    Admin {
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        request: AdminRequest,
        /// Without one, this attempt is a call of its own.
        identity: Option<CallIdentity>,
    },
    /// A change that the signer has refused. The ledger gets `stand_in`, a short request that it refuses
    /// too, under the change's `operation_id`. It then refuses every copy of the change (I11).
    RefusedChange {
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        stand_in: AdminRequest,
        operation_id: u128,
    },
    /// Asks a sealed ledger for a public key; answered with [`AdminReply::PublicKey`].
    PublicKey {
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        key_name: String,
    },
    Frame {
        slot: Slot,
        frame: ReplicaFrame,
    },
    /// Frames to or from this replica may have been lost. Until this input, a link loses none.
    LinkReset(Slot),
    /// The configuration file now lists these replicas.
    ConfiguredSlots(SlotSet),
    /// The output of an [`Action::Run`].
    JobFinished(JobOutput),
    /// The receipts of [`Action::Sign`] jobs whose callers have been answered.
    SignJobsFinished(Vec<SignReceipt>),
    /// The job with this permit has a long message, which the driver signs in turns with others.
    SignJobDetached(leafsign_flow::Permit),
    /// The callers of these requests have gone. Those not yet at the ledger or in a job are refused
    /// at once, which frees their share of the queues. The ledger gets no further copy of the others.
    Abandon(BTreeSet<CallId>),
    /// Whether new connections wait for the cores from now on.
    HandshakesWaiting(bool),
    /// The time has reached [`Core::get_next_deadline`]. An early one is harmless.
    Timeout,
    /// Refuse new requests, finish the others, then close the session; see [`Core::is_closed`].
    Shutdown,
}

/// Work for the driver.
#[derive(Clone)]
pub enum Action {
    Send {
        slot: Slot,
        message: SignerMessage,
    },
    /// Compute the signature with [`crate::jobs::sign_messages`], answer the caller, and return
    /// the job's receipt.
    Sign(SignJob),
    Reply {
        call_id: CallId,
        reply: AdminReply,
    },
    Refuse {
        call_id: CallId,
        problem: Problem,
    },
    /// Call [`Job::run`] and return its output.
    Run {
        job: Job,
        priority: Priority,
    },
    /// Something that an operator should know.
    Warn(String),
}

/// How soon a job must run.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Priority {
    /// A request is waiting for it.
    Demand,
    /// A request will need it within a fraction of a second.
    Prefetch,
    /// A slice of a new tree.
    Build,
    /// The same on an idle signer, where it may take any core.
    IdleBuild,
}

/// Figures for metrics.
#[derive(Clone, Debug, Default)]
pub struct CoreMetrics {
    pub is_ready: bool,
    pub is_ledger_sealed: bool,
    pub is_ledger_congested: bool,
    pub home: Option<Slot>,
    pub ready_replica_count: usize,
    /// Requests admitted and not finished.
    pub queue_depth: usize,
    /// Bytes in the tree and subtree caches.
    pub cache_len: usize,
    pub submitted_batch_count: u64,
    pub resent_submission_count: u64,
    pub demanded_subtree_count: u64,
    pub prefetched_subtree_count: u64,
    pub built_leaf_count: u64,
    pub stages: Vec<StageMetrics>,
    pub steps: Vec<StepDurations>,
}

#[derive(Clone, Debug, Eq, PartialEq)]
enum Service {
    Serving,
    ShuttingDown,
    /// The ledger confirmed that this signer computed a wrong subtree.
    Faulty(String),
}

impl CoreConfig {
    /// Returns the defaults for a signer with `thread_count` threads.
    pub fn new(name: &str, replica_count: u8, thread_count: usize) -> Self {
        const MEBIBYTE: usize = 1 << 20;
        Self {
            name: name.into(),
            slots: SlotSet::from_count(replica_count),
            thread_count,
            max_pause: Duration::from_secs(10),
            max_clock_error: Duration::from_secs(10),
            min_lease_len: 0,
            batch_interval: Duration::from_millis(4),
            queue_capacity: 8192 * thread_count.clamp(2, 4) as u64,
            tree_cache_len: 128 * MEBIBYTE,
            subtree_cache_len: 16 * MEBIBYTE,
            checkpoint_cache_len: 32 * MEBIBYTE * thread_count.min(16),
        }
    }
}

impl Core {
    /// Starts a signer process. `session_seed` must be fresh randomness.
    pub fn new(config: CoreConfig, saved: SavedState, session_seed: SessionId, time: Time) -> Self {
        let session_id = SessionId(time.derive_unique_id(session_seed.0, &config.name));
        // Counters start at a random value, so replies to an earlier process match nothing.
        let first_counter = u64::from(session_id.0 as u32);
        Self {
            service: Service::Serving,
            previous_time: time,
            next_heartbeat_at: time.monotonic,
            last_home_at: time.monotonic,
            replicas: Replicas::new(config.slots, first_counter),
            continuity: Continuity::default(),
            discontinuity_count: 0,
            evidence: ObservedMarks { saved },
            session: Session::new(session_id),
            admission: Admission::new(config.queue_capacity),
            submissions: Submissions::new(&config, first_counter),
            public_keys: PublicKeyFetches::default(),
            signing: SigningQueue::new(config.thread_count),
            trees: Trees::new(&config),
            tree_jobs: TreeJobs::new(config.thread_count),
            step_durations: RequestSteps::default(),
            config,
        }
    }

    /// Applies `input` and appends the driver's work to `context.actions`.
    pub fn handle_input(&mut self, input: Input, context: &mut Context<'_>) {
        self.check_clocks(context);
        match input {
            Input::Sign { connection_id, calls } => {
                self.admit_sign_calls(connection_id, calls, context);
            }
            Input::Admin { connection_id, call_id, token_hash, request, identity } => {
                self.admit_admin_call(
                    connection_id,
                    call_id,
                    token_hash,
                    request,
                    identity,
                    context,
                );
            }
            Input::RefusedChange { connection_id, call_id, token_hash, stand_in, operation_id } => {
                let client = self.admission.identify_client(connection_id, &token_hash);
                if let Some(call) = self.admit_call(client, token_hash, call_id, context) {
                    self.queue_admin_call(call, stand_in, operation_id, false, context);
                }
            }
            Input::PublicKey { connection_id, call_id, token_hash, key_name } => {
                self.fetch_public_key(connection_id, call_id, token_hash, &key_name, context)
            }
            Input::Frame { slot, frame } => self.handle_frame(slot, frame, context),
            Input::LinkReset(slot) => self.handle_link_reset(slot, context),
            Input::ConfiguredSlots(slots) => self.replicas.set_configured_slots(slots),
            Input::JobFinished(output) => self.handle_job_output(output, context),
            Input::SignJobsFinished(receipts) => self.finish_sign_jobs(receipts, context),
            Input::SignJobDetached(permit) => self.signing.cancel_permit(permit),
            Input::Abandon(call_ids) => self.abandon_calls(&call_ids, context),
            Input::HandshakesWaiting(are_waiting) => {
                self.signing.are_handshakes_waiting = are_waiting
            }
            Input::Timeout => {}
            Input::Shutdown => self.leave_service(Service::ShuttingDown),
        }
        let now = context.time.monotonic;
        if now >= self.get_check_deadline() {
            self.check_timeouts(context);
        }
        if now >= self.next_heartbeat_at {
            self.send_heartbeats(context);
            self.tree_jobs.start_period(context);
            self.update_batch_interval(now);
            self.submissions.release_deferred_copies(now);
        }
        if self.replicas.get_home().is_some() {
            self.last_home_at = now;
        }
        if self.service == Service::ShuttingDown && self.admission.get_admitted_count() == 0 {
            self.session.begin_closing();
        }
        self.send_submissions(context);
        self.dispatch_bound_requests(context);
        self.trees.issue_prefetches(self.session.id, &self.replicas, context);
        self.tree_jobs.issue_slices(context);
    }

    /// Returns the replicas to which the driver must keep links, besides the configured additions.
    pub fn get_replicas(&self) -> &std::sync::Arc<ReplicaSet> {
        self.replicas.get_replica_set()
    }

    /// Returns the monotonic time at which the next [`Input::Timeout`] is due.
    pub fn get_next_deadline(&self) -> Duration {
        self.get_submission_deadline().unwrap_or(Duration::MAX).min(self.get_check_deadline())
    }

    /// Returns the evidence that the driver writes to disk about once a second and at shutdown.
    pub fn get_saved_state(&self) -> SavedState {
        self.evidence.saved
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session.id
    }

    /// Counts the signs that this process may have resumed from a memory snapshot. Its monotonic
    /// clock does not show the age of what it has cached at a lower count, and its original may have answered a
    /// request that arrived at a lower count.
    pub fn get_discontinuity_count(&self) -> u64 {
        self.discontinuity_count
    }

    /// Returns the start time for a new call. This signer's own clock may be wrong, and a call with
    /// a wrong time is refused by every signer.
    pub fn get_ledger_time_ms(&self) -> Result<u64, Problem> {
        self.check_accepting()?;
        let time_ms = self.replicas.find_ledger_time_ms();
        time_ms.ok_or_else(|| create_unavailable_problem("no ready replica has reported the time"))
    }

    /// Whether the ledger has confirmed the end of the session after [`Input::Shutdown`].
    pub fn is_closed(&self) -> bool {
        self.session.is_closed()
    }

    /// Returns the client of a token that the ledger accepted within the last minute.
    pub fn find_client(&self, token_hash: &TokenHash) -> Option<Client> {
        self.admission.find_client(token_hash)
    }

    /// Returns the role of such a token, if a replica has reported it.
    pub fn find_role(&self, token_hash: &TokenHash) -> Option<TokenRole> {
        self.admission.find_role(token_hash)
    }

    /// Returns why a sign request would not be submitted at once.
    pub fn check_ready(&self) -> Result<(), Problem> {
        self.check_accepting()?;
        if self.replicas.get_home().is_none() {
            return Err(create_unavailable_problem("no ledger replica is ready"));
        }
        if self.session.get_fencing_token().is_none() {
            return Err(create_unavailable_problem(
                "the signer's session with the ledger is not active",
            ));
        }
        Ok(())
    }

    /// Returns the refusal that every new request gets now.
    pub fn check_accepting(&self) -> Result<(), Problem> {
        match &self.service {
            Service::Serving => self.check_ledger(),
            Service::ShuttingDown => {
                Err(create_unavailable_problem("this signer is shutting down"))
            }
            Service::Faulty(reason) => Err(create_unavailable_problem(reason)),
        }
    }

    pub fn get_metrics(&self) -> CoreMetrics {
        let replicas = &self.replicas;
        let RequestSteps { submission_wait, ledger, signing_wait, signing } =
            self.step_durations.clone();
        CoreMetrics {
            is_ready: self.check_ready().is_ok(),
            is_ledger_sealed: replicas.get_seal_reason().is_some(),
            is_ledger_congested: self.submissions.is_ledger_congested(),
            home: replicas.get_home(),
            ready_replica_count: replicas.list_slots().filter(|&s| replicas.is_ready(s)).count(),
            queue_depth: self.admission.get_admitted_count(),
            cache_len: self.trees.get_cache_len(),
            submitted_batch_count: self.submissions.batch_count,
            resent_submission_count: self.submissions.resend_count,
            demanded_subtree_count: self.trees.demand_count,
            prefetched_subtree_count: self.trees.prefetch_count,
            built_leaf_count: self.tree_jobs.built_leaf_count,
            stages: [self.list_submission_metrics().as_slice(), &self.signing.list_metrics()]
                .concat(),
            steps: vec![
                ("submission_wait", submission_wait),
                ("ledger", ledger),
                ("signing_wait", signing_wait),
                ("signing", signing),
            ],
        }
    }

    fn check_ledger(&self) -> Result<(), Problem> {
        if let Some(reason) = self.replicas.get_seal_reason() {
            return Err(Problem::new(ErrorCode::LedgerSealed, reason));
        }
        let outage = self.previous_time.monotonic.saturating_sub(self.last_home_at);
        if self.replicas.get_home().is_none() && outage >= LEDGER_TIMEOUT {
            return Err(create_unavailable_problem(format!(
                "this signer has had no contact with a ledger majority for {} s",
                outage.as_secs()
            )));
        }
        Ok(())
    }

    /// Ends the session after a gap in either clock. A pause cannot be told from the resumption of
    /// a memory snapshot, whose original may since have returned signatures under this session, so
    /// this process must neither use that session nor close it.
    fn check_clocks(&mut self, context: &mut Context<'_>) {
        let time = context.time;
        let previous = std::mem::replace(&mut self.previous_time, time);
        self.continuity.record_step(previous.monotonic, time.monotonic);
        let gap = Duration::from_millis(time.wall_ms.abs_diff(previous.wall_ms))
            .max(time.monotonic.abs_diff(previous.monotonic));
        if gap <= self.config.max_pause {
            return;
        }
        context.actions.push(Action::Warn(format!(
            "the clocks show a gap of {} ms, above max_pause_ms {}; opening a new session",
            gap.as_millis(),
            self.config.max_pause.as_millis()
        )));
        self.session = Session::new(SessionId(context.generate_id(&self.session.id)));
        self.replicas.discard_replies();
        self.discontinuity_count += 1;
        // The original may also have answered these calls, so they get no further copy (I11).
        self.expire_submissions(Some(create_unavailable_problem(PAUSE_CAUSE)), context);
        for slot in self.replicas.list_slots() {
            self.replicas.set_readiness(slot, Readiness::NotReady);
        }
        self.last_home_at = time.monotonic;
        self.next_heartbeat_at = time.monotonic;
    }

    /// Ends the calls that another process may have answered, unless the ledger can tell that (I11).
    fn refuse_stale_calls(&mut self, discontinuity: Discontinuity, context: &mut Context<'_>) {
        if is_mutant!(ResumedSignerKeepsCalls) || is_mutant!(ForgetsOperations) {
            return;
        }
        self.discontinuity_count += 1;
        let cause = match discontinuity {
            Discontinuity::LinksLost => {
                "this signer had lost its links to the ledger, so the outcome is unknown"
            }
            Discontinuity::TimeLost => PAUSE_CAUSE,
        };
        for call in self.submissions.remove_stale_calls(discontinuity) {
            self.refuse(call, create_unavailable_problem(cause), context);
        }
    }

    fn abandon_calls(&mut self, call_ids: &BTreeSet<CallId>, context: &mut Context<'_>) {
        let is_abandoned = |pending: &PendingRequest| call_ids.contains(&pending.call.id);
        self.submissions.record_abandoned_calls(call_ids);
        let queued_count = self.submissions.count_queued() + self.signing.count_queued();
        let unbound = self.submissions.remove_requests(is_abandoned);
        let requests = unbound.into_iter().chain(self.signing.remove_requests(is_abandoned));
        self.submissions.has_abandoned_request |=
            self.submissions.count_queued() + self.signing.count_queued() < queued_count;
        for call in requests
            .map(|pending| pending.call)
            .chain(self.submissions.remove_admin_calls(call_ids))
        {
            self.refuse_abandoned_call(call, context);
        }
    }

    fn refuse_abandoned_call(&mut self, call: Call, context: &mut Context<'_>) {
        self.refuse(call, create_unavailable_problem("the caller has gone"), context);
    }

    fn leave_service(&mut self, service: Service) {
        if self.service != Service::ShuttingDown {
            self.service = service;
        }
        self.tree_jobs.abandon_jobs();
    }

    fn get_check_deadline(&self) -> Duration {
        self.replicas.get_suspicion_deadline().unwrap_or(Duration::MAX).min(self.next_heartbeat_at)
    }

    fn check_timeouts(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        self.replicas.check_silence(now);
        self.submissions.must_check_copies = true;
        self.admission.expire_tokens(now);
        self.expire_submissions(self.check_ledger().err(), context);
        self.expire_bound_requests(context);
        self.expire_public_key_fetches(context);
        self.trees.check_timeouts(&self.replicas, context);
    }

    fn set_readiness(&mut self, slot: Slot, readiness: Readiness) {
        self.replicas.set_readiness(slot, readiness);
        self.submissions.must_check_copies = true;
    }

    /// The replica gets no submission until a heartbeat's reply shows that the link is up.
    fn handle_link_reset(&mut self, slot: Slot, context: &mut Context<'_>) {
        if let Some(discontinuity) = self.continuity.record_link_reset(slot) {
            self.refuse_stale_calls(discontinuity, context);
        }
        self.submissions.handle_link_reset(slot);
        self.tree_jobs.results.handle_link_reset(slot);
        self.set_readiness(slot, Readiness::NotReady);
    }

    fn send_heartbeats(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
        let accepts_jobs =
            self.service == Service::Serving && self.replicas.has_current_revocations();
        let heartbeat = SignerHeartbeat {
            counter: self.replicas.record_heartbeat(now, self.evidence.saved.mark),
            evidence: self.get_evidence(context.time),
            jobs: self.tree_jobs.list_job_ids(),
            job_capacity: if accepts_jobs { self.tree_jobs.get_capacity() } else { 0 },
            key_creations: self.submissions.list_key_creations(),
            release: leafsign_protocol::RELEASE.into(),
            has_continuous_uptime: leafsign_protocol::Appended(self.session.has_opened()),
            details: leafsign_protocol::Appended(None),
            // The driver knows these.
            is_certificate_expired: Default::default(),
            utilization_percent: Default::default(),
        };
        for slot in self.replicas.list_slots() {
            let mut heartbeat = heartbeat.clone();
            // Its jobs would be dropped with its frames. A leader without a builder hands over.
            if self.replicas.is_ignored(slot) {
                (heartbeat.jobs, heartbeat.job_capacity) = (Vec::new(), 0);
            }
            heartbeat.details.0 = Some(Box::new(HeartbeatDetails {
                tagged_mark: self.evidence.saved.tagged_mark,
                // The driver knows it.
                address: None,
                is_idle: self.tree_jobs.is_idle(),
                echoed_challenge: self.replicas.find_challenge(slot),
            }));
            context.send(slot, SignerMessage::Heartbeat(heartbeat));
        }
    }

    fn get_evidence(&self, time: Time) -> SignerEvidence {
        let SavedState { mark, mark_time_ms, last_restore, .. } = self.evidence.saved;
        SignerEvidence {
            name: self.config.name.clone(),
            session_id: self.session.id,
            wall_time_ms: time.wall_ms,
            mark,
            last_restore,
            mark_time_ms,
        }
    }

    /// Ends an admitted call with `problem`.
    fn refuse(&mut self, call: Call, problem: Problem, context: &mut Context<'_>) {
        self.admission.release(&call);
        self.submissions.end_admin_call(call.id);
        self.submissions.held.forget_call(call.id);
        context.actions.push(Action::Refuse { call_id: call.id, problem });
    }
}

/// An admitted call, which holds one unit of its client's budget until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub id: CallId,
    client: Client,
    token_hash: TokenHash,
    /// Whether the caller left while the call was at the ledger.
    is_abandoned: bool,
}

impl Time {
    /// A machine that resumes from a memory snapshot repeats `random`, but not its clocks' readings.
    fn derive_unique_id(self, random: u128, subject: &impl Serialize) -> u128 {
        derive_id(&(random, self.wall_ms, self.monotonic, subject))
    }
}

impl Context<'_> {
    fn generate_id(&mut self, subject: &impl Serialize) -> u128 {
        self.time.derive_unique_id((self.generate_random)(), subject)
    }

    fn send(&mut self, slot: Slot, message: SignerMessage) {
        self.actions.push(Action::Send { slot, message });
    }

    fn run(&mut self, job: Job, priority: Priority) {
        self.actions.push(Action::Run { job, priority });
    }
}

pub(crate) fn create_discontinuity_problem() -> Problem {
    create_unavailable_problem(
        "this signer was paused or had lost its links, so the outcome is unknown",
    )
}

pub(crate) fn create_overload_problem() -> Problem {
    create_unavailable_problem("the ledger or this signer's cores are overloaded")
}

pub(crate) fn create_unavailable_problem(cause: impl AsRef<str>) -> Problem {
    let detail = format!("{}; retry the same request, on any signer", cause.as_ref());
    Problem::new(ErrorCode::Unavailable, detail)
}

/// For a request that the ledger has refused, and of which another copy may have a binding.
pub(crate) fn create_refused_copy_problem(refusal: &leafsign_protocol::Refusal) -> Problem {
    create_unavailable_problem(format!(
        "the outcome is unknown: the request was resent to the ledger, and one copy was refused \
         ({refusal})"
    ))
}
