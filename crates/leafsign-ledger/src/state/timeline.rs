//! When another history can have branched off this one, and which ones the restores have covered (R1).

use std::collections::VecDeque;
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

use super::Header;
pub use crate::reservations::Branch;

/// An idle leader logs more often, so a longer interval between two batches is an outage or a rollback.
const MIN_GAP_MS: u64 = 5500;
/// Forgetting a gap only moves a [`Branch`] to an earlier time.
const MAX_GAP_COUNT: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    last_batch: Option<LogPosition>,
    /// Oldest first, like `epochs`.
    gaps: Arc<VecDeque<Gap>>,
    /// Empty until the first cold start of cluster version 4.
    epochs: Arc<Vec<EpochRecord>>,
}

/// An interval in which this history logged nothing, so that another one can have run in its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Gap {
    last_batch: LogPosition,
    start_ms: u64,
    end_ms: u64,
}

/// A cold start of this history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochRecord {
    pub epoch: Epoch,
    pub started_at_ms: u64,
    /// `None` unless it is a restore.
    pub coverage: Option<Coverage>,
}

/// The histories whose leaves a restore has skipped: those with a mark in one of these ranges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coverage {
    /// The positions that the stores have passed since the last kept entry, each range from after
    /// its start up to its end.
    pub positions: Vec<(LogPosition, LogPosition)>,
    /// The wall times at which a node got the mark, both inclusive.
    pub answer_times_ms: Option<(u64, u64)>,
    /// `answer_times_ms` covers only later positions. It is the last kept entry, before which a mark is
    /// from an earlier branch, or the end of trusted stores' history, before which `positions` decides.
    pub ancestor: Option<LogPosition>,
}

/// In its methods, `position` is that of a committed mark which this history lacks, and
/// `answer_time_ms` is when a node got that mark, or 0 if that is unknown.
impl Timeline {
    /// Returns the records that the next cold start must log first: those of the cold starts before
    /// cluster version 4, of which the state has only `header` and `covered_position`.
    pub fn list_unrecorded_epochs(
        &self,
        header: &Header,
        covered_position: Option<LogPosition>,
    ) -> Vec<EpochRecord> {
        if !self.epochs.is_empty() || header.origin.is_none() {
            return Vec::new();
        }
        let coverage = Coverage {
            positions: Vec::from_iter(covered_position.map(|it| (LogPosition::default(), it))),
            answer_times_ms: covered_position.is_none().then_some((0, header.covered_until_ms)),
            ancestor: None,
        };
        let earlier_restore = header.last_restore.filter(|epoch| *epoch != header.epoch);
        let create_record = |epoch: Epoch| EpochRecord {
            epoch,
            started_at_ms: epoch.number,
            coverage: (header.last_restore == Some(epoch)).then(|| coverage.clone()),
        };
        earlier_restore.into_iter().chain([header.epoch]).map(create_record).collect()
    }

    /// Returns whether a restore has skipped every leaf that the other history had used by then.
    pub fn is_covered(
        &self,
        header: &Header,
        covered_position: Option<LogPosition>,
        position: LogPosition,
        answer_time_ms: u64,
    ) -> bool {
        let unrecorded = self.list_unrecorded_epochs(header, covered_position);
        let epochs = self.epochs.iter().chain(&unrecorded);
        let later_epochs = epochs.filter(|record| record.epoch > position.term.epoch);
        later_epochs.filter_map(|record| record.coverage.as_ref()).any(|coverage| {
            coverage.positions.iter().any(|(start, end)| *start < position && position <= *end)
                || coverage.answer_times_ms.is_some_and(|(first_ms, last_ms)| {
                    coverage.ancestor < Some(position)
                        && (answer_time_ms == 0 || (first_ms..=last_ms).contains(&answer_time_ms))
                })
        })
    }

    /// Returns when the other history branched off. It ran in a gap of this one if it continued the
    /// ballot that the gap interrupts, and answered during the gap, give or take `margin_ms`.
    /// Any other history, such as a clone, is known to share only the first entry of its epoch.
    pub fn find_branch(
        &self,
        header: &Header,
        position: LogPosition,
        answer_time_ms: u64,
        margin_ms: u64,
    ) -> Branch {
        let gaps = self.gaps.iter().filter(|gap| {
            gap.last_batch.term.epoch == position.term.epoch && gap.last_batch < position
        });
        let is_in_ballot = |gap: &Gap| gap.last_batch.ballot() == position.ballot();
        let has_answer = |gap: &Gap| {
            let times_ms = gap.start_ms.saturating_sub(margin_ms)..=gap.end_ms + margin_ms;
            answer_time_ms == 0 || times_ms.contains(&answer_time_ms)
        };
        // A rollback can repeat a ballot, so the other history may have run in an earlier gap.
        if gaps.clone().any(|gap| is_in_ballot(gap) && has_answer(gap))
            && let Some(first) = gaps.clone().find(|gap| is_in_ballot(gap) || has_answer(gap))
        {
            let is_located = answer_time_ms > 0 || is_in_ballot(first);
            return Branch { time_ms: first.start_ms, is_located };
        }
        self.find_epoch_start(header, position.term.epoch)
    }

    /// Returns the branch of a history of which only its `epoch` is known.
    pub fn find_epoch_start(&self, header: &Header, epoch: Epoch) -> Branch {
        let unrecorded = self.list_unrecorded_epochs(header, None);
        let mut epochs = self.epochs.iter().chain(&unrecorded);
        let time_ms = match epochs.find(|record| record.epoch == epoch) {
            Some(record) => record.started_at_ms,
            None => header.origin.unwrap_or_default().number,
        };
        Branch { time_ms, is_located: false }
    }

    /// Returns the start of the first gap before `position` that lasted until `min_end_ms`.
    pub fn find_gap_start_ms(&self, position: LogPosition, min_end_ms: u64) -> Option<u64> {
        let gap =
            self.gaps.iter().find(|gap| gap.last_batch < position && gap.end_ms >= min_end_ms);
        gap.map(|gap| gap.start_ms)
    }

    pub(super) fn record_epoch(&mut self, record: EpochRecord) {
        Arc::make_mut(&mut self.epochs).push(record);
    }

    /// The batch at `position` moves the ledger's wall time from `start_ms` to `end_ms`.
    pub(super) fn record_batch(&mut self, position: LogPosition, start_ms: u64, end_ms: u64) {
        let Some(last_batch) = self.last_batch.replace(position) else { return };
        if start_ms.abs_diff(end_ms) < MIN_GAP_MS && last_batch.term.epoch == position.term.epoch {
            return;
        }
        let gaps = Arc::make_mut(&mut self.gaps);
        gaps.push_back(Gap { last_batch, start_ms, end_ms });
        if gaps.len() > MAX_GAP_COUNT
            && let Some(oldest) = gaps.pop_front()
            && oldest.last_batch.ballot() == gaps[0].last_batch.ballot()
        {
            gaps[0] = Gap { end_ms: gaps[0].end_ms, ..oldest };
        }
    }
}

const _: () = assert!(crate::timing::IDLE_ENTRY_INTERVAL.as_millis() < MIN_GAP_MS as u128);

#[cfg(test)]
mod tests {
    use leafsign_protocol::Term;

    use super::*;

    /// Both histories elect the same leader in term 1, and this one has a second outage.
    #[test]
    fn does_not_locate_a_branch_by_a_ballot_that_a_rollback_repeated() {
        let create_position = |number, index| LogPosition {
            term: Term { number, ..Term::default() },
            index,
            ..LogPosition::default()
        };
        let mut timeline = Timeline::default();
        timeline.record_batch(create_position(0, 1), 10_000, 10_000);
        timeline.record_batch(create_position(1, 2), 10_000, 100_000);
        timeline.record_batch(create_position(2, 3), 100_000, 200_000);
        for answer_time_ms in [0, 50_000, 99_900] {
            let branch = timeline.find_branch(
                &Header::default(),
                create_position(1, 9),
                answer_time_ms,
                1000,
            );
            assert!(branch.time_ms <= 10_000, "answer_time_ms {answer_time_ms}: {branch:?}");
        }
    }
}
