//! The names of a key and of its master seed in the reservation stores.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The start of the SHA-256 of an HSS public key.
/// Keys that collide share the higher ceiling, which reuses no leaf.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct CeilingId(pub [u8; 7]);

impl CeilingId {
    pub fn from_public_key(public_key: &[u8]) -> Self {
        Self(*Sha256::digest(public_key).first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The start of a key's identifier `I`, which keys with one master seed share.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SeedId(pub [u8; 8]);

impl SeedId {
    /// `I` follows the level count and two types (RFC 8554, 5.3). Returns `None` if `public_key` is shorter.
    pub fn from_public_key(public_key: &[u8]) -> Option<Self> {
        public_key.get(12..)?.first_chunk().copied().map(Self)
    }
}
