//! Backups: restore points of the ledger, as immutable objects in a directory or a bucket.
//!
//! A restore point is a manifest, a checkpoint, and the pieces of the archive prefix that it names.
//! Restore points share pieces. Seeds are only wrapped. docs/internals/storage.md describes the format.

mod checkpoint;
mod concurrent_writers;
mod damaged_pieces;
mod history;
mod index;
mod keys;
mod leaf_hashes;
mod manifest;
mod pages;
mod placeholders;
mod prefix;
mod reconstruction;
mod replacement;
mod restore;
mod retention;
mod scrub;
mod store;
#[cfg(test)]
mod tests;
mod unfinished_copy;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{Appended, Mark};

use self::checkpoint::{decode_checkpoint, encode_checkpoint};
pub use self::history::attach_backup;
pub use self::index::IndexCopy;
use self::manifest::{
    CHECKPOINT_PREFIX, MANIFEST_PREFIX, compute_hash, format_listing_start, is_own_name,
    matches_name, parse_number,
};
pub use self::manifest::{Page, Piece, RestorePoint};
use self::manifest::{PrefixComparison, SavedSlice};
use self::pages::{PAGE_SEGMENT_COUNT, PageCache};
use self::placeholders::add_placeholder_ranges;
pub use self::prefix::LoggedPrefix;
pub use self::restore::Verification;
pub use self::scrub::{Damage, ScrubPass};
pub use self::store::{BackupStore, DirectoryStore};
pub use self::unfinished_copy::UnfinishedCopy;
use crate::ReplicaError;
use crate::disk::has_version_5;
use crate::state::AcceptedLosses;
use crate::storage::{FileSystem, StorageError, StorageOptions, verify_received_records};

/// The two files of a backup of format version 1. They are read, and never changed.
const VERSION_1_ARCHIVE: &str = "archive";
const VERSION_1_CHECKPOINT: &str = "checkpoint";
/// Only a replica's data directory has this file.
const METADATA_FILE: &str = "metadata";

type Result<T, E = ReplicaError> = std::result::Result<T, E>;

/// An open backup. Every call blocks. After a crash it holds its committed restore points.
pub struct Backup {
    store: Arc<dyn BackupStore>,
    segment_len: u64,
    page_segment_count: u64,
    /// `names` lacks the pieces below this offset, which only pages name. It is 0 without a cache.
    listed_offset: u64,
    /// The store's objects, as listed and changed since.
    names: BTreeSet<String>,
    /// By the name of the manifest, so oldest first.
    restore_points: BTreeMap<String, RestorePoint>,
    pages: PageCache,
    version_1_restore_point: Option<RestorePoint>,
    /// A later read may find it intact.
    unreadable_manifest_name: Option<String>,
    /// The archive of the next restore point: `pieces`, then `buffer`.
    pieces: Vec<Piece>,
    buffer: Vec<u8>,
    /// The leaf hashes of the next restore point.
    slices: Vec<SavedSlice>,
    /// The checkpoint whose records follow those of the latest restore point.
    copied_mark: Option<Mark>,
    /// The count of days that the next restore point records; see [`Self::set_retention`].
    retained_day_count: Option<u32>,
    placeholder_ranges: Vec<Range<u64>>,
    prefix_comparison: Option<PrefixComparison>,
    /// What the appends have found in the pieces that they read.
    damage: Damage,
}

/// What a checkpoint's state records about its archive.
#[derive(Default)]
pub struct ArchiveFacts {
    /// `None` unless the ledger has logged the hashes of an unanchored prefix.
    pub prefix: Option<LoggedPrefix>,
    pub accepted_losses: AcceptedLosses,
}

/// The manifests and pages that `Backup::open_store` need not read again.
#[derive(Default)]
pub struct ManifestCache {
    restore_points: BTreeMap<String, RestorePoint>,
    pages: PageCache,
}

impl Backup {
    /// Opens a backup in a directory, which may be empty.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        Self::open_store(Arc::new(DirectoryStore(file_system)), ManifestCache::default())
    }

    /// Opens a backup, which may be empty, and changes nothing.
    pub fn open_store(store: Arc<dyn BackupStore>, mut cache: ManifestCache) -> Result<Self> {
        let paged_lens = cache.restore_points.values().map(RestorePoint::get_paged_len);
        let listed_offset = paged_lens.min().unwrap_or(0);
        let mut backup = Self {
            names: store.list_objects(&format_listing_start(listed_offset))?.into_iter().collect(),
            listed_offset,
            page_segment_count: PAGE_SEGMENT_COUNT,
            pages: cache.pages,
            store,
            segment_len: StorageOptions::default().archive_segment_len,
            restore_points: BTreeMap::new(),
            version_1_restore_point: None,
            unreadable_manifest_name: None,
            pieces: Vec::new(),
            buffer: Vec::new(),
            slices: Vec::new(),
            copied_mark: None,
            retained_day_count: None,
            placeholder_ranges: Vec::new(),
            prefix_comparison: None,
            damage: Damage::default(),
        };
        if backup.names.contains(METADATA_FILE) {
            return Err(refuse("this is a replica's data directory, not a backup"));
        }
        for name in Vec::from_iter(backup.list_manifest_names().cloned()) {
            if let Some(restore_point) = cache.restore_points.remove(&name) {
                backup.restore_points.insert(name, restore_point);
                continue;
            }
            let result = match backup.read_verified_bytes(&name) {
                Ok(bytes) => {
                    let restore_point = RestorePoint::decode_manifest(&name, &bytes)?;
                    backup.load_pages(&restore_point).map(|()| restore_point)
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(restore_point) => _ = backup.restore_points.insert(name, restore_point),
                Err(error) if error.is_unreadable() => backup.unreadable_manifest_name = Some(name),
                Err(error) if error.is_corruption() => {}
                Err(error) => return Err(error.into()),
            }
        }
        // Another writer has replaced the backup, so the cache says nothing about its pieces.
        let get_paged_len = RestorePoint::get_paged_len;
        if listed_offset > backup.restore_points.values().map(get_paged_len).min().unwrap_or(0) {
            return Self::open_store(backup.store, ManifestCache::default());
        }
        // A live backup removes its expired restore points, possibly since the listing.
        if backup.list_damaged_manifests().next().is_some() {
            let current_names = BTreeSet::from_iter(
                backup.store.list_objects(&format_listing_start(listed_offset))?,
            );
            backup.names.retain(|name| current_names.contains(name));
        }
        match backup.read_version_1_restore_point() {
            Err(error)
                if !(error.is_corruption() || error.is_unreadable())
                    || backup.restore_points.is_empty() =>
            {
                return Err(error);
            }
            result => backup.version_1_restore_point = result.ok().flatten(),
        }
        if let Some(latest) = backup.restore_points.values().next_back() {
            backup.pieces = backup.list_pieces_after(latest, 0).copied().collect();
            backup.placeholder_ranges = latest.placeholder_ranges.0.clone();
            backup.prefix_comparison = latest.prefix_comparison.0.clone();
        }
        Ok(backup)
    }

    /// Releases the store.
    pub fn close(mut self) -> ManifestCache {
        let needed_pages = self.collect_pages();
        self.pages.retain(|page, _| needed_pages.contains(page));
        ManifestCache { restore_points: self.restore_points, pages: self.pages }
    }

    /// Fails unless the store is empty, or holds a backup that a new restore point can continue.
    pub fn check_writable(&self) -> Result<()> {
        if self.list_restore_points().next().is_some() {
            return Ok(());
        }
        // An interrupted first backup leaves pieces, and at most the first checkpoint.
        let is_unexpected = |name: &&String| {
            !(is_own_name(name)
                || name.starts_with(VERSION_1_CHECKPOINT)
                || self.is_version_1(name))
                || parse_number(MANIFEST_PREFIX, name).is_some()
                || parse_number(CHECKPOINT_PREFIX, name) > Some(1)
        };
        match self.names.iter().find(is_unexpected) {
            Some(name) => Err(refuse(format!(
                "it holds {name}, but no readable manifest; use an empty directory or prefix"
            ))),
            None => Ok(()),
        }
    }

    /// Makes segments as short as those of a simulated archive.
    #[cfg(feature = "simulation")]
    pub fn set_segment_len(&mut self, segment_len: u64) {
        self.segment_len = segment_len;
    }

    /// Returns the restore points whose manifests are intact, oldest first.
    pub fn list_restore_points(&self) -> impl DoubleEndedIterator<Item = &RestorePoint> {
        self.version_1_restore_point.iter().chain(self.restore_points.values())
    }

    /// Returns the mark that the next checkpoint's history must contain.
    pub fn get_base(&self) -> Option<Mark> {
        let latest = self.list_restore_points().next_back();
        self.copied_mark.or(latest.map(|restore_point| restore_point.mark))
    }

    /// Returns the offset at which `append_archive` continues.
    pub fn get_archive_len(&self) -> u64 {
        self.get_pieces_len() + self.buffer.len() as u64
    }

    /// Verifies and appends whole records. If any is invalid, it returns `InvalidArgument`.
    pub fn append_archive(&mut self, records: &[u8]) -> Result<()> {
        verify_received_records(records, self.get_archive_len())?;
        let offset = self.get_archive_len();
        add_placeholder_ranges(&mut self.placeholder_ranges, records, offset);
        self.buffer.extend_from_slice(records);
        self.write_whole_segments()
    }

    fn write_whole_segments(&mut self) -> Result<()> {
        while let free_len = self.segment_len - self.get_pieces_len() % self.segment_len
            && self.buffer.len() as u64 >= free_len
        {
            self.write_piece(free_len as usize)?;
        }
        Ok(())
    }

    /// Decodes the state of `checkpoint`.
    pub fn read_archive_facts(&self, checkpoint: &Checkpoint) -> Result<ArchiveFacts> {
        let state = keys::decode_state(&checkpoint.state)?;
        Ok(ArchiveFacts {
            prefix: self.get_logged_prefix(&state),
            accepted_losses: state.accepted_losses,
        })
    }

    /// Makes `checkpoint` the latest restore point, and returns its number. Its archive must have
    /// been appended. It fails if another writer has added a restore point since the backup was opened.
    pub fn commit_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<u64> {
        let Checkpoint { mark, wall_time_ms, archive_len, .. } = *checkpoint;
        if !checkpoint.contains_base || archive_len != self.get_archive_len() {
            let position = mark.position;
            return Err(refuse(format!("the checkpoint at {position} does not continue it")));
        }
        self.write_buffer()?;
        let numbers = self.names.iter().filter_map(|name| parse_number(MANIFEST_PREFIX, name));
        let number = numbers.max().unwrap_or(0) + 1;
        let bytes = encode_checkpoint(checkpoint)?;
        let checkpoint_hash = compute_hash(&bytes);
        // Release 0.4.0 can restore every state below cluster version 5, but reads no page.
        let (pages, pieces) = match has_version_5(checkpoint) {
            true => self.write_pages()?,
            false => (Vec::new(), self.pieces.clone()),
        };
        let restore_point = RestorePoint {
            number,
            mark,
            wall_time_ms,
            archive_len,
            checkpoint_hash,
            pieces,
            placeholder_ranges: Appended(self.list_placeholder_ranges()),
            prefix_comparison: Appended(self.prefix_comparison.clone()),
            pages: Appended(pages),
            retained_day_count: Appended(self.retained_day_count),
            slices: Appended(std::mem::take(&mut self.slices)),
        };
        self.write_object(restore_point.get_checkpoint_name(), bytes)?;
        // Last: the manifest commits the restore point.
        let (name, bytes) = restore_point.encode_manifest();
        self.write_object(name.clone(), bytes)?;
        self.confirm_manifest(&name, number)?;
        self.restore_points.insert(name, restore_point);
        self.copied_mark = None;
        Ok(number)
    }

    /// Returns for how many days to keep one restore point per day once that of `time_ms` is added, which
    /// records that count. Without a `day_count`, the backup keeps its present one.
    pub fn set_retention(&mut self, day_count: Option<u32>, time_ms: u64) -> u32 {
        let recorded =
            self.restore_points.values().next_back().and_then(|it| it.retained_day_count.0);
        let times_ms = Vec::from_iter(self.restore_points.values().map(|it| it.wall_time_ms));
        let day_count = day_count
            .or(recorded)
            .unwrap_or_else(|| retention::infer_day_count(&times_ms, time_ms));
        *self.retained_day_count.insert(day_count)
    }

    /// Removes the restore points that are no longer kept, with one per day for `day_count` days,
    /// and then every object that no restore point needs. After an error, the restore points whose
    /// manifests remain are still valid.
    pub fn remove_expired_restore_points(&mut self, day_count: u32) -> Result<()> {
        if let Some(name) = &self.unreadable_manifest_name {
            return Err(refuse(format!("{name} is unreadable, and may need any object")));
        }
        let times_ms = Vec::from_iter(self.restore_points.values().map(|kept| kept.wall_time_ms));
        let mut selection = retention::select_restore_points(&times_ms, day_count).into_iter();
        let is_expired = |_: &_, _: &mut _| !selection.next().expect("one value per restore point");
        let expired = Vec::from_iter(self.restore_points.extract_if(.., is_expired));
        let result = self.remove_unneeded_objects();
        // Otherwise the next `open_store` would read each of these manifests again.
        self.restore_points
            .extend(expired.into_iter().filter(|(name, _)| self.names.contains(name)));
        result
    }

    /// Removes what failed runs left, so that it cannot fill the disk. Records stay while a checkpoint
    /// or a damaged manifest may need them. The caller must be the only writer.
    pub fn remove_unfinished_objects(&mut self) -> Result<()> {
        let unneeded = self.list_unneeded_names();
        let keeps_records = unneeded.iter().any(|name| {
            parse_number(CHECKPOINT_PREFIX, name).or(parse_number(MANIFEST_PREFIX, name)).is_some()
        });
        for name in unneeded {
            if is_own_name(&name) && (name.ends_with(".tmp") || !keeps_records) {
                self.store.remove_object(&name)?;
                self.names.remove(&name);
            }
        }
        Ok(())
    }

    fn remove_unneeded_objects(&mut self) -> Result<()> {
        // In descending order, so that no manifest outlives its objects.
        for name in self.list_unneeded_names().iter().rev() {
            if is_own_name(name) {
                self.store.remove_object(name)?;
                self.names.remove(name);
            }
        }
        Ok(())
    }

    fn list_manifest_names(&self) -> impl Iterator<Item = &String> {
        self.names.iter().filter(|name| parse_number(MANIFEST_PREFIX, name).is_some())
    }

    /// Returns the objects of all restore points, without the pieces below `offset`, which must be the
    /// end of a page.
    fn list_needed_names(&self, offset: u64) -> BTreeSet<String> {
        let checkpoints = self.restore_points.values().map(RestorePoint::get_checkpoint_name);
        let pieces = self.collect_pieces(offset).into_iter().map(|piece| piece.get_name());
        let pages = self.collect_pages().into_iter().map(|page| page.get_name());
        pieces.chain(checkpoints).chain(pages).chain(self.restore_points.keys().cloned()).collect()
    }

    /// A repair can add a piece below `listed_offset` to `names`, so this leaves those out.
    fn list_unneeded_names(&self) -> Vec<String> {
        let mut needed_names = self.list_needed_names(self.listed_offset);
        let next_pieces = &self.pieces[self.locate_pieces(&(self.listed_offset..u64::MAX))];
        needed_names.extend(next_pieces.iter().map(Piece::get_name));
        let slices = self.restore_points.values().flat_map(|it| &it.slices.0);
        needed_names.extend(slices.map(SavedSlice::get_name));
        let names = self.names.range(format_listing_start(self.listed_offset)..);
        names.filter(|name| !needed_names.contains(*name)).cloned().collect()
    }

    fn get_pieces_len(&self) -> u64 {
        self.pieces.last().map_or(0, |piece| piece.get_range().end)
    }

    fn is_version_1(&self, name: &str) -> bool {
        name == VERSION_1_ARCHIVE && self.names.contains(VERSION_1_CHECKPOINT)
    }

    fn read_version_1_restore_point(&self) -> Result<Option<RestorePoint>> {
        if !self.names.contains(VERSION_1_CHECKPOINT) {
            return Ok(None);
        }
        let bytes = self.store.read_object(VERSION_1_CHECKPOINT, None)?;
        let checkpoint = bytes.map(decode_checkpoint).transpose()?.flatten();
        Ok(checkpoint.map(|Checkpoint { mark, wall_time_ms, archive_len, .. }| RestorePoint {
            number: 0,
            mark,
            wall_time_ms,
            archive_len,
            checkpoint_hash: Default::default(),
            pieces: Vec::new(),
            placeholder_ranges: Default::default(),
            prefix_comparison: Default::default(),
            pages: Default::default(),
            retained_day_count: Default::default(),
            slices: Default::default(),
        }))
    }

    fn write_buffer(&mut self) -> Result<()> {
        match self.buffer.len() {
            0 => Ok(()),
            len => self.write_piece(len),
        }
    }

    /// Writes the first `len` bytes of the buffer as a piece. It absorbs the segment's earlier
    /// pieces if it completes the segment, and otherwise those that are at most twice as long.
    fn write_piece(&mut self, len: usize) -> Result<()> {
        let (mut start, mut bytes) = (self.get_pieces_len(), self.buffer[..len].to_vec());
        let completes_segment = (start + len as u64).is_multiple_of(self.segment_len);
        let mut kept_count = self.pieces.len();
        while !start.is_multiple_of(self.segment_len)
            && let previous = self.pieces[kept_count - 1]
            && (completes_segment || previous.get_range().count() <= 2 * bytes.len())
        {
            let Some(prefix) = self.read_intact_object(&previous.get_name())? else {
                self.damage.pieces.insert(previous);
                break;
            };
            bytes.splice(..0, prefix);
            (start, kept_count) = (previous.get_range().start, kept_count - 1);
        }
        let piece = Piece::new(start, &bytes);
        self.write_object(piece.get_name(), bytes)?;
        self.pieces.splice(kept_count.., [piece]);
        self.buffer.drain(..len);
        Ok(())
    }

    fn write_object(&mut self, name: String, bytes: Vec<u8>) -> Result<()> {
        self.store.write_object(&name, bytes)?;
        self.names.insert(name);
        Ok(())
    }

    /// Returns the verified bytes of an object; a missing, unreadable or damaged one is `Corrupt`.
    fn read_object(&self, name: &str) -> Result<Vec<u8>, StorageError> {
        self.read_verified_bytes(name).map_err(StorageError::classify_read_error)
    }

    /// Like [`Self::read_object`], but an unreadable object is an I/O error.
    fn read_verified_bytes(&self, name: &str) -> Result<Vec<u8>, StorageError> {
        match self.store.read_object(name, None)? {
            Some(bytes) if matches_name(name, &bytes) => Ok(bytes),
            Some(bytes) => {
                let actual = hex::encode(compute_hash(&bytes));
                let cause =
                    format!("its hash differs from its name: its SHA-256 starts with {actual}");
                Err(StorageError::from_corruption(name, cause))
            }
            None => Err(StorageError::from_corruption(name, "it is missing")),
        }
    }

    fn read_intact_object(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match self.read_object(name) {
            Err(error) if error.is_corruption() => Ok(None),
            result => Ok(Some(result?)),
        }
    }
}

fn refuse(cause: impl Into<String>) -> ReplicaError {
    ReplicaError::InvalidConfig(cause.into())
}
