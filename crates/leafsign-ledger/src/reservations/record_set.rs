//! The stores of one membership, and what each store's record is to it.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::Epoch;
use leafsign_store::ObjectName;

use super::membership::{StoreMembership, list_store_ids};
use super::objects::{Content, Object, ObjectAddress, Objects};
use super::placement::resolve_url;
use super::record::StoreRecord;

#[derive(Clone, Debug)]
pub struct RecordSet {
    membership: StoreMembership,
    /// Each store once.
    stores: Vec<(u64, ObjectAddress)>,
}

#[derive(Clone, Copy, Debug)]
pub enum RecordState<'a> {
    /// It is not read yet, or it is not this cluster's and must not be overwritten.
    Unusable,
    /// No record, the copy of another store's, or that of another enrolment. It never counts toward
    /// a quorum (S9).
    Empty,
    /// A member's record, which may lag.
    Valid(&'a Arc<StoreRecord>),
    /// It shows that other stores have replaced these.
    Moved(&'a Arc<StoreRecord>),
}

impl RecordSet {
    /// A URL in `configured_urls` replaces the membership's URL of the same store.
    pub fn new(membership: StoreMembership, configured_urls: &[String]) -> Self {
        let mut stores = Vec::<(u64, ObjectAddress)>::new();
        for member in membership.list_members() {
            if stores.iter().all(|(store_id, _)| *store_id != member.store_id) {
                let url = resolve_url(&member.url, configured_urls).into();
                stores.push((member.store_id, ObjectAddress { name: ObjectName::Record, url }));
            }
        }
        Self { membership, stores }
    }

    /// Returns the stores of a configuration. Each record is later, and so shows whether it is a member.
    pub fn from_urls(urls: &[String]) -> Self {
        Self::new(StoreMembership::from_set_number(0, urls), &[])
    }

    pub fn get_membership(&self) -> &StoreMembership {
        &self.membership
    }

    /// Returns whether `is_counted` holds for the IDs of a majority of each set's stores.
    pub fn has_quorum(&self, is_counted: impl Fn(u64) -> bool) -> bool {
        self.membership.has_quorum(|member| is_counted(member.store_id))
    }

    /// Returns each store's ID, and the address of its record.
    pub fn list_stores(&self) -> impl Iterator<Item = (u64, &ObjectAddress)> + Clone {
        self.stores.iter().map(|(id, address)| (*id, address))
    }

    pub fn list_objects<'a>(
        &'a self,
        objects: &'a Objects,
    ) -> impl Iterator<Item = (u64, &'a Object)> + Clone {
        self.list_stores().filter_map(|(id, address)| Some((id, objects.find_object(address)?)))
    }

    /// See [`Objects::refresh_object`].
    pub fn refresh_records(
        &self,
        now: Duration,
        objects: &mut Objects,
        min_sequence: u64,
        max_age: Duration,
    ) {
        for (_, address) in &self.stores {
            objects.refresh_object(now, address, min_sequence, max_age);
        }
    }

    /// Classifies `content` for the cluster `origin`, or for any cluster. The later of the record's
    /// membership and this one decides whether the store is a member.
    pub fn classify_record<'a>(
        &self,
        store_id: u64,
        content: Option<&'a Content>,
        origin: Option<Epoch>,
    ) -> RecordState<'a> {
        let record = match content {
            Some(Content::Record(record)) if record.store_id == store_id => record,
            Some(Content::Record(_) | Content::Missing) => return RecordState::Empty,
            _ => return RecordState::Unusable,
        };
        if origin.is_some_and(|origin| origin != record.origin) {
            return RecordState::Unusable;
        }
        let own = &self.membership;
        let (is_member, is_moved) = match &record.membership {
            Some(stored) if stored.revision < own.revision => {
                (own.contains(store_id, record.nonce), false)
            }
            Some(stored) => (record.is_member(), !own.list_sets().any(|set| stored.has_set(set))),
            None if record.set_number < own.revision.set_number => (false, false),
            None => (
                true,
                record.successor_urls.is_some() || record.store_ids != list_store_ids(&own.stores),
            ),
        };
        match (is_moved, is_member) {
            (true, _) => RecordState::Moved(record),
            (false, true) => RecordState::Valid(record),
            (false, false) => RecordState::Empty,
        }
    }
}
