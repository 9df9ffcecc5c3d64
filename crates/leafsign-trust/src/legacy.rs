//! The certificates that OpenSSL accepts and webpki does not. PostgreSQL's manual creates both kinds:
//! those of X.509 version 1, and those that name their host only in the subject's common name.

use std::net::IpAddr;

use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer};
use rustls::{CertificateError, Error, SignatureScheme};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Version};

pub(crate) fn parse_certificate<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    X509Certificate::from_der(der).ok().map(|(_, certificate)| certificate)
}

pub(crate) fn parse_version_1<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    parse_certificate(der).filter(|certificate| {
        certificate.version() == X509Version::V1 && certificate.extensions().is_empty()
    })
}

/// Verifies a handshake of TLS 1.2, in which a scheme can stand for several algorithms.
pub(crate) fn verify_tls12_signature(
    certificate: &X509Certificate<'_>,
    message: &[u8],
    (scheme, signature): (SignatureScheme, &[u8]),
    algorithms: &WebPkiSupportedAlgorithms,
) -> Result<(), Error> {
    let is_valid = algorithms.mapping.iter().any(|(known_scheme, algorithms)| {
        *known_scheme == scheme && is_signature_valid(certificate, algorithms, message, signature)
    });
    if is_valid { Ok(()) } else { Err(CertificateError::BadSignature.into()) }
}

/// Returns whether `certificate` has no alternative names, and its common name matches `server_name`.
pub(crate) fn has_only_common_name(
    certificate: &X509Certificate<'_>,
    server_name: &ServerName<'_>,
) -> bool {
    matches!(certificate.subject_alternative_name(), Ok(None))
        && has_common_name(certificate, server_name)
}

/// Returns whether libpq accepts `certificate` for `server_name`. It compares an address with the DNS
/// names too, and uses the common name unless an alternative name is of the same kind as `server_name`.
pub(crate) fn has_libpq_name(
    certificate: &X509Certificate<'_>,
    server_name: &ServerName<'_>,
) -> bool {
    let Ok(extension) = certificate.subject_alternative_name() else { return false };
    let mut names = extension.iter().flat_map(|extension| &extension.value.general_names);
    let address = server_name.to_str().parse::<IpAddr>().ok();
    let is_match = |name: &GeneralName<'_>| match (name, address) {
        (GeneralName::DNSName(name), _) => is_name_match(name, server_name),
        (GeneralName::IPAddress(bytes), Some(IpAddr::V4(address))) => **bytes == address.octets(),
        (GeneralName::IPAddress(bytes), Some(IpAddr::V6(address))) => **bytes == address.octets(),
        _ => false,
    };
    let is_same_kind = |name: &GeneralName<'_>| match address {
        Some(_) => matches!(name, GeneralName::IPAddress(_)),
        None => matches!(name, GeneralName::DNSName(_)),
    };
    names.clone().any(is_match)
        || (!names.any(is_same_kind) && has_common_name(certificate, server_name))
}

fn has_common_name(certificate: &X509Certificate<'_>, server_name: &ServerName<'_>) -> bool {
    let name = certificate.subject().iter_common_name().next();
    name.is_some_and(|name| name.as_str().is_ok_and(|name| is_name_match(name, server_name)))
}

/// A wildcard stands for the first label of a host name.
fn is_name_match(name: &str, server_name: &ServerName<'_>) -> bool {
    let host = server_name.to_str();
    let parent_domain =
        host.split_once('.').filter(|_| matches!(server_name, ServerName::DnsName(_)));
    match name.strip_prefix("*.") {
        Some(domain) => {
            parent_domain.is_some_and(|(_, parent)| parent.eq_ignore_ascii_case(domain))
        }
        None => name.eq_ignore_ascii_case(&host),
    }
}

/// Returns whether a possible issuer of `certificate` or of its `intermediates` has name constraints,
/// which webpki does not apply to a common name.
pub(crate) fn is_name_constrained(
    certificate: &X509Certificate<'_>,
    intermediates: &[CertificateDer<'_>],
    trusted_certificates: &[CertificateDer<'_>],
) -> bool {
    let Some(intermediates) =
        intermediates.iter().map(parse_certificate).collect::<Option<Vec<_>>>()
    else {
        return true;
    };
    let is_issuer = |root: &X509Certificate<'_>| {
        let mut chain = intermediates.iter().map(|issued| issued.issuer().as_raw());
        let name = root.subject().as_raw();
        certificate.issuer().as_raw() == name || chain.any(|issuer_name| issuer_name == name)
    };
    intermediates.iter().any(has_name_constraints)
        || trusted_certificates.iter().any(|root| {
            parse_certificate(root)
                .is_none_or(|root| is_issuer(&root) && has_name_constraints(&root))
        })
}

pub(crate) fn has_name_constraints(certificate: &X509Certificate<'_>) -> bool {
    !matches!(certificate.name_constraints(), Ok(None))
}

pub(crate) fn is_signature_valid(
    signer: &X509Certificate<'_>,
    algorithms: &[&dyn rustls::pki_types::SignatureVerificationAlgorithm],
    message: &[u8],
    signature: &[u8],
) -> bool {
    let key = SubjectPublicKeyInfoDer::from(signer.public_key().raw);
    webpki::RawPublicKeyEntity::try_from(&key).is_ok_and(|key| {
        algorithms
            .iter()
            .any(|algorithm| key.verify_signature(*algorithm, message, signature).is_ok())
    })
}
