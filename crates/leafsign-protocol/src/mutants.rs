//! Deliberate defects, each of which removes one safety rule, to show that the simulator notices.
//!
//! This module exists only with the `mutants` feature, which only the test kit enables.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// P5: a batch binds whatever its fencing token.
    SkipsFencingCheck,
    /// I2: a signer takes the reply with its sequence number, whichever request it answers.
    MatchesBySequenceNumber,
    /// I8: every incarnation of a slot has the same Raft ID.
    ReusesRaftId,
    /// I7: a replica acknowledges entries before their fsync.
    AcknowledgesBeforeSync,
    /// A restore ignores the lines of the earlier receipt.
    IgnoresReceipt,
    /// A restore keeps the bindings that no signer is known to have seen committed.
    ReplaysUnwitnessedBinding,
    /// R1: a signer uses a binding without raising its mark.
    BindsBeforeRaisingMark,
    /// R2: a cold start refills every key's burst.
    RaisesCeilingAtColdStart,
    /// R3: a new session binds before an older one has acknowledged its opening.
    ActivatesSessionAtOnce,
    /// R4: a receipt drops the keys that the restored backup lacks.
    DropsAbsentKeysFromReceipt,
    /// R5: a disk that was emptied counts toward a cold start.
    CountsEmptiedDisk,
    /// R6: a lower tree is certified whatever the ceiling.
    CertifiesAboveCeiling,
    /// P3: a wrong stored leaf takes its whole subtree with it.
    SkipsNeighborsOfFaultyLeaf,
    /// A follower counts acknowledgements of a later term toward entries of an earlier one.
    CommitsEarlierTermOnFollower,
    /// The ledger waits for an operator although every signer can vouch.
    IgnoresVouchers,
    /// P3: a restore voids bindings that an active session has witnessed.
    VoidsWitnessedBinding,
}

thread_local! {
    /// The defect of the code that runs on this thread.
    pub static ACTIVE_MUTANT: Cell<Option<Mutant>> = const { Cell::new(None) };
}
