//! Verification of TLS servers, with the results that curl and libpq give.
//!
//! rustls refuses a server certificate that is itself a CA certificate. OpenSSL accepts it, and
//! `openssl req -x509` creates such certificates by default.

mod chain;
mod cluster;
mod legacy;
mod revocation;

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{
    WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore,
    SignatureScheme, SupportedProtocolVersion,
};

pub use self::cluster::ClusterRevocations;
pub use self::revocation::{RevocationLists, load_revocation_lists};

pub type Certificates = Vec<CertificateDer<'static>>;

/// Receives each certificate that a configuration has verified.
pub trait CertificateObserver: std::fmt::Debug + Send + Sync {
    fn record_certificate(&self, host: &ServerName<'_>, certificate: &CertificateDer<'_>);
}

/// Which properties of a server's certificate are verified.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verification {
    /// The chain to a trusted certificate, and the host name.
    Full,
    /// The same, by the wider rules for names of libpq's `sslmode=verify-full`.
    Libpq,
    /// Only the chain, as with libpq's `sslmode=verify-ca`.
    Chain,
    /// Nothing, so the connection is encrypted but the server is not authenticated.
    None,
}

#[derive(Debug, Default)]
pub struct Options {
    pub on_verified: Option<Box<dyn CertificateObserver>>,
    pub revocation_lists: RevocationLists,
    pub cluster_revocations: ClusterRevocations,
    /// Empty for rustls's defaults.
    pub protocol_versions: Vec<&'static SupportedProtocolVersion>,
}

/// Returns the certificates of the PEM file at `path`, of which there is at least one.
pub fn load_certificates(path: &Path) -> io::Result<Certificates> {
    parse_certificates(&std::fs::read(path)?)
}

/// Returns the certificates in `pem`, of which there is at least one.
pub fn parse_certificates(pem: &[u8]) -> io::Result<Certificates> {
    let pem = pem.strip_prefix(b"\xef\xbb\xbf").unwrap_or(pem);
    let certificates: Result<Certificates, _> = CertificateDer::pem_slice_iter(pem).collect();
    let certificates = certificates.map_err(io::Error::other)?;
    if create_root_store(&certificates).is_empty() {
        return Err(io::Error::other("contains no PEM certificate"));
    }
    Ok(certificates)
}

/// Returns the system's certificates, or those that `SSL_CERT_FILE` and `SSL_CERT_DIR` name.
pub fn load_system_certificates() -> io::Result<Certificates> {
    let result = rustls_native_certs::load_native_certs();
    if result.certs.is_empty() {
        let cause = result.errors.first().map(|error| format!(" ({error})")).unwrap_or_default();
        return Err(io::Error::other(format!(
            "the system's trust store has no certificate{cause}"
        )));
    }
    Ok(result.certs)
}

/// Starts a client configuration that trusts exactly `trusted_certificates`.
pub fn create_config_builder(
    trusted_certificates: Certificates,
    verification: Verification,
    provider: CryptoProvider,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    create_builder_with(trusted_certificates, verification, provider, Options::default())
}

/// Like [`create_config_builder`], with `options`.
pub fn create_builder_with(
    trusted_certificates: Certificates,
    verification: Verification,
    provider: CryptoProvider,
    options: Options,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let versions = match &options.protocol_versions[..] {
        [] => rustls::DEFAULT_VERSIONS.to_vec(),
        versions => versions.to_vec(),
    };
    let verifier =
        Verifier { options, ..Verifier::new(trusted_certificates, verification, &provider) };
    ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&versions)
        .expect("the provider supports every protocol version")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
}

fn create_root_store(certificates: &Certificates) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates.iter().cloned());
    roots
}

#[derive(Debug)]
struct Verifier {
    roots: RootCertStore,
    trusted_certificates: Certificates,
    verification: Verification,
    algorithms: WebPkiSupportedAlgorithms,
    options: Options,
}

impl Verifier {
    fn new(
        trusted_certificates: Certificates,
        verification: Verification,
        provider: &CryptoProvider,
    ) -> Self {
        let roots = create_root_store(&trusted_certificates);
        let algorithms = provider.signature_verification_algorithms;
        Self { roots, trusted_certificates, verification, algorithms, options: Options::default() }
    }

    fn verify_chain(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let (trusted, algorithms) = (&self.trusted_certificates, self.algorithms.all);
        let result = ParsedCertificate::try_from(certificate).and_then(|parsed| {
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.roots,
                intermediates,
                now,
                algorithms,
            )
        });
        let is_ca = |parsed: x509_parser::certificate::X509Certificate<'_>| parsed.is_ca();
        let is_refused_form = || {
            legacy::parse_version_1(certificate).is_some()
                || legacy::parse_certificate(certificate).is_some_and(is_ca)
                || trusted.contains(certificate)
        };
        match result {
            Err(_) if is_refused_form() => {
                chain::verify_chain(certificate, intermediates, trusted, now, algorithms)
            }
            result => result,
        }
    }

    fn verify_name(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
    ) -> Result<(), rustls::Error> {
        if let Some(parsed) = legacy::parse_certificate(certificate)
            && match self.verification {
                Verification::Libpq => legacy::has_libpq_name(&parsed, server_name),
                _ => legacy::has_only_common_name(&parsed, server_name),
            }
            && !legacy::is_name_constrained(&parsed, intermediates, &self.trusted_certificates)
        {
            return Ok(());
        }
        if legacy::parse_version_1(certificate).is_some() {
            return Err(CertificateError::NotValidForName.into());
        }
        verify_server_name(&ParsedCertificate::try_from(certificate)?, server_name)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.verification == Verification::None {
            return Ok(ServerCertVerified::assertion());
        }
        self.verify_chain(certificate, intermediates, now)?;
        let issuers = [intermediates, &self.trusted_certificates];
        revocation::check_revocation(certificate, issuers, &self.options.revocation_lists, now)?;
        if self.options.cluster_revocations.contains(certificate) {
            return Err(CertificateError::Revoked.into());
        }
        if self.verification != Verification::Chain {
            self.verify_name(certificate, intermediates, server_name)?;
        }
        if let Some(observer) = &self.options.on_verified {
            observer.record_certificate(server_name, certificate);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let Some(parsed) = legacy::parse_version_1(certificate) else {
            return crypto::verify_tls12_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            );
        };
        let signature = (signature.scheme, signature.signature());
        legacy::verify_tls12_signature(&parsed, message, signature, &self.algorithms)?;
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let Some(parsed) = legacy::parse_version_1(certificate) else {
            return crypto::verify_tls13_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            );
        };
        let key = parsed.public_key().raw.into();
        crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_ca_certificate() -> CertificateDer<'static> {
        let mut params = rcgen::CertificateParams::new(["balancer.test".into()]).unwrap();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(2001, 1, 1);
        params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().into()
    }

    #[test]
    fn accepts_a_common_name_only_without_alternative_names_and_name_constraints() {
        let provider = crypto::aws_lc_rs::default_provider();
        for (common_name, alternative_names, is_constrained, host, is_expected_valid) in [
            ("store.test", &[][..], false, "STORE.test", true),
            ("store.test", &[], false, "other.test", false),
            ("store.test", &["other.test".to_owned()], false, "store.test", false),
            ("store.test", &[], true, "store.test", false),
            ("*.west.test", &[], false, "store.west.test", true),
            ("*.west.test", &[], false, "a.store.west.test", false),
            ("127.0.0.1", &[], false, "127.0.0.1", true),
            ("*.0.0.1", &[], false, "127.0.0.1", false),
        ] {
            let mut params = rcgen::CertificateParams::default();
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            params.name_constraints = is_constrained.then(|| rcgen::NameConstraints {
                permitted_subtrees: vec![rcgen::GeneralSubtree::DnsName("other.test".into())],
                excluded_subtrees: Vec::new(),
            });
            let key = rcgen::KeyPair::generate().unwrap();
            let issuer = rcgen::CertifiedIssuer::self_signed(params, &key).unwrap();
            let mut params = rcgen::CertificateParams::new(alternative_names).unwrap();
            params.distinguished_name.push(rcgen::DnType::CommonName, common_name);
            let certificate = params.signed_by(&key, &issuer).unwrap();
            let verifier = Verifier::new(vec![issuer.der().clone()], Verification::Full, &provider);
            let name = host.try_into().unwrap();
            let result =
                verifier.verify_server_cert(certificate.der(), &[], &name, &[], UnixTime::now());
            assert_eq!(result.is_ok(), is_expected_valid, "{common_name} for {host}: {result:?}");
        }
    }

    #[test]
    fn accepts_a_ca_certificate_as_the_servers_only_if_it_is_trusted_current_and_has_the_name() {
        let (trusted, other) = (create_ca_certificate(), create_ca_certificate());
        let provider = crypto::aws_lc_rs::default_provider();
        for (verification, certificate, name, seconds, is_expected_valid) in [
            (Verification::Full, &trusted, "balancer.test", 900_000_000, true),
            (Verification::Full, &trusted, "balancer.test", 1_000_000_000, false),
            (Verification::Full, &trusted, "other.test", 900_000_000, false),
            (Verification::Full, &other, "balancer.test", 900_000_000, false),
            (Verification::Chain, &trusted, "other.test", 900_000_000, true),
            (Verification::Chain, &other, "balancer.test", 900_000_000, false),
            (Verification::None, &other, "other.test", 1_000_000_000, true),
        ] {
            let verifier = Verifier::new(vec![trusted.clone()], verification, &provider);
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            let result =
                verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], now);
            assert_eq!(result.is_ok(), is_expected_valid, "{name} at {seconds}: {result:?}");
        }
    }
}
