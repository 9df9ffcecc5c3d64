//! HSS/LMS signatures (RFC 8554, RFC 9858) on multi-lane hash kernels.
//!
//! The crate is stateless: the caller must ensure that one leaf never signs two messages.
//!
//! ```
//! use leafsign_lms::*;
//!
//! let params = TreeParams::new(HashFamily::Sha256, 5, 8)?;
//! let secret = TreeSecret::new(params, [1; 16], &[2; 32]); // Use random bytes for a real key.
//! let summary = TreeSummary::build(&secret);
//! let public_key = encode_hss_public_key(1, &summary.public_key());
//!
//! let mut signature = encode_hss_prefix(None);
//! signature.extend(sign_message(&secret, &summary, 0, b"firmware")?);
//! verify_hss(&public_key, b"firmware", &signature)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Without the `std` feature the crate is `no_std` and needs only `alloc`.

#![no_std]
#![warn(missing_docs, clippy::undocumented_unsafe_blocks)]

extern crate alloc;
#[cfg(any(feature = "std", test))]
extern crate std;

mod backend;
mod encoding;
mod error;
mod hash;
mod merkle;
mod message;
mod params;
mod secret;
mod sign;
mod subtree;
mod summary;
mod verify;

pub use backend::Backend;
pub use encoding::{
    HssPublicKey, HssSignature, LmsPublicKey, LmsSignature, SignatureLevel, encode_hss_prefix,
    encode_hss_public_key,
};
pub use error::{ParamsError, SignError, TreeError, VerifyError};
pub use message::{Message, MessageDigest, MessageHasher};
pub use params::{HashFamily, KeyParams, TreeParams};
pub use secret::TreeSecret;
pub use sign::{SignJob, sign_batch, sign_message};
pub use subtree::{Checkpoints, Subtree};
pub use summary::TreeSummary;
pub use verify::{HssVerifier, VerifyJob, verify_batch, verify_hss, verify_hss_batch, verify_lms};
