//! Named texts in an audit record: a caller's annotations, and the verified claims of its login.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Refusal;
use crate::limits::{MAX_ANNOTATION_COUNT, MAX_ANNOTATION_NAME_LEN, MAX_ANNOTATION_VALUE_LEN};

/// An immutable map from names to values. An empty one allocates nothing and encodes as one byte.
#[derive(Clone, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Attributes(Option<Arc<BTreeMap<String, String>>>);

impl Attributes {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.as_ref()?.get(name).map(String::as_str)
    }

    /// Iterates in name order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let pairs = self.0.iter().flat_map(|map| map.iter());
        pairs.map(|(name, value)| (name.as_str(), value.as_str()))
    }

    /// Returns an upper bound for the encoded length of the pairs, if each text is below 16 KiB.
    pub fn count_bytes(&self) -> usize {
        self.iter().map(|(name, value)| name.len() + value.len() + 4).sum()
    }

    /// Returns the pairs of both; for a name that both have, the value of `overrides`.
    pub fn merge(&self, overrides: &Self) -> Self {
        match (self.is_empty(), overrides.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => overrides.clone(),
            _ => self.iter().chain(overrides.iter()).collect(),
        }
    }

    /// Checks the limits of a request's annotations.
    pub fn check_annotations(&self) -> Result<(), Refusal> {
        let Some(map) = &self.0 else { return Ok(()) };
        let refuse = |detail| Err(Refusal::InvalidRequest(detail));
        if map.len() > MAX_ANNOTATION_COUNT {
            let count = map.len();
            return refuse(format!(
                "{count} annotations exceed the limit of {MAX_ANNOTATION_COUNT}"
            ));
        }
        for (name, value) in self.iter() {
            if !(1..=MAX_ANNOTATION_NAME_LEN).contains(&name.len())
                || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
            {
                let name: String = name.chars().take(MAX_ANNOTATION_NAME_LEN + 1).collect();
                return refuse(format!(
                    "annotation name {name:?} is invalid: use 1 to {MAX_ANNOTATION_NAME_LEN} ASCII \
                     letters, digits, '.', '_' or '-'"
                ));
            }
            if value.len() > MAX_ANNOTATION_VALUE_LEN {
                return refuse(format!(
                    "annotation {name:?} has {} bytes; the limit is {MAX_ANNOTATION_VALUE_LEN}",
                    value.len()
                ));
            }
        }
        Ok(())
    }
}

impl From<BTreeMap<String, String>> for Attributes {
    fn from(map: BTreeMap<String, String>) -> Self {
        Self((!map.is_empty()).then(|| Arc::new(map)))
    }
}

/// Of two values with one name, the later one counts.
impl<N: Into<String>, V: Into<String>> FromIterator<(N, V)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(pairs: I) -> Self {
        let mut map = BTreeMap::new();
        map.extend(pairs.into_iter().map(|(name, value)| (name.into(), value.into())));
        map.into()
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.as_deref().unwrap_or(const { &BTreeMap::new() }).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Readers of JSON differ in which of two members with one name they take.
        let map: BTreeMap<_, _> =
            serde_with::rust::maps_duplicate_key_is_error::deserialize(deserializer)?;
        Ok(map.into())
    }
}
