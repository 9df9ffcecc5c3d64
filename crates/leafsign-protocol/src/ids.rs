//! Identifiers and counters.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Writes a `u128` to JSON as hexadecimal text, since most parsers would round it.
mod wide_integer {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => hex::serialize(value.to_be_bytes(), serializer),
            false => serializer.serialize_u128(*value),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        match deserializer.is_human_readable() {
            true => hex::deserialize(deserializer).map(u128::from_be_bytes),
            false => u128::deserialize(deserializer),
        }
    }
}

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* pub struct $name:ident $fields:tt),* $(,)?) => {
        $(define_identifiers!(@one $(#[$attribute])* $name $fields);)*
    };
    (@one $(#[$attribute:meta])* $name:ident ($($fields:tt)*)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
        pub struct $name($($fields)*);
    };
    (@one $(#[$attribute:meta])* $name:ident {$($fields:tt)*}) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
        pub struct $name {$($fields)*}
    };
}

define_identifiers! {
    /// Fixed position of a replica in the cluster, from 0.
    pub struct Slot(pub u8),

    /// Raft ID of one incarnation of a replica; never used again once given up.
    pub struct ReplicaId { pub slot: Slot, pub nonce: u64 },

    /// One cold start of the ledger. `number` is above the wall time in milliseconds.
    pub struct Epoch { pub number: u64, pub nonce: u32 },

    /// Raft term. Every term of a later epoch is above every term of an earlier one.
    pub struct Term { pub epoch: Epoch, pub number: u64 },

    /// A term and the replica that leads it, or asks to.
    pub struct Ballot { pub term: Term, pub leader: ReplicaId },

    /// Position of a log entry, ordered as Raft orders logs.
    pub struct LogPosition { pub term: Term, pub leader: ReplicaId, pub index: u64 },

    /// A committed log entry and the hash of the history up to it.
    pub struct Mark { pub position: LogPosition, pub hash: [u8; 16] },

    /// Random name of a signer process. A restart or a clock gap replaces it.
    pub struct SessionId(#[serde(with = "wide_integer")] pub u128),

    /// Identifies a session and its leases. A later session has a higher token.
    pub struct FencingToken { pub epoch: Epoch, pub counter: u64 },

    /// Random identifier of a key. Unlike the name, it is never given to another key after a restore.
    pub struct KeyId(pub u64),

    /// Index of a team in the ledger.
    pub struct TeamId(pub u32),

    /// A tree that signs messages: lower tree `tree_index`, or the only tree (0) of a one-level key.
    pub struct TreeId { pub key_id: KeyId, pub tree_index: u32 },


    /// One accepted connection of a replica; not reused within its process.
    pub struct ConnectionId(pub u64),

    /// SHA-256 of a message.
    pub struct MessageDigest(pub [u8; 32]),

    /// The first 16 bytes of the SHA-256 of a raw HSS public key.
    pub struct KeyFingerprint(pub [u8; 16]),
}

/// The other end of a replica's link. The role comes from the peer's certificate.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Address {
    Replica(Slot),
    Signer(ConnectionId),
    Operator(ConnectionId),
}

impl LogPosition {
    /// Returns the ballot under which the entry was written.
    pub fn ballot(&self) -> Ballot {
        Ballot { term: self.term, leader: self.leader }
    }
}

impl Mark {
    /// Returns the epoch of the marked entry.
    pub fn epoch(&self) -> Epoch {
        self.position.term.epoch
    }
}

/// SHA-256 of a bearer token. Tokens are only ever looked up by this hash.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

/// The order of the bytes. The derived comparison calls `memcmp` at each level of a tree of tokens.
impl Ord for TokenHash {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let order = self.get_prefix().cmp(&other.get_prefix());
        order.then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for TokenHash {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl TokenHash {
    /// Returns the first 8 bytes. Unlike the credential ID, they are not public.
    #[inline]
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Hashes the text of a bearer token, without its ticket.
    pub fn from_token(token: &str) -> Self {
        Self(Sha256::digest(split_ticket(token).0).into())
    }

    /// Returns the public ID of the token, by which admins list and revoke it.
    pub fn to_token_id(&self) -> String {
        format_token_id(self.to_credential_id())
    }

    /// Returns the number that [`Self::to_token_id`] formats.
    pub fn to_credential_id(&self) -> u64 {
        u64::from_be_bytes(*Sha256::digest(self.0).first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Formats a credential ID as the public ID of its token.
pub fn format_token_id(credential_id: u64) -> String {
    format!("{credential_id:016x}")
}

/// The start of every bearer token.
pub const TOKEN_PREFIX: &str = "leafsign_";

/// Precedes the ticket in the token of a login that the ledger only caches.
pub const TICKET_SEPARATOR: char = '.';

/// Returns the text of a token without its ticket, and that ticket.
pub fn split_ticket(token: &str) -> (&str, Option<&str>) {
    let parts =
        token.split_at_checked(TOKEN_PREFIX.len() + 64).filter(|_| token.starts_with(TOKEN_PREFIX));
    let parts =
        parts.and_then(|(head, tail)| Some((head, Some(tail.strip_prefix(TICKET_SEPARATOR)?))));
    parts.unwrap_or((token, None))
}

/// Formats 32 random bytes as the text of a bearer token.
pub fn format_token(random_bytes: &[u8; 32]) -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(random_bytes))
}

impl MessageDigest {
    /// Hashes a whole message.
    pub fn from_message(message: &[u8]) -> Self {
        Self(Sha256::digest(message).into())
    }

    /// Returns the request ID of a request that names none.
    pub fn to_default_request_id(&self) -> String {
        crate::RequestId::from_digest(self).as_str().into()
    }
}

impl KeyFingerprint {
    /// Hashes a raw HSS public key.
    pub fn from_public_key(public_key: &[u8]) -> Self {
        Self::from_sha256(&Sha256::digest(public_key).into())
    }

    /// Truncates the SHA-256 of a raw HSS public key.
    pub fn from_sha256(digest: &[u8; 32]) -> Self {
        Self(*digest.first_chunk().expect("a fingerprint is shorter than a digest"))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ledger-{}", self.0)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:016x}", self.slot, self.nonce)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.number, self.nonce)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "epoch {} term {}", self.epoch, self.number)
    }
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} index {}", self.term, self.index)
    }
}
