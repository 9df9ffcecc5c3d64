//! A machine that runs the production replica, in place of its driver.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use leafsign_ledger::backup::{DirectoryStore, attach_backup};
use leafsign_ledger::consensus::Entry;
use leafsign_ledger::disk::{Disk, mark_damaged};
use leafsign_ledger::replica::{Action, Input, Now, Replica};
use leafsign_ledger::reservations::{StoreOperation, StoreRequest, StoreResponse};
use leafsign_ledger::storage::{Archive, FileSystem, MemoryFileSystem};
use leafsign_ledger::work::{ApplyTask, LogTask, Task};
use leafsign_ledger::{ReplicaConfig, ReplicaError};
use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Address, Mark, Priority, Slot};

use super::clock::Clock;
use super::history::History;
use super::settings::{Build, Settings};
use super::workers::{AppliedState, Workers, WorkersImage};

/// Polls at one instant after which the replica is taken to be in a busy loop.
const MAX_POLL_COUNT: usize = 10_000;

pub struct ReplicaMachine {
    pub slot: Slot,
    pub disk: MemoryFileSystem,
    pub clock: Clock,
    /// What the next process runs.
    pub build: Build,
    /// The stores in the next process's configuration.
    pub store_set: usize,
    /// The process does not run, or start, before this time.
    pub suspended_until_ms: u64,
    pub truth: ReplicaTruth,
    /// The last polled status, unless a fault has made it obsolete.
    pub status: Option<ReplicaStatus>,
    pub process: Option<Process>,
    /// The directory that its next process can read, after a restore in the background.
    pub backup: Option<MemoryFileSystem>,
}

/// What the simulation did to a machine. The checks rely on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaTruth {
    /// The replica has restarted or seen a clock gap, and has not been ready since.
    pub may_lack_vote: bool,
    /// The process has been ready with an entry that was logged after its start, and has seen no clock gap (S7).
    pub has_continuous_uptime: bool,
    /// When the process started, resumed, saw a clock gap, or lost its copy.
    pub started_at_ms: u64,
    /// The disk went back in time, and the replica has not been ready since.
    pub is_rolled_back: bool,
    /// The disk may not have caught up since it was emptied.
    pub may_be_ineligible: bool,
    /// A file was damaged; a read may find it at any later time.
    pub is_corrupted: bool,
    /// The applied state of the running process was altered in memory.
    pub is_altered: bool,
    /// Writes or syncs of the running process fail.
    pub is_disk_failing: bool,
    /// When the process resumed a memory image, until it has applied a later commit.
    pub resumed_at_ms: Option<u64>,
    /// When the disk last lost data that it had synced.
    pub lost_data_at_ms: Option<u64>,
}

pub struct Process {
    /// Differs for each start and each resume.
    pub id: u64,
    pub memory: Memory,
    pub workers: Workers,
    rng: Rng,
}

/// The memory of the event loop.
#[derive(Clone)]
pub struct Memory {
    pub replica: Replica,
    pub config: ReplicaConfig,
    inputs: Vec<Input>,
    /// Each operation in flight with its deadline, by its sequence.
    store_operations: BTreeMap<u64, (StoreRequest, Duration)>,
    is_terminating: bool,
    last_now: Now,
    /// The kernel's generator is in a snapshot too, so a resumed process repeats its random bytes.
    entropy_source: Rng,
}

#[derive(Clone)]
pub struct MemoryImage(Memory, WorkersImage);

/// What a process did during one step.
#[derive(Default)]
pub struct StepOutput {
    /// The entries that it gave to its log writer.
    pub logged_entries: Vec<Entry>,
    /// The entries that it gave to its applier.
    pub committed_marks: Vec<Mark>,
    pub applied_states: Vec<AppliedState>,
    pub frames: Vec<(Address, Priority, Bytes)>,
    pub store_requests: Vec<StoreRequest>,
    /// `Ok` after a clean shutdown.
    pub exit: Option<Result<(), ReplicaError>>,
}

impl ReplicaMachine {
    pub fn new(slot: Slot, build: Build, store_set: usize) -> Self {
        Self {
            slot,
            disk: MemoryFileSystem::new(),
            clock: Clock::default(),
            build,
            store_set,
            suspended_until_ms: 0,
            truth: ReplicaTruth { may_be_ineligible: true, ..ReplicaTruth::default() },
            status: None,
            process: None,
            backup: None,
        }
    }

    pub fn start_process(
        &mut self,
        settings: &Settings,
        now_ms: u64,
        mut rng: Rng,
    ) -> Result<(), ReplicaError> {
        self.truth.started_at_ms = now_ms;
        let mut config = settings.create_replica_config(self.slot, self.build, self.store_set);
        rng.fill(&mut config.storage.hash_seed);
        let disk: Arc<dyn FileSystem> = Arc::new(self.disk.clone());
        let Disk { metadata, state, archive, log_files, log } =
            Disk::open(&disk, &config.storage, config.max_cluster_version)?;
        self.attach_backup(&archive)?;
        let log = (log, log_files.get_commit_count());
        let workers = Workers::new(
            &config,
            disk,
            (log_files, (state, archive, 0)),
            rng.fork(),
            settings.max_job_delay_ms,
        )?;
        let now = read_now(self.clock, now_ms, &mut rng);
        let memory = Memory {
            replica: Replica::new(
                config.clone(),
                now,
                metadata,
                workers.applier.get_summary(),
                log,
            ),
            config,
            inputs: Vec::new(),
            store_operations: BTreeMap::new(),
            is_terminating: false,
            last_now: now,
            entropy_source: Rng::with_seed(now.entropy),
        };
        self.process = Some(Process { id: rng.u64(..), memory, workers, rng });
        Ok(())
    }

    fn attach_backup(&self, archive: &Archive) -> Result<(), ReplicaError> {
        let directory = self.backup.clone();
        attach_backup(archive, move |_| {
            let directory = directory.clone().ok_or("this machine has no backup")?;
            Ok(Arc::new(DirectoryStore(Arc::new(directory))))
        })
    }

    /// The disk must be the copy that was taken with `image`.
    pub fn resume_process(
        &mut self,
        settings: &Settings,
        now_ms: u64,
        MemoryImage(memory, image): MemoryImage,
        mut rng: Rng,
    ) {
        let disk = Arc::new(self.disk.clone());
        let workers =
            Workers::resume(&memory.config, disk, image, rng.fork(), settings.max_job_delay_ms);
        let workers = workers.expect("an image's disk is intact");
        (self.truth.resumed_at_ms, self.truth.started_at_ms) = (Some(now_ms), now_ms);
        self.process = Some(Process { id: rng.u64(..), memory, workers, rng });
    }

    /// Finishes the queued tasks, and copies the memory. Copy the disk afterwards.
    ///
    /// With a failing or damaged disk, or with altered memory, a task may not finish, so there is no image.
    pub fn take_image(&mut self, now_ms: u64) -> Option<MemoryImage> {
        let Process { memory, workers, .. } = self.process.as_mut().filter(|process| {
            let may_panic = self.truth.is_altered && process.workers.has_apply_tasks();
            !(self.truth.is_disk_failing || self.truth.is_corrupted || may_panic)
        })?;
        let mut completions = Vec::new();
        let image = workers.take_image(now_ms, &mut completions);
        memory.inputs.extend(completions.into_iter().map(Input::from));
        Some(MemoryImage(memory.clone(), image?))
    }

    /// Ends the process at once. Its unsynced writes stay in the page cache.
    pub fn kill_process(&mut self) {
        (self.process, self.status, self.disk) = (None, None, self.disk.deep_copy());
        self.truth = ReplicaTruth {
            is_altered: false,
            is_disk_failing: false,
            resumed_at_ms: None,
            may_lack_vote: true,
            has_continuous_uptime: false,
            ..self.truth
        };
    }

    /// Queues an input for the next step; it is lost if there is no process.
    pub fn receive_input(&mut self, input: Input) {
        if let Some(Process { memory, .. }) = &mut self.process {
            memory.is_terminating |= matches!(input, Input::ShutDown);
            memory.inputs.push(input);
        }
    }

    pub fn receive_frame(&mut self, from: Address, frame: &[u8]) {
        self.receive_input(
            Input::from_frame(from, Default::default, frame).expect("a node sends valid frames"),
        );
    }

    pub fn extend_store_timeout(&mut self, process_id: u64, sequence: u64, duration_ms: u64) {
        let process = self.process.as_mut().filter(|process| process.id == process_id);
        if let Some((_, deadline)) =
            process.and_then(|it| it.memory.store_operations.get_mut(&sequence))
        {
            *deadline += Duration::from_millis(duration_ms);
        }
    }

    pub fn receive_store_response(&mut self, process_id: u64, response: StoreResponse) {
        let process = self.process.as_mut().filter(|process| process.id == process_id);
        if process
            .and_then(|process| process.memory.store_operations.remove(&response.sequence))
            .is_some()
        {
            self.receive_input(Input::Store(response));
        }
    }

    /// Handles the queued inputs, the due timers, and the tasks that end at `now_ms`.
    pub fn run_step(&mut self, now_ms: u64) -> StepOutput {
        let mut output = StepOutput::default();
        let Some(process) = &mut self.process else { return output };
        let now = read_now(self.clock, now_ms, &mut process.rng);
        process.memory.expire_store_operations(now.monotonic);
        let (mut completions, mut actions) = (Vec::new(), Vec::new());
        for poll_count in 0.. {
            let Process { memory, workers, .. } = process;
            workers.run_tasks(now_ms, now_ms, &mut completions);
            memory.inputs.extend(completions.drain(..).map(Input::from));
            if output.exit.is_some()
                || (memory.inputs.is_empty() && now.monotonic < memory.replica.get_deadline())
            {
                break;
            }
            assert!(poll_count < MAX_POLL_COUNT, "{} is in a busy loop", self.slot);
            if memory.record_clocks(now) {
                (self.truth.may_lack_vote, self.truth.has_continuous_uptime) = (true, false);
                self.truth.started_at_ms = now_ms;
            }
            for input in memory.inputs.drain(..).chain([Input::Poll]) {
                memory.replica.handle_input(
                    Now { entropy: memory.entropy_source.u64(..), ..now },
                    input,
                    &mut actions,
                );
            }
            actions.drain(..).for_each(|action| process.run_action(now_ms, action, &mut output));
        }
        output.applied_states = std::mem::take(&mut process.workers.applied_states);
        if let Some(Err(error)) = &output.exit
            && error.is_corruption()
        {
            output.exit = output.exit.map(|result| mark_damaged(&self.disk).and(result));
        }
        output
    }

    pub fn is_running(&self, now_ms: u64) -> bool {
        self.process.is_some() && now_ms >= self.suspended_until_ms
    }

    /// Updates `status`, and returns whether the replica is ready and was not known to vote.
    pub fn poll_status(&mut self, now_ms: u64, history: &History) -> bool {
        let memory = self.process.as_ref().map(|process| &process.memory);
        // After a freeze, the status is old until the process has read its clocks.
        let memory = memory.filter(|memory| {
            self.clock.get_monotonic_time(now_ms)
                < memory.last_now.monotonic + Duration::from_millis(100)
        });
        self.status =
            memory.filter(|_| self.is_running(now_ms)).map(|memory| memory.replica.get_status());
        let applied = self.status.as_ref().and_then(|status| status.applied);
        let commit_time_ms = applied.and_then(|mark| history.get_entry(mark).committed_at_ms);
        let is_ready = |status: &ReplicaStatus| {
            status.readiness == Readiness::Ready && commit_time_ms > self.truth.resumed_at_ms
        };
        if !self.status.as_ref().is_some_and(is_ready)
            || memory.is_some_and(|memory| memory.is_terminating)
        {
            return false;
        }
        self.truth = ReplicaTruth {
            is_rolled_back: false,
            may_be_ineligible: false,
            resumed_at_ms: None,
            has_continuous_uptime: applied.is_some_and(|mark| {
                history.get_entry(mark).logged_at_ms > self.truth.started_at_ms
            }),
            ..self.truth
        };
        std::mem::take(&mut self.truth.may_lack_vote)
    }
}

impl Process {
    fn run_action(&mut self, now_ms: u64, action: Action, output: &mut StepOutput) {
        match action {
            _ if output.exit.is_some() => {}
            Action::Send { to, priority, frame } => output.frames.push((to, priority, frame)),
            Action::Run(task) => {
                match &task {
                    Task::Log(LogTask::Append { entry, .. }) => {
                        output.logged_entries.push(entry.clone())
                    }
                    Task::Log(LogTask::Replace { entries, .. }) => {
                        output.logged_entries.extend(entries.iter().cloned())
                    }
                    Task::Apply(ApplyTask::Apply(entries)) => {
                        output.committed_marks.extend(entries.iter().map(|entry| entry.mark))
                    }

                    _ => {}
                }
                self.workers.add_task(now_ms, task);
            }
            Action::Store(request) => {
                let deadline = self.memory.last_now.monotonic + request.timeout;
                self.memory.store_operations.insert(request.sequence, (request.clone(), deadline));
                output.store_requests.push(request);
            }
            Action::Metrics(_) => {}
            Action::Exit(result) => output.exit = Some(result),
        }
    }
}

impl Memory {
    pub fn list_pending_writes(&self) -> impl Iterator<Item = &StoreRequest> {
        let requests = self.store_operations.values().map(|(request, _)| request);
        requests.filter(|request| matches!(request.operation, StoreOperation::Write { .. }))
    }

    /// Returns whether the replica is about to see a gap in its clocks.
    fn record_clocks(&mut self, now: Now) -> bool {
        let earlier = std::mem::replace(&mut self.last_now, now);
        let monotonic_gap_ms = now.monotonic.abs_diff(earlier.monotonic).as_millis() as u64;
        now.wall_time_ms.abs_diff(earlier.wall_time_ms).max(monotonic_gap_ms)
            > self.config.timing.max_pause_ms
    }

    fn expire_store_operations(&mut self, now: Duration) {
        for (sequence, _) in
            self.store_operations.extract_if(.., |_, (_, deadline)| *deadline <= now)
        {
            let result = Err("no answer within the timeout".into());
            self.inputs.push(Input::Store(StoreResponse { sequence, result }));
        }
    }
}

fn read_now(clock: Clock, now_ms: u64, rng: &mut Rng) -> Now {
    Now {
        wall_time_ms: clock.get_wall_time_ms(now_ms),
        monotonic: clock.get_monotonic_time(now_ms),
        entropy: rng.u64(..),
    }
}
