//! Model, simulator and fault runner for leafsign.

pub mod ageing;
pub mod cluster;
pub mod faults;
pub mod firewall;
pub mod link_credentials;
pub mod loop_disk;
pub mod mock_server;
pub mod model;
#[cfg(target_os = "linux")]
pub mod pgbouncer;
pub mod pinned_signer;
pub mod postgres;
pub mod s3;
pub mod self_signed;
#[cfg(feature = "simulator")]
pub mod simulator;
pub mod stand_ins;

use std::path::Path;
use std::sync::Arc;

use leafsign_signer::SignerConfig;
use leafsign_transport::Credentials;

/// Returns the replicas' addresses and the certificate that a signer's configuration file names.
pub fn load_signer_identity(path: &Path) -> anyhow::Result<(Vec<String>, Arc<Credentials>)> {
    let config = SignerConfig::load(path)?;
    Ok((config.ledgers, Credentials::load(&config.tls)?))
}

/// Raises the soft limit on open files to the hard one, since proxies and stand-ins need thousands.
/// It also allocates their table, whose growth would delay the first second of a load.
pub fn raise_open_file_limit() {
    leafsign_process::prepare_descriptor_table().expect("the hard limit is allowed");
}
