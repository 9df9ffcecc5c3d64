//! The archive's indexes, and the request lookup (journal/archive-segments.md).
//!
//! The records form chunks: each ends with the first record that takes it to 8 MiB.
//! The requests of the newest chunks are in memtables. A background thread then writes the chunk's
//! indexes as a run, and others merge runs. A run has one filter per key, so a new request almost
//! never needs the disk. Every candidate is compared with its record, so answers are exact.

pub(super) mod builder;
mod catalog;
mod filter;
mod memory;
mod memtable;
mod offset_cache;
mod placeholders;
mod read_ahead;
mod recent;
pub(super) mod run;
mod run_file;
mod table;
pub mod tail;
pub mod terms;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;

use foldhash::HashMap;

pub use self::catalog::Catalog;
use self::catalog::TaskKind;
use self::filter::Filter;
use self::memtable::Memtable;
use self::offset_cache::OffsetCache;
use self::placeholders::{PlaceholderIndex, read_repaired_binding};
use self::recent::{CHUNKS_PER_GENERATION, RecentFilter};
pub use self::run::{Run, parse_file_name, remove_other_files};
pub use self::tail::TailIndex;
use self::terms::{END_TERM, Request, Table, TermHasher, ZONE_LEN, mix_bits};
pub use super::record::Placeholder;
use super::record::{BindingRecord, Record, parse_records_at};
use super::segments::PLACEHOLDER_DETAIL;
use super::writer::{Writer, start_thread};
use crate::{Result, StorageError, StorageOptions};

const WORKERS: [(&str, TaskKind); 4] = [
    ("archive-index", TaskKind::IndexChunk),
    // With two, small merges go on during a large one.
    ("archive-merge", TaskKind::Merge),
    ("archive-merge", TaskKind::Merge),
    ("archive-filter", TaskKind::LoadFilter),
];
const SCAN_READ_LEN: usize = 256 << 10;
/// Holds a binding with a typical request ID.
const BINDING_READ_LEN: usize = 256;
/// The cache misses of this many requests fit the TLB.
const PREFETCH_BATCH_ITEM_COUNT: usize = 64;
const MAX_SPARE_COUNT: usize = 4;
const ABSENT_CACHE_COUNT: usize = 8192;
/// A retired key with this many lookups between two calls of `retire_key` has its filters in memory.
const MIN_FILTERED_LOOKUP_COUNT: u32 = 256;

/// The appender's view of the indexes. Lookups take no lock unless the view is out of date.
pub struct RequestIndex {
    catalog: Arc<Catalog>,
    workers: Vec<JoinHandle<()>>,
    hasher: TermHasher,
    /// The runs at catalog version `version`.
    runs: Vec<RunView>,
    version: u64,
    /// A direct-mapped cache of `(term, key_id)` pairs that no closed chunk contains.
    absent_requests: Vec<(u64, u64)>,
    /// The other pairs of the last `prefetch_requests`.
    possible_retries: Vec<(u64, u64)>,
    /// The lookups of each retired key since it was last retired.
    retired_keys: HashMap<u64, u32>,
    /// The closed chunks after `runs`, oldest first.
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
}

/// A run, with the filters that lookups have needed.
struct RunView {
    run: Arc<Run>,
    /// The offset of its first record.
    start: u64,
    /// By key ID; `None` if the run has no binding of the key.
    filters: HashMap<u64, Option<Filter>>,
    /// What the last `read_ahead` has found, by term and key ID.
    found_offsets: HashMap<(u64, u64), Vec<u64>>,
}

impl RequestIndex {
    /// Loads the runs, and indexes the records after them up to the first damaged one.
    pub fn open(catalog: Arc<Catalog>, options: &StorageOptions, writer: &Writer) -> Result<Self> {
        let has_workers = options.thread_count > 1;
        catalog.load_runs(options.hash_seed, has_workers)?;
        let runs = catalog.list_runs();
        let coverage = runs.last().map(|run| run.get_coverage());
        let (chunk_count, offset) =
            coverage.map_or((0, 0), |last| (last.chunks.end, last.range.end));
        let mut index = Self {
            workers: Vec::new(),
            hasher: catalog.get_hasher(),
            runs: Vec::new(),
            version: catalog.get_version(),
            absent_requests: Vec::new(),
            possible_retries: Vec::new(),
            retired_keys: HashMap::default(),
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
            catalog,
        };
        runs.into_iter().for_each(|run| index.add_run(run));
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
            result => result?,
        }
        Ok(index)
    }

    pub fn stop_workers(&mut self) {
        if !self.workers.is_empty() {
            self.catalog.stop_workers();
        }
        self.workers.drain(..).for_each(|worker| _ = worker.join());
    }

    /// Returns the latest binding of `request` that does not start in one of `ignored_ranges`.
    pub fn find_binding(
        &mut self,
        writer: &Writer,
        request: Request,
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>> {
        self.index_missing_records(writer)?;
        // Each attempt can find another damaged run.
        for _ in 0..self.runs.len() {
            match self.find_indexed_binding(writer, request, ignored_ranges) {
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::warn!(%error, "a lookup waits for the rebuild of an archive index");
                    self.catalog.wait_for_rebuilds()?;
                }
                result => return result,
            }
        }
        self.find_indexed_binding(writer, request, ignored_ranges)
    }

    pub fn prefetch_requests<'a>(&mut self, requests: impl IntoIterator<Item = Request<'a>>) {
        self.update_view();
        self.absent_requests.resize(ABSENT_CACHE_COUNT, (END_TERM, 0));
        self.possible_retries.clear();
        let compute_term = |(team_id, key_id, request_id): Request| {
            (self.hasher.compute_request_term(team_id, request_id), key_id)
        };
        let requests = Vec::from_iter(requests.into_iter().map(compute_term));
        requests.chunks(PREFETCH_BATCH_ITEM_COUNT).for_each(|batch| self.prefetch_batch(batch));
    }

    /// Indexes the record that was appended at `range`.
    pub fn insert_record(&mut self, range: Range<u64>, binding: Option<&BindingRecord>) {
        if range.start != self.open_memtable.range.end {
            return;
        }
        if range.start >= self.zone_end {
            self.catalog.add_zone_start(range.start);
            self.zone_end = (range.start + 1).next_multiple_of(ZONE_LEN);
        }
        if let Some(binding) = binding {
            let hash = compute_binding_hash(&self.hasher, binding);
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
            self.absent_requests.clear();
            if self.closed_chunk_count.is_multiple_of(CHUNKS_PER_GENERATION) {
                self.recent_filter.start_generation(range.end);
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
            Err(StorageError::DamagedRecord { .. }) => {}
            result => result?,
        }
        self.publish_closed_chunks()
    }

    /// Returns the ranges that consecutive placeholders fill, as they were indexed.
    pub fn list_placeholder_ranges(&self) -> Vec<Range<u64>> {
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        let placeholders = self.runs.iter().flat_map(|view| &view.run.footer.placeholders.0);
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

    pub fn list_unknown_ranges(&self) -> Vec<Range<u64>> {
        self.placeholders.list_unknown_ranges()
    }

    /// Returns the offset from which the records must be indexed again.
    pub fn take_stale_offset(&mut self) -> Option<u64> {
        let replaced_offset = self.placeholders.find_replaced_offset(&self.catalog);
        self.catalog.take_stale_offset().into_iter().chain(replaced_offset).min()
    }

    /// Returns `None` while a damaged record stops the indexing, as the earlier file knows more.
    pub fn create_tail_index(&self, writer: &Writer) -> Option<TailIndex> {
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        let start = self.closed_memtables.front().unwrap_or(&self.open_memtable).range.start;
        let chunk_starts = memtables.clone().map(|memtable| memtable.range.start);
        (self.open_memtable.range.end == writer.len() && start < writer.len()).then(|| TailIndex {
            hash_key: self.hasher.get_key(),
            range: start..writer.len(),
            zone_starts: chunk_starts.chain(self.catalog.list_zone_starts()).collect(),
            bindings: memtables.clone().flat_map(|memtable| &memtable.bindings).copied().collect(),
            placeholders: memtables.flat_map(|memtable| &memtable.placeholders).cloned().collect(),
        })
    }

    pub fn retire_key(&mut self, key_id: u64) {
        let lookup_count = self.retired_keys.insert(key_id, 0);
        if lookup_count.is_some_and(|count| count < MIN_FILTERED_LOOKUP_COUNT)
            && self.catalog.is_key_active(key_id)
        {
            self.runs.iter_mut().for_each(|view| _ = view.filters.remove(&key_id));
            self.catalog.unload_filters(key_id);
        }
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
        let mut verified_end = 0;
        while self.open_memtable.range.end < writer.len() {
            let offset = self.open_memtable.range.end;
            // Before the read, so that a concurrent repair cannot pass outdated bytes.
            let range = verified_end.max(offset)..offset + SCAN_READ_LEN as u64;
            verified_end = verified_end.max(self.catalog.checksums.verify_range(range)?);
            let records = writer.read_records(offset, SCAN_READ_LEN)?;
            self.insert_records(&records, offset)?;
            if self.open_memtable.range.end <= self.catalog.segments.get_flushed_len() {
                self.catalog.checksums.insert_records(offset, &records);
                self.publish_closed_chunks()?;
                self.catalog.wait_for_builder();
            }
        }
        Ok(())
    }

    fn insert_records(&mut self, records: &[u8], offset: u64) -> Result<()> {
        for item in parse_records_at(records, offset) {
            let (range, record) = item?;
            let range = offset + range.start as u64..offset + range.end as u64;
            match &record {
                Record::Binding(binding) => self.insert_record(range, Some(binding)),
                Record::Blob { .. } => self.insert_record(range, None),
                Record::Placeholder(requests) => {
                    let placeholder = [Placeholder { range: range.clone(), requests: *requests }];
                    self.catalog.segments.add_placeholder_suspect(range.start);
                    self.placeholders.insert_placeholders(&placeholder);
                    self.open_memtable.placeholders.extend(placeholder);
                    self.insert_record(range, None)
                }
            }
        }
        Ok(())
    }

    fn add_run(&mut self, run: Arc<Run>) {
        self.placeholders.insert_placeholders(&run.footer.placeholders.0);
        if let Some(placeholder) = run.footer.placeholders.0.first() {
            self.catalog.segments.add_placeholder_suspect(placeholder.range.start);
        }
        self.runs.push(RunView::new(run));
    }

    /// Adopts the catalog's runs, and discards the memtables that they cover.
    fn update_view(&mut self) {
        let version = self.catalog.get_version();
        if version == self.version {
            return;
        }
        self.version = version;
        let runs = self.catalog.list_runs();
        let indexed_len = runs.last().map_or(0, |run| run.get_coverage().range.end);
        let mut old_views = std::mem::take(&mut self.runs);
        for run in runs {
            let index = old_views.iter().position(|view| Arc::ptr_eq(&view.run, &run));
            match index {
                Some(index) => self.runs.push(old_views.remove(index)),
                None => self.add_run(run),
            }
        }
        let count = self.closed_memtables.partition_point(|table| table.range.end <= indexed_len);
        self.spare_memtables.extend(self.closed_memtables.drain(..count));
        let memtables =
            self.spare_memtables.split_off(self.spare_memtables.len().min(MAX_SPARE_COUNT));
        self.catalog.discard_value((old_views, memtables));
    }

    fn find_indexed_binding(
        &mut self,
        writer: &Writer,
        request: Request,
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>> {
        self.update_view();
        let is_visible = |offset: &u64| !ignored_ranges.iter().any(|range| range.contains(offset));
        let (listed_offset, listed) =
            self.find_listed_binding(writer, request, is_visible)?.unzip();
        match self.placeholders.find_offset(request).filter(is_visible) {
            Some(offset) if Some(offset) > listed_offset => {
                Ok(read_repaired_binding(&self.catalog.segments, offset, request)?.or(listed))
            }
            _ => Ok(listed),
        }
    }

    /// Returns the latest visible binding of `request` that was not indexed as a placeholder, with its offset.
    fn find_listed_binding(
        &mut self,
        writer: &Writer,
        request: Request,
        is_visible: impl Fn(&u64) -> bool,
    ) -> Result<Option<(u64, BindingRecord)>> {
        let (team_id, key_id, request_id) = request;
        if let Some(lookup_count) = self.retired_keys.get_mut(&key_id) {
            *lookup_count = lookup_count.saturating_add(1);
        }
        let term = self.hasher.compute_request_term(team_id, request_id);
        let hash = mix_bits(term, key_id);
        if self.absent_requests.get(hash as usize % ABSENT_CACHE_COUNT) == Some(&(term, key_id))
            && self.open_memtable.find_offsets(hash).next().is_none()
        {
            return Ok(None);
        }
        // The indexes below report any damage.
        if let Some(offset) = self.offset_cache.find_offset(hash).filter(&is_visible)
            && let Ok(Some(binding)) = read_binding(writer, offset)
            && get_request(&binding) == request
        {
            return Ok(Some((offset, binding)));
        }
        let mut has_ignored_offset = false;
        let found = self.search_indexes(writer, term, request, |offset| {
            has_ignored_offset |= !is_visible(offset);
            is_visible(offset)
        })?;
        // The cache holds only the latest binding of a request.
        if let Some((offset, _)) = found.as_ref().filter(|_| !has_ignored_offset) {
            self.offset_cache.insert_offset(hash, *offset);
        }
        Ok(found)
    }

    /// Returns the latest visible binding of `request`, with its offset.
    fn search_indexes(
        &mut self,
        writer: &Writer,
        term: u64,
        request @ (_, key_id, _): Request,
        mut is_visible: impl FnMut(&u64) -> bool,
    ) -> Result<Option<(u64, BindingRecord)>> {
        let hash = mix_bits(term, key_id);
        let search_end = self.recent_filter.get_search_end(hash);
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        for memtable in memtables.rev().filter(|memtable| memtable.range.start < search_end) {
            let offsets = Vec::from_iter(memtable.find_offsets(hash).filter(&mut is_visible));
            if let Some(found) = self.find_latest_match(writer, &offsets, hash, request)? {
                return Ok(Some(found));
            }
        }
        for index in (0..self.count_searched_runs(hash)).rev() {
            let mut offsets = self.find_run_offsets(index, term, key_id)?;
            offsets.retain(&mut is_visible);
            if let Some(found) = self.find_latest_match(writer, &offsets, hash, request)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Returns how many of the oldest runs may contain the request with `hash`.
    fn count_searched_runs(&self, hash: u64) -> usize {
        let search_end = self.recent_filter.get_search_end(hash);
        self.runs.partition_point(|view| view.start < search_end)
    }

    /// Returns the offsets of the bindings of `key_id` with `term` in the run at `index`.
    fn find_run_offsets(&mut self, index: usize, term: u64, key_id: u64) -> Result<Vec<u64>> {
        if !self.may_run_contain(index, term, key_id)? {
            return Ok(Vec::new());
        }
        let RunView { run, found_offsets, .. } = &mut self.runs[index];
        if let Some(offsets) = found_offsets.remove(&(term, key_id)) {
            return Ok(offsets);
        }
        let key_index = run.find_key(key_id).map(|index| index as u64);
        let entries = run.find_entries(Table::Request, term..=term)?.into_iter();
        Ok(entries.filter(|entry| Some(entry.qualifier) == key_index).map(|e| e.offset).collect())
    }

    /// Asks the filter of the run at `index`, and returns true while that is not in memory.
    fn may_run_contain(&mut self, index: usize, term: u64, key_id: u64) -> Result<bool> {
        let lookup_count = self.retired_keys.get(&key_id);
        let is_unfiltered = lookup_count.is_some_and(|count| *count < MIN_FILTERED_LOOKUP_COUNT)
            && !self.catalog.is_key_active(key_id);
        let RunView { run, filters, .. } = &mut self.runs[index];
        let filter = match filters.entry(key_id) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => match run.find_key(key_id) {
                None => Some(entry.insert(None)),
                Some(_) if is_unfiltered => None,
                Some(key_index) => {
                    self.catalog.load_filter(run, key_index)?.map(|f| entry.insert(Some(f)))
                }
            },
        };
        Ok(filter.is_none_or(|filter| filter.as_ref().is_some_and(|f| f.contains(term))))
    }

    /// Returns the last binding of `request` among the bindings at `offsets`, which the index
    /// lists under the upper half of `hash`.
    fn find_latest_match(
        &self,
        writer: &Writer,
        offsets: &[u64],
        hash: u64,
        request: Request,
    ) -> Result<Option<(u64, BindingRecord)>> {
        for &offset in offsets.iter().rev() {
            let binding = match read_binding(writer, offset)? {
                Some(binding)
                    if compute_binding_hash(&self.hasher, &binding) >> 32 == hash >> 32 =>
                {
                    binding
                }
                None if self.catalog.segments.find_placeholder_end(offset)?.is_some() => {
                    return Err(self.catalog.segments.report_damage(offset, PLACEHOLDER_DETAIL));
                }
                _ => return Err(self.catalog.segments.report_misplaced(offset)),
            };
            if get_request(&binding) == request {
                return Ok(Some((offset, binding)));
            }
        }
        Ok(None)
    }

    /// Records the `(term, key_id)` pairs that no closed chunk contains, and loads their memtable slots.
    fn prefetch_batch(&mut self, requests: &[(u64, u64)]) {
        let hashes = Vec::from_iter(requests.iter().map(|&(term, key_id)| mix_bits(term, key_id)));
        let search_ends =
            Vec::from_iter(hashes.iter().map(|&hash| self.recent_filter.get_search_end(hash)));
        black_box(hashes.iter().fold(0, |sum, &hash| sum ^ self.open_memtable.get_home_slot(hash)));
        let mut may_be_present = [false; PREFETCH_BATCH_ITEM_COUNT];
        let mut probes = Vec::with_capacity(requests.len() * self.runs.len());
        for (index, &(term, key_id)) in requests.iter().enumerate() {
            let (hash, search_end) = (hashes[index], search_ends[index]);
            may_be_present[index] = (self.closed_memtables.iter())
                .take_while(|memtable| memtable.range.start < search_end)
                .any(|memtable| memtable.find_offsets(hash).next().is_some());
            for view in self.runs.iter().take_while(|view| view.start < search_end) {
                match view.filters.get(&key_id) {
                    Some(filter) => {
                        probes.extend(filter.iter().map(|filter| (filter, term, index)))
                    }
                    None => may_be_present[index] = true,
                }
            }
        }
        Filter::probe_batch(&probes, &mut may_be_present);
        for (index, &request) in requests.iter().enumerate() {
            match may_be_present[index] {
                true => self.possible_retries.push(request),
                false => {
                    self.absent_requests[hashes[index] as usize % ABSENT_CACHE_COUNT] = request
                }
            }
        }
    }
}

impl Drop for RequestIndex {
    fn drop(&mut self) {
        self.stop_workers();
    }
}

impl RunView {
    fn new(run: Arc<Run>) -> Self {
        Self {
            start: run.get_coverage().range.start,
            run,
            filters: HashMap::default(),
            found_offsets: HashMap::default(),
        }
    }
}

/// Returns `None` if the record at `offset` is no binding.
fn read_binding(writer: &Writer, offset: u64) -> Result<Option<BindingRecord>> {
    let records = writer.read_records(offset, BINDING_READ_LEN)?;
    Ok(match parse_records_at(&records, offset).next() {
        Some(Ok((_, Record::Binding(binding)))) => Some(binding),
        _ => None,
    })
}

/// Returns the hash of the request of `binding`, with its key ID.
pub fn compute_binding_hash(hasher: &TermHasher, binding: &BindingRecord) -> u64 {
    mix_bits(hasher.compute_request_term(binding.team_id, &binding.request_id), binding.key_id)
}

fn get_request(binding: &BindingRecord) -> Request<'_> {
    (binding.team_id, binding.key_id, &binding.request_id)
}
