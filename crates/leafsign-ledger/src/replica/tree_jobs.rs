//! The leader hands out slices of lower trees and assembles their summaries.
//!
//! This is soft state: a new leader starts unfinished trees again, and the first summary wins.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_lms::TreeParams;
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::{TreeJob, TreeJobId};

use super::Node;
use super::leader::DUTY_RETRY_INTERVAL;
use crate::state::{Command, LedgerState};

/// Leaves in one job, as a power of two: about half a second of one core for W8.
const SLICE_HEIGHT: u8 = 12;
/// A job that no heartbeat lists for this long goes to another signer.
const JOB_TIMEOUT: Duration = Duration::from_millis(1200);
/// A saturated signer gives urgent jobs half its time; two cores then need about 5 s for a tree.
const URGENT_SECONDS: u64 = 10;
const MAX_JOBS_PER_HEARTBEAT: usize = 256;

#[derive(Default)]
pub struct TreeJobs {
    builds: BTreeMap<TreeId, Build>,
    /// Unbuilt trees with the seconds until each is needed, most urgent first.
    queue: Vec<(u64, TreeId)>,
}

struct Build {
    params: TreeParams,
    slices: Vec<Slice>,
    proposed_at: Option<Duration>,
}

#[derive(Clone, Default)]
struct Slice {
    roots: Option<Bytes>,
    /// When the slice was handed out or last listed in a heartbeat.
    claimed_at: Option<Duration>,
}

impl Build {
    fn new(params: TreeParams) -> Self {
        let slice_count = 1 << params.height().saturating_sub(SLICE_HEIGHT);
        Self { params, slices: vec![Slice::default(); slice_count], proposed_at: None }
    }

    fn get_subtrees_per_slice(&self) -> u32 {
        1 << (self.params.height().min(SLICE_HEIGHT) - self.params.subtree_height())
    }

    fn find_slice(&mut self, job_id: TreeJobId) -> Option<&mut Slice> {
        let subtree_count = self.get_subtrees_per_slice();
        let slice = self.slices.get_mut((job_id.first_subtree / subtree_count) as usize);
        slice.filter(|_| job_id.first_subtree.is_multiple_of(subtree_count))
    }

    /// Returns the command that stores the summary, if it is complete and not proposed recently.
    fn take_command(&mut self, tree_id: TreeId, now: Duration) -> Option<Command> {
        if self
            .proposed_at
            .is_some_and(|proposed_at| now.saturating_sub(proposed_at) < 4 * DUTY_RETRY_INTERVAL)
        {
            return None;
        }
        let slices: Option<Vec<_>> =
            self.slices.iter().map(|slice| slice.roots.as_deref()).collect();
        let nodes = slices?.concat().into();
        self.proposed_at = Some(now);
        Some(Command::StoreSummary { tree_id, nodes })
    }
}

impl Node {
    /// Updates the queue from the keys' demand.
    pub(super) fn plan_tree_jobs(&self, state: &LedgerState, now: Duration) {
        let TreeJobs { builds, queue } = &mut *self.tree_jobs.lock();
        queue.clear();
        for key in state.keys.values() {
            let trees = key.list_unbuilt_trees();
            queue.extend(
                trees.map(|(tree_index, seconds)| (seconds, TreeId { key_id: key.id, tree_index })),
            );
        }
        queue.sort_unstable();
        builds.retain(|tree_id, _| {
            state.keys[&tree_id.key_id].get_tree(tree_id.tree_index).is_none()
        });
        for command in
            builds.iter_mut().filter_map(|(tree_id, build)| build.take_command(*tree_id, now))
        {
            self.propose(&command, None);
        }
    }

    /// Renews the claims on `held_jobs`, and returns new jobs for about `capacity` leaves.
    pub(super) fn assign_tree_jobs(
        &self,
        state: &LedgerState,
        held_jobs: &[TreeJobId],
        capacity: u32,
    ) -> Vec<TreeJob> {
        let now = self.host.get_monotonic_time();
        let TreeJobs { builds, queue } = &mut *self.tree_jobs.lock();
        for job_id in held_jobs {
            if let Some(slice) =
                builds.get_mut(&job_id.tree_id).and_then(|build| build.find_slice(*job_id))
            {
                slice.claimed_at = Some(now);
            }
        }
        let mut jobs = Vec::new();
        let mut free_capacity = u64::from(capacity);
        for (seconds, tree_id) in queue.iter().copied() {
            let Some(key) = state.keys.get(&tree_id.key_id) else { continue };
            if free_capacity == 0 || jobs.len() >= MAX_JOBS_PER_HEARTBEAT {
                break;
            }
            if key.get_tree(tree_id.tree_index).is_some() {
                continue;
            }
            let build = builds.entry(tree_id).or_insert_with(|| Build::new(key.params.bottom()));
            let subtree_count = build.get_subtrees_per_slice();
            for (index, slice) in build.slices.iter_mut().enumerate() {
                let is_claimed = slice
                    .claimed_at
                    .is_some_and(|claimed_at| now.saturating_sub(claimed_at) < JOB_TIMEOUT);
                if slice.roots.is_some() || is_claimed || free_capacity == 0 {
                    continue;
                }
                let secret = self
                    .config
                    .key_encryption_key
                    .derive_signing_tree(&key.into(), tree_id.tree_index);
                let Some(secret) = self.unwrap_or_fail(secret) else { return Vec::new() };
                slice.claimed_at = Some(now);
                free_capacity = free_capacity
                    .saturating_sub(u64::from(subtree_count) << build.params.subtree_height());
                jobs.push(TreeJob {
                    job_id: TreeJobId { tree_id, first_subtree: index as u32 * subtree_count },
                    subtree_count,
                    seed: (&secret).into(),
                    is_urgent: seconds < URGENT_SECONDS,
                });
            }
        }
        jobs
    }

    pub(super) fn collect_job(&self, job_id: TreeJobId, roots: Bytes) {
        let mut tree_jobs = self.tree_jobs.lock();
        let Some(build) = tree_jobs.builds.get_mut(&job_id.tree_id) else { return };
        let expected_len =
            build.get_subtrees_per_slice() as usize * build.params.hash().output_len();
        if let Some(slice) = build.find_slice(job_id).filter(|_| roots.len() == expected_len) {
            slice.roots.get_or_insert(roots);
        }
        if let Some(command) = build.take_command(job_id.tree_id, self.host.get_monotonic_time()) {
            self.propose(&command, None);
        }
    }
}
