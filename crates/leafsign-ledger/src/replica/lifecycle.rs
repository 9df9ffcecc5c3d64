//! The one task that starts and stops Raft: joining, leaving, catching up and cold starts.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{OperatorRequest, Role};
use leafsign_protocol::{Epoch, LogPosition, ReplicaId, Slot};
use tokio::sync::mpsc;

use super::cold_start::ColdStart;
use super::operator::OperatorCall;
use super::{Node, elections, leader};
use crate::ReplicaError;
use crate::raft::{Group, LogSyncer};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A replica that the leader does not list for this long starts again under a new ID.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(4);

pub enum Task {
    Promise { from: Slot, call_id: u64, epoch: Epoch, last_log: Option<LogPosition> },
    CatchUp(LogPosition),
    Operator(OperatorCall, OperatorRequest),
}

pub async fn run(node: Arc<Node>, mut tasks: mpsc::Receiver<Task>) -> Result<(), ReplicaError> {
    let mut cold_start = ColdStart::new(node.clone());
    let mut listed_at = node.host.get_monotonic_time();
    loop {
        match tokio::time::timeout(CHECK_INTERVAL, tasks.recv()).await.ok().flatten() {
            Some(Task::Promise { from, call_id, epoch, last_log }) => {
                let response = cold_start.give_promise(epoch, last_log).await?;
                node.send_response(node.get_current_id(), from, call_id, response);
            }
            Some(Task::CatchUp(position)) => node.catch_up_as_member(position).await?,
            Some(Task::Operator(call, request)) => {
                cold_start.handle_operator_request(call, request).await?
            }
            None => {}
        }
        let now = node.host.get_monotonic_time();
        node.retry_proposals();
        node.signers.lock().remove_silent(now);

        let (id, _) = node.check_clocks();
        let is_unlisted =
            node.peers.lock().find_leader(now).is_some_and(|leader| !leader.members.contains(id));
        match node.get_group() {
            None => {
                node.join_group(id).await?;
                listed_at = node.host.get_monotonic_time();
            }
            Some(group) if group.id != id => node.stop_group().await?,
            Some(_) if is_unlisted && now.saturating_sub(listed_at) > UNLISTED_TIMEOUT => {
                node.replace_id("the leader's membership does not include it");
            }
            Some(group) => {
                group.find_failure().map_or(Ok(()), Err)?;
                node.record_promotion(id).await?;
                listed_at = if is_unlisted { listed_at } else { now };
            }
        }
        cold_start.check_for_cold_start().await?;
    }
}

impl Node {
    pub(super) async fn start_group(self: &Arc<Self>, id: ReplicaId) -> Result<(), ReplicaError> {
        // Raft may have applied entries that a truncation or a purge has since changed around.
        self.save_checkpoint().await?;
        self.access_disk(|disk| disk.align_log()).await?;
        // The library treats every entry that it finds as durable.
        LogSyncer::sync_log(self).await?;
        let group = Group::start(self, id).await?;
        self.restart_proposals(id);
        group.spawn_task(self, leader::follow_leadership(self.clone(), group.clone()));
        group.spawn_task(self, elections::run_elections(self.clone(), group.clone()));
        *self.group.lock() = Some(group);
        Ok(())
    }

    /// Stops Raft, if it runs, and makes its log durable.
    pub(super) async fn stop_group(self: &Arc<Self>) -> Result<(), ReplicaError> {
        let group = self.group.lock().take();
        if let Some(group) = group {
            group.stop(self).await;
            self.applied.lock().applied_at = None;
            *self.tree_jobs.lock() = Default::default();
        }
        LogSyncer::sync_log(self).await
    }

    /// Starts Raft once a leader, or a founder that made this ID a voter, has confirmed the disk.
    async fn join_group(self: &Arc<Self>, id: ReplicaId) -> Result<(), ReplicaError> {
        let now = self.host.get_monotonic_time();
        let confirmer = {
            let peers = self.peers.lock();
            let mut statuses = peers.list_answering(now).map(|peer| &peer.heartbeat.status);
            let confirmer =
                peers.find_leader(now).or_else(|| statuses.find(|peer| peer.members.is_voter(id)));
            confirmer
                .map(|peer| (peer.id.slot, peer.disk.applied.map_or(0, |mark| mark.position.index)))
        };
        if let Some((slot, index)) = confirmer
            && self.prepare_to_join(id, slot, index).await?
        {
            tracing::info!(%id, confirmer = %slot, "joining the group");
            self.start_group(id).await?;
        }
        Ok(())
    }

    /// Copies the archive with Raft stopped. The ID stays: this process has forgotten nothing.
    async fn catch_up_as_member(
        self: &Arc<Self>,
        position: LogPosition,
    ) -> Result<(), ReplicaError> {
        let Some(group) = self.get_group() else { return Ok(()) };
        let view = group.get_view();
        if self.applied.lock().mark.map(|mark| mark.position) >= Some(position) {
            return self.save_checkpoint().await;
        }
        if let Some(leader) = view.leader.filter(|_| view.role != Role::Leader) {
            self.stop_group().await?;
            self.catch_up(group.id, leader.id.slot).await?;
            self.start_group(group.id).await?;
        }
        Ok(())
    }

    /// Lets the disk count toward a cold start once it durably holds this ID's promotion (R5).
    async fn record_promotion(self: &Arc<Self>, id: ReplicaId) -> Result<(), ReplicaError> {
        if !self.disk.get_metadata().is_counted && self.is_applied_voter(id) {
            self.save_checkpoint().await?;
            self.access_disk(|disk| disk.update_metadata(|metadata| metadata.is_counted = true))
                .await?;
        }
        Ok(())
    }
}
