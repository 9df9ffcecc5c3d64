//! Threads at idle priority, which the kernel preempts as soon as any other thread can run.
//!
//! On a busy machine such a thread can stay preempted for seconds, so it must hold no lock that a
//! request needs. Its queues are lock-free, and a collector thread passes its outputs to the core.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use rustix::time::{ClockId, clock_gettime};

use crate::jobs::{Job, JobOutput};

pub(super) struct Background {
    prefetches: SegQueue<Job>,
    urgent_slices: SegQueue<Job>,
    slices: SegQueue<Job>,
    outputs: SegQueue<JobOutput>,
    runners: Vec<Sleeper>,
    collector: Sleeper,
    /// The CPU time of each finished urgent slice that is not yet counted toward the share.
    urgent_cpu_times: SegQueue<Duration>,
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
            urgent_cpu_times: SegQueue::new(),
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

    pub fn has_urgent_slices(&self) -> bool {
        !self.urgent_slices.is_empty()
    }

    pub fn take_urgent_cpu_time(&self) -> Option<Duration> {
        self.urgent_cpu_times.pop()
    }

    pub fn take_urgent_slice(&self) -> Option<Job> {
        self.urgent_slices.pop()
    }

    /// Runs `slice` on the calling thread, and counts its CPU time toward the share.
    pub fn run_urgent_slice(&self, slice: Job) -> JobOutput {
        let (output, cpu_time) = measure_cpu_time(|| slice.run());
        self.urgent_cpu_times.push(cpu_time);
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

/// Returns the result of `run`, and the CPU time that the calling thread spent in it.
pub(super) fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = get_thread_cpu_time();
    let result = run();
    (result, get_thread_cpu_time().saturating_sub(started_at))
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
