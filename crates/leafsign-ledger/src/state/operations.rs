//! The first outcome of each recent change, which every later copy of that change gets (I11).

use std::collections::BTreeMap;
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
/// The modulus of a start time's residue, which is its bit in the mask of a removed minute.
const RESIDUE_COUNT: u64 = u32::BITS as u64;

const _: () = assert!(MINUTE_MS.is_multiple_of(RESIDUE_COUNT));
const _: () = assert!(RETAINED_MINUTE_COUNT * MINUTE_MS >= OPERATION_LIFETIME_MS);

/// Every minute here is one of the calls' start times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Operations {
    outcomes: BTreeMap<u64, RedBlackTreeMapSync<OperationKey, Result<(), Refusal>>>,
    /// Only at cluster version 4, whose calls start at the wall time: the latest minutes whose outcomes
    /// were removed, each with a mask of those calls' residues. These stay expired if the clock goes back, and new calls then start at another residue.
    removed_minutes: Arc<BTreeMap<u64, u32>>,
    /// Only at cluster version 4: every earlier minute counts as removed.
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
            || self.get_removed_mask(minute) & compute_residue_mask(started_at_ms) != 0;
        is_expired.then_some(Err(Refusal::OperationExpired))
    }

    /// Returns a start time at or just after `time_ms` that no removed call has. The calls of one minute
    /// share a residue, so that the others remain for a clock that passes that minute again.
    pub fn choose_start_time_ms(&self, time_ms: u64) -> u64 {
        let aligned_ms = time_ms.next_multiple_of(RESIDUE_COUNT);
        aligned_ms + u64::from(self.get_removed_mask(aligned_ms / MINUTE_MS).trailing_ones())
    }

    /// Ends the record of the removed calls, which a clock that never goes back does not need. Returns
    /// the time from which all of them are expired.
    pub(super) fn clear_removed_minutes(&mut self) -> u64 {
        let removed_minutes = std::mem::take(&mut self.removed_minutes);
        let end_minute = removed_minutes.last_key_value().map_or(0, |(minute, _)| minute + 1);
        end_minute.max(std::mem::take(&mut self.min_minute)) * MINUTE_MS + OPERATION_LIFETIME_MS
    }

    fn get_removed_mask(&self, minute: u64) -> u32 {
        self.removed_minutes.get(&minute).copied().unwrap_or(0)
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
        for (minute, results) in self.outcomes.extract_if(..first_retained, |_, _| true) {
            let removed_minutes = Arc::make_mut(&mut self.removed_minutes);
            let mask = removed_minutes.entry(minute).or_default();
            for time_ms in results.keys().filter_map(|key| get_start_time_ms(key.operation_id)) {
                *mask |= compute_residue_mask(time_ms);
            }
            if removed_minutes.len() > MAX_REMOVED_MINUTE_COUNT
                && let Some((oldest, _)) = removed_minutes.pop_first()
            {
                self.min_minute = self.min_minute.max(oldest + 1);
            }
        }
        Ok(())
    }
}

fn compute_residue_mask(started_at_ms: u64) -> u32 {
    1 << (started_at_ms % RESIDUE_COUNT)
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

    /// Starts one call in each of the first `minute_count` minutes, and returns the accepted start times.
    fn pass_minutes(operations: &mut Operations, minute_count: u64) -> Vec<u64> {
        let start_call = |minute: u64| {
            let now_ms = minute * MINUTE_MS + 7;
            let started_at_ms = operations.choose_start_time_ms(now_ms);
            let key = create_key(started_at_ms);
            (operations.find_outcome(key, now_ms) != EXPIRED).then_some(())?;
            operations.record_outcome(key, Ok(()), now_ms).unwrap();
            Some(started_at_ms)
        };
        (0..minute_count).filter_map(start_call).collect()
    }

    #[test]
    fn accepts_new_calls_and_no_copies_when_a_corrected_clock_reaches_removed_minutes() {
        let (mut operations, mut times_ms) = (Operations::default(), Vec::new());
        for pass_count in 1..=3 {
            times_ms.extend(pass_minutes(&mut operations, 10));
            assert_eq!(times_ms.len(), 10 * pass_count);
            for &time_ms in &times_ms {
                assert_ne!(operations.find_outcome(create_key(time_ms), time_ms), None);
            }
        }
    }
}
