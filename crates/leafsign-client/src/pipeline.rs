//! Signs any number of messages in concurrent batches on all signers, in order and in bounded memory.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::Attributes;
use leafsign_protocol::limits::MAX_BATCH_COUNT;
use tokio::task::JoinSet;

use crate::batch::LastSignatureTime;
use crate::{BatchRequest, Client, Error, Signature, UploadWindow};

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
/// The message bytes that this client's link may hold before it has shown its rate.
const MIN_RUNNING_LEN: u64 = 2 << 20;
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
pub struct BatchPipeline {
    key: String,
    open_group: Group,
    /// Complete groups that no window has admitted yet, each with the client that sends it.
    queued_groups: VecDeque<(Group, Client)>,
    running_groups: JoinSet<FinishedGroup>,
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
    link_window: UploadWindow,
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
    len: usize,
    results: GroupResults,
}

impl BatchPipeline {
    /// The calls start at the `endpoint_indexes` of the client file, and fail over to any endpoint.
    pub fn new(key: impl Into<String>, endpoint_indexes: impl IntoIterator<Item = usize>) -> Self {
        let url_indexes = Vec::from_iter(endpoint_indexes);
        assert!(!url_indexes.is_empty(), "endpoint_indexes is empty");
        Self {
            key: key.into(),
            open_group: Group::default(),
            queued_groups: VecDeque::new(),
            running_groups: JoinSet::new(),
            results: VecDeque::new(),
            first_group_index: 0,
            pending_count: 0,
            taken_count: 0,
            url_indexes,
            endpoint_windows: HashMap::new(),
            created_at: Instant::now(),
            link_window: UploadWindow::new(MIN_RUNNING_LEN),
            last_signature_time: LastSignatureTime::default(),
        }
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

    /// Waits for the end of any group, and returns the verified results that are next in order, which
    /// may be none. Returns `None` if no group is running. A cancelled call loses no result.
    pub async fn take_results(&mut self) -> Option<GroupResults> {
        let finished = self.running_groups.join_next().await?;
        let FinishedGroup { group_index, endpoint_index, permit, len, results } =
            finished.expect("signing neither panics nor is aborted");
        let (now, is_successful) = (Instant::now(), results.iter().any(Result::is_ok));
        let window = self.endpoint_windows.get_mut(&endpoint_index).expect("it admitted the group");
        match is_successful {
            true => window.complete(now - self.created_at, permit),
            false => window.cancel(permit),
        }
        self.link_window.finish(now, len as u64, is_successful);
        self.results[group_index - self.first_group_index] = Some(results);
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

    fn start_groups(&mut self) {
        let now = Instant::now();
        while let Some((group, client)) = self.queued_groups.front() {
            let (count, len) = (group.requests.len(), group.len);
            if !self.link_window.try_start(now, len as u64) {
                return;
            }
            let list_endpoints =
                |url_index: &usize| client.pool.list_endpoints(|it| it == *url_index);
            let try_start = |index: usize| {
                let window =
                    self.endpoint_windows.entry(index).or_insert_with(create_endpoint_window);
                (window.get_available() >= count)
                    .then(|| (index, window.acquire(now - self.created_at, count)))
            };
            let Some((endpoint_index, permit)) =
                self.url_indexes.iter().flat_map(list_endpoints).find_map(try_start)
            else {
                return self.link_window.finish(now, len as u64, false);
            };
            let (group, client) = self.queued_groups.pop_front().expect("it has a front");
            let client = client.with_first_endpoint(endpoint_index);
            let (key, last_signature_time) = (self.key.clone(), self.last_signature_time.clone());
            let group_index = self.first_group_index + self.results.len();
            self.results.push_back(None);
            self.running_groups.spawn(async move {
                let results = group.sign(client, &key, &last_signature_time).await;
                FinishedGroup { group_index, endpoint_index, permit, len, results }
            });
        }
    }
}

fn create_endpoint_window() -> DelayWindow {
    DelayWindow::new(ENDPOINT_DELAY, MIN_ENDPOINT_COUNT..=MAX_ENDPOINT_COUNT).start_at_min_limit()
}

impl Group {
    async fn sign(
        self,
        client: Client,
        key: &str,
        last_signature_time: &LastSignatureTime,
    ) -> GroupResults {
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
        let reply = client.sign_and_verify_batch(
            key,
            &self.requests,
            &self.annotations,
            last_signature_time,
        );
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
