//! Finding damaged records and index files, and repairing records from a peer's copy.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use super::ArchiveReader;
use super::frame::{ANCHORED_OVERHEAD_LEN, HEADER_LEN, is_anchored_frame};
use super::index::terms::ZONE_LEN;
use super::index::{PartitionScrub, Placeholder};
use super::record::{
    ArchiveRecord, LostRequests, MAX_BLOB_LEN, encode_placeholder, find_missing_anchor,
    is_placeholder_frame, parse_records_at, verify_received_records,
};
use super::record_lists::ListCursor;
use crate::error::ensure_argument;
use crate::{Result, StorageError};

/// The position of a scrub, which verifies all records, then all index files, and starts again.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScrubCursor {
    /// The next record starts at or after this offset.
    offset: u64,
    /// While index files are verified: the chunks of the current run, and a position in its file.
    run_position: Option<((u64, u64), u64)>,
    /// It advances after the last run.
    partition_position: PartitionScrub,
    /// It advances beside the other positions, and faster.
    list_position: ListCursor,
    /// Passes over the whole archive that this cursor has finished.
    pub pass_count: u64,
}

impl ScrubCursor {
    /// Returns a cursor whose first pass starts at any `offset`.
    pub fn new(offset: u64) -> Self {
        Self { offset, ..Self::default() }
    }
}

impl ArchiveReader {
    /// Verifies about `max_len` bytes at `cursor`, and advances it. Damage does not fail this call:
    /// [`Self::list_damage`] reports a record, and an index file is rebuilt.
    pub fn scrub(&self, cursor: &mut ScrubCursor, max_len: usize) -> Result<()> {
        self.update_lost_ranges()?;
        // The rebuild of its index verifies every fetched record.
        if self.catalog.segments.remote.is_partial() {
            return Ok(());
        }
        self.update_record_lists(&mut cursor.list_position)?;
        let result = match cursor.run_position {
            None => self.scrub_records(cursor, max_len),
            Some((chunks, position)) => self.scrub_run(cursor, chunks, position, max_len),
        };
        match result {
            Err(error) if error.is_corruption() => {
                tracing::error!(%error, "the scrub has found damage");
                self.catalog.notify_workers();
                Ok(())
            }
            result => result,
        }
    }

    /// Returns whether [`Self::list_damage`] has a failed read to examine. Does no I/O.
    pub fn has_suspected_damage(&self) -> bool {
        self.catalog.segments.get_first_suspect().is_some()
    }

    /// Returns the offsets of the damaged records and placeholders, each at or shortly before a failed read,
    /// and the start of each lost range.
    /// It dismisses the reads that failed only because of their arguments.
    pub fn list_damage(&self) -> Result<BTreeSet<u64>> {
        let (segments, mut offsets) = (&self.catalog.segments, BTreeSet::new());
        for suspect in segments.list_suspects() {
            let flushed_len = segments.get_flushed_len();
            segments.remove_outdated_overlays(suspect);
            // Until its reload, the index knows no record that starts in a partly repaired placeholder.
            let header = segments.read_unverified(suspect, HEADER_LEN).unwrap_or_default();
            if is_placeholder_frame(&header) && self.is_placeholder(suspect) {
                offsets.insert(suspect);
                continue;
            }
            let (start, mut placeholder_offset) = (self.find_record_start(suspect)?, None);
            match segments.scan_records(start..flushed_len.min(suspect + 1), |range, record| {
                placeholder_offset =
                    matches!(record, ArchiveRecord::Placeholder(_)).then_some(range.start);
                ControlFlow::Continue(())
            }) {
                Err(StorageError::DamagedRecord { offset, .. }) => {
                    offsets.insert(offset);
                    // A misplaced record ends at an `offset` at which no peer's record need start.
                    offsets.extend(self.report_missing_anchor(start..offset)?);
                    // No scan passes `offset`, which every peer may lack too.
                    let result = segments.read_records(suspect, flushed_len, 0);
                    offsets.extend(
                        result.is_err_and(|error| error.is_corruption()).then_some(suspect),
                    );
                }
                Err(error) => return Err(error),
                Ok(_) if placeholder_offset.is_some() => offsets.extend(placeholder_offset),
                Ok(_) if segments.is_misplaced(suspect) => _ = offsets.insert(suspect),
                Ok(_) => {
                    segments.remove_suspects(suspect..suspect + 1);
                    self.catalog.record_repair();
                }
            }
        }
        offsets.extend(self.list_lost_starts());
        offsets
            .extend(self.catalog.checksums.foreign_spans.lock().values().flatten().map(|it| it.0));
        Ok(offsets)
    }

    /// Durably replaces the damaged records from `offset`, which [`Self::list_damage`] returned,
    /// with their copies in `records`. These must come from a replica with the same history.
    ///
    /// If one is invalid, or differs from an intact record, it returns `InvalidArgument`, and writes
    /// only the spans that have their checksums.
    /// A record without an anchor is valid at any offset. It does not count as
    /// intact if the index contradicts it, or if it follows damage and either precedes an equal
    /// record or has an anchored copy. `records` are ignored from the first one that lacks its anchor.
    ///
    /// Where blocks have hashes, it writes only blocks that then have theirs, and no later record.
    pub fn repair(&self, offset: u64, records: &[u8]) -> Result<()> {
        let segments = &self.catalog.segments;
        let (end, flushed_len) = (offset + records.len() as u64, self.get_flushed_len());
        ensure_argument!(end <= flushed_len, "the copy ends at {end}, beyond {flushed_len}");
        if let Some(installed) = self.find_installed_hashes(offset) {
            return self.repair_blocks(&installed, offset, records);
        }
        verify_received_records(records, offset)?;
        if self.repair_foreign_span(offset, records)? {
            return Ok(());
        }
        if is_placeholder_frame(records) {
            return self.split_at_peer_placeholder(offset, records);
        }
        if let Ok(Some(local)) = Placeholder::read(segments, offset)
            && local.requests == LostRequests::Unknown
        {
            return self.fill_unknown_placeholder(local, records);
        }
        self.catalog.checksums.repair_spans(offset, records)?;
        let records = &records[..find_missing_anchor(records, offset).unwrap_or(records.len())];
        let end = offset + records.len() as u64;
        let mut damaged_ranges = Vec::<std::ops::Range<usize>>::new();
        let mut conflict_offset = None;
        // The end of the latest equal record that follows damage.
        let mut confirmed_len = None;
        let received = parse_records_at(records, offset).flatten();
        let received =
            received.filter(|(_, record)| !matches!(record, ArchiveRecord::Placeholder(_)));
        let received_ranges = Vec::from_iter(received.map(|(range, _)| range));
        // The end of the latest local placeholder, and the end of the received records that replace it.
        let mut placeholder = (0, 0);
        let mut placeholder_suffixes = Vec::new();
        for range in received_ranges.iter().cloned() {
            let start = offset + range.start as u64;
            let result = segments.read_unverified(start, range.len());
            if start >= placeholder.0
                && result.as_ref().is_ok_and(|local| *local != records[range.clone()])
                && let Ok(Some(local)) = Placeholder::read(segments, start)
            {
                if local.requests == LostRequests::Unknown {
                    // This makes that placeholder the next suspect.
                    return self.repair(offset, &records[..range.start]);
                }
                let end = local.range.end;
                let (filled_end, suffix) = split_placeholder(start..end, &records[range.start..]);
                let is_overlay = segments.has_overlay(start..end);
                placeholder_suffixes.extend(suffix.map(|suffix| (filled_end, suffix, is_overlay)));
                placeholder = (end, filled_end);
            }
            match result {
                _ if (placeholder.1..placeholder.0).contains(&start) => continue,
                _ if start < placeholder.0 => {}
                Ok(local) if local == records[range.clone()] => {
                    conflict_offset = None;
                    confirmed_len = Some(range.end).filter(|_| !damaged_ranges.is_empty());
                    continue;
                }
                // The report can be outdated, and no unanchored record replaces a valid anchored one.
                Ok(_)
                    if segments.is_misplaced(start)
                        && (is_anchored_frame(&records[range.clone()])
                            || !self
                                .read_raw(start, flushed_len, 0)
                                .is_ok_and(|local| is_anchored_frame(&local))) => {}
                Ok(_) if let Ok(local) = self.read_raw(start, flushed_len, 0) => {
                    let is_anchored = is_anchored_frame(&local);
                    let lacks_anchor = !is_anchored && is_anchored_frame(&records[range.clone()]);
                    let follows_damage =
                        damaged_ranges.last().is_some_and(|last| last.end == range.start);
                    if !(follows_damage && lacks_anchor) {
                        conflict_offset = Some(start);
                    }
                    if !follows_damage || is_anchored {
                        break;
                    }
                }
                Ok(_) => {}
                Err(error) if error.is_corruption() => {}
                Err(error) => return Err(error),
            }
            match damaged_ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => damaged_ranges.push(range),
            }
        }
        if let Some(start) = conflict_offset {
            let span_start = self.catalog.checksums.suspect_span(start)?;
            if let Some(span_start) = span_start.filter(|span_start| *span_start > offset) {
                return self.repair(offset, &records[..(span_start - offset) as usize]);
            }
            // Either of two records without anchors can be misplaced. Block hashes decide that later, and
            // this replica may need the damaged records to apply the entry that logs them.
            if let Some(len) = confirmed_len
                && self.is_unanchored(start)
            {
                return self.repair(offset, &records[..len]);
            }
            let cause = format!("the received record at offset {start} differs from an intact one");
            return Err(StorageError::InvalidArgument(cause));
        }
        for range in damaged_ranges {
            segments.repair_at(offset + range.start as u64, &records[range])?;
        }
        for (start, suffix, is_overlay) in placeholder_suffixes {
            self.write_placeholder(start, suffix, is_overlay)?;
        }
        segments.sync()?;
        segments.remove_suspects(offset..end);
        // A copy that ends inside the span at `offset` may not have repaired it.
        self.catalog.checksums.clear_cache();
        self.catalog.checksums.find_mismatch(offset..offset + 1)?;
        // The damage may continue.
        segments.add_suspect(end);
        self.catalog.record_repair();
        Ok(())
    }

    /// Like [`Self::repair`], for a peer's [`Self::read_unverified_copy`], whose span lacks its checksum.
    /// Records without anchors replace only bytes in which no valid record or placeholder starts.
    /// Returns `InvalidArgument` if none of `records` is usable.
    ///
    /// Where blocks have hashes, it takes a [`Self::read_block_copy`] instead, of any history.
    pub fn repair_from_unverified(&self, offset: u64, records: &[u8]) -> Result<()> {
        if let Some(installed) = self.find_installed_hashes(offset) {
            let start = installed.hashes.get_layout().find_block_start(offset);
            return self.repair_blocks(&installed, start, records);
        }
        let usable_len = match is_anchored_frame(records) && !is_placeholder_frame(records) {
            true => records.len(),
            false => self.measure_replaceable_len(offset, records)?,
        };
        ensure_argument!(usable_len > 0, "the received record at offset {offset} may be misplaced");
        self.repair(offset, &records[..usable_len])
    }

    /// Returns the length of the first whole `records` that, written at `offset`, would overwrite no valid record.
    fn measure_replaceable_len(&self, offset: u64, records: &[u8]) -> Result<usize> {
        let segments = &self.catalog.segments;
        let is_record = |bytes: &[u8], index: usize| {
            matches!(parse_records_at(bytes, offset + index as u64).next(), Some(Ok(_)))
        };
        let scan_end = offset + (records.len() + ANCHORED_OVERHEAD_LEN + MAX_BLOB_LEN) as u64;
        let local =
            self.catalog.segments.read_zero_filled(offset..scan_end.min(self.get_flushed_len()))?;
        let ranges = parse_records_at(records, offset).flatten().map(|(range, _)| range);
        let ranges = ranges.take_while(|range| {
            // `local` can have zeros in place of a record beside an unreadable sector.
            let result = segments.read_unverified(offset + range.start as u64, range.len());
            range.end <= local.len()
                && !result.is_ok_and(|bytes| is_record(&bytes, range.start))
                && !range.clone().any(|index| is_record(&local[index..], index))
        });
        Ok(ranges.last().map_or(0, |range| range.end))
    }

    /// Reports the first of the valid records that fill `range` that lacks its anchor, and returns its offset.
    fn report_missing_anchor(&self, range: std::ops::Range<u64>) -> Result<Option<u64>> {
        let segments = &self.catalog.segments;
        let records = match segments.read_records(range.start, range.end, usize::MAX) {
            Err(error @ StorageError::Io { .. }) => return Err(error),
            result => result.unwrap_or_default(),
        };
        let offset =
            find_missing_anchor(&records, range.start).map(|index| range.start + index as u64);
        Ok(offset.inspect(|offset| _ = segments.report_misplaced(*offset)))
    }

    /// Returns the start of a record from which a scan reaches the one at `offset`.
    pub(super) fn find_record_start(&self, offset: u64) -> Result<u64> {
        match self.catalog.find_scan_start(offset) {
            // The rebuild of that run may be waiting for this record.
            Err(StorageError::Corrupt { .. }) => {
                let runs = self.catalog.list_runs();
                let starts = runs.iter().map(|run| run.get_coverage().range.start);
                Ok(starts.take_while(|&start| start <= offset).last().unwrap_or(0))
            }
            result => result,
        }
    }

    fn scrub_records(&self, cursor: &mut ScrubCursor, max_len: usize) -> Result<()> {
        let segments = &self.catalog.segments;
        let (offset, flushed_len) = (cursor.offset, segments.get_flushed_len());
        cursor.offset = flushed_len.min(offset.saturating_add(max_len.max(1) as u64));
        if cursor.offset == flushed_len {
            cursor.run_position = Some(((0, 0), 0));
        }
        segments.close_files();
        self.catalog.checksums.clear_cache();
        self.catalog.checksums.find_mismatch(offset..cursor.offset)?;
        let (mut start, mut result) = (offset, Ok(()));
        while start < cursor.offset {
            // The records of a damaged run can be damaged too.
            let scan_start = self.catalog.find_scan_start(start).or_else(|error| {
                let run_start = self.find_record_start(start)?;
                (start.saturating_sub(run_start) <= max_len as u64)
                    .then_some(run_start)
                    .ok_or(error)
            })?;
            let starts = scan_start..cursor.offset;
            match segments.scan_records(starts.clone(), |range, record| {
                if let ArchiveRecord::Placeholder(_) = record {
                    segments.add_placeholder_suspect(range);
                }
                ControlFlow::Continue(())
            }) {
                Err(error @ StorageError::DamagedRecord { offset, .. }) => {
                    start = (start.max(offset) + 1).next_multiple_of(ZONE_LEN);
                    result = result.and(Err(error));
                }
                Ok(ControlFlow::Continue(end) | ControlFlow::Break(end)) => {
                    return self.catalog.checksums.insert_range(starts.start..end).and(result);
                }
                Err(error) => return Err(error),
            }
        }
        result
    }

    fn scrub_run(
        &self,
        cursor: &mut ScrubCursor,
        chunks: (u64, u64),
        position: u64,
        max_len: usize,
    ) -> Result<()> {
        let runs = self.catalog.list_runs();
        let Some(run) = runs.iter().find(|run| run.get_coverage().chunks.end > chunks.0) else {
            let (partitions, position) =
                (self.catalog.get_view().partitions, &mut cursor.partition_position);
            if !partitions.scrub_partition(
                &*self.catalog.segments.file_system,
                position,
                max_len,
            )? {
                *cursor =
                    ScrubCursor { pass_count: cursor.pass_count + 1, ..ScrubCursor::default() };
            }
            return Ok(());
        };
        let run_chunks = (run.get_coverage().chunks.start, run.get_coverage().chunks.end);
        // A merge may have replaced the run. A rebuild writes the same bytes.
        let position = if run_chunks == chunks { position } else { 0 };
        cursor.run_position = Some(((run_chunks.1, 0), 0));
        let file_system = &*self.catalog.segments.file_system;
        match run.file.verify_frames(file_system, position, max_len) {
            Ok(Some(position)) => cursor.run_position = Some((run_chunks, position)),
            // Only a merge may have removed the file.
            Err(error) if self.catalog.list_runs().iter().any(|other| Arc::ptr_eq(other, run)) => {
                return Err(error);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Returns the end of the first `records` that replace the local placeholder at `range`, and a
/// placeholder for the rest of `range` if `records` continue with one. Both start at `range.start`,
/// which it returns if `records` do not fit. Only a placeholder's first record can be a binding.
fn split_placeholder(range: std::ops::Range<u64>, records: &[u8]) -> (u64, Option<Vec<u8>>) {
    let mut end = range.start;
    for (bytes, record) in parse_records_at(records, range.start).flatten() {
        match record {
            _ if end >= range.end => break,
            ArchiveRecord::Placeholder(LostRequests::None | LostRequests::Unknown)
                if end > range.start
                    && let Some(suffix) =
                        encode_placeholder(end..range.end, LostRequests::None) =>
            {
                return (end, Some(suffix));
            }
            ArchiveRecord::Placeholder(_) => break,
            _ => end += bytes.len() as u64,
        }
    }
    (if end == range.end { end } else { range.start }, None)
}
