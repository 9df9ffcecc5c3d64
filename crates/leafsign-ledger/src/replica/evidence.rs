//! Compares the marks of the peers and the signers with this replica's history.
//!
//! The heads stop every history that was rolled back. These marks reveal a rollback of the stores
//! themselves (R1).

use leafsign_protocol::{Epoch, LogPosition, Mark, Slot, is_mutant};

use super::marks::{MarkLookupResult, Marks};
use super::messages::{DiskReport, ObservedMarks, PeerStatus};
use super::seal_cause::Loss;
use crate::ReplicaError;
use crate::consensus::{Log, Raft};
use crate::reservations::StoreRecord;
use crate::state::{Header, Seal};

/// What the nodes of one cluster show about its committed entries.
pub struct ClusterEvidence {
    reports: Vec<DiskReport>,
    answered_marks: Vec<Mark>,
}

/// One replica's history, as far as a comparison of marks needs it.
pub struct LocalHistory<'a> {
    pub marks: &'a mut Marks,
    pub raft: &'a Raft,
    pub header: &'a Header,
}

/// What a leader must do about a [`ClusterEvidence`].
#[derive(Debug, Default, Eq, PartialEq)]
pub struct LeaderVerdict {
    /// The replicas that must discard their history, with its last committed entry.
    pub replaced_histories: Vec<(Slot, Mark)>,
    pub response: Option<RollbackResponse>,
}

#[derive(Debug, Eq, PartialEq)]
pub enum RollbackResponse {
    Suspect(Seal),
    /// Without a quorum the leader cannot commit a seal, and its log would win every election.
    Resign,
}

/// Shows that every committed mark of a [`ClusterEvidence`] has been looked up.
#[derive(Debug, Eq, PartialEq)]
pub struct ComparedMarks {
    /// The first of `lost_marks` that no later epoch has superseded.
    pub loss: Option<Loss>,
    pub lost_marks: Vec<Mark>,
    /// The count of the log's entries that some node knows to be committed.
    pub commit_count: u64,
    pub highest_commit: Option<LogPosition>,
}

impl ClusterEvidence {
    /// Keeps what belongs to the cluster `origin`. `observed` is what the replica and its signers know.
    pub fn new(
        origin: Option<Epoch>,
        mut reports: Vec<DiskReport>,
        observed: impl Iterator<Item = ObservedMarks>,
    ) -> Self {
        reports.retain(|report| report.origin.is_none_or(|other| Some(other) == origin));
        let observed = reports.iter().map(|report| report.observed).chain(observed);
        let answered_marks = observed.filter_map(|observed| Some(observed.answered?.mark));
        let answered_marks = answered_marks.filter(|mark| Some(mark.epoch()) >= origin).collect();
        Self { reports, answered_marks }
    }
}

impl ObservedMarks {
    /// Removes the facts about an abandoned generation. They outrank those of this one, and would hide them.
    pub fn remove_abandoned(&mut self, header: &Header) {
        self.answered.take_if(|answered| header.has_abandoned(answered.mark.epoch()));
        self.last_restore.take_if(|epoch| header.has_abandoned(*epoch));
        if header.has_abandoned(self.highest_epoch) {
            self.highest_epoch = Epoch::default();
        }
    }
}

impl LocalHistory<'_> {
    /// `is_covered` returns whether a cold start has skipped the leaves used up to a position.
    pub fn judge_as_leader(
        &mut self,
        ClusterEvidence { reports, answered_marks }: &ClusterEvidence,
        is_covered: impl Fn(LogPosition) -> bool,
    ) -> LeaderVerdict {
        let (log, vote) = (self.raft.get_log(), self.raft.get_vote());
        let mut suspicion = None;
        for mark in answered_marks.iter().filter(|mark| !is_covered(mark.position)) {
            if self.marks.classify(log, mark) == MarkLookupResult::Missing {
                suspicion.get_or_insert(Seal::MissingMark(*mark));
            }
        }
        let (mut replaced_histories, mut disputing_ids) = (Vec::new(), Vec::new());
        for report in reports {
            let Some(kept) = report.kept else { continue };
            let Some(is_replaced) = self.is_history_replaced(report) else { continue };
            match self.marks.classify(log, &kept) {
                MarkLookupResult::Contained | MarkLookupResult::Pending => {}
                MarkLookupResult::Missing if !is_replaced => {
                    disputing_ids.extend((kept.position.ballot() <= vote).then_some(report.id));
                    // A committed entry may have been answered.
                    suspicion.get_or_insert(Seal::MissingMark(kept));
                }
                // A deposed leader lacks its successor's entries, and must not have them discarded.
                _ if kept.position.ballot() > vote && report.seal.is_none() => {}
                _ => replaced_histories.push((report.id.slot, kept)),
            }
        }
        let is_following = |id| {
            id == self.raft.get_id()
                || (reports.iter().any(|report| report.id == id) && !disputing_ids.contains(&id))
        };
        let response = match disputing_ids.is_empty() || log.get_members().has_quorum(is_following)
        {
            true => suspicion.map(RollbackResponse::Suspect),
            false => Some(RollbackResponse::Resign),
        };
        LeaderVerdict { replaced_histories, response }
    }

    /// Compares `evidence` with the log while no group commits. Returns `None` during a lookup.
    pub fn compare_marks(&mut self, evidence: &ClusterEvidence) -> Option<ComparedMarks> {
        let (log, header) = (self.raft.get_log(), self.header);
        let mut marks = evidence.answered_marks.clone();
        for report in &evidence.reports {
            let Some(kept) = report.kept else { continue };
            if !self.is_history_replaced(report)? && Some(kept.epoch()) >= header.origin {
                marks.push(kept);
            }
        }
        let (mut lost_marks, mut commit_count) = (Vec::new(), self.raft.get_commit_count());
        for mark in &marks {
            match self.marks.classify(log, mark) {
                MarkLookupResult::Pending => return None,
                MarkLookupResult::Unknown => {}
                MarkLookupResult::Contained => {
                    commit_count = commit_count.max(mark.position.index + 1)
                }
                MarkLookupResult::Missing => lost_marks.push(*mark),
            }
        }
        // An epoch in the log's tail has judged the earlier histories already.
        let log_epoch = log.get_last_ballot().term.epoch;
        let is_superseded =
            |epoch| header.supersedes(epoch) || (log_epoch > header.epoch && epoch < log_epoch);
        let current_mark = lost_marks.iter().find(|mark| !is_superseded(mark.epoch()));
        let loss = current_mark.map(|mark| Loss::MissingEntry(mark.position));
        let highest_commit = marks.iter().map(|mark| mark.position).max();
        Some(ComparedMarks { loss, lost_marks, commit_count, highest_commit })
    }

    /// Returns whether this history has replaced the different one of `report`, or `None` during a
    /// lookup. A history that sealed itself on meeting this one has answered nothing since they parted.
    fn is_history_replaced(&mut self, report: &DiskReport) -> Option<bool> {
        let (log, header) = (self.raft.get_log(), self.header);
        if report.is_provisional || report.kept.is_some_and(|kept| header.supersedes(kept.epoch()))
        {
            return Some(true);
        }
        match report.seal {
            Some(Seal::MissingMark(mark)) => match self.marks.classify(log, &mark) {
                MarkLookupResult::Pending => None,
                result => Some(result != MarkLookupResult::Missing),
            },
            Some(Seal::HigherOwner(epoch)) => Some(epoch <= header.epoch),
            Some(Seal::HigherBallot(ballot)) => Some(ballot <= log.get_last_ballot()),
            None => Some(false),
        }
    }
}

/// Returns the epoch that has claimed `record`, if it is later than the end of `log`.
pub fn find_later_owner(log: &Log, record: &StoreRecord) -> Option<Epoch> {
    let is_claimed = record.owner > log.get_last_ballot().term.epoch;
    (is_claimed && !is_mutant!(OverwritesClaimedRecord)).then_some(record.owner)
}

/// Fails if `leader` serves another bootstrap's history than `origin`. No catch-up replaces that
/// history, since this replica's disk may hold its only copy.
pub fn check_origin(origin: Option<Epoch>, leader: &PeerStatus) -> Result<(), ReplicaError> {
    match origin.zip(leader.disk.origin) {
        Some((own, serving)) if own != serving => Err(ReplicaError::InvalidConfig(format!(
            "data_dir holds cluster {own}, but the other replicas serve cluster {serving} of \
             another bootstrap; move data_dir aside, and start this replica again"
        ))),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::messages::AnsweredMark;

    /// A replica whose log has five entries.
    struct Fixture {
        marks: Marks,
        raft: Raft,
        header: Header,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                marks: Marks::default(),
                raft: create_raft(create_log(5)),
                header: create_header(),
            }
        }

        fn get_history(&mut self) -> LocalHistory<'_> {
            LocalHistory { marks: &mut self.marks, raft: &self.raft, header: &self.header }
        }

        fn judge_reports(&mut self, reports: &[DiskReport]) -> LeaderVerdict {
            self.get_history().judge_as_leader(&create_evidence(reports, None), |_| false)
        }
    }

    fn create_evidence(reports: &[DiskReport], signer_mark: Option<Mark>) -> ClusterEvidence {
        let answered = signer_mark.map(|mark| AnsweredMark { mark, wall_time_ms: 0 });
        let observed = ObservedMarks { answered, ..ObservedMarks::default() };
        ClusterEvidence::new(Some(ORIGIN), reports.to_vec(), [observed].into_iter())
    }

    fn create_kept_report(slot: u8, kept: Mark) -> DiskReport {
        DiskReport { origin: Some(ORIGIN), kept: Some(kept), ..create_disk_report(slot) }
    }

    fn create_forked_mark() -> Mark {
        create_foreign_mark(create_ballot(ORIGIN, 1), 3)
    }

    #[test]
    fn suspects_a_rollback_for_a_signer_s_missing_mark_unless_a_cold_start_covers_it() {
        let missing = create_forked_mark();
        for (mark, is_covered, expected) in [
            (missing, false, Some(RollbackResponse::Suspect(Seal::MissingMark(missing)))),
            (missing, true, None),
            (create_logged_mark(3), false, None),
            (create_foreign_mark(create_ballot(create_epoch(0), 1), 3), false, None),
        ] {
            let evidence = create_evidence(&[], Some(mark));
            let verdict = Fixture::new().get_history().judge_as_leader(&evidence, |_| is_covered);
            assert_eq!(verdict.response, expected, "{mark:?}");
        }
    }

    #[test]
    fn finds_only_an_owner_after_the_log_s_last_epoch() {
        for (owner, expected) in [(ORIGIN, None), (create_epoch(2), Some(create_epoch(2)))] {
            let record = StoreRecord { owner, ..StoreRecord::default() };
            assert_eq!(find_later_owner(&create_log(1), &record), expected);
        }
    }

    #[test]
    fn resigns_if_the_undisputed_replicas_are_no_quorum() {
        let forked = create_kept_report(1, create_forked_mark());
        let agreeing = create_kept_report(2, create_logged_mark(3));
        let suspicion = RollbackResponse::Suspect(Seal::MissingMark(create_forked_mark()));
        let mut fixture = Fixture::new();
        assert_eq!(fixture.judge_reports(&[forked.clone(), agreeing]).response, Some(suspicion));
        assert_eq!(fixture.judge_reports(&[forked]).response, Some(RollbackResponse::Resign));
    }

    #[test]
    fn ignores_the_history_of_another_cluster() {
        let origin = Some(create_epoch(7));
        let report = DiskReport { origin, ..create_kept_report(1, create_forked_mark()) };
        assert_eq!(
            Fixture::new().judge_reports(std::slice::from_ref(&report)),
            LeaderVerdict::default()
        );
        let leader = create_status(&report, crate::replica::messages::HeadAccess::Missing);
        assert!(check_origin(Some(ORIGIN), &leader).is_err());
        assert!(check_origin(origin, &leader).is_ok() && check_origin(None, &leader).is_ok());
    }

    #[test]
    fn discards_a_restored_history_but_not_the_entries_of_a_later_leader() {
        let mut fixture = Fixture::new();
        fixture.header.last_restore = Some(create_epoch(2));
        let later = create_foreign_mark(create_ballot(ORIGIN, 2), 9);
        let reports = [create_kept_report(1, create_forked_mark()), create_kept_report(2, later)];
        let replaced_histories = vec![(Slot(1), create_forked_mark())];
        let expected = LeaderVerdict { replaced_histories, response: None };
        assert_eq!(fixture.judge_reports(&reports), expected);
    }

    #[test]
    fn history_that_met_a_third_one_never_counts_as_sealed() {
        let old_mark = create_logged_mark(5);
        let report =
            DiskReport { seal: Some(Seal::MissingMark(old_mark)), ..create_disk_report(1) };
        for is_contained in [false, true] {
            let raft = create_raft(Log::new(Some(create_logged_mark(9)), create_members()));
            let mut fixture = Fixture { raft, ..Fixture::new() };
            assert_eq!(fixture.get_history().is_history_replaced(&report), None);
            fixture.marks.record_result(old_mark, Some(is_contained));
            assert_eq!(fixture.get_history().is_history_replaced(&report), Some(is_contained));
        }
    }

    #[test]
    fn counts_contained_marks_as_commits_and_missing_ones_as_a_loss() {
        let (mut fixture, missing) = (Fixture::new(), create_forked_mark());
        let evidence =
            create_evidence(&[create_kept_report(1, create_logged_mark(2))], Some(missing));
        let expected = ComparedMarks {
            loss: Some(Loss::MissingEntry(missing.position)),
            lost_marks: vec![missing],
            commit_count: 3,
            highest_commit: Some(missing.position),
        };
        assert_eq!(fixture.get_history().compare_marks(&evidence), Some(expected));

        fixture.header.last_restore = Some(create_epoch(2));
        let compared = fixture.get_history().compare_marks(&evidence).unwrap();
        assert_eq!((compared.loss, compared.lost_marks), (None, vec![missing]));
    }

    #[test]
    fn completes_no_comparison_before_a_compacted_mark_is_looked_up() {
        let raft = create_raft(Log::new(Some(create_logged_mark(9)), create_members()));
        let (mut fixture, mark) = (Fixture { raft, ..Fixture::new() }, create_logged_mark(5));
        let evidence = create_evidence(&[], Some(mark));
        assert_eq!(fixture.get_history().compare_marks(&evidence), None);
        fixture.marks.record_result(mark, Some(false));
        assert_eq!(fixture.get_history().compare_marks(&evidence).unwrap().lost_marks, [mark]);
    }
}
