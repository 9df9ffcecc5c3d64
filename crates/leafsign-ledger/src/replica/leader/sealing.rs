//! Seals the ledger on evidence of a history that this one does not continue (R1).
//!
//! A deposed leader sees such evidence too. So the leader first commits a new entry, which shows
//! that a quorum still followed it after the evidence arrived. It then writes a lost answer to the
//! records, and only then logs the seal, since a sealed ledger elects no leader that could finish that write.

use std::time::Duration;

use super::Context;
use super::entry::EntryBuilder;
use crate::replica::messages::AnsweredMark;
use crate::replica::seal_cause::{Loss, create_seal_decision, list_suspect_keys};
use crate::reservations::{Branch, RecordedSeal, RecordedSeals, SealWrite};
use crate::state::{Decision, LedgerState, Seal};

#[derive(Clone, Copy, Debug)]
pub struct Suspicion {
    pub seal: Seal,
    /// An answer of the other history that no skip covers. Both histories may have used the leaves
    /// that were spent since they parted.
    pub uncovered_answer: Option<AnsweredMark>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sealing {
    suspicion: Option<Suspicion>,
    /// The seals of each record that has a pending one.
    recorded_seals: RecordedSeals,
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

    pub fn suspect_rollback(&mut self, state: &LedgerState, suspicion: Suspicion) {
        if !self.is_active(state) {
            tracing::warn!(?suspicion, "the leader has evidence of another history");
            self.suspicion = Some(suspicion);
        }
    }

    /// A store shows the other history, so this one has not answered since the two parted.
    pub fn record_foreign_store(&mut self, state: &LedgerState, seal: Seal) {
        let suspicion = Suspicion { seal, uncovered_answer: None };
        self.suspect_rollback(state, suspicion);
        self.suspicion = self.suspicion.and(Some(suspicion));
    }

    /// Takes over the pending seals of every record that was read: one that an earlier leader has not
    /// logged, or one in a store that a restore could not reach. The caller then retires no store.
    pub fn resume_recorded_seal(&mut self, state: &LedgerState, context: &mut Context<'_>) {
        let records = context.stores.get_objects().list_records();
        for record in records.filter(|record| Some(record.origin) == state.header.origin) {
            let seals = &record.lineage.seals;
            let Some(RecordedSeal { seal, answer_time_ms, .. }) =
                state.list_pending_seals(seals).next()
            else {
                continue;
            };
            let uncovered_answer = match seal {
                Seal::MissingMark(mark) => {
                    Some(AnsweredMark { mark, wall_time_ms: answer_time_ms })
                }
                Seal::HigherOwner(_) | Seal::HigherBallot(_) => None,
            };
            self.recorded_seals.merge(seals);
            self.suspect_rollback(state, Suspicion { seal, uncovered_answer });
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
            || (suspicion.uncovered_answer.is_some() && !has_read)
        {
            return false;
        }
        let (state, margin_ms) = (entry.get_state(), context.config.timing.get_answer_margin_ms());
        let list_keys_since = |branch: Branch, answer_time_ms| {
            let since_ms = branch.limit_to_answer(answer_time_ms).time_ms.saturating_sub(margin_ms);
            list_suspect_keys(state, since_ms)
        };
        let mut seals = std::mem::take(&mut self.recorded_seals);
        let mut suspect_keys = Vec::from_iter(state.list_pending_suspect_keys(&seals));
        let mut proofs = Vec::from_iter(state.list_pending_seals(&seals));
        if let Some(AnsweredMark { mark, wall_time_ms }) = suspicion.uncovered_answer {
            // Only the applied state has the gaps before this leader's own entries.
            let timeline = &context.summary.timeline;
            let branch =
                timeline.find_branch(&state.header, mark.position, wall_time_ms, margin_ms);
            proofs.push(RecordedSeal {
                seal: suspicion.seal,
                branch,
                answer_time_ms: wall_time_ms,
                last_entry_time_ms: state.header.clock.wall_time_ms,
            });
        }
        suspect_keys
            .extend(proofs.iter().flat_map(|it| list_keys_since(it.branch, it.answer_time_ms)));
        suspect_keys.sort_unstable();
        suspect_keys.dedup();
        if let Some(proof) = proofs.into_iter().min_by_key(|proof| proof.branch.time_ms)
            && state.header.has_heads()
        {
            seals.merge(&state.create_recorded_seals(proof, &suspect_keys));
            let (origin, epoch) = (state.header.origin, state.header.epoch);
            context.stores.start_seal_write(SealWrite { seals, origin, epoch });
        }
        tracing::error!(
            suspect_key_count = suspect_keys.len(),
            "seal the ledger: {}",
            Loss::from(suspicion.seal)
        );
        let decision = create_seal_decision(state, suspicion.seal, suspect_keys);
        let deadline = entry.get_now().monotonic + context.config.timing.get_commit_timeout() / 2;
        *self = Self { pending_decision: Some((decision, deadline)), ..Self::default() };
        false
    }
}
