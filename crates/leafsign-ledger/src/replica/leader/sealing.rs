//! Seals the ledger on evidence of a history that this one does not continue (R1).
//!
//! A deposed leader sees such evidence too. So the leader first commits a new entry, which shows
//! that a quorum still followed it after the evidence arrived.

use super::Context;
use super::entry::EntryBuilder;
use crate::replica::seal_cause::Loss;
use crate::state::{Decision, LedgerState, Seal};

#[derive(Clone, Copy, Debug)]
pub struct Suspicion {
    pub seal: Seal,
    /// The other history has answered, and no skip covers it. Both may have used the leaves that were spent from this wall time on.
    pub shared_since_ms: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sealing {
    suspicion: Option<Suspicion>,
    /// The entry that checks the quorum, and the reads of the stores that began with it.
    checks: Option<(u64, u64)>,
}

impl Sealing {
    /// Returns whether the leader decides nothing more.
    pub fn is_active(&self, state: &LedgerState) -> bool {
        self.suspicion.is_some() || state.header.seal.is_some()
    }

    pub fn suspect_rollback(&mut self, state: &LedgerState, suspicion: Suspicion) {
        if !self.is_active(state) {
            tracing::warn!(?suspicion, "the leader has evidence of another history");
            self.suspicion = Some(suspicion);
        }
    }

    /// A store shows the other history, so this one has not answered since the two parted.
    pub fn record_foreign_store(&mut self, state: &LedgerState, seal: Seal) {
        let suspicion = Suspicion { seal, shared_since_ms: None };
        self.suspect_rollback(state, suspicion);
        self.suspicion = self.suspicion.and(Some(suspicion));
    }

    /// Returns whether the leader must append `entry` now.
    pub fn advance(&mut self, entry: &mut EntryBuilder, context: &mut Context<'_>) -> bool {
        let Some(suspicion) = self.suspicion else { return false };
        let Some((index, read_sequence)) = self.checks else {
            self.checks = Some((
                context.raft.get_log().get_next_index(),
                context.stores.request_record_reads(),
            ));
            return true;
        };
        let has_read = context.stores.has_read_records(read_sequence);
        if context.summary.get_applied_count() <= index
            || (suspicion.shared_since_ms.is_some() && !has_read)
        {
            return false;
        }
        let was_used = |spent_at_ms: u64| {
            suspicion.shared_since_ms.is_some_and(|since_ms| spent_at_ms > since_ms)
        };
        let suspects =
            entry.get_state().list_keys().filter(|(_, key)| was_used(key.last_spent_at_ms));
        let (suspect_keys, names): (Vec<_>, Vec<_>) =
            suspects.map(|(index, key)| (index, key.identity.name.as_str())).unzip();
        let mut description = format!("seal the ledger: {}", Loss::from(suspicion.seal));
        if !names.is_empty() {
            description += &format!(
                "; freeze keys [{}]: two histories may have used one of their leaves",
                names.join(", ")
            );
        }
        tracing::error!("{description}");
        *self = Self::default();
        entry.decide(Decision::Seal { seal: suspicion.seal, suspect_keys, description });
        true
    }
}
