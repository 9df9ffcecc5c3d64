//! Answers the requests of another archive that is partial.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::encode;

use crate::archive::index::{IndexView, RUN_HEADER_LEN, RunFile};
use crate::archive::remote::file::LISTED_HEADER_LEN;
use crate::archive::remote::request::{HistoryRequest, IndexListing, ListedFile};
use crate::error::ensure_argument;
use crate::{ArchiveReader, Result, StorageError};

const _: () = assert!(RUN_HEADER_LEN <= LISTED_HEADER_LEN, "an outline includes the header");

impl ArchiveReader {
    /// Returns the reply to `request`. The caller has checked that this history has the request's mark.
    pub fn read_history(&self, request: &HistoryRequest) -> Result<Vec<u8>> {
        ensure_argument!(request.has_valid_len(), "the length of {request:?} is out of range");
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
                Ok(encode(&self.list_index(*end)).into())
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
        }
    }

    /// Lists the runs that end by `end`, and the partitions.
    pub fn list_index(&self, end: u64) -> IndexListing {
        let view = self.catalog.get_view();
        let files = list_files(&view, end).map(|(id, file, outline_start)| ListedFile {
            name: file.name.clone(),
            id,
            len: file.get_len(),
            outline_start,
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
