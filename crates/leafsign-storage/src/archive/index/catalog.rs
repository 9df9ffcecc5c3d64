//! The index state that the appender, the readers and the background threads share, and the tasks
//! that change it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::builder::{Builder, MERGE_FAN_IN};
use super::filter_budget::{FilterBudget, KeyUsage};
use super::filter_queue::FilterQueue;
use super::filters::Filters;
use super::key_filter::KeyFilter;
use super::partition::{HashRange, Partition};
use super::partition_set::PartitionSet;
use super::run::{Coverage, Footer, Run};
use super::tail::TailWriter;
use super::terms::{Table, TermHasher, ZONE_LEN};
use super::view::IndexView;
use crate::archive::checksums::Checksums;
use crate::archive::segments::Segments;
use crate::{IndexOptions, Result, StorageError, StorageOptions};

/// Closed chunks without a run, above which a copy or a rebuild waits.
const MAX_PENDING_CHUNK_COUNT: u64 = 4;

/// Runs on the thread of the review, since it can visit every key.
pub type MeasureUsage = Box<dyn FnOnce() -> KeyUsage + Send>;

pub struct Catalog {
    pub segments: Arc<Segments>,
    pub checksums: Arc<Checksums>,
    /// Of the records that the appender must index again.
    pub(super) stale_offsets: Mutex<Vec<u64>>,
    pub tail_writer: TailWriter,
    pub(super) filters: Filters,
    /// Whether this archive may write partitions.
    writes_partitions: AtomicBool,
    state: Mutex<State>,
    state_changed: Condvar,
    /// Counts the changes of [`Self::get_view`].
    version: AtomicU64,
    is_stopping: AtomicBool,
}

/// The tasks that a thread takes. A long merge never delays the other kinds.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum TaskKind {
    IndexChunk,
    /// Also rebuilds damaged runs.
    Merge,
    /// Also reviews the filters, and frees what the appender has discarded.
    LoadFilter,
    MergePartition,
    BuildKeyFilter,
}

impl TaskKind {
    /// In the order in which they run without workers.
    const ALL: [Self; 5] = [
        Self::Merge,
        Self::IndexChunk,
        Self::MergePartition,
        Self::LoadFilter,
        Self::BuildKeyFilter,
    ];
}

#[derive(Default)]
struct State {
    hash_key: [u8; 16],
    has_workers: bool,
    options: IndexOptions,
    /// They cover a prefix of the archive, in order.
    runs: Vec<Arc<Run>>,
    /// See [`Run::open_all`]. No lookup uses them, and every lookup fails while there are any.
    detached_runs: Vec<Arc<Run>>,
    partitions: Arc<PartitionSet>,
    /// See [`IndexView::content_version`].
    content_version: u64,
    /// Chunks that are complete and flushed.
    closed_chunk_count: u64,
    /// The first record of each zone after `runs`.
    zone_starts: BTreeSet<u64>,
    /// What the next review of the filters needs, if one is due.
    key_usage: Option<MeasureUsage>,
    filter_queue: FilterQueue,
    /// Keys with a filter that is waiting to be loaded.
    loading_keys: BTreeSet<u64>,
    /// The chunks of the running tasks.
    busy_chunks: Vec<Range<u64>>,
    /// The chunks of the tasks that wait for the repair or the fetch of a record.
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
    Rebuild(Arc<Run>),
    Merge { chunks: Range<u64>, runs: Vec<Arc<Run>> },
    MergePartition(HashRange),
    LoadFilters { key_id: u64 },
    BuildKeyFilter { key_id: u64 },
    ReviewFilters(MeasureUsage),
    Free(#[expect(dead_code, reason = "it is only dropped")] Box<dyn Send>),
}

impl Catalog {
    pub fn new(segments: Arc<Segments>, checksums: Arc<Checksums>) -> Self {
        Self {
            segments,
            checksums,
            stale_offsets: Mutex::default(),
            tail_writer: TailWriter::default(),
            filters: Filters::default(),
            writes_partitions: AtomicBool::new(false),
            state: Mutex::default(),
            state_changed: Condvar::new(),
            version: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Replaces the state with the runs on disk; `options.hash_seed` applies if there is none.
    /// No task may be running.
    pub fn load_runs(&self, options: &StorageOptions) -> Result<()> {
        if self.segments.get_flushed_len() == 0 {
            self.tail_writer.remove_file(&*self.segments.file_system)?;
        }
        let fill_gap = |previous: Option<&Coverage>, next: &Footer| {
            let builder = Builder {
                segments: &self.segments,
                checksums: &self.checksums,
                hasher: TermHasher::new(&next.hash_key),
                is_cancelled: &AtomicBool::new(false),
            };
            builder.fill_gap(previous, &next.coverage, options.index.max_run_chunk_count)
        };
        let (runs, detached_runs) = Run::open_all(&self.segments, fill_gap, |run, range| {
            self.tail_writer.save_run(&self.segments, run, range)
        })?;
        let [runs, detached_runs] =
            [runs, detached_runs].map(|it| Vec::from_iter(it.into_iter().map(Arc::new)));
        let hash_key = runs.first().map_or(options.hash_seed, |run| run.footer.hash_key);
        let checkpoint_lens = [self.segments.get_flushed_len(); 2];
        let free_bytes = self.segments.file_system.get_free_bytes()?;
        let (has_workers, options) = (options.thread_count > 1, options.index);
        let partitions = PartitionSet::open(
            &*self.segments.file_system,
            &runs,
            &options,
            detached_runs.is_empty(),
        )?
        .into();
        *self.filters.budget.lock() = FilterBudget::new(options.max_filter_len);
        self.filters.key_filters.write().clear();
        *self.state.lock() = State {
            hash_key,
            has_workers,
            options,
            runs,
            detached_runs,
            partitions,
            checkpoint_lens,
            free_bytes,
            ..State::default()
        };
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

    pub fn get_view(&self) -> IndexView {
        let state = self.state.lock();
        IndexView::new(state.runs.clone(), state.partitions.clone(), state.content_version)
    }

    pub fn enable_partitions(&self) {
        if !self.writes_partitions.swap(true, Ordering::Relaxed) {
            self.notify_workers();
        }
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

    /// Returns the offsets of the records that the caller must index again.
    pub fn take_stale_offsets(&self) -> Vec<u64> {
        std::mem::take(&mut self.stale_offsets.lock())
    }

    /// Returns the records between the runs and the detached ones, if there are any.
    pub(super) fn find_gap(&self) -> Option<Range<u64>> {
        let state = self.state.lock();
        Some(state.get_indexed_end().1..state.detached_runs.first()?.get_coverage().range.start)
    }

    /// Durably removes the file of each run that covers one of `offsets`. The filling of that gap checks
    /// that the later runs still fit.
    pub fn remove_covering_runs(&self, offsets: &[u64]) -> Result<()> {
        let (runs, file_system) = (self.list_run_files(), &self.segments.file_system);
        let covers_offset =
            |run: &&Arc<Run>| offsets.iter().any(|it| run.get_coverage().range.contains(it));
        let mut removed = runs.iter().filter(covers_offset).peekable();
        if removed.peek().is_none() {
            return Ok(());
        }
        removed.try_for_each(|run| file_system.remove_file(&run.file.name))?;
        file_system.sync_directory()
    }

    /// Durably removes the files of the run that covers `offset`, and of the later ones.
    pub fn remove_run_file(&self, offset: u64) -> Result<()> {
        let (runs, file_system) = (self.list_run_files(), &self.segments.file_system);
        let mut removed = runs.iter().filter(|run| run.get_coverage().range.end > offset);
        let Some(first) = removed.next() else { return Ok(()) };
        // A start keeps the runs after a missing one, so those must be gone first.
        removed.try_for_each(|run| file_system.remove_file(&run.file.name))?;
        file_system.sync_directory()?;
        file_system.remove_file(&first.file.name)?;
        file_system.sync_directory()
    }

    /// Durably removes the files of the detached runs, if one starts below `offset`.
    pub fn remove_detached_runs(&self, offset: u64) -> Result<()> {
        self.find_gap()
            .filter(|gap| gap.end < offset)
            .map_or(Ok(()), |gap| self.remove_run_file(gap.end))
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

    /// Makes a worker load the filters of `key_id`. Returns false if there is no worker.
    pub(super) fn request_filters(&self, key_id: u64) -> bool {
        let mut state = self.state.lock();
        if state.has_workers && state.loading_keys.insert(key_id) {
            self.state_changed.notify_all();
        }
        state.has_workers
    }

    /// Implements `ArchiveReader::count_unfiltered_keys`.
    pub fn count_unfiltered_keys(&self) -> usize {
        let state = self.state.lock();
        state.filter_queue.count_initial_keys().unwrap_or(usize::from(!state.runs.is_empty()))
    }

    pub fn count_initial_filter_reads(&self) -> u64 {
        self.state.lock().filter_queue.count_initial_reads()
    }

    /// Returns whether a key filter can still repeat an error of another archive's partitions.
    pub fn has_adopted_filter(&self) -> bool {
        self.state.lock().partitions.has_remote_partition()
            || !self.filters.list_adopted_keys().is_empty()
    }

    /// Replaces a review that has not started.
    pub(super) fn request_review(&self, usage: MeasureUsage) {
        self.update_state(|state| state.key_usage = Some(usage));
    }

    /// Runs the available tasks, unless workers do. Fails if any task has had an I/O error.
    pub fn run_inline_tasks(&self) -> Result<()> {
        let mut state = self.state.lock();
        while !state.has_workers
            && TaskKind::ALL.into_iter().any(|kind| self.run_next_task(&mut state, kind))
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
                || self.find_remote_run_task(state).is_some()
                || self.find_partition_task(state).is_some()
                || !state.loading_keys.is_empty()
                || !state.filter_queue.is_empty()
                || state.key_usage.is_some()
                || !state.garbage.is_empty();
            has_task && state.has_workers && state.failure.is_none()
        });
    }

    /// Wakes the workers for the damaged runs. Returns false if they cannot rebuild those by themselves.
    pub(super) fn start_rebuilds(&self) -> bool {
        self.notify_workers();
        self.state.lock().can_progress()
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
            None if has_damaged_run(&state) && self.segments.remote.is_partial() => {
                Err(StorageError::NotFetched { file: "the records of a damaged index".into() })
            }
            _ => Ok(()),
        }
    }

    /// Returns the runs, and then the detached ones.
    pub fn list_run_files(&self) -> Vec<Arc<Run>> {
        let state = self.state.lock();
        state.runs.iter().chain(&state.detached_runs).cloned().collect()
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.state_changed.notify_all();
    }

    fn take_task(&self, state: &mut State, kind: TaskKind) -> Option<Task> {
        match kind {
            _ if state.failure.is_some() => None,
            TaskKind::IndexChunk => state.find_chunk_task(),
            TaskKind::Merge => state.find_merge_task().or_else(|| self.find_remote_run_task(state)),
            TaskKind::MergePartition => self.find_partition_task(state),
            TaskKind::LoadFilter => (state.garbage.pop_front().map(Task::Free))
                .or_else(|| state.key_usage.take().map(Task::ReviewFilters))
                .or_else(|| Some(Task::LoadFilters { key_id: state.loading_keys.pop_first()? })),
            TaskKind::BuildKeyFilter => {
                Some(Task::BuildKeyFilter { key_id: state.filter_queue.find_next_key()? })
            }
        }
    }

    /// Returns the rebuild of the latest remote run whose records have arrived. An adopted index repeats
    /// its source's errors, so it is no independent check. One rebuild runs at a time, beside the merges.
    fn find_remote_run_task(&self, state: &State) -> Option<Task> {
        let mut remote = state.runs.iter().rev().filter(|run| run.file.is_remote());
        if remote.clone().any(|run| state.busy_chunks.contains(&run.get_coverage().chunks)) {
            return None;
        }
        let run = remote.find(|run| state.is_available(&run.get_coverage().chunks))?;
        // A postponed rebuild only keeps the archive partial; a full disk stops the replica.
        (run.get_coverage().range.start >= self.segments.remote.get_local_start()
            && run.file.get_len() <= state.free_bytes / 2)
            .then(|| Task::Rebuild(run.clone()))
    }

    /// Only one thread takes these, so no range needs to be marked as busy.
    fn find_partition_task(&self, state: &State) -> Option<Task> {
        if !self.writes_partitions.load(Ordering::Relaxed)
            || (state.partitions.full_runs.iter())
                .any(|run| run.file.is_damaged() || run.file.is_remote())
        {
            return None;
        }
        let (range, needed_len) = state.partitions.find_outdated_range()?;
        // A skipped merge only slows lookups; a full disk stops the replica.
        (needed_len <= state.free_bytes / 2).then_some(Task::MergePartition(range))
    }

    /// Runs one task with `state` unlocked. Returns false if there is none.
    fn run_next_task(&self, state: &mut MutexGuard<'_, State>, kind: TaskKind) -> bool {
        let Some(task) = self.take_task(state, kind) else { return false };
        let chunks = match &task {
            Task::Build { chunks, .. } | Task::Merge { chunks, .. } => Some(chunks.clone()),
            Task::Rebuild(run) => Some(run.get_coverage().chunks.clone()),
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
            Err(StorageError::DamagedRecord { .. } | StorageError::NotFetched { .. }) => {
                if state.repair_count == repair_count {
                    state.blocked_chunks.extend(chunks)
                }
            }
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
            Task::Build { chunks, start } => {
                let starts = start..start + self.segments.get_chunk_len();
                self.install_runs(vec![builder.build_chunk_run(chunks, starts)?])
            }
            Task::Rebuild(run) => self.install_runs(builder.rebuild_run(&run)?),
            Task::Merge { runs, .. } => self.install_runs(vec![builder.merge_runs(&runs)?]),
            Task::MergePartition(range) => {
                self.install_partition(builder.merge_partition(&self.get_view().partitions, range)?)
            }
            Task::LoadFilters { key_id } => self.load_run_filters(key_id, None),
            Task::BuildKeyFilter { key_id } => self.build_filters(&builder, key_id),
            Task::ReviewFilters(usage) => {
                let max_len = self.state.lock().options.max_filter_len;
                let key_ids = self.review_filters(usage(), max_len);
                self.update_state(|state| state.filter_queue.replace_keys(key_ids));
                Ok(())
            }
            Task::Free(_) => Ok(()),
        }
    }

    /// Runs the next step of the filters of `key_id`.
    fn build_filters(&self, builder: &Builder<'_>, key_id: u64) -> Result<()> {
        let options = self.state.lock().options;
        let pace_read = |len| {
            let mut state = self.state.lock();
            state.filter_queue.record_read(key_id);
            // A simulation must not depend on the clock.
            if state.has_workers {
                let time = state.filter_queue.schedule_read(
                    Instant::now(),
                    len,
                    options.max_filter_read_rate,
                );
                let is_early = |_: &mut State| {
                    Instant::now() < time && !self.is_stopping.load(Ordering::Relaxed)
                };
                self.state_changed.wait_while_until(&mut state, is_early, time);
            }
            builder.check_cancellation()
        };
        let result = self.run_filter_step(key_id, options.max_filter_len, pace_read);
        if !matches!(result, Ok(true)) {
            let mut state = self.state.lock();
            state.filter_queue.finish_key(key_id);
            // The archive would stay partial while it has this filter.
            if !state.partitions.has_remote_partition()
                && self.filters.find_key_filter(key_id).is_some_and(|it| it.is_adopted())
            {
                self.filters.key_filters.write().remove(&key_id);
            }
        }
        result.map(drop)
    }

    /// Drops `filter` instead if the index has changed since `view`, so that it may lack a request.
    pub(super) fn install_key_filter(&self, key_id: u64, filter: KeyFilter, view: &IndexView) {
        let state = self.state.lock();
        let is_current = state.content_version == view.content_version
            && state.partitions.has_remote_partition() == view.partitions.has_remote_partition();
        let replaced =
            is_current.then(|| self.filters.key_filters.write().insert(key_id, filter.into()));
        drop((state, replaced));
    }

    /// Makes `partition` apply to its range, and removes the file of a wider one that is no longer used.
    fn install_partition(&self, partition: Partition) -> Result<()> {
        let mut state = self.state.lock();
        let old_set = state.partitions.clone();
        Arc::make_mut(&mut state.partitions).insert_partition(partition);
        let new_set = state.partitions.clone();
        if old_set.has_remote_partition() && !new_set.has_remote_partition() {
            state.filter_queue.append_keys(self.filters.list_adopted_keys());
            state.filter_queue.expect_new_filters();
        }
        self.version.fetch_add(1, Ordering::Release);
        drop(state);
        let used_ranges = BTreeSet::from_iter(new_set.list_partitions().map(|it| it.range));
        let mut unused = old_set.list_partitions().filter(|it| !used_ranges.contains(&it.range));
        unused.try_for_each(|it| self.segments.file_system.remove_file(&it.file.name))
    }

    /// Puts the consecutive `runs` in the place of those that they cover, and removes the files of those.
    fn install_runs(&self, runs: Vec<Run>) -> Result<()> {
        runs.iter().for_each(|run| self.filters.remove_ungranted(run));
        let (runs, mut state) = (Vec::from_iter(runs.into_iter().map(Arc::new)), self.state.lock());
        let (first, last) = (runs[0].get_coverage(), runs[runs.len() - 1].get_coverage());
        let indices = state.locate_runs(&(first.chunks.start..last.chunks.end));
        let replaced = Vec::from_iter(state.runs.splice(indices, runs.iter().cloned()));
        if matches!(&replaced[..], [rebuilt] if rebuilt.id != runs[0].id) {
            state.content_version += 1;
            self.filters.key_filters.write().clear();
            state.filter_queue.expect_new_filters();
        }
        if let Some(partitions) = state.partitions.with_runs(&state.runs, &state.options) {
            state.partitions = partitions.into();
        }
        state.zone_starts = state.zone_starts.split_off(&last.range.end);
        self.version.fetch_add(1, Ordering::Release);
        drop(state);
        let names = replaced.iter().map(|replaced| &replaced.file.name);
        names
            .filter(|name| **name != runs[0].file.name)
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

    fn find_chunk_task(&self) -> Option<Task> {
        let (number, start) = self.get_indexed_end();
        let chunks = number..number + 1;
        (number < self.closed_chunk_count && self.is_available(&chunks))
            .then_some(Task::Build { chunks, start })
    }

    /// Returns a rebuild, or else the smallest merge of an aligned range of chunks.
    fn find_merge_task(&self) -> Option<Task> {
        let mut damaged = self.runs.iter().filter(|run| run.file.is_damaged());
        if let Some(run) = damaged.find(|run| self.is_available(&run.get_coverage().chunks)) {
            return Some(Task::Rebuild(run.clone()));
        }
        // Two merges run at once. A skipped one only slows lookups; a full disk stops the replica.
        let max_merge_len = self.free_bytes / 4;
        let is_mergeable = |runs: &&[Arc<Run>]| {
            let (first, last) = (runs[0].get_coverage(), runs[runs.len() - 1].get_coverage());
            let chunk_count = MERGE_FAN_IN * (first.chunks.end - first.chunks.start);
            let mut lens = self.checkpoint_lens.iter().chain([&self.copy_start]);
            // A truncation within the first run discards all the inputs too.
            let kept_range = first.range.end..last.range.end;
            chunk_count <= self.options.max_run_chunk_count
                && first.chunks.start % chunk_count == 0
                && last.chunks.end == first.chunks.start + chunk_count
                && !runs.iter().any(|run| run.file.is_remote())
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
