//! Proof, at a restore, that the kept history went on after another one had branched off (R1).
//!
//! Intact heads allow that only through a restore that covers the other history. So the stores
//! cannot be trusted, and the skip by time must start at the branch, not at the log's end.

use leafsign_protocol::Mark;

use super::kept_history::KeptHistory;
use super::receipt::TimeSkipError;
use super::report::{ClusterReport, NodeReport};
use crate::replica::messages::AnsweredMark;
use crate::replica::seal_cause::{create_seal_decision, list_suspect_keys};
use crate::state::{Branch, Decision, Seal};

#[derive(Clone, Copy, Debug)]
pub struct Divergence {
    /// Of the other history.
    mark: Mark,
    pub branch: Branch,
}

/// Returns the earliest divergence that a seal or a node shows. `diverged_at_ms` is the operator's
/// assertion, which counts only where the log does not locate the branch.
pub fn find_divergence(
    ClusterReport { nodes, stores }: &ClusterReport,
    kept: &KeptHistory,
    diverged_at_ms: Option<u64>,
) -> Result<Option<Divergence>, TimeSkipError> {
    let (header, timeline) = (&kept.state.header, &kept.state.extension_4.timeline);
    if !header.has_heads() {
        return Ok(None);
    }
    let margin_ms = nodes.timing.get_answer_margin_ms();
    let sealing_mark = match kept.get_seal() {
        Some(Seal::MissingMark(mark)) => Some(mark),
        _ => None,
    };
    let is_proof = |AnsweredMark { mark, wall_time_ms }: &AnsweredMark| {
        // A node's clock can be wrong, so its time counts only for a mark beyond the heads (I9).
        let precedes_last_entry = *wall_time_ms > 0
            && wall_time_ms + margin_ms < header.clock.wall_time_ms
            && Some(mark.position) > stores.find_highest_mark();
        Some(*mark) == sealing_mark
            || Some(mark.position) <= kept.get_last_mark().map(|last| last.position)
            || precedes_last_entry
    };
    let locate_branch = |AnsweredMark { mark, wall_time_ms }| {
        let mut branch = timeline.find_branch(header, mark.position, wall_time_ms, margin_ms);
        if let Some(time_ms) = diverged_at_ms.filter(|_| !branch.is_located) {
            // Each history has logged an entry since the branch.
            let answer_time_ms = if wall_time_ms > 0 { wall_time_ms + margin_ms } else { u64::MAX };
            let max_time_ms = answer_time_ms.min(header.clock.wall_time_ms);
            if time_ms > max_time_ms {
                return Err(TimeSkipError::LateDivergence(time_ms - max_time_ms));
            }
            branch = Branch { time_ms: branch.time_ms.max(time_ms), is_located: true };
        }
        if wall_time_ms > 0 {
            branch.time_ms = branch.time_ms.min(wall_time_ms);
        }
        Ok(Divergence { mark, branch })
    };
    let mut proofs = Vec::from_iter(list_uncovered_marks(nodes, kept).filter(is_proof));
    let untimed_mark = sealing_mark.filter(|mark| proofs.iter().all(|proof| proof.mark != *mark));
    proofs.extend(untimed_mark.map(|mark| AnsweredMark { mark, wall_time_ms: 0 }));
    let divergences = proofs.into_iter().map(locate_branch).collect::<Result<Vec<_>, _>>()?;
    Ok(divergences.into_iter().min_by_key(|divergence| divergence.branch.time_ms))
}

/// Returns the wall time from which a lost history can have leased leaves.
pub fn compute_skip_start_ms(
    nodes: &NodeReport,
    kept: &KeptHistory,
    divergence: Option<Divergence>,
) -> u64 {
    let (header, margin_ms) = (&kept.state.header, nodes.timing.get_answer_margin_ms());
    if !header.has_heads() {
        // A history of an earlier epoch branched off before the cold start that read the stores.
        return match header.seal {
            Some(Seal::MissingMark(mark)) if mark.epoch() < header.epoch => {
                header.accepted.wall_time_ms.min(header.covered_until_ms.saturating_sub(margin_ms))
            }
            _ => header.accepted.wall_time_ms,
        };
    }
    // Soon after a gap, the clocks cannot show whether a mark is from within it or from after the log.
    let marks = list_uncovered_marks(nodes, kept).filter(|answered| answered.wall_time_ms > 0);
    let gap_starts = marks.filter_map(|AnsweredMark { mark, wall_time_ms }| {
        let timeline = &kept.state.extension_4.timeline;
        timeline.find_gap_start_ms(mark.position, wall_time_ms.saturating_sub(margin_ms))
    });
    let branch_time_ms = divergence.map(|divergence| divergence.branch.time_ms);
    gap_starts.chain(branch_time_ms).fold(header.clock.wall_time_ms, u64::min)
}

/// Returns the seal that the restore must log before its epoch, because no kept entry has frozen
/// the suspect keys.
pub fn create_missing_seal(
    nodes: &NodeReport,
    kept: &KeptHistory,
    divergence: Option<Divergence>,
) -> Option<Decision> {
    let (seal, suspect_keys) = match (&kept.dropped_seal, divergence) {
        _ if kept.state.header.seal.is_some() => return None,
        (Some(dropped_seal), _) => dropped_seal.clone(),
        (None, Some(Divergence { mark, branch })) => {
            let since_ms = branch.time_ms.saturating_sub(nodes.timing.get_answer_margin_ms());
            (Seal::MissingMark(mark), list_suspect_keys(&kept.state, since_ms))
        }
        (None, None) => return None,
    };
    Some(create_seal_decision(&kept.state, seal, suspect_keys))
}

fn list_uncovered_marks(
    nodes: &NodeReport,
    KeptHistory { state, .. }: &KeptHistory,
) -> impl Iterator<Item = AnsweredMark> {
    let marks = nodes.lost_marks.iter().copied();
    marks.filter(|answered| !state.is_covered(answered.mark.position, answered.wall_time_ms))
}
