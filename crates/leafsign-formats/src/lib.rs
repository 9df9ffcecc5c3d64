//! Encodings of public keys and signatures (RFC 8554, RFC 9708), and the private keys of other signers.

#![forbid(unsafe_code)]

mod batch_reply;
mod c_array;
mod key_info;
mod private_key;
mod text;

use leafsign_lms::{HssPublicKey, LmsPublicKey, VerifyError, encode_hss_public_key};
use serde::Deserialize;
use utoipa::ToSchema;

pub use crate::batch_reply::{
    BATCH_REPLY_MAGIC, BATCH_REPLY_TYPE, BatchReplyError, BatchResult, decode_batch_reply,
    encode_batch_reply,
};
pub use crate::c_array::format_c_array;
pub use crate::key_info::{HSS_ALGORITHM, create_key_info, unwrap_key_info};
use crate::key_info::{decode_key_info, encode_key_info};
pub use crate::private_key::{PrivateKey, PrivateKeyError};
use crate::text::{Content, decode_if_text};
pub use crate::text::{decode_documents, decode_whole_document, encode_pem};

const SEQUENCE_TAG: u8 = 0x30;
const BIT_STRING_TAG: u8 = 0x03;
const OCTET_STRING_TAG: u8 = 0x04;
const PEM_LABEL: &str = "PUBLIC KEY";
const PUBLIC_KEY: Content =
    Content { pem_label_suffix: PEM_LABEL, json_members: &["public_key", "public_key_base64"] };
const SIGNATURE: Content = Content { pem_label_suffix: "SIGNATURE", json_members: &["signature"] };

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
    #[error(
        "the DER value is not the SubjectPublicKeyInfo of an HSS/LMS key; it may be a certificate or \
         another kind of key"
    )]
    Der,
    #[error("the signature is a DER value, and not the bytes of an HSS or LMS signature")]
    DerSignature,
    #[error("the file is empty")]
    Empty,
    #[error("the file is text, but not PEM, Base64, hexadecimal, JSON or a C array")]
    Text,
    #[error("invalid C array: {0}")]
    CArray(String),
    #[error("the JSON document has no string `{member}`")]
    Json { member: &'static str },
    #[error("the JSON document has {result_count} `results`; extract one of them")]
    BatchReply { result_count: usize },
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
        PublicKeyFormat::Pem => encode_pem(PEM_LABEL, encode_key_info(public_key)),
    })
}

/// Reads a public key in any [`PublicKeyFormat`], or in the DER form of RFC 8708, and returns the
/// raw HSS public key. The key may be in Base64, hexadecimal, a C array or JSON.
pub fn decode_public_key(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    // `key public --json` encodes every format in Base64, also one that is text itself.
    let bytes = decode_if_text(bytes, &PUBLIC_KEY)?;
    let bytes = decode_if_text(&bytes, &PUBLIC_KEY).unwrap_or(bytes);
    let public_key = if LmsPublicKey::parse(&bytes).is_ok() {
        encode_hss_public_key(1, &bytes)
    } else if bytes.first() == Some(&SEQUENCE_TAG) {
        decode_key_info(&bytes)?
    } else {
        bytes
    };
    HssPublicKey::parse(&public_key)?;
    Ok(public_key)
}

/// Returns the bare LMS signature inside the HSS signature of a one-level key.
pub fn convert_signature_to_lms(signature: &[u8]) -> Result<&[u8], FormatError> {
    signature.strip_prefix(&[0; 4]).ok_or(FormatError::MultipleLevels)
}

/// Returns the bytes of another algorithm's signature, which may be in the same text encodings.
pub fn decode_bytes(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    // Unlike an LMS signature, it need not contain a zero byte, so text is only a guess.
    match str::from_utf8(bytes).is_ok() || bytes.starts_with(&[0xff, 0xfe]) {
        true => decode_if_text(bytes, &SIGNATURE),
        false => Ok(bytes.into()),
    }
}

/// Returns the bytes of an HSS or bare LMS signature that is binary, or in Base64, hexadecimal, PEM,
/// a C array or the API's JSON. Does not parse the signature.
pub fn decode_signature(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    let signature = decode_if_text(bytes, &SIGNATURE)?;
    // A signature starts with a level count or a leaf index, so with byte 0 or 1.
    match signature.as_slice() {
        [SEQUENCE_TAG | BIT_STRING_TAG | OCTET_STRING_TAG, 0x80..=0x83, ..] => {
            Err(FormatError::DerSignature)
        }
        _ => Ok(signature),
    }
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
    fn reads_pem_in_a_c_string() {
        let public_key = create_public_key("000000020000000700000004", 60);
        let pem = encode_public_key(&public_key, PublicKeyFormat::Pem).unwrap();
        let lines = str::from_utf8(&pem).unwrap().lines().map(|line| format!("\"{line}\\r\\n\"\n"));
        let source = format!("const char key[] =\n{};", lines.collect::<String>());
        assert_eq!(decode_public_key(source.as_bytes()), Ok(public_key));
    }

    #[test]
    fn reads_pem_with_blank_lines() {
        let public_key = create_public_key("000000020000000700000004", 60);
        let pem = encode_public_key(&public_key, PublicKeyFormat::Pem).unwrap();
        for separator in ["\n\n", "\r\n\r\n", "\n \n\n"] {
            let text = str::from_utf8(&pem).unwrap().replace('\n', separator);
            assert_eq!(decode_public_key(text.as_bytes()), Ok(public_key.clone()), "{separator:?}");
        }
    }

    fn list_text_encodings(bytes: &[u8], pem_label: &str, json_member: &str) -> Vec<Vec<u8>> {
        use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};

        let base64 = BASE64_STANDARD.encode(bytes);
        let join_bytes = |format_byte: fn(&u8) -> String, separator| {
            bytes.iter().map(format_byte).collect::<Vec<_>>().join(separator)
        };
        let texts = [
            format!("{base64}\n"),
            format!("\u{feff}{}\r\n{}\r\n", &base64[..10], &base64[10..]),
            BASE64_URL_SAFE_NO_PAD.encode(bytes),
            format!("{base64:?}\n"),
            format!("{{\"{json_member}\": {base64:?}, \"leaf_index\": 1}}"),
            format!("{{\"results\": [{{\"{json_member}\": {base64:?}}}]}}"),
            hex::encode(bytes),
            format!("0x{}\n", hex::encode_upper(bytes)),
            join_bytes(|byte| format!("{byte:02x}"), ":"),
            format!("char a[] = {{\n{},\n}};", join_bytes(|byte| format!("{byte:#04x}"), ", ")),
            format!("char a[] = {{ /* first */ {} }};", join_bytes(u8::to_string, ", // next\n")),
            join_bytes(|byte| format!("{byte:#x}"), ", "),
            pem::encode(&pem::Pem::new(pem_label, bytes)),
        ];
        let utf16 =
            format!("\u{feff}{base64}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
        texts.into_iter().map(Vec::from).chain([utf16]).collect()
    }

    #[test]
    fn reads_keys_and_signatures_in_text_encodings() {
        let mut public_key = create_public_key("000000010000000600000004", 60);
        public_key[40..].fill(0xff);
        for format in FORMATS.iter().copied() {
            let bytes = encode_public_key(&public_key, format).unwrap();
            for text in list_text_encodings(&bytes, "PUBLIC KEY", "public_key_base64") {
                let decoded = decode_public_key(&text);
                assert_eq!(decoded.as_ref(), Ok(&public_key), "{}", text.escape_ascii());
            }
        }
        let signature: Vec<u8> = (0..=255).collect();
        for text in list_text_encodings(&signature, "LMS SIGNATURE", "signature") {
            assert_eq!(decode_signature(&text).as_ref(), Ok(&signature), "{}", text.escape_ascii());
        }
    }

    #[test]
    fn names_encodings_that_it_does_not_read() {
        let encode_pem = |label| pem::encode(&pem::Pem::new(label, [0; 9])).into_bytes();
        for (bytes, expected) in [
            (b"\n".to_vec(), "empty"),
            (b"<html>Not Found</html>".to_vec(), "is text"),
            (br#"{"status": 404}"#.to_vec(), "JSON document has no string"),
            (br#"{"results": [{}, {}]}"#.to_vec(), "has 2 `results`"),
            (encode_pem("CERTIFICATE"), "CERTIFICATE"),
            (b"\x30\x82\x01\x00\x06".to_vec(), "DER value"),
        ] {
            for error in
                [decode_public_key(&bytes), decode_signature(&bytes)].map(Result::unwrap_err)
            {
                assert!(error.to_string().contains(expected), "{error}");
            }
        }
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
