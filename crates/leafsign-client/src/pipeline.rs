//! Signs any number of messages in concurrent batches on all signers, in order and in bounded memory.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::Attributes;
use leafsign_protocol::limits::MAX_BATCH_COUNT;
use tokio::task::JoinSet;

use crate::leaf_budget::{LeafBudget, fetch_usable_leaf_count};
use crate::link_window::{LinkWindow, Transfer};
use crate::signing::LastSignatureTime;
use crate::{BatchRequest, Client, Error, Signature};

/// A full batch would delay the first results, and leave too few batches to spread over the signers.
const MAX_GROUP_COUNT: usize = MAX_BATCH_COUNT / 4;
/// A longer message is sent by itself, without Base64.
const MAX_GROUP_LEN: usize = 512 << 10;
/// The requests that an endpoint may hold beyond those of [`ENDPOINT_DELAY`]. Every pipeline adds the
/// same count, so a near and a distant one get similar shares of a signer.
const MIN_ENDPOINT_COUNT: usize = 2 * MAX_GROUP_COUNT;
/// An endpoint holds what it answers in this time, and at most this many requests. Both stay within a
/// team's default share of a signer's queue and memory: a refused request delays all later results.
const ENDPOINT_DELAY: Duration = Duration::from_millis(400);
const MAX_ENDPOINT_COUNT: usize = 10_000;
/// What a signature counts in the link's window. The window measures the link in the same unit, so a
/// longer signature only makes each group slower.
const REPLY_LEN_PER_REQUEST: usize = 1 << 10;
/// The requests without a taken result are at most this many plus the taken ones, so a caller who
/// stops early has spent few leaves.
const MIN_PENDING_COUNT: usize = 4_000;
/// About 200 MB of a default key's signatures, which wait if an earlier group is slow.
const MAX_PENDING_COUNT: usize = 64_000;

/// The outcomes of consecutive requests.
pub type GroupResults = Vec<Result<Signature, Error>>;

/// A queue of requests for one key. Dropping it cancels the running calls, which may spend their leaves.
///
/// Each address of an endpoint holds as many requests as it has recently answered, so every signer stays busy, and
/// a slow or distant one gets few.
///
/// A request never takes the leaf or the request ID that an earlier one needs: groups run one at a time
/// near the end of the key or of a quota, and a group waits for a running one with a conflicting ID.
pub struct BatchPipeline {
    key: String,
    open_group: Group,
    /// Complete groups that no window has admitted yet, each with the client that sends it.
    queued_groups: VecDeque<(Group, Client)>,
    running_groups: JoinSet<FinishedGroup>,
    running_count: u64,
    /// For each chosen request ID in a running group, its first message and its count of requests.
    running_ids: HashMap<String, (Bytes, usize)>,
    budget: LeafBudget,
    /// Holds at most one read of the usable leaves.
    budget_reads: JoinSet<Result<u64, Error>>,
    /// One per started group, from `first_group_index`; `None` while it runs.
    results: VecDeque<Option<GroupResults>>,
    first_group_index: usize,
    pending_count: usize,
    taken_count: usize,
    /// Of the client file's endpoints in use, nearest first.
    url_indexes: Vec<usize>,
    /// The window of requests of each address, by its index in the client's pool.
    endpoint_windows: HashMap<usize, DelayWindow>,
    /// Time 0 of those windows.
    created_at: Instant,
    /// The requests that each address has been given so far.
    assigned_counts: HashMap<usize, usize>,
    link_window: LinkWindow,
    last_signature_time: LastSignatureTime,
}

#[derive(Default)]
struct Group {
    requests: Vec<BatchRequest>,
    annotations: Vec<Attributes>,
    /// Of all messages.
    len: usize,
}

struct FinishedGroup {
    group_index: usize,
    endpoint_index: usize,
    permit: Permit,
    transfer: Transfer,
    request_ids: Vec<String>,
    attempt_count: usize,
    results: GroupResults,
}

impl BatchPipeline {
    /// The calls start at the `endpoint_indexes` of the client file, and fail over to any endpoint. They
    /// prefer the region of the first of those indexes for that.
    pub fn new(key: impl Into<String>, endpoint_indexes: impl IntoIterator<Item = usize>) -> Self {
        let url_indexes = Vec::from_iter(endpoint_indexes);
        assert!(!url_indexes.is_empty(), "endpoint_indexes is empty");
        Self {
            key: key.into(),
            open_group: Group::default(),
            queued_groups: VecDeque::new(),
            running_groups: JoinSet::new(),
            running_count: 0,
            running_ids: HashMap::new(),
            budget: LeafBudget::default(),
            budget_reads: JoinSet::new(),
            results: VecDeque::new(),
            first_group_index: 0,
            pending_count: 0,
            taken_count: 0,
            url_indexes,
            endpoint_windows: HashMap::new(),
            created_at: Instant::now(),
            assigned_counts: HashMap::new(),
            link_window: LinkWindow::default(),
            last_signature_time: LastSignatureTime::default(),
        }
    }

    /// Runs groups concurrently without reading the key's status, for a caller whose leaves cannot run out.
    pub fn assume_unlimited_leaves(self) -> Self {
        Self { budget: LeafBudget::create_unlimited(), ..self }
    }

    /// Fills every endpoint's window at once, for a caller whose link is faster than all signers.
    pub fn assume_unlimited_link(self) -> Self {
        Self { link_window: LinkWindow::create_unlimited(), ..self }
    }

    /// Returns whether the caller should take results before it pushes another request.
    pub fn is_full(&self) -> bool {
        let max_count = MAX_PENDING_COUNT.min(MIN_PENDING_COUNT + self.taken_count);
        !self.queued_groups.is_empty() || self.pending_count >= max_count
    }

    /// Returns whether a pushed request waits for [`Self::flush`].
    pub fn has_unsent_requests(&self) -> bool {
        !self.open_group.requests.is_empty()
    }

    /// Adds `request` with the `annotations` for its audit record, and sends each complete group with `client`.
    pub fn push(&mut self, client: &Client, request: BatchRequest, annotations: Attributes) {
        if self.open_group.len + request.message.len() > MAX_GROUP_LEN {
            self.flush(client);
        }
        let group = &mut self.open_group;
        group.len += request.message.len();
        group.requests.push(request);
        group.annotations.push(annotations);
        self.pending_count += 1;
        if group.requests.len() == MAX_GROUP_COUNT || group.len >= MAX_GROUP_LEN {
            self.flush(client);
        }
    }

    /// Completes the open group.
    pub fn flush(&mut self, client: &Client) {
        if self.has_unsent_requests() {
            self.queued_groups.push_back((std::mem::take(&mut self.open_group), client.clone()));
            self.start_groups();
        }
    }

    /// Waits until a group ends or may start, and returns the verified results that are next in order, which
    /// may be none. Returns `None` if no group is left. A cancelled call loses no result.
    pub async fn take_results(&mut self) -> Option<GroupResults> {
        if self.running_groups.is_empty() && self.queued_groups.is_empty() {
            return None;
        }
        tokio::select! {
            biased;
            Some(read) = self.budget_reads.join_next() => {
                self.finish_budget_read(read.expect("the read neither panics nor is aborted"));
            }
            Some(finished) = self.running_groups.join_next() => {
                self.finish_group(finished.expect("signing neither panics nor is aborted"));
            }
        }
        self.start_groups();

        let mut results = Vec::new();
        while let Some(group_results) = self.results.pop_front_if(|results| results.is_some()) {
            results.extend(group_results.into_iter().flatten());
            self.first_group_index += 1;
        }
        self.pending_count -= results.len();
        self.taken_count += results.len();
        Some(results)
    }

    /// A group that needs the read fails with it, since it could take an earlier request's leaf.
    fn finish_budget_read(&mut self, result: Result<u64, Error>) {
        let now = Instant::now();
        self.budget.finish_read(now, &result);
        let is_blocked = |(group, _): &mut (Group, Client)| {
            self.running_count == 0
                && self.budget.count_admitted(now, group.requests.len() as u64, 0) == 0
        };
        if let Err(error) = result
            && let Some((group, _)) = self.queued_groups.pop_front_if(is_blocked)
        {
            self.results.push_back(Some(vec![Err(error); group.requests.len()]));
        }
    }

    fn finish_group(&mut self, finished: FinishedGroup) {
        let FinishedGroup {
            group_index,
            endpoint_index,
            permit,
            transfer,
            request_ids,
            attempt_count,
            results,
        } = finished;
        self.running_count -= results.len() as u64;
        // A later attempt also replays the leaves that the first one has spent.
        if attempt_count == 1 {
            self.budget
                .refund_leaves(results.iter().flatten().filter(|it| it.replayed).count() as u64);
        }
        for request_id in request_ids {
            let Entry::Occupied(mut entry) = self.running_ids.entry(request_id) else { continue };
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                entry.remove();
            }
        }
        let (now, is_successful) = (Instant::now(), results.iter().any(Result::is_ok));
        let window = self.endpoint_windows.get_mut(&endpoint_index).expect("it admitted the group");
        match is_successful {
            true => window.complete(now - self.created_at, permit),
            false => window.cancel(permit),
        }
        self.link_window.finish_transfer(now, transfer, is_successful);
        self.results[group_index - self.first_group_index] = Some(results);
    }

    fn start_groups(&mut self) {
        let now = Instant::now();
        while self.admit_next_group(now) {
            let (group, client) = self.queued_groups.front().expect("it was admitted");
            let count = group.requests.len();
            let transfer_len = (group.len + count * REPLY_LEN_PER_REQUEST) as u64;
            if !self.link_window.has_capacity(now, transfer_len) {
                return;
            }
            let list_endpoints =
                |url_index: &usize| client.pool.list_endpoints(|it| it == *url_index);
            let mut indexes = Vec::from_iter(self.url_indexes.iter().flat_map(list_endpoints));
            // The link's window opens gradually, so the first endpoint's could grow until it takes every group.
            if count == MAX_GROUP_COUNT {
                let get_count =
                    |index: &usize| self.assigned_counts.get(index).copied().unwrap_or(0);
                indexes.sort_by_key(|index| get_count(index) >= MIN_ENDPOINT_COUNT);
            }
            let try_start = |index: usize| {
                let window =
                    self.endpoint_windows.entry(index).or_insert_with(create_endpoint_window);
                (window.get_available() >= count)
                    .then(|| (index, window.acquire(now - self.created_at, count)))
            };
            let Some((endpoint_index, permit)) = indexes.into_iter().find_map(try_start) else {
                return;
            };
            *self.assigned_counts.entry(endpoint_index).or_default() += count;
            let transfer = self.link_window.start_transfer(now, transfer_len);
            let (group, client) = self.queued_groups.pop_front().expect("it has a front");
            let attempt_counter = Arc::<AtomicUsize>::default();
            let client = Client {
                attempt_counter: Some(attempt_counter.clone()),
                first_endpoint: Some(endpoint_index),
                preferred_endpoint: Some(self.url_indexes[0]),
                last_signature_time: Some(self.last_signature_time.clone()),
                ..client
            };
            let key = self.key.clone();
            let group_index = self.first_group_index + self.results.len();
            self.results.push_back(None);
            self.running_count += count as u64;
            self.budget.record_start(count as u64);
            let mut request_ids = Vec::new();
            for (request_id, message) in group.list_chosen_ids() {
                self.running_ids
                    .entry(request_id.clone())
                    .or_insert_with(|| (message.clone(), 0))
                    .1 += 1;
                request_ids.push(request_id.clone());
            }
            self.running_groups.spawn(async move {
                let results = group.sign(client, &key).await;
                FinishedGroup {
                    group_index,
                    endpoint_index,
                    permit,
                    transfer,
                    request_ids,
                    attempt_count: attempt_counter.load(Ordering::Relaxed),
                    results,
                }
            });
        }
    }

    /// Returns whether the first queued group may start, and splits it if only a part may.
    fn admit_next_group(&mut self, now: Instant) -> bool {
        let Some((group, client)) = self.queued_groups.front_mut() else { return false };
        let count =
            self.budget.count_admitted(now, group.requests.len() as u64, self.running_count);
        if self.budget.start_read(now, count == 0, self.running_count) {
            let (client, key) = (client.clone(), self.key.clone());
            self.budget_reads.spawn(async move { fetch_usable_leaf_count(&client, &key).await });
        }
        let has_conflict = |(request_id, message): (&String, &Bytes)| {
            self.running_ids.get(request_id).is_some_and(|(running, _)| running != message)
        };
        if count == 0 || group.list_chosen_ids().any(has_conflict) {
            return false;
        }
        if let Some(rest) = group.split_off(count as usize) {
            let client = client.clone();
            self.queued_groups.insert(1, (rest, client));
        }
        true
    }
}

fn create_endpoint_window() -> DelayWindow {
    DelayWindow::new(ENDPOINT_DELAY, MIN_ENDPOINT_COUNT..=MAX_ENDPOINT_COUNT).start_at_min_limit()
}

impl Group {
    fn list_chosen_ids(&self) -> impl Iterator<Item = (&String, &Bytes)> {
        self.requests.iter().filter_map(|it| Some((it.request_id.as_ref()?, &it.message)))
    }

    /// Keeps the first `count` requests, and returns any others.
    fn split_off(&mut self, count: usize) -> Option<Self> {
        (count < self.requests.len()).then(|| {
            let requests = self.requests.split_off(count);
            let len = requests.iter().map(|request| request.message.len()).sum();
            self.len -= len;
            Self { requests, annotations: self.annotations.split_off(count), len }
        })
    }

    async fn sign(self, client: Client, key: &str) -> GroupResults {
        if let [BatchRequest { request_id, message }] = &self.requests[..]
            && self.len > MAX_GROUP_LEN
        {
            let sign_message = async {
                let client =
                    client.with_annotations(client.annotations.merge(&self.annotations[0]))?;
                client.sign(key, request_id.as_deref(), message.clone()).await
            };
            return vec![sign_message.await];
        }
        let reply = client.sign_annotated_batch(key, &self.requests, &self.annotations);
        reply.await.unwrap_or_else(|error| vec![Err(error); self.requests.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one sender per round trip against a signer that answers `rate` requests a second in order,
    /// each after 80 ms in the ledger. Returns each sender's rate, and the most requests in flight.
    fn run_senders(rate: u32, round_trips_ms: &[u64]) -> (Vec<usize>, usize) {
        let mut windows = Vec::from_iter(round_trips_ms.iter().map(|_| create_endpoint_window()));
        let (mut rates, mut max_in_flight) = (vec![0; windows.len()], 0);
        let (mut replies, mut idle_at) = (Vec::new(), Duration::ZERO);
        for now in (0..30_000).map(Duration::from_millis) {
            for (_, index, permit) in replies.extract_if(.., |(time, _, _)| *time <= now) {
                DelayWindow::complete(&mut windows[index], now, permit);
                rates[index] += if now.as_secs() >= 20 { MAX_GROUP_COUNT / 10 } else { 0 };
            }
            for (index, window) in windows.iter_mut().enumerate() {
                while window.get_available() >= MAX_GROUP_COUNT {
                    idle_at = idle_at.max(now + Duration::from_millis(80))
                        + Duration::from_secs(MAX_GROUP_COUNT as u64) / rate;
                    let reply_time = idle_at + Duration::from_millis(round_trips_ms[index]);
                    replies.push((reply_time, index, window.acquire(now, MAX_GROUP_COUNT)));
                }
            }
            max_in_flight = max_in_flight.max(replies.len() * MAX_GROUP_COUNT);
        }
        (rates, max_in_flight)
    }

    #[test]
    fn distant_sender_keeps_a_share_of_a_signer() {
        let (rates, max_in_flight) = run_senders(10_000, &[2, 80]);
        assert!(rates[1] > 2_000 && max_in_flight < 8_000, "{rates:?}, {max_in_flight}");
    }

    #[test]
    fn single_sender_fills_a_signer_of_any_speed() {
        for rate in [1_000, 10_000] {
            assert_eq!(run_senders(rate, &[140]).0, [rate as usize]);
        }
    }
}
