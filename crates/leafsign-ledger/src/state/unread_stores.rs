//! The stores of an earlier generation whose records a recovery could not read (R7).
//!
//! One of them can hold the only evidence of a seal, so the leader reads each once it answers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::reservations::{StoreRecord, compute_store_id};

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct UnreadStores {
    /// Each URL, with the count of the keys that its generation can have used. Later keys have higher indexes.
    stores: Vec<(String, usize)>,
    /// The stores that were read or declared destroyed, so that no other record adds them again.
    finished_ids: BTreeSet<u64>,
}

impl UnreadStores {
    pub fn get_stores(&self) -> &[(String, usize)] {
        &self.stores
    }

    pub fn contains_store(&self, store_id: u64) -> bool {
        self.stores.iter().any(|(url, _)| compute_store_id(url) == store_id)
    }

    /// Returns the start of the next generation's list. A store that was read can have been sealed since.
    pub fn start_generation(&self) -> Self {
        Self { stores: self.stores.clone(), finished_ids: BTreeSet::new() }
    }

    pub fn add_stores<'a>(&mut self, urls: impl IntoIterator<Item = &'a String>, key_count: usize) {
        for url in urls {
            let store_id = compute_store_id(url);
            match self.stores.iter_mut().find(|(other, _)| compute_store_id(other) == store_id) {
                Some((_, count)) => *count = key_count.max(*count),
                None if self.finished_ids.contains(&store_id) => {}
                None => self.stores.push((url.clone(), key_count)),
            }
        }
    }

    /// Adds the stores that `record` names, since its history can have moved there after the data's end.
    pub fn add_recorded_stores(&mut self, record: &StoreRecord, key_count: usize) {
        let members = record.membership.iter().flat_map(|membership| membership.list_members());
        let urls = members.map(|it| &it.url).chain(record.successor_urls.iter().flatten());
        self.add_stores(urls, key_count);
    }

    pub fn finish_store(&mut self, store_id: u64) {
        self.stores.retain(|(url, _)| compute_store_id(url) != store_id);
        self.finished_ids.insert(store_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_a_finished_store_again_only_in_the_next_generation() {
        let urls = ["file:///first", "file:///second"].map(String::from);
        let mut stores = UnreadStores::default();
        stores.add_stores(&urls, 1);
        stores.finish_store(compute_store_id(&urls[0]));
        stores.add_stores(&urls, 1);
        assert_eq!(stores.get_stores(), [(urls[1].clone(), 1)]);
        // The inherited store keeps the keys of its own generation.
        let mut next = stores.start_generation();
        next.add_stores(&urls[..1], 2);
        assert_eq!(next.get_stores(), [(urls[1].clone(), 1), (urls[0].clone(), 2)]);
    }
}
