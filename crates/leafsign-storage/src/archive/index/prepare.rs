//! Prepares the lookups of a batch, so that they then need neither a probe nor the disk.
//!
//! 1. The filters in memory are probed, with the cache misses overlapping.
//! 2. The read pool decides the requests that no filter covers, and the appender waits for that.
//! 3. It reads the records of old retries. Those that it has not read after a short wait are *deferred*.
//!
//! The first two steps can start *speculatively*, while earlier batches are still being applied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use foldhash::{HashMap, HashSet};

use super::RequestIndex;
use super::probes::{HashedLookup, Presence, ProbedLookup};
use super::read_ahead::{ReadResult, ReadTask};
use super::read_pool::FinishedRead;
use super::result_cache::{ListedRecords, RequestKey};
use super::terms::{CachedIdHash, Request, mix_bits};
use super::wait_limit::{WAIT_TIMEOUT, WaitLimit};
use crate::archive::Archive;
use crate::{Result, StorageError};

const TYPICAL_BATCH_LEN: usize = 512;
/// A team's further retries are deferred without a read.
const MAX_TEAM_READ_COUNT: usize = 4096;
/// Further requests get no speculative read.
const MAX_SPECULATIVE_COUNT: usize = 32 << 10;
/// Speculation costs a second probe, so it ends after this many batches without a read.
const SPECULATED_BATCH_COUNT: u32 = 64;

/// A request whose lookup follows.
pub struct PlannedLookup<Id> {
    pub team_id: u32,
    pub key_id: u64,
    pub request_id: Id,
    pub id_hash: CachedIdHash,
    /// Whether the caller can answer the request later instead.
    pub is_deferrable: bool,
}

/// The deferrable reads that have not finished.
#[derive(Default)]
pub struct RetryReads {
    running: HashSet<RequestKey>,
    /// By team ID. No count is 0.
    team_counts: HashMap<u32, usize>,
    /// The requests of the last batch that have no result yet.
    deferred: HashSet<RequestKey>,
    wait_limit: WaitLimit,
}

#[derive(Default)]
pub struct SpeculativeReads {
    running: HashSet<RequestKey>,
    /// Of [`SPECULATED_BATCH_COUNT`].
    remaining_batch_count: u32,
}

impl Archive {
    /// Returns whether recent batches have needed the disk, so that [`Self::start_lookups`] saves time.
    pub fn expects_reads(&mut self) -> bool {
        self.index.get_mut().speculative_reads.remaining_batch_count > 0
    }

    /// Starts the reads that a later [`Self::prepare_lookups`] of `lookups` would wait for. It changes
    /// no result, and that call need not follow.
    pub fn start_lookups<Id: AsRef<str>>(
        &mut self,
        lookups: impl IntoIterator<Item = PlannedLookup<Id>>,
    ) -> Result<()> {
        let index = self.index.get_mut();
        let lookups = index.hash_lookups(lookups);
        index.start_speculative_reads(&lookups)
    }
}

impl RequestIndex {
    /// Implements `Archive::prepare_lookups`.
    pub fn prepare_lookups<Id: AsRef<str>>(
        &mut self,
        lookups: impl IntoIterator<Item = PlannedLookup<Id>>,
    ) -> Result<bool> {
        self.update_view();
        self.results.unbound_batch_start = None;
        self.retry_reads.deferred.clear();
        if !self.retry_reads.running.is_empty() {
            self.store_deferrable(self.read_pool.take_finished(None));
        }
        let lookups = self.hash_lookups(lookups);
        self.finish_speculative_reads(&lookups);
        let (mut required, mut deferrable, mut are_all_absent) = (Vec::new(), Vec::new(), true);
        let mut expects_reads = false;
        for ProbedLookup { lookup, probe, presence } in self.probe_memory(&lookups) {
            let create_task = |needs_records| ReadTask {
                view: self.view.clone(),
                probe,
                team_id: lookup.team_id,
                needs_records,
            };
            expects_reads |= presence == Presence::Unknown;
            match (presence, lookup.is_deferrable) {
                (Presence::Recent, _) => are_all_absent = false,
                (Presence::Likely, true) => deferrable.push(create_task(true)),
                (_, is_deferrable) => required.push(create_task(!is_deferrable)),
            }
        }
        let batch_count = &mut self.speculative_reads.remaining_batch_count;
        *batch_count =
            if expects_reads { SPECULATED_BATCH_COUNT } else { batch_count.saturating_sub(1) };
        if !required.is_empty() {
            for (task, result) in self.read_pool.run_required(required)? {
                match result {
                    ReadResult::Listed(records) if records.is_empty() => {
                        // The probe has covered the closed memtables.
                        self.results.insert_absent(task.get_key(), self.open_memtable.range.start)
                    }
                    _ if !task.needs_records => {
                        deferrable.push(ReadTask { needs_records: true, ..task })
                    }
                    result => {
                        are_all_absent = false;
                        self.store_result(&task, result);
                    }
                }
            }
        }
        if !deferrable.is_empty() {
            let requests = Vec::from_iter(deferrable.iter().map(ReadTask::get_key));
            self.read_retries(deferrable)?;
            requests.into_iter().for_each(|it| are_all_absent &= self.cache_false_match(it));
        }
        are_all_absent &= self.placeholders.is_empty();
        let flushed_len = self.catalog.segments.get_flushed_len();
        if are_all_absent && self.open_memtable.range.end == flushed_len {
            self.results.unbound_batch_start = Some(flushed_len);
        }
        Ok(are_all_absent)
    }

    /// Returns whether a finished read shows that no run lists `request`, which a filter has matched.
    /// The probe must have covered the closed memtables.
    fn cache_false_match(&mut self, request: RequestKey) -> bool {
        let is_absent = self.results.find_retry(request).is_some_and(|listed| {
            listed.records.is_empty() && listed.end >= self.view.get_indexed_len()
        });
        if is_absent {
            self.results.insert_absent(request, self.open_memtable.range.start);
        }
        is_absent
    }

    pub fn has_deferred(&self) -> bool {
        !self.retry_reads.deferred.is_empty()
    }

    pub fn is_deferred(&self, (team_id, key_id, request_id): Request) -> bool {
        let term = self.hasher.compute_request_term(team_id, request_id);
        self.retry_reads.deferred.contains(&(term, key_id))
    }

    fn hash_lookups<Id: AsRef<str>>(
        &self,
        lookups: impl IntoIterator<Item = PlannedLookup<Id>>,
    ) -> Vec<HashedLookup> {
        let mut hashed = Vec::with_capacity(TYPICAL_BATCH_LEN);
        // Unlike `collect`, `for_each` runs nested iterators as nested loops.
        lookups.into_iter().for_each(|lookup| {
            let PlannedLookup { team_id, key_id, request_id, id_hash, is_deferrable } = lookup;
            let term = self.hasher.compute_cached_term(team_id, request_id.as_ref(), id_hash);
            hashed.push(HashedLookup {
                request: (term, key_id),
                hash: mix_bits(term, key_id),
                team_id,
                is_deferrable,
            })
        });
        hashed
    }

    fn start_speculative_reads(&mut self, lookups: &[HashedLookup]) -> Result<()> {
        self.update_view();
        self.finish_speculative_reads(&[]);
        let mut tasks = Vec::new();
        for ProbedLookup { lookup, probe, presence } in self.probe_memory(lookups) {
            let running = &mut self.speculative_reads.running;
            if presence == Presence::Unknown
                && running.len() < MAX_SPECULATIVE_COUNT
                && running.insert(lookup.request)
            {
                let (view, team_id) = (self.view.clone(), lookup.team_id);
                tasks.push(ReadTask { view, probe, team_id, needs_records: false });
            }
        }
        if tasks.is_empty() {
            return Ok(());
        }
        self.speculative_reads.remaining_batch_count = SPECULATED_BATCH_COUNT;
        self.read_pool.start_speculative(tasks)
    }

    /// Caches the results of the finished speculative reads, and waits for those of `lookups`.
    fn finish_speculative_reads(&mut self, lookups: &[HashedLookup]) {
        let (running, mut awaited) = (&mut self.speculative_reads.running, lookups);
        let mut needs_result = false;
        while !running.is_empty() {
            for (task, result) in self.read_pool.take_speculative(needs_result) {
                running.remove(&task.get_key());
                // The preparation repeats any other read, and handles its result.
                if matches!(result, ReadResult::Listed(records) if records.is_empty())
                    && task.view.content_version == self.view.content_version
                {
                    self.results.insert_absent(task.get_key(), task.view.get_indexed_len());
                }
            }
            let Some(index) = awaited.iter().position(|it| running.contains(&it.request)) else {
                return;
            };
            (awaited, needs_result) = (&awaited[index..], true);
        }
    }

    /// Starts `tasks`, and waits briefly for those of the teams that have few.
    fn read_retries(&mut self, mut tasks: Vec<ReadTask>) -> Result<()> {
        let RetryReads { running, team_counts, deferred, wait_limit } = &mut self.retry_reads;
        let mut awaited = BTreeMap::from_iter(tasks.iter().map(|it| (it.get_key(), it.team_id)));
        deferred.extend(awaited.keys());
        tasks.retain(|task| {
            let count = team_counts.get(&task.team_id).copied().unwrap_or(0);
            let is_new = count < MAX_TEAM_READ_COUNT && running.insert(task.get_key());
            if is_new {
                team_counts.insert(task.team_id, count + 1);
            }
            is_new
        });
        // A simulation must not depend on the clock.
        let start_time = self.read_pool.has_threads().then(Instant::now);
        awaited.retain(|_, team_id| {
            team_counts.get(team_id).is_some_and(|count| *count <= self.max_awaited_read_count)
                && start_time.is_none_or(|now| wait_limit.allows_wait(now, *team_id))
        });
        self.read_pool.start_deferrable(tasks)?;
        let deadline = start_time.map(|time| time + WAIT_TIMEOUT);
        while awaited.keys().any(|request| self.retry_reads.running.contains(request))
            && deadline.is_none_or(|deadline| Instant::now() < deadline)
        {
            self.store_deferrable(self.read_pool.take_finished(deadline));
        }
        if let Some(start_time) = start_time.filter(|_| !awaited.is_empty()) {
            let (now, team_ids) = (Instant::now(), BTreeSet::from_iter(awaited.into_values()));
            self.retry_reads.wait_limit.record_wait(now, now - start_time, team_ids);
        }
        Ok(())
    }

    fn store_deferrable(&mut self, reads: Vec<FinishedRead>) {
        for (task, result) in reads {
            let RetryReads { running, team_counts, .. } = &mut self.retry_reads;
            running.remove(&task.get_key());
            let count = team_counts.remove(&task.team_id).expect("the read was counted") - 1;
            team_counts.extend((count > 0).then_some((task.team_id, count)));
            // The lookup would wait for the rebuild of the run, and with it every other request.
            let awaits_rebuild = matches!(result, ReadResult::Failed(StorageError::Corrupt { .. }))
                && self.catalog.start_rebuilds();
            let awaits_fetch =
                matches!(result, ReadResult::Failed(StorageError::NotFetched { .. }));
            if !awaits_rebuild
                && !awaits_fetch
                && task.view.content_version == self.view.content_version
            {
                self.retry_reads.deferred.remove(&task.get_key());
                self.store_result(&task, result);
            }
        }
    }

    fn store_result(&mut self, task: &ReadTask, result: ReadResult) {
        let listed = match result {
            ReadResult::Listed(records) => {
                ListedRecords { end: task.view.get_indexed_len(), records }
            }
            // The next preparation repeats the reads.
            ReadResult::Failed(StorageError::NotFetched { .. }) => return,
            // The lookup then searches all runs by itself.
            ReadResult::LikelyRetry | ReadResult::Failed(_) => ListedRecords::default(),
        };
        if !self.results.has_retries() {
            self.repair_count = self.catalog.get_repair_count();
        }
        self.results.insert_retry(task.get_key(), listed);
    }
}

impl ReadTask {
    fn get_key(&self) -> RequestKey {
        (self.probe.term, self.probe.key_id)
    }
}
