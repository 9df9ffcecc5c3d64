//! The files of a replica: the Raft log, the archive with its indexes, and small documents.
//!
//! Every call blocks and uses only [`FileSystem`], so a simulator can run it inline.
//! docs/internals/storage.md describes the formats.

#![forbid(unsafe_code)]

mod archive;
mod document;
mod error;
mod file_system;
mod leaf_files;
mod raft_log;
mod sync_job;
#[cfg(test)]
mod tests;

#[cfg(feature = "synthetic")]
pub use archive::SyntheticHistory;
#[cfg(feature = "simulation")]
pub use archive::encode_placeholder;
pub use archive::{
    Archive, ArchiveReader, ArchiveRecord, Attribution, BindingRecord, BlockHash, BlockHashes,
    BlockLayout, CachedIdHash, Completion, EVENT_BLOB_KIND, Fetch, FetchLimits, FetchResult,
    HistoryHash, HistoryRequest, IndexCheck, IndexCheckStep, IndexFileVerifier, IndexListing,
    InstalledHashes, ListedFile, LostRequests, MAX_ATTRIBUTION_LEN, MAX_BLOB_LEN, MissingRanges,
    PageProbe, PartialCopy, PlannedLookup, RecordSource, ScrubCursor, SearchFilter, SourceRepair,
    TermHasher, compute_block_hash, get_whole_records_len, has_placeholder, is_placeholder_frame,
    parse_records_at, skip_records, starts_with_record, verify_received_records,
};
pub use document::{
    decode_document, encode_document, get_final_name, is_document_damaged, read_document,
    replace_file, write_document, write_document_parts,
};
pub use error::{Result, StorageError};
#[cfg(any(test, feature = "simulation"))]
pub use file_system::MemoryFileSystem;
pub use file_system::{File, FileSystem, OsFileSystem};
pub use leaf_files::{LeafFiles, SliceAddress};
pub use raft_log::{MAX_LOG_RECORD_LEN, RaftLog};
pub use sync_job::SyncJob;

/// Settings of [`RaftLog`] and [`Archive`]. All but `archive_segment_len` may change between runs.
#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// Length in bytes from which the Raft log starts a new segment file.
    pub log_segment_len: u64,
    /// Length in bytes of an archive segment. It is part of the format; only tests lower it.
    pub archive_segment_len: u64,
    /// Above 1, the archive writes back and builds its indexes on background threads. Otherwise
    /// no thread is started, and `Archive::flush` does that work.
    pub thread_count: usize,
    /// Fresh randomness. It keys a new archive index and salts a new Raft log.
    pub hash_seed: [u8; 16],
    pub index: IndexOptions,
}

/// Settings of the archive's request index. Only tests lower any but the first two.
#[derive(Clone, Copy, Debug)]
pub struct IndexOptions {
    /// Bytes of memory for the filters. A lookup without a filter reads the disk.
    pub max_filter_len: u64,
    /// Bytes per second that the building of filters reads. It must not be 0. A short read counts as up to 64 KiB.
    pub max_filter_read_rate: u64,
    /// The chunks of a *full* run, a power of 4. It bounds the duration, the temporary disk space and
    /// the temporary memory of one merge.
    pub max_run_chunk_count: u64,
    /// The bindings from which the partitions are split. A merge holds up to 8 bytes of memory for each.
    pub max_partition_entry_count: u64,
    /// The appender does not wait for the old retries of a team that has more reads than this.
    pub max_awaited_read_count: usize,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            max_filter_len: 5 << 30,
            max_filter_read_rate: 96 << 20,
            max_run_chunk_count: 4096,
            max_partition_entry_count: 1 << 26,
            max_awaited_read_count: 16,
        }
    }
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            log_segment_len: 32 << 20,
            archive_segment_len: 32 << 20,
            thread_count: 1,
            hash_seed: [0; 16],
            index: IndexOptions::default(),
        }
    }
}
