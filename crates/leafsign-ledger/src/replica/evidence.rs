//! The leader compares the marks of its peers and signers with its history.
//!
//! The heads stop every history that was rolled back. These marks reveal a rollback of the stores
//! themselves (R1).

use leafsign_protocol::Priority;

use super::marks::{MarkLookupResult, Marks};
use super::messages::{AnsweredMark, DiskReport, PeerMessage};
use super::{Action, Phase, Replica};
use crate::consensus::Log;
use crate::state::{Header, Seal};

impl Replica {
    pub(super) fn check_evidence(&mut self, actions: &mut Vec<Action>) {
        let Phase::Leading(leader) = &self.phase else { return };
        let header = leader.get_state().header;
        let reports = self.peers.list_statuses(self.now.monotonic).map(|status| &status.disk);
        let reports: Vec<_> = reports
            .filter(|report| report.origin.is_none_or(|origin| Some(origin) == header.origin))
            .cloned()
            .collect();
        let mut marks = Vec::from_iter(self.list_answered_marks(&reports).iter().map(|it| it.mark));
        marks.retain(|mark| {
            Some(mark.epoch()) >= header.origin && !leader.get_state().is_covered(mark.position)
        });
        let mut suspicion = None;
        for mark in marks {
            if self.marks.classify(self.raft.get_log(), &mark) == MarkLookupResult::Missing {
                suspicion.get_or_insert(Seal::MissingMark(mark));
            }
        }
        let mut disputing_ids = Vec::new();
        for report in &reports {
            let Some(kept) = report.kept else { continue };
            let Some(is_replaced) = self.is_history_replaced(&header, report) else { continue };
            match self.marks.classify(self.raft.get_log(), &kept) {
                MarkLookupResult::Contained | MarkLookupResult::Pending => {}
                MarkLookupResult::Missing if !is_replaced => {
                    disputing_ids.extend(
                        (kept.position.ballot() <= self.raft.get_vote()).then_some(report.id),
                    );
                    // A committed entry may have been answered.
                    suspicion.get_or_insert(Seal::MissingMark(kept));
                }
                // A deposed leader lacks its successor's entries, and must not have them discarded.
                _ if kept.position.ballot() > self.raft.get_vote() && report.seal.is_none() => {}
                _ => self.send_to_peer(
                    report.id.slot,
                    Priority::Control,
                    PeerMessage::DiscardHistory { kept },
                    actions,
                ),
            }
        }
        // Without a quorum this leader cannot commit a seal, and its log would win every election.
        let is_following = |id| {
            id == self.raft.get_id()
                || (reports.iter().any(|report| report.id == id) && !disputing_ids.contains(&id))
        };
        if !disputing_ids.is_empty() && !self.raft.get_log().get_members().has_quorum(is_following)
        {
            return self.raft.resign(self.now.monotonic);
        }
        if let Some((suspicion, leader)) = suspicion.zip(self.get_leader()) {
            leader.suspect_rollback(suspicion);
        }
    }

    /// Returns the marks of this replica, of its signers, and of those that `reports` have heard.
    pub(super) fn list_answered_marks(&self, reports: &[DiskReport]) -> Vec<AnsweredMark> {
        let signers =
            self.signers.list_connected().map(|connection| connection.get_observed_marks());
        let evidence = reports
            .iter()
            .map(|report| report.observed)
            .chain(signers)
            .chain([self.get_observed_marks()]);
        evidence.filter_map(|evidence| evidence.answered).collect()
    }

    /// Returns whether the history of `header` has taken the place of the different one of `report`,
    /// or `None` while a mark is being looked up.
    pub(super) fn is_history_replaced(
        &mut self,
        header: &Header,
        report: &DiskReport,
    ) -> Option<bool> {
        if report.is_provisional || report.kept.is_some_and(|kept| header.supersedes(kept.epoch()))
        {
            return Some(true);
        }
        is_other_history_sealed(&mut self.marks, self.raft.get_log(), header, report.seal)
    }
}

/// A history that sealed itself on meeting that of `log` has answered nothing since they parted.
fn is_other_history_sealed(
    marks: &mut Marks,
    log: &Log,
    header: &Header,
    seal: Option<Seal>,
) -> Option<bool> {
    match seal {
        Some(Seal::MissingMark(mark)) => match marks.classify(log, &mark) {
            MarkLookupResult::Pending => None,
            relation => Some(relation != MarkLookupResult::Missing),
        },
        Some(Seal::HigherOwner(epoch)) => Some(epoch <= header.epoch),
        Some(Seal::HigherBallot(ballot)) => Some(ballot <= log.get_last_ballot()),
        None => Some(false),
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{LogPosition, Mark};

    use super::*;

    #[test]
    fn history_that_met_a_third_one_never_counts_as_sealed() {
        let create_mark =
            |index| Mark { position: LogPosition { index, ..Default::default() }, hash: [1; 16] };
        let (log, old_mark) = (Log::new(Some(create_mark(9)), Default::default()), create_mark(5));
        let seal = Some(Seal::MissingMark(old_mark));
        for is_contained in [false, true] {
            let (mut marks, header) = (Marks::default(), Header::default());
            assert_eq!(is_other_history_sealed(&mut marks, &log, &header, seal), None);
            marks.record_result(old_mark, Some(is_contained));
            assert_eq!(
                is_other_history_sealed(&mut marks, &log, &header, seal),
                Some(is_contained)
            );
        }
    }
}
