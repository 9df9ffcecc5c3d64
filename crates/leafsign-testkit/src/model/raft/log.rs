//! Raft IDs, terms, memberships and log entries of the Raft model.

pub const MAX_SLOT_COUNT: usize = 5;

/// The ID of one incarnation: the machine in the high four bits, the incarnation in the low four.
pub type RaftId = u8;
/// The ID that a cold start gives to an absent slot.
pub const UNHELD_ID: RaftId = u8::MAX;

pub fn get_first_id(machine: usize) -> RaftId {
    (machine as u8) << 4
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Term {
    pub epoch: u8,
    pub number: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Entry {
    pub term: Term,
    /// Distinguishes the entries of two leaders of one term, which only a mutant can elect.
    pub leader: RaftId,
    /// The membership in effect from this entry on.
    pub members: Members,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Members {
    pub voters: [RaftId; MAX_SLOT_COUNT],
    pub change: Option<Change>,
}

/// The replacement of one slot's voter: first a learner, then a joint membership.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Change {
    pub slot: u8,
    pub id: RaftId,
    pub is_joint: bool,
}

/// A message that `id` has fsynced `len` entries of the leader of `term`. It outlives its sender.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Acknowledgement {
    pub term: Term,
    pub id: RaftId,
    pub len: u8,
}

impl Members {
    pub fn is_voter(&self, id: RaftId) -> bool {
        self.voters.contains(&id) || self.get_new_voters().contains(&id)
    }

    /// Returns whether the IDs that satisfy `is_counted` are a majority of the old and the new voters.
    pub fn has_quorum(&self, slot_count: usize, is_counted: impl Fn(RaftId) -> bool) -> bool {
        let is_majority = |voters: &[RaftId]| {
            voters[..slot_count].iter().filter(|id| is_counted(**id)).count() > slot_count / 2
        };
        is_majority(&self.voters) && (!self.is_joint() || is_majority(&self.get_new_voters()))
    }

    pub fn is_joint(&self) -> bool {
        self.change.is_some_and(|change| change.is_joint)
    }

    /// Returns the voters after the joint change, if there is one.
    pub fn get_new_voters(&self) -> [RaftId; MAX_SLOT_COUNT] {
        let mut voters = self.voters;
        if let Some(Change { slot, id, is_joint: true }) = self.change {
            voters[usize::from(slot)] = id;
        }
        voters
    }
}

pub fn get_common_len(left: &[Entry], right: &[Entry]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// Returns the key by which Raft orders logs.
pub fn get_last_position(log: &[Entry]) -> Option<(Term, usize)> {
    log.last().map(|entry| (entry.term, log.len()))
}

/// Returns the length of the shortest prefix of `log` that holds its latest membership entry.
pub fn get_membership_len(log: &[Entry]) -> usize {
    log.windows(2).rposition(|pair| pair[0].members != pair[1].members).map_or(1, |index| index + 2)
}
