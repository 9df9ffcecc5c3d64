//! One stand-in: arrivals, batches and resubmissions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use leafsign_bench::history::{derive_message, format_request_id};
use leafsign_bench::traffic::{DEFAULT_SKEW, Job, KeyDistribution, RequestStyle};
use leafsign_protocol::http::ANY_HSS_KEY;
use leafsign_protocol::limits::MAX_BATCH_COUNT;
use leafsign_protocol::packing::PackedList;
use leafsign_protocol::signer::{Outcome, SignRequest, SignResult, SignerCommand};
use leafsign_protocol::{ExpectedKey, FencingToken, MessageDigest, Refusal, RequestId, TokenHash};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use sha2::{Digest, Sha256};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::connection::{Connection, RESEND_TIMEOUT};
use super::logins::Logins;
use super::{Demand, Shared};

/// Least time between two batches.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const REFUSAL_DELAY: Duration = Duration::from_millis(50);
/// Later arrivals wait, and their latency still counts from their scheduled time.
const MAX_OUTSTANDING_COUNT: usize = 8192;
const JOB_CAPACITY: u32 = 1 << 17;

pub async fn run_stand_in(
    shared: Arc<Shared>,
    index: usize,
    mut demand: watch::Receiver<Demand>,
) -> Result<()> {
    let mut connection = Connection::open(&shared.config, index);
    connection.job_capacity = JOB_CAPACITY;
    let fencing_token = open_session(&mut connection).await?;
    let config = &shared.config;
    let mut signer = StubSigner {
        index,
        keys: KeyDistribution::new(config.key_count, DEFAULT_SKEW, config.hot_key_period),
        expected_key: match config.traffic.request_style {
            RequestStyle::Minimal => ExpectedKey::Any,
            _ => ExpectedKey::Sha256(Sha256::digest(ANY_HSS_KEY).into()),
        },
        logins: Logins::new(shared.clone()),
        id_prefix: format!("{:012x}", rand::random::<u64>() >> 16),
        next_sequence: 0,
        shared,
        connection,
        fencing_token,
        rng: SmallRng::from_os_rng(),
        next_arrival_at: Instant::now(),
        outstanding_count: 0,
        batches: BTreeMap::new(),
        refused: VecDeque::new(),
    };
    let mut current_demand = *demand.borrow_and_update();
    let timer = sleep_until(Instant::now());
    tokio::pin!(timer);
    while current_demand != Demand::Stop || signer.outstanding_count > 0 {
        tokio::select! {
            outcome = signer.connection.receive_outcome() => {
                if let Some((sequence, outcome)) = outcome? {
                    signer.handle_outcome(sequence, outcome).await?;
                }
            }
            () = &mut timer => timer.as_mut().reset(signer.submit_batches(current_demand)),
            Ok(()) = demand.changed() => {
                current_demand = *demand.borrow_and_update();
                signer.next_arrival_at = Instant::now() + signer.draw_interval(current_demand);
                timer.as_mut().reset(Instant::now());
            }
        }
    }
    let command = SignerCommand::CloseSession { session_id: signer.connection.evidence.session_id };
    signer
        .connection
        .call(command, |outcome| matches!(outcome, Outcome::SessionClosed).then_some(()))
        .await
}

struct StubSigner {
    shared: Arc<Shared>,
    connection: Connection,
    fencing_token: FencingToken,
    rng: SmallRng,
    index: usize,
    keys: KeyDistribution,
    expected_key: ExpectedKey,
    logins: Logins,
    id_prefix: String,
    next_sequence: u64,
    next_arrival_at: Instant,
    outstanding_count: usize,
    /// Unanswered batches by sequence number, so the oldest is first.
    batches: BTreeMap<u64, Batch>,
    /// Requests to submit again, with the time at which that is due.
    refused: VecDeque<(Instant, Request)>,
}

struct Batch {
    sent_at: Instant,
    home: Option<usize>,
    requests: Vec<Request>,
}

#[derive(Clone)]
struct Request {
    /// Gives the request's name, and so its ID, its message and its annotations.
    sequence: u64,
    /// Of the message.
    digest: MessageDigest,
    key: usize,
    job: Arc<Job<TokenHash>>,
    scheduled_at: Instant,
}

impl StubSigner {
    /// Submits what is due, and returns when to call it again.
    fn submit_batches(&mut self, demand: Demand) -> Instant {
        let (now, home) = (Instant::now(), self.connection.find_home());
        if home.is_none() {
            return now + REFUSAL_DELAY;
        }
        let mut requests = Vec::new();
        while let Some(oldest) = self.batches.first_entry()
            && (oldest.get().sent_at + RESEND_TIMEOUT < now || oldest.get().home != home)
        {
            let batch = oldest.remove();
            self.count_resubmissions("no reply, or a new home", batch.requests.len());
            requests.extend(batch.requests);
        }
        while let Some((_, request)) = self.refused.pop_front_if(|(due_at, _)| *due_at <= now) {
            requests.push(request);
        }
        while let Some(scheduled_at) = self.take_arrival(demand, now) {
            requests.push(self.draw_request(scheduled_at));
            self.outstanding_count += 1;
        }
        for requests in requests.chunks(MAX_BATCH_COUNT) {
            let command = SignerCommand::Sign {
                session_id: self.connection.evidence.session_id,
                fencing_token: self.fencing_token,
                requests: PackedList::new(
                    requests.iter().map(|request| self.encode_request(request)).collect(),
                    self.connection.cluster_version >= 5,
                ),
            };
            let batch = Batch { sent_at: now, home, requests: requests.to_vec() };
            self.batches.insert(self.connection.submit_command(command), batch);
        }
        match demand {
            Demand::Rate(_) => {
                self.next_arrival_at.clamp(now + BATCH_INTERVAL / 2, now + REFUSAL_DELAY)
            }
            Demand::Window(0) => now + REFUSAL_DELAY,
            // The timer rounds up to the next millisecond.
            Demand::Window(_) | Demand::Stop => now + BATCH_INTERVAL / 2,
        }
    }

    /// Returns the scheduled time of the next request that is due.
    fn take_arrival(&mut self, demand: Demand, now: Instant) -> Option<Instant> {
        match demand {
            Demand::Rate(_)
                if self.next_arrival_at <= now
                    && self.outstanding_count < MAX_OUTSTANDING_COUNT =>
            {
                let following_at = self.next_arrival_at + self.draw_interval(demand);
                Some(std::mem::replace(&mut self.next_arrival_at, following_at))
            }
            Demand::Window(len)
                if self.outstanding_count < len.div_ceil(self.shared.config.signer_count) =>
            {
                Some(now)
            }
            _ => None,
        }
    }

    fn draw_interval(&mut self, demand: Demand) -> Duration {
        let Demand::Rate(rate) = demand else { return Duration::ZERO };
        Duration::from_secs_f64(
            self.rng.sample::<f64, _>(Exp1) * self.shared.config.signer_count as f64 / rate,
        )
    }

    /// A stand-in runs one job per key at a time.
    fn draw_request(&mut self, scheduled_at: Instant) -> Request {
        let key = self.keys.draw_key(scheduled_at - self.shared.started_at, &mut self.rng);
        let teams = &self.shared.workload.teams_of_keys[key];
        let job = self.logins.assign_file(teams[self.index % teams.len()], &mut self.connection);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let message = derive_message(&format_request_id(&self.id_prefix, sequence));
        Request { sequence, digest: MessageDigest::from_message(&message), key, job, scheduled_at }
    }

    fn encode_request(&self, Request { sequence, digest, key, job, .. }: &Request) -> SignRequest {
        let style = self.shared.config.traffic.request_style;
        let name = format_request_id(&self.id_prefix, *sequence);
        let chosen_id = style.choose_request_id(&name);
        SignRequest {
            token_hash: job.token,
            key_name: self.shared.workload.key_names[*key].clone(),
            request_id: chosen_id.map_or_else(|| RequestId::from_digest(digest), Into::into),
            message_digest: *digest,
            expected_key: self.expected_key,
            is_id_quoted: false,
            annotations: style.create_annotations(&name, &job.commit),
        }
    }

    async fn handle_outcome(&mut self, sequence: u64, outcome: Outcome) -> Result<()> {
        let Some(batch) = self.batches.remove(&sequence) else {
            return self.logins.handle_outcome(sequence, outcome);
        };
        if let Outcome::Signed { results, .. } = outcome {
            return self.record_results(batch.requests, results);
        }
        // The token is stale or the session is pending, for the later batches too.
        let batches = std::mem::take(&mut self.batches).into_values().chain([batch]);
        for request in batches.flat_map(|batch| batch.requests) {
            self.count_resubmissions("the session was not active", 1);
            self.refused.push_back((Instant::now(), request));
        }
        self.fencing_token = open_session(&mut self.connection).await?;
        Ok(())
    }

    fn record_results(
        &mut self,
        requests: Vec<Request>,
        results: PackedList<SignResult>,
    ) -> Result<()> {
        ensure!(
            results.len() == requests.len(),
            "{} results for {} requests",
            results.len(),
            requests.len()
        );
        let now = Instant::now();
        let mut shared = self.shared.results[self.index].lock();
        for (request, SignResult { request: echoed, result }) in requests.into_iter().zip(results) {
            ensure!(echoed.message_digest == request.digest, "a result is for another request");
            let cause = match result {
                Ok(leaf) => {
                    shared.bound_leaves.push((leaf.tree_id, leaf.leaf_index));
                    let latency = now - request.scheduled_at;
                    shared.statistics.latencies_us.record(latency.as_micros() as u64)?;
                    self.outstanding_count -= 1;
                    continue;
                }
                Err(Refusal::TreeNotReady) => "the tree was not ready",
                Err(Refusal::KeyRateExceeded { .. }) => "max_rate was exceeded",
                Err(refusal) => bail!("a request on key {} is refused: {refusal}", echoed.key_name),
            };
            *shared.statistics.resubmissions.entry(cause).or_default() += 1;
            self.refused.push_back((now + REFUSAL_DELAY, request));
        }
        let log_index = self.connection.evidence.mark.map_or(0, |mark| mark.position.index);
        shared.statistics.log_index = shared.statistics.log_index.max(log_index);
        shared.statistics.batch_count += 1;
        shared.statistics.sent_bytes.add_counts(std::mem::take(&mut self.connection.sent_bytes));
        self.logins.move_counts(&mut shared.statistics);
        Ok(())
    }

    fn count_resubmissions(&self, cause: &'static str, count: usize) {
        *self.shared.results[self.index]
            .lock()
            .statistics
            .resubmissions
            .entry(cause)
            .or_default() += count as u64;
    }
}

pub async fn open_session(connection: &mut Connection) -> Result<FencingToken> {
    let (session_id, name) = (connection.evidence.session_id, connection.evidence.name.clone());
    let accept = |outcome| match outcome {
        Outcome::SessionOpen { fencing_token, .. } => Some(fencing_token),
        _ => None,
    };
    connection.call(SignerCommand::OpenSession { session_id, name, min_lease_len: 0 }, accept).await
}
