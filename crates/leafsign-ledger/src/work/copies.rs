//! The records that a catch-up has copied beyond the state, until it installs their checkpoint.

use leafsign_protocol::Mark;

use super::applier::Applier;
use super::checkpoints::{create_divergence_error, keep_io_error};
use crate::ReplicaError;
use crate::disk::{CopyProgress, remove_copied_files};
use crate::storage::{StorageError, has_placeholder, skip_records, verify_received_records};

/// The free space beyond `min_free_bytes` that a copy needs for one append, its indexes and the log.
const COPY_MARGIN_SEGMENT_COUNT: u64 = 4;

impl Applier {
    /// Adds a peer's `records` at `offset`, and returns their end, or `None` if they are damaged.
    /// Given the `mark` of the checkpoint that they belong to, the copy can resume.
    ///
    /// The peer's are confirmed and this replica's may not be, so it fails if they differ (D4).
    pub(super) fn append_copy(
        &mut self,
        offset: u64,
        records: &[u8],
        mark: Option<Mark>,
    ) -> Result<Option<u64>, ReplicaError> {
        let held_len = records.len().min((self.archive.len() - offset) as usize);
        if held_len > 0 {
            if verify_received_records(records, offset).is_err() {
                return Ok(None);
            }
            let (reader, end) = (self.archive.create_reader(), self.archive.len());
            // The scrub repairs a damaged record.
            let own = keep_io_error(reader.read_raw(offset, end, held_len))?;
            let own = own
                .filter(|own| !has_placeholder(own, offset) && !has_placeholder(records, offset));
            if own.is_some_and(|own| own != records[..held_len]) {
                return Err(create_divergence_error(offset));
            }
        }
        self.free_disk_space()?;
        match self.archive.append_raw(&skip_records(records, offset, offset + held_len as u64)) {
            Err(StorageError::InvalidArgument(_)) => return Ok(None),
            result => result?,
        }
        // The state's own records count only once they have been compared.
        let archive_len = offset + records.len() as u64;
        if let Some(mark) = mark.filter(|_| archive_len > self.archive_len) {
            self.copy = Some(CopyProgress { mark, archive_len });
            // So a restart copies less than a segment again.
            let segment_len = self.archive.get_segment_len();
            if offset / segment_len != archive_len / segment_len {
                self.save_copy()?;
            }
        }
        Ok(Some(archive_len))
    }

    /// Keeps the copied records for the next catch-up, if that can resume after them.
    pub(super) fn suspend_copy(&mut self) -> Result<(), ReplicaError> {
        match self.copy {
            Some(copy) if copy.archive_len == self.archive.len() => self.save_copy(),
            _ => self.remove_copy(),
        }
    }

    /// The index must not find bindings that the state lacks, so this precedes any entry or lookup.
    pub(super) fn remove_copy(&mut self) -> Result<(), ReplicaError> {
        self.forget_copy()?;
        self.truncate_archive(self.archive_len)
    }

    /// Call it before the copied records are truncated, or after a checkpoint covers them.
    pub(super) fn forget_copy(&mut self) -> Result<(), ReplicaError> {
        self.copy = None;
        CopyProgress::remove_file(&*self.context.file_system)
    }

    /// Lets a simulator resume a memory snapshot whose state ends at `archive_len`, before `copy`.
    #[cfg(feature = "simulation")]
    pub fn adopt_copy(&mut self, copy: Option<CopyProgress>, archive_len: u64) {
        (self.copy, self.archive_len, self.unsaved) = (copy, archive_len, (0, archive_len));
    }

    fn save_copy(&mut self) -> Result<(), ReplicaError> {
        self.archive.sync_copy(self.archive_len)?;
        self.copy.map_or(Ok(()), |copy| copy.write_file(&*self.context.file_system))
    }

    /// A disk may lack the space for a quarantined archive and its copy.
    fn free_disk_space(&mut self) -> Result<(), ReplicaError> {
        let (file_system, segment_len) =
            (&*self.context.file_system, self.archive.get_segment_len());
        let segment_numbers = self.compared_segment_count..self.archive.len() / segment_len;
        let needed_bytes =
            self.min_free_bytes.saturating_add(COPY_MARGIN_SEGMENT_COUNT * segment_len);
        if !segment_numbers.is_empty() && file_system.get_free_bytes()? < needed_bytes {
            self.compared_segment_count = segment_numbers.end;
            self.archive.sync_copy(self.archive_len)?;
            remove_copied_files(file_system, segment_numbers)?;
        }
        Ok(())
    }
}
