//! The branches that an unreported rollback of the stores has lost.
//!
//! `UnreportedStoreRollback` exempts only a conflict between an entry of such a branch and a history
//! that lacks the branch. It exempts no leaf that two generations use. The run continues, and every other
//! conflict is a violation.

use leafsign_protocol::Mark;

use super::{Checker, get_generation};

/// The entries from `first` on that were logged by `lost_at_ms`.
#[derive(Clone, Copy)]
pub(super) struct LostBranch {
    first: Mark,
    lost_at_ms: u64,
}

impl Checker {
    /// Call it when `mark` is committed although its history lacks the commit `earlier`. Returns
    /// whether a rollback explains that: it takes from the heads only what was logged before it.
    pub(super) fn record_fork(&mut self, now_ms: u64, earlier: Mark, mark: Mark) -> bool {
        let first = self.history.find_first_own_mark(earlier, mark);
        let marks = first.into_iter().chain(self.history.find_first_own_mark(mark, earlier));
        let is_explained = !self.causes.is_rollback_tolerated
            && marks.into_iter().any(|mark| self.precedes_store_rollback(mark));
        if is_explained {
            self.record_lost_branches(now_ms, mark);
        }
        is_explained
    }

    /// Call it when the cold start at `start` is committed. If it has trusted stores that were rolled
    /// back, it does not cover the commits that its history lacks.
    pub(super) fn record_cold_start(&mut self, start: Mark) {
        let Some(rollback_ms) = self.trusted_rollbacks.remove(&start) else { return };
        self.record_lost_branches(rollback_ms, start);
    }

    /// Returns whether `mark` was logged before the last rollback of a store.
    pub(super) fn precedes_store_rollback(&self, mark: Mark) -> bool {
        Some(self.history.get_entry(mark).logged_at_ms) <= self.causes.store_rollback_ms
    }

    /// Returns whether `mark` is on a lost branch that the history of `last` lacks.
    pub(super) fn is_lost_in_rollback(&self, mark: Mark, last: Mark) -> bool {
        self.lost_branches.iter().any(|LostBranch { first, lost_at_ms }| {
            self.history.get_entry(mark).logged_at_ms <= *lost_at_ms
                && self.history.is_ancestor(*first, mark)
                && !self.history.is_ancestor(*first, last)
        })
    }

    /// Returns whether the history of one entry has lost the other.
    pub(super) fn is_separated_by_rollback(&self, first: Mark, second: Mark) -> bool {
        self.is_lost_in_rollback(first, second) || self.is_lost_in_rollback(second, first)
    }

    /// Returns the first of the `conflicts` with the entry `mark` that is not exempt, and counts the
    /// exempt ones before it. Each has the entry that caused it.
    pub(super) fn find_unexplained_conflict<T>(
        &mut self,
        mark: Mark,
        conflicts: Vec<(Mark, T)>,
    ) -> Option<T> {
        for (other, conflict) in conflicts {
            if get_generation(other) != get_generation(mark)
                || !self.is_separated_by_rollback(other, mark)
            {
                return Some(conflict);
            }
            self.count_event("exemption.UnreportedStoreRollback");
        }
        None
    }

    /// A snapshot can be on a branch that an earlier rollback has lost, so this takes every committed
    /// branch that the history of `last` lacks.
    fn record_lost_branches(&mut self, lost_at_ms: u64, last: Mark) {
        self.count_event("limit.UnreportedStoreRollback");
        let history = &self.history;
        let first_marks = history.list_committed_marks().filter(|mark| {
            let parent = history.get_entry(*mark).parent;
            !history.is_ancestor(*mark, last)
                && parent.is_none_or(|parent| history.is_ancestor(parent, last))
        });
        let branches = first_marks.map(|first| LostBranch { first, lost_at_ms });
        self.lost_branches.extend(branches);
    }
}
