//! The jobs that verify the archive, and that write a peer's copy of damaged records.

use bytes::Bytes;

use super::applier::Applier;
use super::jobs::{Job, JobContext, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::storage::{ScrubCursor, StorageError};

impl Applier {
    /// Writes the index of the records that have no run, for a placeholder that its file does not cover.
    pub(super) fn save_tail_index(&mut self) -> Option<Job> {
        // An unfinished copy may be of another history.
        let sync_job =
            (self.archive.len() == self.archive_len).then(|| self.archive.create_tail_job())?;
        Some(Job::new(JobQueueKind::Checkpoint, move |_| {
            sync_job.run()?;
            Ok(JobOutput::None)
        }))
    }
}

impl Job {
    /// Verifies about `byte_count` bytes at `cursor`, and examines the reads that have failed.
    /// The records at `lost_offsets`, which no peer has supplied, get placeholders. Only the one at
    /// `unindexed_offset` gets one whose requests are unknown. A misplaced span among them that starts
    /// below `prefix_len` loses its checksum.
    pub fn scrub_archive(
        install_count: u64,
        mut cursor: ScrubCursor,
        byte_count: usize,
        lost_offsets: Vec<u64>,
        unindexed_offset: Option<u64>,
        prefix_len: u64,
    ) -> Self {
        Self::create_scrub_job(install_count, cursor, move |context| {
            let archive = context.get_archive();
            let mut has_new_placeholder = false;
            for &offset in &lost_offsets {
                if offset < prefix_len {
                    archive.discard_span_checksum(offset)?;
                }
                let result = match Some(offset) == unindexed_offset {
                    true => archive.insert_unknown_placeholders(offset),
                    false => archive.insert_placeholders(offset),
                };
                match result {
                    Err(error) if error.is_corruption() => {
                        tracing::error!(%error, offset, "the index of a damaged record is damaged too")
                    }
                    result => has_new_placeholder |= result?,
                }
            }
            if archive.has_retained_segments() {
                // The state is not replaced while this lock is held.
                let checkpoint_file = context.checkpoint_file.lock();
                if checkpoint_file.install_count == install_count {
                    archive.repair_from_retained()?;
                }
            }
            archive.scrub(&mut cursor, byte_count)?;
            archive.report_unrequested_records();
            let damaged_offsets = archive.list_damage()?;
            let unindexed_offset = (lost_offsets.into_iter()).find(|offset| {
                damaged_offsets.contains(offset) && !archive.is_placeholder(*offset)
            });
            Ok(JobOutput::Scrubbed {
                install_count,
                cursor,
                damaged_offsets,
                has_new_placeholder,
                unindexed_offset,
            })
        })
    }

    /// Replaces the damaged records from `offset` with `records`, and looks for further damage.
    pub fn repair_archive(
        install_count: u64,
        cursor: ScrubCursor,
        offset: u64,
        records: Bytes,
        is_verified: bool,
    ) -> Self {
        Self::create_scrub_job(install_count, cursor, move |context| {
            let archive = context.get_archive();
            // The state is not replaced while this lock is held, so the history is the peer's.
            let checkpoint_file = context.checkpoint_file.lock();
            let mut is_copy_valid = false;
            if checkpoint_file.install_count == install_count {
                let result = match is_verified {
                    true => archive.repair(offset, &records),
                    false => archive.repair_from_unverified(offset, &records),
                };
                match result {
                    Ok(()) => is_copy_valid = true,
                    Err(StorageError::InvalidArgument(cause)) => {
                        tracing::error!(offset, cause, "a peer's copy does not fit the archive")
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            drop(checkpoint_file);
            let damaged_offsets = archive.list_damage()?;
            // The peer can have the same damage, or a placeholder.
            if is_copy_valid && !damaged_offsets.contains(&offset) {
                tracing::warn!(offset, "repaired the archive from a peer's copy");
            }
            Ok(JobOutput::Scrubbed {
                install_count,
                cursor,
                damaged_offsets,
                has_new_placeholder: false,
                unindexed_offset: None,
            })
        })
    }

    /// A step that needs bytes which a partial archive lacks reports no damage, and the next repeats it.
    fn create_scrub_job(
        install_count: u64,
        cursor: ScrubCursor,
        run: impl FnOnce(&JobContext) -> Result<JobOutput, ReplicaError> + Send + 'static,
    ) -> Self {
        Self::new(JobQueueKind::Scrub, move |context| match run(context) {
            Err(error) if error.is_not_fetched() => Ok(JobOutput::Scrubbed {
                install_count,
                cursor,
                damaged_offsets: Default::default(),
                has_new_placeholder: false,
                unindexed_offset: None,
            }),
            result => result,
        })
    }
}
