//! What release 0.4.0 keeps for its skip by time, in the log, the state and the records.
//!
//! No recovery of this release reads it, except for a pending seal. It is still decoded and replayed,
//! because a replica at cluster version 4 compares its digest with that release's, and can return to it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use leafsign_protocol::{Ballot, Epoch, LogPosition, Mark};
use serde::{Deserialize, Serialize};

use crate::reservations::{CeilingId, Seal};

/// A longer interval between two batches is a gap in the timeline.
const MIN_GAP_MS: u64 = 5500;
const MAX_GAP_COUNT: usize = 256;
/// Of the ranges of failovers in a lineage, and of its other ranges.
const MAX_RANGE_COUNT: usize = 64;
const MAX_FAILOVER_TERM_COUNT: u64 = 32;

/// The part of the state that only a checkpoint below cluster version 5 holds.
#[derive(Clone, Debug, Default)]
pub struct Version4Recovery {
    pub timeline: Timeline,
    pub lineage: Arc<Lineage>,
    pub covered_seals: Option<Arc<RecordedSeals>>,
}

/// The part of a record that only format 2 holds.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Format2Fields {
    pub lineage: Lineage,
    /// The stores that may hold a valid record: its own set, and the former ones.
    pub known_urls: Vec<String>,
    pub committed_time_skip: Option<Epoch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    version: u32,
    origin: Epoch,
    pub epoch: Epoch,
    pub keys: Vec<ReceiptLine>,
    checksum: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiptLine {
    /// In hexadecimal.
    pub public_key: String,
    pub ceiling: u64,
    max_rate: u64,
    wall_time_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    last_batch: Option<LogPosition>,
    gaps: Arc<VecDeque<Gap>>,
    epochs: Arc<Vec<EpochRecord>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Gap {
    last_batch: LogPosition,
    start_ms: u64,
    end_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EpochRecord {
    epoch: Epoch,
    started_at_ms: u64,
    coverage: Option<Coverage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Coverage {
    positions: Vec<(LogPosition, LogPosition)>,
    answer_times_ms: Option<(u64, u64)>,
    ancestor: Option<LogPosition>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    ranges: BTreeSet<SkippedRange>,
    marks: BTreeSet<Mark>,
    seals: RecordedSeals,
}

#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SkippedRange {
    ballot: Ballot,
    previous: LogPosition,
    allows_other_histories: bool,
    passed_from: Option<LogPosition>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSeals {
    /// For each sealed epoch, the seal with the earliest branch.
    seals: BTreeMap<Epoch, RecordedSeal>,
    /// For each suspect key, the latest epoch whose seal froze it.
    suspect_keys: BTreeMap<CeilingId, Epoch>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
struct RecordedSeal {
    seal: Seal,
    branch_time_ms: u64,
    is_branch_located: bool,
    answer_time_ms: u64,
    last_entry_time_ms: u64,
}

impl Version4Recovery {
    /// The batch at `position` moves the ledger's wall time from `start_ms` to `end_ms`.
    pub fn record_batch(&mut self, position: LogPosition, start_ms: u64, end_ms: u64) {
        let Some(last_batch) = self.timeline.last_batch.replace(position) else { return };
        if start_ms.abs_diff(end_ms) < MIN_GAP_MS && last_batch.term.epoch == position.term.epoch {
            return;
        }
        let gaps = Arc::make_mut(&mut self.timeline.gaps);
        gaps.push_back(Gap { last_batch, start_ms, end_ms });
        if gaps.len() > MAX_GAP_COUNT
            && let Some(oldest) = gaps.pop_front()
            && oldest.last_batch.ballot() == gaps[0].last_batch.ballot()
        {
            gaps[0] = Gap { end_ms: gaps[0].end_ms, ..oldest };
        }
    }

    pub fn record_epoch(&mut self, record: EpochRecord) {
        Arc::make_mut(&mut self.timeline.epochs).push(record);
    }

    pub fn add_ranges(&mut self, added_ranges: Vec<SkippedRange>) {
        let ranges = &mut Arc::make_mut(&mut self.lineage).ranges;
        let is_failover = |range: &SkippedRange| {
            let (first, last) = (range.previous.term, range.ballot.term);
            first.epoch == last.epoch
                && last.number.abs_diff(first.number) <= MAX_FAILOVER_TERM_COUNT
        };
        for range in added_ranges {
            ranges.insert(range);
            let mut same_kind = ranges.iter().filter(|it| is_failover(it) == is_failover(&range));
            if let Some(oldest) = same_kind.nth_back(MAX_RANGE_COUNT).copied() {
                ranges.remove(&oldest);
            }
        }
    }

    pub fn cover_seals(&mut self, added: RecordedSeals) {
        let covered = Arc::make_mut(self.covered_seals.get_or_insert_default());
        for (epoch, seal) in added.seals {
            let kept = covered.seals.entry(epoch).or_insert(seal);
            if seal.branch_time_ms < kept.branch_time_ms {
                *kept = seal;
            }
        }
        for (id, epoch) in added.suspect_keys {
            let kept = covered.suspect_keys.entry(id).or_insert(epoch);
            *kept = epoch.max(*kept);
        }
    }
}

impl Format2Fields {
    /// Returns the mark of a seal that the skip by time of epoch `time_skip` has not ended.
    pub fn find_lost_mark(&self, time_skip: Option<Epoch>) -> Option<Mark> {
        let mut seals = self.lineage.seals.seals.range(time_skip.unwrap_or_default()..);
        seals.find_map(|(_, recorded)| match recorded.seal {
            Seal::MissingMark(mark) => Some(mark),
            Seal::HigherOwner(_) | Seal::HigherBallot(_) => None,
        })
    }

    /// Records the seal of `epoch` without a branch time, so release 0.4.0 suspects every used key.
    pub fn add_lost_mark(&mut self, epoch: Epoch, mark: Mark) {
        self.lineage.seals.seals.entry(epoch).or_insert(RecordedSeal {
            seal: Seal::MissingMark(mark),
            branch_time_ms: 0,
            is_branch_located: false,
            answer_time_ms: 0,
            last_entry_time_ms: u64::MAX,
        });
    }
}
