//! Answers a new leader's first requests from the votes that elected it, which saves a round trip.
//!
//! The library accepts no write until a quorum has answered a heartbeat, and streams no entry to a
//! follower until a probe has found the end of its log. A granted vote holds both answers: the voter
//! follows this leader, and has fsynced its log up to the position in its response. That position
//! is of an earlier leader, so acknowledging it commits nothing. See journal/failover.md.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use leafsign_protocol::{ReplicaId, Slot};
use openraft::alias::{LeaderIdOf, LogIdOf};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::types::Types;

/// For this long after a vote request, a request to the same voter waits for its response.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);

type LastLog = Option<LogIdOf<Types>>;

/// This replica's latest vote request to each slot.
#[derive(Default)]
pub struct Ballots(Mutex<BTreeMap<Slot, Ballot>>);

struct Ballot {
    voter: ReplicaId,
    candidate: LeaderIdOf<Types>,
    sent_at: Instant,
    /// The end of the voter's log, if it grants the vote.
    grant: Shared<oneshot::Receiver<LastLog>>,
    answers_heartbeat: bool,
    /// False once the voter may be sent entries, which change the end of its log.
    answers_probes: bool,
}

impl Ballots {
    /// Records a vote request. If `voter` grants it, send the end of its log to the result.
    pub fn open_ballot(
        &self,
        voter: ReplicaId,
        candidate: LeaderIdOf<Types>,
    ) -> oneshot::Sender<LastLog> {
        let (sender, receiver) = oneshot::channel();
        let ballot = Ballot {
            voter,
            candidate,
            sent_at: Instant::now(),
            grant: receiver.shared(),
            answers_heartbeat: true,
            answers_probes: true,
        };
        self.0.lock().insert(voter.slot, ballot);
        sender
    }

    /// Call it before `voter` gets entries by any other way than an append.
    pub fn close_ballot(&self, voter: ReplicaId) {
        self.0.lock().remove(&voter.slot);
    }

    /// Returns an answer of `voter` to `request`, or `None` if `request` must be sent.
    pub async fn answer_request(
        &self,
        voter: ReplicaId,
        request: &AppendEntriesRequest<Types>,
    ) -> Option<AppendResult<Types>> {
        let (grant, sent_at) =
            self.with_ballot(voter, request, |ballot| (ballot.grant.clone(), ballot.sent_at))?;
        let grant = timeout_at(sent_at + RESPONSE_TIMEOUT, grant).await.ok().and_then(Result::ok);
        self.with_ballot(voter, request, |ballot| ballot.answer_request(grant, request))?
    }

    fn with_ballot<T>(
        &self,
        voter: ReplicaId,
        request: &AppendEntriesRequest<Types>,
        access: impl FnOnce(&mut Ballot) -> T,
    ) -> Option<T> {
        let mut ballots = self.0.lock();
        let ballot = ballots.get_mut(&voter.slot)?;
        ((ballot.voter, ballot.candidate) == (voter, request.vote.leader_id))
            .then(|| access(ballot))
    }
}

impl Ballot {
    fn answer_request(
        &mut self,
        grant: Option<LastLog>,
        request: &AppendEntriesRequest<Types>,
    ) -> Option<AppendResult<Types>> {
        let prev_log_id = request.prev_log_id;
        if request.entries.is_empty() {
            let (is_first, last_log) = (std::mem::take(&mut self.answers_heartbeat), grant?);
            let is_match = prev_log_id.is_none() || prev_log_id == last_log;
            return (is_first && is_match).then_some(Ok(prev_log_id));
        }
        let answers_probes = std::mem::take(&mut self.answers_probes);
        let last_log = grant.filter(|_| answers_probes)?;
        if let Some(log_id) = prev_log_id.filter(|_| prev_log_id > last_log) {
            // The hint starts the next probe at `last_log`.
            self.answers_probes = true;
            let hint = Some(ConflictHint::new(last_log.into_iter().collect()));
            return Some(Err(AppendError::Conflict { log_id, hint }));
        }
        // A partial success: it acknowledges none of the request's entries.
        (prev_log_id == last_log).then_some(Ok(last_log))
    }
}
