//! A map with the lookups of a hash table, and the order and the encoding of a `BTreeMap`.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::ops::{Bound, Index};
use std::sync::Arc;

use foldhash::fast::FixedState;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A lookup costs about two cache misses. No method exposes the order of the hash table, which
/// differs between replicas. Only operators and signers choose the inserted keys.
#[derive(Clone, Debug)]
pub struct HashedMap<K, V> {
    values: HashMap<K, V, FixedState>,
    /// Clones share it, so changing a value of a clone copies only `values`.
    sorted_keys: Arc<BTreeSet<K>>,
}

impl<K, V> Default for HashedMap<K, V> {
    fn default() -> Self {
        Self { values: HashMap::default(), sorted_keys: Arc::default() }
    }
}

impl<K: Clone + Hash + Ord, V> HashedMap<K, V> {
    pub fn get<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.values.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key)
    }

    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.values.entry(key).or_insert_with_key(|key| {
            Arc::make_mut(&mut self.sorted_keys).insert(key.clone());
            V::default()
        })
    }

    pub fn get_len(&self) -> usize {
        self.values.len()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.values.contains_key(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        Arc::make_mut(&mut self.sorted_keys).insert(key.clone());
        self.values.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) {
        Arc::make_mut(&mut self.sorted_keys).remove(key);
        self.values.remove(key);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        self.sorted_keys.iter().map(|key| (key, &self.values[key]))
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Returns the values of the keys from `start`, in key order.
    pub fn list_values_from<Q: Ord + ?Sized>(&self, start: Bound<&Q>) -> impl Iterator<Item = &V>
    where
        K: Borrow<Q>,
    {
        let keys = self.sorted_keys.range::<Q, _>((start, Bound::Unbounded));
        keys.map(|key| self.values.get::<K>(key).expect("every sorted key has a value"))
    }

    /// Returns the sorted keys of the values that satisfy `is_selected`. It scans contiguous
    /// memory, so it is faster than [`Self::iter`] if few do.
    pub fn select_keys(&self, is_selected: impl Fn(&V) -> bool) -> Vec<K> {
        let selected = self.values.iter().filter(|(_, value)| is_selected(value));
        let mut keys: Vec<_> = selected.map(|(key, _)| key.clone()).collect();
        keys.sort_unstable();
        keys
    }

    /// Calls `update` on each value, in key order.
    pub fn update_values(&mut self, mut update: impl FnMut(&mut V)) {
        for key in self.sorted_keys.iter() {
            update(self.values.get_mut(key).expect("every sorted key has a value"));
        }
    }
}

impl<K: Clone + Hash + Ord, V> From<BTreeMap<K, V>> for HashedMap<K, V> {
    fn from(map: BTreeMap<K, V>) -> Self {
        let sorted_keys = Arc::new(map.keys().cloned().collect());
        Self { sorted_keys, values: map.into_iter().collect() }
    }
}

impl<K: Borrow<Q> + Eq + Hash, Q: Eq + Hash + ?Sized, V> Index<&Q> for HashedMap<K, V> {
    type Output = V;

    fn index(&self, key: &Q) -> &V {
        &self.values[key]
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for HashedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A scan and a sort have fewer cache misses than one lookup per key.
        let mut entries: Vec<_> = self.values.iter().collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        serializer.collect_map(entries)
    }
}

impl<'de, K, V> Deserialize<'de> for HashedMap<K, V>
where
    K: Clone + Hash + Ord + Deserialize<'de>,
    V: Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{decode, encode};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_btree_map(operations: Vec<(u8, u8, u32)>, start: u8) {
            let (mut map, mut expected) = (HashedMap::default(), BTreeMap::new());
            for (kind, key, value) in operations {
                match kind % 4 {
                    0 => (map.insert(key, value), _ = expected.insert(key, value)),
                    1 => (map.remove(&key), _ = expected.remove(&key)),
                    2 => (*map.get_or_insert_default(key) ^= value, *expected.entry(key).or_default() ^= value),
                    _ => (map = decode(&encode(&map)).unwrap(), ()),
                };
                prop_assert_eq!(map.get(&key), expected.get(&key));
                prop_assert_eq!(encode(&map), encode(&expected));
            }
            let tail = expected.range(start..).map(|(_, value)| value);
            prop_assert!(map.list_values_from(Bound::Included(&start)).eq(tail));
            let mut updated = Vec::new();
            map.update_values(|value| updated.push(*value));
            prop_assert!(updated.iter().eq(expected.values()));
            expected.retain(|_, value| *value % 2 == 0);
            prop_assert!(map.select_keys(|value| value % 2 == 0).iter().eq(expected.keys()));
        }
    }
}
