//! The address of an object in a store, and what it can hold.

use std::sync::{Arc, OnceLock};

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::{Epoch, Slot};
use leafsign_store::ObjectName;

use super::envelope::FormatError;
use super::head::Head;
use super::head_redirect::HeadRedirect;
use super::record::StoreRecord;

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct ObjectAddress {
    pub name: ObjectName,
    pub url: Arc<str>,
}

#[derive(Clone, Debug)]
pub enum Content {
    Missing,
    Head(Head),
    Redirect(Arc<HeadRedirect>),
    Record(Arc<StoreRecord>),
    /// With the cause. It is never overwritten.
    Foreign(String),
}

/// What a write stores. The driver encodes it, since a record of 100,000 keys takes milliseconds.
#[derive(Debug)]
pub struct WrittenObject {
    pub(super) content: Content,
    key: Arc<hmac::Key>,
    bytes: OnceLock<Bytes>,
}

impl Content {
    /// Authenticates and decodes the object `name`.
    pub(crate) fn decode(name: ObjectName, bytes: &[u8], key: &hmac::Key) -> Self {
        let content = match name {
            ObjectName::Record => StoreRecord::decode(bytes, key).map(Arc::new).map(Self::Record),
            ObjectName::Head(_) => match Head::decode(bytes, key) {
                Err(FormatError::UnsupportedVersion(_)) => {
                    HeadRedirect::decode(bytes, key).map(Arc::new).map(Self::Redirect)
                }
                head => head.map(Self::Head),
            },
        };
        match content {
            Ok(content) => match content.find_head_owner() {
                Some((slot, _)) if name != ObjectName::Head(slot.0) => {
                    Self::Foreign(format!("its object `{name}` is the head of {slot}"))
                }
                _ => content,
            },
            Err(error) => Self::Foreign(format!("its object `{name}` {error}")),
        }
    }

    pub(super) fn find_origin(&self) -> Option<Epoch> {
        match self {
            Self::Head(head) => Some(head.origin),
            Self::Redirect(redirect) => Some(redirect.origin),
            Self::Record(record) => Some(record.origin),
            Self::Missing | Self::Foreign(_) => None,
        }
    }

    /// Returns the slot of a head or a redirect, and the ID of the store that it was written to.
    pub(crate) fn find_head_owner(&self) -> Option<(Slot, u64)> {
        match self {
            Self::Head(head) => Some((head.id.slot, head.store_id)),
            Self::Redirect(redirect) => Some((redirect.slot, redirect.store_id)),
            _ => None,
        }
    }
}

impl WrittenObject {
    pub(super) fn new(content: Content, key: Arc<hmac::Key>) -> Self {
        Self { content, key, bytes: OnceLock::new() }
    }

    /// Only the first call encodes the object.
    pub fn get_bytes(&self) -> &Bytes {
        self.bytes.get_or_init(|| match &self.content {
            Content::Head(head) => head.encode(&self.key),
            Content::Redirect(redirect) => redirect.encode(&self.key),
            Content::Record(record) => record.encode(&self.key),
            content @ (Content::Missing | Content::Foreign(_)) => {
                unreachable!("no write stores {content:?}")
            }
        })
    }
}

/// Compares the addresses first, since a store returns its cached copy of an unchanged object.
pub fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    std::ptr::eq(left, right) || left == right
}
