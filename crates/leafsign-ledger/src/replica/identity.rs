//! The replica's current Raft ID, and the clock check that ends it (I8).

use std::time::Duration;

use leafsign_protocol::{ReplicaId, Slot, is_mutant};

use crate::Host;

#[derive(Clone)]
pub struct Identity {
    id: ReplicaId,
    max_pause_ms: u64,
    wall_time_ms: u64,
    monotonic_time: Duration,
}

impl Identity {
    pub fn new(slot: Slot, max_pause_ms: u64, host: &dyn Host) -> Self {
        Self {
            id: ReplicaId { slot, nonce: generate_nonce(host) },
            max_pause_ms,
            wall_time_ms: host.get_wall_time_ms(),
            monotonic_time: host.get_monotonic_time(),
        }
    }

    /// Returns the current ID and wall time. A gap in either clock since the last call replaces the
    /// ID first, because a frozen process cannot be told from one that resumed from a snapshot.
    pub fn check_clocks(&mut self, host: &dyn Host) -> (ReplicaId, u64) {
        let (wall_time_ms, monotonic_time) = (host.get_wall_time_ms(), host.get_monotonic_time());
        let monotonic_gap_ms = monotonic_time.abs_diff(self.monotonic_time).as_millis() as u64;
        let gap_ms = wall_time_ms.abs_diff(self.wall_time_ms).max(monotonic_gap_ms);
        (self.wall_time_ms, self.monotonic_time) = (wall_time_ms, monotonic_time);
        if gap_ms > self.max_pause_ms {
            self.replace_id(host, &format!("its clocks show a gap of {gap_ms} ms"));
        }
        (self.id, wall_time_ms)
    }

    /// Gives up the current ID; nothing more is sent under it.
    pub fn replace_id(&mut self, host: &dyn Host, reason: &str) -> ReplicaId {
        let new_id = ReplicaId { nonce: generate_nonce(host), ..self.id };
        tracing::warn!(old_id = %self.id, %new_id, reason, "the replica gives up its Raft ID");
        self.id = new_id;
        new_id
    }
}

fn generate_nonce(host: &dyn Host) -> u64 {
    if is_mutant!(ReusesRaftId) { 0 } else { host.get_random_u64() }
}
