//! Repairs a stopped archive from another data directory, such as a restored backup.

use std::ops::Range;

use super::frame::is_anchored_frame;
use super::record::{ArchiveRecord, MAX_COPY_LEN, parse_records_at, starts_with_record};
use super::segments::Segments;
use super::{Archive, RecordSource};
use crate::{Result, StorageError};

/// The bytes in which a source's valid records differ from the archive.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SourceRepair {
    pub repaired_len: u64,
    /// These may be of another history, or the archive has other intact records there.
    pub skipped_len: u64,
}

impl Archive {
    /// Replaces the damaged records and the placeholders with the records of `source`, and no intact record.
    ///
    /// Unless `is_same_history`, it takes only records before one that both have, and that no other
    /// history has at its offset.
    pub fn repair_from_source(
        &self,
        source: &RecordSource,
        is_same_history: bool,
    ) -> Result<SourceRepair> {
        let other = Segments::new(source.file_system.clone(), self.get_segment_len());
        let end = source.len.min(self.reader.get_flushed_len());
        let (differences, proven_len) = self.list_differences(&other, 0..end)?;
        let mut result = SourceRepair::default();
        for range in differences {
            let mut rest =
                Some(range.clone()).filter(|_| is_same_history || range.end <= proven_len);
            let mut remaining_len = range.end - range.start;
            // A repair can end after one placeholder.
            while let Some(next) = rest.take() {
                let (records, _) = other.read_renamed("", next.clone())?;
                match self.reader.repair(next.start, &records) {
                    Err(error @ StorageError::Io { .. }) => return Err(error),
                    Err(error) => {
                        tracing::warn!(%error, "the source's records do not fit the archive")
                    }
                    Ok(()) => {}
                }
                let (remaining, _) = self.list_differences(&other, range.clone())?;
                remaining_len = remaining.iter().map(|it| it.end - it.start).sum();
                rest = remaining.into_iter().next().filter(|it| it.start > next.start);
            }
            result.repaired_len += range.end - range.start - remaining_len;
            result.skipped_len += remaining_len;
        }
        Ok(result)
    }

    /// Returns the ranges of the appended records of `other` in `range` that this archive's files lack, each
    /// of about [`MAX_COPY_LEN`] bytes at most, and the end of the last equal record that proves the history.
    fn list_differences(
        &self,
        other: &Segments,
        range: Range<u64>,
    ) -> Result<(Vec<Range<u64>>, u64)> {
        let (mut differences, mut proven_len, mut offset) = (Vec::new(), 0, range.start);
        while offset < range.end {
            let (start, first_index) = (offset, differences.len());
            let window = start..range.end.min(start + MAX_COPY_LEN as u64);
            let (bytes, _) = other.read_renamed("", window.clone())?;
            let (own, _) = self.reader.catalog.segments.read_renamed("", window.clone())?;
            for (indexes, record) in parse_records_at(&bytes, start).flatten() {
                let record_range = start + indexes.start as u64..start + indexes.end as u64;
                offset = record_range.end;
                let is_proof = is_anchored_frame(&bytes[indexes.clone()])
                    || matches!(record, ArchiveRecord::Binding(_));
                match differences[first_index..].last_mut() {
                    _ if matches!(record, ArchiveRecord::Placeholder(_)) => {}
                    _ if own[indexes.clone()] == bytes[indexes] => {
                        proven_len = if is_proof { offset } else { proven_len }
                    }
                    Some(Range { end, .. }) if *end == record_range.start => *end = offset,
                    _ => differences.push(record_range),
                }
            }
            if offset == start {
                // The source is damaged too. No record that starts in the first quarter exceeds the window.
                let is_record = |it: &u64| starts_with_record(&bytes[(it - start) as usize..], *it);
                let next = (start + 1..window.end).find(is_record);
                offset = next.unwrap_or(start + MAX_COPY_LEN as u64 / 4);
            }
        }
        Ok((differences, proven_len))
    }
}
