//! Whether this replica applies entries much later than its peers.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_protocol::LogPosition;

use super::Node;

/// Heartbeats take time, so the real lag is 40 to 170 ms longer. Signers must leave before their
/// batches take 250 ms, which they would take for congestion of the whole ledger.
const MAX_LAG: Duration = Duration::from_millis(60);
const RETENTION: Duration = Duration::from_secs(1);

/// The entries that peers had applied, by the time at which this replica heard of it.
#[derive(Clone, Default)]
pub struct PeerProgress {
    reports: VecDeque<(Duration, LogPosition)>,
}

impl PeerProgress {
    pub fn record_report(&mut self, now: Duration, applied: LogPosition) {
        while self.reports.pop_front_if(|(heard_at, _)| *heard_at + RETENTION < now).is_some() {}
        self.reports.push_back((now, applied));
    }

    fn is_lagging(&self, now: Duration, own_applied: Option<LogPosition>) -> bool {
        self.reports.iter().any(|&(heard_at, applied)| {
            (MAX_LAG..RETENTION).contains(&now.saturating_sub(heard_at))
                && Some(applied) > own_applied
        })
    }
}

impl Node {
    pub(super) fn is_lagging(&self) -> bool {
        let position = self.applied.lock().mark.map(|mark| mark.position);
        self.peers.lock().progress.is_lagging(self.host.get_monotonic_time(), position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A peer applies one entry per millisecond, and reports every 100 ms.
    fn is_lagging_by(lag_ms: u64) -> bool {
        let create_position = |index| LogPosition { index, ..LogPosition::default() };
        let mut progress = PeerProgress::default();
        for time_ms in (0..=5000).step_by(100) {
            progress.record_report(Duration::from_millis(time_ms), create_position(time_ms));
        }
        progress.is_lagging(Duration::from_secs(5), Some(create_position(5000 - lag_ms)))
    }

    #[test]
    fn reports_only_a_lag_above_the_limit() {
        assert_eq!([0, 60, 160, 4000].map(is_lagging_by), [false, false, true, true]);
    }
}
