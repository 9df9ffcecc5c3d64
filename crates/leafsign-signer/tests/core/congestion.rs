//! Load beyond the ledger's capacity, in simulated time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use leafsign_protocol::Refusal;
use leafsign_protocol::signer::Readiness;

use crate::harness::*;

const LIGHT_TEAM: u8 = 2;

/// A ledger that is one first-in, first-out queue, followed by a fixed delay.
struct QueueingLedger {
    harness: Harness,
    batches: VecDeque<(Duration, Duration, Batch)>,
    busy_until: Duration,
    time_per_request: Duration,
    fixed_delay: Duration,
    next_call_id: u64,
    submitted_ids: BTreeSet<String>,
}

#[derive(Debug, Default)]
struct Totals {
    answered_count: usize,
    light_answered_count: usize,
    shed_count: usize,
    max_delay: Duration,
}

impl QueueingLedger {
    fn new(requests_per_second: u32, fixed_delay_ms: u64) -> Self {
        Self {
            harness: Harness::start_with_capacity(8192),
            batches: VecDeque::new(),
            busy_until: Duration::ZERO,
            time_per_request: Duration::from_secs(1) / requests_per_second,
            fixed_delay: Duration::from_millis(fixed_delay_ms),
            next_call_id: 0,
            submitted_ids: BTreeSet::new(),
        }
    }

    /// Team 1 offers `requests_per_ms` single requests, and `LIGHT_TEAM` 100 a second.
    fn run_load(&mut self, requests_per_ms: usize, duration_ms: u64) -> Totals {
        let mut totals = Totals::default();
        for time_ms in 0..duration_ms {
            let light_teams = (time_ms % 10 == 0).then_some(LIGHT_TEAM);
            for team in std::iter::repeat_n(1, requests_per_ms).chain(light_teams) {
                self.harness.request(team, self.next_call_id..self.next_call_id + 1);
                self.next_call_id += 1;
            }
            let backlog = self.busy_until.saturating_sub(self.harness.time.monotonic);
            self.harness.backlog_ms = backlog.as_millis() as u32;
            self.harness.advance_ms(1);
            self.accept_batches();
            self.answer_batches(&mut totals);
        }
        let problems = std::mem::take(&mut self.harness.problems).into_values();
        totals.shed_count = problems.filter(|problem| problem.status == 503).count();
        totals
    }

    fn accept_batches(&mut self) {
        let now = self.harness.time.monotonic;
        for batch in self.harness.take_batches() {
            for request in &batch.requests {
                let is_new = self.submitted_ids.insert(request.request_id.to_string());
                assert!(is_new, "request {} was submitted twice", request.request_id);
            }
            self.busy_until =
                self.busy_until.max(now) + self.time_per_request * batch.requests.len() as u32;
            self.batches.push_back((now, self.busy_until + self.fixed_delay, batch));
        }
    }

    /// A refusal takes the same path as a binding, and needs no hashing.
    fn answer_batches(&mut self, totals: &mut Totals) {
        let now = self.harness.time.monotonic;
        while let Some((sent_at, _, batch)) = self.batches.pop_front_if(|entry| entry.1 <= now) {
            self.harness.refuse(&batch, &Refusal::KeyExhausted);
            let teams = batch.requests.iter().map(|request| request.token_hash.0[0]);
            totals.light_answered_count += teams.filter(|team| *team == LIGHT_TEAM).count();
            totals.answered_count += batch.requests.len();
            totals.max_delay = totals.max_delay.max(now - sent_at);
        }
    }
}

#[test]
fn keeps_an_overloaded_ledger_busy_and_its_queue_short() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(3, 5000);
    let totals = ledger.run_load(3, 5000);
    assert!(totals.answered_count >= 4900, "{totals:?}");
    assert!(totals.max_delay < Duration::from_millis(350), "{totals:?}");
    assert!(totals.light_answered_count >= 495, "{totals:?}");
    assert!(ledger.harness.core.get_metrics().is_ledger_congested);

    ledger.time_per_request /= 10;
    ledger.run_load(3, 1000);
    assert_eq!(ledger.run_load(3, 2000).shed_count, 0);
    assert!(!ledger.harness.core.get_metrics().is_ledger_congested);
}

#[test]
fn refuses_requests_just_before_their_deadline_in_lasting_overload() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(2, 3000);
    let call_ids = 1_000_000..1_001_000;
    call_ids.clone().for_each(|id| ledger.harness.request(1, id..id + 1));
    ledger.harness.request(LIGHT_TEAM, 2_000_000..2_000_001);
    ledger.harness.advance_ms(349);
    assert!(call_ids.clone().all(|id| !ledger.harness.problems.contains_key(&id)));

    ledger.harness.advance_ms(101);
    let problem = ledger.harness.problems.get(&(call_ids.end - 1)).expect("the request is shed");
    assert_eq!(problem.status, 503);
    assert!(problem.detail.contains("overloaded"), "{}", problem.detail);
    assert!(!ledger.harness.problems.contains_key(&2_000_000));
}

#[test]
fn sheds_nothing_of_a_short_burst() {
    let mut ledger = QueueingLedger::new(1000, 65);
    assert_eq!(ledger.run_load(2, 700).shed_count + ledger.run_load(0, 2000).shed_count, 0);
}

#[test]
fn sheds_nothing_during_or_after_a_stall() {
    let mut ledger = QueueingLedger::new(100_000, 65);
    ledger.run_load(1, 1000);
    ledger.busy_until += Duration::from_secs(1);
    assert_eq!(ledger.run_load(1, 3000).shed_count, 0);
}

#[test]
fn does_not_take_a_distant_ledger_for_a_congested_one() {
    let mut ledger = QueueingLedger::new(100_000, 450);
    assert_eq!(ledger.run_load(3, 3000).shed_count, 0);
}

#[test]
fn carries_its_load_when_a_fixed_delay_appears() {
    for delay_ms in [300, 450, 800, 1200] {
        let mut ledger = QueueingLedger::new(100_000, 65);
        ledger.run_load(1, 1000);
        ledger.fixed_delay = Duration::from_millis(delay_ms);
        assert_eq!(ledger.run_load(1, 12_000).shed_count, 0, "at {delay_ms} ms");
        let queued_count = ledger.next_call_id as usize - ledger.submitted_ids.len();
        assert!(queued_count < 10, "{queued_count} requests wait at {delay_ms} ms");
    }
}

#[test]
fn sheds_nothing_of_a_light_load_on_a_machine_that_keeps_stalling() {
    let mut ledger = QueueingLedger::new(100_000, 65);
    for delay_ms in [65, 1400, 400, 1400, 900, 300, 1400, 600].repeat(3) {
        ledger.fixed_delay = Duration::from_millis(delay_ms);
        assert_eq!(ledger.run_load(0, 1000).shed_count, 0);
    }
}

#[test]
fn bounds_the_queue_of_a_slow_and_overloaded_ledger() {
    let mut ledger = QueueingLedger::new(1000, 600);
    ledger.run_load(2, 10_000);
    let totals = ledger.run_load(2, 5000);
    assert!(totals.answered_count >= 3500, "{totals:?}");
    assert!(totals.max_delay < Duration::from_millis(1200), "{totals:?}");
}

#[test]
fn queues_a_batch_call_behind_a_full_window() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(2, 3000);
    let call_ids = 1_000_000..1_001_000;
    ledger.harness.request(3, call_ids.clone());
    assert!(ledger.run_load(2, 3000).max_delay < Duration::from_millis(350));
    assert!(call_ids.into_iter().all(|id| ledger.submitted_ids.contains(&id.to_string())));
}

#[test]
fn finishes_one_batch_call_of_a_team_before_it_starts_another() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(2, 3000);
    ledger.harness.request(3, 1_000_000..1_000_400);
    ledger.run_load(2, 200);
    ledger.harness.request(3, 1_001_000..1_001_400);
    let is_submitted = (0..3000).any(|_| {
        ledger.run_load(2, 1);
        ledger.submitted_ids.contains("1001050")
    });
    assert!(is_submitted && ledger.submitted_ids.contains("1000399"));
}

#[test]
fn sends_no_small_batches_to_a_congested_ledger() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(3, 5000);
    let batch_lens = ledger.batches.iter().map(|(.., batch)| batch.requests.len());
    assert!(batch_lens.min().is_some_and(|len| len >= 20));
}

#[test]
fn stops_adding_to_a_backlog_that_has_no_answer_yet() {
    let mut ledger = QueueingLedger::new(100_000, 65);
    ledger.run_load(1, 1000);
    ledger.busy_until += Duration::from_secs(3);
    let submitted_count = ledger.submitted_ids.len();
    ledger.run_load(1, 2500);
    assert!(ledger.submitted_ids.len() - submitted_count < 700);
    ledger.run_load(1, 2000);
    assert!(ledger.next_call_id as usize - ledger.submitted_ids.len() < 10);
}

#[test]
fn submits_a_light_team_s_request_ahead_of_a_backlog() {
    let mut ledger = QueueingLedger::new(1000, 65);
    ledger.run_load(2, 3000);
    (1_000_000..1_000_100).for_each(|id| ledger.harness.request(1, id..id + 1));
    ledger.harness.request(LIGHT_TEAM, 2_000_000..2_000_001);
    ledger.run_load(0, 70);
    assert!(ledger.submitted_ids.contains("2000000") && !ledger.submitted_ids.contains("1000099"));
}

#[test]
fn keeps_submitting_during_an_election() {
    let mut harness = Harness::start_with_capacity(8192);
    for call_id in 0..490 {
        harness.request(1, call_id..call_id + 1);
        harness.advance_ms(1);
    }
    assert!(harness.take_batches().iter().map(|batch| batch.requests.len()).sum::<usize>() > 485);
}

#[test]
fn resends_a_stalled_backlog_through_a_window_that_opens_gradually() {
    let count_requests =
        |batches: &[Batch]| batches.iter().map(|batch| batch.requests.len()).sum::<usize>();
    let mut harness = Harness::start_with_capacity(8192);
    (0..2000).for_each(|id| harness.request(1, id..id + 1));
    harness.advance_ms(1000);
    assert_eq!(count_requests(&harness.take_batches()), 2000);

    harness.replicas[0].readiness = Some(Readiness::NotReady);
    harness.advance_ms(110);
    let batches = harness.take_batches();
    assert!((50..70).contains(&count_requests(&batches)));

    harness.advance_ms(100);
    batches.iter().for_each(|batch| harness.refuse(batch, &Refusal::KeyFrozen));
    harness.advance_ms(10);
    assert!((100..300).contains(&count_requests(&harness.take_batches())));
    // The first copy may have bound, so the refusal of the second is not definite.
    assert!(harness.problems.values().all(|problem| problem.status == 503));
}
