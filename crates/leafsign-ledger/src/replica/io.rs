//! What a replica receives from its driver, and what it asks of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{
    CertificateId, OperatorCertificate, OperatorFrame, RevokedCertificates,
};
use leafsign_protocol::signer::SignerMessage;
use leafsign_protocol::{Address, ConnectionId, DecodeError, Priority, Slot, decode};

use super::messages::PeerFrame;
use crate::ReplicaError;
use crate::reservations::{StoreRequest, StoreResponse};
use crate::work::{Completion, Metrics, Task};

/// The machine's clocks and randomness at one step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Unix time in milliseconds, read before `monotonic`.
    pub wall_time_ms: u64,
    /// Time since an arbitrary start, including time spent suspended.
    pub monotonic: Duration,
    /// From the operating system, never from state that a snapshot would copy.
    pub entropy: u64,
}

impl Now {
    /// Returns a value that differs from all earlier ones, although a memory snapshot repeats
    /// `random`: no two resumes reach this step in the same nanosecond.
    pub(super) fn derive_nonce(&self, random: u64) -> u64 {
        random ^ self.wall_time_ms ^ (self.monotonic.as_nanos() as u64).reverse_bits()
    }
}

#[derive(Clone, Debug)]
pub enum Input {
    /// Runs the due timers, and sends what the earlier inputs have batched. The driver gives it
    /// after each run of other inputs, and at the replica's deadline.
    Poll,
    Peer(Slot, Box<PeerFrame>),
    Signer(ConnectionId, Box<CertificateId>, Box<SignerMessage>),
    Operator(ConnectionId, Box<OperatorCertificate>, Box<OperatorFrame>),
    /// The certificates that this replica's transport refuses, at the start and after each change.
    Revocations(Arc<RevokedCertificates>),
    /// The link to this slot was closed or replaced, so frames on it may be lost.
    LinkReset(Slot),
    Store(StoreResponse),
    Completion(Box<Completion>),
    /// Answered with [`Action::Metrics`].
    GetMetrics,
    /// Moves signers and leadership to other replicas, and exits.
    ShutDown,
}

#[derive(Debug)]
pub enum Action {
    Send {
        to: Address,
        priority: Priority,
        frame: Bytes,
    },
    Run(Task),
    Store(StoreRequest),
    Metrics(Box<Metrics>),
    /// The last action. After an error that [`ReplicaError::is_corruption`], the driver calls
    /// [`crate::disk::mark_damaged`] and starts the replica again.
    Exit(Result<(), ReplicaError>),
}

impl Input {
    /// Decodes a frame. `from` must come from the peer's certificate.
    pub fn from_frame(
        from: Address,
        get_certificate: impl FnOnce() -> OperatorCertificate,
        frame: &[u8],
    ) -> Result<Self, DecodeError> {
        Ok(match from {
            Address::Replica(slot) => Self::Peer(slot, decode(frame)?),
            Address::Signer(connection) => {
                Self::Signer(connection, get_certificate().id.into(), decode(frame)?)
            }
            Address::Operator(connection) => {
                Self::Operator(connection, get_certificate().into(), decode(frame)?)
            }
        })
    }
}

impl From<Completion> for Input {
    fn from(completion: Completion) -> Self {
        Self::Completion(Box::new(completion))
    }
}
