//! Limits the bytes at the ledger of the clients whose requests it refuses.
//!
//! A refused request needs no hashing, so the cores do not limit such a flood. It would fill the
//! whole window, and every other client would wait behind it.

use std::collections::BTreeMap;

use super::{InFlight, MAX_BATCH_BYTES, Payload};
use crate::core::Client;

/// The bytes in flight of each client whose latest answer was a refusal, as of the last count.
#[derive(Clone, Debug, Default)]
pub(super) struct RefusedClients(BTreeMap<Client, usize>);

impl RefusedClients {
    pub fn record_answer(&mut self, client: Client, is_refused: bool) {
        match is_refused {
            true => _ = self.0.entry(client).or_default(),
            false => _ = self.0.remove(&client),
        }
    }

    pub fn retain_clients(&mut self, is_active: impl Fn(Client) -> bool) {
        self.0.retain(|client, _| is_active(*client));
    }

    pub fn count_in_flight<'a>(&mut self, entries: impl Iterator<Item = &'a InFlight>) {
        if self.0.is_empty() {
            return;
        }
        self.0.values_mut().for_each(|byte_count| *byte_count = 0);
        for entry in entries {
            let Payload::Sign { requests, .. } = &entry.payload else { continue };
            requests
                .iter()
                .for_each(|pending| self.add_bytes(pending.call.client, || pending.count_bytes()));
        }
    }

    pub fn add_bytes(&mut self, client: Client, count_bytes: impl FnOnce() -> usize) {
        if let Some(byte_count) = self.0.get_mut(&client) {
            *byte_count += count_bytes();
        }
    }

    pub fn has_room(&self, client: Client) -> bool {
        self.0.get(&client).is_none_or(|byte_count| *byte_count < 2 * MAX_BATCH_BYTES)
    }
}
