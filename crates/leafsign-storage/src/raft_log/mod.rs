//! The Raft log: consecutively indexed, opaque records in segment files.
//!
//! New segments overwrite the files of purged ones. A sync of blocks that were written before needs
//! no commit of the file system's journal (journal/raft-log.md).
//!
//! The log also saves how many of its records are committed. That count is written behind the last
//! record, so one sync covers both (journal/bug-unproven-tail.md).

mod durability;
mod recovery;
mod segment;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use self::durability::{Durability, MANIFEST_NAME, Manifest, WATERMARK_NAME};
use self::segment::Segment;
use super::error::ensure_argument;
use super::{FileSystem, Result, StorageOptions, SyncJob};

/// Release 0.3.0 reads any length, and writes up to 16 MiB. Only the entry of a restore exceeds that,
/// for a ledger that got more keys than this release creates.
pub const MAX_LOG_RECORD_LEN: usize = 32 << 20;

pub struct RaftLog {
    file_system: Arc<dyn FileSystem>,
    segment_len: u64,
    /// The manifest on disk can have a lower `first_index` until a purge job has run.
    manifest: Manifest,
    /// Contiguous from `manifest.first_index`; none is empty.
    segments: Vec<Segment>,
    /// Durable, in a commit record or in the manifest.
    commit_count: u64,
    /// Segments of the latest purge, which the manifest on disk excludes. A restart deletes them.
    spare_segments: Arc<Mutex<Vec<Segment>>>,
    durability: Arc<Durability>,
}

impl RaftLog {
    /// Opens or creates the log. It drops a torn unsynced tail and makes all other records durable.
    pub fn open(file_system: Arc<dyn FileSystem>, options: &StorageOptions) -> Result<Self> {
        Self::open_from(file_system, options, 0)
    }

    /// Like [`Self::open`], but damage to the records before `needed_index` only drops them all.
    pub fn open_from(
        file_system: Arc<dyn FileSystem>,
        options: &StorageOptions,
        needed_index: u64,
    ) -> Result<Self> {
        let (manifest, segments, commit_count) =
            recovery::recover_log(&*file_system, options, needed_index)?;
        let durability = Arc::new(Durability::open(file_system.clone(), manifest)?);
        let (segment_len, spare_segments) = (options.log_segment_len, Arc::default());
        let mut log = Self {
            file_system,
            segment_len,
            manifest,
            segments,
            commit_count,
            spare_segments,
            durability,
        };
        log.create_sync_job().run()?;
        Ok(log)
    }

    /// Returns the records of a log that nothing has purged, from a directory that may be read-only.
    pub fn read_unpurged_records(file_system: &dyn FileSystem) -> Result<Vec<Vec<u8>>> {
        recovery::read_whole_log(file_system)
    }

    /// Returns whether a log was ever opened in this directory.
    pub fn exists(file_system: &dyn FileSystem) -> Result<bool> {
        Ok(Manifest::read(file_system)?.is_some())
    }

    pub fn is_own_file(name: &str) -> bool {
        [MANIFEST_NAME, WATERMARK_NAME].contains(&name) || segment::parse_name(name).is_some()
    }

    /// Writes the manifest again if its file is damaged.
    pub fn repair_manifest(&self) -> Result<()> {
        self.durability.repair_manifest()
    }

    pub fn get_first_index(&self) -> u64 {
        self.manifest.first_index
    }

    pub fn get_next_index(&self) -> u64 {
        self.segments.last().map_or(self.get_first_index(), Segment::get_next_index)
    }

    /// Writes `payload` as record `index`, which must equal `get_next_index()`. Never syncs.
    pub fn append(&mut self, index: u64, payload: &[u8]) -> Result<()> {
        let (next_index, len) = (self.get_next_index(), payload.len());
        ensure_argument!(index == next_index, "log index {index} is not next_index {next_index}");
        ensure_argument!(
            len <= MAX_LOG_RECORD_LEN,
            "log record length {len} exceeds {MAX_LOG_RECORD_LEN}"
        );
        let synced_index = self.durability.get_synced_index();
        match self.segments.last_mut() {
            Some(segment) if segment.len() < self.segment_len => {
                segment.append_record(synced_index, payload)
            }
            _ => {
                let (spare, salt) = (self.spare_segments.lock().pop(), self.manifest.salt);
                let mut segment = match spare {
                    Some(spare) => spare.recycle(&*self.file_system, salt, index)?,
                    None => Segment::create(&*self.file_system, salt, index)?,
                };
                segment.append_record(synced_index, payload)?;
                self.segments.push(segment);
                Ok(())
            }
        }
    }

    pub fn create_sync_job(&mut self) -> SyncJob {
        self.durability.create_sync_job(&self.segments, false)
    }

    /// Returns the highest count that [`Self::sync_with_commit_count`] has saved since the last reset.
    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    /// Syncs all records, and in the same sync saves that those before `commit_count` are committed.
    /// Release 0.5.0 refuses the log afterwards, until it is reset.
    pub fn sync_with_commit_count(&mut self, commit_count: u64) -> Result<()> {
        let next_index = self.get_next_index();
        ensure_argument!(
            commit_count <= next_index,
            "commit count {commit_count} exceeds next_index {next_index}"
        );
        if commit_count <= self.commit_count {
            return self.create_sync_job().run();
        }
        self.commit_count = commit_count;
        match self.segments.last_mut() {
            Some(segment) if self.manifest.has_commit_records() => {
                segment.append_commit_record(self.durability.get_synced_index(), commit_count)?;
                self.durability.create_sync_job(&self.segments, true).run()
            }
            _ => self.copy_commit_count_to_manifest(),
        }
    }

    pub fn read(&self, index: u64) -> Result<Bytes> {
        let range = self.get_first_index()..self.get_next_index();
        ensure_argument!(range.contains(&index), "log index {index} is outside {range:?}");
        self.segments[self.count_segments_before(index)].read_record(index)
    }

    /// Durably removes the records from `index` on. A crash leaves a prefix of the old log that
    /// includes every synced record before `index`, and the commit count.
    pub fn truncate_from(&mut self, index: u64) -> Result<()> {
        let first_index = self.get_first_index();
        ensure_argument!(index >= first_index, "log index {index} is below {first_index}");
        let commit_count = self.commit_count;
        ensure_argument!(index >= commit_count, "log index {index} is below commit {commit_count}");
        if index >= self.get_next_index() {
            return Ok(());
        }
        // The last commit record can follow a removed record.
        if self.manifest.commit_count < commit_count {
            self.copy_commit_count_to_manifest()?;
        }
        self.durability.lower_synced_index(index)?;
        // One at a time from the end, because a gap between segments would be corruption.
        while let Some(segment) = self.segments.pop_if(|segment| segment.get_first_index() >= index)
        {
            self.file_system.remove_file(&segment.get_name())?;
            self.file_system.sync_directory()?;
        }
        if let Some(segment) = self.segments.last_mut() {
            segment.truncate_from(index)?;
            self.durability.sync_file(&**segment.get_file())?;
        }
        self.create_sync_job().run()
    }

    /// Drops the segments that have only synced records before `index`, except the last segment.
    /// The job makes that durable, keeps them as spares, and deletes the unused earlier spares.
    pub fn purge_before(&mut self, index: u64) -> SyncJob {
        let sync_job = self.create_sync_job();
        // Until the job has run, a restart reads the dropped segments, which no later sync covers.
        let index = index.min(self.durability.get_synced_index());
        let count = self.count_segments_before(index).min(self.segments.len().saturating_sub(1));
        if count == 0 {
            return sync_job;
        }
        let purged: Vec<Segment> = self.segments.drain(..count).collect();
        self.manifest.first_index = self.segments[0].get_first_index();
        let (file_system, manifest) = (self.file_system.clone(), self.manifest);
        let (durability, spare_segments) = (self.durability.clone(), self.spare_segments.clone());
        SyncJob::new(move || {
            sync_job.run()?;
            durability.advance_manifest(manifest)?;
            let (mut unused, spares): (Vec<_>, _) =
                purged.into_iter().partition(|segment| segment.has_unreadable_block);
            unused.extend(std::mem::replace(&mut *spare_segments.lock(), spares));
            unused.into_iter().try_for_each(|segment| file_system.remove_file(&segment.get_name()))
        })
    }

    /// Atomically and durably copies the records from `index` on to a new file, and deletes all other
    /// segments. A purge leaves old records in the first segment, in the spares and in recycled files.
    pub fn erase_before(&mut self, index: u64) -> Result<()> {
        let first_index = index.clamp(self.get_first_index(), self.get_next_index());
        let manifest = self.manifest.create_successor(first_index, self.commit_count);
        let mut segments = Vec::new();
        if first_index < self.get_next_index() {
            let payloads = (first_index..self.get_next_index()).map(|index| self.read(index));
            let payloads = payloads.collect::<Result<Vec<_>>>()?;
            segments.push(recovery::write_segment(&*self.file_system, manifest, &payloads)?);
        }
        self.durability.replace_manifest(manifest)?;
        // A purge job that has not run yet fills the former list of spares.
        (self.manifest, self.segments, self.spare_segments) = (manifest, segments, Arc::default());
        for name in self.file_system.list_files()? {
            if segment::parse_name(&name).is_some_and(|(salt, _)| salt != manifest.salt) {
                self.file_system.remove_file(&name)?;
            }
        }
        self.file_system.sync_directory()?;
        self.create_sync_job().run()
    }

    /// Atomically and durably empties the log; the next record has index `next_index`.
    pub fn reset(&mut self, next_index: u64) -> Result<()> {
        // The new salt changes the segment names, so the old segments no longer belong to the log.
        (self.manifest, self.commit_count) = (self.manifest.create_successor(next_index, 0), 0);
        self.durability.replace_manifest(self.manifest)?;
        let mut segments = self.segments.drain(..);
        segments.try_for_each(|segment| self.file_system.remove_file(&segment.get_name()))
    }

    /// Returns the bytes on disk of the records from `index` on.
    pub fn get_len_from(&self, index: u64) -> u64 {
        let segments = &self.segments[self.count_segments_before(index)..];
        segments.iter().map(|segment| segment.len() - segment.get_offset(index)).sum()
    }

    fn copy_commit_count_to_manifest(&mut self) -> Result<()> {
        self.create_sync_job().run()?;
        self.manifest.commit_count = self.commit_count;
        self.durability.save_commit_count(self.commit_count)
    }

    fn count_segments_before(&self, index: u64) -> usize {
        self.segments.partition_point(|segment| segment.get_next_index() <= index)
    }
}
