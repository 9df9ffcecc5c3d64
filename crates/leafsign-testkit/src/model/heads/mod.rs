//! Votes, acknowledgements, restores and certificates, with unlimited snapshots and clones.
//!
//! Only the heads and the ceiling are state that no snapshot takes back, so the model has no
//! processes. At any time a process of any slot may hold any log that was ever created, and lead
//! any ballot that was ever won. Every message stays deliverable, and counts as soon as it is sent.
//!
//! `Vote` is also a restore's claim. A lost head is one that takes no more steps, so every head that
//! can replace it exists from the start. The `head_writes` model justifies atomic writes. The record
//! is one ceiling without an owner; the `records` model covers restores that claim other heads.

mod state;

pub use self::state::State;
use super::Model;
use super::log::{Ballot, Log, Payload};

pub type HeadsModel = Model<State>;

/// Bounds for one trace, and the optional parts of the model.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Each set of voters that a change may choose, as a bit set of heads. The first is the
    /// initial one, and a model with restores has no other.
    pub memberships: &'static [u8],
    pub max_ballot: Ballot,
    /// The number of entries in all forks together.
    pub entry_count: usize,
    pub has_restores: bool,
    /// Whether leaders commit slices of a lower tree that starts at leaf 0, and certify it.
    pub has_trees: bool,
    /// Whether a log may have discarded the hashes of its committed entries.
    pub has_checkpoints: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// H1: an acknowledgement is sent before the head holds it.
    AcknowledgesBeforeHeadWrite,
    /// H1: a vote is sent before the head holds it.
    VotesBeforeHeadWrite,
    /// H1: one vote counts on a process's memory of its head. Both shortcuts that write a vote
    /// together with the first acknowledgement do this: the candidate's, and a voter's that appends
    /// an entry sent with the campaign.
    MergesVoteWithAcknowledgement,
    /// H1: the leader counts its own fsync as an acknowledgement.
    CountsUnwrittenAcknowledgement,
    /// H1: a vote reports the end of the log on the voter's disk.
    VoteReportsLogEnd,
    /// H1: an acknowledgement reports entries that were appended during the head's write.
    AcknowledgementReportsLogEnd,
    /// H3: an append of a lower ballot lowers the vote.
    LowersVote,
    /// H3: the mark moves to another fork of its ballot, as when a copied leader truncates.
    MovesMarkToFork,
    /// H3: the mark moves to an entry of an earlier ballot than the vote, and acknowledges it.
    MovesMarkToEarlierBallot,
    /// H3: a process that adopts a head writes the end of its own log as the mark.
    AdoptionReplacesMark,
    /// H3: a missing head is created again with an ID that it had, as by a resumed RNG.
    CountsRecreatedHead,
    /// H3: a new ID replaces a voter in one entry.
    SkipsJointMembership,
    /// H3: the joint membership ends before it is committed.
    FinishesUncommittedChange,
    /// H1: a follower counts acknowledgements by the voters from before a change in its log.
    CountsEarlierMembership,
    /// H1: acknowledgements of different ballots add up.
    MixesBallots,
    /// H4: a vote counts although the log does not pass its mark.
    IgnoresMarkOfVoter,
    /// H4: a log passes a mark by ballot and length, without the hash.
    PassesMarkByPosition,
    /// H4: a checkpoint passes every mark at a lower index, whatever its ballot.
    CheckpointIgnoresBallot,
    /// H4: such a mark's ballot is compared with the log's last, not with the checkpoint's.
    CheckpointUsesLastBallot,
    /// H4: a checkpoint covers uncommitted entries.
    CheckpointsUncommittedEntries,
    /// H6: a restore claims a minority.
    RestoreClaimsMinority,
    /// H6: a restore reads the ceiling before its claims.
    ReadsCeilingBeforeClaims,
    /// H6: a restore keeps entries that it does not know to be committed.
    KeepsUncommittedEntries,
    /// H6: a restore does not skip to the ceiling.
    OmitsSkip,
    /// H6: a restore does not skip a tree whose certificate it lacks.
    OmitsTreeSkip,
    /// H7: a tree is certified from an uncommitted slice.
    CertifiesUncommittedSlice,
    /// H7: a tree is certified below a ceiling that is stored, but not committed.
    CertifiesBelowUncommittedCeiling,
    /// S1: a leaf is bound before the stores hold a ceiling above it.
    BindsAboveCeiling,
}

/// Heads of the same memberships are interchangeable, so `slot` indexes a list that is sorted after every action.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Vote {
        slot: usize,
        ballot: Ballot,
    },
    Acknowledge {
        slot: usize,
        mark: Log,
    },
    /// A leader of `ballot` appends to `log`. If `log` ends in a lower ballot, it has just won.
    Append {
        log: Log,
        ballot: Ballot,
        payload: Payload,
    },
    /// Only mutants change a head in another way.
    ResetHead {
        slot: usize,
    },
}
