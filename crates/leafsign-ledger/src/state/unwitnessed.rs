//! The latest bindings, which no signer is yet known to have seen committed.
//!
//! Such a binding may belong to a history that never served: an uncommitted tail, or a branch that a
//! rollback dropped. The history that did serve can have signed another message with its leaf. So a
//! restore voids these bindings. Once an active session has shown a mark at or past a binding, its
//! signer would not vouch for a history without it, and no such history can serve without a skip.

use std::collections::VecDeque;
use std::ops::Range;

use leafsign_protocol::KeyId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnwitnessedBindings {
    /// In log order.
    runs: VecDeque<Run>,
}

/// Consecutive leaves that one entry bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    entry_index: u64,
    key_id: KeyId,
    leaves: Range<u64>,
}

impl UnwitnessedBindings {
    /// Returns whether a mark at `index` would witness any binding.
    pub fn is_witnessed_by(&self, index: u64) -> bool {
        self.runs.front().is_some_and(|run| run.entry_index <= index)
    }

    pub(super) fn add_binding(&mut self, entry_index: u64, key_id: KeyId, leaf: u64) {
        match self.runs.back_mut() {
            Some(run)
                if (run.entry_index, run.key_id, run.leaves.end) == (entry_index, key_id, leaf) =>
            {
                run.leaves.end += 1;
            }
            _ => self.runs.push_back(Run { entry_index, key_id, leaves: leaf..leaf + 1 }),
        }
    }

    pub(super) fn witness_through(&mut self, index: u64) {
        self.runs.drain(..self.runs.partition_point(|run| run.entry_index <= index));
    }

    pub(super) fn take_leaves(&mut self) -> impl Iterator<Item = (KeyId, Range<u64>)> {
        self.runs.drain(..).map(|run| (run.key_id, run.leaves))
    }
}
