//! Identifiers, messages and API types that leafsign nodes and clients share. No I/O.
//!
//! Node traffic is [`encode`]d with postcard, which is positional: any change to a type in
//! [`signer`], [`operator`], [`admin`] or [`audit`] needs a new [`WIRE_VERSION`].

#![forbid(unsafe_code)]

pub mod admin;
mod appended;
mod attributes;
pub mod audit;
mod certificates;
mod expected_key;
pub mod http;
mod ids;
pub mod limits;
pub mod links;
pub mod login;
#[cfg(feature = "mutants")]
pub mod mutants;
pub mod operation;
pub mod operator;
pub mod packing;
pub mod people;
mod profile;
mod refusal;
mod replica_change;
pub mod request_id;
mod secret;
mod sectors;
pub mod signer;
mod slots;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use admin::key_import;
pub use appended::Appended;
pub use attributes::Attributes;
pub use expected_key::ExpectedKey;
pub use ids::*;
pub use profile::DeviceProfile;
pub use refusal::{ErrorCode, MIN_SECRET_DIGIT_COUNT, Refusal, redact_secrets};
pub use replica_change::{ChangeTarget, MembershipStatus, MoveStatus, ReplicaChange};
pub use request_id::RequestId;
pub use secret::derive_secret;
pub use sectors::{MAX_GENERATION, Sectors};
pub use slots::{MAX_REPLICA_COUNT, REMOVED_ADDRESS, ReplicaSet, SlotSet};

/// The index of a leaf within its tree (`q` in RFC 8554).
pub type TreeLeafIndex = u32;
/// The index of a bottom leaf within the whole key.
pub type KeyLeafIndex = u64;

/// Highest version of the node-to-node messages. A link uses the highest that both ends support.
///
/// Versions 6 and 7 only append enum variants and [`Appended`] fields. An earlier peer cannot decode such
/// a variant, so send one only on a link whose negotiated version has it.
pub const WIRE_VERSION: u32 = 7;
/// Lowest version that this build supports.
pub const MIN_WIRE_VERSION: u32 = 5;
/// The version of this build, which all crates of the workspace share.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The class of a frame on a link, highest first. Frames of one priority arrive in order and
/// reliably until the link resets, and a backlog in one priority never delays a higher one.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Priority {
    /// Heartbeats, votes and acknowledgements; sent with redundancy against packet loss.
    Control,
    /// Appends, forwarded requests and replies; sent with redundancy against packet loss.
    Log,
    /// Catch-up, backups and tree data; uses the bandwidth that the others leave.
    Bulk,
}

/// The built-in team of admin tokens.
pub const ADMIN_TEAM: &str = "admin";

/// A frame of up to this many bytes keeps no spare capacity.
const SHORT_FRAME_LEN: usize = 2048;

/// A frame that is not a valid encoding of the expected message type.
#[derive(Clone, Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(#[from] postcard::Error);

/// Encodes `message` as one frame.
pub fn encode<T: Serialize>(message: &T) -> Bytes {
    let frame = postcard::to_extend(message, Vec::with_capacity(SHORT_FRAME_LEN))
        .expect("every message type has a postcard encoding");
    if frame.len() <= SHORT_FRAME_LEN { Bytes::copy_from_slice(&frame) } else { frame.into() }
}

/// Returns the length of what [`encode`] returns.
pub fn count_encoded_bytes<T: Serialize>(message: &T) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .expect("every message type has a postcard encoding")
}

/// Decodes one frame.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(frame)?)
}

/// Returns whether a test has switched on the named defect.
#[cfg(feature = "mutants")]
#[macro_export]
macro_rules! is_mutant {
    ($name:ident) => {
        $crate::mutants::ACTIVE_MUTANT.get() == Some($crate::mutants::Mutant::$name)
    };
}

/// Without the `mutants` feature no defect exists, and every hook is dead code.
#[cfg(not(feature = "mutants"))]
#[macro_export]
macro_rules! is_mutant {
    ($name:ident) => {
        false
    };
}
