//! The settings of a connection, from the URL, the environment and files, as libpq finds them.
//!
//! Unlike libpq, every `sslmode` but `disable` authenticates a server on another machine.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use leafsign_trust::Verification;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::password_file::find_password;
use crate::certificates::create_config_builder;
use crate::store_url::{Database, SSL_MODES};

/// Loaded for each connection, so a new password or certificate needs no restart.
#[derive(Clone)]
pub(super) struct ConnectConfig {
    pub postgres: tokio_postgres::Config,
    pub tls: MakeRustlsConnect,
    /// Why `postgres` has no password. The server may not require one.
    pub missing_password_cause: Option<String>,
}

impl ConnectConfig {
    pub fn load(database: &Database) -> Result<Self, String> {
        let mut postgres = (*database.config).clone();
        if let (None, Ok(user)) = (postgres.get_user(), env::var("PGUSER")) {
            postgres.user(user);
        }
        let password = env::var("PGPASSWORD").ok().filter(|password| !password.is_empty());
        let password = password.map(Ok).unwrap_or_else(|| {
            let path =
                get_setting(database, "passfile").map_or(get_home_path(".pgpass"), PathBuf::from);
            let host = if database.is_unix_socket() { "localhost" } else { &database.host };
            let user = postgres.get_user().unwrap_or_default();
            find_password(&path, [host, &database.port.to_string(), &database.name, user]).map_err(
                |problem| format!("PGPASSWORD is not set, and {}: {problem}", path.display()),
            )
        });
        if let Ok(password) = &password {
            postgres.password(password);
        }
        let (ssl_mode, tls) = load_tls_config(database)?;
        postgres.ssl_mode(ssl_mode);
        Ok(Self {
            postgres,
            tls: MakeRustlsConnect::new(tls),
            missing_password_cause: password.err(),
        })
    }
}

fn load_tls_config(database: &Database) -> Result<(SslMode, rustls::ClientConfig), String> {
    let default_root_path = get_home_path(".postgresql/root.crt");
    let root = get_setting(database, "sslrootcert")
        .or_else(|| default_root_path.exists().then(|| default_root_path.display().to_string()));
    let uses_system_roots = root.as_deref() == Some("system");
    let default_mode = if uses_system_roots { "verify-full" } else { "prefer" };
    let mode = get_setting(database, "sslmode").unwrap_or(default_mode.into());
    let optional_verification =
        if root.is_some() { Verification::Chain } else { Verification::None };
    let (ssl_mode, verification) = match &*mode {
        _ if database.is_unix_socket() && database.is_local() => {
            (SslMode::Disable, Verification::None)
        }
        "disable" => (SslMode::Disable, Verification::None),
        "verify-full" => (SslMode::Require, Verification::Full),
        // Anyone can obtain a certificate for some name from a public CA.
        _ if uses_system_roots => return Err("sslrootcert=system needs sslmode=verify-full".into()),
        "verify-ca" if root.is_none() => return Err("sslmode=verify-ca needs sslrootcert".into()),
        "allow" | "prefer" | "require" if !database.is_local() => (
            SslMode::Require,
            if root.is_some() { Verification::Chain } else { Verification::Full },
        ),
        "verify-ca" | "require" => (SslMode::Require, optional_verification),
        "allow" | "prefer" => (SslMode::Prefer, optional_verification),
        _ => return Err(format!("PGSSLMODE is {mode:?}, not one of {}", SSL_MODES.join(", "))),
    };
    let certificates = match root.filter(|_| !uses_system_roots) {
        _ if verification == Verification::None => Vec::new(),
        Some(path) => load_certificates("sslrootcert", &path)?,
        None => leafsign_trust::load_system_certificates()
            .map_err(|error| format!("{error}; set sslrootcert"))?,
    };
    let builder = create_config_builder(certificates, verification, database.port);
    let mut config = match (get_setting(database, "sslcert"), get_setting(database, "sslkey")) {
        (None, None) => builder.with_no_client_auth(),
        (Some(certificate_path), Some(key_path)) => {
            let format_error =
                |error: &dyn std::error::Error| format!("sslkey {key_path}: {error}");
            let key =
                PrivateKeyDer::from_pem_file(&key_path).map_err(|error| format_error(&error))?;
            let certificates = load_certificates("sslcert", &certificate_path)?;
            let key = builder.crypto_provider().key_provider.load_private_key(key);
            let certified_key =
                CertifiedKey::new(certificates, key.map_err(|error| format_error(&error))?);
            // rustls cannot parse a certificate of X.509 version 1, which the server accepts.
            if let Err(
                error @ rustls::Error::InconsistentKeys(rustls::InconsistentKeys::KeyMismatch),
            ) = certified_key.keys_match()
            {
                return Err(format_error(&error));
            }
            builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certified_key)))
        }
        _ => return Err("set both sslcert and sslkey, or neither".into()),
    };
    // `sslnegotiation=direct` requires it.
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok((ssl_mode, config))
}

fn load_certificates(parameter: &str, path: &str) -> Result<leafsign_trust::Certificates, String> {
    leafsign_trust::load_certificates(Path::new(path))
        .map_err(|error| format!("{parameter} {path}: {error}"))
}

/// Returns the URL's parameter, such as `sslmode`, or else its variable, such as `PGSSLMODE`.
fn get_setting(database: &Database, name: &str) -> Option<String> {
    let get_variable = || env::var(format!("PG{}", name.to_uppercase())).ok();
    database.parameters.get(name).cloned().or_else(get_variable).filter(|value| !value.is_empty())
}

fn get_home_path(name: &str) -> PathBuf {
    env::home_dir().unwrap_or_default().join(name)
}
