//! Retires the records that a move with `--stores-lost` has left behind (S9).
//!
//! Such a move cannot wait for a majority of them. So each one that answers becomes a placeholder of the
//! new generation, which alone refuses a restore, and the others are tried again without a time limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::Epoch;
use leafsign_store::ObjectName;

use super::objects::{Content, ObjectAddress, Objects};
use super::placement::StorePlacement;
use super::store_id::compute_store_id;
use crate::timing::STORE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub struct Retirement {
    /// Of the placement for which `attempts` were made.
    generation: u64,
    /// By URL.
    attempts: BTreeMap<String, Attempt>,
    /// The stores that those attempts have retired.
    retired_ids: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    due_at: Duration,
    min_sequence: u64,
    is_first: bool,
}

impl Retirement {
    /// Returns the stores to which a lost history has moved the record at `url`, unless they are in use,
    /// retired or in `logged_urls`. The log must have them before the placeholder replaces their names.
    pub fn list_unlogged_successors(
        &self,
        objects: &Objects,
        url: &str,
        placement: &StorePlacement,
        origin: Epoch,
        logged_urls: &[String],
    ) -> Vec<String> {
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let successor_urls = match objects.find_object(&address).and_then(|it| it.get_content()) {
            Some(Content::Record(stored))
                if stored.origin == origin && stored.generation < placement.generation =>
            {
                stored.successor_urls.as_deref().unwrap_or_default()
            }
            _ => &[],
        };
        let destination = placement.pending_move.iter().flat_map(|it| &it.destination.record_urls);
        let known_urls = logged_urls.iter().chain(&placement.layout.record_urls).chain(destination);
        let is_unknown = |url: &&String| {
            let store_id = compute_store_id(url);
            !self.retired_ids.contains(&store_id)
                && known_urls.clone().all(|known| compute_store_id(known) != store_id)
        };
        successor_urls.iter().filter(is_unknown).cloned().collect()
    }

    /// Starts the read or the write that is due, and returns whether the record at `url` is retired.
    pub fn retire_record(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        url: &str,
        placement: &StorePlacement,
        origin: Epoch,
        owner: Epoch,
    ) -> bool {
        let generation = placement.generation;
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.attempts.clear();
            self.retired_ids.clear();
        }
        let min_sequence = objects.get_next_sequence();
        let new_attempt = Attempt { due_at: now, min_sequence, is_first: true };
        let attempt = self.attempts.entry(url.to_owned()).or_insert(new_attempt);
        if now < attempt.due_at {
            return false;
        }
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let has_failed = objects
            .find_object(&address)
            .is_some_and(|object| object.has_failed_since(attempt.min_sequence));
        if !has_failed {
            let object = objects.refresh_object(now, &address, attempt.min_sequence, Duration::MAX);
            match object.find_content_since(attempt.min_sequence) {
                None => return false,
                Some(Content::Record(stored))
                    if stored.origin == origin
                        && stored.owner <= owner
                        && stored.store_id == compute_store_id(url) =>
                {
                    if stored.generation >= generation {
                        self.retired_ids.insert(stored.store_id);
                        return true;
                    }
                    let record = placement.create_placeholder(stored, owner);
                    objects.write_record(now, &address, record);
                    return false;
                }
                // A missing record can return, with its disk or by a delayed write.
                Some(_) => {}
            }
        }
        *attempt = Attempt { due_at: now + STORE_TIMEOUT, is_first: false, ..new_attempt };
        false
    }

    /// Returns whether an attempt on `url` has ended without a retired record.
    pub fn has_failed(&self, url: &str) -> bool {
        self.attempts.get(url).is_some_and(|attempt| !attempt.is_first)
    }
}
