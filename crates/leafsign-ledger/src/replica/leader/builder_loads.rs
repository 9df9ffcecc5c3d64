//! Finds the signers whose requests would wait if they built trees, while other signers have room.

use std::time::Duration;

/// Above this utilization, requests need the cores that would build.
const MAX_UTILIZATION_PERCENT: u8 = 50;
/// Signers within this many points of the least used one share the building, however loaded all are.
const TOLERANCE_PERCENT: u8 = 15;
/// Several heartbeats of every signer.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct BuilderLoads {
    period_end: Duration,
    /// The lowest utilization of a builder in the current period, and in the previous one.
    min_percents: [u8; 2],
}

impl BuilderLoads {
    pub fn record_utilization(&mut self, now: Duration, percent: u8) {
        if now >= self.period_end {
            (self.period_end, self.min_percents) = (now + PERIOD, [percent, self.min_percents[0]]);
        }
        self.min_percents[0] = self.min_percents[0].min(percent);
    }

    /// Returns whether a signer with a utilization of `percent` should build only urgent slices.
    pub fn is_loaded(&self, percent: u8) -> bool {
        let min_percent = self.min_percents[0].min(self.min_percents[1]);
        percent > MAX_UTILIZATION_PERCENT.max(min_percent.saturating_add(TOLERANCE_PERCENT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signer_is_loaded_only_while_another_has_room() {
        let mut loads = BuilderLoads::default();
        let mut run_second = |second: u64, percents: [u8; 2]| {
            for now in (0..10).map(|step| Duration::from_millis(1000 * second + 100 * step)) {
                percents.iter().for_each(|percent| loads.record_utilization(now, *percent));
            }
            percents.map(|percent| loads.is_loaded(percent))
        };
        assert_eq!(run_second(0, [5, 45]), [false, false]);
        assert_eq!(run_second(1, [40, 70]), [false, true]);
        assert_eq!(run_second(2, [80, 70]), [false, false]);
        assert_eq!(run_second(3, [90, 60]), [true, false]);
    }
}
