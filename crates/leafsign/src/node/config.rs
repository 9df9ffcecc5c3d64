//! A replica's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use leafsign_ledger::{KeyEncryptionKey, ReplicaConfig, Timing};
use leafsign_process::config::{ConfigError, check_ledger_addresses, load_toml, resolve_path};
use leafsign_protocol::{Slot, SlotSet};
use leafsign_transport::TlsFiles;
use serde::Deserialize;

use super::key_source::{KEY_COMMAND_FIELD, KEY_FILE_FIELD, KeySource};
use super::stores::{
    HEADS_FIELD, STORES_FIELD, check_head_stores, check_stores_outside, parse_store_urls,
};

/// Is beside the configuration file, and applies if that has no `head_stores`.
pub const HEADS_FILE: &str = "head-stores.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HeadsFile {
    #[serde(default)]
    head_stores: Vec<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    pub slot: Slot,
    pub listen: SocketAddr,
    pub metrics_listen: Option<SocketAddr>,
    pub data_dir: PathBuf,
    key_encryption_key_file: Option<PathBuf>,
    /// A program and its arguments. It prints what that file would hold.
    key_encryption_key_command: Option<Vec<String>>,
    /// `host:port` of every replica, by slot. The log adds and removes replicas in a running cluster.
    pub ledgers: Vec<String>,
    /// 1 to 7 URLs; see [`leafsign_store::StoreUrl`].
    #[serde(default)]
    pub reservation_stores: Vec<String>,
    /// See [`ReplicaConfig::head_stores`].
    #[serde(default)]
    pub head_stores: Vec<usize>,
    /// See [`ReplicaConfig::regions`].
    #[serde(default)]
    pub regions: Vec<String>,
    pub tls: TlsFiles,
    #[serde(default)]
    pub timing: Timing,
    /// See [`ReplicaConfig::follower_commit`].
    pub follower_commit: Option<bool>,
    /// See [`ReplicaConfig::duplicate_head_writes`].
    pub duplicate_head_writes: Option<bool>,
    /// See [`ReplicaConfig::log_retention_len`].
    pub log_retention_len: Option<u64>,
    /// See [`ReplicaConfig::min_free_bytes`].
    pub min_free_bytes: Option<u64>,
    /// See [`ReplicaConfig::max_catch_up_len`].
    pub max_catch_up_len: Option<u64>,
    /// See [`ReplicaConfig::max_history_rate`].
    pub max_history_rate: Option<u64>,
    /// See [`leafsign_ledger::storage::IndexOptions::max_filter_len`].
    pub max_filter_len: Option<u64>,
    /// See [`leafsign_ledger::storage::IndexOptions::max_filter_read_rate`].
    pub max_filter_read_rate: Option<u64>,
    /// See [`ReplicaConfig::login_table_len`].
    pub login_table_len: Option<usize>,
}

impl LedgerConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        check_ledger_addresses(path, &config.ledgers)?;
        let slots = SlotSet::from_addresses(&config.ledgers);
        if !slots.contains(config.slot) {
            let problem = format!("it is {}, but `ledgers` lists only {slots}", config.slot.0);
            return Err(ConfigError::for_field(path, "slot", problem));
        }
        if ![0, config.ledgers.len()].contains(&config.regions.len()) {
            let (count, expected) = (config.regions.len(), config.ledgers.len());
            let problem =
                format!("it has {count} names; list one for each of the {expected} `ledgers`");
            return Err(ConfigError::for_field(path, "regions", problem));
        }
        resolve_path(path, &mut config.data_dir);
        config.get_key_source(path)?;
        config.tls.resolve_paths(path);
        let stores = parse_store_urls(&config.reservation_stores)
            .and_then(|stores| check_stores_outside(&stores, &config.data_dir).map(|()| stores))
            .map_err(|error| ConfigError::for_field(path, STORES_FIELD, error))?;
        let (heads_path, mut source_path) = (path.with_file_name(HEADS_FILE), path);
        if config.head_stores.is_empty() && heads_path.exists() {
            config.head_stores = load_toml::<HeadsFile>(&heads_path)?.head_stores;
            source_path = &heads_path;
        }
        check_head_stores(&stores, &config.head_stores, slots)
            .map_err(|error| ConfigError::for_field(source_path, HEADS_FIELD, error))?;
        Ok(config)
    }

    /// `path` is that of the configuration file.
    pub fn get_key_source(&self, path: &Path) -> Result<KeySource, ConfigError> {
        let problem = match (&self.key_encryption_key_file, &self.key_encryption_key_command) {
            (Some(file), None) => {
                let mut file = file.clone();
                resolve_path(path, &mut file);
                return Ok(KeySource::File(file));
            }
            (None, Some(arguments)) if !arguments.is_empty() => {
                let working_directory = crate::files::get_parent_directory(path).into();
                return Ok(KeySource::Command { arguments: arguments.clone(), working_directory });
            }
            (None, Some(_)) => "it is empty; list a program and its arguments".into(),
            _ => format!("set exactly one of this field and `{KEY_FILE_FIELD}`"),
        };
        Err(ConfigError::for_field(path, KEY_COMMAND_FIELD, problem))
    }

    pub fn create_replica_config(&self, key: KeyEncryptionKey) -> anyhow::Result<ReplicaConfig> {
        let mut config = ReplicaConfig::new(self.slot, 0, key);
        config.slots = SlotSet::from_addresses(&self.ledgers);
        config.timing = self.timing;
        config.reservation_stores.clone_from(&self.reservation_stores);
        config.head_stores.clone_from(&self.head_stores);
        config.regions.clone_from(&self.regions);
        config.follower_commit = self.follower_commit.unwrap_or(config.follower_commit);
        config.duplicate_head_writes =
            self.duplicate_head_writes.unwrap_or(config.duplicate_head_writes);
        config.log_retention_len = self.log_retention_len.unwrap_or(config.log_retention_len);
        config.min_free_bytes = self.min_free_bytes.unwrap_or(config.min_free_bytes);
        config.max_catch_up_len = self.max_catch_up_len.unwrap_or(config.max_catch_up_len);
        config.max_history_rate = self.max_history_rate.unwrap_or(config.max_history_rate);
        config.login_table_len = self.login_table_len.unwrap_or(config.login_table_len);
        let index = &mut config.storage.index;
        index.max_filter_len = self.max_filter_len.unwrap_or(index.max_filter_len);
        index.max_filter_read_rate =
            self.max_filter_read_rate.unwrap_or(index.max_filter_read_rate);
        config.storage.thread_count = std::thread::available_parallelism()?.get();
        Ok(config)
    }
}
