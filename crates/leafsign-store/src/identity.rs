//! Which store has answered.
//!
//! A URL names a server only through its address, and two servers can exchange addresses. Every
//! object names the store that it was written to, so an object that exists identifies its server.
//! An absent object names nothing, so the record on the same connection stands in for it.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::object::{BackendResult, ObjectName, Versioned};

/// The record names its store within this many bytes, so no check of a server transfers the keys.
pub const IDENTITY_PREFIX_LEN: usize = 640;

const OTHER_STORE: &str = "the server holds a head or the record of another URL, so it is another \
    store. Check that the URL leads to the right server; two stores may have exchanged addresses, or \
    both URLs may name one store. Only if it is a separate copy of that store, empty it";
pub(crate) const UNAUTHENTIC_RECORD: &str = "its object `record` is damaged, has an unknown format, \
    or belongs to a cluster with another key-encryption key. Check that the URL leads to the right server";

/// The store that an object's bytes name.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ObjectOwner {
    ThisStore,
    OtherStore,
    /// The bytes are not authentic: they are damaged, or another cluster wrote them.
    Unknown,
}

type FindOwner = dyn Fn(ObjectName, &[u8]) -> ObjectOwner + Send + Sync;

pub(crate) struct IdentityCheck {
    find_owner: Box<FindOwner>,
    /// The last bytes of each object that named this store. An unchanged object is not decoded again.
    verified_objects: Mutex<HashMap<ObjectName, Bytes>>,
}

impl IdentityCheck {
    pub fn new(
        find_owner: impl Fn(ObjectName, &[u8]) -> ObjectOwner + Send + Sync + 'static,
    ) -> Self {
        Self { find_owner: Box::new(find_owner), verified_objects: Mutex::default() }
    }

    pub fn find_owner(&self, name: ObjectName, bytes: &[u8]) -> ObjectOwner {
        let bytes = match name {
            ObjectName::Record => &bytes[..bytes.len().min(IDENTITY_PREFIX_LEN)],
            ObjectName::Head(_) => bytes,
        };
        if self.verified_objects.lock().get(&name).is_some_and(|verified| verified == bytes) {
            return ObjectOwner::ThisStore;
        }
        let owner = (self.find_owner)(name, bytes);
        if owner == ObjectOwner::ThisStore {
            self.verified_objects.lock().insert(name, Bytes::copy_from_slice(bytes));
        }
        owner
    }

    /// Returns the owner of `object` if that exists. Fails if it is another store.
    pub fn check_object(
        &self,
        name: ObjectName,
        object: Option<&Versioned>,
    ) -> BackendResult<Option<ObjectOwner>> {
        match object.map(|object| self.find_owner(name, &object.bytes)) {
            Some(ObjectOwner::OtherStore) => Err(OTHER_STORE.into()),
            owner => Ok(owner),
        }
    }
}
