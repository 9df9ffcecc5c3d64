//! X.509 certificates.

use std::time::Duration;

use const_oid::db::rfc5280::ID_KP_CODE_SIGNING;
use der::referenced::OwnedToRef;
use der::{DateTime, Encode};
use leafsign_formats::{HSS_ALGORITHM, decode_documents, unwrap_key_info};
use leafsign_lms::HssPublicKey;
use sha2::{Digest, Sha256};
use x509_cert::builder::profile::BuilderProfile;
use x509_cert::builder::{self, Builder, CertificateBuilder};
use x509_cert::ext::pkix::{
    AuthorityKeyIdentifier, BasicConstraints, ExtendedKeyUsage, KeyUsage, KeyUsages,
    SubjectKeyIdentifier,
};
use x509_cert::ext::{Extension, ToExtension};
use x509_cert::name::Name;
use x509_cert::serial_number::SerialNumber;
use x509_cert::spki::{
    self, AlgorithmIdentifierOwned, DynSignatureAlgorithmIdentifier, EncodePublicKey,
    SubjectPublicKeyInfoOwned, SubjectPublicKeyInfoRef,
};
use x509_cert::time::{Time, Validity};
use x509_cert::{Certificate, TbsCertificate};

use crate::{DocumentKind, Error, Subject, UnsignedDocument, decode_der};

const SERIAL_NUMBER_LEN: usize = 16;

/// Returns the certificates in a file, of which there is at least one.
pub(crate) fn read_certificates(bytes: &[u8]) -> Result<Vec<Certificate>, Error> {
    decode_documents(bytes)?.iter().map(|der| decode_der("certificate", der)).collect()
}

pub(crate) fn get_public_key(certificate: &Certificate) -> Result<Vec<u8>, Error> {
    let key_info = certificate.tbs_certificate().subject_public_key_info();
    let public_key = unwrap_key_info(key_info).ok().filter(|key| HssPublicKey::parse(key).is_ok());
    public_key.map(Vec::from).ok_or_else(|| {
        Error::Unusable(format!(
            "the certificate's key of algorithm {} is no HSS/LMS key",
            key_info.algorithm.oid
        ))
    })
}

/// Returns the raw HSS public key of a file's first certificate.
pub fn read_certificate_key(bytes: &[u8]) -> Result<Vec<u8>, Error> {
    get_public_key(&read_certificates(bytes)?[0])
}

/// The authority that signs a certificate.
#[derive(Clone)]
pub struct Issuer {
    name: Name,
    key_info: SubjectPublicKeyInfoOwned,
    key_identifier: SubjectKeyIdentifier,
    /// Both the limits and the defaults of an issued certificate.
    validity: [DateTime; 2],
    can_issue_authorities: bool,
}

impl Issuer {
    /// Returns the issuer of a self-signed certificate, which by default is valid from `start_ms` on, and
    /// never expires.
    pub fn from_subject(subject: &Subject, start_ms: u64) -> Result<Self, Error> {
        Ok(Self {
            name: subject.name.clone(),
            key_info: subject.key_info.clone(),
            key_identifier: subject.key_info.owned_to_ref().try_into()?,
            validity: [convert_time(start_ms)?, DateTime::INFINITY],
            can_issue_authorities: true,
        })
    }

    /// Reads the first certificate of a file.
    pub fn from_certificate(bytes: &[u8]) -> Result<Self, Error> {
        let certificate = &read_certificates(bytes)?[0];
        get_public_key(certificate)?;
        let fields = certificate.tbs_certificate();
        let usage = fields.get_extension::<KeyUsage>()?;
        let constraints = fields.get_extension::<BasicConstraints>()?.map(|(_, value)| value);
        let Some(constraints) =
            constraints.filter(|it| it.ca && usage.is_none_or(|(_, usage)| usage.key_cert_sign()))
        else {
            return Err(Error::Unusable(format!(
                "{} is no certificate authority",
                fields.subject()
            )));
        };
        let key_info = fields.subject_public_key_info().clone();
        let key_identifier = match fields.get_extension()? {
            Some((_, key_identifier)) => key_identifier,
            None => key_info.owned_to_ref().try_into()?,
        };
        let Validity { not_before, not_after, .. } = fields.validity();
        Ok(Self {
            name: fields.subject().clone(),
            key_info,
            key_identifier,
            validity: [not_before, not_after].map(Time::to_date_time),
            can_issue_authorities: constraints.path_len_constraint != Some(0),
        })
    }

    /// Returns the raw HSS public key.
    pub fn get_public_key(&self) -> &[u8] {
        unwrap_key_info(&self.key_info).expect("both constructors take only HSS/LMS keys")
    }
}

pub struct CertificateTemplate {
    pub subject: Subject,
    pub issuer: Issuer,
    /// Whether the subject may issue certificates. Otherwise it may only sign code.
    pub is_authority: bool,
    /// In Unix milliseconds; by default those of the issuer.
    pub not_before_ms: Option<u64>,
    pub not_after_ms: Option<u64>,
}

impl CertificateTemplate {
    pub fn encode(&self) -> Result<UnsignedDocument, Error> {
        if self.is_authority && !self.issuer.can_issue_authorities {
            return Err(Error::Unusable(
                "the issuer's path length of 0 allows no further authority".into(),
            ));
        }
        let validity = self.check_validity()?;
        // Equal fields give one serial number, and any difference gives another.
        let mut serial_number = Sha256::digest(self.encode_fields(&[1], validity)?);
        serial_number[0] = serial_number[0] & 0x7f | 0x40;
        let signed_part = self.encode_fields(&serial_number[..SERIAL_NUMBER_LEN], validity)?;
        Ok(UnsignedDocument { kind: DocumentKind::Certificate, signed_part })
    }

    fn check_validity(&self) -> Result<Validity, Error> {
        let [first, last] = self.issuer.validity;
        let not_before = self.not_before_ms.map_or(Ok(first), convert_time)?;
        let not_after = self.not_after_ms.map_or(Ok(last), convert_time)?;
        if not_before >= not_after {
            return Err(Error::Unusable(format!(
                "the validity ends at {not_after}, but starts at {not_before}"
            )));
        }
        if not_before < first || not_after > last {
            return Err(Error::Unusable(format!(
                "the validity must be within the issuer's, from {first} to {last}"
            )));
        }
        Ok(Validity::new(Time::GeneralTime(not_before.into()), Time::GeneralTime(not_after.into())))
    }

    fn encode_fields(&self, serial_number: &[u8], validity: Validity) -> Result<Vec<u8>, Error> {
        let (serial_number, key_info) =
            (SerialNumber::new(serial_number)?, self.subject.key_info.clone());
        CertificateBuilder::new(self, serial_number, validity, key_info)
            .and_then(|mut builder| builder.finalize(&self.issuer))
            .map_err(|error| Error::Unusable(format!("cannot encode the certificate: {error}")))
    }
}

fn convert_time(time_ms: u64) -> Result<DateTime, Error> {
    Ok(DateTime::from_unix_duration(Duration::from_secs(time_ms / 1000))?)
}

impl BuilderProfile for &CertificateTemplate {
    fn get_issuer(&self, _subject: &Name) -> Name {
        self.issuer.name.clone()
    }

    fn get_subject(&self) -> Name {
        self.subject.name.clone()
    }

    fn build_extensions(
        &self,
        key_info: SubjectPublicKeyInfoRef<'_>,
        _issuer_key_info: SubjectPublicKeyInfoRef<'_>,
        fields: &TbsCertificate,
    ) -> builder::Result<Vec<Extension>> {
        let mut usage = KeyUsage(KeyUsages::DigitalSignature.into());
        if self.is_authority {
            usage.0 |= KeyUsages::KeyCertSign | KeyUsages::CRLSign;
        }
        let key_identifier = Some(self.issuer.key_identifier.0.clone());
        let name = fields.subject();
        let mut extensions = vec![
            BasicConstraints { ca: self.is_authority, path_len_constraint: None }
                .to_extension(name, &[])?,
            usage.to_extension(name, &[])?,
            SubjectKeyIdentifier::try_from(key_info)?.to_extension(name, &[])?,
            AuthorityKeyIdentifier { key_identifier, ..Default::default() }
                .to_extension(name, &[])?,
        ];
        if !self.is_authority {
            extensions.push(ExtendedKeyUsage(vec![ID_KP_CODE_SIGNING]).to_extension(name, &[])?);
        }
        Ok(extensions)
    }
}

impl signature::Keypair for Issuer {
    type VerifyingKey = Self;

    fn verifying_key(&self) -> Self {
        self.clone()
    }
}

impl EncodePublicKey for Issuer {
    fn to_public_key_der(&self) -> spki::Result<der::Document> {
        Ok(self.key_info.to_der()?.try_into()?)
    }
}

impl DynSignatureAlgorithmIdentifier for Issuer {
    fn signature_algorithm_identifier(&self) -> spki::Result<AlgorithmIdentifierOwned> {
        Ok(HSS_ALGORITHM)
    }
}
