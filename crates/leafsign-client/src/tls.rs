//! Which certificates the client trusts.

use std::path::Path;

use leafsign_trust::{Certificates, ClusterRevocations, Options, Verification};
use rustls::ClientConfig;

use crate::Error;
use crate::key_exchange::create_provider;

/// Trusts only the certificates in `ca_file`, without those that it revokes, or the system's if it
/// is empty.
pub fn create_tls_config(ca_file: &Path) -> Result<ClientConfig, Error> {
    if ca_file.as_os_str().is_empty() {
        return load_system_roots();
    }
    let result = std::fs::read(ca_file).and_then(|pem| {
        let certificates = leafsign_trust::parse_certificates(&pem)?;
        Ok(trust_certificates(certificates, ClusterRevocations::parse(&pem)?))
    });
    result.map_err(|error| Error::Config(format!("`ca_file` {}: {error}", ca_file.display())))
}

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` and `SSL_CERT_DIR` name.
pub(crate) fn load_system_roots() -> Result<ClientConfig, Error> {
    let result = leafsign_trust::load_system_certificates()
        .map(|certificates| trust_certificates(certificates, ClusterRevocations::default()));
    result.map_err(|error| Error::Config(format!("{error}: set `ca_file`")))
}

fn trust_certificates(certificates: Certificates, revocations: ClusterRevocations) -> ClientConfig {
    let options = Options { cluster_revocations: revocations, ..Options::default() };
    leafsign_trust::create_builder_with(
        certificates,
        Verification::Full,
        create_provider(),
        options,
    )
    .with_no_client_auth()
}
