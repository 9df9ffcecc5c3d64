//! A reader's position in the audit log, and the file that keeps it between runs.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use leafsign_client::Client;
use leafsign_protocol::audit::{
    AuditHead, AuditHistory, AuditPage, AuditQuery, RestoreBoundary, find_divergence,
};
use serde::{Deserialize, Serialize};

use crate::UsageError;
use crate::output_file::{Destination, check_outputs, find_destination, write_file};
use crate::time::format_time;

const FORMAT_VERSION: u32 = 1;
const NO_RESTORE_ADVICE: &str = "No restore explains that, so the cursor file was edited, or the ledger was \
     rolled back unnoticed. Keep the records that you have, and read the whole log with a new cursor file";

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// If a restore has replaced records that were already read, go on from the last one that it kept
    #[arg(long, requires = "cursor_file")]
    pub accept_restore: bool,
}

/// The position after the records that a reader has.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditCursor {
    version: u32,
    origin: String,
    restores: Vec<RestoreBoundary>,
    cursor: u64,
    /// Of those records. It is unknown from a gap until the end of the log.
    head: Option<AuditHead>,
}

/// The end of the log, as of one page.
pub struct LogEnd {
    pub head: AuditHead,
    pub history: AuditHistory,
}

/// Only one process uses a cursor file at a time.
pub struct CursorFile {
    path: PathBuf,
    _lock: File,
}

impl LogEnd {
    pub async fn fetch(client: &Client) -> anyhow::Result<Self> {
        let query = AuditQuery { limit: Some(1), ..AuditQuery::default() };
        Self::from_page(&client.search_audit(&query).await?)
    }

    pub fn from_page(page: &AuditPage) -> anyhow::Result<Self> {
        let head =
            page.head.context("this needs a token of the team admin, such as an auditor's")?;
        let history = page.history.clone().context(
            "a cursor needs cluster version 5, and signers of this release; finish the upgrade first",
        )?;
        Ok(Self { head, history })
    }
}

impl AuditCursor {
    pub fn from_log_end(LogEnd { head, history }: &LogEnd) -> Self {
        Self {
            version: FORMAT_VERSION,
            origin: history.origin.clone(),
            restores: history.restores.clone(),
            cursor: history.end_cursor,
            head: Some(*head),
        }
    }

    pub fn from_log_start(end: &LogEnd) -> Self {
        Self { cursor: 0, head: Some(AuditHead::default()), ..Self::from_log_end(end) }
    }

    pub fn get_head(&self) -> Option<AuditHead> {
        self.head
    }

    pub fn get_offset(&self) -> u64 {
        self.cursor
    }

    pub fn create_query(&self) -> AuditQuery {
        AuditQuery { cursor: Some(self.cursor), ..AuditQuery::default() }
    }

    /// Returns whether a page of `history` that starts at this cursor continues the reader's records.
    pub fn is_in_history(&self, history: &AuditHistory) -> bool {
        self.origin == history.origin && self.restores == history.restores
    }

    /// Moves this cursor into the history of `end`. Fails if that lacks a record that the reader has,
    /// unless it `accepts_restore`.
    pub fn enter_history(&mut self, end: &LogEnd, accepts_restore: bool) -> anyhow::Result<()> {
        let AuditHistory { origin, end_cursor, restores } = &end.history;
        ensure!(
            self.origin == *origin,
            "the cursor file belongs to another cluster ({}, not {origin})",
            self.origin
        );
        let divergence = find_divergence(&self.restores, restores).cloned();
        if let Some(boundary) = divergence.filter(|boundary| boundary.cursor < self.cursor) {
            if self.head != Some(boundary.head) {
                let loss = self.describe_loss(&boundary, restores.last());
                ensure!(
                    accepts_restore,
                    "{loss}. Keep your copy, which may be the only record of those signatures. Then \
                     pass --accept-restore to go on from there"
                );
                eprintln!("warning: {loss}; going on from there");
            }
            (self.cursor, self.head) = (boundary.cursor, Some(boundary.head));
        }
        ensure!(self.cursor <= *end_cursor, "the log ends before the cursor. {NO_RESTORE_ADVICE}");
        self.restores.clone_from(restores);
        Ok(())
    }

    /// Moves past `page`, which starts at this cursor. At the end of the log it compares the chain of
    /// all records so far with the ledger's, so no missing or repeated record goes unnoticed.
    pub fn pass_page(&mut self, page: &AuditPage, end: &LogEnd) -> anyhow::Result<()> {
        let mut head = self.head.filter(|_| page.gap.is_none());
        if let Some(head) = &mut head {
            page.records.iter().for_each(|record| head.append_record(record));
        }
        if page.next_cursor.is_none() && head.get_or_insert(end.head) != &end.head {
            bail!("the ledger's log does not continue the records so far. {NO_RESTORE_ADVICE}");
        }
        (self.cursor, self.head) = (page.next_cursor.unwrap_or(end.history.end_cursor), head);
        Ok(())
    }

    fn describe_loss(
        &self,
        boundary: &RestoreBoundary,
        last_restore: Option<&RestoreBoundary>,
    ) -> String {
        let kept_count = boundary.head.record_count;
        let lost_count = self.head.map(|head| head.record_count.saturating_sub(kept_count));
        format!(
            "a restore{} has replaced the history behind the cursor: the ledger keeps the first \
             {kept_count} records (hash {}), and has lost the {}that were read after them",
            last_restore.map(|it| format!(" at {}", format_time(it.time_ms))).unwrap_or_default(),
            hex::encode(boundary.head.hash),
            lost_count.map_or("ones ".into(), |count| format!("{count} "))
        )
    }
}

impl CursorFile {
    /// Returns the saved cursor, or `None` if the file is absent or blank. Fails if no cursor could be saved.
    pub fn open(path: &Path) -> anyhow::Result<(Self, Option<AuditCursor>)> {
        let name_file = || format!("cursor file {}", path.display());
        let Destination::File(target) = find_destination(path).with_context(name_file)? else {
            return Err(UsageError("--cursor-file must be a regular file".into()).into());
        };
        check_outputs([path])?;
        // Each save replaces the file itself, so another one holds the lock.
        let lock = File::create(target.with_added_extension("lock")).with_context(name_file)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process uses the {}", name_file()),
            result => result.with_context(name_file)?,
        }
        let cursor = read_cursor(path).with_context(name_file)?;
        Ok((Self { path: path.into(), _lock: lock }, cursor))
    }

    pub fn save_cursor(&self, cursor: &AuditCursor) -> anyhow::Result<()> {
        write_file(&self.path, format!("{}\n", serde_json::to_string(cursor)?).as_bytes())
    }
}

fn read_cursor(path: &Path) -> anyhow::Result<Option<AuditCursor>> {
    if path.metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return Ok(None);
    }
    let bytes = crate::input::read_small_file(path)?;
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
    if bytes.is_empty() {
        return Ok(None);
    }
    let cursor: AuditCursor = serde_json::from_slice(bytes)
        .context("it is no cursor of `audit tail` or `audit export`")?;
    let version = cursor.version;
    ensure!(version == FORMAT_VERSION, "it has version {version}; expected {FORMAT_VERSION}");
    Ok(Some(cursor))
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::audit::{AuditGap, AuditRecord};

    use super::*;

    /// Each record takes ten bytes.
    fn create_boundary(epoch: &str, record_count: u64) -> RestoreBoundary {
        let head = AuditHead { record_count, hash: [record_count as u8; 32] };
        RestoreBoundary { epoch: epoch.into(), time_ms: 0, cursor: 10 * record_count, head }
    }

    fn create_end(record_count: u64, restores: &[(&str, u64)]) -> LogEnd {
        let RestoreBoundary { cursor: end_cursor, head, .. } = create_boundary("", record_count);
        let restores =
            restores.iter().map(|(epoch, count)| create_boundary(epoch, *count)).collect();
        LogEnd { head, history: AuditHistory { origin: "origin".into(), end_cursor, restores } }
    }

    #[test]
    fn continues_from_the_last_shared_record() {
        // The restores of the cursor at record 8 and of the ledger, and the last shared record.
        type Restores = &'static [(&'static str, u64)];
        let cases: [(Restores, Restores, u64); 7] = [
            (&[], &[], 8),
            (&[], &[("a", 9)], 8),
            (&[], &[("a", 8), ("b", 12)], 8),
            (&[], &[("a", 5), ("b", 12)], 5),
            (&[("a", 3)], &[("a", 3), ("b", 6)], 6),
            (&[("a", 3)], &[("b", 2)], 2),
            // The second restore brings back records that the first one had dropped.
            (&[("a", 3)], &[("b", 15)], 3),
        ];
        for (own_restores, restores, shared_count) in cases {
            let mut cursor = AuditCursor::from_log_end(&create_end(8, own_restores));
            let end = create_end(20, restores);
            assert_eq!(cursor.clone().enter_history(&end, false).is_ok(), shared_count == 8);
            cursor.enter_history(&end, true).unwrap();
            assert_eq!(cursor, AuditCursor::from_log_end(&create_end(shared_count, restores)));
        }
    }

    #[test]
    fn refuses_a_log_that_differs_without_a_restore() {
        let mut cursor = AuditCursor::from_log_end(&create_end(8, &[]));
        assert!(cursor.enter_history(&create_end(7, &[]), true).is_err());
        let mut end = create_end(9, &[]);
        let record = AuditRecord::Admin { time_ms: 0, actor: "ledger".into(), action: "a".into() };
        let (records, next_cursor, head, gap, history) = (vec![record], None, None, None, None);
        let mut page = AuditPage { records, next_cursor, head, gap, history };
        assert!(cursor.pass_page(&page, &end).is_err());
        // No chain leads past a gap, so the cursor takes the ledger's head.
        page.gap = Some(AuditGap { offset: 85, byte_count: 5 });
        cursor.pass_page(&page, &end).unwrap();
        assert_eq!(cursor, AuditCursor::from_log_end(&end));
        end.history.origin = "other".into();
        assert!(cursor.enter_history(&end, true).is_err());
    }
}
