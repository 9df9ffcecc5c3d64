//! Deliberate defects, each of which removes one safety rule, to show that the simulator notices.
//!
//! This module exists only with the `mutants` feature, which only the test kit enables.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// P5: the fencing token of a closed session stays current.
    KeepsClosedSession,
    /// I2: a signer takes the reply with its sequence number, whichever request it answers.
    MatchesBySequenceNumber,
    /// I8: every incarnation of a slot has the same Raft ID.
    ReusesRaftId,
    /// I7: a replica acknowledges entries before their fsync.
    AcknowledgesBeforeSync,
    /// A restore ignores the lines of the earlier receipt.
    IgnoresReceipt,
    /// R1: a signer uses a binding without raising its mark.
    BindsBeforeRaisingMark,
    /// R4: a receipt drops the keys that the restored backup lacks.
    DropsAbsentKeysFromReceipt,
    /// R5: a disk that was emptied counts toward a cold start.
    CountsEmptiedDisk,
    /// P3: a wrong stored leaf takes its whole subtree with it.
    SkipsNeighborsOfFaultyLeaf,
    /// Acknowledgements of a later term count toward entries of an earlier one.
    CommitsEarlierTermOnFollower,
    /// D1: a binding is recorded although its leaf is not leased, or its request ID is bound.
    TrustsDecisions,
    /// D1: a leader answers for its own decisions before any peer has checked them.
    SkipsPeerCheck,
    /// D4: a replica goes on although its state's digest differs from its peers'.
    IgnoresDigests,
    /// D4: a replica saves a checkpoint before a majority has its digest.
    SavesUnconfirmedCheckpoint,
    /// S1: leaves at and above the ceiling are leased.
    LeasesAboveCeiling,
    /// S1: a lower tree is certified whatever the ceiling.
    CertifiesAboveCeiling,
    /// S1: a lower tree is certified before the stores have accepted its slices.
    CertifiesBeforeAcceptance,
    /// S3: a leader overwrites a record that shows another history.
    OverwritesForeignRecord,
    /// S4: a replica answers without reading the stores.
    AnswersWithoutStoreRead,
    /// S4: a replica answers before the stores have accepted its term.
    AnswersBeforeTermIsAccepted,
    /// S5: a cold start skips only up to its own log's ceilings.
    IgnoresStoredCeilings,
    /// S6: a restore keeps the bindings after the last accepted mark.
    KeepsUnacceptedBindings,
    /// S7: the ledger waits for an operator although a process has survived.
    IgnoresSurvivors,
}

thread_local! {
    /// The defect of the code that runs on this thread.
    pub static ACTIVE_MUTANT: Cell<Option<Mutant>> = const { Cell::new(None) };
}
