//! The ranges of log positions at which no history on one set of stores has committed an entry (R6).
//!
//! A committed mark in such a gap proves that the stores were rolled back, whatever a later restore has
//! covered. A gap never becomes false, so gaps merge by union, and a missing one only loses that proof.

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition, is_mutant};
use serde::{Deserialize, Serialize};

/// Each gap adds up to 90 bytes to every write of a record. The earliest one is removed first.
const MAX_GAP_COUNT: usize = 64;
/// A restart skips one term per millisecond (R3), and a failed campaign only one. A gap for the latter
/// would add a write of the records to an ordinary failover.
const MIN_SKIPPED_TERM_COUNT: u64 = 64;

/// The positions above `start` and below `end`, in the generation of `end`. Ordered by `end`.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct CommitGap {
    end: LogPosition,
    start: LogPosition,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct CommitGaps(Arc<BTreeSet<CommitGap>>);

/// The gaps in a store record.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedGaps {
    pub confirmed: CommitGaps,
    /// The gap of the restore that has claimed the record. It holds only once that restore has claimed a
    /// quorum of the records, since a restore with a lower epoch can start until then.
    pub claimed: Option<CommitGap>,
}

impl CommitGap {
    /// Returns the gap between two consecutive committed entries, if a restart has skipped terms there.
    pub fn from_entries(previous: LogPosition, next: LogPosition) -> Option<Self> {
        let is_skip = previous.term.epoch == next.term.epoch
            && next.term.number.saturating_sub(previous.term.number) >= MIN_SKIPPED_TERM_COUNT;
        is_skip.then_some(Self { start: previous, end: next })
    }

    /// Returns the gap of a restore for `epoch`. `covered_position` must be from heads that hold its claim.
    pub fn from_restore(covered_position: LogPosition, epoch: Epoch) -> Self {
        let mut end = LogPosition::default();
        end.term.epoch = epoch;
        Self { start: covered_position, end }
    }

    fn get_generation(&self) -> u8 {
        self.end.term.epoch.get_generation()
    }
}

impl CommitGaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, position: LogPosition) -> bool {
        let generation = position.term.epoch.get_generation();
        let is_inside = |gap: &CommitGap| {
            gap.start < position && position < gap.end && gap.get_generation() == generation
        };
        self.0.iter().any(is_inside) && !is_mutant!(IgnoresCommitGaps)
    }

    pub fn add_gaps(&mut self, gaps: impl IntoIterator<Item = CommitGap>) {
        for gap in gaps {
            if !self.0.contains(&gap) {
                let set = Arc::make_mut(&mut self.0);
                set.insert(gap);
                if set.len() > MAX_GAP_COUNT {
                    set.pop_first();
                }
            }
        }
    }

    /// Returns the gaps of `generation`.
    pub fn select_generation(&self, generation: u8) -> Self {
        let gaps = self.0.iter().filter(|gap| gap.get_generation() == generation);
        Self(Arc::new(gaps.copied().collect()))
    }
}

impl RecordedGaps {
    /// Returns the gaps that hold. `started_epoch` has an entry, so its claim was complete.
    pub fn list_gaps(&self, started_epoch: Option<Epoch>) -> impl Iterator<Item = CommitGap> {
        let claimed = self.claimed.filter(|gap| Some(gap.end.term.epoch) == started_epoch);
        self.confirmed.0.iter().copied().chain(claimed)
    }

    /// Returns what the leader of `epoch` writes over `stored`.
    pub fn merge_as_leader(&self, stored: &Self, epoch: Epoch) -> Self {
        self.merge_stored(stored, Some(epoch))
    }

    /// Returns what a cold start writes over `stored`. Its own gap starts at the mark of a head.
    pub fn merge_as_claim(&self, stored: &Self) -> Self {
        self.merge_stored(stored, self.claimed.map(|gap| gap.start.term.epoch))
    }

    fn merge_stored(&self, stored: &Self, started_epoch: Option<Epoch>) -> Self {
        let mut merged = self.clone();
        merged.confirmed.add_gaps(stored.list_gaps(started_epoch));
        merged
    }
}

impl From<CommitGaps> for RecordedGaps {
    fn from(confirmed: CommitGaps) -> Self {
        Self { confirmed, claimed: None }
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::Term;

    use super::*;

    fn create_position(epoch: Epoch, number: u64, index: u64) -> LogPosition {
        LogPosition { term: Term { epoch, number }, index, ..LogPosition::default() }
    }

    fn collect_gaps(list: impl IntoIterator<Item = CommitGap>) -> CommitGaps {
        let mut gaps = CommitGaps::default();
        gaps.add_gaps(list);
        gaps
    }

    #[test]
    fn gap_of_skipped_terms_excludes_both_entries() {
        let epoch = Epoch::from_generation(0, 1);
        let (previous, next) = (create_position(epoch, 2, 7), create_position(epoch, 900, 8));
        let gaps = collect_gaps(CommitGap::from_entries(previous, next));
        let inside = [create_position(epoch, 2, 8), create_position(epoch, 899, 50)];
        assert!(inside.into_iter().all(|position| gaps.contains(position)));
        assert!(!gaps.contains(previous) && !gaps.contains(next));
        assert_eq!(CommitGap::from_entries(previous, create_position(epoch, 5, 8)), None);
        // A restore can drop committed entries between the two.
        let restored = create_position(Epoch::from_generation(0, 2), 900, 8);
        assert_eq!(CommitGap::from_entries(previous, restored), None);
    }

    #[test]
    fn gap_of_a_restore_has_no_position_of_an_earlier_generation() {
        let epochs =
            [(0, 1), (1, 2), (1, 3)].map(|(it, time_ms)| Epoch::from_generation(it, time_ms));
        let gap = CommitGap::from_restore(create_position(epochs[0], 1, 5), epochs[2]);
        let results = epochs.map(|it| collect_gaps([gap]).contains(create_position(it, 1, 9)));
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn keeps_a_claimed_gap_only_if_its_epoch_has_an_entry() {
        let [first, second, third] = [1, 2, 3].map(|time_ms| Epoch::from_generation(0, time_ms));
        let create_claim = |covered_epoch, epoch| RecordedGaps {
            claimed: Some(CommitGap::from_restore(create_position(covered_epoch, 0, 5), epoch)),
            ..RecordedGaps::default()
        };
        let (stored, leader) = (create_claim(first, second), RecordedGaps::default());
        let merged = [
            leader.merge_as_leader(&stored, second),
            leader.merge_as_leader(&stored, third),
            create_claim(second, third).merge_as_claim(&stored),
            create_claim(first, third).merge_as_claim(&stored),
        ];
        let results = merged.map(|it| it.confirmed.contains(create_position(first, 0, 6)));
        assert_eq!(results, [true, false, true, false]);
    }

    #[test]
    #[should_panic(expected = "known issue: later gaps remove the gap of a rollback")]
    fn known_issue_keeps_a_gap_through_any_count_of_restarts() {
        let epoch = Epoch::from_generation(0, 1);
        let get_first_position = |count: u64| create_position(epoch, 1000 * count, count);
        let gaps = collect_gaps((0..=MAX_GAP_COUNT as u64).filter_map(|count| {
            CommitGap::from_entries(get_first_position(count), get_first_position(count + 1))
        }));
        assert!(gaps.contains(create_position(epoch, 1000, 2)));
        assert!(
            gaps.contains(create_position(epoch, 0, 1)),
            "known issue: later gaps remove the gap of a rollback"
        );
    }

    /// A merge that changed a full record each time would write it without end.
    #[test]
    fn merge_keeps_the_latest_gaps_and_converges() {
        let create_gap = |time_ms| {
            let [covered, epoch] = [time_ms, time_ms + 1].map(|it| Epoch::from_generation(0, it));
            CommitGap::from_restore(create_position(covered, 0, 0), epoch)
        };
        let count = MAX_GAP_COUNT as u64;
        let [earlier, later] = [0..count, count..2 * count]
            .map(|times| RecordedGaps::from(collect_gaps(times.map(create_gap))));
        assert_eq!(earlier.merge_as_leader(&later, Epoch::default()), later);
        assert_eq!(later.merge_as_leader(&earlier, Epoch::default()), later);
    }
}
