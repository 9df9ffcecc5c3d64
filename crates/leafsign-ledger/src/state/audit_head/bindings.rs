//! The new bindings of one batch, with a single copy of what the requests of a job share.

use compact_str::CompactString;
use foldhash::HashMap;
use leafsign_protocol::Attributes;
use leafsign_protocol::packing::{append_bytes, append_varint};

use crate::state::contexts::JobId;
use crate::state::decision::{KeyIndex, SignItem};

/// The fields of an audit record that its item lacks.
#[derive(Clone, Debug)]
pub struct BindingSubject {
    pub team_name: CompactString,
    pub key_name: CompactString,
    pub claims: Attributes,
    /// The offset and the annotations of the open context that the bindings refer to.
    pub context: Option<(u64, Attributes)>,
}

#[derive(Clone, Debug, Default)]
pub struct BatchBindings {
    pub subjects: Vec<BindingSubject>,
    /// The index in `subjects` of each one whose context is still open.
    pub open_subjects: HashMap<(JobId, KeyIndex), usize>,
    /// The index of each binding's item, and that of its subject.
    pub indexes: Vec<(usize, usize)>,
    /// Of the latest binding, whose allocation the next one reuses.
    pub attribution_data: Vec<u8>,
}

impl BatchBindings {
    pub fn with_capacity(item_count: usize) -> Self {
        Self { indexes: Vec::with_capacity(item_count), ..Self::default() }
    }
}

/// The audit records of a batch. The thread that hashes them also expands them.
#[derive(Clone, Debug)]
pub struct BoundBatch {
    pub wall_time_ms: u64,
    pub items: Vec<SignItem>,
    pub bindings: BatchBindings,
}

impl BoundBatch {
    /// Passes to `visit` what `AuditHead::append_record` hashes for each binding, without building its
    /// `AuditRecord`.
    pub fn visit_encodings(&self, mut visit: impl FnMut(&[u8])) {
        const BINDING_VARIANT: u8 = 0;
        const IS_SOME: u8 = 1;
        let mut output = Vec::with_capacity(1024);
        for &(item_index, subject_index) in &self.bindings.indexes {
            let (item, subject) = (&self.items[item_index], &self.bindings.subjects[subject_index]);
            output.clear();
            output.push(BINDING_VARIANT);
            append_varint(&mut output, self.wall_time_ms);
            for text in [&*subject.team_name, &subject.key_name, &item.request_id] {
                append_bytes(&mut output, text.as_bytes());
            }
            append_varint(&mut output, item.verdict.get_new_leaf().expect("a binding has a leaf"));
            append_bytes(&mut output, &item.message_digest.0);
            output.push(IS_SOME);
            append_bytes(&mut output, &item.credential_id.to_be_bytes());
            output.extend_from_slice(item.annotations.as_encoded());
            output.extend_from_slice(subject.claims.as_encoded());
            visit(&output);
        }
    }
}
