//! What the objects' formats share: `"leafsign"`, a version byte, the fields, and an HMAC.

use std::ops::RangeInclusive;

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) const TAG_BYTES: usize = 32;
const MAGIC: &[u8] = b"leafsign";

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum FormatError {
    #[error("is damaged, or belongs to a cluster with another key-encryption key")]
    Unauthentic,
    #[error("has format version {0}, which this build does not read")]
    UnsupportedVersion(u8),
}

impl From<leafsign_protocol::DecodeError> for FormatError {
    fn from(_: leafsign_protocol::DecodeError) -> Self {
        Self::Unauthentic
    }
}

/// Encodes an object that has only one part.
pub(super) fn encode_object(version: u8, value: &impl Serialize, key: &hmac::Key) -> Bytes {
    let mut bytes = start_object(version, &encode(value));
    append_tag(&mut bytes, key);
    bytes.into()
}

/// Reverses [`encode_object`]. All `versions` have the same fields.
pub(super) fn decode_object<T: DeserializeOwned>(
    versions: RangeInclusive<u8>,
    bytes: &[u8],
    key: &hmac::Key,
) -> Result<T, FormatError> {
    match split_version(verify_tag(bytes, key)?)? {
        (version, fields) if versions.contains(&version) => Ok(decode(fields)?),
        (version, _) => Err(FormatError::UnsupportedVersion(version)),
    }
}

pub(super) fn start_object(version: u8, fields: &[u8]) -> Vec<u8> {
    [MAGIC, &[version], fields].concat()
}

pub(super) fn append_tag(bytes: &mut Vec<u8>, key: &hmac::Key) {
    bytes.extend_from_slice(hmac::sign(key, bytes).as_ref());
}

/// Returns `bytes` without the HMAC at their end.
pub(super) fn verify_tag<'a>(bytes: &'a [u8], key: &hmac::Key) -> Result<&'a [u8], FormatError> {
    let (content, tag) = bytes.split_last_chunk::<TAG_BYTES>().ok_or(FormatError::Unauthentic)?;
    hmac::verify(key, content, tag).map_err(|_| FormatError::Unauthentic)?;
    Ok(content)
}

/// Returns the version and the fields of an object's `content`.
pub(super) fn split_version(content: &[u8]) -> Result<(u8, &[u8]), FormatError> {
    let parts = content.strip_prefix(MAGIC).and_then(<[u8]>::split_first);
    parts.map(|(version, fields)| (*version, fields)).ok_or(FormatError::Unauthentic)
}
