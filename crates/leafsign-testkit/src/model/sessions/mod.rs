//! Sessions, leases, bindings, signer clones, marks and vouching, over histories that branch when
//! the ledger starts from a copy of its disks.
//!
//! The Raft model justifies treating the ledger as one log, and the restore model justifies a
//! restore that skips exactly the leaves that any history has leased.

mod ledger;
mod state;

use stateright::{Model, Property};

pub use self::state::State;
use super::search::replay_actions;

pub const P1: &str = "P1: no leaf signs two messages";
pub const P2: &str = "P2: a returned signature is bound in the ledger";
pub const P3: &str = "P3: a retry gets the same leaf";
pub const P4: &str = "P4: the counters add up, and count no used leaf as unspent";
pub const P5: &str = "P5: a stale fencing token binds nothing";
/// What marks still guarantee once a [`Limit`] has been passed.
pub const NO_REUSE_BY_ONE_PROCESS: &str = "one signer process never reuses a leaf";

#[derive(Clone, Copy, Debug)]
pub struct SessionsModel {
    pub signer_count: u8,
    pub bounds: Bounds,
    /// Whether a disk copy may end in an uncommitted opening or expiry.
    pub has_uncommitted_entries: bool,
    pub timing: Timing,
    /// The stated limit that traces may pass. Without one, such cold starts are not explored.
    pub passed_limit: Option<Limit>,
    /// The search starts after these actions.
    pub prefix: &'static [Action],
    pub mutant: Option<Mutant>,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub openings: u8,
    pub submissions: u8,
    pub expiries: u8,
    pub restarts: u8,
    pub shutdowns: u8,
    pub clones: u8,
    pub disk_copies: u8,
    pub cold_starts: u8,
    /// `recover --nothing-lost` and `recover --restored`.
    pub recoveries: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Timing {
    /// Epochs increase, and the promises stop the old group before any signer vouches.
    Ordered,
    /// Clock error can give a new epoch a lower number than a lost one.
    InvertedEpochs,
    /// The old group serves until the new epoch is founded.
    OldGroupOutlivesVouches,
}

/// The cases that the design cannot detect.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Limit {
    /// The disks are rolled back, and the lost history had expired every voucher's session.
    CutOffFleet,
    /// The disks are rolled back, and a voucher is a memory copy that saw no clock gap.
    CopiedVoucher,
    /// `--nothing-lost` on rolled-back disks.
    FalseAssertion,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    SkipsFencingCheck,
    SkipsRequestLookup,
    DropsReturnedLease,
    MatchesReplyBySequence,
    RepliesBeforeCommit,
    IgnoresMissingMark,
    /// A signer adopts a heartbeat's mark from a history that lacks its own.
    AdoptsUnrelatedMark,
    /// A signer uses a reply from a lower epoch than that of its own mark.
    AcceptsReplyBelowOwnMark,
    /// A cold start needs one voucher instead of all.
    NeedsOneVoucher,
    /// A cold start needs no session that is open both at the commit index and at the log's end.
    NeedsNoCommittedVoucher,
    /// R1: a signer uses a binding before it raises its mark.
    SignsBeforeRaisingMark,
    /// R1: a vouch also counts for later attempts.
    ReusesVouch,
    /// R1: a signer uses replies that were outstanding when it vouched.
    KeepsRepliesAfterVouch,
    /// R1: a signer accepts an epoch below the one that it vouched for.
    AcceptsLowerEpochAfterVouch,
    /// R1: an epoch serves before its vouchers acknowledge its first entry.
    ServesBeforeAcknowledgement,
    /// R3: an uncommitted expiry excuses a session from vouching.
    TrustsUncommittedExpiry,
    /// R3: a session is named by the signer, so it survives a restart.
    NamesSessionBySigner,
    /// R3: a memory copy keeps its session after a clock gap.
    IgnoresClockGap,
    /// A memory copy takes a new session after a clock gap, but uses the old one's replies.
    KeepsRepliesAfterClockGap,
    /// R3: a cold start closes the open sessions.
    ColdStartClosesSessions,
    /// R3: a signer shuts down without closing its session.
    ShutdownLeavesSessionOpen,
    /// R3: a new session binds before an older one has acknowledged its opening.
    BindsWithoutAcknowledgement,
    /// R3: a new leader expires sessions that were not silent for it.
    KeepsSessionTimers,
}

/// The log that a cold start or a recovery chooses.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Source {
    Current,
    DiskCopy(usize),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum UncommittedEntry {
    Opening { signer: usize },
    Expiry { session_id: u8 },
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    OpenSession {
        signer: usize,
    },
    /// The signer adopts the ledger's mark and acknowledges it.
    Heartbeat {
        signer: usize,
    },
    /// The ledger commits the request; the reply stays in flight.
    Submit {
        signer: usize,
        request: u8,
    },
    /// The reply to `submitter` reaches `signer`, which is the same process or its clone.
    ReceiveReply {
        signer: usize,
        submitter: usize,
    },
    Expire {
        session_id: u8,
        is_silent: bool,
    },
    /// A new process starts, from a disk that holds no mark.
    Restart {
        signer: usize,
    },
    ShutDown {
        signer: usize,
    },
    /// A memory copy starts beside the original. A reverted signer is one whose original is idle.
    CloneSigner {
        signer: usize,
        sees_clock_gap: bool,
    },
    CopyDisks {
        uncommitted: Option<UncommittedEntry>,
    },
    BeginColdStart {
        source: Source,
        epoch: u8,
    },
    Vouch {
        signer: usize,
    },
    FoundEpoch,
    RecoverNothingLost {
        source: Source,
        epoch: u8,
    },
    RecoverRestored {
        source: Source,
        epoch: u8,
    },
}

impl SessionsModel {
    fn has_mutant(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }
}

pub const COLD_START_AFTER_SHUTDOWN: &str = "a cold start is vouched after a clean shutdown";

impl Model for SessionsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![replay_actions(self, State::new(self), self.prefix)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.list_actions(self, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.apply_action(self, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(P1, |_, state: &State| {
                !state.has_signature_pair(|left, right| {
                    left.leaf == right.leaf && left.request != right.request
                })
            }),
            Property::always(P2, |_, state: &State| {
                let bindings = &state.ledger.bindings;
                let mut kept = state
                    .signatures
                    .iter()
                    .filter(|signature| !state.is_lost_by_restore(signature));
                kept.all(|signature| {
                    bindings[usize::from(signature.request)] == Some(signature.leaf)
                })
            }),
            Property::always(P3, |_, state: &State| {
                !state.has_signature_pair(|left, right| {
                    let is_exempt =
                        state.is_lost_by_restore(left) || state.is_lost_by_restore(right);
                    left.request == right.request && left.leaf != right.leaf && !is_exempt
                })
            }),
            Property::always(P4, |_, state: &State| {
                let unspent_leaves = state.ledger.get_unspent_leaves();
                state.ledger.has_consistent_counters()
                    && state.signatures.iter().all(|signature| signature.leaf & unspent_leaves == 0)
            }),
            Property::always(P5, |_, state: &State| !state.has_stale_binding),
            Property::always(NO_REUSE_BY_ONE_PROCESS, |_, state: &State| {
                !state.has_signature_pair(|left, right| {
                    (left.leaf, left.session_id) == (right.leaf, right.session_id)
                        && left.request != right.request
                })
            }),
            Property::sometimes(
                "a retry on another signer gets the same leaf",
                |_, state: &State| {
                    state.has_signature_pair(|left, right| {
                        left.leaf == right.leaf && left.session_id != right.session_id
                    })
                },
            ),
            Property::sometimes("a returned lease serves another signer", |_, state: &State| {
                state.has_signature_pair(|left, right| {
                    (left.leaf, right.leaf) == (0b01, 0b10) && left.session_id != right.session_id
                })
            }),
            Property::sometimes("a retry gets a new leaf after a restore", |_, state: &State| {
                state.has_signature_pair(|left, right| {
                    left.request == right.request && left.leaf != right.leaf
                })
            }),
            Property::sometimes(
                "a vouched rollback drops a binding and signs again",
                |model, state: &State| {
                    let has_signed =
                        state.signatures.iter().any(|signature| signature.mark.epoch > 0);
                    let is_vouched = state.remaining.recoveries == model.bounds.recoveries;
                    is_vouched
                        && has_signed
                        && state.bound_request_count > state.ledger.spent_leaves.count_ones() as u8
                },
            ),
            Property::sometimes("a clone vouches on current disks", |_, state: &State| {
                state
                    .ledger
                    .sessions
                    .iter()
                    .any(|session| session.is_awaited_voucher && state.is_copied(session.id))
            }),
            Property::sometimes(COLD_START_AFTER_SHUTDOWN, |_, state: &State| {
                state.is_vouched_after_shutdown
            }),
            Property::sometimes("a missing mark seals the ledger", |_, state: &State| {
                state.ledger.is_sealed
            }),
        ]
    }
}
