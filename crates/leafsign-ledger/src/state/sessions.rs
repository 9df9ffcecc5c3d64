//! Signer sessions, their fencing tokens, and the acknowledgements that let them bind.

use std::collections::{BTreeSet, VecDeque};

use compact_str::CompactString;
use leafsign_protocol::{Epoch, FencingToken, SessionId, is_mutant};
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub name: CompactString,
    pub fencing_token: FencingToken,
    pub min_lease_len: u64,
    pub opened_index: u64,
    is_active: bool,
}

/// Every binding is preceded by an acknowledgement from a session that a rolled-back log would
/// list as open. That signer's mark then contradicts the rolled-back log, and it does not vouch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sessions {
    open: HashedMap<SessionId, Session>,
    /// Sessions that are not active yet, in opening order. All active sessions are older (R3).
    pending: VecDeque<SessionId>,
    /// Vouchers that have not acknowledged the epoch's first entry (R1).
    awaited_vouchers: BTreeSet<SessionId>,
    epoch_start_index: u64,
    token_counter: u64,
}

impl Sessions {
    pub fn get(&self, session_id: SessionId) -> Option<&Session> {
        self.open.get(&session_id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &Session)> {
        self.open.iter().map(|(session_id, session)| (*session_id, session))
    }

    pub fn is_active(&self, session_id: SessionId) -> bool {
        self.get(session_id).is_some_and(|session| session.is_active)
    }

    pub fn can_bind(&self, session: &Session) -> bool {
        session.is_active && self.awaited_vouchers.is_empty()
    }

    /// Returns whether [`Self::acknowledge`] with these arguments would change anything.
    pub fn awaits_acknowledgement(&self, session_id: SessionId, index: u64) -> bool {
        (index >= self.epoch_start_index && self.awaited_vouchers.contains(&session_id))
            || self.activates_next(session_id, index)
    }

    pub(super) fn open(
        &mut self,
        session_id: SessionId,
        name: CompactString,
        min_lease_len: u64,
        epoch: Epoch,
        opened_index: u64,
    ) {
        if self.open.contains_key(&session_id) {
            return;
        }
        self.token_counter += 1;
        let fencing_token = FencingToken { epoch, counter: self.token_counter };
        let session =
            Session { name, fencing_token, min_lease_len, opened_index, is_active: false };
        self.open.insert(session_id, session);
        self.pending.push_back(session_id);
        self.ensure_active_session();
    }

    pub(super) fn close(&mut self, session_id: SessionId) {
        self.open.remove(&session_id);
        self.pending.retain(|pending_id| *pending_id != session_id);
        self.awaited_vouchers.remove(&session_id);
        self.ensure_active_session();
    }

    /// Records that the signer of `session_id` holds a mark at `index` of this history.
    pub(super) fn acknowledge(&mut self, session_id: SessionId, index: u64) {
        if index >= self.epoch_start_index {
            self.awaited_vouchers.remove(&session_id);
        }
        while self.activates_next(session_id, index) {
            self.activate_next();
        }
    }

    pub(super) fn await_vouchers(
        &mut self,
        vouchers: &BTreeSet<SessionId>,
        epoch_start_index: u64,
    ) {
        self.epoch_start_index = epoch_start_index;
        self.awaited_vouchers = vouchers
            .iter()
            .copied()
            .filter(|session_id| self.open.contains_key(session_id))
            .collect();
    }

    fn activates_next(&self, session_id: SessionId, index: u64) -> bool {
        self.pending.front().is_some_and(|next_id| self.open[next_id].opened_index <= index)
            && self.is_active(session_id)
    }

    fn ensure_active_session(&mut self) {
        if self.pending.len() == self.open.get_len() || is_mutant!(ActivatesSessionAtOnce) {
            self.activate_next();
        }
    }

    fn activate_next(&mut self) {
        if let Some(session_id) = self.pending.pop_front() {
            self.open.get_mut(&session_id).expect("a pending session is open").is_active = true;
        }
    }
}
