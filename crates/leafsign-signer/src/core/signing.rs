//! The CPU stage: bound requests wait in a fair queue, and for their tree and subtree.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leafsign_flow::{DelayWindow, Permit, ServiceRate, Stage, StageMetrics};
use leafsign_lms::{SignError, Subtree};
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use leafsign_protocol::signer::{CONGESTION_DELAY, TreeAccess};
use leafsign_protocol::{TeamId, TreeId};

use super::admission::MAX_LIGHT_COUNT;
use super::submissions::PendingRequest;
use super::{
    Action, Binding, CallId, Client, Context, Core, HEARTBEAT_INTERVAL, LEDGER_TIMEOUT, Service,
    create_unavailable_problem,
};
use crate::jobs::{JobOutput, Output, SignJob, SignJobError, SignReceipt, SubtreeId, Tree};

/// The work that is handed to the threads, and so all that a flooding team can put in front of
/// another team's request.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// Signatures per thread in the smallest window, which still fills the thread's batches.
const MIN_WINDOW_PER_THREAD: usize = 32;
const MAX_WINDOW_PER_THREAD: usize = 128;
/// Signatures per second that a thread is presumed to compute until its jobs show its rate.
const FIRST_RATE_PER_THREAD: f64 = 10_000.0;
/// The computation of a subtree counts as this many signatures.
const SUBTREE_COST: usize = 32;
/// A stall of the ledger is a gap of this length between two bindings, of which the second is late.
/// The bindings of the same time after it are its backlog.
const STALL_DURATION: Duration = Duration::from_millis(100);
/// Later bindings join that backlog until it has drained, for at most this long.
const MAX_DRAIN_DURATION: Duration = ATTEMPT_TIMEOUT;
/// A request that starts this long after its deadline still reaches a caller in the same region in time.
const DEADLINE_MARGIN: Duration = Duration::from_millis(30);
/// The backlog of a stall gets this many times the work of the batches and the costly replays.
const DELAYED_WEIGHT: usize = 7;

#[derive(Clone)]
pub(super) struct SigningQueue {
    /// Its unit is signatures.
    stage: Stage<Flow, BoundRequest>,
    /// Of the signatures that were computed, so that callers who leave do not raise it.
    rate: ServiceRate,
    /// The same while the window is full. At a light load, signatures share no batch and wait for
    /// the sockets, so `rate` is then far below that at which a backlog drains.
    saturated_rate: ServiceRate,
    is_saturated: bool,
    /// The backlog of a stall, by deadline, which mostly precedes `stage`. Turns would leave a large team's
    /// oldest requests behind the newest ones of all others.
    delayed: BTreeMap<(Duration, CallId), BoundRequest>,
    /// Those of `delayed` that have had their turn, and then waited for a dependency. They pass the window.
    resumed: VecDeque<BoundRequest>,
    /// How many of `delayed` go before the next request of `stage`.
    stage_debt: usize,
    bound_at: Duration,
    stall_ended_at: Option<Duration>,
    thread_count: usize,
    pub are_handshakes_waiting: bool,
    waiters: BTreeMap<Dependency, Vec<BoundRequest>>,
    /// The permits of the subtrees that are being computed for requests.
    subtree_permits: BTreeMap<SubtreeId, Permit>,
}

/// A team's replays that must compute a subtree are a flow of their own. Most are hedges, which
/// their callers cancel once the first copy is answered, so they must not delay the first copies.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Flow {
    team_id: TeamId,
    is_costly: bool,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Dependency {
    Tree(TreeId),
    /// Its leaf hashes are being fetched or computed.
    Subtree(SubtreeId),
    Verdict(SubtreeId),
}

#[derive(Clone)]
struct BoundRequest {
    pending: PendingRequest,
    binding: Binding,
    /// Whether it was last queued in its team's costly flow.
    is_costly: bool,
    is_delayed: bool,
    is_resumed: bool,
}

fn get_cost(is_costly: bool) -> usize {
    if is_costly { SUBTREE_COST } else { 1 }
}

impl SigningQueue {
    pub fn new(thread_count: usize) -> Self {
        let limits = MIN_WINDOW_PER_THREAD * thread_count..=MAX_WINDOW_PER_THREAD * thread_count;
        let stage = Stage::new(DelayWindow::new(TARGET_DELAY, limits));
        let rate =
            ServiceRate::new(HEARTBEAT_INTERVAL, FIRST_RATE_PER_THREAD * thread_count as f64);
        Self {
            stage,
            saturated_rate: rate.clone(),
            is_saturated: false,
            rate,
            delayed: BTreeMap::new(),
            resumed: VecDeque::new(),
            stage_debt: 0,
            bound_at: Duration::ZERO,
            stall_ended_at: None,
            thread_count,
            are_handshakes_waiting: false,
            waiters: BTreeMap::new(),
            subtree_permits: BTreeMap::new(),
        }
    }

    pub fn list_metrics(&self) -> [StageMetrics; 2] {
        let queued_count = self.waiters.values().map(Vec::len).sum();
        [
            self.stage.window.get_metrics("cpu_signatures", self.count_queued()),
            StageMetrics { name: "subtree_requests", queued_count, ..StageMetrics::default() },
        ]
    }

    /// Returns how many requests wait for the threads.
    pub fn count_queued(&self) -> usize {
        self.stage.queue.len() + self.delayed.len()
    }

    /// Returns how many signatures the threads can compute in `duration`.
    pub fn estimate_capacity(&self, duration: Duration) -> usize {
        let count = self.rate.estimate_work(duration);
        let count = count.max(self.saturated_rate.estimate_work(duration));
        count.max(MIN_WINDOW_PER_THREAD * self.thread_count)
    }

    /// Call it during a stall that outlasts the callers' timeout. Much of its backlog then has no caller,
    /// so a presumed rate that is too high would bind requests which only delay their own retries.
    pub fn reset_saturated_rate(&mut self) {
        self.saturated_rate = self.rate.clone();
    }

    /// Removes and returns the requests that `is_removed` accepts, except those in a sign job.
    pub fn remove_requests(
        &mut self,
        is_removed: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let mut removed = self.stage.queue.remove_items(|bound| is_removed(&bound.pending));
        let delayed = self.delayed.extract_if(.., |_, bound| is_removed(&bound.pending));
        removed.extend(delayed.map(|(_, bound)| bound));
        self.waiters.retain(|_, waiters| {
            removed.extend(waiters.extract_if(.., |bound| is_removed(&bound.pending)));
            !waiters.is_empty()
        });
        removed.into_iter().map(|bound| bound.pending).collect()
    }

    /// Stops counting a job whose duration says nothing about the threads' rate.
    pub fn cancel_permit(&mut self, permit: Permit) {
        self.stage.window.cancel(permit);
    }

    /// Returns whether a binding that took `delay` belongs to the backlog of a stall.
    fn record_binding(&mut self, now: Duration, delay: Duration) -> bool {
        let previous_at = std::mem::replace(&mut self.bound_at, now);
        if delay >= CONGESTION_DELAY && now >= previous_at + STALL_DURATION {
            self.stall_ended_at = Some(now);
        }
        // Once the oldest is late, this order would sign each request just as its caller times out.
        let is_timely = self
            .delayed
            .first_key_value()
            .is_some_and(|((deadline, _), _)| now < *deadline + DEADLINE_MARGIN);
        let duration = if is_timely { MAX_DRAIN_DURATION } else { STALL_DURATION };
        self.stall_ended_at.is_some_and(|ended_at| now < ended_at + duration)
    }

    /// Removes the next request, unless it must wait for room in the window.
    fn pop_request(&mut self, now: Duration) -> Option<BoundRequest> {
        if let Some(bound) = self.resumed.pop_front() {
            return Some(bound);
        }
        if self.stage.window.get_available() == 0 {
            return None;
        }
        if (self.stage_debt > 0 || self.stage.queue.is_empty())
            && let Some((_, bound)) = self.delayed.pop_first()
        {
            self.stage_debt = self.stage_debt.saturating_sub(1);
            return Some(bound);
        }
        let bound = self.stage.pop_item(now)?;
        let is_draining = !self.delayed.is_empty();
        self.stage_debt = if is_draining { DELAYED_WEIGHT * get_cost(bound.is_costly) } else { 0 };
        Some(bound)
    }

    fn queue_request(&mut self, bound: BoundRequest, is_costly: bool) {
        if bound.is_delayed && !is_costly {
            let key = (bound.pending.deadline, bound.pending.call.id);
            self.delayed.insert(key, BoundRequest { is_costly, ..bound });
            return;
        }
        let flow = Flow { team_id: bound.binding.get_leaf().team_id, is_costly };
        let cost = get_cost(is_costly);
        // The requests that an election delayed are the oldest, and should still be signed first.
        let deadline = bound.pending.deadline + CONGESTION_DELAY;
        self.stage.push_group(flow, deadline, cost, [BoundRequest { is_costly, ..bound }]);
    }

    fn record_work(&mut self, now: Duration, signed_count: usize) {
        let busy_count = self.stage.window.get_in_flight().min(self.thread_count);
        self.rate.record_work(now, signed_count, busy_count as f64 / self.thread_count as f64);
        let is_saturated = self.stage.window.get_available() == 0 || self.count_queued() > 0;
        let was_saturated = std::mem::replace(&mut self.is_saturated, is_saturated);
        let saturated_count = if was_saturated { signed_count } else { 0 };
        self.saturated_rate.record_work(now, saturated_count, f64::from(is_saturated));
    }

    fn add_waiter(&mut self, dependency: Dependency, bound: BoundRequest) {
        self.waiters.entry(dependency).or_default().push(bound);
    }

    fn resume_waiters(&mut self, dependency: Dependency) {
        for bound in self.waiters.remove(&dependency).unwrap_or_default() {
            match bound.is_delayed {
                true => self.resumed.push_back(BoundRequest { is_resumed: true, ..bound }),
                false => self.queue_request(bound, false),
            }
        }
    }
}

impl Core {
    /// Returns whether `client` has so few requests that they need not wait for a turn.
    pub(super) fn is_light(&self, client: Client) -> bool {
        self.admission.is_within_share(client, MAX_LIGHT_COUNT)
    }

    pub(super) fn accept_binding(
        &mut self,
        mut pending: PendingRequest,
        binding: Binding,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        if !binding.get_leaf().is_replayed {
            self.trees.count_request(binding.get_leaf().tree_id.key_id);
        }
        let delay = pending.finish_step(now);
        self.step_durations.ledger.record_duration(delay);
        // A batch or an overload could put any amount of work in front of the other teams, and a
        // request whose caller has presumably left yields to them.
        let is_delayed = self.signing.record_binding(now, delay)
            && pending.is_single
            && now < pending.deadline + STALL_DURATION
            && !self.is_overloaded();
        pending.may_be_bound = true;
        pending.expires_at = pending.expires_at.max(now + LEDGER_TIMEOUT);
        let is_light = self.is_light(pending.call.client);
        let bound =
            BoundRequest { pending, binding, is_costly: false, is_delayed, is_resumed: false };
        if is_light {
            self.dispatch_request(bound, context);
        } else {
            self.signing.queue_request(bound, false);
        }
    }

    pub(super) fn dispatch_bound_requests(&mut self, context: &mut Context<'_>) {
        while let Some(bound) = self.signing.pop_request(context.time.monotonic) {
            self.dispatch_request(bound, context);
        }
        self.signing.record_work(context.time.monotonic, 0);
        if self.signing.count_queued() > 0 || self.signing.are_handshakes_waiting {
            self.tree_jobs.record_backlog();
        }
    }

    fn dispatch_request(&mut self, bound: BoundRequest, context: &mut Context<'_>) {
        let (now, leaf, signing) =
            (context.time.monotonic, bound.binding.get_leaf(), &mut self.signing);
        let Some(tree) = self.trees.find_tree(leaf.tree_id) else {
            let request_id = bound.pending.request.request_id.clone();
            let access = TreeAccess::Binding { team_id: leaf.team_id, request_id };
            self.trees.fetch_tree(leaf.tree_id, access, &self.replicas, context);
            return signing.add_waiter(Dependency::Tree(leaf.tree_id), bound);
        };
        let subtree_id = tree.locate_leaf(leaf.leaf_index);
        if self.trees.is_disputed(subtree_id) {
            return signing.add_waiter(Dependency::Verdict(subtree_id), bound);
        }
        if let Some(subtree) = self.trees.find_subtree(subtree_id) {
            if tree.locate_leaf(leaf.leaf_index + 1) != subtree_id {
                self.trees.drop_checkpoints(subtree_id);
            }
            let BoundRequest { mut pending, binding, is_delayed, is_resumed, .. } = bound;
            // The threads have later requests of the backlog in their own queue.
            let client = if is_delayed && !is_resumed {
                Client::Delayed
            } else {
                Client::Team(leaf.team_id)
            };
            self.step_durations.signing_wait.record_duration(pending.finish_step(now));
            let permit = Some(signing.stage.window.acquire(now, 1));
            return context.actions.push(Action::Sign(SignJob {
                call: pending.call,
                client,
                binding,
                tree,
                subtree,
                permit,
            }));
        }
        if tree.has_stored_leaves() {
            self.trees.demand_leaves(&tree, subtree_id, &self.replicas, context);
        }
        // Close to the deadline, as after an election, computing is worth a distant home's round trip.
        let round_trip = self.replicas.get_home_round_trip().unwrap_or_default();
        let must_compute = !tree.has_stored_leaves()
            || self.trees.leaf_fetches.is_deleted(subtree_id)
            || now.abs_diff(bound.pending.deadline) < 2 * round_trip;
        if must_compute && !signing.subtree_permits.contains_key(&subtree_id) {
            if leaf.is_replayed && !bound.is_costly {
                return signing.queue_request(bound, true);
            }
            signing
                .subtree_permits
                .insert(subtree_id, signing.stage.window.acquire(now, SUBTREE_COST));
            // The neighbors of a replayed leaf are spent, so checkpoints would serve nothing.
            self.trees.demand_subtree(tree, subtree_id, !leaf.is_replayed, context);
        }
        signing.add_waiter(Dependency::Subtree(subtree_id), bound);
    }

    pub(super) fn finish_sign_jobs(
        &mut self,
        receipts: Vec<SignReceipt>,
        context: &mut Context<'_>,
    ) {
        let signed_count = receipts.iter().filter(|receipt| !receipt.is_abandoned).count();
        self.signing.record_work(context.time.monotonic, signed_count);
        self.tree_jobs.record_signatures(signed_count);
        // A backlog that is served just as its callers time out loses them only after this queue.
        self.submissions.has_abandoned_request |=
            signed_count < receipts.len() && !self.signing.stage.queue.is_empty();
        for SignReceipt { call, subtree_id, leaf_index, permit, error, .. } in receipts {
            if let Some(permit) = permit {
                let delay = context.time.monotonic.saturating_sub(permit.get_sent_at());
                self.step_durations.signing.record_duration(delay);
                // On a slow host, signatures are late long before the smallest window is full.
                if delay > TARGET_DELAY {
                    self.tree_jobs.record_backlog();
                }
                self.signing.stage.window.complete(context.time.monotonic, permit);
            }
            self.admission.release(&call);
            let Some(error) = error else { continue };
            // The cached values may be what is damaged.
            self.trees.forget_subtree_and_tree(subtree_id);
            context.actions.push(Action::Warn(format!("{subtree_id}: {error}")));
            if matches!(error, SignJobError::Sign(SignError::SelfVerification(_))) {
                self.trees.dispute_leaf(subtree_id, leaf_index, &self.replicas, context);
            }
        }
    }

    pub(super) fn handle_job_output(&mut self, output: JobOutput, context: &mut Context<'_>) {
        match output.0 {
            Output::Tree(tree) => {
                self.signing.resume_waiters(Dependency::Tree(tree.id));
                self.trees.insert_tree(tree);
            }
            Output::InvalidTree { tree_id, error } => {
                context.actions.push(Action::Warn(format!("{tree_id:?} is unusable: {error}")));
                self.trees.handle_invalid_material(tree_id);
            }
            Output::Subtree { tree, subtree, is_prefetch } => {
                let subtree_id = SubtreeId { tree_id: tree.id, subtree_index: subtree.index() };
                self.trees.finish_computation(subtree_id, is_prefetch);
                // Subtrees differ in size, so their delay says nothing about the threads' rate.
                if !is_prefetch
                    && let Some(permit) = self.signing.subtree_permits.remove(&subtree_id)
                {
                    self.signing.stage.window.cancel(permit);
                }
                // The stored leaves are being fetched too. If one is wrong, its neighbors still sign.
                let is_deleted = self.trees.leaf_fetches.remove_deleted(subtree_id);
                if is_deleted || !tree.has_stored_leaves() || tree.summary.matches(&subtree) {
                    self.handle_subtree(&tree, subtree, context);
                }
            }
            Output::Slice(output) => self.tree_jobs.handle_slice(output, context),
        }
    }

    /// Makes the requests that wait for deleted leaf hashes compute their subtrees.
    pub(super) fn handle_deleted_leaves(&mut self, tree_id: TreeId, first_subtree: u32) {
        for subtree_id in self.trees.leaf_fetches.record_deletion(tree_id, first_subtree) {
            self.signing.resume_waiters(Dependency::Subtree(subtree_id));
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
        self.signing.resume_waiters(Dependency::Subtree(subtree_id));
        if tree.summary.matches(&subtree) {
            self.trees.insert_subtree(subtree_id, subtree);
        } else {
            let first_leaf = subtree.index() << tree.secret.params().subtree_height();
            self.trees.dispute_leaf(subtree_id, first_leaf, &self.replicas, context);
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
        let waiters =
            self.signing.waiters.remove(&Dependency::Verdict(subtree_id)).unwrap_or_default();
        if !is_ledger_correct {
            return waiters
                .into_iter()
                .for_each(|bound| self.submissions.held.hold_request(bound.pending));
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

    pub(super) fn expire_bound_requests(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        for pending in self.signing.remove_requests(|pending| now >= pending.expires_at) {
            let cause = "this signer's cores are overloaded, or it did not obtain the leaf's subtree in time";
            self.refuse(pending.call, create_unavailable_problem(cause), context);
        }
    }
}
