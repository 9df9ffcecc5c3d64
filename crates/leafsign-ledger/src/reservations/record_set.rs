//! One set of stores, and what each store's record is to it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::Epoch;
use leafsign_store::ObjectName;

use super::objects::{Content, Object, ObjectAddress, Objects};
use super::record::Record;
use super::store_id::{compute_store_id, compute_store_ids};
use crate::quorum::is_majority;

#[derive(Clone, Debug)]
pub struct RecordSet {
    stores: Vec<(u64, ObjectAddress)>,
    store_ids: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum RecordState<'a> {
    /// It is not read yet, or it is not this cluster's and must not be overwritten.
    Unusable,
    /// No record, the copy of another store's, or one that a move has left behind. It never counts
    /// toward a majority (S9).
    Empty,
    Valid(&'a Arc<Record>),
    /// It is retired, or belongs to a set that replaced this one.
    Moved(&'a Arc<Record>),
}

impl RecordSet {
    pub fn new(urls: &[String]) -> Self {
        let create_store = |url: &String| {
            let address = ObjectAddress { name: ObjectName::Record, url: url.as_str().into() };
            (compute_store_id(url), address)
        };
        Self { stores: urls.iter().map(create_store).collect(), store_ids: compute_store_ids(urls) }
    }

    pub fn get_store_ids(&self) -> &BTreeSet<u64> {
        &self.store_ids
    }

    pub fn get_store_count(&self) -> usize {
        self.stores.len()
    }

    pub fn is_majority(&self, count: usize) -> bool {
        is_majority(count, self.stores.len())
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

    /// Classifies `content` for the cluster `origin`, or for any cluster, and for the records of
    /// at least `set_number`.
    pub fn classify_record<'a>(
        &self,
        store_id: u64,
        content: Option<&'a Content>,
        origin: Option<Epoch>,
        set_number: u64,
    ) -> RecordState<'a> {
        let record = match content {
            Some(Content::Record(record)) => record,
            Some(Content::Missing) => return RecordState::Empty,
            _ => return RecordState::Unusable,
        };
        if record.store_id != store_id {
            RecordState::Empty
        } else if origin.is_some_and(|origin| origin != record.origin) {
            RecordState::Unusable
        } else if record.set_number < set_number {
            RecordState::Empty
        } else if record.store_ids != self.store_ids || record.successor_urls.is_some() {
            RecordState::Moved(record)
        } else {
            RecordState::Valid(record)
        }
    }
}
