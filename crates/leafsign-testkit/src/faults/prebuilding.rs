//! Announces a run's load, as an operator does before a release day.

use std::time::{Duration, Instant};

use leafsign_bench::traffic::{DEFAULT_SKEW, KeyDistribution};
use leafsign_protocol::admin::KeyUpdate;

use super::FaultRun;

const SAMPLE_COUNT: u32 = 100_000;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The cluster is idle once its nodes use no more than this for one period.
const MAX_IDLE_CORES: f64 = 0.7;
const IDLE_PERIOD: Duration = Duration::from_secs(2);

impl FaultRun {
    pub(super) fn announce_leaves(&self, key_name: &str, leaf_count: u64) {
        let update = KeyUpdate { prebuilt_leaves: Some(leaf_count), ..KeyUpdate::default() };
        self.runtime.block_on(self.admin.update_key(key_name, &update)).unwrap();
    }

    /// Returns once each key has built the leaves that the load uses in `prebuilt_seconds`.
    pub(super) fn build_trees_in_advance(&self) {
        let config = &self.config;
        if config.prebuilt_seconds == 0
            || self.cluster.run_command(["--version"]).contains(" 0.4.0")
        {
            return;
        }
        let duration = Duration::from_secs(config.prebuilt_seconds);
        let hot_key_period = Duration::from_secs(config.hot_key_period);
        let distribution = KeyDistribution::new(config.keys, DEFAULT_SKEW, hot_key_period);
        let mut leaf_counts = vec![0.0; config.keys];
        for index in 0..SAMPLE_COUNT {
            let key_index =
                distribution.draw_key(duration * index / SAMPLE_COUNT, &mut rand::rng());
            leaf_counts[key_index] +=
                config.rate * duration.as_secs_f64() / f64::from(SAMPLE_COUNT);
        }
        for (key, leaf_count) in self.workload.keys.iter().zip(leaf_counts) {
            self.announce_leaves(&key.name, leaf_count as u64);
        }
        let started_at = Instant::now();
        while self.list_keys().iter().any(|key| key.built_leaves < key.prebuilt_leaves) {
            std::thread::sleep(POLL_INTERVAL);
        }
        // A margin for the lookahead follows, and then the leader's checks.
        let read_total = || self.read_cpu_seconds().iter().sum::<f64>();
        let mut cpu_seconds = 0.0;
        while std::mem::replace(&mut cpu_seconds, read_total())
            + MAX_IDLE_CORES * IDLE_PERIOD.as_secs_f64()
            < cpu_seconds
        {
            std::thread::sleep(IDLE_PERIOD);
        }
        let built_count: u64 = self.list_keys().iter().map(|key| key.built_leaves).sum();
        let (seconds, [replica_seconds, signer_seconds]) =
            (started_at.elapsed().as_secs_f64(), self.read_cpu_seconds());
        eprintln!(
            "{built_count} leaves are built in advance, after {seconds:.0} s; CPU seconds so far: replicas \
             {replica_seconds:.0}, signers {signer_seconds:.0}"
        );
    }
}
