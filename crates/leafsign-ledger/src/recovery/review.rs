//! Replays a log's unapplied entries on a copy of the state.
//!
//! A lost history may have branched off after any entry that is not known to be committed. So the
//! review covers every state from the known commit index to the end of the log.

use std::collections::BTreeMap;

use compact_str::CompactString;
use leafsign_protocol::{Epoch, KeyId, SessionId};

use crate::disk::LogEntry;
use crate::state::{DecodedEntry, LedgerState, Records};
use crate::storage::StorageError;

#[derive(Debug)]
pub struct Review {
    /// The state after the last entry.
    pub state: LedgerState,
    /// Sessions that are open in any covered state (R3).
    pub sessions: BTreeMap<SessionId, CompactString>,
    /// Per key, the highest `1000 * (frontier + burst) - max_rate * wall_time_ms` of the covered states (R2).
    pub ceiling_intercepts: BTreeMap<KeyId, i128>,
    /// The latest wall time of the covered states.
    pub last_entry_time_ms: u64,
    /// The epoch of the latest restore in the log, if its entry is not known to be committed.
    pub uncommitted_restore: Option<Epoch>,
    /// Sessions that are open in the state at the known commit index.
    committed_sessions: Option<Vec<SessionId>>,
}

impl Review {
    /// Returns whether a session is open both at the known commit index and at the end. A lost
    /// history never waited for a session that only uncommitted entries open.
    pub fn has_witness(&self) -> bool {
        self.committed_sessions
            .iter()
            .flatten()
            .any(|session_id| self.state.sessions.get(*session_id).is_some())
    }
}

pub struct Reviewer {
    review: Review,
    committed_index: u64,
}

impl Reviewer {
    /// `tail` is the entries after `state`, to be passed to [`Self::apply_entry`] in order.
    pub fn new(state: LedgerState, tail: &[LogEntry]) -> Self {
        let hints =
            tail.iter().filter_map(|entry| Some(entry.payload.tick.as_ref()?.committed_index));
        let committed_index = hints.max().unwrap_or(0);
        let review = Review {
            state,
            sessions: BTreeMap::new(),
            ceiling_intercepts: BTreeMap::new(),
            last_entry_time_ms: 0,
            uncommitted_restore: None,
            committed_sessions: None,
        };
        let mut reviewer = Self { review, committed_index };
        reviewer.cover_state();
        reviewer
    }

    pub fn apply_entry(
        &mut self,
        entry: &LogEntry,
        records: &mut dyn Records,
    ) -> Result<(), StorageError> {
        let mut entry = DecodedEntry::new(entry.position, entry.payload.clone());
        let earlier_restore = self.review.state.get_last_restore();
        self.review.state.apply_entry(&mut entry, records, |_, _| {})?;
        let last_restore = self.review.state.get_last_restore();
        if last_restore != earlier_restore && entry.position.index > self.committed_index {
            self.review.uncommitted_restore = last_restore;
        }
        self.cover_state();
        Ok(())
    }

    pub fn finish(self) -> Review {
        self.review
    }

    fn cover_state(&mut self) {
        let Review {
            state,
            sessions,
            ceiling_intercepts,
            last_entry_time_ms,
            committed_sessions,
            ..
        } = &mut self.review;
        if state.now.index < self.committed_index {
            return;
        }
        *last_entry_time_ms = state.now.wall_time_ms.max(*last_entry_time_ms);
        sessions.extend(
            state.sessions.iter().map(|(session_id, session)| (session_id, session.name.clone())),
        );
        committed_sessions.get_or_insert_with(|| sessions.keys().copied().collect());
        for key in state.keys.values() {
            let intercept = key.get_ceiling_intercept(state.now.wall_time_ms);
            let highest = ceiling_intercepts.entry(key.id).or_insert(intercept);
            *highest = intercept.max(*highest);
        }
    }
}
