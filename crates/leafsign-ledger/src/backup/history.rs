//! A backup as the source of a partial archive: a restore that signs before its records have arrived.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use leafsign_protocol::operator::{Checkpoint, MAX_CHUNK_LEN};
use leafsign_protocol::{decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::index::StoredIndex;
use super::keys::decode_state;
use super::manifest::matches_name;
use super::{Backup, BackupStore, Piece, RestorePoint, Result};
use crate::disk::has_version_5;
use crate::storage::{Archive, HistoryRequest, IndexListing, StorageError};

/// Objects in memory, for the restored replica's background and for those of its peers.
const MAX_CACHED_COUNT: usize = 8;

/// What a partial archive keeps about its backup. The pieces outlive every restore point, so it needs
/// no manifest.
#[derive(Serialize, Deserialize)]
struct RestoreSource {
    location: String,
    pieces: Vec<Piece>,
}

/// Answers the requests of a partial archive, and of its peers, from one restore point.
struct BackupHistory {
    store: Arc<dyn BackupStore>,
    pieces: Vec<Piece>,
    /// As of the latest listing.
    index: Mutex<Option<Arc<StoredIndex>>>,
    /// By name, least recently used first.
    cache: Mutex<VecDeque<(String, Arc<CachedObject>)>>,
}

type CachedObject = OnceLock<Result<Vec<u8>, String>>;

/// Lets `archive` read the backup that it was restored from, if it is such a partial copy. A backup that
/// cannot be opened is tried again at each request, since the peers may have the history instead.
pub fn attach_backup(
    archive: &Archive,
    open_store: impl Fn(&str) -> Result<Arc<dyn BackupStore>, String> + Send + Sync + 'static,
) -> Result<()> {
    Ok(archive.attach_backup(|source| {
        let RestoreSource { location, pieces } =
            decode(source).map_err(|it| StorageError::from_corruption("the restore's source", it))?;
        let (history, last_failure) = (OnceLock::new(), Mutex::new(None));
        Ok(Arc::new(move |request: &HistoryRequest| {
            let read_history = || {
                if history.get().is_none() {
                    let store = open_store(&location).map_err(StorageError::InvalidArgument)?;
                    history.get_or_init(|| BackupHistory::new(store, pieces.clone()));
                }
                history.get().expect("it was just set").read_history(request)
            };
            read_history().inspect_err(|error| {
                // The archive repeats its requests ten times a second.
                let kind = Some(std::mem::discriminant(error));
                if std::mem::replace(&mut *last_failure.lock(), kind) != kind {
                    tracing::warn!(%error, "cannot read the backup that this replica is restored from");
                }
            })
        }))
    })?)
}

impl Backup {
    /// Returns why `restore_point` can only be restored whole.
    pub fn find_background_obstacle(
        &self,
        restore_point: &RestorePoint,
    ) -> Result<Option<&'static str>> {
        let checkpoint = self.read_checkpoint(restore_point)?;
        if !has_version_5(&checkpoint) {
            return Ok(Some("it is of an earlier release"));
        }
        if decode_state(&checkpoint.state)?.get_verifiable_prefix_len() > 0 {
            return Ok(Some("it has records from before release 0.4.0"));
        }
        if !self.needs_index_copy(restore_point.archive_len) {
            return Ok(Some("it is short"));
        }
        let history = self.create_history(restore_point);
        let listing = history.list_index(restore_point.archive_len, None)?;
        let has_parts = history.get_index()?.list_part_names().all(|it| self.names.contains(&it));
        let has_index = listing.get_indexed_len() > 0 && has_parts;
        Ok((!has_index).then_some("the backup has no whole copy of its index"))
    }

    /// Gives the empty `archive` the last segment of `restore_point`, and the backup at `location` as the
    /// source of the others.
    pub(super) fn start_partial_archive(
        &self,
        (restore_point, checkpoint): (&RestorePoint, &Checkpoint),
        archive: &mut Archive,
        location: &str,
    ) -> Result<()> {
        let len = restore_point.archive_len;
        let start = Archive::locate_last_segment(len, archive.get_segment_len());
        let pieces = Vec::from_iter(self.list_pieces_after(restore_point, 0).copied());
        let mut last_segment = Vec::new();
        for piece in pieces.iter().filter(|piece| piece.get_range().end > start) {
            let skipped_len = start.saturating_sub(piece.get_range().start) as usize;
            last_segment.extend(&self.read_object(&piece.get_name())?[skipped_len..]);
        }
        let source = encode(&RestoreSource { location: location.into(), pieces });
        Ok(archive.start_partial_copy((checkpoint.mark, len), &last_segment, Some(source))?)
    }

    fn create_history(&self, restore_point: &RestorePoint) -> BackupHistory {
        let pieces = self.list_pieces_after(restore_point, 0).copied().collect();
        BackupHistory::new(self.store.clone(), pieces)
    }
}

impl BackupHistory {
    /// Returns the reply to `request`, whose history must continue the restore point.
    fn read_history(&self, request: &HistoryRequest) -> Result<Vec<u8>, StorageError> {
        match request {
            HistoryRequest::Records { range, .. } => self.read_records(range),
            HistoryRequest::Listing { end, suspect_id, .. } => {
                Ok(encode(&self.list_index(*end, *suspect_id)?).into())
            }
            HistoryRequest::Excerpts(_) => {
                Err(StorageError::InvalidArgument("a backup supplies no excerpts".into()))
            }
            HistoryRequest::IndexBytes(ranges) => {
                let index = self.get_index()?;
                let read_range = |(id, range): &(u64, Range<u64>)| {
                    let parts = index.parts.get(id).into_iter().flatten();
                    self.read_objects(
                        parts.map(|it| (it.range.clone(), || it.format_name(*id))),
                        range,
                    )
                };
                // Each read of a bucket takes tens of milliseconds.
                let parts = std::thread::scope(|scope| {
                    let threads =
                        Vec::from_iter(ranges.iter().map(|it| scope.spawn(|| read_range(it))));
                    let results = threads.into_iter().map(|it| it.join().expect("no read panics"));
                    results.collect::<Result<Vec<_>, _>>()
                });
                Ok(parts?.concat())
            }
        }
    }

    fn new(store: Arc<dyn BackupStore>, pieces: Vec<Piece>) -> Self {
        Self { store, pieces, index: Mutex::default(), cache: Mutex::default() }
    }

    fn read_records(&self, range: &Range<u64>) -> Result<Vec<u8>, StorageError> {
        let first = self.pieces.partition_point(|piece| piece.get_range().end <= range.start);
        let pieces = self.pieces[first..].iter();
        self.read_objects(pieces.map(|piece| (piece.get_range(), || piece.get_name())), range)
    }

    fn get_index(&self) -> Result<Arc<StoredIndex>, StorageError> {
        let index = self.index.lock().clone();
        index.map_or_else(|| self.reload_index(), Ok)
    }

    fn reload_index(&self) -> Result<Arc<StoredIndex>, StorageError> {
        let index = Arc::new(StoredIndex::read_list(&*self.store)?.unwrap_or_default());
        Ok(self.index.lock().insert(index).clone())
    }

    /// Lists the stored runs of this restore point that end by `end`. It leaves the file `suspect_id` out
    /// if that is damaged, and every run if the index is of another history.
    fn list_index(&self, end: u64, suspect_id: Option<u64>) -> Result<IndexListing, StorageError> {
        let index = self.reload_index()?;
        let end = end.min(self.pieces.last().map_or(0, |piece| piece.get_range().end));
        let mut listing = index.listing.clone();
        listing.files.retain(|file| file.run_end.is_none_or(|run_end| run_end.offset <= end));
        if let Some((id, parts)) = suspect_id.and_then(|id| index.parts.get_key_value(&id)) {
            for name in parts.iter().map(|part| part.format_name(*id)) {
                if !self.store.read_object(&name, None)?.is_some_and(|it| matches_name(&name, &it))
                {
                    tracing::error!(name, "the backup has a damaged part of its index");
                    listing.files.retain(|file| file.id != *id);
                }
            }
        }
        listing.full_len = listing.full_len.min(listing.get_indexed_len());
        // An anchored record's checksum identifies the whole archive before it.
        if let Some(run_end) = listing.files.iter().rev().find_map(|file| file.run_end) {
            let (offset, checksum) = run_end.last_record;
            if self.read_records(&(offset..offset + checksum.len() as u64))? != checksum {
                listing.files.clear();
            }
        }
        Ok(listing)
    }

    /// Returns `range` of the stream that `objects` hold in order, each with its range and its name.
    fn read_objects(
        &self,
        objects: impl Iterator<Item = (Range<u64>, impl FnOnce() -> String)>,
        range: &Range<u64>,
    ) -> Result<Vec<u8>, StorageError> {
        let mut bytes = Vec::new();
        for (Range { start, end }, get_name) in objects.take_while(|it| it.0.start < range.end) {
            if end > range.start {
                let positions = range.start.saturating_sub(start)..range.end.min(end) - start;
                bytes.extend(self.read_object_range(get_name(), positions)?);
            }
        }
        match bytes.len() as u64 == range.end - range.start {
            true => Ok(bytes),
            false => Err(StorageError::InvalidArgument(format!("the backup lacks {range:?}"))),
        }
    }

    /// A whole chunk is part of a sequential copy, so it reads the whole object once.
    fn read_object_range(&self, name: String, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut cache = self.cache.lock();
        let position = cache.iter().position(|(cached_name, _)| *cached_name == name);
        let cached = position.and_then(|position| cache.remove(position)).map(|(_, object)| object);
        let is_sequential = range.end - range.start >= MAX_CHUNK_LEN as u64;
        let has_failed = |object: &Arc<CachedObject>| object.get().is_some_and(Result::is_err);
        let cached = cached.filter(|it| !has_failed(it)).or(is_sequential.then(Arc::default));
        let Some(object) = cached else {
            drop(cache);
            return Ok(self.store.read_object(&name, Some(range))?.unwrap_or_default());
        };
        cache.push_front((name.clone(), object.clone()));
        cache.truncate(MAX_CACHED_COUNT);
        drop(cache);
        let read_object = || {
            let bytes = self.store.read_object(&name, None).map_err(|it| it.to_string())?;
            let bytes = bytes.ok_or("it is missing")?;
            // The checksums of its frames then show which of them are damaged.
            if !matches_name(&name, &bytes) {
                tracing::error!(name, "the hash of a backup's object differs from its name");
            }
            Ok(bytes)
        };
        match object.get_or_init(read_object) {
            Ok(bytes) => {
                Ok(bytes.get(range.start as usize..range.end as usize).unwrap_or_default().to_vec())
            }
            Err(cause) => {
                Err(StorageError::InvalidArgument(format!("cannot read {name}: {cause}")))
            }
        }
    }
}
