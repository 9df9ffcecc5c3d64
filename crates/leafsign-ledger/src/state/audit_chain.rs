//! Recomputes the audit log's hash chain from the archive's records.

use leafsign_protocol::audit::{AuditHead, AuditRecord};
use leafsign_protocol::{KeyId, TeamId, decode};

use super::records::BlobKind;
use super::{LedgerState, create_audit_record};
use crate::storage::Record;

impl LedgerState {
    /// Returns the audit record of a binding or an admin action of this history.
    pub fn convert_to_audit_record(&self, record: Record<'_>) -> Option<AuditRecord> {
        match record {
            Record::Binding(binding) => {
                let key_name = &self.find_key_by_id(KeyId(binding.key_id))?.identity.name;
                let team_id =
                    Some(TeamId(binding.team_id)).filter(|id| self.teams.contains(*id))?;
                Some(create_audit_record(binding, &self.teams.get(team_id).name, key_name))
            }
            Record::Blob { kind, bytes } if kind == BlobKind::AdminAction as u8 => {
                decode(bytes).ok()
            }
            _ => None,
        }
    }

    /// Adds `record` to `head`, if the audit log has records of its kind.
    pub fn extend_audit_chain(&self, head: &mut AuditHead, record: Record<'_>) {
        if let Some(record) = self.convert_to_audit_record(record) {
            head.append_record(&record);
        }
    }

    /// Fails unless `head`, which covers the archive up to this state, is the state's own. Then the
    /// archive has every binding and admin action, in their order.
    pub fn verify_audit_chain(&self, head: AuditHead) -> Result<(), String> {
        let AuditHead { record_count, hash } = self.audit_head;
        if head == self.audit_head {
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
