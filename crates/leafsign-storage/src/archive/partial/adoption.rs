//! Starts a partial archive, and replaces its index with a source's.
//!
//! Runs and partitions depend on a hash key, so all come from one source. The archive needs another
//! listing once that source has merged a file that is still remote, or has failed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Mark, Slot};

use crate::archive::index::RequestIndex;
use crate::archive::remote::file::list_outline_ranges;
use crate::archive::remote::request::{IndexListing, ReadBackup};
use crate::archive::remote::{Manifest, RemoteFiles, Replacement, StagedIndex, State};
use crate::error::ensure_argument;
use crate::{Archive, File, Result};

impl Archive {
    /// Returns the offset of the bytes that [`Self::start_partial_copy`] needs for an archive of `len` bytes.
    pub fn locate_last_segment(len: u64, segment_len: u64) -> u64 {
        len.saturating_sub(1) / segment_len * segment_len
    }

    /// Gives this empty archive the `len` bytes of the history that has `mark`. Only their
    /// `last_segment` is at hand. Lookups fail with `NotFetched` until it has adopted an index.
    /// A restore describes its source in `backup`, for [`Self::attach_backup`].
    ///
    /// If the archive is opened at length 0 again, this call has no effect.
    pub fn start_partial_copy(
        &mut self,
        (mark, len): (Mark, u64),
        last_segment: &[u8],
        backup: Option<Bytes>,
    ) -> Result<()> {
        let segments = self.reader.catalog.segments.clone();
        let start = Self::locate_last_segment(len, segments.segment_len);
        ensure_argument!(self.is_empty(), "the archive already has {} bytes", self.len());
        ensure_argument!(
            start > 0 && start + last_segment.len() as u64 == len,
            "last_segment has {} bytes, but starts at {start} of {len}",
            last_segment.len()
        );
        self.index.get_mut().stop_workers();
        let segment_count = start / segments.segment_len;
        let manifest = Manifest {
            mark,
            segment_count,
            index: None,
            backup,
            has_replaced_files: false,
            completion_gaps: Default::default(),
        };
        segments.remote.write_manifest(&manifest)?;
        *segments.remote.state.lock() = Some(State::new(manifest));
        segments.write_at(start, last_segment)?;
        segments.sync()?;
        segments.set_flushed_len(len);
        self.reopen_index()?;
        self.request_missing_index();
        Ok(())
    }

    /// Calls `open_backup` if this archive is a restore's partial copy, with that restore's description.
    pub fn attach_backup(
        &self,
        open_backup: impl FnOnce(&[u8]) -> Result<Arc<ReadBackup>>,
    ) -> Result<()> {
        if let Some(state) = &mut *self.reader.catalog.segments.remote.state.lock() {
            state.read_backup = state.manifest.backup.as_deref().map(open_backup).transpose()?;
        }
        Ok(())
    }

    /// Adopts a source's index once the outlines of its files have arrived, and resumes the indexing
    /// that has waited for records.
    pub fn use_fetched_files(&mut self) -> Result<()> {
        let remote = self.reader.catalog.segments.remote.clone();
        if remote.has_complete_staging() {
            self.index.get_mut().stop_workers();
            remote.adopt_staged_index()?;
            self.reopen_index()?;
        }
        self.flush()
    }

    /// Makes a partial archive ask for a listing, if its runs end before its local records.
    pub(in crate::archive) fn request_missing_index(&self) {
        let (catalog, remote) = (&self.reader.catalog, &self.reader.catalog.segments.remote);
        if catalog.get_view().get_indexed_len() < remote.get_local_start()
            && let Some(state) = &mut *remote.state.lock()
        {
            state.replacement = Some(Replacement::Needed { suspect_id: None });
        }
    }

    fn reopen_index(&mut self) -> Result<()> {
        let index = RequestIndex::open(self.reader.catalog.clone(), &self.options, &self.writer)?;
        *self.index.get_mut() = index;
        Ok(())
    }
}

impl RemoteFiles {
    /// Returns the step that follows `listing`, or `None` if the archive already has that index.
    /// `hash_key` is that of the archive's own index files.
    pub(super) fn stage_listing(
        &self,
        state: &mut State,
        (source, listing): (Slot, IndexListing),
        hash_key: [u8; 16],
    ) -> Result<Option<Replacement>> {
        let has_other_key = listing.hash_key != hash_key;
        let (mut files, mut has_new_file) = (BTreeMap::new(), false);
        for listed in &listing.files {
            let file = match state.index_files.get(&listed.id).filter(|it| !it.is_rejected()) {
                Some(file) => file.clone(),
                None if !has_other_key && self.disk.open_file(&listed.name)?.is_some() => continue,
                None => {
                    has_new_file = true;
                    let file = self.create_index_file(listed);
                    file.remove_index_files()?;
                    file
                }
            };
            files.insert(listed.id, (listed.clone(), file));
        }
        let is_adopted = !has_new_file && files.len() == state.index_files.len();
        let staged = StagedIndex { source, listing, has_other_key, files };
        Ok((!is_adopted).then_some(Replacement::Staged(staged)))
    }

    fn has_complete_staging(&self) -> bool {
        let state = self.state.lock();
        matches!(state.as_ref().and_then(|state| state.replacement.as_ref()),
            Some(Replacement::Staged(staged)) if staged.has_outlines())
    }

    /// No task of the index may be running.
    fn adopt_staged_index(&self) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut state = self.state.lock();
        let Some(state) = state.as_mut() else { return Ok(()) };
        let is_complete = |it: &mut _| matches!(it, Replacement::Staged(it) if it.has_outlines());
        let Some(Replacement::Staged(staged)) = state.replacement.take_if(is_complete) else {
            return Ok(());
        };
        let StagedIndex { source, listing, has_other_key, mut files } = staged;
        let names = self.disk.list_files()?;
        files.retain(|_, (listed, _)| has_other_key || names.binary_search(&listed.name).is_err());
        files.values().try_for_each(|(_, file)| file.sync())?;
        self.disk.sync_directory()?;
        tracing::info!(%source, file_count = files.len(), "adopting the index of a source");
        state.manifest.index = Some((source, listing));
        state.manifest.has_replaced_files = has_other_key;
        self.write_manifest(&state.manifest)?;
        self.remove_replaced_files(&mut state.manifest, Archive::is_index_file)?;
        state.index_files = files.into_iter().map(|(id, (_, file))| (id, file)).collect();
        self.remove_unused_files(state)
    }
}

impl StagedIndex {
    fn has_outlines(&self) -> bool {
        let mut files = self.files.values();
        files.all(|(listed, file)| list_outline_ranges(listed).iter().all(|it| file.has_range(it)))
    }
}
