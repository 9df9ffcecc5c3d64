//! Merges the valid records of several directories of one history, in the order of their offsets.

use std::ops::Range;
use std::sync::Arc;

use crate::archive::frame::is_anchored_frame;
use crate::archive::record::{
    ArchiveRecord, LostRequests, MAX_COPY_LEN, is_placeholder_frame, parse_records_at,
    starts_with_record,
};
use crate::archive::remote::request::FileId;
use crate::archive::segment_names::{FILE_HEADER_LEN, format_file_name};
use crate::file_system::blocks::read_readable_blocks;
use crate::{FileSystem, Result};

/// The records that start in this many bytes are merged from one read of each directory.
const WINDOW_LEN: u64 = 4 * MAX_COPY_LEN as u64;

/// Another data directory, whose first `len` bytes of records are committed. It is only read.
pub struct RecordSource {
    pub file_system: Arc<dyn FileSystem>,
    pub len: u64,
}

/// The pieces of one merge cover its range without an overlap.
pub enum Piece<'a> {
    /// A record, or a placeholder whose requests are known.
    Record { offset: u64, bytes: &'a [u8] },
    /// No directory has one of those in this range.
    Gap(Range<u64>),
}

/// The bytes of each directory from `start` on.
struct Window {
    start: u64,
    copies: Vec<Vec<u8>>,
}

/// Passes the pieces of `range`, which starts at a record, to `visit_piece`. An earlier one of `sources` wins.
pub fn merge_records(
    sources: &[&RecordSource],
    segment_len: u64,
    range: Range<u64>,
    mut visit_piece: impl FnMut(Piece<'_>) -> Result<()>,
) -> Result<()> {
    // No record starts in `merged_end..offset`.
    let (mut merged_end, mut offset) = (range.start, range.start);
    while offset < range.end {
        let starts_end = range.end.min(offset + WINDOW_LEN);
        let window_range = offset..range.end.min(starts_end + MAX_COPY_LEN as u64);
        let copies = sources.iter().map(|it| read_source(it, segment_len, window_range.clone()));
        let window = Window { start: offset, copies: copies.collect::<Result<_>>()? };
        while offset < starts_end {
            let next = (offset == merged_end).then(|| window.find_next_record(offset)).flatten();
            let Some((start, bytes)) = next
                .map(|bytes| (offset, bytes))
                .or_else(|| window.search_record(offset..starts_end))
            else {
                offset = starts_end;
                break;
            };
            if merged_end < start {
                visit_piece(Piece::Gap(merged_end..start))?;
            }
            visit_piece(Piece::Record { offset: start, bytes })?;
            offset = start + bytes.len() as u64;
            merged_end = offset;
        }
    }
    if merged_end < range.end { visit_piece(Piece::Gap(merged_end..range.end)) } else { Ok(()) }
}

impl Window {
    /// Returns the record that follows another one at `offset`, or else a placeholder with known requests
    /// that hides no record.
    fn find_next_record(&self, offset: u64) -> Option<&[u8]> {
        let mut placeholder = None;
        for copy in &self.copies {
            let bytes = &copy[(offset - self.start) as usize..];
            match parse_records_at(bytes, offset).next() {
                Some(Ok((_, ArchiveRecord::Placeholder(LostRequests::Unknown))) | Err(_))
                | None => {}
                Some(Ok((range, ArchiveRecord::Placeholder(_)))) => {
                    placeholder = placeholder.or(Some(&bytes[range]))
                }
                Some(Ok((range, _))) => return Some(&bytes[range]),
            }
        }
        placeholder.filter(|it| self.search_record(offset..offset + it.len() as u64).is_none())
    }

    /// Returns the first record that starts in `starts`, and that is valid only at its offset.
    fn search_record(&self, starts: Range<u64>) -> Option<(u64, &[u8])> {
        let get_rest =
            |copy: usize, offset: u64| &self.copies[copy][(offset - self.start) as usize..];
        let (offset, bytes) = starts.into_iter().find_map(|offset| {
            let mut rests = (0..self.copies.len()).map(|copy| get_rest(copy, offset));
            let is_record = |rest: &&[u8]| {
                is_anchored_frame(rest)
                    && !is_placeholder_frame(rest)
                    && starts_with_record(rest, offset)
            };
            Some((offset, rests.find(is_record)?))
        })?;
        let (range, _) = parse_records_at(bytes, offset).next()?.ok()?;
        Some((offset, &bytes[range]))
    }
}

/// Returns `range` of the whole and the unfinished segments of `source`, with zeros for what it lacks or cannot read.
fn read_source(source: &RecordSource, segment_len: u64, range: Range<u64>) -> Result<Vec<u8>> {
    let (mut bytes, end) = (vec![0; (range.end - range.start) as usize], range.end.min(source.len));
    let mut offset = range.start;
    while offset < end {
        let number = offset / segment_len;
        let part_end = end.min((number + 1) * segment_len);
        let file = match source.file_system.open_file(&format_file_name(number))? {
            None => source.file_system.open_file(&FileId::Segment(number).format_sparse_name())?,
            file => file,
        };
        if let Some(file) = file {
            let output =
                &mut bytes[(offset - range.start) as usize..(part_end - range.start) as usize];
            read_readable_blocks(&*file, FILE_HEADER_LEN + offset % segment_len, output)?;
        }
        offset = part_end;
    }
    Ok(bytes)
}
