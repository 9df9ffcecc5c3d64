//! Detached CMS signatures.

use std::collections::BTreeSet;

use cms::cert::IssuerAndSerialNumber;
use cms::content_info::{CmsVersion, ContentInfo};
use cms::signed_data::{EncapsulatedContentInfo, SignedData, SignerIdentifier, SignerInfo};
use const_oid::ObjectIdentifier;
use const_oid::db::rfc5911::{ID_CONTENT_TYPE, ID_DATA, ID_MESSAGE_DIGEST, ID_SIGNED_DATA};
use const_oid::db::rfc5912::ID_SHA_256;
use der::asn1::{Any, OctetString, SetOfVec};
use der::{Decode, Encode, Sequence};
use leafsign_formats::{HSS_ALGORITHM, decode_documents};
use leafsign_lms::{HashFamily, HssPublicKey};
use x509_cert::Certificate;
use x509_cert::attr::{Attribute, Attributes};
use x509_cert::spki::AlgorithmIdentifierOwned;

use crate::certificate::{get_public_key, read_certificates};
use crate::{Error, decode_der};

const SHA256_ALGORITHM: AlgorithmIdentifierOwned =
    AlgorithmIdentifierOwned { oid: ID_SHA_256, parameters: None };
const ID_ALGORITHM_PROTECTION: ObjectIdentifier =
    ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.52");

/// `CMSAlgorithmProtection` of RFC 6211.
#[derive(Sequence)]
struct AlgorithmProtection {
    digest_algorithm: AlgorithmIdentifierOwned,
    #[asn1(context_specific = "1", tag_mode = "IMPLICIT", constructed = "true")]
    signature_algorithm: AlgorithmIdentifierOwned,
}

/// A [`SignedData`] whose certificates keep their bytes. Encoding a parsed certificate can change
/// the part that its issuer has signed, such as the type of a time.
#[derive(Sequence)]
struct DetachedSignedData {
    version: CmsVersion,
    digest_algorithms: SetOfVec<AlgorithmIdentifierOwned>,
    content_info: EncapsulatedContentInfo,
    #[asn1(context_specific = "0", tag_mode = "IMPLICIT", constructed = "true")]
    certificates: SetOfVec<Any>,
    signer_infos: SetOfVec<SignerInfo>,
}

/// Returns the message to sign for content with the SHA-256 `digest`. It has no signing time.
pub fn create_signed_attributes(digest: &[u8]) -> Vec<u8> {
    let encode = || {
        let protection = AlgorithmProtection {
            digest_algorithm: SHA256_ALGORITHM,
            signature_algorithm: HSS_ALGORITHM,
        };
        let mut attributes = Attributes::new();
        for (oid, value) in [
            (ID_CONTENT_TYPE, Any::encode_from(&ID_DATA)?),
            (ID_MESSAGE_DIGEST, Any::encode_from(&OctetString::new(digest)?)?),
            (ID_ALGORITHM_PROTECTION, Any::encode_from(&protection)?),
        ] {
            attributes.insert(Attribute { oid, values: [value].try_into()? })?;
        }
        attributes.to_der()
    };
    encode().expect("the attributes are short and distinct")
}

/// The certificates that each signature carries.
pub struct CmsSigner {
    own_certificate: Certificate,
    /// As the file encodes them, with the signer's own.
    certificates: SetOfVec<Any>,
    /// The signer's raw HSS public key.
    pub public_key: Vec<u8>,
}

impl CmsSigner {
    /// Reads a file with the signer's certificate, which those of its issuers may follow.
    pub fn from_certificates(bytes: &[u8]) -> Result<Self, Error> {
        let own_certificate = read_certificates(bytes)?.swap_remove(0);
        let mut certificates = SetOfVec::new();
        for der in BTreeSet::from_iter(decode_documents(bytes)?) {
            certificates.insert(decode_der("certificate", &der)?)?;
        }
        let public_key = get_public_key(&own_certificate)?;
        // The content's digest must use the hash function of the key.
        match HssPublicKey::parse(&public_key)?.top().params().hash() {
            HashFamily::Sha256 | HashFamily::Sha256_192 => {
                Ok(Self { own_certificate, certificates, public_key })
            }
            hash => Err(Error::Unusable(format!(
                "CMS needs a key with sha256 or sha256-192, not {hash}"
            ))),
        }
    }

    /// Returns the DER of a `ContentInfo`. `hss_signature` signs `signed_attributes`.
    pub fn encode_signature(
        &self,
        signed_attributes: &[u8],
        hss_signature: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let fields = self.own_certificate.tbs_certificate();
        let (issuer, serial_number) = (fields.issuer().clone(), fields.serial_number().clone());
        let signer = SignerInfo {
            version: CmsVersion::V1,
            sid: SignerIdentifier::IssuerAndSerialNumber(IssuerAndSerialNumber {
                issuer,
                serial_number,
            }),
            digest_alg: SHA256_ALGORITHM,
            signed_attrs: Some(Attributes::from_der(signed_attributes)?),
            signature_algorithm: HSS_ALGORITHM,
            signature: OctetString::new(hss_signature)?,
            unsigned_attrs: None,
        };
        let signed_data = DetachedSignedData {
            version: CmsVersion::V1,
            digest_algorithms: [SHA256_ALGORITHM].try_into()?,
            content_info: EncapsulatedContentInfo { econtent_type: ID_DATA, econtent: None },
            certificates: self.certificates.clone(),
            signer_infos: vec![signer].try_into()?,
        };
        Ok(ContentInfo { content_type: ID_SIGNED_DATA, content: Any::encode_from(&signed_data)? }
            .to_der()?)
    }
}

/// The HSS/LMS signer of a CMS value.
pub struct CmsSignature {
    pub hss_signature: Vec<u8>,
    /// The signed message, and the content's SHA-256 in it. Without them, the content is the message.
    pub signed_attributes: Option<(Vec<u8>, Vec<u8>)>,
}

impl CmsSignature {
    /// Returns `None` if the file is no CMS value. It may be in BER, as RFC 5652 allows.
    pub fn parse_file(bytes: &[u8]) -> Option<Result<Self, Error>> {
        let documents = decode_documents(bytes).ok()?;
        let info = documents.iter().find_map(|ber| ContentInfo::from_ber(ber).ok())?;
        Some(Self::from_content_info(&info))
    }

    fn from_content_info(info: &ContentInfo) -> Result<Self, Error> {
        let signed_data = SignedData::from_ber(&info.content.to_der()?)
            .map_err(|cause| Error::Decode { expected: "CMS signature", cause })?;
        let signers = Vec::from_iter(
            signed_data.signer_infos.0.iter().filter(|it| it.signature_algorithm == HSS_ALGORITHM),
        );
        let [signer] = signers[..] else {
            return Err(Error::Unusable(format!(
                "the CMS value has {} HSS/LMS signers, expected 1",
                signers.len()
            )));
        };
        let content_type = signed_data.encap_content_info.econtent_type;
        if info.content_type != ID_SIGNED_DATA || content_type != ID_DATA {
            return Err(Error::Unusable(format!(
                "the CMS value has content of type {content_type}, expected signed data"
            )));
        }
        let hss_signature = signer.signature.as_bytes().into();
        let Some(attributes) = &signer.signed_attrs else {
            return Ok(Self { hss_signature, signed_attributes: None });
        };
        if signer.digest_alg.oid != ID_SHA_256 {
            return Err(Error::Unusable(format!(
                "the CMS digest algorithm is {}, expected SHA-256",
                signer.digest_alg.oid
            )));
        }
        if find_attribute(attributes, ID_CONTENT_TYPE)?.decode_as() != Ok(content_type) {
            return Err(Error::Unusable(
                "the signed CMS content type differs from the content's".into(),
            ));
        }
        let digest: OctetString = decode_der(
            "message digest",
            &find_attribute(attributes, ID_MESSAGE_DIGEST)?.to_der()?,
        )?;
        Ok(Self {
            hss_signature,
            signed_attributes: Some((attributes.to_der()?, digest.as_bytes().into())),
        })
    }
}

fn find_attribute(attributes: &Attributes, oid: ObjectIdentifier) -> Result<&Any, Error> {
    let matches = attributes.iter().filter(|attribute| attribute.oid == oid);
    match Vec::from_iter(matches.flat_map(|attribute| attribute.values.iter()))[..] {
        [value] => Ok(value),
        ref values => Err(Error::Unusable(format!(
            "the CMS attribute {oid} has {} values, expected 1",
            values.len()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CertificateTemplate, Issuer, Subject};

    #[test]
    fn embeds_a_certificate_with_its_original_bytes() {
        let public_key = [&[0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 0, 3][..], &[0; 48]].concat();
        let subject = Subject::new("CN=Root", &public_key).unwrap();
        let template = CertificateTemplate {
            issuer: Issuer::from_subject(&subject, 0).unwrap(),
            subject,
            is_authority: true,
            not_before_ms: None,
            not_after_ms: None,
        };
        let mut document = template.encode().unwrap();
        // An encoder would choose UTCTime for this GeneralizedTime.
        let index = document.signed_part.windows(8).position(|it| it == b"99991231").unwrap();
        document.signed_part[index..][..4].copy_from_slice(b"2040");
        let certificate = document.attach_signature(&[0]).unwrap().encode_der().unwrap();
        let signer = CmsSigner::from_certificates(&certificate).unwrap();
        let der = signer.encode_signature(&create_signed_attributes(&[0; 32]), &[0]).unwrap();
        assert!(der.windows(certificate.len()).any(|it| it == certificate));
        assert_eq!(CmsSignature::parse_file(&der).unwrap().unwrap().hss_signature, [0]);
    }
}
