//! Makes the first outcome of a change final (I11).

use leafsign_protocol::operation::get_start_time_ms;
use leafsign_protocol::{Refusal, is_mutant};

use super::entry::EntryBuilder;
use crate::state::{Decision, LedgerState, OperationKey};

/// Returns the answer to a copy of `key`, or `None` if the leader must decide it.
pub fn find_outcome(state: &LedgerState, key: OperationKey) -> Option<Result<(), Refusal>> {
    if state.recent_operations.contains(&(key.operation_id, key.credential_id)) {
        return Some(Ok(()));
    }
    if is_mutant!(ForgetsOperations) {
        return None;
    }
    state.find_outcome(key)
}

/// Call it in the entry that has the change, so that both are committed or neither.
pub fn record_outcome(entry: &mut EntryBuilder, key: OperationKey, result: &Result<(), Refusal>) {
    if get_start_time_ms(key.operation_id).is_some() {
        entry.decide(Decision::RecordOutcome { key, result: result.clone() });
    }
}
