//! Immutable views of the applied state, for the event loop and for jobs.

use std::sync::Arc;

use leafsign_protocol::Mark;

use super::key_rates::KeyRates;
use crate::ReplicaError;
use crate::consensus::Members;
use crate::migration::void::BindingScan;
use crate::reservations::StorePlacement;
use crate::state::{Header, LedgerState, PrefixAnchor, Sessions};
use crate::storage::{BlockLayout, InstalledHashes};

/// What the event loop knows of the applied state. It follows every run of entries.
#[derive(Clone, Debug)]
pub struct AppliedSummary {
    /// Counts the replacements of the state, so that the results of earlier jobs are ignored.
    pub install_count: u64,
    pub mark: Option<Mark>,
    pub header: Header,
    pub coverage: crate::state::Coverage,
    /// The start time for a new call (I11).
    pub call_time_ms: u64,
    /// See [`crate::state::LedgerState::last_refusal_index`].
    pub last_refusal_index: u64,
    pub archive_len: u64,
    /// The growth of the log or of the archive since the last checkpoint, whichever is larger.
    pub unsaved_bytes: u64,
    /// The records that are lost with their index, and whose loss no operator has accepted.
    pub unknown_ranges: Vec<std::ops::Range<u64>>,
    /// All records that placeholders replace, unless an operator has accepted their loss.
    pub placeholder_ranges: Vec<std::ops::Range<u64>>,
    pub accepted_losses: crate::state::AcceptedLosses,
    /// The records of a suspended catch-up, which follow those of the state.
    pub copy: Option<crate::disk::CopyProgress>,
    /// `None` for a whole archive. It is current only in the summary of a replaced state.
    pub partial_copy: Option<crate::storage::PartialCopy>,
    /// Whether the applier has refused a checkpoint without its history.
    pub needs_whole_copy: bool,
    pub key_count: usize,
    pub members: Arc<Members>,
    pub replica_changes: Arc<crate::state::ReplicaChangeState>,
    pub sessions: Arc<Sessions>,
    pub placement: Option<Arc<StorePlacement>>,
    pub store_commands: Arc<crate::reservations::StoreCommandState>,
    /// `None` if the archive has no key from before cluster version 4.
    pub prefix: Option<PrefixSummary>,
    pub revocations: crate::state::LoggedRevocations,
    pub rates: KeyRates,
}

/// The whole applied state. It shares its large parts with the state that goes on applying.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub state: LedgerState,
    pub archive_len: u64,
    pub rates: KeyRates,
    /// Only [`ApplyTask::TakeSnapshot`](super::ApplyTask::TakeSnapshot) fills it.
    pub binding_scan: Result<BindingScan, ReplicaError>,
}

impl AppliedSummary {
    /// Returns `None` below cluster version 5, where the configuration names the replicas.
    pub fn find_replicas(&self) -> Option<leafsign_protocol::ReplicaSet> {
        let slots =
            self.placement.as_ref().filter(|_| self.header.has_version_5())?.layout.get_slots();
        let mut addresses = self.replica_changes.addresses.clone();
        addresses.retain(|slot, _| slots.contains(*slot));
        Some(leafsign_protocol::ReplicaSet { epoch: self.header.epoch, slots, addresses })
    }

    pub fn get_applied_count(&self) -> u64 {
        self.mark.map_or(0, |mark| mark.position.index + 1)
    }
}

/// The applied state's prefix, if it needs a verification.
#[derive(Clone, Debug)]
pub struct PrefixSummary {
    pub layout: BlockLayout,
    pub anchor: Option<PrefixAnchor>,
    pub installed: Option<InstalledHashes>,
}
