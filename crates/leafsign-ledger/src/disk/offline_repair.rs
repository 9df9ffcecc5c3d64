//! Gives the data directory of a stopped replica the records that it lacks, from other directories.

use std::sync::Arc;

use leafsign_protocol::audit::AuditHead;
use leafsign_protocol::{Epoch, Mark};

use super::copy::{CopyProgress, open_archive};
use super::read_checkpoint;
use crate::ReplicaError;
use crate::consensus::Entry;
use crate::state::{CLUSTER_VERSION, LedgerState, Records};
use crate::storage::{
    Archive, Completion, FileSystem, RaftLog, RecordSource, SourceRepair, StorageError,
    StorageOptions,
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

/// What identifies the history of a source. The entries up to `mark` have appended `archive_len` bytes.
struct SourceHistory {
    origin: Option<Epoch>,
    last_restore: Option<Epoch>,
    mark: Mark,
    /// `None` without a checkpoint.
    audit_head: Option<AuditHead>,
    archive_len: u64,
}

impl StoppedDirectory {
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
    ) -> Result<Self, ReplicaError> {
        let (state, archive_len) =
            read_state(&**file_system)?.ok_or_else(|| refuse("it has no checkpoint"))?;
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
        let other = SourceHistory::read(&*file_system)?;
        if other.origin != self.state.header.origin {
            return Err(refuse("it is of another cluster"));
        }
        let SourceHistory { mark, archive_len: len, .. } = other;
        let records = Records::Archive(&mut self.archive);
        let has_mark = match self.state.history.contains(&mark, &records) {
            Err(error @ StorageError::Io { .. }) => return Err(error.into()),
            _ if mark.position.index >= self.state.history.get_next_index() => None,
            // The hash can be in a record that no disk has. One epoch has one committed entry at each position.
            result => (result.ok().flatten())
                .or(self.state.get_coverage().is_kept(mark.position).then_some(true))
                .or(self.is_restored_state(&other).then_some(true))
                .or(self.assumes_same_history.then_some(true)),
        };
        // Only a restore forks the committed entries.
        let is_same_branch =
            other.last_restore == self.state.header.last_restore && has_mark != Some(false);
        let is_copying = CopyProgress::read_file(&*file_system)?.is_some();
        let mut source = RecordSource { file_system, len };
        // Only committed entries append records, but a restore may have dropped those after `mark`.
        if is_same_branch && !is_copying {
            source.include_later_records(self.archive.get_segment_len())?;
        }
        Ok((source, has_mark.unwrap_or(is_same_branch)))
    }

    /// Returns whether a restore of this history has kept all records of `other`, and no later audit record.
    /// Every fork starts with its own audit record, so equal heads exclude another history.
    fn is_restored_state(&self, other: &SourceHistory) -> bool {
        let mut boundaries = self.state.recovery.restore_boundaries.iter();
        boundaries.any(|it| Some(it.head) == other.audit_head && other.archive_len <= it.cursor)
    }
}

impl SourceHistory {
    fn read(file_system: &dyn FileSystem) -> Result<Self, ReplicaError> {
        let Some((state, archive_len)) = read_state(file_system)? else {
            return Self::read_from_log(file_system);
        };
        Ok(Self {
            origin: state.header.origin,
            last_restore: state.header.last_restore,
            mark: state.history.get_mark().expect("a checkpoint has a mark"),
            audit_head: Some(state.audit_head.wait_for_head()),
            archive_len,
        })
    }

    /// Before its first checkpoint, a replica's log has every entry. The history of its first one has no
    /// record yet, so all records are later ones.
    fn read_from_log(file_system: &dyn FileSystem) -> Result<Self, ReplicaError> {
        let payloads = RaftLog::read_unpurged_records(file_system)?.into_iter();
        let marks = payloads.map(|payload| Ok(Entry::parse(payload.into())?.mark));
        let marks = marks.collect::<Result<Vec<_>, ReplicaError>>()?;
        let &mark =
            marks.first().ok_or_else(|| refuse("it has no checkpoint, and no log entry"))?;
        let last_epoch = marks.last().map(Mark::epoch);
        Ok(Self {
            origin: Some(mark.epoch()),
            last_restore: last_epoch.filter(|epoch| *epoch != mark.epoch()),
            mark,
            audit_head: None,
            archive_len: 0,
        })
    }
}

/// Returns the state of the checkpoint, and the length of its archive.
fn read_state(file_system: &dyn FileSystem) -> Result<Option<(LedgerState, u64)>, ReplicaError> {
    let Some(checkpoint) = read_checkpoint(file_system)? else { return Ok(None) };
    Ok(Some((LedgerState::decode(&checkpoint.state, CLUSTER_VERSION)?, checkpoint.archive_len)))
}

fn refuse(cause: &str) -> ReplicaError {
    ReplicaError::InvalidConfig(cause.into())
}
