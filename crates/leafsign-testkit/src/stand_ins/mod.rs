//! Stand-in signers, which speak the ledger protocol and hash nothing, to load the ledger alone.
//!
//! They answer tree jobs with arbitrary nodes, which ruins those trees. So they refuse a cluster
//! that has any key but their own, and no real signer should be running.

mod connection;
mod logins;
mod setup;
mod signer;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_lms::KeyParams;
use leafsign_protocol::{TokenHash, TreeId};
use leafsign_transport::Credentials;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::connection::Connection;
use self::setup::Workload;

#[derive(Clone)]
pub struct StandInConfig {
    /// The replicas' addresses in slot order.
    pub ledgers: Vec<String>,
    /// Any signer's certificate.
    pub credentials: Arc<Credentials>,
    pub admin_token_hash: TokenHash,
    pub signer_count: usize,
    pub key_count: usize,
    pub team_count: usize,
    pub params: KeyParams,
    pub traffic: TrafficOptions,
    /// How often a cold key becomes the hottest.
    pub hot_key_period: Duration,
    /// The home of every stand-in while it is ready; by default they spread over the replicas.
    pub home_slot: Option<usize>,
}

/// What all stand-ins together offer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Demand {
    /// Open loop: Poisson arrivals at this many per second.
    Rate(f64),
    /// Closed loop: this many requests are always outstanding.
    Window(usize),
    /// Finish the outstanding requests, close the sessions and end.
    Stop,
}

/// What happened since the previous [`Fleet::take_statistics`].
#[derive(Clone)]
pub struct Statistics {
    /// One value per binding, from its scheduled time.
    pub latencies_us: Histogram<u64>,
    pub batch_count: u64,
    pub login_count: u64,
    /// Logins that were due, but were refused, unanswered or not sent.
    pub missed_login_count: u64,
    pub sent_bytes: SentBytes,
    /// The highest log index seen so far.
    pub log_index: u64,
    /// Requests that were submitted again, by cause.
    pub resubmissions: BTreeMap<&'static str, u64>,
}

/// The bytes of the frames that stand-ins have sent, without heartbeats.
#[derive(Clone, Copy, Default)]
pub struct SentBytes {
    pub requests: u64,
    /// With the commands that open sessions.
    pub logins: u64,
    pub trees: u64,
}

pub struct Fleet {
    shared: Arc<Shared>,
    demand: watch::Sender<Demand>,
    tasks: JoinSet<Result<()>>,
    spent_before: u64,
    /// One bit per leaf that a reply has bound.
    bound_leaves: HashMap<TreeId, Vec<u64>>,
    binding_count: u64,
    log_index: u64,
}

struct Shared {
    config: StandInConfig,
    workload: Workload,
    started_at: Instant,
    /// By stand-in, so that their threads share no lock.
    results: Vec<Mutex<Results>>,
}

#[derive(Default)]
struct Results {
    statistics: Statistics,
    bound_leaves: Vec<(TreeId, u32)>,
}

impl Fleet {
    /// Creates the keys and teams that are missing, and starts the stand-ins without demand.
    pub async fn start(config: StandInConfig) -> Result<Self> {
        let mut connection = Connection::open(&config, 0);
        let workload = setup::create_workload(&mut connection, &config).await?;
        let spent_before = setup::count_spent_leaves(&mut connection, &config).await?;
        let results = (0..config.signer_count).map(|_| Mutex::default()).collect();
        let shared = Arc::new(Shared { config, workload, started_at: Instant::now(), results });
        let demand = watch::Sender::new(Demand::Window(0));
        let tasks = (0..shared.config.signer_count)
            .map(|index| signer::run_stand_in(shared.clone(), index, demand.subscribe()))
            .collect();
        Ok(Self {
            shared,
            demand,
            tasks,
            spent_before,
            bound_leaves: HashMap::new(),
            binding_count: 0,
            log_index: 0,
        })
    }

    pub fn set_demand(&self, demand: Demand) {
        self.demand.send_replace(demand);
    }

    /// Waits for `interval` to tick, and fails if a stand-in has seen a wrong answer.
    pub async fn take_statistics(
        &mut self,
        interval: &mut tokio::time::Interval,
    ) -> Result<Statistics> {
        tokio::select! {
            _ = interval.tick() => {}
            Some(result) = self.tasks.join_next() => result??,
        }
        self.collect_results()
    }

    /// Takes the results of all stand-ins, and fails if two requests have the same leaf.
    fn collect_results(&mut self) -> Result<Statistics> {
        let take_results = |results: &Mutex<Results>| std::mem::take(&mut *results.lock());
        let all_results: Vec<_> = self.shared.results.iter().map(take_results).collect();
        let mut total = Statistics { log_index: self.log_index, ..Statistics::default() };
        for Results { statistics, bound_leaves } in all_results {
            total.append(&statistics);
            self.binding_count += bound_leaves.len() as u64;
            for (tree_id, leaf_index) in bound_leaves {
                let words = self.bound_leaves.entry(tree_id).or_default();
                let (index, bit) = (leaf_index as usize / 64, 1 << (leaf_index % 64));
                words.resize(words.len().max(index + 1), 0);
                ensure!(
                    words[index] & bit == 0,
                    "leaf {leaf_index} of {tree_id:?} is bound to two requests"
                );
                words[index] |= bit;
            }
        }
        self.log_index = total.log_index;
        Ok(total)
    }

    /// Ends the stand-ins, and returns their number of bindings and the growth of `spent`.
    pub async fn stop(mut self) -> Result<(u64, u64)> {
        self.set_demand(Demand::Stop);
        let join_tasks = async {
            while let Some(result) = self.tasks.join_next().await {
                result??;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(Duration::from_secs(60), join_tasks).await??;
        self.collect_results()?;
        let config = &self.shared.config;
        let spent = setup::count_spent_leaves(&mut Connection::open(config, 0), config).await?;
        Ok((self.binding_count, spent - self.spent_before))
    }
}

/// Opens `count` sessions that take no tree job, and keeps them open until the result is dropped.
pub async fn hold_sessions(
    ledgers: Vec<String>,
    credentials: Arc<Credentials>,
    count: usize,
) -> Result<JoinSet<Result<()>>> {
    let mut tasks = JoinSet::new();
    for index in 0..count {
        let mut connection = Connection::connect(&ledgers, &credentials, index, index);
        let (sender, opened) = tokio::sync::oneshot::channel();
        tasks.spawn(async move {
            _ = sender.send(signer::open_session(&mut connection).await);
            loop {
                connection.receive_outcome().await?;
            }
        });
        // The other sessions open meanwhile.
        if index % 50 == 0 || index + 1 == count {
            opened.await??;
        }
    }
    Ok(tasks)
}

impl Statistics {
    /// Adds the statistics of another interval or stand-in.
    pub fn append(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.batch_count += other.batch_count;
        self.login_count += other.login_count;
        self.missed_login_count += other.missed_login_count;
        self.sent_bytes.add_counts(other.sent_bytes);
        self.log_index = self.log_index.max(other.log_index);
        for (cause, count) in &other.resubmissions {
            *self.resubmissions.entry(cause).or_default() += count;
        }
    }
}

impl SentBytes {
    fn add_counts(&mut self, other: Self) {
        self.requests += other.requests;
        self.logins += other.logins;
        self.trees += other.trees;
    }
}

impl Default for Statistics {
    fn default() -> Self {
        let latencies_us = Histogram::new(3).expect("3 digits are valid");
        Self {
            latencies_us,
            batch_count: 0,
            login_count: 0,
            missed_login_count: 0,
            sent_bytes: SentBytes::default(),
            log_index: 0,
            resubmissions: BTreeMap::new(),
        }
    }
}
