//! The state that a replica's tasks share, and the only paths by which frames leave.
//!
//! Lock order: `disk.machine`, `disk.log`, then any other, with `identity` last.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use leafsign_protocol::signer::{ReplicaFrame, ReplicaMessage};
use leafsign_protocol::{Address, ConnectionId, ReplicaId, Slot, encode};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::AbortHandle;

use super::PeerMessage;
use super::apply::Applied;
use super::calls::Calls;
use super::checkpoints::Checkpoints;
use super::cold_start::Seal;
use super::exports::Exports;
use super::identity::Identity;
use super::lifecycle::Task;
use super::machine_reads::DeferredReads;
use super::messages::PeerFrame;
use super::outbox::Outbox;
use super::peers::Peers;
use super::proposals::Proposals;
use super::signers::Signers;
use super::tree_jobs::TreeJobs;
use super::trees::TreeWork;
use crate::disk::Disk;
use crate::raft::{Group, LogSyncer};
use crate::{Host, ReplicaConfig, ReplicaError};

const MAX_QUEUED_TASK_COUNT: usize = 16;
const MAX_CONCURRENT_SEARCH_COUNT: usize = 2;

pub struct Node {
    pub config: ReplicaConfig,
    pub host: Arc<dyn Host>,
    pub runtime: Handle,
    pub disk: Disk,
    pub log_syncer: LogSyncer,
    pub checkpoints: Checkpoints,
    pub(super) exports: Exports,
    /// A summary of the applied state that can be read without waiting for an entry being applied.
    pub applied: Mutex<Applied>,
    pub(super) deferred_reads: DeferredReads,
    pub(super) group: Mutex<Option<Arc<Group>>>,
    pub(super) calls: Mutex<Calls>,
    pub(super) peers: Mutex<Peers>,
    pub(super) signers: Mutex<Signers>,
    pub(super) proposals: Mutex<Proposals>,
    pub(super) outbox: Outbox,
    pub(super) tree_jobs: Mutex<TreeJobs>,
    pub(super) tree_work: TreeWork,
    pub(super) searches: Semaphore,
    pub(super) seal: Mutex<Seal>,
    pub(super) is_draining: AtomicBool,
    pub(super) identity: Mutex<Identity>,
    tasks: mpsc::Sender<Task>,
    services: Mutex<Vec<AbortHandle>>,
    failure: watch::Sender<Option<ReplicaError>>,
}

impl Node {
    pub(super) fn new(
        config: ReplicaConfig,
        host: Arc<dyn Host>,
        disk: Disk,
    ) -> (Arc<Self>, mpsc::Receiver<Task>) {
        let (tasks, task_queue) = mpsc::channel(MAX_QUEUED_TASK_COUNT);
        let checkpoints = Checkpoints::new(&disk.machine.lock());
        let node = Self {
            runtime: Handle::current(),
            disk,
            log_syncer: LogSyncer::default(),
            checkpoints,
            exports: Exports::new(),
            applied: Mutex::default(),
            deferred_reads: DeferredReads::default(),
            group: Mutex::default(),
            calls: Mutex::new(Calls::new(host.get_random_u64())),
            peers: Mutex::default(),
            signers: Mutex::default(),
            proposals: Mutex::default(),
            outbox: Outbox::default(),
            tree_jobs: Mutex::default(),
            tree_work: TreeWork::default(),
            searches: Semaphore::new(MAX_CONCURRENT_SEARCH_COUNT),
            seal: Mutex::default(),
            is_draining: AtomicBool::new(false),
            identity: Mutex::new(Identity::new(config.slot, config.timing.max_pause_ms, &*host)),
            tasks,
            services: Mutex::default(),
            failure: watch::Sender::new(None),
            config,
            host,
        };
        (Arc::new(node), task_queue)
    }

    /// Returns the current Raft ID and wall time, after the check for a clock gap.
    pub fn check_clocks(&self) -> (ReplicaId, u64) {
        self.identity.lock().check_clocks(&*self.host)
    }

    /// Like [`Self::check_clocks`], without the wall time.
    pub fn get_current_id(&self) -> ReplicaId {
        self.check_clocks().0
    }

    pub fn replace_id(&self, reason: &str) -> ReplicaId {
        self.identity.lock().replace_id(&*self.host, reason)
    }

    pub fn get_group(&self) -> Option<Arc<Group>> {
        self.group.lock().clone()
    }

    /// Sends `message` unless `id` has been given up. Every vote and acknowledgement leaves here.
    pub fn send_to_peer(&self, id: ReplicaId, to: Slot, message: PeerMessage) {
        if let Some(wall_time_ms) = self.check_sender(id) {
            let is_bulk = message.is_bulk();
            let frame = encode(&PeerFrame { sender: id, wall_time_ms, message });
            match is_bulk {
                true => self.host.send_bulk_frame(to, frame),
                false => self.host.send_frame(Address::Replica(to), frame),
            }
        }
    }

    /// Sends `message` unless `id` has been given up.
    pub(super) fn send_to_signer(&self, id: ReplicaId, to: ConnectionId, message: ReplicaMessage) {
        if let Some(wall_time_ms) = self.check_sender(id) {
            self.host
                .send_frame(Address::Signer(to), encode(&ReplicaFrame { wall_time_ms, message }));
        }
    }

    /// Queues work for the lifecycle task; it is dropped, like a lost frame, if the queue is full.
    pub(super) fn enqueue_task(&self, task: Task) {
        let _ = self.tasks.try_send(task);
    }

    /// Runs `service` until the replica stops; its error stops the replica.
    pub(super) fn spawn_service(
        self: &Arc<Self>,
        service: impl Future<Output = Result<(), ReplicaError>> + Send + 'static,
    ) {
        let node = self.clone();
        let task = self
            .runtime
            .spawn(async move { service.await.unwrap_or_else(|error| node.fail(error)) });
        self.services.lock().push(task.abort_handle());
    }

    pub(super) fn spawn_blocking(self: &Arc<Self>, job: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let node = self.clone();
        self.host.spawn_blocking(Box::new(move || job(&node)));
    }

    pub async fn access_disk<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Disk) -> T + Send + 'static,
    ) -> T {
        let node = self.clone();
        self.host.run_blocking(move || job(&node.disk)).await
    }

    /// Stops all output permanently. The first error is the one reported.
    pub fn fail(&self, error: ReplicaError) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!(%error, "the replica stops");
                *failure = Some(error);
            }
            is_first
        });
    }

    /// Returns the value of `result`, or stops the replica.
    pub(super) fn unwrap_or_fail<T>(
        &self,
        result: Result<T, impl Into<ReplicaError>>,
    ) -> Option<T> {
        result.map_err(|error| self.fail(error.into())).ok()
    }

    pub fn check_health(&self) -> Result<(), ReplicaError> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub(super) async fn wait_for_failure(&self) -> ReplicaError {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("the node holds the sender");
        failure.clone().expect("the wait ended on an error")
    }

    pub(super) async fn stop(&self) {
        self.services.lock().drain(..).for_each(|service| service.abort());
        let group = self.group.lock().take();
        if let Some(group) = group {
            group.stop(self).await;
        }
    }

    fn check_sender(&self, id: ReplicaId) -> Option<u64> {
        let (current_id, wall_time_ms) = self.check_clocks();
        (current_id == id && self.failure.borrow().is_none()).then_some(wall_time_ms)
    }
}
