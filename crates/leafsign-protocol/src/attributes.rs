//! Named texts in an audit record: a caller's annotations, and the verified claims of its login.

mod delta;

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Refusal;
use crate::limits::{MAX_ANNOTATION_COUNT, MAX_ANNOTATION_NAME_LEN, MAX_ANNOTATION_VALUE_LEN};
use crate::packing::{append_bytes, append_varint, take_bytes, take_varint};

/// An immutable map from names to values. An empty one allocates nothing and encodes as one byte.
///
/// It holds its postcard encoding, since the ledger only copies and hashes it. The names ascend, all
/// texts are UTF-8, and each length is a shortest varint. So equal maps have equal bytes.
#[derive(Clone, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Attributes(Bytes);

impl Default for Attributes {
    fn default() -> Self {
        Self(Bytes::from_static(&[0]))
    }
}

impl Attributes {
    pub fn is_empty(&self) -> bool {
        self.0.len() == 1
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.get_bytes(name).map(convert_to_text)
    }

    /// Like [`Self::get`], without the cost of checking the text again.
    pub fn get_bytes(&self, name: &str) -> Option<&[u8]> {
        self.list_pairs().find(|pair| pair.0 == name.as_bytes()).map(|(_, value)| value)
    }

    /// Iterates in name order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.list_pairs().map(|(name, value)| (convert_to_text(name), convert_to_text(value)))
    }

    /// Returns the postcard encoding.
    #[inline]
    pub fn as_encoded(&self) -> &[u8] {
        &self.0
    }

    /// Returns a copy that keeps no buffer of a decoded batch alive.
    pub fn copy_unshared(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    /// Returns an upper bound for the encoded length of the pairs, if each text is below 16 KiB.
    pub fn count_bytes(&self) -> usize {
        self.list_pairs().map(|(name, value)| Self::count_pair_bytes(name, value)).sum()
    }

    /// Returns what one pair adds to [`Self::count_bytes`].
    pub(crate) fn count_pair_bytes(name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> usize {
        name.as_ref().len() + value.as_ref().len() + 4
    }

    /// Returns the pairs of both; for a name that both have, the value of `overrides`.
    pub fn merge(&self, overrides: &Self) -> Self {
        match (self.is_empty(), overrides.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => overrides.clone(),
            _ => self.iter().chain(overrides.iter()).collect(),
        }
    }

    /// Like [`Self::iter`], without the cost of checking the texts again.
    #[inline]
    pub fn list_pairs(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> + Clone {
        const INVARIANT: &str = "attributes hold a valid encoding";
        let mut input = &self.0[..];
        let pair_count = take_varint(&mut input).expect(INVARIANT) as usize;
        (0..pair_count).map(move |_| {
            (take_bytes(&mut input).expect(INVARIANT), take_bytes(&mut input).expect(INVARIANT))
        })
    }

    /// The names of `pairs` must ascend.
    fn from_sorted(pairs: &[(impl AsRef<str>, impl AsRef<str>)]) -> Self {
        if pairs.is_empty() {
            return Self::default();
        }
        let texts = pairs.iter().flat_map(|(name, value)| [name.as_ref(), value.as_ref()]);
        let mut encoding =
            Vec::with_capacity(1 + texts.clone().map(|it| 1 + it.len()).sum::<usize>());
        append_varint(&mut encoding, pairs.len() as u64);
        texts.for_each(|text| append_bytes(&mut encoding, text.as_bytes()));
        Self(encoding.into())
    }

    /// Checks the limits of a request's annotations.
    pub fn check_annotations(&self) -> Result<(), Refusal> {
        let refuse = |detail| Err(Refusal::InvalidRequest(detail));
        let pairs = self.list_pairs();
        if pairs.len() > MAX_ANNOTATION_COUNT {
            let count = pairs.len();
            return refuse(format!(
                "{count} annotations exceed the limit of {MAX_ANNOTATION_COUNT}"
            ));
        }
        for (name, value) in pairs {
            if !(1..=MAX_ANNOTATION_NAME_LEN).contains(&name.len())
                || !name
                    .iter()
                    .all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'_' | b'-'))
            {
                let name: String =
                    convert_to_text(name).chars().take(MAX_ANNOTATION_NAME_LEN + 1).collect();
                return refuse(format!(
                    "annotation name {name:?} is invalid: use 1 to {MAX_ANNOTATION_NAME_LEN} ASCII \
                     letters, digits, '.', '_' or '-'"
                ));
            }
            if value.len() > MAX_ANNOTATION_VALUE_LEN {
                return refuse(format!(
                    "annotation {:?} has {} bytes; the limit is {MAX_ANNOTATION_VALUE_LEN}",
                    convert_to_text(name),
                    value.len()
                ));
            }
        }
        Ok(())
    }
}

fn convert_to_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("attributes hold UTF-8")
}

impl fmt::Debug for Attributes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl From<BTreeMap<String, String>> for Attributes {
    fn from(map: BTreeMap<String, String>) -> Self {
        Self::from_sorted(&Vec::from_iter(map))
    }
}

/// Of two values with one name, the later one counts.
impl<N: AsRef<str>, V: AsRef<str>> FromIterator<(N, V)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(pairs: I) -> Self {
        let mut pairs = Vec::from_iter(pairs);
        pairs.reverse();
        pairs.sort_by(|first, second| first.0.as_ref().cmp(second.0.as_ref()));
        pairs.dedup_by(|first, second| first.0.as_ref() == second.0.as_ref());
        Self::from_sorted(&pairs)
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            let texts = self.list_pairs().map(|(name, value)| [name, value].map(convert_to_text));
            return serializer.collect_map(texts.map(|[name, value]| (name, value)));
        }
        // Postcard encodes bytes as it does a text, which saves the check of each text.
        serializer.collect_map(self.list_pairs().map(|(name, value)| (Raw(name), Raw(value))))
    }
}

struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(PairVisitor)
    }
}

struct PairVisitor;

/// A text that is borrowed from the input where possible.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] std::borrow::Cow<'a, str>);

impl<'de> Visitor<'de> for PairVisitor {
    type Value = Attributes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Attributes, A::Error> {
        let mut pairs = Vec::with_capacity(map.size_hint().unwrap_or(0).min(64));
        while let Some((Text(name), Text(value))) = map.next_entry()? {
            pairs.push((name, value));
        }
        pairs.sort_unstable();
        // Readers of JSON differ in which of two members with one name they take.
        if pairs.windows(2).any(|pairs| pairs[0].0 == pairs[1].0) {
            return Err(A::Error::custom("invalid entry: found duplicate key"));
        }
        Ok(Attributes::from_sorted(&pairs))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    proptest! {
        #[test]
        fn has_the_encodings_of_a_map(pairs in prop::collection::vec(("[ab\"é]{0,2}", ".{0,200}"), 0..9)) {
            let mut map = BTreeMap::new();
            map.extend(pairs.clone());
            let attributes = Attributes::from_iter(pairs);
            prop_assert_eq!(attributes.as_encoded(), encode(&map));
            prop_assert_eq!(encode(&attributes), encode(&map));
            prop_assert_eq!(&decode::<Attributes>(&encode(&map)).unwrap(), &attributes);
            let json = serde_json::to_string(&map).unwrap();
            prop_assert_eq!(&serde_json::to_string(&attributes).unwrap(), &json);
            prop_assert_eq!(&serde_json::from_str::<Attributes>(&json).unwrap(), &attributes);
            prop_assert_eq!(attributes.get("a"), map.get("a").map(String::as_str));
        }
    }

    #[test]
    fn sorts_names_and_refuses_a_repeated_one() {
        let parse = serde_json::from_str::<Attributes>;
        assert_eq!(parse(r#"{"b":"","a":""}"#).unwrap(), parse(r#"{"a":"","b":""}"#).unwrap());
        assert!(parse(r#"{"a":"1","b":"","a":"2"}"#).is_err());
    }
}
