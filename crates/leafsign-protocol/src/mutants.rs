//! Deliberate defects, each of which removes one safety rule, to show that the simulator notices.
//!
//! This module exists only with the `mutants` feature, which only tests enable.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// P5: the fencing token of a closed session stays current.
    KeepsClosedSession,
    /// I2: a signer takes the reply with its sequence number, whichever request it answers.
    MatchesBySequenceNumber,
    /// I7: a replica acknowledges entries before their fsync.
    AcknowledgesBeforeSync,
    /// I11: the leader decides each copy of a change anew, unless it is among the latest accepted ones.
    /// It includes [`Self::ResumedSignerKeepsCalls`], which would hide it.
    ForgetsOperations,
    /// I11: the leader accepts a copy that was sent before another copy was refused.
    AcceptsSupersededCopy,
    /// I11: a signer without a gap in its own clocks keeps its calls, although it may have resumed.
    ResumedSignerKeepsCalls,
    /// R1: a signer uses a binding without raising its mark.
    BindsBeforeRaisingMark,
    /// R1: restarted replicas elect a leader in the next term, which a lost history may have had.
    RepeatsTerm,
    /// P3: a wrong stored leaf takes its whole subtree with it.
    SkipsNeighborsOfFaultyLeaf,
    /// Acknowledgements of a later term count toward entries of an earlier one.
    CommitsEarlierTermOnFollower,
    /// D1: a binding is recorded although its leaf is not leased, or its request ID is bound.
    TrustsDecisions,
    /// D1: a leader answers for its own decisions before any peer has checked them.
    SkipsPeerCheck,
    /// H14: a replica answers before a disk shows the commit.
    RepliesBeforeCommitIsSaved,
    /// D4: a replica goes on although its state's digest differs from its peers'.
    IgnoresDigests,
    /// D4: a replica saves a checkpoint before a majority has its digest.
    SavesUnconfirmedCheckpoint,
    /// S1: leaves at and above the ceiling are leased.
    LeasesAboveCeiling,
    /// S1: a lower tree is certified whatever the ceiling.
    CertifiesAboveCeiling,
    /// S1: a leader writes a record that a later restore has claimed.
    OverwritesClaimedRecord,
    /// H1: a replica acknowledges entries that its head does not hold yet.
    AcknowledgesBeforeHeadWrite,
    /// H1: a replica sends a vote that its head does not hold yet.
    VotesBeforeHeadWrite,
    /// H1: a candidate counts its own vote before its head holds it.
    CountsOwnVoteBeforeWrite,
    /// H2: a replica overwrites a head that another process has written.
    OverwritesForeignHead,
    /// H3: a process does not take over the vote of the head that it adopts.
    ForgetsVote,
    /// H3: a head's mark moves to a log that does not pass it.
    MovesMarkAcrossFork,
    /// H4: a vote counts although the candidate's log does not pass its mark.
    IgnoresVoteMark,
    /// H6: a restore skips only up to its own log's ceilings.
    IgnoresStoredCeilings,
    /// H6: a restore keeps entries that it does not know to be committed.
    KeepsUncommittedEntries,
    /// H6: a key that a restore has lost is created again.
    RecreatesLostKey,
    /// H8: a released head is written to its destination although the intent is gone.
    AcceptsHeadWithoutIntent,
    /// H10: any majority of votes elects.
    CountsUnconfirmedVote,
    /// H10: any majority of acknowledgements commits.
    CountsUnconfirmedAcknowledgement,
    /// H9: every incarnation is confirmed from its start.
    TrustsAdoptedHead,
    /// H10: a quorum must only survive the rollback of one store, not of one region.
    IgnoresRegions,
    /// H10: a tie is broken by messages that may be older than the unconfirmed incarnation.
    BreaksTieWithOldMessages,
    /// H11: a proxy write counts although the log does not pass the head's mark.
    ProxyIgnoresMark,
    /// H12: a follower marks each entry that it has synced.
    MarksAnyFork,
    /// H12: a voter requires its log's end although that is on another fork than the candidate's.
    ComparesEndsOfForks,
    /// H13: a cold start replaces an object that has changed since its request.
    ClaimsChangedObjects,
    /// H13: a cold start writes its claim where no object exists.
    CreatesWithoutPlaceholder,
    /// H13: a cold start writes on the strength of statuses from before its request.
    ClaimsOnOldStatuses,
    /// S7: the ledger waits for an operator although a process has survived.
    IgnoresSurvivors,
    /// S9: an emptied store gets its former identity again.
    EnrolsWithoutNonce,
    /// S12: a change goes to its destination without a joint membership.
    SkipsJointMembership,
    /// S13: a restore ignores the other set of a joint membership.
    ClaimsOnlyConfiguredStores,
    /// The copy of an answered move or refill takes effect (S9).
    RepeatsStoreCommand,
    /// A restore trusts a majority of records, although another one is of a later set (S13).
    IgnoresLaterGeneration,
    /// A write counts on a response that names other bytes (H1, S1).
    AcceptsAnyWriteResponse,
    /// The sync of a removed entry counts for the entry that replaced it.
    AcceptsStaleSync,
    /// The acknowledgement of a slot's other ID counts for its voter.
    CountsLearnerAcknowledgement,
    /// A follower takes a heartbeat's commit without comparing its hash.
    CommitsByIndex,
    /// A joint membership needs only a majority of its new voters.
    IgnoresOldVoterSet,
    /// C4: a step of a change may give one replica, store or region most heads.
    AllowsMajorityInOneDomain,
    /// A ceiling rises past the end of its generation's sector.
    RaisesPastSector,
    /// A new generation skips only to the known ceilings, not to its sector.
    RecoversWithoutSkip,
    /// A restore on the stores of a later generation skips only to their ceilings.
    RestoreOmitsSectorStart,
    /// A restore trusts stores of an earlier generation than its data.
    RestoresOnEarlierGeneration,
    /// A generation starts although the data, a node or a store shows that its number is used.
    RepeatsGeneration,
    /// G2: the generation that has sealed the ledger does not count as used.
    IgnoresGenerationOfSeal,
    /// G5: a restore goes on although a mark of a later generation may hide a lost one.
    IgnoresHiddenMarks,
    /// R6: a restore also covers a mark at a position that the stores' history has jumped over.
    IgnoresCommitGaps,
    /// R7: the leader never reads the stores that its generation's recovery could not read.
    IgnoresUnreadStores,
    /// The sectors of an existing key count as accepted before the records hold them.
    AcceptsSectorsBeforeWrite,
    /// A restore ignores the sectors that the records hold.
    RestoreChoosesSectorsAgain,
    /// G4: an import starts at the lower tree that has its first unused leaf.
    ImportsUsedLowerTree,
    /// G4: the seed of a lost key is imported again, with other parameters.
    ImportsLostSeed,
    /// G4: an imported key counts its sectors from the generation of the import.
    ImportsIntoFirstSector,
    /// A restore trusts records whose ceilings are below those in its data.
    IgnoresLowCeilings,
    /// A restore trusts records that hold a lost mark.
    IgnoresRecordedSeal,
    /// A replica answers lookups from an unanchored prefix that it has not verified.
    TrustsUnverifiedPrefix,
    /// I5: a recomputed certificate is released although its hash differs from the logged one's.
    ReleasesAnyRecomputedCertificate,
    /// P3: the leader binds a request whose binding may be among records that are lost with their index.
    BindsPastUnknownRequests,
    /// P3: the leader releases the leaf hashes of a slice whose roots the seed does not give.
    ReleasesFaultyLeafHashes,
    /// P3: a lookup that needs bytes which a partial archive lacks finds no binding.
    TreatsUnfetchedAsUnbound,
    /// P3: a key's filter lacks the requests of one partition.
    OmitsPartitionFromKeyFilter,
    /// A second vote of one person counts toward an approval.
    CountsPersonTwice,
    /// A restore keeps the required approvals and the retirements of its data, whatever the records hold.
    RestoreIgnoresControls,
}

thread_local! {
    /// The defect of the code that runs on this thread.
    pub static ACTIVE_MUTANT: Cell<Option<Mutant>> = const { Cell::new(None) };
}
