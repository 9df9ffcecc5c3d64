//! Seals the ledger on evidence of a history that this one does not continue (R1).
//!
//! A deposed leader sees such evidence too. So the leader first commits a new entry, which shows
//! that a quorum still followed it after the evidence arrived.

use super::{Context, Leader};
use crate::replica::seal_cause::Loss;
use crate::state::{Decision, Seal};

#[derive(Clone, Copy, Debug)]
pub struct Suspicion {
    pub seal: Seal,
    /// The other history has answered, and no skip covers it. Both may have used the leaves that were spent from this wall time on.
    pub shared_since_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub(super) struct Sealing {
    suspicion: Suspicion,
    /// The entry that checks the quorum, and the reads of the stores that began with it.
    checks: Option<(u64, u64)>,
}

impl Leader {
    /// Returns whether it decides nothing more.
    pub(super) fn is_sealing(&self) -> bool {
        self.sealing.is_some() || self.state.header.seal.is_some()
    }

    /// Stops deciding.
    pub fn suspect_rollback(&mut self, suspicion: Suspicion) {
        if !self.is_sealing() {
            tracing::warn!(?suspicion, "the leader has evidence of another history");
            self.sealing = Some(Sealing { suspicion, checks: None });
        }
    }

    /// A store shows the other history, so this one has not answered since the two parted.
    pub fn record_foreign_store(&mut self, seal: Seal) {
        self.suspect_rollback(Suspicion { seal, shared_since_ms: None });
        self.sealing
            .iter_mut()
            .for_each(|sealing| sealing.suspicion = Suspicion { seal, shared_since_ms: None });
    }

    pub(super) fn advance_sealing(&mut self, context: &mut Context<'_>) {
        let Some(Sealing { suspicion, checks }) = self.sealing.clone() else { return };
        let Some((index, read_sequence)) = checks else {
            let checks = Some((
                context.raft.get_log().get_next_index(),
                context.stores.request_record_reads(),
            ));
            self.sealing = Some(Sealing { suspicion, checks });
            return self.append_entry(context);
        };
        let has_read = context.stores.has_read_records(read_sequence);
        if context.summary.get_applied_count() <= index
            || (suspicion.shared_since_ms.is_some() && !has_read)
        {
            return;
        }
        let was_used = |spent_at_ms: u64| {
            suspicion.shared_since_ms.is_some_and(|since_ms| spent_at_ms > since_ms)
        };
        let suspects = self.state.list_keys().filter(|(_, key)| was_used(key.last_spent_at_ms));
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
        self.sealing = None;
        self.decide(Decision::Seal { seal: suspicion.seal, suspect_keys, description });
        self.append_entry(context);
    }
}
