//! The clock that gives calls their start times, from cluster version 5 on (I11).
//!
//! It never goes back, so a call whose outcome was removed stays expired, and a new call is never
//! mistaken for it. It shows the wall time unless the leaders' clocks have stepped back.

use leafsign_protocol::Epoch;
use leafsign_protocol::operation::OPERATION_LIFETIME_MS;
use serde::{Deserialize, Serialize};

/// A longer step forward expires no further call. The bound keeps clocks that repeatedly start at
/// 1970 from using up the 44 bits of a start time.
const MAX_STEP_MS: u64 = 2 * OPERATION_LIFETIME_MS;
/// The year 2248. The clock follows no later wall time, since it could never return from there.
const MAX_WALL_TIME_MS: u64 = 1 << 43;
/// While it is ahead of the wall time, the clock loses one millisecond in this many.
const SLEW_PERIOD_MS: u64 = 64;
/// How far the clocks of a lost history can have been ahead, for start times that have no tag.
const RESTORE_MARGIN_MS: u64 = 30_000;

/// The low bits of an issued start time name the latest restore, since a released client copies only
/// that time into its calls. Every issued time is 1 modulo this, which no whole second is.
const ISSUED_MODULUS: u64 = 32;
const TAG_COUNT: u64 = 128;
/// A new generation may not know the latest epochs of earlier ones, so it skips this many tags. No
/// multiple of it, up to the highest generation, is within 3 of a multiple of [`TAG_COUNT`].
const TAGS_PER_GENERATION: u64 = 36;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallClock {
    time_ms: u64,
    /// A lost history may have answered the calls that started earlier.
    min_start_time_ms: u64,
    /// Below [`TAG_COUNT`]; `None` in a history without a restore.
    restore_tag: Option<u8>,
    /// `time_ms` without [`MAX_STEP_MS`] in the current entry, which sets it before its decisions.
    #[serde(skip)]
    unbounded_time_ms: u64,
    /// Cluster version 4 has issued the start times below this, which have no tag. No decision of an
    /// applier reads it, and without it those calls only expire earlier.
    #[serde(skip)]
    version_4_end_ms: u64,
}

impl CallClock {
    /// Starts at `time_ms` in a history whose latest restore is `last_restore`.
    pub fn new(time_ms: u64, min_start_time_ms: u64, last_restore: Option<Epoch>) -> Self {
        let restore_tag = last_restore.map(derive_tag);
        let version_4_end_ms = time_ms.max(min_start_time_ms) + 2 * ISSUED_MODULUS;
        Self {
            time_ms,
            min_start_time_ms,
            restore_tag,
            unbounded_time_ms: time_ms,
            version_4_end_ms,
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Follows the wall time from `previous_ms` to `wall_time_ms`. Across a step back, only the
    /// leader's monotonic `elapsed_ms` counts.
    pub fn advance(&mut self, previous_ms: u64, wall_time_ms: u64, elapsed_ms: u64) {
        let step_ms = match wall_time_ms.checked_sub(previous_ms) {
            Some(step_ms) => {
                step_ms - (wall_time_ms / SLEW_PERIOD_MS - previous_ms / SLEW_PERIOD_MS)
            }
            None => elapsed_ms,
        };
        self.unbounded_time_ms = self.time_ms.saturating_add(step_ms);
        self.time_ms += step_ms.min(MAX_STEP_MS);
        if wall_time_ms < MAX_WALL_TIME_MS {
            self.time_ms = self.time_ms.max(wall_time_ms);
        }
    }

    /// Changes the nonce of `epoch` so that its tag follows that of `previous`, the highest known epoch.
    /// Its restore then has another tag than the histories that it may lose.
    pub fn assign_next_tag(epoch: Epoch, previous: Epoch) -> Epoch {
        let generation_count = epoch.get_generation().saturating_sub(previous.get_generation());
        let step = 1 + TAGS_PER_GENERATION * u64::from(generation_count);
        let tag = ((u64::from(derive_tag(previous)) + step) % TAG_COUNT) as u8;
        Epoch { nonce: epoch.nonce ^ u32::from(derive_tag(epoch) ^ tag), ..epoch }
    }

    /// The lost history continued with this state's tag, so the new tag differs from it, even if an
    /// earlier release has chosen the epochs in between.
    pub fn record_restore(&mut self, epoch: Epoch) {
        let tag = derive_tag(epoch);
        let is_repeated = self.restore_tag == Some(tag);
        self.restore_tag = Some((tag + u8::from(is_repeated)) % TAG_COUNT as u8);
        // The lost history has followed the time since the backup in steps below `MAX_STEP_MS`.
        if self.unbounded_time_ms < MAX_WALL_TIME_MS {
            self.time_ms = self.time_ms.max(self.unbounded_time_ms);
        }
        self.min_start_time_ms = self.time_ms + RESTORE_MARGIN_MS;
        self.version_4_end_ms = 0;
    }

    /// Returns the start time for a new call: the latest one with this history's tag, or the first
    /// one after the margin of a restore.
    pub fn issue_start_time_ms(&self) -> u64 {
        let (residue, period_ms) = self.get_pattern();
        let latest_ms = self.time_ms.saturating_sub(residue) / period_ms * period_ms;
        let first_ms = self.min_start_time_ms.saturating_sub(residue).next_multiple_of(period_ms);
        latest_ms.max(first_ms) + residue
    }

    /// Returns whether a history that a restore has lost may have answered a call with this start
    /// time. That history's clock can have been ahead by any amount, so only this history's tag
    /// excludes that.
    pub fn may_be_lost(&self, started_at_ms: u64) -> bool {
        let is_of_version_4 =
            started_at_ms < self.version_4_end_ms && started_at_ms % ISSUED_MODULUS != 1;
        let lacks_tag = self.restore_tag.is_some() && !self.has_pattern(started_at_ms);
        (lacks_tag && !is_of_version_4) || started_at_ms < self.min_start_time_ms
    }

    /// Returns whether a restore now might not notice that it has lost a call with this start time.
    /// The time is beyond the restore's margin, and a caller's own time can have its tag by chance.
    pub fn could_outlast_restore(&self, started_at_ms: u64) -> bool {
        !self.has_pattern(started_at_ms) && started_at_ms >= self.time_ms + RESTORE_MARGIN_MS
    }

    fn has_pattern(&self, started_at_ms: u64) -> bool {
        let (residue, period_ms) = self.get_pattern();
        started_at_ms % period_ms == residue
    }

    /// Returns the residue and the modulus of the start times that this history issues.
    fn get_pattern(&self) -> (u64, u64) {
        let unit_ms = 2 * ISSUED_MODULUS;
        match self.restore_tag {
            None => (1, unit_ms),
            Some(tag) => (u64::from(tag) * unit_ms + ISSUED_MODULUS + 1, TAG_COUNT * unit_ms),
        }
    }
}

fn derive_tag(epoch: Epoch) -> u8 {
    ((epoch.number ^ u64::from(epoch.nonce)) % TAG_COUNT) as u8
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use leafsign_protocol::MAX_GENERATION;

    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const START_MS: u64 = 20_000 * DAY_MS;

    #[test]
    fn returns_to_the_wall_time_after_a_step_back() {
        let mut clock = CallClock::new(START_MS + 90_000, 0, None);
        clock.advance(START_MS + 90_000, START_MS, 0);
        for wall_time_ms in (START_MS..START_MS + 64 * 90_000).step_by(10) {
            assert!(clock.get_time_ms() > wall_time_ms);
            clock.advance(wall_time_ms, wall_time_ms + 10, 10);
        }
        assert_eq!(clock.get_time_ms(), START_MS + 64 * 90_000);
    }

    #[test]
    fn stays_near_the_wall_time_after_absurd_clocks() {
        for wrong_time_ms in [0, MAX_WALL_TIME_MS, u64::MAX] {
            let mut clock = CallClock::new(START_MS, 0, None);
            clock.advance(START_MS, wrong_time_ms, 0);
            clock.advance(wrong_time_ms, START_MS, 0);
            assert_eq!(clock.get_time_ms(), START_MS + MAX_STEP_MS);
        }
    }

    #[test]
    fn issues_a_time_at_most_a_minute_ahead_after_a_restore() {
        for number in 0..TAG_COUNT {
            let mut clock = CallClock::new(START_MS, 0, None);
            clock.record_restore(Epoch { number, nonce: 0 });
            assert!(clock.issue_start_time_ms() < START_MS + 60_000);
            assert!(!clock.may_be_lost(clock.issue_start_time_ms()));
        }
    }

    #[test]
    fn assigns_no_tag_of_the_epochs_that_a_new_generation_may_not_know() {
        let follow = |previous: Epoch, generation| {
            let epoch = Epoch::from_generation(generation, previous.get_time_ms() + 12_345);
            CallClock::assign_next_tag(epoch, previous)
        };
        let list_tags = |generation, count| {
            let first = follow(Epoch { number: START_MS, nonce: 77 }, generation);
            let epochs = std::iter::successors(Some(first), |it| Some(follow(*it, generation)));
            BTreeSet::from_iter(epochs.take(count).map(derive_tag))
        };
        assert_eq!(list_tags(0, 128).len(), 128);
        assert!(list_tags(0, 36).is_disjoint(&list_tags(1, 36)));
        let tags = (0..=MAX_GENERATION).flat_map(|generation| list_tags(generation, 4));
        assert_eq!(BTreeSet::from_iter(tags).len(), 128);
    }

    #[test]
    fn refuses_the_times_of_a_lost_history_whose_restore_derives_the_same_tag() {
        let epoch = Epoch { number: TAG_COUNT - 1, nonce: 0 };
        let mut restored = CallClock::new(START_MS, 0, Some(epoch));
        let mut lost = restored;
        lost.advance(START_MS, START_MS + DAY_MS, 0);
        restored.record_restore(Epoch { number: epoch.number + TAG_COUNT, ..epoch });
        assert!(restored.may_be_lost(lost.issue_start_time_ms()));
    }
}
