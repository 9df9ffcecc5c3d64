//! The caches of trees and subtrees: fetching, prefetching from lease hints, and disputes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leafsign_lms::Subtree;
use leafsign_protocol::signer::{LeaseHint, SignerMessage, TreeAccess, TreeMaterial};
use leafsign_protocol::{KeyId, SessionId, TreeId, TreeLeafIndex};

use super::cache::Cache;
use super::leaves::LeafFetches;
use super::replicas::{Replicas, Retry};
use super::{Context, CoreConfig, LEDGER_TIMEOUT, Priority};
use crate::jobs::{Job, SubtreeId, Task, Tree};

/// A lease may end before its tree is served, and the fetch is then never answered.
const LEASE_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long the lease hints of a key stay useful.
const FORECAST_LIFETIME: Duration = Duration::from_secs(5);
/// Subtrees are prefetched for the demand of about twice this period.
const DEMAND_HALF_LIFE: Duration = Duration::from_millis(100);
/// Leaves prefetched for a key however low its demand.
const MIN_PREFETCH_COUNT: u32 = 32;
/// Most leaves prefetched for a key, per thread. Their checkpoints take 9 MB at W8.
const MAX_PREFETCH_LEN_PER_THREAD: u32 = 512;

#[derive(Clone)]
pub(super) struct Trees {
    trees: Cache<TreeId, Tree>,
    /// Subtrees with checkpoints. One that is evicted or used up moves to `plain_subtrees`.
    checkpointed_subtrees: Cache<SubtreeId, Subtree>,
    plain_subtrees: Cache<SubtreeId, Subtree>,
    fetches: BTreeMap<TreeId, Fetch>,
    pub leaf_fetches: LeafFetches,
    /// Subtrees being computed, for trees without stored leaves.
    demanded: BTreeSet<SubtreeId>,
    prefetching: BTreeSet<SubtreeId>,
    /// The disputed leaf of each subtree that has one, and the time of its next report.
    disputes: BTreeMap<SubtreeId, (u32, Duration)>,
    forecasts: BTreeMap<KeyId, Forecast>,
    /// Keys whose forecast may name something that is not cached.
    prefetch_queue: VecDeque<KeyId>,
    thread_count: usize,
    pub demand_count: u64,
    pub prefetch_count: u64,
}

#[derive(Clone)]
struct Fetch {
    access: TreeAccess,
    retry: Retry,
    /// Whether a job is checking the material.
    is_checking: bool,
    deadline: Duration,
}

/// The leaves that a key's next requests will get, and how fast they come.
#[derive(Clone, Default)]
struct Forecast {
    hints: Vec<LeaseHint>,
    recent_request_count: u32,
    decayed_at: Duration,
    is_queued: bool,
}

impl Trees {
    pub fn new(config: &CoreConfig) -> Self {
        Self {
            trees: Cache::new(config.tree_cache_len),
            checkpointed_subtrees: Cache::new(config.checkpoint_cache_len),
            plain_subtrees: Cache::new(config.subtree_cache_len),
            fetches: BTreeMap::new(),
            leaf_fetches: LeafFetches::default(),
            demanded: BTreeSet::new(),
            prefetching: BTreeSet::new(),
            disputes: BTreeMap::new(),
            forecasts: BTreeMap::new(),
            prefetch_queue: VecDeque::new(),
            thread_count: config.thread_count,
            demand_count: 0,
            prefetch_count: 0,
        }
    }

    pub fn get_cache_len(&self) -> usize {
        self.trees.get_byte_count()
            + self.checkpointed_subtrees.get_byte_count()
            + self.plain_subtrees.get_byte_count()
    }

    pub fn find_tree(&mut self, tree_id: TreeId) -> Option<Arc<Tree>> {
        self.trees.get(&tree_id).cloned()
    }

    pub fn find_subtree(&mut self, id: SubtreeId) -> Option<Arc<Subtree>> {
        self.checkpointed_subtrees.get(&id).or_else(|| self.plain_subtrees.get(&id)).cloned()
    }

    /// Starts fetching a tree. A binding's access right replaces a lease's, which may lapse.
    pub fn fetch_tree(
        &mut self,
        tree_id: TreeId,
        access: TreeAccess,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) {
        let is_for_lease = matches!(access, TreeAccess::Lease(_));
        let timeout = if is_for_lease { LEASE_FETCH_TIMEOUT } else { LEDGER_TIMEOUT };
        let now = context.time.monotonic;
        let deadline = now + timeout;
        if let Some(fetch) = self.fetches.get_mut(&tree_id) {
            fetch.deadline = fetch.deadline.max(deadline);
            if is_for_lease {
                return;
            }
            let was_for_lease = matches!(fetch.access, TreeAccess::Lease(_));
            fetch.access = access;
            if was_for_lease {
                fetch.retry = Retry::default();
                fetch.send_if_due(tree_id, replicas, context);
            }
        } else {
            let mut fetch = Fetch { access, retry: Retry::default(), is_checking: false, deadline };
            fetch.send_if_due(tree_id, replicas, context);
            self.fetches.insert(tree_id, fetch);
        }
    }

    pub fn handle_material(&mut self, material: TreeMaterial, context: &mut Context<'_>) {
        let fetch = self.fetches.get_mut(&material.tree_id);
        if fetch.is_some_and(|fetch| !std::mem::replace(&mut fetch.is_checking, true)) {
            context.run(Job(Task::CheckTree(Box::new(material))), Priority::Demand);
        }
    }

    /// Fetches the tree again, from the next replica.
    pub fn handle_invalid_material(&mut self, tree_id: TreeId) {
        if let Some(fetch) = self.fetches.get_mut(&tree_id) {
            fetch.is_checking = false;
        }
    }

    pub fn insert_tree(&mut self, tree: Arc<Tree>) {
        let (tree_id, byte_count) = (tree.id, tree.get_memory_len());
        self.fetches.remove(&tree_id);
        self.trees.insert(tree_id, tree, byte_count);
        self.queue_prefetch(tree_id.key_id);
    }

    /// Fetches the leaf hashes of a subtree for a waiting request.
    pub fn demand_leaves(
        &mut self,
        tree: &Arc<Tree>,
        id: SubtreeId,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) {
        if !self.leaf_fetches.contains(id) {
            self.demand_count += 1;
            self.leaf_fetches.fetch_subtrees(
                tree,
                id.subtree_index..id.subtree_index + 1,
                replicas,
                context,
            );
        }
    }

    /// Computes a subtree for a waiting request. A prefetch of it does not count: that may
    /// wait behind other prefetches.
    pub fn demand_subtree(
        &mut self,
        tree: Arc<Tree>,
        id: SubtreeId,
        keeps_checkpoints: bool,
        context: &mut Context<'_>,
    ) {
        if self.demanded.insert(id) {
            self.demand_count += 1;
            let subtree_index = id.subtree_index;
            let task =
                Task::ComputeSubtree { tree, subtree_index, keeps_checkpoints, is_prefetch: false };
            context.run(Job(task), Priority::Demand);
        }
    }

    pub fn finish_computation(&mut self, id: SubtreeId, is_prefetch: bool) {
        if is_prefetch { &mut self.prefetching } else { &mut self.demanded }.remove(&id);
    }

    pub fn insert_subtree(&mut self, id: SubtreeId, subtree: Arc<Subtree>) {
        if self.has_subtree(id) {
            return;
        }
        let byte_count = subtree.memory_len();
        if !subtree.has_checkpoints() {
            return self.insert_plain_subtree(id, &subtree);
        }
        for (id, evicted) in self.checkpointed_subtrees.insert(id, subtree, byte_count) {
            self.insert_plain_subtree(id, &evicted);
        }
    }

    pub fn drop_checkpoints(&mut self, id: SubtreeId) {
        if let Some(subtree) = self.checkpointed_subtrees.remove(&id) {
            self.insert_plain_subtree(id, &subtree);
        }
    }

    pub fn forget_subtree_and_tree(&mut self, id: SubtreeId) {
        self.checkpointed_subtrees.remove(&id);
        self.plain_subtrees.remove(&id);
        self.trees.remove(&id.tree_id);
    }

    pub fn is_disputed(&self, id: SubtreeId) -> bool {
        self.disputes.contains_key(&id)
    }

    /// Reports `leaf_index`. No request uses its subtree `id` until the verdict.
    pub fn dispute_leaf(
        &mut self,
        id: SubtreeId,
        leaf_index: TreeLeafIndex,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) {
        self.disputes.entry(id).or_insert((leaf_index, Duration::ZERO));
        self.send_due_reports(replicas, context);
    }

    /// Returns whether `id` was disputed.
    pub fn end_dispute(&mut self, id: SubtreeId) -> bool {
        // The forecast may still name the subtree, which would be disputed again.
        self.disputes.remove(&id).inspect(|_| self.remove_forecast(id.tree_id.key_id)).is_some()
    }

    pub fn count_request(&mut self, key_id: KeyId) {
        if let Some(forecast) = self.forecasts.get_mut(&key_id) {
            forecast.recent_request_count = forecast.recent_request_count.saturating_add(1);
        }
    }

    pub fn handle_lease_hints(&mut self, now: Duration, hints: Vec<LeaseHint>) {
        for hint in &hints {
            self.forecasts.entry(hint.tree_id.key_id).or_default().hints.clear();
        }
        for hint in hints {
            let key_id = hint.tree_id.key_id;
            let forecast = self.forecasts.entry(key_id).or_default();
            forecast.hints.push(hint);
            let age = now.saturating_sub(forecast.decayed_at);
            if age >= DEMAND_HALF_LIFE {
                let halving_count = (age.as_millis() / DEMAND_HALF_LIFE.as_millis()).min(31);
                forecast.recent_request_count >>= halving_count;
                forecast.decayed_at = now;
            }
            self.queue_prefetch(key_id);
        }
    }

    /// Keeps one prefetch per thread outstanding. Keys take turns.
    pub fn issue_prefetches(
        &mut self,
        session_id: SessionId,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) {
        while self.prefetching.len() < self.thread_count
            && let Some(key_id) = self.prefetch_queue.pop_front()
        {
            let Some(forecast) = self.forecasts.get_mut(&key_id) else { continue };
            forecast.is_queued = false;
            let Some((tree, id)) = self.find_missing_subtree(key_id, session_id, replicas, context)
            else {
                continue;
            };
            self.prefetching.insert(id);
            self.prefetch_count += 1;
            self.queue_prefetch(key_id);
            let subtree_index = id.subtree_index;
            let task = Task::ComputeSubtree {
                tree,
                subtree_index,
                keeps_checkpoints: true,
                is_prefetch: true,
            };
            context.run(Job(task), Priority::Prefetch);
        }
    }

    /// Returns the first subtree that the key's demand will soon reach and that must be computed.
    /// Fetches the missing trees and leaf hashes that it passes.
    fn find_missing_subtree(
        &mut self,
        key_id: KeyId,
        session_id: SessionId,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) -> Option<(Arc<Tree>, SubtreeId)> {
        let forecast = self.forecasts.get(&key_id)?;
        let mut remaining_len = (forecast.recent_request_count.saturating_add(MIN_PREFETCH_COUNT))
            .min(MAX_PREFETCH_LEN_PER_THREAD * self.thread_count as u32);
        for LeaseHint { tree_id, leaves } in forecast.hints.clone() {
            let leaf_count = (leaves.len() as u32).min(remaining_len);
            if leaf_count == 0 {
                continue;
            }
            remaining_len -= leaf_count;
            let Some(tree) = self.find_tree(tree_id) else {
                self.fetch_tree(tree_id, TreeAccess::Lease(session_id), replicas, context);
                continue;
            };
            let first_index = tree.locate_leaf(leaves.start).subtree_index;
            let last_index = tree.locate_leaf(leaves.start + leaf_count - 1).subtree_index;
            let to_id = |subtree_index| SubtreeId { tree_id, subtree_index };
            if tree.has_stored_leaves() {
                let end_index = tree.locate_leaf(leaves.end - 1).subtree_index + 1;
                for index in first_index..=last_index {
                    if self.is_missing(to_id(index)) {
                        let count = self.leaf_fetches.fetch_subtrees(
                            &tree,
                            index..end_index,
                            replicas,
                            context,
                        );
                        self.prefetch_count += u64::from(count);
                    }
                }
                continue;
            }
            let missing_id = (first_index..=last_index).map(to_id).find(|id| self.is_missing(*id));
            if let Some(id) = missing_id {
                return Some((tree, id));
            }
        }
        None
    }

    pub fn check_timeouts(&mut self, replicas: &Replicas, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        self.fetches.retain(|_, fetch| now < fetch.deadline);
        for (&tree_id, fetch) in &mut self.fetches {
            fetch.send_if_due(tree_id, replicas, context);
        }
        self.leaf_fetches.check_timeouts(replicas, context);
        self.forecasts.retain(|_, forecast| {
            forecast.is_queued || now < forecast.decayed_at + FORECAST_LIFETIME
        });
        self.send_due_reports(replicas, context);
    }

    fn send_due_reports(&mut self, replicas: &Replicas, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        let Some(home) = replicas.get_home() else { return };
        for (&SubtreeId { tree_id, .. }, (leaf_index, report_at)) in &mut self.disputes {
            if now >= *report_at {
                *report_at = now + REPORT_INTERVAL;
                context.send(home, SignerMessage::ReportLeaf { tree_id, leaf_index: *leaf_index });
            }
        }
    }

    fn is_missing(&self, id: SubtreeId) -> bool {
        !self.has_subtree(id)
            && !self.leaf_fetches.contains(id)
            && !self.prefetching.contains(&id)
            && !self.demanded.contains(&id)
            && !self.is_disputed(id)
    }

    fn has_subtree(&self, id: SubtreeId) -> bool {
        self.checkpointed_subtrees.contains(&id) || self.plain_subtrees.contains(&id)
    }

    fn insert_plain_subtree(&mut self, id: SubtreeId, subtree: &Subtree) {
        let subtree = subtree.clone_without_checkpoints();
        let byte_count = subtree.memory_len();
        self.plain_subtrees.insert(id, Arc::new(subtree), byte_count);
    }

    fn remove_forecast(&mut self, key_id: KeyId) {
        self.forecasts.remove(&key_id);
        self.prefetch_queue.retain(|&queued_id| queued_id != key_id);
    }

    fn queue_prefetch(&mut self, key_id: KeyId) {
        if let Some(forecast) = self.forecasts.get_mut(&key_id)
            && !std::mem::replace(&mut forecast.is_queued, true)
        {
            self.prefetch_queue.push_back(key_id);
        }
    }
}

impl Fetch {
    fn send_if_due(&mut self, tree_id: TreeId, replicas: &Replicas, context: &mut Context<'_>) {
        if !self.is_checking {
            let message = SignerMessage::FetchTree { tree_id, access: self.access.clone() };
            self.retry.send_if_due(message, replicas, context);
        }
    }
}
