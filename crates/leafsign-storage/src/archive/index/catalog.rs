//! The index state that the appender, the readers and the background threads share, and the tasks
//! that change it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::builder::{Builder, MERGE_FAN_IN};
use super::filter::Filter;
use super::run::Run;
use super::tail::TailWriter;
use super::terms::{Table, TermHasher, ZONE_LEN};
use crate::archive::checksums::Checksums;
use crate::archive::segments::Segments;
use crate::{Result, StorageError};

/// Bounds the duration, the temporary disk space and the temporary memory of one merge.
const MAX_CHUNKS_PER_RUN: u64 = MERGE_FAN_IN.pow(6);
/// Closed chunks without a run, above which a copy or a rebuild waits.
const MAX_PENDING_CHUNK_COUNT: u64 = 4;
/// The filter of this many bindings is read about as fast as one page of a table.
const MAX_INLINE_LOAD_COUNT: u64 = 32 << 10;

pub struct Catalog {
    pub segments: Arc<Segments>,
    pub checksums: Arc<Checksums>,
    /// The lowest offset from which the appender must index the records again.
    pub(super) stale_offset: Mutex<Option<u64>>,
    pub tail_writer: TailWriter,
    state: Mutex<State>,
    state_changed: Condvar,
    /// Counts the changes of `State::runs`.
    version: AtomicU64,
    is_stopping: AtomicBool,
}

/// The tasks that a thread takes. A long merge never delays the other two kinds.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum TaskKind {
    IndexChunk,
    /// Also rebuilds damaged runs.
    Merge,
    /// Also frees what the appender has discarded.
    LoadFilter,
}

#[derive(Default)]
struct State {
    hash_key: [u8; 16],
    has_workers: bool,
    /// They cover a prefix of the archive, in order.
    runs: Vec<Arc<Run>>,
    /// Chunks that are complete and flushed.
    closed_chunk_count: u64,
    /// The first record of each zone after `runs`.
    zone_starts: BTreeSet<u64>,
    /// Keys whose filters stay loaded.
    active_keys: BTreeSet<u64>,
    /// Keys with a filter that is waiting to be loaded.
    loading_keys: BTreeSet<u64>,
    /// The chunks of the running tasks.
    busy_chunks: Vec<Range<u64>>,
    /// The chunks of the tasks that wait for the repair of a record.
    blocked_chunks: Vec<Range<u64>>,
    repair_count: u64,
    running_task_count: usize,
    /// Lengths to which the archive may be truncated, which would discard a run that crosses one.
    checkpoint_lens: [u64; 2],
    copy_start: u64,
    /// The disk's free space at the last checkpoint.
    free_bytes: u64,
    garbage: VecDeque<Box<dyn Send>>,
    failure: Option<String>,
}

enum Task {
    Build { chunks: Range<u64>, start: u64 },
    Merge { chunks: Range<u64>, runs: Vec<Arc<Run>> },
    LoadFilters { key_id: u64 },
    Free(#[expect(dead_code, reason = "it is only dropped")] Box<dyn Send>),
}

impl Catalog {
    pub fn new(segments: Arc<Segments>, checksums: Arc<Checksums>) -> Self {
        Self {
            segments,
            checksums,
            stale_offset: Mutex::default(),
            tail_writer: TailWriter::default(),
            state: Mutex::default(),
            state_changed: Condvar::new(),
            version: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Replaces the state with the runs on disk; `new_hash_key` applies if there is none.
    /// No task may be running.
    pub fn load_runs(&self, new_hash_key: [u8; 16], has_workers: bool) -> Result<()> {
        if self.segments.get_flushed_len() == 0 {
            self.tail_writer.remove_file(&*self.segments.file_system)?;
        }
        let runs = Vec::from_iter(
            Run::open_all(&self.segments, &self.tail_writer)?.into_iter().map(Arc::new),
        );
        let hash_key = runs.first().map_or(new_hash_key, |run| run.footer.hash_key);
        let checkpoint_lens = [self.segments.get_flushed_len(); 2];
        let free_bytes = self.segments.file_system.get_free_bytes()?;
        *self.state.lock() =
            State { hash_key, has_workers, runs, checkpoint_lens, free_bytes, ..State::default() };
        self.version.fetch_add(1, Ordering::Release);
        self.is_stopping.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn get_hasher(&self) -> TermHasher {
        TermHasher::new(&self.state.lock().hash_key)
    }

    pub fn list_runs(&self) -> Vec<Arc<Run>> {
        self.state.lock().runs.clone()
    }

    /// Returns the start of a record, such that no record starts between `offset` and it.
    pub fn find_scan_start(&self, offset: u64) -> Result<u64> {
        let state = self.state.lock();
        let index = state.runs.partition_point(|run| run.get_coverage().range.end <= offset);
        let Some(run) = state.runs.get(index).cloned() else {
            let zone_start = state.zone_starts.range(..=offset).next_back().copied();
            return Ok(zone_start.unwrap_or(state.get_indexed_end().1));
        };
        drop(state);
        let zone_start = run.seek(Table::Zone, offset / ZONE_LEN * ZONE_LEN, 0)?.get_entry().term;
        Ok(zone_start.min(run.get_coverage().range.end))
    }

    /// Returns the offset from which the caller must index the records again.
    pub fn take_stale_offset(&self) -> Option<u64> {
        self.stale_offset.lock().take()
    }

    /// Durably removes the file of the run that covers `offset`.
    pub fn remove_run_file(&self, offset: u64) -> Result<()> {
        let (runs, file_system) = (self.list_runs(), &self.segments.file_system);
        let run = runs.iter().find(|run| run.get_coverage().range.contains(&offset));
        run.map_or(Ok(()), |run| {
            file_system.remove_file(&run.file.name)?;
            file_system.sync_directory()
        })
    }

    /// Returns the first record of each zone after the runs.
    pub fn list_zone_starts(&self) -> Vec<u64> {
        self.state.lock().zone_starts.iter().copied().collect()
    }

    pub fn add_zone_start(&self, offset: u64) {
        self.state.lock().zone_starts.insert(offset);
    }

    pub fn record_checkpoint_len(&self, len: u64) -> Result<()> {
        let free_bytes = self.segments.file_system.get_free_bytes()?;
        self.update_state(|state| {
            state.checkpoint_lens = [state.checkpoint_lens[1], len];
            (state.copy_start, state.free_bytes) = (0, free_bytes);
        });
        Ok(())
    }

    pub fn record_copy_start(&self, offset: u64) {
        self.update_state(|state| state.copy_start = offset);
    }

    pub fn record_closed_chunks(&self, chunk_count: u64) {
        self.update_state(|state| state.closed_chunk_count = chunk_count);
    }

    /// Retries the tasks that a damaged record has stopped.
    pub fn record_repair(&self) {
        self.update_state(|state| {
            state.blocked_chunks.clear();
            state.repair_count += 1;
        });
    }

    pub fn get_repair_count(&self) -> u64 {
        self.state.lock().repair_count
    }

    /// Wakes the workers, after a read has marked a run as damaged.
    pub fn notify_workers(&self) {
        self.update_state(|_| ());
    }

    /// Drops `value` on a worker if there is one: freeing filters and files takes milliseconds.
    pub fn discard_value(&self, value: impl Send + 'static) {
        self.update_state(|state| {
            if state.has_workers {
                state.garbage.push_back(Box::new(value));
            }
        });
    }

    /// Returns the filter of `key_id` in `run`, and keeps the key's filters in memory from now on.
    /// Returns `None` while a worker loads it.
    pub fn load_filter(&self, run: &Run, key_index: usize) -> Result<Option<Filter>> {
        if let Some(filter) = &*run.filters[key_index].lock() {
            return Ok(Some(filter.clone()));
        }
        let key = run.footer.keys[key_index];
        let mut state = self.state.lock();
        state.active_keys.insert(key.key_id);
        if state.has_workers && key.binding_count > MAX_INLINE_LOAD_COUNT {
            if state.loading_keys.insert(key.key_id) {
                self.state_changed.notify_all();
            }
            return Ok(None);
        }
        drop(state);
        let filter = run.read_filter(key_index)?;
        *run.filters[key_index].lock() = Some(filter.clone());
        Ok(Some(filter))
    }

    pub fn is_key_active(&self, key_id: u64) -> bool {
        self.state.lock().active_keys.contains(&key_id)
    }

    pub fn unload_filters(&self, key_id: u64) {
        let mut state = self.state.lock();
        state.active_keys.remove(&key_id);
        let take_filter = |run: &Arc<Run>| run.filters[run.find_key(key_id)?].lock().take();
        let filters = Vec::from_iter(state.runs.iter().filter_map(take_filter));
        drop(state);
        self.discard_value(filters);
    }

    pub fn get_filter_len(&self) -> u64 {
        let runs = self.list_runs();
        let filters = runs.iter().flat_map(|run| &run.filters);
        filters.filter_map(|filter| Some(filter.lock().as_ref()?.as_bytes().len() as u64)).sum()
    }

    /// Runs the available tasks, unless workers do. Fails if any task has had an I/O error.
    pub fn run_inline_tasks(&self) -> Result<()> {
        let mut state = self.state.lock();
        while !state.has_workers
            && [TaskKind::Merge, TaskKind::IndexChunk]
                .into_iter()
                .any(|kind| self.run_next_task(&mut state, kind))
        {}
        state.failure.as_ref().map_or(Ok(()), |failure| {
            let cause = io::Error::other(failure.clone());
            Err(StorageError::from_io("build", "an archive index", cause))
        })
    }

    /// Runs the tasks of `kind` until `stop_workers` is called.
    pub fn run_worker(&self, kind: TaskKind) {
        let mut state = self.state.lock();
        while !self.is_stopping.load(Ordering::Relaxed) {
            if !self.run_next_task(&mut state, kind) {
                self.state_changed.wait(&mut state);
            }
        }
    }

    pub fn stop_workers(&self) {
        self.update_state(|_| self.is_stopping.store(true, Ordering::Relaxed));
    }

    /// Waits until few closed chunks lack a run, which bounds the memtables.
    pub fn wait_for_builder(&self) {
        self.state_changed.wait_while(&mut self.state.lock(), |state| {
            state.closed_chunk_count > state.get_indexed_end().0 + MAX_PENDING_CHUNK_COUNT
                && state.can_progress()
        });
    }

    pub fn wait_until_idle(&self) {
        self.state_changed.wait_while(&mut self.state.lock(), |state| {
            let has_task = state.running_task_count > 0
                || state.find_chunk_task().or_else(|| state.find_merge_task()).is_some()
                || !state.loading_keys.is_empty()
                || !state.garbage.is_empty();
            has_task && state.has_workers && state.failure.is_none()
        });
    }

    /// Returns once the damaged runs are rebuilt. Fails if that needs a damaged record.
    pub fn wait_for_rebuilds(&self) -> Result<()> {
        // A blocked task runs again, and reports its record again.
        self.record_repair();
        self.run_inline_tasks()?;
        let mut state = self.state.lock();
        let has_damaged_run = |state: &State| state.runs.iter().any(|run| run.file.is_damaged());
        (self.state_changed)
            .wait_while(&mut state, |state| has_damaged_run(state) && state.can_progress());
        match self.segments.get_first_suspect() {
            Some(offset) if has_damaged_run(&state) => {
                Err(self.segments.report_damage(offset, "is needed to rebuild an index"))
            }
            _ => Ok(()),
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.state_changed.notify_all();
    }

    /// Runs one task with `state` unlocked. Returns false if there is none.
    fn run_next_task(&self, state: &mut MutexGuard<'_, State>, kind: TaskKind) -> bool {
        let Some(task) = state.take_task(kind) else { return false };
        let chunks = match &task {
            Task::Build { chunks, .. } | Task::Merge { chunks, .. } => Some(chunks.clone()),
            _ => None,
        };
        let (hasher, repair_count) = (TermHasher::new(&state.hash_key), state.repair_count);
        state.busy_chunks.extend(chunks.clone());
        state.running_task_count += 1;
        let result = MutexGuard::unlocked(state, || self.run_task(task, hasher));
        state.running_task_count -= 1;
        state.busy_chunks.retain(|busy| Some(busy) != chunks.as_ref());
        match result {
            Ok(()) => {}
            Err(StorageError::DamagedRecord { .. }) if state.repair_count != repair_count => {}
            Err(StorageError::DamagedRecord { .. }) => state.blocked_chunks.extend(chunks),
            // The input that failed its checksum is the next task.
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "an index is damaged")
            }
            Err(error) => state.failure = Some(error.to_string()),
        }
        self.state_changed.notify_all();
        true
    }

    fn run_task(&self, task: Task, hasher: TermHasher) -> Result<()> {
        let builder = Builder {
            segments: &self.segments,
            checksums: &self.checksums,
            hasher,
            is_cancelled: &self.is_stopping,
        };
        match task {
            Task::Build { chunks, start } => self.install_run(builder.build_run(chunks, start)?),
            Task::Merge { runs, .. } => self.install_run(builder.merge_runs(&runs)?),
            Task::LoadFilters { key_id } => {
                for run in self.list_runs() {
                    let index = run.find_key(key_id);
                    if let Some(index) = index.filter(|&index| run.filters[index].lock().is_none())
                    {
                        let filter = run.read_filter(index)?;
                        if self.state.lock().active_keys.contains(&key_id) {
                            *run.filters[index].lock() = Some(filter);
                        }
                    }
                }
                Ok(())
            }
            Task::Free(_) => Ok(()),
        }
    }

    /// Puts `run` in the place of the runs that it covers, and removes their files.
    fn install_run(&self, run: Run) -> Result<()> {
        let (run, mut state) = (Arc::new(run), self.state.lock());
        let _inactive_filters: Vec<_> = (run.footer.keys.iter().zip(&run.filters))
            .filter(|(key, _)| !state.active_keys.contains(&key.key_id))
            .map(|(_, filter)| filter.lock().take())
            .collect();
        let indices = state.locate_runs(&run.get_coverage().chunks);
        let replaced = Vec::from_iter(state.runs.splice(indices, [run.clone()]));
        state.zone_starts = state.zone_starts.split_off(&run.get_coverage().range.end);
        self.version.fetch_add(1, Ordering::Release);
        drop(state);
        let names = replaced.iter().map(|replaced| &replaced.file.name);
        names
            .filter(|name| **name != run.file.name)
            .try_for_each(|name| self.segments.file_system.remove_file(name))
    }
}

impl State {
    /// Returns the number and the offset of the first chunk without a run.
    fn get_indexed_end(&self) -> (u64, u64) {
        let coverage = self.runs.last().map(|run| run.get_coverage());
        coverage.map_or((0, 0), |coverage| (coverage.chunks.end, coverage.range.end))
    }

    /// Returns the indices of the runs that start in `chunks`.
    fn locate_runs(&self, chunks: &Range<u64>) -> Range<usize> {
        let count_before = |number| {
            self.runs.partition_point(|run: &Arc<Run>| run.get_coverage().chunks.start < number)
        };
        count_before(chunks.start)..count_before(chunks.end)
    }

    fn can_progress(&self) -> bool {
        self.has_workers && self.failure.is_none() && self.blocked_chunks.is_empty()
    }

    fn is_available(&self, chunks: &Range<u64>) -> bool {
        let mut unavailable = self.busy_chunks.iter().chain(&self.blocked_chunks);
        unavailable.all(|other| other.end <= chunks.start || chunks.end <= other.start)
    }

    fn take_task(&mut self, kind: TaskKind) -> Option<Task> {
        match kind {
            _ if self.failure.is_some() => None,
            TaskKind::IndexChunk => self.find_chunk_task(),
            TaskKind::Merge => self.find_merge_task(),
            TaskKind::LoadFilter => (self.garbage.pop_front().map(Task::Free))
                .or_else(|| Some(Task::LoadFilters { key_id: self.loading_keys.pop_first()? })),
        }
    }

    fn find_chunk_task(&self) -> Option<Task> {
        let (number, start) = self.get_indexed_end();
        let chunks = number..number + 1;
        (number < self.closed_chunk_count && self.is_available(&chunks))
            .then_some(Task::Build { chunks, start })
    }

    /// Returns a rebuild, or else the smallest merge of an aligned range of chunks.
    fn find_merge_task(&self) -> Option<Task> {
        let damaged = self.runs.iter().filter(|run| run.file.is_damaged());
        let mut coverages = damaged.map(|run| run.get_coverage());
        if let Some(coverage) = coverages.find(|coverage| self.is_available(&coverage.chunks)) {
            let (chunks, start) = (coverage.chunks.clone(), coverage.range.start);
            return Some(Task::Build { chunks, start });
        }
        // Two merges run at once. A skipped one only slows lookups; a full disk stops the replica.
        let max_merge_len = self.free_bytes / 4;
        let is_mergeable = |runs: &&[Arc<Run>]| {
            let (first, last) = (runs[0].get_coverage(), runs[runs.len() - 1].get_coverage());
            let chunk_count = MERGE_FAN_IN * (first.chunks.end - first.chunks.start);
            let mut lens = self.checkpoint_lens.iter().chain([&self.copy_start]);
            // A truncation within the first run discards all the inputs too.
            let kept_range = first.range.end..last.range.end;
            chunk_count <= MAX_CHUNKS_PER_RUN
                && first.chunks.start % chunk_count == 0
                && last.chunks.end == first.chunks.start + chunk_count
                && !lens.any(|len| kept_range.contains(len))
                && runs.iter().map(|run| run.file.get_len()).sum::<u64>() <= max_merge_len
                && self.is_available(&(first.chunks.start..last.chunks.end))
        };
        let candidates = self.runs.windows(MERGE_FAN_IN as usize).filter(is_mergeable);
        let get_chunks = |runs: &[Arc<Run>]| {
            runs[0].get_coverage().chunks.start..runs[runs.len() - 1].get_coverage().chunks.end
        };
        let runs = candidates.min_by_key(|runs| get_chunks(runs).count())?;
        Some(Task::Merge { chunks: get_chunks(runs), runs: runs.to_vec() })
    }
}
