//! Pacing, receipts, the operator's answers, lost stores and the upgrade, for one two-level key.
//!
//! The key's rate is one leaf per time unit. The `records` model justifies one record instead of
//! three stores, and a history that reserves nothing once the next one starts; after a loss of the
//! stores the operator asserts that. Every history gives a lower tree a different root.
//! [`kept_history`], [`timeline`] and [`lineage`] model the log's entries, which this state lacks.

pub mod kept_history;
mod ledger;
pub mod lineage;
mod state;
pub mod timeline;

pub use self::state::State;
use super::Model;

pub type RestoreModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub bounds: Bounds,
    /// How far apart two wall clocks can be; the margin of the skip by time is the same.
    pub clock_error: u8,
    /// Whether the operator may pass `--stopped-at`, truthfully.
    pub allows_stopped_at: bool,
    /// The stated limit that traces may pass.
    pub passed_limit: Option<Limit>,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub time_units: u8,
    pub ticks: u8,
    /// Ticks that are never committed, in a log that is later restored.
    pub stale_ticks: u8,
    pub leader_changes: u8,
    /// With zero, the key exists in every backup.
    pub key_creations: u8,
    pub backups: u8,
    pub cold_starts: u8,
    /// How often the stores are emptied, or restored together with the disks.
    pub store_losses: u8,
    /// With zero, the record exists from the start.
    pub upgrades: u8,
}

/// False statements of the operator that nothing contradicts once the stores are lost.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Limit {
    /// `--nothing-lost` or `--stores-intact`, although the stores were restored.
    RestoredStoresDenied,
    /// The receipt is the first one instead of the latest.
    OlderReceipt,
    /// `--stopped-at` names a time before the lost history stopped.
    FalseStopTime,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// S2: a reservation exceeds the pacing.
    ReservesBeyondPacing,
    /// A restart of all replicas or a restore refills the pacing bucket.
    RefillsPacingBucket,
    /// S7: a cold start is automatic without a surviving process.
    StartsWithoutSurvivor,
    /// S7: a surviving process counts although the log lacks its mark.
    IgnoresMarkOfSurvivor,
    /// S7: `--nothing-lost` is accepted although the log lacks a committed entry.
    AcceptsNothingLostWithMissingMark,
    /// S8: `--restored` trusts the stores without heads ahead of the log or a surviving process.
    AssumesIntactStores,
    /// S8: a record from `--stores-lost` is trusted for logs from before that restore.
    TrustsRecreatedRecord,
    /// S8: a restore with intact stores writes no receipt.
    OmitsReceiptWithIntactStores,
    IgnoresReceipt,
    /// A receipt's line is not extended by the time since that restore.
    FreezesReceiptLine,
    /// A receipt identifies a key by its name, not by its public key.
    NamesKeysByName,
    /// A receipt drops the keys that the restored backup lacks.
    DropsLinesOfAbsentKeys,
    /// A write drops the ceilings of the keys that the ledger lacks.
    DropsCeilingsOfAbsentKeys,
    /// S8: the skip by time has no margin for clock error.
    OmitsMargin,
    /// S8: the skip by time is not rounded up to a whole lower tree.
    OmitsRounding,
    /// S8: the time is measured from the end of the log instead of the last committed entry.
    BoundsFromLastEntry,
    /// A new leader's first tick also counts time from before its term.
    CountsTimeBeforeTerm,
    /// The leader reads the monotonic clock before the wall clock.
    ReadsMonotonicTimeFirst,
    /// S10: an upgrade replaces an existing record.
    UpgradeReplacesRecord,
    /// S10: the first ceiling does not cover the trees that are certified ahead of the frontier.
    UpgradeIgnoresCertifiedTrees,
    /// S10: a key that only the receipt has gets the ceiling of its line.
    UpgradeStoresReceiptLine,
    /// S10: a key from before the upgrade that has no ceiling counts as unused.
    TrustsAbsentCeiling,
}

/// How a cold start is authorized.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Answer {
    Automatic,
    NothingLost,
    Restored,
    StoresIntact,
    StoresLost,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ColdStart {
    pub backup: usize,
    pub answer: Answer,
    /// Whether the stores go back to the time of the backup too.
    pub restores_stores: bool,
    pub clock_offset: u8,
    pub uses_stopped_at: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    AdvanceTime,
    /// `pause` passes between the reads of the two clocks.
    Tick {
        clock_offset: u8,
        pause: u8,
    },
    StaleTick {
        backup: usize,
        clock_offset: u8,
    },
    ChangeLeader,
    /// Reserves and spends every leaf that the pacing allows.
    SpendLeaves,
    CreateKey,
    BackUp,
    EmptyStores,
    /// `--stores-lost` claims the empty stores, and is interrupted.
    ClaimEmptyStores,
    /// Upgrades the running ledger, or the disks in `backup`.
    Upgrade {
        backup: Option<usize>,
    },
    ColdStart(ColdStart),
}
