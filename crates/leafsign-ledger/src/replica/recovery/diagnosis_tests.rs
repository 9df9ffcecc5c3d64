//! The cause that the operator is given for each state of the heads and the disks.

use leafsign_protocol::{Ballot, Epoch, Mark, Slot, Term};

use super::diagnosis::{Diagnosis, GroupView};
use super::report::NodeReport;
use crate::consensus::{Entry, Log, Members};
use crate::replica::fixtures::{create_node_report, create_status};
use crate::replica::messages::{HeadAccess, PeerStatus};
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::Head;
use crate::state::{CLUSTER_VERSION, HEADS_VERSION, MIN_CLUSTER_VERSION};

const TOO_FEW_DISKS: Diagnosis =
    Diagnosis::Sealed(SealCause::TooFewDisks { eligible_count: 1, replica_count: 3 });

/// Three replicas whose logs and heads end at `marks[1]`, and of which slot 0 diagnoses.
struct Fixture {
    marks: [Mark; 3],
    log: Log,
    nodes: NodeReport,
    heads: [Head; 3],
    cluster_version: u32,
    delayed_slots: Vec<Slot>,
    may_campaign: bool,
    later_stores_loss: Option<Loss>,
}

impl Fixture {
    fn new() -> Self {
        let nodes = create_node_report(0);
        let mut previous = None;
        let marks = [(); 3]
            .map(|()| *previous.insert(Entry::new(previous, Ballot::default(), 0, None, &[]).mark));
        let ids = [0, 1, 2].map(|slot| nodes.participants[slot].id);
        Self {
            marks,
            log: Log::new(Some(marks[1]), Members::new(ids.into())),
            nodes,
            heads: ids.map(|id| Head { id, mark: Some(marks[1]), ..Head::default() }),
            cluster_version: CLUSTER_VERSION,
            delayed_slots: Vec::new(),
            may_campaign: true,
            later_stores_loss: None,
        }
    }

    /// The first slots answer with `accesses`, and the others do not.
    fn diagnose(&self, accesses: &[HeadAccess]) -> Diagnosis {
        let statuses = self.nodes.participants.iter().zip(accesses);
        let statuses = Vec::from_iter(statuses.map(|(disk, access)| create_status(disk, *access)));
        let heads = Vec::from_iter(statuses.iter().filter_map(PeerStatus::find_head));
        let view = GroupView {
            has_heads: self.cluster_version >= HEADS_VERSION,
            log: &self.log,
            statuses: &Vec::from_iter(&statuses),
            delayed_slots: &self.delayed_slots,
            nodes: &self.nodes,
            heads: self.nodes.assess_heads(&heads),
            may_campaign: self.may_campaign,
            needs_migration: self.cluster_version < MIN_CLUSTER_VERSION,
            has_empty_stores: false,
            later_stores_loss: self.later_stores_loss,
        };
        view.diagnose_group()
    }

    fn diagnose_owned(&self) -> Diagnosis {
        self.diagnose(&self.heads.map(HeadAccess::Owned))
    }
}

#[test]
fn elects_with_a_majority_of_heads_unless_every_process_has_restarted() {
    let mut fixture = Fixture::new();
    let [first, second, _] = fixture.heads.map(HeadAccess::Owned);
    assert_eq!(fixture.diagnose(&[first, second]), Diagnosis::Electable);
    assert_eq!(fixture.diagnose(&[first, second, HeadAccess::Missing]), Diagnosis::Electable);
    fixture.may_campaign = false;
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(SealCause::NoSurvivor));
    fixture.log = Log::new(None, Members::default());
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(SealCause::NoHistory));
}

#[test]
fn does_not_seal_while_a_store_a_clone_or_a_delayed_replica_can_end_the_outage() {
    let mut fixture = Fixture::new();
    let (own, missing) = (HeadAccess::Owned(fixture.heads[0]), HeadAccess::Missing);
    for access in [HeadAccess::Unavailable, HeadAccess::Contested(fixture.heads[1])] {
        assert_eq!(fixture.diagnose(&[own, access, missing]), Diagnosis::Unavailable);
    }
    assert_eq!(fixture.diagnose(&[own, missing]), TOO_FEW_DISKS);
    fixture.delayed_slots.push(Slot(2));
    assert_eq!(fixture.diagnose(&[own, missing]), Diagnosis::Unavailable);
}

#[test]
fn reports_a_rollback_only_once_no_missing_replica_could_be_elected() {
    let mut fixture = Fixture::new();
    fixture.heads[1].mark = Some(fixture.marks[2]);
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Electable);
    assert_eq!(fixture.diagnose(&fixture.heads.map(HeadAccess::Owned)[..2]), TOO_FEW_DISKS);
    fixture.heads[2].mark = Some(fixture.marks[2]);
    let loss = Loss::MissingEntry(fixture.marks[2].position);
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(SealCause::RolledBack(loss)));
}

#[test]
fn blames_the_stores_if_their_heads_lack_a_commit_that_a_node_knows() {
    let mut fixture = Fixture::new();
    let position = fixture.marks[2].position;
    (fixture.nodes.loss, fixture.nodes.highest_commit) =
        (Some(Loss::MissingEntry(position)), Some(position));
    fixture.may_campaign = false;
    let expected = Diagnosis::Sealed(SealCause::StoresRolledBack);
    assert_eq!(fixture.diagnose_owned(), expected);
    assert_eq!(fixture.diagnose(&[HeadAccess::Missing; 3]), expected);
}

#[test]
fn names_the_epoch_that_has_claimed_most_heads() {
    let (mut fixture, epoch) = (Fixture::new(), Epoch { number: 9, nonce: 0 });
    fixture.heads[1..].iter_mut().for_each(|head| head.vote.term = Term { epoch, number: 0 });
    let expected = SealCause::RolledBack(Loss::LaterEpoch(epoch));
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(expected));
}

#[test]
fn tells_lost_heads_from_an_unfinished_upgrade() {
    let mut fixture = Fixture::new();
    fixture.heads[1].id.nonce += 1;
    let accesses = [
        HeadAccess::Owned(fixture.heads[0]),
        HeadAccess::Owned(fixture.heads[1]),
        HeadAccess::Missing,
    ];
    assert_eq!(fixture.diagnose(&accesses), Diagnosis::Sealed(SealCause::StoresEmpty));
    fixture.cluster_version = HEADS_VERSION - 1;
    assert_eq!(fixture.diagnose(&accesses), Diagnosis::Sealed(SealCause::UpgradePending));
    fixture.nodes.participants[1..].iter_mut().for_each(|disk| disk.is_quorum_eligible = false);
    assert_eq!(fixture.diagnose(&accesses), TOO_FEW_DISKS);
}

#[test]
fn elects_no_log_that_needs_a_migration() {
    let mut fixture = Fixture::new();
    fixture.cluster_version = MIN_CLUSTER_VERSION - 1;
    for may_campaign in [true, false] {
        fixture.may_campaign = may_campaign;
        assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(SealCause::UpgradePending));
    }
}

#[test]
fn counts_no_voter_of_an_earlier_epoch() {
    let (mut fixture, epoch) = (Fixture::new(), Epoch { number: 9, nonce: 0 });
    let vote = Ballot { term: Term { epoch, number: 0 }, leader: fixture.heads[0].id };
    fixture.log.append(Entry::new(fixture.log.get_last(), vote, 0, None, &[]));
    fixture.heads[0].vote = vote;
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Sealed(SealCause::StoresEmpty));
    fixture.heads[1].vote = vote;
    assert_eq!(fixture.diagnose_owned(), Diagnosis::Electable);
}

#[test]
fn ignores_emptied_stores_that_a_later_history_has_left() {
    let mut fixture = Fixture::new();
    let loss = Loss::LaterEpoch(Epoch { number: 1, nonce: 0 });
    fixture.later_stores_loss = Some(loss);
    for node_loss in [None, Some(Loss::MissingEntry(fixture.marks[2].position))] {
        fixture.nodes.loss = node_loss;
        let accesses =
            [HeadAccess::Owned(fixture.heads[0]), HeadAccess::Missing, HeadAccess::Missing];
        assert_eq!(fixture.diagnose(&accesses), Diagnosis::Sealed(SealCause::RolledBack(loss)));
    }
}
