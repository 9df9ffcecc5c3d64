//! The archive's indexes, and the request lookup (journal/archive-segments.md).
//!
//! The records form chunks: each ends with the first record that takes it to 8 MiB.
//! The requests of the newest chunks are in memtables. A background thread then writes the chunk's
//! indexes as a run, and others merge runs. A run has one filter per key. The requests of the full runs
//! are also in partitions by hash, so a lookup takes about ten probes or one read at any age
//! (journal/request-partitions.md). Every candidate is compared with its record, so answers are exact.
//!
//! | module | job |
//! |---|---|
//! | `memtable`, `recent`, `offset_cache`, `tail` | the latest requests |
//! | `run`, `run_file`, `table`, `filter`, `builder`, `rebuild` | the runs |
//! | `partition`, `page`, `partition_set`, `partition_merge`, `key_filter` | the partitions |
//! | `filter_budget`, `filter_queue`, `filters` | which filters are in memory |
//! | `catalog`, `view` | the files in use, and the background tasks |
//! | `prepare`, `probes`, `read_pool`, `read_ahead`, `wait_limit`, `result_cache` | the reads before a batch of lookups |
//! | `lookup`, `placeholders` | one exact lookup |

pub(super) mod builder;
mod candidates;
mod catalog;
mod filter;
mod filter_budget;
mod filter_loading;
mod filter_queue;
mod filters;
mod key_filter;
mod lookup;
mod memory;
mod memtable;
mod offset_cache;
pub(super) mod page;
pub(super) mod partition;
mod partition_merge;
mod partition_set;
mod placeholders;
mod prepare;
mod probes;
mod read_ahead;
mod read_pool;
mod rebuild;
mod recent;
mod result_cache;
pub(super) mod run;
mod run_file;
mod table;
pub mod tail;
pub mod terms;
mod view;
mod wait_limit;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::JoinHandle;

use foldhash::HashMap;

use self::builder::Builder;
pub use self::catalog::Catalog;
use self::catalog::TaskKind;
use self::filter_budget::KeyUsage;
use self::memtable::Memtable;
use self::offset_cache::OffsetCache;
pub use self::partition_set::PartitionScrub;
use self::placeholders::PlaceholderIndex;
pub use self::prepare::PlannedLookup;
use self::prepare::{RetryReads, SpeculativeReads};
use self::read_pool::ReadPool;
use self::recent::{CHUNKS_PER_WINDOW, RecentFilter};
use self::result_cache::ResultCache;
pub use self::run::{Run, parse_file_name, remove_other_files};
pub use self::run_file::{FILE_HEADER_LEN as RUN_HEADER_LEN, IndexFileVerifier, RunFile};
pub use self::tail::TailIndex;
pub use self::terms::{CachedIdHash, TermHasher};
use self::terms::{Request, ZONE_LEN, mix_bits};
pub use self::view::IndexView;
pub use super::record::Placeholder;
use super::record::{ArchiveRecord, BindingRecord, parse_records_at};
use super::writer::{Writer, start_thread};
use crate::{Result, StorageError, StorageOptions};

const WORKERS: [(&str, TaskKind); 6] = [
    ("archive-index", TaskKind::IndexChunk),
    // With two, small merges go on during a large one.
    ("archive-merge", TaskKind::Merge),
    ("archive-merge", TaskKind::Merge),
    ("archive-filter", TaskKind::LoadFilter),
    ("archive-part", TaskKind::MergePartition),
    ("archive-bloom", TaskKind::BuildKeyFilter),
];
const SCAN_READ_LEN: usize = 256 << 10;
/// Holds a binding with a typical request ID.
const BINDING_READ_LEN: usize = 256;
const MAX_SPARE_COUNT: usize = 4;

/// The appender's view of the indexes.
pub struct RequestIndex {
    catalog: Arc<Catalog>,
    workers: Vec<JoinHandle<()>>,
    hasher: TermHasher,
    /// The catalog's at `version`.
    view: Arc<IndexView>,
    version: u64,
    results: ResultCache,
    /// The catalog's when `results` got its first retry. A repair can replace a cached record.
    repair_count: u64,
    read_pool: ReadPool,
    retry_reads: RetryReads,
    speculative_reads: SpeculativeReads,
    max_awaited_read_count: usize,
    /// By key ID, since the last review of the filters.
    lookup_counts: HashMap<u64, u32>,
    /// The closed chunks after the runs, oldest first.
    closed_memtables: VecDeque<Memtable>,
    /// Ends at the archive's end, unless a damaged record has stopped the indexing.
    open_memtable: Memtable,
    spare_memtables: Vec<Memtable>,
    recent_filter: RecentFilter,
    offset_cache: OffsetCache,
    placeholders: PlaceholderIndex,
    closed_chunk_count: u64,
    published_chunk_count: u64,
    /// Where the next zone starts, at the earliest.
    zone_end: u64,
    /// The end of the latest records from another archive.
    copy_end: Option<u64>,
    /// The records of [`Catalog::find_gap`] that are not verified yet. While there is a gap, nothing is indexed.
    unverified_gap: Option<Range<u64>>,
}

impl RequestIndex {
    /// Loads the runs, and indexes the records after them up to the first damaged one.
    pub fn open(catalog: Arc<Catalog>, options: &StorageOptions, writer: &Writer) -> Result<Self> {
        let has_workers = options.thread_count > 1;
        catalog.load_runs(options)?;
        let (version, view) = (catalog.get_version(), Arc::new(catalog.get_view()));
        let coverage = view.runs.last().map(|run| run.get_coverage());
        let (chunk_count, offset) =
            coverage.map_or((0, 0), |last| (last.chunks.end, last.range.end));
        let mut index = Self {
            workers: Vec::new(),
            hasher: catalog.get_hasher(),
            view: view.clone(),
            version,
            results: ResultCache::new(catalog.segments.get_chunk_len()),
            repair_count: 0,
            read_pool: ReadPool::new(catalog.clone(), catalog.get_hasher(), has_workers),
            retry_reads: RetryReads::default(),
            speculative_reads: SpeculativeReads::default(),
            max_awaited_read_count: options.index.max_awaited_read_count,
            lookup_counts: HashMap::default(),
            closed_memtables: VecDeque::new(),
            open_memtable: Memtable::new(offset, catalog.segments.get_chunk_len()),
            spare_memtables: Vec::new(),
            recent_filter: RecentFilter::new(offset, catalog.segments.get_chunk_len()),
            offset_cache: OffsetCache::new(catalog.segments.get_chunk_len()),
            placeholders: PlaceholderIndex::default(),
            closed_chunk_count: chunk_count,
            published_chunk_count: chunk_count,
            zone_end: 0,
            copy_end: None,
            unverified_gap: catalog.find_gap(),
            catalog,
        };
        view.runs.iter().for_each(|run| index.add_placeholders(run));
        if has_workers {
            index.recent_filter.populate_memory();
            index.offset_cache.populate_memory();
        }
        for (name, kind) in WORKERS.into_iter().filter(|_| has_workers) {
            let catalog = index.catalog.clone();
            index.workers.push(start_thread(name, move || catalog.run_worker(kind))?);
        }
        match index.index_missing_records(writer) {
            Err(error @ StorageError::DamagedRecord { .. }) => {
                tracing::error!(%error, "lookups will fail until the record is repaired");
            }
            Err(StorageError::NotFetched { .. }) => {}
            result => result?,
        }
        Ok(index)
    }

    pub fn stop_workers(&mut self) {
        self.read_pool.stop_threads();
        if !self.workers.is_empty() {
            self.catalog.stop_workers();
        }
        self.workers.drain(..).for_each(|worker| _ = worker.join());
    }

    /// Indexes the binding that was appended at `range`.
    #[inline]
    pub fn insert_binding<Data>(
        &mut self,
        range: Range<u64>,
        binding: &BindingRecord<Data>,
        id_hash: CachedIdHash,
    ) {
        let term = self.hasher.compute_cached_term(binding.team_id, &binding.request_id, id_hash);
        self.insert_record(range, Some(mix_bits(term, binding.key_id)))
    }

    /// Indexes the record that was appended at `range`. Only a binding has a `request_hash`.
    pub fn insert_record(&mut self, range: Range<u64>, request_hash: Option<u64>) {
        if range.start != self.open_memtable.range.end {
            return;
        }
        if range.start >= self.zone_end {
            self.catalog.add_zone_start(range.start);
            self.zone_end = (range.start + 1).next_multiple_of(ZONE_LEN);
        }
        if let Some(hash) = request_hash {
            self.open_memtable.insert_request(hash, range.start);
            self.recent_filter.insert_request(hash);
            self.offset_cache.insert_offset(hash, range.start);
        }
        self.open_memtable.range.end = range.end;
        let chunk_len = self.catalog.segments.get_chunk_len();
        if range.end - self.open_memtable.range.start >= chunk_len {
            let next_memtable = match self.spare_memtables.pop() {
                Some(spare) => spare.reset(range.end),
                None => Memtable::new(range.end, chunk_len),
            };
            let memtable = std::mem::replace(&mut self.open_memtable, next_memtable);
            self.closed_memtables.push_back(memtable);
            self.closed_chunk_count += 1;
            if self.closed_chunk_count.is_multiple_of(CHUNKS_PER_WINDOW) {
                self.recent_filter.start_window(range.end);
            }
        }
    }

    /// Indexes `records` from another archive, which were appended at `offset`.
    pub fn insert_copied_records(&mut self, records: &[u8], offset: u64) -> Result<()> {
        if self.copy_end.replace(offset + records.len() as u64) != Some(offset) {
            self.catalog.record_copy_start(offset);
        }
        self.insert_records(records, offset)
    }

    /// Passes the closed chunks to the builder. `writer` must be flushed.
    pub fn flush(&mut self, writer: &Writer) -> Result<()> {
        match self.index_missing_records(writer) {
            Err(StorageError::DamagedRecord { .. } | StorageError::NotFetched { .. }) => {}
            result => result?,
        }
        self.publish_closed_chunks()
    }

    /// Returns the ranges that consecutive placeholders fill, as they were indexed.
    pub fn list_placeholder_ranges(&self) -> Vec<Range<u64>> {
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        let placeholders = self.view.runs.iter().flat_map(|run| &run.footer.placeholders.0);
        let mut ranges = Vec::<Range<u64>>::new();
        for Placeholder { range, .. } in
            placeholders.chain(memtables.flat_map(|memtable| &memtable.placeholders))
        {
            match ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range.clone()),
            }
        }
        ranges
    }

    /// Returns false while a damaged record stops the indexing.
    pub fn is_complete(&self, writer: &Writer) -> bool {
        self.open_memtable.range.end == writer.len()
    }

    pub fn list_unknown_ranges(&self) -> Vec<Range<u64>> {
        self.placeholders.list_unknown_ranges()
    }

    /// Returns the offsets of the records that must be indexed again.
    pub fn take_stale_offsets(&mut self) -> Vec<u64> {
        let mut offsets = self.placeholders.list_replaced_offsets(&self.catalog);
        offsets.extend(self.verify_gap().ok().flatten());
        offsets.extend(self.catalog.take_stale_offsets());
        offsets
    }

    /// Returns `None` while a damaged record stops the indexing, as the earlier file knows more.
    pub fn create_tail_index(&self, writer: &Writer) -> Option<TailIndex> {
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        let start = self.closed_memtables.front().unwrap_or(&self.open_memtable).range.start;
        let chunk_starts = memtables.clone().map(|memtable| memtable.range.start);
        (self.is_complete(writer) && start < writer.len()).then(|| TailIndex {
            hash_key: self.hasher.get_key(),
            range: start..writer.len(),
            zone_starts: chunk_starts.chain(self.catalog.list_zone_starts()).collect(),
            bindings: memtables.clone().flat_map(|memtable| &memtable.bindings).copied().collect(),
            placeholders: memtables.flat_map(|memtable| &memtable.placeholders).cloned().collect(),
        })
    }

    /// Implements `Archive::review_filters`.
    pub fn review_filters(
        &mut self,
        exhausted_keys: impl IntoIterator<Item = u64>,
        list_peak_rates: impl FnOnce() -> Vec<(u64, u64)> + Send + 'static,
    ) -> Result<()> {
        self.results.expire_retries();
        let lookup_counts = self.lookup_counts.drain().collect();
        let exhausted_keys = exhausted_keys.into_iter().collect();
        self.catalog.request_review(Box::new(move || KeyUsage {
            lookup_counts,
            exhausted_keys,
            peak_rates: list_peak_rates().into_iter().collect(),
        }));
        self.catalog.run_inline_tasks()
    }

    fn publish_closed_chunks(&mut self) -> Result<()> {
        if self.published_chunk_count != self.closed_chunk_count {
            self.published_chunk_count = self.closed_chunk_count;
            self.catalog.record_closed_chunks(self.closed_chunk_count);
        }
        self.catalog.run_inline_tasks()?;
        self.update_view();
        Ok(())
    }

    pub fn index_missing_records(&mut self, writer: &Writer) -> Result<()> {
        if self.verify_gap()?.is_some() {
            return Err(StorageError::NotFetched {
                file: "the runs after a repaired record".into(),
            });
        }
        let mut verified_end = 0;
        while self.open_memtable.range.end < writer.len() {
            let offset = self.open_memtable.range.end;
            // Before the read, so that a concurrent repair cannot pass outdated bytes.
            let range = verified_end.max(offset)..offset + SCAN_READ_LEN as u64;
            verified_end = verified_end.max(self.catalog.checksums.verify_range(range)?);
            let records = writer.read_records(offset, SCAN_READ_LEN)?;
            self.insert_records(&records, offset)?;
            if self.open_memtable.range.end <= self.catalog.segments.get_flushed_len() {
                self.catalog.checksums.insert_records(offset, &records)?;
                self.publish_closed_chunks()?;
                self.catalog.wait_for_builder();
            }
        }
        Ok(())
    }

    /// Returns the start of the gap before the detached runs, if there is one. Fails while it has a damaged record.
    fn verify_gap(&mut self) -> Result<Option<u64>> {
        let Some(gap) = &mut self.unverified_gap else { return Ok(None) };
        let Catalog { segments, checksums, .. } = &*self.catalog;
        let is_cancelled = &AtomicBool::new(false);
        let result =
            Builder { segments, checksums, hasher: self.hasher, is_cancelled }.verify_records(gap);
        // The repair's scans start there.
        self.catalog.add_zone_start(gap.start);
        result.map(|()| Some(self.view.get_indexed_len()))
    }

    fn insert_records(&mut self, records: &[u8], offset: u64) -> Result<()> {
        for item in parse_records_at(records, offset) {
            let (range, record) = item?;
            let range = offset + range.start as u64..offset + range.end as u64;
            match &record {
                ArchiveRecord::Binding(binding) => {
                    self.insert_binding(range, binding, CachedIdHash::default())
                }
                ArchiveRecord::Blob { .. } => self.insert_record(range, None),
                ArchiveRecord::Placeholder(requests) => {
                    let placeholder = [Placeholder { range: range.clone(), requests: *requests }];
                    self.catalog.segments.add_placeholder_suspect(range.clone());
                    self.placeholders.insert_placeholders(&placeholder);
                    self.open_memtable.placeholders.extend(placeholder);
                    self.insert_record(range, None)
                }
            }
        }
        Ok(())
    }

    fn add_placeholders(&mut self, run: &Run) {
        self.placeholders.insert_placeholders(&run.footer.placeholders.0);
        if let Some(placeholder) = run.footer.placeholders.0.first() {
            self.catalog.segments.add_placeholder_suspect(placeholder.range.clone());
        }
    }

    /// Adopts the catalog's runs, and discards the memtables that they cover.
    fn update_view(&mut self) {
        if self.results.has_retries() && self.catalog.get_repair_count() != self.repair_count {
            self.results.clear_retries();
        }
        let version = self.catalog.get_version();
        if version == self.version {
            return;
        }
        let view = Arc::new(self.catalog.get_view());
        let old_view = std::mem::replace(&mut self.view, view.clone());
        self.version = version;
        if view.content_version != old_view.content_version {
            self.results = ResultCache::new(self.catalog.segments.get_chunk_len());
        }
        for run in view.runs.iter().filter(|run| !run.footer.placeholders.0.is_empty()) {
            if !old_view.runs.iter().any(|old_run| Arc::ptr_eq(old_run, run)) {
                self.add_placeholders(run);
            }
        }
        let indexed_len = view.get_indexed_len();
        let count = self.closed_memtables.partition_point(|table| table.range.end <= indexed_len);
        self.spare_memtables.extend(self.closed_memtables.drain(..count));
        let memtables =
            self.spare_memtables.split_off(self.spare_memtables.len().min(MAX_SPARE_COUNT));
        self.catalog.discard_value((old_view, memtables));
    }
}

impl Drop for RequestIndex {
    fn drop(&mut self) {
        self.stop_workers();
    }
}

/// Returns `None` unless `records`, which were read at `offset`, start with a binding.
fn parse_binding(records: &[u8], offset: u64) -> Option<BindingRecord> {
    match parse_records_at(records, offset).next() {
        Some(Ok((_, ArchiveRecord::Binding(binding)))) => Some(binding),
        _ => None,
    }
}

/// Returns the hash of the request of `binding`, with its key ID.
pub fn compute_binding_hash(hasher: &TermHasher, binding: &BindingRecord) -> u64 {
    mix_bits(hasher.compute_request_term(binding.team_id, &binding.request_id), binding.key_id)
}

fn get_request(binding: &BindingRecord) -> Request<'_> {
    (binding.team_id, binding.key_id, &binding.request_id)
}
