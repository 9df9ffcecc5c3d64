//! The parameters of one run. Each seed draws its own, so that the seeds cover many configurations.

use std::time::Duration;

use fastrand::Rng;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_ledger::storage::{IndexOptions, StorageOptions};
use leafsign_ledger::{Policy, ReplicaConfig, Timing};
use leafsign_protocol::{Slot, SlotSet};
use leafsign_signer::core::CoreConfig;

use super::store::{STORE_SETS, create_key_encryption_key, list_store_urls};

/// Unix time in milliseconds at which every run starts.
pub const START_TIME_MS: u64 = 1_800_000_000_000;

/// Short enough that a run seals some segments.
pub(super) const ARCHIVE_SEGMENT_LEN: u64 = 64 << 10;
/// Short enough that a few requests leave some segments to fetch.
const PARTIAL_SEGMENT_LEN: u64 = 2 << 10;
const SMALL_INDEX: IndexOptions = IndexOptions {
    max_filter_len: 600,
    max_filter_read_rate: u64::MAX,
    max_run_chunk_count: 1,
    max_partition_entry_count: 64,
    max_awaited_read_count: 1,
};

#[derive(Clone, Debug)]
pub struct Settings {
    /// Of the machines. Each is a replica, unless `configured_slots` is set.
    pub replica_count: u8,
    /// The replicas in the configuration of each new process, if they can change.
    pub configured_slots: Option<SlotSet>,
    pub signer_count: usize,
    /// At the start.
    pub store_count: usize,
    /// The highest cluster version of the first build: that of this release or of the previous one.
    /// An upgrade during the run installs a build with the next version.
    pub first_version: u32,
    /// Whether the records get anchors only from cluster version 5, as those of older releases do from 4.
    pub has_unanchored_prefix: bool,
    /// Whether every run is full, few filters fit, and all but single old retries are deferred.
    pub has_small_index: bool,
    /// If set, segments are short, an empty replica votes before it has the history, and it fetches
    /// this many bytes a second in the background.
    pub max_history_rate: Option<u64>,
    pub follower_commit: bool,
    pub timing: Timing,
    pub log_retention_len: u64,
    pub min_free_bytes: u64,
    pub log_segment_len: u64,
    pub min_lease_len: u64,
    /// Simulated time between two exchanges of frames; also the lowest latency of a link.
    pub step_ms: u64,
    pub max_latency_ms: u64,
    /// Whether the nodes are in three regions with fixed round trips, not on random links.
    pub has_regions: bool,
    /// Longest delay of a blocking job, such as an fsync.
    pub max_job_delay_ms: u64,
    /// Levels of the main key, which has enough leaves for many restores.
    pub key_params: &'static str,
    pub max_rate: u64,
    pub requests_per_second: u64,
    /// Percentage of tree jobs that get a wrong root, from the start.
    pub faulty_job_percent: u8,
    /// Percentage of binding replies at which the replicas' disks are searched for the entry (P2).
    pub durability_check_percent: u8,
}

/// What differs between the builds that replicas run.
#[derive(Clone, Copy, Debug)]
pub struct Build {
    pub policy: Policy,
    pub max_cluster_version: u32,
    /// Its configuration puts the head of each slot this many stores after the default one.
    pub head_store_offset: usize,
    /// The query string of each store URL in its configuration, which selects the credentials.
    pub credentials_query: &'static str,
    /// How many key-encryption keys follow the first in its secret.
    pub added_key_count: u8,
}

impl Default for Build {
    fn default() -> Self {
        Self {
            policy: Policy::default(),
            max_cluster_version: CLUSTER_VERSION,
            head_store_offset: 0,
            credentials_query: "",
            added_key_count: 0,
        }
    }
}

impl Settings {
    pub fn generate(rng: &mut Rng) -> Self {
        Self {
            replica_count: choose(rng, &[3, 3, 5]),
            configured_slots: None,
            signer_count: rng.usize(1..=3),
            store_count: choose(rng, &[1, 3, 3]),
            first_version: match rng.u8(..8) {
                0..2 => 4,
                2 => 5,
                _ => CLUSTER_VERSION,
            },
            has_unanchored_prefix: false,
            has_small_index: false,
            max_history_rate: None,
            follower_commit: rng.u8(..3) > 0,
            timing: Timing {
                max_pause_ms: choose(rng, &[1000, 2000]),
                max_clock_error_ms: choose(rng, &[500, 1000]),
                session_timeout_ms: choose(rng, &[1000, 2500]),
                checkpoint_interval_ms: choose(rng, &[200, 1000, 10_000]),
                ..Timing::default()
            },
            log_retention_len: choose(rng, &[0, 2 << 10, 1 << 20]),
            min_free_bytes: 0,
            log_segment_len: choose(rng, &[2 << 10, 16 << 10]),
            min_lease_len: choose(rng, &[0, 0, 16]),
            step_ms: choose(rng, &[2, 5, 5, 8]),
            max_latency_ms: choose(rng, &[0, 10, 70]),
            has_regions: false,
            max_job_delay_ms: choose(rng, &[0, 3, 20]),
            key_params: choose(rng, &["h10w2/h5w2", "h5w2/h10w2"]),
            max_rate: choose(rng, &[10, 40]),
            requests_per_second: choose(rng, &[3, 10, 30]),
            faulty_job_percent: choose(rng, &[0, 0, 0, 0, 0, 0, 0, 40]),
            durability_check_percent: 4,
        }
    }

    /// Returns the index of the first configuration's stores in [`STORE_SETS`].
    pub fn get_first_store_set(&self) -> usize {
        let is_first = |set: &&[usize]| set.iter().copied().eq(0..self.store_count);
        STORE_SETS.iter().position(is_first).expect("a set has the first stores")
    }

    pub fn get_majority_count(&self) -> usize {
        self.get_configured_slots().len() / 2 + 1
    }

    pub fn get_configured_slots(&self) -> SlotSet {
        self.configured_slots.unwrap_or(SlotSet::from_count(self.replica_count))
    }

    /// Returns the largest error of a correct clock. Two correct clocks agree, latency included.
    pub fn get_max_clock_offset_ms(&self) -> i64 {
        self.timing.max_clock_error_ms as i64 / 4
    }

    pub fn create_replica_config(
        &self,
        slot: Slot,
        build: Build,
        store_set: usize,
    ) -> ReplicaConfig {
        let key = create_key_encryption_key(build.added_key_count);
        let mut config = ReplicaConfig::new(slot, self.replica_count, key);
        config.slots = self.get_configured_slots().with_slot(slot);
        config.timing = self.timing;
        (config.policy, config.max_cluster_version) = (build.policy, build.max_cluster_version);
        config.reservation_stores = list_store_urls(store_set);
        config.reservation_stores.iter_mut().for_each(|url| url.push_str(build.credentials_query));
        let store_count = config.reservation_stores.len();
        config.head_stores = (0..config.slots.get_end())
            .map(|index| (index + build.head_store_offset) % store_count)
            .collect();
        // As `cluster init` does, for the layouts that release 0.4.0 does not run.
        if ![3, 5].contains(&self.replica_count) || ![1, 3].contains(&self.store_count) {
            config.regions = (0..self.replica_count).map(|slot| (slot % 3).to_string()).collect();
        }
        config.follower_commit = self.follower_commit;
        // The simulated disks are small, and a full one must stop its replica.
        (config.log_retention_len, config.min_free_bytes) =
            (self.log_retention_len, self.min_free_bytes);
        if let Some(rate) = self.max_history_rate {
            (config.max_catch_up_len, config.max_history_rate) = (0, rate);
        }
        config.storage = self.create_storage_options();
        config
    }

    pub fn create_storage_options(&self) -> StorageOptions {
        StorageOptions {
            log_segment_len: self.log_segment_len,
            archive_segment_len: self
                .max_history_rate
                .map_or(ARCHIVE_SEGMENT_LEN, |_| PARTIAL_SEGMENT_LEN),
            index: if self.has_small_index { SMALL_INDEX } else { IndexOptions::default() },
            ..StorageOptions::default()
        }
    }

    pub fn create_signer_config(&self, signer_index: usize) -> CoreConfig {
        CoreConfig {
            max_pause: Duration::from_millis(self.timing.max_pause_ms),
            max_clock_error: Duration::from_millis(self.timing.max_clock_error_ms),
            min_lease_len: self.min_lease_len,
            slots: self.get_configured_slots(),
            ..CoreConfig::new(&format!("signer-{signer_index}"), self.replica_count, 1)
        }
    }
}

/// Returns one of `options`, which must not be empty.
pub fn choose<T: Clone>(rng: &mut Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())].clone()
}
