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
/// The longest time without a newly built leaf, before the announced ones are complete.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The nodes must be idle this long after the announced leaves, plus the time that those took.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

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
        self.wait_for_announced_leaves();
        if config.waits_until_idle {
            self.wait_until_idle(MIN_IDLE_TIMEOUT + started_at.elapsed());
        }
        let built_count: u64 = self.list_keys().iter().map(|key| key.built_leaves).sum();
        let (seconds, [replica_seconds, signer_seconds]) =
            (started_at.elapsed().as_secs_f64(), self.read_cpu_seconds());
        eprintln!(
            "{built_count} leaves are built in advance, after {seconds:.0} s; CPU seconds so far: replicas \
             {replica_seconds:.0}, signers {signer_seconds:.0}"
        );
    }

    fn wait_for_announced_leaves(&self) {
        let (mut built_count, mut advanced_at) = (0, Instant::now());
        loop {
            let keys = self.list_keys();
            if keys.iter().all(|key| key.built_leaves >= key.prebuilt_leaves) {
                return;
            }
            let count: u64 = keys.iter().map(|key| key.built_leaves).sum();
            if count > built_count {
                (built_count, advanced_at) = (count, Instant::now());
            }
            assert!(
                advanced_at.elapsed() < STALL_TIMEOUT,
                "the keys have had {built_count} built leaves for {STALL_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// A margin for the lookahead follows the announced leaves, and then the leader's checks.
    fn wait_until_idle(&self, timeout: Duration) {
        let (read_total, started_at) =
            (|| self.read_cpu_seconds().iter().sum::<f64>(), Instant::now());
        loop {
            let cpu_seconds = read_total();
            std::thread::sleep(IDLE_PERIOD);
            let core_count = (read_total() - cpu_seconds) / IDLE_PERIOD.as_secs_f64();
            if core_count <= MAX_IDLE_CORES {
                return;
            }
            assert!(
                started_at.elapsed() < timeout,
                "the nodes use {core_count:.1} cores after {timeout:?}, expected at most {MAX_IDLE_CORES}"
            );
        }
    }
}
