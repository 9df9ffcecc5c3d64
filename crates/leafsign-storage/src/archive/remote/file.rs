//! One file of another archive, of which this disk has only the fetched bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::demands::Demands;
use super::request::{FileId, ListedFile, PageProbe};
use crate::archive::segment_names::{self, FILE_HEADER_LEN};
use crate::{File, FileSystem, Result, StorageError};

/// It exists while the archive is partial. The names of all fetched files start with it.
pub const MANIFEST_NAME: &str = "archive-remote";
/// Covers the header of an index file.
pub const LISTED_HEADER_LEN: u64 = 32;
/// One large sync would delay the Raft log's syncs.
const MAX_UNSYNCED_LEN: u64 = 2 << 20;
/// A read of missing bytes fetches whole blocks. One is a page of a partition.
const BLOCK_LEN: u64 = 4096;

pub struct RemoteFile {
    pub id: FileId,
    /// Its name in the archive.
    pub name: String,
    len: u64,
    disk: Arc<dyn FileSystem>,
    demands: Arc<Mutex<Demands>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    fetched: RangeSet<u64>,
    requested: RangeSet<u64>,
    /// An unfinished segment has none, since any number of them can be in use.
    handle: Option<Arc<dyn File>>,
    unsynced_len: u64,
    is_rejected: bool,
}

impl FileId {
    /// Returns the name of the sparse file that holds the fetched bytes.
    pub fn format_sparse_name(self) -> String {
        match self {
            Self::Segment(number) => format!("{MANIFEST_NAME}-segment-{number:08}"),
            Self::Index(id) => format!("{MANIFEST_NAME}-index-{id:016x}"),
        }
    }

    /// Returns the name that the file gets once all its bytes are durable.
    pub fn format_whole_name(self) -> String {
        match self {
            Self::Segment(number) => segment_names::format_file_name(number),
            Self::Index(_) => format!("{}-whole", self.format_sparse_name()),
        }
    }
}

impl RemoteFile {
    /// Returns a file without any fetched byte. A segment's header is never fetched.
    pub fn new(
        (id, name): (FileId, String),
        len: u64,
        disk: Arc<dyn FileSystem>,
        demands: Arc<Mutex<Demands>>,
    ) -> Self {
        let mut state = State::default();
        state.fetched.extend(matches!(id, FileId::Segment(_)).then_some(0..FILE_HEADER_LEN));
        Self { id, name, len, disk, demands, state: Mutex::new(state) }
    }

    /// Opens what an earlier process has fetched of an adopted file. Returns false if that was removed.
    pub fn open_adopted(&self, listed: &ListedFile) -> Result<bool> {
        let mut state = self.state.lock();
        if let handle @ Some(_) = self.disk.open_file(&self.id.format_whole_name())? {
            state.handle = handle;
            state.fetched.insert(0..self.len);
        } else {
            state.handle = self.disk.open_file(&self.id.format_sparse_name())?;
            state.fetched.extend(list_outline_ranges(listed));
        }
        Ok(state.handle.is_some())
    }

    pub fn get_range(&self) -> Range<u64> {
        0..self.len
    }

    pub fn is_rejected(&self) -> bool {
        self.state.lock().is_rejected
    }

    /// Returns the first `max_len` bytes of `range` that are neither fetched nor requested, and counts
    /// them as requested.
    pub fn request_gaps(&self, range: &Range<u64>, max_len: u64) -> Vec<Range<u64>> {
        self.state.lock().request_gaps(range, max_len)
    }

    /// Lets a later read request `range` again.
    pub fn cancel_request(&self, range: Range<u64>) {
        self.state.lock().requested.remove(range);
    }

    /// Writes those of the `bytes` at `offset` that are missing, so that it undoes no repair.
    pub fn store_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let (range, mut state) = (offset..offset + bytes.len() as u64, self.state.lock());
        state.requested.remove(range.clone());
        let gaps = Vec::from_iter(state.fetched.gaps(&range));
        if state.is_rejected || gaps.is_empty() {
            return Ok(());
        }
        let handle = self.open_or_create_handle(&mut state)?;
        for gap in gaps {
            let indexes = (gap.start - offset) as usize..(gap.end - offset) as usize;
            handle.write_at(gap.start, &bytes[indexes])?;
        }
        state.fetched.insert(range);
        state.unsynced_len += bytes.len() as u64;
        if state.unsynced_len >= MAX_UNSYNCED_LEN {
            state.unsynced_len = 0;
            drop(state);
            handle.sync()?;
        }
        Ok(())
    }

    /// Durably gives the file its whole name, and starts it with `header`. All bytes must be fetched.
    pub fn finish_file(&self, header: &[u8]) -> Result<()> {
        let handle = self.open_or_create_handle(&mut self.state.lock())?;
        handle.write_at(0, header)?;
        handle.sync()?;
        let mut state = self.state.lock();
        if !state.is_rejected {
            self.disk.rename_file(&self.id.format_sparse_name(), &self.id.format_whole_name())?;
            state.handle = Some(handle);
        }
        drop(state);
        self.disk.sync_directory()
    }

    /// The fetched bytes of an index file stay readable, like those of any open file.
    pub fn remove_index_files(&self) -> Result<()> {
        self.disk.remove_file(&self.id.format_sparse_name())?;
        self.disk.remove_file(&self.id.format_whole_name())
    }

    fn open_or_create_handle(&self, state: &mut State) -> Result<Arc<dyn File>> {
        let handle = match self.open_handle(state)? {
            Some(handle) => handle,
            None => self.disk.create_file(&self.id.format_sparse_name())?,
        };
        if let FileId::Index(_) = self.id {
            state.handle = Some(handle.clone());
        }
        Ok(handle)
    }

    fn open_handle(&self, state: &State) -> Result<Option<Arc<dyn File>>> {
        match &state.handle {
            Some(handle) => Ok(Some(handle.clone())),
            None => self.disk.open_file(&self.id.format_sparse_name()),
        }
    }

    fn add_demand(&self, range: Range<u64>) {
        let start = range.start / BLOCK_LEN * BLOCK_LEN;
        let blocks = start..range.end.next_multiple_of(BLOCK_LEN).min(self.len);
        let mut state = self.state.lock();
        if !blocks.is_empty()
            && let Some(queue) = self.demands.lock().find_queue(blocks.end - blocks.start)
        {
            queue.extend(
                state.request_gaps(&blocks, u64::MAX).into_iter().map(|gap| (self.id, gap)),
            );
        }
    }

    fn create_error(&self) -> StorageError {
        StorageError::NotFetched { file: self.name.clone() }
    }
}

impl State {
    fn request_gaps(&mut self, range: &Range<u64>, mut max_len: u64) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        for missing in self.fetched.gaps(range) {
            for gap in self.requested.gaps(&missing) {
                let len = max_len.min(gap.end - gap.start);
                gaps.extend((len > 0).then_some(gap.start..gap.start + len));
                max_len -= len;
            }
            if max_len == 0 {
                break;
            }
        }
        self.requested.extend(gaps.iter().cloned());
        gaps
    }
}

impl File for RemoteFile {
    fn get_len(&self) -> Result<u64> {
        Ok(self.len)
    }

    fn set_len(&self, len: u64) -> Result<()> {
        Err(StorageError::InvalidArgument(format!("a remote file cannot get the length {len}")))
    }

    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        // A read beyond the end fails in the local file.
        let range = offset.min(self.len)..self.len.min(offset + output.len() as u64);
        let state = self.state.lock();
        let is_fetched = state.fetched.gaps(&range).next().is_none();
        let handle = if is_fetched { self.open_handle(&state)? } else { None };
        drop(state);
        match handle {
            Some(handle) => handle.read_at(offset, output),
            None => {
                self.add_demand(range);
                Err(self.create_error())
            }
        }
    }

    /// Only a repair of records writes. A fetch overwrites those of `bytes` that are not fetched yet.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut state = self.state.lock();
        self.open_or_create_handle(&mut state)?.write_at(offset, bytes)
    }

    fn sync(&self) -> Result<()> {
        let handle = self.open_handle(&self.state.lock())?;
        handle.map_or(Ok(()), |handle| handle.sync())
    }

    fn prefetch_range(&self, offset: u64, len: u64) {
        self.add_demand(offset..offset + len);
        if let Some(handle) = self.state.lock().handle.clone() {
            handle.prefetch_range(offset, len);
        }
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn has_range(&self, range: &Range<u64>) -> bool {
        self.state.lock().fetched.gaps(range).next().is_none()
    }

    fn read_excerpt(&self, position: u64, sort_key: u64) -> Result<Bytes> {
        let excerpt = match self.id {
            FileId::Index(file_id) if !self.is_rejected() => {
                self.demands.lock().find_excerpt(PageProbe { file_id, position, sort_key })
            }
            _ => None,
        };
        excerpt.ok_or_else(|| self.create_error())
    }

    fn reject_fetched_bytes(&self) -> Option<StorageError> {
        let FileId::Index(id) = self.id else { return None };
        let mut state = self.state.lock();
        state.fetched.clear();
        if !std::mem::replace(&mut state.is_rejected, true) {
            self.demands.lock().reject_file(id);
        }
        Some(self.create_error())
    }
}

/// Returns the ranges of `listed` that opening it reads.
pub fn list_outline_ranges(listed: &ListedFile) -> [Range<u64>; 2] {
    [0..LISTED_HEADER_LEN, listed.outline_start..listed.len]
}
