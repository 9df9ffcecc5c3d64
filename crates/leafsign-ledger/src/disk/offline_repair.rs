//! Gives the data directory of a stopped replica the records that it lacks, from other directories.

use std::sync::Arc;

use super::copy::{CopyProgress, open_archive};
use super::read_checkpoint;
use crate::ReplicaError;
use crate::state::{CLUSTER_VERSION, LedgerState, Records};
use crate::storage::{
    Archive, Completion, FileSystem, RecordSource, SourceRepair, StorageError, StorageOptions,
};

/// The data directory of a stopped replica.
pub struct StoppedDirectory {
    state: LedgerState,
    archive: Archive,
    /// The directories that can supply the old history of a partial copy.
    sources: Vec<RecordSource>,
    /// Whether the operator states that this history has a source's mark, if its own hash is unavailable.
    pub assumes_same_history: bool,
}

impl StoppedDirectory {
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
    ) -> Result<Self, ReplicaError> {
        let (state, archive_len) = read_state(&**file_system)?;
        let archive = open_archive(file_system, options, archive_len, false)?;
        Ok(Self { state, archive, sources: Vec::new(), assumes_same_history: false })
    }

    pub fn is_partial(&self) -> bool {
        self.archive.create_reader().find_partial_copy().is_some()
    }

    /// Repairs a whole archive from the data directory `file_system`. If a restore has dropped the end of
    /// that history, it takes only the records that both histories share.
    pub fn repair_from(
        &mut self,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<SourceRepair, ReplicaError> {
        let (source, is_same_history) = self.open_source(file_system)?;
        Ok(self.archive.repair_from_source(&source, is_same_history)?)
    }

    /// Adds a source of a partial copy. Fails unless the data directory `file_system` is of this history.
    pub fn add_source(&mut self, file_system: Arc<dyn FileSystem>) -> Result<(), ReplicaError> {
        let (source, true) = self.open_source(file_system)? else {
            return Err(refuse(
                "it may hold another history. Use data from after the ledger's latest restore. If it is the \
                 restore point of that restore, or an earlier point of that history, pass --assume-same-history",
            ));
        };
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

    /// Also returns whether all records of the source are of this history. Checksums cannot show that, since
    /// two histories have valid records at one offset.
    fn open_source(
        &mut self,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<(RecordSource, bool), ReplicaError> {
        let (other, len) = read_state(&*file_system)?;
        if other.header.origin != self.state.header.origin {
            return Err(refuse("it is of another cluster"));
        }
        let mark = other.history.get_mark().expect("a checkpoint has a mark");
        let records = Records::Archive(&mut self.archive);
        let has_mark = match self.state.history.contains(&mark, &records) {
            Err(error @ StorageError::Io { .. }) => return Err(error.into()),
            _ if mark.position.index >= self.state.history.get_next_index() => None,
            // The hash can be in a record that no disk has. One epoch has one committed entry at each position.
            result => (result.ok().flatten())
                .or(self.state.get_coverage().is_kept(mark.position).then_some(true))
                .or(self.assumes_same_history.then_some(true)),
        };
        // Only a restore forks the committed entries.
        let is_same_branch =
            other.header.last_restore == self.state.header.last_restore && has_mark != Some(false);
        let is_copying = CopyProgress::read_file(&*file_system)?.is_some();
        let mut source = RecordSource { file_system, len };
        // Only committed entries append records, but a restore may have dropped those after `mark`.
        if is_same_branch && !is_copying {
            source.include_later_records(self.archive.get_segment_len())?;
        }
        Ok((source, has_mark.unwrap_or(is_same_branch)))
    }
}

/// Returns the state of the checkpoint, and the length of its archive.
fn read_state(file_system: &dyn FileSystem) -> Result<(LedgerState, u64), ReplicaError> {
    let checkpoint = read_checkpoint(file_system)?.ok_or_else(|| refuse("it has no checkpoint"))?;
    Ok((LedgerState::decode(&checkpoint.state, CLUSTER_VERSION)?, checkpoint.archive_len))
}

fn refuse(cause: &str) -> ReplicaError {
    ReplicaError::InvalidConfig(cause.into())
}
