//! The ranges of the archive that hold only placeholders, for the status and for an operator's acceptance.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use rangemap::RangeSet;

use super::ArchiveReader;
use super::record::ArchiveRecord;
use super::segments::LostRanges;
use crate::Result;

impl ArchiveReader {
    /// Returns the placeholders that the last [`Self::scrub`] knew, with adjacent ones joined. Does no I/O.
    pub fn get_lost_ranges(&self) -> Arc<RangeSet<u64>> {
        self.catalog.segments.lost_ranges.lock().ranges.clone()
    }

    /// Reads the records that can be placeholders, unless nothing has changed since the last call.
    pub(super) fn update_lost_ranges(&self) -> Result<()> {
        let segments = &self.catalog.segments;
        let mut candidates = segments.list_placeholder_candidates();
        for run in self.catalog.list_runs() {
            candidates.extend(run.footer.placeholders.0.iter().map(|it| it.range.clone()));
        }
        let inputs = (self.catalog.get_repair_count(), candidates);
        if segments.lost_ranges.lock().inputs == inputs {
            return Ok(());
        }
        let (mut ranges, flushed_len) = (RangeSet::new(), self.get_flushed_len());
        for Range { start, end } in inputs.1.union(&self.get_lost_ranges()) {
            // The scan continues past `end` while it finds placeholders.
            let result = segments.scan_records(start..flushed_len, |range, record| {
                match record {
                    ArchiveRecord::Placeholder(_) => ranges.insert(range),
                    _ if range.end >= end => return ControlFlow::Break(()),
                    _ => {}
                }
                ControlFlow::Continue(())
            });
            match result {
                // The scrub repairs that record, or gives it a placeholder.
                Err(error) if error.is_corruption() => {}
                result => _ = result?,
            }
        }
        *segments.lost_ranges.lock() = LostRanges { ranges: Arc::new(ranges), inputs };
        Ok(())
    }
}
