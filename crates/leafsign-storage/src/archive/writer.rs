//! Buffered appends to the archive's segments.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use super::checksums::Checksums;
use super::frame::get_frame_len;
use super::segments::Segments;
use crate::{Result, StorageError, StorageOptions, SyncJob};

/// Flushed bytes between two background syncs. One large sync would delay the Raft log's syncs.
pub const WRITEBACK_LEN: u64 = 2 << 20;

pub struct Writer {
    segments: Arc<Segments>,
    checksums: Arc<Checksums>,
    /// Whole records after the flushed length.
    buffer: Vec<u8>,
    writeback: Option<(mpsc::SyncSender<()>, JoinHandle<()>)>,
}

impl Writer {
    /// Discards the bytes beyond `len`.
    pub fn open(
        segments: Arc<Segments>,
        checksums: Arc<Checksums>,
        options: &StorageOptions,
        len: u64,
    ) -> Result<Self> {
        checksums.truncate(len)?;
        segments.truncate(len)?;
        let writeback = (options.thread_count > 1).then(|| start_writeback(segments.clone()));
        Ok(Self { segments, checksums, buffer: Vec::new(), writeback: writeback.transpose()? })
    }

    /// Returns the length in bytes, unflushed appends included.
    #[inline]
    pub fn len(&self) -> u64 {
        self.segments.get_flushed_len() + self.buffer.len() as u64
    }

    /// Returns the unflushed records, to which the caller appends whole records.
    #[inline]
    pub fn buffer_mut(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    pub fn flush(&mut self) -> Result<()> {
        let (start, end) = (self.segments.get_flushed_len(), self.len());
        self.segments.write_at(start, &self.buffer)?;
        self.segments.set_flushed_len(end);
        self.checksums.insert_records(start, &self.buffer)?;
        self.buffer.clear();
        let crosses_multiple = |len| start / len != end / len;
        match &self.writeback {
            Some((sender, _)) if crosses_multiple(WRITEBACK_LEN) => _ = sender.try_send(()),
            // An unsynced segment holds a file descriptor.
            None if crosses_multiple(self.segments.segment_len) => self.segments.sync()?,
            _ => {}
        }
        Ok(())
    }

    /// Returns the job that makes the flushed records durable.
    pub fn create_sync_job(&self) -> SyncJob {
        let segments = self.segments.clone();
        SyncJob::new(move || segments.sync())
    }

    /// Durably discards the bytes beyond `len`.
    pub fn truncate(&mut self, len: u64) -> Result<()> {
        self.flush()?;
        self.checksums.truncate(len)?;
        self.segments.truncate(len)
    }

    /// Returns whole records from `offset`, flushed or not: at least one, unless `offset` is at or
    /// beyond the end, and otherwise at most `max_len` bytes.
    pub fn read_records(&self, offset: u64, max_len: usize) -> Result<Vec<u8>> {
        let flushed_len = self.segments.get_flushed_len();
        let Some(start) = offset.checked_sub(flushed_len) else {
            return self.segments.read_records(offset, flushed_len, max_len);
        };
        let records = self.buffer.get(start as usize..).unwrap_or_default();
        Ok(records[..get_frame_len(records).unwrap_or(0).min(records.len())].to_vec())
    }
}

impl Drop for Writer {
    /// Joins the writeback thread, which holds the directory's lock.
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writeback.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

/// Starts a thread that syncs once per message, until the sender is dropped.
fn start_writeback(segments: Arc<Segments>) -> Result<(mpsc::SyncSender<()>, JoinHandle<()>)> {
    let (sender, receiver) = mpsc::sync_channel(1);
    // The next sync job reports a failure.
    let run_syncs = move || receiver.into_iter().for_each(|()| _ = segments.sync());
    Ok((sender, start_thread("writeback", run_syncs)?))
}

pub fn start_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    let spawned = thread::Builder::new().name(name.to_owned()).spawn(run);
    spawned.map_err(|cause| StorageError::from_io("start a thread for", "the archive", cause))
}
