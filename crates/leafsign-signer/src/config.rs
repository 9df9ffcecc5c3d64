//! The signer's configuration file.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use leafsign_process::config::{ConfigError, check_ledger_addresses, load_toml, resolve_path};
use leafsign_transport::TlsFiles;
use serde::{Deserialize, Serialize};

use crate::SignerError;
use crate::core::{CoreConfig, HEARTBEAT_INTERVAL};

const DEFAULT_MAX_MESSAGE_BYTES: u64 = 1 << 30;
const DEFAULT_MAX_CONNECTIONS: usize = 4096;

/// The settings of one signer. Every optional field has a default that suits production.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    /// Identifies the signer in logs and in the cluster's status.
    pub name: String,
    /// `host:port` of the HTTPS API.
    pub listen: String,
    /// Holds the signer's mark, and unlinked temporary files of large messages. It holds no secret.
    pub data_dir: PathBuf,
    /// `host:port` of the plain-HTTP Prometheus endpoint.
    pub metrics_listen: Option<String>,
    /// `host:port` of each replica, by slot. The signer learns later changes from the ledger.
    pub ledgers: Vec<String>,
    /// Cores to use; all available ones by default.
    pub threads: Option<NonZero<u16>>,
    /// A longer gap in the signer's clocks ends its session; 10,000 by default.
    pub max_pause_ms: Option<u64>,
    /// A replica whose clock is further behind is ignored; 10,000 by default.
    pub max_clock_error_ms: Option<u64>,
    /// Bytes in one message; 1 GiB by default.
    pub max_message_len: Option<u64>,
    /// Bytes of large messages on disk at once, of which one team may use half; by default eight
    /// times `max_message_len`.
    pub max_spool_len: Option<u64>,
    /// Lower bound for the size of this signer's leases; by default demand decides.
    pub min_lease_len: Option<u64>,
    /// Unfinished requests, of which one team may hold half; by default 8,192 per thread, from
    /// 16,384 to 32,768.
    pub queue_capacity: Option<u64>,
    /// Open client connections; 4,096 by default.
    pub max_connections: Option<NonZero<usize>>,
    /// PEM certificates that OIDC issuers may chain to, besides the system's trust store.
    pub oidc_ca_file: Option<PathBuf>,
    pub tls: TlsFiles,
}

impl SignerConfig {
    /// Reads the file at `path`, and resolves the paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        check_ledger_addresses(path, &config.ledgers)?;
        resolve_path(path, &mut config.data_dir);
        config.tls.resolve_paths(path);
        if let Some(ca_file) = &mut config.oidc_ca_file {
            resolve_path(path, ca_file);
            leafsign_trust::load_certificates(ca_file)
                .map_err(|error| ConfigError::for_field(path, "oidc_ca_file", error))?;
        }
        Ok(config)
    }

    pub(crate) fn check_values(&self) -> Result<(), SignerError> {
        let min_pause_ms = 5 * HEARTBEAT_INTERVAL.as_millis() as u64;
        for (field, value, minimum) in [
            ("max_pause_ms", self.max_pause_ms, min_pause_ms),
            ("max_clock_error_ms", self.max_clock_error_ms, min_pause_ms),
            ("queue_capacity", self.queue_capacity, 2),
            ("max_spool_len", self.max_spool_len, self.get_max_message_len().saturating_mul(2)),
        ] {
            if let Some(value) = value.filter(|&value| value < minimum) {
                return Err(SignerError::ValueTooLow { field, value, minimum });
            }
        }
        Ok(())
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        let count_cores = || std::thread::available_parallelism().map_or(1, NonZero::get);
        self.threads.map_or_else(count_cores, |count| count.get().into())
    }

    pub(crate) fn get_max_message_len(&self) -> u64 {
        self.max_message_len.unwrap_or(DEFAULT_MAX_MESSAGE_BYTES)
    }

    pub(crate) fn get_max_spool_len(&self) -> u64 {
        self.max_spool_len.unwrap_or(self.get_max_message_len().saturating_mul(8))
    }

    pub(crate) fn get_max_connections(&self) -> usize {
        self.max_connections.map_or(DEFAULT_MAX_CONNECTIONS, NonZero::get)
    }

    pub(crate) fn to_core_config(&self) -> CoreConfig {
        let defaults = CoreConfig::new(&self.name, 0, self.get_thread_count());
        CoreConfig {
            max_pause: self.max_pause_ms.map_or(defaults.max_pause, Duration::from_millis),
            max_clock_error: (self.max_clock_error_ms)
                .map_or(defaults.max_clock_error, Duration::from_millis),
            min_lease_len: self.min_lease_len.unwrap_or(defaults.min_lease_len),
            queue_capacity: self.queue_capacity.unwrap_or(defaults.queue_capacity),
            slots: leafsign_protocol::SlotSet::from_addresses(&self.ledgers),
            ..defaults
        }
    }
}
