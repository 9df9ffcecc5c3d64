//! Writes the log with group commit: one fsync covers every append that came before it, and the
//! latest commit.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::Mark;

use super::Completion;
use super::jobs::{Job, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::consensus::Entry;
use crate::disk::{self, HistoryEpochs, Metadata};
use crate::storage::{FileSystem, RaftLog};

/// After a shorter fsync, the heads' writes outlast any wait that would pay off.
const MIN_SLOW_SYNC_DURATION: Duration = Duration::from_millis(8);
const MAX_COMMIT_WAIT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub enum LogTask {
    Append {
        entry: Entry,
        truncation_count: u64,
        /// Like a following [`Self::SaveCommit`], which could miss this entry's fsync.
        commit: Option<Mark>,
    },
    /// Saves that this entry of the log is committed.
    SaveCommit(Mark),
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
    /// Of the last two fsyncs.
    sync_durations: [Duration; 2],
    /// The index of the last entry of the latest fsync, if that had one.
    synced_index: Option<u64>,
}

impl LogWriter {
    pub fn new(file_system: Arc<dyn FileSystem>, files: RaftLog) -> Self {
        Self { file_system, files, sync_durations: Default::default(), synced_index: None }
    }

    /// Records that [`Self::run_tasks`] took `duration`. Returns for how long the next call may wait while
    /// [`Self::awaits_commit`] holds.
    ///
    /// On a slow disk under load, an entry commits just after the next fsync has begun. Its reply would then
    /// wait for two more fsyncs instead of one.
    pub fn record_duration(&mut self, duration: Duration) -> Duration {
        self.sync_durations = [self.sync_durations[1], duration];
        match self.sync_durations[0].min(duration) {
            duration if duration < MIN_SLOW_SYNC_DURATION => Duration::ZERO,
            duration => (duration / 4).min(MAX_COMMIT_WAIT),
        }
    }

    /// Returns whether the log saves commits, and neither it nor `tasks` has that of the latest fsync's entries.
    pub fn awaits_commit(&self, tasks: &[LogTask]) -> bool {
        let commits = tasks.iter().filter_map(|task| match task {
            LogTask::Append { commit, .. } => *commit,
            LogTask::SaveCommit(commit) => Some(*commit),
            _ => None,
        });
        let saved_count = self.files.get_commit_count();
        let commit_count = commits.map(|mark| mark.position.index + 1).fold(saved_count, u64::max);
        saved_count > 0 && self.synced_index >= Some(commit_count)
    }

    /// Runs `tasks` in order. After an error the writer must not be used again, because a second
    /// fsync can succeed although the first one lost the data.
    pub fn run_tasks(
        &mut self,
        tasks: impl IntoIterator<Item = LogTask>,
        jobs: &mut Vec<Job>,
    ) -> Result<Vec<Completion>, ReplicaError> {
        let (mut completions, mut last_entry, mut commit) = (Vec::new(), None, None);
        for task in tasks {
            match task {
                LogTask::Append { entry, truncation_count, commit: later_commit } => {
                    self.files.append(entry.mark.position.index, &entry.bytes)?;
                    last_entry = Some((truncation_count, entry.mark));
                    commit = later_commit.or(commit);
                }
                LogTask::SaveCommit(mark) => commit = Some(mark),
                LogTask::Replace { next_index, entries, truncation_count } => {
                    disk::replace_entries(
                        &*self.file_system,
                        &mut self.files,
                        next_index,
                        &entries,
                    )?;
                    last_entry = entries.last().map(|entry| (truncation_count, entry.mark));
                }
                LogTask::Reset { next_index } => {
                    self.files.reset(next_index)?;
                    commit = None;
                }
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
                    disk::write_metadata(&*self.file_system, &Metadata::ELIGIBLE)?;
                    completions.push(Completion::QuorumEligible);
                }
                LogTask::RepairFiles => {
                    disk::repair_metadata(&*self.file_system, &Metadata::ELIGIBLE)?;
                    self.files.repair_manifest()?;
                }
                LogTask::Discard => {
                    disk::write_metadata(&*self.file_system, &Metadata::default())?;
                    self.files.reset(0)?;
                    commit = None;
                    completions.push(Completion::LogDiscarded);
                }
            }
        }
        self.synced_index = last_entry.map(|(_, mark)| mark.position.index);
        if last_entry.is_some() || commit.is_some() {
            self.files.sync_with_commit_count(commit.map_or(0, |mark| mark.position.index + 1))?;
            completions.insert(0, Completion::Synced { last_entry, commit });
        }
        Ok(completions)
    }
}
