//! Chooses the bytes to fetch next, and stores them.
//!
//! The demands of failed reads go first: the excerpts, which every new request needs, and then the ranges.
//! The background then takes the busy keys' pages, which end their excerpts; the segments after the full
//! runs, whose runs the source soon replaces; the rest of the partitions; and the older segments, newest
//! first. It takes no run, since those are rebuilt from the records.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::operator::MAX_CHUNK_LEN;
use leafsign_protocol::{Mark, Slot, decode};

use crate::archive::index::page::PAGE_LEN;
use crate::archive::index::partition::HashRange;
use crate::archive::remote::demands::{Demands, RangeQueue};
use crate::archive::remote::file::{RemoteFile, list_outline_ranges};
use crate::archive::remote::request::{
    Fetch, FetchResult, FileId, HistoryRequest, MAX_EXCERPT_COUNT, PageProbe, TYPICAL_EXCERPT_LEN,
};
use crate::archive::remote::{RemoteFiles, Replacement, State};
use crate::archive::segment_names::FILE_HEADER_LEN;
use crate::{ArchiveReader, File, Result};

/// What a partial archive lacks.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PartialCopy {
    /// Of the segments that are not whole yet.
    pub missing_len: u64,
    /// The source whose index is adopted.
    pub index_source: Option<Slot>,
    /// Whether [`ArchiveReader::read_backup`] has a backup to read.
    pub has_backup: bool,
}

/// The bytes that [`ArchiveReader::take_fetches`] may request.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchLimits {
    pub demanded_len: u64,
    pub background_len: u64,
    /// Whether the index's source answers [`HistoryRequest::Excerpts`]. Otherwise whole pages are fetched.
    pub allows_excerpts: bool,
}

/// Divides ranges into requests of up to [`MAX_CHUNK_LEN`] bytes.
struct FetchList {
    mark: Mark,
    segment_len: u64,
    is_background: bool,
    free_len: u64,
    fetches: Vec<Fetch>,
}

impl ArchiveReader {
    /// Returns `None` for a whole archive. Does no I/O.
    pub fn find_partial_copy(&self) -> Option<PartialCopy> {
        let remote = &self.catalog.segments.remote;
        let state = remote.state.lock();
        let state = state.as_ref()?;
        let missing_count: u64 = state.missing_segments.iter().map(|it| it.end - it.start).sum();
        Some(PartialCopy {
            missing_len: missing_count * remote.segment_len,
            has_backup: state.read_backup.is_some(),
            index_source: state.manifest.index.as_ref().map(|(source, _)| *source),
        })
    }

    /// Returns the next requests. Each must end with [`Self::finish_fetches`].
    /// `get_checkpoint` returns the mark and the length below which the archive is never truncated.
    pub fn take_fetches(
        &self,
        limits: FetchLimits,
        get_checkpoint: impl FnOnce() -> Option<(Mark, u64)>,
    ) -> Vec<Fetch> {
        let remote = &self.catalog.segments.remote;
        let mut fetches = Vec::from_iter(remote.take_listing_fetch(get_checkpoint));
        let mut state = remote.state.lock();
        let Some(state) = state.as_mut() else { return Vec::new() };
        let (mark, segment_len) = (state.manifest.mark, remote.segment_len);
        let [mut demanded, mut background] =
            [(false, limits.demanded_len), (true, limits.background_len)].map(
                |(is_background, free_len)| FetchList {
                    mark,
                    segment_len,
                    is_background,
                    free_len,
                    fetches: Vec::new(),
                },
            );
        remote.add_demanded_excerpts(state, limits.allows_excerpts, &mut demanded);
        remote.add_demanded_ranges(state, &mut demanded);
        remote.add_background_ranges(state, &mut background);
        fetches.extend(demanded.fetches.into_iter().chain(background.fetches));
        fetches
    }

    /// Stores the replies. Once no file is remote, the archive is whole.
    pub fn finish_fetches(&self, results: Vec<FetchResult>) -> Result<()> {
        let (catalog, remote) = (&self.catalog, &self.catalog.segments.remote);
        let (hash_key, local_start) = (catalog.get_hasher().get_key(), remote.get_local_start());
        let guard = remote.write_lock.lock();
        for FetchResult { request, reply } in results {
            let has_len = |(_, bytes): &(Slot, Bytes)| {
                request.find_reply_len().is_none_or(|len| len == bytes.len() as u64)
            };
            let reply = reply.filter(has_len);
            let bytes = reply.as_ref().map(|(_, bytes)| &bytes[..]);
            match &request {
                HistoryRequest::Records { mark, range } => {
                    let encode_header = |number| catalog.segments.encode_header(number);
                    remote.finish_records(*mark, range, bytes, encode_header)?
                }
                HistoryRequest::IndexBytes(ranges) => remote.finish_index_bytes(ranges, bytes)?,
                HistoryRequest::Excerpts(probes) => remote.finish_excerpts(probes, bytes),
                HistoryRequest::Listing { .. } => remote.finish_listing(
                    &request,
                    reply.as_ref().map(|it| it.0).zip(bytes),
                    hash_key,
                )?,
            }
        }
        let has_no_remote_file =
            |state: &State| state.missing_segments.is_empty() && state.index_files.is_empty();
        let is_fetched = remote.state.lock().as_ref().is_some_and(has_no_remote_file);
        if is_fetched && !catalog.has_adopted_filter() {
            remote.remove_manifest()?;
            tracing::info!("the archive is a full copy");
        }
        drop(guard);
        if remote.get_local_start() != local_start {
            catalog.record_repair();
        }
        Ok(())
    }
}

impl RemoteFiles {
    fn take_listing_fetch(
        &self,
        get_checkpoint: impl FnOnce() -> Option<(Mark, u64)>,
    ) -> Option<Fetch> {
        let rejected_id = self.demands.lock().rejected_id.take();
        let suspect_id = match &mut self.state.lock().as_mut()?.replacement {
            replacement if rejected_id.is_some() => {
                *replacement = Some(Replacement::Needed { suspect_id: rejected_id });
                rejected_id
            }
            Some(Replacement::Needed { suspect_id }) => *suspect_id,
            _ => return None,
        };
        // The caller's lock on the checkpoint is also held while the archive is emptied.
        let (mark, end) = get_checkpoint()?;
        let request = HistoryRequest::Listing { mark, end, suspect_id };
        self.state.lock().as_mut()?.replacement = Some(Replacement::Requested(request.clone()));
        Some(Fetch { request, is_background: false })
    }

    fn add_demanded_excerpts(&self, state: &State, allows_excerpts: bool, list: &mut FetchList) {
        // Whole pages leave a share to the dependent reads of earlier requests.
        let kept_len = if allows_excerpts { 0 } else { list.free_len / 2 };
        while list.free_len > kept_len {
            let Some(probe) = self.demands.lock().pop_probe() else { break };
            let file =
                state.index_files.get(&probe.file_id).filter(|_| state.replacement.is_none());
            match file {
                Some(_) if allows_excerpts => list.add_probe(probe),
                _ => {
                    self.demands.lock().finish_probe(probe, None);
                    let page = probe.position..probe.position + PAGE_LEN;
                    file.inspect(|file| list.add_gaps(file, &page));
                }
            }
        }
    }

    fn add_demanded_ranges(&self, state: &mut State, list: &mut FetchList) {
        if let Some(Replacement::Staged(staged)) = &state.replacement {
            // A source keeps its latest runs for the shortest time.
            let mut files = Vec::from_iter(staged.files.values());
            files.sort_by_key(|(listed, file)| (is_partition(file), listed.len));
            for (listed, file) in files {
                list_outline_ranges(listed).iter().for_each(|range| list.add_gaps(file, range));
            }
        }
        // A run's filter ends the reads of its pages, so it gets at least half of the bytes.
        self.add_queued_ranges(state, |demands| &mut demands.long_ranges, list.free_len / 2, list);
        self.add_queued_ranges(state, |demands| &mut demands.short_ranges, 0, list);
        self.add_queued_ranges(state, |demands| &mut demands.long_ranges, 0, list);
    }

    /// Leaves `kept_len` bytes of `list` free.
    fn add_queued_ranges(
        &self,
        state: &State,
        get_queue: fn(&mut Demands) -> &mut RangeQueue,
        kept_len: u64,
        list: &mut FetchList,
    ) {
        while list.free_len > kept_len {
            let Some((id, range)) = get_queue(&mut self.demands.lock()).pop_front() else { break };
            let file = match id {
                FileId::Segment(number) => state.segments.get(&number),
                FileId::Index(id) => state.index_files.get(&id),
            };
            let Some(file) = file else { continue };
            let end = range.end.min(range.start + list.free_len - kept_len);
            if matches!(id, FileId::Index(_)) && state.replacement.is_some() {
                file.cancel_request(range);
                continue;
            }
            list.add_range(id, range.start..end);
            if end < range.end {
                get_queue(&mut self.demands.lock()).push_front((id, end..range.end));
            }
        }
    }

    fn add_background_ranges(&self, state: &mut State, list: &mut FetchList) {
        while list.free_len > 0 && state.replacement.is_none() {
            let Some((id, range)) = self.demands.lock().busy_pages.pop_front() else { break };
            state.index_files.get(&id).inspect(|file| list.add_gaps(file, &range));
            if list.free_len == 0 {
                self.demands.lock().busy_pages.push_front((id, range));
            }
        }
        let full_len = state.manifest.index.as_ref().map_or(0, |(_, listing)| listing.full_len);
        let first_recent = full_len / self.segment_len;
        self.add_segments(state, first_recent..u64::MAX, list);
        for file in state.index_files.values().filter(|_| state.replacement.is_none()) {
            if list.free_len > 0 && is_partition(file) {
                list.add_gaps(file, &file.get_range());
            }
        }
        self.add_segments(state, 0..first_recent, list);
    }

    fn add_segments(&self, state: &mut State, numbers: Range<u64>, list: &mut FetchList) {
        let missing = Vec::from_iter(state.missing_segments.iter().cloned());
        let missing = missing.iter().map(|it| it.start.max(numbers.start)..it.end.min(numbers.end));
        for number in missing.flatten().rev() {
            if list.free_len == 0 {
                break;
            }
            let file = self.find_segment(state, number).expect("the segment is missing");
            list.add_gaps(&file, &file.get_range());
        }
    }

    fn finish_records(
        &self,
        mark: Mark,
        range: &Range<u64>,
        bytes: Option<&[u8]>,
        encode_header: impl Fn(u64) -> Vec<u8>,
    ) -> Result<()> {
        let number = range.start / self.segment_len;
        let position = FILE_HEADER_LEN + range.start % self.segment_len;
        let file = (self.state.lock().as_ref())
            .filter(|state| state.manifest.mark == mark)
            .and_then(|state| state.segments.get(&number).cloned());
        let Some(file) = file else { return Ok(()) };
        let Some(bytes) = bytes else {
            file.cancel_request(position..position + range.end - range.start);
            return Ok(());
        };
        file.store_bytes(position, bytes)?;
        if file.has_range(&file.get_range()) {
            file.finish_file(&encode_header(number))?;
            let mut state = self.state.lock();
            let state = state.as_mut().expect("the write lock is held");
            state.missing_segments.remove(number..number + 1);
            state.segments.remove(&number);
        }
        Ok(())
    }

    fn finish_index_bytes(
        &self,
        ranges: &[(u64, Range<u64>)],
        mut bytes: Option<&[u8]>,
    ) -> Result<()> {
        for (id, range) in ranges {
            let len = (range.end - range.start) as usize;
            let part = bytes.as_mut().and_then(|bytes| bytes.split_off(..len));
            let mut guard = self.state.lock();
            let Some(state) = guard.as_mut() else { break };
            let staged_file = match &state.replacement {
                Some(Replacement::Staged(staged)) => staged.files.get(id).map(|(_, file)| file),
                _ => None,
            };
            // A late failure of the adopted index says nothing about the staged one.
            let is_current = staged_file.is_some() || state.replacement.is_none();
            let Some(file) = staged_file.or(state.index_files.get(id)).cloned() else { continue };
            let Some(part) = part else {
                file.cancel_request(range.clone());
                if is_current {
                    state.replacement = Some(Replacement::Needed { suspect_id: None });
                }
                continue;
            };
            drop(guard);
            let was_whole = file.has_range(&file.get_range());
            file.store_bytes(range.start, part)?;
            if !was_whole && file.has_range(&file.get_range()) {
                file.finish_file(&[])?;
            }
        }
        Ok(())
    }

    fn finish_excerpts(&self, probes: &[PageProbe], reply: Option<&[u8]>) {
        let excerpts = reply.and_then(|bytes| decode::<Vec<Bytes>>(bytes).ok());
        let excerpts = excerpts.filter(|excerpts| excerpts.len() == probes.len());
        if excerpts.is_none()
            && let Some(state) = &mut *self.state.lock()
            && probes.iter().any(|probe| state.index_files.contains_key(&probe.file_id))
        {
            state.replacement.get_or_insert(Replacement::Needed { suspect_id: None });
        }
        let (mut excerpts, mut demands) = (excerpts.into_iter().flatten(), self.demands.lock());
        probes.iter().for_each(|probe| demands.finish_probe(*probe, excerpts.next()));
    }

    fn finish_listing(
        &self,
        request: &HistoryRequest,
        reply: Option<(Slot, &[u8])>,
        hash_key: [u8; 16],
    ) -> Result<()> {
        let mut state = self.state.lock();
        let is_awaited = |state: &&mut State| matches!(&state.replacement, Some(Replacement::Requested(sent)) if sent == request);
        let Some(state) = state.as_mut().filter(is_awaited) else { return Ok(()) };
        state.replacement = match reply.and_then(|(source, it)| Some((source, decode(it).ok()?))) {
            Some(listing) => self.stage_listing(state, listing, hash_key)?,
            None => Some(Replacement::Needed { suspect_id: None }),
        };
        Ok(())
    }
}

impl FetchList {
    fn add_gaps(&mut self, file: &Arc<RemoteFile>, range: &Range<u64>) {
        for gap in file.request_gaps(range, self.free_len) {
            self.add_range(file.id, gap);
        }
    }

    fn add_probe(&mut self, probe: PageProbe) {
        self.free_len = self.free_len.saturating_sub(TYPICAL_EXCERPT_LEN);
        match self.fetches.last_mut().map(|fetch| &mut fetch.request) {
            Some(HistoryRequest::Excerpts(probes)) if probes.len() < MAX_EXCERPT_COUNT => {
                probes.push(probe)
            }
            _ => {
                let request = HistoryRequest::Excerpts(vec![probe]);
                self.fetches.push(Fetch { request, is_background: self.is_background })
            }
        }
    }

    fn add_range(&mut self, id: FileId, Range { mut start, end }: Range<u64>) {
        self.free_len -= end - start;
        while start < end {
            let range = start..end.min(start + MAX_CHUNK_LEN as u64);
            start = range.end;
            let request = match id {
                FileId::Segment(number) => {
                    let [start, end] = [range.start, range.end]
                        .map(|position| number * self.segment_len + position - FILE_HEADER_LEN);
                    HistoryRequest::Records { mark: self.mark, range: start..end }
                }
                FileId::Index(id) => {
                    let len = range.end - range.start;
                    if let Some(Fetch { request: last, .. }) = self.fetches.last_mut()
                        && last.find_reply_len() <= Some(MAX_CHUNK_LEN as u64 - len)
                        && let HistoryRequest::IndexBytes(ranges) = last
                    {
                        ranges.push((id, range));
                        continue;
                    }
                    HistoryRequest::IndexBytes(vec![(id, range)])
                }
            };
            self.fetches.push(Fetch { request, is_background: self.is_background });
        }
    }
}

fn is_partition(file: &RemoteFile) -> bool {
    HashRange::parse_file_name(&file.name).is_some()
}
