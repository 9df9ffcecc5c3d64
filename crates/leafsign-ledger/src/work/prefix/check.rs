//! Checks one copy of the prefix: its bindings and admin actions against the state's audit chain, its
//! trees against the keys, and its blocks of entry hashes against each other.
//!
//! Every read of the prefix is compared with the copy's hashes, so the verdict holds for those hashes
//! whatever happens to the files meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::trees::TreeCursor;
use super::{PrefixResult, PrefixTask};
use crate::state::{AuditScan, BlockScan};
use crate::storage::{ArchiveReader, BlockHashes, StorageError, parse_records_at};
use crate::work::Snapshot;
use crate::{KeyEncryptionKey, ReplicaError};

#[derive(Clone, Debug)]
pub struct PrefixCheck {
    /// The state has no head of the chain at the prefix's end, so the check reads up to this one.
    snapshot: Arc<Snapshot>,
    hashes: BlockHashes,
    substitutes: BTreeMap<u64, Bytes>,
    /// The start of the next record.
    offset: u64,
    audit_scan: AuditScan,
    block_scan: BlockScan,
    trees: TreeCursor,
}

impl PrefixCheck {
    pub fn new(
        snapshot: Arc<Snapshot>,
        hashes: BlockHashes,
        substitutes: BTreeMap<u64, Bytes>,
    ) -> Self {
        let (audit_scan, block_scan, trees) = Default::default();
        Self { snapshot, hashes, substitutes, offset: 0, audit_scan, block_scan, trees }
    }

    pub fn run_step(
        mut self: Box<Self>,
        archive: &ArchiveReader,
        vault: &KeyEncryptionKey,
        step_len: u64,
    ) -> Result<PrefixResult, ReplicaError> {
        let digest = self.hashes.get_digest();
        let prefix_len = self.hashes.get_layout().get_prefix_len();
        let verdict = match self.check_next_part(archive, vault, step_len) {
            Ok(None) => return Ok(PrefixResult::Continues(PrefixTask::Check(self))),
            Ok(Some(verdict)) => verdict,
            Err(ReplicaError::Storage(error)) => match *error {
                StorageError::DamagedRecord { offset, ref detail } => {
                    archive.suspect_record(offset);
                    // Damage after the prefix says nothing about this copy.
                    let is_anchored = offset >= prefix_len;
                    if is_anchored && self.offset < self.snapshot.archive_len {
                        let task = PrefixTask::Check(self);
                        return Ok(PrefixResult::Blocked { task, lost_offset: None });
                    }
                    Err(format!("the record at offset {offset} {detail}"))
                }
                // The archive was truncated for another history.
                StorageError::InvalidArgument(ref cause) => Err(cause.clone()),
                _ => return Err(ReplicaError::Storage(error)),
            },
            Err(error) => return Err(error),
        };
        Ok(PrefixResult::Checked { digest, verdict })
    }

    /// Returns the verdict once there is one.
    fn check_next_part(
        &mut self,
        archive: &ArchiveReader,
        vault: &KeyEncryptionKey,
        step_len: u64,
    ) -> Result<Option<Result<(), String>>, ReplicaError> {
        let create_view = || archive.create_view(self.hashes.clone(), self.substitutes.clone());
        let Snapshot { state, archive_len, .. } = &*self.snapshot;
        let prefix_len = self.hashes.get_layout().get_prefix_len();
        if self.offset < *archive_len {
            let records = match self.offset < prefix_len {
                true => create_view().read_intact(self.offset, prefix_len, step_len as usize)?,
                // A placeholder for the blobs of trees leaves the chain intact.
                false => archive.read_intact(self.offset, *archive_len, step_len as usize)?,
            };
            // A failure must leave the scan at `self.offset`.
            let items = parse_records_at(&records, self.offset).collect::<Result<Vec<_>, _>>()?;
            for (range, record) in items {
                let offset = self.offset + range.start as u64;
                if offset < prefix_len && crate::storage::is_placeholder_frame(&records[range]) {
                    return Ok(Some(Err(format!("the record at offset {offset} is lost"))));
                }
                if offset < prefix_len {
                    state.history.extend_block_scan(&mut self.block_scan, offset, &record);
                }
                state.extend_audit_chain(&mut self.audit_scan, offset, record);
            }
            self.offset += records.len() as u64;
            return Ok(None);
        }
        let result = (state.verify_audit_chain(&self.audit_scan))
            .and_then(|()| state.history.verify_block_scan(&self.block_scan, prefix_len));
        if let Err(cause) = result {
            return Ok(Some(Err(cause)));
        }
        let view = create_view();
        let is_finished = self.trees.verify_next_trees(state, &view, vault, step_len)?;
        Ok(is_finished.then_some(Ok(())))
    }
}
