//! A running replica: the tasks around Raft, and the state that they share.
//!
//! A request's path: [`signers`] receives the submission, [`proposals`] forwards it to the leader,
//! [`leader`] puts it in an entry, and [`apply`] answers the signer once the entry is committed.

mod apply;
mod audit;
mod build_budget;
mod calls;
mod catch_up;
mod checkpoints;
mod cold_start;
mod elections;
mod exports;
#[cfg(test)]
mod fuzz_tests;
mod identity;
mod lag;
mod leader;
mod lifecycle;
mod machine_reads;
mod maintenance;
mod membership;
mod messages;
mod node;
mod operator;
mod outbox;
mod peers;
mod proposals;
mod signers;
#[cfg(feature = "simulation")]
pub mod simulation;
mod status;
#[cfg(test)]
mod tests;
mod tree_jobs;
mod trees;

use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Address, decode};
use tokio::sync::mpsc;

use self::lifecycle::Task;
pub(crate) use self::messages::{PeerMessage, Request, Response};
pub(crate) use self::node::Node;
pub use self::status::ReplicaMetrics;
use crate::disk::{Damage, Disk};
use crate::raft::LogSyncer;
use crate::storage::FileSystem;
use crate::{Host, ReplicaConfig, ReplicaError};

/// One replica of the ledger, running on the tokio runtime that started it.
#[derive(Clone)]
pub struct Replica {
    node: Arc<Node>,
}

impl Replica {
    /// Opens the data directory and starts looking for the other replicas.
    ///
    /// The replica has a new Raft ID, so it neither votes nor answers until it has been promoted.
    pub async fn start(
        config: ReplicaConfig,
        host: Arc<dyn Host>,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<Self, ReplicaError> {
        let (node, tasks) = Self::open_node(config, host, file_system).await?;
        Ok(Self::spawn_services(node, tasks))
    }

    /// Handles one frame. `from` must come from the peer's certificate.
    pub fn handle_frame(&self, from: Address, frame: Bytes) {
        let node = &self.node;
        let result = match from {
            Address::Replica(slot) => {
                decode(&frame).map(|frame| node.handle_peer_frame(slot, frame))
            }
            Address::Signer(connection) => {
                decode(&frame).map(|message| node.handle_signer_message(connection, message))
            }
            Address::Operator(connection) => {
                decode(&frame).map(|frame| node.handle_operator_frame(connection, frame))
            }
        };
        if let Err(error) = result {
            tracing::warn!(?from, %error, "ignoring a frame");
        }
    }

    pub fn get_metrics(&self) -> ReplicaMetrics {
        self.node.get_metrics()
    }

    /// Moves signers and leadership to other replicas, saves a checkpoint, and stops.
    pub async fn shut_down(&self) {
        self.node.drain().await;
        // Aborting a checkpoint or a catch-up releases this lock, but does not end its blocking job.
        let writer = self.node.checkpoints.writer.try_lock();
        self.node.stop().await;
        if let Ok(writer) = writer
            && self.node.check_health().is_ok()
            && let Err(error) = self.node.write_checkpoint(writer).await
        {
            tracing::error!(%error, "cannot save the last checkpoint");
        }
    }

    /// Returns the error that stopped the replica; the process should then exit.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        let error = self.node.wait_for_failure().await;
        if error.is_corruption() {
            // The next start then replaces the data. If this write fails, the damage is found again.
            let mark_damaged =
                |disk: &Disk| disk.update_metadata(|metadata| metadata.damage = Damage::Detected);
            let _ = self.node.access_disk(mark_damaged).await;
        }
        error
    }

    /// Whether the data directory is marked as damaged, so that a new process would replace its data.
    pub fn is_damaged(&self) -> bool {
        self.node.disk.get_metadata().damage == Damage::Detected
    }

    async fn open_node(
        config: ReplicaConfig,
        host: Arc<dyn Host>,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<(Arc<Node>, mpsc::Receiver<Task>), ReplicaError> {
        if let Some(description) = config.find_error() {
            return Err(ReplicaError::InvalidConfig(description));
        }
        let mut options = config.storage.clone();
        host.fill_random(&mut options.hash_seed);
        let disk = host.run_blocking(move || Disk::open(file_system, &options)).await?;
        let (node, tasks) = Node::new(config, host, disk);
        node.publish_state(&node.disk.machine.lock())?;
        Ok((node, tasks))
    }

    fn spawn_services(node: Arc<Node>, tasks: mpsc::Receiver<Task>) -> Self {
        node.spawn_service(LogSyncer::run(node.clone()));
        node.spawn_service(node.clone().send_heartbeats());
        node.spawn_service(node.clone().save_checkpoints());
        node.spawn_service(lifecycle::run(node.clone(), tasks));
        Self { node }
    }
}
