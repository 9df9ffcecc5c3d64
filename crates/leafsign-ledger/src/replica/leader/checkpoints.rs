//! Decides at which entry every replica takes a checkpoint.

use std::time::Duration;

use super::Context;
use super::entry::EntryBuilder;
use crate::state::Decision;
use crate::timing::scale_interval;

/// A checkpoint also compares the replicas' memory (D4), so even the largest state gets one this often.
const MAX_SCALED_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub(super) struct CheckpointSchedule {
    /// When this leader last decided a checkpoint, and the count of entries up to that one.
    decided_at: Duration,
    entry_count: u64,
    is_requested: bool,
    /// Of the latest checkpoint that this leader has encoded.
    state_len: u64,
}

impl CheckpointSchedule {
    pub fn new(now: Duration) -> Self {
        Self { decided_at: now, entry_count: 0, is_requested: false, state_len: 0 }
    }

    pub fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    pub fn set_state_len(&mut self, state_len: usize) {
        self.state_len = state_len as u64;
    }

    /// `last_refused_index` is the highest of any replica.
    pub fn decide_if_due(
        &mut self,
        entry: &mut EntryBuilder,
        context: &Context<'_>,
        last_refused_index: Option<u64>,
    ) {
        let (now, config, summary) = (entry.get_now().monotonic, context.config, context.summary);
        let interval = Duration::from_millis(config.timing.checkpoint_interval_ms);
        let is_last_applied = summary.get_applied_count() >= self.entry_count;
        // Each byte of the log pays for one of the state, so a busy ledger keeps the plain interval.
        let unpaid_len = self.state_len.saturating_sub(summary.unsaved_bytes);
        let is_due = now >= self.decided_at + scale_interval(interval, unpaid_len, MAX_SCALED_INTERVAL)
            || (is_last_applied && summary.unsaved_bytes >= config.policy.max_unsaved_bytes)
            // After a refusal, the digests show at once which replica is wrong.
            || last_refused_index >= Some(self.entry_count);
        if std::mem::take(&mut self.is_requested) || is_due {
            self.decided_at = now;
            self.entry_count = context.raft.get_log().get_next_index() + 1;
            entry.decide(Decision::Checkpoint);
        }
    }
}
