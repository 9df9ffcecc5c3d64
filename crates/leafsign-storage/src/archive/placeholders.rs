//! Placeholders for the records that no peer supplies, so that indexing and catch-ups can pass them.
//!
//! A placeholder holds the hash of its binding's request, which the index knows, so a retry is still
//! refused. The damaged replica only overlays its files in memory; one that copies from it stores the
//! placeholder. Both keep asking their peers for the records.
//!
//! If the index is lost too, the placeholder's requests are unknown. Lookups pass it, and the caller
//! decides which keys can have a binding there.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use super::ArchiveReader;
use super::frame::ANCHORED_OVERHEAD_LEN;
use super::index::TailIndex;
use super::index::terms::ZONE_LEN;
use super::record::{
    ArchiveRecord, LostRequests, MAX_BLOB_LEN, MAX_COPY_LEN, MIN_PLACEHOLDER_LEN, RequestHash,
    encode_placeholder, parse_records_at, skip_records, starts_with_record,
};
use super::segments::PLACEHOLDER_DETAIL;
use crate::{Result, StorageError};

/// The longest placeholder with unknown requests. Longer damage gets several, so each fits in a reply.
const MAX_UNKNOWN_LEN: u64 = 1 << 20;

/// What an index knows of a range of records.
#[derive(Default)]
struct RecordStarts {
    /// The offsets of every binding outside `unknown_ranges`, with its request, and of some other records.
    /// Every chunk starts at one, so placeholders move no chunk's end. The last is the range's end.
    requests: BTreeMap<u64, Option<RequestHash>>,
    unknown_ranges: Vec<Range<u64>>,
}

impl ArchiveReader {
    /// Overlays the consecutive damaged records at `offset` with placeholders. It leaves those
    /// that no intact index covers, since any request could be among them.
    /// A proven record in a block without its hash is overlaid with its own bytes instead.
    ///
    /// If `offset` stops the indexing, it also overlays all later damaged records, since each would too.
    /// [`Self::report_unrequested_records`] then lists those, so that a peer can supply them.
    ///
    /// Returns whether it inserted one. [`Self::list_damage`] then has the next damaged record within
    /// a chunk's length, which no scan could reach before.
    pub fn insert_placeholders(&self, offset: u64) -> Result<bool> {
        self.overlay_damage(offset, false)
    }

    /// Like [`Self::insert_placeholders`], but the records that no intact index covers get placeholders
    /// with [`LostRequests::Unknown`].
    pub fn insert_unknown_placeholders(&self, offset: u64) -> Result<bool> {
        self.overlay_damage(offset, true)
    }

    fn overlay_damage(&self, offset: u64, allows_unknown: bool) -> Result<bool> {
        self.record_foreign_span_failure(offset);
        let (segments, mut is_inserted) = (&self.catalog.segments, false);
        let (mut start, mut record_starts) =
            (self.find_record_start(offset)?, RecordStarts::default());
        let runs_end =
            self.catalog.list_runs().last().map_or(0, |run| run.get_coverage().range.end);
        // The indexing verifies whole spans.
        let stops_indexing = offset >= self.catalog.checksums.find_span_start(runs_end)?;
        let mut proofs = match start < segments.get_hashed_len() {
            true => self.load_record_proofs()?,
            false => None,
        };
        loop {
            let consecutive_end = offset.max(start) + 1;
            let end = if is_inserted && stops_indexing { u64::MAX } else { consecutive_end };
            let end = end.min(segments.get_flushed_len());
            start = match segments.verify_records(start..end) {
                Err(StorageError::DamagedRecord { offset, .. }) => offset,
                Err(error) => return Err(error),
                Ok(_) => break,
            };
            if self.is_foreign_span(start)? {
                break;
            }
            if record_starts.find_next_start(start).is_none() {
                record_starts = match self.list_record_starts(start) {
                    Err(StorageError::Corrupt { .. }) if allows_unknown => RecordStarts::default(),
                    result => result?,
                };
            }
            let proven_record = match &mut proofs {
                Some(proofs) => self.read_proven_record(proofs, start)?,
                None => None,
            };
            let next_start = record_starts.find_next_start(start);
            let mut max_end = next_start.unwrap_or_else(|| self.find_next_run_start(start));
            // No index lists a blob, and no search finds one in a block without its hash.
            if let Some(proofs) = proofs.as_mut().filter(|_| proven_record.is_none()) {
                let starts =
                    start + MIN_PLACEHOLDER_LEN as u64..max_end.min(start + MAX_COPY_LEN as u64);
                max_end = self.find_listed_record(proofs, starts)?.unwrap_or(max_end);
            }
            let end = match next_start {
                _ if let Some(record) = proven_record => {
                    let end = start + record.len() as u64;
                    segments.insert_overlay(start, record);
                    Some(end)
                }
                Some(_) => self.overlay_listed(start..max_end, &record_starts),
                None if allows_unknown => self.overlay_unlisted(start..max_end)?,
                None => None,
            };
            let Some(end) = end else { break };
            if start >= consecutive_end {
                segments.add_unrequested(start);
            } else if proofs.is_some() && self.is_placeholder(start) {
                // The block's first record may be proven, and then no longer asks the peers for it.
                segments.add_placeholder_suspect(start..end);
            }
            self.catalog.record_repair();
            (start, is_inserted) = (end, true);
        }
        if !is_inserted {
            return Ok(false);
        }
        let end = segments.get_flushed_len().min(start + segments.get_chunk_len());
        match segments.verify_records(start..end) {
            Ok(_) | Err(StorageError::DamagedRecord { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Overlays the damaged records from the start of `range`, which ends at the next of `starts`.
    /// Returns the placeholder's end.
    fn overlay_listed(&self, range: Range<u64>, starts: &RecordStarts) -> Option<u64> {
        let requests = starts.get_requests(range.start);
        // The lost record is longer than its placeholder, so a valid record that starts earlier is misplaced.
        let min_len = ANCHORED_OVERHEAD_LEN + leafsign_protocol::encode(&requests).len();
        let end =
            self.find_intact_record(range.start + min_len as u64..range.end).unwrap_or(range.end);
        let placeholder = encode_placeholder(range.start..end, requests)?;
        self.catalog.segments.insert_overlay(range.start, placeholder);
        Some(end)
    }

    /// Overlays the damaged bytes from `start` to the next valid record, or to `max_end`, where a record
    /// ends. Returns the placeholder's end.
    fn overlay_unlisted(&self, Range { start, end: max_end }: Range<u64>) -> Result<Option<u64>> {
        let (flushed_len, min_len) = (self.get_flushed_len(), MIN_PLACEHOLDER_LEN as u64);
        // A cut leaves room for the next placeholder.
        let search_end = max_end.min(start + MAX_UNKNOWN_LEN + min_len);
        let cut = if search_end < max_end { start + MAX_UNKNOWN_LEN } else { max_end };
        let max_record_len = (ANCHORED_OVERHEAD_LEN + 1 + MAX_BLOB_LEN) as u64;
        let bytes = self
            .catalog
            .segments
            .read_zero_filled(start..flushed_len.min(search_end + max_record_len))?;
        let is_record = |end: &u64| starts_with_record(&bytes[(end - start) as usize..], *end);
        let end = (start + min_len..search_end).find(is_record).unwrap_or(cut);
        let Some(placeholder) = encode_placeholder(start..end, LostRequests::Unknown) else {
            return Ok(None);
        };
        // The placeholder can move a chunk's end, so only a reload of the index may rebuild its run.
        let insert = || self.catalog.segments.insert_overlay(start, placeholder);
        self.catalog.invalidate_index(start, insert).map(|()| Some(end))
    }

    /// Adds a few of the records that got a placeholder without a request to [`Self::list_damage`].
    pub fn report_unrequested_records(&self) {
        self.catalog.segments.suspect_unrequested();
    }

    /// Returns the error of a read that needs the placeholder at `offset`, and adds that to [`Self::list_damage`].
    pub fn report_placeholder(&self, offset: u64) -> StorageError {
        self.catalog.segments.report_damage(offset, PLACEHOLDER_DETAIL)
    }

    /// Returns whether a placeholder starts at `offset`.
    pub fn is_placeholder(&self, offset: u64) -> bool {
        matches!(self.catalog.segments.find_placeholder_end(offset), Ok(Some(_)))
    }

    /// Returns whether a placeholder covers `offset`, so every peer has failed to supply that record.
    pub fn is_lost(&self, offset: u64) -> bool {
        self.is_placeholder(offset) || self.read_placeholder_suffix(offset).is_some()
    }

    /// Returns a placeholder for the rest of the one that has `offset` inside it. Another replica's
    /// copy, or a backup, can end between the records that one placeholder replaces.
    pub fn read_placeholder_suffix(&self, offset: u64) -> Option<Vec<u8>> {
        let zone_starts =
            (0..=offset / ZONE_LEN).rev().map(|zone| self.find_record_start(zone * ZONE_LEN));
        let scan_start = zone_starts.map_while(Result::ok).find(|start| *start <= offset)?;
        let flow =
            self.catalog.segments.scan_records(scan_start..offset, |range, record| match record {
                ArchiveRecord::Placeholder(_) if range.end > offset => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            });
        let start = flow.ok()?.break_value()?;
        let placeholder = self.read_intact(start, self.get_flushed_len(), 0).ok()?;
        // A repair may have replaced it since the scan.
        (start + placeholder.len() as u64 > offset)
            .then(|| skip_records(&placeholder, start, offset).into_owned())
    }

    /// Returns a placeholder for `range` if one covers it and ends after it. A checkpoint can end between
    /// the records that one placeholder replaces.
    pub fn read_placeholder_prefix(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let record = (self.read_placeholder_suffix(range.start))
            .or_else(|| self.read_intact(range.start, self.get_flushed_len(), 0).ok())?;
        match parse_records_at(&record, range.start).next()?.ok()? {
            (bytes, ArchiveRecord::Placeholder(requests))
                if range.start + bytes.end as u64 > range.end =>
            {
                encode_placeholder(range, requests)
            }
            _ => None,
        }
    }

    /// Returns the start of the first run after the record at `offset`, or else the flushed length. A
    /// placeholder that passed it would make that run useless.
    fn find_next_run_start(&self, offset: u64) -> u64 {
        let runs = self.catalog.list_run_files();
        let mut starts = runs.iter().map(|run| run.get_coverage().range.start);
        let start = starts.find(|start| *start >= offset + MIN_PLACEHOLDER_LEN as u64);
        start.unwrap_or(self.get_flushed_len())
    }

    /// Returns none if no index covers `offset`, or if an intact record contradicts the tail index.
    fn list_record_starts(&self, offset: u64) -> Result<RecordStarts> {
        let runs = self.catalog.list_run_files();
        if let Some(run) = runs.iter().find(|run| run.get_coverage().range.contains(&offset)) {
            let range = offset..offset + self.catalog.segments.segment_len;
            return TailIndex::from_run(run, range).map(RecordStarts::new);
        }
        let tail = TailIndex::read(&*self.catalog.segments.file_system)?;
        let Some(mut tail) = tail.filter(|tail| tail.range.contains(&offset)) else {
            return Ok(RecordStarts::default());
        };
        // The file can be of a later checkpoint than the one to which a restart has truncated the archive.
        tail.truncate(self.get_flushed_len());
        // An overlay disables its span's checksum, which reveals misplaced or foreign records.
        Ok(match tail.matches_records(&self.catalog.segments)? {
            true => RecordStarts::new(tail),
            false => RecordStarts::default(),
        })
    }

    /// Returns the offset of the first valid record within `range`, also between two unreadable sectors.
    pub(super) fn find_intact_record(&self, range: Range<u64>) -> Option<u64> {
        let bytes = self.catalog.segments.read_zero_filled(range.clone()).ok()?;
        range
            .clone()
            .find(|&offset| starts_with_record(&bytes[(offset - range.start) as usize..], offset))
    }
}

impl RecordStarts {
    fn new(index: TailIndex) -> Self {
        let unknown = index.placeholders.iter().filter(|it| it.requests == LostRequests::Unknown);
        let unknown_ranges = unknown.map(|it| it.range.clone()).collect();
        Self { requests: index.list_requests(), unknown_ranges }
    }

    fn find_next_start(&self, offset: u64) -> Option<u64> {
        self.requests.range(offset + 1..).next().map(|(start, _)| *start)
    }

    /// Returns the requests of the records from `offset` to the next start.
    fn get_requests(&self, offset: u64) -> LostRequests {
        match self.requests.get(&offset) {
            _ if self.unknown_ranges.iter().any(|it| it.contains(&offset)) => LostRequests::Unknown,
            Some(Some(request)) => LostRequests::First(*request),
            _ => LostRequests::None,
        }
    }
}
