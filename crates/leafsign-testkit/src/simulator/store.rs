//! A reservation store: named objects with compare-and-swap.
//!
//! As in S3, the version is a hash of the content, so an earlier content has its earlier version.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use leafsign_ledger::KeyEncryptionKey;
use leafsign_ledger::reservations::{
    Content, ObjectName, StoreMember, StoreOperation, StoreRecord, StoreResult,
};
use leafsign_store::compute_content_etag;

use super::store_responses::ResponseLog;

pub const STORE_COUNT: usize = 7;
/// The stores that a configuration can name. A move goes from any of these sets to any other.
pub const STORE_SETS: [&[usize]; 12] = [
    &[0, 1, 2],
    &[0],
    &[3, 4, 5],
    &[0, 1, 3],
    &[4],
    &[5],
    &[1, 2, 0],
    &[0, 1],
    &[0, 1, 2, 3],
    &[0, 1, 2, 3, 4],
    &[0, 1, 2, 3, 4, 5],
    &[0, 1, 2, 3, 4, 5, 6],
];
/// No random move goes to the later [`STORE_SETS`].
pub const RANDOM_STORE_SET_COUNT: usize = 5;
/// The store of [`super::Fault::RollBackOneStore`].
pub const ROLLED_BACK_STORE_INDEX: usize = 1;

pub static KEY_ENCRYPTION_KEY: LazyLock<KeyEncryptionKey> =
    LazyLock::new(|| create_key_encryption_key(0));

pub fn create_key_encryption_key(added_key_count: u8) -> KeyEncryptionKey {
    KeyEncryptionKey::from_keys(&Vec::from_iter((0..=added_key_count).map(|it| [7 + it; 32])))
}

pub type StoredObjects = BTreeMap<ObjectName, Bytes>;

#[derive(Clone, Default)]
pub struct Store {
    pub objects: StoredObjects,
    /// Every operation on it fails, as on a zeroed file in a directory store.
    pub damaged_object: Option<ObjectName>,
    pub degradation: StoreDegradation,
    pub responses: ResponseLog,
    /// The process and the sequence of each request that has created an object.
    pub creations: BTreeSet<(u64, u64)>,
}

/// How a store that is reachable misbehaves. Its content stays intact.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreDegradation {
    pub delay_ms: u64,
    /// Added to each write of the record. That transfer advances, so the driver extends its timeout.
    pub record_transfer_ms: u64,
    pub refuses_writes: bool,
    /// Like `refuses_writes`, but heads can still be written.
    pub refuses_record_writes: bool,
    /// The percentage of operations that take effect, and then report an error.
    pub lost_reply_percent: u8,
    pub until_ms: u64,
}

impl Store {
    pub fn get_degradation(&self, now_ms: u64) -> StoreDegradation {
        if now_ms < self.degradation.until_ms {
            self.degradation
        } else {
            StoreDegradation::default()
        }
    }

    pub fn run_operation(
        &mut self,
        now_ms: u64,
        name: ObjectName,
        operation: StoreOperation,
    ) -> Result<StoreResult, String> {
        if self.damaged_object == Some(name) {
            return Err(format!("{name} is damaged"));
        }
        let object = self.objects.get(&name).cloned();
        let version = object.as_deref().map(compute_content_etag);
        let degradation = self.get_degradation(now_ms);
        let refuses_write = degradation.refuses_writes
            || (degradation.refuses_record_writes && name == ObjectName::Record);
        Ok(match operation {
            StoreOperation::Read => StoreResult::Read(object.zip(version)),
            StoreOperation::Write { .. } if refuses_write => {
                return Err("the store refuses writes".into());
            }
            StoreOperation::Write { object, expected_version } if expected_version == version => {
                let bytes = object.get_bytes().clone();
                let version = compute_content_etag(&bytes);
                self.objects.insert(name, bytes);
                StoreResult::Written { version }
            }
            StoreOperation::Write { .. } => StoreResult::Conflict,
        })
    }

    pub fn read_object(&self, name: ObjectName) -> Content {
        let bytes = self.objects.get(&name);
        let content = bytes.map(|bytes| KEY_ENCRYPTION_KEY.decode_object(name, bytes));
        content.map_or(Content::Missing, Content::hide_placeholder)
    }

    pub fn read_record(&self) -> Option<Arc<StoreRecord>> {
        match self.read_object(ObjectName::Record) {
            Content::Record(record) => Some(record),
            _ => None,
        }
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.keys().try_for_each(|name| match self.read_object(*name) {
            Content::Head(head) => {
                let mark = head.mark.map_or("none".into(), |mark| mark.position.to_string());
                write!(formatter, "[head {}, vote {}, mark {mark}]", head.id, head.vote.term)
            }
            Content::Redirect(redirect) => {
                let (slot, id) = (redirect.slot, redirect.head.map(|head| head.id.to_string()));
                write!(formatter, "[redirect of {slot} to {}, with {id:?}]", redirect.url)
            }
            Content::Record(record) => {
                let StoreRecord { set_number, owner, nonce, .. } = &*record;
                let sets = record.membership.iter().flat_map(|membership| membership.list_sets());
                let list_indexes = |set: &[StoreMember]| Vec::from_iter(set.iter().map(|it| parse_store_index(&it.url)));
                let (sets, is_member) = (Vec::from_iter(sets.map(list_indexes)), record.is_member());
                write!(formatter, "[set {set_number} of {sets:?}, {owner}, nonce {nonce:x}, is_member {is_member}]")
            }
            content => write!(formatter, "[{content:?}]"),
        })
    }
}

pub fn list_store_urls(store_set: usize) -> Vec<String> {
    STORE_SETS[store_set].iter().map(|index| format!("s3://store-{index}")).collect()
}

pub fn parse_store_index(url: &str) -> usize {
    let index = split_query(url).0.strip_prefix("s3://store-");
    index.and_then(|index| index.parse().ok()).expect("a simulated URL")
}

/// Splits `url` before the `?` of its query string, which may be empty.
pub fn split_query(url: &str) -> (&str, &str) {
    url.split_at(url.find('?').unwrap_or(url.len()))
}
