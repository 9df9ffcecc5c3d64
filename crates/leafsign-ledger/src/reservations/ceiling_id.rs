//! The name of a key in the reservation stores.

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
