//! A store, whatever its backend.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{self, BoxFuture};
use parking_lot::Mutex;

use crate::backend::Backend;
use crate::error::{StoreError, describe_error};
use crate::identity::{IdentityCheck, ObjectOwner, UNAUTHENTIC_RECORD};
use crate::object::{BackendResult, Object, ObjectName, Route, Versioned, WriteOutcome};
use crate::probe;
use crate::progress::TransferProgress;
use crate::store_url::StoreUrl;

/// Damage to the record keeps its version, so its cached copy expires after this time, or later if
/// its transfers would exceed [`MAX_SCRUB_BYTES_PER_SECOND`]. A head is rewritten more often.
const MIN_CACHE_DURATION: Duration = Duration::from_secs(5);
const MAX_SCRUB_BYTES_PER_SECOND: u64 = 4096;
/// While the server shows no record of this store, a new connection checks that at this interval.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A call waits for that check if the last successful one is older than this.
const MAX_RECHECK_AGE: Duration = Duration::from_secs(10);

/// One store. Clones share their connections and their cached copies of the objects.
///
/// Every call is cancel-safe. After a call that is dropped or times out, the next one uses a new
/// connection.
#[derive(Clone)]
pub struct ReservationStore(Arc<Shared>);

struct Shared {
    url: StoreUrl,
    backend: Backend,
    identity: Arc<IdentityCheck>,
    record_progress: Arc<TransferProgress>,
    recheck: Mutex<Recheck>,
    objects: Mutex<HashMap<ObjectName, Arc<dyn Object>>>,
    /// When the cached copy of the record expires.
    record_expiry: Mutex<Option<Instant>>,
}

/// The check, on a new connection, that the URL leads to no record of this store. A kept connection
/// stays with a wrong server after the host name has been corrected.
struct Recheck {
    /// `None` if this store's record was seen since.
    confirmed_at: Option<Instant>,
    running: Option<future::Shared<BoxFuture<'static, Result<(), String>>>>,
}

impl ReservationStore {
    /// Like [`Self::open_with_identity`], for objects that name no store.
    pub fn open(url: &str) -> Result<Self, StoreError> {
        Self::open_with_identity(url, |_, _| ObjectOwner::ThisStore)
    }

    /// Checks `url` and prepares a client, without using the network. Every call fails while the
    /// server holds objects that `find_owner` attributes to another store, and writes nothing there.
    /// `find_owner` gets only the first `IDENTITY_PREFIX_LEN` bytes of a record.
    pub fn open_with_identity(
        url: &str,
        find_owner: impl Fn(ObjectName, &[u8]) -> ObjectOwner + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        let (url, identity) = (StoreUrl::parse(url)?, Arc::new(IdentityCheck::new(find_owner)));
        let record_progress = Arc::default();
        let backend = Backend::new(&url.location, &identity, &record_progress)
            .map_err(|problem| StoreError::from_configuration(&url, problem))?;
        Ok(Self(Arc::new(Shared {
            url,
            backend,
            identity,
            record_progress,
            // The first connections are new themselves.
            recheck: Mutex::new(Recheck { confirmed_at: Some(Instant::now()), running: None }),
            objects: Mutex::default(),
            record_expiry: None.into(),
        })))
    }

    /// Returns the object as of some time during this call, or `None` if it is absent.
    /// Every call asks the store; only a changed object, or an expired record, is transferred.
    pub async fn read(&self, name: ObjectName) -> Result<Option<Versioned>, StoreError> {
        let (now, is_record) = (Instant::now(), name == ObjectName::Record);
        if is_record
            && self.0.record_expiry.lock().take_if(|expiry| *expiry <= now).is_some()
            && !self.get_object(name).request_digest_check()
        {
            self.0.objects.lock().remove(&name);
        }
        let object = self.convert_result(self.read_checked(name).await)?;
        if let Some(record) = object.as_ref().filter(|_| is_record) {
            let duration = compute_cache_duration(record.bytes.len());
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
        let cache_duration = compute_cache_duration(bytes.len());
        // No other store has `expected_version`, but any server accepts a creation.
        if expected_version.is_none() {
            self.convert_result(self.check_absence(name).await)?;
        }
        let outcome =
            self.convert_result(self.get_object(name).write(bytes, expected_version).await)?;
        // The write has replaced any damage.
        if name == ObjectName::Record && outcome != WriteOutcome::Conflict {
            *self.0.record_expiry.lock() = Some(Instant::now() + cache_duration);
        }
        Ok(outcome)
    }

    /// Runs `calls` on the object `name` for `timeout`, and then for as long as a transfer of the record
    /// advances. The error is the timeout that has expired.
    pub async fn limit_duration<T>(
        &self,
        name: ObjectName,
        timeout: Duration,
        calls: impl Future<Output = T>,
    ) -> Result<T, Duration> {
        match name {
            ObjectName::Record => self.0.record_progress.limit_duration(timeout, calls).await,
            ObjectName::Head(_) => tokio::time::timeout(timeout, calls).await.map_err(|_| timeout),
        }
    }

    /// Returns the object if its owner is [`ObjectOwner::Unknown`]. That shows no right to write to
    /// the server, so call this before [`Self::check_conditions`]. A record may be cut off after
    /// `IDENTITY_PREFIX_LEN` bytes.
    pub async fn find_unauthentic_object(
        &self,
        name: ObjectName,
    ) -> Result<Option<Versioned>, StoreError> {
        let find_object = async {
            let object = self.inspect_object(name, Route::Object(name)).await?;
            let owner = self.check_answer(name, object.as_ref()).await?;
            Ok(object.filter(|_| owner == Some(ObjectOwner::Unknown)))
        };
        self.convert_result(find_object.await)
    }

    /// See [`StoreUrl::can_hold_heads`].
    pub fn can_hold_heads(&self) -> Result<(), StoreError> {
        self.0.url.can_hold_heads()
    }

    /// Shows on a probe object that the store honours both conditions of [`Self::write`], and that
    /// a read sees a completed write. Several processes may call this at once.
    pub async fn check_conditions(&self) -> Result<(), StoreError> {
        self.convert_result(probe::run_request(self.find_record_owner(Route::Probe)).await)?;
        let probe = self.0.backend.create_probe();
        match self.convert_result(probe::find_violation(probe).await)? {
            Some(problem) => Err(StoreError::Inconsistent { store: self.to_string(), problem }),
            None => Ok(()),
        }
    }

    async fn read_checked(&self, name: ObjectName) -> BackendResult<Option<Versioned>> {
        let object = self.get_object(name).read().await?;
        self.check_answer(name, object.as_ref()).await?;
        Ok(object)
    }

    /// Returns the owner of `object`, unless another server may have sent that answer for `name`.
    async fn check_answer(
        &self,
        name: ObjectName,
        object: Option<&Versioned>,
    ) -> BackendResult<Option<ObjectOwner>> {
        let owner = object.map(|object| self.0.identity.find_owner(name, &object.bytes));
        // Beside this store's record, another store's head is only a copy, which the caller may replace.
        if owner == Some(ObjectOwner::OtherStore)
            && name != ObjectName::Record
            && self.find_record_owner(Route::Object(name)).await? == Some(ObjectOwner::ThisStore)
        {
            return Ok(owner);
        }
        self.check_owner(name, object)?;
        match (name, owner) {
            (_, Some(ObjectOwner::ThisStore)) => {}
            (ObjectName::Record, _) => self.confirm_missing_record().await?,
            (ObjectName::Head(_), None) => self.check_absence(name).await?,
            (ObjectName::Head(_), _) => _ = self.confirm_record_owner(name).await?,
        }
        Ok(owner)
    }

    /// Fails unless the connection of `name` leads to this store, or to a server without a record.
    async fn check_absence(&self, name: ObjectName) -> BackendResult<()> {
        match self.confirm_record_owner(name).await? {
            Some(ObjectOwner::Unknown) => Err(UNAUTHENTIC_RECORD.into()),
            _ => Ok(()),
        }
    }

    /// Returns the owner of the record on the connection of `name`.
    async fn confirm_record_owner(&self, name: ObjectName) -> BackendResult<Option<ObjectOwner>> {
        let owner = self.find_record_owner(Route::Object(name)).await?;
        if owner != Some(ObjectOwner::ThisStore) {
            self.confirm_missing_record().await?;
        }
        Ok(owner)
    }

    async fn find_record_owner(&self, route: Route) -> BackendResult<Option<ObjectOwner>> {
        let record = self.inspect_object(ObjectName::Record, route).await?;
        self.check_owner(ObjectName::Record, record.as_ref())
    }

    /// Leaves a server that has answered with another store's `object`.
    fn check_owner(
        &self,
        name: ObjectName,
        object: Option<&Versioned>,
    ) -> BackendResult<Option<ObjectOwner>> {
        let result = self.0.identity.check_object(name, object);
        match result {
            Ok(Some(ObjectOwner::ThisStore)) if name == ObjectName::Record => {
                self.0.recheck.lock().confirmed_at = None;
            }
            Ok(_) => {}
            Err(_) => self.0.backend.discard_connections(),
        }
        result
    }

    /// Succeeds if a new connection has recently found no record of this store either.
    async fn confirm_missing_record(&self) -> BackendResult<()> {
        let running = {
            let mut recheck = self.0.recheck.lock();
            let age = recheck.confirmed_at.map_or(Duration::MAX, |time| time.elapsed());
            if age >= RECHECK_INTERVAL && recheck.running.is_none() {
                // The task outlives a caller's timeout, which a distant connection can exceed.
                let task = tokio::spawn(self.clone().run_recheck());
                let result = task.map(|result| result.map_err(|it| it.to_string()).flatten());
                recheck.running = Some(result.boxed().shared());
            }
            recheck.running.clone().filter(|_| age >= MAX_RECHECK_AGE)
        };
        let Some(running) = running else { return Ok(()) };
        Ok(running.await?)
    }

    async fn run_recheck(self) -> Result<(), String> {
        let result = match self.find_record_owner(Route::NewConnection).await {
            Ok(Some(ObjectOwner::ThisStore)) => {
                Err("a kept connection showed no record of this store, but a new one does".into())
            }
            Ok(_) => Ok(()),
            Err(error) => Err(describe_error(&*error)),
        };
        if result.is_err() {
            self.0.backend.discard_connections();
        }
        *self.0.recheck.lock() =
            Recheck { confirmed_at: result.is_ok().then(Instant::now), running: None };
        result
    }

    async fn inspect_object(
        &self,
        name: ObjectName,
        route: Route,
    ) -> BackendResult<Option<Versioned>> {
        self.0.backend.inspect_object(name, self.get_object(name), route).await
    }

    fn get_object(&self, name: ObjectName) -> Arc<dyn Object> {
        let create_object = || self.0.backend.create_object(name);
        self.0.objects.lock().entry(name).or_insert_with(create_object).clone()
    }

    fn convert_result<T>(&self, result: BackendResult<T>) -> Result<T, StoreError> {
        result.map_err(|error| StoreError::Request {
            store: self.to_string(),
            problem: describe_error(&*error),
        })
    }
}

fn compute_cache_duration(record_len: usize) -> Duration {
    Duration::from_secs(record_len as u64 / MAX_SCRUB_BYTES_PER_SECOND).max(MIN_CACHE_DURATION)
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
