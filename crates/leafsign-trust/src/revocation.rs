//! Certificate revocation lists, as libpq's `sslcrl` applies them.
//!
//! webpki applies lists only to the chains that it has built itself. The lists come from a local
//! file, like the trusted certificates, so their signatures are not verified.

use std::io;
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::{CertificateError, Error};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::legacy::parse_certificate;

pub type RevocationLists = Vec<CertificateRevocationListDer<'static>>;

/// Returns the lists of the PEM file at `path`.
pub fn load_revocation_lists(path: &Path) -> io::Result<RevocationLists> {
    let lists = CertificateRevocationListDer::pem_file_iter(path).map_err(io::Error::other)?;
    let lists: RevocationLists = lists.collect::<Result<_, _>>().map_err(io::Error::other)?;
    match lists.iter().all(|list| parse_list(list).is_some()) {
        true => Ok(lists),
        false => Err(io::Error::other("contains an invalid revocation list")),
    }
}

/// Unless `lists` is empty, `certificate` needs a current list of its issuer, and no list may name
/// it or a certificate that can be in its chain.
pub(crate) fn check_revocation(
    certificate: &CertificateDer<'_>,
    issuers: [&[CertificateDer<'_>]; 2],
    lists: &RevocationLists,
    now: UnixTime,
) -> Result<(), Error> {
    if lists.is_empty() {
        return Ok(());
    }
    let lists = Vec::from_iter(lists.iter().filter_map(parse_list));
    let list_own = |subject: &X509Certificate<'_>| {
        Vec::from_iter(lists.iter().filter(|it| it.issuer().as_raw() == subject.issuer().as_raw()))
    };
    let certificate = parse_certificate(certificate).ok_or(CertificateError::BadEncoding)?;
    let is_current = |list: &CertificateRevocationList<'_>| {
        list.next_update().is_none_or(|time| now.as_secs() as i64 <= time.timestamp())
    };
    match &list_own(&certificate)[..] {
        [] => return Err(CertificateError::UnknownRevocationStatus.into()),
        own if own.iter().any(|list| is_current(list)) => {}
        _ => return Err(CertificateError::ExpiredRevocationList.into()),
    }
    let mut candidates =
        Vec::from_iter(issuers.into_iter().flatten().filter_map(parse_certificate));
    let mut unchecked = vec![certificate];
    while let Some(subject) = unchecked.pop() {
        let mut revoked =
            list_own(&subject).into_iter().flat_map(|it| it.iter_revoked_certificates());
        if revoked.any(|entry| *entry.serial() == subject.serial) {
            return Err(CertificateError::Revoked.into());
        }
        let issuer_name = subject.issuer().as_raw();
        unchecked.extend(candidates.extract_if(.., |it| it.subject().as_raw() == issuer_name));
    }
    Ok(())
}

fn parse_list<'a>(
    der: &'a CertificateRevocationListDer<'_>,
) -> Option<CertificateRevocationList<'a>> {
    CertificateRevocationList::from_der(der).ok().map(|(_, list)| list)
}
