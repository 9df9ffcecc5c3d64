//! Logs the hashes of the certificates from before cluster version 5, one job at a time.

use std::time::Duration;

use super::entry::EntryBuilder;
use crate::state::{Decision, HashedTrees};
use crate::work::TreeCursor;

/// Between two passes. Only the trees with a damaged record remain after the first.
const PASS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct HashSupply {
    cursor: TreeCursor,
    next_job_at: Duration,
    is_running: bool,
}

impl HashSupply {
    /// Returns where the next job starts, if one is due. [`Self::finish_job`] must follow.
    pub fn start_job(&mut self, entry: &EntryBuilder) -> Option<TreeCursor> {
        let is_due = !self.is_running
            && entry.get_now().monotonic >= self.next_job_at
            && !entry.get_state().certificate_hashes.is_complete();
        self.is_running |= is_due;
        is_due.then_some(self.cursor)
    }

    /// A `next_cursor` of `None` ends the pass.
    pub fn finish_job(
        &mut self,
        entry: &mut EntryBuilder,
        hashed_trees: Vec<HashedTrees>,
        next_cursor: Option<TreeCursor>,
    ) {
        (self.is_running, self.cursor) = (false, next_cursor.unwrap_or_default());
        if next_cursor.is_none() {
            self.next_job_at = entry.get_now().monotonic + PASS_INTERVAL;
        }
        for trees in hashed_trees {
            if entry.get_state().certificate_hashes.can_supply(&trees) {
                entry.decide(Decision::SupplyCertificateHashes(trees));
                if entry.get_state().certificate_hashes.is_complete() {
                    tracing::info!("the ledger has the hash of every certificate");
                }
            }
        }
    }
}
