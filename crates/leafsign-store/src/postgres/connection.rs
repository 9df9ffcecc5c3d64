//! One connection to a server whose identity and durability are checked, and its SQL.
//!
//! A pooler in transaction mode, such as PgBouncer, runs each statement in any of its sessions. So no
//! statement is prepared under a name, and each one checks the server's durability itself.

use std::sync::{Arc, LazyLock};

use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row};

use super::login::{Login, Session};
use crate::certificates::claim_certificate_check;
use crate::connections::REQUEST_TIMEOUT;
use crate::error::describe_error;
use crate::identity::{IDENTITY_PREFIX_LEN, IdentityCheck};
use crate::object::{BackendResult, ObjectName, Versioned, WriteOutcome, generate_version};
use crate::progress::TransferProgress;
use crate::store_url::Database;

pub(super) const FOREIGN_RESPONSE: &str = "the response belongs to another request";
pub(super) const TABLE: &str = "public.leafsign_objects";
/// Only `name` is indexed and each page keeps free space, so updates are heap-only and are pruned
/// without a vacuum. A vacuum that truncates the table would lock it.
const TABLE_DEFINITION: &str = "(name text PRIMARY KEY, version text NOT NULL, bytes bytea NOT NULL) \
                                WITH (fillfactor = 50, vacuum_truncate = false)";

/// One row: why the server cannot be a store, and the object's version and changed bytes.
static SELECT: LazyLock<String> = LazyLock::new(|| {
    format!(
        "SELECT {}, version, CASE WHEN version = $2 THEN NULL ELSE bytes END \
         FROM (SELECT) AS server LEFT JOIN {TABLE} ON name = $1",
        format_problem_expression()
    )
});
static SELECT_PREFIX: LazyLock<String> = LazyLock::new(|| {
    format!(
        "SELECT {}, version, substring(bytes FOR {IDENTITY_PREFIX_LEN}) \
         FROM (SELECT) AS server LEFT JOIN {TABLE} ON name = $1",
        format_problem_expression()
    )
});
static INSERT: LazyLock<String> = LazyLock::new(|| {
    format!(
        "INSERT INTO {TABLE} (name, version, bytes) SELECT $1, $2, $3 WHERE ({}) IS NULL \
         ON CONFLICT DO NOTHING RETURNING version",
        format_problem_expression()
    )
});
static UPDATE: LazyLock<String> = LazyLock::new(|| {
    format!(
        "UPDATE {TABLE} SET version = $2, bytes = $3 \
         WHERE name = $1 AND version = $4 AND ({}) IS NULL RETURNING version",
        format_problem_expression()
    )
});

pub(super) struct Connection {
    session: Session,
    /// See [`Login::find_tls_server`].
    tls_server: Option<(String, u16)>,
}

impl Connection {
    /// Connects, checks the server's durability, and creates the table if it is missing.
    /// An address whose server holds another store's record counts as failed.
    pub async fn open(
        database: &Database,
        identity: &IdentityCheck,
        progress: Arc<TransferProgress>,
    ) -> BackendResult<Self> {
        let mut login = Login::load(database)?;
        login.progress = progress;
        let login = &login;
        let prepare = |session| async move {
            let connection = Self { session, tls_server: login.find_tls_server() };
            identity
                .check_object(ObjectName::Record, connection.read_first_record().await?.as_ref())?;
            Ok(connection)
        };
        login.race_addresses(prepare).await
    }

    /// If that is due, logs in and out, so that the expiry of the server's current certificate is known.
    pub fn start_certificate_check(&self, database: &Database) {
        let server = self.tls_server.as_ref();
        let Some((host, _)) = server.filter(|(host, port)| claim_certificate_check(host, *port))
        else {
            return;
        };
        let (host, database) = (host.clone(), database.clone());
        tokio::spawn(async move {
            let check = async { Login::load(&database)?.race_addresses(Session::close).await };
            if let Err(error) = check.await {
                let problem = describe_error(&*error);
                tracing::warn!(host, problem, "the store refuses new connections");
            }
        });
    }

    pub fn is_closed(&self) -> bool {
        self.session.client.is_closed()
    }

    pub fn get_client(&self) -> &Client {
        &self.session.client
    }

    /// Transfers at most [`IDENTITY_PREFIX_LEN`] of the row's bytes.
    pub async fn read_prefix(&self, name: &str) -> BackendResult<Option<Versioned>> {
        let row = self.get_client().query_typed_one(&SELECT_PREFIX, &[(&name, Type::TEXT)]).await?;
        check_problem_column(&row)?;
        let Some(version) = row.try_get(1)? else { return Ok(None) };
        Ok(Some(Versioned { bytes: row.try_get::<_, Vec<u8>>(2)?.into(), version }))
    }

    /// Transfers the row's bytes only if its version differs from that of `cached`.
    pub async fn read_row(
        &self,
        name: &str,
        cached: Option<Versioned>,
    ) -> BackendResult<Option<Versioned>> {
        let cached_version = cached.as_ref().map(|object| &*object.version);
        let parameters: [(&(dyn ToSql + Sync), _); 2] =
            [(&name, Type::TEXT), (&cached_version, Type::TEXT)];
        let row = self.session.client.query_typed_one(&SELECT, &parameters).await?;
        check_problem_column(&row)?;
        let Some(version) = row.try_get(1)? else { return Ok(None) };
        Ok(Some(match row.try_get::<_, Option<Vec<u8>>>(2)? {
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
        let (client, version) = (&self.session.client, generate_version(bytes));
        let parameters: [(&(dyn ToSql + Sync), _); 4] = [
            (&name, Type::TEXT),
            (&version, Type::TEXT),
            (&bytes, Type::BYTEA),
            (&expected_version, Type::TEXT),
        ];
        let row = match expected_version {
            Some(_) => client.query_typed_opt(&UPDATE, &parameters).await?,
            None => client.query_typed_opt(&INSERT, &parameters[..3]).await?,
        };
        let Some(row) = row else {
            check_durability(client).await?;
            return Ok(WriteOutcome::Conflict);
        };
        // `version` is a hash of `bytes` and a nonce.
        if row.try_get::<_, &str>(0)? != version {
            return Err(FOREIGN_RESPONSE.into());
        }
        Ok(WriteOutcome::Written { version })
    }

    async fn read_first_record(&self) -> BackendResult<Option<Versioned>> {
        // These end the server's process for a connection that this side has discarded. Nothing else
        // depends on them, so a pooler may apply them to another session.
        let settings = format!(
            "SET lock_timeout = {}; SET tcp_keepalives_idle = 30; SET tcp_keepalives_interval = 10",
            REQUEST_TIMEOUT.as_millis()
        );
        let (client, name) = (&self.session.client, ObjectName::Record.to_string());
        let (settings, record) =
            tokio::join!(client.batch_execute(&settings), self.read_prefix(&name));
        settings?;
        let get_code = |error: &tokio_postgres::Error| error.code().cloned();
        match record {
            Err(error)
                if error.downcast_ref().and_then(get_code) == Some(SqlState::UNDEFINED_TABLE) =>
            {
                check_durability(client).await?;
                create_table(client).await?;
                self.read_prefix(&name).await
            }
            record => record,
        }
    }
}

/// Returns SQL that evaluates to the reason why the server cannot be a store, or to `NULL`.
pub(super) fn format_problem_expression() -> String {
    // Each lets the server drop or serve a damaged page. Old servers lack some of them.
    let damage_cases = ["zero_damaged_pages", "ignore_checksum_failure", "ignore_invalid_pages"]
        .map(|name| {
            format!(
                "WHEN current_setting('{name}', true) = 'on' THEN '{name} is on, so damage to a \
                 page could undo writes without an error; set {name} = off'"
            )
        })
        .join(" ");
    format!(
        "CASE WHEN pg_is_in_recovery() \
           THEN 'the server is a standby, whose reads may be stale; name the primary' \
         WHEN current_setting('fsync') = 'off' \
           THEN 'fsync is off, so a power loss would undo writes; set fsync = on' \
         WHEN current_setting('synchronous_commit') = 'off' \
           THEN 'synchronous_commit is off, so a crash would undo writes; set it to on for the \
                 server, the database and the role' \
         WHEN current_setting('full_page_writes') = 'off' \
           THEN 'full_page_writes is off, so a power loss could corrupt written rows; set \
                 full_page_writes = on' \
         WHEN current_setting('data_sync_retry') = 'on' \
           THEN 'data_sync_retry is on, so a failed fsync could undo writes; set \
                 data_sync_retry = off, and restart the server' \
         {damage_cases} \
         WHEN (SELECT relpersistence != 'p' FROM pg_class WHERE oid = to_regclass('{TABLE}')) \
           THEN 'the table is unlogged, so a crash would empty it; run ALTER TABLE {TABLE} SET \
                 LOGGED' END"
    )
}

async fn check_durability(client: &Client) -> BackendResult<()> {
    let query = format!("SELECT {}", format_problem_expression());
    check_problem_column(&client.query_typed_one(&query, &[]).await?)
}

pub(super) fn check_problem_column(row: &Row) -> BackendResult<()> {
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
