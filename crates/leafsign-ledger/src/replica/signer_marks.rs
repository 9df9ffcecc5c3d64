//! What follows for one signer if this replica's history lacks that signer's mark.
//!
//! An unauthenticated mark may be invented, so it seals the ledger only for its own signer. It may also
//! be the only evidence of a rollback, so no reply replaces it.

use leafsign_protocol::Mark;
use leafsign_protocol::signer::Readiness;

use super::evidence::LocalHistory;
use super::marks::MarkLookupResult;
use crate::consensus::Log;
use crate::state::{Coverage, Header};

/// The comparison of a heartbeat's mark with this replica's history.
pub struct ComparedSignerMark {
    result: MarkLookupResult,
    /// The mark, if it is unauthenticated and so counts for no other node.
    ignored_mark: Option<Mark>,
    /// Whether the mark can be missing only because this follower lags.
    may_lag: bool,
}

impl ComparedSignerMark {
    /// `coverage` and `applied_mark` are those of `history.header`. `is_ignored` is whether `mark` counts
    /// for no other node.
    pub fn new(
        history: LocalHistory<'_>,
        coverage: &Coverage,
        applied_mark: Option<Mark>,
        mark: Option<Mark>,
        is_ignored: bool,
    ) -> Self {
        let LocalHistory { marks, raft, header } = history;
        let result = match mark {
            Some(mark) if !coverage.is_obsolete(header, mark) => {
                marks.classify(raft.get_log(), &mark)
            }
            _ => MarkLookupResult::Contained,
        };
        let may_lag = !raft.is_leader() && mark > applied_mark;
        Self { result, ignored_mark: mark.filter(|_| is_ignored), may_lag }
    }

    /// Returns whether a reply may replace the mark, which erases it as evidence.
    pub fn may_replace(&self) -> bool {
        matches!(self.result, MarkLookupResult::Contained | MarkLookupResult::Unknown)
    }

    /// Returns whether the mark is unauthenticated, and the history lacks it.
    pub fn is_ignored_and_missing(&self) -> bool {
        self.ignored_mark.is_some() && self.result == MarkLookupResult::Missing
    }

    /// Returns whether the signer's uptime may count as evidence against a restore of the stores (S7).
    pub fn may_be_witness(&self) -> bool {
        self.ignored_mark.is_none() || self.may_replace()
    }

    /// Returns the replica's `readiness` for this signer.
    pub fn restrict_readiness(&self, readiness: Readiness) -> Readiness {
        match (readiness, self.ignored_mark, self.result) {
            (Readiness::Ready, Some(mark), MarkLookupResult::Missing) if !self.may_lag => {
                Readiness::Sealed(format!(
                    "the ledger lacks this signer's unauthenticated mark at {}; other signers may still serve, \
                     see \"A signer has a missing mark\" in docs/operating/recovery.md",
                    mark.position
                ))
            }
            (Readiness::Ready, Some(_), MarkLookupResult::Pending) => Readiness::NotReady,
            (readiness, ..) => readiness,
        }
    }
}

/// Returns whether the history up to `applied_mark` contradicts the `mark` of a submission, whose reply
/// would replace that mark.
pub fn contradicts_mark(
    log: &Log,
    (header, coverage): (&Header, &Coverage),
    applied_mark: Option<Mark>,
    mark: Mark,
) -> bool {
    match header.supersedes(mark.epoch()) && !coverage.is_kept(mark.position) {
        true => !coverage.is_obsolete(header, mark) && log.contains(&mark) != Some(true),
        false => Some(mark) <= applied_mark && log.contains(&mark) == Some(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::marks::Marks;
    use crate::reservations::CommitGap;

    /// The follower has applied the entries up to index 4, and compacted those up to index 2.
    fn compare_mark(header: &Header, mark: Mark, is_ignored: bool) -> ComparedSignerMark {
        compare_with_coverage(header, &Coverage::default(), mark, is_ignored)
    }

    fn compare_with_coverage(
        header: &Header,
        coverage: &Coverage,
        mark: Mark,
        is_ignored: bool,
    ) -> ComparedSignerMark {
        let mut raft = create_raft(create_log(5));
        raft.compact_log(3, 0);
        let history = LocalHistory { marks: &mut Marks::default(), raft: &raft, header };
        ComparedSignerMark::new(
            history,
            coverage,
            Some(create_logged_mark(4)),
            Some(mark),
            is_ignored,
        )
    }

    fn create_forked_mark(index: u64) -> Mark {
        create_foreign_mark(create_ballot(ORIGIN, 1), index)
    }

    #[test]
    fn seals_for_a_signer_whose_unauthenticated_mark_is_missing_and_keeps_that_mark() {
        let compared = compare_mark(&create_header(), create_forked_mark(3), true);
        assert!(matches!(compared.restrict_readiness(Readiness::Ready), Readiness::Sealed(_)));
        assert!(compared.is_ignored_and_missing());
        assert!(!compared.may_replace() && !compared.may_be_witness());
    }

    #[test]
    fn keeps_a_missing_authentic_mark_for_the_leader_to_judge() {
        let compared = compare_mark(&create_header(), create_forked_mark(3), false);
        assert_eq!(compared.restrict_readiness(Readiness::Ready), Readiness::Ready);
        assert!(!compared.may_replace() && !compared.is_ignored_and_missing());
    }

    #[test]
    fn serves_behind_a_later_mark_but_not_during_a_lookup() {
        for (index, expected) in [(9, Readiness::Ready), (1, Readiness::NotReady)] {
            let compared = compare_mark(&create_header(), create_forked_mark(index), true);
            assert_eq!(compared.restrict_readiness(Readiness::Ready), expected);
            assert!(!compared.may_replace() && !compared.may_be_witness());
        }
    }

    #[test]
    fn replaces_a_mark_that_a_restore_has_superseded() {
        let header = Header { last_restore: Some(create_epoch(2)), ..create_header() };
        let compared = compare_mark(&header, create_forked_mark(3), true);
        assert_eq!(compared.restrict_readiness(Readiness::Ready), Readiness::Ready);
        assert!(compared.may_replace() && compared.may_be_witness());
    }

    /// A follower's reply can reach the signer before its heartbeat reaches the leader.
    #[test]
    fn keeps_a_mark_that_the_restore_has_not_covered() {
        let header = Header { last_restore: Some(create_epoch(2)), ..create_header() };
        let (mark, covered_position) = (create_forked_mark(3), create_logged_mark(2).position);
        let mut with_gap = Coverage::default();
        with_gap.commit_gaps.add_gaps([CommitGap::from_restore(covered_position, create_epoch(2))]);
        let with_position =
            Coverage { covered_position: Some(covered_position), ..Default::default() };
        for coverage in [with_gap, with_position] {
            assert!(!compare_with_coverage(&header, &coverage, mark, false).may_replace());
            assert!(contradicts_mark(&create_log(5), (&header, &coverage), None, mark));
        }
    }

    #[test]
    fn only_the_applied_entries_of_a_current_epoch_contradict_a_submission() {
        let (log, header, applied) = (create_log(5), create_header(), Some(create_logged_mark(3)));
        let coverage = Coverage::default();
        let marks = [create_forked_mark(2), create_logged_mark(2), create_forked_mark(4)];
        assert_eq!(
            marks.map(|mark| contradicts_mark(&log, (&header, &coverage), applied, mark)),
            [true, false, false]
        );
        let restored = Header { last_restore: Some(create_epoch(2)), ..header };
        assert!(!contradicts_mark(&log, (&restored, &coverage), applied, marks[0]));
    }
}
