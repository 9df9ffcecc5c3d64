//! The archive: a stream of records that is byte-identical on all replicas, and local indexes.
//!
//! | module | job |
//! |---|---|
//! | `frame`, `record` | the encoding of the stream |
//! | `segments`, `writer`, `migration` | the files that hold the stream |
//! | `retained`, `renamed_repair` | replaced files that may hold the only copy of a record |
//! | `source_repair` | the repair of a stopped archive from another directory |
//! | `checksums`, `span_table` | what reveals valid records that were not appended there |
//! | `prefix`, `block_hashes`, `block_copies`, `record_proofs`, `record_lists` | the hashed blocks of the records that have no anchors |
//! | `index` | the indexes on disk, and the request lookup |
//! | `remote`, `partial` | the old segments and indexes that a source has not supplied yet |
//! | `reader`, `search`, `scrub` | reads beside the appends |
//! | `placeholders`, `placeholder_repair`, `lost_ranges` | what stands in for records that no peer supplies |

mod block_copies;
mod block_hashes;
mod checksums;
mod foreign_spans;
mod frame;
mod index;
mod index_check;
mod lost_ranges;
mod migration;
mod partial;
mod placeholder_repair;
mod placeholders;
mod prefix;
mod reader;
mod record;
mod record_lists;
mod record_proofs;
mod remote;
mod renamed_repair;
mod retained;
mod scrub;
mod search;
mod segment_names;
mod segments;
mod source_repair;
mod span_table;
#[cfg(feature = "synthetic")]
mod synthetic;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

pub use self::block_hashes::{
    BlockHash, BlockHashes, BlockLayout, InstalledHashes, compute_block_hash,
};
use self::checksums::Checksums;
use self::frame::Anchor;
pub use self::frame::{HistoryHash, get_whole_records_len};
use self::index::partition::HashRange;
#[cfg(test)]
pub(crate) use self::index::partition::remove_partition_entries;
pub use self::index::{CachedIdHash, IndexFileVerifier, PlannedLookup, TermHasher};
use self::index::{Catalog, RequestIndex};
pub use self::index_check::{IndexCheck, IndexCheckStep};
pub use self::lost_ranges::MissingRanges;
pub use self::partial::{Completion, FetchLimits, PartialCopy, RecordSource};
pub use self::reader::ArchiveReader;
#[cfg(feature = "simulation")]
pub use self::record::encode_placeholder;
pub use self::record::{
    ArchiveRecord, Attribution, BindingRecord, EVENT_BLOB_KIND, LostRequests, MAX_ATTRIBUTION_LEN,
    MAX_BLOB_LEN, has_placeholder, is_placeholder_frame, parse_records_at, skip_records,
    starts_with_record, verify_received_records,
};
use self::record::{MAX_REQUEST_ID_LEN, encode_binding, encode_blob, encode_compact_binding};
pub use self::remote::request::{
    Fetch, FetchResult, HistoryRequest, IndexListing, ListedFile, PageProbe,
};
pub use self::scrub::ScrubCursor;
pub use self::search::SearchFilter;
use self::segments::Segments;
pub use self::source_repair::SourceRepair;
#[cfg(feature = "synthetic")]
pub use self::synthetic::SyntheticHistory;
use self::writer::Writer;
use super::error::ensure_argument;
use super::{FileSystem, LeafFiles, Result, StorageOptions, SyncJob};

/// The bytes and offsets of the records depend only on the sequence of appends.
pub struct Archive {
    writer: Writer,
    /// Lookups load filters, and resume indexing after a repair.
    index: Mutex<RequestIndex>,
    reader: ArchiveReader,
    leaf_files: Arc<LeafFiles>,
    options: StorageOptions,
    history_hash: Option<HistoryHash>,
}

impl Archive {
    /// Opens the archive and discards the bytes beyond `len`; a short last segment is `Corrupt`.
    /// With `len` 0 the files need not exist. Missing or damaged indexes are rebuilt.
    ///
    /// A damaged record does not fail this call: see [`ArchiveReader::list_damage`].
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: &StorageOptions,
        len: u64,
    ) -> Result<Self> {
        let leaf_files = Arc::new(LeafFiles::open(file_system.clone())?);
        let segments = Arc::new(Segments::new(file_system, options.archive_segment_len));
        segments.retained.load_files(&*segments.file_system)?;
        segments.remote.load_manifest(len, Self::is_index_file)?;
        migration::migrate_single_file(&segments, len)?;
        prefix::load_hashes(&segments)?;
        let checksums = Arc::new(Checksums::new(segments.clone()));
        if !checksums.load_file(len)? {
            // The same checkpoint wrote it. It would give a placeholder another record's request.
            segments.file_system.remove_file(index::tail::FILE_NAME)?;
        }
        let writer = Writer::open(segments.clone(), checksums.clone(), options, len)?;
        let catalog = Arc::new(Catalog::new(segments, checksums));
        let index = Mutex::new(RequestIndex::open(catalog.clone(), options, &writer)?);
        let archive = Self {
            writer,
            index,
            reader: ArchiveReader { catalog },
            leaf_files,
            options: options.clone(),
            history_hash: None,
        };
        archive.request_missing_index();
        Ok(archive)
    }

    pub fn is_own_file(name: &str) -> bool {
        [migration::FILE_NAME, migration::INDEX_FILE_NAME, index::tail::FILE_NAME].contains(&name)
            || name == block_hashes::FILE_NAME
            || name.starts_with(segment_names::RECORD_LIST_PREFIX)
            || span_table::SpanTable::is_own_file(name)
            || segments::parse_file_name(name).is_some()
            || retained::RetainedSegment::parse_name(name).is_some()
            || name.starts_with(remote::file::MANIFEST_NAME)
            || Self::is_index_file(name)
            || LeafFiles::is_own_file(name)
    }

    /// Returns whether the file `name` is an index, which the records determine.
    pub fn is_index_file(name: &str) -> bool {
        index::parse_file_name(name).is_some() || HashRange::parse_file_name(name).is_some()
    }

    /// Reverses [`Self::format_segment_name`].
    pub fn parse_segment_name(name: &str) -> Option<u64> {
        segments::parse_file_name(name)
    }

    pub fn get_segment_len(&self) -> u64 {
        self.options.archive_segment_len
    }

    pub fn format_segment_name(number: u64) -> String {
        segments::format_file_name(number)
    }

    /// Returns the length in bytes, unflushed appends included.
    #[inline]
    pub fn len(&self) -> u64 {
        self.writer.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Anchors the records that are appended from now on: each is valid only at its offset, and
    /// holds `history_hash`. `None` selects the format that release 0.3.0 reads.
    pub fn set_history_hash(&mut self, history_hash: Option<HistoryHash>) {
        self.history_hash = history_hash;
    }

    pub fn append_binding(&mut self, binding: &BindingRecord) -> Result<()> {
        self.append_hashed_binding(binding, CachedIdHash::default(), false)
    }

    /// Like [`Self::append_binding`]. `is_compact` selects the format of cluster version 5.
    pub fn append_hashed_binding(
        &mut self,
        binding: &BindingRecord<impl AsRef<[u8]>>,
        id_hash: CachedIdHash,
        is_compact: bool,
    ) -> Result<()> {
        let len = binding.request_id.len();
        ensure_argument!(
            len <= MAX_REQUEST_ID_LEN,
            "request_id length {len} exceeds {MAX_REQUEST_ID_LEN}"
        );
        let len = binding.attribution.as_ref().map_or(0, |it| it.data.as_ref().len());
        ensure_argument!(
            len <= MAX_ATTRIBUTION_LEN,
            "attribution length {len} exceeds {MAX_ATTRIBUTION_LEN}"
        );
        let (offset, anchor) = (self.len(), self.get_anchor());
        match is_compact {
            true => encode_compact_binding(self.writer.buffer_mut(), anchor, binding),
            false => encode_binding(self.writer.buffer_mut(), anchor, binding),
        }
        self.index.get_mut().insert_binding(offset..self.writer.len(), binding, id_hash);
        Ok(())
    }

    /// Returns the latest binding with these fields, flushed or not. It fails with `DamagedRecord`
    /// if damage could hide that binding, and can be repeated after [`ArchiveReader::repair`].
    ///
    /// It passes [`Self::list_unknown_ranges`], so the caller must check those too.
    pub fn find_binding(
        &self,
        team_id: u32,
        key_id: u64,
        request_id: &str,
    ) -> Result<Option<BindingRecord>> {
        self.find_binding_outside((team_id, key_id, request_id), &[])
    }

    /// Like [`Self::find_binding`], but the records that start in `ignored_ranges` neither match nor
    /// fail the lookup. So the result does not depend on whether this replica has them.
    pub fn find_binding_outside(
        &self,
        request: (u32, u64, &str),
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>> {
        let mut index = self.index.lock();
        self.reload_stale_index(&mut index)?;
        loop {
            let result = index.find_binding(&self.writer, request, ignored_ranges);
            // A concurrent repair may have unblocked the lookup.
            if !self.reload_stale_index(&mut index)? {
                return result;
            }
        }
    }

    /// Returns the placeholders with [`LostRequests::Unknown`] that the last lookup has passed, in order.
    pub fn list_unknown_ranges(&self) -> Vec<Range<u64>> {
        self.index.lock().list_unknown_ranges()
    }

    /// Probes the filters and reads the disk for a batch of `lookups`, with the misses and the reads
    /// overlapping. Call it before finding and appending up to a few thousand bindings. It changes no result.
    ///
    /// Returns true only if none of the requests is bound, and so none of the lookups needs a record.
    pub fn prepare_lookups<Id: AsRef<str>>(
        &mut self,
        lookups: impl IntoIterator<Item = PlannedLookup<Id>>,
    ) -> Result<bool> {
        self.reload_stale_index(&mut self.index.lock())?;
        let index = self.index.get_mut();
        Ok(index.prepare_lookups(lookups)? && index.is_complete(&self.writer))
    }

    pub fn has_deferred_lookups(&self) -> bool {
        self.index.lock().has_deferred()
    }

    /// Returns whether the last [`Self::prepare_lookups`] has left the reads of `request` unfinished.
    /// A lookup is still exact, but would wait for the disk. It is fast after a later preparation.
    pub fn is_lookup_deferred(&self, request: (u32, u64, &str)) -> bool {
        self.index.lock().is_deferred(request)
    }

    /// Gives the filters' memory to the keys with the most lookups, and the rest to the other keys of
    /// `list_peak_rates`, by their highest recent rates per second. A worker calls that, and builds the filters.
    /// Call it every 5 s. One of `exhausted_keys` gets no filter unless it has many lookups.
    pub fn review_filters(
        &mut self,
        exhausted_keys: impl IntoIterator<Item = u64>,
        list_peak_rates: impl FnOnce() -> Vec<(u64, u64)> + Send + 'static,
    ) -> Result<()> {
        self.index.get_mut().review_filters(exhausted_keys, list_peak_rates)
    }

    /// Lets the archive write partitions and pages of checksums, which release 0.4.0 does not know.
    pub fn enable_partitions(&self) {
        self.reader.catalog.checksums.table.enable_pages();
        self.reader.catalog.enable_partitions();
    }

    /// Appends up to [`MAX_BLOB_LEN`] bytes and returns the record's offset.
    pub fn append_blob(&mut self, kind: u8, bytes: &[u8]) -> Result<u64> {
        let len = bytes.len();
        ensure_argument!(len <= MAX_BLOB_LEN, "blob length {len} exceeds {MAX_BLOB_LEN}");
        let (offset, anchor) = (self.len(), self.get_anchor());
        encode_blob(self.writer.buffer_mut(), anchor, kind, bytes);
        self.index.get_mut().insert_record(offset..self.writer.len(), None);
        Ok(offset)
    }

    /// Returns the bytes of the blob at `offset`, flushed or not.
    pub fn read_blob(&self, offset: u64) -> Result<Vec<u8>> {
        self.reader.extract_blob(&self.writer.read_records(offset, 0)?, offset)
    }

    /// Like [`Self::read_blob`], and reports a blob of another kind than `expected_kind` as misplaced.
    pub fn read_blob_of_kind(&self, offset: u64, expected_kind: u8) -> Result<Vec<u8>> {
        let record = self.writer.read_records(offset, 0)?;
        self.reader.extract_blob_of_kind(&record, offset, expected_kind)
    }

    /// Appends, indexes and flushes whole records from another archive. If any is invalid, it
    /// appends nothing and returns `InvalidArgument`. It waits while the index builder is behind.
    pub fn append_raw(&mut self, records: &[u8]) -> Result<()> {
        let offset = self.len();
        verify_received_records(records, offset)?;
        self.writer.buffer_mut().extend_from_slice(records);
        self.index.get_mut().insert_copied_records(records, offset)?;
        self.flush()?;
        self.reader.catalog.wait_for_builder();
        Ok(())
    }

    /// Makes all appends visible to readers. Does not sync.
    pub fn flush(&mut self) -> Result<()> {
        self.writer.flush()?;
        self.reload_stale_index(&mut self.index.lock())?;
        self.index.get_mut().flush(&self.writer)
    }

    /// Flushes, and returns the job that makes the archive durable up to its current length.
    /// Index merges do not cross that length while a checkpoint may name it.
    pub fn create_sync_job(&mut self) -> Result<SyncJob> {
        self.reader.catalog.record_checkpoint_len(self.len())?;
        self.flush()?;
        self.reader.catalog.checksums.record_checkpoint_len(self.len());
        let (job, catalog) = (self.writer.create_sync_job(), self.reader.catalog.clone());
        let (tail_job, leaf_files) = (self.create_tail_job(), self.leaf_files.clone());
        Ok(SyncJob::new(move || {
            job.run()?;
            leaf_files.sync()?;
            catalog.checksums.write_file()?;
            tail_job.run()
        }))
    }

    /// Makes the records durable that were copied after `start`. The archive can later be opened at
    /// either length. It saves no tail index, since the copy may be of another history.
    pub fn sync_copy(&mut self, start: u64) -> Result<()> {
        let catalog = self.reader.catalog.clone();
        catalog.record_checkpoint_len(self.len())?;
        catalog.record_copy_start(start);
        catalog.checksums.table.enable_pages();
        self.flush()?;
        catalog.checksums.record_checkpoint_len(self.len());
        catalog.segments.sync()?;
        catalog.checksums.write_file()
    }

    /// Returns the job that saves the index of the records that have no run yet.
    pub fn create_tail_job(&mut self) -> SyncJob {
        let catalog = self.reader.catalog.clone();
        if let Some(tail) = self.index.get_mut().create_tail_index(&self.writer) {
            catalog.tail_writer.set_pending(tail);
        }
        SyncJob::new(move || catalog.tail_writer.write_pending(&*catalog.segments.file_system))
    }

    /// Flushes, and waits until the background threads have no work left.
    pub fn wait_for_indexes(&mut self) -> Result<()> {
        self.flush()?;
        self.reader.catalog.wait_until_idle();
        self.flush()
    }

    /// Durably discards the bytes beyond `len`, which must be the end of a record.
    /// It reloads the index, so it can take as long as `open`.
    pub fn truncate(&mut self, len: u64) -> Result<()> {
        ensure_argument!(len <= self.len(), "len {len} exceeds the archive's {}", self.len());
        // The next history can have other trees.
        for tree_id in self.leaf_files.list_trees().into_iter().filter(|_| len == 0) {
            self.leaf_files.remove_tree(tree_id)?;
        }
        if len == self.len() {
            return self.create_sync_job()?.run();
        }
        let index = self.index.get_mut();
        index.stop_workers();
        self.writer.truncate(len)?;
        *index = RequestIndex::open(self.reader.catalog.clone(), &self.options, &self.writer)?;
        Ok(())
    }

    /// [`Self::create_sync_job`] makes these durable too.
    pub fn get_leaf_files(&self) -> &Arc<LeafFiles> {
        &self.leaf_files
    }

    pub fn create_reader(&self) -> ArchiveReader {
        self.reader.clone()
    }

    /// Returns whether `index` was built from placeholders that a repair has replaced since.
    fn reload_stale_index(&self, index: &mut RequestIndex) -> Result<bool> {
        let catalog = &self.reader.catalog;
        let offsets = index.take_stale_offsets();
        let Some(&offset) = offsets.iter().min() else { return Ok(false) };
        tracing::warn!(offset, "indexing the archive again: a record differs from its index");
        index.stop_workers();
        // A worker may have written another run since the repair.
        catalog.remove_covering_runs(&offsets)?;
        *index = RequestIndex::open(catalog.clone(), &self.options, &self.writer)?;
        self.request_missing_index();
        Ok(true)
    }

    #[inline]
    fn get_anchor(&self) -> Option<Anchor> {
        Some(Anchor { offset: self.len(), history_hash: self.history_hash? })
    }
}
