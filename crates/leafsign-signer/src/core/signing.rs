//! Bound requests on their way to a signature: a fair queue, then the wait for tree and subtree.

mod queues;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use leafsign_lms::{SignError, Subtree};
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::TreeClaim;

use super::submissions::PendingRequest;
use super::{
    Action, Binding, Call, CallId, Client, Context, Core, LEDGER_TIMEOUT, Service,
    create_unavailable_problem,
};
use crate::jobs::{JobOutput, Output, SignJob, SignJobError, SignReceipt, SubtreeId, Tree};
use queues::{Overload, Replays, TeamQueues};

/// Most signatures per thread that are handed out at once: enough for full batches, and about 10 ms
/// of work, which is all that a flooding team can put in front of another team's request.
const WINDOW_LEN_PER_THREAD: usize = 128;
/// The window shrinks while its requests take longer than this on average, as when other processes
/// take the cores. The backlog then stays in the teams' queues, where it is fair and can be shed.
const MAX_WINDOW_DELAY: Duration = Duration::from_millis(60);
/// The share of the window that the computation of one subtree takes.
const SUBTREE_WEIGHT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct SigningQueue {
    queues: TeamQueues,
    replays: Replays,
    overload: Overload,
    awaiting_tree: BTreeMap<TreeId, Vec<BoundRequest>>,
    awaiting_leaves: BTreeMap<SubtreeId, Vec<BoundRequest>>,
    /// Requests whose subtree is being computed.
    awaiting_subtree: BTreeMap<SubtreeId, Vec<BoundRequest>>,
    awaiting_verdict: BTreeMap<SubtreeId, Vec<BoundRequest>>,
    /// Requests in `awaiting_subtree`, and sign jobs without a receipt.
    window_len: usize,
    /// The window is `WINDOW_LEN_PER_THREAD` times the thread count, less this many threads.
    starved_thread_count: usize,
    /// The sum of the times in the window, and their count, since the last heartbeat.
    window_delays: (Duration, u32),
}

#[derive(Clone)]
struct BoundRequest {
    pending: PendingRequest,
    binding: Binding,
    /// When the request entered its current queue, or the window.
    waiting_since: Duration,
}

impl SigningQueue {
    pub fn is_congested(&self, now: Duration, client: Client) -> bool {
        matches!(client, Client::Team(team_id) if self.overload.must_shed(now, &self.queues, team_id))
    }

    /// Called once per heartbeat.
    pub fn adapt_to_load(&mut self, now: Duration, thread_count: usize) {
        self.overload.observe_queues(now, &self.queues);
        let (total_delay, sample_count) = std::mem::take(&mut self.window_delays);
        let mut effective_count = thread_count - self.starved_thread_count;
        if total_delay > MAX_WINDOW_DELAY * sample_count {
            effective_count = (effective_count * 3 / 4).max(1);
        } else if total_delay < MAX_WINDOW_DELAY / 2 * sample_count || self.window_len == 0 {
            effective_count = (effective_count * 3).div_ceil(2).min(thread_count);
        }
        self.starved_thread_count = thread_count - effective_count;
    }

    /// Removes the calls in `call_ids` that have not entered the window, and returns them.
    pub fn remove_calls(&mut self, call_ids: &BTreeSet<CallId>) -> Vec<Call> {
        let is_removed = |bound: &BoundRequest| call_ids.contains(&bound.pending.call.id);
        let mut removed = self.queues.remove_items(is_removed);
        removed.extend(self.replays.queues.remove_items(is_removed));
        removed.into_iter().map(|bound| bound.pending.call).collect()
    }

    pub fn get_replay_deadline(&self, thread_count: usize) -> Option<Duration> {
        self.replays.get_deadline(thread_count - self.starved_thread_count, !self.queues.is_empty())
    }

    fn has_room_in_window(&self, thread_count: usize) -> bool {
        self.window_len + SUBTREE_WEIGHT * self.awaiting_subtree.len()
            < WINDOW_LEN_PER_THREAD * (thread_count - self.starved_thread_count)
    }
}

impl Core {
    pub(super) fn accept_binding(
        &mut self,
        mut pending: PendingRequest,
        binding: Binding,
        context: &mut Context<'_>,
    ) {
        if !binding.get_leaf().is_replayed {
            self.trees.count_request(binding.get_leaf().tree_id.key_id);
        }
        pending.may_be_bound = true;
        self.signing.queues.push_request(BoundRequest {
            pending,
            binding,
            waiting_since: context.time.monotonic,
        });
    }

    pub(super) fn dispatch_bound_requests(&mut self, context: &mut Context<'_>) {
        let (now, thread_count) = (context.time.monotonic, self.config.thread_count);
        loop {
            if self.signing.has_room_in_window(thread_count)
                && let Some(bound) = self.signing.queues.pop()
            {
                self.dispatch_request(bound, false, context);
            } else if self.signing.get_replay_deadline(thread_count).is_some_and(|at| now >= at)
                && let Some(bound) = self.signing.replays.queues.pop()
            {
                self.dispatch_request(bound, true, context);
            } else {
                return;
            }
        }
    }

    fn dispatch_request(
        &mut self,
        mut bound: BoundRequest,
        is_due_replay: bool,
        context: &mut Context<'_>,
    ) {
        let leaf = bound.binding.get_leaf();
        let Some(tree) = self.trees.find_tree(leaf.tree_id) else {
            let request_id = bound.pending.request.request_id.clone();
            let claim = TreeClaim::Binding { team_id: leaf.team_id, request_id };
            self.trees.fetch_tree(leaf.tree_id, claim, &self.replicas, context);
            return self.signing.awaiting_tree.entry(leaf.tree_id).or_default().push(bound);
        };
        let subtree_id = tree.locate_leaf(leaf.leaf_index);
        if self.trees.is_disputed(subtree_id) {
            return self.signing.awaiting_verdict.entry(subtree_id).or_default().push(bound);
        }
        let subtree = self.trees.find_subtree(subtree_id);
        let now = context.time.monotonic;
        bound.waiting_since = now;
        if subtree.is_none() && tree.has_stored_leaves() {
            if leaf.is_replayed && !is_due_replay && !self.signing.queues.is_empty() {
                return self.signing.replays.queues.push_request(bound);
            }
            self.trees.demand_leaves(&tree, subtree_id, &self.replicas, context);
            return self.signing.awaiting_leaves.entry(subtree_id).or_default().push(bound);
        }
        if is_due_replay && subtree.is_some() {
            return self.signing.queues.push_request(bound);
        }
        if leaf.is_replayed
            && subtree.is_none()
            && !self.signing.awaiting_subtree.contains_key(&subtree_id)
        {
            if !is_due_replay {
                return self.signing.replays.queues.push_request(bound);
            }
            self.signing.replays.start_subtree(now, subtree_id, self.config.thread_count);
        }
        self.signing.window_len += 1;
        match subtree {
            Some(subtree) => self.start_sign_job(bound, tree, subtree, context),
            None => {
                // The neighbors of a replayed leaf are spent, so checkpoints would serve nothing.
                self.trees.demand_subtree(tree, subtree_id, !leaf.is_replayed, context);
                self.signing.awaiting_subtree.entry(subtree_id).or_default().push(bound);
            }
        }
    }

    fn start_sign_job(
        &mut self,
        bound: BoundRequest,
        tree: Arc<Tree>,
        subtree: Arc<Subtree>,
        context: &mut Context<'_>,
    ) {
        let leaf_index = bound.binding.get_leaf().leaf_index;
        let subtree_id = tree.locate_leaf(leaf_index);
        if tree.locate_leaf(leaf_index + 1) != subtree_id {
            self.trees.drop_checkpoints(subtree_id);
        }
        let BoundRequest { pending, binding, waiting_since } = bound;
        let job =
            SignJob { call: pending.call, binding, tree, subtree, dispatched_at: waiting_since };
        context.actions.push(Action::Sign(job));
    }

    pub(super) fn finish_sign_jobs(
        &mut self,
        receipts: Vec<SignReceipt>,
        context: &mut Context<'_>,
    ) {
        for receipt in receipts {
            self.signing.window_len -= 1;
            self.signing.overload.count_signature();
            // The cap keeps one long message from outweighing the other samples.
            let delay = context.time.monotonic.saturating_sub(receipt.dispatched_at);
            self.signing.window_delays.0 += delay.min(2 * MAX_WINDOW_DELAY);
            self.signing.window_delays.1 += 1;
            self.admission.release(receipt.call.client);
            if let Some(error) = receipt.error {
                // The cached values may be what is damaged.
                self.trees.forget_subtree_and_tree(receipt.subtree_id);
                let subtree_id = receipt.subtree_id;
                context.actions.push(Action::Warn(format!("{subtree_id}: {error}")));
                if matches!(error, SignJobError::Sign(SignError::SelfVerification(_))) {
                    self.trees.dispute_leaf(
                        subtree_id,
                        receipt.leaf_index,
                        &self.replicas,
                        context,
                    );
                }
            }
        }
    }

    pub(super) fn handle_job_output(&mut self, output: JobOutput, context: &mut Context<'_>) {
        match output.0 {
            Output::Tree(tree) => {
                let waiters = self.signing.awaiting_tree.remove(&tree.id).unwrap_or_default();
                waiters.into_iter().for_each(|bound| self.signing.queues.push_request(bound));
                self.trees.insert_tree(tree);
            }
            Output::InvalidTree { tree_id, error } => {
                context.actions.push(Action::Warn(format!("{tree_id:?} is unusable: {error}")));
                self.trees.handle_invalid_material(tree_id);
            }
            Output::Subtree { tree, subtree, is_prefetch } => {
                let subtree_id = SubtreeId { tree_id: tree.id, subtree_index: subtree.index() };
                self.trees.finish_computation(subtree_id, is_prefetch);
                self.signing.replays.computing.remove(&subtree_id);
                self.handle_subtree(&tree, subtree, context);
            }
            Output::Slice(output) => self.tree_jobs.handle_slice(output, context),
        }
    }

    /// Checks a computed or fetched subtree against the summary, and resumes its requests.
    pub(super) fn handle_subtree(
        &mut self,
        tree: &Arc<Tree>,
        subtree: Arc<Subtree>,
        context: &mut Context<'_>,
    ) {
        let subtree_id = SubtreeId { tree_id: tree.id, subtree_index: subtree.index() };
        let fetch_waiters = self.signing.awaiting_leaves.remove(&subtree_id).unwrap_or_default();
        fetch_waiters.into_iter().for_each(|bound| self.signing.queues.push_request(bound));
        let waiters = self.signing.awaiting_subtree.remove(&subtree_id).unwrap_or_default();
        if !tree.summary.matches(&subtree) {
            self.signing.window_len -= waiters.len();
            self.signing.awaiting_verdict.entry(subtree_id).or_default().extend(waiters);
            let first_leaf = subtree.index() << tree.secret.params().subtree_height();
            return self.trees.dispute_leaf(subtree_id, first_leaf, &self.replicas, context);
        }
        self.trees.insert_subtree(subtree_id, subtree.clone());
        for bound in waiters {
            self.start_sign_job(bound, tree.clone(), subtree.clone(), context);
        }
    }

    pub(super) fn handle_verdict(
        &mut self,
        subtree_id: SubtreeId,
        is_ledger_correct: bool,
        context: &mut Context<'_>,
    ) {
        if !self.trees.end_dispute(subtree_id) {
            return;
        }
        let waiters = self.signing.awaiting_verdict.remove(&subtree_id).unwrap_or_default();
        if !is_ledger_correct {
            return waiters
                .into_iter()
                .for_each(|bound| self.submissions.unsubmitted.hold(bound.pending));
        }
        let reason = format!(
            "this signer is out of service: it computed {subtree_id} wrongly, so its hardware is \
             suspect and must be checked before a restart"
        );
        for bound in waiters {
            self.refuse(bound.pending.call, create_unavailable_problem(&reason), context);
        }
        context.actions.push(Action::Warn(reason.clone()));
        self.leave_service(Service::Faulty(reason));
    }

    /// Refuses the bound requests whose tree, verdict or turn as a replay has not come in time.
    pub(super) fn expire_bound_requests(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        let is_expired = |bound: &BoundRequest| now >= bound.waiting_since + LEDGER_TIMEOUT;
        let mut expired = self.signing.replays.queues.remove_items(is_expired);
        let mut retain_current = |waiters: &mut Vec<BoundRequest>| {
            expired.extend(waiters.extract_if(.., |bound| is_expired(bound)));
            !waiters.is_empty()
        };
        self.signing.awaiting_tree.retain(|_, waiters| retain_current(waiters));
        self.signing.awaiting_leaves.retain(|_, waiters| retain_current(waiters));
        self.signing.awaiting_verdict.retain(|_, waiters| retain_current(waiters));
        for bound in expired {
            let problem =
                create_unavailable_problem("the signer did not obtain the leaf's subtree in time");
            self.refuse(bound.pending.call, problem, context);
        }
    }
}
