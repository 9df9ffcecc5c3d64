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
