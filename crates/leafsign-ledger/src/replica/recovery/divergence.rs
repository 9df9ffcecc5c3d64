//! Proof, at a restore, that the kept history went on after another one had branched off (R1).
//!
//! Intact heads allow that only through a restore that covers the other history. So the stores
//! cannot be trusted, and the skip by time must start at the branch, not at the log's end.

use std::collections::BTreeSet;

use leafsign_protocol::is_mutant;

use super::kept_history::KeptHistory;
use super::receipt::TimeSkipError;
use super::report::{ClusterReport, NodeReport};
use crate::replica::messages::AnsweredMark;
use crate::replica::seal_cause::{create_seal_decision, list_suspect_keys};
use crate::reservations::{Lineage, RecordedSeal};
use crate::state::{Branch, Decision, Seal};

#[derive(Clone, Copy, Debug)]
pub struct Divergence {
    proof: RecordedSeal,
    /// That of `proof`, after the operator's assertion.
    pub branch: Branch,
    /// Whether the history of the stores is one of the two, and the restore discards its log. Nothing
    /// then shows which keys it has used.
    suspects_all_keys: bool,
}

/// Returns each divergence that a seal, a node or the records show, the earliest first.
/// `diverged_at_ms` is the operator's assertion, which counts only where the log does not locate the branch.
pub fn list_divergences(
    report: &ClusterReport,
    kept: &KeptHistory,
    diverged_at_ms: Option<u64>,
) -> Result<Vec<Divergence>, TimeSkipError> {
    let margin_ms = report.nodes.timing.get_answer_margin_ms();
    let apply_assertion = |(proof, suspects_all_keys)| {
        let RecordedSeal { mut branch, answer_time_ms, last_entry_time_ms, .. } = proof;
        if let Some(time_ms) = diverged_at_ms.filter(|_| !branch.is_located) {
            // Each history has logged an entry since the branch.
            let other_time_ms =
                if answer_time_ms > 0 { answer_time_ms + margin_ms } else { u64::MAX };
            let max_time_ms = other_time_ms.min(last_entry_time_ms);
            if time_ms > max_time_ms {
                return Err(TimeSkipError::LateDivergence(time_ms - max_time_ms));
            }
            branch = Branch { time_ms: branch.time_ms.max(time_ms), is_located: true };
        }
        Ok(Divergence { proof, branch: branch.limit_to_answer(answer_time_ms), suspects_all_keys })
    };
    let seals = report.stores.merge_lineages().seals;
    let recorded_proofs = kept.state.list_pending_seals(&seals).map(|it| (it, false));
    let proofs = list_proofs(report, kept).into_iter().chain(recorded_proofs);
    let mut divergences = proofs.map(apply_assertion).collect::<Result<Vec<_>, _>>()?;
    divergences.sort_by_key(|divergence| divergence.branch.time_ms);
    Ok(divergences)
}

/// Returns the proofs that follow from comparing `kept` with the nodes and the stores, each with its
/// [`Divergence::suspects_all_keys`].
fn list_proofs(
    ClusterReport { nodes, stores }: &ClusterReport,
    kept: &KeptHistory,
) -> Vec<(RecordedSeal, bool)> {
    let (header, timeline) = (&kept.state.header, &kept.state.recovery.timeline);
    let Some(last) = kept.get_last_mark().map(|mark| mark.position).filter(|_| header.has_heads())
    else {
        return Vec::new();
    };
    let (margin_ms, lineage) = (nodes.timing.get_answer_margin_ms(), stores.merge_lineages());
    let sealing_mark = match kept.get_seal() {
        Some(Seal::MissingMark(mark)) => Some(mark),
        _ => None,
    };
    let is_skipped = |position| position > last && lineage.find_contradiction(position).is_some();
    let is_proof = |AnsweredMark { mark, wall_time_ms }: &AnsweredMark| {
        // A node's clock can be wrong, so its time counts only for a mark beyond the heads (I9).
        let precedes_last_entry = *wall_time_ms > 0
            && wall_time_ms + margin_ms < header.clock.wall_time_ms
            && Some(mark.position) > stores.find_highest_mark();
        Some(*mark) == sealing_mark
            || mark.position <= last
            || precedes_last_entry
            || is_skipped(mark.position)
    };
    let mut proofs = Vec::from_iter(list_uncovered_marks(nodes, kept).filter(is_proof));
    let untimed_mark = sealing_mark.filter(|mark| proofs.iter().all(|proof| proof.mark != *mark));
    proofs.extend(untimed_mark.map(|mark| AnsweredMark { mark, wall_time_ms: 0 }));
    let last_entry_time_ms = header.clock.wall_time_ms;
    let create_proof = |seal, branch, answer_time_ms| RecordedSeal {
        seal,
        branch,
        answer_time_ms,
        last_entry_time_ms,
    };
    let node_proofs = proofs.into_iter().map(|AnsweredMark { mark, wall_time_ms }| {
        let branch = timeline.find_branch(header, mark.position, wall_time_ms, margin_ms);
        (create_proof(Seal::MissingMark(mark), branch, wall_time_ms), is_skipped(mark.position))
    });
    // The stores' history went on from a rollback, which left no gap in this one.
    let skipping_range =
        lineage.find_contradiction(last).filter(|_| !is_mutant!(KeepsUncommittedEntries));
    let store_proofs = [
        skipping_range.map(|it| (Seal::HigherBallot(it.ballot), it.previous.term.epoch)),
        stores.conflicting_mark.map(|mark| (Seal::MissingMark(mark), mark.epoch())),
    ];
    let store_proofs = (store_proofs.into_iter().flatten()).map(|(seal, epoch)| {
        let branch = timeline.find_epoch_start(header, epoch);
        (create_proof(seal, branch, 0), true)
    });
    node_proofs.chain(store_proofs).collect()
}

/// Returns the wall time from which a lost history can have leased leaves.
pub fn compute_skip_start_ms(
    nodes: &NodeReport,
    kept: &KeptHistory,
    divergence: Option<Divergence>,
) -> u64 {
    let (header, margin_ms) = (&kept.state.header, nodes.timing.get_answer_margin_ms());
    let branch_time_ms = divergence.map_or(u64::MAX, |divergence| divergence.branch.time_ms);
    if !header.has_heads() {
        // A history of an earlier epoch branched off before the cold start that read the stores.
        return branch_time_ms.min(match header.seal {
            Some(Seal::MissingMark(mark)) if mark.epoch() < header.epoch => {
                header.accepted.wall_time_ms.min(header.covered_until_ms.saturating_sub(margin_ms))
            }
            _ => header.accepted.wall_time_ms,
        });
    }
    // Soon after a gap, the clocks cannot show whether a mark is from within it or from after the log.
    let marks = list_uncovered_marks(nodes, kept).filter(|answered| answered.wall_time_ms > 0);
    let gap_starts = marks.filter_map(|AnsweredMark { mark, wall_time_ms }| {
        let timeline = &kept.state.recovery.timeline;
        timeline.find_gap_start_ms(mark.position, wall_time_ms.saturating_sub(margin_ms))
    });
    gap_starts.fold(header.clock.wall_time_ms.min(branch_time_ms), u64::min)
}

/// Returns the seal that the restore must log before its epoch, because the kept entries have not
/// frozen every suspect key.
pub fn create_missing_seal(
    ClusterReport { nodes, stores }: &ClusterReport,
    kept: &KeptHistory,
    divergences: &[Divergence],
) -> Option<Decision> {
    let state = &kept.state;
    // From cluster version 4, a leader has frozen the keys for the mark of its seal.
    let handled_seal = kept.get_seal().filter(|_| state.header.has_version_4());
    let divergence = divergences.iter().find(|it| Some(it.proof.seal) != handled_seal);
    let (dropped_seal, suspect_keys) = kept.dropped_seal.clone().unzip();
    let mut suspect_keys = BTreeSet::from_iter(suspect_keys.unwrap_or_default());
    if let Some(Divergence { branch, .. }) = divergence {
        let since_ms = branch.time_ms.saturating_sub(nodes.timing.get_answer_margin_ms());
        suspect_keys.extend(list_suspect_keys(state, since_ms));
    }
    if divergences.iter().any(|divergence| divergence.suspects_all_keys) {
        suspect_keys.extend(state.list_keys().map(|(key_index, _)| key_index));
    }
    suspect_keys.extend(state.list_pending_suspect_keys(&stores.merge_lineages().seals));
    suspect_keys.retain(|key_index| {
        let key = state.get_key(*key_index);
        !(key.is_frozen && key.is_reuse_suspected)
    });
    let seal = dropped_seal.or(divergences.first().map(|divergence| divergence.proof.seal))?;
    (state.header.seal.is_none() || !suspect_keys.is_empty())
        .then(|| create_seal_decision(state, seal, Vec::from_iter(suspect_keys)))
}

/// Returns the lineage for the records of a cold start. It has the earliest `divergence`, with the
/// keys that `kept` or `missing_seal` freezes, since no leader may have written those to these stores.
pub fn create_lineage(
    report: &ClusterReport,
    KeptHistory { state, .. }: &KeptHistory,
    divergence: Option<Divergence>,
    missing_seal: Option<&Decision>,
) -> Lineage {
    let mut lineage = report.stores.merge_lineages();
    if let Some(Divergence { proof, .. }) = divergence {
        let frozen_keys = state.list_keys().filter(|(_, it)| it.is_frozen && it.is_reuse_suspected);
        let mut key_indexes = Vec::from_iter(frozen_keys.map(|(key_index, _)| key_index));
        if let Some(Decision::Seal { suspect_keys, .. }) = missing_seal {
            key_indexes.extend(suspect_keys);
        }
        lineage.seals.merge(&state.create_recorded_seals(proof, &key_indexes));
    }
    lineage
}

fn list_uncovered_marks(
    nodes: &NodeReport,
    KeptHistory { state, .. }: &KeptHistory,
) -> impl Iterator<Item = AnsweredMark> {
    let marks = nodes.lost_marks.iter().copied();
    marks.filter(|answered| !state.is_covered(answered.mark.position, answered.wall_time_ms))
}
