//! The revocations of a leafsign cluster, from the list in its `ca.pem`.
//!
//! Such a list revokes more than its serial numbers: every earlier certificate of their holders, and
//! every earlier series. It comes from a local file, so its signature is not verified.

use std::io;

use leafsign_protocol::operator::{
    AUTHORITY_NAME, CertificateId, RevokedCertificates, SERIES_SHIFT,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::prelude::{CertificateRevocationList, FromDer, ParsedExtension, X509Extension};

use crate::legacy::parse_certificate;

/// By the key identifier of their authority, since all authorities have one name.
#[derive(Debug, Default)]
pub struct ClusterRevocations(Vec<(Vec<u8>, RevokedCertificates)>);

impl ClusterRevocations {
    /// Ignores the lists of other kinds of authority.
    pub fn parse(pem: &[u8]) -> io::Result<Self> {
        let mut lists = Vec::new();
        for der in CertificateRevocationListDer::pem_slice_iter(pem) {
            let der = der.map_err(io::Error::other)?;
            let (_, list) = CertificateRevocationList::from_der(&der)
                .map_err(|_| io::Error::other("contains an invalid revocation list"))?;
            if list.issuer().iter_common_name().any(|name| name.as_str() == Ok(AUTHORITY_NAME)) {
                let series = list.crl_number().map(|number| number >> SERIES_SHIFT);
                let entries = list.iter_revoked_certificates();
                let revoked = RevokedCertificates {
                    series: series.unwrap_or_default().try_into().unwrap_or(u64::MAX),
                    serial_numbers: entries.map(|entry| hex::encode(entry.raw_serial())).collect(),
                    ..RevokedCertificates::default()
                };
                lists.extend(find_authority_id(list.extensions()).map(|id| (id.into(), revoked)));
            }
        }
        Ok(Self(lists))
    }

    pub(crate) fn contains(&self, certificate: &CertificateDer<'_>) -> bool {
        self.0.iter().any(|(authority_id, revoked)| {
            parse_certificate(certificate).is_some_and(|parsed| {
                let mut units = parsed.subject().iter_organizational_unit();
                let series = units.find_map(|unit| unit.as_str().ok()?.parse().ok()).unwrap_or(0);
                let id = CertificateId { series, serial_number: hex::encode(parsed.raw_serial()) };
                find_authority_id(parsed.extensions()) == Some(authority_id)
                    && revoked.contains(&id)
            })
        })
    }
}

fn find_authority_id<'a>(extensions: &[X509Extension<'a>]) -> Option<&'a [u8]> {
    extensions.iter().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(id) => Some(id.key_identifier.as_ref()?.0),
        _ => None,
    })
}
