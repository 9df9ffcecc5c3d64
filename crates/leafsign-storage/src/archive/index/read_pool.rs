//! The threads that read the disk for lookups.
//!
//! *Required* reads go first, since the appender waits for them. *Speculative* ones are those that a
//! later batch will require. The *deferrable* ones are those of old retries, which can be answered later,
//! and teams take turns at them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Catalog;
use super::read_ahead::{ReadResult, ReadTask, run_reads};
use super::terms::TermHasher;
use crate::Result;
use crate::archive::writer::start_thread;

const THREAD_COUNT: usize = 8;
/// The reads that one thread has in flight.
const MAX_GROUP_LEN: usize = 16;

pub type FinishedRead = (ReadTask, ReadResult);

pub struct ReadPool {
    shared: Arc<Shared>,
    /// They start at the first read that needs them.
    threads: Vec<JoinHandle<()>>,
    thread_count: usize,
}

struct Shared {
    catalog: Arc<Catalog>,
    hasher: TermHasher,
    state: Mutex<State>,
    task_added: Condvar,
    task_finished: Condvar,
}

#[derive(Default)]
struct State {
    required: ReadQueue,
    speculative: ReadQueue,
    deferrable: TeamQueues<ReadTask>,
    finished_deferrable: Vec<FinishedRead>,
    is_stopping: bool,
}

#[derive(Default)]
struct ReadQueue {
    waiting: VecDeque<ReadTask>,
    finished: Vec<FinishedRead>,
}

/// A round-robin queue.
struct TeamQueues<T> {
    /// By team ID. No queue is empty.
    queues: BTreeMap<u32, VecDeque<T>>,
    turns: VecDeque<u32>,
}

impl ReadPool {
    /// Without `has_threads`, a read runs when the caller waits for it.
    pub fn new(catalog: Arc<Catalog>, hasher: TermHasher, has_threads: bool) -> Self {
        let (state, task_added, task_finished) = Default::default();
        let shared = Arc::new(Shared { catalog, hasher, state, task_added, task_finished });
        Self {
            shared,
            threads: Vec::new(),
            thread_count: if has_threads { THREAD_COUNT } else { 0 },
        }
    }

    pub fn has_threads(&self) -> bool {
        self.thread_count > 0
    }

    /// Returns the results of `tasks`, in any order. The caller runs those that no thread is free for.
    pub fn run_required(&mut self, tasks: Vec<ReadTask>) -> Result<Vec<FinishedRead>> {
        let task_count = tasks.len();
        if task_count <= MAX_GROUP_LEN {
            return Ok(self.shared.run_group(tasks).collect());
        }
        self.start_threads()?;
        let mut state = self.shared.state.lock();
        state.required.waiting.extend(tasks);
        self.shared.wake_threads((task_count - 1) / MAX_GROUP_LEN);
        while state.required.finished.len() < task_count {
            if !self.shared.run_queued_group(&mut state, |state| &mut state.required) {
                self.shared.task_finished.wait(&mut state);
            }
        }
        Ok(std::mem::take(&mut state.required.finished))
    }

    pub fn start_speculative(&mut self, tasks: Vec<ReadTask>) -> Result<()> {
        self.start_threads()?;
        let group_count = tasks.len().div_ceil(MAX_GROUP_LEN);
        self.shared.state.lock().speculative.waiting.extend(tasks);
        self.shared.wake_threads(group_count);
        Ok(())
    }

    /// Returns the finished speculative reads. With `needs_result` it runs or awaits one, which must exist.
    pub fn take_speculative(&self, needs_result: bool) -> Vec<FinishedRead> {
        let mut state = self.shared.state.lock();
        while needs_result && state.speculative.finished.is_empty() {
            if !self.shared.run_queued_group(&mut state, |state| &mut state.speculative) {
                self.shared.task_finished.wait(&mut state);
            }
        }
        std::mem::take(&mut state.speculative.finished)
    }

    pub fn start_deferrable(&mut self, tasks: Vec<ReadTask>) -> Result<()> {
        if !tasks.is_empty() {
            self.start_threads()?;
            let (group_count, mut state) =
                (tasks.len().div_ceil(MAX_GROUP_LEN), self.shared.state.lock());
            tasks.into_iter().for_each(|task| state.deferrable.push_item(task.team_id, task));
            self.shared.wake_threads(group_count);
        }
        Ok(())
    }

    /// Returns the finished deferrable reads, once there is one or at `deadline`.
    /// Without threads it runs the next reads instead of waiting.
    pub fn take_finished(&self, deadline: Option<Instant>) -> Vec<FinishedRead> {
        let mut state = self.shared.state.lock();
        if !self.has_threads() {
            self.shared.run_deferrable_group(&mut state);
        } else if let Some(deadline) = deadline {
            let is_empty = |state: &mut State| state.finished_deferrable.is_empty();
            self.shared.task_finished.wait_while_until(&mut state, is_empty, deadline);
        }
        std::mem::take(&mut state.finished_deferrable)
    }

    pub fn stop_threads(&mut self) {
        self.shared.state.lock().is_stopping = true;
        self.shared.task_added.notify_all();
        self.thread_count = 0;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }

    fn start_threads(&mut self) -> Result<()> {
        while self.threads.len() < self.thread_count {
            // Otherwise a saturated disk would starve the retries.
            let (shared, prefers_retries) = (self.shared.clone(), self.threads.is_empty());
            let run_thread = move || shared.run_thread(prefers_retries);
            self.threads.push(start_thread("archive-read", run_thread)?);
        }
        Ok(())
    }
}

impl Shared {
    fn run_thread(&self, prefers_retries: bool) {
        let mut state = self.state.lock();
        while !state.is_stopping {
            let has_run = self.run_queued_group(&mut state, |state| &mut state.required)
                || (prefers_retries && self.run_deferrable_group(&mut state))
                || self.run_queued_group(&mut state, |state| &mut state.speculative)
                || self.run_deferrable_group(&mut state);
            if !has_run {
                self.task_added.wait(&mut state);
            }
        }
    }

    fn wake_threads(&self, count: usize) {
        (0..count.min(THREAD_COUNT)).for_each(|_| _ = self.task_added.notify_one());
    }

    /// Returns false if no task waits.
    fn run_queued_group(
        &self,
        state: &mut MutexGuard<'_, State>,
        get_queue: fn(&mut State) -> &mut ReadQueue,
    ) -> bool {
        let count = get_queue(state).waiting.len().min(MAX_GROUP_LEN);
        if count > 0 {
            let tasks = get_queue(state).waiting.drain(..count).collect();
            let finished = MutexGuard::unlocked(state, || self.run_group(tasks));
            get_queue(state).finished.extend(finished);
            self.task_finished.notify_one();
        }
        count > 0
    }

    /// Returns false if no task waits.
    fn run_deferrable_group(&self, state: &mut MutexGuard<'_, State>) -> bool {
        let tasks = std::iter::from_fn(|| state.deferrable.pop_item()).take(MAX_GROUP_LEN);
        let tasks = Vec::from_iter(tasks);
        let has_tasks = !tasks.is_empty();
        if has_tasks {
            let finished = MutexGuard::unlocked(state, || self.run_group(tasks));
            state.finished_deferrable.extend(finished);
            self.task_finished.notify_one();
        }
        has_tasks
    }

    fn run_group(&self, tasks: Vec<ReadTask>) -> impl Iterator<Item = FinishedRead> + use<> {
        let results = run_reads(&self.catalog, &self.hasher, &tasks);
        tasks.into_iter().zip(results)
    }
}

impl<T> Default for TeamQueues<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<T> TeamQueues<T> {
    fn push_item(&mut self, team_id: u32, item: T) {
        let queue = self.queues.entry(team_id).or_default();
        if queue.is_empty() {
            self.turns.push_back(team_id);
        }
        queue.push_back(item);
    }

    fn pop_item(&mut self) -> Option<T> {
        let team_id = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&team_id).expect("a team with a turn has a queue");
        let item = queue.pop_front();
        match queue.is_empty() {
            true => _ = self.queues.remove(&team_id),
            false => self.turns.push_back(team_id),
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn teams_take_turns() {
        let mut queues = TeamQueues::default();
        for (team_id, item) in [(7, 'a'), (7, 'b'), (7, 'c'), (7, 'd'), (1, 'x'), (1, 'y')] {
            queues.push_item(team_id, item);
        }
        assert_eq!(String::from_iter(std::iter::from_fn(|| queues.pop_item())), "axbycd");
    }
}
