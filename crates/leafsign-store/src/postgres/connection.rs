//! One connection to a server whose identity and durability are checked, and its SQL.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use leafsign_process::resolver::resolve_host;
use tokio::task::AbortHandle;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Statement};

use super::config::ConnectConfig;
use crate::connections::REQUEST_TIMEOUT;
use crate::error::describe_error;
use crate::identity::IdentityCheck;
use crate::object::{BackendResult, ObjectName, Versioned, WriteOutcome, generate_version};
use crate::store_url::Database;

/// The default of the parameter `connect_timeout`; it covers eight round trips between continents.
const CONNECT_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(2);
/// An address gets this long before the next one is tried beside it (RFC 8305, section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const FOREIGN_RESPONSE: &str = "the response belongs to another request";
const TABLE: &str = "public.leafsign_objects";
/// Only `name` is indexed and each page keeps free space, so updates are heap-only and are pruned
/// without a vacuum. A vacuum that truncates the table would lock it.
const TABLE_DEFINITION: &str = "(name text PRIMARY KEY, version text NOT NULL, bytes bytea NOT NULL) \
                                WITH (fillfactor = 50, vacuum_truncate = false)";

pub(super) struct Connection {
    client: Client,
    statements: Statements,
    _task: AbortOnDrop,
}

struct Statements {
    select: Statement,
    insert: Statement,
    update: Statement,
}

/// Closes the socket, on which the task would otherwise wait for a lost response forever.
struct AbortOnDrop(AbortHandle);

impl Connection {
    /// Connects, checks the server's durability, and creates the table if it is missing.
    /// An address whose server holds another store's record counts as failed.
    pub async fn open(database: &Database, identity: &IdentityCheck) -> BackendResult<Self> {
        let connect = |config| async move {
            let connection = Self::connect(config).await?;
            let record = connection.read_row(&ObjectName::Record.to_string(), None).await?;
            identity.check_object(ObjectName::Record, record.as_ref())?;
            Ok(connection)
        };
        race_addresses(database, connect).await
    }

    /// Logs in and out, so that the expiry of the server's current certificate is known.
    pub async fn check_certificate(database: &Database) {
        let log_in = |config: ConnectConfig| async move {
            let (client, connection) = config.postgres.connect(config.tls).await?;
            drop(client);
            Ok(connection.await?)
        };
        if let Err(error) = race_addresses(database, log_in).await {
            let (host, problem) = (&database.host, describe_error(&*error));
            tracing::warn!(host, problem, "the store refuses new connections");
        }
    }

    async fn connect(config: ConnectConfig) -> BackendResult<Self> {
        let (client, connection) =
            config.postgres.connect(config.tls).await.map_err(|error| {
                match (describe_error(&error), config.missing_password_cause) {
                    (text, Some(cause)) if text.contains("password") => format!("{text} ({cause})"),
                    (text, _) if text.contains("UnknownIssuer") => {
                        format!("{text} (sslrootcert must have the server's certificate or its CA)")
                    }
                    (text, _) if text.contains("HandshakeFailure") => format!(
                        "{text} (the server's key type or ciphers are unsupported: its key must \
                         be RSA, ECDSA or Ed25519, not RSA-PSS)"
                    ),
                    (text, _) => text,
                }
            })?;
        let task = AbortOnDrop(tokio::spawn(connection).abort_handle());
        // These end the server's process for a connection that this side has discarded.
        let settings = format!(
            "SET lock_timeout = {}; SET tcp_keepalives_idle = 30; SET tcp_keepalives_interval = 10",
            REQUEST_TIMEOUT.as_millis()
        );
        let (durability, settings, statements) = tokio::join!(
            check_durability(&client),
            client.batch_execute(&settings),
            Statements::prepare(&client)
        );
        durability?;
        settings?;
        let statements = match statements {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                create_table(&client).await?;
                Statements::prepare(&client).await?
            }
            result => result?,
        };
        Ok(Self { client, statements, _task: task })
    }

    pub fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    /// Transfers the row's bytes only if its version differs from that of `cached`.
    pub async fn read_row(
        &self,
        name: &str,
        cached: Option<Versioned>,
    ) -> BackendResult<Option<Versioned>> {
        let cached_version = cached.as_ref().map(|object| &*object.version);
        let row = self.client.query_opt(&self.statements.select, &[&name, &cached_version]).await?;
        let Some(row) = row else { return Ok(None) };
        let version = row.try_get(0)?;
        Ok(Some(match row.try_get::<_, Option<Vec<u8>>>(1)? {
            Some(bytes) => Versioned { bytes: bytes.into(), version },
            None => cached.filter(|object| object.version == version).ok_or(FOREIGN_RESPONSE)?,
        }))
    }

    pub async fn write_row(
        &self,
        name: &str,
        bytes: &[u8],
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let (version, Statements { insert, update, .. }) =
            (generate_version(bytes), &self.statements);
        let row = match expected_version {
            Some(expected) => {
                self.client.query_opt(update, &[&name, &version, &bytes, &expected]).await?
            }
            None => self.client.query_opt(insert, &[&name, &version, &bytes]).await?,
        };
        let Some(row) = row else {
            check_durability(&self.client).await?;
            return Ok(WriteOutcome::Conflict);
        };
        // `version` is a hash of `bytes` and a nonce.
        if row.try_get::<_, &str>(0)? != version {
            return Err(FOREIGN_RESPONSE.into());
        }
        Ok(WriteOutcome::Written { version })
    }
}

impl Statements {
    async fn prepare(client: &Client) -> Result<Self, tokio_postgres::Error> {
        // A reload changes the settings of open connections, so each write checks them too.
        let is_durable = format!("({}) IS NULL", format_problem_expression());
        let select = format!(
            "SELECT version, CASE WHEN version = $2 THEN NULL ELSE bytes END FROM {TABLE} \
             WHERE name = $1"
        );
        let insert = format!(
            "INSERT INTO {TABLE} (name, version, bytes) SELECT $1, $2, $3 WHERE {is_durable} \
             ON CONFLICT DO NOTHING RETURNING version"
        );
        let update = format!(
            "UPDATE {TABLE} SET version = $2, bytes = $3 \
             WHERE name = $1 AND version = $4 AND {is_durable} RETURNING version"
        );
        let (select, insert, update) =
            tokio::join!(client.prepare(&select), client.prepare(&insert), client.prepare(&update));
        Ok(Self { select: select?, insert: insert?, update: update? })
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Returns the first success of `connect` at one of the host's addresses, or else every failure.
/// As in libpq, `connect_timeout` applies to each address, and not to the name's lookup.
async fn race_addresses<T, F: Future<Output = BackendResult<T>>>(
    database: &Database,
    connect: impl Fn(ConnectConfig) -> F,
) -> BackendResult<T> {
    let config = ConnectConfig::load(database)?;
    let timeout = config.postgres.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);
    let mut configs = vec![config.clone()];
    if !database.is_unix_socket() && config.postgres.get_hostaddrs().is_empty() {
        let addresses = resolve_host(&database.host).await?;
        configs = vec![config; addresses.len()];
        for (config, address) in configs.iter_mut().zip(addresses) {
            config.postgres.hostaddr(address.ip());
        }
    }
    let (mut configs, mut attempts) = (configs.into_iter(), FuturesUnordered::new());
    let mut problems = std::collections::BTreeSet::new();
    loop {
        attempts
            .extend(configs.next().map(|config| tokio::time::timeout(timeout, connect(config))));
        let result = tokio::select! {
            result = attempts.next() => result,
            () = tokio::time::sleep(ATTEMPT_DELAY), if configs.len() > 0 => continue,
        };
        problems.insert(match result {
            Some(Ok(Ok(value))) => return Ok(value),
            Some(Ok(Err(error))) => describe_error(&*error),
            Some(Err(_)) => format!("connecting timed out after {timeout:?}"),
            None => return Err(Vec::from_iter(problems).join("; ").into()),
        });
    }
}

/// Returns SQL that evaluates to the reason why the server cannot be a store, or to `NULL`.
fn format_problem_expression() -> String {
    format!(
        "CASE WHEN pg_is_in_recovery() \
           THEN 'the server is a standby, whose reads may be stale; name the primary' \
         WHEN current_setting('fsync') = 'off' \
           THEN 'fsync is off, so a power loss would undo writes; set fsync = on' \
         WHEN current_setting('synchronous_commit') = 'off' \
           THEN 'synchronous_commit is off, so a crash would undo writes; set it to on for the \
                 server, the database and the role' \
         WHEN (SELECT relpersistence != 'p' FROM pg_class WHERE oid = to_regclass('{TABLE}')) \
           THEN 'the table is unlogged, so a crash would empty it; run ALTER TABLE {TABLE} SET \
                 LOGGED' END"
    )
}

async fn check_durability(client: &Client) -> BackendResult<()> {
    let row =
        client.query_typed_one(&format!("SELECT {}", format_problem_expression()), &[]).await?;
    row.try_get::<_, Option<String>>(0)?.map_or(Ok(()), |problem| Err(problem.into()))
}

async fn create_table(client: &Client) -> BackendResult<()> {
    let statement = format!("CREATE TABLE {TABLE} {TABLE_DEFINITION}");
    let Err(error) = client.batch_execute(&statement).await else { return Ok(()) };
    match error.code() {
        // Another connection has created it meanwhile.
        Some(
            &SqlState::DUPLICATE_TABLE | &SqlState::DUPLICATE_OBJECT | &SqlState::UNIQUE_VIOLATION,
        ) => Ok(()),
        Some(&SqlState::INSUFFICIENT_PRIVILEGE) => Err(format!(
            "the table is missing, and this role may not create it; as the database's owner, run \
             {statement}; GRANT SELECT, INSERT, UPDATE ON {TABLE} TO the role"
        )
        .into()),
        _ => Err(error.into()),
    }
}
