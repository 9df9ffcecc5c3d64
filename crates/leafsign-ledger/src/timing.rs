//! Every interval and timeout of a replica, and those that derive from [`Timing`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Bounds entries, forwarded frames and the writes of a head to about 1,000 a second, unless they are full.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Period of the checks that need no precise time.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// Period of the status reports between replicas.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A replica or a signer that sent no report for this long does not answer.
pub const NODE_TIMEOUT: Duration = Duration::from_millis(1500);
/// An idle leader still writes entries, which show in the heads that this ledger runs.
pub const IDLE_ENTRY_INTERVAL: Duration = Duration::from_secs(4);
/// Heads whose marks have not moved for this long belong to no running ledger (S7).
pub const HEAD_IDLE_TIMEOUT: Duration = IDLE_ENTRY_INTERVAL.saturating_add(NODE_TIMEOUT);
/// A replica reads a head that it has not written for this long, to notice its loss.
pub const HEAD_READ_INTERVAL: Duration = Duration::from_secs(1);
/// The range of the timeout of an operation on a store, which follows the store's latency. A transfer of
/// the record goes on for as long as it advances.
pub const MIN_STORE_TIMEOUT: Duration = Duration::from_secs(1);
pub const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds each step of a cold start after its last transfer of a record, and the silence of a catch-up's source.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(6);
/// Bounds the wait for an operator, for the commit of an operator's request, and for the next read
/// of an exported checkpoint.
pub const OPERATOR_TIMEOUT: Duration = Duration::from_secs(20);
/// Time between two steps of the archive's scrub, and the time of a whole pass, unless that limits its rate.
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
pub const SCRUB_PERIOD: Duration = Duration::from_secs(7 * 86_400);
/// Period at which a replica measures its free space.
pub const DISK_SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the upload of a new key's trees.
pub const KEY_UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// Idle cores build one tree and this much traffic beyond the frontier. What is not urgent of that
/// is the reserve that lets signers drain a backlog without building.
pub const BUILD_AHEAD_SECONDS: u64 = 8;
/// A better replica takes the lead once it has been better for this long.
pub const HANDOVER_DELAY: Duration = Duration::from_secs(3);
/// The same for a replica that hears a signer, while the leader hears none. A signer that starts
/// connects to all replicas within this time.
pub const SIGNER_HANDOVER_DELAY: Duration = Duration::from_secs(1);
/// A stall counts against a replica as the next leader for this long.
pub const STALL_RETENTION: Duration = Duration::from_secs(60);
/// Time for signers to hear that a replica shuts down, and to choose another.
pub const DRAIN_NOTICE: Duration = STATUS_INTERVAL.saturating_mul(3);
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

const _: () = {
    // The read that sees a write waits for at most one interval.
    assert!(HEAD_READ_INTERVAL.as_millis() < NODE_TIMEOUT.as_millis());
    assert!(STORE_TIMEOUT.as_millis() < STEP_TIMEOUT.as_millis());
};

/// The bytes of an unchanged state that a replica or a backup writes again per interval.
const IDLE_WRITE_LEN: u64 = 64 << 10;

/// Returns the time between two writes of an unchanged state of `state_len` bytes. It grows with the
/// state from `interval` to `max_interval`, so that the rate of those writes does not.
pub fn scale_interval(interval: Duration, state_len: u64, max_interval: Duration) -> Duration {
    let factor = u32::try_from(state_len.div_ceil(IDLE_WRITE_LEN)).unwrap_or(u32::MAX);
    interval.saturating_mul(factor).min(max_interval).max(interval)
}

/// Timeouts in milliseconds; all replicas of a cluster must use the same values.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// A longer gap in either clock may be a memory snapshot, so the process starts over.
    pub max_pause_ms: u64,
    /// Nodes whose clocks differ by more ignore each other.
    pub max_clock_error_ms: u64,
    /// A signer that the leader does not hear for this long loses its session and leases.
    pub session_timeout_ms: u64,
    /// Time without a leader after which a replica campaigns. The leader's successor takes over
    /// after 30% of it.
    pub election_timeout_ms: u64,
    pub checkpoint_interval_ms: u64,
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
    pub fn get_max_pause(&self) -> Duration {
        Duration::from_millis(self.max_pause_ms)
    }

    /// A replica that commits no entry for this long is out of contact with a majority, and one whose
    /// log or applier finishes no task for this long is stalled.
    pub(crate) fn get_commit_timeout(&self) -> Duration {
        Duration::from_millis(5 * self.election_timeout_ms)
    }

    pub(crate) fn get_session_timeout(&self) -> Duration {
        Duration::from_millis(self.session_timeout_ms)
    }

    pub(crate) fn is_clock_skewed(&self, first_ms: u64, second_ms: u64) -> bool {
        first_ms.abs_diff(second_ms) > self.max_clock_error_ms
    }

    /// Returns how long after the stores' last write a node's clock can show an answer.
    pub(crate) fn get_answer_margin_ms(&self) -> u64 {
        HEAD_IDLE_TIMEOUT.as_millis() as u64 + 2 * self.max_clock_error_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scales_an_interval_with_the_state_between_its_bounds() {
        let scale = |seconds, state_len| {
            scale_interval(Duration::from_secs(seconds), state_len, Duration::from_secs(3600))
                .as_secs()
        };
        let state_lens = [0, IDLE_WRITE_LEN, 1 << 20, 59 << 20, u64::MAX];
        assert_eq!(state_lens.map(|len| scale(10, len)), [10, 10, 160, 3600, 3600]);
        assert_eq!(scale(7200, u64::MAX), 7200);
    }
}
