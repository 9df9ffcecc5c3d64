//! The evidence that seals a ledger (R1).

use leafsign_protocol::{Ballot, Epoch, Mark};
use serde::{Deserialize, Serialize};

/// Evidence of a history that this one does not continue.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Seal {
    /// A store or a node holds this committed mark.
    MissingMark(Mark),
    /// This later epoch has claimed a store, or is of a later generation.
    HigherOwner(Epoch),
    /// A store names this later leader, although a quorum still follows the earlier one.
    HigherBallot(Ballot),
}

impl Seal {
    /// Returns the epoch of the other history.
    pub fn get_epoch(self) -> Epoch {
        match self {
            Self::MissingMark(mark) => mark.epoch(),
            Self::HigherOwner(epoch) => epoch,
            Self::HigherBallot(ballot) => ballot.term.epoch,
        }
    }
}
