//! What every backend provides: an object with compare-and-swap.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use sha2::{Digest, Sha256};

pub(crate) const ID_BYTES: usize = 16;
pub(crate) const RECORD_NAME: &str = "record";
pub(crate) const PROBE_NAME: &str = "probe";

/// An object of a store.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum ObjectName {
    /// `record`: the owner and the ceilings.
    Record,
    /// `head-SLOT`: the vote and the mark of the replica in that slot.
    Head(u8),
}

/// An object as one write left it.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Versioned {
    pub bytes: Bytes,
    /// Opaque. S3 derives it from `bytes`, so a write of earlier bytes restores their version.
    pub version: String,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum WriteOutcome {
    /// The write is durable, by a response that names its bytes. A process that resumes from a memory
    /// snapshot can receive the response to another write, on the same TLS connection.
    Written { version: String },
    /// The condition failed, possibly because an earlier attempt of this write was applied.
    Conflict,
}

/// The error may contain credentials until it passes through `describe_error`.
pub(crate) type BackendResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// `ReservationStore`'s methods of the same names state the contract.
#[async_trait]
pub(crate) trait Object: Send + Sync {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>>;

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome>;

    /// Makes the next read compare the cached copy with the store's digest, and returns whether it can.
    fn request_digest_check(&self) -> bool {
        false
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Record => formatter.write_str(RECORD_NAME),
            Self::Head(slot) => write!(formatter, "head-{slot}"),
        }
    }
}

/// Returns the version for a write of `bytes`. Two writes of different bytes never share a version,
/// even if clones of a virtual machine repeat the kernel's random numbers.
pub(crate) fn generate_version(bytes: &[u8]) -> String {
    derive_version(&generate_id(), bytes)
}

fn derive_version(nonce: &str, bytes: &[u8]) -> String {
    hex::encode(&Sha256::new_with_prefix(nonce).chain_update(bytes).finalize()[..ID_BYTES])
}

/// Returns unique hexadecimal digits. A resumed virtual machine can repeat the kernel's random bytes,
/// so they depend on the clock too.
pub(crate) fn generate_id() -> String {
    let mut bytes = [0; ID_BYTES];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    derive_version(&format!("{:?}", SystemTime::now()), &bytes)
}

/// The connection of a read. Only PostgreSQL has one for each object.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Route {
    Object(ObjectName),
    Probe,
    /// One that is opened for this read, at the addresses that the host name has now.
    NewConnection,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_differs_if_the_nonce_or_the_bytes_do() {
        let nonce = generate_id();
        assert_ne!(derive_version(&nonce, b"first"), derive_version(&nonce, b"second"));
        assert_ne!(generate_version(b"first"), generate_version(b"first"));
    }
}
