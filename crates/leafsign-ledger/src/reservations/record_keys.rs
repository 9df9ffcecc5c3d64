//! The keys that authenticate the stores' objects, one per key-encryption key.
//!
//! A replica writes with the key of the latest rotation, so a secret that lacks it reads no object that
//! was written since, and overwrites none. It reads with every key: a store that was down or has gone
//! back holds older objects, and those are evidence.

use std::sync::Arc;

use aws_lc_rs::hmac;
use leafsign_store::{IDENTITY_PREFIX_LEN, ObjectName};
use parking_lot::RwLock;

use super::content::Content;
use super::envelope::verify_tag;

/// Oldest first, and never empty. The clones share them.
#[derive(Clone, Debug)]
pub struct RecordKeys(Arc<RwLock<Vec<Arc<hmac::Key>>>>);

impl From<hmac::Key> for RecordKeys {
    fn from(first_key: hmac::Key) -> Self {
        Self(Arc::new(vec![first_key.into()].into()))
    }
}

impl RecordKeys {
    /// Appends those of `keys` that follow its own.
    pub fn extend_keys(&self, keys: impl Iterator<Item = hmac::Key>) {
        let mut own_keys = self.0.write();
        let own_count = own_keys.len();
        own_keys.extend(keys.skip(own_count).map(Arc::new));
    }

    /// The first key has the `number` 1.
    pub(super) fn find_key(&self, number: u32) -> Option<Arc<hmac::Key>> {
        self.0.read().get((number as usize).checked_sub(1)?).cloned()
    }

    /// Returns the key that has written the object, or else the first one. A record's header suffices.
    pub fn select_key(&self, name: ObjectName, bytes: &[u8]) -> Arc<hmac::Key> {
        let tagged = match name {
            ObjectName::Record => &bytes[..bytes.len().min(IDENTITY_PREFIX_LEN)],
            ObjectName::Head(_) => bytes,
        };
        let keys = self.0.read();
        keys[1..].iter().rfind(|key| verify_tag(tagged, key).is_ok()).unwrap_or(&keys[0]).clone()
    }

    pub fn decode_object(&self, name: ObjectName, bytes: &[u8]) -> Content {
        Content::decode(name, bytes, &self.select_key(name, bytes))
    }
}
