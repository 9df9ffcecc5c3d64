//! What is known to be durable in the Raft log; shared between the log and its jobs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Buf;
use parking_lot::Mutex;

use super::segment::Segment;
use crate::document::{decode_document, encode_document};
use crate::sync_job::FailureLatch;
use crate::{
    File, FileSystem, Result, StorageError, SyncJob, is_document_damaged, read_document,
    write_document,
};

pub const MANIFEST_NAME: &str = "log-manifest";
pub const WATERMARK_NAME: &str = "log-watermark";
/// Covers the manifest, the watermark and the segments.
const FORMAT_VERSION: u32 = 1;
/// The manifest's version while the segments can have commit records. Release 0.5.0 refuses it, and
/// so never takes such a record for damage.
const COMMIT_FORMAT_VERSION: u32 = 2;
const DESCRIPTION: &str = "the Raft log";

/// Selects the segments that belong to the log.
#[derive(Clone, Copy)]
pub struct Manifest {
    /// Random at creation, and incremented by each reset.
    pub salt: u64,
    pub first_index: u64,
    /// The records before it are synced and committed. While it is 0, no segment has a commit record.
    pub commit_count: u64,
}

impl Manifest {
    pub fn read(file_system: &dyn FileSystem) -> Result<Option<Self>> {
        let (document, expected_len) =
            match read_document(file_system, MANIFEST_NAME, FORMAT_VERSION) {
                Err(StorageError::UnsupportedVersion { found: COMMIT_FORMAT_VERSION, .. }) => {
                    (read_document(file_system, MANIFEST_NAME, COMMIT_FORMAT_VERSION), 24)
                }
                document => (document, 16),
            };
        let Some(payload) = document.map_err(StorageError::classify_read_error)? else {
            return Ok(None);
        };
        if payload.len() != expected_len {
            return Err(StorageError::from_corruption(MANIFEST_NAME, "the length is wrong"));
        }
        let mut fields = &payload[..];
        let (salt, first_index) = (fields.get_u64_le(), fields.get_u64_le());
        Ok(Some(Self { salt, first_index, commit_count: fields.try_get_u64_le().unwrap_or(0) }))
    }

    pub fn write(self, file_system: &dyn FileSystem) -> Result<()> {
        let mut payload = encode_pair(self.salt, self.first_index);
        if self.has_commit_records() {
            payload.extend(self.commit_count.to_le_bytes());
        }
        write_document(file_system, MANIFEST_NAME, self.get_version(), &payload)
    }

    /// Returns a manifest with the next salt, which excludes all present segments.
    pub fn create_successor(self, first_index: u64, commit_count: u64) -> Self {
        Self { salt: self.salt.wrapping_add(1), first_index, commit_count }
    }

    pub fn has_commit_records(self) -> bool {
        self.commit_count > 0
    }

    fn get_version(self) -> u32 {
        if self.has_commit_records() { COMMIT_FORMAT_VERSION } else { FORMAT_VERSION }
    }
}

/// Returns the synced index in the watermark file, or 0 if that is missing, unreadable, torn or outdated.
///
/// The watermark is overwritten after each sync. It reveals a lost last segment and damage to the
/// last synced records, for which no later record header exists.
pub fn read_watermark(file_system: &dyn FileSystem, salt: u64) -> Result<u64> {
    let Some(file) = file_system.open_file(WATERMARK_NAME)? else { return Ok(0) };
    let bytes = match file.read_all() {
        // A write to part of a bad sector would fail too.
        Err(error) if error.is_unreadable() => {
            return file_system.remove_file(WATERMARK_NAME).map(|()| 0);
        }
        result => result?,
    };
    let pair = decode_document(WATERMARK_NAME, FORMAT_VERSION, &bytes).ok().and_then(decode_pair);
    Ok(pair.filter(|pair| pair.0 == salt).map_or(0, |pair| pair.1))
}

pub struct Durability {
    file_system: Arc<dyn FileSystem>,
    watermark_file: Arc<dyn File>,
    /// Held during every sync of a segment. The atomics change only under it.
    latch: Mutex<FailureLatch>,
    salt: AtomicU64,
    /// Every record before this index is durable.
    synced_index: AtomicU64,
    /// Counts truncations and resets, which sync the log themselves and make older jobs obsolete.
    truncation_count: AtomicU64,
    /// Has its own lock so that a purge does not delay syncs.
    saved_manifest: Mutex<Manifest>,
}

impl Durability {
    pub fn open(file_system: Arc<dyn FileSystem>, manifest: Manifest) -> Result<Self> {
        let watermark_file = match file_system.open_file(WATERMARK_NAME)? {
            Some(file) => file,
            None => file_system.create_file(WATERMARK_NAME)?,
        };
        Ok(Self {
            file_system,
            watermark_file,
            latch: Mutex::default(),
            salt: manifest.salt.into(),
            synced_index: manifest.first_index.into(),
            truncation_count: 0.into(),
            saved_manifest: Mutex::new(manifest),
        })
    }

    pub fn get_synced_index(&self) -> u64 {
        self.synced_index.load(Ordering::SeqCst)
    }

    /// `has_commit_record` says that the last segment ends with an unsynced commit record.
    pub fn create_sync_job(
        self: &Arc<Self>,
        segments: &[Segment],
        has_commit_record: bool,
    ) -> SyncJob {
        let synced_index = self.get_synced_index();
        let candidates = &segments[..segments.len() - usize::from(has_commit_record)];
        let unsynced =
            &segments[candidates.partition_point(|s| s.get_next_index() <= synced_index)..];
        let Some(last) = unsynced.last() else { return SyncJob::new(|| Ok(())) };
        let (last_first_index, next_index) = (last.get_first_index(), last.get_next_index());
        let files: Vec<_> = unsynced.iter().map(|segment| segment.get_file().clone()).collect();
        let truncation_count = self.truncation_count.load(Ordering::SeqCst);
        let this = self.clone();
        SyncJob::new(move || {
            this.latch.lock().run_sync(DESCRIPTION, || {
                let synced_index = this.get_synced_index();
                let has_new_records = synced_index < next_index;
                if has_new_records || has_commit_record {
                    files.iter().try_for_each(|file| file.sync())?;
                }
                if !has_new_records {
                    return Ok(());
                }
                let has_new_segment = last_first_index >= synced_index;
                if has_new_segment {
                    this.file_system.sync_directory()?;
                }
                if this.truncation_count.load(Ordering::SeqCst) != truncation_count {
                    return Ok(());
                }
                this.set_synced_index(next_index)?;
                if has_new_segment { this.watermark_file.sync() } else { Ok(()) }
            })
        })
    }

    pub fn sync_file(&self, file: &dyn File) -> Result<()> {
        self.latch.lock().run_sync(DESCRIPTION, || file.sync())
    }

    /// Durably withdraws the claim that the records from `index` on are synced.
    pub fn lower_synced_index(&self, index: u64) -> Result<()> {
        self.latch.lock().run_sync(DESCRIPTION, || {
            self.truncation_count.fetch_add(1, Ordering::SeqCst);
            self.set_synced_index(self.get_synced_index().min(index))?;
            self.watermark_file.sync()
        })
    }

    /// Saves the first index of `manifest`, unless a later purge or a reset has superseded it.
    pub fn advance_manifest(&self, manifest: Manifest) -> Result<()> {
        let mut saved = self.saved_manifest.lock();
        if saved.salt == manifest.salt && saved.first_index < manifest.first_index {
            let manifest = Manifest { first_index: manifest.first_index, ..*saved };
            manifest.write(&*self.file_system)?;
            *saved = manifest;
        }
        Ok(())
    }

    /// The records before `commit_count` must be durable.
    pub fn save_commit_count(&self, commit_count: u64) -> Result<()> {
        let mut saved = self.saved_manifest.lock();
        saved.commit_count = commit_count;
        self.latch.lock().run_sync(DESCRIPTION, || saved.write(&*self.file_system))
    }

    /// Does nothing while a purge is writing the manifest.
    pub fn repair_manifest(&self) -> Result<()> {
        if let Some(saved) = self.saved_manifest.try_lock()
            && is_document_damaged(&*self.file_system, MANIFEST_NAME, saved.get_version())?
        {
            saved.write(&*self.file_system)?;
        }
        Ok(())
    }

    /// Saves `manifest`, which describes an empty log with a new salt.
    pub fn replace_manifest(&self, manifest: Manifest) -> Result<()> {
        let mut saved = self.saved_manifest.lock();
        self.latch.lock().run_sync(DESCRIPTION, || {
            *saved = manifest;
            manifest.write(&*self.file_system)?;
            self.truncation_count.fetch_add(1, Ordering::SeqCst);
            self.salt.store(manifest.salt, Ordering::SeqCst);
            self.set_synced_index(manifest.first_index)
        })
    }

    fn set_synced_index(&self, index: u64) -> Result<()> {
        self.synced_index.store(index, Ordering::SeqCst);
        let payload = encode_pair(self.salt.load(Ordering::SeqCst), index);
        self.watermark_file.write_at(0, &encode_document(FORMAT_VERSION, &payload))
    }
}

fn encode_pair(salt: u64, index: u64) -> Vec<u8> {
    [salt.to_le_bytes(), index.to_le_bytes()].concat()
}

fn decode_pair(mut payload: &[u8]) -> Option<(u64, u64)> {
    (payload.len() == 16).then(|| (payload.get_u64_le(), payload.get_u64_le()))
}
