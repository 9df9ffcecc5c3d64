//! What the log holds about the replicas, beside their heads' stores and their voters.

use std::collections::BTreeMap;

use leafsign_protocol::Slot;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct ReplicaChangeState {
    /// `host:port` as of the latest addition. It is empty before the first.
    pub addresses: BTreeMap<Slot, String>,
    /// The replica that is being removed. A cold start cancels that.
    pub leaving_slot: Option<Slot>,
}
