//! Tree jobs from the leader, cut into slices of a few milliseconds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use leafsign_lms::{TreeParams, TreeSecret};
use leafsign_protocol::Slot;
use leafsign_protocol::signer::{BUSY_JOB_CAPACITY, TreeJob, TreeJobId};

use super::tree_results::{TreeResult, TreeResults};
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
    pub results: TreeResults,
    thread_count: usize,
    /// Slices without an output.
    outstanding_count: usize,
    /// Leaves built in about the last second.
    recent_leaf_count: u32,
    /// Likewise.
    recent_signature_count: usize,
    /// Since the last heartbeat.
    period_signature_count: usize,
    /// Whether requests have waited for the cores since the last heartbeat.
    is_busy: bool,
    pub built_leaf_count: u64,
}

#[derive(Clone)]
struct ActiveJob {
    id: TreeJobId,
    issuer: Slot,
    is_urgent: bool,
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
            results: TreeResults::new(thread_count),
            thread_count,
            outstanding_count: 0,
            recent_leaf_count: 0,
            recent_signature_count: 0,
            period_signature_count: 0,
            is_busy: false,
            built_leaf_count: 0,
        }
    }

    pub fn list_job_ids(&self) -> Vec<TreeJobId> {
        self.jobs.iter().map(|job| job.id).chain(self.results.list_job_ids()).collect()
    }

    /// Records that bound requests wait for the cores. A job costs as much as the signatures that it
    /// supplies, so without building, a backlog drains at up to twice the rate.
    pub fn record_backlog(&mut self) {
        self.is_busy = true;
    }

    pub fn record_signatures(&mut self, count: usize) {
        self.period_signature_count += count;
        // A step of the load counts at once, since an idle signer builds on the cores that requests need.
        self.recent_signature_count =
            (self.recent_signature_count + count).max(10 * self.period_signature_count);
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
        // Results that wait for the link are part of the queue, but urgent ones would pass them.
        let capacity = (capacity.saturating_sub(self.results.count_waiting_leaves()))
            .max(capacity.min(BUSY_JOB_CAPACITY));
        if self.is_busy { capacity.min(BUSY_JOB_CAPACITY) } else { capacity }
    }

    /// Handles [`unneeded_jobs`](leafsign_protocol::signer::HeartbeatReply::unneeded_jobs) from
    /// `slot`, which also end the jobs of an issuer that `is_replaced`.
    pub fn end_jobs(
        &mut self,
        now: Duration,
        slot: Slot,
        unneeded_jobs: Option<Vec<TreeJobId>>,
        is_replaced: impl Fn(Slot) -> bool,
    ) {
        let unneeded_ids: BTreeSet<_> = match unneeded_jobs {
            Some(job_ids) => job_ids.into_iter().collect(),
            None => self.results.list_sent_job_ids(slot).collect(),
        };
        let is_ended = |job_id: &TreeJobId, issuer: Slot| {
            unneeded_ids.contains(job_id) && (issuer == slot || is_replaced(issuer))
        };
        self.jobs.retain(|job| !is_ended(&job.id, job.issuer));
        self.results.remove_results(now, is_ended);
    }

    pub fn accept_jobs(&mut self, issuer: Slot, new_jobs: Vec<TreeJob>) {
        for new_job in new_jobs {
            let deferral_count = if new_job.is_urgent { 0 } else { MAX_DEFERRAL_COUNT };
            if let Some(job) = self.jobs.iter_mut().find(|job| job.id == new_job.job_id) {
                job.issuer = issuer;
                job.is_urgent |= new_job.is_urgent;
                job.deferral_count = job.deferral_count.min(deferral_count);
                continue;
            }
            if self.results.update_result(issuer, &new_job) {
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
                is_urgent: new_job.is_urgent,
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
        self.results = TreeResults::new(self.thread_count);
    }

    pub fn issue_slices(&mut self, context: &mut Context<'_>) {
        let window_len = WINDOW_LEN_PER_THREAD * self.thread_count;
        let priority = if self.is_idle() { Priority::IdleBuild } else { Priority::Build };
        for job in self.jobs.iter_mut().filter(|job| job.deferral_count == 0 || !self.is_busy) {
            while job.issued_slice_count < job.slice_nodes.len()
                && self.outstanding_count < window_len
            {
                job.run_next_slice(priority, context);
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
            self.results.add_result(TreeResult {
                job_id: job.id,
                issuer: job.issuer,
                is_urgent: job.is_urgent,
                leaf_count: job.subtree_count * job.get_params().subtree_leaf_count(),
                nodes: job.slice_nodes.into_iter().flatten().flatten().collect(),
            });
            self.results.send_results(context);
        }
    }

    /// Call it after each heartbeat.
    pub fn start_period(&mut self, context: &mut Context<'_>) {
        self.results.expire_results(context.time.monotonic);
        self.results.send_results(context);
        let has_urgent_job = self.jobs.first().is_some_and(|job| job.deferral_count == 0);
        if std::mem::take(&mut self.is_busy) || has_urgent_job {
            self.jobs
                .iter_mut()
                .for_each(|job| job.deferral_count = job.deferral_count.saturating_sub(1));
        }
        self.period_signature_count = 0;
        self.recent_leaf_count -= self.recent_leaf_count.div_ceil(10);
        self.recent_signature_count -= self.recent_signature_count.div_ceil(10);
    }
}

impl ActiveJob {
    fn get_params(&self) -> TreeParams {
        self.secret.params()
    }

    fn run_next_slice(&mut self, priority: Priority, context: &mut Context<'_>) {
        let index = self.issued_slice_count;
        self.issued_slice_count += 1;
        let start = index as u32 * self.subtrees_per_slice;
        let end = (start + self.subtrees_per_slice).min(self.subtree_count);
        let subtrees = self.id.first_subtree + start..self.id.first_subtree + end;
        let slice = Slice { job_id: self.id, index, subtrees };
        context.run(Job(Task::BuildSlice { secret: self.secret.clone(), slice }), priority);
    }
}
