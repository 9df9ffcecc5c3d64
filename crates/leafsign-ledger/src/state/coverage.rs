//! Which marks of other histories are harmless, because a restore has skipped their leaves (R1, R6).

use std::sync::Arc;

use leafsign_protocol::{LogPosition, Mark};

use super::{Header, LedgerState};
use crate::reservations::{CommitGap, CommitGaps};

/// The fields of [`RecoveryState`](super::RecoveryState) with the same names.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    pub covered_position: Option<LogPosition>,
    pub commit_gaps: CommitGaps,
    pub kept_positions: Arc<Vec<LogPosition>>,
}

impl Coverage {
    /// Returns whether the history of `header` has skipped every leaf that another one had used by `position`.
    ///
    /// An earlier generation has other leaves. In this one, the ceilings that the latest restore read
    /// cover the positions up to the highest head that it claimed, or without one its whole past. They
    /// cover no position in a gap, since these stores have never held its entry, and none that
    /// [`Self::is_kept`] decides.
    pub fn is_covered(&self, header: &Header, position: LogPosition) -> bool {
        let epoch = position.term.epoch;
        epoch.get_generation() < header.epoch.get_generation()
            || (Some(epoch) < header.last_restore
                && self.covered_position.is_none_or(|covered| position <= covered)
                && !self.commit_gaps.contains(position)
                && !self.is_kept(position))
    }

    /// Returns whether the restores have kept the epoch of `position` up to it. This history then has
    /// the only entry that can be committed there, as in its present epoch.
    pub fn is_kept(&self, position: LogPosition) -> bool {
        let mut positions = self.kept_positions.iter();
        positions.any(|last| last.term.epoch == position.term.epoch && position <= *last)
    }

    /// Returns whether `mark` is of a replaced history or cluster, and so proves nothing.
    pub fn is_obsolete(&self, header: &Header, mark: Mark) -> bool {
        header.supersedes(mark.epoch())
            && (Some(mark.epoch()) < header.origin || self.is_covered(header, mark.position))
    }
}

impl LedgerState {
    pub fn get_coverage(&self) -> Coverage {
        Coverage {
            covered_position: self.recovery.covered_position,
            commit_gaps: self.recovery.commit_gaps.clone(),
            kept_positions: self.recovery.kept_positions.clone(),
        }
    }

    /// See [`Coverage::is_covered`].
    pub fn is_covered(&self, position: LogPosition) -> bool {
        self.get_coverage().is_covered(&self.header, position)
    }

    /// Call it before the entry at `position` is added to the history.
    pub(super) fn record_position_jump(&mut self, position: LogPosition) {
        let previous = self.history.get_mark().filter(|_| self.header.has_version_6());
        let Some(Mark { position: previous, .. }) = previous else { return };
        self.recovery.commit_gaps.add_gaps(CommitGap::from_entries(previous, position));
        if previous.term.epoch != position.term.epoch {
            Arc::make_mut(&mut self.recovery.kept_positions).push(previous);
        }
    }
}
