//! The certificates that OpenSSL accepts and webpki does not. PostgreSQL's manual creates both kinds:
//! those of X.509 version 1, and those that name their host only in the subject's common name.

use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::{CertificateError, Error, SignatureScheme};
use x509_parser::prelude::{FromDer, X509Certificate, X509Version};

pub(crate) fn parse_certificate<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    X509Certificate::from_der(der).ok().map(|(_, certificate)| certificate)
}

pub(crate) fn parse_version_1<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    parse_certificate(der).filter(|certificate| {
        certificate.version() == X509Version::V1 && certificate.extensions().is_empty()
    })
}

/// One of `trusted_certificates` must have issued `certificate` directly, without name constraints.
pub(crate) fn verify_issuer(
    certificate: &X509Certificate<'_>,
    trusted_certificates: &[CertificateDer<'_>],
    now: UnixTime,
    algorithms: &WebPkiSupportedAlgorithms,
) -> Result<(), Error> {
    let (validity, now_seconds) = (certificate.validity(), now.as_secs() as i64);
    if now_seconds < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet.into());
    }
    if now_seconds > validity.not_after.timestamp() {
        return Err(CertificateError::Expired.into());
    }
    let (message, signature) =
        (certificate.tbs_certificate.as_ref(), &certificate.signature_value.data);
    let is_trusted = trusted_certificates.iter().filter_map(parse_certificate).any(|issuer| {
        issuer.subject().as_raw() == certificate.issuer().as_raw()
            && !has_name_constraints(&issuer)
            && is_signature_valid(&issuer, algorithms.all, message, signature)
    });
    if is_trusted { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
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
    let host = server_name.to_str();
    let parent_domain =
        host.split_once('.').filter(|_| matches!(server_name, ServerName::DnsName(_)));
    let is_match = |name: &str| match name.strip_prefix("*.") {
        Some(domain) => {
            parent_domain.is_some_and(|(_, parent)| parent.eq_ignore_ascii_case(domain))
        }
        None => name.eq_ignore_ascii_case(&host),
    };
    let name = certificate.subject().iter_common_name().next();
    matches!(certificate.subject_alternative_name(), Ok(None))
        && name.is_some_and(|name| name.as_str().is_ok_and(is_match))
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

fn has_name_constraints(certificate: &X509Certificate<'_>) -> bool {
    !matches!(certificate.name_constraints(), Ok(None))
}

fn is_signature_valid(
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
