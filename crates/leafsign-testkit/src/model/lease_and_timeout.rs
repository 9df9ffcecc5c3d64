//! A seeded simulation of the lease-and-timeout scheme beside the binding scheme.
//!
//! Latency counts only the round trips between three regions, each with one replica.
//! journal/lease-and-timeout.md has the results.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const REGION_NAMES: [&str; 3] = ["central", "west", "europe"];
const ROUND_TRIP_US: [[u64; 3]; 3] =
    [[0, 65_000, 80_000], [65_000, 0, 140_000], [80_000, 140_000, 0]];
const LEADER_REGION: usize = 0;
const MICROS_PER_SECOND: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Scheme {
    /// The ledger holds the leases and commits a binding per request.
    Binding,
    /// A range is spent at its grant, and the signer signs alone until the timeout.
    LeaseAndTimeout,
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub seed: u64,
    pub signer_count: usize,
    /// The key of rank `n` gets traffic in proportion to `1 / n`.
    pub key_count: usize,
    pub requests_per_second: u64,
    pub duration_seconds: u64,
    /// A lease holds this much of its signer's mean traffic for the key, and at least one leaf.
    pub lease_duration_ms: u64,
    pub lease_timeout_ms: u64,
    /// Signers that are killed and restarted at once, at even intervals.
    pub kill_count: u64,
    /// The share of requests whose response is lost, and that are sent to the next signer again.
    pub retry_probability: f64,
    /// Signer 0 returns to the memory and clock of the first time, in microseconds, at the second.
    pub snapshot_and_revert_us: Option<(u64, u64)>,
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// Per region, sorted.
    pub latencies_us: [Vec<u64>; 3],
    /// Leaves that the ledger gave out and that nobody can use any more.
    pub wasted_by_kill: u64,
    pub wasted_by_timeout: u64,
    /// Leaves below the frontiers that are neither used, leased nor returned.
    pub unaccounted_count: u64,
    pub retry_count: u64,
    /// Retries that got another leaf than their first attempt (P3).
    pub differing_retry_count: u64,
    /// Each pair signed two messages with one leaf (P1).
    pub reuses: Vec<[LeafUse; 2]>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LeafUse {
    pub time_us: u64,
    pub signer: usize,
    pub request: u64,
    pub key: usize,
    pub leaf: u64,
}

/// Runs `workload`. Both schemes see the same requests and faults.
pub fn simulate_scheme(scheme: Scheme, workload: Workload) -> Outcome {
    let mut rng = StdRng::seed_from_u64(workload.seed);
    let mut simulation = Simulation::new(scheme, workload);
    let keys = WeightedIndex::new(&simulation.key_shares).expect("key_count is not zero");
    let request_count = workload.requests_per_second * workload.duration_seconds;
    let mut snapshot = None;
    for request in 0..request_count {
        simulation.now_us = request * MICROS_PER_SECOND / workload.requests_per_second;
        if (request + 1) * workload.kill_count / request_count
            > request * workload.kill_count / request_count
        {
            simulation.kill_signer(rng.random_range(0..workload.signer_count));
        }
        // Under the binding scheme the leases are in the ledger, so the signer's memory holds none.
        if let (Scheme::LeaseAndTimeout, Some((snapshot_us, revert_us))) =
            (scheme, workload.snapshot_and_revert_us)
        {
            if (snapshot_us..revert_us).contains(&simulation.now_us) {
                snapshot.get_or_insert_with(|| simulation.leases[0].clone());
            } else if let Some(mut leases) = snapshot.take() {
                leases
                    .values_mut()
                    .flatten()
                    .for_each(|lease| lease.expiry_us += revert_us - snapshot_us);
                simulation.leases[0] = leases;
            }
        }
        let (signer, key) = (rng.random_range(0..workload.signer_count), rng.sample(&keys));
        let leaf = simulation.sign_request(signer, key, request);
        if rng.random_bool(workload.retry_probability) {
            let retry_leaf =
                simulation.sign_request((signer + 1) % workload.signer_count, key, request);
            simulation.outcome.retry_count += 1;
            simulation.outcome.differing_retry_count += u64::from(retry_leaf != leaf);
        }
    }
    simulation.finish_run()
}

impl Outcome {
    pub fn get_percentile_us(&self, region: usize, percent: usize) -> u64 {
        let latencies = &self.latencies_us[region];
        latencies[(latencies.len() - 1) * percent / 100]
    }
}

/// Returns the time until a signer's own replica has the entry and a majority of acknowledgements.
fn get_commit_latency_us(region: usize) -> u64 {
    let mut paths_us: [u64; 3] = std::array::from_fn(|replica| {
        (ROUND_TRIP_US[LEADER_REGION][replica] + ROUND_TRIP_US[replica][region]) / 2
    });
    paths_us.sort_unstable();
    ROUND_TRIP_US[region][LEADER_REGION] / 2 + paths_us[1]
}

struct Simulation {
    scheme: Scheme,
    workload: Workload,
    now_us: u64,
    key_shares: Vec<f64>,
    frontiers: Vec<u64>,
    returned_ranges: Vec<Vec<Range<u64>>>,
    /// Per signer and key.
    leases: Vec<BTreeMap<usize, VecDeque<Lease>>>,
    bindings: HashMap<u64, u64>,
    leaf_uses: HashMap<(usize, u64), LeafUse>,
    outcome: Outcome,
}

#[derive(Clone)]
struct Lease {
    leaves: Range<u64>,
    arrival_us: u64,
    expiry_us: u64,
}

impl Simulation {
    fn new(scheme: Scheme, workload: Workload) -> Self {
        let weights = || (1..=workload.key_count).map(|rank| 1.0 / rank as f64);
        let total_weight: f64 = weights().sum();
        Self {
            scheme,
            workload,
            now_us: 0,
            key_shares: weights().map(|weight| weight / total_weight).collect(),
            frontiers: vec![0; workload.key_count],
            returned_ranges: vec![Vec::new(); workload.key_count],
            leases: vec![BTreeMap::new(); workload.signer_count],
            bindings: HashMap::new(),
            leaf_uses: HashMap::new(),
            outcome: Outcome::default(),
        }
    }

    fn sign_request(&mut self, signer: usize, key: usize, request: u64) -> u64 {
        let region = signer % REGION_NAMES.len();
        let (leaf, latency_us) = match (self.scheme, self.bindings.get(&request)) {
            (Scheme::Binding, Some(leaf)) => (*leaf, get_commit_latency_us(region)),
            (Scheme::Binding, None) => {
                let (leaf, _) = self.take_leaf(signer, key);
                self.bindings.insert(request, leaf);
                (leaf, get_commit_latency_us(region))
            }
            (Scheme::LeaseAndTimeout, _) => self.take_leaf(signer, key),
        };
        self.outcome.latencies_us[region].push(latency_us);
        let leaf_use = LeafUse { time_us: self.now_us, signer, request, key, leaf };
        let first_use = *self.leaf_uses.entry((key, leaf)).or_insert(leaf_use);
        if first_use.request != request {
            self.outcome.reuses.push([first_use, leaf_use]);
        }
        leaf
    }

    /// Returns the signer's next leaf and the wait for its lease. The next lease is requested as
    /// soon as half of one is left.
    fn take_leaf(&mut self, signer: usize, key: usize) -> (u64, u64) {
        let mut leases = self.leases[signer].remove(&key).unwrap_or_default();
        self.expire_leases(key, &mut leases);
        let rate = self.key_shares[key] * self.workload.requests_per_second as f64
            / self.workload.signer_count as f64;
        let lease_len = ((rate * self.workload.lease_duration_ms as f64 / 1000.0) as u64).max(1);
        if leases.is_empty() {
            leases.push_back(self.grant_lease(signer, key, lease_len));
        }
        let lease = leases.front_mut().expect("a lease was just granted");
        let leaf = lease.leaves.next().expect("a used-up lease is removed");
        let wait_us = lease.arrival_us.saturating_sub(self.now_us);
        leases.retain(|lease| !lease.leaves.is_empty());
        if leases.iter().map(|lease| get_len(&lease.leaves)).sum::<u64>() <= lease_len / 2 {
            leases.push_back(self.grant_lease(signer, key, lease_len));
        }
        self.leases[signer].insert(key, leases);
        (leaf, wait_us)
    }

    fn grant_lease(&mut self, signer: usize, key: usize, lease_len: u64) -> Lease {
        let leaves = self.returned_ranges[key].pop().unwrap_or_else(|| {
            self.frontiers[key] += lease_len;
            self.frontiers[key] - lease_len..self.frontiers[key]
        });
        let arrival_us = self.now_us + get_commit_latency_us(signer % REGION_NAMES.len());
        Lease { leaves, arrival_us, expiry_us: self.now_us + self.workload.lease_timeout_ms * 1000 }
    }

    fn expire_leases(&mut self, key: usize, leases: &mut VecDeque<Lease>) {
        let now_us = self.now_us;
        while let Some(lease) = leases.pop_front_if(|lease| lease.expiry_us <= now_us) {
            self.outcome.wasted_by_timeout += self.end_lease(key, lease);
        }
    }

    fn kill_signer(&mut self, signer: usize) {
        for (key, mut leases) in std::mem::take(&mut self.leases[signer]) {
            self.expire_leases(key, &mut leases);
            for lease in leases {
                self.outcome.wasted_by_kill += self.end_lease(key, lease);
            }
        }
    }

    /// Returns the count of wasted leaves. Only with bindings does the ledger know which are unused.
    fn end_lease(&mut self, key: usize, lease: Lease) -> u64 {
        match self.scheme {
            Scheme::Binding => {
                self.returned_ranges[key].push(lease.leaves);
                0
            }
            Scheme::LeaseAndTimeout => get_len(&lease.leaves),
        }
    }

    fn finish_run(mut self) -> Outcome {
        let mut unused_count: u64 = self.returned_ranges.iter().flatten().map(get_len).sum();
        for (key, mut leases) in std::mem::take(&mut self.leases).into_iter().flatten() {
            unused_count += leases.iter().map(|lease| get_len(&lease.leaves)).sum::<u64>();
            let wasted_before = self.outcome.wasted_by_timeout;
            self.expire_leases(key, &mut leases);
            unused_count -= self.outcome.wasted_by_timeout - wasted_before;
        }
        self.outcome.unaccounted_count =
            self.frontiers.iter().sum::<u64>().abs_diff(self.leaf_uses.len() as u64 + unused_count);
        self.outcome.latencies_us.iter_mut().for_each(|latencies| latencies.sort_unstable());
        self.outcome
    }
}

fn get_len(leaves: &Range<u64>) -> u64 {
    leaves.end - leaves.start
}
