//! Predicts whether an election can succeed although a quorum must survive one store's rollback (H10).

use leafsign_protocol::{ReplicaId, Slot, SlotSet};

use super::diagnosis::{Diagnosis, GroupView};
use super::report::{HeadsAssessment, NodeReport};
use crate::consensus::{Confirmation, Raft};
use crate::replica::messages::PeerStatus;
use crate::replica::peers::Peers;
use crate::replica::seal_cause::SealCause;
use crate::replica::single_rollback::{can_one_domain_explain_commit, is_one_domain_behind};
use crate::reservations::Head;

pub struct QuorumForecast<'a> {
    pub raft: &'a Raft,
    pub peers: &'a Peers,
    pub voter_slots: SlotSet,
    /// Commits before cluster version 4 did not wait for confirmed voters.
    pub has_version_4: bool,
}

#[derive(Debug, Eq, PartialEq)]
pub struct OutageDiagnosis {
    pub diagnosis: Diagnosis,
    /// Whether a majority would vote, but is a quorum only after an operator's confirmation.
    pub needs_operator: bool,
}

impl QuorumForecast<'_> {
    /// Returns how this log would count a vote of the process that last reported for `slot`.
    pub fn predict_confirmation(&self, slot: Slot) -> Confirmation {
        match self.peers.find_peer(slot) {
            Some(peer) => {
                let incarnation = peer.find_incarnation().map(|report| report.incarnation);
                self.raft.classify_vote(slot, incarnation)
            }
            None => self.raft.get_confirmation(),
        }
    }

    /// Compares the heads in `statuses` with the highest commit (S7). At `accepted_commit_count`, an
    /// operator has asserted that only one store was rolled back.
    pub fn assess_heads(
        &self,
        nodes: &NodeReport,
        statuses: &[&PeerStatus],
        accepted_commit_count: Option<u64>,
    ) -> HeadsAssessment {
        let heads = Vec::from_iter(statuses.iter().filter_map(|status| status.find_head()));
        let is_confirmed =
            |head: &Head| self.predict_confirmation(head.id.slot) == Confirmation::Confirmed;
        let (members, regions) = (self.raft.get_log().get_members(), self.raft.get_regions());
        let is_tolerated = self.has_version_4
            && is_one_domain_behind(members, regions, &heads, nodes.highest_commit, is_confirmed);
        let is_accepted = accepted_commit_count == Some(nodes.commit_count);
        match nodes.assess_heads(&heads) {
            HeadsAssessment::Behind if is_tolerated || is_accepted => HeadsAssessment::Current,
            assessment => assessment,
        }
    }

    /// Adds the rule for confirmed voters to [`GroupView::diagnose_group`]. `peer_heads` are those in
    /// the stores, to which a candidate could write a proxy vote.
    pub fn diagnose_outage(&self, view: &GroupView<'_>, peer_heads: &[Head]) -> OutageDiagnosis {
        let unconfirmed =
            self.find_unconfirmed_quorum(view, peer_heads).filter(|_| !view.needs_migration);
        let diagnosis = match (view.diagnose_group(), unconfirmed) {
            // The highest log coordinates even if only the others have usable heads.
            (_, Some(cause)) if view.may_campaign && view.statuses[0].disk.seal.is_none() => {
                Diagnosis::Sealed(cause)
            }
            (Diagnosis::Sealed(_), _) if self.may_be_single_rollback(view) => {
                Diagnosis::Sealed(SealCause::HeadsBehind)
            }
            (diagnosis, _) => diagnosis,
        };
        OutageDiagnosis { diagnosis, needs_operator: unconfirmed.is_some() }
    }

    /// Returns whether the heads lack a commit as they would after the rollback of one store or region,
    /// beside a replica that lagged. Every voter would vote for this log, so H10 covers that case.
    fn may_be_single_rollback(&self, view: &GroupView<'_>) -> bool {
        let (members, commit) = (view.log.get_members(), view.nodes.highest_commit);
        let heads = Vec::from_iter(view.statuses.iter().filter_map(|it| it.find_owned_head()));
        let is_counted =
            |head: &Head| members.is_promoted(head.id) && view.is_vote_counted(head.id);
        let is_unanimous = heads.len() == self.voter_slots.len() && heads.iter().all(is_counted);
        let has_lagging_replica = view.statuses.iter().any(|status| status.disk.last < commit);
        self.has_version_4
            && view.heads == HeadsAssessment::Behind
            && view.nodes.loss.is_none()
            && is_unanimous
            && has_lagging_replica
            && can_one_domain_explain_commit(members, self.raft.get_regions(), &heads, commit)
    }

    /// Returns the cause if `view` predicts a majority that is no quorum, even with `peer_heads`.
    fn find_unconfirmed_quorum(
        &self,
        view: &GroupView<'_>,
        peer_heads: &[Head],
    ) -> Option<SealCause> {
        // The votes of the next campaign are newer than every running incarnation.
        let predict_own_vote = |voter: ReplicaId| {
            view.is_vote_counted(voter).then(|| self.predict_confirmation(voter.slot).to_current())
        };
        let predict_vote = |voter: ReplicaId| {
            let head = peer_heads.iter().find(|it| it.id == voter && self.raft.can_use_head(it));
            predict_own_vote(voter).or(head.map(Confirmation::from_proxied_head))
        };
        let has_majority = view.log.get_members().has_quorum(|voter| view.is_vote_counted(voter));
        if !has_majority || self.raft.has_confirmed_quorum(predict_vote) {
            return None;
        }
        let find_own_vote = |slot: &Slot| {
            let mut ids = view.statuses.iter().map(|status| status.disk.id);
            let is_promoted = |id: &ReplicaId| view.log.get_members().is_promoted(*id);
            ids.find(|id| id.slot == *slot).filter(is_promoted).and_then(predict_own_vote)
        };
        let is_unconfirmed =
            |slot: &Slot| find_own_vote(slot).is_some_and(|it| it != Confirmation::Confirmed);
        Some(SealCause::Unconfirmed {
            restarted_slot: self.voter_slots.iter().find(is_unconfirmed)?,
            absent_slot: self.voter_slots.iter().find(|slot| find_own_vote(slot).is_none())?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    const COMMIT_INDEX: u64 = 4;

    /// Restarted replicas, of which slot 0 has the log up to [`COMMIT_INDEX`].
    struct Fixture {
        statuses: Vec<PeerStatus>,
        has_version_4: bool,
        accepted_commit_count: Option<u64>,
    }

    impl Fixture {
        /// Takes the index at which the head and the log of each answering slot end.
        fn new(indexes: &[u64]) -> Self {
            let create = |(slot, index): (u8, &u64)| {
                create_voter_status(create_head(slot, Some(create_logged_mark(*index))))
            };
            let statuses = (0..).zip(indexes).map(create).collect();
            Self { statuses, has_version_4: true, accepted_commit_count: None }
        }

        fn diagnose_outage(&self, peer_heads: &[Head]) -> OutageDiagnosis {
            let own_head = self.statuses[0].find_head().unwrap();
            let raft = create_restarted_raft(create_log(COMMIT_INDEX + 1), own_head);
            let forecast = QuorumForecast {
                raft: &raft,
                peers: &create_peers(self.statuses[1..].iter().map(create_report)),
                voter_slots: SlotSet::from_count(3),
                has_version_4: self.has_version_4,
            };
            let nodes = NodeReport {
                commit_count: COMMIT_INDEX + 1,
                highest_commit: Some(create_logged_mark(COMMIT_INDEX).position),
                voters: Some(create_members().into()),
                ..create_node_report(0)
            };
            let statuses = Vec::from_iter(&self.statuses);
            let heads = forecast.assess_heads(&nodes, &statuses, self.accepted_commit_count);
            let view = GroupView {
                has_heads: true,
                needs_migration: false,
                log: raft.get_log(),
                statuses: &statuses,
                delayed_slots: &[],
                nodes: &nodes,
                heads,
                may_campaign: heads == HeadsAssessment::Current,
                has_empty_stores: false,
                later_stores_loss: None,
            };
            forecast.diagnose_outage(&view, peer_heads)
        }

        fn get_diagnosis(&self) -> Diagnosis {
            self.diagnose_outage(&[]).diagnosis
        }
    }

    #[test]
    fn needs_an_operator_for_a_restarted_majority_unless_the_absent_head_can_vote_by_proxy() {
        let fixture = Fixture::new(&[4, 4]);
        let cause = SealCause::Unconfirmed { restarted_slot: Slot(0), absent_slot: Slot(2) };
        let sealed = OutageDiagnosis { diagnosis: Diagnosis::Sealed(cause), needs_operator: true };
        let electable = OutageDiagnosis { diagnosis: Diagnosis::Electable, needs_operator: false };
        let [usable, ahead] = [4, 5].map(|index| create_head(2, Some(create_logged_mark(index))));
        assert_eq!(fixture.diagnose_outage(&[]), sealed);
        assert_eq!(fixture.diagnose_outage(&[ahead]), sealed);
        assert_eq!(fixture.diagnose_outage(&[usable]), electable);
        assert_eq!(Fixture::new(&[4, 4, 4]).diagnose_outage(&[]), electable);
    }

    #[test]
    fn lets_an_operator_accept_the_rollback_of_one_store_beside_a_lagging_replica() {
        let mut fixture = Fixture::new(&[4, 3, 3]);
        assert_eq!(fixture.get_diagnosis(), Diagnosis::Sealed(SealCause::HeadsBehind));
        fixture.accepted_commit_count = Some(COMMIT_INDEX);
        assert_eq!(fixture.get_diagnosis(), Diagnosis::Sealed(SealCause::HeadsBehind));
        fixture.accepted_commit_count = Some(COMMIT_INDEX + 1);
        assert_eq!(fixture.get_diagnosis(), Diagnosis::Electable);
    }

    #[test]
    fn reports_a_rollback_that_one_store_cannot_explain() {
        let mut without_lag = Fixture::new(&[4, 3, 3]);
        let last = without_lag.statuses[0].disk.last;
        without_lag.statuses.iter_mut().for_each(|status| status.disk.last = last);
        let old_version = Fixture { has_version_4: false, ..Fixture::new(&[4, 3, 3]) };
        for fixture in [Fixture::new(&[3, 3, 3]), without_lag, old_version] {
            assert_eq!(fixture.get_diagnosis(), Diagnosis::Sealed(SealCause::StoresRolledBack));
        }
    }
}
