//! The hashing threads.
//!
//! Each core has a foreground thread for what requests wait for, and a [`background`] thread for
//! prefetching and tree building. When the background threads get less than a [`share`], foreground
//! threads run urgent slices between batches, so that an overloaded signer does not run out of trees.

mod background;
mod share;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use crate::core::Priority;
use crate::jobs::{Job, JobOutput};
use background::{Background, measure_cpu_time};
use share::UrgentShare;

/// A thread takes at least this many waiting signatures, since fewer leave hash lanes empty. Each
/// request waits for its whole batch, so more would add latency while other threads are idle.
const MIN_BATCH_LEN: usize = 4;
const MAX_BATCH_LEN: usize = 64;

/// A handle to the queues; `T` is a signature to compute.
pub(crate) struct Pool<T>(Arc<Shared<T>>);

/// What the threads call, always at normal priority.
pub(crate) trait Worker<T>: Send + Sync + 'static {
    fn run_sign_tasks(&self, tasks: Vec<T>);
    fn handle_output(&self, output: JobOutput);
}

struct Shared<T> {
    thread_count: usize,
    /// The origin of the times in `UrgentShare`.
    started_at: Instant,
    foreground: Mutex<Foreground<T>>,
    wakeup: Condvar,
    background: Background,
}

struct Foreground<T> {
    sign_tasks: VecDeque<T>,
    jobs: VecDeque<Job>,
    urgent_share: UrgentShare,
    /// Set when an urgent slice is queued, and cleared when a foreground thread finds none.
    has_urgent_slices: bool,
    is_stopped: bool,
}

type ThreadBody<T> = Box<dyn FnOnce(&Shared<T>) + Send>;

enum Work<T> {
    Sign(Vec<T>),
    Job(Job),
    UrgentSlice(Job),
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(thread_count: usize) -> Self {
        let (sign_tasks, jobs) = (VecDeque::new(), VecDeque::new());
        Self(Arc::new(Shared {
            thread_count,
            started_at: Instant::now(),
            foreground: Mutex::new(Foreground {
                sign_tasks,
                jobs,
                urgent_share: UrgentShare::new(thread_count),
                has_urgent_slices: false,
                is_stopped: false,
            }),
            wakeup: Condvar::new(),
            background: Background::new(thread_count),
        }))
    }

    pub fn start_threads(&self, worker: &Arc<impl Worker<T>>) -> io::Result<()> {
        let spawn = |name: &str, run: ThreadBody<T>| {
            let shared = self.0.clone();
            std::thread::Builder::new().name(name.into()).spawn(move || run(&shared)).map(drop)
        };
        for thread_index in 0..self.0.thread_count {
            let worker = worker.clone();
            spawn("foreground", Box::new(move |shared| shared.run_foreground(&*worker)))?;
            spawn("background", Box::new(move |shared| shared.background.run_jobs(thread_index)))?;
        }
        let worker = worker.clone();
        let handle_output = move |output| worker.handle_output(output);
        spawn("collector", Box::new(|shared| shared.background.collect_outputs(handle_output)))
    }

    /// Makes each thread end after its current job.
    pub fn stop_threads(&self) {
        self.0.foreground.lock().is_stopped = true;
        self.0.wakeup.notify_all();
        self.0.background.stop_threads();
    }

    pub fn push_sign_tasks(&self, tasks: Vec<T>) {
        if !tasks.is_empty() {
            self.0.foreground.lock().sign_tasks.extend(tasks);
            self.0.wakeup.notify_one();
        }
    }

    pub fn push_job(&self, job: Job, priority: Priority) {
        let Shared { foreground, wakeup, background, started_at, .. } = &*self.0;
        match priority {
            Priority::Demand => {
                foreground.lock().jobs.push_back(job);
                wakeup.notify_one();
            }
            Priority::Prefetch => background.push_prefetch(job),
            Priority::Build => background.push_slice(job),
            Priority::UrgentBuild => {
                background.push_urgent_slice(job);
                let mut foreground = foreground.lock();
                if !std::mem::replace(&mut foreground.has_urgent_slices, true) {
                    foreground.urgent_share.restart(started_at.elapsed());
                    wakeup.notify_one();
                }
            }
        }
    }
}

impl<T> Foreground<T> {
    fn has_requests(&self) -> bool {
        !self.sign_tasks.is_empty() || !self.jobs.is_empty()
    }
}

impl<T> Shared<T> {
    fn run_foreground(&self, worker: &impl Worker<T>) {
        while let Some(work) = self.wait_for_work() {
            match work {
                Work::Sign(tasks) => {
                    let ((), cpu_time) = measure_cpu_time(|| worker.run_sign_tasks(tasks));
                    let urgent_share = &mut self.foreground.lock().urgent_share;
                    urgent_share.record_signing(self.started_at.elapsed(), cpu_time);
                }
                Work::Job(job) => worker.handle_output(job.run()),
                Work::UrgentSlice(job) => {
                    worker.handle_output(self.background.run_urgent_slice(job));
                    self.foreground.lock().urgent_share.finish_slice();
                }
            }
        }
    }

    /// Never waits for a batch to fill: batches form from what arrives while the threads are busy.
    fn wait_for_work(&self) -> Option<Work<T>> {
        let mut foreground = self.foreground.lock();
        while !foreground.is_stopped {
            let task_count = foreground.sign_tasks.len();
            let slice_due_at = self.update_urgent_share(&mut foreground);
            let now = self.started_at.elapsed();
            let is_slice_due = slice_due_at.is_some_and(|due_at| self.started_at + now >= due_at);
            let must_serve =
                foreground.has_requests() && foreground.urgent_share.is_request_turn(now);
            let work = if is_slice_due && !must_serve {
                let Some(slice) = self.background.take_urgent_slice() else { continue };
                foreground.urgent_share.start_slice();
                Work::UrgentSlice(slice)
            } else if task_count > 0 {
                let share = task_count.div_ceil(self.thread_count);
                let batch_len = share.clamp(MIN_BATCH_LEN, MAX_BATCH_LEN).min(task_count);
                Work::Sign(foreground.sign_tasks.drain(..batch_len).collect())
            } else if let Some(job) = foreground.jobs.pop_front() {
                Work::Job(job)
            } else {
                match slice_due_at {
                    Some(at) => _ = self.wakeup.wait_until(&mut foreground, at),
                    None => self.wakeup.wait(&mut foreground),
                }
                continue;
            };
            let is_slice = matches!(work, Work::UrgentSlice(_));
            if !is_slice {
                foreground.urgent_share.record_service(now);
            }
            if foreground.has_requests() || is_slice || is_slice_due {
                self.wakeup.notify_one();
            }
            return Some(work);
        }
        None
    }

    /// Counts the finished urgent slices, and returns when a foreground thread must start the next.
    fn update_urgent_share(&self, foreground: &mut Foreground<T>) -> Option<Instant> {
        foreground.has_urgent_slices &= self.background.has_urgent_slices();
        let now = self.started_at.elapsed();
        while let Some(cpu_time) = self.background.take_urgent_cpu_time() {
            foreground.urgent_share.record_building(now, cpu_time);
        }
        let due_at = foreground.urgent_share.get_due_time(now)?;
        foreground.has_urgent_slices.then(|| self.started_at + due_at)
    }
}
