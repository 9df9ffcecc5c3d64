//! The *remote* files of a partial archive, and the directory that includes them.

pub mod demands;
pub mod file;
pub mod request;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Appended, Mark, Slot, decode, encode};
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::demands::Demands;
use self::file::{MANIFEST_NAME, RemoteFile};
use self::request::{FileId, HistoryRequest, IndexListing, ListedFile, ReadBackup};
use super::segment_names::{self, FILE_HEADER_LEN};
use crate::{
    File, FileSystem, Result, StorageError, get_final_name, read_document, write_document,
};

const FORMAT_VERSION: u32 = 1;

/// The archive's directory, with the remote files in it.
pub struct RemoteFiles {
    pub disk: Arc<dyn FileSystem>,
    pub segment_len: u64,
    pub demands: Arc<Mutex<Demands>>,
    /// `None` for a whole archive.
    pub state: Mutex<Option<State>>,
    /// Held while fetched bytes are stored, and while remote files are replaced or removed.
    pub write_lock: Mutex<()>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// Every history with this mark has the same bytes in the first `segment_count` segments.
    pub mark: Mark,
    /// Each of these segments is remote, unless its file exists.
    pub segment_count: u64,
    /// The adopted index and its source. A file of it is remote until its fetched bytes are removed.
    pub index: Option<(Slot, IndexListing)>,
    /// How a restore finds its backup again. It is opaque here.
    pub backup: Option<Bytes>,
    /// Whether index files of another hash key may still exist.
    pub has_replaced_files: bool,
    /// The ranges for which an unfinished completion has begun to write placeholders.
    pub completion_gaps: Appended<Vec<Range<u64>>>,
}

pub struct State {
    pub manifest: Manifest,
    pub missing_segments: RangeSet<u64>,
    /// By number, the missing segments that were read or requested.
    pub segments: BTreeMap<u64, Arc<RemoteFile>>,
    /// By ID.
    pub index_files: BTreeMap<u64, Arc<RemoteFile>>,
    pub replacement: Option<Replacement>,
    pub read_backup: Option<Arc<ReadBackup>>,
}

/// The steps toward another index.
pub enum Replacement {
    Needed {
        suspect_id: Option<u64>,
    },
    Requested(HistoryRequest),
    /// The outlines of the new files are being fetched. The adopted index stays in use.
    Staged(StagedIndex),
}

pub struct StagedIndex {
    pub source: Slot,
    pub listing: IndexListing,
    pub has_other_key: bool,
    /// The listed files that no own file replaces, by ID.
    pub files: BTreeMap<u64, (ListedFile, Arc<RemoteFile>)>,
}

impl RemoteFiles {
    pub fn new(disk: Arc<dyn FileSystem>, segment_len: u64) -> Self {
        let (demands, state, write_lock) = Default::default();
        Self { disk, segment_len, demands, state, write_lock }
    }

    /// Finds the remote files of an archive of `len` bytes. The unfinished segments are fetched again.
    pub fn load_manifest(&self, len: u64, is_index_file: fn(&str) -> bool) -> Result<()> {
        let bytes = match len {
            0 => None,
            _ => read_document(&*self.disk, MANIFEST_NAME, FORMAT_VERSION)
                .map_err(StorageError::classify_read_error)?,
        };
        let Some(bytes) = bytes else { return self.remove_remote_files() };
        let report_damage = |detail| StorageError::from_corruption(MANIFEST_NAME, detail);
        let manifest: Manifest = decode(&bytes).map_err(|it| report_damage(it.to_string()))?;
        if len <= manifest.segment_count * self.segment_len {
            return Err(report_damage(format!("it is of an archive of more than {len} bytes")));
        }
        let mut state = State::new(manifest);
        self.remove_replaced_files(&mut state.manifest, is_index_file)?;
        let names = self.disk.list_files()?;
        for number in names.iter().filter_map(|name| segment_names::parse_file_name(name)) {
            state.missing_segments.remove(number..number + 1);
        }
        for listed in state.manifest.index.iter().flat_map(|(_, listing)| &listing.files) {
            let file = self.create_index_file(listed);
            if names.binary_search(&listed.name).is_err() && file.open_adopted(listed)? {
                state.index_files.insert(listed.id, file);
            }
        }
        self.remove_unused_files(&state)?;
        *self.state.lock() = Some(state);
        Ok(())
    }

    /// Durably forgets the remote files. Call it once all have arrived, or before the archive is emptied.
    pub fn remove_remote_files(&self) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.remove_manifest()
    }

    pub fn is_partial(&self) -> bool {
        self.state.lock().is_some()
    }

    /// Returns the offset from which every segment is on this disk.
    pub fn get_local_start(&self) -> u64 {
        let state = self.state.lock();
        let last = state.as_ref().and_then(|state| state.missing_segments.last());
        last.map_or(0, |numbers| numbers.end * self.segment_len)
    }

    /// Returns the ranges of the archive whose segments are not whole yet.
    pub fn list_missing_ranges(&self) -> Vec<Range<u64>> {
        let state = self.state.lock();
        let numbers = state.iter().flat_map(|state| state.missing_segments.iter());
        numbers.map(|it| it.start * self.segment_len..it.end * self.segment_len).collect()
    }

    /// The caller holds `write_lock`.
    pub fn remove_manifest(&self) -> Result<()> {
        let mut names = self.disk.list_files()?;
        names.retain(|name| name.starts_with(MANIFEST_NAME));
        if !names.is_empty() {
            // The files that have replaced remote ones must be durable first.
            self.disk.sync_directory()?;
            names.iter().try_for_each(|name| self.disk.remove_file(name))?;
            self.disk.sync_directory()?;
        }
        *self.state.lock() = None;
        *self.demands.lock() = Demands::default();
        Ok(())
    }

    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        write_document(&*self.disk, MANIFEST_NAME, FORMAT_VERSION, &encode(manifest))
    }

    /// Removes this archive's own index files, if the adopted index has another hash key.
    pub fn remove_replaced_files(
        &self,
        manifest: &mut Manifest,
        is_index_file: fn(&str) -> bool,
    ) -> Result<()> {
        if std::mem::take(&mut manifest.has_replaced_files) {
            let names = self.disk.list_files()?;
            let mut replaced = names.iter().filter(|it| is_index_file(get_final_name(it)));
            replaced.try_for_each(|name| self.disk.remove_file(name))?;
            self.disk.sync_directory()?;
            self.write_manifest(manifest)?;
        }
        Ok(())
    }

    /// Removes the fetched bytes of the files that `state` does not have. Those of a missing segment stay for
    /// [`Archive::complete_partial_copy`](crate::Archive::complete_partial_copy), since their source may be lost.
    pub fn remove_unused_files(&self, state: &State) -> Result<()> {
        let numbers = state.missing_segments.iter().flat_map(Range::clone);
        let ids =
            state.index_files.values().map(|file| file.id).chain(numbers.map(FileId::Segment));
        let used_names = BTreeSet::from_iter(
            ids.flat_map(|id| [id.format_sparse_name(), id.format_whole_name()]),
        );
        let mut names = self.disk.list_files()?;
        names.retain(|name| {
            name.starts_with(MANIFEST_NAME) && name != MANIFEST_NAME && !used_names.contains(name)
        });
        names.iter().try_for_each(|name| self.disk.remove_file(name))
    }

    pub fn create_index_file(&self, listed: &ListedFile) -> Arc<RemoteFile> {
        let identity = (FileId::Index(listed.id), listed.name.clone());
        Arc::new(RemoteFile::new(identity, listed.len, self.disk.clone(), self.demands.clone()))
    }

    /// Returns `None` unless the segment is missing.
    pub fn find_segment(&self, state: &mut State, number: u64) -> Option<Arc<RemoteFile>> {
        let create_file = || {
            let identity = (FileId::Segment(number), segment_names::format_file_name(number));
            let len = FILE_HEADER_LEN + self.segment_len;
            Arc::new(RemoteFile::new(identity, len, self.disk.clone(), self.demands.clone()))
        };
        (state.missing_segments.contains(&number))
            .then(|| state.segments.entry(number).or_insert_with(create_file).clone())
    }

    /// Removes the remote index file `name`, if there is one.
    fn remove_index_file(&self, name: &str) -> Result<()> {
        if self.state.lock().as_ref().and_then(|state| state.find_index_file(name)).is_none() {
            return Ok(());
        }
        let _guard = self.write_lock.lock();
        let mut state = self.state.lock();
        let Some(state) = state.as_mut() else { return Ok(()) };
        let Some(file) = state.find_index_file(name) else { return Ok(()) };
        state.index_files.retain(|_, other| other.id != file.id);
        if let Some(Replacement::Staged(staged)) = &mut state.replacement {
            staged.files.retain(|_, (_, other)| other.id != file.id);
        }
        file.remove_index_files()
    }
}

impl State {
    pub fn new(manifest: Manifest) -> Self {
        Self {
            missing_segments: RangeSet::from_iter(std::iter::once(0..manifest.segment_count)),
            manifest,
            segments: BTreeMap::new(),
            index_files: BTreeMap::new(),
            replacement: None,
            read_backup: None,
        }
    }

    fn find_index_file(&self, name: &str) -> Option<Arc<RemoteFile>> {
        self.index_files.values().find(|file| file.name == name).cloned()
    }
}

impl FileSystem for RemoteFiles {
    /// Lists no remote segment.
    fn list_files(&self) -> Result<Vec<String>> {
        let mut names = self.disk.list_files()?;
        if let Some(state) = &*self.state.lock() {
            names.extend(state.index_files.values().map(|file| file.name.clone()));
            names.sort_unstable();
            names.dedup();
        }
        Ok(names)
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        let remote = self.state.lock().as_mut().and_then(|state| {
            match segment_names::parse_file_name(name) {
                Some(number) => self.find_segment(state, number),
                None => state.find_index_file(name),
            }
        });
        match remote {
            Some(file) => Ok(Some(file)),
            None => self.disk.open_file(name),
        }
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        self.disk.create_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        self.disk.rename_file(from, to)?;
        self.remove_index_file(to)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.remove_index_file(name)?;
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> Result<u64> {
        self.disk.get_free_bytes()
    }
}
