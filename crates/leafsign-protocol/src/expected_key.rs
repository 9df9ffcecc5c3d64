//! The public key that the caller of a request to sign expects.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::KeyFingerprint;

/// The first two variants are encoded as the `Option<KeyFingerprint>` of wire version 4.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize,
)]
pub enum ExpectedKey {
    #[default]
    Any,
    /// All that release 0.3.0 sends or decodes.
    Fingerprint(KeyFingerprint),
    /// The SHA-256 of the raw HSS public key.
    Sha256([u8; 32]),
}

impl ExpectedKey {
    pub fn matches_key(self, public_key: &[u8]) -> bool {
        match self {
            Self::Any => true,
            Self::Fingerprint(expected) => expected == KeyFingerprint::from_public_key(public_key),
            Self::Sha256(expected) => expected == <[u8; 32]>::from(Sha256::digest(public_key)),
        }
    }

    /// Returns the form for a ledger in which a replica may still run release 0.3.0.
    pub fn convert_to_wire_4(self) -> Self {
        match self {
            Self::Sha256(digest) => Self::Fingerprint(KeyFingerprint::from_sha256(&digest)),
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn keeps_the_encoding_of_wire_version_4() {
        let fingerprint = Some(KeyFingerprint([7; 16]));
        assert_eq!(encode(&ExpectedKey::Sha256([7; 32]).convert_to_wire_4()), encode(&fingerprint));
        assert_eq!(encode(&ExpectedKey::Any.convert_to_wire_4()), encode(&None::<KeyFingerprint>));
    }
}
