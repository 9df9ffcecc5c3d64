//! The library's requests, over the node's calls to its peers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use leafsign_protocol::{LogPosition, ReplicaId, Slot};
use openraft::alias::{LogIdOf, SnapshotOf, VoteOf};
use openraft::base::{BoxFuture, BoxStream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::Group;
use super::ballots::Ballots;
use super::pipeline::FollowerState;
use super::types::{Types, to_log_id, to_position, to_raft_vote};
use crate::replica::{Node, Request, Response};

pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(1000);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) type AppendOutcome = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RaftRequest {
    /// A heartbeat continues no earlier request, so it may overtake them.
    Append {
        request: AppendEntriesRequest<Types>,
        is_heartbeat: bool,
    },
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The leader has purged entries that the target needs; it must catch up to this position.
    CatchUp(LogPosition),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RaftResponse {
    Appended(Option<LogIdOf<Types>>),
    Conflict { log_id: LogIdOf<Types>, hint: Option<Vec<LogIdOf<Types>>> },
    HigherVote(VoteOf<Types>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    CaughtUp(VoteOf<Types>),
}

pub struct IncomingRequest {
    pub from: Slot,
    pub call_id: u64,
    pub request: RaftRequest,
}

/// Both the factory of clients, and with `target` set, one client.
#[derive(Clone)]
pub struct Network {
    pub(super) node: Arc<Node>,
    pub(super) ballots: Arc<Ballots>,
    id: ReplicaId,
    pub(super) target: ReplicaId,
    pub(super) follower: Arc<Mutex<FollowerState>>,
}

/// Passes requests to Raft in arrival order, and answers each as it completes.
pub async fn serve_requests(
    node: Arc<Node>,
    group: Arc<Group>,
    mut queue: mpsc::Receiver<IncomingRequest>,
) {
    let mut running = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = running.next() => {}
            Some(IncomingRequest { from, call_id, request }) = queue.recv() => {
                let (node, group) = (&node, &group);
                // A cooperative yield before the request reaches Raft would let a later one overtake it.
                running.push(tokio::task::coop::unconstrained(async move {
                    let response = handle_request(node, group, request).await;
                    node.send_response(group.id, from, call_id, response.map(Response::Raft));
                }));
            }
        }
    }
}

async fn handle_request(node: &Node, group: &Group, request: RaftRequest) -> Option<RaftResponse> {
    let raft = &group.raft;
    Some(match request {
        RaftRequest::Append { request, .. }
            if contradicts_committed_entry(node, group, &request) =>
        {
            // Under a new ID the disk needs the leader's confirmation, and its mark seals the ledger.
            if node.get_current_id() == group.id {
                node.replace_id("the leader's log lacks an entry that this replica has committed");
            }
            return None;
        }
        RaftRequest::Append { request, .. } => match raft.append_entries(request).await.ok()? {
            Ok(log_id) => RaftResponse::Appended(log_id),
            Err(AppendError::HigherVote(vote)) => RaftResponse::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                RaftResponse::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        },
        RaftRequest::PreVote(request) => {
            admit_candidate(node, group, &request).await?;
            RaftResponse::Vote(raft.pre_vote(request).await.ok()?)
        }
        RaftRequest::Vote(request) => {
            admit_candidate(node, group, &request).await?;
            RaftResponse::Vote(raft.vote(request).await.ok()?)
        }
        RaftRequest::TransferLeader(request) => {
            RaftResponse::TransferLeader(raft.handle_transfer_leader(request).await.ok()?)
        }
        RaftRequest::CatchUp(position) => {
            // The answer acknowledges the entries up to `position`, so they must be durable here.
            if node.checkpoints.get_latest().position < Some(position) {
                node.request_catch_up(position);
                return None;
            }
            RaftResponse::CaughtUp(to_raft_vote(node.disk.get_metadata().vote?))
        }
    })
}

/// Returns `None` while this replica follows a live leader that has not authorized `request`.
async fn admit_candidate(node: &Node, group: &Group, request: &VoteRequest<Types>) -> Option<()> {
    let view = group.get_view();
    let is_authorized = request.leadership_transfer_from == Some(to_raft_vote(view.vote));
    if view.leader_silence.is_some() && !is_authorized && !node.misses_leader(&view) {
        return None;
    }
    group.end_vote_lease(&view).await;
    Some(())
}

/// Returns whether `request` comes from a current leader whose log lacks this replica's last
/// committed entry. Only replicas that resumed from memory snapshots elect such a leader.
///
/// The library takes any log ID at or below its commit index for a match, so it would acknowledge
/// entries that it does not hold, and append after them.
fn contradicts_committed_entry(
    node: &Node,
    group: &Group,
    request: &AppendEntriesRequest<Types>,
) -> bool {
    let applied = node.applied.lock().mark.map(|mark| to_log_id(mark.position));
    let Some(committed) = group.commit_progress.get().max(applied) else { return false };
    // Within one log, the order of log IDs is the order of their indexes.
    let is_misordered =
        |log_id: &LogIdOf<Types>| log_id.cmp(&committed) != log_id.index.cmp(&committed.index);
    let entry_ids = request.entries.iter().map(|entry| &entry.log_id);
    let mut log_ids = request.prev_log_id.iter().chain(entry_ids).chain(&request.leader_commit);
    // A deposed leader's log may differ; the library answers it with the higher vote.
    let is_deposed = |vote| to_raft_vote(vote).leader_id > request.vote.leader_id;
    log_ids.any(is_misordered) && !node.disk.get_metadata().vote.is_some_and(is_deposed)
}

impl Network {
    pub fn new(node: Arc<Node>, id: ReplicaId) -> Self {
        let follower = Arc::new(Mutex::new(FollowerState::new(&node.config.timing)));
        Self { node, ballots: Arc::default(), id, target: id, follower }
    }

    /// Sends `request` at once, and returns the future of its response.
    fn call(
        &self,
        request: RaftRequest,
        timeout: Duration,
    ) -> impl Future<Output = Result<RaftResponse, RPCError<Types>>> + use<> {
        let target = self.target;
        let call =
            self.node.call_peer(self.id, target.slot, Request::Raft { target, request }, timeout);
        async move {
            match call.await {
                Some(Response::Raft(response)) => Ok(response),
                _ => Err(create_unreachable_error(target)),
            }
        }
    }

    pub(super) fn call_append(
        &self,
        request: AppendEntriesRequest<Types>,
        is_heartbeat: bool,
        timeout: Duration,
    ) -> impl Future<Output = AppendOutcome> + use<> {
        let target = self.target;
        let call = self.call(RaftRequest::Append { request, is_heartbeat }, timeout);
        async move {
            match call.await? {
                RaftResponse::Appended(log_id) => Ok(Ok(log_id)),
                RaftResponse::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
                RaftResponse::Conflict { log_id, hint } => {
                    Ok(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
                }
                _ => Err(create_unreachable_error(target)),
            }
        }
    }

    async fn call_vote(
        &self,
        request: RaftRequest,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, CALL_TIMEOUT).await? {
            RaftResponse::Vote(response) => Ok(response),
            _ => Err(create_unreachable_error(self.target)),
        }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Self;

    async fn new_client(&mut self, target: ReplicaId, _: &EmptyNode) -> Self {
        Self { target, ballots: self.ballots.clone(), ..Self::new(self.node.clone(), self.id) }
    }
}

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> AppendOutcome {
        let is_heartbeat = request.entries.is_empty();
        self.call_append(request, is_heartbeat, CALL_TIMEOUT).await
    }

    /// Pipelines the requests; the library's default waits for each response.
    fn stream_append<'s, S>(
        &'s mut self,
        mut requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendOutcome>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            let Some(first) = requests.next().await else { return Ok(stream::empty().boxed()) };
            Ok(self.pipeline_appends(first, requests).await)
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        let grant = self.ballots.open_ballot(self.target, vote.leader_id);
        let response = self.call_vote(RaftRequest::Vote(request)).await?;
        if response.vote_granted && response.vote == vote {
            let _ = grant.send(response.last_log_id);
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call_vote(RaftRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::TransferLeader(request), CALL_TIMEOUT).await? {
            RaftResponse::TransferLeader(response) => Ok(response),
            _ => Err(create_unreachable_error(self.target)),
        }
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        snapshot: SnapshotOf<Types, ()>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let position = to_position(
            &snapshot.meta.last_log_id.expect("only a checkpoint is offered as a snapshot"),
        );
        self.ballots.close_ballot(self.target);
        let poll_until_caught_up = async {
            loop {
                if let Ok(RaftResponse::CaughtUp(vote)) =
                    self.call(RaftRequest::CatchUp(position), CALL_TIMEOUT).await
                {
                    return SnapshotResponse::new(vote);
                }
                tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
            }
        };
        match select(pin!(cancel), pin!(poll_until_caught_up)).await {
            Either::Left((closed, _)) => Err(closed.into()),
            Either::Right((response, _)) => Ok(response),
        }
    }
}

pub(super) fn create_unreachable_error(target: ReplicaId) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&AnyError::error(format_args!(
        "{target} did not answer"
    ))))
}
