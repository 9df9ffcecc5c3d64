//! The state's view of the archive.

use std::ops::Range;

use leafsign_protocol::{KeyId, TeamId};

use crate::storage::{
    Archive, ArchiveRecord, BindingRecord, CachedIdHash, HistoryHash, StorageError,
    parse_records_at,
};

const SCAN_BYTES: usize = 1 << 20;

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
    /// The first 8 bytes of the hashes of consecutive entries.
    EntryHashes = 5,
    /// The indexes and offsets of old trees of one key, and the hashes of their certificates.
    Trees = 6,
    /// The hashes of the certificates of trees that were archived without them.
    CertificateHashes = 7,
    /// The annotations and claims that later bindings refer to.
    Context = 8,
}

/// Append-only storage of everything that grows with the number of signatures.
pub enum Records<'a> {
    Archive(&'a mut Archive),
    /// For a speculative state: it stores nothing, and trusts the verdicts' lookups.
    Speculative,
}

impl Records<'_> {
    /// See [`Archive::find_binding_outside`].
    pub fn find_binding(
        &self,
        team_id: TeamId,
        key_id: KeyId,
        request_id: &str,
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>, StorageError> {
        match self {
            Self::Archive(archive) => {
                archive.find_binding_outside((team_id.0, key_id.0, request_id), ignored_ranges)
            }
            Self::Speculative => Ok(None),
        }
    }

    /// See [`Archive::list_unknown_ranges`].
    pub(super) fn list_unknown_ranges(&self) -> Vec<Range<u64>> {
        match self {
            Self::Archive(archive) => archive.list_unknown_ranges(),
            Self::Speculative => Vec::new(),
        }
    }

    /// Returns whether the record at `offset` has a placeholder, since no peer has supplied it.
    pub(super) fn is_lost(&self, offset: u64) -> bool {
        matches!(self, Self::Archive(archive) if archive.create_reader().is_lost(offset))
    }

    /// Returns the error for the placeholder at `offset`, and makes the scrub ask the peers for its records.
    pub(super) fn report_lost_record(&self, offset: u64) -> StorageError {
        let Self::Archive(archive) = self else {
            panic!("a speculative state has no placeholders")
        };
        archive.create_reader().report_placeholder(offset)
    }

    pub(super) fn get_archive_len(&self) -> u64 {
        match self {
            Self::Archive(archive) => archive.len(),
            Self::Speculative => 0,
        }
    }

    pub(super) fn is_speculative(&self) -> bool {
        matches!(self, Self::Speculative)
    }

    /// See [`Archive::set_history_hash`].
    pub(super) fn set_history_hash(&mut self, history_hash: Option<HistoryHash>) {
        if let Self::Archive(archive) = self {
            archive.set_history_hash(history_hash);
        }
    }

    pub(super) fn append_binding(
        &mut self,
        binding: &BindingRecord<&[u8]>,
        id_hash: CachedIdHash,
        is_compact: bool,
    ) -> Result<(), StorageError> {
        match self {
            Self::Archive(archive) => archive.append_hashed_binding(binding, id_hash, is_compact),
            Self::Speculative => Ok(()),
        }
    }

    /// Returns the blob's offset.
    pub(super) fn append_blob(
        &mut self,
        kind: BlobKind,
        bytes: &[u8],
    ) -> Result<u64, StorageError> {
        match self {
            Self::Archive(archive) => archive.append_blob(kind as u8, bytes),
            Self::Speculative => Ok(0),
        }
    }

    pub(super) fn read_blob(&self, kind: BlobKind, offset: u64) -> Result<Vec<u8>, StorageError> {
        match self {
            Self::Archive(archive) => archive.read_blob_of_kind(offset, kind as u8),
            Self::Speculative => panic!("a speculative state has no blobs"),
        }
    }

    pub(super) fn has_unverified_blob_bytes(
        &self,
        offset: u64,
        position: usize,
        expected: &[u8],
    ) -> bool {
        let Self::Archive(archive) = self else { return false };
        archive.create_reader().has_unverified_blob_bytes(offset, position, expected)
    }

    /// Visits the bindings of the earlier entries from `offset` on.
    pub(super) fn visit_bindings(
        &self,
        mut offset: u64,
        mut visit: impl FnMut(BindingRecord),
    ) -> Result<(), StorageError> {
        let Self::Archive(archive) = self else { return Ok(()) };
        let reader = archive.create_reader();
        while offset < reader.get_flushed_len() {
            let bytes = reader.read_raw(offset, reader.get_flushed_len(), SCAN_BYTES)?;
            for record in parse_records_at(&bytes, offset) {
                if let (_, ArchiveRecord::Binding(binding)) = record? {
                    visit(binding);
                }
            }
            offset += bytes.len() as u64;
        }
        Ok(())
    }
}
