//! The keys of a store's record, in chunks that its copies share.
//!
//! The leader copies, compares and merges the record several times for each raise of a ceiling. Those
//! steps skip the shared chunks, so they do not visit 100,000 unused keys.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::sync::Arc;

use compact_str::CompactString;
use leafsign_protocol::{Epoch, Sectors};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ceiling_id::{CeilingId, SeedId};
use super::recorded_controls::RecordedControls;

/// The keys of a chunk share this many leading bits of their IDs, which are hashes.
const PREFIX_BITS: u32 = 10;

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedKey {
    pub id: CeilingId,
    /// No history of the record's generation leases a leaf at or above it (S1).
    pub ceiling: u64,
    /// Empty if it is unknown.
    pub name: CompactString,
    pub seed_id: Option<SeedId>,
    pub sectors: Option<RecordedSectors>,
    /// Only format 3 has them.
    pub controls: Option<Box<RecordedControls>>,
}

/// A key's sectors, and the epoch that wrote them.
///
/// Two epochs can place different sectors for a key from before the sectors. Each restore adopts
/// those of the highest epoch, so the first that a majority of the records holds are final.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSectors {
    pub epoch: Epoch,
    pub sectors: Sectors,
}

/// Sorted by ID, with the encoding of a `Vec`.
#[derive(Clone, Default, Eq, PartialEq)]
pub struct RecordedKeys {
    /// By the IDs' prefix. None is empty.
    chunks: BTreeMap<u16, Arc<Vec<RecordedKey>>>,
}

/// The kinds of fields that a merge has changed.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyChanges {
    /// A new key counts too.
    pub has_ceilings: bool,
    pub has_names_or_seeds: bool,
    pub has_sectors_or_controls: bool,
}

impl RecordedKey {
    pub fn from_public_key(public_key: &[u8], ceiling: u64) -> Self {
        let seed_id = SeedId::from_public_key(public_key);
        Self { seed_id, ..Self::from_ceiling(CeilingId::from_public_key(public_key), ceiling) }
    }

    pub fn from_ceiling(id: CeilingId, ceiling: u64) -> Self {
        Self { id, ceiling, name: "".into(), seed_id: None, sectors: None, controls: None }
    }

    /// Returns the name by which an operator refers to the key.
    pub fn format_name(&self) -> String {
        if self.name.is_empty() { hex::encode(self.id.0) } else { self.name.to_string() }
    }

    /// Takes the higher or the known value of each field from `added`, which has the same ID.
    fn merge_key(&mut self, added: &Self, changes: &mut KeyChanges) {
        changes.has_ceilings |= added.ceiling > self.ceiling;
        self.ceiling = self.ceiling.max(added.ceiling);
        if self.name.is_empty() && !added.name.is_empty() {
            changes.has_names_or_seeds = true;
            self.name.clone_from(&added.name);
        }
        if self.seed_id.is_none() && added.seed_id.is_some() {
            changes.has_names_or_seeds = true;
            self.seed_id = added.seed_id;
        }
        if added.sectors.map(|it| it.epoch) > self.sectors.map(|it| it.epoch) {
            changes.has_sectors_or_controls = true;
            self.sectors = added.sectors;
        }
        if let Some(added) = &added.controls {
            let controls = self.controls.get_or_insert_default();
            let merged = controls.merge(**added);
            changes.has_sectors_or_controls |= merged != **controls;
            **controls = merged;
        }
    }
}

impl RecordedKeys {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &RecordedKey> {
        self.chunks.values().flat_map(|chunk| chunk.iter())
    }

    /// Copies every shared chunk. The caller must change no ID.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut RecordedKey> {
        self.chunks.values_mut().flat_map(|chunk| Arc::make_mut(chunk).iter_mut())
    }

    pub fn find_key(&self, id: CeilingId) -> Option<&RecordedKey> {
        let chunk = self.chunks.get(&get_prefix(id))?;
        Some(&chunk[chunk.binary_search_by_key(&id, |key| key.id).ok()?])
    }

    /// Afterwards it shares each chunk that equals that of `added`.
    pub(super) fn merge_keys(&mut self, added: &Self) -> KeyChanges {
        let mut changes = KeyChanges::default();
        for (prefix, added_chunk) in &added.chunks {
            match self.chunks.entry(*prefix) {
                Entry::Occupied(entry) if Arc::ptr_eq(entry.get(), added_chunk) => {}
                Entry::Occupied(mut entry) => {
                    let chunk = entry.get_mut();
                    if chunk != added_chunk {
                        let keys = Arc::make_mut(chunk);
                        added_chunk.iter().for_each(|key| insert_key(keys, key, &mut changes));
                    }
                    if chunk == added_chunk {
                        chunk.clone_from(added_chunk);
                    }
                }
                Entry::Vacant(entry) => {
                    changes.has_ceilings = true;
                    entry.insert(added_chunk.clone());
                }
            }
        }
        changes
    }
}

fn get_prefix(id: CeilingId) -> u16 {
    u16::from_be_bytes([id.0[0], id.0[1]]) >> (u16::BITS - PREFIX_BITS)
}

fn insert_key(chunk: &mut Vec<RecordedKey>, key: &RecordedKey, changes: &mut KeyChanges) {
    match chunk.binary_search_by_key(&key.id, |it| it.id) {
        Ok(index) => chunk[index].merge_key(key, changes),
        Err(index) => {
            changes.has_ceilings = true;
            chunk.insert(index, key.clone());
        }
    }
}

/// Merges the keys that have the same ID.
impl FromIterator<RecordedKey> for RecordedKeys {
    fn from_iter<I: IntoIterator<Item = RecordedKey>>(keys: I) -> Self {
        let mut chunks = BTreeMap::<u16, Vec<RecordedKey>>::new();
        for key in keys {
            let chunk = chunks.entry(get_prefix(key.id)).or_default();
            insert_key(chunk, &key, &mut KeyChanges::default());
        }
        Self { chunks: chunks.into_iter().map(|(prefix, chunk)| (prefix, chunk.into())).collect() }
    }
}

impl fmt::Debug for RecordedKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for RecordedKeys {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let key_count = self.chunks.values().map(|chunk| chunk.len()).sum();
        let mut sequence = serializer.serialize_seq(Some(key_count))?;
        self.iter().try_for_each(|key| sequence.serialize_element(key))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for RecordedKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::{Index, IndexMut};

    use leafsign_protocol::{decode, encode};

    use super::*;

    impl Index<usize> for RecordedKeys {
        type Output = RecordedKey;

        fn index(&self, index: usize) -> &RecordedKey {
            self.iter().nth(index).expect("the index is below the count of keys")
        }
    }

    impl IndexMut<usize> for RecordedKeys {
        fn index_mut(&mut self, index: usize) -> &mut RecordedKey {
            self.iter_mut().nth(index).expect("the index is below the count of keys")
        }
    }

    fn create_key(number: u32, ceiling: u64) -> RecordedKey {
        RecordedKey::from_ceiling(CeilingId::from_public_key(&number.to_le_bytes()), ceiling)
    }

    #[test]
    fn merges_match_a_map_of_ceilings_and_leave_clones_unchanged() {
        let (mut keys, mut expected) = (RecordedKeys::default(), BTreeMap::<CeilingId, u64>::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let (clone, earlier) = (keys.clone(), expected.clone());
            let count = 1 << rng.u32(..8);
            let added =
                Vec::from_iter((0..count).map(|_| create_key(rng.u32(..4000), rng.u64(..9))));
            for key in &added {
                let ceiling = expected.entry(key.id).or_default();
                *ceiling = key.ceiling.max(*ceiling);
            }
            let changes = keys.merge_keys(&added.into_iter().collect());
            assert_eq!(changes.has_ceilings, expected != earlier);
            for (keys, ceilings) in [(&keys, &expected), (&clone, &earlier)] {
                let list = ceilings.iter().map(|(id, it)| RecordedKey::from_ceiling(*id, *it));
                assert_eq!(encode(keys), encode(&Vec::from_iter(list.clone())));
                assert!(list.into_iter().all(|key| keys.find_key(key.id) == Some(&key)));
            }
        }
        assert_eq!(keys.find_key(create_key(4000, 0).id), None);
    }

    #[test]
    fn a_decoded_copy_shares_its_chunks_after_a_merge_unless_it_knows_more() {
        let mut own = RecordedKeys::from_iter((0..20_000).map(|number| create_key(number, 1)));
        let mut stored: RecordedKeys = decode(&encode(&own)).unwrap();
        stored.merge_keys(&[create_key(1, 7)].into_iter().collect());
        own.merge_keys(&[create_key(2, 5)].into_iter().collect());
        assert!(stored.merge_keys(&own).has_ceilings);
        let pairs = stored.chunks.iter().zip(own.chunks.values());
        let unshared = pairs.filter(|((_, left), right)| !Arc::ptr_eq(left, right));
        assert!(unshared.map(|((prefix, _), _)| *prefix).eq([get_prefix(create_key(1, 0).id)]));
        for key in [create_key(1, 7), create_key(2, 5)] {
            assert_eq!(stored.find_key(key.id), Some(&key));
        }
    }
}
