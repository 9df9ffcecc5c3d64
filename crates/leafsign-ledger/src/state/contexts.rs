//! Stores a job's claims and shared annotations once, instead of in each of its bindings.
//!
//! They are a blob, the *context*. The data of a binding's attribution is then the context's offset, and
//! the difference of its annotations from the context's. A retry needs neither, so a lost context costs
//! only the audit records that refer to it. Those all start in its segment, and in its hour.
//!
//! Which contexts are appended is part of cluster version 5, since every archive has the same bytes.

use std::collections::BTreeMap;

use leafsign_protocol::packing::{Unpacker, append_varint, take_varint};
use leafsign_protocol::{Attributes, TeamId, decode, encode};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::decision::SignItem;
use super::records::{BlobKind, Records};
use crate::storage::{BindingRecord, StorageError};

/// A context serves the bindings in one aligned range of this length: a segment, except in tests.
pub const CONTEXT_WINDOW_LEN: u64 = 32 << 20;
/// A quiet ledger takes months to fill a segment, and no replica may let a lost context change its appends.
const CONTEXT_PERIOD_MS: u64 = 3_600_000;
/// Bounds the state. A full table is emptied, and each job then appends its context again.
const MAX_CONTEXT_COUNT: usize = 16_384;
/// Added to a context's offset, so that its varint starts with a byte of at least 128. The data of earlier
/// cluster versions starts with the count of its annotations, which is lower.
const OFFSET_BIAS: u64 = 128;
/// Tells apart the jobs that share a static token.
const JOB_ANNOTATION: &str = "commit";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Context {
    /// Those of the first binding that refers to it.
    pub annotations: Attributes,
    pub claims: Attributes,
}

/// The contexts that the next bindings can refer to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OpenContexts {
    /// The numbers of the window and of the period in which all of them were appended.
    scope: (u64, u64),
    /// With each one's offset.
    contexts: RedBlackTreeMapSync<JobId, (u64, Context)>,
}

/// Jobs with equal IDs share a context, which at worst costs bytes.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize,
)]
pub struct JobId {
    credential_id: u64,
    team_id: TeamId,
    /// The first 8 bytes of [`JOB_ANNOTATION`].
    commit_prefix: u64,
}

impl JobId {
    pub fn from_item(item: &SignItem) -> Self {
        let commit = item.annotations.get_bytes(JOB_ANNOTATION).unwrap_or_default();
        let commit_prefix = commit.iter().take(8).fold(0, |sum, byte| sum << 8 | u64::from(*byte));
        Self { credential_id: item.credential_id, team_id: item.team_id, commit_prefix }
    }
}

impl Context {
    /// Returns the offset of the context that `binding` refers to.
    pub fn find_offset(binding: &BindingRecord) -> Option<u64> {
        take_varint(&mut &binding.attribution.as_ref()?.data[..])?.checked_sub(OFFSET_BIAS)
    }

    /// Returns the annotations and the claims of `binding`, unless `contexts` lacks its context.
    pub fn expand_binding(binding: &BindingRecord, contexts: &BTreeMap<u64, Self>) -> Option<Self> {
        let data = binding.attribution.as_ref().map_or(&[][..], |attribution| &attribution.data);
        let Some(offset) = Self::find_offset(binding) else {
            return Some(decode(data).unwrap_or_default());
        };
        let (context, mut unpacker) = (contexts.get(&offset)?, Unpacker::new(data));
        take_varint(&mut unpacker.input)?;
        let annotations = Attributes::unpack_delta(&context.annotations, &mut unpacker)?;
        Some(Self { annotations, claims: context.claims.clone() })
    }
}

/// Appends the data of an attribution before cluster version 5, which refers to no context.
pub fn append_inline_data(data: &mut Vec<u8>, annotations: &Attributes, claims: &Attributes) {
    if !(annotations.is_empty() && claims.is_empty()) {
        data.extend_from_slice(annotations.as_encoded());
        data.extend_from_slice(claims.as_encoded());
    }
}

impl OpenContexts {
    /// Returns whether a binding at `archive_len` can refer to any of these contexts.
    pub(super) fn is_open(&self, archive_len: u64, wall_time_ms: u64) -> bool {
        compute_scope(archive_len, wall_time_ms) == self.scope
    }

    /// Returns the offset and the context of a job. Check [`Self::is_open`] first.
    pub(super) fn find_context(&self, job_id: &JobId) -> Option<&(u64, Context)> {
        self.contexts.get(job_id)
    }

    pub(super) fn get_context_count(&self) -> usize {
        self.contexts.size()
    }

    /// Appends a context for `item`, whose binding must be the next record. Returns its offset.
    pub fn append_context(
        &mut self,
        item: &SignItem,
        claims: &Attributes,
        wall_time_ms: u64,
        records: &mut Records<'_>,
    ) -> Result<u64, StorageError> {
        let context =
            Context { annotations: item.annotations.copy_unshared(), claims: claims.clone() };
        let offset = loop {
            let offset = records.append_blob(BlobKind::Context, &encode(&context))?;
            if offset / CONTEXT_WINDOW_LEN == records.get_archive_len() / CONTEXT_WINDOW_LEN {
                break offset;
            }
        };
        let scope = compute_scope(offset, wall_time_ms);
        if scope != self.scope || self.contexts.size() == MAX_CONTEXT_COUNT {
            *self = Self { scope, ..Self::default() };
        }
        self.contexts.insert_mut(JobId::from_item(item), (offset, context));
        Ok(offset)
    }

    /// Call it for each new token, which must not get the claims of a removed one with its ID.
    pub fn remove_credential(&mut self, credential_id: u64) {
        let jobs = self.contexts.range(JobId { credential_id, ..JobId::default() }..);
        let job_ids = jobs.map(|(id, _)| *id).take_while(|id| id.credential_id == credential_id);
        Vec::from_iter(job_ids).iter().for_each(|id| _ = self.contexts.remove_mut(id));
    }
}

fn compute_scope(offset: u64, wall_time_ms: u64) -> (u64, u64) {
    (offset / CONTEXT_WINDOW_LEN, wall_time_ms / CONTEXT_PERIOD_MS)
}

/// Appends the data of an attribution with `annotations`, whose context at `offset` has `base`.
pub fn append_reference(
    data: &mut Vec<u8>,
    offset: u64,
    base: &Attributes,
    annotations: &Attributes,
) {
    append_varint(data, offset + OFFSET_BIAS);
    annotations.pack_delta(base, data);
}
