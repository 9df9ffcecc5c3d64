//! Completes a stopped partial archive from other directories, if no running replica can be its source.

use std::ops::Range;

use rangemap::RangeSet;

use super::record_merge::{Piece, RecordSource, merge_records};
use crate::archive::checksums::Checksums;
use crate::archive::frame::{get_frame_len, is_anchored_frame};
use crate::archive::record::{
    LostRequests, MAX_COPY_LEN, encode_placeholder, parse_records_at, starts_with_record,
};
use crate::archive::remote::request::FileId;
use crate::archive::segment_names::format_file_name;
use crate::archive::segments::Segments;
use crate::error::ensure_argument;
use crate::{Archive, Result};

/// Each placeholder must fit in a reply to a peer.
const MAX_PLACEHOLDER_LEN: u64 = 1 << 20;
/// Holds a whole record, beside a part of another.
const SEARCH_LEN: u64 = 2 * MAX_COPY_LEN as u64;

/// The bytes of the segments that a partial archive has not fetched.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Completion {
    pub supplied_len: u64,
    /// Neither a source nor an unfinished segment has valid records in these. They include the placeholders
    /// that an interrupted completion has written.
    pub missing_len: u64,
}

impl RecordSource {
    /// Extends `len` over the valid, anchored records that follow it. From 0, it also passes the records of the
    /// bootstrap, which have no anchors.
    pub fn include_later_records(&mut self, segment_len: u64) -> Result<()> {
        let segments = Segments::new(self.file_system.clone(), segment_len);
        loop {
            let (bytes, _) = segments.read_renamed("", self.len..self.len + MAX_COPY_LEN as u64)?;
            let ranges = parse_records_at(&bytes, self.len).flatten().map(|(range, _)| range);
            let is_anchored = |range: &Range<usize>| is_anchored_frame(&bytes[range.start..]);
            let ranges = ranges.skip_while(|range| self.len == 0 && !is_anchored(range));
            match ranges.take_while(is_anchored).last() {
                Some(last) => self.len += last.end as u64,
                None => return Ok(()),
            }
        }
    }
}

impl Archive {
    /// Returns what [`Self::complete_partial_copy`] would do. It reads and verifies every source.
    pub fn plan_completion(&self, sources: &[RecordSource]) -> Result<Completion> {
        let written_gaps = list_written_gaps(&self.reader.catalog.segments);
        let missing_len = written_gaps.iter().map(|gap| gap.end - gap.start).sum();
        let mut completion = Completion { supplied_len: 0, missing_len };
        self.merge_unfetched_records(sources, |piece, unfetched_len| {
            match piece {
                Piece::Record { .. } => completion.supplied_len += unfetched_len,
                Piece::Gap(_) => completion.missing_len += unfetched_len,
            }
            Ok(())
        })?;
        Ok(completion)
    }

    /// Fills the unfetched segments with their fetched records, and with the valid ones of `sources`, which
    /// must be of this history. The rest becomes placeholders whose requests are unknown. The next opening
    /// finds a whole archive, and builds the rest of its index.
    ///
    /// After a failure the archive is still partial, and has some more segments.
    pub fn complete_partial_copy(mut self, sources: &[RecordSource]) -> Result<()> {
        self.index.get_mut().stop_workers();
        let (segments, checksums) =
            (&*self.reader.catalog.segments, &self.reader.catalog.checksums);
        let (gaps, unfetched) = (list_written_gaps(segments), list_unfetched_ranges(segments));
        let mut writer = SegmentWriter { segments, checksums, segment: None, gap_end: None, gaps };
        self.merge_unfetched_records(sources, |piece, _| match piece {
            Piece::Record { offset, bytes } => writer.write_bytes(offset, bytes),
            Piece::Gap(range) => {
                writer.gaps.extend(unfetched.intersection(&RangeSet::from_iter([range.clone()])));
                writer.write_placeholders(range)
            }
        })?;
        writer.save_segment()?;
        segments.remote.remove_remote_files()
    }

    /// Visits the pieces that have bytes in an unfetched segment, with the count of those bytes.
    fn merge_unfetched_records(
        &self,
        sources: &[RecordSource],
        mut visit_piece: impl FnMut(Piece<'_>, u64) -> Result<()>,
    ) -> Result<()> {
        let segments = &*self.reader.catalog.segments;
        ensure_argument!(segments.remote.is_partial(), "the archive is no partial copy");
        let unfetched = list_unfetched_ranges(segments);
        let Some((first, last)) = unfetched.first().zip(unfetched.last()) else { return Ok(()) };
        let range =
            find_last_record_end(segments, first.start)?..find_next_record(segments, last.end)?;
        let own = RecordSource { file_system: segments.remote.disk.clone(), len: range.end };
        let sources = Vec::from_iter([&own].into_iter().chain(sources));
        merge_records(&sources, segments.segment_len, range, |piece| {
            let range = match &piece {
                Piece::Record { offset, bytes } => *offset..offset + bytes.len() as u64,
                Piece::Gap(range) => range.clone(),
            };
            let overlaps = unfetched.overlapping(&range);
            match overlaps.map(|it| it.end.min(range.end) - it.start.max(range.start)).sum() {
                0 => Ok(()),
                unfetched_len => visit_piece(piece, unfetched_len),
            }
        })
    }
}

/// Takes bytes in the order of their offsets, and saves each segment once the next one begins.
struct SegmentWriter<'a> {
    segments: &'a Segments,
    checksums: &'a Checksums,
    /// The number and the bytes of the unsaved segment.
    segment: Option<(u64, Vec<u8>)>,
    /// The end of the latest gap, until the checksums before it are removed.
    gap_end: Option<u64>,
    /// The gaps in the segments that were unfetched, up to the latest one.
    gaps: RangeSet<u64>,
}

impl SegmentWriter<'_> {
    fn write_bytes(&mut self, mut offset: u64, mut bytes: &[u8]) -> Result<()> {
        let segment_len = self.segments.segment_len;
        while !bytes.is_empty() {
            let number = offset / segment_len;
            if self.segment.as_ref().is_none_or(|(open_number, _)| *open_number != number) {
                self.save_segment()?;
                let end = self.segments.get_flushed_len().min((number + 1) * segment_len);
                self.segment =
                    Some((number, read_files(self.segments, number * segment_len..end)?));
            }
            let (_, segment) = self.segment.as_mut().expect("the segment is open");
            let output = &mut segment[(offset % segment_len) as usize..];
            let len = output.len().min(bytes.len());
            output[..len].copy_from_slice(&bytes[..len]);
            (offset, bytes) = (offset + len as u64, &bytes[len..]);
        }
        Ok(())
    }

    fn write_placeholders(&mut self, Range { mut start, end }: Range<u64>) -> Result<()> {
        self.gap_end = Some(end);
        while start < end {
            // The last two share the rest, so that neither is too short.
            let rest_len = end - start;
            let len =
                (rest_len / rest_len.div_ceil(MAX_PLACEHOLDER_LEN).min(2)).min(MAX_PLACEHOLDER_LEN);
            let placeholder = encode_placeholder(start..start + len, LostRequests::Unknown);
            self.write_bytes(start, &placeholder.unwrap_or_else(|| vec![0; len as usize]))?;
            start += len;
        }
        Ok(())
    }

    /// Creates or replaces the segment atomically. The next opening removes the temporary file.
    fn save_segment(&mut self) -> Result<()> {
        if let Some(end) = self.gap_end.take() {
            // An earlier process can have indexed fetched bytes. Placeholders would contradict their spans.
            self.checksums.remove_prefix(end + SEARCH_LEN)?;
            self.checksums.write_file()?;
            self.save_gaps()?;
        }
        let Some((number, bytes)) = self.segment.take() else { return Ok(()) };
        let disk = &self.segments.remote.disk;
        let temporary_name = FileId::Segment(number).format_sparse_name() + "-merged";
        let file = disk.create_file(&temporary_name)?;
        file.write_at(0, &[&self.segments.encode_header(number), &bytes[..]].concat())?;
        file.sync()?;
        disk.rename_file(&temporary_name, &format_file_name(number))
    }

    /// Call it before a segment with placeholders is saved, which then no longer counts as unfetched.
    fn save_gaps(&self) -> Result<()> {
        let mut state = self.segments.remote.state.lock();
        let manifest = &mut state.as_mut().expect("the archive is partial").manifest;
        manifest.completion_gaps.0 = self.gaps.iter().cloned().collect();
        self.segments.remote.write_manifest(manifest)
    }
}

fn list_unfetched_ranges(segments: &Segments) -> RangeSet<u64> {
    segments.remote.list_missing_ranges().into_iter().collect()
}

/// Returns the gaps in the segments that an interrupted completion has saved.
fn list_written_gaps(segments: &Segments) -> RangeSet<u64> {
    let state = segments.remote.state.lock();
    let recorded = state.iter().flat_map(|state| state.manifest.completion_gaps.0.iter().cloned());
    let mut gaps = RangeSet::from_iter(recorded);
    drop(state);
    list_unfetched_ranges(segments).into_iter().for_each(|range| gaps.remove(range));
    gaps
}

/// Returns `range` of the segments' files, with zeros for the missing ones.
fn read_files(segments: &Segments, range: Range<u64>) -> Result<Vec<u8>> {
    let (bytes, is_readable) = segments.read_renamed("", range.clone())?;
    ensure_argument!(is_readable, "the archive has an unreadable block in {range:?}");
    Ok(bytes)
}

/// Returns the end of the last whole record before `offset`.
fn find_last_record_end(segments: &Segments, offset: u64) -> Result<u64> {
    let start = offset.saturating_sub(SEARCH_LEN);
    let bytes = read_files(segments, start..offset)?;
    let last = (0..bytes.len())
        .rev()
        .find(|index| is_record_start(&bytes[*index..], start + *index as u64));
    let end = last.and_then(|index| Some(index + get_frame_len(&bytes[index..])?));
    Ok(start + end.unwrap_or(if start == 0 { 0 } else { bytes.len() }) as u64)
}

/// Returns the start of the first whole record from `offset` on, or the archive's end.
fn find_next_record(segments: &Segments, offset: u64) -> Result<u64> {
    let end = segments.get_flushed_len().min(offset + SEARCH_LEN);
    let bytes = read_files(segments, offset..end)?;
    let start =
        (offset..end).find(|start| is_record_start(&bytes[(start - offset) as usize..], *start));
    Ok(start.unwrap_or(if end == segments.get_flushed_len() { end } else { offset }))
}

fn is_record_start(bytes: &[u8], offset: u64) -> bool {
    is_anchored_frame(bytes) && starts_with_record(bytes, offset)
}
