//! The library's requests, over the node's calls to its peers.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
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
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use super::Group;
use super::ballots::Ballots;
use super::types::{Types, to_log_id, to_position, to_raft_vote};
use crate::replica::{Node, Request, Response};

const CALL_TIMEOUT: Duration = Duration::from_millis(1000);
/// Counts from the answer to the previous request. A timeout sends the whole pipeline again, which
/// a link that is only slow cannot afford.
const APPEND_TIMEOUT: Duration = Duration::from_millis(1500);
/// Unacknowledged requests and bytes per follower: over 140 ms at 1,000 entries and 100 MB a second.
const MAX_PIPELINED_COUNT: usize = 512;
const MAX_PIPELINED_LEN: usize = 16 << 20;
/// The timeout of a request grows with its length, as on a link of this speed.
const MIN_BYTES_PER_MS: usize = 200;
/// The same after a timeout, so that a long entry crosses a slower link at the second attempt.
const MIN_RETRY_BYTES_PER_MS: usize = 50;
/// A request fails after this long even if those before it are still being answered.
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(300);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    node: Arc<Node>,
    ballots: Arc<Ballots>,
    id: ReplicaId,
    target: ReplicaId,
    /// Whether `target` has answered no request with commands since one timed out. The abandoned
    /// pipeline may still fill the link, so only one such request is sent at a time.
    has_timed_out: Arc<AtomicBool>,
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
        Self { node, ballots: Arc::default(), id, target: id, has_timed_out: Arc::default() }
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

    fn call_append(
        &self,
        request: AppendEntriesRequest<Types>,
        is_first: bool,
        timeout: Duration,
    ) -> impl Future<Output = Result<AppendResult<Types>, RPCError<Types>>> + use<> {
        let (target, is_heartbeat) = (self.target, is_first && request.entries.is_empty());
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

    /// Sends each request without waiting for the responses to earlier ones.
    fn pipeline_appends(
        &self,
        requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + 'static,
    ) -> BoxStream<'_, Result<AppendResult<Types>, RPCError<Types>>> {
        let network = self;
        let window = Arc::new(Semaphore::new(MAX_PIPELINED_LEN));
        // Followers that count acknowledgements need no request that only announces a commit.
        let mut last_sent = None;
        let requests = requests.filter(move |request| {
            let is_repeat = last_sent.replace(request.last_log_id()) == Some(request.last_log_id());
            std::future::ready(
                !(network.node.config.follower_commit && is_repeat && request.entries.is_empty()),
            )
        });
        let answers = Arc::new(Mutex::new(Answers { count: 0, last_at: Instant::now() }));
        let progress = answers.clone();
        let calls = requests.enumerate().then(move |(index, request)| {
            let (window, progress) = (window.clone(), progress.clone());
            async move {
                let len = request
                    .entries
                    .iter()
                    .map(|entry| entry.payload.get_command_len())
                    .sum::<usize>()
                    .min(MAX_PIPELINED_LEN);
                let is_retry = len > 0 && network.has_timed_out.load(Ordering::Relaxed);
                let permit_count = if is_retry { MAX_PIPELINED_LEN } else { len };
                let permit = window.acquire_many_owned(permit_count as u32).await;
                let call = network.call_append(request, index == 0, MAX_QUEUEING_TIME);
                let bytes_per_ms = if is_retry { MIN_RETRY_BYTES_PER_MS } else { MIN_BYTES_PER_MS };
                let timeout = APPEND_TIMEOUT + Duration::from_millis((len / bytes_per_ms) as u64);
                let call = wait_while_progressing(call, index, Instant::now(), timeout, progress);
                let call = call.map(move |result| {
                    if result.is_none() && !network.has_timed_out.swap(true, Ordering::Relaxed) {
                        tracing::info!(peer = %network.target, len, "an append timed out");
                    } else if is_retry && matches!(result, Some(Ok(_))) {
                        network.has_timed_out.store(false, Ordering::Relaxed);
                    }
                    result.unwrap_or(Err(create_unreachable_error(network.target)))
                });
                (call, permit)
            }
        });
        let calls = calls.map(|(call, permit)| call.inspect(move |_| drop(permit)));
        // Each request continues the one before it, so a conflict after a success only shows that
        // frames were reordered. The library would take it for a follower that lost entries.
        let mut has_succeeded = false;
        let results = calls.buffered(MAX_PIPELINED_COUNT).map(move |result| match result {
            Ok(Err(AppendError::Conflict { .. })) if has_succeeded => {
                Err(create_unreachable_error(network.target))
            }
            result => {
                has_succeeded |= matches!(result, Ok(Ok(_)));
                let mut answers = answers.lock();
                *answers = Answers { count: answers.count + 1, last_at: Instant::now() };
                result
            }
        });
        results.boxed()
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
        Self { target, has_timed_out: Arc::default(), ..self.clone() }
    }
}

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.call_append(request, true, CALL_TIMEOUT).await
    }

    /// Pipelines the requests; the library's default waits for each response.
    fn stream_append<'s, S>(
        &'s mut self,
        mut requests: S,
        _: RPCOption,
    ) -> BoxFuture<
        's,
        Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>,
    >
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            let Some(first) = requests.next().await else { return Ok(stream::empty().boxed()) };
            Ok(match self.ballots.answer_request(self.target, &first).await {
                Some(result) => stream::iter([Ok(result)]).boxed(),
                None => self.pipeline_appends(stream::iter([first]).chain(requests)),
            })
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

/// The answered requests of a pipeline.
#[derive(Clone, Copy)]
struct Answers {
    count: usize,
    last_at: Instant,
}

/// Gives `None` once `timeout` has passed since both `sent_at` and the answer to request `index - 1`.
async fn wait_while_progressing<T>(
    call: impl Future<Output = T>,
    index: usize,
    sent_at: Instant,
    timeout: Duration,
    answers: Arc<Mutex<Answers>>,
) -> Option<T> {
    let mut call = pin!(call);
    loop {
        let (answers, now) = (*answers.lock(), Instant::now());
        // An earlier request may be longer, and have a longer timeout.
        let start = if answers.count < index { now } else { sent_at.max(answers.last_at) };
        if now >= start + timeout {
            return call.now_or_never();
        }
        if let Ok(output) = timeout_at(start + timeout, &mut call).await {
            return Some(output);
        }
    }
}

fn create_unreachable_error(target: ReplicaId) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&AnyError::error(format_args!(
        "{target} did not answer"
    ))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn starts_a_timeout_at_the_answer_to_the_previous_request() {
        let start = Instant::now();
        let answers = Arc::new(Mutex::new(Answers { count: 0, last_at: start }));
        let call = std::future::pending::<()>();
        let call = wait_while_progressing(call, 1, start, APPEND_TIMEOUT, answers.clone());
        let call = tokio::spawn(call.map(|_| Instant::now()));
        tokio::time::sleep(3 * APPEND_TIMEOUT).await;
        *answers.lock() = Answers { count: 1, last_at: Instant::now() };
        assert_eq!(call.await.unwrap() - start, 4 * APPEND_TIMEOUT);
    }
}
