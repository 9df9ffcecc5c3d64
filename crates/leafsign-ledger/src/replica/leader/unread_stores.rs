//! Reads the records that the generation's recovery could not read, and takes over a seal in them (R7).
//!
//! The leader never writes such a record, since the earlier generation may still run. Its seal does not
//! stop this generation, which has other leaves.

use std::time::Duration;

use leafsign_protocol::{Mark, is_mutant};

use super::entry::EntryBuilder;
use crate::replica::seal_cause::describe_suspect_keys;
use crate::reservations::{
    Content, ObjectAddress, ObjectName, Objects, StoreRecord, compute_store_id,
};
use crate::state::{Decision, LedgerState, UnreadStores};
use crate::timing::STORE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub(super) struct UnreadStoreReader {
    /// The stores' next sequence at this leader's first read.
    first_sequence: Option<u64>,
    next_read_at: Duration,
}

impl UnreadStoreReader {
    /// Starts the reads that are due, and logs the results of the finished ones.
    pub fn read_stores(&mut self, entry: &mut EntryBuilder, objects: &mut Objects) {
        let (now, state) = (entry.get_now().monotonic, entry.get_state());
        let (logged, origin) = (state.recovery.unread_stores.clone(), state.header.origin);
        if logged.get_stores().is_empty() || is_mutant!(IgnoresUnreadStores) {
            return;
        }
        let min_sequence = *self.first_sequence.get_or_insert_with(|| {
            let urls = Vec::from_iter(logged.get_stores().iter().map(|(url, _)| url));
            tracing::warn!(?urls, "these stores of an earlier generation may hold a seal");
            objects.get_next_sequence()
        });
        let (is_read_due, mut stores) = (now >= self.next_read_at, UnreadStores::clone(&logged));
        if is_read_due {
            self.next_read_at = now + STORE_TIMEOUT;
        }
        for (url, key_count) in logged.get_stores() {
            let address = ObjectAddress { name: ObjectName::Record, url: url.as_str().into() };
            let object = objects.find_object(&address);
            match object.and_then(|object| object.find_content_since(min_sequence)) {
                Some(Content::Record(record)) => {
                    stores.finish_store(compute_store_id(url));
                    let state = entry.get_state();
                    if Some(record.origin) == origin {
                        if record.owner.get_generation() < state.get_generation() {
                            stores.add_recorded_stores(record, *key_count);
                        }
                        if let Some(mark) = find_lost_mark(state, record) {
                            suspect_earlier_keys(entry, mark, *key_count);
                        }
                    }
                }
                // A missing or damaged record can return with its disk.
                _ if is_read_due => {
                    objects.refresh_object(now, &address, min_sequence, Duration::ZERO);
                }
                _ => {}
            }
        }
        if stores != *logged {
            self.next_read_at = now;
            entry.decide(Decision::SetUnreadStores(Box::new(stores)));
        }
    }
}

/// Returns the mark that has sealed the history of `record`, or an entry of `state` in one of its gaps (R6).
fn find_lost_mark(state: &LedgerState, record: &StoreRecord) -> Option<Mark> {
    let positions = state.recovery.kept_positions.iter().copied();
    let position = positions.filter(|it| record.gaps.confirmed.contains(*it)).max();
    // No replica compares the hash of an earlier generation's mark.
    let kept_mark = position.map(|position| Mark { position, hash: Default::default() });
    record.find_lost_mark(state.header.stores_lost_epoch).max(kept_mark)
}

/// Freezes the first `key_count` keys, since the data does not show which of them the sealed history has used.
fn suspect_earlier_keys(entry: &mut EntryBuilder, lost_mark: Mark, key_count: usize) {
    let state = entry.get_state();
    // This history has handled the marks up to its own, and one of this generation seals the ledger.
    if Some(lost_mark) <= state.recovery.lost_mark
        || lost_mark.epoch().get_generation() >= state.get_generation()
    {
        return;
    }
    let suspect_keys = Vec::from_iter(state.list_keys().take(key_count).map(|(index, _)| index));
    let cause =
        format!("a store of an earlier generation shows the lost mark {}", lost_mark.position);
    tracing::error!(suspect_key_count = suspect_keys.len(), "{cause}");
    let description = cause + &describe_suspect_keys(state, &suspect_keys);
    entry.decide(Decision::SuspectKeys { lost_mark, suspect_keys, description });
}

/// Ends the reads of the store `store_id`, and returns whether it was unread.
pub(super) fn remove_unread_store(entry: &mut EntryBuilder, store_id: u64) -> bool {
    let mut stores = UnreadStores::clone(&entry.get_state().recovery.unread_stores);
    let is_unread = stores.contains_store(store_id);
    if is_unread {
        stores.finish_store(store_id);
        entry.decide(Decision::SetUnreadStores(Box::new(stores)));
    }
    is_unread
}
