//! Which log positions the history of a set of stores has passed through (R3).
//!
//! A head shows only where a history ends, and the order of two positions does not show that one
//! continues the other. So each leader and each restore adds to the records what it has skipped.
//! The records outlive the logs that restores discard.

use std::collections::BTreeSet;

use leafsign_protocol::{Ballot, LogPosition, Mark, Term};
use serde::{Deserialize, Serialize};

use super::recorded_seals::RecordedSeals;

/// Of marks, of ranges of failovers, and of other ranges. Forgetting one loses evidence, and never creates any.
const MAX_ITEM_COUNT: usize = 64;
/// After a restart of most replicas, the term rises by at least the milliseconds of an election timeout.
const MAX_FAILOVER_TERM_COUNT: u64 = 32;

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    ranges: BTreeSet<SkippedRange>,
    /// One committed batch of each leader. Its hash tells apart two histories that repeat a ballot.
    marks: BTreeSet<Mark>,
    pub seals: RecordedSeals,
}

/// The positions after `previous` and before `ballot`, for which the stores hold no ceilings.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SkippedRange {
    pub ballot: Ballot,
    pub previous: LogPosition,
    /// False if intact heads rule out any commit in the range. A skip by time, for example, expects some.
    pub allows_other_histories: bool,
    /// For a restore that trusts the stores, the start of the passed part that ends at `previous`.
    pub passed_from: Option<LogPosition>,
}

impl SkippedRange {
    fn is_failover(&self) -> bool {
        let (first, last) = (self.previous.term, self.ballot.term);
        first.epoch == last.epoch && last.number.abs_diff(first.number) <= MAX_FAILOVER_TERM_COUNT
    }
}

impl Lineage {
    /// A failover evicts no range of a restart or a restore, in which a lost history has its marks.
    pub fn add_range(&mut self, range: SkippedRange) {
        if self.ranges.insert(range) {
            let mut ranges =
                self.ranges.iter().filter(|it| it.is_failover() == range.is_failover());
            if let Some(oldest) = ranges.nth_back(MAX_ITEM_COUNT).copied() {
                self.ranges.remove(&oldest);
            }
        }
    }

    pub fn add_mark(&mut self, mark: Mark) {
        self.marks.insert(mark);
        if self.marks.len() > MAX_ITEM_COUNT {
            self.marks.pop_first();
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.ranges.iter().for_each(|range| self.add_range(*range));
        other.marks.iter().for_each(|mark| self.add_mark(*mark));
        self.seals.merge(&other.seals);
    }

    /// Returns the range by which a committed entry at `position` proves a rollback of the stores.
    pub fn find_contradiction(&self, position: LogPosition) -> Option<SkippedRange> {
        let mut ranges = self.ranges.iter().copied().filter(|range| !range.allows_other_histories);
        ranges.find(|range| range.previous < position && position.ballot() < range.ballot)
    }

    /// Returns the latest mark that a history with a committed entry at `position` must contain.
    pub fn find_required_mark(&self, position: LogPosition) -> Option<Mark> {
        let mut marks = self.marks.iter().copied();
        marks.rfind(|mark| mark.epoch() == position.term.epoch && mark.position <= position)
    }

    /// Returns the [`SkippedRange::passed_from`] of a restore whose heads end at `highest`.
    pub fn find_passed_start(&self, highest: LogPosition) -> Option<LogPosition> {
        let ranges = self.list_passed_ranges(LogPosition::default(), highest);
        ranges.into_iter().find_map(|(start, end)| (end == highest).then_some(start))
    }

    /// Returns the parts of the positions after `kept` and up to `highest` that the stores have passed,
    /// in the same form.
    ///
    /// Before a recorded range, a part that spans a restart or a cold start has lost the range of it.
    /// A lost history can have any position before that step, so the part starts after it. The part that
    /// ends at `highest` is exempt, since its leaders may not have written a record yet. So is one that an
    /// earlier restore has found to be passed.
    pub fn list_passed_ranges(
        &self,
        kept: LogPosition,
        highest: LogPosition,
    ) -> Vec<(LogPosition, LogPosition)> {
        let mut skipped_ranges = Vec::from_iter(&self.ranges);
        skipped_ranges.sort_by_key(|range| range.previous);
        let (mut passed_ranges, mut start) = (Vec::new(), kept);
        for SkippedRange { ballot, previous, passed_from, .. } in skipped_ranges {
            if *ballot <= highest.ballot() {
                let number = previous.term.number.saturating_sub(MAX_FAILOVER_TERM_COUNT);
                let term = Term { number, ..previous.term };
                start = start
                    .max(passed_from.unwrap_or(LogPosition { term, ..LogPosition::default() }));
            }
            passed_ranges.push((start, highest.min(*previous)));
            // Only a bootstrap has index 0.
            start = start.max(LogPosition { term: ballot.term, leader: ballot.leader, index: 0 });
        }
        passed_ranges.push((start, highest));
        passed_ranges.retain(|(start, end)| start < end);
        passed_ranges
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_position((number, index): (u8, u64)) -> LogPosition {
        let term = Term { number: number.into(), ..Term::default() };
        LogPosition { term, index, ..LogPosition::default() }
    }

    fn create_range(previous: (u8, u64), number: u8) -> SkippedRange {
        let ballot = create_position((number, 0)).ballot();
        SkippedRange {
            ballot,
            previous: create_position(previous),
            allows_other_histories: false,
            passed_from: None,
        }
    }

    #[test]
    fn keeps_the_latest_ranges() {
        let mut lineage = Lineage::default();
        (0..=MAX_ITEM_COUNT as u8).for_each(|it| lineage.add_range(create_range((it, 1), it + 1)));
        assert_eq!(lineage.find_contradiction(create_position((0, 2))), None);
        assert!(lineage.find_contradiction(create_position((1, 2))).is_some());
    }

    #[test]
    fn failovers_do_not_evict_the_range_of_a_restart() {
        let mut lineage = Lineage::default();
        lineage.add_range(create_range((0, 1), 100));
        (100..250).for_each(|it| lineage.add_range(create_range((it, 1), it + 1)));
        assert!(lineage.find_contradiction(create_position((1, 2))).is_some());
        assert_eq!(lineage.ranges.len(), MAX_ITEM_COUNT + 1);
    }

    fn is_passed(lineage: &Lineage, position: LogPosition, highest: LogPosition) -> bool {
        let ranges = lineage.list_passed_ranges(create_position((0, 1)), highest);
        ranges.iter().any(|(start, end)| *start < position && position <= *end)
    }

    #[test]
    fn passes_no_position_in_an_evicted_or_erased_range() {
        for (epoch_step, term_step) in [(0, 100), (1, 0)] {
            let (mut lineage, mut highest) = (Lineage::default(), create_position((0, 1)));
            let mut lost_positions = Vec::new();
            for _ in 0..2 * MAX_ITEM_COUNT {
                let previous = highest;
                lost_positions.push(LogPosition { index: previous.index + 1, ..previous });
                highest.term.epoch.number += epoch_step;
                highest.term.number += term_step;
                highest.index += 10;
                let ballot = highest.ballot();
                lineage.add_range(SkippedRange {
                    ballot,
                    previous,
                    allows_other_histories: false,
                    passed_from: None,
                });
            }
            let mut erased_lineage = Lineage::default();
            erased_lineage.add_range(*lineage.ranges.last().unwrap());
            for lineage in [&lineage, &erased_lineage] {
                assert!(lost_positions.iter().all(|it| !is_passed(lineage, *it, highest)));
                assert!(lineage.ranges.iter().all(|it| is_passed(lineage, it.previous, highest)));
                assert!(is_passed(lineage, highest, highest));
            }
        }
    }

    #[test]
    fn later_restore_passes_what_an_earlier_one_has_passed() {
        let [lost, passed, highest] = [(1, 5), (100, 7), (200, 9)].map(create_position);
        let (mut lineage, mut evicted_lineage) = (Lineage::default(), Lineage::default());
        let mut range = SkippedRange {
            ballot: passed.ballot(),
            previous: create_position((1, 4)),
            allows_other_histories: false,
            passed_from: None,
        };
        lineage.add_range(range);
        let mut restored = highest;
        restored.term.epoch.number += 1;
        (range.ballot, range.previous) = (restored.ballot(), highest);
        range.passed_from = lineage.find_passed_start(highest);
        for lineage in [&mut lineage, &mut evicted_lineage] {
            lineage.add_range(range);
            assert!(is_passed(lineage, passed, restored) && !is_passed(lineage, lost, restored));
        }
    }

    #[test]
    #[should_panic(expected = "known issue: an unrecorded restart counts as passed")]
    fn known_issue_passes_no_position_before_an_unrecorded_restart() {
        let (position, highest) = (create_position((0, 2)), create_position((100, 9)));
        let is_passed = is_passed(&Lineage::default(), position, highest);
        assert!(!is_passed, "known issue: an unrecorded restart counts as passed");
    }

    proptest! {
        #[test]
        fn passes_exactly_the_positions_outside_the_ranges(
            ranges in prop::collection::vec(((0..5u8, 1..5u64), 0..6u8), 0..4),
            positions in prop::array::uniform3((0..6u8, 1..5u64)),
        ) {
            let mut lineage = Lineage::default();
            ranges.into_iter().for_each(|(previous, it)| lineage.add_range(create_range(previous, it)));
            let [kept, position, highest] = positions.map(create_position);
            let mut passed_ranges = lineage.list_passed_ranges(kept, highest).into_iter();
            prop_assert_eq!(
                passed_ranges.any(|(start, end)| start < position && position <= end),
                kept < position && position <= highest && lineage.find_contradiction(position).is_none()
            );
        }
    }
}
