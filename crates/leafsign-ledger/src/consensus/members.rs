//! The voters of a Raft group. Any other ID of a slot is a learner.

use std::collections::BTreeSet;

use leafsign_protocol::{ReplicaId, is_mutant};
use serde::{Deserialize, Serialize};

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

    /// Returns whether `id` is a voter whose promotion is finished.
    pub fn is_promoted(&self, id: ReplicaId) -> bool {
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(|voters| voters.contains(&id))
    }

    /// Returns whether the IDs that satisfy `is_counted` are a majority of every voter set.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        let has_majority = |voters: &BTreeSet<ReplicaId>| {
            is_majority(voters.iter().filter(|id| is_counted(**id)).count(), voters.len())
        };
        if is_mutant!(IgnoresOldVoterSet) {
            return self.voter_sets.last().is_some_and(has_majority);
        }
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_majority)
    }

    /// Returns the joint membership in which `id` replaces its slot's voter.
    pub(super) fn with_promotion(&self, id: ReplicaId) -> Self {
        let [voters] = self.voter_sets.as_slice() else {
            panic!("a promotion cannot start during a joint change");
        };
        let others = voters.iter().copied().filter(|voter| voter.slot != id.slot);
        Self { voter_sets: vec![voters.clone(), others.chain([id]).collect()] }
    }

    /// Returns the membership that finishes a joint change, if this is one.
    pub(super) fn finish_joint_change(&self) -> Option<Self> {
        let [_, new_voters] = self.voter_sets.as_slice() else { return None };
        Some(Self::new(new_voters.clone()))
    }
}
