//! Settings of a replica.

use std::time::Duration;

use leafsign_protocol::{MAX_REPLICA_COUNT, Slot, SlotSet};

use crate::consensus;
use crate::reservations::{StoreLayout, compute_store_id};
use crate::state::CLUSTER_VERSION;
use crate::storage::StorageOptions;
use crate::timing::Timing;
use crate::vault::KeyEncryptionKey;

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    pub slot: Slot,
    /// The replicas of a bootstrap or a new generation. Otherwise the log and the records name them.
    pub slots: SlotSet,
    pub key_encryption_key: KeyEncryptionKey,
    pub timing: Timing,
    /// Whether a follower counts fsync acknowledgements itself, which saves its signers a round trip.
    pub follower_commit: bool,
    /// Whether each write of the head is sent twice at once, and the first success counts. At S3
    /// Standard's service times that saves 20 ms at the median and 80 at p99. It is off because it
    /// nearly triples the billed requests, and gains nothing on a server that orders the writes of
    /// an object, such as MinIO or PostgreSQL. See journal/head-writes.md.
    pub duplicate_head_writes: bool,
    /// Bytes of applied entries kept in memory for replicas that lag.
    pub log_retention_len: u64,
    /// With less free space on a majority of the replicas, the ledger binds no new request.
    pub min_free_bytes: u64,
    /// How many logins of CI jobs the state keeps for their whole lifetime. Further ones are cached.
    pub login_table_len: usize,
    /// An empty replica copies an archive of up to this many bytes before it votes. Otherwise it votes
    /// first, and fetches the history in the background.
    pub max_catch_up_len: u64,
    /// The most bytes per second of that background.
    pub max_history_rate: u64,
    /// The URLs of the reservation stores: 1 to 7.
    pub reservation_stores: Vec<String>,
    /// By slot, the index of the store that holds its head. If it is empty, the slots take turns.
    pub head_stores: Vec<usize>,
    /// By slot, the name of its region. The peers supply those that are absent or empty.
    pub regions: Vec<String>,
    /// What this replica decides by while it leads. Replicas may differ in it.
    pub policy: Policy,
    /// The cluster's version is raised once every slot supports a higher one.
    pub max_cluster_version: u32,
    pub storage: StorageOptions,
}

/// The leader's choices that tests vary, to show that builds may differ in them.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A lease aims to hold this much of its signer's traffic.
    pub lease_duration: Duration,
    /// A lease's target grows to at most this multiple of the leaves spent since its last refill.
    pub max_target_per_spent_leaf: u64,
    /// Seconds of a key's recent demand that are reserved in the stores (S2).
    pub reserved_seconds: u64,
    /// Growth of the log or the archive that triggers a checkpoint. It bounds the log on disk and in
    /// memory, and the replay after a restart.
    pub max_unsaved_bytes: u64,
    /// Old trees move to the archive in blocks of this many slices. As many stay in the state.
    pub block_slice_count: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            lease_duration: Duration::from_secs(2),
            max_target_per_spent_leaf: 8,
            reserved_seconds: 6,
            max_unsaved_bytes: 64 << 20,
            block_slice_count: 1024,
        }
    }
}

impl ReplicaConfig {
    /// Configures the first `replica_count` slots.
    pub fn new(slot: Slot, replica_count: u8, key_encryption_key: KeyEncryptionKey) -> Self {
        Self {
            slot,
            slots: SlotSet::from_count(replica_count),
            key_encryption_key,
            timing: Timing::default(),
            follower_commit: true,
            duplicate_head_writes: false,
            log_retention_len: 128 << 20,
            min_free_bytes: 512 << 20,
            login_table_len: 200_000,
            max_catch_up_len: 1 << 30,
            max_history_rate: 1 << 30,
            reservation_stores: Vec::new(),
            head_stores: Vec::new(),
            regions: Vec::new(),
            policy: Policy::default(),
            max_cluster_version: CLUSTER_VERSION,
            storage: StorageOptions::default(),
        }
    }

    /// Returns the stores of a cold start, and of a replica whose log names none.
    pub fn get_store_layout(&self) -> StoreLayout {
        StoreLayout::new(&self.reservation_stores, &self.head_stores, self.slots)
    }

    /// Returns these settings for the replicas `slots`. One that is not configured keeps its store in
    /// `recorded_head_urls`, if that store is configured.
    pub(crate) fn with_slots(&self, slots: SlotSet, recorded_head_urls: &[String]) -> Self {
        let (layout, urls) = (self.get_store_layout(), &self.reservation_stores);
        let choose_store = |index: usize| {
            let url = layout.find_head_url(Slot(index as u8)).or(recorded_head_urls.get(index));
            let store_id = url.map(|url| compute_store_id(url));
            let position = urls.iter().position(|url| Some(compute_store_id(url)) == store_id);
            position.unwrap_or(index % urls.len())
        };
        Self {
            slots,
            head_stores: (0..slots.get_end()).map(choose_store).collect(),
            ..self.clone()
        }
    }

    pub(crate) fn get_consensus_config(&self) -> consensus::Config {
        let election_timeout = Duration::from_millis(self.timing.election_timeout_ms);
        consensus::Config {
            heartbeat_interval: election_timeout / 16,
            suspicion_timeout: election_timeout * 3 / 10,
            election_timeout,
            follower_commit: self.follower_commit,
        }
    }

    /// Returns a description of the first invalid setting.
    pub(crate) fn find_error(&self) -> Option<String> {
        if self.slots.len() > MAX_REPLICA_COUNT || !self.slots.contains(self.slot) {
            return Some(format!(
                "the replicas are {}: list 1 to {MAX_REPLICA_COUNT}, including {}",
                self.slots, self.slot
            ));
        }
        let urls = &self.reservation_stores;
        if let Err(cause) = StoreLayout::check_stores(urls, &self.head_stores, self.slots) {
            return Some(cause);
        }
        if self.storage.index.max_filter_read_rate == 0 {
            return Some("max_filter_read_rate is 0: use 1 or more".into());
        }
        if self.max_history_rate == 0 {
            return Some("max_history_rate is 0: use 1 or more".into());
        }
        let timing = &self.timing;
        [
            ("max_pause_ms", timing.max_pause_ms, 500),
            ("max_clock_error_ms", timing.max_clock_error_ms, 500),
            ("session_timeout_ms", timing.session_timeout_ms, 500),
            ("election_timeout_ms", timing.election_timeout_ms, 200),
            ("checkpoint_interval_ms", timing.checkpoint_interval_ms, 100),
        ]
        .into_iter()
        .find(|(_, value, minimum)| value < minimum)
        .map(|(field, value, minimum)| format!("timing.{field} is {value}: use {minimum} or more"))
    }
}
