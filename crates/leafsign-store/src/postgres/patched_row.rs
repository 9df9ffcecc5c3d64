//! Reads and writes of a long record that transfer only its changes.
//!
//! The server applies a patch under the condition of a whole write, and only if the result has the
//! SHA-256 digest of the new bytes. So the row is the same as after a whole write. The same statement
//! appends the patch to the row `record-patches`, from which a reader updates its cached copy. The reader
//! compares its result with the server's digest of the record, so nothing relies on that row.

use std::sync::LazyLock;

use sha2::{Digest, Sha256};
use tokio_postgres::types::{ToSql, Type};

use super::connection::{
    Connection, FOREIGN_RESPONSE, TABLE, check_problem_column, format_problem_expression,
};
use super::patch::{apply_log, compute_edits, compute_marker, encode_log_entry};
use crate::object::{BackendResult, RECORD_NAME, Versioned, WriteOutcome, generate_version};

/// A shorter record takes at most about one more round trip than its patch.
pub(super) const MIN_PATCHED_LEN: usize = 16 << 10;
/// The log keeps this many bytes before its last entry, or that entry's length times the factor.
const KEPT_LOG_LEN: usize = 256 << 10;
const KEPT_LOG_FACTOR: usize = 4;

/// One row: why the server cannot be a store, the record's version, its length and digest if it has
/// changed or `$2` holds, and the log from the marker `$3` on.
static SELECT: LazyLock<String> = LazyLock::new(|| {
    format!(
        "SELECT {}, record.version, length(record.bytes), \
           CASE WHEN record.version != $1 OR $2 THEN sha256(record.bytes) END, \
           CASE WHEN record.version != $1 AND log.version = record.version \
             THEN substring(log.bytes FROM nullif(position($3 IN log.bytes), 0)) END \
         FROM (SELECT) AS server LEFT JOIN {TABLE} AS record ON record.name = 'record' \
           LEFT JOIN {TABLE} AS log ON log.name = 'record-patches'",
        format_problem_expression()
    )
});
/// `OFFSET 0` and the concatenation make the server decompress the base once, and not for each edit.
static UPDATE: LazyLock<String> = LazyLock::new(|| {
    format!(
        "WITH updated AS ( \
           UPDATE {TABLE} SET version = $2, bytes = patched.bytes \
           FROM (SELECT ( \
               SELECT string_agg(substring(base.bytes FROM copy_start + 1 FOR copy_len) || literal, \
                 ''::bytea ORDER BY edit_index) \
               FROM unnest($3, $4, $5) WITH ORDINALITY AS edit (copy_start, copy_len, literal, edit_index) \
             ) AS bytes \
             FROM (SELECT bytes || ''::bytea AS bytes FROM {TABLE} \
               WHERE name = 'record' AND version = $1 OFFSET 0) AS base OFFSET 0) AS patched \
           WHERE name = 'record' AND version = $1 AND sha256(patched.bytes) = $6 AND ({}) IS NULL \
           RETURNING version) \
         INSERT INTO {TABLE} AS log (name, version, bytes) SELECT 'record-patches', version, $7 FROM updated \
         ON CONFLICT (name) DO UPDATE SET version = excluded.version, \
           bytes = CASE WHEN log.version = $1 THEN substring(log.bytes FROM length(log.bytes) - $8 + 1) \
             ELSE ''::bytea END || excluded.bytes \
         RETURNING version",
        format_problem_expression()
    )
});

/// Returns the record, and transfers it whole only if the log does not lead there from `cached`.
/// With `checks_digest`, it compares even an unchanged version's bytes with `cached`.
pub(super) async fn read_record(
    connection: &Connection,
    cached: Versioned,
    checks_digest: bool,
) -> BackendResult<Option<Versioned>> {
    let parameters: [(&(dyn ToSql + Sync), _); 3] = [
        (&cached.version, Type::TEXT),
        (&checks_digest, Type::BOOL),
        (&compute_marker(&cached.version), Type::BYTEA),
    ];
    let row = connection.get_client().query_typed_one(&SELECT, &parameters).await?;
    check_problem_column(&row)?;
    let Some(version) = row.try_get::<_, Option<String>>(1)? else { return Ok(None) };
    let Some(digest) = row.try_get::<_, Option<&[u8]>>(3)? else {
        return Ok(Some(Some(cached).filter(|it| it.version == version).ok_or(FOREIGN_RESPONSE)?));
    };
    let max_len = cached.bytes.len().max(row.try_get::<_, i32>(2)?.try_into()?);
    let bytes = match row.try_get(4)? {
        Some(log) => apply_log(&cached.bytes, log, max_len).map(Into::into),
        None => Some(cached.bytes),
    };
    match bytes.filter(|bytes| Sha256::digest(bytes)[..] == *digest) {
        Some(bytes) => Ok(Some(Versioned { bytes, version })),
        None => connection.read_row(RECORD_NAME, None).await,
    }
}

/// Replaces the record by `bytes` if it has the version of `base`.
pub(super) async fn write_record(
    connection: &Connection,
    bytes: &[u8],
    base: &Versioned,
) -> BackendResult<WriteOutcome> {
    let write_whole = || connection.write_row(RECORD_NAME, bytes, Some(&base.version));
    let Some(edits) = compute_edits(&base.bytes, bytes) else { return write_whole().await };
    let (version, entry) = (generate_version(bytes), encode_log_entry(&base.version, &edits));
    let kept_len = i32::try_from(KEPT_LOG_LEN.max(KEPT_LOG_FACTOR * entry.len()))?;
    let parameters: [(&(dyn ToSql + Sync), _); 8] = [
        (&base.version, Type::TEXT),
        (&version, Type::TEXT),
        (&Vec::from_iter(edits.iter().map(|edit| edit.copy_start as i32)), Type::INT4_ARRAY),
        (&Vec::from_iter(edits.iter().map(|edit| edit.copy_len as i32)), Type::INT4_ARRAY),
        (&Vec::from_iter(edits.iter().map(|edit| edit.literal)), Type::BYTEA_ARRAY),
        (&Sha256::digest(bytes).to_vec(), Type::BYTEA),
        (&entry, Type::BYTEA),
        (&kept_len, Type::INT4),
    ];
    match connection.get_client().query_typed_opt(&UPDATE, &parameters).await? {
        Some(row) if row.try_get::<_, &str>(0)? == version => Ok(WriteOutcome::Written { version }),
        Some(_) => Err(FOREIGN_RESPONSE.into()),
        None => match connection.read_prefix(RECORD_NAME).await? {
            // The row is damaged, and has kept its version.
            Some(stored) if stored.version == base.version => write_whole().await,
            _ => Ok(WriteOutcome::Conflict),
        },
    }
}
