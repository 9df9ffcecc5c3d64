//! The voters of a Raft group. Any other ID of a slot is a learner.

use std::collections::BTreeSet;

use leafsign_protocol::{ReplicaId, Slot, SlotSet, is_mutant};
use serde::{Deserialize, Serialize};

use super::Regions;
use super::confirmation::{Confirmation, is_confirmed_quorum};
use crate::quorum::is_majority;

/// One set of voters, or two during a joint change. The default has no quorum.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Members {
    voter_sets: Vec<BTreeSet<ReplicaId>>,
}

impl Members {
    pub fn new(voters: BTreeSet<ReplicaId>) -> Self {
        Self { voter_sets: vec![voters] }
    }

    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&id))
    }

    /// Returns the slots that have a voter in any set.
    pub fn get_slots(&self) -> SlotSet {
        self.voter_sets.iter().flatten().map(|id| id.slot).collect()
    }

    pub(super) fn has_even_set(&self) -> bool {
        self.voter_sets.iter().any(|voters| voters.len().is_multiple_of(2))
    }

    /// Returns the slots that have a voter once a joint change is finished.
    pub fn get_new_slots(&self) -> SlotSet {
        self.voter_sets.last().into_iter().flatten().map(|id| id.slot).collect()
    }

    pub fn is_joint(&self) -> bool {
        self.voter_sets.len() > 1
    }

    /// Returns whether `id` is a voter whose promotion is finished.
    pub fn is_promoted(&self, id: ReplicaId) -> bool {
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(|voters| voters.contains(&id))
    }

    /// Returns whether the IDs that satisfy `is_counted` are a majority of every voter set.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        self.check_voter_sets(|voters| {
            is_majority(voters.iter().filter(|id| is_counted(**id)).count(), voters.len())
        })
    }

    /// Returns whether the IDs that `count_voter` counts satisfy H10 in every voter set.
    pub(super) fn has_confirmed_quorum(
        &self,
        regions: &Regions,
        count_voter: impl Fn(ReplicaId) -> Option<Confirmation>,
    ) -> bool {
        self.check_voter_sets(|voters| {
            let counted = Vec::from_iter(voters.iter().map(|id| (id.slot, count_voter(*id))));
            is_confirmed_quorum(counted.iter().copied(), regions)
        })
    }

    fn check_voter_sets(&self, has_quorum: impl Fn(&BTreeSet<ReplicaId>) -> bool) -> bool {
        if is_mutant!(IgnoresOldVoterSet) {
            return self.voter_sets.last().is_some_and(has_quorum);
        }
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_quorum)
    }

    /// Returns the joint membership in which `id` becomes its slot's only voter.
    pub(super) fn with_promotion(&self, id: ReplicaId) -> Self {
        self.start_joint_change(id.slot, Some(id))
    }

    /// Returns the joint membership in which `slot` loses its voter.
    pub(super) fn with_removal(&self, slot: Slot) -> Self {
        self.start_joint_change(slot, None)
    }

    fn start_joint_change(&self, slot: Slot, new_voter: Option<ReplicaId>) -> Self {
        let [voters] = self.voter_sets.as_slice() else {
            panic!("a change of {slot} cannot start during a joint change");
        };
        let others = voters.iter().copied().filter(|voter| voter.slot != slot);
        let new_voters = BTreeSet::from_iter(others.chain(new_voter));
        assert!(!new_voters.is_empty(), "{slot} has the last voter");
        Self { voter_sets: vec![voters.clone(), new_voters] }
    }

    /// Returns the membership that finishes a joint change, if this is one.
    pub(super) fn finish_joint_change(&self) -> Option<Self> {
        let [_, new_voters] = self.voter_sets.as_slice() else { return None };
        Some(Self::new(new_voters.clone()))
    }
}
