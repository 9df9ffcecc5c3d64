//! When the certificates of the stores' servers expire, as this process saw them last.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use leafsign_trust::{Certificates, Verification};
use parking_lot::Mutex;
use rustls::client::WantsClientCert;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ConfigBuilder};

/// A kept connection never shows a renewed certificate, so the clients open another at this interval.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// By host: the Unix time of the expiry, and the latest check. The TLS settings are built anew for each
/// connection, so this outlives them.
static EXPIRY_TIMES: Mutex<BTreeMap<String, (i64, Instant)>> = Mutex::new(BTreeMap::new());

/// Returns each host, and the Unix time at which the certificate of its latest handshake expires.
/// A certificate that is not verified is left out, since its expiry has no effect.
pub fn list_certificate_expiry_times() -> BTreeMap<String, i64> {
    EXPIRY_TIMES.lock().iter().map(|(host, (time, _))| (host.clone(), *time)).collect()
}

/// Returns true if the caller should open a new connection to `host`, and starts the next interval.
pub(crate) fn claim_certificate_check(host: &str) -> bool {
    let mut times = EXPIRY_TIMES.lock();
    let Some((_, checked_at)) = times.get_mut(host) else { return false };
    let is_due = checked_at.elapsed() >= CHECK_INTERVAL;
    if is_due {
        *checked_at = Instant::now();
    }
    is_due
}

pub(crate) fn create_config_builder(
    trusted_certificates: Certificates,
    verification: Verification,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    leafsign_trust::create_observed_builder(
        trusted_certificates,
        verification,
        provider,
        record_expiry,
    )
}

fn record_expiry(host: &ServerName<'_>, certificate: &CertificateDer<'_>) {
    if let Ok((_, certificate)) = x509_parser::parse_x509_certificate(certificate) {
        let expiry_time = certificate.validity().not_after.timestamp();
        EXPIRY_TIMES.lock().insert(host.to_str().into_owned(), (expiry_time, Instant::now()));
    }
}
