//! One incarnation's membership in the Raft group. Only this module names the Raft library.

mod follower_commit;
mod log_store;
mod network;
mod runtime;
mod state_machine;
mod types;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use leafsign_protocol::operator::Role;
use leafsign_protocol::{LogPosition, ReplicaId, Slot, Term};
use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::raft::CommitProgress;
use openraft::{Config, Precondition, Raft, ServerState, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use self::follower_commit::FlushPoints;
use self::log_store::LogStore;
pub use self::log_store::LogSyncer;
use self::network::{IncomingRequest, Network};
pub use self::network::{RaftRequest, RaftResponse};
use self::runtime::Runtime;
use self::state_machine::StateMachine;
use self::types::{
    Types, to_leader_id, to_log_id, to_members, to_membership, to_position, to_vote,
};
use crate::ReplicaError;
use crate::disk::Vote;
use crate::replica::Node;
use crate::state::{Members, Payload, Tick};

const HEARTBEAT_INTERVAL_MS: u64 = 50;
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// A running Raft instance under one ID.
pub struct Group {
    pub id: ReplicaId,
    raft: Raft<Types, StateMachine>,
    requests: mpsc::Sender<IncomingRequest>,
    flush_points: FlushPoints,
    commit_progress: CommitProgress<Types>,
    is_stopped: Arc<AtomicBool>,
    tasks: Mutex<Vec<AbortHandle>>,
}

/// A leader and the term that it was elected in.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Leadership {
    pub term: Term,
    pub id: ReplicaId,
}

/// What the Raft instance believes at one moment.
#[derive(Clone, Debug)]
pub struct GroupView {
    pub role: Role,
    pub vote: Vote,
    pub leader: Option<Leadership>,
    /// The latest membership in the log.
    pub members: Members,
    pub members_position: Option<LogPosition>,
    pub is_members_committed: bool,
    /// Time since the last message from a leader.
    pub leader_silence: Option<Duration>,
}

impl Group {
    pub async fn start(node: &Arc<Node>, id: ReplicaId) -> Result<Arc<Self>, ReplicaError> {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let network = Network::new(node.clone(), id);
        let state_machine = StateMachine::new(node.clone(), is_stopped.clone());
        let raft = Raft::new(
            id,
            create_config(node)?,
            network,
            LogStore::new(node.clone()),
            state_machine,
        );
        let raft =
            Runtime::scope(node.host.get_random_u64(), raft).await.map_err(to_replica_error)?;
        let (requests, request_queue) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        let group = Arc::new(Self {
            id,
            commit_progress: raft.watch_commit_progress(),
            raft,
            requests,
            flush_points: FlushPoints::default(),
            is_stopped,
            tasks: Mutex::default(),
        });
        group.spawn_task(node, network::serve_requests(node.clone(), group.clone(), request_queue));
        if node.config.follower_commit {
            group.spawn_task(node, follower_commit::announce_flushes(node.clone(), group.clone()));
            group.spawn_task(node, follower_commit::count_flushes(node.clone(), group.clone()));
        }
        Ok(group)
    }

    /// Returns once this instance can no longer change the log, the vote or the state.
    pub async fn stop(&self, node: &Node) {
        self.tasks.lock().drain(..).for_each(|task| task.abort());
        let _ = self.raft.shutdown().await;
        // The library does not wait for its apply task, which checks this flag under the same lock.
        let _machine = node.disk.machine.lock();
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Runs `task` until the group stops.
    pub fn spawn_task(&self, node: &Node, task: impl Future<Output = ()> + Send + 'static) {
        let task = node.runtime.spawn(Runtime::scope(node.host.get_random_u64(), task));
        self.tasks.lock().push(task.abort_handle());
    }

    pub fn get_view(&self) -> GroupView {
        let metrics = self.raft.server_metrics().borrow_watched().clone();
        let vote = to_vote(&metrics.vote);
        let role = match metrics.state {
            ServerState::Leader => Role::Leader,
            ServerState::Follower | ServerState::Candidate => Role::Follower,
            ServerState::Learner | ServerState::Shutdown => Role::Learner,
        };
        let has_leader = vote.is_elected && (vote.candidate != self.id || role == Role::Leader);
        GroupView {
            role,
            vote,
            leader: has_leader.then_some(Leadership { term: vote.term, id: vote.candidate }),
            members: to_members(metrics.membership_config.membership()),
            members_position: metrics.membership_config.log_id().as_ref().map(to_position),
            is_members_committed: metrics.membership_config.log_id()
                == metrics.committed_membership_config.log_id(),
            leader_silence: metrics
                .last_leader_contact
                .map(|contact| openraft::Instant::elapsed(&*contact)),
        }
    }

    /// Returns the error that stopped the instance, if one did.
    pub fn find_failure(&self) -> Option<ReplicaError> {
        self.raft.metrics().borrow_watched().running_state.clone().err().map(to_replica_error)
    }

    /// Waits until the leader differs from `known`, and returns the new one.
    pub async fn wait_for_leader_change(&self, known: Option<Leadership>) -> Option<Leadership> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let leader = self.get_view().leader;
            if leader != known {
                // The library's own timer only ends a leadership transfer that failed.
                self.raft.runtime_config().elect(leader.is_some_and(|leader| leader.id == self.id));
                return leader;
            }
            if metrics.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }

    pub fn set_heartbeats(&self, is_enabled: bool) {
        self.raft.runtime_config().heartbeat(is_enabled);
    }

    /// Starts an election; with `needs_pre_vote`, only if a pre-vote succeeds.
    pub async fn start_election(&self, needs_pre_vote: bool) {
        let _ = self.raft.trigger().elect(needs_pre_vote).await;
    }

    pub async fn transfer_leadership(&self, successor: ReplicaId) {
        let _ = self.raft.trigger().transfer_leader(successor).await;
    }

    /// Appends `tick` unless `leadership` has ended: its elapsed time belongs to that term.
    ///
    /// Returns false if the library refused it, which it also does until a quorum has answered a new
    /// leader, and whenever the last such answer is older than the election timeout.
    pub async fn propose_tick(&self, leadership: Leadership, tick: Tick) -> bool {
        let (responder, completion) = ProgressResponder::complete_only();
        let leader_id = to_leader_id(leadership.term, leadership.id);
        let _ = self.raft.write(tick).responder(responder).with_leader(leader_id).await;
        // Requests are handled in order, and a refusal is sent at once; a success only after the commit.
        let _ = self.raft.with_raft_state(|_| ()).await;
        !matches!(completion.now_or_never(), Some(Ok(Err(_))))
    }

    /// Commits `members` as the successor of the membership at `previous`.
    pub async fn change_members(
        &self,
        members: &Members,
        previous: Option<LogPosition>,
    ) -> Result<(), ReplicaError> {
        let precondition =
            Precondition::LastMembershipLogId { last_membership_log_id: previous.map(to_log_id) };
        let result = self
            .raft
            .append_membership(to_membership(members), Payload::default(), [precondition])
            .await;
        result.map(drop).map_err(to_replica_error)
    }

    /// Tells the library of the node's latest checkpoint, and lets it purge the log up to `purge_index`.
    pub async fn compact_log(&self, checkpoint: LogPosition, purge_index: u64) {
        let _ = self.raft.trigger().snapshot().await;
        if self
            .raft
            .watch_snapshot_progress()
            .wait_until_ge(&Some(to_log_id(checkpoint)))
            .await
            .is_ok()
        {
            let _ = self.raft.trigger().purge_log(purge_index).await;
        }
    }

    /// Queues a request from `from`; it is dropped, like a lost frame, if the queue is full.
    pub fn enqueue_request(&self, from: Slot, call_id: u64, request: RaftRequest) {
        let _ = self.requests.try_send(IncomingRequest { from, call_id, request });
    }

    /// Records that `id` has fsynced the log up to `position` while following that entry's leader.
    pub fn record_flush(&self, id: ReplicaId, position: LogPosition) {
        self.flush_points.record_flush(id, position);
    }
}

fn create_config(node: &Node) -> Result<Arc<Config>, ReplicaError> {
    let timeout_ms = node.config.timing.election_timeout_ms;
    let config = Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        // Also the time for which a follower refuses votes after it last heard the leader.
        election_timeout_max: timeout_ms,
        election_timeout_min: timeout_ms - 1,
        // The library ties its retry interval to that time, which is too short for two WAN round
        // trips, so `replica::elections` decides when to campaign.
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Requests are limited by their bytes instead.
        max_payload_entries: 8192,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        backoff: Some("50ms 50ms 50ms".into()),
        broadcast_submitted_on_append: Some(true),
        ..Config::default()
    };
    config.validate().map(Arc::new).map_err(to_replica_error)
}

fn to_replica_error(error: impl std::fmt::Display) -> ReplicaError {
    ReplicaError::Raft(error.to_string())
}

/// Stops the replica, and gives the library the error that makes it stop too.
fn report_failure(node: &Node, error: ReplicaError) -> std::io::Error {
    node.fail(error.clone());
    std::io::Error::other(error)
}
