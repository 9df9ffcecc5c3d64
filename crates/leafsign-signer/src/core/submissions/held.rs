//! Requests that wait for their key's next tree.
//!
//! The first request of each key is its *probe*: it is submitted again and again to find out whether
//! the tree is ready. A refused probe returns to the front, so the requests stay in order, and the
//! first of those with one ID wins a conflict.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use compact_str::CompactString;

use super::PendingRequest;
use crate::core::{CallId, LEDGER_TIMEOUT};

/// How long after its deadline a request may wait for its key's next tree.
const TREE_TIMEOUT: Duration = Duration::from_secs(30);
/// Least time between two probes of a key.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default)]
pub(in crate::core) struct HeldRequests {
    /// By key name. No queue is empty.
    queues: BTreeMap<CompactString, VecDeque<PendingRequest>>,
    /// The unanswered probe of each key that has one.
    probes: BTreeMap<CompactString, CallId>,
    next_probe_at: Duration,
}

impl HeldRequests {
    /// Holds `pending` until a request for its key shows that the ledger can bind again.
    pub fn hold_request(&mut self, pending: PendingRequest) {
        let is_probe = self.end_probe(&pending);
        let queue = self.queues.entry(pending.request.key_name.clone()).or_default();
        let pending = PendingRequest { expires_at: pending.deadline + TREE_TIMEOUT, ..pending };
        if is_probe { queue.push_front(pending) } else { queue.push_back(pending) }
    }

    /// Returns whether `pending` was its key's probe.
    pub(super) fn end_probe(&mut self, pending: &PendingRequest) -> bool {
        let key_name = &pending.request.key_name;
        self.probes.get(key_name) == Some(&pending.call.id)
            && self.probes.remove(key_name).is_some()
    }

    /// Call it for each refused call, so that a probe that expires gets a successor.
    pub fn forget_call(&mut self, call_id: CallId) {
        self.probes.retain(|_, probe_id| *probe_id != call_id);
    }

    pub(super) fn count_requests(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub(super) fn release_requests(
        &mut self,
        now: Duration,
        key_name: &str,
    ) -> Vec<PendingRequest> {
        let requests = self.queues.remove(key_name).into_iter().flatten();
        requests
            .map(|pending| PendingRequest { expires_at: now + LEDGER_TIMEOUT, ..pending })
            .collect()
    }

    pub(super) fn get_probe_deadline(&self) -> Option<Duration> {
        let lacks_probe = |key_name| !self.probes.contains_key(key_name);
        self.queues.keys().any(lacks_probe).then_some(self.next_probe_at)
    }

    pub(super) fn take_due_probes(&mut self, now: Duration) -> Vec<PendingRequest> {
        let mut probes = Vec::new();
        if now >= self.next_probe_at && self.get_probe_deadline().is_some() {
            self.next_probe_at = now + PROBE_INTERVAL;
            self.queues.retain(|key_name, queue| {
                // A probe gets a new expiry, so an expired request must stay to be refused.
                let is_due = |first: &mut PendingRequest| {
                    !self.probes.contains_key(key_name) && now < first.expires_at
                };
                if let Some(probe) = queue.pop_front_if(is_due) {
                    self.probes.insert(key_name.clone(), probe.call.id);
                    probes.push(PendingRequest { expires_at: now + LEDGER_TIMEOUT, ..probe });
                }
                !queue.is_empty()
            });
        }
        probes
    }

    pub(super) fn remove_requests(
        &mut self,
        is_removed: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let mut removed = Vec::new();
        self.queues.retain(|_, queue| {
            let mut requests = Vec::from(std::mem::take(queue));
            removed.extend(requests.extract_if(.., |pending| is_removed(pending)));
            *queue = requests.into();
            !queue.is_empty()
        });
        removed
    }
}
