//! A replica's log writer, applier and jobs. Each task runs inline, at the end of a seeded delay.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use leafsign_ledger::disk::CopyProgress;
use leafsign_ledger::state::LedgerState;
use leafsign_ledger::storage::{Archive, FileSystem, InstalledHashes, RaftLog};
use leafsign_ledger::work::{
    Applier, ApplyOutput, ApplyQueue, ApplyTask, BlockedTasks, Completion, Job, JobQueueKind,
    LogTask, LogWriter, Task,
};
use leafsign_ledger::{ReplicaConfig, ReplicaError};
use leafsign_protocol::{Mark, MessageDigest, encode};

pub struct Workers {
    pub applier: Applier,
    /// Added to each fsync of the log and to each checkpoint.
    pub disk_delay_ms: u64,
    /// The log writer finishes no task before this time.
    pub log_stalled_until_ms: u64,
    /// The same for the applier.
    pub applier_stalled_until_ms: u64,
    /// The same for the jobs of [`JobQueueKind::Idle`] that start before it.
    pub idle_jobs_stalled_until_ms: u64,
    /// The states that the applier has reached since they were last taken.
    pub applied_states: Vec<AppliedState>,
    log_writer: LogWriter,
    rng: Rng,
    max_delay_ms: u64,
    log_tasks: Vec<LogTask>,
    /// The start and the end of the running group commit, and the count of `log_tasks` in it.
    log_group: Option<(u64, u64, usize)>,
    /// See [`LogWriter::record_duration`].
    commit_deadline_ms: u64,
    apply_tasks: ApplyQueue,
    /// The time at which the applier finishes each of its next tasks.
    apply_end_times_ms: VecDeque<u64>,
    jobs: Vec<(u64, Job)>,
    /// That queue has one thread, so its jobs end in order.
    checkpoint_end_ms: u64,
    has_failed: bool,
}

/// What every replica must agree on after the entry at `mark`.
#[derive(Clone, Copy)]
pub struct AppliedState {
    pub mark: Mark,
    pub digest: MessageDigest,
    pub archive_len: u64,
    pub last_refused_index: Option<u64>,
    /// Whether a catch-up installed it.
    pub is_copied: bool,
}

/// The memory of idle workers that their disk does not hold.
#[derive(Clone)]
pub struct WorkersImage {
    state: LedgerState,
    archive_len: u64,
    install_count: u64,
    /// The archive's length with the records of an unfinished catch-up.
    copied_len: u64,
    copy: Option<CopyProgress>,
    /// The replica has dispatched their entries, and does not dispatch them again.
    blocked_tasks: BlockedTasks,
    /// The disk holds them only once the verification of the prefix has ended.
    installed_hashes: Option<InstalledHashes>,
}

impl Workers {
    pub fn new(
        config: &ReplicaConfig,
        disk: Arc<dyn FileSystem>,
        (log_files, applied): (RaftLog, (LedgerState, Archive, u64)),
        rng: Rng,
        max_delay_ms: u64,
    ) -> Result<Self, ReplicaError> {
        // Every job of a process, and of its copies, draws the same bytes, as after a VM's revert.
        let seed =
            u64::from_le_bytes(*config.storage.hash_seed.first_chunk().expect("it has 8 bytes"));
        Ok(Self {
            applier: Applier::new(config, disk.clone(), applied, move |output| {
                Rng::with_seed(seed).fill(output)
            })?,
            disk_delay_ms: 0,
            log_stalled_until_ms: 0,
            applier_stalled_until_ms: 0,
            idle_jobs_stalled_until_ms: 0,
            applied_states: Vec::new(),
            log_writer: LogWriter::new(disk, log_files),
            rng,
            max_delay_ms,
            log_tasks: Vec::new(),
            log_group: None,
            commit_deadline_ms: 0,
            apply_tasks: ApplyQueue::default(),
            apply_end_times_ms: VecDeque::new(),
            jobs: Vec::new(),
            checkpoint_end_ms: 0,
            has_failed: false,
        })
    }

    /// `disk` is a copy that was taken with `image`.
    pub fn resume(
        config: &ReplicaConfig,
        disk: Arc<dyn FileSystem>,
        image: WorkersImage,
        rng: Rng,
        max_delay_ms: u64,
    ) -> Result<Self, ReplicaError> {
        let log_files = RaftLog::open(disk.clone(), &config.storage)?;
        let mut archive = Archive::open(disk.clone(), &config.storage, image.copied_len)?;
        if let Some(InstalledHashes { hashes, is_accepted, .. }) = image.installed_hashes
            && archive.create_reader().get_installed_hashes().is_none()
        {
            archive.install_hashes(hashes, is_accepted)?;
        }
        let parts = (log_files, (image.state, archive, image.install_count));
        let mut workers = Self::new(config, disk, parts, rng, max_delay_ms)?;
        workers.applier.adopt_copy(image.copy, image.archive_len);
        workers.applier.adopt_blocked_tasks(image.blocked_tasks);
        Ok(workers)
    }

    /// Runs every queued task first, since a job cannot be copied. Returns `None` after a failure.
    pub fn take_image(
        &mut self,
        now_ms: u64,
        completions: &mut Vec<Completion>,
    ) -> Option<WorkersImage> {
        self.run_tasks(now_ms, u64::MAX, completions);
        self.checkpoint_end_ms = 0;
        let summary = self.applier.get_summary();
        (!self.has_failed).then(|| WorkersImage {
            state: self.applier.get_state().clone(),
            archive_len: summary.archive_len,
            install_count: summary.install_count,
            copied_len: self.applier.get_archive().len(),
            copy: summary.copy,
            installed_hashes: summary.prefix.and_then(|prefix| prefix.installed),
            blocked_tasks: self.applier.copy_blocked_tasks(),
        })
    }

    pub fn has_apply_tasks(&self) -> bool {
        !self.apply_end_times_ms.is_empty()
    }

    pub fn add_task(&mut self, now_ms: u64, task: Task) {
        match task {
            Task::Log(task) => self.log_tasks.push(task),
            Task::Apply(task) => {
                // Applying needs no fsync, so it is usually prompt.
                let delay_ms = if self.rng.u8(..8) == 0 { self.draw_delay_ms() } else { 0 };
                self.apply_end_times_ms.push_back(now_ms + delay_ms);
                self.apply_tasks.push_task(task);
            }
            Task::Job(job) => {
                let mut end_ms = now_ms + self.draw_delay_ms();
                if job.queue_kind == JobQueueKind::Checkpoint {
                    end_ms = self.checkpoint_end_ms.max(end_ms + self.disk_delay_ms);
                    self.checkpoint_end_ms = end_ms;
                } else if job.queue_kind == JobQueueKind::Idle {
                    end_ms = end_ms.max(self.idle_jobs_stalled_until_ms);
                }
                self.jobs.push((end_ms, job));
            }
        }
    }

    /// Runs the tasks that end by `due_ms`.
    pub fn run_tasks(&mut self, now_ms: u64, due_ms: u64, completions: &mut Vec<Completion>) {
        if !self.has_failed
            && let Err(error) = self.try_run_tasks(now_ms, due_ms, completions)
        {
            self.has_failed = true;
            completions.push(Completion::Failed(error));
        }
    }

    fn try_run_tasks(
        &mut self,
        now_ms: u64,
        due_ms: u64,
        completions: &mut Vec<Completion>,
    ) -> Result<(), ReplicaError> {
        let mut jobs = Vec::new();
        while due_ms >= self.log_stalled_until_ms && !self.log_tasks.is_empty() {
            if self.log_group.is_none()
                && due_ms < self.commit_deadline_ms
                && self.log_writer.awaits_commit(&self.log_tasks)
            {
                break;
            }
            let new_group =
                (now_ms, now_ms + self.disk_delay_ms + self.draw_delay_ms(), self.log_tasks.len());
            let (start_ms, end_ms, task_count) = *self.log_group.get_or_insert(new_group);
            if end_ms > due_ms {
                break;
            }
            self.log_group = None;
            completions
                .extend(self.log_writer.run_tasks(self.log_tasks.drain(..task_count), &mut jobs)?);
            let wait = self.log_writer.record_duration(Duration::from_millis(end_ms - start_ms));
            self.commit_deadline_ms = now_ms + wait.as_millis() as u64;
        }
        while due_ms >= self.applier_stalled_until_ms
            && self.apply_end_times_ms.pop_front_if(|end_ms| *end_ms <= due_ms).is_some()
        {
            let task = self.apply_tasks.pop_task().expect("each end time has a task");
            for output in self.run_apply_task(task)? {
                match output {
                    ApplyOutput::Completion(completion) => completions.push(*completion),
                    ApplyOutput::Job(job) => jobs.push(job),
                }
            }
        }
        jobs.into_iter().for_each(|job| self.add_task(now_ms, Task::Job(job)));
        for (_, job) in self.jobs.extract_if(.., |(end_ms, _)| *end_ms <= due_ms) {
            let queue_kind = job.queue_kind;
            completions.push(Completion::Job {
                queue_kind,
                output: job.run(&self.applier.get_context())?,
            });
        }
        Ok(())
    }

    fn run_apply_task(&mut self, task: ApplyTask) -> Result<Vec<ApplyOutput>, ReplicaError> {
        let is_copied = matches!(task, ApplyTask::Install(_));
        let (changes_state, mut outputs) =
            (is_copied || matches!(task, ApplyTask::Apply(_)), Vec::new());
        self.applier.run_task(task, &mut outputs)?;
        if changes_state {
            let (state, archive_len) =
                (self.applier.get_state(), self.applier.get_summary().archive_len);
            let leaves: Vec<_> = state.keys.iter().map(|key| &key.leaves).collect();
            let bytes =
                encode(&(archive_len, &state.audit_head, state.header, leaves, &state.sessions));
            self.applied_states.push(AppliedState {
                mark: state.history.get_mark().expect("an entry was applied"),
                digest: MessageDigest::from_message(&bytes),
                archive_len,
                last_refused_index: state.header.last_refused_index,
                is_copied,
            });
        }
        Ok(outputs)
    }

    fn draw_delay_ms(&mut self) -> u64 {
        self.rng.u64(..=self.max_delay_ms)
    }
}
