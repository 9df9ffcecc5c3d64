//! A cluster's certificate authority. Keys are ECDSA P-256, which every HTTPS client accepts.

use std::time::Duration;

use leafsign_process::SystemClock;
use leafsign_protocol::operator::{
    AUTHORITY_NAME, CertificateId, RevokedCertificates, SERIES_SHIFT,
};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, PublicKeyData, RevokedCertParams, SerialNumber,
};
use time::OffsetDateTime;
use zeroize::Zeroizing;

use crate::identity::BACKDATING;
use crate::{ROLE_DOMAIN, Role};

/// Validity of the authority's own certificate: 30 years, the life of a firmware key.
const AUTHORITY_VALIDITY: Duration = Duration::from_secs(30 * 365 * 86_400);

/// Issues certificates and revocation lists.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its series goes into each certificate and revocation list.
    pub revoked: RevokedCertificates,
}

/// A certificate and its private key, in PEM.
pub struct CertifiedPem {
    pub certificate: String,
    pub key: Zeroizing<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("host {0:?} is under the reserved domain {ROLE_DOMAIN}")]
    ReservedHost(String),
    #[error("the private key does not belong to the authority's certificate")]
    KeyMismatch,
    #[error(transparent)]
    Encoding(#[from] rcgen::Error),
}

impl Authority {
    /// Generates the certificate and key of a new authority.
    pub fn generate_pem() -> Result<CertifiedPem, AuthorityError> {
        let mut params = create_params(AUTHORITY_NAME, &[], AUTHORITY_VALIDITY)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = params.self_signed(&key)?.pem();
        Ok(CertifiedPem { certificate, key: key.serialize_pem().into() })
    }

    /// Loads an authority from the output of [`Self::generate_pem`].
    pub fn from_pem(pem: &CertifiedPem) -> Result<Self, AuthorityError> {
        let key = KeyPair::from_pem(&pem.key)?;
        let public_key = key.subject_public_key_info();
        let issuer = Issuer::from_ca_cert_pem(&pem.certificate, key)?;
        let is_matching = x509_parser::pem::parse_x509_pem(pem.certificate.as_bytes())
            .is_ok_and(|(_, pem)| pem.parse_x509().is_ok_and(|x| x.public_key().raw == public_key));
        if is_matching {
            Ok(Self { issuer, revoked: RevokedCertificates::default() })
        } else {
            Err(AuthorityError::KeyMismatch)
        }
    }

    /// Returns an ID that is not revoked, and whose revocation covers the certificates that any
    /// copy of this authority has issued to `name` until now.
    pub fn create_certificate_id(&self, name: &str) -> CertificateId {
        let RevokedCertificates { series, serial_numbers, .. } = &self.revoked;
        let mut nonce = [0; 6];
        leafsign_process::fill_random(&mut nonce);
        let holder_id = CertificateId::new(*series, name, 0, nonce);
        let times_ms = serial_numbers.iter().filter_map(|text| holder_id.parse_issue_time_ms(text));
        let time_ms =
            times_ms.map(|time_ms| time_ms + 1).fold(SystemClock.get_wall_time_ms(), u64::max);
        CertificateId::new(*series, name, time_ms, nonce)
    }

    /// Issues a certificate for a new key. `hosts` are the names that HTTPS clients connect to.
    pub fn issue_certificate(
        &self,
        role: Role,
        name: &str,
        hosts: &[String],
        validity: Duration,
    ) -> Result<CertifiedPem, AuthorityError> {
        if let Some(host) = hosts.iter().find(|host| host.to_lowercase().contains(ROLE_DOMAIN)) {
            return Err(AuthorityError::ReservedHost(host.clone()));
        }
        let mut params = create_params(name, &[&[role.to_dns_name()], hosts].concat(), validity)?;
        let CertificateId { series, serial_number } = self.create_certificate_id(name);
        params.distinguished_name.push(DnType::OrganizationalUnitName, series.to_string());
        params.serial_number =
            Some(hex::decode(serial_number).expect("an ID is hexadecimal").into());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if matches!(role, Role::Replica(_) | Role::Signer) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(CertifiedPem { certificate, key: key.serialize_pem().into() })
    }

    /// Returns a revocation list (RFC 5280, section 5) of `serial_numbers`, in PEM.
    pub fn issue_revocation_list(
        &self,
        serial_numbers: &[Vec<u8>],
    ) -> Result<String, AuthorityError> {
        let now = OffsetDateTime::now_utc();
        let revoke = |serial_number: &Vec<u8>| RevokedCertParams {
            serial_number: SerialNumber::from_slice(serial_number),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let number =
            (u128::from(self.revoked.series) << SERIES_SHIFT) + serial_numbers.len() as u128 + 1;
        let params = CertificateRevocationListParams {
            this_update: now - BACKDATING,
            next_update: now + AUTHORITY_VALIDITY,
            crl_number: SerialNumber::from_slice(&number.to_be_bytes()),
            issuing_distribution_point: None,
            revoked_certs: serial_numbers.iter().map(revoke).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(params.signed_by(&self.issuer)?.pem()?)
    }
}

fn create_params(
    name: &str,
    alternative_names: &[String],
    validity: Duration,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(alternative_names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - BACKDATING, now + validity);
    Ok(params)
}
