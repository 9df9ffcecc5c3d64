//! The record in a reservation store: a header of fixed length, then the keys.
//!
//! Each part ends with an HMAC of everything before, so release 0.2.0, which reads the header alone,
//! names the version that it does not support. Its format 1 has only ceilings after the header.

use std::collections::BTreeSet;

use aws_lc_rs::hmac;
use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::{Appended, Ballot, Epoch, Mark, decode, encode};
use serde::{Deserialize, Serialize};

use super::ceiling_id::{CeilingId, SeedId};
use super::envelope::{
    FormatError, TAG_BYTES, append_tag, split_version, start_object, verify_tag,
};
use super::lineage::Lineage;
use super::store_id::compute_store_id;

const HEADER_BYTES: usize = 640;

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Epoch,
    /// The store that this copy was written to, so that a copied bucket counts as empty.
    pub store_id: u64,
    /// The stores of which a majority must accept a write. Empty in a placeholder.
    pub store_ids: BTreeSet<u64>,
    /// No earlier epoch writes the record.
    pub owner: Epoch,
    /// Written only before the ledger has switched to heads, like `term`.
    pub mark: Option<RecordedMark>,
    pub term: Option<RecordedTerm>,
    /// A restore that has claimed the record, and whose leader has not written it yet.
    pub pending_restore: Option<Epoch>,
    /// The latest restore that did not trust the stores. The ceilings cover only its descendants.
    pub lost_epoch: Option<Epoch>,
    /// Whether it has format 1, which lacks the names and the fields after `keys`.
    #[serde(skip)]
    pub is_format_1: bool,
    /// Sorted by ID.
    #[serde(skip)]
    pub keys: Vec<RecordedKey>,
    /// Rises with each move, and with each cold start that finds no record.
    #[serde(skip)]
    pub generation: u64,
    /// The stores that replace this set, if it is retired.
    #[serde(skip)]
    pub successor_urls: Option<Vec<String>>,
    /// If `owner` is a cold start that skips nothing and has not led yet: the epoch that it continues.
    #[serde(skip)]
    pub resumed_epoch: Option<Epoch>,
    /// By slot, where the search for the voters' heads starts. Empty before the switch to heads.
    #[serde(skip)]
    pub head_urls: Vec<String>,
    /// Appended like [`RecordedKey::seed_id`].
    #[serde(skip)]
    pub lineage: Lineage,
    /// The values that `pending_restore` has had since a leader last wrote the record. Appended too.
    #[serde(skip)]
    pub earlier_pending_restores: Vec<Epoch>,
    /// The stores that may hold a valid record: this set, and the unretired ones (S9). Appended too.
    #[serde(skip)]
    pub known_urls: Vec<String>,
    /// The latest skip by time in the log of a leader that retired this store. Unlike `lost_epoch`, it
    /// is never an interrupted restore. Appended too.
    #[serde(skip)]
    pub committed_time_skip: Option<Epoch>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedKey {
    pub id: CeilingId,
    /// No history leases a leaf at or above it (S1).
    pub ceiling: u64,
    /// Empty if it is unknown.
    pub name: CompactString,
    /// Appended to the record. Release 0.3.0 ignores it, and removes it with its next write.
    #[serde(skip)]
    pub seed_id: Option<SeedId>,
}

/// A committed entry, with the ledger's clocks after it.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct RecordedMark {
    pub mark: Mark,
    pub elapsed_us: u64,
    pub wall_time_ms: u64,
}

/// A leader whose log continues `previous`.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct RecordedTerm {
    pub ballot: Ballot,
    pub previous: Mark,
}

impl RecordedKey {
    pub fn from_public_key(public_key: &[u8], ceiling: u64) -> Self {
        let seed_id = SeedId::from_public_key(public_key);
        Self { seed_id, ..Self::from_ceiling(CeilingId::from_public_key(public_key), ceiling) }
    }

    pub fn from_ceiling(id: CeilingId, ceiling: u64) -> Self {
        Self { id, ceiling, name: "".into(), seed_id: None }
    }

    /// Returns the name by which an operator refers to the key.
    pub fn format_name(&self) -> String {
        if self.name.is_empty() { hex::encode(self.id.0) } else { self.name.to_string() }
    }
}

impl Record {
    pub fn find_ceiling(&self, id: CeilingId) -> Option<u64> {
        let index = self.keys.binary_search_by_key(&id, |key| key.id).ok()?;
        Some(self.keys[index].ceiling)
    }

    /// Returns the latest epoch that a history must have reached to rely on this record.
    pub fn get_required_epoch(&self) -> Epoch {
        match self.is_format_1 {
            // Any other cold start of release 0.2.0 signed only after it had written a mark.
            true => self.pending_restore.unwrap_or_default(),
            false => self.resumed_epoch.unwrap_or(self.owner),
        }
    }

    /// Returns the restores that have claimed the record since a leader last wrote it.
    pub fn list_pending_restores(&self) -> impl Iterator<Item = Epoch> {
        self.earlier_pending_restores.iter().copied().chain(self.pending_restore)
    }

    /// Returns the URL of every store that it names. Release 0.3.0 writes no `known_urls`.
    pub fn list_urls(&self) -> impl Iterator<Item = &String> {
        self.head_urls.iter().chain(self.successor_urls.iter().flatten()).chain(&self.known_urls)
    }

    /// Adds the stores that `replaced` names to `known_urls`, except for `retired_ids`. Every write
    /// needs this, since `replaced` may be the only object that names a store.
    ///
    /// Only the URLs of this record's own set replace earlier ones, since only those are known to work.
    pub fn merge_urls(&mut self, replaced: &Self, retired_ids: &BTreeSet<u64>) {
        if self.is_format_1 {
            return self.known_urls.clear();
        }
        let create_entry = |url: &String| (compute_store_id(url), url.clone());
        let own_urls = BTreeSet::from_iter(self.list_urls().map(create_entry));
        let is_replaced =
            |id| self.store_ids.contains(&id) && own_urls.iter().any(|(own_id, _)| *own_id == id);
        let mut urls = BTreeSet::from_iter(replaced.list_urls().map(create_entry));
        urls.retain(|(id, _)| {
            replaced.origin == self.origin && !retired_ids.contains(id) && !is_replaced(*id)
        });
        self.known_urls = urls.union(&own_urls).map(|(_, url)| url.clone()).collect();
    }

    /// Raises each ceiling to at least that in `keys`, keeps all other keys, and returns whether
    /// that changed the record's bytes.
    pub fn merge_keys(&mut self, keys: impl IntoIterator<Item = RecordedKey>) -> bool {
        let (key_count, mut is_changed) = (self.keys.len(), false);
        self.keys.extend(keys);
        // The sort is stable, and merges two sorted runs in linear time.
        self.keys.sort_by_key(|key| key.id);
        self.keys.dedup_by(|added, kept| {
            if added.id != kept.id {
                return false;
            }
            is_changed |= added.ceiling > kept.ceiling;
            kept.ceiling = kept.ceiling.max(added.ceiling);
            if kept.name.is_empty() && !added.name.is_empty() {
                is_changed |= !self.is_format_1;
                kept.name = std::mem::take(&mut added.name);
            }
            if kept.seed_id.is_none() && added.seed_id.is_some() {
                is_changed |= !self.is_format_1;
                kept.seed_id = added.seed_id;
            }
            true
        });
        is_changed || self.keys.len() > key_count
    }

    pub(super) fn encode(&self, key: &hmac::Key) -> Bytes {
        let mut bytes = start_object(if self.is_format_1 { 1 } else { 2 }, &encode(self));
        assert!(bytes.len() <= HEADER_BYTES - TAG_BYTES, "a header has {} bytes", bytes.len());
        bytes.resize(HEADER_BYTES - TAG_BYTES, 0);
        append_tag(&mut bytes, key);
        bytes.extend_from_slice(&match self.is_format_1 {
            true => encode(&Vec::from_iter(self.keys.iter().map(|key| (key.id, key.ceiling)))),
            false => {
                let Self { keys, generation, successor_urls, resumed_epoch, head_urls, .. } = self;
                let seed_ids = Vec::from_iter(keys.iter().map(|key| key.seed_id));
                let appended = (
                    seed_ids,
                    &self.lineage,
                    &self.earlier_pending_restores,
                    &self.known_urls,
                    self.committed_time_skip,
                );
                encode(&(keys, generation, successor_urls, resumed_epoch, head_urls, appended))
            }
        });
        append_tag(&mut bytes, key);
        bytes.into()
    }

    pub(super) fn decode(bytes: &[u8], key: &hmac::Key) -> Result<Self, FormatError> {
        let (header, body) = verify_tag(bytes, key)?
            .split_at_checked(HEADER_BYTES)
            .ok_or(FormatError::Unauthentic)?;
        match split_version(header)? {
            (1, fields) => {
                let create_key = |(id, ceiling)| RecordedKey::from_ceiling(id, ceiling);
                let keys = decode::<Vec<_>>(body)?.into_iter().map(create_key).collect();
                Ok(Self { is_format_1: true, keys, ..decode(fields)? })
            }
            (2, fields) => {
                let (mut keys, generation, successor_urls, resumed_epoch, head_urls, appended) =
                    decode::<(
                        Vec<RecordedKey>,
                        _,
                        _,
                        _,
                        _,
                        Appended<(Vec<_>, _, _, _, Appended<_>)>,
                    )>(body)?;
                let (seed_ids, lineage, earlier_pending_restores, known_urls, time_skip) =
                    appended.0;
                keys.iter_mut().zip(seed_ids).for_each(|(key, seed_id)| key.seed_id = seed_id);
                Ok(Self {
                    keys,
                    generation,
                    successor_urls,
                    resumed_epoch,
                    head_urls,
                    lineage,
                    earlier_pending_restores,
                    known_urls,
                    committed_time_skip: time_skip.0,
                    ..decode(fields)?
                })
            }
            (version, _) => Err(FormatError::UnsupportedVersion(version)),
        }
    }
}
