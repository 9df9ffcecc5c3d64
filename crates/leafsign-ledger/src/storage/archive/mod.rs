//! The archive: append-only records that are byte-identical on all replicas, and a local index
//! from request IDs to bindings.

mod fingerprint_table;
mod frame;
mod index;
mod index_file;
mod reader;
mod record;
mod unindexed;

use std::sync::Arc;

pub use self::frame::get_whole_records_len;
use self::index::RequestIndex;
pub use self::reader::ArchiveReader;
pub use self::record::{BindingRecord, MAX_BLOB_LEN, Record, parse_records};
use self::record::{MAX_REQUEST_ID_LEN, encode_binding, encode_blob};
pub use self::unindexed::UnindexedArchive;
use super::error::ensure_argument;
use super::{FileSystem, Result, StorageOptions, SyncJob};

const FILE_NAME: &str = "archive";

/// The bytes and offsets of the records depend only on the sequence of appends.
pub struct Archive {
    file_system: Arc<dyn FileSystem>,
    options: StorageOptions,
    records: UnindexedArchive,
    index: RequestIndex,
}

impl Archive {
    /// Opens the archive and discards the bytes beyond `len`; fewer bytes are `Corrupt`.
    /// With `len` 0 the files need not exist. A missing or damaged index is rebuilt.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: &StorageOptions,
        len: u64,
    ) -> Result<Self> {
        let records = UnindexedArchive::open(file_system.clone(), options, len)?;
        let mut index = RequestIndex::open(&*file_system, options)?;
        index.load_entries(&records, options)?;
        Ok(Self { file_system, options: options.clone(), records, index })
    }

    /// Returns the length in bytes, unflushed appends included.
    pub fn len(&self) -> u64 {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn append_binding(&mut self, binding: &BindingRecord) -> Result<()> {
        let len = binding.request_id.len();
        ensure_argument!(
            len <= MAX_REQUEST_ID_LEN,
            "request_id length {len} exceeds {MAX_REQUEST_ID_LEN}"
        );
        let offset = self.len();
        encode_binding(self.records.buffer_mut(), binding);
        self.index.insert_binding(binding, offset..self.len());
        Ok(())
    }

    /// Returns the latest binding with these fields, flushed or not.
    pub fn find_binding(
        &self,
        team_id: u32,
        key_id: u64,
        request_id: &str,
    ) -> Result<Option<BindingRecord>> {
        self.index.find_binding(&self.records, (team_id, key_id, request_id))
    }

    /// Loads the index memory for each `(team_id, key_id, request_id)` into the CPU cache, with
    /// the cache misses overlapping. Call it before finding and appending a batch of up to a few
    /// thousand bindings. It changes no result.
    pub fn prefetch_bindings<'a>(&self, requests: impl IntoIterator<Item = (u32, u64, &'a str)>) {
        self.index.prefetch_requests(requests);
    }

    /// Appends up to [`MAX_BLOB_LEN`] bytes and returns the record's offset.
    pub fn append_blob(&mut self, kind: u8, bytes: &[u8]) -> Result<u64> {
        let len = bytes.len();
        ensure_argument!(len <= MAX_BLOB_LEN, "blob length {len} exceeds {MAX_BLOB_LEN}");
        let offset = self.len();
        encode_blob(self.records.buffer_mut(), kind, bytes);
        Ok(offset)
    }

    /// Returns the bytes of the blob at `offset`, flushed or not.
    pub fn read_blob(&self, offset: u64) -> Result<Vec<u8>> {
        self.records.read_blob(offset)
    }

    /// Appends, indexes and flushes whole records from another archive. If any is invalid, it
    /// appends nothing and returns `InvalidArgument`.
    pub fn append_raw(&mut self, records: &[u8]) -> Result<()> {
        let offset = self.len();
        self.records.append_raw(records)?;
        self.index.insert_records(records, offset)?;
        self.flush()
    }

    /// Makes all appends visible to readers. Does not sync.
    pub fn flush(&mut self) -> Result<()> {
        self.records.flush()?;
        self.index.file_mut().flush_if_full(&self.records)
    }

    /// Flushes, and returns the job that makes the archive durable up to its current length.
    pub fn create_sync_job(&mut self) -> Result<SyncJob> {
        let records_job = self.records.create_sync_job()?;
        let index_job = self.index.file_mut().create_sync_job(&self.records)?;
        Ok(SyncJob::new(move || records_job.run().and_then(|()| index_job.run())))
    }

    /// Durably discards the bytes beyond `len`, which must be the end of a record.
    /// It reloads the index, so it can take as long as `open`.
    pub fn truncate(&mut self, len: u64) -> Result<()> {
        if len == self.len() {
            return self.create_sync_job()?.run();
        }
        self.records.truncate(len)?;
        // The assignment frees the old table before the new one is filled.
        self.index = RequestIndex::open(&*self.file_system, &self.options)?;
        self.index.load_entries(&self.records, &self.options)
    }

    pub fn create_reader(&self) -> ArchiveReader {
        self.records.create_reader()
    }
}
