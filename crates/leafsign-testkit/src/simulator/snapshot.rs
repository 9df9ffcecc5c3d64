//! The saved state of all machines, and the copies of replicas that run beside their originals.

use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_signer::core::SavedState;

use super::clock::Clock;
use super::fault_kinds::Copies;
use super::replica::{MemoryImage, ReplicaTruth};
use super::signer::SignerProcess;
use super::store::StoredObjects;

pub struct Snapshot {
    pub taken_at_ms: u64,
    /// By slot.
    pub replicas: Vec<ReplicaSnapshot>,
    pub signers: Vec<(Clock, SavedState, Option<SignerProcess>)>,
    pub stores: Vec<StoredObjects>,
}

pub struct ReplicaSnapshot {
    pub memory: Option<MemoryImage>,
    pub disk: MemoryFileSystem,
    pub clock: Clock,
    pub truth: ReplicaTruth,
    pub store_set: usize,
}

/// The copies that run now.
pub struct Split {
    pub copies: Copies,
    pub end_ms: u64,
    /// The stores of a second cluster. Other copies use those of their originals.
    pub store_set: Option<usize>,
}
