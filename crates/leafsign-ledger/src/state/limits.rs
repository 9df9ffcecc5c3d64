//! The sizes that a decision must keep, so that every replica can log and apply it.

use super::Decision;
use crate::storage::{MAX_BLOB_LEN, MAX_LOG_RECORD_LEN};

/// Most bytes of an entry's decisions. The rest of a log record is for the entry's header.
pub const MAX_DECISION_BYTES: usize = MAX_LOG_RECORD_LEN - (1 << 10);
/// Most bytes of a description. The rest of its audit record is for the time and the actor.
pub const MAX_DESCRIPTION_BYTES: usize = MAX_BLOB_LEN - (1 << 10);
/// Most keys of a ledger, lost ones included. The entry of a restore lists them all.
pub const MAX_KEY_COUNT: usize = 100_000;
/// A key's line in the receipt, and its bound.
const MAX_RESTORE_BYTES_PER_KEY: usize = 160;
const TRUNCATION_SUFFIX: &str = " [truncated]";

const _: () = assert!(MAX_KEY_COUNT * MAX_RESTORE_BYTES_PER_KEY < MAX_DECISION_BYTES);

/// Shortens `description` to [`MAX_DESCRIPTION_BYTES`]. Applying uses it, so its result is a format.
pub fn truncate_description(description: &mut String) {
    if description.len() > MAX_DESCRIPTION_BYTES {
        let len = description.floor_char_boundary(MAX_DESCRIPTION_BYTES - TRUNCATION_SUFFIX.len());
        description.replace_range(len.., TRUNCATION_SUFFIX);
    }
}

impl Decision {
    /// Returns the text that applying this decision adds to the audit log.
    pub fn get_description_mut(&mut self) -> Option<&mut String> {
        match self {
            Self::Change(change) => Some(&mut change.description),
            Self::StartEpoch(start) => Some(&mut start.description),
            Self::SkipLeaves { description, .. }
            | Self::SkipTree { description, .. }
            | Self::AcceptLostRecords { description, .. }
            | Self::SuspectKeys { description, .. }
            | Self::Seal { description, .. } => Some(description),
            _ => None,
        }
    }
}
