//! Objects as the rows of one table in a PostgreSQL database.
//!
//! Each object has its own connection, so that a head never waits behind the record. Concurrent
//! calls for one object are pipelined. A read or a successful write is one round trip.

mod authentication;
mod connection;
mod login;
mod password_file;
mod settings;
mod socket;
mod tls;

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::connection::Connection;
use crate::connections::{PoolSlot, REQUEST_TIMEOUT};
use crate::error::describe_error;
use crate::identity::IdentityCheck;
use crate::object::{
    BackendResult, Object, ObjectName, PROBE_NAME, Route, Versioned, WriteOutcome,
};
use crate::store_url::Database;

/// The result of an attempt to connect, once it has ended.
type ConnectAttempt = watch::Receiver<Option<Result<Arc<Connection>, String>>>;
/// By the object's name.
type Pool = Mutex<HashMap<String, ConnectAttempt>>;

pub(crate) struct DatabaseClient {
    database: Database,
    identity: Arc<IdentityCheck>,
    pool: PoolSlot<Pool>,
}

struct RowObject {
    client: Arc<DatabaseClient>,
    name: String,
    /// Returned only after the server has confirmed its version.
    cache: Mutex<Option<Versioned>>,
}

impl DatabaseClient {
    pub fn new(database: &Database, identity: &Arc<IdentityCheck>) -> Arc<Self> {
        Arc::new(Self {
            database: database.clone(),
            identity: identity.clone(),
            pool: PoolSlot::default(),
        })
    }

    pub fn create_object(self: &Arc<Self>, name: &str) -> Arc<dyn Object> {
        Arc::new(RowObject { client: self.clone(), name: name.into(), cache: Mutex::new(None) })
    }

    pub async fn inspect_object(
        &self,
        name: ObjectName,
        route: Route,
    ) -> BackendResult<Option<Versioned>> {
        let request = |connection: Arc<Connection>| async move {
            connection.read_row(&name.to_string(), None).await
        };
        match route {
            Route::Object(route_name) => self.run_request(&route_name.to_string(), request).await,
            Route::Probe => self.run_request(PROBE_NAME, request).await,
            Route::NewConnection => {
                let connection = Connection::open(&self.database, &self.identity).await?;
                limit_duration(request(connection.into())).await
            }
        }
    }

    pub fn discard_connections(&self) {
        self.pool.discard_pool();
    }

    /// Runs `request` on the connection of the object `name`. Any failure discards the connections,
    /// so the next request checks the server again.
    async fn run_request<T, F: Future<Output = BackendResult<T>>>(
        &self,
        name: &str,
        request: impl FnOnce(Arc<Connection>) -> F,
    ) -> BackendResult<T> {
        let pool = self.pool.get_pool(Pool::default);
        let mut attempt = self.get_connect_attempt(&pool, name);
        let connection = attempt.wait_for(Option::is_some).await?.clone();
        let connection = connection.expect("the attempt has ended")?;
        let guard = self.pool.guard_pool(pool);
        let value = limit_duration(request(connection.clone())).await?;
        guard.keep_pool();
        connection.start_certificate_check(&self.database);
        Ok(value)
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
        let identity = self.identity.clone();
        tokio::spawn(async move {
            let result = Connection::open(&database, &identity).await;
            sender
                .send_replace(Some(result.map(Arc::new).map_err(|error| describe_error(&*error))));
        });
        attempts.insert(name.to_owned(), attempt.clone());
        attempt
    }
}

#[async_trait]
impl Object for RowObject {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>> {
        let (name, cached) = (&self.name, self.cache.lock().clone());
        let request =
            |connection: Arc<Connection>| async move { connection.read_row(name, cached).await };
        let object = self.client.run_request(name, request).await?;
        self.cache.lock().clone_from(&object);
        Ok(object)
    }

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let (name, bytes) = (&self.name, &bytes);
        let request = |connection: Arc<Connection>| async move {
            connection.write_row(name, bytes, expected_version).await
        };
        let outcome = self.client.run_request(name, request).await?;
        if let WriteOutcome::Written { version } = &outcome {
            *self.cache.lock() = Some(Versioned { bytes: bytes.clone(), version: version.clone() });
        }
        Ok(outcome)
    }
}

async fn limit_duration<T>(request: impl Future<Output = BackendResult<T>>) -> BackendResult<T> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    result.map_err(|_| format!("timed out after {REQUEST_TIMEOUT:?}"))?
}
