//! Runs a [`Replica`] on real threads, clocks and stores.
//!
//! One thread runs the step function, one the log writer and one the applier. Each job queue has
//! its own threads, and the stores' requests run on the caller's tokio runtime.

mod event_loop;
mod inputs;
mod stores;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{OperatorCertificate, RevokedCertificates};
use leafsign_protocol::{Address, Priority, ReplicaSet, Slot};
use tokio::sync::{oneshot, watch};

use self::event_loop::{EventLoop, MetricsRequests, read_now};
use self::inputs::InputSender;
use self::stores::StoreClients;
use self::workers::Workers;
use crate::backup::{self, BackupStore};
use crate::disk::{self, Disk};
use crate::replica::{Input, Replica};
use crate::storage::FileSystem;
use crate::work::{Applier, LogWriter, Metrics};
use crate::{ReplicaConfig, ReplicaError};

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

    /// Opens the backup at the `location` that `cluster restore --in-background` was given, for reading.
    fn open_backup(&self, location: &str) -> Result<Arc<dyn BackupStore>, String>;

    /// Keeps a link to each of `replicas`, without blocking.
    fn connect_replicas(&self, replicas: &ReplicaSet);
}

/// The handle of a running replica.
#[derive(Clone)]
pub struct Driver {
    inputs: InputSender,
    metrics_requests: MetricsRequests,
    exit: watch::Receiver<Option<Result<(), ReplicaError>>>,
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
        let (sender, inputs) = InputSender::create_channel();
        let stores = StoreClients::open(&config, sender.clone())?;
        host.fill_random(&mut config.storage.hash_seed);
        let Disk { metadata, state, archive, log_files, log } =
            Disk::open(&file_system, &config.storage, config.max_cluster_version)?;
        let backup_host = host.clone();
        backup::attach_backup(&archive, move |location| backup_host.open_backup(location))?;
        let random_source = host.clone();
        let applier =
            Applier::new(&config, file_system.clone(), (state, archive, 0), move |output| {
                random_source.fill_random(output)
            })?;
        let log = (log, log_files.get_commit_count());
        let replica = Replica::new(config, read_now(&*host), metadata, applier.get_summary(), log);
        let workers =
            Workers::start(LogWriter::new(file_system.clone(), log_files), applier, &sender);
        let (metrics_requests, (exit_sender, exit)) =
            (MetricsRequests::default(), watch::channel(None));
        let event_loop = EventLoop {
            replica,
            host,
            inputs,
            workers,
            stores,
            metrics_requests: metrics_requests.clone(),
        };
        let own_sender = sender.clone();
        workers::spawn_thread("replica".into(), move || {
            let mut result = event_loop.run(&own_sender);
            if result.as_ref().is_err_and(ReplicaError::is_corruption) {
                result = disk::mark_damaged(&*file_system).and(result);
            }
            exit_sender.send_replace(Some(result));
        });
        Ok(Self { inputs: sender, metrics_requests, exit })
    }

    /// Decodes a frame on the calling thread, which may also run its step. `from` must come from the peer's certificate.
    pub fn handle_frame(
        &self,
        from: Address,
        get_certificate: impl FnOnce() -> OperatorCertificate,
        frame: &[u8],
    ) {
        match Input::from_frame(from, get_certificate, frame) {
            Ok(input) => self.inputs.deliver_input(input),
            Err(error) => tracing::warn!(?from, %error, "ignoring a frame"),
        }
    }

    /// Reports that a connection to `peer` has begun or ended, so frames to it may have been lost.
    pub fn handle_link_reset(&self, peer: Slot) {
        self.inputs.queue_input(Input::LinkReset(peer));
    }

    /// Makes this replica refuse these certificates, log their revocation, and revoke their admin tokens.
    pub fn set_revocations(&self, revoked: Arc<RevokedCertificates>) {
        self.inputs.queue_input(Input::Revocations(revoked));
    }

    /// Returns `None` once the replica has stopped.
    pub async fn get_metrics(&self) -> Option<Metrics> {
        let (sender, receiver) = oneshot::channel();
        self.metrics_requests.lock().push(sender);
        self.inputs.queue_input(Input::GetMetrics).then_some(())?;
        receiver.await.ok()
    }

    /// Makes the replica hand its work over, and exit.
    pub fn shut_down(&self) {
        self.inputs.queue_input(Input::ShutDown);
    }

    /// After an error that [`ReplicaError::is_corruption`], a new process replaces the data.
    pub async fn wait_for_exit(&self) -> Result<(), ReplicaError> {
        let mut exit = self.exit.clone();
        let result = exit.wait_for(Option::is_some).await.expect("the event loop reports its exit");
        result.clone().expect("the wait ended on a result")
    }
}
