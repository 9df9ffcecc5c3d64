//! Refuses new bindings on a full ledger without an entry, since the archive keeps each entry's hash.
//!
//! No later leader learns which requests were refused that way. So the log has the start and the end
//! of the period, and its end supersedes every copy that a signer sent earlier (I11).

use leafsign_protocol::Refusal;

use super::Leader;
use crate::state::{Decision, Origin, SignBatch, Verdict};
use crate::work::AppliedSummary;

impl Leader {
    /// `is_full` is whether the disks have no room for new bindings.
    pub(super) fn set_ledger_full(&mut self, is_full: bool) {
        self.is_ledger_full = is_full;
        let state = self.entry.get_state();
        if state.header.has_version_5()
            && state.full_since_index.is_some() != is_full
            && !self.is_sealing()
        {
            self.refusals.supersede_all(state.header.clock.index);
            self.entry.decide(Decision::SetLedgerFull(is_full));
        }
    }

    /// Returns whether the start of the period is committed, and `batch` has only its refusals.
    pub(super) fn can_refuse_without_entry(
        &self,
        summary: &AppliedSummary,
        batch: &SignBatch,
    ) -> bool {
        let full_since_index = self.entry.get_state().full_since_index;
        full_since_index.is_some_and(|index| index < summary.get_applied_count())
            && batch.items.iter().all(|item| matches!(&item.verdict, Verdict::Refuse(refusal) if **refusal == Refusal::LedgerFull))
    }

    /// Returns the batches that were refused without an entry since the last call.
    pub fn take_unlogged_refusals(&mut self) -> Vec<Origin> {
        std::mem::take(&mut self.unlogged_refusals)
    }
}
