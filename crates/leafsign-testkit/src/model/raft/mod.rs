//! Raft with ballots, a new ID per incarnation, joint changes, cold starts and follower commit
//! counting. It is the specification of the ledger's consensus core.
//!
//! A vote needs no request, and the candidate compares the logs. Votes and promises are not durable.
//! An append and its handling are one action, but votes, acknowledgements and promises stay valid
//! after their sender has restarted. A cold start may begin at any time, whatever the timeouts say.

mod log;
mod state;

pub use self::log::Ballot;
pub use self::state::State;
use super::Model;

/// No two nodes commit different entries at one index.
pub const AGREEMENT: &str = "committed entries agree";

pub type RaftModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The slot of each machine. Two machines in one slot are a replaced replica that still runs.
    pub machine_slots: &'static [u8],
    /// Whether a leader may replicate less than its whole log.
    pub splits_appends: bool,
    pub bounds: Bounds,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub elections: u8,
    pub proposals: u8,
    pub restarts: u8,
    pub wipes: u8,
    pub rollbacks: u8,
    pub promotions: u8,
    pub cold_starts: u8,
    pub join_truncations: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    ReusesRaftId,
    AcknowledgesBeforeFsync,
    /// A promotion replaces the voter in one entry.
    SkipsJointMembership,
    /// The joint membership ends before it is committed.
    FinishesUncommittedChange,
    /// A candidate counts the vote of a replica with a higher log.
    IgnoresLogOfVoter,
    /// A candidate compares the logs when a vote arrives, and not again when it takes the lead.
    /// Redundant: no leader truncates an entry that can be committed.
    ComparesLogsOnce,
    /// A new ID starts with the lowest vote instead of the ballot of its last entry.
    StartsWithZeroVote,
    /// A ballot takes its epoch from a promise whose founder never claimed the stores.
    CampaignsInPromisedEpoch,
    /// A founder replaces an owner that claimed the stores while it collected promises.
    ReplacesUnreadOwner,
    /// A once-empty disk counts as soon as it holds its promotion, committed or not.
    CountsUncommittedPromotion,
    /// A new ID starts with the first entry only.
    TruncatesLogOnRestart,
    /// A joiner also truncates what a lower log lacks.
    TruncatesForLowerLog,
    /// An empty disk counts toward a cold start.
    CountsEmptyDisk,
    /// A once-empty disk counts as soon as it holds entries.
    CountsDiskBeforePromotion,
    /// A replica that starts on an empty disk founds a cluster.
    InitializesEmptyDisk,
    /// Not a removed rule: the reason why a cold start checks the stored marks.
    CountsRolledBackDisk,
    /// Redundant for [`AGREEMENT`]: the vote already shuts the old leader out.
    PromiseKeepsRaftId,
    FounderIgnoresHigherLog,
    /// An epoch's first entry makes voters of promisers whose disks do not count.
    /// Redundant: the claim already orders competing cold starts.
    UncountedPromiserVotes,
    /// A follower counts acknowledgements that were given to different leaders.
    FollowerMixesTerms,
    /// A follower counts acknowledgements for an entry of an earlier leader.
    FollowerCountsInheritedEntry,
    /// A follower counts although its log holds a membership entry that it has not applied.
    FollowerIgnoresLaterMembership,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// The first vote for `ballot`: an answer to a campaign, a suspicion or a leader's handover.
    Nominate {
        voter: usize,
        ballot: Ballot,
    },
    Vote {
        voter: usize,
        ballot: Ballot,
    },
    /// The candidate adopts `ballot`. Until then it follows the old leader.
    Lead {
        candidate: usize,
        ballot: Ballot,
    },
    Propose {
        leader: usize,
    },
    Replicate {
        leader: usize,
        follower: usize,
        len: usize,
    },
    /// Enters the joint membership.
    Promote {
        leader: usize,
        machine: usize,
    },
    FinishChange {
        leader: usize,
    },
    Restart {
        machine: usize,
    },
    Wipe {
        machine: usize,
    },
    CopyDisk {
        machine: usize,
    },
    RollBack {
        machine: usize,
    },
    /// Outside Raft, a replica drops the entries that a higher log lacks, without learning its ballot.
    TruncateOnJoin {
        joiner: usize,
        confirmer: usize,
    },
    /// The founder reads the stores and gives its own promise.
    ProposeEpoch {
        founder: usize,
        epoch: u8,
    },
    Promise {
        founder: usize,
        promiser: usize,
    },
    /// The founder claims the stores and appends the epoch's first entry.
    Found {
        founder: usize,
    },
}

impl RaftModel {
    fn get_slot_count(&self) -> usize {
        self.config.machine_slots.iter().max().map_or(0, |slot| usize::from(*slot) + 1)
    }
}
