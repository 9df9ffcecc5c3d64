//! Typed entries over the Raft log's files, with the latest ones cached.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::{LogPosition, decode, encode};
use serde::{Deserialize, Serialize};

use crate::ReplicaError;
use crate::state::{History, Payload};
use crate::storage::{FileSystem, RaftLog, StorageOptions, SyncJob};

/// Encoded bytes of cached entries: several round trips' worth at the highest rate.
const CACHE_LEN: usize = 32 << 20;
const MAX_CACHED_ENTRY_COUNT: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub payload: Payload,
}

pub struct Log {
    files: RaftLog,
    /// The entry before the first one in `files`.
    purged: Option<LogPosition>,
    last: Option<LogPosition>,
    /// The membership entries that were unapplied at `open`, or appended since.
    memberships: Vec<LogPosition>,
    /// A suffix of the log, with each entry's encoded length.
    cache: VecDeque<(LogEntry, usize)>,
    cache_len: usize,
}

impl Log {
    pub(super) fn open(
        file_system: Arc<dyn FileSystem>,
        options: &StorageOptions,
        history: &History,
    ) -> Result<Self, ReplicaError> {
        let files = RaftLog::open(file_system, options)?;
        let mut log = Self {
            files,
            purged: None,
            last: None,
            memberships: Vec::new(),
            cache: VecDeque::new(),
            cache_len: 0,
        };
        log.align_with(history)?;
        for index in history.get_next_index()..log.files.get_next_index() {
            let (entry, _) = log.read_entry(index)?;
            log.memberships.extend(entry.payload.members.map(|_| entry.position));
        }
        Ok(log)
    }

    pub fn get_last(&self) -> Option<LogPosition> {
        self.last
    }

    pub fn get_purged(&self) -> Option<LogPosition> {
        self.purged
    }

    pub fn get_next_index(&self) -> u64 {
        self.files.get_next_index()
    }

    /// Returns the positions of the membership entries after the applied entry `applied`.
    pub fn list_memberships(&self, applied: Option<LogPosition>) -> &[LogPosition] {
        let applied_index = applied.map(|applied| applied.index);
        let start = self.memberships.partition_point(|entry| Some(entry.index) <= applied_index);
        &self.memberships[start..]
    }

    pub fn contains(&self, position: LogPosition) -> Result<bool, ReplicaError> {
        let is_in_range =
            (self.files.get_first_index()..self.files.get_next_index()).contains(&position.index);
        Ok(is_in_range && self.read_entry(position.index)?.0.position == position)
    }

    /// Returns the entries that exist in `indexes`, up to `max_len` bytes but at least one.
    pub fn read_entries(
        &self,
        indexes: Range<u64>,
        max_len: usize,
    ) -> Result<Vec<LogEntry>, ReplicaError> {
        let mut entries = Vec::new();
        let mut total_len = 0;
        for index in indexes.start.max(self.files.get_first_index())
            ..indexes.end.min(self.files.get_next_index())
        {
            let (entry, len) = self.read_entry(index)?;
            total_len += len;
            if total_len > max_len && !entries.is_empty() {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Returns the latest entries that can be read without the disk, oldest first.
    pub fn list_cached_entries(&self) -> impl Iterator<Item = &LogEntry> {
        self.cache.iter().map(|(entry, _)| entry)
    }

    /// Appends without waiting for the disk; see [`Self::create_sync_job`].
    pub fn append_entry(&mut self, entry: LogEntry) -> Result<(), ReplicaError> {
        let bytes = encode(&entry);
        self.files.append(entry.position.index, &bytes)?;
        self.last = Some(entry.position);
        if entry.payload.members.is_some() {
            self.memberships.push(entry.position);
        }
        self.cache_len += bytes.len();
        self.cache.push_back((entry, bytes.len()));
        while (self.cache_len > CACHE_LEN || self.cache.len() > MAX_CACHED_ENTRY_COUNT)
            && let Some((_, len)) = self.cache.pop_front()
        {
            self.cache_len -= len;
        }
        Ok(())
    }

    pub fn create_sync_job(&mut self) -> SyncJob {
        self.files.create_sync_job()
    }

    /// Durably removes the entries after `last`.
    pub fn truncate_after(&mut self, last: Option<LogPosition>) -> Result<(), ReplicaError> {
        let next_index = last.map_or(0, |last| last.index + 1);
        if next_index < self.files.get_next_index() {
            self.files.truncate_from(next_index)?;
            self.last = last;
            self.memberships.retain(|position| position.index < next_index);
            self.clear_cache();
        }
        Ok(())
    }

    /// Durably removes the entry at `position` and those after it.
    pub fn truncate_from(&mut self, position: LogPosition) -> Result<(), ReplicaError> {
        let previous = self.read_entries(position.index.saturating_sub(1)..position.index, 0)?;
        self.truncate_after(previous.first().map(|entry| entry.position).or(self.purged))
    }

    /// Returns the highest index up to `max_index` after which `retention_len` bytes remain.
    pub fn find_purge_index(&self, max_index: u64, retention_len: u64) -> Option<u64> {
        let mut candidates =
            self.files.get_first_index()..(max_index + 1).min(self.files.get_next_index());
        let mut purge_index = None;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            if self.files.get_len_from(middle + 1) >= retention_len {
                purge_index = Some(middle);
                candidates.start = middle + 1;
            } else {
                candidates.end = middle;
            }
        }
        purge_index
    }

    /// Removes the entries up to `position`, which a checkpoint holds; the job deletes their files.
    pub fn purge_through(&mut self, position: LogPosition) -> SyncJob {
        self.purged = Some(position);
        self.files.purge_before(position.index + 1)
    }

    pub(super) fn clear(&mut self) -> Result<(), ReplicaError> {
        self.files.reset(0)?;
        (self.purged, self.last) = (None, None);
        self.memberships.clear();
        self.clear_cache();
        Ok(())
    }

    /// Keeps the entries if they include or directly follow the last applied one. Otherwise they end
    /// before it or conflict with it, so none of them is both committed and unapplied.
    pub(super) fn align_with(&mut self, history: &History) -> Result<(), ReplicaError> {
        let applied_end = history.get_next_index();
        if self.files.get_first_index() > applied_end {
            return Err(ReplicaError::Inconsistent(format!(
                "the log starts at index {}, but the checkpoint ends before index {applied_end}",
                self.files.get_first_index()
            )));
        }
        if let Some(applied) = history.get_mark()
            && self.files.get_first_index() < applied_end
            && !self.contains(applied.position)?
        {
            self.files.reset(applied_end)?;
            self.memberships.clear();
            self.clear_cache();
        }
        self.purged = self
            .files
            .get_first_index()
            .checked_sub(1)
            .and_then(|index| history.get_position(index));
        self.last = match self.files.get_next_index() {
            next_index if next_index == self.files.get_first_index() => self.purged,
            next_index => Some(self.read_entry(next_index - 1)?.0.position),
        };
        Ok(())
    }

    fn read_entry(&self, index: u64) -> Result<(LogEntry, usize), ReplicaError> {
        let age = (self.files.get_next_index() - 1 - index) as usize;
        if let Some(cached) = self.cache.iter().nth_back(age) {
            return Ok(cached.clone());
        }
        let bytes = self.files.read(index)?;
        Ok((decode(&bytes)?, bytes.len()))
    }

    fn clear_cache(&mut self) {
        self.cache.clear();
        self.cache_len = 0;
    }
}
