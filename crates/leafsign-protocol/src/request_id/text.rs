//! The text of a request ID, which needs no allocation up to the length of a default ID.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arrayvec::ArrayString;
use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::MessageDigest;

const DEFAULT_PREFIX: &str = "sha256:";
const DEFAULT_LEN: usize = DEFAULT_PREFIX.len() + 2 * size_of::<MessageDigest>();

/// An immutable string, with the encodings, the order and the hash of a `str`.
///
/// A replica copies each ID between several threads, and a heap string costs a cache miss on each.
/// `CompactString` stores only 24 bytes inline, and `SmallString` clones byte by byte.
#[derive(Clone)]
pub struct RequestId(Storage);

#[derive(Clone)]
enum Storage {
    Inline(ArrayString<DEFAULT_LEN>),
    Heap(Box<str>),
}

impl RequestId {
    /// Returns the ID of a request that names none.
    #[inline]
    pub fn from_digest(digest: &MessageDigest) -> Self {
        let mut text = ArrayString::new();
        text.push_str(DEFAULT_PREFIX);
        text.push_str(const_hex::Buffer::<32>::new().format(&digest.0));
        Self(Storage::Inline(text))
    }

    /// Returns whether this is [`Self::from_digest`] of `digest`.
    #[inline]
    pub fn is_default_for(&self, digest: &MessageDigest) -> bool {
        let digits = self.strip_prefix(DEFAULT_PREFIX);
        digits.is_some_and(|digits| digits == const_hex::Buffer::<32>::new().format(&digest.0))
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Storage::Inline(text) => text,
            Storage::Heap(text) => text,
        }
    }
}

impl Default for RequestId {
    fn default() -> Self {
        Self(Storage::Inline(ArrayString::new()))
    }
}

impl From<&str> for RequestId {
    #[inline]
    fn from(text: &str) -> Self {
        Self(ArrayString::from(text).map_or_else(|_| Storage::Heap(text.into()), Storage::Inline))
    }
}

impl From<String> for RequestId {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl From<CompactString> for RequestId {
    fn from(text: CompactString) -> Self {
        text.as_str().into()
    }
}

impl From<RequestId> for String {
    fn from(request_id: RequestId) -> Self {
        request_id.as_str().into()
    }
}

impl Deref for RequestId {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        self.as_str()
    }
}

impl AsRef<str> for RequestId {
    fn as_ref(&self) -> &str {
        self
    }
}

impl Borrow<str> for RequestId {
    fn borrow(&self) -> &str {
        self
    }
}

impl<T: AsRef<str> + ?Sized> PartialEq<T> for RequestId {
    #[inline]
    fn eq(&self, other: &T) -> bool {
        self.as_str() == other.as_ref()
    }
}

impl Eq for RequestId {}

impl Ord for RequestId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other)
    }
}

impl PartialOrd for RequestId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for RequestId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state)
    }
}

impl fmt::Debug for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Serialize for RequestId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for RequestId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(TextVisitor)
    }
}

struct TextVisitor;

impl de::Visitor<'_> for TextVisitor {
    type Value = RequestId;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<RequestId, E> {
        Ok(text.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    proptest! {
        #[test]
        fn has_the_encoding_and_the_order_of_a_string(first in "[aé]{0,80}", second in "[aé]{0,80}") {
            let [first_id, second_id] = [&first, &second].map(|text| RequestId::from(text.as_str()));
            prop_assert_eq!(encode(&first_id), encode(&first));
            prop_assert_eq!(&decode::<RequestId>(&encode(&first)).unwrap(), &first);
            prop_assert_eq!(first_id.cmp(&second_id), first.cmp(&second));
        }
    }

    #[test]
    fn stores_a_default_id_inline() {
        let request_id = RequestId::from_digest(&MessageDigest([0xab; 32]));
        assert_eq!(request_id, format!("sha256:{}", "ab".repeat(32)));
        assert!(matches!(RequestId::from(request_id.as_str()).0, Storage::Inline(_)));
        assert!(request_id.is_default_for(&MessageDigest([0xab; 32])));
        assert!(!request_id.is_default_for(&MessageDigest([0xac; 32])));
    }
}
