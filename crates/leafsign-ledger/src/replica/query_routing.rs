//! Starts the jobs that answer queries and build keys.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::signer::{Outcome, ReplicaMessage, TaggedMark};
use leafsign_protocol::{Appended, ConnectionId, Mark, Refusal};

use super::job_queues::WaitingQuery;
use super::leader::check_key_request;
use super::messages::Request;
use super::query_queue::QueryEvent;
use super::requests::{Content, Proposer};
use super::{Action, Replica};
use crate::state::{CeilingId, LedgerState};
use crate::timing::KEY_UPLOAD_TIMEOUT;
use crate::vault::{GeneratedKey, KeyOrigin, KeySource, PartialKey};
use crate::work::{AdminQuery, Job, JobQueueKind, Waiter};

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
        let queue_kind = query.get_queue_kind();
        if !self.jobs.push_query(deadline, WaitingQuery { waiter, mark, query }) {
            return self.defer_submission(waiter, actions);
        }
        self.start_queries(queue_kind, actions);
    }

    /// Declines a call for which its queue has no room. The signer keeps using this replica.
    fn defer_submission(&self, Waiter { connection, sequence }: Waiter, actions: &mut Vec<Action>) {
        let message = ReplicaMessage::Declined { sequence, is_queue_full: Appended(true) };
        self.send_to_signer(connection, message, actions);
    }

    /// Starts a query on each idle thread of `queue_kind`.
    pub(super) fn start_queries(&mut self, queue_kind: JobQueueKind, actions: &mut Vec<Action>) {
        while let Some(event) = self.jobs.pop_query(self.now.monotonic, queue_kind) {
            match event {
                QueryEvent::TimedOut(query) => self.defer_submission(query.waiter, actions),
                QueryEvent::Start(WaitingQuery { waiter, mark, query }) => {
                    let tag = self.config.key_encryption_key.compute_mark_tag(&mark);
                    let is_old = self.signers.has_wire_version_5(waiter.connection);
                    let (mark, wall_time_ms) = (TaggedMark { mark, tag }, self.now.wall_time_ms);
                    let job = Job::answer_query(waiter, is_old, mark, wall_time_ms, *query);
                    assert!(self.start_job(job, actions), "{queue_kind:?} has an idle thread");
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
            // As for the leader's answer, the stores must know the key, so that a restore can name it.
            Ok(false) if !self.is_key_recorded(&snapshot.state, &spec.name) => {
                if !self.stores.are_records_unusable() {
                    self.stores.poll_records(self.now.monotonic);
                    return self.decline_submission(waiter, actions);
                }
                self.refuse_for_stores(waiter)
            }
            Ok(false) => return self.enqueue_query(waiter, mark, deadline, query, actions),
            Ok(true) if self.is_ledger_full() => Refusal::LedgerFull,
            Ok(true) if self.stores.are_records_lost() => self.refuse_for_stores(waiter),
            Ok(true) => {
                let source = match &spec.import {
                    Some(import) => KeySource::Imported(spec.params, import.clone()),
                    None => KeySource::Random(KeyOrigin {
                        name: spec.name.clone(),
                        params: spec.params,
                        mark,
                    }),
                };
                if !self.key_builds.contains(operation_id)
                    && !self.start_job(Job::start_key(operation_id, source), actions)
                {
                    return self.defer_submission(waiter, actions);
                }
                let now = self.now.monotonic;
                return self.key_builds.insert(now, waiter, operation_id, token_hash, spec.clone());
            }
            Err(refusal) => refusal,
        };
        let outcome =
            Outcome::Admin { operation_id, result: Err(refusal), token_owner: Appended(None) };
        self.send_reply(waiter, mark, deadline, Content::Outcome(outcome), actions);
    }

    /// Returns a refusal that is not final, and reads the records again for the caller's next attempt.
    fn refuse_for_stores(&mut self, waiter: Waiter) -> Refusal {
        self.stores.poll_records(self.now.monotonic);
        match self.signers.has_own_release(waiter.connection) {
            true => Refusal::StoresUnusable,
            false => Refusal::OperationExpired,
        }
    }

    /// Returns whether a majority of the records, as last read, has the key `name` of `state`.
    fn is_key_recorded(&self, state: &LedgerState, name: &str) -> bool {
        let Ok(key_index) = state.find_key(name) else { return true };
        let id = CeilingId::from_public_key(&state.get_key(key_index).identity.public_key);
        self.stores.get_records().has_quorum(|store_id| {
            let mut records = self.stores.list_valid_records();
            records
                .any(|(_, record)| record.store_id == store_id && record.find_ceiling(id).is_some())
        })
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
        let is_awaited =
            self.key_builds.record_progress(self.now.monotonic, operation_id, percent_built);
        if !(is_awaited && self.start_job(Job::build_key(operation_id, key), actions)) {
            self.decline_proposal(Proposer::KeyBuild(operation_id), actions);
        }
    }

    /// Applies the `operation_ids` of a heartbeat, and proposes or drops the keys that waited for one.
    pub(super) fn renew_key_builds(
        &mut self,
        connection: ConnectionId,
        operation_ids: &[u128],
        actions: &mut Vec<Action>,
    ) {
        let now = self.now.monotonic;
        self.key_builds.renew_builds(now, connection, operation_ids);
        for (operation_id, key) in self.key_builds.take_withheld_keys() {
            match self.key_builds.record_progress(now, operation_id, 100) {
                true => self.propose_key(operation_id, key),
                false => self.decline_proposal(Proposer::KeyBuild(operation_id), actions),
            }
        }
    }

    pub(super) fn propose_key(&mut self, operation_id: u128, key: Arc<GeneratedKey>) {
        if let Some(creation) = self.key_builds.create_proposal(operation_id, key) {
            let request = Request::CreateKey(Arc::new(creation));
            self.propose(Proposer::KeyBuild(operation_id), request, None, KEY_UPLOAD_TIMEOUT);
        }
    }
}
