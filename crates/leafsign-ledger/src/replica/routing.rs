//! Routes the events of the maintenance components, the query queues, the key builds and the catch-up.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::{
    Checkpoint, ChunkRequest, OperatorFrame, OperatorReply, OperatorReplyFrame, OperatorRequest,
};
use leafsign_protocol::signer::Outcome;
use leafsign_protocol::{Mark, Priority, Refusal, Slot};

use super::leader::check_key_request;
use super::maintenance::{CheckpointEvent, Chunk, ExportEvent, ScrubEvent, is_ledger_full};
use super::messages::{PeerMessage, Request};
use super::query_queue::QueryEvent;
use super::recovery::{CatchUp, CatchUpEvent};
use super::requests::{Content, Proposer};
use super::{Action, Phase, Replica};
use crate::ReplicaError;
use crate::consensus::is_majority;
use crate::disk::Metadata;
use crate::state::{HEADS_VERSION, StateDigest};
use crate::storage::ScrubCursor;
use crate::timing::{KEY_UPLOAD_TIMEOUT, OPERATOR_TIMEOUT};
use crate::vault::{GeneratedKey, PartialKey};
use crate::work::{AdminQuery, ApplyTask, Caller, Job, Lane, LogTask, Read, Task, Waiter};

#[derive(Clone, Debug)]
pub struct WaitingQuery {
    waiter: Waiter,
    mark: Mark,
    query: Box<AdminQuery>,
}

/// Checkpoints and their exports.
impl Replica {
    pub(super) fn handle_encoded(
        &mut self,
        checkpoint: Checkpoint,
        digest: StateDigest,
        actions: &mut Vec<Action>,
    ) {
        self.checkpoints.record_encoded(checkpoint, digest);
        if let Some(leader) = self.get_leader() {
            leader.log_digest(digest);
        }
        self.compare_digests(actions);
    }

    pub(super) fn compare_digests(&mut self, actions: &mut Vec<Action>) {
        for status in self.peers.list_statuses(self.now.monotonic) {
            if let Some(digest) = status.digest {
                self.checkpoints.record_peer_digest(status.disk.id.slot, digest);
            }
        }
        match self.checkpoints.compare_digests() {
            Some(CheckpointEvent::Confirmed(checkpoint)) => {
                let job = Job::save_checkpoint(self.summary.generation, checkpoint);
                actions.push(Action::Run(Task::Job(job)));
            }
            Some(CheckpointEvent::Outvoted(position)) => {
                let cause = format!(
                    "its state at {position} differs from that of a majority of the replicas"
                );
                self.stop(Err(ReplicaError::Inconsistent(cause)), actions);
            }
            None => {}
        }
    }

    pub(super) fn handle_saved(&mut self, mark: Mark, actions: &mut Vec<Action>) {
        self.checkpoints.record_saved(mark);
        if self.is_replicating() {
            let next_index = mark.position.index + 1;
            actions.push(Action::Run(Task::Log(LogTask::Purge { next_index })));
        }
        self.poll_exports(actions);
    }

    /// A backup must hold every entry that is applied now, so it waits for the next checkpoint.
    pub(super) fn request_backup(&mut self, caller: Caller, base: Option<Mark>) -> bool {
        let applied_count = self.summary.get_applied_count();
        let is_queued =
            self.exports.enqueue_request(self.now.monotonic, caller, base, applied_count);
        if is_queued && self.summary.header.cluster_version >= HEADS_VERSION {
            self.propose(Proposer::Replica, Request::Checkpoint, None, OPERATOR_TIMEOUT);
        }
        is_queued
    }

    pub(super) fn poll_exports(&mut self, actions: &mut Vec<Action>) {
        let saved_count = self.checkpoints.get_saved_count();
        while let Some(event) = self.exports.poll(self.now.monotonic, saved_count) {
            let (caller, cause) = match event {
                ExportEvent::Ready { caller, base } => {
                    if self.is_replicating()
                        && self.start_read(Read::Export { caller, base }, actions)
                    {
                        continue;
                    }
                    (caller, "is not ready for this request")
                }
                ExportEvent::TimedOut(caller) => {
                    (caller, "has no recent checkpoint that a majority has confirmed")
                }
            };
            self.answer_caller(caller, Err(self.create_unavailable(cause)), actions);
        }
    }

    /// Returns whether the request is answered, or its read has started.
    pub(super) fn read_chunk(
        &mut self,
        caller: Caller,
        request: ChunkRequest,
        actions: &mut Vec<Action>,
    ) -> bool {
        match self.exports.find_chunk(self.now.monotonic, request) {
            Some(Chunk::State(bytes)) => {
                self.answer_caller(caller, Ok(OperatorReply::Chunk(bytes)), actions);
                true
            }
            Some(Chunk::Archive(range)) => {
                self.start_job(Job::read_chunk(self.summary.generation, caller, range), actions)
            }
            None => false,
        }
    }
}

/// The scrub and the disk space.
impl Replica {
    /// Gives the data up if no repair unblocks the applier, but only while the other replicas
    /// serve without this one.
    pub(super) fn poll_scrub(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        if self.scrub.is_repair_overdue(now)
            && is_majority(self.list_ready_peers().len(), self.config.replica_count)
        {
            let cause = "no peer has supplied a damaged record of the archive".into();
            return self.stop(Err(ReplicaError::Inconsistent(cause)), actions);
        }
        let event = self.scrub.poll(now, self.summary.archive_len);
        self.route_scrub_event(event, actions);
    }

    pub(super) fn handle_scrubbed(
        &mut self,
        generation: u64,
        cursor: ScrubCursor,
        damaged_offset: Option<u64>,
        actions: &mut Vec<Action>,
    ) {
        // An unfinished copy is either installed or removed first.
        let damaged_offset = damaged_offset.filter(|offset| {
            generation == self.summary.generation && *offset < self.summary.archive_len
        });
        if self.scrub.is_applier_blocked() {
            actions.push(Action::Run(Task::Apply(ApplyTask::Resume)));
        }
        let (now, sources) = (self.now.monotonic, self.list_repair_sources());
        let event = self.scrub.handle_scrubbed(now, cursor, damaged_offset, (generation, &sources));
        self.route_scrub_event(event, actions);
    }

    pub(super) fn is_ledger_full(&self) -> bool {
        let peers = self.peers.list_statuses(self.now.monotonic).map(|status| status.is_disk_full);
        is_ledger_full(peers.chain([self.disk_monitor.is_full()]), self.config.replica_count)
    }

    fn route_scrub_event(&mut self, event: Option<ScrubEvent>, actions: &mut Vec<Action>) {
        let job = match event {
            None => return,
            Some(ScrubEvent::Verify { cursor, byte_count }) => {
                Job::scrub_archive(self.summary.generation, cursor, byte_count)
            }
            Some(ScrubEvent::Repair { generation, cursor, offset, records }) => {
                Job::repair_archive(generation, cursor, offset, records)
            }
            Some(ScrubEvent::Request { peer, sequence, offset }) => {
                // The peer answers only if its history has this replica's mark.
                let Some(checkpoint) = self.summary.mark else { return };
                let end = self.summary.archive_len;
                let request = OperatorRequest::ReadArchive { checkpoint, offset, end };
                let message = PeerMessage::CopyRequest(OperatorFrame { sequence, request });
                return self.send_to_peer(peer, Priority::Log, message, actions);
            }
        };
        assert!(self.start_job(job, actions), "one scrub job runs at a time");
    }

    /// Returns the peers that answer: the ready ones first, and the nearest first among them.
    fn list_repair_sources(&self) -> Vec<Slot> {
        let mut peers = Vec::from_iter(self.peers.list_answering(self.now.monotonic));
        peers.sort_by_key(|peer| {
            (!peer.get_status().is_ready, peer.round_trip_us.unwrap_or(u64::MAX))
        });
        peers.into_iter().map(|peer| peer.get_slot()).collect()
    }

    /// Returns the ready peers, nearest first.
    fn list_ready_peers(&self) -> Vec<Slot> {
        let ready = self.peers.list_statuses(self.now.monotonic).filter(|status| status.is_ready);
        self.list_repair_sources().into_iter().take(ready.count()).collect()
    }
}

/// Queries and key builds.
impl Replica {
    /// Answers `query` from its snapshot, when its team's turn comes.
    pub(super) fn enqueue_query(
        &mut self,
        waiter: Waiter,
        mark: Mark,
        deadline: Duration,
        query: Box<AdminQuery>,
        actions: &mut Vec<Action>,
    ) {
        let token = query.snapshot.state.authenticate(&query.token_hash);
        let (team_id, lane) = (token.ok().map(|token| token.team_id), query.get_lane());
        let queue = self.queries.entry(lane).or_default();
        if !queue.push(team_id, deadline, WaitingQuery { waiter, mark, query }) {
            return self.decline_submission(waiter, actions);
        }
        self.start_queries(lane, actions);
    }

    /// Starts a query on each idle thread of `lane`.
    pub(super) fn start_queries(&mut self, lane: Lane, actions: &mut Vec<Action>) {
        while self.job_counts.get(&lane) < Some(&lane.get_thread_count())
            && let Some(queue) = self.queries.get_mut(&lane)
            && let Some(event) = queue.pop(self.now.monotonic)
        {
            match event {
                QueryEvent::TimedOut(query) => self.decline_submission(query.waiter, actions),
                QueryEvent::Start(WaitingQuery { waiter, mark, query }) => {
                    let job = Job::answer_query(waiter, mark, self.now.wall_time_ms, *query);
                    assert!(self.start_job(job, actions), "{lane:?} has an idle thread");
                }
            }
        }
    }

    pub(super) fn build_key(
        &mut self,
        waiter: Waiter,
        mark: Mark,
        deadline: Duration,
        query: Box<AdminQuery>,
        actions: &mut Vec<Action>,
    ) {
        let AdminQuery { operation_id, token_hash, ref snapshot, .. } = *query;
        let AdminRequest::CreateKey(spec) = &query.request else {
            panic!("only a request for a key builds one");
        };
        let refusal = match check_key_request(&snapshot.state, operation_id, &token_hash, spec) {
            Ok(false) => return self.enqueue_query(waiter, mark, deadline, query, actions),
            Ok(true) if self.is_ledger_full() => Refusal::LedgerFull,
            Ok(true) => {
                if !self.key_builds.contains(operation_id)
                    && !self.start_job(Job::build_key(operation_id, spec.params, None), actions)
                {
                    return self.decline_submission(waiter, actions);
                }
                let now = self.now.monotonic;
                return self.key_builds.insert(now, waiter, operation_id, token_hash, spec.clone());
            }
            Err(refusal) => refusal,
        };
        let outcome = Outcome::Admin { operation_id, result: Err(refusal) };
        self.send_reply(waiter, mark, deadline, Content::Outcome(outcome), actions);
    }

    /// The next step waits behind those of the other builds.
    pub(super) fn continue_key_build(
        &mut self,
        operation_id: u128,
        key: Box<PartialKey>,
        actions: &mut Vec<Action>,
    ) {
        let (built_count, leaf_count) = key.get_progress();
        let percent_built = (100 * built_count / leaf_count) as u8;
        let params =
            self.key_builds.record_progress(self.now.monotonic, operation_id, percent_built);
        let job = params.map(|params| Job::build_key(operation_id, params, Some(key)));
        if !job.is_some_and(|job| self.start_job(job, actions)) {
            self.decline_proposal(Proposer::KeyBuild(operation_id), actions);
        }
    }

    pub(super) fn propose_key(&mut self, operation_id: u128, key: Arc<GeneratedKey>) {
        if let Some(creation) = self.key_builds.create_proposal(operation_id, key) {
            let request = Request::CreateKey(Arc::new(creation));
            self.propose(Proposer::KeyBuild(operation_id), request, None, KEY_UPLOAD_TIMEOUT);
        }
    }
}

/// Replacing the state: by a catch-up, or by discarding it.
impl Replica {
    pub(super) fn start_catch_up(&mut self, leader: Slot, actions: &mut Vec<Action>) {
        // The leader asks again, so a replica that is still applying can wait.
        if matches!(self.phase, Phase::Following | Phase::Recovering(_))
            && self.dispatched_count == self.summary.get_applied_count()
        {
            self.decline_all(actions);
            let (now, entropy) = (self.now.monotonic, self.draw_random());
            let (mark, archive_len) = (self.summary.mark, self.summary.archive_len);
            let catch_up = CatchUp::new(now, entropy, leader, mark, archive_len);
            self.enter_phase(Phase::CatchingUp(Box::new(catch_up)));
            self.poll_catch_up(actions);
        }
    }

    pub(super) fn poll_catch_up(&mut self, actions: &mut Vec<Action>) {
        let ready_peers = self.list_ready_peers();
        self.with_catch_up(actions, |catch_up, now| catch_up.poll(now, &ready_peers));
    }

    pub(super) fn handle_copy_reply(
        &mut self,
        frame: OperatorReplyFrame,
        actions: &mut Vec<Action>,
    ) {
        if !self.scrub.awaits_reply(&frame) {
            return self.with_catch_up(actions, |catch_up, now| catch_up.handle_reply(now, frame));
        }
        let sources = self.list_repair_sources();
        let event = self.scrub.handle_reply(self.now.monotonic, frame, &sources);
        self.route_scrub_event(event, actions);
    }

    /// Calls `access` if a catch-up is running, and routes its events.
    pub(super) fn with_catch_up(
        &mut self,
        actions: &mut Vec<Action>,
        access: impl FnOnce(&mut CatchUp, Duration),
    ) {
        let Phase::CatchingUp(catch_up) = &mut self.phase else { return };
        access(catch_up, self.now.monotonic);
        for event in catch_up.take_events() {
            let task = match event {
                CatchUpEvent::Request { source, frame } => {
                    let message = PeerMessage::CopyRequest(frame);
                    self.send_to_peer(source, Priority::Log, message, actions);
                    continue;
                }
                CatchUpEvent::Append(records) => ApplyTask::AppendCopy(records),
                CatchUpEvent::Install(checkpoint) => ApplyTask::Install(checkpoint),
                CatchUpEvent::Abandon => ApplyTask::RemoveCopy,
            };
            if !matches!(task, ApplyTask::AppendCopy(_)) {
                self.enter_phase(Phase::Replacing);
            }
            actions.push(Action::Run(Task::Apply(task)));
        }
    }

    /// Discards the history that ends at `kept`, because a restore or another branch has replaced it.
    pub(super) fn discard_history(&mut self, kept: Mark, actions: &mut Vec<Action>) {
        // The leader keeps asking such a replica to catch up, which no source can let it do.
        let is_idle = match &self.phase {
            Phase::CatchingUp(catch_up) => !catch_up.is_appending(),
            phase => matches!(phase, Phase::Following | Phase::Recovering(_)),
        };
        if !is_idle
            || self.raft.get_commit_mark() != Some(kept)
            || self.dispatched_count != self.summary.get_applied_count()
        {
            return;
        }
        tracing::warn!("another history has replaced this replica's; discarding it");
        self.decline_all(actions);
        (self.metadata, self.is_eligibility_requested, self.has_continuous_uptime) =
            (Metadata::default(), false, false);
        self.committed_at = None;
        self.enter_phase(Phase::Replacing);
        actions.push(Action::Run(Task::Log(LogTask::Discard)));
    }
}
