//! Writes the log with group commit: one fsync covers every append that came before it.

use std::sync::Arc;

use super::Completion;
use super::jobs::{Job, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::consensus::Entry;
use crate::disk::{self, Damage, HistoryEpochs, Metadata};
use crate::storage::{FileSystem, RaftLog};

const ELIGIBLE_METADATA: Metadata = Metadata { is_quorum_eligible: true, damage: Damage::None };

#[derive(Clone, Debug)]
pub enum LogTask {
    Append {
        entry: Entry,
        truncation_count: u64,
    },
    /// Atomically replaces the entries from `next_index` on.
    Replace {
        next_index: u64,
        entries: Vec<Entry>,
        truncation_count: u64,
    },
    Reset {
        next_index: u64,
    },
    /// A checkpoint holds the entries before `next_index`.
    Purge {
        next_index: u64,
    },
    /// Like [`Self::Purge`], but leaves no byte of those entries in any file.
    Erase {
        next_index: u64,
    },
    /// Records that the disk holds its own promotion, and removes the quarantined files that
    /// this history replaces.
    SetQuorumEligible(HistoryEpochs),
    /// Rewrites an eligible disk's metadata and the log's manifest if they are damaged. Only a start
    /// reads them otherwise, and no checkpoint replaces them.
    RepairFiles,
    /// Withdraws the eligibility, and empties the log.
    Discard,
}

pub struct LogWriter {
    file_system: Arc<dyn FileSystem>,
    files: RaftLog,
}

impl LogWriter {
    pub fn new(file_system: Arc<dyn FileSystem>, files: RaftLog) -> Self {
        Self { file_system, files }
    }

    /// Runs `tasks` in order. After an error the writer must not be used again, because a second
    /// fsync can succeed although the first one lost the data.
    pub fn run_tasks(
        &mut self,
        tasks: impl IntoIterator<Item = LogTask>,
        jobs: &mut Vec<Job>,
    ) -> Result<Vec<Completion>, ReplicaError> {
        let (mut completions, mut synced) = (Vec::new(), None);
        for task in tasks {
            match task {
                LogTask::Append { entry, truncation_count } => {
                    self.files.append(entry.mark.position.index, &entry.bytes)?;
                    synced = Some(Completion::Synced { truncation_count, mark: entry.mark });
                }
                LogTask::Replace { next_index, entries, truncation_count } => {
                    disk::replace_entries(
                        &*self.file_system,
                        &mut self.files,
                        next_index,
                        &entries,
                    )?;
                    let mark = entries.last().map(|entry| entry.mark);
                    synced = mark.map(|mark| Completion::Synced { truncation_count, mark });
                }
                LogTask::Reset { next_index } => self.files.reset(next_index)?,
                LogTask::Purge { next_index } => {
                    let deletion = self.files.purge_before(next_index);
                    jobs.push(Job::new(JobQueueKind::Checkpoint, |_| {
                        Ok(deletion.run().map(|()| JobOutput::None)?)
                    }));
                }
                LogTask::Erase { next_index } => {
                    disk::erase_entries(&*self.file_system, &mut self.files, next_index)?;
                    let has_quarantined_files = disk::has_quarantined_files(&*self.file_system)?;
                    completions.push(Completion::LogErased { has_quarantined_files });
                }
                LogTask::SetQuorumEligible(epochs) => {
                    self.files.create_sync_job().run()?;
                    disk::remove_replaced_files(&*self.file_system, epochs)?;
                    disk::write_metadata(&*self.file_system, &ELIGIBLE_METADATA)?;
                    completions.push(Completion::QuorumEligible);
                }
                LogTask::RepairFiles => {
                    disk::repair_metadata(&*self.file_system, &ELIGIBLE_METADATA)?;
                    self.files.repair_manifest()?;
                }
                LogTask::Discard => {
                    disk::write_metadata(&*self.file_system, &Metadata::default())?;
                    self.files.reset(0)?;
                    completions.push(Completion::LogDiscarded);
                }
            }
        }
        if synced.is_some() {
            self.files.create_sync_job().run()?;
        }
        Ok(synced.into_iter().chain(completions).collect())
    }
}
