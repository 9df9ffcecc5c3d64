//! How long a silence of the leader can be jitter.
//!
//! A long timeout delays every real failover, and a short one on lossy links makes each election
//! cause the next. So a follower has a short one, unless it has repeatedly suspected a running
//! leader. See journal/suspicion-timeout.md.

use std::time::Duration;

use leafsign_protocol::ReplicaId;

use crate::timing::NODE_TIMEOUT;

/// Two false suspicions within this time select the long timeout.
const FALSE_SUSPICION_RETENTION: Duration = Duration::from_secs(30);
/// The long timeout is this multiple of [`Jitter::max`].
const LONG_TIMEOUT_FACTOR: u32 = 4;

/// How late the frames of running peers have recently been.
#[derive(Clone, Copy, Debug)]
pub struct Jitter {
    /// Without the stalls of this process, which postpone a suspicion anyway.
    pub leader: Duration,
    /// Of all peers. A new leader's links were idle, so its own jitter does not show what the log's
    /// load does to them.
    pub max: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Suspicions {
    /// The last suspected leader, and the time of that suspicion.
    latest: Option<(ReplicaId, Duration)>,
    /// When a suspected leader was last heard again.
    refuted_at: Option<Duration>,
    long_timeout_until: Duration,
}

impl Suspicions {
    pub fn record_suspicion(&mut self, now: Duration, leader: ReplicaId) {
        self.latest = Some((leader, now));
    }

    pub fn record_message(&mut self, now: Duration, from: ReplicaId) {
        let Some((_, suspected_at)) = self.latest.take_if(|(id, _)| *id == from) else { return };
        // A longer silence was an outage.
        if now < suspected_at + NODE_TIMEOUT
            && self.refuted_at.replace(now).is_some_and(|at| now < at + FALSE_SUSPICION_RETENTION)
        {
            self.long_timeout_until = now + FALSE_SUSPICION_RETENTION;
        }
    }

    /// A leader's timeout delays no failover, since its followers do not wait for its resignation.
    pub fn compute_timeout(&self, now: Duration, jitter: Jitter, is_leader: bool) -> Duration {
        match is_leader || now < self.long_timeout_until {
            true => LONG_TIMEOUT_FACTOR * jitter.max,
            false => jitter.leader * 3 / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JITTER: Jitter =
        Jitter { leader: Duration::from_millis(100), max: Duration::from_millis(200) };

    /// Each pair has the seconds of a suspicion, and of the next message from that leader.
    fn compute_timeout_ms(suspicions_s: &[(u64, u64)], now_s: u64) -> u128 {
        let (mut suspicions, leader) = (Suspicions::default(), ReplicaId::default());
        for (suspected_s, heard_s) in suspicions_s {
            suspicions.record_suspicion(Duration::from_secs(*suspected_s), leader);
            suspicions.record_message(Duration::from_secs(*heard_s), leader);
            suspicions.record_message(Duration::from_secs(*heard_s), leader);
        }
        suspicions.compute_timeout(Duration::from_secs(now_s), JITTER, false).as_millis()
    }

    #[test]
    fn selects_the_long_timeout_only_after_two_recent_false_suspicions() {
        assert_eq!(compute_timeout_ms(&[(0, 1)], 2), 150);
        assert_eq!(compute_timeout_ms(&[(0, 1), (10, 11)], 40), 800);
        assert_eq!(compute_timeout_ms(&[(0, 1), (10, 11)], 41), 150);
        assert_eq!(compute_timeout_ms(&[(0, 1), (40, 41)], 42), 150);
        assert_eq!(compute_timeout_ms(&[(0, 1), (10, 15)], 16), 150);
    }
}
