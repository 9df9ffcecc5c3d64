//! Reservation stores: named objects with compare-and-swap, in a bucket or a directory.
//!
//! An object is opaque bytes here. [`StoreUrl`] lists the forms of a URL.

mod aws_profile;
mod bucket;
mod directory;
mod error;
mod provider;
mod store_url;

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
pub use object_store;
use object_store::ObjectStore;
use parking_lot::Mutex;

use self::bucket::BucketObject;
use self::directory::DirectoryObject;
pub use self::error::{StoreError, describe_error};
pub use self::provider::open_bucket;
pub use self::store_url::StoreUrl;
use self::store_url::{Bucket, Location};

const PROBE_NAME: &str = "probe";

/// One store. Clones share their connections and their cached copies of the objects.
#[derive(Clone)]
pub struct ReservationStore {
    url: Arc<StoreUrl>,
    backend: Backend,
    objects: Arc<Mutex<HashMap<String, Object>>>,
}

/// An object of a store.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum ObjectName {
    /// `record`: the owner and the ceilings.
    Record,
    /// `head-SLOT`: the vote and the mark of the replica in that slot.
    Head(u8),
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Record => formatter.write_str("record"),
            Self::Head(slot) => write!(formatter, "head-{slot}"),
        }
    }
}

/// An object as one write left it.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Versioned {
    pub bytes: Bytes,
    /// Opaque. S3 derives it from `bytes`, so a write of earlier bytes restores their version.
    pub version: String,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum WriteOutcome {
    /// The write is durable.
    Written { version: String },
    /// The condition failed, possibly because an earlier attempt of this write was applied.
    Conflict,
}

#[derive(Clone)]
enum Object {
    Bucket(Arc<BucketObject>),
    Directory(Arc<DirectoryObject>),
}

#[derive(Clone)]
enum Backend {
    Bucket(Arc<dyn ObjectStore>, Bucket),
    Directory(PathBuf),
}

impl ReservationStore {
    /// Checks `url` and prepares a client, without using the network.
    pub fn open(url: &str) -> Result<Self, StoreError> {
        let url = StoreUrl::parse(url)?;
        let backend = match &url.location {
            Location::Directory(directory) => Backend::Directory(directory.clone()),
            Location::Bucket(bucket) => {
                let client = provider::create_client(bucket, provider::Workload::Reservations)
                    .map_err(|problem| StoreError::from_configuration(&url, problem))?;
                Backend::Bucket(client, bucket.clone())
            }
        };
        Ok(Self { url: Arc::new(url), backend, objects: Arc::default() })
    }

    /// Returns the object as of some time during this call, or `None` if it is absent.
    /// Every call asks the store; only a changed object is transferred.
    pub async fn read(&self, name: ObjectName) -> Result<Option<Versioned>, StoreError> {
        self.read_object(&name.to_string()).await
    }

    /// Like [`Self::read`] of the record, but transfers only the first `len` bytes.
    pub async fn read_prefix(&self, len: usize) -> Result<Option<Bytes>, StoreError> {
        match self.get_object(&ObjectName::Record.to_string()) {
            Object::Bucket(object) => {
                object.read_prefix(len).await.map_err(|error| self.fail(&error))
            }
            _ => Ok(self
                .read(ObjectName::Record)
                .await?
                .map(|record| record.bytes.slice(..len.min(record.bytes.len())))),
        }
    }

    /// Replaces the object if its version is `expected_version`; `None` expects it to be absent.
    /// After an error or a cancellation, the write may still be applied.
    pub async fn write(
        &self,
        name: ObjectName,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> Result<WriteOutcome, StoreError> {
        self.write_object(&name.to_string(), bytes, expected_version).await
    }

    /// See [`StoreUrl::can_hold_heads`].
    pub fn can_hold_heads(&self) -> Result<(), StoreError> {
        self.url.can_hold_heads()
    }

    /// Shows with stale writes to a probe object that the store honours both conditions of
    /// [`Self::write`]. Several processes may call this at once.
    pub async fn check_conditions(&self) -> Result<(), StoreError> {
        let fail = |problem| StoreError::UnsupportedConditions { store: self.to_string(), problem };
        // A conflict also shows that the probe exists.
        self.write_probe(None).await?;
        if self.write_probe(None).await? != WriteOutcome::Conflict {
            return Err(fail("a write with If-None-Match replaced an existing object"));
        }
        let version = self.read_probe_version().await?;
        if self.write_probe(Some(&version)).await? == WriteOutcome::Conflict
            && self.read_probe_version().await? == version
        {
            return Err(fail("a write with If-Match and the current version was refused"));
        }
        // This process or another has replaced `version`, and random contents never restore it.
        if self.write_probe(Some(&version)).await? != WriteOutcome::Conflict {
            return Err(fail("a write with If-Match and a stale version was applied"));
        }
        Ok(())
    }

    async fn write_probe(&self, expected: Option<&str>) -> Result<WriteOutcome, StoreError> {
        self.write_object(PROBE_NAME, generate_id().into(), expected).await
    }

    async fn read_probe_version(&self) -> Result<String, StoreError> {
        let probe = self.read_object(PROBE_NAME).await?;
        probe.map(|probe| probe.version).ok_or_else(|| {
            StoreError::from_request(&self.url, "the probe object is absent after it was written")
        })
    }

    async fn read_object(&self, name: &str) -> Result<Option<Versioned>, StoreError> {
        match self.get_object(name) {
            Object::Bucket(object) => object.read().await.map_err(|error| self.fail(&error)),
            Object::Directory(object) => object.read().await.map_err(|error| self.fail(&error)),
        }
    }

    async fn write_object(
        &self,
        name: &str,
        bytes: Bytes,
        expected: Option<&str>,
    ) -> Result<WriteOutcome, StoreError> {
        match self.get_object(name) {
            Object::Bucket(object) => {
                object.write(bytes, expected).await.map_err(|error| self.fail(&error))
            }
            Object::Directory(object) => {
                object.write(bytes, expected).await.map_err(|error| self.fail(&error))
            }
        }
    }

    fn get_object(&self, name: &str) -> Object {
        let create_object = || match &self.backend {
            Backend::Bucket(client, bucket) => {
                Object::Bucket(Arc::new(BucketObject::new(client.clone(), bucket, name)))
            }
            Backend::Directory(directory) => {
                Object::Directory(Arc::new(DirectoryObject::new(directory, name)))
            }
        };
        self.objects.lock().entry(name.to_owned()).or_insert_with(create_object).clone()
    }

    fn fail(&self, error: &dyn std::error::Error) -> StoreError {
        StoreError::from_request(&self.url, describe_error(error))
    }
}

/// Prints the URL, which holds no credentials.
impl fmt::Display for ReservationStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.url.fmt(formatter)
    }
}

impl fmt::Debug for ReservationStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ReservationStore({self})")
    }
}

const ID_BYTES: usize = 16;

/// Returns hexadecimal digits from the kernel's generator; a memory snapshot repeats a process's.
fn generate_id() -> String {
    let mut bytes = [0; ID_BYTES];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    hex::encode(bytes)
}
