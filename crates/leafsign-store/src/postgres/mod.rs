//! Objects as the rows of one table in a PostgreSQL database.
//!
//! Each object has its own connection, so that a head never waits behind the record. Concurrent
//! calls for one object are pipelined. A read or a successful write is one round trip.

mod authentication;
mod connection;
mod login;
mod password_file;
mod patch;
mod patched_row;
mod settings;
mod socket;
mod tls;
mod tls_stream;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::connection::Connection;
use self::patched_row::{MIN_PATCHED_LEN, read_record, write_record};
use crate::connections::{PoolSlot, REQUEST_TIMEOUT};
use crate::error::describe_error;
use crate::identity::IdentityCheck;
use crate::object::{
    BackendResult, Object, ObjectName, PROBE_NAME, RECORD_NAME, Route, Versioned, WriteOutcome,
};
use crate::progress::TransferProgress;
use crate::store_url::Database;

/// The result of an attempt to connect, once it has ended.
type ConnectAttempt = watch::Receiver<Option<Result<Arc<Connection>, String>>>;
/// By the object's name.
type Pool = Mutex<HashMap<String, ConnectAttempt>>;

pub(crate) struct DatabaseClient {
    database: Database,
    identity: Arc<IdentityCheck>,
    record_progress: Arc<TransferProgress>,
    pool: PoolSlot<Pool>,
}

/// Removes the connection of one object from its pool when dropped, unless that is `None`.
struct ConnectionGuard<'a> {
    pool: Option<Arc<Pool>>,
    name: &'a str,
    attempt: ConnectAttempt,
}

struct RowObject {
    client: Arc<DatabaseClient>,
    name: String,
    /// Returned only after the server has confirmed its version.
    cache: Mutex<Option<Versioned>>,
    is_digest_check_due: AtomicBool,
}

impl DatabaseClient {
    pub fn new(
        database: &Database,
        identity: &Arc<IdentityCheck>,
        record_progress: &Arc<TransferProgress>,
    ) -> Arc<Self> {
        Arc::new(Self {
            database: database.clone(),
            identity: identity.clone(),
            record_progress: record_progress.clone(),
            pool: PoolSlot::default(),
        })
    }

    pub fn create_object(self: &Arc<Self>, name: &str) -> Arc<dyn Object> {
        Arc::new(RowObject {
            client: self.clone(),
            name: name.into(),
            cache: Mutex::new(None),
            is_digest_check_due: false.into(),
        })
    }

    pub async fn inspect_object(
        &self,
        name: ObjectName,
        route: Route,
    ) -> BackendResult<Option<Versioned>> {
        let request = |connection: Arc<Connection>| async move {
            match name {
                ObjectName::Record => connection.read_prefix(&name.to_string()).await,
                ObjectName::Head(_) => connection.read_row(&name.to_string(), None).await,
            }
        };
        match route {
            Route::Object(route_name) => self.run_request(&route_name.to_string(), request).await,
            Route::Probe => self.run_request(PROBE_NAME, request).await,
            Route::NewConnection => {
                let connection =
                    Connection::open(&self.database, &self.identity, Arc::default()).await?;
                limit_duration(&TransferProgress::default(), request(connection.into())).await
            }
        }
    }

    pub fn discard_connections(&self) {
        self.pool.discard_pool();
    }

    /// Runs `request` on the connection of the object `name`. Any failure discards that connection,
    /// so the next request checks the server again. [`PoolSlot::guard_pool`] decides on the others.
    async fn run_request<T, F: Future<Output = BackendResult<T>>>(
        &self,
        name: &str,
        request: impl FnOnce(Arc<Connection>) -> F,
    ) -> BackendResult<T> {
        let pool = self.pool.get_pool(Pool::default);
        let mut attempt = self.get_connect_attempt(&pool, name);
        let connection = attempt.wait_for(Option::is_some).await?.clone();
        let connection = connection.expect("the attempt has ended")?;
        let progress = self.get_progress(name);
        let pool_guard = self.pool.guard_pool(pool.clone(), progress.start_transfer());
        let mut connection_guard = ConnectionGuard { pool: Some(pool), name, attempt };
        let value = limit_duration(&progress, request(connection.clone())).await?;
        connection_guard.pool = None;
        pool_guard.keep_pool();
        connection.start_certificate_check(&self.database);
        Ok(value)
    }

    /// Only the record's connection shares its progress with the store's callers.
    fn get_progress(&self, name: &str) -> Arc<TransferProgress> {
        if name == RECORD_NAME { self.record_progress.clone() } else { Arc::default() }
    }

    /// An attempt takes about eight round trips. It is a task, so it outlives a caller's timeout.
    fn get_connect_attempt(&self, pool: &Pool, name: &str) -> ConnectAttempt {
        let is_usable = |attempt: &&ConnectAttempt| match &*attempt.borrow() {
            Some(result) => result.as_ref().is_ok_and(|connection| !connection.is_closed()),
            None => attempt.has_changed().is_ok(),
        };
        let mut attempts = pool.lock();
        if let Some(attempt) = attempts.get(name).filter(is_usable) {
            return attempt.clone();
        }
        let ((sender, attempt), database) = (watch::channel(None), self.database.clone());
        let (identity, progress) = (self.identity.clone(), self.get_progress(name));
        tokio::spawn(async move {
            let result = Connection::open(&database, &identity, progress).await;
            sender
                .send_replace(Some(result.map(Arc::new).map_err(|error| describe_error(&*error))));
        });
        attempts.insert(name.to_owned(), attempt.clone());
        attempt
    }
}

impl Drop for ConnectionGuard<'_> {
    fn drop(&mut self) {
        let Some(pool) = &self.pool else { return };
        pool.lock()
            .retain(|name, attempt| name != self.name || !attempt.same_channel(&self.attempt));
    }
}

impl RowObject {
    /// Returns the cached copy, if patches are worth their cost for it.
    fn find_patch_base(&self) -> Option<Versioned> {
        let cached = self.cache.lock().clone();
        cached.filter(|cached| self.name == RECORD_NAME && cached.bytes.len() >= MIN_PATCHED_LEN)
    }
}

#[async_trait]
impl Object for RowObject {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>> {
        let (name, cached) = (&self.name, self.cache.lock().clone());
        let (base, checks_digest) =
            (self.find_patch_base(), self.is_digest_check_due.load(Ordering::Relaxed));
        let request = |connection: Arc<Connection>| async move {
            match base {
                Some(base) => read_record(&connection, base, checks_digest).await,
                None => connection.read_row(name, cached.filter(|_| !checks_digest)).await,
            }
        };
        let object = self.client.run_request(name, request).await?;
        self.is_digest_check_due.fetch_and(!checks_digest, Ordering::Relaxed);
        self.cache.lock().clone_from(&object);
        Ok(object)
    }

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let (name, bytes) = (&self.name, &bytes);
        let base = self.find_patch_base().filter(|base| Some(&*base.version) == expected_version);
        let request = |connection: Arc<Connection>| async move {
            match base {
                Some(base) => write_record(&connection, bytes, &base).await,
                None => connection.write_row(name, bytes, expected_version).await,
            }
        };
        let outcome = self.client.run_request(name, request).await?;
        if let WriteOutcome::Written { version } = &outcome {
            *self.cache.lock() = Some(Versioned { bytes: bytes.clone(), version: version.clone() });
        }
        Ok(outcome)
    }

    fn request_digest_check(&self) -> bool {
        self.is_digest_check_due.store(true, Ordering::Relaxed);
        true
    }
}

async fn limit_duration<T>(
    progress: &TransferProgress,
    request: impl Future<Output = BackendResult<T>>,
) -> BackendResult<T> {
    let result = progress.limit_duration(REQUEST_TIMEOUT, request).await;
    result.map_err(|timeout| format!("timed out after {timeout:?}"))?
}
