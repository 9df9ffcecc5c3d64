//! The seals that prove a rollback of the stores, which the records keep beyond the loss of every disk (R1).

use std::collections::BTreeMap;

use leafsign_protocol::{Ballot, Epoch, Mark};
use serde::{Deserialize, Serialize};

use super::ceiling_id::CeilingId;

/// Evidence of a history that this one does not continue.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Seal {
    /// A store or a node holds this committed mark.
    MissingMark(Mark),
    /// A store is claimed by this later epoch.
    HigherOwner(Epoch),
    /// A store names this later leader, although a quorum still follows the earlier one.
    HigherBallot(Ballot),
}

/// A wall time up to which another history equals this one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    pub time_ms: u64,
    /// Whether the log shows where the histories parted. Otherwise `time_ms` is an epoch's start.
    pub is_located: bool,
}

impl Branch {
    /// The other history had branched off by `answer_time_ms`, unless that is 0.
    pub fn limit_to_answer(self, answer_time_ms: u64) -> Self {
        match answer_time_ms {
            0 => self,
            _ => Self { time_ms: self.time_ms.min(answer_time_ms), ..self },
        }
    }
}

/// Nothing is removed, since a backup from before a seal can be restored at any time.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSeals {
    /// For each sealed epoch, the seal with the earliest branch.
    seals: BTreeMap<Epoch, RecordedSeal>,
    /// For each suspect key, the latest epoch whose seal froze it.
    suspect_keys: BTreeMap<CeilingId, Epoch>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSeal {
    /// Names the other history.
    pub seal: Seal,
    pub branch: Branch,
    /// When the other history answered a node, or 0 if that is unknown.
    pub answer_time_ms: u64,
    /// The wall time of the sealed history's last entry.
    pub last_entry_time_ms: u64,
}

impl RecordedSeals {
    pub fn add_seal(
        &mut self,
        epoch: Epoch,
        seal: RecordedSeal,
        suspect_ids: impl Iterator<Item = CeilingId>,
    ) {
        let suspect_keys = suspect_ids.map(|id| (id, epoch));
        self.merge(&Self { seals: [(epoch, seal)].into(), suspect_keys: suspect_keys.collect() });
    }

    pub fn merge(&mut self, other: &Self) {
        for (epoch, seal) in &other.seals {
            let kept = self.seals.entry(*epoch).or_insert(*seal);
            if seal.branch.time_ms < kept.branch.time_ms {
                *kept = *seal;
            }
        }
        for (id, epoch) in &other.suspect_keys {
            let kept = self.suspect_keys.entry(*id).or_insert(*epoch);
            *kept = *epoch.max(kept);
        }
    }

    pub fn list_seals_since(
        &self,
        min_epoch: Epoch,
    ) -> impl Iterator<Item = (Epoch, RecordedSeal)> {
        self.seals.range(min_epoch..).map(|(epoch, seal)| (*epoch, *seal))
    }

    /// Returns whether the seal of `epoch` in `other` adds no earlier branch and no suspect key.
    pub fn contains_seal(&self, other: &Self, epoch: Epoch) -> bool {
        let seals = self.seals.get(&epoch).zip(other.seals.get(&epoch));
        let mut keys = other.suspect_keys.iter().filter(|(_, it)| **it == epoch);
        seals.is_some_and(|(own, other)| own.branch.time_ms <= other.branch.time_ms)
            && keys.all(|(id, _)| self.is_suspect_since(*id, epoch))
    }

    pub fn is_suspect_since(&self, id: CeilingId, min_epoch: Epoch) -> bool {
        self.suspect_keys.get(&id) >= Some(&min_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: the second seal counts as read")]
    fn known_issue_distinguishes_two_seals_of_one_epoch_with_one_branch_time() {
        let epoch = Epoch::default();
        let create_seal = |time_ms| RecordedSeal {
            seal: Seal::HigherOwner(Epoch { number: time_ms, ..epoch }),
            branch: Branch { time_ms: 0, is_located: false },
            answer_time_ms: time_ms,
            last_entry_time_ms: time_ms + 1000,
        };
        let mut seals = RecordedSeals::default();
        seals.add_seal(epoch, create_seal(10_000), std::iter::empty());
        let covered_seals = seals.clone();
        assert!(covered_seals.contains_seal(&seals, epoch));
        seals.add_seal(epoch, create_seal(20_000), std::iter::empty());
        let is_covered = covered_seals.contains_seal(&seals, epoch);
        assert!(!is_covered, "known issue: the second seal counts as read");
    }
}
