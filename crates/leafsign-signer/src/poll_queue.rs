//! A fair queue for the polls of connections.
//!
//! A request needs a thread of the runtime five times, and the runtime's own queue is first-in,
//! first-out. Beside a client with 200 busy connections, each step would wait for 200 polls. So a
//! connection is polled in its client's turn, and the runtime checks its sockets after each
//! [`TIME_SLICE`]. The links and the timers never wait here. See journal/quiet-teams.md.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use leafsign_flow::FairQueue;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::core::Client;
use crate::metered_socket::start_poll;

/// A hundred times the cost of checking the sockets.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// For each batch of signatures, busy connections get about twice its time.
const MAX_YIELDED_SLICE_COUNT: usize = 16;
/// The same while many connections wait. The requests of a busy team must reach the core, which can
/// refuse them: here they would wait until their callers time out.
const MAX_LONG_QUEUE_SLICE_COUNT: usize = 64;
const LONG_QUEUE_COUNT_PER_THREAD: usize = 64;
/// About 15 ms of a thread's work.
const BACKLOG_COUNT_PER_THREAD: usize = 256;

const IDLE: u8 = 0;
const RUNNING: u8 = 1;
const WOKEN: u8 = 2;

thread_local! {
    /// The time of this thread's polls since it last checked the sockets for them.
    static USED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Who pays for a connection's polls.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Flow {
    /// The connection has had no request yet.
    NewConnections,
    /// The ledger has not recently accepted the token of its latest request.
    UnknownClients,
    Client(Client),
}

#[derive(Clone)]
pub(crate) struct PollQueue(Arc<Mutex<State>>);

struct State {
    /// Every poll costs 1, since its duration is bounded but not known in advance. It is empty unless `free_count` is 0.
    waiters: FairQueue<Flow, oneshot::Sender<PollPermit>>,
    free_count: usize,
    thread_count: usize,
}

/// The right to poll one connection. It is `None` once it has been passed on.
struct PollPermit(Option<PollQueue>);

/// Wakes the task only while it is idle. The parts of a connection wake each other, and Tokio would
/// wake another thread to steal the task each time, which costs more than the request.
#[derive(Default)]
struct WakeFilter {
    state: AtomicU8,
    task: AtomicWaker,
}

impl PollQueue {
    pub fn new(thread_count: usize) -> Self {
        Self(Arc::new(
            State { waiters: FairQueue::default(), free_count: thread_count, thread_count }.into(),
        ))
    }

    /// Runs `future`, with each poll in a turn of the flow that `get_flow` then returns.
    pub async fn run_future<F: Future>(
        &self,
        mut future: Pin<&mut F>,
        get_flow: impl Fn() -> Flow,
    ) -> F::Output {
        let filter = Arc::new(WakeFilter::default());
        let waker = Waker::from(filter.clone());
        loop {
            let permit = self.acquire_permit(&get_flow).await;
            let started_at = Instant::now();
            filter.state.swap(RUNNING, SeqCst);
            start_poll(started_at + TIME_SLICE);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            let used_time = USED_TIME.take() + started_at.elapsed();
            match used_time < TIME_SLICE {
                true => USED_TIME.set(used_time),
                // This resumes once the runtime has checked the sockets, and has run their tasks.
                false => tokio::task::yield_now().await,
            }
            drop(permit);
            if let Poll::Ready(output) = poll {
                return output;
            }
            poll_fn(|context| filter.poll_woken(context)).await;
        }
    }

    /// Lets the connections run until none waits, for a task that holds its thread for far longer
    /// than a time slice. It would otherwise leave them only one slice each time.
    pub async fn yield_to_connections(&self) {
        let slice_count = match self.has_waiters(LONG_QUEUE_COUNT_PER_THREAD) {
            true => MAX_LONG_QUEUE_SLICE_COUNT,
            false => MAX_YIELDED_SLICE_COUNT,
        };
        for _ in 0..slice_count {
            tokio::task::yield_now().await;
            if self.0.lock().waiters.is_empty() {
                return;
            }
        }
    }

    /// Returns whether so many connections wait for their turn that their requests are delayed.
    pub fn has_backlog(&self) -> bool {
        self.has_waiters(BACKLOG_COUNT_PER_THREAD)
    }

    /// Returns how many connections wait for their turn.
    pub fn count_waiters(&self) -> usize {
        self.0.lock().waiters.len()
    }

    fn has_waiters(&self, count_per_thread: usize) -> bool {
        let state = self.0.lock();
        state.waiters.len() >= count_per_thread * state.thread_count
    }

    /// Returns once the polls of `flow` that are queued now have started.
    pub async fn wait_for_flow(&self, flow: Flow) {
        self.acquire_permit(|| flow).await;
    }

    async fn acquire_permit(&self, get_flow: impl Fn() -> Flow) -> PollPermit {
        let receiver = {
            let state = &mut *self.0.lock();
            if let Some(free_count) = state.free_count.checked_sub(1) {
                state.free_count = free_count;
                return PollPermit(Some(self.clone()));
            }
            let (sender, receiver) = oneshot::channel();
            state.waiters.push_group(get_flow(), Duration::MAX, 1, [sender]);
            receiver
        };
        receiver.await.expect("the queue keeps each sender until it has a permit for it")
    }

    /// Returns the next waiter, or else counts a permit as free.
    fn pop_waiter(&self) -> Option<oneshot::Sender<PollPermit>> {
        let state = &mut *self.0.lock();
        let waiter = state.waiters.pop_item(Duration::ZERO, |_| true);
        state.free_count += usize::from(waiter.is_none());
        waiter
    }
}

impl Drop for PollPermit {
    fn drop(&mut self) {
        while let Some(queue) = self.0.take()
            && let Some(waiter) = queue.pop_waiter()
        {
            // The task of a closed connection has dropped its receiver.
            self.0 = waiter.send(Self(Some(queue))).err().and_then(|mut unused| unused.0.take());
        }
    }
}

impl WakeFilter {
    fn poll_woken(&self, context: &mut Context<'_>) -> Poll<()> {
        self.task.register(context.waker());
        match self.state.compare_exchange(RUNNING, IDLE, SeqCst, SeqCst) {
            Err(WOKEN) => Poll::Ready(()),
            _ => Poll::Pending,
        }
    }
}

impl Wake for WakeFilter {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, SeqCst) == IDLE {
            self.task.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use futures_util::FutureExt;
    use tokio::io::AsyncReadExt;
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    const FLOOD_TASK_COUNT: usize = 50;

    /// Each task is always ready, and each poll takes a whole time slice. Returns the count of polls.
    fn start_flood(queue: &PollQueue, flow: Flow, tasks: &mut JoinSet<()>) -> Arc<AtomicUsize> {
        let poll_count = Arc::new(AtomicUsize::new(0));
        for _ in 0..FLOOD_TASK_COUNT {
            let (queue, poll_count) = (queue.clone(), poll_count.clone());
            let future = poll_fn(move |context| {
                poll_count.fetch_add(1, SeqCst);
                std::thread::sleep(TIME_SLICE);
                context.waker().wake_by_ref();
                Poll::Pending
            });
            tasks.spawn(async move { queue.run_future(pin!(future), || flow).await });
        }
        poll_count
    }

    async fn wait_for_polls(poll_count: &AtomicUsize, min_count: usize) {
        while poll_count.load(SeqCst) < min_count {
            yield_now().await;
        }
    }

    #[tokio::test]
    async fn readable_socket_of_another_flow_waits_for_few_polls_of_a_flood() {
        let (queue, mut tasks) = (PollQueue::new(1), JoinSet::new());
        let poll_count = start_flood(&queue, Flow::UnknownClients, &mut tasks);
        let (mut writer, reader) = std::os::unix::net::UnixStream::pair().unwrap();
        reader.set_nonblocking(true).unwrap();
        let (mut reader, counter) =
            (tokio::net::UnixStream::from_std(reader).unwrap(), poll_count.clone());
        let read_byte = async move { reader.read_u8().await.map(|_| counter.load(SeqCst)) };
        let quiet = tokio::spawn(async move {
            queue.run_future(pin!(read_byte), || Flow::Client(Client::Connection(1, 0))).await
        });
        wait_for_polls(&poll_count, 2 * FLOOD_TASK_COUNT).await;
        let written_at = poll_count.load(SeqCst);
        std::io::Write::write_all(&mut writer, &[1]).unwrap();
        let passed_count = quiet.await.unwrap().unwrap() - written_at;
        assert!(passed_count <= 3, "{passed_count} polls passed the quiet flow");
    }

    #[tokio::test]
    async fn waits_for_a_whole_flow_and_loses_no_permit_to_aborted_tasks() {
        let (queue, mut tasks) = (PollQueue::new(2), JoinSet::new());
        let poll_count = start_flood(&queue, Flow::NewConnections, &mut tasks);
        wait_for_polls(&poll_count, 2 * FLOOD_TASK_COUNT).await;
        let earlier_count = poll_count.load(SeqCst);
        queue.wait_for_flow(Flow::NewConnections).await;
        assert!(poll_count.load(SeqCst) - earlier_count >= FLOOD_TASK_COUNT - 4);

        let earlier_count = poll_count.load(SeqCst);
        queue.yield_to_connections().await;
        let passed_count = poll_count.load(SeqCst) - earlier_count;
        assert!((MAX_YIELDED_SLICE_COUNT / 2..FLOOD_TASK_COUNT).contains(&passed_count));

        tasks.shutdown().await;
        let state = queue.0.lock();
        assert_eq!((state.free_count, state.waiters.len()), (2, 0));
    }

    #[tokio::test]
    async fn long_queue_of_connections_gets_more_slices_per_batch() {
        let (queue, mut tasks) = (PollQueue::new(1), JoinSet::new());
        let mut poll_counts = Vec::new();
        while !queue.has_waiters(LONG_QUEUE_COUNT_PER_THREAD) {
            poll_counts.push(start_flood(&queue, Flow::UnknownClients, &mut tasks));
            wait_for_polls(poll_counts.last().unwrap(), 1).await;
        }
        let count_polls = || poll_counts.iter().map(|count| count.load(SeqCst)).sum::<usize>();
        let earlier_count = count_polls();
        queue.yield_to_connections().await;
        let passed_count = count_polls() - earlier_count;
        assert!(passed_count > 3 * MAX_YIELDED_SLICE_COUNT / 2, "{passed_count} polls");
    }

    #[test]
    fn wakes_the_task_only_for_a_wake_after_its_poll() {
        let (filter, task) = (Arc::new(WakeFilter::default()), Arc::new(WakeFilter::default()));
        let (waker, task_waker) = (Waker::from(filter.clone()), Waker::from(task.clone()));
        let poll_woken = || filter.poll_woken(&mut Context::from_waker(&task_waker));
        for is_woken_in_poll in [true, false] {
            filter.state.store(RUNNING, SeqCst);
            is_woken_in_poll.then(|| waker.wake_by_ref());
            assert_eq!(poll_woken().is_ready(), is_woken_in_poll);
            assert_eq!(task.state.load(SeqCst), IDLE);
        }
        assert!(poll_woken().is_pending());
        waker.wake_by_ref();
        assert!(task.state.load(SeqCst) == WOKEN && poll_woken().is_ready());
        assert!(PollQueue::new(1).wait_for_flow(Flow::UnknownClients).now_or_never().is_some());
    }
}
