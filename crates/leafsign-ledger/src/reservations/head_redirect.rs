//! The object that stands in for a head which is in another store (H8).

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::{Epoch, Slot};
use serde::{Deserialize, Serialize};

use super::envelope::{FormatError, decode_object, encode_object};
use super::head::Head;
use super::store_id::compute_store_id;

/// Redirects have versions from 192 on, so that no head decodes as one.
const MIN_FORMAT_VERSION: u8 = 192;
/// It has the same fields, but release 0.3.0 cannot read it.
const FORMAT_VERSION: u8 = 193;

/// An *intent* has no `head`, and points to the source of a transfer. A *release* has replaced
/// `head` in that source, and points to the intent.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct HeadRedirect {
    pub origin: Epoch,
    /// The store that it was written to. A copy in another store counts as missing.
    pub store_id: u64,
    pub slot: Slot,
    /// The other store of the transfer.
    pub url: String,
    /// Differs for each intent. Its release repeats it.
    pub nonce: u64,
    pub head: Option<Head>,
}

impl HeadRedirect {
    /// Returns the head that may replace `intent`, if `self` has released one to it.
    pub fn find_released_head(&self, intent: &Self) -> Option<Head> {
        self.head.filter(|_| {
            self.nonce == intent.nonce
                && intent.is_intent_for(self.store_id)
                && compute_store_id(&self.url) == intent.store_id
        })
    }

    pub(super) fn is_intent_for(&self, source_store_id: u64) -> bool {
        self.head.is_none() && compute_store_id(&self.url) == source_store_id
    }

    pub(super) fn encode(&self, key: &hmac::Key) -> Bytes {
        encode_object(FORMAT_VERSION, self, key)
    }

    pub(super) fn decode(bytes: &[u8], key: &hmac::Key) -> Result<Self, FormatError> {
        decode_object(MIN_FORMAT_VERSION..=FORMAT_VERSION, bytes, key)
    }
}
