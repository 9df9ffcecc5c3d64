//! Proof, at a restore, that two histories of one generation have both gone on after a fork (R1).
//!
//! Intact heads allow that only through a restore that covers the other history. So the stores were
//! rolled back, only a new generation is safe, and the two histories may have used the same leaves.

use std::collections::BTreeSet;

use leafsign_protocol::{Mark, is_mutant};

use super::plan::PlanInput;
use crate::replica::seal_cause::{create_seal_decision, list_suspect_keys};
use crate::reservations::CommitGaps;
use crate::state::{Decision, Seal, UnreadStores};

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
    let lost_mark = find_own_proof(input).max(recorded_mark)?;
    let seal = Seal::MissingMark(lost_mark);
    let mut suspect_keys = BTreeSet::from_iter(list_suspect_keys(state, lost_mark));
    suspect_keys.extend(kept.dropped_seal.iter().flat_map(|(_, key_indexes)| key_indexes));
    // Data from before the seal, or before the stores' last entry, does not show which keys were used afterwards.
    let is_outdated = recorded_mark.is_some() || input.report.stores.loss.is_some();
    if is_outdated && !matches!(kept.get_seal(), Some(Seal::MissingMark(_))) {
        suspect_keys.extend(state.list_keys().map(|(key_index, _)| key_index));
    }
    suspect_keys.retain(|key_index| {
        let key = state.get_key(*key_index);
        !(key.is_frozen && key.is_reuse_suspected)
    });
    (!suspect_keys.is_empty())
        .then(|| create_seal_decision(state, seal, Vec::from_iter(suspect_keys)))
}

/// Returns the stores that can hold a seal which the restore has not seen, unless the data is of its
/// generation, and so lists them already (R7).
pub fn find_unread_stores(
    PlanInput { report, kept, epoch, .. }: PlanInput<'_>,
) -> Option<UnreadStores> {
    let (state, records) = (&kept.state, &report.stores.own_records);
    if state.get_generation() == epoch.get_generation() {
        return None;
    }
    let (mut stores, key_count) =
        (state.recovery.unread_stores.start_generation(), state.keys.len());
    if let Some(placement) = &state.stores.placement {
        let membership = placement.get_membership(state.header.epoch);
        stores.add_stores(membership.list_members().map(|member| &member.url), key_count);
        stores.add_stores(&placement.get_final_layout().record_urls, key_count);
    }
    let earlier_records =
        records.iter().filter(|it| it.owner.get_generation() < epoch.get_generation());
    earlier_records.for_each(|record| stores.add_recorded_stores(record, key_count));
    // `own_records` can have the copy of a record whose own store was not read.
    let read_records = report.stores.records.iter().chain(&report.stores.moved_records);
    let read_ids =
        read_records.map(|it| it.store_id).chain(report.stores.empty_ids.iter().copied());
    read_ids.for_each(|store_id| stores.finish_store(store_id));
    Some(stores)
}

/// Returns the gaps that the data or a record has, of every generation (R6).
pub fn collect_commit_gaps(PlanInput { report, kept, .. }: PlanInput<'_>) -> CommitGaps {
    let started_epoch = report.stores.find_highest_mark().map(|position| position.term.epoch);
    let mut gaps = kept.state.recovery.commit_gaps.clone();
    for record in &report.stores.own_records {
        gaps.add_gaps(record.gaps.list_gaps(started_epoch));
    }
    gaps
}

/// Returns the mark that sealed the kept history, an uncovered one that it has gone beyond, or one in a gap.
/// Without heads, a ledger commits whatever the stores hold, so such a mark proves no rollback of them.
fn find_own_proof(input @ PlanInput { report, kept, .. }: PlanInput<'_>) -> Option<Mark> {
    let last = kept.get_last_mark().filter(|_| kept.state.header.has_heads())?;
    let sealing_mark = match kept.get_seal() {
        Some(Seal::MissingMark(mark)) => Some(mark),
        _ => None,
    };
    let is_proof =
        |mark: &Mark| mark.position <= last.position && !kept.state.is_covered(mark.position);
    let (lost_marks, gaps) = (report.nodes.lost_marks.iter().copied(), collect_commit_gaps(input));
    let gap_marks = lost_marks.clone().chain([last]).filter(|mark| {
        mark.epoch().get_generation() >= kept.state.get_generation() && gaps.contains(mark.position)
    });
    lost_marks.filter(is_proof).chain(gap_marks).chain(sealing_mark).max()
}

fn find_recorded_mark(PlanInput { report, kept, .. }: PlanInput<'_>) -> Option<Mark> {
    let records = report.stores.own_records.iter().filter(|_| !is_mutant!(IgnoresRecordedSeal));
    records.filter_map(|record| record.find_lost_mark(kept.state.header.stores_lost_epoch)).max()
}
