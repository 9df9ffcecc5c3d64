//! The hashing threads.
//!
//! Each core has a foreground thread for what requests wait for, and a background thread at idle
//! priority for prefetching and tree building, which the kernel preempts as soon as any other
//! thread can run. When the background threads get too little time, foreground threads run urgent
//! slices between batches, so that an overloaded signer does not run out of trees.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

use crate::core::Priority;
use crate::jobs::{Job, JobOutput};

/// A thread takes at least this many waiting signatures, since fewer leave hash lanes empty.
const MIN_BATCH_LEN: usize = 16;
const MAX_BATCH_LEN: usize = 64;
/// Urgent slices are guaranteed one part in this many of the pool's time.
const URGENT_SHARE_DIVISOR: u32 = 2;
/// How far urgent slices may fall behind their share before foreground threads help, and how far
/// ahead they may get.
const URGENT_SLACK: Duration = Duration::from_millis(30);

/// A handle to the queues; `T` is a signature to compute.
pub(crate) struct Pool<T>(Arc<Shared<T>>);

/// What the threads call.
pub(crate) trait Worker<T>: Send + Sync + 'static {
    fn run_sign_tasks(&self, tasks: Vec<T>);
    fn handle_output(&self, output: JobOutput);
    fn handle_background_output(&self, output: JobOutput);
}

/// The two mutexes are separate so that no background thread ever holds the foreground's.
struct Shared<T> {
    thread_count: usize,
    foreground: Mutex<Foreground<T>>,
    foreground_wakeup: Condvar,
    background: Mutex<Background>,
    background_wakeup: Condvar,
    is_stopped: AtomicBool,
}

struct Foreground<T> {
    sign_tasks: VecDeque<T>,
    jobs: VecDeque<Job>,
    /// When a foreground thread next checks whether urgent slices get their share.
    check_urgent_at: Option<Instant>,
}

struct Background {
    prefetches: VecDeque<Job>,
    urgent_slices: VecDeque<Job>,
    slices: VecDeque<Job>,
    /// The time at which the urgent slices run so far amount to exactly their share.
    urgent_due_at: Instant,
}

enum Work<T> {
    Sign(Vec<T>),
    Job(Job),
    CheckUrgent,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(thread_count: usize) -> Self {
        Self(Arc::new(Shared {
            thread_count,
            foreground: Mutex::new(Foreground {
                sign_tasks: VecDeque::new(),
                jobs: VecDeque::new(),
                check_urgent_at: None,
            }),
            foreground_wakeup: Condvar::new(),
            background: Mutex::new(Background {
                prefetches: VecDeque::new(),
                urgent_slices: VecDeque::new(),
                slices: VecDeque::new(),
                urgent_due_at: Instant::now(),
            }),
            background_wakeup: Condvar::new(),
            is_stopped: AtomicBool::new(false),
        }))
    }

    pub fn start_threads<W: Worker<T>>(&self, worker: &Arc<W>) -> io::Result<()> {
        for _ in 0..self.0.thread_count {
            for (name, run) in [
                ("foreground", Shared::run_foreground as fn(&Shared<T>, &W)),
                ("background", Shared::run_background),
            ] {
                let (shared, worker) = (self.0.clone(), worker.clone());
                std::thread::Builder::new()
                    .name(name.into())
                    .spawn(move || run(&shared, &worker))?;
            }
        }
        Ok(())
    }

    /// Makes each thread end after its current job.
    pub fn stop_threads(&self) {
        let _locks = (self.0.foreground.lock(), self.0.background.lock());
        self.0.is_stopped.store(true, Ordering::Relaxed);
        self.0.foreground_wakeup.notify_all();
        self.0.background_wakeup.notify_all();
    }

    pub fn push_sign_tasks(&self, tasks: Vec<T>) {
        if !tasks.is_empty() {
            self.0.foreground.lock().sign_tasks.extend(tasks);
            self.0.foreground_wakeup.notify_one();
        }
    }

    pub fn push_job(&self, job: Job, priority: Priority) {
        let shared = &self.0;
        match priority {
            Priority::Demand => {
                shared.foreground.lock().jobs.push_back(job);
                shared.foreground_wakeup.notify_one();
                return;
            }
            Priority::Prefetch => shared.background.lock().prefetches.push_back(job),
            Priority::Build => shared.background.lock().slices.push_back(job),
            Priority::UrgentBuild => {
                let mut background = shared.background.lock();
                let is_first = background.urgent_slices.is_empty();
                background.urgent_slices.push_back(job);
                if is_first {
                    let due_at = Instant::now() + URGENT_SLACK;
                    background.urgent_due_at = due_at;
                    drop(background);
                    shared.schedule_urgent_check(due_at);
                }
            }
        }
        shared.background_wakeup.notify_one();
    }
}

impl<T> Shared<T> {
    fn run_foreground<W: Worker<T>>(&self, worker: &W) {
        while let Some(work) = self.wait_for_foreground_work() {
            match work {
                Work::Sign(tasks) => worker.run_sign_tasks(tasks),
                Work::Job(job) => worker.handle_output(job.run()),
                Work::CheckUrgent => {
                    if let Some(slice) = self.take_overdue_slice() {
                        worker.handle_output(self.run_urgent_slice(slice));
                    }
                }
            }
        }
    }

    /// Never waits for a batch to fill: batches form from what arrives while the threads are busy.
    fn wait_for_foreground_work(&self) -> Option<Work<T>> {
        let mut foreground = self.foreground.lock();
        while !self.is_stopped.load(Ordering::Relaxed) {
            let task_count = foreground.sign_tasks.len();
            let work = if foreground.check_urgent_at.take_if(|at| Instant::now() >= *at).is_some() {
                Work::CheckUrgent
            } else if task_count > 0 {
                let share = task_count.div_ceil(self.thread_count);
                let batch_len = share.clamp(MIN_BATCH_LEN, MAX_BATCH_LEN).min(task_count);
                Work::Sign(foreground.sign_tasks.drain(..batch_len).collect())
            } else if let Some(job) = foreground.jobs.pop_front() {
                Work::Job(job)
            } else {
                match foreground.check_urgent_at {
                    Some(at) => _ = self.foreground_wakeup.wait_until(&mut foreground, at),
                    None => self.foreground_wakeup.wait(&mut foreground),
                }
                continue;
            };
            if !foreground.sign_tasks.is_empty() || !foreground.jobs.is_empty() {
                self.foreground_wakeup.notify_one();
            }
            return Some(work);
        }
        None
    }

    /// Returns an urgent slice if they are behind their share, and schedules the next check.
    fn take_overdue_slice(&self) -> Option<Job> {
        let mut background = self.background.lock();
        background.urgent_slices.front()?;
        let due_at = background.urgent_due_at;
        let slice = background.urgent_slices.pop_front_if(|_| Instant::now() >= due_at);
        drop(background);
        self.schedule_urgent_check(due_at);
        slice
    }

    fn schedule_urgent_check(&self, at: Instant) {
        self.foreground.lock().check_urgent_at = Some(at);
        self.foreground_wakeup.notify_one();
    }

    fn run_urgent_slice(&self, slice: Job) -> JobOutput {
        let started_at = get_thread_cpu_time();
        let output = slice.run();
        let cpu_time = get_thread_cpu_time().saturating_sub(started_at);
        let earned_time = cpu_time * URGENT_SHARE_DIVISOR / self.thread_count as u32;
        let (now, mut background) = (Instant::now(), self.background.lock());
        background.urgent_due_at = (background.urgent_due_at + earned_time)
            .clamp(now - URGENT_SLACK, now + URGENT_SLACK.max(earned_time));
        output
    }

    fn run_background<W: Worker<T>>(&self, worker: &W) {
        if let Err(error) = lower_thread_priority() {
            tracing::warn!(%error, "tree building runs at normal priority, and may delay requests");
        }
        let mut background = self.background.lock();
        while !self.is_stopped.load(Ordering::Relaxed) {
            let (job, is_urgent) = if let Some(job) = background.prefetches.pop_front() {
                (job, false)
            } else if let Some(slice) = background.urgent_slices.pop_front() {
                (slice, true)
            } else if let Some(slice) = background.slices.pop_front() {
                (slice, false)
            } else {
                self.background_wakeup.wait(&mut background);
                continue;
            };
            drop(background);
            let output = if is_urgent { self.run_urgent_slice(job) } else { job.run() };
            worker.handle_background_output(output);
            background = self.background.lock();
        }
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
