//! Confirms applied entries by reads of the stores that began after they were applied.

use std::time::Duration;

use leafsign_protocol::Mark;

use super::MARK_INTERVAL;
use crate::consensus::Raft;
use crate::replica::marks::{Marks, Relation};
use crate::reservations::Record;
use crate::state::Seal;
use crate::work::AppliedSummary;

/// A record counts only while its mark is at most this old, by the ledger's clock.
const MAX_MARK_AGE: Duration = MARK_INTERVAL.saturating_mul(5);

#[derive(Clone, Debug, Default)]
pub struct RecordCheck {
    /// The entry that reads from this sequence on can confirm.
    round: Option<(Mark, u64)>,
    /// The last confirmed entry, and when it was.
    confirmed: Option<(Mark, Duration)>,
}

/// Why a record forbids answers and writes.
#[derive(Clone, Copy, Debug)]
pub enum RecordConflict {
    /// The applier is looking its mark up.
    PendingLookup,
    /// Either this replica lags or is deposed, or its history was rolled back.
    OtherHistory(Seal),
}

impl RecordCheck {
    /// Returns the last confirmed entry, unless that check is old.
    pub fn get_confirmed_mark(&self, now: Duration) -> Option<Mark> {
        let (mark, confirmed_at) = self.confirmed?;
        (now < confirmed_at + MAX_MARK_AGE / 2).then_some(mark)
    }

    /// Returns whether [`Self::start_round`] is due. `has_replies` says that replies wait for it.
    pub fn is_round_due(&self, now: Duration, has_replies: bool) -> bool {
        self.round.is_none()
            && (has_replies || self.confirmed.is_none_or(|(_, at)| now >= at + MARK_INTERVAL))
    }

    pub fn start_round(&mut self, applied: Mark, read_sequence: u64) {
        self.round = Some((applied, read_sequence));
    }

    /// Returns the entry that the running round confirms, and the sequence of its first read.
    pub fn get_round(&self) -> Option<(Mark, u64)> {
        self.round
    }

    /// Call it once a majority of the round's reads has shown a current record, and none a conflict.
    pub fn finish_round(&mut self, now: Duration) {
        self.confirmed = self.round.take().map(|(mark, _)| (mark, now));
    }
}

pub fn find_record_conflict(
    marks: &mut Marks,
    raft: &Raft,
    record: &Record,
) -> Option<RecordConflict> {
    let epoch = raft.get_log().get_last_ballot().term.epoch;
    let mark = record.mark.map(|recorded| recorded.mark).filter(|mark| mark.epoch() == epoch)?;
    let higher_term = record.term.filter(|term| term.ballot > raft.get_vote());
    let seal = match (marks.classify(raft.get_log(), &mark), higher_term) {
        (Relation::Missing | Relation::Unknown, _) => Seal::MissingMark(mark),
        (_, Some(term)) => Seal::HigherBallot(term.ballot),
        (Relation::Pending, None) => return Some(RecordConflict::PendingLookup),
        (Relation::Contained, None) => return None,
    };
    Some(RecordConflict::OtherHistory(seal))
}

/// Returns whether the mark of a record without a conflict is recent, and its term covers `applied`.
pub fn is_record_current(summary: &AppliedSummary, applied: Mark, record: &Record) -> bool {
    let header = &summary.header;
    let is_recent = record.mark.is_some_and(|recorded| {
        let age =
            Duration::from_micros(header.clock.elapsed_us.saturating_sub(recorded.elapsed_us));
        recorded.mark.epoch() == header.epoch && age <= MAX_MARK_AGE
    });
    is_recent && record.term.map(|term| term.ballot) >= Some(applied.position.ballot())
}
