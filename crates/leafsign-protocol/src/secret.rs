//! Secrets that stay unique on a machine that repeats its random bytes, as a VM does after a revert.

use std::time::SystemTime;

use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::encode;

/// Returns a secret that is as unpredictable as `random_bytes`.
///
/// `purpose` must name everything that the secret authorizes, so that secrets with different rights
/// never coincide. Two for one purpose coincide only if the clock repeats too, to the nanosecond.
pub fn derive_secret(random_bytes: &[u8; 32], purpose: &impl Serialize) -> [u8; 32] {
    let context = encode(&(SystemTime::UNIX_EPOCH.elapsed().ok(), purpose));
    Sha256::new_with_prefix(context).chain_update(random_bytes).finalize().into()
}
