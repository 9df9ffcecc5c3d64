//! Pauses and overload, with signers that share a ledger and with clients that have no retry budget.
//! The ledger and the cores are queues in simulated time. See journal/signer-overload.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use leafsign_protocol::TeamId;
use leafsign_protocol::signer::{BoundLeaf, Outcome, SignResult};
use leafsign_signer::core::{CallId, Input};

use crate::harness::*;

const SIGNER_COUNT: usize = 3;
/// Requests per millisecond of the bottleneck; the other resource has 20 times as much.
const CAPACITY: usize = 9;
const ROUND_TRIP_MS: u64 = 80;
const ATTEMPT_TIMEOUT_MS: u64 = 500;
/// How long the driver holds the refusal of a request that the core does not admit.
const REFUSAL_DELAY_MS: u64 = 250;
const REFUSAL_BACKOFF_MS: u64 = 20;
const LIGHT_TEAM: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bottleneck {
    Cores,
    Ledger,
}

/// What a client does with an attempt that times out, before it starts the next one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OnTimeout {
    Cancel,
    /// It accepts the first answer to any attempt.
    Hedge,
    /// The attempt is cancelled, but a proxy hides that from the signer.
    Discard,
}

struct Call {
    team: u8,
    started_ms: u64,
    latency_ms: Option<u64>,
    attempt_count: usize,
    next_attempt_ms: u64,
    /// The attempts whose answer the client would accept.
    attempt_ids: Vec<u64>,
}

struct Model {
    bottleneck: Bottleneck,
    on_timeout: OnTimeout,
    max_attempt_count: usize,
    capacity: usize,
    round_trip_ms: u64,
    /// By the index of a call.
    choose_team: fn(usize) -> u8,
    now_ms: u64,
    signers: Vec<Harness>,
    calls: Vec<Call>,
    /// The index of each attempt's call and signer, by attempt ID.
    attempts: Vec<(usize, usize)>,
    /// Call indexes by the time of a next attempt.
    timers: BTreeSet<(u64, usize)>,
    cancelled_ids: [BTreeSet<CallId>; SIGNER_COUNT],
    pause_ms: Range<u64>,
    /// Unlike a pause, an election delays no reply that is on its way.
    elected_ms: u64,
    /// Batches with their signer's index.
    ledger_queue: VecDeque<(usize, Batch)>,
    ledger_credit: usize,
    replies: VecDeque<(u64, usize, Batch)>,
    /// The leaf of each bound request ID.
    bindings: BTreeMap<String, u32>,
}

impl Model {
    fn new(bottleneck: Bottleneck, on_timeout: OnTimeout, max_attempt_count: usize) -> Self {
        Self {
            bottleneck,
            on_timeout,
            max_attempt_count,
            capacity: CAPACITY,
            round_trip_ms: ROUND_TRIP_MS,
            choose_team: |index| if index.is_multiple_of(200) { LIGHT_TEAM } else { 1 },
            now_ms: 0,
            signers: vec![Harness::start_with_capacity(8192); SIGNER_COUNT],
            calls: Vec::new(),
            attempts: Vec::new(),
            timers: BTreeSet::new(),
            cancelled_ids: Default::default(),
            pause_ms: 0..0,
            elected_ms: 0,
            ledger_queue: VecDeque::new(),
            ledger_credit: 0,
            replies: VecDeque::new(),
            bindings: BTreeMap::new(),
        }
    }

    /// Offers `load_percent` of the capacity. By default one call in 200 is from `LIGHT_TEAM`.
    fn run_load(&mut self, load_percent: usize, duration_ms: u64) {
        let capacity = self.capacity;
        for _ in 0..duration_ms {
            let count_calls = |time_ms| time_ms as usize * capacity * load_percent / 100;
            for _ in count_calls(self.now_ms)..count_calls(self.now_ms + 1) {
                self.timers.insert((self.now_ms, self.calls.len()));
                self.calls.push(Call {
                    team: (self.choose_team)(self.calls.len()),
                    started_ms: self.now_ms,
                    latency_ms: None,
                    attempt_count: 0,
                    next_attempt_ms: self.now_ms,
                    attempt_ids: Vec::new(),
                });
            }
            while self.timers.first().is_some_and(|(time_ms, _)| *time_ms <= self.now_ms) {
                let (time_ms, call_index) = self.timers.pop_first().unwrap();
                let call = &self.calls[call_index];
                if call.latency_ms.is_none() && call.next_attempt_ms == time_ms {
                    self.start_attempt(call_index);
                }
            }
            self.run_ledger();
            (0..SIGNER_COUNT).for_each(|index| self.run_signer(index));
            self.now_ms += 1;
        }
    }

    fn start_attempt(&mut self, call_index: usize) {
        let is_last = self.calls[call_index].attempt_count == self.max_attempt_count;
        if is_last || self.on_timeout != OnTimeout::Hedge {
            self.cancel_attempts(call_index);
        }
        if is_last {
            return;
        }
        let (call, attempt_id) = (&mut self.calls[call_index], self.attempts.len() as u64);
        let signer_index = (call_index + call.attempt_count) % SIGNER_COUNT;
        call.attempt_count += 1;
        call.attempt_ids.push(attempt_id);
        self.attempts.push((call_index, signer_index));
        let (request, signer) =
            (create_request(call.team, call_index as u64), &mut self.signers[signer_index]);
        if !signer.core.admit_sign_request(
            signer.time.monotonic,
            call.team.into(),
            &request.token_hash,
        ) {
            call.attempt_ids.pop();
            return self.schedule_attempt(call_index, REFUSAL_DELAY_MS + REFUSAL_BACKOFF_MS);
        }
        let (connection_id, calls) = (call.team.into(), vec![(CallId(attempt_id), request)]);
        signer.handle_input(Input::Sign { connection_id, calls });
        self.schedule_attempt(call_index, ATTEMPT_TIMEOUT_MS);
    }

    fn schedule_attempt(&mut self, call_index: usize, delay_ms: u64) {
        self.calls[call_index].next_attempt_ms = self.now_ms + delay_ms;
        self.timers.insert((self.now_ms + delay_ms, call_index));
    }

    fn cancel_attempts(&mut self, call_index: usize) {
        for attempt_id in std::mem::take(&mut self.calls[call_index].attempt_ids) {
            if self.on_timeout != OnTimeout::Discard {
                self.cancelled_ids[self.attempts[attempt_id as usize].1].insert(CallId(attempt_id));
            }
        }
    }

    fn get_capacity(&self, resource: Bottleneck) -> usize {
        if resource == self.bottleneck { self.capacity } else { 20 * self.capacity }
    }

    fn run_ledger(&mut self) {
        if self.pause_ms.contains(&self.now_ms) {
            return;
        }
        self.ledger_credit += self.get_capacity(Bottleneck::Ledger);
        while let Some((signer_index, batch)) =
            self.ledger_queue.pop_front_if(|(_, batch)| batch.requests.len() <= self.ledger_credit)
        {
            self.ledger_credit -= batch.requests.len();
            let reply_ms = self.now_ms.max(self.elected_ms) + self.round_trip_ms;
            self.replies.push_back((reply_ms, signer_index, batch));
        }
        if self.ledger_queue.is_empty() {
            self.ledger_credit = 0;
        }
        while let Some((_, index, batch)) =
            self.replies.pop_front_if(|reply| reply.0 <= self.now_ms)
        {
            let results = batch.requests.into_iter().map(|request| {
                let next_leaf = self.bindings.len() as u32;
                let leaf =
                    *self.bindings.entry(request.request_id.to_string()).or_insert(next_leaf);
                let team_id = TeamId(request.token_hash.0[0].into());
                let (leaf_index, is_replayed) = (leaf % 1024, leaf != next_leaf);
                let result = Ok(BoundLeaf { team_id, tree_id: TREE_ID, leaf_index, is_replayed });
                SignResult { request, result }
            });
            let outcome = Outcome::Signed {
                results: results.collect(),
                leases: Vec::new(),
                has_other_copies: false,
            };
            self.signers[index].answer(batch.slot, batch.sequence, outcome);
        }
    }

    fn run_signer(&mut self, index: usize) {
        let mut credit = self.get_capacity(Bottleneck::Cores) / SIGNER_COUNT;
        let queued_count: usize =
            self.ledger_queue.iter().map(|(_, batch)| batch.requests.len()).sum();
        self.signers[index].backlog_ms =
            (queued_count / self.get_capacity(Bottleneck::Ledger)) as u32;
        self.signers[index].advance_ms(1);
        if self.now_ms.is_multiple_of(20) {
            self.signers[index].handle_input(Input::Abandon(self.cancelled_ids[index].clone()));
        }
        self.signers[index].run_tree_work();
        while credit > 0 && !self.signers[index].sign_jobs.is_empty() {
            let job = self.signers[index].sign_jobs.remove(0);
            let attempt_id = job.get_call_id();
            let is_cancelled = self.cancelled_ids[index].remove(&attempt_id);
            let receipt = if is_cancelled { job.abandon() } else { job.into_receipt(None) };
            self.signers[index].handle_input(Input::SignJobsFinished(vec![receipt]));
            credit -= usize::from(!is_cancelled);
            if let Some(call_index) = self.end_attempt(attempt_id.0) {
                let call = &mut self.calls[call_index];
                call.latency_ms = Some(self.now_ms - call.started_ms);
                self.cancel_attempts(call_index);
            }
        }
        for attempt_id in std::mem::take(&mut self.signers[index].problems).into_keys() {
            self.cancelled_ids[index].remove(&CallId(attempt_id));
            if let Some(call_index) = self.end_attempt(attempt_id) {
                self.schedule_attempt(call_index, REFUSAL_BACKOFF_MS);
            }
        }
        let batches = self.signers[index].take_batches();
        self.ledger_queue.extend(batches.into_iter().map(|batch| (index, batch)));
    }

    /// Returns the index of the attempt's call, if its client still waits for the attempt.
    fn end_attempt(&mut self, attempt_id: u64) -> Option<usize> {
        let call_index = self.attempts[attempt_id as usize].0;
        let attempt_ids = &mut self.calls[call_index].attempt_ids;
        attempt_ids.remove(attempt_ids.iter().position(|id| *id == attempt_id)?);
        Some(call_index)
    }

    fn list_calls(&self, started_ms: Range<u64>) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(move |call| started_ms.contains(&call.started_ms))
    }
}

fn list_configurations() -> impl Iterator<Item = (Bottleneck, OnTimeout)> {
    [Bottleneck::Cores, Bottleneck::Ledger].into_iter().flat_map(|bottleneck| {
        [OnTimeout::Cancel, OnTimeout::Hedge, OnTimeout::Discard].map(|action| (bottleneck, action))
    })
}

/// A work-conserving service needs `pause_ms * load / (1 - load)` to drain the backlog: 0.9 s in
/// the first two cases, and 2 s in the third.
#[test]
fn latency_returns_to_normal_after_pause() {
    for (bottleneck, on_timeout) in list_configurations() {
        for (load_percent, pause_ms, limit_ms) in
            [(69, 400, 2000), (50, 900, 2000), (69, 900, 6000)]
        {
            let mut model = Model::new(bottleneck, on_timeout, usize::MAX);
            let end_ms = 500 + pause_ms;
            model.pause_ms = 500..end_ms;
            model.run_load(load_percent, end_ms + limit_ms + 1000);
            let is_slow =
                |call: &&Call| call.latency_ms.is_none_or(|ms| ms > ROUND_TRIP_MS * 3 / 2);
            let calls = || model.list_calls(0..end_ms + limit_ms + 800);
            let recovery_ms = calls().filter(is_slow).last().unwrap().started_ms - end_ms;
            let case = format!("{bottleneck:?}, {on_timeout:?}, {load_percent}%, {pause_ms} ms");
            println!("{case}: normal after {recovery_ms} ms");
            assert!(recovery_ms < limit_ms, "{case}: {recovery_ms} ms");
            assert!(calls().all(|call| call.latency_ms.is_some()), "{case}");
        }
    }
}

/// Returns the slowest call of a failover in which the signers also take over a lost region's clients.
/// Their load then rises from half of `load_percent` to all of it.
fn measure_failover(load_percent: usize, election_ms: u64, round_trip_ms: u64) -> u64 {
    const HEDGE_DELAY_MS: u64 = 140;
    let mut model = Model::new(Bottleneck::Cores, OnTimeout::Cancel, usize::MAX);
    model.capacity = 6 * SIGNER_COUNT;
    // 80 teams, whose shares follow Zipf's law.
    model.choose_team = |index| 81f64.powf((index as f64 * 0.618_034).fract()) as u8;
    // An earlier late answer has fitted the window to the light load.
    model.round_trip_ms = 260;
    model.run_load(load_percent / 2, 20);
    model.round_trip_ms = round_trip_ms;
    model.run_load(load_percent / 2, 980);
    model.elected_ms = 1000 + election_ms;
    model.run_load(load_percent / 2, HEDGE_DELAY_MS);
    // The lost region's clients repeat their calls of the last 200 ms.
    model.run_load(load_percent * 6, 20);
    model.run_load(load_percent, 2500);
    let latencies_ms = model.list_calls(0..3000).map(|call| call.latency_ms.unwrap_or(u64::MAX));
    latencies_ms.max().unwrap()
}

/// With the rate and the window that a light load shows, the signer would hold requests back that it can sign in time.
/// With turns for the requests behind the backlog, the largest team would wait for its whole drain.
#[test]
fn no_call_of_a_failover_waits_longer_than_its_oldest() {
    for (election_ms, round_trip_ms, load_percent) in
        [(250, 160, 40), (250, 160, 66), (280, 200, 72)]
    {
        let latency_ms = measure_failover(load_percent, election_ms, round_trip_ms);
        let limit_ms = election_ms + round_trip_ms + 10;
        assert!(latency_ms <= limit_ms, "{latency_ms} ms at {load_percent}%, above {limit_ms} ms");
    }
}

#[test]
fn goodput_stays_at_capacity_under_triple_load() {
    for (bottleneck, on_timeout) in list_configurations() {
        let mut model = Model::new(bottleneck, on_timeout, 3);
        model.run_load(300, 5000);
        let ends_ms =
            model.calls.iter().filter_map(|call| Some(call.started_ms + call.latency_ms?));
        let goodput_percent =
            ends_ms.clone().filter(|&ms| ms >= 2000).count() * 100 / CAPACITY / 3000;
        let wasted_percent = 100 - ends_ms.count() * 100 / model.bindings.len();
        let case = format!("{bottleneck:?}, {on_timeout:?}");
        println!("{case}: goodput {goodput_percent}%, {wasted_percent}% of the leaves unanswered");
        assert!(goodput_percent >= 95 && wasted_percent <= 10, "{case}");
        let mut light_calls = model.list_calls(2000..4500).filter(|call| call.team == LIGHT_TEAM);
        let limit_ms = if bottleneck == Bottleneck::Cores { 120 } else { 350 };
        assert!(light_calls.all(|call| call.latency_ms.is_some_and(|ms| ms < limit_ms)), "{case}");
    }
}

#[test]
fn detects_an_overload_of_the_cores_long_after_a_stall_of_the_ledger() {
    let mut model = Model::new(Bottleneck::Cores, OnTimeout::Cancel, 1);
    model.pause_ms = 200..1100;
    model.run_load(20, 6000);
    model.run_load(300, 2500);
    assert!(model.signers.iter().all(|signer| signer.core.is_overloaded()));
}

/// The light teams pass the busy one's requests, which must still be signed well before their timeout.
#[test]
fn busy_team_is_answered_in_time_while_light_teams_take_most_of_the_capacity() {
    let mut model = Model::new(Bottleneck::Cores, OnTimeout::Cancel, 1);
    model.choose_team = |index| if index % 7 == 0 { 2 + (index / 7 % 200) as u8 } else { 1 };
    model.run_load(500, 5000);
    let busy_calls = model.list_calls(3000..4500).filter(|call| call.team == 1);
    let latencies_ms = Vec::from_iter(busy_calls.filter_map(|call| call.latency_ms));
    let (count, max_ms) = (latencies_ms.len(), latencies_ms.iter().max().copied());
    assert!(count >= 1500 * CAPACITY / 4 && max_ms < Some(400), "{count} answers in {max_ms:?} ms");
}

/// Each caller on HTTP/1.1 that times out closes its connection, which can keep the ledger stage empty.
#[test]
fn callers_that_leave_the_queue_of_the_cores_show_an_overload() {
    let mut signer = Harness::start_with_capacity(8192);
    signer.request(1, 0..1000);
    for batch in signer.take_batches() {
        signer.bind(&batch);
    }
    signer.run_tree_work();
    let stages = signer.core.get_metrics().stages;
    let count_queued = |name| stages.iter().find(|stage| stage.name == name).unwrap().queued_count;
    assert!(count_queued("ledger_bytes") == 0 && count_queued("cpu_signatures") > 20, "{stages:?}");
    let signed_ids = BTreeSet::from_iter(signer.sign_jobs.iter().map(|job| job.get_call_id()));
    let queued_ids = (0..1000).map(CallId).filter(|call_id| !signed_ids.contains(call_id));
    for (index, call_id) in queued_ids.take(13).enumerate() {
        assert!(index >= 10 || !signer.core.is_overloaded(), "after {index} cancellations");
        signer.handle_input(Input::Abandon([call_id].into()));
        signer.advance_ms(100);
    }
    assert!(signer.core.is_overloaded());
}

#[test]
fn batch_behind_a_long_queue_is_refused_only_after_a_second_of_overload() {
    let mut signer = Harness::start_with_capacity(32_768);
    signer.request(1, 0..10_000);
    let (now, token_hash) = (signer.time.monotonic, create_request(1, 0).token_hash);
    for (backlog_ms, expected) in [(900, true), (1000, false)] {
        let now = now + Duration::from_secs(1);
        signer.core.record_socket_backlog(now, Duration::from_millis(backlog_ms));
        assert_eq!(signer.core.admit_batch(now, 1, &token_hash, 100), expected, "{backlog_ms} ms");
    }
}

/// A backlog that is served just as its callers time out loses them only in the threads' own queue.
#[test]
fn callers_that_leave_their_sign_jobs_show_an_overload_only_behind_a_backlog() {
    for (request_count, expected) in [(1000, true), (13, false)] {
        let mut signer = Harness::start_with_capacity(8192);
        signer.request(1, 0..request_count);
        for batch in signer.take_batches() {
            signer.bind(&batch);
        }
        signer.run_tree_work();
        for _ in 0..13 {
            let receipt = signer.sign_jobs.remove(0).abandon();
            signer.handle_input(Input::SignJobsFinished(vec![receipt]));
            signer.advance_ms(100);
        }
        assert_eq!(signer.core.is_overloaded(), expected, "{request_count} requests");
    }
}
