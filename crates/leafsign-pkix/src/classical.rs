//! Verifies the signature of a request whose key is not HSS/LMS.

use aws_lc_rs::signature::{self, UnparsedPublicKey, VerificationAlgorithm};
use const_oid::ObjectIdentifier;
use const_oid::db::{DB, rfc5912, rfc8410};
use rsa::signature::Verifier;
use rsa::{BoxedUint, pss};
use sha2::digest::FixedOutputReset;
use sha2::{Digest, Sha256, Sha384, Sha512};
use x509_parser::asn1_rs::{Oid, Tag};
use x509_parser::certification_request::X509CertificationRequest;
use x509_parser::prelude::FromDer;
use x509_parser::public_key::RSAPublicKey;
use x509_parser::signature_algorithm::RsaSsaPssParams;

const SECP_256_K_1: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.132.0.10");
/// An obsolete OID of SHA-1 with RSA, which Windows writes.
const OIW_SHA_1_WITH_RSA: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.14.3.2.29");
const MIN_RSA_BITS: u32 = 2048;
const MAX_RSA_BITS: u32 = 8192;
const INVALID_SIGNATURE: &str = "the signature is invalid";

/// Returns the cause if the request `der` has no valid signature of a supported algorithm.
pub(crate) fn verify_request(der: &[u8]) -> Result<(), String> {
    let (_, request) = X509CertificationRequest::from_der(der).map_err(|it| it.to_string())?;
    let (info, signature) = (&request.certification_request_info, &*request.signature_value.data);
    let (key_info, algorithm) = (&info.subject_pki, &request.signature_algorithm);
    let (key, oid) = (&*key_info.subject_public_key.data, convert_oid(&algorithm.algorithm)?);
    if oid == rfc5912::ID_RSASSA_PSS {
        let parameters = algorithm.parameters().and_then(|it| RsaSsaPssParams::try_from(it).ok());
        let parameters = parameters.ok_or("its RSASSA-PSS parameters are invalid")?;
        return verify_pss(&parameters, parse_rsa_key(key)?, info.raw, signature);
    }
    let curve = key_info.algorithm.parameters().filter(|it| it.tag() == Tag::Oid);
    let curve = curve.and_then(|it| it.as_oid().ok());
    let curve = curve.as_ref().map(convert_oid).transpose()?;
    let verifier = find_verifier(oid, curve).ok_or_else(|| {
        let curve = curve.map(|curve| format!(" on the curve {}", format_oid(curve)));
        format!("{}{} is not supported", format_oid(oid), curve.unwrap_or_default())
    })?;
    UnparsedPublicKey::new(verifier, key).verify(info.raw, signature).or_else(|_| {
        if convert_oid(&key_info.algorithm.algorithm)? == rfc5912::RSA_ENCRYPTION {
            parse_rsa_key(key)?;
        }
        Err(INVALID_SIGNATURE.into())
    })
}

fn find_verifier(
    algorithm: ObjectIdentifier,
    curve: Option<ObjectIdentifier>,
) -> Option<&'static dyn VerificationAlgorithm> {
    use rfc5912::{
        ECDSA_WITH_SHA_256, ECDSA_WITH_SHA_384, ECDSA_WITH_SHA_512, SECP_256_R_1, SECP_384_R_1,
        SECP_521_R_1,
    };
    Some(match (algorithm, curve) {
        (rfc5912::SHA_1_WITH_RSA_ENCRYPTION | OIW_SHA_1_WITH_RSA, _) => {
            &signature::RSA_PKCS1_1024_8192_SHA1_FOR_LEGACY_USE_ONLY
        }
        (rfc5912::SHA_256_WITH_RSA_ENCRYPTION, _) => &signature::RSA_PKCS1_2048_8192_SHA256,
        (rfc5912::SHA_384_WITH_RSA_ENCRYPTION, _) => &signature::RSA_PKCS1_2048_8192_SHA384,
        (rfc5912::SHA_512_WITH_RSA_ENCRYPTION, _) => &signature::RSA_PKCS1_2048_8192_SHA512,
        (ECDSA_WITH_SHA_256, Some(SECP_256_R_1)) => &signature::ECDSA_P256_SHA256_ASN1,
        (ECDSA_WITH_SHA_384, Some(SECP_256_R_1)) => &signature::ECDSA_P256_SHA384_ASN1,
        (ECDSA_WITH_SHA_512, Some(SECP_256_R_1)) => &signature::ECDSA_P256_SHA512_ASN1,
        (ECDSA_WITH_SHA_256, Some(SECP_384_R_1)) => &signature::ECDSA_P384_SHA256_ASN1,
        (ECDSA_WITH_SHA_384, Some(SECP_384_R_1)) => &signature::ECDSA_P384_SHA384_ASN1,
        (ECDSA_WITH_SHA_512, Some(SECP_384_R_1)) => &signature::ECDSA_P384_SHA512_ASN1,
        (ECDSA_WITH_SHA_256, Some(SECP_521_R_1)) => &signature::ECDSA_P521_SHA256_ASN1,
        (ECDSA_WITH_SHA_384, Some(SECP_521_R_1)) => &signature::ECDSA_P521_SHA384_ASN1,
        (ECDSA_WITH_SHA_512, Some(SECP_521_R_1)) => &signature::ECDSA_P521_SHA512_ASN1,
        (ECDSA_WITH_SHA_256, Some(SECP_256_K_1)) => &signature::ECDSA_P256K1_SHA256_ASN1,
        (rfc8410::ID_ED_25519, _) => &signature::ED25519,
        _ => return None,
    })
}

/// `aws-lc-rs` accepts only a salt of the digest's length, whereas OpenSSL 3.0 writes the longest.
fn verify_pss(
    parameters: &RsaSsaPssParams<'_>,
    key: rsa::PublicKey,
    message: &[u8],
    signature: &[u8],
) -> Result<(), String> {
    let mask_function = parameters.mask_gen_algorithm().map_err(|error| error.to_string())?;
    let hash = convert_oid(parameters.hash_algorithm_oid())?;
    let mask_hash = convert_oid(&mask_function.hash)?;
    let verify = match hash {
        rfc5912::ID_SHA_256 if mask_hash == hash => verify_pss_with_hash::<Sha256>,
        rfc5912::ID_SHA_384 if mask_hash == hash => verify_pss_with_hash::<Sha384>,
        rfc5912::ID_SHA_512 if mask_hash == hash => verify_pss_with_hash::<Sha512>,
        _ => {
            let [hash, mask_hash] = [hash, mask_hash].map(format_oid);
            return Err(format!(
                "RSASSA-PSS with {hash} and the mask hash {mask_hash} is not supported"
            ));
        }
    };
    verify(key, parameters.salt_length() as usize, message, signature)
        .map_err(|_| INVALID_SIGNATURE.into())
}

fn verify_pss_with_hash<D: Digest + FixedOutputReset>(
    key: rsa::PublicKey,
    salt_len: usize,
    message: &[u8],
    signature: &[u8],
) -> rsa::signature::Result<()> {
    pss::VerifyingKey::<D>::new_with_salt_len(key, salt_len).verify(message, &signature.try_into()?)
}

fn parse_rsa_key(der: &[u8]) -> Result<rsa::PublicKey, String> {
    let (_, key) = RSAPublicKey::from_der(der).map_err(|_| "its key is not an RSA key")?;
    let [modulus, exponent] = [key.modulus, key.exponent].map(|bytes| {
        let zero_count = bytes.iter().take_while(|byte| **byte == 0).count();
        BoxedUint::from_be_slice_vartime(&bytes[zero_count..])
    });
    let bit_count = modulus.bit_width_vartime();
    if !(MIN_RSA_BITS..=MAX_RSA_BITS).contains(&bit_count) {
        return Err(format!(
            "its RSA key has {bit_count} bits, expected {MIN_RSA_BITS} to {MAX_RSA_BITS}"
        ));
    }
    rsa::PublicKey::new(modulus, exponent).map_err(|error| format!("its RSA key: {error}"))
}

fn convert_oid(oid: &Oid<'_>) -> Result<ObjectIdentifier, String> {
    ObjectIdentifier::from_bytes(oid.as_bytes()).map_err(|_| format!("{oid} is not supported"))
}

fn format_oid(oid: ObjectIdentifier) -> String {
    DB.by_oid(&oid).map_or_else(|| oid.to_string(), |name| format!("{name} ({oid})"))
}
