//! Repairs placeholders from this directory's renamed segments: the quarantined, the discarded and
//! the retained ones.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use super::frame::Frame;
use super::record::{ArchiveRecord, parse_records_at};
use super::retained::RetainedSegment;
use super::segment_names::FILE_HEADER_LEN;
use super::{Archive, ArchiveReader};
use crate::{Result, StorageError};

impl Archive {
    /// Replaces flushed placeholders with the same history's records in the segments that were
    /// renamed with `prefix`. Returns the numbers of the segments in which a needed block was
    /// unreadable, for [`Self::retain_renamed`].
    pub fn repair_from_renamed(&mut self, prefix: &str) -> Result<BTreeSet<u64>> {
        let mut unreadable_numbers = BTreeSet::new();
        for range in self.index.get_mut().list_placeholder_ranges() {
            self.reader.repair_from_renamed(prefix, range, &mut unreadable_numbers)?;
        }
        Ok(unreadable_numbers)
    }

    /// Keeps the segments `numbers` that were renamed with `prefix`, until the archive has their records.
    pub fn retain_renamed(&self, prefix: &str, numbers: &BTreeSet<u64>) -> Result<()> {
        let segments = &self.reader.catalog.segments;
        segments.retained.retain_renamed(&*segments.file_system, prefix, numbers)
    }
}

impl ArchiveReader {
    /// Does no I/O.
    pub fn has_retained_segments(&self) -> bool {
        !self.catalog.segments.retained.list_segments().is_empty()
    }

    /// Replaces placeholders with the records of the retained segments that are readable again, and
    /// removes those that hold nothing which the archive lacks. No truncation may run.
    pub fn repair_from_retained(&self) -> Result<()> {
        let (segments, lost_ranges) = (&self.catalog.segments, self.get_lost_ranges());
        for segment in segments.retained.list_segments() {
            let (start, prefix) = (segment.number * segments.segment_len, segment.format_prefix());
            let range = start..start + segments.segment_len;
            for lost in lost_ranges.overlapping(&range) {
                // The bound limits the memory of each step.
                if lost.end - lost.start <= 2 * segments.segment_len {
                    self.repair_from_renamed(&prefix, lost.clone(), &mut BTreeSet::new())?;
                }
            }
            if !lost_ranges.overlaps(&range) && self.has_all_records(segment)? {
                segments.sync()?;
                segments.retained.remove_segment(&*segments.file_system, segment)?;
            }
        }
        Ok(())
    }

    /// Returns whether the archive's files hold valid records in place of every byte of `segment`.
    fn has_all_records(&self, segment: RetainedSegment) -> Result<bool> {
        let segments = &self.catalog.segments;
        let file = segments.file_system.open_file(&segment.format_name())?;
        let len = file.map_or(Ok(0), |file| file.get_len())?.saturating_sub(FILE_HEADER_LEN);
        let start = segment.number * segments.segment_len;
        let range = start..start + len.min(segments.segment_len);
        if range.end > self.get_flushed_len() || segments.has_overlay(range.clone()) {
            return Ok(false);
        }
        let starts = self.find_record_start(start)?..range.end;
        match segments.scan_records(starts, |range, record| match record {
            ArchiveRecord::Placeholder(_) if range.end > start => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }) {
            Err(error) if error.is_corruption() => Ok(false),
            flow => Ok(flow?.is_continue()),
        }
    }

    /// Replaces the placeholders of `range` with the valid records of the segments that were renamed with
    /// `prefix`, if a later record shows that those are of the same history.
    fn repair_from_renamed(
        &self,
        prefix: &str,
        range: Range<u64>,
        unreadable_numbers: &mut BTreeSet<u64>,
    ) -> Result<()> {
        let segments = &self.catalog.segments;
        let mut repair_range = || {
            let proof = self.read_history_proof(range.end)?;
            let end = range.end + proof.as_ref().map_or(0, Vec::len) as u64;
            let (copy, is_readable) = segments.read_renamed(prefix, range.start..end)?;
            if !is_readable {
                let segment_len = segments.segment_len;
                unreadable_numbers.extend(range.start / segment_len..end.div_ceil(segment_len));
            }
            let Some(proof) = proof else { return Ok(()) };
            if segments.read_renamed(prefix, range.end..end)?.0 != proof {
                return Ok(());
            }
            // A record can start in a segment that was not renamed.
            let own_len = segments.count_unrenamed_bytes(prefix, range.clone())?;
            let mut own = vec![0; own_len];
            segments.read_files_unchecked(range.start, &mut own)?;
            let (copy, mut offset) = ([&own, &copy[own_len..]].concat(), range.start);
            while offset < range.end {
                let rest = &copy[(offset - range.start) as usize..];
                offset = match parse_records_at(rest, offset).flatten().last() {
                    Some((last, _)) => {
                        self.repair(offset, &rest[..last.end])?;
                        offset + last.end as u64
                    }
                    None => segments.find_placeholder_end(offset)?.unwrap_or(range.end),
                };
            }
            Ok(())
        };
        match repair_range() {
            Err(error @ StorageError::Io { .. }) => return Err(error),
            Err(error) => tracing::warn!(%error, prefix, "the renamed archive is damaged too"),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Returns the records from `offset` to the first one that no other history has at its offset.
    fn read_history_proof(&self, mut offset: u64) -> Result<Option<Vec<u8>>> {
        let mut records = Vec::new();
        loop {
            let record = self.read_raw(offset, self.get_flushed_len(), 0)?;
            let Ok(frame) = Frame::decode(&record, offset) else { return Ok(None) };
            // Two histories can have the same blob at one offset, unless it has an anchor.
            let is_proof = match parse_records_at(&record, offset).next() {
                Some(Ok((_, ArchiveRecord::Binding(_)))) => true,
                Some(Ok((_, ArchiveRecord::Blob { .. }))) => frame.is_anchored,
                _ => false,
            };
            offset += record.len() as u64;
            records.extend(record);
            if is_proof {
                return Ok(Some(records));
            }
        }
    }
}
