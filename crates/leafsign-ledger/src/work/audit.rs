//! Audit searches. They read the archive beside the state machine, so they never delay signing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{ControlFlow, Range};

use leafsign_protocol::admin::{AdminReply, TokenRole};
use leafsign_protocol::audit::{
    AuditGap, AuditHistory, AuditPage, AuditQuery, AuditRecord, CredentialId,
};
use leafsign_protocol::limits::{DEFAULT_AUDIT_PAGE_ITEM_COUNT, MAX_AUDIT_PAGE_ITEM_COUNT};
use leafsign_protocol::{Refusal, TeamId, TokenHash, decode};

use super::snapshot::Snapshot;
use crate::state::{ADMIN_TEAM_ID, BlobKind, Context, Token};
use crate::storage::{
    ArchiveReader, ArchiveRecord, BindingRecord, EVENT_BLOB_KIND, SearchFilter, StorageError,
    has_placeholder,
};

/// Bounds the work of one page: this many bytes of the archive, or 512 scattered reads.
const MAX_READ_BYTES: u64 = 32 << 20;
/// A page ends once it holds this many bytes. JSON can take six times as many, and a client
/// accepts 32 MiB.
const MAX_PAGE_BYTES: usize = 3 << 20;
/// A record's digest and numbers.
const RECORD_OVERHEAD_BYTES: usize = 48;

const _: () = assert!(BlobKind::AdminAction as u8 == EVENT_BLOB_KIND);

/// Records, the cursor after them, and the lost context of some of them.
type Matches = (Vec<AuditRecord>, Option<u64>, Option<AuditGap>);

impl Snapshot {
    /// Returns one page. An admin's token sees all records, and any other its team's bindings.
    /// An approver who names a key that its team approves sees all bindings of that key.
    pub(super) fn search_audit(
        &self,
        archive: &ArchiveReader,
        token_hash: &TokenHash,
        query: &AuditQuery,
    ) -> Result<Result<AdminReply, Refusal>, StorageError> {
        let (team_id, filter) = match self.create_filter(token_hash, query) {
            Ok(checked) => checked,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if self.state.get_verifiable_prefix_len() > 0 && !archive.is_prefix_verified() {
            let detail = "its records without anchors are not verified yet".into();
            return Err(StorageError::Corrupt { file: "the archive".into(), detail });
        }
        let head = (team_id == ADMIN_TEAM_ID).then(|| self.state.audit_head.wait_for_head());
        let history = self.describe_history(team_id == ADMIN_TEAM_ID);
        let mut page =
            AuditPage { records: Vec::new(), next_cursor: None, head, gap: None, history };
        let Some(filter) = filter else { return Ok(Ok(AdminReply::Audit(page))) };
        let limit = query
            .limit
            .unwrap_or(DEFAULT_AUDIT_PAGE_ITEM_COUNT)
            .clamp(1, MAX_AUDIT_PAGE_ITEM_COUNT);
        let (mut range, mut next_gap) = (query.cursor.unwrap_or(0)..self.archive_len, None);
        // A page ends at the first accepted loss that may have matched, and the next starts after it.
        (page.records, page.next_cursor, page.gap) = loop {
            match self.read_records(archive, &filter, range.clone(), limit as usize) {
                Err(StorageError::DamagedRecord { offset, .. })
                    if range.contains(&offset)
                        && let Some(gap) = self.find_accepted_gap(archive, offset) =>
                {
                    (range.end, next_gap) = (offset, Some(gap));
                }
                // A context can start inside a placeholder.
                Err(StorageError::DamagedRecord { offset, .. }) if archive.is_lost(offset) => {
                    return Ok(Err(Refusal::RecordDamaged { offset }));
                }
                result => break result?,
            }
        };
        if let Some(gap) = next_gap.filter(|_| page.next_cursor.is_none()) {
            // A page has one gap, so after a lost context the next page reports this one.
            let cursor = gap.offset + if page.gap.is_none() { gap.byte_count } else { 0 };
            page.next_cursor = Some(cursor).filter(|it| *it < self.archive_len);
            page.gap = page.gap.or(next_gap);
        }
        Ok(Ok(AdminReply::Audit(page)))
    }

    /// A team needs it to notice a restore between two pages, but gets no head of all teams' records.
    fn describe_history(&self, has_heads: bool) -> Option<AuditHistory> {
        let (header, mut restores) =
            (&self.state.header, self.state.recovery.restore_boundaries.to_vec());
        if !has_heads {
            restores.iter_mut().for_each(|restore| restore.head = Default::default());
        }
        Some(AuditHistory {
            origin: header.origin.filter(|_| header.has_version_5())?.to_string(),
            end_cursor: self.archive_len,
            restores,
        })
    }

    /// Returns the first matches in `range`, and the start of the range that is left. A binding whose context
    /// is in an accepted loss has no annotations and no claims, and that loss is the page's gap.
    fn read_records(
        &self,
        archive: &ArchiveReader,
        filter: &SearchFilter,
        range: Range<u64>,
        limit: usize,
    ) -> Result<Matches, StorageError> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        let (mut contexts, mut failure, mut page_gap) = (BTreeMap::new(), None, None);
        let mut add_record = |mut record: ArchiveRecord<'_>| {
            if let Err(error) = load_context(archive, &record, &mut contexts) {
                let gap = match error {
                    StorageError::DamagedRecord { offset, .. } => {
                        self.find_accepted_gap(archive, offset)
                    }
                    _ => None,
                };
                if gap.is_none() || page_gap.is_some_and(|it| Some(it) != gap) {
                    failure = Some(error);
                    return ControlFlow::Break(());
                }
                page_gap = gap;
                if let ArchiveRecord::Binding(BindingRecord { attribution: Some(it), .. }) =
                    &mut record
                {
                    it.data.clear();
                }
            }
            let Some(record) = self.state.convert_to_audit_record(record, &contexts) else {
                return ControlFlow::Continue(());
            };
            byte_count += estimate_bytes(&record);
            if !records.is_empty() && (records.len() == limit || byte_count > MAX_PAGE_BYTES) {
                return ControlFlow::Break(());
            }
            records.push(record);
            ControlFlow::Continue(())
        };
        let next_cursor = archive.search(filter, range, MAX_READ_BYTES, &mut add_record)?;
        match failure {
            // The next page starts at the binding whose context has failed.
            Some(error) if records.is_empty() => Err(error),
            _ => Ok((records, next_cursor, page_gap)),
        }
    }

    /// Returns the consecutive placeholders from `offset` on, if an operator has accepted their loss.
    fn find_accepted_gap(&self, archive: &ArchiveReader, offset: u64) -> Option<AuditGap> {
        // A replica that has just copied the archive lists its placeholders only at its next scrub.
        let read_end = |start: &u64| {
            let record = archive.read_raw(*start, self.archive_len, 0).ok()?;
            has_placeholder(&record, *start).then_some(start + record.len() as u64)
        };
        let listed_end = archive.get_lost_ranges().get(&offset).map(|range| range.end);
        let end =
            listed_end.or_else(|| std::iter::successors(read_end(&offset), read_end).last())?;
        let is_accepted = self.state.accepted_losses.covers_range(&(offset..end));
        is_accepted.then_some(AuditGap { offset, byte_count: end - offset })
    }

    /// Returns the caller's team, and the filter unless no record that it may see can match.
    fn create_filter(
        &self,
        token_hash: &TokenHash,
        query: &AuditQuery,
    ) -> Result<(TeamId, Option<SearchFilter>), Refusal> {
        let state = &self.state;
        let Token { team_id: caller_id, role, .. } = *state.authenticate(token_hash)?;
        let digest = query.digest.as_deref().map(hex::FromHex::from_hex).transpose();
        let message_digest = digest.map_err(|_| {
            Refusal::InvalidRequest(
                "digest is invalid: use the message's SHA-256 as 64 hexadecimal digits".into(),
            )
        })?;
        let credential = query.credential.as_deref().map(CredentialId::parse).transpose()?;
        if let Some(cursor) = query.cursor.filter(|cursor| *cursor > self.archive_len) {
            let cause = format!("cursor {cursor} is past the end of the audit log");
            return Err(Refusal::InvalidRequest(cause));
        }
        let team_id =
            query.team.as_deref().map(|name| state.teams.find_with_deleted(name)).transpose();
        let key_index = query.key.as_deref().map(|name| state.find_key(name)).transpose();
        let is_approved_key = role == TokenRole::Approver
            && state.list_keys_approved_by(caller_id).any(|index| key_index == Ok(Some(index)));
        let own_team_id = (caller_id != ADMIN_TEAM_ID && !is_approved_key).then_some(caller_id);
        let filter = match (team_id, key_index) {
            (Ok(team_id), Ok(key_index))
                if own_team_id.zip(team_id).is_none_or(|(own, named)| own == named) =>
            {
                Some(SearchFilter {
                    team_id: own_team_id.or(team_id).map(|team_id| team_id.0),
                    key_id: key_index.map(|index| state.get_key(index).identity.id.0),
                    request_id: query.request_id.clone(),
                    message_digest,
                    leaf_index: query.leaf_index,
                    credential_id: credential.map(|id| id.0),
                    since_ms: query.since_ms,
                    until_ms: query.until_ms,
                })
            }
            _ => None,
        };
        Ok((caller_id, filter))
    }
}

/// Adds the context that `record` refers to, if any, to `contexts`.
fn load_context(
    archive: &ArchiveReader,
    record: &ArchiveRecord<'_>,
    contexts: &mut BTreeMap<u64, Context>,
) -> Result<(), StorageError> {
    if let ArchiveRecord::Binding(binding) = record
        && let Some(offset) = Context::find_offset(binding)
        && let Entry::Vacant(entry) = contexts.entry(offset)
    {
        let bytes = archive.read_blob_of_kind(offset, BlobKind::Context as u8)?;
        entry.insert(decode(&bytes).map_err(|_| archive.report_misplaced(offset))?);
    }
    Ok(())
}

fn estimate_bytes(record: &AuditRecord) -> usize {
    RECORD_OVERHEAD_BYTES
        + match record {
            AuditRecord::Binding { team, key, request_id, annotations, claims, .. } => {
                team.len()
                    + key.len()
                    + request_id.len()
                    + annotations.count_bytes()
                    + claims.count_bytes()
            }
            AuditRecord::Admin { actor, action, .. } => actor.len() + action.len(),
        }
}
