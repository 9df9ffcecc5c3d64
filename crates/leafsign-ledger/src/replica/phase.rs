//! What a replica is doing, and which phase may follow which.

use std::mem::discriminant;
use std::time::Duration;

use leafsign_protocol::Ballot;

use super::leader::Leader;
use super::recovery::{CatchUp, ColdStart};

#[derive(Clone, Debug)]
pub enum Phase {
    /// A follower, a candidate or a learner.
    Following,
    /// Elected, and waiting for a snapshot of the applied state.
    Preparing(Ballot),
    Leading(Box<Leader>),
    /// No group can commit. Raft goes on, in case one can after all.
    Recovering(Box<ColdStart>),
    /// Copying a peer's state. Raft is paused.
    CatchingUp(Box<CatchUp>),
    /// The applier is installing or discarding the state. Raft is paused.
    Replacing,
    Stopped,
}

impl Phase {
    /// Returns whether Raft runs.
    pub fn is_replicating(&self) -> bool {
        matches!(
            self,
            Self::Following | Self::Preparing(_) | Self::Leading(_) | Self::Recovering(_)
        )
    }

    /// Returns for how long a majority has answered while no group has committed, if that is so.
    pub fn get_outage_duration(&self, now: Duration) -> Option<Duration> {
        let Self::Recovering(cold_start) = self else { return None };
        Some(cold_start.get_outage_duration(now))
    }

    /// Makes a transition that a component has asked for. Those of leadership follow Raft instead.
    pub fn enter(&mut self, next: Self) {
        let is_allowed = matches!(
            (&*self, &next),
            (Self::Following, Self::Recovering(_))
                | (Self::Recovering(_) | Self::Replacing, Self::Following)
                | (Self::Preparing(_), Self::Leading(_))
                | (Self::Following | Self::Recovering(_), Self::CatchingUp(_) | Self::Replacing)
                | (Self::CatchingUp(_), Self::Replacing)
        );
        assert!(
            is_allowed,
            "phase {:?} cannot follow {:?}",
            discriminant(&next),
            discriminant(self)
        );
        *self = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "cannot follow")]
    fn elected_replica_cannot_replace_its_state() {
        Phase::Preparing(Ballot::default()).enter(Phase::Replacing);
    }
}
