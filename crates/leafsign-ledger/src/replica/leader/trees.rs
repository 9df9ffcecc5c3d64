//! Has lower trees built ahead of demand by the signers, and certified by this replica.
//!
//! Which signer has which slice is not logged: a new leader hands out the unlogged ones again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use leafsign_flow::StageMetrics;
use leafsign_protocol::signer::{BUSY_JOB_CAPACITY, TreeJob, TreeJobId};
use leafsign_protocol::{ConnectionId, TreeId};

use super::builder_loads::BuilderLoads;
use super::entry::EntryBuilder;
use super::prebuilding::Prebuilding;
use super::uploads::Uploads;
use crate::state::{Decision, Key, KeyIndex, LedgerState, SliceLayout};
use crate::timing::BUILD_AHEAD_SECONDS;
use crate::work::{AppliedSummary, BuiltNodes};
use crate::{KeyEncryptionKey, ReplicaError};

/// The time for a busy signer to build a slice, and for the ledger to log and certify it.
const LEAD_SECONDS: u64 = 2;
const MIN_BUILD_AHEAD_LEAVES: u64 = 1024;
const MAX_TREES_AHEAD: u64 = 1024;
/// A job that no heartbeat lists for this long, and that has no result, goes to another signer.
const JOB_TIMEOUT: Duration = Duration::from_millis(1200);
/// An urgent job that has had no result for this long also goes to a signer without one, since its
/// builder or its link may be slow.
const URGENT_JOB_TIMEOUT: Duration = Duration::from_secs(LEAD_SECONDS);
/// Each loss of a slice doubles the signers that build it next, up to this many. A tree is useless
/// without its last slice, and only a few losses in a row fit into the time before it is needed.
const MAX_BUILDER_COUNT: u32 = 8;
/// A plan lists the trees of this many keys that are not in use.
const MAX_UNUSED_KEY_COUNT: usize = 256;
const MAX_JOBS_PER_HEARTBEAT: usize = 256;
/// Bytes of results that may be outstanding. Trees that are needed later leave room for the others.
const MAX_ASSIGNED_BYTES: usize = 16 << 20;
const MAX_URGENT_ASSIGNED_BYTES: usize = 32 << 20;
/// While results of this length wait for the log, no tree is assigned that is needed later.
const MAX_UNLOGGED_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct TreeWork {
    assignments: BTreeMap<TreeJobId, Assignment>,
    /// The index and the next number of builders of each slice whose assignment has timed out.
    lost_slices: BTreeMap<TreeJobId, (u32, u32)>,
    /// The total length of the results of `assignments`.
    assigned_bytes: usize,
    /// The same for those that have their result, at the last plan.
    unlogged_bytes: usize,
    builder_loads: BuilderLoads,
    /// In the order in which they are needed.
    queue: Vec<UnbuiltTree>,
    /// The trees that only an idle signer builds, after those.
    prebuilt_queue: Vec<UnbuiltTree>,
    prebuilding: Prebuilding,
    /// Those of `queue`, by key and tree.
    urgent_slice_counts: BTreeMap<(KeyIndex, u32), u32>,
    /// The keys that were used since the last plan, or that had an unbuilt tree then. No other key
    /// needs one, so idle keys cost nothing.
    active_keys: BTreeSet<KeyIndex>,
    /// The keys with an unbuilt tree, but no traffic and no urgent slice. They are planned in turn.
    unused_keys: BTreeSet<KeyIndex>,
    /// The keys from this index on have not been planned yet.
    planned_key_count: usize,
}

/// What a signer's heartbeat offers.
#[derive(Clone, Copy, Debug)]
pub struct BuilderCapacity {
    pub connection: ConnectionId,
    pub leaf_count: u32,
    pub is_idle: bool,
    pub utilization_percent: u8,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct UnbuiltTree {
    /// Until the frontier reaches it.
    seconds: u64,
    key_index: KeyIndex,
    tree_index: u32,
    /// Its first slices, which even a signer with a backlog builds.
    urgent_slice_count: u32,
}

/// A slice that a signer is building, or whose result is on its way into the log.
#[derive(Clone, Debug)]
struct Assignment {
    key_index: KeyIndex,
    layout: SliceLayout,
    identifier: [u8; 16],
    slice_index: u32,
    /// When the slice was handed out, or last listed in a heartbeat.
    renewed_at: Duration,
    has_result: bool,
    /// The signers whose result is expected, and whether each was told that the slice is urgent.
    builders: BTreeMap<ConnectionId, bool>,
    /// When a signer was last told that.
    urgent_at: Option<Duration>,
    /// Further signers that should build the slice at the same time.
    missing_builder_count: u32,
}

impl TreeWork {
    /// Call it when a key's frontier or demand may have risen.
    pub fn record_key_use(&mut self, key_index: KeyIndex) {
        self.active_keys.insert(key_index);
    }

    pub fn is_prebuilding(&self) -> bool {
        !self.prebuilt_queue.is_empty()
    }

    pub fn get_metrics(&self) -> StageMetrics {
        StageMetrics {
            name: "build_bytes",
            queued_count: self.queue.len(),
            in_flight: self.assigned_bytes,
            limit: MAX_URGENT_ASSIGNED_BYTES,
            ..StageMetrics::default()
        }
    }

    /// Returns whether the result of `job_id` is expected from `connection`.
    pub fn expects_result(&self, connection: ConnectionId, job_id: &TreeJobId) -> bool {
        self.assignments.get(job_id).is_some_and(|it| it.builders.contains_key(&connection))
    }

    /// Renews the assignments of `held_jobs`, and returns those that have become urgent, and new jobs
    /// for about the leaves of `builder`.
    pub fn assign_tree_jobs(
        &mut self,
        now: Duration,
        state: &LedgerState,
        key_encryption_key: &KeyEncryptionKey,
        held_jobs: &[TreeJobId],
        builder: BuilderCapacity,
    ) -> Result<Vec<TreeJob>, ReplicaError> {
        let Self { assignments, lost_slices, assigned_bytes, queue, urgent_slice_counts, .. } =
            self;
        let (mut jobs, mut capacity, mut held_leaf_count) = (Vec::new(), builder.leaf_count, 0);
        let mut has_urgent_job = false;
        for job_id in held_jobs {
            let Some(assignment) = assignments.get_mut(job_id) else { continue };
            let Some(is_urgent) = assignment.builders.get_mut(&builder.connection) else {
                continue;
            };
            assignment.renewed_at = now;
            let (layout, tree_index) = (assignment.layout, job_id.tree_id.tree_index);
            let subtree_count = layout.get_subtrees_per_slice();
            held_leaf_count += subtree_count * layout.0.subtree_leaf_count();
            let urgent_slice_count = urgent_slice_counts.get(&(assignment.key_index, tree_index));
            // Otherwise the urgent jobs of later trees would overtake it.
            if !*is_urgent && urgent_slice_count > Some(&assignment.slice_index) {
                (*is_urgent, assignment.urgent_at) = (true, Some(now));
                let identity = &state.get_key(assignment.key_index).identity;
                let seed = (&key_encryption_key.derive_signing_tree(identity, tree_index)?).into();
                jobs.push(TreeJob { job_id: *job_id, subtree_count, seed, is_urgent: true });
            }
            has_urgent_job |= *is_urgent;
        }
        if capacity > 0 || held_leaf_count > 0 {
            self.builder_loads.record_utilization(now, builder.utilization_percent);
        }
        let is_busy = capacity == BUSY_JOB_CAPACITY
            || self.builder_loads.is_loaded(builder.utilization_percent);
        let prebuilt_trees = self.prebuilt_queue.iter().filter(|_| builder.is_idle);
        for (index, &UnbuiltTree { seconds, key_index, tree_index, urgent_slice_count }) in
            queue.iter().chain(prebuilt_trees).enumerate()
        {
            // The other half of its queue stays free for a key that turns hot.
            let kept_capacity = match index < queue.len() {
                true => 0,
                false => builder.leaf_count.midpoint(held_leaf_count),
            };
            let key = state.get_key(key_index);
            let (layout, is_near) = (key.get_layout(), is_near(seconds));
            let max_assigned_bytes = match is_near {
                true => MAX_URGENT_ASSIGNED_BYTES,
                false if self.unlogged_bytes >= MAX_UNLOGGED_BYTES => 0,
                false => MAX_ASSIGNED_BYTES,
            };
            let (tree_id, subtree_count) =
                (TreeId { key_id: key.identity.id, tree_index }, layout.get_subtrees_per_slice());
            let slice_count = if is_busy { urgent_slice_count } else { layout.get_slice_count() };
            for slice_index in 0..slice_count {
                if capacity <= kept_capacity
                    || jobs.len() >= MAX_JOBS_PER_HEARTBEAT
                    || *assigned_bytes >= max_assigned_bytes
                {
                    return Ok(jobs);
                }
                let job_id = TreeJobId { tree_id, first_subtree: slice_index * subtree_count };
                let is_free = !is_busy && !has_urgent_job && jobs.is_empty();
                let has_enough_builders = assignments.get(&job_id).is_some_and(|assignment| {
                    !(assignment.missing_builder_count > 0 || is_free && assignment.is_late(now))
                        || assignment.has_result
                        || assignment.builders.contains_key(&builder.connection)
                });
                if has_enough_builders || !key.needs_slice(tree_index, slice_index) {
                    continue;
                }
                let secret = key_encryption_key.derive_signing_tree(&key.identity, tree_index)?;
                let assignment = assignments.entry(job_id).or_insert_with(|| {
                    *assigned_bytes += layout.get_nodes_len();
                    let lost_slice = lost_slices.get(&job_id).filter(|_| is_near);
                    Assignment {
                        key_index,
                        layout,
                        identifier: secret.identifier(),
                        slice_index,
                        renewed_at: now,
                        has_result: false,
                        builders: BTreeMap::new(),
                        urgent_at: None,
                        missing_builder_count: lost_slice
                            .map_or(1, |(_, builder_count)| *builder_count),
                    }
                });
                let is_urgent = slice_index < urgent_slice_count;
                assignment.missing_builder_count =
                    assignment.missing_builder_count.saturating_sub(1);
                assignment.builders.insert(builder.connection, is_urgent);
                assignment.urgent_at = is_urgent.then_some(now);
                capacity = capacity.saturating_sub(subtree_count * layout.0.subtree_leaf_count());
                jobs.push(TreeJob { job_id, subtree_count, seed: (&secret).into(), is_urgent });
            }
        }
        Ok(jobs)
    }

    /// Returns what computes the roots of the `nodes` from `connection`, if their slice is still needed.
    pub fn accept_nodes(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        job_id: TreeJobId,
        nodes: Bytes,
    ) -> Option<BuiltNodes> {
        let assignment = self.assignments.get_mut(&job_id)?;
        assignment.builders.remove(&connection);
        let Assignment { layout, identifier, slice_index, has_result, .. } = *assignment;
        (nodes.len() == layout.get_nodes_len() && !has_result).then(|| {
            (assignment.renewed_at, assignment.urgent_at) = (now, None);
            BuiltNodes { job_id, layout, identifier, slice_index, nodes }
        })
    }

    /// `upload` is the result of [`BuiltNodes::create_job`].
    pub fn collect_slice(&mut self, uploads: &mut Uploads, job_id: TreeJobId, upload: Bytes) {
        let Some(assignment) = self.assignments.get_mut(&job_id) else { return };
        if !std::mem::replace(&mut assignment.has_result, true) {
            assignment.builders.clear();
            let tree_index = job_id.tree_id.tree_index;
            uploads.add_slice(assignment.key_index, tree_index, assignment.slice_index, upload);
        }
    }

    /// Lets the slices that requests need soon pass those that are built long before their use.
    pub fn sort_uploads(&self, uploads: &mut Uploads) {
        let trees = self.queue.iter().take_while(|tree| is_near(tree.seconds));
        uploads.move_trees_ahead(&trees.map(|tree| (tree.key_index, tree.tree_index)).collect());
    }

    pub fn plan_prebuilding(
        &mut self,
        state: &LedgerState,
        summary: &AppliedSummary,
        is_enabled: bool,
    ) {
        self.prebuilt_queue.clear();
        if is_enabled {
            // A job carries a seed, which only an applied key gives (D3).
            let trees = self.prebuilding.list_trees(state, summary.key_count).into_iter();
            self.prebuilt_queue.extend(trees.map(|(key_index, tree_index)| UnbuiltTree {
                seconds: u64::MAX,
                key_index,
                tree_index,
                urgent_slice_count: 0,
            }));
        }
    }

    /// Updates the queue from the keys' demand, and ends the logged and the expired assignments.
    pub fn plan_tree_jobs(&mut self, now: Duration, state: &LedgerState, summary: &AppliedSummary) {
        let Self {
            assignments,
            lost_slices,
            assigned_bytes,
            queue,
            active_keys,
            unused_keys,
            planned_key_count,
            ..
        } = self;
        let first_new_index = std::mem::replace(planned_key_count, summary.key_count);
        active_keys
            .extend((first_new_index..summary.key_count).map(|index| KeyIndex(index as u32)));
        active_keys.extend((0..MAX_UNUSED_KEY_COUNT).map_while(|_| unused_keys.pop_first()));
        queue.clear();
        active_keys.retain(|&key_index| {
            // A job carries a seed, which only an applied key gives (D3).
            if key_index.0 as usize >= summary.key_count {
                return false;
            }
            let (key, earlier_len) = (state.get_key(key_index), queue.len());
            let rate = summary.rates.get_peak_rate(key_index, key);
            queue.extend(list_unbuilt_trees(key_index, key, rate));
            let Some(first_tree) = queue.get(earlier_len) else { return false };
            let is_unused = rate == 0 && first_tree.urgent_slice_count == 0;
            if is_unused {
                unused_keys.insert(key_index);
            }
            !is_unused
        });
        queue.sort_unstable();
        self.urgent_slice_counts = (queue.iter().filter(|tree| tree.urgent_slice_count > 0))
            .map(|tree| ((tree.key_index, tree.tree_index), tree.urgent_slice_count))
            .collect();
        let is_needed = |TreeJobId { tree_id, .. }: &TreeJobId, slice_index: u32| {
            state
                .find_key_by_id(tree_id.key_id)
                .is_some_and(|key| key.needs_slice(tree_id.tree_index, slice_index))
        };
        assignments.retain(|job_id, assignment| {
            let is_lost = !assignment.has_result && now >= assignment.renewed_at + JOB_TIMEOUT;
            if is_lost {
                let (_, builder_count) =
                    lost_slices.entry(*job_id).or_insert((assignment.slice_index, 1));
                *builder_count = (2 * *builder_count).min(MAX_BUILDER_COUNT);
            }
            !is_lost && is_needed(job_id, assignment.slice_index)
        });
        lost_slices.retain(|job_id, (slice_index, _)| is_needed(job_id, *slice_index));
        let get_len = |assignment: &Assignment| assignment.layout.get_nodes_len();
        *assigned_bytes = assignments.values().map(get_len).sum();
        self.unlogged_bytes = assignments.values().filter(|it| it.has_result).map(get_len).sum();
    }
}

impl Assignment {
    fn is_late(&self, now: Duration) -> bool {
        self.urgent_at.is_some_and(|urgent_at| now >= urgent_at + URGENT_JOB_TIMEOUT)
            && self.builders.len() < MAX_BUILDER_COUNT as usize
    }
}

/// Returns whether a tree that is needed in `seconds` is within the ordinary lookahead.
fn is_near(seconds: u64) -> bool {
    seconds <= BUILD_AHEAD_SECONDS + LEAD_SECONDS
}

pub fn skip_leaves(entry: &mut EntryBuilder, tree_id: TreeId, leaves: Range<u32>) {
    let Some(&key_index) = entry.get_state().key_ids.get(&tree_id.key_id) else { return };
    let key = entry.get_state().get_key(key_index);
    let first_leaf = u64::from(tree_id.tree_index) * key.get_tree_len();
    let leaves = first_leaf + u64::from(leaves.start)..first_leaf + u64::from(leaves.end);
    if key.can_skip_faulty(&leaves) {
        let description =
            format!("skip leaves {leaves:?} of key {}: they were built wrongly", key.identity.name);
        entry.decide(Decision::SkipLeaves { key_index, leaves, description });
    }
}

/// Returns each lower tree that should be built now.
fn list_unbuilt_trees(
    key_index: KeyIndex,
    key: &Key,
    rate: u64,
) -> impl Iterator<Item = UnbuiltTree> {
    let (tree_len, frontier) = (key.get_tree_len(), key.leaves.frontier);
    let lookahead = (tree_len + rate * BUILD_AHEAD_SECONDS)
        .max(MIN_BUILD_AHEAD_LEAVES)
        .min(MAX_TREES_AHEAD * tree_len);
    let end = (frontier + lookahead + 1).min(key.leaves.get_sector_end()).div_ceil(tree_len);
    // Saturated signers build about as fast as they sign, and a tree is usable only as a whole. So
    // they must stay one tree ahead.
    let lead = rate * LEAD_SECONDS;
    let urgent_end = frontier + tree_len.max(lead) + lead;
    let slice_len = tree_len / u64::from(key.get_layout().get_slice_count());
    let indexes =
        (key.first_uncertified..end).filter(|index| !key.trees.contains_key(&(*index as u32)));
    indexes.map(move |index| UnbuiltTree {
        seconds: (index * tree_len).saturating_sub(frontier) / rate.max(1),
        key_index,
        tree_index: index as u32,
        urgent_slice_count: (urgent_end.saturating_sub(index * tree_len).min(tree_len) / slice_len)
            as u32,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::fixture::{Fixture, KEY};

    /// Returns the index and the urgent slices of each tree after the first. A tree has 8 slices.
    fn list_urgent_counts(frontier: u64, rate: u64) -> Vec<(u32, u32)> {
        let mut key = Fixture::new("h5w8/h15w8", 100_000).get_key().clone();
        key.leaves.frontier = frontier;
        let trees = list_unbuilt_trees(KEY, &key, rate).filter(|tree| tree.tree_index > 0);
        trees.map(|tree| (tree.tree_index, tree.urgent_slice_count)).collect()
    }

    #[test]
    fn slice_is_urgent_one_tree_and_the_lead_before_its_use() {
        assert_eq!(list_urgent_counts(0, 0), [(1, 0)]);
        assert_eq!(list_urgent_counts(3 * 4096, 0), [(1, 3)]);
        assert_eq!(list_urgent_counts(32_768, 0), [(1, 8), (2, 0)]);
        assert_eq!(list_urgent_counts(0, 4096), [(1, 2), (2, 0)]);
        assert_eq!(list_urgent_counts(0, 20_480), [(1, 8), (2, 4), (3, 0), (4, 0), (5, 0), (6, 0)]);
    }
}
