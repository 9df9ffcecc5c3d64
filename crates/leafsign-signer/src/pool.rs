//! The queue of all hashing, and its division among the threads.
//!
//! Half of the cores run the runtime's threads, which serve sockets and compute short batches of
//! signatures in between, so a request needs no other thread. The other half run the pool's threads,
//! which build trees and take what the runtime leaves. See journal/signer-admission.md.
//!
//! Work that a request waits for is in one fair queue, which counts its cost. A tree's slice runs
//! ahead of that work only as far as signatures have earned credit for it, so a saturated signer
//! builds a little more than it spends.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_flow::FairQueue;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::core::Client;

/// Costs are SHA-256 compressions in the chain kernel, about 50 per microsecond.
/// A byte that is hashed or parsed alone, not in a lane of that kernel, costs about this much.
const BYTES_PER_COMPRESSION: usize = 32;
/// A thread of the runtime serves no socket during a batch. This one has 8 W8 signatures.
const RUNTIME_BATCH_COST: usize = 8 * 34 * 256;
const THREAD_BATCH_COST: usize = 4 * RUNTIME_BATCH_COST;
/// Credit per cost of a signature. The excess makes up for the pauses between tree jobs.
const CREDIT_RATIO: f64 = 1.125;
/// Bounds the credit either way, and so the burst of building that can delay requests.
const MAX_CREDIT_PER_CORE: f64 = 4.0 * THREAD_BATCH_COST as f64;

/// Half of a signature's hashing is building, which can wait while trees are ahead. So the first
/// 4,096 W8 signatures per core of a backlog earn no credit, and a burst drains at twice the rate.
/// The excess credit of the signatures outside backlogs renews this allowance.
const MAX_BURST_COST_PER_CORE: usize = 128 * THREAD_BATCH_COST;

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
    prefetches: VecDeque<Closure>,
    /// Each with its cost.
    slices: VecDeque<(Closure, usize)>,
    /// Tasks of the runtime that take batches of signatures.
    consumer_count: usize,
    /// Threads of the pool that run something.
    busy_count: usize,
    credit: f64,
    burst_allowance: usize,
    are_handshakes_waiting: bool,
    is_stopped: bool,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Flow {
    Signatures(Client),
    /// They can take long, so only the pool's threads run them. `None` serves any client.
    Closures(Option<Client>),
}

enum Item<T> {
    Signature(T, usize),
    Closure(Closure),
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
            prefetches: VecDeque::new(),
            slices: VecDeque::new(),
            consumer_count: 0,
            busy_count: 0,
            credit: 0.0,
            burst_allowance: MAX_BURST_COST_PER_CORE * core_count,
            are_handshakes_waiting: false,
            is_stopped: false,
        };
        Self { core_count, state: state.into(), wakeup: Condvar::new() }
    }

    /// Queues signatures with their clients and costs. Returns how many consumers the caller must
    /// start on the runtime. Each calls [`Self::take_batch`] until it returns `None`.
    pub fn push_signatures(&self, tasks: impl Iterator<Item = (Client, usize, T)>) -> usize {
        let state = &mut *self.state.lock();
        for (client, cost, task) in tasks {
            state.push_item(Flow::Signatures(client), cost, Item::Signature(task, cost));
            state.signature_cost += cost;
        }
        let batch_count = state.get_runtime_cost().div_ceil(RUNTIME_BATCH_COST);
        let needed_count = batch_count.min(count_runtime_threads(self.core_count));
        let new_count = needed_count.saturating_sub(state.consumer_count);
        state.consumer_count += new_count;
        self.wake_thread(state);
        new_count
    }

    /// Also returns whether signatures remain. It never waits for a batch to fill: batches form from
    /// what arrives while the threads are busy.
    pub fn take_batch(&self) -> Option<(Vec<T>, bool)> {
        let state = &mut *self.state.lock();
        let max_cost = state.get_runtime_cost().min(RUNTIME_BATCH_COST);
        let batch = self.pop_signatures(state, None, max_cost);
        state.consumer_count -= usize::from(batch.is_empty());
        self.wake_thread(state);
        (!batch.is_empty()).then_some((batch, state.get_runtime_cost() > 0))
    }

    /// Runs `work` on a thread of the pool, in `client`'s turn. Dropping the future cancels it.
    pub fn run_closure<R: Send + 'static, F: FnOnce() -> R + Send + 'static>(
        &self,
        client: Client,
        cost: usize,
        work: F,
    ) -> impl Future<Output = R> + use<T, R, F> {
        let (sender, receiver) = oneshot::channel();
        let closure = move || {
            if !sender.is_closed() {
                drop(sender.send(work()));
            }
        };
        self.push_closure(Some(client), cost, Box::new(closure));
        async { receiver.await.expect("the pool keeps each closure until it has run") }
    }

    /// Queues work that a request of `client`, or of any client, waits for.
    pub fn push_closure(&self, client: Option<Client>, cost: usize, closure: Closure) {
        self.update_state(|state| {
            state.push_item(Flow::Closures(client), cost, Item::Closure(closure));
        });
    }

    pub fn push_prefetch(&self, closure: Closure) {
        self.update_state(|state| state.prefetches.push_back(closure));
    }

    pub fn push_slice(&self, cost: usize, closure: Closure) {
        self.update_state(|state| state.slices.push_back((closure, cost)));
    }

    /// While handshakes wait for the runtime, no core is idle, so only slices with credit run.
    pub fn set_handshakes_waiting(&self, are_waiting: bool) {
        self.update_state(|state| state.are_handshakes_waiting = are_waiting);
    }

    /// The body of each of the pool's threads; returns after [`Self::stop_threads`].
    pub fn run_thread(&self, sign_batch: impl Fn(Vec<T>)) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            let Some(work) = self.start_work(&mut state) else {
                self.wakeup.wait(&mut state);
                continue;
            };
            self.wake_thread(&state);
            MutexGuard::unlocked(&mut state, || match work {
                Work::Signatures(batch) => sign_batch(batch),
                Work::Closure(closure) => closure(),
            });
            state.busy_count -= 1;
        }
    }

    /// Makes each thread end after its current work.
    pub fn stop_threads(&self) {
        self.state.lock().is_stopped = true;
        self.wakeup.notify_all();
    }

    fn update_state(&self, update: impl FnOnce(&mut State<T>)) {
        let state = &mut *self.state.lock();
        update(state);
        self.wake_thread(state);
    }

    fn wake_thread(&self, state: &State<T>) {
        if self.find_source(state).is_some() {
            self.wakeup.notify_one();
        }
    }

    /// Returns where a thread of the pool takes its next work from.
    fn find_source(&self, state: &State<T>) -> Option<Source> {
        let has_core = state.busy_count < self.core_count.div_ceil(2);
        let has_slice = has_core && !state.slices.is_empty();
        // A closure needs no free core, since a long one would hold up all others.
        let has_closure = state.queue.get_queued_cost() > state.signature_cost;
        let has_backlog = state.signature_cost > state.consumer_count * RUNTIME_BATCH_COST;
        [
            (Source::Slices, has_slice && state.credit > 0.0),
            (Source::Queue, has_closure || (has_core && has_backlog)),
            (Source::Prefetches, has_core && !state.prefetches.is_empty()),
            (Source::Slices, has_slice && !state.are_handshakes_waiting),
        ]
        .into_iter()
        .find_map(|(source, has_work)| has_work.then_some(source))
    }

    fn start_work(&self, state: &mut State<T>) -> Option<Work<T>> {
        let work = match self.find_source(state)? {
            Source::Slices => {
                let (closure, cost) = state.slices.pop_front()?;
                self.add_credit(state, -(cost as f64));
                Work::Closure(closure)
            }
            Source::Prefetches => Work::Closure(state.prefetches.pop_front()?),
            Source::Queue => match state.queue.pop_item(Duration::ZERO, |_| true)? {
                Item::Closure(closure) => Work::Closure(closure),
                signature => {
                    let share = state.signature_cost / self.core_count;
                    let max_cost = share.clamp(RUNTIME_BATCH_COST, THREAD_BATCH_COST);
                    Work::Signatures(self.pop_signatures(state, Some(signature), max_cost))
                }
            },
        };
        state.busy_count += 1;
        Some(work)
    }

    /// Returns `first` and further signatures, until their cost reaches `max_cost`.
    fn pop_signatures(
        &self,
        state: &mut State<T>,
        mut first: Option<Item<T>>,
        max_cost: usize,
    ) -> Vec<T> {
        let (mut batch, mut batch_cost) = (Vec::new(), 0);
        let has_signatures = |flow| matches!(flow, Flow::Signatures(_));
        while batch_cost < max_cost
            && let Some(Item::Signature(task, cost)) =
                first.take().or_else(|| state.queue.pop_item(Duration::ZERO, has_signatures))
        {
            batch.push(task);
            batch_cost += cost;
        }
        state.signature_cost -= batch_cost;
        self.record_signatures(state, batch_cost);
        batch
    }

    fn record_signatures(&self, state: &mut State<T>, cost: usize) {
        let mut exempt_cost = 0;
        if state.signature_cost > RUNTIME_BATCH_COST {
            exempt_cost = cost.min(state.burst_allowance);
            state.burst_allowance -= exempt_cost;
        } else {
            let allowance = state.burst_allowance + ((CREDIT_RATIO - 1.0) * cost as f64) as usize;
            state.burst_allowance = allowance.min(MAX_BURST_COST_PER_CORE * self.core_count);
        }
        self.add_credit(state, CREDIT_RATIO * (cost - exempt_cost) as f64);
    }

    fn add_credit(&self, state: &mut State<T>, cost: f64) {
        let max_credit = MAX_CREDIT_PER_CORE * self.core_count as f64;
        state.credit = (state.credit + cost).clamp(-max_credit, max_credit);
    }
}

#[derive(Clone, Copy)]
enum Source {
    Queue,
    Prefetches,
    Slices,
}

impl<T> State<T> {
    /// Returns the cost of the signatures that the runtime may take. Only it can run handshakes, so
    /// while some wait, it signs only if the pool's threads fall behind.
    fn get_runtime_cost(&self) -> usize {
        let reserved_cost = if self.are_handshakes_waiting { 2 * THREAD_BATCH_COST } else { 0 };
        self.signature_cost.saturating_sub(reserved_cost)
    }

    /// Deadlines have had their effect in the core's stages, so each flow is first-in, first-out.
    fn push_item(&mut self, flow: Flow, cost: usize, item: Item<T>) {
        self.queue.push_group(flow, Duration::MAX, cost, [item]);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const SIGNATURE_COST: usize = RUNTIME_BATCH_COST / 8;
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
            (0..count).for_each(|_| self.pool.push_slice(SLICE_COST, self.create_closure("slice")));
        }

        fn push_signatures(&self, client_id: u64, count: usize, cost: usize) -> usize {
            let task = (Client::Connection(client_id), cost, client_id);
            self.pool.push_signatures(std::iter::repeat_n(task, count))
        }

        /// Returns the names of what the pool's threads start, and then frees those threads.
        fn run_round(&self) -> Vec<&'static str> {
            let state = &mut *self.pool.state.lock();
            let names = std::iter::from_fn(|| self.pool.start_work(state)).map(|work| match work {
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
        assert_eq!(batches.iter().map(|(batch, _)| batch.len()).sum::<usize>(), 1016 - 2 * 32);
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
        assert_eq!(fixture.push_signatures(1, 65, SIGNATURE_COST), 1);
        assert_eq!(fixture.pool.take_batch(), Some((vec![1], false)));
        assert_eq!(fixture.pool.take_batch(), None);
        while !fixture.run_round().is_empty() {}
        assert!(fixture.pool.state.lock().queue.is_empty());
    }

    #[test]
    fn cheap_signatures_pass_the_costly_ones_of_another_client() {
        let fixture = Fixture::new(2);
        fixture.push_signatures(1, 100, RUNTIME_BATCH_COST);
        fixture.push_signatures(2, 3, SIGNATURE_COST);
        assert_eq!(fixture.pool.take_batch(), Some((vec![2, 2, 2, 1], true)));
    }

    #[test]
    fn builds_on_half_of_the_cores_unless_handshakes_wait() {
        for (core_count, expected_slice_count) in [(1, 0), (2, 0), (3, 1), (8, 3)] {
            let fixture = Fixture::new(core_count);
            fixture.push_slices(10);
            fixture.pool.push_prefetch(fixture.create_closure("prefetch"));
            let expected = [vec!["prefetch"], vec!["slice"; expected_slice_count]].concat();
            assert_eq!(fixture.run_round(), expected);
            fixture.pool.set_handshakes_waiting(true);
            fixture.pool.push_closure(None, 1, fixture.create_closure("demand"));
            assert_eq!(fixture.run_round(), ["demand"]);
        }
    }

    #[test]
    fn drains_a_burst_and_then_builds_a_little_more_than_it_signs() {
        for core_count in [1, 2, 24] {
            let fixture = Fixture::new(core_count);
            fixture.push_slices(10_000);
            fixture.push_signatures(1, 300_000, SIGNATURE_COST);
            while fixture.pool.state.lock().burst_allowance > 0 {
                assert!(!fixture.run_round().contains(&"slice"));
            }
            let names: Vec<_> = (0..400).flat_map(|_| fixture.run_round()).collect();
            let [signed_count, built_count] = ["signatures", "slice"]
                .map(|expected| names.iter().filter(|&&name| name == expected).count());
            assert!(built_count.abs_diff(signed_count * 9 / 8) <= 2, "{built_count} slices");
        }
    }
}
