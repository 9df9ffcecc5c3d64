//! Checks a replay against the records that release 0.1.0 appended after its checkpoint.
//!
//! The log does not say which requests got a leaf, so the replay looks each one up in the archive.
//! If a misdirected write has replaced a binding there, the replay would bind its retry again, and
//! give each later request another leaf than its client has a signature of. So it relies on a failed
//! lookup only if the archive has the checkpoint's audit hash. Otherwise it follows these records.

use leafsign_protocol::{KeyId, TeamId};

use super::entry::SignRequest;
use crate::storage::{Archive, ArchiveRecord, StorageError, parse_records_at};

pub struct ReleasedTail {
    /// The archive's length at the checkpoint.
    start_offset: u64,
    /// Valid records. The release did not sync them, so they can end before the log does.
    records: Vec<u8>,
}

impl ReleasedTail {
    /// Keeps the valid records at the start of `bytes`, which were read at `start_offset`.
    pub fn new(start_offset: u64, mut bytes: Vec<u8>) -> Self {
        let last_record = parse_records_at(&bytes, start_offset).flatten().last();
        bytes.truncate(last_record.map_or(0, |(range, _)| range.end));
        Self { start_offset, records: bytes }
    }

    /// Returns whether the release bound `request` at `offset`. Fails if these records end before.
    pub fn has_binding(
        &self,
        offset: u64,
        (team_id, key_id): (TeamId, KeyId),
        request: &SignRequest,
    ) -> Result<bool, StorageError> {
        let records = self.records.get((offset - self.start_offset) as usize..).unwrap_or_default();
        match parse_records_at(records, offset).next() {
            Some(Ok((_, ArchiveRecord::Binding(binding)))) => Ok(binding.team_id == team_id.0
                && binding.key_id == key_id.0
                && binding.request_id == request.request_id
                && binding.message_digest == request.message_digest),
            Some(Ok(_)) => Ok(false),
            Some(Err(_)) | None => Err(create_error(format!(
                "no record at offset {offset} shows whether request {:?} got a leaf",
                request.request_id
            ))),
        }
    }

    /// Fails unless the replay has appended all these records to `archive`.
    pub fn verify_replay(&self, archive: &Archive) -> Result<(), StorageError> {
        let reader = archive.create_reader();
        if !reader
            .read_raw(self.start_offset, archive.len(), usize::MAX)?
            .starts_with(&self.records)
        {
            let offset = self.start_offset;
            return Err(create_error(format!("the log gives other records after offset {offset}")));
        }
        Ok(())
    }
}

fn create_error(detail: String) -> StorageError {
    let detail = format!("its records lack the checkpoint's audit hash, and {detail}");
    StorageError::from_corruption("archive", detail)
}
