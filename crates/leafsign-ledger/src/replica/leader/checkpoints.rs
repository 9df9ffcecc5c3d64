//! Decides at which entry every replica takes a checkpoint.

use std::time::Duration;

use super::Context;
use super::entry::EntryBuilder;
use crate::state::Decision;

#[derive(Clone, Debug)]
pub(super) struct CheckpointSchedule {
    /// When this leader last decided a checkpoint, and the count of entries up to that one.
    decided_at: Duration,
    entry_count: u64,
    is_requested: bool,
}

impl CheckpointSchedule {
    pub fn new(now: Duration) -> Self {
        Self { decided_at: now, entry_count: 0, is_requested: false }
    }

    pub fn request_checkpoint(&mut self) {
        self.is_requested = true;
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
        let is_due = now >= self.decided_at + interval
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
