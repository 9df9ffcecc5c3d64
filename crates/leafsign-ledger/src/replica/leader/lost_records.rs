//! Logs an operator's acceptance of records that every replica has lost.

use std::ops::Range;

use super::entry::EntryBuilder;
use crate::state::{Answer, Decision, Origin};
use crate::work::AppliedSummary;

/// Accepts only ranges that this replica has lost, so a late copy of the request accepts no later loss.
pub fn decide_acceptance(
    entry: &mut EntryBuilder,
    summary: &AppliedSummary,
    origin: Origin,
    mut ranges: Vec<Range<u64>>,
) {
    ranges.retain(|range| !entry.get_state().accepted_losses.covers_range(range));
    let is_lost = |range| {
        summary.unknown_ranges.contains(range) || summary.placeholder_ranges.contains(range)
    };
    if let Some(range) = ranges.iter().find(|range| !is_lost(range)) {
        let cause = format!(
            "the leader has not lost the archive's bytes {range:?}; see `leafsign cluster status` again"
        );
        return entry.answer(origin, Answer::Operator(Err(cause)));
    }
    if !ranges.is_empty() {
        let byte_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let description = format!(
            "accept the loss of {byte_count} bytes of records, at archive offsets {ranges:?}"
        );
        tracing::warn!("{description}");
        entry.decide(Decision::AcceptLostRecords { ranges, description });
    }
    entry.answer(origin, Answer::Operator(Ok(())));
}
