//! The queue of all hashing, and its division among the threads.
//!
//! Half of the cores run the runtime's threads, which serve sockets and compute short batches of
//! signatures in between, so a request needs no other thread. The other half run the pool's threads,
//! which build trees and take what the runtime leaves. An idle signer builds on all of them.
//! See journal/signer-pool.md.
//!
//! All work is in one fair queue, which counts its cost. The core withholds the slices that should
//! yield to a backlog of signatures.

use std::time::Duration;

use leafsign_flow::FairQueue;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::core::{Client, Priority};

/// Costs are SHA-256 compressions in the chain kernel, about 50 per microsecond.
/// A byte that is hashed or parsed alone, not in a lane of that kernel, costs about this much.
const BYTES_PER_COMPRESSION: usize = 32;
/// 8 W8 signatures. A thread of the runtime serves no socket during a batch.
const BATCH_COST: usize = 8 * 34 * 256;
/// While handshakes wait, the runtime leaves this much to the pool's threads. It is less than the
/// core's smallest window.
const RESERVED_COST: usize = 3 * BATCH_COST;

/// `T` is a signature to compute.
pub(crate) struct Pool<T> {
    core_count: usize,
    state: Mutex<State<T>>,
    wakeup: Condvar,
}

pub(crate) type Closure = Box<dyn FnOnce() + Send>;

struct State<T> {
    queue: FairQueue<Flow, Item<T>>,
    /// The cost of the signatures in `queue`.
    signature_cost: usize,
    /// The closures in `queue`.
    closure_count: usize,
    /// Tasks of the runtime that take batches of signatures.
    consumer_count: usize,
    /// Threads of the pool that run something which is not [`Flow::is_urgent`]. If urgent work counted,
    /// a steady supply of it would keep every other flow from starting.
    busy_count: usize,
    are_handshakes_waiting: bool,
    is_stopped: bool,
}

/// Only the pool's threads run closures and jobs, which can take long.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Flow {
    Signatures(Client),
    /// A long one costs more than a batch.
    Closures {
        client: Client,
        is_long: bool,
    },
    Jobs(Priority),
}

impl Flow {
    /// Whether its items may displace a thread of the runtime, rather than wait for long work.
    fn is_urgent(self) -> bool {
        matches!(
            self,
            Self::Closures { is_long: false, .. }
                | Self::Jobs(Priority::Demand | Priority::IdleBuild)
        )
    }
}

enum Item<T> {
    Signature(T, usize),
    Closure(Closure, Flow),
}

enum Work<T> {
    Signatures(Vec<T>),
    Closure(Closure),
}

/// Returns how many threads the runtime gets.
pub(crate) fn count_runtime_threads(core_count: usize) -> usize {
    (core_count / 2).max(1)
}

/// Returns the cost of one pass over `byte_count` bytes.
pub(crate) fn estimate_pass_cost(byte_count: usize) -> usize {
    byte_count / BYTES_PER_COMPRESSION + 1
}

impl<T> Pool<T> {
    /// The caller runs [`Self::run_thread`] on `core_count` threads.
    pub fn new(core_count: usize) -> Self {
        let state = State {
            queue: FairQueue::default(),
            signature_cost: 0,
            closure_count: 0,
            consumer_count: 0,
            busy_count: 0,
            are_handshakes_waiting: false,
            is_stopped: false,
        };
        Self { core_count, state: state.into(), wakeup: Condvar::new() }
    }

    /// Queues signatures with their clients and costs. Returns how many consumers the caller must
    /// start on the runtime. Each calls [`Self::take_batch`] until it returns `None`.
    pub fn push_signatures(&self, tasks: impl Iterator<Item = (Client, usize, T)>) -> usize {
        self.update_state(|state| {
            for (client, cost, task) in tasks {
                state.push_item(Flow::Signatures(client), cost, Item::Signature(task, cost));
                state.signature_cost += cost;
            }
            let batch_count = state.get_runtime_cost().div_ceil(BATCH_COST);
            let needed_count = batch_count.min(count_runtime_threads(self.core_count));
            let new_count = needed_count.saturating_sub(state.consumer_count);
            state.consumer_count += new_count;
            new_count
        })
    }

    /// Also returns whether signatures remain. It never waits for a batch to fill: batches form from
    /// what arrives while the threads are busy.
    pub fn take_batch(&self) -> Option<(Vec<T>, bool)> {
        self.update_state(|state| {
            let batch = state.pop_signatures(None, state.get_runtime_cost().min(BATCH_COST));
            state.consumer_count -= usize::from(batch.is_empty());
            (!batch.is_empty()).then_some((batch, state.get_runtime_cost() > 0))
        })
    }

    /// Runs `work` on a thread of the pool, in `client`'s turn. Dropping the future cancels it.
    pub fn run_closure<R: Send + 'static, F: FnOnce() -> R + Send + 'static>(
        &self,
        client: Client,
        cost: usize,
        work: F,
    ) -> impl Future<Output = R> + use<T, R, F> {
        let (sender, receiver) = oneshot::channel();
        let closure = Box::new(move || {
            if !sender.is_closed() {
                drop(sender.send(work()));
            }
        });
        let flow = Flow::Closures { client, is_long: cost > BATCH_COST };
        self.update_state(|state| state.push_item(flow, cost, Item::Closure(closure, flow)));
        async { receiver.await.expect("the pool keeps each closure until it has run") }
    }

    /// Queues a job of the core.
    pub fn push_job(&self, priority: Priority, cost: usize, job: Closure) {
        let flow = Flow::Jobs(priority);
        self.update_state(|state| state.push_item(flow, cost, Item::Closure(job, flow)));
    }

    pub fn set_handshakes_waiting(&self, are_waiting: bool) {
        self.update_state(|state| state.are_handshakes_waiting = are_waiting);
    }

    /// The body of each of the pool's threads; returns after [`Self::stop_threads`].
    pub fn run_thread(&self, sign_batch: impl Fn(Vec<T>)) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            let Some((work, is_urgent)) = self.start_work(&mut state) else {
                self.wakeup.wait(&mut state);
                continue;
            };
            self.wake_thread(&state);
            MutexGuard::unlocked(&mut state, || match work {
                Work::Signatures(batch) => sign_batch(batch),
                Work::Closure(closure) => closure(),
            });
            state.busy_count -= usize::from(!is_urgent);
        }
    }

    /// Makes each thread end after its current work.
    pub fn stop_threads(&self) {
        self.state.lock().is_stopped = true;
        self.wakeup.notify_all();
    }

    fn update_state<R>(&self, update: impl FnOnce(&mut State<T>) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        self.wake_thread(state);
        output
    }

    fn wake_thread(&self, state: &State<T>) {
        if self.create_flow_filter(state).is_some_and(|filter| state.queue.has_item(filter)) {
            self.wakeup.notify_one();
        }
    }

    /// Returns a test of whether a further thread of the pool may take from a flow. It is `None` if
    /// no flow can pass, since there is one for each client with a backlog.
    fn create_flow_filter(&self, state: &State<T>) -> Option<impl Fn(Flow) -> bool + use<T>> {
        let has_core = state.busy_count < self.core_count.div_ceil(2);
        let has_backlog = state.signature_cost > state.consumer_count * BATCH_COST;
        // Building needs almost half of the cores, so it cannot take turns with every client.
        let must_build = state.consumer_count > 0
            && state.queue.get_backlog_cost(Flow::Jobs(Priority::Build)) > 0;
        let may_sign = has_core && has_backlog && !must_build;
        (may_sign || state.closure_count > 0).then_some(move |flow: Flow| match flow {
            Flow::Closures { .. } | Flow::Jobs(_) => has_core || flow.is_urgent(),
            Flow::Signatures(_) => may_sign,
        })
    }

    /// Also returns whether the work is urgent.
    fn start_work(&self, state: &mut State<T>) -> Option<(Work<T>, bool)> {
        let item = state.queue.pop_item(Duration::ZERO, self.create_flow_filter(state)?)?;
        let is_urgent = matches!(item, Item::Closure(_, flow) if flow.is_urgent());
        state.busy_count += usize::from(!is_urgent);
        state.closure_count -= usize::from(matches!(item, Item::Closure(..)));
        let work = match item {
            Item::Closure(closure, _) => Work::Closure(closure),
            signature => Work::Signatures(state.pop_signatures(Some(signature), BATCH_COST)),
        };
        Some((work, is_urgent))
    }
}

impl<T> State<T> {
    /// Returns the cost of the signatures that the runtime may take. Only it can run handshakes, so
    /// while some wait, it signs only if the pool's threads fall behind.
    fn get_runtime_cost(&self) -> usize {
        let reserved_cost = if self.are_handshakes_waiting { RESERVED_COST } else { 0 };
        self.signature_cost.saturating_sub(reserved_cost)
    }

    /// Deadlines have had their effect in the core's stages, so each flow is first-in, first-out.
    fn push_item(&mut self, flow: Flow, cost: usize, item: Item<T>) {
        self.closure_count += usize::from(matches!(item, Item::Closure(..)));
        self.queue.push_group(flow, Duration::MAX, cost, [item]);
    }

    /// Returns `first` and further signatures, until their cost reaches `max_cost`.
    fn pop_signatures(&mut self, mut first: Option<Item<T>>, max_cost: usize) -> Vec<T> {
        let (mut batch, mut batch_cost) = (Vec::new(), 0);
        let has_signatures = |flow| matches!(flow, Flow::Signatures(_));
        while batch_cost < max_cost
            && let Some(Item::Signature(task, cost)) =
                first.take().or_else(|| self.queue.pop_item(Duration::ZERO, has_signatures))
        {
            batch.push(task);
            batch_cost += cost;
        }
        self.signature_cost -= batch_cost;
        batch
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const SIGNATURE_COST: usize = BATCH_COST / 8;
    const SLICE_COST: usize = 32 * SIGNATURE_COST;

    /// Each closure sends its name when it runs.
    struct Fixture {
        pool: Pool<u64>,
        sender: mpsc::Sender<&'static str>,
        receiver: mpsc::Receiver<&'static str>,
    }

    impl Fixture {
        fn new(core_count: usize) -> Self {
            let (sender, receiver) = mpsc::channel();
            Self { pool: Pool::new(core_count), sender, receiver }
        }

        fn create_closure(&self, name: &'static str) -> Closure {
            let sender = self.sender.clone();
            Box::new(move || sender.send(name).unwrap())
        }

        fn push_slices(&self, count: usize) {
            (0..count).for_each(|_| {
                self.pool.push_job(Priority::Build, SLICE_COST, self.create_closure("slice"))
            });
        }

        fn push_signatures(&self, client_id: u64, count: usize, cost: usize) -> usize {
            let task = (Client::Connection(client_id, 0), cost, client_id);
            self.pool.push_signatures(std::iter::repeat_n(task, count))
        }

        /// Returns the names of what the pool's threads start, and then frees those threads.
        fn run_round(&self) -> Vec<&'static str> {
            let state = &mut *self.pool.state.lock();
            let names =
                std::iter::from_fn(|| self.pool.start_work(state)).map(|(work, _)| match work {
                    Work::Signatures(_) => "signatures",
                    Work::Closure(closure) => {
                        closure();
                        self.receiver.try_recv().unwrap()
                    }
                });
            let names = names.collect();
            state.busy_count = 0;
            names
        }
    }

    #[test]
    fn leaves_no_signature_without_a_consumer_and_wakes_threads_only_for_a_backlog() {
        let fixture = Fixture::new(4);
        assert_eq!(fixture.push_signatures(1, 3, SIGNATURE_COST), 1);
        assert_eq!(fixture.push_signatures(1, 5, SIGNATURE_COST), 0);
        assert_eq!(fixture.push_signatures(1, 8, SIGNATURE_COST), 1);
        assert_eq!(fixture.run_round(), [""; 0]);
        assert_eq!(fixture.push_signatures(1, 1000, SIGNATURE_COST), 0);
        assert_eq!(fixture.run_round(), ["signatures"; 2]);

        let batches: Vec<_> = std::iter::from_fn(|| fixture.pool.take_batch()).collect();
        assert_eq!(batches.iter().map(|(batch, _)| batch.len()).sum::<usize>(), 1016 - 2 * 8);
        assert_eq!(fixture.push_signatures(7, 1, 1), 0, "the second consumer has not ended");
        assert_eq!(fixture.pool.take_batch(), Some((vec![7], false)));
        assert_eq!(fixture.pool.take_batch(), None);
        assert_eq!(fixture.push_signatures(7, 1, 1), 1);
    }

    #[test]
    fn threads_take_all_signatures_that_the_runtime_leaves_for_handshakes() {
        let fixture = Fixture::new(2);
        fixture.pool.set_handshakes_waiting(true);
        assert_eq!(fixture.push_signatures(1, 1, SIGNATURE_COST), 0);
        assert_eq!(fixture.run_round(), ["signatures"]);
        assert_eq!(fixture.push_signatures(1, 25, SIGNATURE_COST), 1);
        assert_eq!(fixture.pool.take_batch(), Some((vec![1], false)));
        assert_eq!(fixture.pool.take_batch(), None);
        while !fixture.run_round().is_empty() {}
        assert!(fixture.pool.state.lock().queue.is_empty());
    }

    #[test]
    fn cheap_signatures_pass_the_costly_ones_of_another_client() {
        let fixture = Fixture::new(2);
        fixture.push_signatures(1, 100, BATCH_COST);
        fixture.push_signatures(2, 3, SIGNATURE_COST);
        assert_eq!(fixture.pool.take_batch(), Some((vec![2, 2, 2, 1], true)));
    }

    #[test]
    fn builds_on_half_of_the_cores_and_runs_demanded_jobs_on_the_others() {
        for (core_count, expected_slice_count) in [(1, 0), (2, 0), (3, 1), (8, 3)] {
            let fixture = Fixture::new(core_count);
            fixture.push_slices(10);
            fixture.pool.push_job(Priority::Prefetch, 1, fixture.create_closure("prefetch"));
            fixture.pool.push_job(
                Priority::Demand,
                99 * SLICE_COST,
                fixture.create_closure("demand"),
            );
            let slices = vec!["slice"; expected_slice_count];
            assert_eq!(fixture.run_round(), [vec!["prefetch"], slices, vec!["demand"]].concat());
        }
    }

    #[test]
    fn idle_slices_leave_the_other_flows_their_half_of_the_cores() {
        let fixture = Fixture::new(2);
        for _ in 0..2 {
            fixture.pool.push_job(Priority::IdleBuild, 1, fixture.create_closure("slice"));
        }
        fixture.pool.push_job(Priority::Prefetch, SLICE_COST, fixture.create_closure("prefetch"));
        assert_eq!(fixture.run_round(), ["slice", "slice", "prefetch"]);
    }

    #[test]
    fn builds_while_demanded_jobs_run_on_half_of_the_cores() {
        let fixture = Fixture::new(4);
        fixture.push_slices(10);
        for _ in 0..2 {
            fixture.pool.push_job(Priority::Demand, 1, fixture.create_closure("demand"));
        }
        assert_eq!(fixture.run_round(), ["demand", "demand", "slice", "slice"]);
    }

    #[test]
    fn only_short_closures_run_beyond_half_of_the_cores() {
        for (cost, expected_count) in [(BATCH_COST, 3), (BATCH_COST + 1, 2)] {
            let fixture = Fixture::new(4);
            let push_closure = |_| {
                fixture.pool.run_closure(
                    Client::Connection(1, 0),
                    cost,
                    fixture.create_closure("closure"),
                )
            };
            let _results: Vec<_> = (0..3).map(push_closure).collect();
            assert_eq!(fixture.run_round(), vec!["closure"; expected_count]);
        }
    }

    #[test]
    fn builds_ahead_of_the_backlogs_of_many_clients() {
        for (core_count, thread_count) in [(1, 1), (2, 1), (24, 12)] {
            let fixture = Fixture::new(core_count);
            fixture.push_slices(3 * thread_count);
            (0..300)
                .for_each(|client_id| _ = fixture.push_signatures(client_id, 9, SIGNATURE_COST));
            for expected in ["slice", "slice", "slice", "signatures"] {
                assert_eq!(fixture.run_round(), vec![expected; thread_count]);
            }
        }
    }

    #[test]
    fn building_strands_no_signature_that_the_runtime_has_left() {
        let fixture = Fixture::new(2);
        fixture.push_slices(100);
        fixture.pool.set_handshakes_waiting(true);
        assert_eq!(fixture.push_signatures(1, 1, SIGNATURE_COST), 0);
        fixture.pool.set_handshakes_waiting(false);
        assert_eq!([fixture.run_round(), fixture.run_round()], [["signatures"], ["slice"]]);
    }
}
