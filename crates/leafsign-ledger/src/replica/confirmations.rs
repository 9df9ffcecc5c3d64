//! What a replica remembers about quorums that lack a confirmed incarnation (H10).

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::{LogPosition, Slot};

#[derive(Clone, Debug, Default)]
pub struct Confirmations {
    /// Whether the last diagnosis found no quorum without an operator's confirmation.
    pub needs_operator: bool,
    /// The count of commits at which an operator has asserted that only one store was rolled back.
    pub accepted_commit_count: Option<u64>,
    /// The incarnations that this replica has confirmed as a coordinator, and from which entry on.
    confirmed_nonces: BTreeMap<Slot, u64>,
    confirmed_position: LogPosition,
    /// When a majority first was no quorum at this count of committed entries.
    blocked_since: Option<(Duration, u64)>,
}

impl Confirmations {
    pub fn confirm_peers(&mut self, nonces: BTreeMap<Slot, u64>, position: LogPosition) {
        (self.confirmed_nonces, self.confirmed_position) = (nonces, position);
    }

    pub fn find_confirmed_peer(&self, slot: Slot) -> Option<(u64, LogPosition)> {
        Some((*self.confirmed_nonces.get(&slot)?, self.confirmed_position))
    }

    /// Call it while a majority is no quorum. Returns for how long nothing has been committed since.
    pub fn record_blocking(&mut self, now: Duration, commit_count: u64) -> Duration {
        self.blocked_since.take_if(|(_, blocked_count)| *blocked_count != commit_count);
        now.saturating_sub(self.blocked_since.get_or_insert((now, commit_count)).0)
    }
}
