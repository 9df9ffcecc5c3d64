//! Combines what the replicas and the signers show into the [`NodeReport`] of a diagnosis or a cold start.

use std::time::Duration;

use leafsign_protocol::{LogPosition, Slot, SlotSet};

use super::coordinator::Participants;
use super::report::NodeReport;
use crate::ReplicaConfig;
use crate::consensus::Raft;
use crate::replica::evidence::ComparedMarks;
use crate::replica::io::Now;
use crate::replica::messages::ObservedMarks;
use crate::replica::peers::Peers;
use crate::replica::seal_cause::Loss;
use crate::reservations::Head;
use crate::state::{Header, Seal};

pub struct NodeSurvey<'a> {
    pub config: &'a ReplicaConfig,
    pub now: Now,
    pub raft: &'a Raft,
    pub header: &'a Header,
    pub peers: &'a Peers,
    /// The latest known replicas.
    pub slots: SlotSet,
    pub voter_slots: SlotSet,
    /// The other replicas that do not answer.
    pub missing_slots: Vec<Slot>,
    /// The heads that this replica and the answering peers report, and those read from the stores.
    pub current_heads: Vec<Head>,
    pub seal: Option<Seal>,
    /// Of this replica and of every peer that it has heard.
    pub observed: ObservedMarks,
    /// Whether a node's process has served, and has seen no clock gap since (S7).
    pub has_witness: bool,
    pub common_version: u32,
}

impl NodeSurvey<'_> {
    pub fn create_report(&self, participants: &Participants, marks: ComparedMarks) -> NodeReport {
        let ComparedMarks { loss, lost_marks, commit_count, highest_commit } = marks;
        let (now, log) = (self.now.monotonic, self.raft.get_log());
        let log_epoch = log.get_last_ballot().term.epoch;
        let later_restore = self.observed.last_restore.filter(|epoch| *epoch > log_epoch);
        let last = log.get_last().map(|mark| mark.position);
        let mut heard_peers = self.peers.list_known().filter(|peer| peer.has_recent_contact(now));
        let higher_peer = heard_peers.find(|peer| peer.get_status().disk.last > last);
        let peer_epochs = self.peers.list_known().filter_map(|peer| peer.highest_mark_epoch);
        NodeReport {
            slots: self.slots,
            timing: self.config.timing,
            slot: self.config.slot,
            wall_time_ms: self.now.wall_time_ms,
            participants: participants.list_reports().cloned().collect(),
            higher_replica: higher_peer.map(|peer| peer.get_slot()),
            forked_replicas: self.list_forked_replicas(now),
            observed: self.observed,
            has_continuous_uptime: self.has_witness,
            loss: self.seal.map(Loss::from).or(loss).or(later_restore.map(Loss::LaterEpoch)),
            commit_count,
            highest_commit,
            highest_mark_epoch: peer_epochs.chain(highest_commit.map(|it| it.term.epoch)).max(),
            voters: self.has_comparable_heads(highest_commit).then(|| log.get_members().clone()),
            lost_marks,
            common_version: self.common_version,
        }
    }

    /// Returns whether a quorum of the heads of the log's voters has held `highest_commit`.
    fn has_comparable_heads(&self, highest_commit: Option<LogPosition>) -> bool {
        let log = self.raft.get_log();
        let (log_epoch, last) = (log.get_last_ballot().term.epoch, log.get_last());
        self.header.has_heads()
            && highest_commit.is_some_and(|commit| commit.term.epoch == log_epoch)
            // Other voters have committed the entries that the log lacks, if the replicas have changed since.
            && (highest_commit <= last.map(|mark| mark.position)
                || self.voter_slots.iter().eq(self.slots.iter()))
    }

    /// Returns the voters whose heads have marked another fork that may be committed. A revert can have
    /// removed that fork from every disk that answers, and a restore then destroys none of its entries.
    fn list_forked_replicas(&self, now: Duration) -> Vec<Slot> {
        let (log, has_mark_limit) = (self.raft.get_log(), self.header.has_version_4());
        let mut slots =
            self.raft.list_forked_voters(self.current_heads.iter().copied(), has_mark_limit);
        if !self.peers.list_answering(now).any(|peer| peer.may_hold_other_fork(log)) {
            slots.retain(|slot| self.missing_slots.contains(slot));
        }
        Vec::from_iter(slots)
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::Mark;

    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::messages::HeadAccess;

    /// Slot 0 has five entries. Slot 1 answers, and its log ends at `peer_mark`.
    fn create_survey_report(
        peer_mark: Mark,
        highest_commit: Mark,
        edit_survey: impl FnOnce(&mut NodeSurvey<'_>),
    ) -> NodeReport {
        let mut report = create_report(&create_voter_status(create_head(1, Some(peer_mark))));
        report.details.0.last_mark = Some(peer_mark);
        let mut survey = NodeSurvey {
            config: &create_config(),
            now: Now::default(),
            raft: &create_raft(create_log(5)),
            header: &create_header(),
            peers: &create_peers([report]),
            slots: SlotSet::from_count(3),
            voter_slots: SlotSet::from_count(3),
            missing_slots: vec![Slot(2)],
            current_heads: Vec::new(),
            seal: None,
            observed: ObservedMarks::default(),
            has_witness: false,
            common_version: 5,
        };
        edit_survey(&mut survey);
        let own = (create_disk_report(0), HeadAccess::Missing);
        let highest_commit = Some(highest_commit.position);
        let marks =
            ComparedMarks { loss: None, lost_marks: Vec::new(), commit_count: 0, highest_commit };
        survey.create_report(&Participants::new(std::iter::empty(), own), marks)
    }

    #[test]
    fn reports_a_later_restore_as_a_loss_and_names_a_higher_log() {
        let (last, later) = (create_logged_mark(4), create_logged_mark(5));
        let report = create_survey_report(last, last, |it| it.observed.last_restore = Some(ORIGIN));
        assert_eq!((report.loss, report.higher_replica), (None, None));
        let epoch = create_epoch(2);
        let report = create_survey_report(later, last, |it| it.observed.last_restore = Some(epoch));
        assert_eq!(
            (report.loss, report.higher_replica),
            (Some(Loss::LaterEpoch(epoch)), Some(Slot(1)))
        );
    }

    #[test]
    fn compares_heads_only_with_a_commit_of_the_same_epoch_and_voters() {
        let (last, later) = (create_logged_mark(4), create_logged_mark(5));
        let other_epoch = create_foreign_mark(create_ballot(create_epoch(0), 1), 2);
        for (commit, slot_count, expected) in
            [(last, 4, true), (later, 3, true), (later, 4, false), (other_epoch, 3, false)]
        {
            let slots = SlotSet::from_count(slot_count);
            let report = create_survey_report(last, commit, |survey| survey.slots = slots);
            assert_eq!(report.voters.is_some(), expected, "{commit:?} with {slot_count} replicas");
        }
    }

    #[test]
    fn omits_an_answering_forked_voter_if_no_answering_disk_holds_the_fork() {
        let (last, forked) =
            (create_logged_mark(4), create_foreign_mark(create_ballot(ORIGIN, 1), 4));
        let list_forked = |peer_mark| {
            let heads = Vec::from([1, 2].map(|slot| create_head(slot, Some(forked))));
            create_survey_report(peer_mark, last, |it| it.current_heads = heads).forked_replicas
        };
        assert_eq!(list_forked(forked), [Slot(1), Slot(2)]);
        assert_eq!(list_forked(last), [Slot(2)]);
    }
}
