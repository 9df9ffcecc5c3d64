//! A replica's configuration file.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use leafsign_ledger::{KeyEncryptionKey, ReplicaConfig, Timing};
use leafsign_process::config::{
    ConfigError, check_ledger_addresses, load_toml, read_text, resolve_path,
};
use leafsign_protocol::{Slot, SlotSet};
use leafsign_transport::TlsFiles;
use serde::Deserialize;
use zeroize::Zeroizing;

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
    pub key_encryption_key_file: PathBuf,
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
    /// See [`leafsign_ledger::storage::IndexOptions::max_filter_len`].
    pub max_filter_len: Option<u64>,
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
        resolve_path(path, &mut config.key_encryption_key_file);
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

    /// Reads the key-encryption key, and returns the replica's settings.
    pub fn create_replica_config(&self) -> anyhow::Result<ReplicaConfig> {
        let key = read_key_encryption_key(&self.key_encryption_key_file)
            .context("field `key_encryption_key_file`")?;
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
        let index = &mut config.storage.index;
        index.max_filter_len = self.max_filter_len.unwrap_or(index.max_filter_len);
        config.storage.thread_count = std::thread::available_parallelism()?.get();
        Ok(config)
    }
}

pub fn read_key_encryption_key(path: &Path) -> anyhow::Result<KeyEncryptionKey> {
    let text = Zeroizing::new(read_text(path)?);
    let mut key_bytes = Zeroizing::new([0; 32]);
    ensure!(
        hex::decode_to_slice(text.trim(), &mut *key_bytes).is_ok(),
        "{} must hold 64 hexadecimal digits; copy it again from the output of `leafsign cluster init`",
        path.display()
    );
    let mode = path.metadata().map_or(0, |metadata| metadata.permissions().mode() & 0o777);
    if mode & 0o007 != 0 {
        tracing::warn!(?path, "the key-encryption key has mode {mode:o}; run `chmod 600` on it");
    }
    Ok(KeyEncryptionKey::new(&key_bytes))
}
