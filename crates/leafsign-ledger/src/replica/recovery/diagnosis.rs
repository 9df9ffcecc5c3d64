//! Why replicas that hear each other elect no leader. A pure function of their reports.

use leafsign_protocol::{ReplicaId, Slot};

use super::report::{NodeReport, are_heads_behind};
use crate::consensus::{Log, is_majority};
use crate::replica::messages::{HeadAccess, PeerStatus};
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::Head;
use crate::state::Header;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Diagnosis {
    /// This replica can be elected.
    Electable,
    /// A quorum needs a store that fails, or a replica that fell silent just now.
    Unavailable,
    Sealed(SealCause),
}

/// What the voters' heads show about their stores.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HeadsAssessment {
    /// No quorum has reported its heads.
    Unknown,
    Current,
    /// A quorum lacks an entry that a quorum has held, so the stores were rolled back.
    Behind,
}

pub fn assess_heads(
    header: &Header,
    log: &Log,
    statuses: &[&PeerStatus],
    commit_count: u64,
) -> HeadsAssessment {
    // The heads of an earlier epoch, or from before the switch, may have been replaced.
    let epoch = log.get_last_ballot().term.epoch;
    let commit =
        log.get_mark_before(commit_count.clamp(log.get_first_index(), log.get_next_index()));
    let Some(commit) = commit.filter(|commit| header.has_heads() && commit.epoch() == epoch) else {
        return HeadsAssessment::Current;
    };
    let find_head = |id: ReplicaId| {
        statuses.iter().filter_map(|status| status.find_owned_head()).find(|head| head.id == id)
    };
    let is_behind = |head: Head| head.mark.is_none_or(|mark| mark.position < commit.position);
    if log.get_members().has_quorum(|id| find_head(id).is_some_and(is_behind)) {
        HeadsAssessment::Behind
    } else if log.get_members().has_quorum(|id| find_head(id).is_some()) {
        HeadsAssessment::Current
    } else {
        HeadsAssessment::Unknown
    }
}

/// `statuses` are those of the replicas that answer; the first is that of `log`'s owner.
/// `delayed_slots` may answer again at any moment.
pub fn diagnose_group(
    header: &Header,
    log: &Log,
    statuses: &[&PeerStatus],
    delayed_slots: &[Slot],
    nodes: &NodeReport,
    may_campaign: bool,
) -> Diagnosis {
    let own = statuses[0];
    let (members, epoch) = (log.get_members(), log.get_last_ballot().term.epoch);
    let find_status = |id: ReplicaId| statuses.iter().find(|status| status.disk.id.slot == id.slot);
    let accepts_log = |head: &Head| head.vote.term.epoch <= epoch && log.passes(head.mark);
    let can_vote = |id: ReplicaId| {
        find_status(id).is_some_and(|status| match status.head.0.map(|report| report.access) {
            _ if status.disk.seal.is_some() => false,
            Some(HeadAccess::Owned(head)) => {
                // A voter whose log reaches its head's mark votes for no shorter log.
                let mark_position = head.mark.map(|mark| mark.position);
                let is_ahead =
                    status.disk.last > own.disk.last && status.disk.last >= mark_position;
                head.id == id && accepts_log(&head) && !is_ahead
            }
            Some(_) => false,
            None => status.disk.id == id && status.disk.last <= own.disk.last,
        })
    };
    let may_vote_soon = |id: ReplicaId| match find_status(id) {
        Some(status) => match status.head.0.map(|report| report.access) {
            Some(HeadAccess::Unavailable) => true,
            Some(HeadAccess::Contested(head)) => head.id == id && accepts_log(&head),
            _ => can_vote(id),
        },
        None => delayed_slots.contains(&id.slot),
    };
    let heads = statuses.iter().filter_map(|status| match &status.head.0.as_ref()?.access {
        HeadAccess::Owned(head) | HeadAccess::Contested(head) => Some(head),
        _ => None,
    });
    let missing_heads = statuses.iter().filter(|status| {
        status.head.0.is_some_and(|report| matches!(report.access, HeadAccess::Missing))
    });
    let are_heads_missing = is_majority(missing_heads.count(), nodes.replica_count);
    let describe_loss = |loss| {
        let are_stores_behind = are_heads_missing
            || are_heads_behind(heads.clone(), nodes.replica_count, nodes.highest_commit);
        if header.has_heads() && are_stores_behind {
            SealCause::StoresRolledBack
        } else {
            SealCause::RolledBack(loss)
        }
    };
    let too_few_disks = |eligible_count: usize| SealCause::TooFewDisks {
        eligible_count: eligible_count as u8,
        replica_count: nodes.replica_count,
    };
    let is_candidate = members.is_voter(own.disk.id)
        && own.find_owned_head().is_some_and(|head| head.vote.term.epoch <= epoch);
    let cause = if log.get_last().is_none() {
        SealCause::NoHistory
    } else if let Some(seal) = own.disk.seal {
        describe_loss(seal.into())
    } else if members.has_quorum(can_vote) && may_campaign {
        let voters = statuses
            .iter()
            .filter(|status| members.is_voter(status.disk.id) && can_vote(status.disk.id));
        let marks =
            voters.clone().filter_map(|status| Some(status.find_owned_head()?.mark?.position));
        let required_position = marks.max().max(nodes.highest_commit);
        let has_other_candidate = voters.clone().any(|status| {
            status.disk.last >= required_position
                && status.disk.last.is_some_and(|last| last.term.epoch == epoch)
        });
        match own.head.0.map(|report| report.access) {
            _ if is_candidate => return Diagnosis::Electable,
            // The highest log has no vote, and no other can be elected.
            Some(HeadAccess::Missing | HeadAccess::Owned(_)) if !has_other_candidate => {
                too_few_disks(0)
            }
            _ => return Diagnosis::Unavailable,
        }
    } else if members.has_quorum(can_vote) {
        match (nodes.loss, assess_heads(header, log, statuses, nodes.commit_count)) {
            (Some(loss), _) => describe_loss(loss),
            (None, HeadsAssessment::Behind) if nodes.has_continuous_uptime => {
                SealCause::StoresEmpty
            }
            (None, HeadsAssessment::Behind) => SealCause::StoresRolledBack,
            (None, _) => SealCause::NoSurvivor,
        }
    } else if members.has_quorum(may_vote_soon) {
        return Diagnosis::Unavailable;
    } else if members.has_quorum(|id| find_status(id).is_none() || may_vote_soon(id)) {
        too_few_disks(statuses.iter().filter(|status| can_vote(status.disk.id)).count())
    } else if let Some(loss) = nodes.loss.or(heads.clone().find_map(|head| find_loss(log, head))) {
        describe_loss(loss)
    } else if !is_majority(nodes.count_eligible_disks(), nodes.replica_count) {
        too_few_disks(nodes.count_eligible_disks())
    } else if !header.has_heads() {
        SealCause::UpgradePending
    } else if let Some(claim) =
        heads.clone().find(|head| members.is_voter(head.id) && !accepts_log(head))
    {
        SealCause::RolledBack(Loss::LaterEpoch(claim.vote.term.epoch))
    } else {
        SealCause::StoresEmpty
    };
    Diagnosis::Sealed(cause)
}

/// Returns the mark of `head` if `log` does not pass it.
pub fn find_loss(log: &Log, head: &Head) -> Option<Loss> {
    let mark = head.mark.filter(|_| !log.passes(head.mark))?;
    Some(Loss::MissingEntry(mark.position))
}
