//! A node's certificate, key and trust, reloaded when their files change.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use leafsign_process::config::{RELOAD_INTERVAL, read_text, resolve_path};
use leafsign_protocol::operator::RevokedCertificates;
use parking_lot::{Mutex, RwLock};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cipher_suite::list_cipher_suites;
use crate::revocation::{
    RevocationVerifier, load_revocations, parse_revocations, save_revocations,
};
use crate::versions::{CONTROL_PROTOCOL_NAME, SUPPORTED_VERSIONS, list_protocol_names};
use crate::{CertificateInfo, Role};

/// In a node's data directory: every revocation that it has ever enforced. The ledger
/// would take a file at the top level for its own data.
const REVOCATIONS_FILE: &str = "tls/revocations.toml";

/// The `[tls]` table of a configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authority's certificate, optionally followed by its revocation list.
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// A file of [`TlsFiles`] that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("`{field}` ({}): {problem}", path.display())]
pub struct CredentialsError {
    field: &'static str,
    path: PathBuf,
    problem: String,
}

/// The contents of [`TlsFiles`]. Changed files take effect within a second, once they are valid.
/// A revocation stays in force when a later `ca_file` lacks it.
pub struct Credentials {
    snapshot: RwLock<Arc<Snapshot>>,
    /// From [`Self::set_logged_revocations`].
    logged_revocations: Mutex<Arc<[RevokedCertificates]>>,
}

/// One consistent version of the files.
pub(crate) struct Snapshot {
    pub client_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    certified_key: Arc<CertifiedKey>,
    info: CertificateInfo,
    revocations: Arc<RevokedCertificates>,
}

/// The contents of the file at `path`, which only a node has.
struct SavedRevocations {
    path: Option<PathBuf>,
    /// `None` while the file is damaged.
    revocations: Option<RevokedCertificates>,
}

#[derive(PartialEq)]
struct FileContents {
    ca: String,
    certificate: String,
    key: Zeroizing<String>,
}

impl TlsFiles {
    /// Makes the paths relative to the directory of `config_path`.
    pub fn resolve_paths(&mut self, config_path: &Path) {
        for path in [&mut self.ca_file, &mut self.certificate_file, &mut self.key_file] {
            resolve_path(config_path, path);
        }
    }

    fn fail_ca(&self, problem: impl ToString) -> CredentialsError {
        CredentialsError::new("tls.ca_file", &self.ca_file, problem)
    }

    fn fail_certificate(&self, problem: impl ToString) -> CredentialsError {
        CredentialsError::new("tls.certificate_file", &self.certificate_file, problem)
    }

    fn fail_key(&self, problem: impl ToString) -> CredentialsError {
        CredentialsError::new("tls.key_file", &self.key_file, problem)
    }

    fn read_contents(&self) -> Result<FileContents, CredentialsError> {
        Ok(FileContents {
            ca: read_text(&self.ca_file).map_err(|error| self.fail_ca(error.message))?,
            certificate: read_text(&self.certificate_file)
                .map_err(|error| self.fail_certificate(error.message))?,
            key: read_text(&self.key_file).map_err(|error| self.fail_key(error.message))?.into(),
        })
    }
}

impl CredentialsError {
    fn new(field: &'static str, path: &Path, problem: impl ToString) -> Self {
        Self { field, path: path.to_owned(), problem: problem.to_string() }
    }
}

impl SavedRevocations {
    /// A replica replaces a damaged file, since the ledger has its contents. A signer would trust a
    /// revoked replica until it reaches another.
    fn load(data_dir: &Path, role: Role) -> Result<Self, CredentialsError> {
        let path = data_dir.join(REVOCATIONS_FILE);
        let revocations = match (load_revocations(&path), role) {
            (Ok(revocations), _) => Some(revocations),
            (Err(error), Role::Replica(_)) => {
                tracing::warn!(path = %path.display(), error, "replacing the damaged file");
                None
            }
            (Err(error), _) => {
                let problem =
                    format!("{error}; install the current `tls.ca_file`, and delete this file");
                return Err(CredentialsError::new("data_dir", &path, problem));
            }
        };
        Ok(Self { path: Some(path), revocations })
    }

    fn update(&mut self, revocations: &RevokedCertificates) -> Result<(), CredentialsError> {
        let is_outdated =
            |saved: &RevokedCertificates| !revocations.is_empty() && saved != revocations;
        if let Some(path) = &self.path
            && self.revocations.as_ref().is_none_or(is_outdated)
        {
            save_revocations(revocations, path)
                .map_err(|error| CredentialsError::new("data_dir", path, error))?;
            self.revocations = Some(revocations.clone());
        }
        Ok(())
    }
}

impl Credentials {
    /// Loads `files`, and watches them until the result is dropped.
    pub fn load(files: &TlsFiles) -> Result<Arc<Self>, CredentialsError> {
        let revocations = Some(RevokedCertificates::default());
        Self::load_and_watch(files, SavedRevocations { path: None, revocations })
    }

    fn load_and_watch(
        files: &TlsFiles,
        mut saved: SavedRevocations,
    ) -> Result<Arc<Self>, CredentialsError> {
        let contents = files.read_contents()?;
        let snapshot = Snapshot::parse(files, &contents, saved.revocations.as_slice())?;
        snapshot.verify_own_certificate(files)?;
        // A revocation takes effect even while it cannot be saved. The watcher tries again.
        if let Err(error) = saved.update(&snapshot.revocations) {
            tracing::warn!(%error, "cannot save the revocations");
        }
        let credentials = Arc::new(Self {
            snapshot: RwLock::new(Arc::new(snapshot)),
            logged_revocations: Mutex::default(),
        });
        let (watched, files) = (Arc::downgrade(&credentials), files.clone());
        std::thread::spawn(move || watch_files(&watched, &files, contents, saved));
        Ok(credentials)
    }

    /// Like [`Self::load`], and refuses a certificate that is not for `expected`, which peers would
    /// refuse or misread.
    pub fn load_for_role(files: &TlsFiles, expected: Role) -> Result<Arc<Self>, CredentialsError> {
        Self::load(files)?.check_role(files, expected)
    }

    /// Like [`Self::load_for_role`], and keeps the revocations in `data_dir` across restarts.
    pub fn load_for_node(
        files: &TlsFiles,
        expected: Role,
        data_dir: &Path,
    ) -> Result<Arc<Self>, CredentialsError> {
        Self::load_and_watch(files, SavedRevocations::load(data_dir, expected)?)?
            .check_role(files, expected)
    }

    pub fn check_role(
        self: Arc<Self>,
        files: &TlsFiles,
        expected: Role,
    ) -> Result<Arc<Self>, CredentialsError> {
        let role = self.get_role();
        if role != expected {
            return Err(
                files.fail_certificate(format!("it is for {role}; use the one for {expected}"))
            );
        }
        Ok(self)
    }

    /// Returns the time at which the current certificate expires.
    pub fn get_expiry(&self) -> SystemTime {
        self.get_snapshot().info.expiry
    }

    /// Returns the public key of the cluster's certificate authority, in hexadecimal.
    pub fn get_authority_key(&self) -> String {
        self.get_snapshot().revocations.authority.clone()
    }

    /// Returns the role that peers see.
    pub fn get_role(&self) -> Role {
        self.get_snapshot().info.role
    }

    /// Adds those of `revocations` that belong to the authority of `tls.ca_file`, within a second.
    pub fn set_logged_revocations(&self, revocations: Arc<[RevokedCertificates]>) {
        *self.logged_revocations.lock() = revocations;
    }

    /// Like [`Self::set_logged_revocations`], and keeps the earlier ones, which a lagging replica lacks.
    pub fn add_revocations(&self, added: &RevokedCertificates) {
        added.merge_into(&mut self.logged_revocations.lock());
    }

    /// Returns whether `peer` is revoked, also by a logged revocation that TLS does not enforce yet.
    pub(crate) fn is_revoked(&self, peer: &CertificateInfo) -> bool {
        let (enforced, logged) = (self.get_revocations(), self.logged_revocations.lock().clone());
        let logged = logged.iter().filter(|logged| logged.authority == enforced.authority);
        logged.chain([&*enforced]).any(|revoked| peer.is_revoked(revoked))
    }

    /// Returns the revocations in force.
    pub fn get_revocations(&self) -> Arc<RevokedCertificates> {
        self.get_snapshot().revocations.clone()
    }

    /// Calls `on_change` with the revocations in force, now and whenever they may have changed.
    pub async fn follow_revocations(
        &self,
        on_change: impl Fn(Arc<RevokedCertificates>),
    ) -> std::convert::Infallible {
        loop {
            let revocations = self.get_revocations();
            on_change(revocations.clone());
            while Arc::ptr_eq(&revocations, &self.get_snapshot().revocations) {
                tokio::time::sleep(RELOAD_INTERVAL).await;
            }
        }
    }

    /// Unlike a `tls.ca_file`, the ledger can revoke this node's own certificate.
    fn add_logged_revocations(&self, files: &TlsFiles, loaded: &FileContents) {
        let (earlier, logged) = (self.get_snapshot(), self.logged_revocations.lock().clone());
        let mut revocations = (*earlier.revocations).clone();
        logged.iter().for_each(|logged| _ = revocations.merge(logged));
        if revocations != *earlier.revocations {
            let snapshot = Snapshot::parse(files, loaded, &[revocations]);
            *self.snapshot.write() = Arc::new(snapshot.expect("`loaded` has been parsed before"));
            tracing::info!("added the ledger's certificate revocations to those of `tls.ca_file`");
        }
    }

    pub(crate) fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.read().clone()
    }

    /// Returns once `peer`, an accepted certificate, has expired, or changed files reject it.
    pub(crate) async fn wait_for_rejection(&self, peer: &CertificateDer<'_>) -> rustls::Error {
        let expiry =
            CertificateInfo::parse(peer).map_or(SystemTime::UNIX_EPOCH, |info| info.expiry);
        let mut checked = Weak::new();
        loop {
            let snapshot = self.get_snapshot();
            if (!checked.ptr_eq(&Arc::downgrade(&snapshot)) || SystemTime::now() > expiry)
                && let Err(error) = snapshot.verify_certificate(peer)
            {
                return error;
            }
            checked = Arc::downgrade(&snapshot);
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _client_hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.snapshot.read().certified_key.clone())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Credentials").field(&self.get_snapshot().info).finish()
    }
}

impl Snapshot {
    fn parse(
        files: &TlsFiles,
        contents: &FileContents,
        earlier: &[RevokedCertificates],
    ) -> Result<Self, CredentialsError> {
        let provider = create_link_provider();
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(contents.ca.as_bytes()) {
            let certificate = certificate.map_err(|error| files.fail_ca(error))?;
            roots.add(certificate).map_err(|error| files.fail_ca(error))?;
        }
        let roots = Arc::new(roots);
        let mut revocations =
            parse_revocations(&contents.ca).map_err(|error| files.fail_ca(error))?;
        earlier.iter().for_each(|earlier| _ = revocations.merge(earlier));
        let revocations = Arc::new(revocations);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| files.fail_ca(error))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| files.fail_ca(error))?;
        let verifier =
            Arc::new(RevocationVerifier { inner: verifier, revocations: revocations.clone() });
        let server_verifier =
            RevocationVerifier { inner: server_verifier, revocations: revocations.clone() };

        let certificate = CertificateDer::from_pem_slice(contents.certificate.as_bytes())
            .map_err(|error| files.fail_certificate(format!("no PEM certificate: {error}")))?;
        let info =
            CertificateInfo::parse(&certificate).map_err(|error| files.fail_certificate(error))?;
        // The PEM error is left out, since it can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(contents.key.as_bytes())
            .map_err(|_| files.fail_key("no PEM private key"))?;
        let certified_key = CertifiedKey::from_der(vec![certificate], key, &provider)
            .map(Arc::new)
            .map_err(|error| files.fail_key(format!("not the certificate's key: {error}")))?;
        let resolver = Arc::new(SingleCertAndKey::from(certified_key.clone()));

        // Resumption is off, so that every connection verifies its peer against the current files.
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("aws-lc-rs supports TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(resolver.clone());
        server_config.send_tls13_tickets = 0;
        server_config.ignore_client_order = true;
        server_config.alpn_protocols = list_protocol_names(SUPPORTED_VERSIONS);
        server_config.alpn_protocols.push(CONTROL_PROTOCOL_NAME.into());
        let mut client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("aws-lc-rs supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(server_verifier))
            .with_client_cert_resolver(resolver);
        client_config.resumption = Resumption::disabled();
        client_config.alpn_protocols = list_protocol_names(SUPPORTED_VERSIONS);
        let (client_config, server_config) = (client_config.into(), server_config.into());
        Ok(Self { client_config, server_config, verifier, certified_key, info, revocations })
    }

    /// Every role's certificate is valid for client authentication, so one verifier checks all.
    fn verify_certificate(&self, certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        self.verifier.verify_client_cert(certificate, &[], UnixTime::now()).map(|_| ())
    }

    fn verify_own_certificate(&self, files: &TlsFiles) -> Result<(), CredentialsError> {
        self.verify_certificate(&self.certified_key.cert[0]).map_err(|error| {
            files.fail_certificate(format!(
                "`tls.ca_file`, or a revocation that this node has saved, rejects it ({error}); \
                 check this machine's clock, or install a current certificate from `leafsign cluster init --renew`"
            ))
        })
    }
}

/// Seeds travel on links, and a recording must stay secret for the life of a key, so links accept
/// only the hybrid post-quantum key exchange.
fn create_link_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
    let cipher_suites = list_cipher_suites();
    Arc::new(CryptoProvider { kx_groups, cipher_suites, ..aws_lc_rs::default_provider() })
}

fn watch_files(
    credentials: &Weak<Credentials>,
    files: &TlsFiles,
    mut loaded: FileContents,
    mut saved: SavedRevocations,
) {
    let mut last_error = String::new();
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(credentials) = credentials.upgrade() else { return };
        let result = files.read_contents().and_then(|contents| {
            if contents == loaded {
                return Ok(());
            }
            let earlier = credentials.get_snapshot().revocations.clone();
            let snapshot = Snapshot::parse(files, &contents, std::slice::from_ref(&earlier))?;
            snapshot.verify_own_certificate(files)?;
            if snapshot.info.role != credentials.get_role() {
                return Err(files.fail_certificate(format!("it is for {}", snapshot.info.role)));
            }
            *credentials.snapshot.write() = Arc::new(snapshot);
            loaded = contents;
            tracing::info!("reloaded the TLS files");
            Ok(())
        });
        credentials.add_logged_revocations(files, &loaded);
        // A revocation takes effect even while it cannot be saved.
        let result = result.and(saved.update(&credentials.get_snapshot().revocations));
        let error = result.err().map(|error| error.to_string()).unwrap_or_default();
        if !error.is_empty() && error != last_error {
            tracing::warn!(error, "keeping the previous TLS files or saved revocations");
        }
        last_error = error;
    }
}
