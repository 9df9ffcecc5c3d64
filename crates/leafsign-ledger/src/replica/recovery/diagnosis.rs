//! Why replicas that hear each other elect no leader. A pure function of their reports.

use leafsign_protocol::{Epoch, ReplicaId, Slot};

use super::report::{HeadsAssessment, NodeReport};
use crate::consensus::{Log, is_majority};
use crate::replica::messages::{HeadAccess, PeerStatus};
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::Head;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Diagnosis {
    /// This replica can be elected.
    Electable,
    /// A quorum needs a store that fails, or a replica that fell silent just now.
    Unavailable,
    Sealed(SealCause),
}

/// What one replica knows while no group commits.
pub struct GroupView<'a> {
    /// False for data from before cluster version 3, whose heads show nothing.
    pub has_heads: bool,
    /// Whether `log` ends below the lowest cluster version that can run.
    pub needs_migration: bool,
    pub log: &'a Log,
    /// Of the replicas that answer; the first is that of `log`'s owner.
    pub statuses: &'a [&'a PeerStatus],
    /// The replicas that may answer again at any moment.
    pub delayed_slots: &'a [Slot],
    pub nodes: &'a NodeReport,
    /// Of the heads in `statuses`.
    pub heads: HeadsAssessment,
    pub may_campaign: bool,
    /// See [`ColdStart::has_empty_stores`](super::ColdStart::has_empty_stores).
    pub has_empty_stores: bool,
    /// See [`ColdStart::find_loss_in_later_stores`](super::ColdStart::find_loss_in_later_stores).
    pub later_stores_loss: Option<Loss>,
}

/// Whether a campaign with this log would count a voter, from the best outcome to the worst.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum VoteOutcome {
    Counted,
    /// Its store fails, another process writes its head, or it fell silent just now.
    Delayed,
    Absent,
    Refused,
}

impl GroupView<'_> {
    pub fn diagnose_group(&self) -> Diagnosis {
        if self.log.get_last().is_none() {
            return Diagnosis::Sealed(SealCause::NoHistory);
        }
        if let Some(seal) = self.statuses[0].disk.seal {
            return Diagnosis::Sealed(match SealCause::from_seal(seal, self.has_heads) {
                SealCause::RolledBack(loss) => self.describe_loss(loss),
                cause => cause,
            });
        }
        if self.needs_migration {
            return Diagnosis::Sealed(self.describe_refusals());
        }
        let has_quorum = |worst: &VoteOutcome| {
            self.log.get_members().has_quorum(|id| self.predict_vote(id) <= *worst)
        };
        let outcomes = [VoteOutcome::Counted, VoteOutcome::Delayed, VoteOutcome::Absent];
        let cause = match outcomes.into_iter().find(has_quorum) {
            Some(VoteOutcome::Counted) if self.may_campaign => return self.diagnose_candidate(),
            Some(VoteOutcome::Counted) => self.describe_closed_gate(),
            Some(VoteOutcome::Delayed) => match self.later_stores_loss {
                Some(loss) if self.delayed_slots.is_empty() => SealCause::RolledBack(loss),
                _ => return Diagnosis::Unavailable,
            },
            Some(_) if self.is_change_without_majority() => return Diagnosis::Unavailable,
            Some(_) if self.is_only_configured_majority() => return Diagnosis::Unavailable,
            Some(_) => self.describe_disk_count(self.list_counted_statuses().count()),
            None => self.describe_refusals(),
        };
        // A restore uses the configured stores, whatever has become of those that the log names.
        Diagnosis::Sealed(match (cause, self.later_stores_loss) {
            (SealCause::StoresEmpty | SealCause::StoresRolledBack, Some(loss)) => {
                SealCause::RolledBack(loss)
            }
            (cause, _) => cause,
        })
    }

    /// Returns whether the replicas that answer are a majority only with one that is being added or
    /// removed. Its lack of a vote shows no loss, so that is an outage.
    fn is_change_without_majority(&self) -> bool {
        let (members, slots) = (self.log.get_members(), self.nodes.slots);
        let answering_slots = self.statuses.iter().map(|status| status.disk.id.slot);
        self.nodes.loss.is_none()
            && members.get_slots().iter().all(|slot| slots.contains(slot))
            && slots.len() <= members.get_slots().len() + 1
            && slots.has_majority(answering_slots.clone())
            && !members.has_quorum(|id| answering_slots.clone().any(|slot| slot == id.slot))
    }

    /// Returns whether the replicas that answer are a majority only of the configured ones, which could start
    /// a generation. A new replica's file lacks the replicas that a plan has yet to remove, so that is an
    /// outage unless something shows a loss.
    fn is_only_configured_majority(&self) -> bool {
        let answering_slots = self.statuses.iter().map(|status| status.disk.id.slot);
        self.nodes.loss.is_none()
            && !self.has_empty_stores
            && !self.nodes.slots.has_majority(answering_slots.clone())
            && !self.log.get_members().get_slots().has_majority(answering_slots)
    }

    /// Returns whether the process of `id` would vote for this log.
    pub fn is_vote_counted(&self, id: ReplicaId) -> bool {
        self.predict_vote(id) == VoteOutcome::Counted
    }

    fn predict_vote(&self, id: ReplicaId) -> VoteOutcome {
        let Some(status) = self.statuses.iter().find(|status| status.disk.id.slot == id.slot)
        else {
            return match self.delayed_slots.contains(&id.slot) {
                _ if self.nodes.slots.is_removed(id.slot) => VoteOutcome::Refused,
                true => VoteOutcome::Delayed,
                false => VoteOutcome::Absent,
            };
        };
        let is_counted = |head: Head, floor| {
            head.id == id && self.is_in_log_epoch(status) && self.log.counts_vote(head.mark, floor)
        };
        match status.head.0.map(|report| (report.access, report.vote_floor)) {
            Some((HeadAccess::Unavailable, _)) => VoteOutcome::Delayed,
            Some((HeadAccess::Contested(head), _)) if is_counted(head, None) => {
                VoteOutcome::Delayed
            }
            _ if status.disk.seal.is_some() => VoteOutcome::Refused,
            Some((HeadAccess::Owned(head), floor)) if is_counted(head, floor) => {
                VoteOutcome::Counted
            }
            _ => VoteOutcome::Refused,
        }
    }

    /// A quorum would vote for this log, but its owner also needs a vote of its own to campaign.
    /// Whether a shorter log can win depends on its membership, so each peer reports that itself.
    fn diagnose_candidate(&self) -> Diagnosis {
        let (own, members) = (self.statuses[0], self.log.get_members());
        if own.find_owned_head().is_some()
            && self.is_in_log_epoch(own)
            && members.is_voter(own.disk.id)
        {
            return Diagnosis::Electable;
        }
        match own.head.0.map(|report| report.access) {
            Some(HeadAccess::Missing | HeadAccess::Owned(_)) => {
                Diagnosis::Sealed(self.describe_disk_count(0))
            }
            _ => Diagnosis::Unavailable,
        }
    }

    /// Returns why this replica may not campaign (S7).
    fn describe_closed_gate(&self) -> SealCause {
        match (self.nodes.loss, self.heads) {
            (Some(loss), _) => self.describe_loss(loss),
            (None, HeadsAssessment::Behind) if self.nodes.has_continuous_uptime => {
                SealCause::StoresEmpty
            }
            (None, HeadsAssessment::Behind) => SealCause::StoresRolledBack,
            (None, _) => SealCause::NoSurvivor,
        }
    }

    /// Returns why no quorum would vote for this log even if every replica answered.
    fn describe_refusals(&self) -> SealCause {
        let mut heads = self.statuses.iter().filter_map(|status| status.find_head());
        let loss = self.nodes.loss.or(heads.find_map(|head| find_loss(self.log, &head)));
        let eligible_count = self.nodes.count_eligible_disks();
        let claimed = self.statuses.iter().find(|status| {
            self.log.get_members().is_voter(status.disk.id)
                && get_vote_epoch(status) > self.log.get_last_ballot().term.epoch
        });
        if let Some(loss) = loss {
            self.describe_loss(loss)
        } else if !is_majority(eligible_count, self.nodes.slots.len()) {
            self.describe_disk_count(eligible_count)
        } else if self.needs_migration {
            SealCause::UpgradePending
        } else if let Some(status) = claimed.filter(|_| !self.has_empty_stores) {
            SealCause::RolledBack(Loss::LaterEpoch(get_vote_epoch(status)))
        } else {
            SealCause::StoresEmpty
        }
    }

    fn describe_loss(&self, loss: Loss) -> SealCause {
        let missing_heads = self.statuses.iter().filter(|status| {
            status.head.0.is_some_and(|report| matches!(report.access, HeadAccess::Missing))
        });
        // A later generation has stores of its own, so these heads lack its entries without a rollback.
        let generation = self.log.get_last_ballot().term.epoch.get_generation();
        let is_superseded =
            self.nodes.highest_commit.is_some_and(|it| it.term.epoch.get_generation() > generation);
        let are_stores_behind = (self.heads == HeadsAssessment::Behind && !is_superseded)
            || is_majority(missing_heads.count(), self.nodes.slots.len());
        match self.has_heads && are_stores_behind {
            true => SealCause::StoresRolledBack,
            false => SealCause::RolledBack(loss),
        }
    }

    fn describe_disk_count(&self, eligible_count: usize) -> SealCause {
        let replica_count = self.nodes.slots.len() as u8;
        SealCause::TooFewDisks { eligible_count: eligible_count as u8, replica_count }
    }

    fn list_counted_statuses(&self) -> impl Iterator<Item = &PeerStatus> + Clone {
        let statuses = self.statuses.iter().copied();
        statuses.filter(|status| self.is_vote_counted(status.disk.id))
    }

    /// A replica takes part only in the elections of its vote's epoch.
    fn is_in_log_epoch(&self, status: &PeerStatus) -> bool {
        get_vote_epoch(status) == self.log.get_last_ballot().term.epoch
    }
}

/// A process follows a leader before its head does.
fn get_vote_epoch(status: &PeerStatus) -> Epoch {
    status.find_head().map_or(status.vote, |head| head.vote.max(status.vote)).term.epoch
}

/// Returns the mark of `head` if `log` does not pass it.
pub fn find_loss(log: &Log, head: &Head) -> Option<Loss> {
    let mark = head.mark.filter(|_| !log.covers_mark(head.mark))?;
    Some(Loss::MissingEntry(mark.position))
}
