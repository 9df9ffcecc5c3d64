//! Seals the ledger on evidence of a history that this one does not continue (R1).
//!
//! A deposed leader sees such evidence too. So the leader first commits a new entry, which shows
//! that a quorum still followed it after the evidence arrived. It then writes a lost mark to the
//! records, and only then logs the seal, since a sealed ledger elects no leader that could finish that write.

use std::time::Duration;

use leafsign_protocol::is_mutant;

use super::Context;
use super::entry::EntryBuilder;
use crate::replica::seal_cause::{Loss, create_seal_decision, list_suspect_keys};
use crate::reservations::SealWrite;
use crate::state::{Decision, LedgerState, Seal};

#[derive(Clone, Debug, Default)]
pub(super) struct Sealing {
    suspicion: Option<Seal>,
    /// The entry that checks the quorum, and the reads of the stores that began with it.
    checks: Option<(u64, u64)>,
    /// The seal, and the deadline at which it is logged even if no majority of the records holds it.
    pending_decision: Option<(Decision, Duration)>,
}

impl Sealing {
    /// Returns whether the leader decides nothing more.
    pub fn is_active(&self, state: &LedgerState) -> bool {
        self.suspicion.is_some() || self.pending_decision.is_some() || state.header.seal.is_some()
    }

    /// A mark of a later generation stops this history too, but shows no reuse, since that
    /// generation has other leaves. One of an abandoned generation stops only its node (G5).
    pub fn suspect_rollback(&mut self, state: &LedgerState, seal: Seal) {
        if self.is_active(state)
            || matches!(seal, Seal::MissingMark(mark) if state.header.has_abandoned(mark.epoch()))
        {
            return;
        }
        tracing::warn!(?seal, "the leader has evidence of another history");
        self.suspicion = Some(match seal {
            Seal::MissingMark(mark) if mark.epoch().get_generation() > state.get_generation() => {
                Seal::HigherOwner(mark.epoch())
            }
            seal => seal,
        });
    }

    /// A store shows the other history, so this one has not answered since the two parted.
    pub fn record_foreign_store(&mut self, state: &LedgerState, seal: Seal) {
        self.suspect_rollback(state, seal);
        self.suspicion = self.suspicion.and(Some(seal));
    }

    /// Takes over a seal that an earlier leader has written to a record, and has not logged.
    pub fn resume_recorded_seal(&mut self, state: &LedgerState, context: &mut Context<'_>) {
        let records = context.stores.get_objects().list_records();
        let records = records.filter(|record| Some(record.origin) == state.header.origin);
        let records = records.filter(|_| !is_mutant!(IgnoresRecordedSeal));
        let mut marks = records.filter_map(|it| it.find_lost_mark(state.header.stores_lost_epoch));
        if let Some(mark) = marks.find(|it| it.epoch().get_generation() == state.get_generation()) {
            self.suspect_rollback(state, Seal::MissingMark(mark));
        }
    }

    /// Returns whether the leader must append `entry` now.
    pub fn advance(&mut self, entry: &mut EntryBuilder, context: &mut Context<'_>) -> bool {
        if self.check_suspicion(entry, context) {
            return true;
        }
        let now = entry.get_now().monotonic;
        let is_recorded = context.stores.advance_seal_write(now);
        let due = self.pending_decision.take_if(|(_, deadline)| is_recorded || now >= *deadline);
        let Some((decision, _)) = due else { return false };
        entry.decide(decision);
        true
    }

    /// Turns a confirmed `suspicion` into `pending_decision`. Returns whether the leader must append
    /// `entry` to check its quorum.
    fn check_suspicion(&mut self, entry: &EntryBuilder, context: &mut Context<'_>) -> bool {
        let Some(seal) = self.suspicion else { return false };
        let Some((index, read_sequence)) = self.checks else {
            self.checks = Some((
                context.raft.get_log().get_next_index(),
                context.stores.request_record_reads(),
            ));
            return true;
        };
        if context.summary.get_applied_count() <= index {
            return false;
        }
        let (state, mut suspect_keys) = (entry.get_state(), Vec::new());
        if let Seal::MissingMark(lost_mark) = seal {
            // A record may show that a restore has claimed the stores for the mark's history.
            if !context.stores.has_read_records(read_sequence) {
                return false;
            }
            let (origin, epoch) = (state.header.origin, state.header.epoch);
            context.stores.start_seal_write(SealWrite { lost_mark, origin, epoch });
            suspect_keys.extend(list_suspect_keys(state, lost_mark));
        }
        let suspect_key_count = suspect_keys.len();
        tracing::error!(suspect_key_count, "seal the ledger: {}", Loss::from(seal));
        let decision = create_seal_decision(state, seal, suspect_keys);
        let deadline = entry.get_now().monotonic + context.config.timing.get_commit_timeout() / 2;
        *self = Self { pending_decision: Some((decision, deadline)), ..Self::default() };
        false
    }
}
