//! The ranges of log positions at which no history on one set of stores has committed an entry (R6).
//!
//! A committed mark in such a gap proves that the stores were rolled back, whatever a later restore has
//! covered. A gap never becomes false, so gaps merge by union, and a missing one only loses that proof.
//!
//! No gap is ever removed: any of them can hold a lost mark, and any position between two can be committed.

mod encoding;

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition, is_mutant};
use serde::{Deserialize, Serialize};

/// A restart skips one term per millisecond (R3), and a failed campaign only one. A gap for the latter
/// would add a write of the records to an ordinary failover.
const MIN_SKIPPED_TERM_COUNT: u64 = 64;

/// The positions above `start` and below `end`, in the generation of `end`. Ordered by `end`.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct CommitGap {
    end: LogPosition,
    start: LogPosition,
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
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
        let mut later_gaps = self.0.range(CommitGap { end: position, start: position }..);
        later_gaps.any(is_inside) && !is_mutant!(IgnoresCommitGaps)
    }

    pub fn add_gaps(&mut self, gaps: impl IntoIterator<Item = CommitGap>) {
        for gap in gaps {
            if !self.0.contains(&gap) {
                Arc::make_mut(&mut self.0).insert(gap);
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
        self.confirmed.0.iter().copied().chain(self.find_claimed_gap(started_epoch))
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
        // Nearly every write finds equal sets, which need no lookup per gap.
        if self.confirmed != stored.confirmed {
            merged.confirmed.add_gaps(stored.confirmed.0.iter().copied());
        }
        merged.confirmed.add_gaps(stored.find_claimed_gap(started_epoch));
        merged
    }

    fn find_claimed_gap(&self, started_epoch: Option<Epoch>) -> Option<CommitGap> {
        self.claimed.filter(|gap| Some(gap.end.term.epoch) == started_epoch)
    }
}

impl From<CommitGaps> for RecordedGaps {
    fn from(confirmed: CommitGaps) -> Self {
        Self { confirmed, claimed: None }
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{ReplicaId, Slot, Term, decode, encode};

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

    const RESTART_COUNT: u64 = 10_000;

    /// Returns the first entry after `count` restarts. They are a day and 100,000 entries apart, and three
    /// replicas lead in turn.
    fn get_first_position(count: u64) -> LogPosition {
        let leader = ReplicaId { slot: Slot((count % 3) as u8), nonce: u64::MAX - count % 3 };
        let epoch = Epoch::from_generation(0, 1_800_000_000_000);
        LogPosition { leader, ..create_position(epoch, 86_400_000 * count, 100_000 * count) }
    }

    /// Returns the position `entry_count` entries after [`get_first_position`].
    fn get_later_position(count: u64, entry_count: u64) -> LogPosition {
        let first = get_first_position(count);
        LogPosition { index: first.index + entry_count, ..first }
    }

    fn collect_restart_gaps(counts: std::ops::Range<u64>) -> CommitGaps {
        collect_gaps(counts.filter_map(|count| {
            CommitGap::from_entries(
                get_later_position(count, 99_999),
                get_first_position(count + 1),
            )
        }))
    }

    #[test]
    fn keeps_a_gap_through_any_count_of_restarts() {
        let gaps = collect_restart_gaps(0..RESTART_COUNT);
        for count in [0, 1, RESTART_COUNT / 2, RESTART_COUNT - 1] {
            let positions = [0, 99_999, 100_000].map(|it| get_later_position(count, it));
            assert_eq!(positions.map(|it| gaps.contains(it)), [false, false, true], "gap {count}");
        }
    }

    #[test]
    fn encodes_a_restart_in_12_bytes() {
        let mut gaps = collect_restart_gaps(0..RESTART_COUNT);
        let encoded_len = encode(&gaps).len() as u64;
        assert!(encoded_len <= 12 * RESTART_COUNT + 100, "{encoded_len} bytes");
        // A restore's gap ends at a lower term number and index, and can start before other gaps.
        let epoch = Epoch::from_generation(0, 1_900_000_000_000);
        gaps.add_gaps([CommitGap::from_restore(get_first_position(7), epoch)]);
        assert_eq!(decode::<CommitGaps>(&encode(&gaps)).unwrap(), gaps);
    }

    /// A merge that changed a merged record again would write it without end.
    #[test]
    fn merge_keeps_every_gap_and_converges() {
        let [earlier, later, all] =
            [0..100, 100..200, 0..200].map(|it| RecordedGaps::from(collect_restart_gaps(it)));
        for (value, stored) in [(&earlier, &later), (&later, &earlier), (&earlier, &all)] {
            assert_eq!(value.merge_as_leader(stored, Epoch::default()), all);
        }
    }
}
