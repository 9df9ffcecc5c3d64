//! Runs a [`Replica`] on real threads, clocks and stores.
//!
//! One thread runs the step function, one the log writer and one the applier. Each job queue has
//! its own threads, and the stores' requests run on the caller's tokio runtime.

mod stores;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use leafsign_protocol::operator::{OperatorCertificate, RevokedCertificates};
use leafsign_protocol::{Address, Priority, ReplicaSet, Slot};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use self::stores::StoreClients;
use self::workers::Workers;
use crate::disk::{self, Disk};
use crate::replica::{Action, Input, Now, Replica};
use crate::storage::FileSystem;
use crate::timing::BATCH_INTERVAL;
use crate::work::{Applier, LogWriter, Metrics};
use crate::{ReplicaConfig, ReplicaError};

/// The longest time between two polls while inputs wait. A request needs a poll at each of its
/// steps, and the timers need one too.
const POLL_INTERVAL: Duration = BATCH_INTERVAL.checked_div(4).unwrap();

/// What a replica needs from its machine, beside its disk.
pub trait Host: Send + Sync + 'static {
    /// Returns Unix time in milliseconds.
    fn get_wall_time_ms(&self) -> u64;

    /// Returns time since an arbitrary start, including time spent suspended.
    fn get_monotonic_time(&self) -> Duration;

    /// Fills `output` from the operating system, never from state that a snapshot would copy.
    fn fill_random(&self, output: &mut [u8]);

    /// Sends a frame without blocking.
    fn send_frame(&self, to: Address, priority: Priority, frame: Bytes);

    /// Refuses the certificates that the log has revoked, without blocking.
    fn refuse_certificates(&self, logged: &Arc<[RevokedCertificates]>);

    /// Keeps a link to each of `replicas`, without blocking.
    fn connect_replicas(&self, replicas: &ReplicaSet);
}

/// The handle of a running replica.
#[derive(Clone)]
pub struct Driver {
    inputs: Sender<Input>,
    metrics_requests: Arc<Mutex<Vec<oneshot::Sender<Metrics>>>>,
    exit: watch::Receiver<Option<Result<(), ReplicaError>>>,
}

struct EventLoop {
    replica: Replica,
    host: Arc<dyn Host>,
    inputs: Receiver<Input>,
    workers: Workers,
    stores: StoreClients,
    metrics_requests: Arc<Mutex<Vec<oneshot::Sender<Metrics>>>>,
}

impl Driver {
    /// Opens the data directory, which blocks, and starts the threads. Needs a tokio runtime.
    pub fn start(
        mut config: ReplicaConfig,
        host: Arc<dyn Host>,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<Self, ReplicaError> {
        if let Some(description) = config.find_error() {
            return Err(ReplicaError::InvalidConfig(description));
        }
        let (sender, inputs) = unbounded();
        let stores = StoreClients::open(&config, sender.clone())?;
        host.fill_random(&mut config.storage.hash_seed);
        let Disk { metadata, state, archive, log_files, log } =
            Disk::open(&file_system, &config.storage, config.max_cluster_version)?;
        let random_source = host.clone();
        let applier =
            Applier::new(&config, file_system.clone(), (state, archive, 0), move |output| {
                random_source.fill_random(output)
            })?;
        let replica = Replica::new(config, read_now(&*host), metadata, applier.get_summary(), log);
        let workers =
            Workers::start(LogWriter::new(file_system.clone(), log_files), applier, &sender);
        let (metrics_requests, (exit_sender, exit)) =
            (Arc::<Mutex<_>>::default(), watch::channel(None));
        let event_loop = EventLoop {
            replica,
            host,
            inputs,
            workers,
            stores,
            metrics_requests: metrics_requests.clone(),
        };
        workers::spawn_thread("replica".into(), move || {
            let mut result = event_loop.run();
            if result.as_ref().is_err_and(ReplicaError::is_corruption) {
                result = disk::mark_damaged(&*file_system).and(result);
            }
            exit_sender.send_replace(Some(result));
        });
        Ok(Self { inputs: sender, metrics_requests, exit })
    }

    /// Decodes a frame on the calling thread. `from` must come from the peer's certificate.
    pub fn handle_frame(
        &self,
        from: Address,
        get_certificate: impl FnOnce() -> OperatorCertificate,
        frame: &[u8],
    ) {
        match Input::from_frame(from, get_certificate, frame) {
            Ok(input) => _ = self.inputs.send(input),
            Err(error) => tracing::warn!(?from, %error, "ignoring a frame"),
        }
    }

    /// Reports that a connection to `peer` has begun or ended, so frames to it may have been lost.
    pub fn handle_link_reset(&self, peer: Slot) {
        let _ = self.inputs.send(Input::LinkReset(peer));
    }

    /// Makes this replica refuse these certificates, log their revocation, and revoke their admin tokens.
    pub fn set_revocations(&self, revoked: Arc<RevokedCertificates>) {
        let _ = self.inputs.send(Input::Revocations(revoked));
    }

    /// Returns `None` once the replica has stopped.
    pub async fn get_metrics(&self) -> Option<Metrics> {
        let (sender, receiver) = oneshot::channel();
        self.metrics_requests.lock().push(sender);
        self.inputs.send(Input::GetMetrics).ok()?;
        receiver.await.ok()
    }

    /// Makes the replica hand its work over, and exit.
    pub fn shut_down(&self) {
        let _ = self.inputs.send(Input::ShutDown);
    }

    /// After an error that [`ReplicaError::is_corruption`], a new process replaces the data.
    pub async fn wait_for_exit(&self) -> Result<(), ReplicaError> {
        let mut exit = self.exit.clone();
        let result = exit.wait_for(Option::is_some).await.expect("the event loop reports its exit");
        result.clone().expect("the wait ended on a result")
    }
}

impl EventLoop {
    fn run(mut self) -> Result<(), ReplicaError> {
        let mut actions = Vec::new();
        loop {
            self.host.refuse_certificates(self.replica.get_logged_revocations());
            self.host.connect_replicas(self.replica.get_replicas());
            let timeout =
                self.replica.get_deadline().saturating_sub(self.host.get_monotonic_time());
            let mut next_input = self.inputs.recv_timeout(timeout).ok();
            let mut now = read_now(&*self.host);
            let poll_at = now.monotonic + POLL_INTERVAL;
            loop {
                let is_poll = next_input.is_none();
                self.replica.handle_input(now, next_input.unwrap_or(Input::Poll), &mut actions);
                if let Some(result) = actions.drain(..).find_map(|action| self.run_action(action)) {
                    return result;
                }
                if is_poll {
                    break;
                }
                next_input =
                    if now.monotonic < poll_at { self.inputs.try_recv().ok() } else { None };
                // Read for each input, so that a pause never lies between a clock check and its step.
                (now.wall_time_ms, now.monotonic) =
                    (self.host.get_wall_time_ms(), self.host.get_monotonic_time());
            }
        }
    }

    fn run_action(&mut self, action: Action) -> Option<Result<(), ReplicaError>> {
        match action {
            Action::Send { to, priority, frame } => self.host.send_frame(to, priority, frame),
            Action::Run(task) => self.workers.run_task(task),
            Action::Store(request) => self.stores.send_request(request),
            Action::Metrics(mut metrics) => {
                metrics.stages = self.replica.list_stage_metrics();
                for sender in self.metrics_requests.lock().drain(..) {
                    _ = sender.send((*metrics).clone());
                }
            }
            Action::Exit(result) => return Some(result),
        }
        None
    }
}

fn read_now(host: &dyn Host) -> Now {
    let mut entropy = [0; 8];
    host.fill_random(&mut entropy);
    Now {
        wall_time_ms: host.get_wall_time_ms(),
        monotonic: host.get_monotonic_time(),
        entropy: u64::from_le_bytes(entropy),
    }
}
