//! The record of ceilings in three stores: raises and restores, and the refills and moves of
//! release 0.4.0, whose records this release takes over. `store_changes` has the present ones.
//!
//! Each history commits for ever, whatever heads a restore has claimed, so the record's owner alone
//! has to keep their leaves apart. Each store is written in its own action, so every step can be
//! interrupted. A write stays enabled after its history has moved on, because a snapshot of the
//! leader can resume it. The `heads` model justifies one committed log per epoch.

mod state;

pub use self::state::State;
use super::Model;

pub const RESTORABLE: &str = "some list of intact stores allows a restore";
pub const MOVE_FINISHES: &str = "an interrupted move finishes, unless a restore or a loss stops it";

pub type RecordsModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The stores of each set, as a bit set. A move goes to the next one.
    pub store_lists: &'static [u8],
    pub bounds: Bounds,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub raises: u8,
    pub restores: u8,
    pub moves: u8,
    /// Each loss also allows one refill.
    pub store_losses: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// S1: one store accepts a ceiling.
    AcceptsMinorityWrite,
    /// A write replaces a higher owner.
    IgnoresOwner,
    /// A write leaves a lower owner in place.
    KeepsLowerOwner,
    /// A write replaces the ceiling instead of keeping the higher one.
    ReplacesCeiling,
    /// H6: a restore claims one record.
    ClaimsMinority,
    /// H6: a restore reads the records without changing their owner.
    OmitsClaim,
    /// H6: a restore does not read its records again after the last claim.
    OmitsClaimConfirmation,
    /// A claim creates an absent record.
    ClaimsAbsentRecord,
    /// Claims and raises count a record of another set.
    IgnoresSetNumber,
    /// A refill does not wait for writes to the other stores.
    RefillsWithoutFreshWrites,
    /// A raise still counts the stores that it wrote before a refill began.
    CountsWritesFromBeforeRefill,
    /// The move goes on once one old record is retired.
    RetiresMinority,
    /// A claim counts a retired record.
    ClaimsRetiredRecord,
    /// A ceiling that the old stores accepted is logged after the move has left them.
    AcceptsRaiseOfOldSet,
    /// The fill refuses a store that holds a record of an earlier set.
    FillRefusesUsedStore,
    /// The fill creates a record that was lost since it began.
    FillsLostRecord,
    /// A snapshot from the move creates a record that was lost after the move.
    FillsFromSnapshot,
    /// A move retires the old records before each new store has a stub record.
    OmitsStubs,
    /// A restore inherits the ceilings of old records of which no majority is retired.
    InheritsWithoutRetirement,
    /// A restore inherits ceilings although a new store has no record.
    InheritsIntoEmptyStore,
}

/// What a leader writes to the records.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Purpose {
    /// Reserves one more leaf, which is spent as soon as the log accepts it.
    Raise,
    Refill,
    /// Names the next set as the successor.
    Retire,
    /// Replaces the records of earlier sets, as any later write does too.
    Fill,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// Writes a stub record to a store that only the next set has.
    WriteStub {
        epoch: u8,
        store: usize,
    },
    /// For `Retire`, this commits the start of a move.
    BeginWrite {
        epoch: u8,
        purpose: Purpose,
    },
    /// One compare-and-swap. `write` indexes the writes in the order of their start.
    WriteRecord {
        write: usize,
        store: usize,
    },
    /// Commits the entry that follows a write: the new ceiling, or the move's next step.
    FinishWrite {
        write: usize,
    },
    /// A restore begins from the oldest backup, configured with the stores of `set_number`.
    BeginRestore {
        epoch: u8,
        set_number: u8,
    },
    /// The restore reads the ceilings that an unfinished fill would have written.
    InheritCeilings {
        epoch: u8,
    },
    Claim {
        epoch: u8,
        store: usize,
    },
    ConfirmClaim {
        epoch: u8,
        store: usize,
    },
    FinishRestore {
        epoch: u8,
    },
    /// A restored history removes the successor that an earlier epoch wrote.
    ClearSuccessor {
        epoch: u8,
        store: usize,
    },
    LoseRecord {
        store: usize,
    },
}
