//! The chains that OpenSSL accepts and webpki does not: those whose server certificate has X.509
//! version 1, as in PostgreSQL's manual, or is a CA certificate, as `openssl req -x509` creates it.
//!
//! No maintained crate verifies them. This accepts only chains without name constraints, and without
//! a critical extension that it does not check.

use rustls::pki_types::{CertificateDer, SignatureVerificationAlgorithm, UnixTime};
use rustls::{CertificateError, Error};
use x509_parser::prelude::{ParsedExtension, X509Certificate};

use crate::legacy::{has_name_constraints, is_signature_valid, parse_certificate};

/// Bounds the signatures that one handshake verifies, as webpki does.
const MAX_INTERMEDIATE_COUNT: usize = 6;

pub(crate) fn verify_chain(
    certificate: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    trusted_certificates: &[CertificateDer<'_>],
    now: UnixTime,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
) -> Result<(), Error> {
    let mut subject = parse_certificate(certificate).ok_or(CertificateError::BadEncoding)?;
    check_certificate(&subject, now)?;
    if trusted_certificates.contains(certificate) {
        return Ok(());
    }
    let is_issuer = |issuer: &X509Certificate<'_>, subject: &X509Certificate<'_>| {
        let (message, signature) =
            (subject.tbs_certificate.as_ref(), &subject.signature_value.data);
        issuer.subject().as_raw() == subject.issuer().as_raw()
            && !has_name_constraints(issuer)
            && is_signature_valid(issuer, algorithms, message, signature)
    };
    let intermediates = &intermediates[..intermediates.len().min(MAX_INTERMEDIATE_COUNT)];
    // The count of the CA certificates between the server's and the next issuer.
    for depth in 0..=intermediates.len() as u32 {
        let mut roots = trusted_certificates.iter().filter_map(parse_certificate);
        if roots.any(|root| is_issuer(&root, &subject)) {
            return Ok(());
        }
        let mut issuers = intermediates.iter().filter_map(parse_certificate);
        let issuer = issuers.find(|it| may_issue(it, depth) && is_issuer(it, &subject));
        subject = issuer.ok_or(CertificateError::UnknownIssuer)?;
        check_certificate(&subject, now)?;
    }
    Err(CertificateError::UnknownIssuer.into())
}

/// Checks what every certificate of a server's chain must satisfy.
fn check_certificate(certificate: &X509Certificate<'_>, now: UnixTime) -> Result<(), Error> {
    let (validity, now_seconds) = (certificate.validity(), now.as_secs() as i64);
    if now_seconds < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet.into());
    }
    if now_seconds > validity.not_after.timestamp() {
        return Err(CertificateError::Expired.into());
    }
    for extension in certificate.extensions() {
        match extension.parsed_extension() {
            ParsedExtension::ExtendedKeyUsage(usage) if !usage.server_auth => {
                return Err(CertificateError::InvalidPurpose.into());
            }
            ParsedExtension::ParseError { .. } => return Err(CertificateError::BadEncoding.into()),
            ParsedExtension::ExtendedKeyUsage(_)
            | ParsedExtension::BasicConstraints(_)
            | ParsedExtension::KeyUsage(_)
            | ParsedExtension::SubjectAlternativeName(_)
            | ParsedExtension::NameConstraints(_)
            | ParsedExtension::CertificatePolicies(_) => {}
            _ if extension.critical => {
                return Err(CertificateError::UnhandledCriticalExtension.into());
            }
            _ => {}
        }
    }
    Ok(())
}

fn may_issue(certificate: &X509Certificate<'_>, depth: u32) -> bool {
    let constraints = certificate.basic_constraints().ok().flatten().map(|it| it.value);
    constraints.is_some_and(|it| it.ca && it.path_len_constraint.is_none_or(|max| depth <= max))
        && certificate.key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.key_cert_sign()))
}
