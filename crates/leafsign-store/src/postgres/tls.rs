//! The TLS settings of a connection.
//!
//! Unlike libpq, every `sslmode` but `disable` authenticates a server on another machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leafsign_trust::{Certificates, Options, RevocationLists, Verification};
use rustls::client::ResolvesClientCert;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::{self, PemObject};
use rustls::sign::CertifiedKey;
use rustls::version::{TLS12, TLS13};
use tokio_postgres::config::SslMode;

use super::settings::Settings;
use super::socket::{find_tcp_host, get_port};
use crate::certificates::{create_config_builder, load_system_certificates};
use crate::store_url::is_local;

pub(super) struct TlsConfig {
    pub mode: SslMode,
    pub client: rustls::ClientConfig,
    pub client_certificate: Arc<ClientCertificate>,
}

#[derive(Debug)]
pub(super) struct ClientCertificate {
    key: Option<Arc<CertifiedKey>>,
    is_sent: AtomicBool,
}

impl TlsConfig {
    pub fn load(settings: &Settings) -> Result<Self, String> {
        let root_path = settings.get_path("sslrootcert", ".postgresql/root.crt");
        let (mode, verification, uses_root_file) = choose_mode(settings, &root_path)?;
        let mut options = Options::default();
        let certificates = match verification {
            Verification::None => Vec::new(),
            _ if uses_root_file => {
                options.revocation_lists = load_revocation_lists(settings)?;
                load_certificates("sslrootcert", &root_path)?
            }
            _ => load_system_certificates().map_err(|error| format!("{error}; set sslrootcert"))?,
        };
        let has_version =
            |name, version: &str| settings.get_text(name).is_some_and(|it| it.ends_with(version));
        options.protocol_versions = match (
            has_version("ssl_min_protocol_version", "1.3"),
            has_version("ssl_max_protocol_version", "1.2"),
        ) {
            (true, true) => return Err("ssl_min_protocol_version exceeds the maximum".into()),
            (true, false) => vec![&TLS13],
            (false, true) => vec![&TLS12],
            (false, false) => vec![&TLS13, &TLS12],
        };
        let builder =
            create_config_builder(certificates, verification, options, get_port(settings));
        let key = match mode {
            SslMode::Disable => None,
            _ => load_client_key(settings, builder.crypto_provider())?.map(Arc::new),
        };
        let client_certificate = Arc::new(ClientCertificate { key, is_sent: false.into() });
        let mut client = builder.with_client_cert_resolver(client_certificate.clone());
        // `sslnegotiation=direct` requires it.
        client.alpn_protocols = vec![b"postgresql".to_vec()];
        client.enable_sni = settings.get_number("sslsni") != Some(0);
        Ok(Self { mode, client, client_certificate })
    }
}

impl ClientCertificate {
    pub fn is_sent(&self) -> bool {
        self.is_sent.load(Ordering::Relaxed)
    }
}

impl ResolvesClientCert for ClientCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[rustls::SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.is_sent.store(self.key.is_some(), Ordering::Relaxed);
        self.key.clone()
    }

    fn has_certs(&self) -> bool {
        self.key.is_some()
    }
}

/// Also returns whether the trusted certificates are those of `root_path`, and not the system's.
fn choose_mode(
    settings: &Settings,
    root_path: &Path,
) -> Result<(SslMode, Verification, bool), String> {
    let root = settings.get_text("sslrootcert");
    let uses_system_roots = root == Some("system");
    let has_root_file = !uses_system_roots && root_path.exists();
    let is_root_file_named = !uses_system_roots && (root.is_some() || has_root_file);
    let default_mode = if uses_system_roots { "verify-full" } else { "prefer" };
    let is_local = is_local(settings.get_text("host"), settings.get_text("hostaddr"));
    let local_verification = if has_root_file { Verification::Chain } else { Verification::None };
    let (mode, verification) = match settings.get_text("sslmode").unwrap_or(default_mode) {
        _ if find_tcp_host(settings).is_none() => (SslMode::Disable, Verification::None),
        "disable" => (SslMode::Disable, Verification::None),
        "verify-full" if is_root_file_named => (SslMode::Require, Verification::Libpq),
        "verify-full" => (SslMode::Require, Verification::Full),
        // Anyone can obtain a certificate for some name from a public CA.
        _ if uses_system_roots => return Err("sslrootcert=system needs sslmode=verify-full".into()),
        "verify-ca" if !is_root_file_named => {
            return Err("sslmode=verify-ca needs sslrootcert".into());
        }
        "verify-ca" => (SslMode::Require, Verification::Chain),
        _ if !is_local && is_root_file_named => (SslMode::Require, Verification::Chain),
        _ if !is_local => (SslMode::Require, Verification::Full),
        "require" => (SslMode::Require, local_verification),
        _ => (SslMode::Prefer, local_verification),
    };
    Ok((mode, verification, is_root_file_named))
}

/// As in libpq, a file or a directory that does not exist has no lists.
fn load_revocation_lists(settings: &Settings) -> Result<RevocationLists, String> {
    let directory = settings.get_text("sslcrldir");
    let entries = directory.and_then(|path| std::fs::read_dir(path).ok()).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.flatten().map(|entry| entry.path()));
    // `openssl rehash` names the lists HASH.r0, HASH.r1 and so on.
    paths.retain(|path| path.extension().is_some_and(|it| it.as_encoded_bytes().starts_with(b"r")));
    if directory.is_none() || settings.get_text("sslcrl").is_some() {
        paths.push(settings.get_path("sslcrl", ".postgresql/root.crl"));
    }
    let load_file = |path: PathBuf| {
        leafsign_trust::load_revocation_lists(&path)
            .map_err(|error| format!("sslcrl {}: {error}", path.display()))
    };
    let lists = paths.into_iter().filter(|path| path.is_file()).map(load_file);
    Ok(lists.collect::<Result<Vec<_>, _>>()?.concat())
}

/// As in libpq, a certificate file that does not exist means that the client has none.
fn load_client_key(
    settings: &Settings,
    provider: &CryptoProvider,
) -> Result<Option<CertifiedKey>, String> {
    let certificate_path = settings.get_path("sslcert", ".postgresql/postgresql.crt");
    if settings.get_text("sslcertmode") == Some("disable") || !certificate_path.exists() {
        return Ok(None);
    }
    let certificates = load_certificates("sslcert", &certificate_path)?;
    let key_path = settings.get_path("sslkey", ".postgresql/postgresql.key");
    let load_key = || -> Result<_, Box<dyn std::error::Error>> {
        let bytes = std::fs::read(&key_path)?;
        let key = match PrivateKeyDer::from_pem_slice(&bytes) {
            Err(pem::Error::NoItemsFound) => PrivateKeyDer::try_from(bytes)
                .map_err(|_| "it has no unencrypted private key in PEM or DER")?,
            result => result?,
        };
        let key = CertifiedKey::new(certificates, provider.key_provider.load_private_key(key)?);
        // rustls cannot parse a certificate of X.509 version 1, which the server accepts.
        match key.keys_match() {
            Err(error @ rustls::Error::InconsistentKeys(rustls::InconsistentKeys::KeyMismatch)) => {
                Err(error.into())
            }
            _ => Ok(Some(key)),
        }
    };
    load_key().map_err(|error| format!("sslkey {}: {error}", key_path.display()))
}

fn load_certificates(parameter: &str, path: &Path) -> Result<Certificates, String> {
    leafsign_trust::load_certificates(path)
        .map_err(|error| format!("{parameter} {}: {error}", path.display()))
}
