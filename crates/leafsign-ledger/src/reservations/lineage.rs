//! What release 0.4.0 keeps in the records for its skip by time.
//!
//! No recovery of this release reads it, except for a pending seal. It is still decoded and written,
//! because a replica at cluster version 4 can return to that release.

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::{Ballot, Epoch, LogPosition, Mark};
use serde::{Deserialize, Serialize};

use super::ceiling_id::CeilingId;
use super::seal::Seal;

/// Of the ranges of failovers in a lineage, and of its other ranges.
const MAX_RANGE_COUNT: usize = 64;
const MAX_FAILOVER_TERM_COUNT: u64 = 32;

/// The part of a record that only format 2 holds.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Format2Fields {
    pub lineage: Lineage,
    /// The stores that may hold a valid record: its own set, and the former ones.
    pub known_urls: Vec<String>,
    pub committed_time_skip: Option<Epoch>,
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

impl Lineage {
    pub fn add_ranges(&mut self, added_ranges: Vec<SkippedRange>) {
        let ranges = &mut self.ranges;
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
}

impl RecordedSeals {
    pub fn merge(&mut self, added: RecordedSeals) {
        for (epoch, seal) in added.seals {
            let kept = self.seals.entry(epoch).or_insert(seal);
            if seal.branch_time_ms < kept.branch_time_ms {
                *kept = seal;
            }
        }
        for (id, epoch) in added.suspect_keys {
            let kept = self.suspect_keys.entry(id).or_insert(epoch);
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
