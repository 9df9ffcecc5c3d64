//! Broken promises.

use std::collections::BTreeMap;

use serde::Serialize;

const MAX_EXAMPLES_PER_KIND: u64 = 5;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    #[error("a leaf is reused (P1)")]
    LeafReused,
    #[error("a signature is invalid (P2)")]
    InvalidSignature,
    #[error("a returned signature is not in the ledger (P2)")]
    MissingFromLedger,
    #[error("a retry differs (P3)")]
    RetryDiffers,
    #[error("more leaves are spent than requested (P3)")]
    LeafSpentWithoutRequest,
    #[error("counters do not add up (P4)")]
    CountersDoNotAddUp,
    #[error("the remaining capacity is overstated (P4)")]
    RemainingOverstated,
    #[error("a signer signed without a majority (P5)")]
    SignedWhileIsolated,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, thiserror::Error)]
#[error("{kind}: {detail}")]
pub struct Violation {
    pub kind: ViolationKind,
    pub detail: String,
}

/// The number of violations of each kind, and the first few of each.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ViolationSummary {
    pub counts: BTreeMap<ViolationKind, u64>,
    pub examples: Vec<Violation>,
}

impl ViolationKind {
    pub fn describe(self, detail: String) -> Violation {
        Violation { kind: self, detail }
    }
}

impl ViolationSummary {
    pub fn add(&mut self, violation: Violation) {
        let count = self.counts.entry(violation.kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            self.examples.push(violation);
        }
    }

    pub fn add_result(&mut self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            self.add(violation);
        }
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }
}
