//! One incarnation's membership in the Raft group. Only this module names the Raft library.

mod ballots;
mod follower_commit;
mod log_store;
mod network;
mod pipeline;
mod runtime;
mod send_window;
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
use openraft::raft::{CommitProgress, TransferLeaderRequest};
use openraft::{Config, Precondition, Raft, ServerState, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use self::follower_commit::FlushPoints;
use self::log_store::LogStore;
pub use self::log_store::LogSyncer;
use self::network::{IncomingRequest, Network};
pub use self::network::{RaftRequest, RaftResponse};
use self::runtime::Runtime;
use self::state_machine::StateMachine;
use self::types::{
    Types, to_leader_id, to_log_id, to_members, to_membership, to_position, to_raft_vote, to_vote,
};
use crate::ReplicaError;
use crate::disk::Vote;
use crate::replica::Node;
use crate::state::{Members, Payload, Tick};

const HEARTBEAT_INTERVAL_MS: u64 = 50;
/// The library's timeout as a multiple of the election timeout. A leader refuses writes once the last
/// request that a quorum answered is older, so it must outlast a round trip and a retransmission.
const LIBRARY_TIMEOUT_FACTOR: u64 = 3;
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// A running Raft instance under one ID.
pub struct Group {
    pub id: ReplicaId,
    raft: Raft<Types, StateMachine>,
    requests: mpsc::Sender<IncomingRequest>,
    flush_points: FlushPoints,
    commit_progress: CommitProgress<Types>,
    /// The highest leader that sent an append, and when its last one arrived.
    last_contact: Mutex<Option<(Leadership, Instant)>>,
    has_transferred: AtomicBool,
    is_stopped: Arc<AtomicBool>,
    tasks: Mutex<Vec<AbortHandle>>,
}

/// A leader or a candidate, and its term.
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
    /// Time since the last append from a leader that `vote` has not superseded.
    pub leader_silence: Option<Duration>,
}

impl From<Vote> for Leadership {
    fn from(vote: Vote) -> Self {
        Self { term: vote.term, id: vote.candidate }
    }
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
            last_contact: Mutex::default(),
            has_transferred: AtomicBool::new(false),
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
        let last_contact = self.last_contact.lock().filter(|(leader, _)| *leader >= vote.into());
        GroupView {
            role,
            vote,
            leader: has_leader.then_some(vote.into()),
            members: to_members(metrics.membership_config.membership()),
            members_position: metrics.membership_config.log_id().as_ref().map(to_position),
            is_members_committed: metrics.membership_config.log_id()
                == metrics.committed_membership_config.log_id(),
            leader_silence: last_contact.map(|(_, arrived_at)| arrived_at.elapsed()),
        }
    }

    /// Returns the error that stopped the instance, if one did.
    pub fn find_failure(&self) -> Option<ReplicaError> {
        self.raft.metrics().borrow_watched().running_state.clone().err().map(to_replica_error)
    }

    /// Waits until `is_expected` accepts the view, and returns that view.
    pub async fn wait_for_view(&self, is_expected: impl Fn(&GroupView) -> bool) -> GroupView {
        let mut metrics = self.raft.server_metrics();
        loop {
            let view = self.get_view();
            if is_expected(&view) {
                return view;
            }
            if metrics.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }

    /// Call it whenever this replica starts or stops leading.
    pub async fn set_leading(&self, is_leading: bool) {
        // The library's own timer only ends a leadership transfer that failed.
        self.raft.runtime_config().elect(is_leading);
        if is_leading {
            self.has_transferred.store(false, Ordering::Relaxed);
            // The votes answer this heartbeat at once, and the library then accepts writes.
            let _ = self.raft.trigger().heartbeat().await;
        }
    }

    pub fn set_heartbeats(&self, is_enabled: bool) {
        self.raft.runtime_config().heartbeat(is_enabled);
    }

    /// Starts an election; with `needs_pre_vote`, only if a pre-vote succeeds.
    pub async fn start_election(&self, needs_pre_vote: bool) {
        self.end_vote_lease(&self.get_view()).await;
        let _ = self.raft.trigger().elect(needs_pre_vote).await;
    }

    /// Stops the library from refusing candidates on behalf of the leader in `view`, by a transfer
    /// from that leader to itself. `replica::elections` decides that instead; no read uses a lease.
    async fn end_vote_lease(&self, view: &GroupView) {
        if let Some(leader) = view.leader.filter(|leader| leader.id != self.id) {
            let request = TransferLeaderRequest::new(to_raft_vote(view.vote), leader.id, None);
            let _ = self.raft.handle_transfer_leader(request).await;
        }
    }

    pub async fn transfer_leadership(&self, successor: ReplicaId) {
        self.has_transferred.store(true, Ordering::Relaxed);
        let _ = self.raft.trigger().transfer_leader(successor).await;
    }

    /// Returns whether this replica began a transfer when it last led.
    pub fn has_transferred(&self) -> bool {
        self.has_transferred.load(Ordering::Relaxed)
    }

    /// Appends `tick` unless `leadership` has ended: its elapsed time belongs to that term.
    ///
    /// Returns false if the library refused it, which it also does during a transfer, and while no
    /// quorum has answered within its timeout.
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
        // A leader that has stopped its heartbeats still probes its links.
        if let RaftRequest::Append { request: append, is_heartbeat } = &request
            && (*is_heartbeat || !append.entries.is_empty())
        {
            let contact = Some((to_vote(&append.vote).into(), Instant::now()));
            let mut last_contact = self.last_contact.lock();
            *last_contact = contact.max(*last_contact);
        }
        let _ = self.requests.try_send(IncomingRequest { from, call_id, request });
    }

    /// Records that `id` has fsynced the log up to `position` while following that entry's leader.
    pub fn record_flush(&self, id: ReplicaId, position: LogPosition) {
        self.flush_points.record_flush(id, position);
    }
}

fn create_config(node: &Node) -> Result<Arc<Config>, ReplicaError> {
    let timeout_ms = LIBRARY_TIMEOUT_FACTOR * node.config.timing.election_timeout_ms;
    let config = Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_max: timeout_ms,
        election_timeout_min: timeout_ms - 1,
        // `replica::elections` decides when to campaign.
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
