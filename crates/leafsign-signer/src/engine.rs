//! Runs the core: supplies its clocks and randomness, and performs its actions.
//!
//! The core sits behind a mutex, and whichever thread has an input takes the step itself. So a
//! request need not cross threads.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use leafsign_process::SystemClock;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{SessionId, Slot, TokenHash};
use leafsign_transport::{Credentials, Link};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::SignerConfig;
use crate::core::{
    Action, CallId, Context, Core, Input, SavedState, Time, create_unavailable_problem,
};
use crate::http::{MessageContent, ReceivedMessage};
use crate::jobs::{Job, SignJob, SignJobError, SignReceipt, Signature, sign_messages, sign_stream};
use crate::pool::Pool;

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Period at which the core is told of callers that have gone.
const SWEEP_INTERVAL: Duration = Duration::from_millis(200);
/// The period under load, when a cancelled replay should be dropped before its subtree is computed.
const BUSY_SWEEP_INTERVAL: Duration = Duration::from_millis(20);
const BUSY_CALLER_COUNT: usize = 64;

pub(crate) struct Engine {
    state: Mutex<State>,
    pub links: Vec<Link>,
    pool: Pool<SignTask, Job>,
    /// Tells the timer task that `State::timer_deadline` has become earlier.
    timer_reset: Notify,
    runtime: tokio::runtime::Handle,
    this: Weak<Self>,
}

/// A signature or its refusal, still to come.
pub(crate) type PendingSignature = oneshot::Receiver<Result<Signature, Problem>>;

struct State {
    core: Core,
    callers: HashMap<CallId, Caller>,
    next_call_id: u64,
    timer_deadline: Duration,
}

enum Caller {
    Sign(SignCaller),
    Admin(oneshot::Sender<Result<AdminReply, Problem>>),
}

struct SignCaller {
    message: ReceivedMessage,
    reply: oneshot::Sender<Result<Signature, Problem>>,
}

struct SignTask {
    job: SignJob,
    caller: SignCaller,
}

impl Engine {
    /// Connects to the replicas, and starts the pool's threads and the timer.
    pub fn start(
        config: &SignerConfig,
        credentials: &Arc<Credentials>,
        saved: SavedState,
    ) -> io::Result<Arc<Self>> {
        let core_config = config.to_core_config();
        let thread_count = core_config.thread_count;
        let core = Core::new(core_config, saved, SessionId(generate_random()), read_clocks());
        let engine = Arc::new_cyclic(|this: &Weak<Self>| {
            let connect = |(slot, address): (Slot, &String)| {
                let (frame_engine, reset_engine) = (this.clone(), this.clone());
                Link::connect_with_resets(
                    address.clone(),
                    slot,
                    credentials.clone(),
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
            let timer_deadline = Duration::ZERO;
            Self {
                state: State { core, callers: HashMap::new(), next_call_id: 0, timer_deadline }
                    .into(),
                links: (0..).map(Slot).zip(&config.ledgers).map(connect).collect(),
                pool: Pool::new(thread_count),
                timer_reset: Notify::new(),
                runtime: tokio::runtime::Handle::current(),
                this: this.clone(),
            }
        });
        for _ in 0..thread_count {
            let engine = engine.clone();
            std::thread::Builder::new().name("trees".into()).spawn(move || {
                engine.pool.run_jobs(|job| engine.handle_input(Input::JobFinished(job.run())));
            })?;
        }
        tokio::spawn(engine.clone().run_timer());
        tokio::spawn(engine.clone().sweep_callers());
        Ok(engine)
    }

    /// Submits requests that arrived together, and returns their results in the same order.
    pub fn request_signatures(
        &self,
        connection_id: u64,
        requests: impl IntoIterator<Item = (SignRequest, ReceivedMessage)>,
    ) -> Vec<PendingSignature> {
        let mut receivers = Vec::new();
        self.take_step(|state| {
            let add_call = |(request, message)| {
                let (reply, receiver) = oneshot::channel();
                receivers.push(receiver);
                (state.add_caller(Caller::Sign(SignCaller { message, reply })), request)
            };
            Input::Sign { connection_id, calls: requests.into_iter().map(add_call).collect() }
        });
        receivers
    }

    pub async fn request_admin(
        &self,
        connection_id: u64,
        token_hash: TokenHash,
        request: AdminRequest,
    ) -> Result<AdminReply, Problem> {
        let (reply, receiver) = oneshot::channel();
        self.take_step(|state| {
            let call_id = state.add_caller(Caller::Admin(reply));
            Input::Admin { connection_id, call_id, token_hash, request }
        });
        receiver.await.expect("the core answers every call")
    }

    pub fn read_core<T>(&self, read: impl FnOnce(&Core) -> T) -> T {
        read(&self.state.lock().core)
    }

    /// Returns once the last request has finished and the ledger has closed the session.
    pub async fn close_session(&self) {
        self.handle_input(Input::Shutdown);
        while !self.read_core(Core::is_closed) {
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
    }

    pub fn stop_threads(&self) {
        self.pool.stop_threads();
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

    async fn sweep_callers(self: Arc<Self>) {
        loop {
            let is_busy = self.state.lock().callers.len() >= BUSY_CALLER_COUNT;
            tokio::time::sleep(if is_busy { BUSY_SWEEP_INTERVAL } else { SWEEP_INTERVAL }).await;
            self.take_step(|state| {
                let is_gone = |caller: &Caller| match caller {
                    Caller::Sign(caller) => caller.reply.is_closed(),
                    Caller::Admin(reply) => reply.is_closed(),
                };
                let gone_callers = state.callers.iter().filter(|(_, caller)| is_gone(caller));
                Input::Abandon(gone_callers.map(|(&call_id, _)| call_id).collect())
            });
        }
    }

    fn handle_frame(&self, slot: Slot, frame: &Bytes) {
        match leafsign_protocol::decode(frame) {
            Ok(frame) => self.handle_input(Input::Frame { slot, frame }),
            Err(error) => tracing::warn!(%slot, %error, "ignoring a frame"),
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
        let deadline = state.core.get_next_deadline();
        let is_deadline_earlier = deadline < state.timer_deadline;
        state.timer_deadline = state.timer_deadline.min(deadline);
        let callers = actions.iter().map(|action| state.remove_caller(action)).collect::<Vec<_>>();
        drop(state);

        if is_deadline_earlier {
            self.timer_reset.notify_one();
        }
        let mut sign_tasks = Vec::new();
        for (action, caller) in actions.into_iter().zip(callers) {
            sign_tasks.extend(self.perform_action(action, caller));
        }
        for _ in 0..self.pool.push_sign_tasks(sign_tasks) {
            self.runtime.spawn(self.this.upgrade().expect("self is alive").consume_sign_tasks());
        }
    }

    /// Returns the task of an [`Action::Sign`] that is to be batched with others.
    /// A reply to a caller that has gone is dropped.
    fn perform_action(&self, action: Action, caller: Option<Caller>) -> Option<SignTask> {
        match (action, caller) {
            (Action::Send { slot, message }, _) => {
                self.links[usize::from(slot.0)]
                    .send(leafsign_protocol::encode(&message), message.get_priority());
            }
            (Action::Run { job, priority }, _) => {
                let built_leaf_count = job.count_built_leaves();
                self.pool.push_job(job, priority, built_leaf_count);
            }
            (Action::Warn(text), _) => tracing::warn!("{text}"),
            (Action::Sign(job), Some(Caller::Sign(caller))) => {
                let task = SignTask { job, caller };
                if task.get_message().is_some() {
                    return Some(task);
                }
                let engine = self.this.upgrade().expect("self is alive");
                self.runtime.spawn_blocking(move || engine.sign_spooled_message(task));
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

    fn sign_spooled_message(&self, mut task: SignTask) {
        let receipt = match &mut task.caller.message.content {
            MessageContent::File(file) if !task.caller.reply.is_closed() => {
                let result = sign_stream(&task.job, file);
                task.finish(result)
            }
            _ => task.job.into_receipt(None),
        };
        self.handle_input(Input::SignJobsFinished(vec![receipt]));
    }

    async fn consume_sign_tasks(self: Arc<Self>) {
        while let Some(tasks) = self.pool.take_batch() {
            self.run_sign_tasks(tasks);
            if self.pool.has_sign_tasks() {
                // The replies are written, and the sockets are read, before the next batch.
                tokio::task::yield_now().await;
            }
        }
    }

    fn run_sign_tasks(&self, mut tasks: Vec<SignTask>) {
        let abandoned = tasks.extract_if(.., |task| task.caller.reply.is_closed());
        let mut receipts = abandoned.map(|task| task.job.into_receipt(None)).collect::<Vec<_>>();
        let jobs = tasks.iter().map(|task| {
            (&task.job, task.get_message().expect("the queue gets only messages in memory"))
        });
        let results = sign_messages(&jobs.collect::<Vec<_>>());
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
        match &self.caller.message.content {
            MessageContent::Memory(bytes) => Some(bytes),
            MessageContent::File(_) => None,
        }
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
