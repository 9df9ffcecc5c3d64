//! The public key that the caller of a request to sign expects.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::KeyFingerprint;

#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize,
)]
pub enum ExpectedKey {
    #[default]
    Any,
    /// A signer of release 0.4.0 sends it until a replica has reported cluster version 4.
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
}
