//! Audit searches. They read the archive beside the state machine, so they never delay signing.

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use leafsign_protocol::admin::AdminReply;
use leafsign_protocol::audit::{AuditHead, AuditPage, AuditQuery, AuditRecord};
use leafsign_protocol::limits::{DEFAULT_AUDIT_PAGE_LEN, MAX_AUDIT_PAGE_LEN};
use leafsign_protocol::{Refusal, TeamId, decode};

use super::Node;
use crate::state::{BlobKind, create_audit_record};
use crate::storage::{ArchiveReader, Record, parse_records};

/// Archive bytes that one page scans at most.
const MAX_SCAN_LEN: u64 = 128 << 20;
const READ_LEN: usize = 1 << 20;

/// One page's view of the ledger.
struct Search {
    query: AuditQuery,
    digest: Option<[u8; 32]>,
    team_id: Option<TeamId>,
    team_names: Vec<CompactString>,
    key_names: BTreeMap<u64, CompactString>,
    head: AuditHead,
    archive: ArchiveReader,
    archive_len: u64,
}

impl Node {
    pub(super) async fn search_audit(
        self: &Arc<Self>,
        team_id: Option<TeamId>,
        query: AuditQuery,
    ) -> Result<AdminReply, Refusal> {
        let digest =
            query.digest.as_deref().map(hex::FromHex::from_hex).transpose().map_err(|_| {
                Refusal::InvalidRequest(
                    "digest is invalid: use the message's SHA-256 as 64 hexadecimal digits".into(),
                )
            })?;
        let _permit = self.searches.acquire().await;
        let search = {
            let machine = self.disk.machine.lock();
            Search {
                query,
                digest,
                team_id,
                team_names: machine.state.teams.list_names(),
                key_names: machine
                    .state
                    .keys
                    .values()
                    .map(|key| (key.id.0, key.name.clone()))
                    .collect(),
                head: machine.state.audit_head,
                archive: machine.archive.create_reader(),
                archive_len: machine.archive.len(),
            }
        };
        self.host.run_blocking(move || search.read_page()).await.map(AdminReply::Audit)
    }
}

impl Search {
    fn read_page(&self) -> Result<AuditPage, Refusal> {
        let limit = self.query.limit.unwrap_or(DEFAULT_AUDIT_PAGE_LEN).clamp(1, MAX_AUDIT_PAGE_LEN)
            as usize;
        let start = self.query.cursor.unwrap_or(0);
        // A cursor is user input, so a failed read here must not stop the replica.
        let refuse_cursor = |cause: String| {
            Refusal::InvalidRequest(format!(
                "cannot read the audit log from cursor {start}: {cause}"
            ))
        };
        if start > self.archive_len {
            return Err(refuse_cursor("it is past the end".into()));
        }
        let mut page = AuditPage {
            records: Vec::new(),
            next_cursor: None,
            head: self.team_id.is_none().then_some(self.head),
        };
        let mut offset = start;
        while offset < self.archive_len && offset - start < MAX_SCAN_LEN {
            let bytes = self
                .archive
                .read_raw(offset, self.archive_len, READ_LEN)
                .map_err(|error| refuse_cursor(error.to_string()))?;
            for parsed in parse_records(&bytes) {
                let (position, record) =
                    parsed.map_err(|error| refuse_cursor(error.to_string()))?;
                if page.records.len() == limit {
                    page.next_cursor = Some(offset + position as u64);
                    return Ok(page);
                }
                page.records
                    .extend(self.convert_record(record).filter(|record| self.matches(record)));
            }
            offset += bytes.len() as u64;
        }
        page.next_cursor = Some(offset).filter(|offset| *offset < self.archive_len);
        Ok(page)
    }

    /// Returns the audit record, if `record` is one and the caller may see it.
    fn convert_record(&self, record: Record<'_>) -> Option<AuditRecord> {
        match record {
            Record::Binding(binding)
                if self.team_id.is_none_or(|team_id| team_id.0 == binding.team_id) =>
            {
                let team_name = self.team_names.get(binding.team_id as usize)?;
                let key_name = self.key_names.get(&binding.key_id)?;
                Some(create_audit_record(binding, team_name, key_name))
            }
            Record::Blob { kind, bytes }
                if kind == BlobKind::AdminAction as u8 && self.team_id.is_none() =>
            {
                decode(bytes).ok()
            }
            _ => None,
        }
    }

    fn matches(&self, record: &AuditRecord) -> bool {
        let query = &self.query;
        let texts = [&query.team, &query.key, &query.request_id];
        let (time_ms, matches_fields) = match record {
            AuditRecord::Binding { time_ms, team, key, request_id, leaf_index, digest } => (
                *time_ms,
                self.digest.is_none_or(|expected| expected == *digest)
                    && query.leaf_index.is_none_or(|expected| expected == *leaf_index)
                    && texts.iter().zip([team, key, request_id]).all(|(expected, actual)| {
                        expected.as_deref().is_none_or(|expected| expected == actual.as_str())
                    }),
            ),
            AuditRecord::Admin { time_ms, .. } => (
                *time_ms,
                self.digest.is_none()
                    && query.leaf_index.is_none()
                    && texts.iter().all(|text| text.is_none()),
            ),
        };
        matches_fields
            && (query.since_ms.unwrap_or(0)..query.until_ms.unwrap_or(u64::MAX)).contains(&time_ms)
    }
}
