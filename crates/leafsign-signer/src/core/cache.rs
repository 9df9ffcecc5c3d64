//! A least-recently-used cache with a budget in bytes.

use std::hash::Hash;
use std::sync::Arc;

use lru::LruCache;

/// The order of eviction depends only on the order of calls, never on hash values.
pub(super) struct Cache<K, V> {
    entries: LruCache<K, (Arc<V>, usize)>,
    byte_count: usize,
    max_byte_count: usize,
}

impl<K: Clone + Eq + Hash, V> Cache<K, V> {
    pub fn new(max_byte_count: usize) -> Self {
        Self { entries: LruCache::unbounded(), byte_count: 0, max_byte_count }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the value of `key`, and makes it the most recently used.
    pub fn get(&mut self, key: &K) -> Option<&Arc<V>> {
        self.entries.get(key).map(|(value, _)| value)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.entries.contains(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<Arc<V>> {
        let (value, byte_count) = self.entries.pop(key)?;
        self.byte_count -= byte_count;
        Some(value)
    }

    /// Inserts `value` and returns the evicted entries. The new entry stays whatever its size.
    pub fn insert(&mut self, key: K, value: Arc<V>, byte_count: usize) -> Vec<(K, Arc<V>)> {
        self.remove(&key);
        let mut evicted = Vec::new();
        while self.byte_count + byte_count > self.max_byte_count
            && let Some((key, (value, evicted_byte_count))) = self.entries.pop_lru()
        {
            self.byte_count -= evicted_byte_count;
            evicted.push((key, value));
        }
        self.entries.put(key, (value, byte_count));
        self.byte_count += byte_count;
        evicted
    }
}

impl<K: Clone + Eq + Hash, V> Clone for Cache<K, V> {
    fn clone(&self) -> Self {
        let mut entries = LruCache::unbounded();
        for (key, entry) in self.entries.iter().rev() {
            entries.put(key.clone(), entry.clone());
        }
        Self { entries, ..*self }
    }
}
