//! Closes the sessions of signers that send no heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::SessionId;

use super::entry::EntryBuilder;
use crate::state::Decision;

/// Closing a session visits every key, and hundreds time out at once when a region is lost.
const MAX_EXPIRED_SESSION_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct SessionMonitor {
    /// When each session last sent a heartbeat, or was first seen by this leader.
    contact_times: BTreeMap<SessionId, Duration>,
}

impl SessionMonitor {
    pub fn record_contact(&mut self, now: Duration, session_id: SessionId) {
        self.contact_times.insert(session_id, now);
    }

    pub fn expire_sessions(&mut self, entry: &mut EntryBuilder, timeout: Duration) {
        let (earlier_times, now) =
            (std::mem::take(&mut self.contact_times), entry.get_now().monotonic);
        let sessions = entry.get_state().sessions.clone();
        let mut expired_count = 0;
        for session in sessions.open.values() {
            let contact_time = earlier_times.get(&session.id).copied().unwrap_or(now);
            if now <= contact_time + timeout || expired_count == MAX_EXPIRED_SESSION_COUNT {
                self.contact_times.insert(session.id, contact_time);
                continue;
            }
            expired_count += 1;
            tracing::info!(signer = %session.name, "expiring a silent session");
            entry.decide(Decision::CloseSession { session_id: session.id });
        }
    }
}
