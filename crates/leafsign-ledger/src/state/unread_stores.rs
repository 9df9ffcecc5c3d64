//! The stores of an earlier generation whose records a recovery could not read (R7).
//!
//! One of them can hold the only evidence of a seal, so the leader reads each once it answers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::reservations::{StoreRecord, compute_store_id};

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct UnreadStores {
    urls: Vec<String>,
    /// The stores that were read or declared destroyed, so that no other record adds them again.
    finished_ids: BTreeSet<u64>,
    /// The keys from this index on are later than the recovery, so no earlier generation has used them.
    pub key_count: usize,
}

impl UnreadStores {
    pub fn get_urls(&self) -> &[String] {
        &self.urls
    }

    pub fn contains_store(&self, store_id: u64) -> bool {
        self.urls.iter().any(|url| compute_store_id(url) == store_id)
    }

    /// Returns the start of the next generation's list. A store that was read can have been sealed since.
    pub fn start_generation(&self, key_count: usize) -> Self {
        Self { urls: self.urls.clone(), finished_ids: BTreeSet::new(), key_count }
    }

    pub fn add_stores<'a>(&mut self, urls: impl IntoIterator<Item = &'a String>) {
        for url in urls {
            let store_id = compute_store_id(url);
            if !self.finished_ids.contains(&store_id) && !self.contains_store(store_id) {
                self.urls.push(url.clone());
            }
        }
    }

    /// Adds the stores that `record` names, since its history can have moved there after the data's end.
    pub fn add_recorded_stores(&mut self, record: &StoreRecord) {
        let members = record.membership.iter().flat_map(|membership| membership.list_members());
        self.add_stores(members.map(|it| &it.url).chain(record.successor_urls.iter().flatten()));
    }

    pub fn finish_store(&mut self, store_id: u64) {
        self.urls.retain(|url| compute_store_id(url) != store_id);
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
        stores.add_stores(&urls);
        stores.finish_store(compute_store_id(&urls[0]));
        stores.add_stores(&urls);
        assert_eq!(stores.get_urls(), &urls[1..]);
        let mut next = stores.start_generation(0);
        next.add_stores(&urls);
        assert_eq!(next.get_urls(), [urls[1].clone(), urls[0].clone()]);
    }
}
