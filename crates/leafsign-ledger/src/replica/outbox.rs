//! Proposals that wait for the leader's next entry, or for a follower's next frame to the leader.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Host;
use crate::state::Proposal;

/// Bounds consensus writes and forwarded frames to about 1,000 a second, unless they are full.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Bytes of commands in a batch, unless a single one is longer. An entry is applied only as a whole,
/// so on a slow link a long one looks like a ledger that has stopped.
const MAX_BATCH_LEN: usize = 64 << 10;
const MAX_QUEUED_LEN: usize = 64 << 20;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    has_proposals: Notify,
}

#[derive(Default)]
struct Queue {
    proposals: VecDeque<Proposal>,
    queued_len: usize,
    taken_at: Duration,
}

impl Queue {
    fn must_wait(&self, now: Duration) -> bool {
        self.queued_len < MAX_BATCH_LEN && now < self.taken_at + MIN_BATCH_INTERVAL
    }
}

impl Outbox {
    /// Drops the proposals if the outbox is full; their origin forwards them again.
    pub fn push_proposals(&self, proposals: impl IntoIterator<Item = Proposal>) {
        let mut queue = self.queue.lock();
        if queue.queued_len < MAX_QUEUED_LEN {
            for proposal in proposals {
                queue.queued_len += proposal.command.len();
                queue.proposals.push_back(proposal);
            }
            self.has_proposals.notify_one();
        }
    }

    pub fn clear(&self) {
        *self.queue.lock() = Queue::default();
    }

    /// Waits for a proposal. Only right after another batch does it wait for more.
    pub async fn wait_for_batch(&self, host: &dyn Host) {
        while self.queue.lock().proposals.is_empty() {
            self.has_proposals.notified().await;
        }
        if self.queue.lock().must_wait(host.get_monotonic_time()) {
            // The timer rounds up to its next millisecond tick, so this waits for one tick at most.
            tokio::time::sleep(Duration::from_micros(1)).await;
        }
    }

    /// Puts a batch that could not be sent back in front.
    pub fn restore_batch(&self, batch: Vec<Proposal>) {
        let mut queue = self.queue.lock();
        for proposal in batch.into_iter().rev() {
            queue.queued_len += proposal.command.len();
            queue.proposals.push_front(proposal);
        }
    }

    pub fn take_batch(&self, now: Duration) -> Vec<Proposal> {
        let mut queue = self.queue.lock();
        queue.taken_at = now;
        let (mut batch, mut batch_len) = (Vec::new(), 0);
        while let Some(proposal) = queue.proposals.pop_front_if(|proposal| {
            batch_len += proposal.command.len();
            batch.is_empty() || batch_len <= MAX_BATCH_LEN
        }) {
            queue.queued_len -= proposal.command.len();
            batch.push(proposal);
        }
        batch
    }
}
