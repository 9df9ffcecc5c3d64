//! Reads the bindings of the returned signatures from a running cluster. See journal/checker.md.
//!
//! The log can be far longer than the histories, and can grow faster than it is read. So the search
//! starts with the histories' time range, and ends once each returned leaf has a binding. This only
//! selects records: `Checker::finish` reports every signature whose binding was not among them.
//! The records have no gap, so they include any restore between two bindings of a request.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use leafsign_client::Client;
use leafsign_protocol::KeyLeafIndex;
use leafsign_protocol::audit::{AuditPage, AuditQuery, AuditRecord};
use leafsign_protocol::limits::MAX_AUDIT_PAGE_ITEM_COUNT;
use tokio::task::JoinSet;

use super::Checker;

/// Parts of the time range that are read concurrently, since each page waits for a commit.
const STREAM_COUNT: u64 = 4;
/// How far the ledger's clock may be behind, and ahead, before the whole log must be read.
/// The first costs the records of that time in every check, the second only if a binding is missing.
const START_MARGIN_MS: u64 = 2000;
const END_MARGIN_MS: u64 = 60_000;

/// A running cluster's audit log.
pub trait AuditLog: Clone + Send + Sync + 'static {
    fn fetch_page(&self, query: AuditQuery) -> impl Future<Output = Result<AuditPage>> + Send;
}

/// The returned leaves for which no binding has been read.
#[derive(Default)]
pub struct PendingLeaves {
    /// Nonzero bitmaps of 64 leaves, by key and `leaf_index / 64`.
    bitmaps: HashMap<(u32, u64), u64>,
    leaf_count: u64,
    /// Unix milliseconds from the first signed request to the last reply.
    time_range_ms: Option<Range<u64>>,
}

/// The query of a stream's next page. The stream ends at a record of `end_ms` or later.
struct Stream {
    query: AuditQuery,
    end_ms: u64,
    /// Whether it also ends once no leaf is pending, which leaves no gap only after the last stream.
    may_end_early: bool,
}

impl Checker {
    /// Adds the bindings of the returned signatures; `admin` has an admin token.
    pub async fn add_audit_log(&mut self, admin: &Client) -> Result<()> {
        self.search_audit_log(admin).await
    }

    pub(super) async fn search_audit_log(&mut self, log: &impl AuditLog) -> Result<()> {
        self.add_audit_records(&[])?;
        // A search is linearizable, so these records include all bindings of the histories.
        let first_page =
            log.fetch_page(AuditQuery { limit: Some(1), ..Default::default() }).await?;
        let head = first_page.head.context("reading the whole audit log needs an admin token")?;
        if let Some(time_range_ms) = self.pending_leaves.time_range_ms.clone() {
            let streams = self.locate_streams(log, time_range_ms).await?;
            self.read_streams(log, streams, u64::MAX).await?;
        }
        if self.pending_leaves.leaf_count > 0 {
            let whole_log =
                Stream { query: create_query(None, None), end_ms: u64::MAX, may_end_early: false };
            self.read_streams(log, vec![whole_log], head.record_count).await?;
        }
        Ok(())
    }

    /// Splits `time_range_ms` into streams, with a cursor that skips most earlier records.
    async fn locate_streams(
        &mut self,
        log: &impl AuditLog,
        Range { start, end }: Range<u64>,
    ) -> Result<Vec<Stream>> {
        let start = start.saturating_sub(START_MARGIN_MS);
        let mut cursor = None;
        loop {
            let query = AuditQuery { limit: Some(1), ..create_query(Some(start), cursor) };
            let page = log.fetch_page(query).await?;
            let Some(next_cursor) = page.next_cursor.filter(|_| page.records.is_empty()) else {
                break;
            };
            cursor = Some(next_cursor);
            let megabytes = next_cursor / 1_000_000;
            self.progress.print_if_due(format_args!("skipped {megabytes} MB of the audit log"));
        }
        let step_ms = end.saturating_sub(start) / STREAM_COUNT;
        let streams = (0..STREAM_COUNT).map(|index| {
            let since_ms = start + index * step_ms;
            let is_last = index + 1 == STREAM_COUNT;
            let end_ms = if is_last { end + END_MARGIN_MS } else { since_ms + step_ms };
            Stream { query: create_query(Some(since_ms), cursor), end_ms, may_end_early: is_last }
        });
        Ok(streams.collect())
    }

    /// Reads until all `streams` have ended, or `max_record_count` is reached.
    async fn read_streams(
        &mut self,
        log: &impl AuditLog,
        streams: Vec<Stream>,
        max_record_count: u64,
    ) -> Result<()> {
        // Each page is a task, so that pages are parsed in parallel, and while others are matched.
        let fetch_page = |stream: Stream| {
            let log = log.clone();
            async move { (log.fetch_page(stream.query.clone()).await, stream) }
        };
        let mut fetches: JoinSet<_> = streams.into_iter().map(fetch_page).collect();
        let mut record_count = 0;
        while let Some(fetch) = fetches.join_next().await {
            let (page, mut stream) = fetch?;
            let page = page?;
            ensure!(page.head.is_some(), "reading the whole audit log needs an admin token");
            record_count += page.records.len() as u64;
            let has_ended = page.next_cursor.is_none()
                || record_count >= max_record_count
                || stream.may_end_early && self.pending_leaves.leaf_count == 0
                || page.records.last().is_some_and(|record| get_time_ms(record) >= stream.end_ms);
            if !has_ended {
                stream.query.cursor = page.next_cursor;
                fetches.spawn(fetch_page(stream));
            }
            self.add_audit_records(&page.records)?;
        }
        Ok(())
    }
}

impl AuditLog for Client {
    async fn fetch_page(&self, query: AuditQuery) -> Result<AuditPage> {
        self.search_audit(&query).await.context("cannot read the audit log")
    }
}

impl PendingLeaves {
    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Adds a leaf that was returned by a call during `time_range_us`, in Unix microseconds.
    pub fn insert_leaf(&mut self, key: u32, leaf_index: KeyLeafIndex, time_range_us: Range<i64>) {
        let bitmap = self.bitmaps.entry((key, leaf_index / 64)).or_default();
        self.leaf_count += !*bitmap >> (leaf_index % 64) & 1;
        *bitmap |= 1 << (leaf_index % 64);
        let [start, end] =
            [time_range_us.start, time_range_us.end].map(|time_us| time_us.max(0) as u64 / 1000);
        let range = self.time_range_ms.get_or_insert(start..end);
        *range = range.start.min(start)..range.end.max(end);
    }

    pub fn remove_leaf(&mut self, key: u32, leaf_index: KeyLeafIndex) {
        if let Entry::Occupied(mut bitmap) = self.bitmaps.entry((key, leaf_index / 64)) {
            self.leaf_count -= *bitmap.get() >> (leaf_index % 64) & 1;
            *bitmap.get_mut() &= !(1 << (leaf_index % 64));
            if *bitmap.get() == 0 {
                bitmap.remove();
            }
        }
    }
}

fn create_query(since_ms: Option<u64>, cursor: Option<u64>) -> AuditQuery {
    AuditQuery { since_ms, cursor, limit: Some(MAX_AUDIT_PAGE_ITEM_COUNT), ..Default::default() }
}

fn get_time_ms(record: &AuditRecord) -> u64 {
    let (AuditRecord::Binding { time_ms, .. } | AuditRecord::Admin { time_ms, .. }) = record;
    *time_ms
}
