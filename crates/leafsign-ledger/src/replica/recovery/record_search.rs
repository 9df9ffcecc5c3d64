//! Finds the latest membership of the stores, starting from the configured ones (S13).

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::{Epoch, is_mutant};

use crate::reservations::{Content, ObjectAddress, RecordSet, StoreMembership, StoreRecord};

/// Where a cold start looks for records.
pub struct RecordSearch<'a> {
    pub configured: &'a RecordSet,
    pub configured_urls: &'a [String],
    /// `None` takes the cluster that has most of the configured stores.
    pub origin: Option<Epoch>,
    /// Whether it also reads the other set of a joint membership.
    pub follows_changes: bool,
}

#[derive(Default)]
pub struct FoundRecords {
    /// The latest one, if the configured stores are one of its sets. They are its destination.
    pub membership: Option<StoreMembership>,
    /// Every record that the search needs, by store ID.
    pub addresses: BTreeMap<u64, ObjectAddress>,
    /// Of those that `find_content` has returned.
    pub contents: Vec<(u64, Content)>,
}

impl RecordSearch<'_> {
    pub fn find_records(
        &self,
        find_content: impl Fn(u64, &ObjectAddress) -> Option<Content>,
    ) -> FoundRecords {
        let (mut found, mut set, mut origin) =
            (FoundRecords::default(), self.configured.clone(), self.origin);
        loop {
            let earlier_count = found.addresses.len();
            for (store_id, address) in set.list_stores() {
                if found.addresses.insert(store_id, address.clone()).is_none() {
                    found.contents.extend(find_content(store_id, address).map(|it| (store_id, it)));
                }
            }
            let records = found.contents.iter().filter_map(|(store_id, content)| match content {
                Content::Record(record) if record.store_id == *store_id => Some(record),
                _ => None,
            });
            let count_records =
                |origin: &Epoch| records.clone().filter(|it| it.origin == *origin).count();
            origin =
                origin.or(records.clone().map(|record| record.origin).max_by_key(count_records));
            let own_records = records.filter(|record| Some(record.origin) == origin);
            let latest =
                own_records.filter_map(|it| self.read_membership(it)).max_by_key(|it| it.revision);
            let configured = &self.configured.get_membership().stores;
            found.membership = latest.and_then(|latest| latest.choose_destination(configured));
            match &mut found.membership {
                Some(membership) if is_mutant!(ClaimsOnlyConfiguredStores) => {
                    membership.previous_stores.clear();
                    return found;
                }
                Some(membership)
                    if self.follows_changes && found.addresses.len() > earlier_count =>
                {
                    set = RecordSet::new(membership.clone(), self.configured_urls);
                }
                _ => return found,
            }
        }
    }

    /// The record of an earlier release names no URLs, so it counts only for the configured stores.
    fn read_membership(&self, record: &Arc<StoreRecord>) -> Option<StoreMembership> {
        let is_configured = record.successor_urls.is_none()
            && record.store_ids == self.configured.list_stores().map(|it| it.0).collect();
        let create_first =
            || StoreMembership::from_set_number(record.set_number, self.configured_urls);
        record.membership.as_deref().cloned().or_else(|| is_configured.then(create_first))
    }
}

/// Returns whether `record` shows that other stores have replaced the destination of `membership`.
pub fn shows_later_stores(record: &StoreRecord, membership: &StoreMembership) -> bool {
    record.is_later_than(membership.revision)
        && record.membership.as_ref().is_none_or(|later| !later.has_set(&membership.stores))
}
