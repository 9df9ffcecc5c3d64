//! Stand-in signers, which speak the ledger protocol and hash nothing, to load the ledger alone.
//!
//! They answer tree jobs with arbitrary nodes, which ruins those trees. So they refuse a cluster
//! that has any key but their own, and no real signer should be running.

mod connection;
mod setup;
mod signer;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use leafsign_lms::KeyParams;
use leafsign_protocol::{TokenHash, TreeId};
use leafsign_transport::Credentials;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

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
    /// The highest log index seen so far.
    pub log_index: u64,
    /// Requests that were submitted again, by cause.
    pub resubmissions: BTreeMap<&'static str, u64>,
}

pub struct Fleet {
    shared: Arc<Shared>,
    demand: watch::Sender<Demand>,
    tasks: JoinSet<Result<()>>,
    spent_before: u64,
}

struct Shared {
    config: StandInConfig,
    workload: Workload,
    results: Mutex<Results>,
}

#[derive(Default)]
struct Results {
    statistics: Statistics,
    /// One bit per leaf that a reply has bound.
    bound_leaves: HashMap<TreeId, Vec<u64>>,
    binding_count: u64,
}

impl Fleet {
    /// Creates the keys and teams that are missing, and starts the stand-ins without demand.
    pub async fn start(config: StandInConfig) -> Result<Self> {
        let mut connection = Connection::open(&config, 0);
        let workload = setup::create_workload(&mut connection, &config).await?;
        let spent_before = setup::count_spent_leaves(&mut connection, &config).await?;
        let shared = Arc::new(Shared { config, workload, results: Mutex::default() });
        let demand = watch::Sender::new(Demand::Window(0));
        let tasks = (0..shared.config.signer_count)
            .map(|index| signer::run_stand_in(shared.clone(), index, demand.subscribe()))
            .collect();
        Ok(Self { shared, demand, tasks, spent_before })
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
        let statistics = &mut self.shared.results.lock().statistics;
        let next = Statistics { log_index: statistics.log_index, ..Statistics::default() };
        Ok(std::mem::replace(statistics, next))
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
        let config = &self.shared.config;
        let spent = setup::count_spent_leaves(&mut Connection::open(config, 0), config).await?;
        Ok((self.shared.results.lock().binding_count, spent - self.spent_before))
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
    /// Adds the statistics of a later interval.
    pub fn append(&mut self, later: &Self) {
        self.latencies_us += &later.latencies_us;
        self.batch_count += later.batch_count;
        self.log_index = later.log_index;
        for (cause, count) in &later.resubmissions {
            *self.resubmissions.entry(cause).or_default() += count;
        }
    }
}

impl Default for Statistics {
    fn default() -> Self {
        let latencies_us = Histogram::new(3).expect("3 digits are valid");
        Self { latencies_us, batch_count: 0, log_index: 0, resubmissions: BTreeMap::new() }
    }
}

impl Results {
    fn record_binding(
        &mut self,
        tree_id: TreeId,
        leaf_index: u32,
        latency: Duration,
    ) -> Result<()> {
        let words = self.bound_leaves.entry(tree_id).or_default();
        let (index, bit) = (leaf_index as usize / 64, 1 << (leaf_index % 64));
        words.resize(words.len().max(index + 1), 0);
        ensure!(
            words[index] & bit == 0,
            "leaf {leaf_index} of {tree_id:?} is bound to two requests"
        );
        words[index] |= bit;
        self.binding_count += 1;
        Ok(self.statistics.latencies_us.record(latency.as_micros() as u64)?)
    }
}
