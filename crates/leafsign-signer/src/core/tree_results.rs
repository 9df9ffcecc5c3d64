//! The results of tree jobs, from their completion until the leader has them.
//!
//! The heartbeats list them meanwhile, so the leader issues no job again whose result is on a slow
//! link. They wait here, and not in the link's queue, so that urgent ones can pass.

use std::time::Duration;

use bytes::Bytes;
use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::Slot;
use leafsign_protocol::signer::{SignerMessage, TreeJob, TreeJobId};

use super::Context;

/// From a result to the reply that ends it: twice the longest round trip and a heartbeat's interval.
const TARGET_DELAY: Duration = Duration::from_millis(500);
const MIN_WINDOW_BYTES: usize = 32 << 10;
/// More than a thread builds within [`TARGET_DELAY`] at W8.
const MAX_WINDOW_BYTES_PER_THREAD: usize = 1 << 20;
/// If a result has been the link's next for this long, all sent ones count as lost. They may still be in
/// the link's queue, so the timeout then doubles. It is also at least twice the time of the previous result.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct TreeResults {
    /// In order of completion.
    waiting: Vec<TreeResult>,
    sent: Vec<(TreeResult, Permit)>,
    window: DelayWindow,
    /// When the first of `sent` became the first.
    progress_at: Duration,
    stall_timeout: Duration,
}

#[derive(Clone)]
pub(super) struct TreeResult {
    pub job_id: TreeJobId,
    pub issuer: Slot,
    pub is_urgent: bool,
    pub leaf_count: u32,
    pub nodes: Bytes,
}

impl TreeResults {
    pub fn new(thread_count: usize) -> Self {
        let limits = MIN_WINDOW_BYTES..=MAX_WINDOW_BYTES_PER_THREAD * thread_count;
        let window = DelayWindow::new(TARGET_DELAY, limits).start_at_min_limit();
        Self {
            waiting: Vec::new(),
            sent: Vec::new(),
            window,
            progress_at: Duration::ZERO,
            stall_timeout: STALL_TIMEOUT,
        }
    }

    pub fn list_job_ids(&self) -> impl Iterator<Item = TreeJobId> {
        let sent = self.sent.iter().map(|(result, _)| result);
        sent.chain(&self.waiting).map(|result| result.job_id)
    }

    pub fn list_sent_job_ids(&self, issuer: Slot) -> impl Iterator<Item = TreeJobId> {
        let sent = self.sent.iter().filter(move |(result, _)| result.issuer == issuer);
        sent.map(|(result, _)| result.job_id)
    }

    pub fn count_waiting_leaves(&self) -> u32 {
        self.waiting.iter().map(|result| result.leaf_count).sum()
    }

    /// [`Self::send_results`] must follow.
    pub fn add_result(&mut self, result: TreeResult) {
        self.waiting.push(result);
    }

    /// Returns whether `job` has a result here. That goes to `issuer`, unless it has been sent there.
    pub fn update_result(&mut self, issuer: Slot, job: &TreeJob) -> bool {
        let is_misdirected = |it: &TreeResult| it.job_id == job.job_id && it.issuer != issuer;
        let misdirected = self.cancel_sent_results(is_misdirected);
        self.waiting.extend(misdirected);
        match self.waiting.iter_mut().find(|result| result.job_id == job.job_id) {
            Some(result) => {
                result.issuer = issuer;
                result.is_urgent |= job.is_urgent;
                true
            }
            None => self.list_sent_job_ids(issuer).any(|job_id| job_id == job.job_id),
        }
    }

    /// Sends the urgent results, and as many others as the window allows.
    pub fn send_results(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        self.waiting.sort_by_key(|result| !result.is_urgent);
        for result in std::mem::take(&mut self.waiting) {
            if !result.is_urgent && self.window.get_available() == 0 {
                self.waiting.push(result);
                continue;
            }
            if self.sent.is_empty() {
                self.progress_at = now;
            }
            let (job_id, nodes) = (result.job_id, result.nodes.clone());
            let permit = self.window.acquire(now, nodes.len());
            context.send(result.issuer, SignerMessage::SubmitJob { job_id, nodes });
            self.sent.push((result, permit));
        }
    }

    /// Removes the results whose job and issuer `is_ended` accepts.
    pub fn remove_results(&mut self, now: Duration, is_ended: impl Fn(&TreeJobId, Slot) -> bool) {
        self.waiting.retain(|result| !is_ended(&result.job_id, result.issuer));
        if self.sent.first().is_some_and(|(it, _)| is_ended(&it.job_id, it.issuer)) {
            self.stall_timeout = STALL_TIMEOUT.max(2 * now.saturating_sub(self.progress_at));
            self.progress_at = now;
        }
        for (_, permit) in self.sent.extract_if(.., |(it, _)| is_ended(&it.job_id, it.issuer)) {
            self.window.complete(now, permit);
        }
    }

    /// The leader issues the jobs of lost results again, once no heartbeat lists them.
    pub fn handle_link_reset(&mut self, slot: Slot) {
        self.cancel_sent_results(|result| result.issuer == slot);
    }

    pub fn expire_results(&mut self, now: Duration) {
        if !self.sent.is_empty() && now >= self.progress_at + self.stall_timeout {
            self.cancel_sent_results(|_| true);
            self.window = self.window.clone().start_at_min_limit();
            self.stall_timeout *= 2;
        }
    }

    fn cancel_sent_results(&mut self, is_lost: impl Fn(&TreeResult) -> bool) -> Vec<TreeResult> {
        let lost = self.sent.extract_if(.., |(result, _)| is_lost(result));
        let cancel_permit = |(result, permit)| {
            self.window.cancel(permit);
            result
        };
        lost.map(cancel_permit).collect()
    }
}
