//! A store, whatever its backend.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::bucket::BucketClient;
use crate::directory::{LogFile, SwapFile};
use crate::error::{StoreError, describe_error};
use crate::object::{BackendResult, Object, ObjectName, PROBE_NAME, Versioned, WriteOutcome};
use crate::postgres::DatabaseClient;
use crate::probe;
use crate::store_url::{Location, StoreUrl};

/// Damage to the record keeps its version, so its cached copy expires after this time, or later if
/// its transfers would exceed [`MAX_SCRUB_BYTES_PER_SECOND`]. A head is rewritten more often.
const MIN_CACHE_DURATION: Duration = Duration::from_secs(5);
const MAX_SCRUB_BYTES_PER_SECOND: u64 = 4096;

/// One store. Clones share their connections and their cached copies of the objects.
///
/// Every call is cancel-safe. After a call that is dropped or times out, the next one uses a new
/// connection.
#[derive(Clone)]
pub struct ReservationStore(Arc<Shared>);

struct Shared {
    url: StoreUrl,
    backend: Backend,
    objects: Mutex<HashMap<ObjectName, Arc<dyn Object>>>,
    /// When the cached copy of the record expires.
    record_expiry: Mutex<Option<Instant>>,
}

enum Backend {
    Bucket(Arc<BucketClient>),
    Database(Arc<DatabaseClient>),
    Directory(PathBuf),
}

impl ReservationStore {
    /// Checks `url` and prepares a client, without using the network.
    pub fn open(url: &str) -> Result<Self, StoreError> {
        let url = StoreUrl::parse(url)?;
        let backend = match &url.location {
            Location::Bucket(bucket) => Backend::Bucket(
                BucketClient::new(bucket)
                    .map_err(|problem| StoreError::from_configuration(&url, problem))?,
            ),
            Location::Database(database) => Backend::Database(DatabaseClient::new(database)),
            Location::Directory(directory) => Backend::Directory(directory.clone()),
        };
        Ok(Self(Arc::new(Shared {
            url,
            backend,
            objects: Mutex::default(),
            record_expiry: None.into(),
        })))
    }

    /// Returns the object as of some time during this call, or `None` if it is absent.
    /// Every call asks the store; only a changed object, or an expired record, is transferred.
    pub async fn read(&self, name: ObjectName) -> Result<Option<Versioned>, StoreError> {
        let (now, is_record) = (Instant::now(), name == ObjectName::Record);
        if is_record && self.0.record_expiry.lock().take_if(|expiry| *expiry <= now).is_some() {
            self.0.objects.lock().remove(&name);
        }
        let object = self.convert_result(self.get_object(name).read().await)?;
        if let Some(record) = object.as_ref().filter(|_| is_record) {
            let scrub_seconds = record.bytes.len() as u64 / MAX_SCRUB_BYTES_PER_SECOND;
            let duration = Duration::from_secs(scrub_seconds).max(MIN_CACHE_DURATION);
            self.0.record_expiry.lock().get_or_insert(now + duration);
        }
        Ok(object)
    }

    /// Replaces the object if its version is `expected_version`; `None` expects it to be absent.
    /// After an error or a cancellation, the write may still be applied.
    pub async fn write(
        &self,
        name: ObjectName,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> Result<WriteOutcome, StoreError> {
        self.convert_result(self.get_object(name).write(bytes, expected_version).await)
    }

    /// See [`StoreUrl::can_hold_heads`].
    pub fn can_hold_heads(&self) -> Result<(), StoreError> {
        self.0.url.can_hold_heads()
    }

    /// Shows on a probe object that the store honours both conditions of [`Self::write`], and that
    /// a read sees a completed write. Several processes may call this at once.
    pub async fn check_conditions(&self) -> Result<(), StoreError> {
        let probe = self.0.backend.create_object(PROBE_NAME);
        match self.convert_result(probe::find_violation(probe).await)? {
            Some(problem) => Err(StoreError::Inconsistent { store: self.to_string(), problem }),
            None => Ok(()),
        }
    }

    fn get_object(&self, name: ObjectName) -> Arc<dyn Object> {
        let create_object = || -> Arc<dyn Object> {
            match (&self.0.backend, name) {
                (Backend::Directory(directory), ObjectName::Head(_)) => {
                    Arc::new(LogFile::new(directory, &name.to_string()))
                }
                (backend, _) => backend.create_object(&name.to_string()),
            }
        };
        self.0.objects.lock().entry(name).or_insert_with(create_object).clone()
    }

    fn convert_result<T>(&self, result: BackendResult<T>) -> Result<T, StoreError> {
        result.map_err(|error| StoreError::Request {
            store: self.to_string(),
            problem: describe_error(&*error),
        })
    }
}

impl Backend {
    fn create_object(&self, name: &str) -> Arc<dyn Object> {
        match self {
            Self::Bucket(client) => client.create_object(name),
            Self::Database(client) => client.create_object(name),
            Self::Directory(directory) => Arc::new(SwapFile::new(directory, name)),
        }
    }
}

/// Prints the URL, which holds no credentials.
impl fmt::Display for ReservationStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.url.fmt(formatter)
    }
}

impl fmt::Debug for ReservationStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ReservationStore({self})")
    }
}
