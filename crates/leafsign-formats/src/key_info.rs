//! The `SubjectPublicKeyInfo` of an HSS/LMS key (RFC 9708).

use der::asn1::{BitString, OctetStringRef};
use der::{Decode, Encode};
use spki::{AlgorithmIdentifierOwned, ObjectIdentifier, SubjectPublicKeyInfoOwned};

use crate::FormatError;

/// `id-alg-hss-lms-hashsig`, the algorithm of keys and of signatures. Its parameters are absent.
pub const HSS_ALGORITHM: AlgorithmIdentifierOwned = AlgorithmIdentifierOwned {
    oid: ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.16.3.17"),
    parameters: None,
};

/// Wraps a raw HSS public key.
pub fn create_key_info(public_key: &[u8]) -> SubjectPublicKeyInfoOwned {
    let bits = BitString::from_bytes(public_key).expect("a public key fits into a BIT STRING");
    SubjectPublicKeyInfoOwned { algorithm: HSS_ALGORITHM, subject_public_key: bits }
}

/// Returns the raw HSS public key. RFC 8708 wrapped it in an OCTET STRING, which is accepted too.
pub fn unwrap_key_info(key_info: &SubjectPublicKeyInfoOwned) -> Result<&[u8], FormatError> {
    let bits = key_info.subject_public_key.as_bytes();
    let bits = bits.filter(|_| key_info.algorithm == HSS_ALGORITHM).ok_or(FormatError::Der)?;
    Ok(<&OctetStringRef>::from_der(bits).map_or(bits, OctetStringRef::as_bytes))
}

pub(crate) fn encode_key_info(public_key: &[u8]) -> Vec<u8> {
    create_key_info(public_key).to_der().expect("a public key fits into a DER value")
}

pub(crate) fn decode_key_info(der: &[u8]) -> Result<Vec<u8>, FormatError> {
    let key_info = SubjectPublicKeyInfoOwned::from_der(der).map_err(|_| FormatError::Der)?;
    Ok(unwrap_key_info(&key_info)?.into())
}
