//! Completes the data directory of a stopped partial copy from other directories of the same history.

use std::sync::Arc;

use super::copy::{CopyProgress, open_archive};
use super::read_checkpoint;
use crate::ReplicaError;
use crate::state::{CLUSTER_VERSION, LedgerState, Records};
use crate::storage::{
    Archive, Completion, CompletionSource, FileSystem, StorageError, StorageOptions,
};

/// A stopped partial copy, and the directories that can supply its old history.
pub struct PartialDirectory {
    state: LedgerState,
    archive: Archive,
    sources: Vec<CompletionSource>,
}

impl PartialDirectory {
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
    ) -> Result<Self, ReplicaError> {
        let (state, archive_len) = read_state(&**file_system)?;
        let archive = open_archive(file_system, options, archive_len, false)?;
        archive.plan_completion(&[])?;
        Ok(Self { state, archive, sources: Vec::new() })
    }

    /// Fails unless the records of the data directory `file_system` are of this history. Checksums cannot
    /// show that, since two histories have valid records at one offset.
    pub fn add_source(&mut self, file_system: Arc<dyn FileSystem>) -> Result<(), ReplicaError> {
        let (other, len) = read_state(&*file_system)?;
        let mark = other.history.get_mark().expect("a checkpoint has a mark");
        let records = Records::Archive(&mut self.archive);
        let has_mark = match self.state.history.contains(&mark, &records) {
            Err(error @ StorageError::Io { .. }) => return Err(error.into()),
            _ if mark.position.index >= self.state.history.get_next_index() => None,
            // The hash can be in a segment that no disk has.
            result => result.ok().flatten(),
        };
        // Only a restore forks the committed entries.
        let get_branch = |state: &LedgerState| (state.header.origin, state.header.last_restore);
        let is_same_branch = get_branch(&other) == get_branch(&self.state);
        if !has_mark.unwrap_or(is_same_branch) {
            return Err(refuse(match has_mark {
                Some(_) => "it holds another history",
                None => "it may hold another history: its latest restore or its cluster differs",
            }));
        }
        let is_copying = CopyProgress::read_file(&*file_system)?.is_some();
        let mut source = CompletionSource { file_system, len };
        // Only committed entries append records, but a restore may have dropped those after `mark`.
        if is_same_branch && !is_copying {
            source.include_later_records(self.archive.get_segment_len())?;
        }
        self.sources.push(source);
        Ok(())
    }

    pub fn plan_completion(&self) -> Result<Completion, ReplicaError> {
        Ok(self.archive.plan_completion(&self.sources)?)
    }

    /// Placeholders replace what no source has, so the operator must have accepted those bytes.
    pub fn complete_copy(self) -> Result<(), ReplicaError> {
        Ok(self.archive.complete_partial_copy(&self.sources)?)
    }
}

/// Returns the state of the checkpoint, and the length of its archive.
fn read_state(file_system: &dyn FileSystem) -> Result<(LedgerState, u64), ReplicaError> {
    let checkpoint = read_checkpoint(file_system)?.ok_or_else(|| refuse("it has no checkpoint"))?;
    Ok((LedgerState::decode(&checkpoint.state, CLUSTER_VERSION)?, checkpoint.archive_len))
}

fn refuse(cause: &str) -> ReplicaError {
    StorageError::InvalidArgument(cause.into()).into()
}
