//! The ledger's state machine in the sessions model: one key of four leaves.

use super::Mutant;

pub const ALL_LEAVES: u8 = 0b1111;
pub const MAX_REQUEST_COUNT: usize = 3;
const LEASE_LEN: usize = 2;

/// A run of log entries. A new one begins wherever a mark's position can matter: at a session's
/// opening, at an epoch's first entry, and after a disk copy. Segments are numbered across all
/// branches, so the number also stands for the hash chain.
pub type Segment = u8;

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Mark {
    pub epoch: u8,
    pub segment: Segment,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Session {
    pub id: u8,
    /// Also serves as the fencing token, since it only grows and no two branches share it.
    pub opened_segment: Segment,
    pub is_active: bool,
    pub is_awaited_voucher: bool,
    pub leased_leaves: u8,
}

/// Fields named `*_leaves` and `*_segments` are bit sets.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct Ledger {
    pub mark: Mark,
    pub history_segments: u32,
    pub epoch_start_segment: Segment,
    pub forgiven_below_epoch: u8,
    /// For the checker only: the segments that a restore in this history left behind.
    pub lost_segments: u32,
    pub is_sealed: bool,
    /// In opening order.
    pub sessions: Vec<Session>,
    pub bindings: [Option<u8>; MAX_REQUEST_COUNT],
    pub free_leaves: u8,
    pub spent_leaves: u8,
    pub skipped_leaves: u8,
}

impl Ledger {
    pub fn new() -> Self {
        Self { history_segments: 1, free_leaves: ALL_LEAVES, ..Self::default() }
    }

    pub fn begin_segment(&mut self, segment: Segment) {
        self.mark.segment = segment;
        self.history_segments |= 1 << segment;
    }

    pub fn contains(&self, mark: Mark) -> bool {
        self.history_segments & (1 << mark.segment) != 0
    }

    pub fn accepts(&self, mark: Mark) -> bool {
        self.contains(mark) || mark.epoch < self.forgiven_below_epoch
    }

    pub fn get_session(&self, session_id: u8) -> Option<&Session> {
        self.sessions.iter().find(|session| session.id == session_id)
    }

    pub fn get_unspent_leaves(&self) -> u8 {
        self.sessions
            .iter()
            .fold(self.free_leaves, |leaves, session| leaves | session.leased_leaves)
    }

    /// I6, and one spent leaf per binding.
    pub fn has_consistent_counters(&self) -> bool {
        let leases = self.sessions.iter().map(|session| session.leased_leaves);
        let leaf_count: u32 = leases
            .chain([self.free_leaves, self.spent_leaves, self.skipped_leaves])
            .map(u8::count_ones)
            .sum();
        leaf_count == ALL_LEAVES.count_ones()
            && self.get_unspent_leaves() | self.spent_leaves | self.skipped_leaves == ALL_LEAVES
    }

    pub fn open_session(&mut self, id: u8, opened_segment: Segment, mutant: Option<Mutant>) {
        self.begin_segment(opened_segment);
        let is_active =
            self.sessions.is_empty() || mutant == Some(Mutant::BindsWithoutAcknowledgement);
        self.sessions.push(Session {
            id,
            opened_segment,
            is_active,
            is_awaited_voucher: false,
            leased_leaves: 0,
        });
    }

    pub fn close_session(&mut self, session_id: u8, mutant: Option<Mutant>) {
        if mutant != Some(Mutant::DropsReturnedLease) {
            self.free_leaves |=
                self.get_session(session_id).map_or(0, |session| session.leased_leaves);
        }
        self.sessions.retain(|session| session.id != session_id);
        // Active sessions precede pending ones, so this changes nothing while an active one remains.
        if let Some(oldest) = self.sessions.first_mut() {
            oldest.is_active = true;
        }
    }

    pub fn close_all_sessions(&mut self) {
        self.free_leaves = self.get_unspent_leaves();
        self.sessions.clear();
    }

    /// Seals the ledger if it lacks `mark`, and otherwise records the session's acknowledgement.
    pub fn witness_mark(&mut self, session_id: u8, mark: Mark, mutant: Option<Mutant>) {
        self.is_sealed |= !self.accepts(mark) && mutant != Some(Mutant::IgnoresMissingMark);
        let Some(witness) = self.get_session(session_id).copied().filter(|_| self.contains(mark))
        else {
            return;
        };
        for session in &mut self.sessions {
            session.is_awaited_voucher &=
                session.id != session_id || mark.segment < self.epoch_start_segment;
            session.is_active |= witness.is_active && session.opened_segment <= mark.segment;
        }
    }

    pub fn is_token_current(&self, session_id: u8, fencing_token: Segment) -> bool {
        self.get_session(session_id).is_some_and(|session| session.opened_segment == fencing_token)
    }

    /// Returns the leaf of `request`, unless the ledger refuses it.
    pub fn bind_request(
        &mut self,
        session_id: u8,
        token: Segment,
        request: u8,
        mutant: Option<Mutant>,
    ) -> Option<u8> {
        let is_fenced =
            !self.is_token_current(session_id, token) && mutant != Some(Mutant::SkipsFencingCheck);
        let is_pending = |session: &Session| {
            session.is_awaited_voucher || (session.id == session_id && !session.is_active)
        };
        if self.is_sealed || is_fenced || self.sessions.iter().any(is_pending) {
            return None;
        }
        let binding = &mut self.bindings[usize::from(request)];
        if binding.is_some() && mutant != Some(Mutant::SkipsRequestLookup) {
            return *binding;
        }
        let leaves = match self.sessions.iter_mut().find(|session| session.id == session_id) {
            Some(session) => {
                if session.leased_leaves == 0 {
                    for _ in 0..LEASE_LEN {
                        session.leased_leaves |= take_lowest_leaf(&mut self.free_leaves);
                    }
                }
                &mut session.leased_leaves
            }
            None => &mut self.free_leaves,
        };
        let leaf = Some(take_lowest_leaf(leaves)).filter(|leaf| *leaf != 0)?;
        self.spent_leaves |= leaf;
        *binding = Some(leaf);
        *binding
    }
}

/// Removes the lowest leaf of `leaves`, and returns it as a bit set.
fn take_lowest_leaf(leaves: &mut u8) -> u8 {
    let leaf = *leaves & leaves.wrapping_neg();
    *leaves &= !leaf;
    leaf
}
