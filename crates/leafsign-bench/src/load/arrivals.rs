//! The seeded schedule of a load: when each call starts, and with which team, key and IDs.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};

use super::options::LoadOptions;
use crate::traffic::KeyDistribution;
use crate::workload::Workload;

const POOL_LEN: usize = 4096;
/// The other retries are drawn evenly from the whole run so far.
const RECENT_RETRY_SHARE: f64 = 0.75;

/// One call: `batch_len` consecutive request IDs from `first_sequence`.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub first_sequence: u64,
    pub team: u32,
    pub key: u32,
    /// For a retry, the endpoint that the earlier call used.
    pub earlier_endpoint: Option<usize>,
}

/// Poisson arrivals with Zipf-distributed keys, and Zipf-distributed teams within a key.
pub struct Arrivals<'a> {
    workload: &'a Workload,
    options: &'a LoadOptions,
    keys: KeyDistribution,
    rng: StdRng,
    /// The time that the calls so far would have taken without a warm-up.
    time_s: f64,
    next_sequence: u64,
}

/// Samples of the finished calls, from which retries are drawn.
#[derive(Default)]
pub struct RetryPool {
    recent: Vec<Call>,
    reservoir: Vec<Call>,
    call_count: usize,
}

impl<'a> Arrivals<'a> {
    pub fn new(workload: &'a Workload, options: &'a LoadOptions) -> Self {
        let rng = StdRng::seed_from_u64(options.seed);
        let keys = options.create_key_distribution(workload);
        Self { workload, options, keys, rng, time_s: 0.0, next_sequence: 0 }
    }

    /// Returns the next call with its time from the start of the warm-up, and whether to send a retry instead.
    pub fn draw_call(&mut self) -> (Duration, Call, bool) {
        let interval: f64 = self.rng.sample(Exp1);
        self.time_s += interval * self.options.batch_len as f64 / self.options.rate;
        // A rate that rises linearly offers half of the calls.
        let warm_up_s = self.options.warm_up.as_secs_f64();
        let time = Duration::from_secs_f64(match self.time_s < warm_up_s / 2.0 {
            true => (2.0 * self.time_s * warm_up_s).sqrt(),
            false => self.time_s + warm_up_s / 2.0,
        });
        let measured_time = time.saturating_sub(self.options.warm_up);
        let key = self.keys.draw_key(measured_time, &mut self.rng);
        let teams = &self.workload.keys[key].teams;
        let team = teams[draw_rank(teams.len(), self.options.skew, &mut self.rng)];
        let call = Call {
            first_sequence: self.next_sequence,
            team,
            key: key as u32,
            earlier_endpoint: None,
        };
        self.next_sequence += self.options.batch_len as u64;
        (time, call, self.rng.random_bool(self.options.retry_share))
    }
}

fn draw_rank(count: usize, skew: f64, rng: &mut impl Rng) -> usize {
    let zipf = Zipf::new(count as f64, skew).expect("count is positive and skew is not negative");
    rng.sample(zipf) as usize - 1
}

impl RetryPool {
    pub fn add_call(&mut self, call: Call) {
        if self.call_count < POOL_LEN {
            self.recent.push(call);
            self.reservoir.push(call);
        } else {
            self.recent[self.call_count % POOL_LEN] = call;
            if let Some(entry) = self.reservoir.get_mut(rand::random_range(0..=self.call_count)) {
                *entry = call;
            }
        }
        self.call_count += 1;
    }

    pub fn draw_retry(&self) -> Option<Call> {
        let calls =
            if rand::random_bool(RECENT_RETRY_SHARE) { &self.recent } else { &self.reservoir };
        rand::seq::IndexedRandom::choose(calls.as_slice(), &mut rand::rng()).copied()
    }
}
