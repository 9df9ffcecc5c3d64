//! The certificates of the stores' servers: which are trusted, and when those last seen expire.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use leafsign_trust::{CertificateObserver, Certificates, Options, Verification};
use parking_lot::Mutex;
use rustls::client::WantsClientCert;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ConfigBuilder};

/// A kept connection never shows a renewed certificate, so the clients open another at this interval.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// By host and port: the Unix time of the expiry, and the latest check. The TLS settings are built anew for each
/// connection, so this outlives them.
static EXPIRY_TIMES: Mutex<BTreeMap<(String, u16), (i64, Instant)>> = Mutex::new(BTreeMap::new());

/// The system's certificates, and when they were read.
static SYSTEM_CERTIFICATES: Mutex<Option<(Certificates, Instant)>> = Mutex::new(None);

/// Reads the system's hundreds of files at most once per [`CHECK_INTERVAL`], since a failing store
/// gets ten new connections a second.
pub(crate) fn load_system_certificates() -> io::Result<Certificates> {
    let cached = SYSTEM_CERTIFICATES.lock().clone();
    if let Some((certificates, _)) = cached.filter(|(_, time)| time.elapsed() < CHECK_INTERVAL) {
        return Ok(certificates);
    }
    let certificates = leafsign_trust::load_system_certificates()?;
    *SYSTEM_CERTIFICATES.lock() = Some((certificates.clone(), Instant::now()));
    Ok(certificates)
}

/// Returns each host, and the earliest Unix time at which the latest certificate of one of its ports expires.
/// A certificate that is not verified is left out, since its expiry has no effect.
pub fn list_certificate_expiry_times() -> BTreeMap<String, i64> {
    let mut earliest_times = BTreeMap::new();
    for ((host, _), &(time, _)) in EXPIRY_TIMES.lock().iter() {
        let earliest_time = earliest_times.entry(host.clone()).or_insert(time);
        *earliest_time = time.min(*earliest_time);
    }
    earliest_times
}

/// Returns true if the caller should open a new connection to `host` at `port`, and starts the next interval.
pub(crate) fn claim_certificate_check(host: &str, port: u16) -> bool {
    let mut times = EXPIRY_TIMES.lock();
    let Some((_, checked_at)) = times.get_mut(&(host.into(), port)) else { return false };
    let is_due = checked_at.elapsed() >= CHECK_INTERVAL;
    if is_due {
        *checked_at = Instant::now();
    }
    is_due
}

pub(crate) fn create_config_builder(
    trusted_certificates: Certificates,
    verification: Verification,
    options: Options,
    port: u16,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let options = Options { on_verified: Some(Box::new(ExpiryRecorder { port })), ..options };
    leafsign_trust::create_builder_with(trusted_certificates, verification, provider, options)
}

#[derive(Debug)]
struct ExpiryRecorder {
    port: u16,
}

impl CertificateObserver for ExpiryRecorder {
    fn record_certificate(&self, host: &ServerName<'_>, certificate: &CertificateDer<'_>) {
        if let Ok((_, certificate)) = x509_parser::parse_x509_certificate(certificate) {
            let expiry_time = certificate.validity().not_after.timestamp();
            EXPIRY_TIMES
                .lock()
                .insert((host.to_str().into_owned(), self.port), (expiry_time, Instant::now()));
        }
    }
}
