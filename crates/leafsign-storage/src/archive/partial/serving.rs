//! Answers the requests of another archive that is partial.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use leafsign_protocol::encode;

use crate::archive::index::{IndexView, RUN_HEADER_LEN, RunFile};
use crate::archive::remote::file::LISTED_HEADER_LEN;
use crate::archive::remote::request::{
    HistoryRequest, IndexListing, ListedFile, PageProbe, RunEnd,
};
use crate::error::ensure_argument;
use crate::{ArchiveReader, Result, StorageError};

/// The reads of one request for excerpts that are in flight. More would delay the syncs of the log on a slow disk.
const MAX_OVERLAPPING_COUNT: usize = 8;

const _: () = assert!(RUN_HEADER_LEN <= LISTED_HEADER_LEN, "an outline includes the header");

impl ArchiveReader {
    /// Returns the reply to `request`. The caller has checked that this history has the request's mark.
    ///
    /// A restore's partial copy passes its backup's index on, and the bytes that it lacks itself.
    pub fn read_history(&self, request: &HistoryRequest) -> Result<Vec<u8>> {
        ensure_argument!(request.has_valid_len(), "the length of {request:?} is out of range");
        let has_backup = self.find_partial_copy().is_some_and(|copy| copy.has_backup);
        if has_backup && matches!(request, HistoryRequest::Listing { .. }) {
            return self.read_backup(request);
        }
        match self.read_own_files(request) {
            Err(StorageError::NotFetched { .. } | StorageError::InvalidArgument(_))
                if has_backup =>
            {
                self.read_backup(request)
            }
            result => result,
        }
    }

    /// Returns the reply of the backup that this partial archive was restored from. A failure of the
    /// backup is `InvalidArgument`, since it is none of this disk.
    pub fn read_backup(&self, request: &HistoryRequest) -> Result<Vec<u8>> {
        let state = self.catalog.segments.remote.state.lock();
        let read_backup = state.as_ref().and_then(|state| state.read_backup.clone());
        drop(state);
        let result = read_backup.map(|read| read(request).map_err(|error| error.to_string()));
        result
            .unwrap_or(Err("the archive has no backup".into()))
            .map_err(StorageError::InvalidArgument)
    }

    fn read_own_files(&self, request: &HistoryRequest) -> Result<Vec<u8>> {
        match request {
            HistoryRequest::Records { range: Range { start, end }, .. } => {
                let flushed_len = self.get_flushed_len();
                ensure_argument!(*end <= flushed_len, "end {end} is beyond {flushed_len}");
                self.read_unverified(*start, (end - start) as usize)
            }
            HistoryRequest::Listing { end, suspect_id, .. } => {
                if let Some(id) = suspect_id {
                    self.verify_index_file(*id)?;
                }
                let listing = self.list_index(*end);
                let has_index = listing.get_indexed_len() > 0 || self.find_partial_copy().is_none();
                ensure_argument!(has_index, "this partial archive has no index yet");
                Ok(encode(&listing).into())
            }
            HistoryRequest::IndexBytes(ranges) => {
                let view = self.catalog.get_view();
                let files = BTreeMap::from_iter(list_files(&view, u64::MAX).map(|it| (it.0, it.1)));
                let read_range = |(id, range): &(u64, Range<u64>)| match files.get(id) {
                    Some(file) => file.read_unverified(range.clone()),
                    None => Err(StorageError::InvalidArgument(format!("no index has the ID {id}"))),
                };
                let parts = ranges.iter().map(read_range).collect::<Result<Vec<_>>>();
                Ok(parts.inspect_err(|_| self.catalog.notify_workers())?.concat())
            }
            HistoryRequest::Excerpts(probes) => {
                let excerpts =
                    self.read_excerpts(probes).inspect_err(|_| self.catalog.notify_workers())?;
                Ok(encode(&excerpts).into())
            }
        }
    }

    fn read_excerpts(&self, probes: &[PageProbe]) -> Result<Vec<Bytes>> {
        let set = self.catalog.get_view().partitions;
        let find_partition = |&PageProbe { file_id, sort_key, .. }: &PageProbe| {
            let used = set.find_sort_key_slot(sort_key).partition.iter();
            // A wider partition stays listed while narrower ones replace it.
            let partition = used.chain(set.list_partitions()).find(|it| it.get_id() == file_id);
            partition.ok_or_else(|| {
                StorageError::InvalidArgument(format!("no partition has the ID {file_id}"))
            })
        };
        let partitions = probes.iter().map(find_partition).collect::<Result<Vec<_>>>()?;
        let mut excerpts = Vec::with_capacity(probes.len());
        for (partitions, probes) in
            partitions.chunks(MAX_OVERLAPPING_COUNT).zip(probes.chunks(MAX_OVERLAPPING_COUNT))
        {
            let pairs = partitions.iter().zip(probes);
            pairs
                .clone()
                .for_each(|(partition, probe)| partition.prefetch_local_page(probe.position));
            for (partition, probe) in pairs {
                excerpts.push(partition.read_excerpt(probe.position, probe.sort_key)?.into());
            }
        }
        Ok(excerpts)
    }

    /// Lists the runs that end by `end`, and the partitions.
    fn list_index(&self, end: u64) -> IndexListing {
        let view = self.catalog.get_view();
        let find_run_end = |id: u64| {
            let coverage = view.runs.iter().find(|run| run.id == id)?.get_coverage();
            Some(RunEnd { offset: coverage.range.end, last_record: coverage.last_record })
        };
        let files = list_files(&view, end).map(|(id, file, outline_start)| ListedFile {
            name: file.name.clone(),
            id,
            len: file.get_len(),
            outline_start,
            run_end: find_run_end(id),
        });
        let last_full = view.partitions.full_runs.last();
        IndexListing {
            hash_key: view.runs.first().map_or([0; 16], |run| run.footer.hash_key),
            full_len: last_full.map_or(0, |run| run.get_coverage().range.end),
            files: files.collect(),
        }
    }

    /// Schedules the rebuild of the index file `id` if it is damaged.
    fn verify_index_file(&self, id: u64) -> Result<()> {
        let (view, file_system) = (self.catalog.get_view(), &*self.catalog.segments.file_system);
        for (_, file, _) in list_files(&view, u64::MAX).filter(|it| it.0 == id && !it.1.is_remote())
        {
            match file.verify_frames(file_system, 0, file.get_len() as usize) {
                Err(error) if error.is_corruption() => self.catalog.notify_workers(),
                result => _ = result?,
            }
        }
        Ok(())
    }
}

/// Yields the ID, the file and the start of the outline of each partition, and of each run that ends by `end`.
fn list_files(view: &IndexView, end: u64) -> impl Iterator<Item = (u64, &RunFile, u64)> {
    let runs = view.runs.iter().take_while(move |run| run.get_coverage().range.end <= end);
    let partitions = view.partitions.list_partitions();
    (runs.map(|run| (run.id, &run.file, run.file.get_footer_start())))
        .chain(partitions.map(|it| (it.get_id(), &it.file, it.get_fences_start())))
}
