//! The archive file itself.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::Mutex;

use super::FILE_NAME;
use super::reader::{ArchiveReader, FILE_HEADER_LEN, extract_blob};
use super::record::parse_records;
use crate::storage::document::{ENVELOPE_LEN, decode_document};
use crate::storage::error::ensure_argument;
use crate::storage::sync_job::FailureLatch;
use crate::storage::{
    File, FileSystem, Result, StorageError, StorageOptions, SyncJob, write_document,
};

const FORMAT_VERSION: u32 = 1;
/// Flushed bytes between two background syncs. One large sync would delay the Raft log's syncs.
const WRITEBACK_LEN: u64 = 2 << 20;

/// An archive without the request ID index, for backups. [`super::Archive`] opens the same file.
pub struct UnindexedArchive {
    reader: ArchiveReader,
    /// Records after `reader.flushed_len`.
    buffer: Vec<u8>,
    latch: Arc<Mutex<FailureLatch>>,
    writeback_sender: Option<mpsc::SyncSender<SyncJob>>,
}

impl UnindexedArchive {
    /// Opens the archive and discards the bytes beyond `len`; fewer bytes are `Corrupt`.
    /// With `len` 0 the file need not exist.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: &StorageOptions,
        len: u64,
    ) -> Result<Self> {
        if len == 0 {
            write_document(&*file_system, FILE_NAME, FORMAT_VERSION, &[])?;
        }
        let file = file_system.open_file(FILE_NAME)?;
        let file =
            file.ok_or_else(|| StorageError::from_corruption(FILE_NAME, "the file is missing"))?;
        let (file_len, expected_len) = (file.get_len()?, len.saturating_add(FILE_HEADER_LEN));
        if file_len < expected_len {
            let detail = format!("the file has {file_len} bytes, expected {expected_len}");
            return Err(StorageError::from_corruption(FILE_NAME, detail));
        }
        decode_document(FILE_NAME, FORMAT_VERSION, &file.read_range(0, ENVELOPE_LEN)?)?;
        let mut archive = Self {
            reader: ArchiveReader { file, flushed_len: Arc::new(len.into()) },
            buffer: Vec::new(),
            latch: Arc::default(),
            writeback_sender: (options.thread_count > 1).then(start_writeback).transpose()?,
        };
        archive.truncate(len)?;
        Ok(archive)
    }

    /// Returns the length in bytes, unflushed appends included.
    pub fn len(&self) -> u64 {
        self.reader.get_flushed_len() + self.buffer.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Appends and flushes whole records from another archive. If any is invalid, it appends
    /// nothing and returns `InvalidArgument`.
    pub fn append_raw(&mut self, records: &[u8]) -> Result<()> {
        if let Some(error) = parse_records(records).find_map(Result::err) {
            return Err(StorageError::InvalidArgument(format!("the received {error}")));
        }
        self.buffer.extend_from_slice(records);
        self.flush()
    }

    /// Makes all appends visible to readers. Does not sync.
    pub fn flush(&mut self) -> Result<()> {
        let (start, end) = (self.reader.get_flushed_len(), self.len());
        if start == end {
            return Ok(());
        }
        self.reader.file.write_at(FILE_HEADER_LEN + start, &self.buffer)?;
        self.buffer.clear();
        self.reader.flushed_len.store(end, Ordering::Release);
        if start / WRITEBACK_LEN != end / WRITEBACK_LEN {
            self.request_writeback(self.reader.file.clone());
        }
        Ok(())
    }

    /// Flushes, and returns the job that makes the archive durable up to its current length.
    pub fn create_sync_job(&mut self) -> Result<SyncJob> {
        self.flush()?;
        Ok(self.create_file_sync_job(self.reader.file.clone()))
    }

    /// Durably discards the bytes beyond `len`, which must be the end of a record.
    pub fn truncate(&mut self, len: u64) -> Result<()> {
        ensure_argument!(len <= self.len(), "len {len} exceeds the archive's {}", self.len());
        self.flush()?;
        self.reader.flushed_len.store(len, Ordering::Release);
        self.reader.file.set_len(FILE_HEADER_LEN + len)?;
        self.create_sync_job()?.run()
    }

    pub fn create_reader(&self) -> ArchiveReader {
        self.reader.clone()
    }

    /// Returns the bytes of the blob at `offset`, flushed or not.
    pub fn read_blob(&self, offset: u64) -> Result<Vec<u8>> {
        match offset.checked_sub(self.reader.get_flushed_len()) {
            Some(start) => extract_blob(self.buffer.get(start as usize..).unwrap_or(&[]), offset),
            None => self.reader.read_blob(offset),
        }
    }

    /// Returns the unflushed records, to which the caller appends whole records.
    pub(super) fn buffer_mut(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    /// Returns `len` bytes from `offset`, flushed or not.
    pub(super) fn read_unverified(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let flushed_len = self.reader.get_flushed_len();
        let mut bytes = vec![0; len];
        let (from_file, from_buffer) =
            bytes.split_at_mut(len.min(flushed_len.saturating_sub(offset) as usize));
        if !from_file.is_empty() {
            self.reader.file.read_at(FILE_HEADER_LEN + offset, from_file)?;
        }
        let start = offset.saturating_sub(flushed_len) as usize;
        from_buffer.copy_from_slice(&self.buffer[start..][..from_buffer.len()]);
        Ok(bytes)
    }

    /// Lets the writeback thread sync `file`, unless that thread is absent or behind.
    pub(super) fn request_writeback(&self, file: Arc<dyn File>) {
        if let Some(sender) = &self.writeback_sender {
            _ = sender.try_send(self.create_file_sync_job(file));
        }
    }

    pub(super) fn create_file_sync_job(&self, file: Arc<dyn File>) -> SyncJob {
        let latch = self.latch.clone();
        SyncJob::new(move || latch.lock().run_sync(FILE_NAME, || file.sync()))
    }
}

/// Starts a thread that runs jobs until the sender is dropped.
fn start_writeback() -> Result<mpsc::SyncSender<SyncJob>> {
    let (sender, receiver) = mpsc::sync_channel::<SyncJob>(2);
    // The latch reports a failure through the next job that the archive's owner runs.
    let run_jobs = move || receiver.into_iter().for_each(|job| _ = job.run());
    let spawned = thread::Builder::new().name("writeback".to_owned()).spawn(run_jobs);
    spawned.map_err(|cause| StorageError::from_io("start a thread for", FILE_NAME, cause))?;
    Ok(sender)
}
