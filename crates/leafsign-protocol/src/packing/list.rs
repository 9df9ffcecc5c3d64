//! A list that is encoded either as a `Vec`, which every release reads, or packed.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Unpacker, append_varint, take_varint};

/// Takes the place of the count of items. No frame or entry is long enough for that many.
const PACKED_MARKER: u64 = u32::MAX as u64;
/// The most bytes of texts in an item that is packed. It bounds how much a frame can expand.
const MAX_TEXT_LEN: usize = 4096;
/// An item's base is found among this many of the latest groups.
const SEARCHED_GROUP_COUNT: usize = 64;
const TYPICAL_ITEM_LEN: usize = 64;

/// An item that can be stored as its difference from a `base`, which the first item lacks.
pub trait Packable: Sized {
    /// Whether a decoded list keeps its [`PackedFields`].
    const KEEPS_FIELDS: bool = false;

    /// Items with the same value are good bases for each other. Any value is correct.
    fn get_group_id(&self) -> u64;

    /// Returns the bytes of the texts that a later item can repeat.
    fn get_text_len(&self) -> usize;

    /// `fields` is this item's part of a [`PackedFields`], which has the same `base`.
    fn pack(&self, base: Option<&Self>, fields: Option<&[u8]>, output: &mut Vec<u8>);

    /// Returns `None` for malformed input.
    fn unpack(base: Option<&Self>, unpacker: &mut Unpacker<'_>) -> Option<Self>;
}

#[derive(Clone, Debug)]
pub struct PackedList<T> {
    items: Vec<T>,
    /// Selects the encoding. Set it only from cluster version 5 on; decoding sets it as it was sent.
    pub is_packed: bool,
    /// Any mutable access to `items` removes it.
    fields: Option<PackedFields>,
}

/// The received bytes of each item's ID, digest and annotations. A replica sends the same requests on
/// in an entry and in a reply, and copying those bytes takes a fraction of the time of packing them.
#[derive(Clone, Debug)]
pub struct PackedFields(Arc<(Vec<u8>, Vec<FieldsLocation>)>);

#[derive(Debug)]
struct FieldsLocation {
    base_distance: usize,
    range: Range<usize>,
}

impl<T> PackedList<T> {
    pub fn new(items: Vec<T>, is_packed: bool) -> Self {
        Self { items, is_packed, fields: None }
    }

    pub fn find_packed_fields(&self) -> Option<PackedFields> {
        self.fields.clone()
    }

    /// `fields` must be those of a list with the same IDs, digests and annotations, in the same order.
    pub fn set_packed_fields(&mut self, fields: Option<PackedFields>) {
        let item_count = fields.as_ref().map_or(self.len(), |fields| fields.0.1.len());
        assert_eq!(item_count, self.len(), "`fields` are those of another list");
        self.fields = fields;
    }

    pub fn into_vec(self) -> Vec<T> {
        self.items
    }
}

impl<T: Packable> PackedList<T> {
    /// Each item follows the distance to its base.
    fn pack_items(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(TYPICAL_ITEM_LEN * (self.len() + 2));
        append_varint(&mut output, self.len() as u64);
        if let Some((bytes, locations)) = self.fields.as_ref().map(|fields| &*fields.0) {
            for (index, FieldsLocation { base_distance, range }) in locations.iter().enumerate() {
                append_varint(&mut output, *base_distance as u64);
                let base = find_base(&self[..index], *base_distance);
                self[index].pack(base, Some(&bytes[range.clone()]), &mut output);
            }
            return output;
        }
        // The ID of each group, and the index of its latest item.
        let mut groups = Vec::<(u64, usize)>::new();
        for (index, item) in self.iter().enumerate() {
            let group_id = item.get_group_id();
            let first_searched = groups.len().saturating_sub(SEARCHED_GROUP_COUNT);
            let distance = match groups[first_searched..].iter_mut().find(|it| it.0 == group_id) {
                Some((_, latest_index)) => index - std::mem::replace(latest_index, index),
                None => {
                    groups.push((group_id, index));
                    1
                }
            };
            append_varint(&mut output, distance as u64);
            item.pack(find_base(&self[..index], distance), None, &mut output);
        }
        output
    }

    fn unpack_items(bytes: &[u8]) -> Option<Self> {
        let mut unpacker = Unpacker::new(bytes);
        let item_count = usize::try_from(take_varint(&mut unpacker.input)?).ok()?;
        // Each item has a digest.
        let mut items = Vec::with_capacity(item_count.min(bytes.len() / 32));
        let mut locations = Vec::with_capacity(if T::KEEPS_FIELDS { items.capacity() } else { 0 });
        for _ in 0..item_count {
            let base_distance = usize::try_from(take_varint(&mut unpacker.input)?).ok()?;
            let start = bytes.len() - unpacker.input.len();
            let item = T::unpack(find_base(&items, base_distance), &mut unpacker)?;
            items.push(Some(item).filter(|item| item.get_text_len() <= MAX_TEXT_LEN)?);
            if T::KEEPS_FIELDS {
                let range = start..start + unpacker.fields_len;
                locations.push(FieldsLocation { base_distance, range });
            }
        }
        let fields = T::KEEPS_FIELDS.then(|| PackedFields(Arc::new((bytes.to_vec(), locations))));
        unpacker.input.is_empty().then_some(Self { items, is_packed: true, fields })
    }
}

fn find_base<T>(earlier_items: &[T], distance: usize) -> Option<&T> {
    earlier_items.get(earlier_items.len().checked_sub(distance)?)
}

impl<T: Packable + Serialize> Serialize for PackedList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.is_packed && self.iter().all(|item| item.get_text_len() <= MAX_TEXT_LEN) {
            true => (PACKED_MARKER, bytes::Bytes::from(self.pack_items())).serialize(serializer),
            false => self.items.serialize(serializer),
        }
    }
}

impl<'de, T: Packable + Deserialize<'de>> Deserialize<'de> for PackedList<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, ListVisitor(PhantomData))
    }
}

/// Reads the count or the marker, and then the rest, as an unbounded tuple.
struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: Packable + Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = PackedList<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let create_error = || A::Error::custom("the list is malformed");
        let item_count: u64 = input.next_element()?.ok_or_else(create_error)?;
        if item_count == PACKED_MARKER {
            return input
                .next_element()?
                .and_then(PackedList::unpack_items)
                .ok_or_else(create_error);
        }
        (0..item_count).map(|_| input.next_element()?.ok_or_else(create_error)).collect()
    }
}

impl<T> Default for PackedList<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> From<Vec<T>> for PackedList<T> {
    fn from(items: Vec<T>) -> Self {
        Self::new(items, false)
    }
}

impl<T> FromIterator<T> for PackedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Vec::from_iter(items).into()
    }
}

impl<T> Deref for PackedList<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.items
    }
}

impl<T> DerefMut for PackedList<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        self.fields = None;
        &mut self.items
    }
}

impl<T> IntoIterator for PackedList<T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a PackedList<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.iter()
    }
}
