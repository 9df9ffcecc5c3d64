//! Votes and acknowledgements while one store is rolled back, with or without its replicas (H9 to H11).
//!
//! A candidate may hold any log that was ever created, which covers every state of its disk. Leaders
//! never resign, and every message stays deliverable. A process knows only its incarnation and the
//! head that it last wrote. No process resumes from a memory snapshot, except in one mutant.
//!
//! The voters can change by joint consensus (C1). A candidate counts the voters of its own log, so a
//! disk from before a change campaigns among the former ones. Removed slots keep voting.

mod state;

pub use self::state::State;
use super::Model;
use super::log::{Ballot, Log};

pub type IncarnationsModel = Model<State>;

/// Bounds for one trace, and the optional parts of the model.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// By slot, the store of its head. Store 0 is rolled back once.
    pub head_stores: &'static [u8],
    /// The bit sets of the voters, before the first change and after each. If it is empty, all slots vote.
    pub voter_sets: &'static [u8],
    pub max_ballot: Ballot,
    /// The number of entries in all forks together.
    pub entry_count: usize,
    /// The number of restarts besides those of the rollback.
    pub restart_count: u8,
    pub has_proxy_writes: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// H9: an incarnation is confirmed by an entry that is not committed.
    ConfirmsBeforeCommit,
    /// H9: an incarnation is confirmed before its head's mark reaches its entry.
    ConfirmsBeforeMark,
    /// H10: any majority of votes elects.
    CountsUnconfirmedVotes,
    /// H10: any majority of acknowledgements commits.
    CountsUnconfirmedAcknowledgements,
    /// H10: a quorum must only survive the loss of one unconfirmed voter, not of one store.
    IgnoresSharedStores,
    /// H10: a vote counts as confirmed although the log has a later incarnation of its slot.
    IgnoresLaterIncarnation,
    /// H11: a read of a head counts as its unconfirmed vote.
    CountsReadAsVote,
    /// H11: a proxy write counts as confirmed.
    ConfirmsProxyWrite,
    /// C1: a joint membership needs only a quorum of its new voters.
    IgnoresOldVoters,
    /// C1: a joint membership needs only a quorum of its old voters.
    IgnoresNewVoters,
    /// C1: a joint membership needs only plain majorities.
    CountsUnconfirmedJointVoters,
    /// C1: a leader appends a membership before the previous one is committed.
    ChangesBeforeCommit,
    /// A limit: the processes return to the snapshot with their store, and see no clock gap.
    RevertsMemoryWithStore,
}

/// The process that writes a slot's head.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Writer {
    Owner,
    /// The candidate or the leader.
    Proxy,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    TakeSnapshot,
    /// Store 0 returns to the snapshot, and the bit set `restarted_slots` adopts its heads again.
    RollBack {
        restarted_slots: u8,
    },
    Restart {
        slot: usize,
    },
    Confirm {
        slot: usize,
    },
    Vote {
        slot: usize,
        ballot: Ballot,
        writer: Writer,
    },
    Acknowledge {
        slot: usize,
        mark: Log,
        writer: Writer,
    },
    /// A leader of `ballot` appends an entry with the incarnations of the bit set `logged_slots`. If
    /// `log` ends in a lower ballot, it has just won.
    Append {
        log: Log,
        ballot: Ballot,
        logged_slots: u8,
    },
    /// The leader of `log`'s last ballot appends the next membership.
    ChangeVoters {
        log: Log,
    },
}
