//! The record that an interrupted move of release 0.4.0 has not written to most of its destination.
//!
//! No ceiling rises in the destination before most of its stores are filled. So while most of them have
//! an earlier record or a stub record, the ceilings are those of a filled store, or else of a retired
//! majority of the previous stores. An empty store shows nothing, since it may have been used.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::Epoch;

use crate::quorum::is_majority;
use crate::reservations::{
    Content, ObjectAddress, ObjectName, RecordSet, StoreRecord, compute_store_id,
    compute_store_ids, resolve_url,
};

/// The configured stores, and what a cold start has read of them and of the previous ones.
pub struct PreviousStoreReader<'a, F> {
    pub set: &'a RecordSet,
    pub configured_urls: &'a [String],
    /// `None` accepts the records of any cluster.
    pub origin: Option<Epoch>,
    pub find_content: F,
}

impl<'a, F: Fn(&ObjectAddress) -> Option<&'a Content>> PreviousStoreReader<'a, F> {
    /// Returns the records that the configured ones name, unless nothing can be inherited.
    pub fn list_previous_addresses(&self) -> Vec<ObjectAddress> {
        let records = self.find_unfilled_records().unwrap_or_default();
        let urls =
            records.iter().flat_map(|it| it.successor_urls.iter().flatten().chain(&it.head_urls));
        let urls = urls.filter(|url| !url.is_empty());
        let urls = urls.chain(records.first().map_or(&[][..], |_| self.configured_urls));
        let urls = BTreeMap::from_iter(urls.map(|url| (compute_store_id(url), url)));
        let create_address = |url: &String| ObjectAddress {
            name: ObjectName::Record,
            url: resolve_url(url, self.configured_urls).into(),
        };
        urls.into_values().map(create_address).collect()
    }

    /// Returns the record that stands for each configured one of an earlier set.
    pub fn find_record(&self) -> Option<StoreRecord> {
        let (records, store_ids) =
            (self.find_unfilled_records()?, &compute_store_ids(self.configured_urls));
        let mut retired_sets = BTreeMap::<_, Vec<_>>::new();
        for record in self.list_previous_addresses().iter().filter_map(|it| self.find_own(it)) {
            if record.successor_urls.as_deref().map(compute_store_ids).as_ref() == Some(store_ids)
                && record.store_ids.contains(&record.store_id)
            {
                retired_sets
                    .entry((record.set_number, &record.store_ids))
                    .or_default()
                    .push(record);
            }
        }
        let retired = retired_sets.into_iter().filter_map(|((set_number, ids), sources)| {
            is_majority(sources.len(), ids.len()).then_some((set_number + 1, sources))
        });
        let filled =
            records.iter().filter(|it| self.is_valid(it)).map(|it| (it.set_number, vec![*it]));
        let (set_number, sources) =
            retired.chain(filled).max_by_key(|(set_number, _)| *set_number)?;
        let latest = sources.iter().max_by_key(|record| record.owner)?;
        // The next move can start before the last store is filled. It has no effect before it retires a majority.
        let filled =
            records.iter().filter(|it| (it.set_number, &it.store_ids) == (set_number, store_ids));
        let retired_count = filled.clone().filter(|it| it.successor_urls.is_some()).count();
        let is_live = self.is_majority(filled.count()) && !self.is_majority(retired_count);
        // A store of another generation shows nothing either: it can have gone back.
        let is_usable = |record: &&Arc<StoreRecord>| {
            record.owner.get_generation() == latest.owner.get_generation()
                && (record.set_number < set_number
                    || (record.set_number == set_number
                        && (self.is_valid(record) || (is_live && record.store_ids == *store_ids))))
        };
        let mut inherited = StoreRecord {
            store_ids: store_ids.clone(),
            set_number,
            successor_urls: None,
            ..StoreRecord::clone(latest)
        };
        for record in sources.iter().chain(&records) {
            inherited.owner = inherited.owner.max(record.owner);
            inherited.lost_epoch = inherited.lost_epoch.max(record.lost_epoch);
            inherited.lost_mark = inherited.lost_mark.max(record.lost_mark);
            inherited.merge_keys(record.keys.iter().cloned());
        }
        records.iter().all(is_usable).then_some(inherited)
    }

    /// Returns the configured records if every store has one, and most are not valid. Only an interrupted
    /// restore may have written them since the earlier release.
    fn find_unfilled_records(&self) -> Option<Vec<&'a Arc<StoreRecord>>> {
        let records = self.set.list_stores().map(|(_, address)| self.find_own(address));
        let records = records.collect::<Option<Vec<_>>>()?;
        let set_number = records.iter().map(|record| record.set_number).max()?;
        let valid = records.iter().filter(|it| self.is_valid(it) && it.set_number == set_number);
        let is_old = records.iter().all(|record| record.get_revision().epoch == Epoch::default());
        (is_old && !self.is_majority(valid.count())).then_some(records)
    }

    fn is_majority(&self, store_count: usize) -> bool {
        is_majority(store_count, self.configured_urls.len())
    }

    fn find_own(&self, address: &ObjectAddress) -> Option<&'a Arc<StoreRecord>> {
        let Content::Record(record) = (self.find_content)(address)? else { return None };
        let is_own = self.origin.is_none_or(|origin| origin == record.origin)
            && record.store_id == compute_store_id(&address.url);
        is_own.then_some(record)
    }

    fn is_valid(&self, record: &StoreRecord) -> bool {
        record.store_ids == compute_store_ids(self.configured_urls)
            && record.successor_urls.is_none()
    }
}

/// Returns `inherited` in place of `content`, if that is the store's record of an earlier set.
pub fn replace_earlier_record(
    store_id: u64,
    content: &Content,
    inherited: Option<&StoreRecord>,
) -> Content {
    match (content, inherited) {
        (Content::Record(stored), Some(inherited))
            if (stored.store_id, stored.origin) == (store_id, inherited.origin)
                && stored.set_number < inherited.set_number =>
        {
            let owner = inherited.owner.max(stored.owner);
            Content::Record(StoreRecord { store_id, owner, ..inherited.clone() }.into())
        }
        _ => content.clone(),
    }
}

/// Returns whether `record` only waits for a move's fill: it was retired in favour of the stores of
/// `store_ids`, or is the stub record in a store that had no record.
pub fn is_unfilled(record: &StoreRecord, store_ids: &BTreeSet<u64>) -> bool {
    record.successor_urls.as_deref().map(compute_store_ids).as_ref() == Some(store_ids)
        || (record.is_stub() && record.keys.is_empty())
}
