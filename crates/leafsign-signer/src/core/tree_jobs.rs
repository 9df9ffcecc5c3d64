//! Tree jobs from the leader, cut into slices of a few milliseconds.

use std::sync::Arc;

use leafsign_lms::{TreeParams, TreeSecret};
use leafsign_protocol::Slot;
use leafsign_protocol::signer::{BUSY_JOB_CAPACITY, SignerMessage, TreeJob, TreeJobId};

use super::{Context, Priority};
use crate::jobs::{Job, Slice, SliceOutput, Task};

/// Hash compressions in one slice: one subtree of 32 W8 leaves.
const SLICE_HASH_COUNT: u32 = 32 * 34 * 256;
/// Slices per thread that are handed out at once.
const WINDOW_LEN_PER_THREAD: usize = 2;
/// Leaves per thread that the signer queues before it knows its own rate.
const MIN_QUEUE_LEN_PER_THREAD: u32 = 2048;
/// The leader waits for a job that it has issued, so a backlog or an urgent job defers it for only
/// this many heartbeats.
const MAX_DEFERRAL_COUNT: u32 = 20;
/// A signer is idle below this many signatures per second and thread: a tenth of a core at W8.
const MAX_IDLE_RATE_PER_THREAD: usize = 500;

#[derive(Clone)]
pub(super) struct TreeJobs {
    /// In order of `deferral_count`.
    jobs: Vec<ActiveJob>,
    thread_count: usize,
    /// Slices without an output.
    outstanding_count: usize,
    /// Leaves built in about the last second.
    recent_leaf_count: u32,
    /// Likewise.
    recent_signature_count: usize,
    /// Whether requests have waited for the cores since the last heartbeat.
    is_busy: bool,
    pub built_leaf_count: u64,
}

#[derive(Clone)]
struct ActiveJob {
    id: TreeJobId,
    issuer: Slot,
    secret: Arc<TreeSecret>,
    subtree_count: u32,
    subtrees_per_slice: u32,
    /// The result of each finished slice.
    slice_nodes: Vec<Option<Vec<u8>>>,
    issued_slice_count: usize,
    finished_subtree_count: u32,
    /// The heartbeats for which it may still be deferred.
    deferral_count: u32,
}

impl TreeJobs {
    pub fn new(thread_count: usize) -> Self {
        Self {
            jobs: Vec::new(),
            thread_count,
            outstanding_count: 0,
            recent_leaf_count: 0,
            recent_signature_count: 0,
            is_busy: false,
            built_leaf_count: 0,
        }
    }

    pub fn list_job_ids(&self) -> Vec<TreeJobId> {
        self.jobs.iter().map(|job| job.id).collect()
    }

    /// Records that bound requests wait for the cores. A job costs as much as the signatures that it
    /// supplies, so without building, a backlog drains at up to twice the rate.
    pub fn record_backlog(&mut self) {
        self.is_busy = true;
    }

    pub fn record_signatures(&mut self, count: usize) {
        self.recent_signature_count += count;
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy && self.recent_signature_count < MAX_IDLE_RATE_PER_THREAD * self.thread_count
    }

    /// Returns the further leaves that would make the queue about one second long.
    pub fn get_capacity(&self) -> u32 {
        let queued_len = self.jobs.iter().map(|job| {
            (job.subtree_count - job.finished_subtree_count) * job.get_params().subtree_leaf_count()
        });
        let min_queue_len = MIN_QUEUE_LEN_PER_THREAD * self.thread_count as u32;
        let capacity = self.recent_leaf_count.max(min_queue_len).saturating_sub(queued_len.sum());
        if self.is_busy { capacity.min(BUSY_JOB_CAPACITY) } else { capacity }
    }

    pub fn accept_jobs(&mut self, issuer: Slot, new_jobs: Vec<TreeJob>) {
        for new_job in new_jobs {
            let deferral_count = if new_job.is_urgent { 0 } else { MAX_DEFERRAL_COUNT };
            if let Some(job) = self.jobs.iter_mut().find(|job| job.id == new_job.job_id) {
                job.issuer = issuer;
                job.deferral_count = job.deferral_count.min(deferral_count);
                continue;
            }
            let secret = Arc::new(TreeSecret::from(&new_job.seed));
            let params = secret.params();
            let leaf_hash_count = (params.chain_count() as u32) << params.w();
            let subtree_hash_count = leaf_hash_count * params.subtree_leaf_count();
            let subtrees_per_slice = (SLICE_HASH_COUNT / subtree_hash_count).max(1);
            self.jobs.push(ActiveJob {
                id: new_job.job_id,
                issuer,
                secret,
                subtree_count: new_job.subtree_count,
                subtrees_per_slice,
                slice_nodes: vec![
                    None;
                    new_job.subtree_count.div_ceil(subtrees_per_slice) as usize
                ],
                issued_slice_count: 0,
                finished_subtree_count: 0,
                deferral_count,
            });
        }
        self.jobs.sort_by_key(|job| job.deferral_count);
    }

    /// Drops every job. The leader issues them again once a heartbeat no longer lists them.
    pub fn abandon_jobs(&mut self) {
        self.jobs.clear();
    }

    pub fn issue_slices(&mut self, context: &mut Context<'_>) {
        let window_len = WINDOW_LEN_PER_THREAD * self.thread_count;
        for job in self.jobs.iter_mut().filter(|job| job.deferral_count == 0 || !self.is_busy) {
            while job.issued_slice_count < job.slice_nodes.len()
                && self.outstanding_count < window_len
            {
                job.run_next_slice(context);
                self.outstanding_count += 1;
            }
        }
    }

    pub fn handle_slice(&mut self, output: SliceOutput, context: &mut Context<'_>) {
        let SliceOutput { slice, nodes } = output;
        self.outstanding_count -= 1;
        let Some(job_index) = self.jobs.iter().position(|job| job.id == slice.job_id) else {
            return;
        };
        let job = &mut self.jobs[job_index];
        if job.slice_nodes[slice.index].replace(nodes).is_some() {
            return;
        }
        let subtree_count = slice.subtrees.len() as u32;
        let leaf_count = subtree_count * job.get_params().subtree_leaf_count();
        self.recent_leaf_count += leaf_count;
        self.built_leaf_count += u64::from(leaf_count);
        job.finished_subtree_count += subtree_count;
        if job.finished_subtree_count == job.subtree_count {
            let job = self.jobs.remove(job_index);
            let nodes = job.slice_nodes.into_iter().flatten().flatten().collect();
            context.send(job.issuer, SignerMessage::SubmitJob { job_id: job.id, nodes });
        }
    }

    /// Call it after each heartbeat.
    pub fn start_period(&mut self) {
        let has_urgent_job = self.jobs.first().is_some_and(|job| job.deferral_count == 0);
        if std::mem::take(&mut self.is_busy) || has_urgent_job {
            self.jobs
                .iter_mut()
                .for_each(|job| job.deferral_count = job.deferral_count.saturating_sub(1));
        }
        self.recent_leaf_count -= self.recent_leaf_count.div_ceil(10);
        self.recent_signature_count -= self.recent_signature_count.div_ceil(10);
    }
}

impl ActiveJob {
    fn get_params(&self) -> TreeParams {
        self.secret.params()
    }

    fn run_next_slice(&mut self, context: &mut Context<'_>) {
        let index = self.issued_slice_count;
        self.issued_slice_count += 1;
        let start = index as u32 * self.subtrees_per_slice;
        let end = (start + self.subtrees_per_slice).min(self.subtree_count);
        let subtrees = self.id.first_subtree + start..self.id.first_subtree + end;
        let slice = Slice { job_id: self.id, index, subtrees };
        context.run(Job(Task::BuildSlice { secret: self.secret.clone(), slice }), Priority::Build);
    }
}
