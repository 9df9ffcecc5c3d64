//! Settings of a replica.

use std::time::Duration;

use leafsign_protocol::Slot;
use serde::{Deserialize, Serialize};

use crate::storage::StorageOptions;
use crate::vault::KeyEncryptionKey;

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    pub slot: Slot,
    pub replica_count: u8,
    pub key_encryption_key: KeyEncryptionKey,
    pub timing: Timing,
    /// Whether a follower counts fsync acknowledgements itself, which saves its signers a round trip.
    pub follower_commit: bool,
    /// Bytes of Raft log kept behind the checkpoint for replicas that lag.
    pub log_retention_len: u64,
    pub storage: StorageOptions,
}

/// Timeouts in milliseconds; all replicas of a cluster must use the same values.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// A longer gap in either clock may be a memory snapshot, so the replica gives up its Raft ID.
    pub max_pause_ms: u64,
    /// Nodes whose clocks differ by more ignore each other.
    pub max_clock_error_ms: u64,
    /// A signer that the leader does not hear for this long loses its session and leases.
    pub session_timeout_ms: u64,
    /// Silence of the leader after which a follower starts an election.
    pub election_timeout_ms: u64,
    pub checkpoint_interval_ms: u64,
}

impl ReplicaConfig {
    pub fn new(slot: Slot, replica_count: u8, key_encryption_key: KeyEncryptionKey) -> Self {
        Self {
            slot,
            replica_count,
            key_encryption_key,
            timing: Timing::default(),
            follower_commit: true,
            log_retention_len: 256 << 20,
            storage: StorageOptions::default(),
        }
    }

    pub(crate) fn list_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.replica_count).map(Slot)
    }

    pub(crate) fn list_peer_slots(&self) -> impl Iterator<Item = Slot> {
        self.list_slots().filter(|slot| *slot != self.slot)
    }

    /// Returns a description of the first invalid setting.
    pub(crate) fn find_error(&self) -> Option<String> {
        if self.replica_count.is_multiple_of(2) || self.slot.0 >= self.replica_count {
            return Some(format!(
                "slot {} of {} replicas is invalid: use an odd number of replicas, and a slot below it",
                self.slot.0, self.replica_count
            ));
        }
        let timing = &self.timing;
        [
            ("max_pause_ms", timing.max_pause_ms, 500),
            ("max_clock_error_ms", timing.max_clock_error_ms, 500),
            ("session_timeout_ms", timing.session_timeout_ms, 500),
            ("election_timeout_ms", timing.election_timeout_ms, 200),
            ("checkpoint_interval_ms", timing.checkpoint_interval_ms, 100),
        ]
        .into_iter()
        .find(|(_, value, minimum)| value < minimum)
        .map(|(field, value, minimum)| format!("timing.{field} is {value}: use {minimum} or more"))
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            max_pause_ms: 10_000,
            max_clock_error_ms: 10_000,
            session_timeout_ms: 5_000,
            election_timeout_ms: 320,
            checkpoint_interval_ms: 10_000,
        }
    }
}

impl Timing {
    pub(crate) fn get_election_timeout(&self) -> Duration {
        Duration::from_millis(self.election_timeout_ms)
    }

    /// A replica that applies no entry for this long is out of contact with a majority.
    pub(crate) fn get_commit_timeout(&self) -> Duration {
        5 * self.get_election_timeout()
    }

    pub(crate) fn get_max_clock_error(&self) -> Duration {
        Duration::from_millis(self.max_clock_error_ms)
    }

    pub(crate) fn is_clock_skewed(&self, first_ms: u64, second_ms: u64) -> bool {
        first_ms.abs_diff(second_ms) > self.max_clock_error_ms
    }
}
