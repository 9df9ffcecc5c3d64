//! What release 0.4.0 keeps for its skip by time, in the log and the state.
//!
//! No recovery of this release reads it. It is still decoded and replayed,
//! because a replica at cluster version 4 compares its digest with that release's, and can return to it.

use std::collections::VecDeque;
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

use crate::reservations::{Lineage, RecordedSeals, SkippedRange};

/// A longer interval between two batches is a gap in the timeline.
const MIN_GAP_MS: u64 = 5500;
const MAX_GAP_COUNT: usize = 256;

/// The part of the state that only a checkpoint below cluster version 5 holds.
#[derive(Clone, Debug, Default)]
pub struct Version4Recovery {
    pub timeline: Timeline,
    pub lineage: Arc<Lineage>,
    pub covered_seals: Option<Arc<RecordedSeals>>,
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

    pub fn add_ranges(&mut self, ranges: Vec<SkippedRange>) {
        Arc::make_mut(&mut self.lineage).add_ranges(ranges);
    }

    pub fn cover_seals(&mut self, seals: RecordedSeals) {
        Arc::make_mut(self.covered_seals.get_or_insert_default()).merge(seals);
    }
}
