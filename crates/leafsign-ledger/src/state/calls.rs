//! Gives new calls their start times, and tells the copies of answered calls from them (I11).
//!
//! Cluster version 4 uses the wall time, and version 5 the [`CallClock`].

use leafsign_protocol::Refusal;
use leafsign_protocol::operation::get_start_time_ms;

use super::apply::MAX_CLOCK_STEP_MS;
use super::check::CheckFailure;
use super::{CallClock, LedgerState, OperationKey};

impl LedgerState {
    /// Returns the start time for a new call. It stays valid if the cluster version rises meanwhile.
    pub fn get_call_time_ms(&self) -> u64 {
        if self.header.has_version_5() {
            return self.call_clock.issue_start_time_ms();
        }
        let time_ms = self.header.clock.wall_time_ms.max(self.get_version_4_min_time_ms());
        self.operations.choose_start_time_ms(time_ms)
    }

    /// Returns the answer to a copy of `key`, or `None` if no copy can have an outcome yet.
    pub fn find_outcome(&self, key: OperationKey) -> Option<Result<(), Refusal>> {
        let now_ms = match self.header.has_version_5() {
            true => self.call_clock.get_time_ms(),
            false => self.get_expiry_time_ms(),
        };
        let may_be_lost = self.may_have_lost_outcome(key.operation_id);
        self.operations
            .find_outcome(key, now_ms)
            .or(may_be_lost.then_some(Err(Refusal::OperationExpired)))
    }

    /// Returns whether a history that a restore has lost may have answered `operation_id`, or a
    /// restore now would lose that call unnoticed.
    pub fn may_have_lost_outcome(&self, operation_id: u128) -> bool {
        get_start_time_ms(operation_id).is_some_and(|time_ms| match self.header.has_version_5() {
            true => {
                self.call_clock.may_be_lost(time_ms)
                    || self.call_clock.could_outlast_restore(time_ms)
            }
            false => time_ms < self.get_version_4_min_time_ms(),
        })
    }

    pub(super) fn record_outcome(
        &mut self,
        key: OperationKey,
        result: Result<(), Refusal>,
    ) -> Result<(), CheckFailure> {
        if !self.header.has_version_5() {
            return self.operations.record_outcome(key, result, self.header.clock.wall_time_ms);
        }
        self.operations.record_outcome(key, result, self.call_clock.get_time_ms())?;
        self.operations.clear_removed_minutes();
        Ok(())
    }

    /// Call it when a restore has set `last_restore`.
    pub(super) fn expire_lost_calls(&mut self) {
        if let Some(epoch) = self.header.last_restore.filter(|_| self.header.has_version_5()) {
            self.call_clock.record_restore(epoch);
        }
    }

    /// Call it at the rise to version 5. The clock starts after every call whose outcome was removed.
    ///
    /// A ledger below version 4 has recorded no outcome, so its migration expires every earlier call.
    pub(super) fn start_call_clock(&mut self, is_migration: bool) {
        let time_ms = self.get_expiry_time_ms().max(self.operations.clear_removed_minutes());
        let min_time_ms =
            self.get_version_4_min_time_ms().max(if is_migration { time_ms } else { 0 });
        // A restore of older data raises the version in its own entry, and records its tag only once.
        let is_restoring = self.header.accepted.wall_time_ms == self.header.clock.wall_time_ms;
        let last_restore = self.header.last_restore.filter(|_| !is_restoring);
        self.call_clock = CallClock::new(time_ms, min_time_ms, last_restore);
        if is_restoring {
            self.expire_lost_calls();
        }
    }

    /// The lost history's clocks can have been ahead of the restore's. A clock that was far ahead must
    /// not block the changes after its correction.
    fn get_version_4_min_time_ms(&self) -> u64 {
        let (header, restored_at_ms) = (&self.header, self.header.accepted.wall_time_ms);
        let is_corrected = header.clock.wall_time_ms + MAX_CLOCK_STEP_MS < restored_at_ms;
        match header.last_restore.is_some() && !is_corrected {
            true => {
                header.covered_until_ms.clamp(restored_at_ms, restored_at_ms + MAX_CLOCK_STEP_MS)
            }
            false => 0,
        }
    }
}

#[cfg(test)]
mod tests;
