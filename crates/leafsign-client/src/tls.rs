//! Which certificates the client trusts.

use std::path::Path;

use leafsign_trust::{Certificates, Verification};
use rustls::ClientConfig;

use crate::Error;
use crate::key_exchange::create_provider;

/// Trusts only the certificates in `ca_file`, or the system's if it is empty.
pub fn create_tls_config(ca_file: &Path) -> Result<ClientConfig, Error> {
    if ca_file.as_os_str().is_empty() {
        return load_system_roots();
    }
    let result = leafsign_trust::load_certificates(ca_file).map(trust_certificates);
    result.map_err(|error| Error::Config(format!("`ca_file` {}: {error}", ca_file.display())))
}

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` and `SSL_CERT_DIR` name.
pub(crate) fn load_system_roots() -> Result<ClientConfig, Error> {
    let result = leafsign_trust::load_system_certificates().map(trust_certificates);
    result.map_err(|error| Error::Config(format!("{error}: set `ca_file`")))
}

fn trust_certificates(certificates: Certificates) -> ClientConfig {
    leafsign_trust::create_config_builder(certificates, Verification::Full, create_provider())
        .with_no_client_auth()
}
