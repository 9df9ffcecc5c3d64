//! Runs the replica's steps, one at a time, and carries out their actions.
//!
//! Waking a thread costs more than most steps. So while the replica is mostly idle, the thread that has
//! an input runs its step. The replica's own thread runs the timers, and every step under load.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use crossbeam_channel::{Receiver, Select};
use tokio::sync::oneshot;

use super::Host;
use super::inputs::{InputSender, StepRunner};
use super::stores::StoreClients;
use super::workers::Workers;
use crate::ReplicaError;
use crate::replica::{Action, Input, Now, Replica};
use crate::timing::BATCH_INTERVAL;
use crate::work::Metrics;

/// The longest time between two polls while inputs wait. A request needs a poll at each of its
/// steps, and the timers need one too.
const POLL_INTERVAL: Duration = BATCH_INTERVAL.checked_div(4).unwrap();
/// The replica is mostly idle while its steps take less than this fraction of the time.
const IDLE_SHARE_DIVISOR: u32 = 4;
/// The steps may be this far ahead of that share.
const IDLE_TOLERANCE: Duration = Duration::from_millis(4);
/// The replica is mostly idle again at most this long after its last step.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(20);

pub type MetricsRequests = Arc<parking_lot::Mutex<Vec<oneshot::Sender<Metrics>>>>;

pub struct EventLoop {
    pub replica: Replica,
    pub host: Arc<dyn Host>,
    pub inputs: Receiver<Input>,
    pub workers: Workers,
    pub stores: StoreClients,
    pub metrics_requests: MetricsRequests,
}

/// A panic in a step poisons the mutex, which ends the replica's thread too.
struct SharedLoop(Mutex<LoopState>);

struct LoopState {
    event_loop: EventLoop,
    actions: Vec<Action>,
    exit: Option<Result<(), ReplicaError>>,
    /// When the replica's thread wakes at the latest.
    wake_at: Duration,
    load: StepLoad,
}

/// The time at which the past steps are within their share of an idle replica's time.
#[derive(Default)]
struct StepLoad(Duration);

impl EventLoop {
    /// Returns at the replica's exit. `sender` must be that of `self.inputs`.
    pub fn run(self, sender: &InputSender) -> Result<(), ReplicaError> {
        let (inputs, host) = (self.inputs.clone(), self.host.clone());
        let (actions, exit, wake_at, load) = Default::default();
        let state = LoopState { event_loop: self, actions, exit, wake_at, load };
        let shared = Arc::new(SharedLoop(Mutex::new(state)));
        sender.attach_runner(Arc::downgrade(&shared) as _);
        let mut select = Select::new();
        select.recv(&inputs);
        loop {
            let mut state = shared.0.lock().expect("no step has panicked");
            // An input leaves the channel only under the lock, so that no later one overtakes it.
            state.run_steps(inputs.try_iter());
            if let Some(result) = state.exit.clone() {
                return result;
            }
            let wake_at = state.event_loop.replica.get_deadline();
            state.wake_at = wake_at;
            drop(state);
            _ = select.ready_timeout(wake_at.saturating_sub(host.get_monotonic_time()));
        }
    }

    fn run_action(&mut self, action: Action) -> Option<Result<(), ReplicaError>> {
        match action {
            Action::Send { to, priority, frame } => self.host.send_frame(to, priority, frame),
            Action::Run(task) => self.workers.run_task(task),
            Action::Store(request) => self.stores.send_request(request),
            Action::Metrics(mut metrics) => {
                metrics.stages = self.replica.list_stage_metrics();
                metrics.steps = self.replica.list_step_durations();
                for sender in self.metrics_requests.lock().drain(..) {
                    _ = sender.send((*metrics).clone());
                }
            }
            Action::Exit(result) => return Some(result),
        }
        None
    }
}

impl StepRunner for SharedLoop {
    fn try_step(&self, input: Input) -> Option<Input> {
        let Ok(mut state) = self.0.try_lock() else { return Some(input) };
        let EventLoop { host, inputs, .. } = &state.event_loop;
        if !inputs.is_empty() || !state.load.is_mostly_idle(host.get_monotonic_time()) {
            return Some(input);
        }
        state.run_steps(std::iter::once(input));
        let is_wake_due =
            state.exit.is_some() || state.event_loop.replica.get_deadline() < state.wake_at;
        is_wake_due.then_some(Input::Poll)
    }
}

impl LoopState {
    /// Handles `inputs` for up to [`POLL_INTERVAL`], and then polls.
    fn run_steps(&mut self, mut inputs: impl Iterator<Item = Input>) {
        let Self { event_loop, actions, exit: exit @ None, load, .. } = self else { return };
        // Before the clocks, so that no input is later than its step's time.
        let mut next_input = inputs.next();
        let mut now = read_now(&*event_loop.host);
        let started_at = now.monotonic;
        loop {
            let is_poll = next_input.is_none();
            event_loop.replica.handle_input(now, next_input.unwrap_or(Input::Poll), actions);
            *exit = actions.drain(..).find_map(|action| event_loop.run_action(action));
            if is_poll || exit.is_some() {
                break;
            }
            next_input =
                (now.monotonic < started_at + POLL_INTERVAL).then(|| inputs.next()).flatten();
            // Read for each input, so that a pause never lies between a clock check and its step.
            (now.wall_time_ms, now.monotonic) =
                (event_loop.host.get_wall_time_ms(), event_loop.host.get_monotonic_time());
        }
        let EventLoop { host, replica, .. } = event_loop;
        host.refuse_certificates(replica.get_logged_revocations());
        host.connect_replicas(replica.get_replicas());
        load.record_steps(started_at, host.get_monotonic_time());
    }
}

impl StepLoad {
    fn record_steps(&mut self, start: Duration, end: Duration) {
        let busy_until = self.0.max(start) + end.saturating_sub(start) * IDLE_SHARE_DIVISOR;
        self.0 = busy_until.min(end + MAX_BUSY_DURATION);
    }

    fn is_mostly_idle(&self, now: Duration) -> bool {
        self.0 <= now + IDLE_TOLERANCE
    }
}

pub fn read_now(host: &dyn Host) -> Now {
    let mut entropy = [0; 8];
    host.fill_random(&mut entropy);
    Now {
        wall_time_ms: host.get_wall_time_ms(),
        monotonic: host.get_monotonic_time(),
        entropy: u64::from_le_bytes(entropy),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the load after 100 ms, of each of which steps took `step_us`.
    fn record_load(step_us: u64) -> StepLoad {
        let mut load = StepLoad::default();
        for start in (0..100).map(Duration::from_millis) {
            load.record_steps(start, start + Duration::from_micros(step_us));
        }
        load
    }

    #[test]
    fn counts_as_idle_below_a_quarter_of_the_time_and_soon_after_any_load() {
        let now = Duration::from_millis(100);
        assert!(record_load(240).is_mostly_idle(now));
        assert!(!record_load(300).is_mostly_idle(now));
        assert!(record_load(1000).is_mostly_idle(now + MAX_BUSY_DURATION));
    }
}
