//! Encodings of public keys and signatures (RFC 8554, RFC 9708).

use leafsign_lms::{HssPublicKey, LmsPublicKey, VerifyError, encode_hss_public_key};
use serde::Deserialize;
use utoipa::ToSchema;

/// DER of the `AlgorithmIdentifier` `id-alg-hss-lms-hashsig`, whose parameters are absent.
const ALGORITHM_IDENTIFIER: &[u8] = b"\x30\x0d\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x09\x10\x03\x11";
const SEQUENCE_TAG: u8 = 0x30;
const BIT_STRING_TAG: u8 = 0x03;
const OCTET_STRING_TAG: u8 = 0x04;
const PEM_LABEL: &str = "PUBLIC KEY";
/// Lengths of an HSS public key with 24-byte and with 32-byte hashes.
const HSS_KEY_LENS: [usize; 2] = [52, 60];

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum PublicKeyFormat {
    /// The HSS public key of RFC 8554.
    #[default]
    #[serde(alias = "hss")]
    Raw,
    /// The bare LMS public key of a one-level key.
    Lms,
    /// `SubjectPublicKeyInfo` of RFC 9708.
    Der,
    Pem,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum FormatError {
    #[error("format lms needs a key with one level, but this key has several")]
    MultipleLevels,
    #[error("the DER value is not the SubjectPublicKeyInfo of an HSS/LMS key")]
    Der,
    #[error("invalid PEM: {0}")]
    Pem(String),
    #[error("not an HSS/LMS public key in raw, bare LMS, DER or PEM form: {0}")]
    PublicKey(#[from] VerifyError),
}

/// Converts a raw HSS public key to `format`.
pub fn encode_public_key(
    public_key: &[u8],
    format: PublicKeyFormat,
) -> Result<Vec<u8>, FormatError> {
    let parsed = HssPublicKey::parse(public_key)?;
    Ok(match format {
        PublicKeyFormat::Raw => public_key.into(),
        PublicKeyFormat::Lms if parsed.level_count() == 1 => parsed.top().as_bytes().into(),
        PublicKeyFormat::Lms => return Err(FormatError::MultipleLevels),
        PublicKeyFormat::Der => encode_key_info(public_key),
        PublicKeyFormat::Pem => {
            let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
            pem::encode_config(&pem::Pem::new(PEM_LABEL, encode_key_info(public_key)), config)
                .into()
        }
    })
}

/// Reads a public key in any [`PublicKeyFormat`], or in the DER form of RFC 8708, and returns the
/// raw HSS public key.
pub fn decode_public_key(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    let public_key = if LmsPublicKey::parse(bytes).is_ok() {
        encode_hss_public_key(1, bytes)
    } else if bytes.first() != Some(&0) && bytes.windows(10).any(|window| window == b"-----BEGIN") {
        decode_key_info(&decode_pem(bytes)?)?
    } else if bytes.first() == Some(&SEQUENCE_TAG) && !bytes.is_ascii() {
        decode_key_info(bytes)?
    } else {
        bytes.into()
    };
    HssPublicKey::parse(&public_key)?;
    Ok(public_key)
}

/// Returns the bare LMS signature inside the HSS signature of a one-level key.
pub fn convert_signature_to_lms(signature: &[u8]) -> Result<&[u8], FormatError> {
    signature.strip_prefix(&[0; 4]).ok_or(FormatError::MultipleLevels)
}

fn decode_pem(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    let mut blocks = pem::parse_many(bytes).map_err(|error| FormatError::Pem(error.to_string()))?;
    blocks.retain(|block| block.tag() == PEM_LABEL);
    match blocks.as_slice() {
        [block] => Ok(block.contents().into()),
        _ => Err(FormatError::Pem(format!(
            "found {} complete {PEM_LABEL} blocks; expected 1",
            blocks.len()
        ))),
    }
}

/// DER is canonical, so a value is valid exactly if it is the encoding of its own last bytes.
fn decode_key_info(der: &[u8]) -> Result<Vec<u8>, FormatError> {
    let mut candidates =
        HSS_KEY_LENS.iter().filter_map(|&len| Some(&der[der.len().checked_sub(len)?..]));
    let is_match = |key: &&[u8]| {
        der == encode_key_info(key)
            || der == encode_key_info(&encode_value(OCTET_STRING_TAG, &[key]))
    };
    candidates.find(is_match).map(Vec::from).ok_or(FormatError::Der)
}

fn encode_key_info(bits: &[u8]) -> Vec<u8> {
    encode_value(
        SEQUENCE_TAG,
        &[ALGORITHM_IDENTIFIER, &encode_value(BIT_STRING_TAG, &[&[0], bits])],
    )
}

/// Every value here is shorter than 128 bytes, so its length takes one byte.
fn encode_value(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    [&[tag, content.len() as u8], content.as_slice()].concat()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    const FORMATS: &[PublicKeyFormat] =
        &[PublicKeyFormat::Raw, PublicKeyFormat::Lms, PublicKeyFormat::Der, PublicKeyFormat::Pem];

    fn create_public_key(header: &str, len: usize) -> Vec<u8> {
        let mut public_key = hex::decode(header).unwrap();
        public_key.resize(len, 0xab);
        public_key
    }

    #[test]
    fn reads_every_format_and_both_der_forms() {
        for (public_key, prefix, wrapped_prefix) in [
            (
                create_public_key("000000010000000600000004", 60),
                "304e300d060b2a864886f70d0109100311033d00",
                "3050300d060b2a864886f70d0109100311033f00043c",
            ),
            (
                create_public_key("000000010000000c00000007", 52),
                "3046300d060b2a864886f70d0109100311033500",
                "3048300d060b2a864886f70d01091003110337000434",
            ),
        ] {
            let add_prefix = |prefix| [hex::decode(prefix).unwrap(), public_key.clone()].concat();
            assert_eq!(
                encode_public_key(&public_key, PublicKeyFormat::Der),
                Ok(add_prefix(prefix))
            );
            assert_eq!(decode_public_key(&add_prefix(wrapped_prefix)).as_ref(), Ok(&public_key));
            for format in FORMATS.iter().copied() {
                let encoded = encode_public_key(&public_key, format).unwrap();
                assert_eq!(decode_public_key(&encoded).as_ref(), Ok(&public_key), "{format:?}");
                assert!(decode_public_key(&encoded[..encoded.len() - 8]).is_err(), "{format:?}");
            }
        }
    }

    #[test]
    fn reads_pem_with_crlf_byte_order_mark_and_surrounding_text() {
        let public_key = create_public_key("000000020000000700000004", 60);
        let pem = String::from_utf8(encode_public_key(&public_key, PublicKeyFormat::Pem).unwrap())
            .unwrap();
        let text = format!("\u{feff}release key\r\n{}\r\n", pem.replace('\n', "\r\n"));
        assert_eq!(decode_public_key(text.as_bytes()), Ok(public_key));
        assert!(decode_public_key(pem.repeat(2).as_bytes()).is_err());
    }

    #[test]
    fn refuses_bare_lms_for_two_levels() {
        let public_key = create_public_key("000000020000000700000004", 60);
        assert_eq!(
            encode_public_key(&public_key, PublicKeyFormat::Lms),
            Err(FormatError::MultipleLevels)
        );
        assert_eq!(convert_signature_to_lms(&[0, 0, 0, 1, 9]), Err(FormatError::MultipleLevels));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..Default::default() })]

        /// Each edit replaces up to 3 bytes with up to 3 others.
        #[test]
        fn decodes_an_edited_public_key_only_to_a_valid_one(
            format in select(FORMATS),
            edits in prop::collection::vec((any::<Index>(), 0..4usize, prop::collection::vec(any::<u8>(), 0..4)), 1..4),
        ) {
            let public_key = create_public_key("000000010000000600000004", 60);
            let mut bytes = encode_public_key(&public_key, format).unwrap();
            for (index, removed_len, inserted) in edits {
                let start = index.index(bytes.len());
                bytes.splice(start..bytes.len().min(start + removed_len), inserted);
            }
            if let Ok(decoded) = decode_public_key(&bytes) {
                // Only PEM has several encodings of one key.
                let is_encoding = |&format| encode_public_key(&decoded, format).is_ok_and(|encoded| encoded == bytes);
                prop_assert!(HssPublicKey::parse(&decoded).is_ok());
                prop_assert!(format == PublicKeyFormat::Pem || FORMATS.iter().any(is_encoding));
            }
        }
    }
}
