//! The ranges of the archive that this replica lacks. They drive its repairs, and decide whether it is a
//! full copy and whether an operator may accept a loss.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use leafsign_protocol::operator::RangeState;
use rangemap::RangeSet;

use super::ArchiveReader;
use super::frame::ANCHORED_OVERHEAD_LEN;
use super::record::{ArchiveRecord, MAX_BLOB_LEN, has_anchored_record};
use super::segment_names::format_file_name;
use crate::{Result, StorageError};

/// The overlaid ranges whose files each step reads again, since a read error can be temporary.
const PROBE_COUNT: usize = 8;

/// What [`ArchiveReader::list_missing_ranges`] returns.
#[derive(Clone, Debug)]
pub struct MissingRanges {
    /// In order. No two overlap or touch.
    pub ranges: Vec<Range<u64>>,
    /// Whether the archive was whole when they were read. Otherwise fetched placeholders can be absent.
    pub is_archive_whole: bool,
}

impl ArchiveReader {
    /// Returns the placeholders that the last [`Self::scrub`] knew, with adjacent ones joined. Does no I/O.
    pub fn get_lost_ranges(&self) -> Arc<RangeSet<u64>> {
        self.catalog.segments.lost_ranges.lock().ranges.clone()
    }

    /// Returns the placeholders, the unreadable records and the unfetched segments that the last
    /// [`Self::scrub`] knew, and the first byte of each record at `damaged_offsets`. Does no I/O.
    pub fn list_missing_ranges(
        &self,
        damaged_offsets: impl IntoIterator<Item = u64>,
        ignored_ranges: &[Range<u64>],
    ) -> MissingRanges {
        let segments = &self.catalog.segments;
        let mut ranges = RangeSet::from_iter(segments.remote.list_missing_ranges());
        let lost = segments.lost_ranges.lock();
        ranges.extend(lost.ranges.union(&lost.unread_ranges));
        ranges.extend(damaged_offsets.into_iter().map(|offset| offset..offset + 1));
        for range in ignored_ranges.iter().filter(|range| !range.is_empty()) {
            ranges.remove(range.clone());
        }
        MissingRanges { ranges: ranges.into_iter().collect(), is_archive_whole: lost.is_whole }
    }

    /// Reads `range` now: from the archive, from the files under its overlays, from the retained segments,
    /// and from those with one of `prefixes` in front of their names.
    pub fn check_range(&self, range: Range<u64>, prefixes: &[String]) -> Result<RangeState> {
        let segments = &self.catalog.segments;
        let range = range.start..range.end.min(self.get_flushed_len());
        if range.is_empty() {
            return Ok(RangeState::Missing);
        }
        if segments.remove_outdated_overlays(range.start) {
            self.catalog.record_repair();
        }
        match segments.scan_records(range.clone(), |_, record| match record {
            ArchiveRecord::Placeholder(_) => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        }) {
            Ok(ControlFlow::Break(_)) => return Ok(RangeState::Present),
            Err(error @ StorageError::Io { .. }) => return Err(error),
            _ => {}
        }
        let retained = segments.retained.list_segments().into_iter().map(|it| it.format_prefix());
        for prefix in [String::new()].into_iter().chain(retained).chain(prefixes.iter().cloned()) {
            if self.may_hold_record(&prefix, range.clone())? {
                return Ok(RangeState::Unknown);
            }
        }
        Ok(RangeState::Missing)
    }

    /// Returns whether `range` of the segments with `prefix` has an unreadable block, or a record that is
    /// valid only at its offset.
    fn may_hold_record(&self, prefix: &str, range: Range<u64>) -> Result<bool> {
        let (segments, segment_len) = (&self.catalog.segments, self.catalog.segments.segment_len);
        for number in range.start / segment_len..range.end.div_ceil(segment_len) {
            let name = format!("{prefix}{}", format_file_name(number));
            if segments.remote.disk.open_file(&name)?.is_none() {
                continue;
            }
            let starts =
                range.start.max(number * segment_len)..range.end.min((number + 1) * segment_len);
            let end = range.end.min(starts.end + (ANCHORED_OVERHEAD_LEN + 1 + MAX_BLOB_LEN) as u64);
            let (bytes, is_readable) = segments.read_renamed(prefix, starts.start..end)?;
            if !is_readable || has_anchored_record(&bytes, starts) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the start of each lost range that no repair has changed since the last [`Self::scrub`].
    pub(super) fn list_lost_starts(&self) -> Vec<u64> {
        let lost = self.catalog.segments.lost_ranges.lock();
        let starts = lost.ranges.iter().map(|range| range.start);
        starts.filter(|start| !lost.changed_ranges.contains(start)).collect()
    }

    /// Reads the records that can be placeholders, unless nothing has changed since the last call.
    pub(super) fn update_lost_ranges(&self) -> Result<()> {
        let segments = &self.catalog.segments;
        self.probe_overlays();
        // An archive becomes whole after its last run is rebuilt, so this precedes the list of the runs.
        let is_whole = !segments.remote.is_partial();
        let mut candidates = segments.list_placeholder_candidates();
        for run in self.catalog.list_runs() {
            candidates.extend(run.footer.placeholders.0.iter().map(|it| it.range.clone()));
        }
        let inputs = (self.catalog.get_repair_count(), candidates);
        let mut lost = segments.lost_ranges.lock();
        if lost.inputs == inputs && lost.unread_ranges.is_empty() && lost.is_whole == is_whole {
            return Ok(());
        }
        let mut candidates = inputs.1.clone();
        candidates.extend(lost.ranges.union(&lost.unread_ranges));
        lost.changed_ranges.clear();
        drop(lost);
        let (mut ranges, mut unread_ranges) = (RangeSet::new(), RangeSet::new());
        for Range { start, end } in candidates {
            let end = end.min(self.get_flushed_len());
            let mut scan_from = |scan_start: u64| {
                segments.scan_records(scan_start..end, |range, record| {
                    if let ArchiveRecord::Placeholder(_) = record {
                        ranges.insert(range);
                    }
                    ControlFlow::Continue(())
                })
            };
            let result = match scan_from(start) {
                // After a repair, no record need start where a placeholder did.
                Err(error) if error.is_corruption() => {
                    self.find_record_start(start).and_then(scan_from)
                }
                result => result,
            };
            match result {
                Ok(_) => {}
                Err(error @ StorageError::Io { .. }) => return Err(error),
                // The scrub repairs that record, or gives it a placeholder.
                Err(StorageError::DamagedRecord { offset, .. }) if offset < end => {
                    unread_ranges.insert(start.max(offset)..end)
                }
                Err(_) => unread_ranges.extend((start < end).then_some(start..end)),
            }
        }
        let lost = &mut *segments.lost_ranges.lock();
        (lost.ranges, lost.unread_ranges) = (Arc::new(ranges), unread_ranges);
        (lost.inputs, lost.is_whole) = (inputs, is_whole);
        Ok(())
    }

    /// Reads the files under the next few lost ranges.
    fn probe_overlays(&self) {
        let (segments, starts) = (&self.catalog.segments, self.list_lost_starts());
        let mut lost = segments.lost_ranges.lock();
        let first_index = lost.probe_count.checked_rem(starts.len()).unwrap_or(0);
        lost.probe_count = first_index + PROBE_COUNT;
        drop(lost);
        let starts = starts.iter().cycle().skip(first_index).take(PROBE_COUNT.min(starts.len()));
        if starts.into_iter().any(|start| segments.remove_outdated_overlays(*start)) {
            self.catalog.record_repair();
        }
    }
}
