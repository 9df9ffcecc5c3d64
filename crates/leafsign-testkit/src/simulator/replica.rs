//! A machine that runs the production replica on its own paused tokio runtime.
//!
//! A frozen process is a runtime that is not stepped, and a crashed one a runtime that is dropped.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use leafsign_ledger::simulation::{AppliedEntry, MemoryImage};
use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_ledger::{Host, Replica, ReplicaError};
use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::{Address, ReplicaId, Slot};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::clock::Clock;
use super::history::Entry;
use super::settings::Settings;

pub struct ReplicaMachine {
    pub slot: Slot,
    pub disk: MemoryFileSystem,
    pub clock: Clock,
    /// The process does not run, or start, before this time.
    pub suspended_until_ms: u64,
    /// Counts the processes that were started.
    pub incarnation: u64,
    pub truth: ReplicaTruth,
    process: Option<Process>,
}

/// What the simulation did to a machine. The operator's assertions and the checks rely on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaTruth {
    /// The replica may have given up its Raft ID, and has not been ready since.
    pub may_lack_vote: bool,
    /// The disk went back in time, and the replica has not been ready under a new ID since.
    pub is_rolled_back: bool,
    /// The disk may not hold its own promotion.
    pub may_be_uncounted: bool,
    /// A file was damaged; a read may find it at any later time.
    pub is_corrupted: bool,
    /// Writes or syncs of the running process fail.
    pub is_disk_failing: bool,
    /// The Raft ID of the memory snapshot that the process resumed.
    pub resumed_id: Option<ReplicaId>,
    /// The wall clock went back with a memory snapshot, and is still behind.
    pub has_reverted_clock: bool,
    /// When the disk last lost data that it had synced.
    pub lost_data_at_ms: Option<u64>,
}

/// What a process did during one step.
#[derive(Default)]
pub struct StepOutput {
    pub entries: Vec<Entry>,
    /// Times that the replica skipped entries, by copying the state of a peer.
    pub catch_up_count: u32,
    /// Each frame, and whether it is a bulk frame.
    pub frames: Vec<(Address, Bytes, bool)>,
    /// `Ok` after a clean shutdown.
    pub exit: Option<Result<(), ReplicaError>>,
}

struct Process {
    host: Arc<SimulatedHost>,
    replica: Option<Replica>,
    started: oneshot::Receiver<Replica>,
    shutdown: Option<oneshot::Sender<()>>,
    inbox: Vec<(Address, Bytes)>,
    stepped_until_ms: u64,
    /// Whether timers count the time of a freeze, as after SIGSTOP and unlike after a suspend.
    counts_frozen_time: bool,
    runtime: Runtime,
}

struct SimulatedHost {
    max_job_delay_ms: u64,
    state: Mutex<HostState>,
}

struct HostState {
    rng: Rng,
    clock: Clock,
    /// Added to the delay of every blocking job.
    disk_delay_ms: u64,
    /// The start of the current step, in the runtime's time and in true time.
    step_start: (Instant, u64),
    disconnected_peers: Vec<Slot>,
    output: StepOutput,
}

impl ReplicaMachine {
    pub fn new(slot: Slot) -> Self {
        Self {
            slot,
            disk: MemoryFileSystem::new(),
            clock: Clock::default(),
            suspended_until_ms: 0,
            incarnation: 0,
            truth: ReplicaTruth { may_be_uncounted: true, ..ReplicaTruth::default() },
            process: None,
        }
    }

    pub fn has_process(&self) -> bool {
        self.process.is_some()
    }

    /// Starts a process on the disk, or resumes one from `image`.
    pub fn start_process(
        &mut self,
        settings: &Settings,
        now_ms: u64,
        mut rng: Rng,
        image: Option<MemoryImage>,
    ) {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs no resources");
        let counts_frozen_time = rng.bool();
        let step_start = (runtime.block_on(async { Instant::now() }), now_ms);
        let state = HostState {
            rng,
            clock: self.clock,
            disk_delay_ms: 0,
            step_start,
            disconnected_peers: Vec::new(),
            output: StepOutput::default(),
        };
        let max_job_delay_ms = settings.max_job_delay_ms;
        let host = Arc::new(SimulatedHost { max_job_delay_ms, state: Mutex::new(state) });

        let (started_sender, started) = oneshot::channel();
        let (shutdown, shutdown_receiver) = oneshot::channel();
        let (config, disk) = (settings.create_replica_config(self.slot), self.disk.clone());
        let task_host = host.clone();
        runtime.spawn(async move {
            let run = async {
                let (host, disk) = (task_host.clone(), Arc::new(disk));
                let replica = match image {
                    Some(image) => Replica::resume(config, host, disk, image).await?,
                    None => Replica::start(config, host, disk).await?,
                };
                let _ = started_sender.send(replica.clone());
                tokio::select! {
                    biased;
                    error = replica.wait_for_failure() => return Err(error),
                    _ = shutdown_receiver => replica.shut_down().await,
                }
                Ok(())
            };
            let exit = run.await;
            task_host.state.lock().output.exit = Some(exit);
        });
        self.incarnation += 1;
        self.process = Some(Process {
            host,
            replica: None,
            started,
            shutdown: Some(shutdown),
            inbox: Vec::new(),
            stepped_until_ms: now_ms,
            counts_frozen_time,
            runtime,
        });
    }

    /// Ends the process at once. Its unsynced writes stay in the page cache.
    pub fn kill_process(&mut self) {
        if let Some(process) = self.process.take() {
            let host = Arc::downgrade(&process.host);
            drop(process);
            assert_eq!(host.strong_count(), 0, "a reference cycle keeps a dead replica in memory");
        }
        self.disk = self.disk.deep_copy();
        self.truth.is_disk_failing = false;
        self.truth.resumed_id = None;
        self.truth.may_lack_vote = true;
    }

    /// Asks the process to shut down, as SIGTERM does.
    pub fn terminate_process(&mut self) {
        self.process.as_mut().and_then(|process| process.shutdown.take());
    }

    /// Queues a frame for the next step; it is lost if there is no process.
    pub fn receive_frame(&mut self, from: Address, frame: Bytes) {
        if let Some(process) = &mut self.process {
            process.inbox.push((from, frame));
        }
    }

    /// Delivers the queued frames, and runs the process from `now_ms` for `step_ms`.
    pub fn run_step(
        &mut self,
        now_ms: u64,
        step_ms: u64,
        disconnected_peers: Vec<Slot>,
    ) -> StepOutput {
        let Some(process) = &mut self.process else { return StepOutput::default() };
        let frozen_ms = now_ms - std::mem::replace(&mut process.stepped_until_ms, now_ms + step_ms);
        let skipped = Duration::from_millis(if process.counts_frozen_time { frozen_ms } else { 0 });
        process.replica = process.replica.take().or_else(|| process.started.try_recv().ok());
        process.runtime.block_on(async {
            let start = Instant::now() + skipped;
            {
                let mut state = process.host.state.lock();
                (state.clock, state.step_start) = (self.clock, (start, now_ms));
                state.disconnected_peers = disconnected_peers;
            }
            if !skipped.is_zero() {
                tokio::time::advance(skipped).await;
            }
            for (from, frame) in process.inbox.drain(..) {
                process
                    .replica
                    .iter()
                    .for_each(|replica| replica.handle_frame(from, frame.clone()));
            }
            tokio::time::sleep_until(start + Duration::from_millis(step_ms)).await;
        });
        std::mem::take(&mut process.host.state.lock().output)
    }

    /// Returns the status of a process that ran during the step that ended at `now_ms`.
    pub fn get_status(&self, now_ms: u64) -> Option<ReplicaStatus> {
        let process = self.process.as_ref().filter(|process| process.stepped_until_ms == now_ms)?;
        let _context = process.runtime.enter();
        Some(process.replica.as_ref()?.get_metrics().status)
    }

    /// Notes that the replica is ready under `id`, and returns whether it was not known to vote.
    pub fn record_readiness(&mut self, id: ReplicaId) -> bool {
        let is_terminating =
            self.process.as_ref().is_some_and(|process| process.shutdown.is_none());
        if self.truth.resumed_id == Some(id) || is_terminating {
            return false;
        }
        (self.truth.is_rolled_back, self.truth.may_be_uncounted) = (false, false);
        self.truth.resumed_id = None;
        std::mem::take(&mut self.truth.may_lack_vote)
    }

    /// Returns a bound for the gap that the process sees in its clocks if it next runs at `at_ms`.
    pub fn get_gap_ms(&self, at_ms: u64) -> u64 {
        self.process.as_ref().map_or(0, |process| {
            let known_offset_ms = process.host.state.lock().clock.wall_offset_ms;
            at_ms - process.stepped_until_ms + known_offset_ms.abs_diff(self.clock.wall_offset_ms)
        })
    }

    /// Delays each later fsync, and every other blocking job, of the running process.
    pub fn set_disk_delay(&self, delay_ms: u64) {
        let process = self.process.as_ref().expect("only a running replica has a disk delay");
        process.host.state.lock().disk_delay_ms = delay_ms;
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        self.process.as_ref()?.replica.as_ref()
    }
}

impl HostState {
    fn get_true_time_ms(&self) -> u64 {
        self.step_start.1 + self.step_start.0.elapsed().as_millis() as u64
    }
}

impl Host for SimulatedHost {
    fn get_wall_time_ms(&self) -> u64 {
        let state = self.state.lock();
        state.clock.get_wall_time_ms(state.get_true_time_ms())
    }

    fn get_monotonic_time(&self) -> Duration {
        let state = self.state.lock();
        state.clock.get_monotonic_time(state.get_true_time_ms())
    }

    fn fill_random(&self, output: &mut [u8]) {
        self.state.lock().rng.fill(output);
    }

    fn send_frame(&self, to: Address, frame: Bytes) {
        self.state.lock().output.frames.push((to, frame, false));
    }

    fn send_bulk_frame(&self, to: Slot, frame: Bytes) {
        self.state.lock().output.frames.push((Address::Replica(to), frame, true));
    }

    fn is_connected(&self, peer: Slot) -> bool {
        !self.state.lock().disconnected_peers.contains(&peer)
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let mut state = self.state.lock();
        let delay =
            Duration::from_millis(state.disk_delay_ms + state.rng.u64(..=self.max_job_delay_ms));
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            job();
        });
    }

    fn observe_entry(&self, entry: AppliedEntry<'_>) {
        self.state.lock().output.entries.push(Entry::from(entry));
    }

    fn observe_catch_up(&self) {
        self.state.lock().output.catch_up_count += 1;
    }
}
