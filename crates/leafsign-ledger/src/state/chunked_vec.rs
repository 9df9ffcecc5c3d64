//! A vector whose clones share their chunks, with the encoding of a `Vec`.
//!
//! `rpds::Vector` would do, but its lookups pass three levels, and each binding makes several.

use std::ops::{Index, IndexMut};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
// Unlike the standard `Arc`, its `make_mut` needs no atomic write.
use triomphe::Arc;

const CHUNK_ITEM_COUNT: usize = 64;

/// A clone copies one pointer per chunk, and the first change of a shared chunk copies that chunk.
#[derive(Clone, Debug)]
pub struct ChunkedVec<T> {
    /// All but the last are full, and none is empty.
    chunks: Vec<Arc<Vec<T>>>,
}

impl<T> Default for ChunkedVec<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> ChunkedVec<T> {
    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_ITEM_COUNT + last.len())
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.chunks.get(index / CHUNK_ITEM_COUNT)?.get(index % CHUNK_ITEM_COUNT)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    /// Returns the items that `earlier` lacks or has another value for, with their indexes. It reads no
    /// item of a chunk that both share.
    pub fn list_changed_items(
        &self,
        earlier: &Self,
        is_same: impl Fn(&T, &T) -> bool,
    ) -> impl Iterator<Item = (usize, &T)> {
        let chunks = self.chunks.iter().enumerate();
        chunks
            .filter(|(number, chunk)| {
                earlier.chunks.get(*number).is_none_or(|it| !Arc::ptr_eq(it, chunk))
            })
            .flat_map(|(number, chunk)| (number * CHUNK_ITEM_COUNT..).zip(chunk.iter()))
            .filter(move |(index, item)| earlier.get(*index).is_none_or(|it| !is_same(it, item)))
    }
}

impl<T: Clone> ChunkedVec<T> {
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        Arc::make_mut(self.chunks.get_mut(index / CHUNK_ITEM_COUNT)?)
            .get_mut(index % CHUNK_ITEM_COUNT)
    }

    /// Copies every shared chunk.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flat_map(|chunk| Arc::make_mut(chunk).iter_mut())
    }

    pub fn push(&mut self, value: T) {
        match self.chunks.last_mut() {
            Some(last) if last.len() < CHUNK_ITEM_COUNT => Arc::make_mut(last).push(value),
            _ => self.chunks.push(Arc::new(vec![value])),
        }
    }
}

impl<T: Clone> FromIterator<T> for ChunkedVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut values = Self::default();
        items.into_iter().for_each(|value| values.push(value));
        values
    }
}

impl<'a, T> IntoIterator for &'a ChunkedVec<T> {
    type Item = &'a T;
    type IntoIter = Box<dyn Iterator<Item = &'a T> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl<T> Index<usize> for ChunkedVec<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.chunks[index / CHUNK_ITEM_COUNT][index % CHUNK_ITEM_COUNT]
    }
}

impl<T: Clone> IndexMut<usize> for ChunkedVec<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut Arc::make_mut(&mut self.chunks[index / CHUNK_ITEM_COUNT])[index % CHUNK_ITEM_COUNT]
    }
}

impl<T: Serialize> Serialize for ChunkedVec<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|value| sequence.serialize_element(value))?;
        sequence.end()
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for ChunkedVec<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{decode, encode};

    use super::*;

    #[test]
    fn matches_a_vec_and_leaves_its_clones_unchanged() {
        let (mut values, mut expected) = (ChunkedVec::default(), Vec::new());
        for index in 0..3 * CHUNK_ITEM_COUNT {
            let (clone, clone_bytes) = (values.clone(), encode(&expected));
            values.push(index);
            expected.push(index);
            values[index / 2] += 1000;
            expected[index / 2] += 1000;
            assert_eq!((encode(&clone), encode(&values)), (clone_bytes, encode(&expected)));
            assert_eq!((values.get(index), values.get(index + 1)), (expected.last(), None));
            let changed_indexes = values.list_changed_items(&clone, usize::eq).map(|it| it.0);
            assert!(changed_indexes.eq(std::collections::BTreeSet::from([index / 2, index])));
            values = decode(&encode(&values)).unwrap();
        }
    }
}
