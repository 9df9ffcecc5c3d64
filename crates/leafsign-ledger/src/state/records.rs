//! The state machine's view of the archive.

use std::collections::BTreeMap;

use compact_str::CompactString;

use crate::storage::{Archive, BindingRecord, StorageError};

/// Kinds of archive blobs.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[repr(u8)]
pub enum BlobKind {
    /// Subtree roots: those of a top tree, or of one slice of a signing tree.
    Summary = 1,
    Certificate = 2,
    /// An encoded `AuditRecord::Admin`.
    AdminAction = 3,
    /// The leaf hashes of one subtree.
    Leaves = 4,
}

/// Append-only storage of everything that grows with the number of signatures.
pub trait Records {
    fn find_binding(
        &self,
        team_id: u32,
        key_id: u64,
        request_id: &str,
    ) -> Result<Option<BindingRecord>, StorageError>;
    fn append_binding(&mut self, record: &BindingRecord) -> Result<(), StorageError>;
    /// Warms the caches for the lookups of these `(team_id, key_id, request_id)`.
    fn prefetch_bindings(&self, _requests: &mut dyn Iterator<Item = (u32, u64, &str)>) {}
    /// Returns the blob's offset.
    fn append_blob(&mut self, kind: BlobKind, bytes: &[u8]) -> Result<u64, StorageError>;
}

impl Records for Archive {
    fn find_binding(
        &self,
        team_id: u32,
        key_id: u64,
        request_id: &str,
    ) -> Result<Option<BindingRecord>, StorageError> {
        Archive::find_binding(self, team_id, key_id, request_id)
    }

    fn append_binding(&mut self, record: &BindingRecord) -> Result<(), StorageError> {
        Archive::append_binding(self, record)
    }

    fn prefetch_bindings(&self, requests: &mut dyn Iterator<Item = (u32, u64, &str)>) {
        Archive::prefetch_bindings(self, requests);
    }

    fn append_blob(&mut self, kind: BlobKind, bytes: &[u8]) -> Result<u64, StorageError> {
        Archive::append_blob(self, kind as u8, bytes)
    }
}

/// Bindings of uncommitted entries, so that a copy of the state can apply them without changing the archive.
#[derive(Default)]
pub struct RecordsOverlay {
    bindings: BTreeMap<(u32, u64, CompactString), BindingRecord>,
}

struct OverlaidRecords<'a> {
    overlay: &'a mut RecordsOverlay,
    base: &'a dyn Records,
}

impl RecordsOverlay {
    /// Returns records that read from `base` and write to this overlay.
    pub fn wrap_records<'a>(&'a mut self, base: &'a dyn Records) -> impl Records + 'a {
        OverlaidRecords { overlay: self, base }
    }
}

impl Records for OverlaidRecords<'_> {
    fn find_binding(
        &self,
        team_id: u32,
        key_id: u64,
        request_id: &str,
    ) -> Result<Option<BindingRecord>, StorageError> {
        match self.overlay.bindings.get(&(team_id, key_id, request_id.into())) {
            Some(record) => Ok(Some(record.clone())),
            None => self.base.find_binding(team_id, key_id, request_id),
        }
    }

    fn append_binding(&mut self, record: &BindingRecord) -> Result<(), StorageError> {
        self.overlay
            .bindings
            .insert((record.team_id, record.key_id, record.request_id.clone()), record.clone());
        Ok(())
    }

    /// Discards the blob: applying an entry never reads one.
    fn append_blob(&mut self, _kind: BlobKind, _bytes: &[u8]) -> Result<u64, StorageError> {
        Ok(0)
    }
}
