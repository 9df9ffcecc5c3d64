//! Fetches slices of leaf hashes, from one peer after another, at the rate of the link and the disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::{Slot, SlotSet};

use crate::state::SliceId;
use crate::timing::{NODE_TIMEOUT, STEP_TIMEOUT};
use crate::work::MissingSlice;

/// Requested and unstored bytes: over 140 ms at 100 MB a second.
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A shorter slice counts as this many bytes, so that the requests fit the source's queue of jobs.
const MIN_SLICE_BYTES: usize = 16 << 10;
/// On a very slow link, one slice can take longer than the first timeout.
const MAX_TIMEOUT: Duration = STEP_TIMEOUT.saturating_mul(16);

#[derive(Clone, Debug)]
pub struct LeafFetches {
    /// These go before `queued`.
    urgent: VecDeque<Fetch>,
    queued: VecDeque<MissingSlice>,
    requests: BTreeMap<SliceId, Request>,
    window: DelayWindow,
    /// When a request last advanced, or the first one was sent.
    advanced_at: Duration,
    timeout: Duration,
    /// The last peer whose request was lost. It is asked after the others.
    failed_peer: Option<Slot>,
    /// Whether every peer has lacked one of the slices.
    has_lost_slice: bool,
}

#[derive(Clone, Copy, Debug)]
struct Fetch {
    missing: MissingSlice,
    lacking_peers: SlotSet,
}

#[derive(Clone, Debug)]
struct Request {
    fetch: Fetch,
    peer: Slot,
    permit: Permit,
}

impl Default for LeafFetches {
    fn default() -> Self {
        let window = DelayWindow::new(NODE_TIMEOUT, MIN_SLICE_BYTES..=MAX_WINDOW_BYTES);
        Self {
            urgent: VecDeque::new(),
            queued: VecDeque::new(),
            requests: BTreeMap::new(),
            window: window.start_at_min_limit(),
            advanced_at: Duration::ZERO,
            timeout: STEP_TIMEOUT,
            failed_peer: None,
            has_lost_slice: false,
        }
    }
}

impl LeafFetches {
    /// Replaces the queue, and forgets the losses and the timeouts of the earlier one.
    pub fn start_pass(&mut self, missing: Vec<MissingSlice>) {
        (self.queued, self.has_lost_slice) = (missing.into(), false);
        (self.timeout, self.failed_peer) = (STEP_TIMEOUT, None);
    }

    /// Fetches `missing` before the queue.
    pub fn add_urgent_slices(&mut self, missing: Vec<MissingSlice>) {
        for missing in missing {
            if self.urgent.iter().all(|it| it.missing.slice != missing.slice) {
                self.urgent.push_back(missing.into());
            }
        }
    }

    /// Returns the slices that are not stored yet, and that a peer may have.
    pub fn count_pending(&self) -> usize {
        self.urgent.len() + self.queued.len() + self.requests.len()
    }

    pub fn count_urgent(&self) -> usize {
        self.urgent.len()
    }

    pub fn has_lost_slice(&self) -> bool {
        self.has_lost_slice
    }

    /// Returns the requests to send. `peers` are those that answer, the preferred one first.
    pub fn take_requests(&mut self, now: Duration, peers: &[Slot]) -> Vec<(Slot, SliceId)> {
        // A source whose queue of jobs is full sends no reply.
        let is_overdue = !self.requests.is_empty() && now >= self.advanced_at + self.timeout;
        if is_overdue {
            self.timeout = MAX_TIMEOUT.min(2 * self.timeout);
        }
        if is_overdue || self.requests.values().any(|it| !peers.contains(&it.peer)) {
            self.repeat_requests(|peer| is_overdue || !peers.contains(&peer));
        }
        let mut requests = Vec::new();
        while self.window.get_available() > 0
            && let Some(fetch) =
                self.urgent.pop_front().or_else(|| self.queued.pop_front().map(Fetch::from))
        {
            let MissingSlice { slice, byte_count } = fetch.missing;
            let candidates = peers.iter().copied().filter(|it| !fetch.lacking_peers.contains(*it));
            let Some(peer) = candidates.min_by_key(|it| Some(*it) == self.failed_peer) else {
                self.has_lost_slice = true;
                continue;
            };
            if self.requests.is_empty() {
                self.advanced_at = now;
            }
            self.requests.entry(slice).or_insert_with(|| {
                requests.push((peer, slice));
                let permit = self.window.acquire(now, MIN_SLICE_BYTES.max(byte_count as usize));
                Request { fetch, peer, permit }
            });
        }
        requests
    }

    /// `is_stored` is false if `peer` has sent no hashes, or hashes without the committed roots.
    pub fn finish_request(&mut self, now: Duration, peer: Slot, slice: SliceId, is_stored: bool) {
        self.advanced_at = now;
        if self.requests.get(&slice).is_some_and(|it| is_stored || it.peer == peer)
            && let Some(Request { mut fetch, permit, .. }) = self.requests.remove(&slice)
        {
            self.window.complete(now, permit);
            fetch.lacking_peers = fetch.lacking_peers.with_slot(peer);
            self.urgent.extend((!is_stored).then_some(fetch));
        }
    }

    /// Queues the requests to the peers that `has_failed` again, and closes the window.
    pub fn repeat_requests(&mut self, has_failed: impl Fn(Slot) -> bool) {
        for (_, request) in self.requests.extract_if(.., |_, it| has_failed(it.peer)) {
            self.window.cancel(request.permit);
            self.window = self.window.clone().start_at_min_limit();
            self.failed_peer = Some(request.peer);
            self.urgent.push_back(request.fetch);
        }
    }
}

impl From<MissingSlice> for Fetch {
    fn from(missing: MissingSlice) -> Self {
        Self { missing, lacking_peers: SlotSet::default() }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::state::KeyIndex;

    pub const PEERS: [Slot; 2] = [Slot(1), Slot(2)];
    const SLICE_BYTES: u32 = 128 << 10;
    const START: Duration = Duration::ZERO;

    pub fn create_missing_slice(tree_index: u32) -> MissingSlice {
        let slice = SliceId { key_index: KeyIndex(0), tree_index, slice_index: 0 };
        MissingSlice { slice, byte_count: SLICE_BYTES }
    }

    fn start_fetches(slice_count: u32) -> LeafFetches {
        let mut fetches = LeafFetches::default();
        fetches.start_pass((0..slice_count).map(create_missing_slice).collect());
        fetches
    }

    /// Fetches over a link of `rate` bytes a second and 140 ms. Returns the share of that rate which
    /// stored new slices, and the most bytes that waited at the source.
    fn run_link(rate: f64, slice_count: u32) -> (f64, u32) {
        let mut fetches = start_fetches(slice_count);
        let mut replies = VecDeque::<(Duration, Slot, SliceId)>::new();
        let slice_time = Duration::from_secs_f64(f64::from(SLICE_BYTES) / rate);
        let (mut now, mut busy_until, mut max_reply_count) = (START, START, 0);
        while fetches.count_pending() > 0 {
            now += Duration::from_millis(10);
            while let Some((_, peer, slice)) = replies.pop_front_if(|(time, ..)| *time <= now) {
                fetches.finish_request(now, peer, slice, true);
            }
            for (peer, slice) in fetches.take_requests(now, &PEERS[..1]) {
                busy_until = busy_until.max(now) + slice_time;
                replies.push_back((busy_until + Duration::from_millis(140), peer, slice));
            }
            max_reply_count = max_reply_count.max(replies.len() as u32);
        }
        ((slice_time * slice_count).div_duration_f64(now), max_reply_count * SLICE_BYTES)
    }

    #[test]
    fn uses_the_rate_of_any_link_and_queues_at_most_a_few_seconds_of_it() {
        for (rate, slice_count) in [(10e3, 50), (250e3, 500), (100e6, 5000)] {
            let (share, max_byte_count) = run_link(rate, slice_count);
            let limit = (3.0 * rate).clamp(3.0 * f64::from(SLICE_BYTES), MAX_WINDOW_BYTES as f64);
            assert!(share > 0.85, "{share} of {rate}");
            assert!(f64::from(max_byte_count) <= limit, "{max_byte_count} bytes at {rate}");
        }
    }

    #[test]
    fn counts_a_slice_as_lost_only_once_every_peer_has_answered_without_it() {
        let (mut fetches, slice) = (start_fetches(1), create_missing_slice(0).slice);
        assert_eq!(fetches.take_requests(START, &PEERS), [(Slot(1), slice)]);
        assert_eq!(fetches.take_requests(STEP_TIMEOUT, &PEERS), [(Slot(2), slice)]);
        fetches.finish_request(STEP_TIMEOUT, Slot(2), slice, false);
        assert_eq!(fetches.take_requests(STEP_TIMEOUT, &PEERS), [(Slot(1), slice)]);
        fetches.repeat_requests(|peer| peer == Slot(1));
        assert_eq!(fetches.take_requests(STEP_TIMEOUT, &PEERS), [(Slot(1), slice)]);
        assert!(!fetches.has_lost_slice());
        fetches.finish_request(STEP_TIMEOUT, Slot(1), slice, false);
        assert_eq!(fetches.take_requests(STEP_TIMEOUT, &PEERS), []);
        assert!(fetches.has_lost_slice() && fetches.count_pending() == 0);
    }

    #[test]
    fn fetches_an_urgent_slice_first_and_once() {
        let mut fetches = start_fetches(3);
        let [first, last] = [0, 2].map(create_missing_slice);
        assert_eq!(fetches.take_requests(START, &PEERS), [(Slot(1), first.slice)]);
        (0..3).for_each(|_| fetches.add_urgent_slices(vec![last]));
        assert_eq!(fetches.take_requests(START, &PEERS), []);
        fetches.finish_request(Duration::from_millis(100), Slot(1), first.slice, true);
        let requests = fetches.take_requests(Duration::from_millis(100), &PEERS);
        assert_eq!(Vec::from_iter(requests.iter().map(|(_, it)| it.tree_index)), [2, 1]);
    }
}
