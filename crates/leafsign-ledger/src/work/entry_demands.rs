//! Which of the entries that wait for a fetch have demanded their bytes.

use std::collections::BTreeSet;

/// Of the entries that wait for a fetch, the first ones with this many requests demand theirs. Over a round
/// trip of 140 ms, that allows 100,000 requests a second.
const MAX_DEMANDING_COUNT: usize = 16 << 10;

/// The demands of the entries that wait for a fetch.
#[derive(Default)]
pub(super) struct EntryDemands {
    /// Of the waiting entries that were visited since the first one was tried.
    pub request_count: usize,
    /// The entries whose lookups need no further fetch.
    pub finished_indexes: BTreeSet<u64>,
}

impl EntryDemands {
    pub fn has_room(&self) -> bool {
        self.request_count < MAX_DEMANDING_COUNT
    }

    /// Call it when the entry at `index`, or a task before it, has to wait.
    pub fn restart_at(&mut self, index: u64) {
        self.request_count = 0;
        self.finished_indexes = match self.finished_indexes.contains(&index) {
            // What it had fetched is gone, as after the adoption of another index.
            true => BTreeSet::new(),
            false => self.finished_indexes.split_off(&index),
        };
    }
}
