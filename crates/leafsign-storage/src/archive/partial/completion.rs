//! Completes a stopped partial archive from other directories, if no running replica can be its source.

use std::sync::Arc;

use crate::archive::frame::is_anchored_frame;
use crate::archive::record::{LostRequests, MAX_COPY_LEN, encode_placeholder, parse_records_at};
use crate::archive::remote::file::FileId;
use crate::archive::segment_names::{FILE_HEADER_LEN, format_file_name};
use crate::archive::segments::Segments;
use crate::error::ensure_argument;
use crate::{Archive, FileSystem, Result};

/// Each placeholder must fit in a reply to a peer.
const MAX_PLACEHOLDER_LEN: u64 = 1 << 20;

/// A directory whose first `len` bytes of records are those of the partial archive's history.
/// It is only read.
pub struct CompletionSource {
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

impl CompletionSource {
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
    pub fn plan_completion(&self, sources: &[CompletionSource]) -> Result<Completion> {
        let (parts, segment_len) = (self.select_sources(sources)?, self.get_segment_len());
        let supplied_len = parts.iter().map(|(_, _, len)| len).sum();
        Ok(Completion {
            supplied_len,
            missing_len: parts.len() as u64 * segment_len - supplied_len,
        })
    }

    /// Copies the unfetched segments from `sources`, and fills what none has with placeholders whose
    /// requests are unknown. The next opening finds a whole archive, and builds the rest of its index.
    ///
    /// After a failure the archive is still partial, and has some more segments.
    pub fn complete_partial_copy(mut self, sources: &[CompletionSource]) -> Result<()> {
        self.index.get_mut().stop_workers();
        let segments = &self.reader.catalog.segments;
        let (disk, segment_len) = (&segments.remote.disk, segments.segment_len);
        for (number, source, len) in self.select_sources(sources)? {
            let (name, mut bytes) = (format_file_name(number), segments.encode_header(number));
            if let Some(file) =
                source.map(|it| it.file_system.open_file(&name)).transpose()?.flatten()
            {
                bytes.extend(file.read_range(FILE_HEADER_LEN, len as usize)?);
            }
            let end = (number + 1) * segment_len;
            for start in (number * segment_len + len..end).step_by(MAX_PLACEHOLDER_LEN as usize) {
                let range = start..end.min(start + MAX_PLACEHOLDER_LEN);
                // A range that is too short for a placeholder reads as a damaged record.
                let placeholder = encode_placeholder(range.clone(), LostRequests::Unknown);
                bytes.extend(placeholder.unwrap_or_else(|| vec![0; range.count()]));
            }
            let sparse_name = FileId::Segment(number).format_sparse_name();
            let file = disk.create_file(&sparse_name)?;
            file.write_at(0, &bytes)?;
            file.sync()?;
            disk.rename_file(&sparse_name, &name)?;
        }
        segments.remote.remove_remote_files()
    }

    /// Returns the number of each unfetched segment, the source that has most of it, and that length.
    fn select_sources<'a>(
        &self,
        sources: &'a [CompletionSource],
    ) -> Result<Vec<(u64, Option<&'a CompletionSource>, u64)>> {
        let (remote, segment_len) = (&self.reader.catalog.segments.remote, self.get_segment_len());
        ensure_argument!(remote.is_partial(), "the archive is no partial copy");
        let ranges = remote.list_missing_ranges().into_iter();
        let numbers = ranges.flat_map(|range| range.start / segment_len..range.end / segment_len);
        let select_source = |number| {
            sources.iter().try_fold((number, None, 0), |best, source| {
                let len = source.measure_segment(number, segment_len)?;
                Ok(if len > best.2 { (number, Some(source), len) } else { best })
            })
        };
        numbers.map(select_source).collect()
    }
}
