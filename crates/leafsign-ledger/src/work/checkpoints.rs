//! Saves, exports and installs checkpoints. The state is encoded from a snapshot, while applying goes on.

use std::ops::Range;

use bytes::Bytes;
use leafsign_protocol::operator::{Checkpoint, OperatorError, OperatorReply};
use leafsign_protocol::{Address, Mark};
use sha2::{Digest, Sha256};

use super::Completion;
use super::applier::Applier;
use super::jobs::{Caller, CheckpointFile, Job, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::disk::{list_renamed_files, rename_discarded_segments, write_checkpoint};
use crate::state::{LedgerState, StateDigest};
use crate::storage::{ArchiveReader, StorageError};

impl Applier {
    /// Encodes the state after an entry at which every replica does so.
    pub(super) fn create_encode_job(&mut self) -> Result<Job, ReplicaError> {
        let archive_sync = self.archive.create_sync_job()?;
        let (state, archive_len, install_count) =
            (self.state.clone(), self.archive_len, self.install_count);
        Ok(Job::new(JobQueueKind::Checkpoint, move |_| {
            // A saved checkpoint must never name bytes that a power loss can take.
            archive_sync.run()?;
            let checkpoint = Checkpoint {
                mark: state.history.get_mark().expect("an entry was applied"),
                wall_time_ms: state.header.clock.wall_time_ms,
                archive_len,
                contains_base: true,
                state: state.encode(),
            };
            let digest = Sha256::digest(&checkpoint.state).into();
            let digest = StateDigest { mark: checkpoint.mark, digest };
            Ok(JobOutput::Encoded { install_count, checkpoint, digest })
        }))
    }

    /// Replaces the state with a later one whose archive is already appended, or with an empty one.
    /// A crash at any step leaves a directory that opens.
    pub(super) fn replace_state(
        &mut self,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Completion, ReplicaError> {
        if let Some(checkpoint) = checkpoint.filter(|it| it.archive_len < self.archive.len()) {
            return Err(create_divergence_error(checkpoint.archive_len));
        }
        let context = self.get_context();
        let mut checkpoint_file = context.checkpoint_file.lock();
        self.install_count += 1;
        *checkpoint_file =
            CheckpointFile { install_count: self.install_count, checkpoint: checkpoint.cloned() };
        if let Some(checkpoint) = checkpoint {
            assert!(self.archive.len() >= checkpoint.archive_len, "the copy is incomplete");
            self.state = LedgerState::decode(&checkpoint.state, self.max_version)?;
            // The promotion removes those files.
            let mut unreadable = Vec::new();
            for (prefix, _) in list_renamed_files(&*context.file_system)? {
                unreadable.push((self.archive.repair_from_renamed(&prefix)?, prefix));
            }
            self.archive.create_sync_job()?.run()?;
            write_checkpoint(&*context.file_system, Some(checkpoint))?;
            for (numbers, prefix) in unreadable {
                self.archive.retain_renamed(&prefix, &numbers)?;
            }
            self.forget_copy()?;
        } else {
            self.forget_copy()?;
            self.state = LedgerState::default();
            rename_discarded_segments(&*context.file_system)?;
            write_checkpoint(&*context.file_system, None)?;
            self.truncate_archive(0)?;
        }
        self.archive_len = self.archive.len();
        self.adopt_state()?;
        Ok(Completion::Replaced(self.get_summary()))
    }

    /// Returns the saved checkpoint. `base` is the mark of the checkpoint that the caller holds.
    pub(super) fn export_checkpoint(
        &mut self,
        caller: Caller,
        base: Option<Mark>,
    ) -> Result<Job, ReplicaError> {
        let install_count = self.install_count;
        let contains_base = match base.map_or(Ok(Some(true)), |base| self.contains(&base)) {
            // The caller asks again, until the record is fetched, is repaired or has a placeholder.
            Err(error @ (StorageError::DamagedRecord { .. } | StorageError::NotFetched { .. })) => {
                let result = Err(OperatorError::Unavailable(error.to_string()));
                let answer = JobOutput::Answer { install_count, caller, result };
                return Ok(Job::new(JobQueueKind::Export, move |_| Ok(answer)));
            }
            result => result? == Some(true),
        };
        Ok(Job::new(JobQueueKind::Export, move |context| {
            let file = context.checkpoint_file.lock();
            let checkpoint =
                file.checkpoint.clone().filter(|_| file.install_count == install_count);
            let Some(mut checkpoint) = checkpoint else {
                return Ok(create_answer(install_count, caller, None));
            };
            checkpoint.contains_base = contains_base && base <= Some(checkpoint.mark);
            Ok(JobOutput::Exported { install_count, caller, checkpoint })
        }))
    }

    /// Reads whole, verified records of the history that contains `checkpoint`. If the first may be
    /// misplaced, a peer gets them as a `Chunk`, which only its scrub uses.
    pub(super) fn read_archive(
        &mut self,
        caller: Caller,
        checkpoint: &Mark,
        range: Range<u64>,
    ) -> Result<Job, ReplicaError> {
        let (install_count, archive_len) = (self.install_count, self.archive_len);
        let is_available = self.contains(checkpoint)? == Some(true)
            && !range.is_empty()
            && range.end <= archive_len;
        Ok(Job::new(JobQueueKind::Export, move |context| {
            let (archive, mut reply) = (context.get_archive(), None);
            if is_available {
                reply = read_first_records(&archive, range.clone())?.map(OperatorReply::Archive);
                if reply.is_none() && matches!(caller.address, Address::Replica(_)) {
                    let records = archive.read_unverified_copy(range)?;
                    reply = (!records.is_empty()).then(|| OperatorReply::Chunk(records.into()));
                }
            }
            Ok(create_answer(install_count, caller, reply))
        }))
    }
}

impl Job {
    /// Writes the checkpoint file, unless a checkpoint was installed since `install_count`.
    pub fn save_checkpoint(install_count: u64, checkpoint: Checkpoint) -> Self {
        Self::new(JobQueueKind::Checkpoint, move |context| {
            let (mark, mut file) = (checkpoint.mark, context.checkpoint_file.lock());
            let saved_index = file.checkpoint.as_ref().map(|saved| saved.mark.position.index);
            if file.install_count == install_count && saved_index < Some(mark.position.index) {
                write_checkpoint(&*context.file_system, Some(&checkpoint))?;
                file.checkpoint = Some(checkpoint);
            }
            Ok(JobOutput::Saved { install_count, mark })
        })
    }

    /// Reads `range` of the bytes of the installed block hashes.
    pub fn read_block_hashes(install_count: u64, caller: Caller, range: Range<usize>) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let bytes =
                context.get_archive().get_installed_hashes().map(|it| it.hashes.as_bytes().clone());
            let chunk = bytes.filter(|bytes| range.end <= bytes.len()).map(|it| it.slice(range));
            Ok(create_answer(install_count, caller, chunk.map(OperatorReply::Chunk)))
        })
    }

    /// Reads `range` of an exported archive, without verifying it.
    pub fn read_chunk(install_count: u64, caller: Caller, range: Range<u64>) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let len = (range.end - range.start) as usize;
            let chunk = keep_io_error(context.get_archive().read_unverified(range.start, len))?;
            Ok(create_answer(install_count, caller, chunk.map(OperatorReply::Chunk)))
        })
    }
}

/// Returns the first records of `range` that are intact or placeholders, if there are any.
fn read_first_records(
    archive: &ArchiveReader,
    Range { start, end }: Range<u64>,
) -> Result<Option<Bytes>, StorageError> {
    if let Some(placeholder) = archive.read_placeholder_prefix(start..end) {
        return Ok(Some(placeholder.into()));
    }
    if let Some(placeholder) = archive.read_placeholder_suffix(start) {
        return Ok((start + placeholder.len() as u64 <= end).then(|| placeholder.into()));
    }
    let records = Bytes::from(archive.read_copy(start..end)?);
    Ok(Some(records).filter(|records| !records.is_empty()))
}

pub(super) fn create_answer(
    install_count: u64,
    caller: Caller,
    reply: Option<OperatorReply>,
) -> JobOutput {
    let error =
        || OperatorError::Unavailable("the replica does not hold this checkpoint's data".into());
    JobOutput::Answer { install_count, caller, result: reply.ok_or_else(error) }
}

pub(super) fn create_divergence_error(offset: u64) -> ReplicaError {
    ReplicaError::Inconsistent(format!(
        "its archive after offset {offset} differs from that of a majority of the replicas"
    ))
}

/// Returns `None` for a read that failed because of damage or its arguments.
pub(super) fn keep_io_error(
    result: Result<Vec<u8>, StorageError>,
) -> Result<Option<Bytes>, StorageError> {
    match result {
        Err(error @ StorageError::Io { .. }) => Err(error),
        result => Ok(result.ok().map(Bytes::from)),
    }
}
