//! The first entry of a planned epoch, and the conditions under which Raft may still append it.

use leafsign_protocol::{Ballot, Epoch, Mark, ReplicaId, Slot};

use crate::consensus::{Members, Raft};
use crate::replica::messages::PeerStatus;
use crate::reservations::ObjectAddress;
use crate::state::{Batch, Decision};

#[derive(Clone, Debug)]
pub struct NewEpoch {
    pub vote: Ballot,
    /// Of the leader's claimed head, unless its store fails.
    pub head_address: Option<ObjectAddress>,
    pub voters: Vec<ReplicaId>,
    /// The replicas that answered when it was planned. They can be silent by the time it starts.
    pub answering_slots: Vec<Slot>,
    /// The last entry that it keeps.
    pub previous: Option<Mark>,
    pub version: u32,
    pub decisions: Vec<Decision>,
}

/// The first entry of an epoch that continues the log, removes no commit and lowers no vote.
pub struct VerifiedEpochStart {
    pub kept_count: u64,
    pub members: Members,
    pub batch: Batch,
}

impl NewEpoch {
    /// Returns `None` if the log or the vote of `raft` has changed since the epoch was planned.
    pub fn verify_start(&self, raft: &Raft, wall_time_ms: u64) -> Option<VerifiedEpochStart> {
        let kept_count = self.previous.map_or(0, |mark| mark.position.index + 1);
        let is_planned = raft.get_log().can_continue(self.previous)
            && raft.get_commit_count() <= kept_count
            && raft.get_vote() <= self.vote
            && self.voters.contains(&self.vote.leader);
        let (version, decisions) = (self.version, self.decisions.clone());
        is_planned.then(|| VerifiedEpochStart {
            kept_count,
            members: Members::new(self.voters.iter().copied().collect()),
            batch: Batch { version, wall_time_ms, elapsed_us: 0, decisions },
        })
    }
}

/// Returns whether `raft` leads a new epoch without a head, and a quorum in `statuses` has claimed heads.
///
/// Such a leader cannot be elected again, and those replicas answer no heartbeat while they copy its
/// checkpoint. So it must not resign before `applied_epoch` is its own.
pub fn awaits_claimed_replicas<'a>(
    raft: &Raft,
    applied_epoch: Epoch,
    statuses: impl Iterator<Item = &'a PeerStatus> + Clone,
) -> bool {
    let (vote, heads) = (raft.get_vote(), statuses.filter_map(PeerStatus::find_owned_head));
    let is_claimed = |id| heads.clone().any(|head| (head.id, head.vote) == (id, vote));
    raft.is_leader_without_head()
        && applied_epoch < vote.term.epoch
        && raft.get_log().get_members().has_quorum(is_claimed)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::consensus::Entry;
    use crate::replica::fixtures::*;
    use crate::reservations::Head;

    fn create_new_epoch(previous: Mark) -> NewEpoch {
        NewEpoch {
            vote: create_ballot(create_epoch(2), 0),
            head_address: None,
            voters: (0..3).map(create_id).collect(),
            answering_slots: Vec::new(),
            previous: Some(previous),
            version: 5,
            decisions: Vec::new(),
        }
    }

    #[test]
    fn starts_only_if_it_keeps_every_commit_and_lowers_no_vote() {
        let mut log = create_log(4);
        log.append(Entry::new(log.get_last(), create_ballot(ORIGIN, 1), 3, None, &[]));
        let raft = create_raft(log);
        let verify = |new_epoch: NewEpoch| Some(new_epoch.verify_start(&raft, 0)?.kept_count);
        let planned = create_new_epoch(create_logged_mark(2));
        assert_eq!(verify(planned.clone()), Some(3));
        for new_epoch in [
            create_new_epoch(create_logged_mark(1)),
            create_new_epoch(create_foreign_mark(create_ballot(ORIGIN, 1), 2)),
            NewEpoch { vote: create_ballot(ORIGIN, 0), ..planned.clone() },
            NewEpoch { voters: vec![create_id(1), create_id(2)], ..planned },
        ] {
            assert_eq!(verify(new_epoch.clone()), None, "{new_epoch:?}");
        }
    }

    #[test]
    fn leader_without_a_head_awaits_a_claimed_quorum_until_its_epoch_is_applied() {
        let (mut raft, vote) = (create_raft(create_log(1)), create_ballot(create_epoch(2), 0));
        raft.start_epoch_without_head(Duration::ZERO, vote, 1, create_members(), &[]);
        let statuses =
            [1, 2].map(|slot| create_voter_status(Head { vote, ..create_head(slot, None) }));
        assert!(awaits_claimed_replicas(&raft, ORIGIN, statuses.iter()));
        assert!(!awaits_claimed_replicas(&raft, ORIGIN, statuses[..1].iter()));
        assert!(!awaits_claimed_replicas(&raft, vote.term.epoch, statuses.iter()));
    }
}
