//! Threads at idle priority, which the kernel preempts as soon as any other thread can run.
//!
//! On a busy machine such a thread can stay preempted for seconds, so it must hold no lock that a
//! request needs. Its queues are lock-free, and a collector thread passes its outputs to the core.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;
use rustix::time::{ClockId, clock_gettime};

use crate::jobs::{Job, JobOutput};

/// Urgent slices are guaranteed one part in this many of the pool's time.
const URGENT_SHARE_DIVISOR: u64 = 2;
/// How far urgent slices may be ahead of their share, or behind it. They start ahead.
const URGENT_SLACK_US: u64 = 30_000;

pub(super) struct Background {
    prefetches: SegQueue<Job>,
    urgent_slices: SegQueue<Job>,
    slices: SegQueue<Job>,
    outputs: SegQueue<JobOutput>,
    runners: Vec<Sleeper>,
    collector: Sleeper,
    started_at: Instant,
    /// The time since `started_at` at which the urgent slices run so far amount to their share.
    urgent_due_us: AtomicU64,
    is_stopped: AtomicBool,
}

/// A thread that parks while it has no work.
#[derive(Default)]
struct Sleeper {
    thread: OnceLock<Thread>,
    is_parked: AtomicBool,
}

impl Background {
    pub fn new(thread_count: usize) -> Self {
        Self {
            prefetches: SegQueue::new(),
            urgent_slices: SegQueue::new(),
            slices: SegQueue::new(),
            outputs: SegQueue::new(),
            runners: (0..thread_count).map(|_| Sleeper::default()).collect(),
            collector: Sleeper::default(),
            started_at: Instant::now(),
            urgent_due_us: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
        }
    }

    pub fn push_prefetch(&self, job: Job) {
        self.push_job(&self.prefetches, job);
    }

    pub fn push_urgent_slice(&self, job: Job) {
        self.push_job(&self.urgent_slices, job);
    }

    pub fn push_slice(&self, job: Job) {
        self.push_job(&self.slices, job);
    }

    /// Gives the background threads a head start on new urgent slices, and returns its end.
    pub fn restart_urgent_share(&self) -> Instant {
        let due_us = self.get_elapsed_us() + URGENT_SLACK_US;
        self.urgent_due_us.store(due_us, SeqCst);
        self.started_at + Duration::from_micros(due_us)
    }

    /// Returns when the queued urgent slices fall behind their share, if there are any.
    pub fn get_urgent_due_time(&self) -> Option<Instant> {
        let due_at = self.started_at + Duration::from_micros(self.urgent_due_us.load(SeqCst));
        (!self.urgent_slices.is_empty()).then_some(due_at)
    }

    pub fn take_urgent_slice(&self) -> Option<Job> {
        self.urgent_slices.pop()
    }

    /// Runs `slice` on the calling thread, and counts its CPU time toward the share.
    pub fn run_urgent_slice(&self, slice: Job) -> JobOutput {
        let started_at = get_thread_cpu_time();
        let output = slice.run();
        let cpu_time_us = get_thread_cpu_time().saturating_sub(started_at).as_micros() as u64;
        let earned_us = cpu_time_us * URGENT_SHARE_DIVISOR / self.runners.len() as u64;
        let now_us = self.get_elapsed_us();
        let (min_us, max_us) =
            (now_us.saturating_sub(URGENT_SLACK_US), now_us + URGENT_SLACK_US.max(earned_us));
        self.urgent_due_us
            .update(SeqCst, SeqCst, |due_us| (due_us + earned_us).clamp(min_us, max_us));
        output
    }

    /// The body of background thread `thread_index`.
    pub fn run_jobs(&self, thread_index: usize) {
        if let Err(error) = lower_thread_priority() {
            tracing::warn!(%error, "tree building runs at normal priority, and may delay requests");
        }
        let queues = [&self.prefetches, &self.urgent_slices, &self.slices];
        while !self.is_stopped.load(SeqCst) {
            let output = (self.prefetches.pop().map(Job::run))
                .or_else(|| self.take_urgent_slice().map(|slice| self.run_urgent_slice(slice)))
                .or_else(|| self.slices.pop().map(Job::run));
            if let Some(output) = output {
                self.outputs.push(output);
                self.collector.wake();
            } else {
                let is_idle = || queues.iter().all(|queue| queue.is_empty());
                self.runners[thread_index].park_if(|| is_idle() && !self.is_stopped.load(SeqCst));
            }
        }
    }

    /// The body of the collector thread.
    pub fn collect_outputs(&self, handle_output: impl Fn(JobOutput)) {
        while !self.is_stopped.load(SeqCst) {
            match self.outputs.pop() {
                Some(output) => handle_output(output),
                None => self
                    .collector
                    .park_if(|| self.outputs.is_empty() && !self.is_stopped.load(SeqCst)),
            }
        }
    }

    pub fn stop_threads(&self) {
        self.is_stopped.store(true, SeqCst);
        self.runners.iter().chain([&self.collector]).for_each(|sleeper| _ = sleeper.wake());
    }

    fn push_job(&self, queue: &SegQueue<Job>, job: Job) {
        queue.push(job);
        self.runners.iter().any(Sleeper::wake);
    }

    fn get_elapsed_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }
}

impl Sleeper {
    /// `is_parked` is set before the check, so whoever adds work after the check sees it.
    fn park_if(&self, has_no_work: impl FnOnce() -> bool) {
        self.thread.get_or_init(thread::current);
        self.is_parked.store(true, SeqCst);
        if has_no_work() {
            thread::park();
        }
        self.is_parked.store(false, SeqCst);
    }

    /// Returns whether the thread was parked.
    fn wake(&self) -> bool {
        let was_parked = self.is_parked.swap(false, SeqCst);
        self.thread.get().filter(|_| was_parked).inspect(|thread| thread.unpark());
        was_parked
    }
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn lower_thread_priority() -> Result<(), thread_priority::Error> {
    use thread_priority::*;

    // Unlike a high nice value, SCHED_IDLE gives up the core at once when another thread wakes.
    #[cfg(target_os = "linux")]
    let policy = NormalThreadSchedulePolicy::Idle;
    #[cfg(not(target_os = "linux"))]
    let policy = NormalThreadSchedulePolicy::Other;
    let policy = ThreadSchedulePolicy::Normal(policy);
    set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, policy)
}
