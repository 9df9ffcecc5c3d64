//! Completes a stopped partial archive from other directories, if no running replica can be its source.

use std::ops::Range;
use std::sync::Arc;

use crate::archive::frame::{get_frame_len, is_anchored_frame};
use crate::archive::record::{
    LostRequests, MAX_COPY_LEN, encode_placeholder, parse_records_at, starts_with_record,
};
use crate::archive::remote::request::FileId;
use crate::archive::segment_names::{FILE_HEADER_LEN, format_file_name};
use crate::archive::segments::Segments;
use crate::error::ensure_argument;
use crate::{Archive, FileSystem, Result};

/// Each placeholder must fit in a reply to a peer.
const MAX_PLACEHOLDER_LEN: u64 = 1 << 20;
/// Holds a whole record, beside a part of another.
const SEARCH_LEN: u64 = 2 * MAX_COPY_LEN as u64;

/// Another data directory, whose first `len` bytes of records are committed. It is only read.
pub struct RecordSource {
    pub file_system: Arc<dyn FileSystem>,
    pub len: u64,
}

/// The bytes of the segments that a partial archive has not fetched.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Completion {
    pub supplied_len: u64,
    /// No source has these.
    pub missing_len: u64,
}

impl RecordSource {
    /// Extends `len` over the valid, anchored records that follow it.
    pub fn include_later_records(&mut self, segment_len: u64) -> Result<()> {
        let segments = Segments::new(self.file_system.clone(), segment_len);
        loop {
            let (bytes, _) = segments.read_renamed("", self.len..self.len + MAX_COPY_LEN as u64)?;
            let ranges = parse_records_at(&bytes, self.len).flatten().map(|(range, _)| range);
            match ranges.take_while(|range| is_anchored_frame(&bytes[range.start..])).last() {
                Some(last) => self.len += last.end as u64,
                None => return Ok(()),
            }
        }
    }

    /// Returns how many of the first bytes of segment `number` it has.
    fn measure_segment(&self, number: u64, segment_len: u64) -> Result<u64> {
        let file = self.file_system.open_file(&format_file_name(number))?;
        let len = file.map_or(Ok(0), |file| file.get_len())?.saturating_sub(FILE_HEADER_LEN);
        Ok(len.min(segment_len).min(self.len.saturating_sub(number * segment_len)))
    }
}

impl Archive {
    /// Returns what [`Self::complete_partial_copy`] would do.
    pub fn plan_completion(&self, sources: &[RecordSource]) -> Result<Completion> {
        let (parts, segment_len) = (self.select_sources(sources)?, self.get_segment_len());
        let supplied_len = parts.iter().map(|part| part.len).sum();
        Ok(Completion {
            supplied_len,
            missing_len: parts.len() as u64 * segment_len - supplied_len,
        })
    }

    /// Copies the unfetched segments from `sources`, which must be of this history, and fills what none
    /// has with placeholders whose requests are unknown. The next opening finds a whole archive, and builds the rest of its index.
    ///
    /// After a failure the archive is still partial, and has some more segments.
    pub fn complete_partial_copy(mut self, sources: &[RecordSource]) -> Result<()> {
        self.index.get_mut().stop_workers();
        let (segments, parts) = (&*self.reader.catalog.segments, self.select_sources(sources)?);
        let (whole_parts, short_parts): (Vec<_>, Vec<_>) =
            parts.iter().partition(|part| part.len == segments.segment_len);
        if let Some(last) = short_parts.last() {
            // An earlier process can have indexed fetched bytes. Placeholders would contradict their spans.
            let checksums = &self.reader.catalog.checksums;
            checksums.remove_prefix((last.number + 1) * segments.segment_len + SEARCH_LEN)?;
            checksums.write_file()?;
        }
        for part in whole_parts {
            write_segment(segments, part.number, &part.read_bytes()?)?;
        }
        let mut filled_end = 0;
        for gap in short_parts.chunk_by(|left, right| left.number + 1 == right.number) {
            let (first, last) = (gap[0], gap[gap.len() - 1]);
            let end = (last.number + 1) * segments.segment_len;
            // A blob that is longer than the segments between two gaps joins them.
            if filled_end < end {
                let prefix = first.read_bytes()?;
                let start = find_last_record_end(segments, first.number, &prefix)?;
                filled_end = find_next_record(segments, end)?;
                write_placeholders(segments, start..filled_end, (first.number, &prefix))?;
            }
        }
        segments.remote.remove_remote_files()
    }

    /// Returns each unfetched segment, with the source that has most of it.
    fn select_sources<'a>(&self, sources: &'a [RecordSource]) -> Result<Vec<Part<'a>>> {
        let (remote, segment_len) = (&self.reader.catalog.segments.remote, self.get_segment_len());
        ensure_argument!(remote.is_partial(), "the archive is no partial copy");
        let (ranges, mut parts) = (remote.list_missing_ranges().into_iter(), Vec::<Part>::new());
        for number in ranges.flat_map(|range| range.start / segment_len..range.end / segment_len) {
            // Inside a gap, only a whole segment ends it.
            let is_in_gap =
                parts.last().is_some_and(|it| it.number + 1 == number && it.len < segment_len);
            let mut part = Part { number, source: None, len: 0 };
            for source in sources {
                let len = source.measure_segment(number, segment_len)?;
                if len > part.len && (len == segment_len || !is_in_gap) {
                    (part.source, part.len) = (Some(source), len);
                }
            }
            parts.push(part);
        }
        Ok(parts)
    }
}

/// The first `len` bytes of an unfetched segment.
struct Part<'a> {
    number: u64,
    source: Option<&'a RecordSource>,
    len: u64,
}

impl Part<'_> {
    fn read_bytes(&self) -> Result<Vec<u8>> {
        let name = format_file_name(self.number);
        let file = self.source.map_or(Ok(None), |source| source.file_system.open_file(&name))?;
        file.map_or(Ok(Vec::new()), |file| file.read_range(FILE_HEADER_LEN, self.len as usize))
    }
}

/// Returns `range` of the segments' files, with zeros for the missing ones.
fn read_files(segments: &Segments, range: Range<u64>) -> Result<Vec<u8>> {
    let (bytes, is_readable) = segments.read_renamed("", range.clone())?;
    ensure_argument!(is_readable, "the archive has an unreadable block in {range:?}");
    Ok(bytes)
}

/// Returns the end of the last whole record before a gap, which follows `prefix` in segment `number`.
fn find_last_record_end(segments: &Segments, number: u64, prefix: &[u8]) -> Result<u64> {
    let segment_start = number * segments.segment_len;
    let start = segment_start.saturating_sub(SEARCH_LEN);
    let bytes = [&read_files(segments, start..segment_start)?, prefix].concat();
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

/// Fills `range` with placeholders. `prefix` precedes them in the missing segment `prefix_number`.
fn write_placeholders(
    segments: &Segments,
    range: Range<u64>,
    (prefix_number, prefix): (u64, &[u8]),
) -> Result<()> {
    let segment_len = segments.segment_len;
    let (mut pending, mut encoded_end) = (Vec::new(), range.start);
    for number in range.start / segment_len..range.end.div_ceil(segment_len) {
        let start = number * segment_len;
        let end = segments.get_flushed_len().min(start + segment_len);
        let mut bytes = read_files(segments, start..end)?;
        if number == prefix_number {
            bytes[..prefix.len()].copy_from_slice(prefix);
        }
        while encoded_end < end.min(range.end) {
            // The last two share the rest, so that neither is too short.
            let rest_len = range.end - encoded_end;
            let len = rest_len / rest_len.div_ceil(MAX_PLACEHOLDER_LEN).min(2);
            let next = encoded_end..encoded_end + len.min(MAX_PLACEHOLDER_LEN);
            encoded_end = next.end;
            let placeholder = encode_placeholder(next.clone(), LostRequests::Unknown);
            pending.extend(placeholder.unwrap_or_else(|| vec![0; next.count()]));
        }
        let indexes =
            (range.start.max(start) - start) as usize..(range.end.min(end) - start) as usize;
        bytes.splice(indexes.clone(), pending.drain(..indexes.len()));
        write_segment(segments, number, &bytes)?;
    }
    Ok(())
}

/// Creates or replaces segment `number` atomically. The next opening removes the temporary file.
fn write_segment(segments: &Segments, number: u64, bytes: &[u8]) -> Result<()> {
    let (disk, temporary_name) =
        (&segments.remote.disk, FileId::Segment(number).format_sparse_name());
    let file = disk.create_file(&temporary_name)?;
    file.write_at(0, &[&segments.encode_header(number), bytes].concat())?;
    file.sync()?;
    disk.rename_file(&temporary_name, &format_file_name(number))
}
