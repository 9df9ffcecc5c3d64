//! Proof, at a restore, that two histories of one generation have both gone on after a fork (R1).
//!
//! Intact heads allow that only through a restore that covers the other history. So the stores were
//! rolled back, only a new generation is safe, and the two histories may have used the same leaves.

use std::collections::BTreeSet;

use leafsign_protocol::{Mark, is_mutant};

use super::plan::PlanInput;
use crate::replica::seal_cause::{create_seal_decision, list_used_keys};
use crate::state::{Decision, Seal};

/// Returns the latest mark of such a history that the data, a node or a record shows.
pub fn find_lost_mark(input: PlanInput<'_>) -> Option<Mark> {
    let marks =
        [find_own_proof(input), find_recorded_mark(input), input.kept.state.recovery.lost_mark];
    marks.into_iter().flatten().max()
}

/// Returns the seal that the restore must log before its epoch, because the kept entries have not
/// frozen every suspect key.
pub fn create_missing_seal(input: PlanInput<'_>) -> Option<Decision> {
    let (kept, state) = (input.kept, &input.kept.state);
    // An earlier recovery of this history has handled the marks up to its own.
    let recorded_mark = find_recorded_mark(input).filter(|it| Some(*it) > state.recovery.lost_mark);
    let seal = Seal::MissingMark(find_own_proof(input).max(recorded_mark)?);
    let mut suspect_keys = BTreeSet::from_iter(list_used_keys(state));
    suspect_keys.extend(kept.dropped_seal.iter().flat_map(|(_, key_indexes)| key_indexes));
    // Data from before the seal does not show which keys were used afterwards.
    if recorded_mark.is_some() && !matches!(kept.get_seal(), Some(Seal::MissingMark(_))) {
        suspect_keys.extend(state.list_keys().map(|(key_index, _)| key_index));
    }
    suspect_keys.retain(|key_index| {
        let key = state.get_key(*key_index);
        !(key.is_frozen && key.is_reuse_suspected)
    });
    (!suspect_keys.is_empty())
        .then(|| create_seal_decision(state, seal, Vec::from_iter(suspect_keys)))
}

/// Returns the mark that sealed the kept history, or an uncovered one that it has gone beyond.
/// Without heads, a ledger commits whatever the stores hold, so such a mark proves no rollback of them.
fn find_own_proof(PlanInput { report, kept, .. }: PlanInput<'_>) -> Option<Mark> {
    let last = kept.get_last_mark().filter(|_| kept.state.header.has_heads())?;
    let sealing_mark = match kept.get_seal() {
        Some(Seal::MissingMark(mark)) => Some(mark),
        _ => None,
    };
    let is_proof =
        |mark: &Mark| mark.position <= last.position && !kept.state.is_covered(mark.position);
    report.nodes.lost_marks.iter().copied().filter(is_proof).chain(sealing_mark).max()
}

fn find_recorded_mark(PlanInput { report, kept, .. }: PlanInput<'_>) -> Option<Mark> {
    let records = report.stores.own_records.iter().filter(|_| !is_mutant!(IgnoresRecordedSeal));
    records.filter_map(|record| record.find_lost_mark(kept.state.header.stores_lost_epoch)).max()
}
