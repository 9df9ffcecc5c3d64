//! The branches that an unreported rollback of the stores has lost.
//!
//! `UnreportedStoreRollback` exempts only a conflict between an entry of such a branch and a history
//! that lacks the branch. It exempts no leaf that two generations use. The run continues, and every other
//! conflict is a violation.

use leafsign_ledger::state::{Decision, KeyIndex};
use leafsign_protocol::Mark;

use super::{Checker, get_generation};
use crate::simulator::report::{Property, Violation, ensure};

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

    /// Checks that the entry `mark` freezes `suspect_keys` once, only keys of earlier generations, and
    /// only for an entry of such a generation that a rollback has taken from the stores (R7).
    pub(super) fn check_suspect_keys(
        &mut self,
        mark: Mark,
        lost_mark: Mark,
        suspect_keys: &[KeyIndex],
        description: &str,
    ) -> Result<(), Violation> {
        self.count_event("suspect_keys_from_unread_stores");
        let (history, generation) = (&self.history, get_generation(mark));
        // A `lost_mark` in a gap of the record has no hash.
        let mut marks = history.list_marks_at(lost_mark.position.index);
        let has_cause = self.causes.may_fork
            && get_generation(lost_mark) < generation
            && marks.any(|it| it.position == lost_mark.position && self.may_be_rolled_back(it));
        ensure(has_cause, Property::Progress, || format!("without a cause: {description}"))?;

        let is_repetition = |decision: &Decision| matches!(decision, Decision::SuspectKeys { lost_mark: other, .. } if *other >= lost_mark);
        let parent = history.get_entry(mark).parent;
        let mut earlier = parent.into_iter().flat_map(|it| history.list_decisions_backward(it));
        ensure(!earlier.any(|(_, decision)| is_repetition(decision)), Property::Progress, || {
            format!("a second time: {description}")
        })?;

        let public_keys = &history.get_outline(mark).public_keys;
        suspect_keys.iter().map(|it| &self.keys[&public_keys[it.0 as usize]]).try_for_each(|key| {
            ensure(key.created_generation < generation, Property::Progress, || {
                format!("key {} is of generation {generation}, but: {description}", key.name)
            })
        })
    }

    /// Returns whether a rollback can have left the stores with a history that lacks `mark`. The stores of
    /// later generations are intact, and each snapshot has the commits from before it.
    fn may_be_rolled_back(&self, mark: Mark) -> bool {
        let committed_at_ms = self.history.get_entry(mark).committed_at_ms.unwrap_or(u64::MAX);
        let is_beside_lost_branch =
            || self.lost_branches.iter().any(|it| self.is_lost_in_rollback(it.first, mark));
        self.causes.rolled_back_generation >= Some(get_generation(mark))
            && self.causes.oldest_store_snapshot_ms.is_some_and(|it| it <= committed_at_ms)
            && (self.precedes_store_rollback(mark) || is_beside_lost_branch())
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
