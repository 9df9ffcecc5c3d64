//! What the objects' formats share: `"leafsign"`, a version byte, the fields, and an HMAC.

use aws_lc_rs::hmac;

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
