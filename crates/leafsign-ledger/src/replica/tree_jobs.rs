//! The leader hands out slices of lower trees, and proposes each result.
//!
//! Which signer has which slice is soft state: a new leader hands out the uncommitted ones again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::{TreeJob, TreeJobId};

use super::Node;
use super::build_budget::BuildBudget;
use super::maintenance::OWN_COMMAND_TIMEOUT;
use crate::state::{Command, Key, LedgerState, SliceLayout};

/// A job that no heartbeat lists for this long, and that has no result, goes to another signer.
const JOB_TIMEOUT: Duration = Duration::from_millis(1200);
/// A saturated signer gives urgent jobs half its time; two cores then need about 5 s for a tree.
const URGENT_SECONDS: u64 = 10;
/// Each loss of a slice doubles the signers that build it next, up to this many. A tree is useless
/// without its last slice, and only a few losses in a row fit into the time before it is needed.
const MAX_BUILDER_COUNT: u32 = 8;
const MAX_JOBS_PER_HEARTBEAT: usize = 256;
/// Bytes of results that may be outstanding. They share the log with requests, so a fleet of idle
/// signers must not flood it with trees that nobody needs yet.
const MAX_CLAIMED_LEN: usize = 4 << 20;
const MAX_URGENT_CLAIMED_LEN: usize = 16 << 20;

#[derive(Default)]
pub struct TreeJobs {
    budget: BuildBudget,
    claims: BTreeMap<TreeJobId, Claim>,
    /// The index and the next number of builders of each slice whose claim has timed out.
    lost_slices: BTreeMap<TreeJobId, (u32, u32)>,
    /// The total length of the results of `claims`.
    claimed_len: usize,
    /// Unbuilt trees with the seconds until each is needed, most urgent first.
    queue: Vec<(u64, TreeId)>,
}

/// A slice that a signer is building, or whose result is on its way into the log.
struct Claim {
    layout: SliceLayout,
    identifier: [u8; 16],
    slice_index: u32,
    /// When the slice was handed out, proposed, or last listed in a heartbeat.
    renewed_at: Duration,
    is_proposed: bool,
    /// Further signers that should build the slice at the same time.
    missing_builder_count: u32,
}

impl Node {
    /// Updates the queue from the keys' demand, and ends the committed and the silent claims.
    pub(super) fn plan_tree_jobs(&self, state: &LedgerState, now: Duration) {
        let TreeJobs { claims, lost_slices, claimed_len, queue, budget } =
            &mut *self.tree_jobs.lock();
        let demand = state.keys.values().map(Key::get_peak_rate).sum();
        budget.refill(now, demand, self.is_congested(state));

        queue.clear();
        for key in state.keys.values() {
            let trees = key.list_unbuilt_trees();
            queue.extend(
                trees.map(|(tree_index, seconds)| (seconds, TreeId { key_id: key.id, tree_index })),
            );
        }
        queue.sort_unstable();
        let is_needed = |TreeJobId { tree_id, .. }: &TreeJobId, slice_index: u32| {
            let key = state.keys.get(&tree_id.key_id);
            key.is_some_and(|key| key.needs_slice(tree_id.tree_index, slice_index))
        };
        claims.retain(|job_id, claim| {
            let timeout = if claim.is_proposed { OWN_COMMAND_TIMEOUT } else { JOB_TIMEOUT };
            let is_lost = now.saturating_sub(claim.renewed_at) >= timeout;
            // A proposed result that is slow to commit says nothing about its builder.
            if is_lost && !claim.is_proposed {
                let (_, builder_count) =
                    lost_slices.entry(*job_id).or_insert((claim.slice_index, 1));
                *builder_count = (2 * *builder_count).min(MAX_BUILDER_COUNT);
            }
            !is_lost && is_needed(job_id, claim.slice_index)
        });
        lost_slices.retain(|job_id, (slice_index, _)| is_needed(job_id, *slice_index));
        *claimed_len = claims.values().map(|claim| claim.layout.get_nodes_len()).sum();
    }

    /// Renews the claims on `held_jobs`, and returns new jobs for about `capacity` leaves.
    pub(super) fn assign_tree_jobs(
        &self,
        state: &LedgerState,
        held_jobs: &[TreeJobId],
        capacity: u32,
    ) -> Vec<TreeJob> {
        let now = self.host.get_monotonic_time();
        let TreeJobs { claims, lost_slices, claimed_len, queue, budget } =
            &mut *self.tree_jobs.lock();
        for job_id in held_jobs {
            claims.entry(*job_id).and_modify(|claim| claim.renewed_at = now);
        }
        let mut jobs = Vec::new();
        let mut free_capacity = capacity;
        for (seconds, tree_id) in queue.iter().copied() {
            let Some(key) = state.keys.get(&tree_id.key_id) else { continue };
            let (layout, is_urgent) = (key.get_layout(), seconds < URGENT_SECONDS);
            let max_claimed_len = if is_urgent { MAX_URGENT_CLAIMED_LEN } else { MAX_CLAIMED_LEN };
            let subtree_count = layout.get_subtrees_per_slice();
            for slice_index in 0..layout.get_slice_count() {
                if free_capacity == 0
                    || budget.is_spent()
                    || jobs.len() >= MAX_JOBS_PER_HEARTBEAT
                    || *claimed_len >= max_claimed_len
                {
                    return jobs;
                }
                let job_id = TreeJobId { tree_id, first_subtree: slice_index * subtree_count };
                let has_enough_builders = claims.get(&job_id).is_some_and(|claim| {
                    claim.missing_builder_count == 0
                        || claim.is_proposed
                        || held_jobs.contains(&job_id)
                });
                if has_enough_builders || !key.needs_slice(tree_id.tree_index, slice_index) {
                    continue;
                }
                let secret = self
                    .config
                    .key_encryption_key
                    .derive_signing_tree(&key.into(), tree_id.tree_index);
                let Some(secret) = self.unwrap_or_fail(secret) else { return Vec::new() };
                let claim = claims.entry(job_id).or_insert_with(|| {
                    *claimed_len += layout.get_nodes_len();
                    let lost_slice = lost_slices.get(&job_id).filter(|_| is_urgent);
                    Claim {
                        layout,
                        identifier: secret.identifier(),
                        slice_index,
                        renewed_at: now,
                        is_proposed: false,
                        missing_builder_count: lost_slice
                            .map_or(1, |(_, builder_count)| *builder_count),
                    }
                });
                claim.missing_builder_count -= 1;
                let leaf_count = subtree_count * layout.0.subtree_leaf_count();
                free_capacity = free_capacity.saturating_sub(leaf_count);
                budget.spend_leaves(leaf_count);
                jobs.push(TreeJob { job_id, subtree_count, seed: (&secret).into(), is_urgent });
            }
        }
        jobs
    }

    pub(super) fn collect_job(&self, job_id: TreeJobId, nodes: Bytes) {
        let mut tree_jobs = self.tree_jobs.lock();
        let Some(claim) = tree_jobs.claims.get_mut(&job_id) else { return };
        if nodes.len() != claim.layout.get_nodes_len() || claim.is_proposed {
            return;
        }
        (claim.is_proposed, claim.renewed_at) = (true, self.host.get_monotonic_time());
        let Claim { layout, identifier, slice_index, .. } = *claim;
        drop(tree_jobs);
        let slice = layout.create_slice(identifier, slice_index, nodes);
        self.propose(&Command::StoreSlice { tree_id: job_id.tree_id, slice_index, slice }, None);
    }
}
