//! Expands the archive's records to audit records, and recomputes the audit log's hash chain from them.

use std::collections::BTreeMap;

use leafsign_protocol::audit::{AuditHead, AuditRecord, CredentialId};
use leafsign_protocol::{KeyId, TeamId, decode};

use super::LedgerState;
use super::contexts::{CONTEXT_WINDOW_LEN, Context};
use super::records::BlobKind;
use crate::storage::ArchiveRecord;

/// A pass over the archive's records, in their order.
#[derive(Clone, Debug, Default)]
pub struct AuditScan {
    head: AuditHead,
    /// Those of the latest window, by offset.
    contexts: BTreeMap<u64, Context>,
}

impl LedgerState {
    /// Returns the audit record of a binding or an admin action of this history. `contexts` must have
    /// the one at [`Context::find_offset`].
    pub fn convert_to_audit_record(
        &self,
        record: ArchiveRecord<'_>,
        contexts: &BTreeMap<u64, Context>,
    ) -> Option<AuditRecord> {
        match record {
            ArchiveRecord::Binding(binding) => {
                let key_name = &self.find_key_by_id(KeyId(binding.key_id))?.identity.name;
                let team_id =
                    Some(TeamId(binding.team_id)).filter(|id| self.teams.contains(*id))?;
                let Context { annotations, claims } = Context::expand_binding(&binding, contexts)?;
                Some(AuditRecord::Binding {
                    time_ms: binding.wall_time_ms,
                    team: self.teams.get(team_id).name.clone(),
                    key: key_name.clone(),
                    request_id: binding.request_id.as_str().into(),
                    leaf_index: binding.leaf_index,
                    digest: binding.message_digest,
                    credential: binding.attribution.map(|it| CredentialId(it.credential_id)),
                    annotations,
                    claims,
                })
            }
            ArchiveRecord::Blob { kind, bytes } if kind == BlobKind::AdminAction as u8 => {
                decode(bytes).ok()
            }
            _ => None,
        }
    }

    /// Adds the record at `offset` to `scan`. A binding whose context is lost counts as lost.
    pub fn extend_audit_chain(&self, scan: &mut AuditScan, offset: u64, record: ArchiveRecord<'_>) {
        if let ArchiveRecord::Blob { kind, bytes } = record
            && kind == BlobKind::Context as u8
        {
            let window_start = offset / CONTEXT_WINDOW_LEN * CONTEXT_WINDOW_LEN;
            if scan.contexts.first_key_value().is_some_and(|(first, _)| *first < window_start) {
                scan.contexts.clear();
            }
            scan.contexts.extend(decode(bytes).map(|context| (offset, context)));
        } else if let Some(record) = self.convert_to_audit_record(record, &scan.contexts) {
            scan.head.append_record(&record);
        }
    }

    /// Fails unless `scan`, which covers the archive up to this state, has the state's head. Then the
    /// archive has every binding and admin action, in their order.
    pub fn verify_audit_chain(&self, scan: &AuditScan) -> Result<(), String> {
        let (head, expected) = (scan.head, self.audit_head.wait_for_head());
        let AuditHead { record_count, hash } = expected;
        if head == expected {
            return Ok(());
        }
        Err(format!(
            "the audit log's hash chain differs from the state's: the archive has {} audit records \
             with hash {}, expected {record_count} with hash {}",
            head.record_count,
            hex::encode(head.hash),
            hex::encode(hash)
        ))
    }
}
