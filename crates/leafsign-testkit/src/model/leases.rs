//! The checks of applying, against a leader that decides anything, and signers that are cloned.
//!
//! The leader proposes every range and every leaf, so the results hold for any policy. The `heads`
//! model justifies treating the ledger as one log. It has one key, and one session per
//! signer.

use stateright::Property;

use super::{LOWER_LEAVES, Model, Protocol, insert_sorted};

pub const BOUND_IN_LEDGER: &str = "P2: a returned signature is bound in the ledger";
pub const SAME_LEAF_ON_RETRY: &str = "P3: a retry gets the same leaf";
pub const CONSISTENT_COUNTERS: &str = "P4: each leaf is free, leased, spent or skipped";
pub const CURRENT_FENCING_TOKEN: &str = "P5: a stale fencing token binds nothing";
/// The `heads` model assumes this.
pub const BELOW_CEILING: &str = "S1: no leaf at or above the ceiling signs";

const ALL_LEAVES: u8 = 0b1111;
const RESERVED_LEAVES: u8 = 0b0111;
const LEASE_RANGES: [u8; 4] = [0b0011, 0b0110, 0b0100, 0b1100];
const SIGNER_COUNT: usize = 2;
const REQUEST_COUNT: usize = 2;

pub type LeasesModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub leases: u8,
    pub submissions: u8,
    pub expiries: u8,
    pub clones: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// D1: the fencing token need not be current.
    OmitsFencingCheck,
    /// D1: a range need not be free.
    OmitsFreeRangeCheck,
    /// D1: a range need not be below the ceiling.
    OmitsCeilingCheck,
    /// D1: a leaf need not be an unspent one of its lease.
    OmitsLeafCheck,
    /// D1: the request ID need not be unbound.
    OmitsRequestCheck,
    /// D2: the free leaves of a refused decision are removed, but not counted as skipped.
    DropsRefusedLeaves,
    DropsReturnedLease,
    /// D3: a refused decision is answered.
    AnswersRefusedDecision,
    /// I2: a signer matches a reply by its sequence number only.
    MatchesReplyBySequence,
}

/// `leaves` and `leaf` are bit sets.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    GrantLease {
        session: usize,
        leaves: u8,
    },
    /// The ledger applies the leader's decision; the reply stays in flight.
    Bind {
        signer: usize,
        request: usize,
        leaf: u8,
    },
    /// The reply to `submitter` reaches `signer`, which is the same process or its clone.
    ReceiveReply {
        signer: usize,
        submitter: usize,
    },
    /// The session's lease returns, and its next fencing token is higher.
    Expire {
        session: usize,
    },
    RenewFencingToken {
        signer: usize,
    },
    /// A memory copy starts beside the original. A reverted signer is one whose original is idle.
    CloneSigner {
        signer: usize,
    },
}

/// Fields named `*_leaves` are bit sets.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    sessions: [Session; SIGNER_COUNT],
    bindings: [Option<u8>; REQUEST_COUNT],
    free_leaves: u8,
    spent_leaves: u8,
    skipped_leaves: u8,
    signers: Vec<Signer>,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// Sorted.
    signatures: Vec<Binding>,
    has_stale_binding: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Session {
    fencing_token: u8,
    leased_leaves: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Signer {
    session: usize,
    fencing_token: u8,
    reply_in_flight: Option<Binding>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Binding {
    request: usize,
    leaf: u8,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &LeasesModel) -> Self {
        let signers = (0..SIGNER_COUNT).map(|session| Signer { session, ..Signer::default() });
        let (signers, remaining) = (signers.collect(), model.config);
        Self { signers, remaining, free_leaves: ALL_LEAVES, ..Self::default() }
    }

    fn list_actions(&self, _: &LeasesModel, actions: &mut Vec<Action>) {
        for session in 0..SIGNER_COUNT {
            if self.remaining.leases > 0 {
                actions.extend(LEASE_RANGES.map(|leaves| Action::GrantLease { session, leaves }));
            }
            if self.remaining.expiries > 0 {
                actions.push(Action::Expire { session });
            }
        }
        for (signer, own) in self.signers.iter().enumerate() {
            actions.push(Action::RenewFencingToken { signer });
            if self.remaining.clones > 0 {
                actions.push(Action::CloneSigner { signer });
            }
            for request in (0..REQUEST_COUNT).filter(|_| self.remaining.submissions > 0) {
                let leaves = (0..ALL_LEAVES.count_ones()).map(|index| 1 << index);
                actions.extend(leaves.map(|leaf| Action::Bind { signer, request, leaf }));
            }
            for (submitter, other) in self.signers.iter().enumerate() {
                if own.session == other.session {
                    actions.push(Action::ReceiveReply { signer, submitter });
                }
            }
        }
    }

    fn apply_action(&mut self, model: &LeasesModel, action: Action) {
        match action {
            Action::GrantLease { session, leaves } => {
                self.remaining.leases -= 1;
                if (leaves & !self.free_leaves == 0
                    || model.has_mutant(Mutant::OmitsFreeRangeCheck))
                    && (leaves & !RESERVED_LEAVES == 0
                        || model.has_mutant(Mutant::OmitsCeilingCheck))
                {
                    self.sessions[session].leased_leaves |= leaves;
                } else if !model.has_mutant(Mutant::DropsRefusedLeaves) {
                    self.skipped_leaves |= leaves & self.free_leaves;
                }
                self.free_leaves &= !leaves;
            }
            Action::Bind { signer, request, leaf } => {
                self.remaining.submissions -= 1;
                let is_answered = model.has_mutant(Mutant::AnswersRefusedDecision);
                let leaf =
                    self.bind_request(model, signer, request, leaf).or(is_answered.then_some(leaf));
                self.signers[signer].reply_in_flight = leaf.map(|leaf| Binding { request, leaf });
            }
            Action::ReceiveReply { signer, submitter } => {
                // A process and its clone have the same sequence numbers.
                let reply = self.signers[submitter].reply_in_flight;
                if let Some(reply) = reply
                    && let Some(Binding { request, .. }) =
                        self.signers[signer].reply_in_flight.take()
                    && (reply.request == request
                        || model.has_mutant(Mutant::MatchesReplyBySequence))
                {
                    insert_sorted(&mut self.signatures, Binding { request, ..reply });
                }
            }
            Action::Expire { session } => {
                self.remaining.expiries -= 1;
                let Session { fencing_token, leased_leaves } = self.sessions[session];
                if !model.has_mutant(Mutant::DropsReturnedLease) {
                    self.free_leaves |= leased_leaves;
                }
                self.sessions[session] =
                    Session { fencing_token: fencing_token + 1, leased_leaves: 0 };
            }
            Action::RenewFencingToken { signer } => {
                let own = &mut self.signers[signer];
                own.fencing_token = self.sessions[own.session].fencing_token;
            }
            Action::CloneSigner { signer } => {
                self.remaining.clones -= 1;
                self.signers.push(self.signers[signer]);
            }
        }
    }

    fn list_properties() -> Vec<Property<LeasesModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| {
                state.get_signed_leaves().count_ones() as usize == state.signatures.len()
            }),
            Property::always(BOUND_IN_LEDGER, |_, state: &State| {
                state.signatures.iter().all(|it| state.bindings[it.request] == Some(it.leaf))
            }),
            Property::always(SAME_LEAF_ON_RETRY, |_, state: &State| {
                state.signatures.windows(2).all(|pair| pair[0].request != pair[1].request)
            }),
            Property::always(CONSISTENT_COUNTERS, |_, state: &State| {
                let [first, second] = state.sessions.map(|session| session.leased_leaves);
                let sets =
                    [first, second, state.free_leaves, state.spent_leaves, state.skipped_leaves];
                // The sets are disjoint if their union equals their sum.
                sets.iter().fold(0, |union, set| union | set) == ALL_LEAVES
                    && sets.iter().sum::<u8>() == ALL_LEAVES
            }),
            Property::always(CURRENT_FENCING_TOKEN, |_, state: &State| !state.has_stale_binding),
            Property::always(BELOW_CEILING, |_, state: &State| {
                state.get_signed_leaves() & !RESERVED_LEAVES == 0
            }),
            Property::sometimes("two requests are signed after a refusal", |_, state: &State| {
                state.signatures.len() == 2 && state.skipped_leaves != 0
            }),
            Property::sometimes("a returned lease signs", |model, state: &State| {
                state.signatures.len() == 2
                    && state.remaining.expiries < model.config.expiries
                    && state.spent_leaves | state.free_leaves == ALL_LEAVES
            }),
        ]
    }
}

impl State {
    fn get_signed_leaves(&self) -> u8 {
        self.signatures.iter().fold(0, |leaves, signature| leaves | signature.leaf)
    }

    /// Returns the leaf of `request`, unless the decision fails a check.
    fn bind_request(
        &mut self,
        model: &LeasesModel,
        signer: usize,
        request: usize,
        leaf: u8,
    ) -> Option<u8> {
        let Signer { session, fencing_token, .. } = self.signers[signer];
        let session = &mut self.sessions[session];
        let is_stale = session.fencing_token != fencing_token;
        if is_stale && !model.has_mutant(Mutant::OmitsFencingCheck) {
            return None;
        }
        if self.bindings[request].is_none() || model.has_mutant(Mutant::OmitsRequestCheck) {
            if session.leased_leaves & leaf == 0 && !model.has_mutant(Mutant::OmitsLeafCheck) {
                return None;
            }
            session.leased_leaves &= !leaf;
            self.spent_leaves |= leaf;
            self.bindings[request] = Some(leaf);
        }
        self.has_stale_binding |= is_stale;
        self.bindings[request]
    }
}
