//! The steps in which an operator changes a running cluster's replicas, and their progress.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ReplicaSet, Slot, SlotSet};

/// No slot is used twice, so a repeated step has no effect.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum ReplicaChange {
    Add {
        slot: Slot,
        /// The store of its head, which must hold the record.
        head_url: String,
        /// `host:port` of `slot` and of the present replicas.
        addresses: BTreeMap<Slot, String>,
    },
    Remove {
        slot: Slot,
    },
    /// Ends a change that still waits, and a removal whose replica still votes. From cluster version 6 on.
    Cancel,
}

/// The layout to which a sequence of [`ReplicaChange`]s leads. Both lists are by slot.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct ChangeTarget {
    /// Empty for a slot that it lacks.
    pub head_urls: Vec<String>,
    /// Also of the replicas that leave. Empty for an unknown one.
    pub regions: Vec<String>,
}

/// An unfinished move of the stores, in one replica's applied state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MoveStatus {
    /// By slot, the store of each head in the destination.
    pub head_urls: Vec<String>,
    /// False until the records have moved.
    pub may_transfer_heads: bool,
    /// The slots whose heads the moves that it has replaced may have transferred, with their stores' IDs.
    pub redirected_heads: Vec<(Slot, u64)>,
}

/// What one replica knows of the cluster's replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MembershipStatus {
    /// The latest that its data, a peer or a record shows.
    pub replicas: ReplicaSet,
    /// By slot, the store of each head in its applied state. A removed slot's is empty.
    pub head_urls: Vec<String>,
    /// The slots with a voter in its applied state. A replica without one is still being added.
    pub voter_slots: SlotSet,
    pub leaving_slot: Option<Slot>,
}
