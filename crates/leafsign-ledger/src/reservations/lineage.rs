//! Which log positions the history of a set of stores has passed through (R3).
//!
//! A head shows only where a history ends, and the order of two positions does not show that one
//! continues the other. So each leader and each restore adds to the records what it has skipped.
//! The records outlive the logs that restores discard.

use std::collections::BTreeSet;

use leafsign_protocol::{Ballot, LogPosition, Mark, Term};
use serde::{Deserialize, Serialize};

use super::head::Head;
use super::recorded_seals::RecordedSeals;
use super::term_jumps::{MAX_FAILOVER_TERM_COUNT, compute_min_failover_term};

/// Of marks, of ranges of failovers, and of other ranges. Forgetting one loses evidence, and never creates any.
const MAX_ITEM_COUNT: usize = 64;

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
    /// Returns the position before every entry of `ballot`. Only a bootstrap has index 0.
    fn get_end(&self) -> LogPosition {
        LogPosition { term: self.ballot.term, leader: self.ballot.leader, index: 0 }
    }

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

    /// Returns the ranges that a merge would add to `other`.
    pub fn list_additional_ranges(&self, other: &Self) -> Vec<SkippedRange> {
        let mut merged = Self { ranges: other.ranges.clone(), ..Self::default() };
        self.ranges.iter().for_each(|range| merged.add_range(*range));
        merged.ranges.difference(&other.ranges).copied().collect()
    }

    /// Returns whether a range ends after the last restart or cold start before `term`.
    pub(super) fn has_reached(&self, term: Term) -> bool {
        self.ranges.last().is_some_and(|range| range.ballot.term >= compute_min_failover_term(term))
    }

    /// Adds the range of each restart that `heads` have crossed since the last recorded range.
    pub fn add_head_ranges<'a>(&mut self, heads: impl Iterator<Item = &'a Head> + Clone) {
        let jumps = heads.clone().flat_map(|head| head.term_jumps.list_jumps());
        let terms = BTreeSet::from_iter(jumps.clone().map(|jump| jump.term));
        let mut positions = BTreeSet::from_iter(jumps.map(|jump| jump.previous));
        positions.extend(heads.clone().filter_map(|head| Some(head.mark?.position)));
        // A head may lag or lack a jump, so a mark in such a range proves no rollback.
        let create_range = |term| SkippedRange {
            ballot: Ballot { term, ..Ballot::default() },
            previous: positions.iter().copied().rfind(|it| it.term < term).unwrap_or_default(),
            allows_other_histories: true,
            passed_from: None,
        };
        for term in terms {
            if !self.has_reached(term) {
                self.add_range(create_range(term));
            }
        }
        // Release 0.3.0 removes the jumps, so a restart can directly precede the last failovers.
        let ends = heads
            .filter_map(|head| Some((head.mark?.position.term, head.term_jumps.latest.is_some())));
        if let Some((term, false)) = ends.max()
            && !self.has_reached(term)
        {
            self.add_range(create_range(compute_min_failover_term(term)));
        }
    }

    /// Returns the end of the last range that rules out other histories.
    pub fn find_proven_end(&self) -> Option<LogPosition> {
        self.ranges.iter().rfind(|range| !range.allows_other_histories).map(SkippedRange::get_end)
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
    /// ends at `highest` is exempt, so [`Self::add_head_ranges`] must have completed it. So is one that an
    /// earlier restore has found to be passed.
    pub fn list_passed_ranges(
        &self,
        kept: LogPosition,
        highest: LogPosition,
    ) -> Vec<(LogPosition, LogPosition)> {
        let mut skipped_ranges = Vec::from_iter(&self.ranges);
        skipped_ranges.sort_by_key(|range| range.previous);
        let (mut passed_ranges, mut start) = (Vec::new(), kept);
        for range @ SkippedRange { ballot, previous, passed_from, .. } in skipped_ranges {
            if *ballot <= highest.ballot() {
                let term = compute_min_failover_term(previous.term);
                start = start
                    .max(passed_from.unwrap_or(LogPosition { term, ..LogPosition::default() }));
            }
            passed_ranges.push((start, highest.min(*previous)));
            start = start.max(range.get_end());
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

    /// Returns a head whose mark has had each of `positions`, beside records with `lineage`.
    fn create_head(lineage: &Lineage, positions: &[(u8, u64)]) -> Head {
        positions.iter().copied().map(create_position).fold(Head::default(), |head, position| {
            let previous = head.mark.map(|mark| mark.position).unwrap_or_default();
            let term_jumps =
                head.term_jumps.apply_move(previous, position.term, |it| lineage.has_reached(it));
            Head { mark: Some(Mark { position, hash: [0; 16] }), term_jumps, ..head }
        })
    }

    #[track_caller]
    fn assert_coverage(
        mut lineage: Lineage,
        heads: &[Head],
        passed: &[(u8, u64)],
        skipped: &[(u8, u64)],
    ) {
        lineage.add_head_ranges(heads.iter());
        let highest = heads.iter().map(|head| head.mark.unwrap().position).max().unwrap();
        let mut actual = [passed, skipped].concat();
        actual.retain(|it| is_passed(&lineage, create_position(*it), highest));
        assert_eq!(actual, passed);
    }

    #[test]
    fn passes_no_position_before_an_unrecorded_restart() {
        let head = create_head(&Lineage::default(), &[(0, 2), (100, 9)]);
        let head_of_release_0_3 = Head { term_jumps: Default::default(), ..head };
        assert_coverage(Lineage::default(), &[head_of_release_0_3], &[(100, 9)], &[(0, 2)]);
    }

    #[test]
    fn passes_the_positions_that_any_head_had_before_unrecorded_restarts() {
        let heads = [&[(0, 3), (50, 6), (100, 7), (150, 8)][..], &[(0, 5), (151, 9)], &[(0, 2)]]
            .map(|positions| create_head(&Lineage::default(), positions));
        let (passed, skipped) = ([(0, 5), (100, 7), (151, 9)], [(0, 6), (1, 2), (50, 7), (100, 8)]);
        assert_coverage(Lineage::default(), &heads, &passed, &skipped);
    }

    #[test]
    fn head_drops_a_recorded_jump_in_favour_of_an_unrecorded_one() {
        let mut lineage = Lineage::default();
        lineage.add_range(create_range((0, 3), 50));
        let positions = [(0, 3), (50, 6), (100, 7), (150, 8)];
        let head = create_head(&lineage, &positions);
        assert_coverage(lineage, &[head], &positions, &[(0, 4), (50, 7), (100, 8)]);
    }

    #[test]
    fn passes_unrecorded_failovers() {
        let positions = Vec::from_iter((50..150).map(|number| (number, u64::from(number))));
        let head = create_head(&Lineage::default(), &positions);
        assert_coverage(Lineage::default(), &[head], &positions, &[(0, 2)]);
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
