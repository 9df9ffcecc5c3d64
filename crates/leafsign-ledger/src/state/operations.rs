//! The first outcome of each recent change, which every later copy of that change gets (I11).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::Refusal;
use leafsign_protocol::operation::{OPERATION_LIFETIME_MS, get_start_time_ms};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::check::CheckFailure;
use super::decision::OperationKey;

const MINUTE_MS: u64 = 60_000;
/// Whole minutes before the current one whose outcomes are kept. It is part of the cluster version.
const RETAINED_MINUTE_COUNT: u64 = 2;
const MAX_REMOVED_MINUTE_COUNT: usize = 1024;

const _: () = assert!(RETAINED_MINUTE_COUNT * MINUTE_MS >= OPERATION_LIFETIME_MS);

/// Every minute here is one of the calls' start times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Operations {
    outcomes: BTreeMap<u64, RedBlackTreeMapSync<OperationKey, Result<(), Refusal>>>,
    /// The latest minutes whose outcomes were removed. They stay expired if the clock goes back.
    /// With `min_minute` alone, the correction of a clock that was ahead would block every change.
    removed_minutes: Arc<BTreeSet<u64>>,
    /// Every earlier minute counts as removed. It only grows.
    min_minute: u64,
}

impl Operations {
    /// Returns the answer to a copy of `key`, or `None` if no copy can have an outcome yet.
    pub fn find_outcome(&self, key: OperationKey, now_ms: u64) -> Option<Result<(), Refusal>> {
        let started_at_ms = get_start_time_ms(key.operation_id)?;
        let minute = started_at_ms / MINUTE_MS;
        if let Some(result) = self.outcomes.get(&minute).and_then(|results| results.get(&key)) {
            return Some(result.clone());
        }
        let is_expired = now_ms.abs_diff(started_at_ms) > OPERATION_LIFETIME_MS
            || minute < self.min_minute
            || self.removed_minutes.contains(&minute);
        is_expired.then_some(Err(Refusal::OperationExpired))
    }

    pub(super) fn record_outcome(
        &mut self,
        key: OperationKey,
        result: Result<(), Refusal>,
        now_ms: u64,
    ) -> Result<(), CheckFailure> {
        let started_at_ms =
            get_start_time_ms(key.operation_id).ok_or(CheckFailure::UnknownSubject)?;
        self.outcomes.entry(started_at_ms / MINUTE_MS).or_default().insert_mut(key, result);
        let first_retained = (now_ms / MINUTE_MS).saturating_sub(RETAINED_MINUTE_COUNT);
        for (minute, _) in self.outcomes.extract_if(..first_retained, |_, _| true) {
            let removed_minutes = Arc::make_mut(&mut self.removed_minutes);
            removed_minutes.insert(minute);
            if removed_minutes.len() > MAX_REMOVED_MINUTE_COUNT
                && let Some(oldest) = removed_minutes.pop_first()
            {
                self.min_minute = self.min_minute.max(oldest + 1);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operation::CallIdentity;

    use super::*;

    const EXPIRED: Option<Result<(), Refusal>> = Some(Err(Refusal::OperationExpired));

    fn create_key(started_at_ms: u64) -> OperationKey {
        let identity = CallIdentity { started_at_ms, nonce: "nonce".into() };
        OperationKey { operation_id: identity.derive_operation_id(&()), credential_id: 1 }
    }

    fn record_calls(times_ms: impl IntoIterator<Item = u64>) -> Operations {
        let mut operations = Operations::default();
        for time_ms in times_ms {
            operations.record_outcome(create_key(time_ms), Ok(()), time_ms).unwrap();
        }
        operations
    }

    #[test]
    fn keeps_an_outcome_for_the_whole_lifetime() {
        let (start_ms, end_ms) = (MINUTE_MS - 1, MINUTE_MS - 1 + OPERATION_LIFETIME_MS);
        let operations = record_calls([start_ms, end_ms]);
        assert_eq!(operations.find_outcome(create_key(start_ms), end_ms), Some(Ok(())));
        assert_eq!(operations.find_outcome(create_key(start_ms + 1), end_ms), None);
        assert_eq!(operations.find_outcome(create_key(start_ms - 1), end_ms), EXPIRED);
        assert_eq!(operations.find_outcome(create_key(end_ms + 1), start_ms), EXPIRED);
    }

    #[test]
    fn refuses_a_removed_operation_after_the_clock_goes_back() {
        let times_ms = (0..2 * MAX_REMOVED_MINUTE_COUNT as u64).map(|minute| minute * MINUTE_MS);
        let operations = record_calls(times_ms.clone().chain([1 << 40]));
        assert_eq!(operations.outcomes.len(), 1);
        assert_eq!(operations.removed_minutes.len(), MAX_REMOVED_MINUTE_COUNT);
        for time_ms in times_ms {
            assert_eq!(operations.find_outcome(create_key(time_ms), time_ms), EXPIRED);
        }
    }

    #[test]
    fn accepts_new_operations_after_the_correction_of_a_clock_that_was_ahead() {
        let operations = record_calls([0, 1000, 1010, 1020].map(|minute| minute * MINUTE_MS));
        assert_eq!(operations.find_outcome(create_key(30 * MINUTE_MS), 30 * MINUTE_MS), None);
    }
}
