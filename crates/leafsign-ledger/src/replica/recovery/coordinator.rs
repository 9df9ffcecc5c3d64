//! Which replica coordinates a recovery, and when it may start one.

use std::cmp::Reverse;
use std::time::Duration;

use leafsign_protocol::Slot;
use leafsign_protocol::operator::OperatorError;

use crate::ReplicaConfig;
use crate::replica::messages::{DiskReport, HeadAccess, PeerStatus};

/// The answering replicas that report a head, and this one.
pub struct Participants(Vec<(DiskReport, HeadAccess)>);

/// What decides whether this replica may start a cold start, or accept `recover --nothing-lost`.
pub struct CoordinatorCheck<'a> {
    pub config: &'a ReplicaConfig,
    pub participants: Participants,
    /// Whether `participants` could elect a leader, or run a cold start.
    pub has_majority: bool,
    pub is_committing: bool,
    /// For how long a majority has answered while no group has committed.
    pub outage_duration: Option<Duration>,
    /// A sentence with a leading space, or empty.
    pub missing_replicas: String,
    /// Of this replica's next status report.
    pub next_counter: u64,
}

/// Shows that no group commits, that a majority answers, and that this replica has its highest log.
#[derive(Debug)]
pub struct VerifiedCoordinator {
    next_counter: u64,
}

impl VerifiedCoordinator {
    /// Returns the counter of this replica's first status report after the check.
    pub fn get_next_counter(&self) -> u64 {
        self.next_counter
    }
}

impl Participants {
    pub fn new<'a>(
        peers: impl Iterator<Item = &'a PeerStatus>,
        own: (DiskReport, HeadAccess),
    ) -> Self {
        let peers = peers.filter_map(|status| Some((status.disk.clone(), status.head.0?.access)));
        Self(peers.chain([own]).collect())
    }

    pub fn list_reports(&self) -> impl Iterator<Item = &DiskReport> + Clone {
        self.0.iter().map(|(report, _)| report)
    }

    /// Returns the participant with the highest log. In a tie, one that can use the store of its
    /// head wins, and then the lowest slot.
    pub fn choose_coordinator(&self) -> Slot {
        let best = self.0.iter().max_by_key(|(report, access)| {
            (report.last, !matches!(access, HeadAccess::Unavailable), Reverse(report.id.slot))
        });
        best.expect("this replica takes part").0.id.slot
    }
}

impl CoordinatorCheck<'_> {
    pub fn verify_bootstrap(&self) -> Result<VerifiedCoordinator, OperatorError> {
        let mut reports = self.participants.list_reports();
        if let Some(report) = reports.find(|report| report.last.is_some() || report.is_quarantined)
        {
            let slot = report.id.slot;
            return Err(OperatorError::Refused(format!(
                "{slot} already holds data; bootstrap needs empty replicas"
            )));
        }
        self.config.get_store_layout().check_head_placement().map_err(OperatorError::Refused)?;
        if !self.is_committing && self.participants.0.len() < self.config.slots.len() {
            let cause = format!("bootstrap needs every replica.{}", self.missing_replicas);
            return Err(OperatorError::Unavailable(cause));
        }
        self.verify_outage(Duration::ZERO)
    }

    /// Replicas and signers that have just started get the commit timeout to show what they know.
    pub fn verify_recovery(&self) -> Result<VerifiedCoordinator, OperatorError> {
        self.verify_outage(self.config.timing.get_commit_timeout())
    }

    fn verify_outage(&self, min_duration: Duration) -> Result<VerifiedCoordinator, OperatorError> {
        let coordinator = self.participants.choose_coordinator();
        if self.is_committing {
            let cause = "the ledger is not sealed, so there is nothing to recover";
            Err(OperatorError::Refused(cause.into()))
        } else if !self.has_majority {
            Err(OperatorError::Unavailable(format!(
                "a majority of the replicas must answer, and run this release.{}",
                self.missing_replicas
            )))
        } else if self.outage_duration < Some(min_duration) {
            let cause = "the replicas may still elect a leader by themselves";
            Err(OperatorError::Unavailable(cause.into()))
        } else if coordinator != self.config.slot {
            Err(OperatorError::Redirect(coordinator))
        } else {
            Ok(VerifiedCoordinator { next_counter: self.next_counter })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    /// Takes the last index of each slot's log. Slot 0 is this replica.
    fn create_participants(last_indexes: &[Option<u64>]) -> Participants {
        let create_participant = |(slot, index): (u8, &Option<u64>)| {
            let last = index.map(|index| create_logged_mark(index).position);
            (DiskReport { last, ..create_disk_report(slot) }, HeadAccess::Missing)
        };
        Participants((0..).zip(last_indexes).map(create_participant).collect())
    }

    fn create_check<'a>(
        config: &'a ReplicaConfig,
        indexes: &[Option<u64>],
    ) -> CoordinatorCheck<'a> {
        CoordinatorCheck {
            config,
            participants: create_participants(indexes),
            has_majority: true,
            is_committing: false,
            outage_duration: Some(config.timing.get_commit_timeout()),
            missing_replicas: String::new(),
            next_counter: 0,
        }
    }

    #[track_caller]
    fn assert_error(result: Result<VerifiedCoordinator, OperatorError>, expected: &str) {
        let error = format!("{:?}", result.unwrap_err());
        assert!(error.contains(expected), "{error}");
    }

    #[test]
    fn chooses_the_highest_log_then_a_working_store_then_the_lowest_slot() {
        let mut participants = create_participants(&[Some(4), Some(5), Some(5)]);
        assert_eq!(participants.choose_coordinator(), Slot(1));
        participants.0[1].1 = HeadAccess::Unavailable;
        assert_eq!(participants.choose_coordinator(), Slot(2));
        participants.0[2].1 = HeadAccess::Unavailable;
        assert_eq!(participants.choose_coordinator(), Slot(1));
    }

    #[test]
    fn verifies_a_recovery_only_on_the_highest_log_of_a_majority_after_the_commit_timeout() {
        let config = create_config();
        let create = || create_check(&config, &[Some(5), Some(4)]);
        create().verify_recovery().unwrap();
        let early = Some(config.timing.get_commit_timeout() / 2);
        for (check, expected) in [
            (CoordinatorCheck { is_committing: true, ..create() }, "nothing to recover"),
            (CoordinatorCheck { has_majority: false, ..create() }, "a majority of the replicas"),
            (CoordinatorCheck { outage_duration: None, ..create() }, "may still elect"),
            (CoordinatorCheck { outage_duration: early, ..create() }, "may still elect"),
            (create_check(&config, &[Some(4), Some(5)]), "Redirect(Slot(1))"),
        ] {
            assert_error(check.verify_recovery(), expected);
        }
    }

    #[test]
    fn verifies_a_bootstrap_at_once_if_every_replica_answers_with_an_empty_disk() {
        let config = create_config();
        let mut check = create_check(&config, &[None; 3]);
        check.outage_duration = Some(Duration::ZERO);
        check.verify_bootstrap().unwrap();
        check.participants.0[2].0.is_quarantined = true;
        assert_error(check.verify_bootstrap(), "already holds data");
        let check = create_check(&config, &[None, Some(0), None]);
        assert_error(check.verify_bootstrap(), "already holds data");
        assert_error(create_check(&config, &[None; 2]).verify_bootstrap(), "needs every replica");
    }
}
