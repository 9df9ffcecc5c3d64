//! Runs the core: supplies its clocks and randomness, and performs its actions.
//!
//! The core sits behind a mutex, and whichever thread has an input takes the step itself. So a
//! request need not cross threads.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use foldhash::HashMap;
use leafsign_flow::DurationHistogram;
use leafsign_process::SystemClock;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::operator::RevokedCertificates;
use leafsign_protocol::signer::{ReplicaFrame, ReplicaMessage, SignRequest, SignerMessage};
use leafsign_protocol::{SessionId, Slot, TokenHash};
use leafsign_transport::{Credentials, Link, ReplicaLinks};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::SignerConfig;
use crate::budget::Allocation;
use crate::core::{
    Action, CallId, Client, Context, Core, Input, Priority, SavedState, Time,
    create_discontinuity_problem, create_unavailable_problem,
};
use crate::jobs::{SignJob, SignJobError, SignReceipt, Signature, StreamHasher, sign_messages};
use crate::page_thread::PageThread;
use crate::poll_queue::PollQueue;
use crate::pool::{Pool, count_runtime_threads, estimate_pass_cost};
use crate::spool::{Chunk, SpoolFile};
use crate::utilization::Utilization;

/// Chunks of a spooled message that wait for one hasher, and that it hashes in one turn.
const MAX_HASHED_CHUNK_COUNT: usize = 2;
/// Least time between two searches for callers that have gone, each after a step. It is short so
/// that a cancelled replay is dropped before its subtree is computed.
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);

/// A longer reply to an admin call is decoded on the page thread.
const MAX_INLINE_REPLY_BYTES: usize = 4 << 10;

pub(crate) struct Engine {
    state: Mutex<State>,
    credentials: Arc<Credentials>,
    /// Of the HTTPS API.
    listen_address: SocketAddr,
    pub links: ReplicaLinks,
    pub pool: Pool<SignTask>,
    pub polls: PollQueue,
    pub page_thread: PageThread,
    utilization: Utilization,
    /// Of the batch in which each signature was computed and verified.
    pub hashing_durations: Mutex<DurationHistogram>,
    /// A copy of [`Core::is_overloaded`], which needs no lock.
    is_overloaded: AtomicBool,
    /// Tells the timer task that `State::timer_deadline` has become earlier.
    timer_reset: Notify,
    runtime: tokio::runtime::Handle,
    this: Weak<Self>,
}

/// A signature or its refusal, still to come.
pub(crate) type PendingSignature = oneshot::Receiver<Result<Signature, Problem>>;

/// The bytes to sign, which hold their share of a budget until they are dropped.
pub(crate) enum Message {
    /// Without an allocation if its batch has one.
    Memory {
        bytes: Vec<u8>,
        _allocation: Option<Allocation>,
    },
    File(Box<SpoolFile>),
    /// Of a request that may be repeated.
    Shared(Arc<Message>),
}

impl Message {
    fn find_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Memory { bytes, .. } => Some(bytes),
            Self::File(_) => None,
            Self::Shared(message) => message.find_bytes(),
        }
    }

    fn find_file(&self) -> Option<&SpoolFile> {
        match self {
            Self::Memory { .. } => None,
            Self::File(file) => Some(file),
            Self::Shared(message) => message.find_file(),
        }
    }
}

struct State {
    core: Core,
    callers: HashMap<CallId, Caller>,
    next_call_id: u64,
    timer_deadline: Duration,
    next_sweep_at: Duration,
}

enum Caller {
    Sign(SignCaller),
    Admin(oneshot::Sender<Result<AdminReply, Problem>>),
}

struct SignCaller {
    message: Message,
    reply: oneshot::Sender<Result<Signature, Problem>>,
}

pub(crate) struct SignTask {
    job: SignJob,
    caller: SignCaller,
}

impl Engine {
    /// Connects to the replicas, and starts the pool's threads and the timer.
    pub fn start(
        config: &SignerConfig,
        listen_address: SocketAddr,
        credentials: &Arc<Credentials>,
        saved: SavedState,
    ) -> io::Result<Arc<Self>> {
        let core_config = config.to_core_config();
        let thread_count = core_config.thread_count;
        let core = Core::new(core_config, saved, SessionId(generate_random()), read_clocks());
        let page_thread = PageThread::start()?;
        let engine = Arc::new_cyclic(|this: &Weak<Self>| {
            let (link_engine, link_credentials) = (this.clone(), credentials.clone());
            let connect = move |slot: Slot, address: String| {
                let (frame_engine, reset_engine) = (link_engine.clone(), link_engine.clone());
                Link::connect_with_resets(
                    address,
                    slot,
                    link_credentials.clone(),
                    move |frame| {
                        _ = frame_engine
                            .upgrade()
                            .inspect(|engine| engine.handle_frame(slot, &frame))
                    },
                    move || {
                        _ = reset_engine
                            .upgrade()
                            .inspect(|engine| engine.handle_input(Input::LinkReset(slot)))
                    },
                )
            };
            Self {
                credentials: credentials.clone(),
                listen_address,
                state: State {
                    core,
                    callers: HashMap::default(),
                    next_call_id: 0,
                    timer_deadline: Duration::ZERO,
                    next_sweep_at: Duration::ZERO,
                }
                .into(),
                links: ReplicaLinks::new(&config.ledgers, None, connect),
                pool: Pool::new(thread_count),
                polls: PollQueue::new(count_runtime_threads(thread_count)),
                page_thread,
                utilization: Utilization::new(thread_count),
                hashing_durations: Mutex::default(),
                is_overloaded: AtomicBool::new(false),
                timer_reset: Notify::new(),
                runtime: tokio::runtime::Handle::current(),
                this: this.clone(),
            }
        });
        for _ in 0..thread_count {
            let engine = engine.clone();
            std::thread::Builder::new().name("hashing".into()).spawn(move || {
                engine.pool.run_thread(|tasks| engine.run_sign_tasks(tasks));
            })?;
        }
        tokio::spawn(engine.clone().run_timer());
        Ok(engine)
    }

    /// Submits requests that arrived together, and returns their results in the same order.
    /// They are refused unless `discontinuity_count`, from their arrival, is still the core's (I11).
    pub fn request_signatures(
        &self,
        connection_id: u64,
        discontinuity_count: u64,
        requests: impl IntoIterator<Item = (SignRequest, Message)>,
    ) -> Vec<PendingSignature> {
        let mut receivers = Vec::new();
        self.take_step(|state| {
            let is_stale = state.core.get_discontinuity_count() != discontinuity_count;
            let add_call = |(request, message)| {
                let (reply, receiver) = oneshot::channel();
                receivers.push(receiver);
                if is_stale {
                    _ = reply.send(Err(create_discontinuity_problem()));
                    return None;
                }
                Some((state.add_caller(Caller::Sign(SignCaller { message, reply })), request))
            };
            Input::Sign {
                connection_id,
                calls: requests.into_iter().filter_map(add_call).collect(),
            }
        });
        receivers
    }

    /// Only a read may have arrived at another `discontinuity_count` than the core's (I11).
    pub async fn request_admin(
        &self,
        connection_id: u64,
        discontinuity_count: u64,
        token_hash: TokenHash,
        request: AdminRequest,
        identity: Option<CallIdentity>,
    ) -> Result<AdminReply, Problem> {
        let (reply, receiver) = oneshot::channel();
        self.take_step(|state| {
            let has_effect = request.is_change() || matches!(request, AdminRequest::CreateKey(_));
            if has_effect && state.core.get_discontinuity_count() != discontinuity_count {
                _ = reply.send(Err(create_discontinuity_problem()));
                return Input::Timeout;
            }
            let call_id = state.add_caller(Caller::Admin(reply));
            Input::Admin { connection_id, call_id, token_hash, request, identity }
        });
        receiver.await.expect("the core answers every call")
    }

    /// See [`Input::RefusedChange`].
    pub async fn submit_stand_in(
        &self,
        connection_id: u64,
        token_hash: TokenHash,
        stand_in: AdminRequest,
        operation_id: u128,
    ) -> Result<AdminReply, Problem> {
        let (reply, receiver) = oneshot::channel();
        self.take_step(|state| {
            let call_id = state.add_caller(Caller::Admin(reply));
            Input::RefusedChange { connection_id, call_id, token_hash, stand_in, operation_id }
        });
        receiver.await.expect("the core answers every call")
    }

    /// See [`Input::PublicKey`].
    pub async fn fetch_sealed_public_key(
        &self,
        connection_id: u64,
        token_hash: TokenHash,
        key_name: String,
    ) -> Result<AdminReply, Problem> {
        let (reply, receiver) = oneshot::channel();
        self.take_step(|state| {
            let call_id = state.add_caller(Caller::Admin(reply));
            Input::PublicKey { connection_id, call_id, token_hash, key_name }
        });
        receiver.await.expect("the core answers every call")
    }

    /// Returns whether a sign request would be queued. `hash_token` runs only during overload.
    pub fn admit_sign_request(
        &self,
        connection_id: u64,
        hash_token: impl FnOnce() -> Option<TokenHash>,
    ) -> bool {
        let Some(token_hash) = self.is_overloaded().then(hash_token).flatten() else {
            return true;
        };
        self.state.lock().core.admit_sign_request(
            SystemClock.get_monotonic_time(),
            connection_id,
            &token_hash,
        )
    }

    /// See [`Core::is_overloaded`].
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Relaxed)
    }

    /// See [`Core::record_socket_backlog`].
    pub fn record_socket_backlog(&self, duration: Duration) {
        self.state.lock().core.record_socket_backlog(SystemClock.get_monotonic_time(), duration);
    }

    /// See [`Core::admit_batch`].
    pub fn admit_batch(
        &self,
        connection_id: u64,
        token_hash: &TokenHash,
        request_count: usize,
    ) -> bool {
        let core = &mut self.state.lock().core;
        core.admit_batch(SystemClock.get_monotonic_time(), connection_id, token_hash, request_count)
    }

    pub fn set_handshakes_waiting(&self, are_waiting: bool) {
        self.pool.set_handshakes_waiting(are_waiting);
        self.handle_input(Input::HandshakesWaiting(are_waiting));
    }

    pub fn read_core<T>(&self, read: impl FnOnce(&Core) -> T) -> T {
        read(&self.state.lock().core)
    }

    /// Returns why a new client would get no signature at once.
    pub fn check_ready(&self) -> Result<(), Problem> {
        match self.is_certificate_expired() {
            true => Err(crate::core::create_unavailable_problem(
                "this signer's TLS certificate has expired; renew it with `leafsign cluster init --renew`",
            )),
            false => self.read_core(Core::check_ready),
        }
    }

    /// Established links outlive the certificate, so the core cannot notice that.
    fn is_certificate_expired(&self) -> bool {
        self.credentials.get_expiry()
            < UNIX_EPOCH + Duration::from_millis(SystemClock.get_wall_time_ms())
    }

    /// Returns once the last request has finished and the ledger has closed the session.
    pub async fn close_session(&self) {
        self.handle_input(Input::Shutdown);
        while !self.read_core(Core::is_closed) {
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = {
                let state = &mut *self.state.lock();
                state.timer_deadline = state.core.get_next_deadline();
                state.timer_deadline
            };
            let delay = deadline.saturating_sub(SystemClock.get_monotonic_time());
            if tokio::time::timeout(delay, self.timer_reset.notified()).await.is_err() {
                self.handle_input(Input::Timeout);
            }
        }
    }

    /// Follows a change of the configuration's `ledgers`.
    pub fn set_ledger_addresses(&self, addresses: &[String]) {
        self.links.set_configured_addresses(addresses);
        self.handle_input(Input::ConfiguredSlots(leafsign_protocol::SlotSet::from_addresses(
            addresses,
        )));
    }

    fn handle_frame(&self, slot: Slot, frame: &Bytes) {
        if frame.len() <= MAX_INLINE_REPLY_BYTES || !ReplicaFrame::is_admin_reply(frame) {
            return self.decode_frame(slot, frame);
        }
        let (engine, frame) = (self.clone_handle(), frame.clone());
        self.page_thread.push_closure(move || engine.decode_frame(slot, &frame));
    }

    fn decode_frame(&self, slot: Slot, frame: &Bytes) {
        match leafsign_protocol::decode::<ReplicaFrame>(frame) {
            Ok(frame) => {
                let ReplicaMessage::Heartbeat(reply) = &frame.message else {
                    return self.handle_input(Input::Frame { slot, frame });
                };
                self.enforce_revocations(&reply.revocations.0);
                self.handle_input(Input::Frame { slot, frame });
                self.links.set_replicas(&self.read_core(|core| core.get_replicas().clone()));
            }
            Err(error) => tracing::warn!(%slot, %error, "ignoring a frame"),
        }
    }

    /// Runs before the core counts the reply with `revocations`, which may complete the majority
    /// after which it uses every connected replica.
    fn enforce_revocations(&self, revocations: &[RevokedCertificates]) {
        if revocations.is_empty() {
            return;
        }
        revocations.iter().for_each(|revoked| self.credentials.add_revocations(revoked));
        for link in self.links.list_links().iter().filter(|link| link.close_if_revoked()) {
            self.handle_input(Input::LinkReset(link.get_slot()));
        }
    }

    fn handle_input(&self, input: Input) {
        self.take_step(|_| input);
    }

    fn take_step(&self, create_input: impl FnOnce(&mut State) -> Input) {
        let mut actions = Vec::new();
        let mut state = self.state.lock();
        let input = create_input(&mut state);
        // The clocks are read under the lock, so that the core sees them in order.
        let generate_random = &mut generate_random;
        let context = &mut Context { time: read_clocks(), generate_random, actions: &mut actions };
        state.core.handle_input(input, context);
        state.sweep_callers(context);
        self.is_overloaded.store(state.core.is_overloaded(), Relaxed);
        let deadline = state.core.get_next_deadline();
        let is_deadline_earlier = deadline < state.timer_deadline;
        state.timer_deadline = state.timer_deadline.min(deadline);
        let callers = actions.iter().map(|action| state.remove_caller(action)).collect::<Vec<_>>();
        drop(state);

        if is_deadline_earlier {
            self.timer_reset.notify_one();
        }
        let actions = actions.into_iter().zip(callers);
        let sign_tasks: Vec<_> =
            actions.filter_map(|(action, caller)| self.perform_action(action, caller)).collect();
        if sign_tasks.is_empty() {
            return;
        }
        let sign_tasks =
            sign_tasks.into_iter().map(|task| (task.get_client(), task.estimate_cost(), task));
        for _ in 0..self.pool.push_signatures(sign_tasks) {
            self.runtime.spawn(self.clone_handle().consume_sign_tasks());
        }
    }

    /// Returns the API's address, with the IP address of `link` if the API listens on all of them.
    fn find_address(&self, link: &Link) -> Option<SocketAddr> {
        match self.listen_address.ip().is_unspecified() {
            true => Some(SocketAddr::new(link.get_local_ip()?, self.listen_address.port())),
            false => Some(self.listen_address),
        }
    }

    fn clone_handle(&self) -> Arc<Self> {
        self.this.upgrade().expect("self is alive")
    }

    /// Returns the task of an [`Action::Sign`] that is to be batched with others.
    /// A reply to a caller that has gone is dropped.
    fn perform_action(&self, action: Action, caller: Option<Caller>) -> Option<SignTask> {
        match (action, caller) {
            (Action::Send { slot, mut message }, _) => {
                let link = self.links.find_link(slot)?;
                if let SignerMessage::Heartbeat(heartbeat) = &mut message {
                    heartbeat.details.0.get_or_insert_default().address = self.find_address(&link);
                    heartbeat.is_certificate_expired.0 = self.is_certificate_expired();
                    heartbeat.utilization_percent.0 = self.utilization.measure_percent();
                }
                link.send(leafsign_protocol::encode(&message), message.get_priority());
            }
            (Action::Run { job, priority }, _) => {
                let (engine, cost) = (self.clone_handle(), job.estimate_cost());
                let closure = Box::new(move || {
                    let output = match priority {
                        Priority::Demand | Priority::Prefetch => job.run(),
                        Priority::Build | Priority::IdleBuild => {
                            engine.utilization.run_uncounted(|| job.run())
                        }
                    };
                    engine.handle_input(Input::JobFinished(output))
                });
                self.pool.push_job(priority, cost, closure);
            }
            (Action::Warn(text), _) => tracing::warn!("{text}"),
            (Action::Sign(job), Some(Caller::Sign(caller))) => {
                let task = SignTask { job, caller };
                if task.get_message().is_some() {
                    return Some(task);
                }
                self.runtime.spawn(self.clone_handle().sign_spooled_message(task));
            }
            (Action::Reply { reply, .. }, Some(Caller::Admin(sender))) => {
                drop(sender.send(Ok(reply)))
            }
            (Action::Refuse { problem, .. }, Some(Caller::Admin(sender))) => {
                drop(sender.send(Err(problem)));
            }
            (Action::Refuse { problem, .. }, Some(Caller::Sign(caller))) => {
                drop(caller.reply.send(Err(problem)));
            }
            _ => unreachable!("the core answers each call once, with an action of its kind"),
        }
        None
    }

    async fn sign_spooled_message(self: Arc<Self>, mut task: SignTask) {
        if let Some(permit) = task.job.take_permit() {
            self.handle_input(Input::SignJobDetached(permit));
        }
        let (client, SignCaller { message, reply }) = (task.get_client(), &mut task.caller);
        let file = message.find_file().expect("the message is spooled");
        let receipt = tokio::select! {
            result = self.sign_file(client, &task.job, file) => task.finish(result),
            () = reply.closed() => task.job.abandon(),
        };
        self.handle_input(Input::SignJobsFinished(vec![receipt]));
    }

    /// The file is read once, and each hasher consumes its own queue of the chunks.
    async fn sign_file(
        &self,
        client: Client,
        job: &SignJob,
        file: &SpoolFile,
    ) -> Result<Signature, SignJobError> {
        let mut senders = Vec::new();
        let [first, second, third] = job.create_hashers().map(|hasher| {
            let (sender, receiver) = mpsc::channel(MAX_HASHED_CHUNK_COUNT);
            senders.push(sender);
            self.hash_chunks(client, hasher, receiver)
        });
        let read_chunks = async move {
            let mut offset = 0;
            loop {
                let chunk = Arc::new(file.read_chunk(offset).await?);
                if chunk.bytes.is_empty() {
                    return Ok::<_, io::Error>(());
                }
                offset += chunk.bytes.len() as u64;
                for sender in &senders {
                    let result = sender.send(chunk.clone()).await;
                    assert!(result.is_ok(), "a hasher runs until its sender is dropped");
                }
            }
        };
        let (result, first, second, third) = tokio::join!(read_chunks, first, second, third);
        result.map_err(|error| SignJobError::Read(error.kind()))?;
        let (job, hashers) = (job.clone(), [first, second, third]);
        self.pool.run_closure(client, job.estimate_cost(), move || job.sign_stream(hashers)).await
    }

    /// The chunks that have queued up take one turn in the pool.
    async fn hash_chunks(
        &self,
        client: Client,
        mut hasher: StreamHasher,
        mut receiver: mpsc::Receiver<Arc<Chunk>>,
    ) -> StreamHasher {
        let mut queued = Vec::new();
        while receiver.recv_many(&mut queued, MAX_HASHED_CHUNK_COUNT).await > 0 {
            let chunks = std::mem::take(&mut queued);
            let cost = estimate_pass_cost(chunks.iter().map(|chunk| chunk.bytes.len()).sum());
            let update_hasher = move || {
                chunks.into_iter().for_each(|chunk| hasher.update(&chunk.bytes));
                hasher
            };
            hasher = self.pool.run_closure(client, cost, update_hasher).await;
        }
        hasher
    }

    async fn consume_sign_tasks(self: Arc<Self>) {
        while let Some((tasks, has_more)) = self.pool.take_batch() {
            self.run_sign_tasks(tasks);
            if has_more {
                // The replies are written, and the sockets are read, before the next batch.
                self.polls.yield_to_connections().await;
            }
        }
    }

    fn run_sign_tasks(&self, mut tasks: Vec<SignTask>) {
        let abandoned = tasks.extract_if(.., |task| task.caller.reply.is_closed());
        let mut receipts = abandoned.map(|task| task.job.abandon()).collect::<Vec<_>>();
        let jobs = tasks.iter().map(|task| {
            (&task.job, task.get_message().expect("the queue gets only messages in memory"))
        });
        let started_at = Instant::now();
        let results = sign_messages(&jobs.collect::<Vec<_>>());
        let (duration, mut durations) = (started_at.elapsed(), self.hashing_durations.lock());
        results.iter().for_each(|_| durations.record_duration(duration));
        drop(durations);
        receipts.extend(tasks.into_iter().zip(results).map(|(task, result)| task.finish(result)));
        self.handle_input(Input::SignJobsFinished(receipts));
    }
}

impl State {
    fn add_caller(&mut self, caller: Caller) -> CallId {
        self.next_call_id += 1;
        self.callers.insert(CallId(self.next_call_id), caller);
        CallId(self.next_call_id)
    }

    fn sweep_callers(&mut self, context: &mut Context<'_>) {
        if context.time.monotonic < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = context.time.monotonic + SWEEP_INTERVAL;
        let is_gone = |caller: &Caller| match caller {
            Caller::Sign(caller) => caller.reply.is_closed(),
            Caller::Admin(reply) => reply.is_closed(),
        };
        let gone_callers = self.callers.iter().filter(|(_, caller)| is_gone(caller));
        let call_ids: BTreeSet<_> = gone_callers.map(|(&call_id, _)| call_id).collect();
        if !call_ids.is_empty() {
            self.core.handle_input(Input::Abandon(call_ids), context);
        }
    }

    fn remove_caller(&mut self, action: &Action) -> Option<Caller> {
        match action {
            Action::Sign(job) => self.callers.remove(&job.get_call_id()),
            Action::Reply { call_id, .. } | Action::Refuse { call_id, .. } => {
                self.callers.remove(call_id)
            }
            Action::Send { .. } | Action::Run { .. } | Action::Warn(_) => None,
        }
    }
}

impl SignTask {
    fn get_message(&self) -> Option<&[u8]> {
        self.caller.message.find_bytes()
    }

    fn get_client(&self) -> Client {
        self.job.client
    }

    /// The message is hashed for the binding, for the signature, and to verify it.
    fn estimate_cost(&self) -> usize {
        self.job.estimate_cost() + 3 * estimate_pass_cost(self.get_message().map_or(0, <[u8]>::len))
    }

    fn finish(self, result: Result<Signature, SignJobError>) -> SignReceipt {
        let error = result.as_ref().err().cloned();
        let reply =
            result.map_err(|error| create_unavailable_problem(format!("signing failed: {error}")));
        drop(self.caller.reply.send(reply));
        self.job.into_receipt(error)
    }
}

pub(crate) fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    leafsign_process::fill_random(&mut bytes);
    bytes
}

fn generate_random() -> u128 {
    u128::from_le_bytes(generate_random_bytes())
}

fn read_clocks() -> Time {
    Time { wall_ms: SystemClock.get_wall_time_ms(), monotonic: SystemClock.get_monotonic_time() }
}
