//! The hashing threads.
//!
//! Each core has a foreground thread for what requests wait for, and a [`background`] thread for
//! prefetching and tree building. When the background threads get too little time, foreground
//! threads run urgent slices between batches, so that an overloaded signer does not run out of trees.

mod background;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use crate::core::Priority;
use crate::jobs::{Job, JobOutput};
use background::Background;

/// A thread takes at least this many waiting signatures, since fewer leave hash lanes empty.
const MIN_BATCH_LEN: usize = 16;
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
    foreground: Mutex<Foreground<T>>,
    wakeup: Condvar,
    background: Background,
}

struct Foreground<T> {
    sign_tasks: VecDeque<T>,
    jobs: VecDeque<Job>,
    /// When a foreground thread next checks whether urgent slices get their share.
    check_urgent_at: Option<Instant>,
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
            foreground: Mutex::new(Foreground {
                sign_tasks,
                jobs,
                check_urgent_at: None,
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
        let Shared { foreground, wakeup, background, .. } = &*self.0;
        match priority {
            Priority::Demand => {
                foreground.lock().jobs.push_back(job);
                wakeup.notify_one();
            }
            Priority::Prefetch => background.push_prefetch(job),
            Priority::Build => background.push_slice(job),
            Priority::UrgentBuild => {
                background.push_urgent_slice(job);
                let check_urgent_at = &mut foreground.lock().check_urgent_at;
                if check_urgent_at.is_none() {
                    *check_urgent_at = Some(background.restart_urgent_share());
                    wakeup.notify_one();
                }
            }
        }
    }
}

impl<T> Shared<T> {
    fn run_foreground(&self, worker: &impl Worker<T>) {
        while let Some(work) = self.wait_for_work() {
            match work {
                Work::Sign(tasks) => worker.run_sign_tasks(tasks),
                Work::Job(job) => worker.handle_output(job.run()),
                Work::UrgentSlice(job) => {
                    worker.handle_output(self.background.run_urgent_slice(job))
                }
            }
        }
    }

    /// Never waits for a batch to fill: batches form from what arrives while the threads are busy.
    fn wait_for_work(&self) -> Option<Work<T>> {
        let mut foreground = self.foreground.lock();
        while !foreground.is_stopped {
            let task_count = foreground.sign_tasks.len();
            let work = if let Some(slice) = self.take_overdue_slice(&mut foreground) {
                Work::UrgentSlice(slice)
            } else if task_count > 0 {
                let share = task_count.div_ceil(self.thread_count);
                let batch_len = share.clamp(MIN_BATCH_LEN, MAX_BATCH_LEN).min(task_count);
                Work::Sign(foreground.sign_tasks.drain(..batch_len).collect())
            } else if let Some(job) = foreground.jobs.pop_front() {
                Work::Job(job)
            } else {
                match foreground.check_urgent_at {
                    Some(at) => _ = self.wakeup.wait_until(&mut foreground, at),
                    None => self.wakeup.wait(&mut foreground),
                }
                continue;
            };
            let has_more_work = !foreground.sign_tasks.is_empty() || !foreground.jobs.is_empty();
            if has_more_work || matches!(work, Work::UrgentSlice(_)) {
                self.wakeup.notify_one();
            }
            return Some(work);
        }
        None
    }

    /// Returns an urgent slice if they are behind their share, and schedules the next check.
    fn take_overdue_slice(&self, foreground: &mut Foreground<T>) -> Option<Job> {
        let check_at = foreground.check_urgent_at?;
        let now = Instant::now();
        if now < check_at {
            return None;
        }
        foreground.check_urgent_at = self.background.get_urgent_due_time();
        foreground.check_urgent_at.filter(|&due_at| now >= due_at)?;
        self.background.take_urgent_slice()
    }
}
