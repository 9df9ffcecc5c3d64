//! The keys in a checkpoint's state, for the check that each unwraps to its public key.

use crate::state::{CLUSTER_VERSION, Key, KeyIdentity, LedgerState};
use crate::{ReplicaError, migration};

pub struct StoredKey {
    pub name: String,
    pub wrapped: KeyIdentity,
    /// The archive offsets of the blobs that form the top tree's summary.
    pub summary_offsets: Vec<u64>,
}

/// Decodes a checkpoint's state of any release, for its keys and its audit log.
pub fn decode_state(state: &[u8]) -> Result<LedgerState, ReplicaError> {
    match migration::is_version_1(state) {
        true => migration::decode_state(state),
        false => LedgerState::decode(state, CLUSTER_VERSION),
    }
}

pub fn list_keys(state: &LedgerState) -> Vec<StoredKey> {
    let describe_key = |key: &Key| StoredKey {
        name: key.identity.name.to_string(),
        wrapped: key.identity.clone(),
        summary_offsets: match key.identity.params.lower() {
            Some(_) => vec![key.identity.top_summary_offset],
            None => key.trees.get(&0).map_or(Vec::new(), |tree| tree.slice_offsets.to_vec()),
        },
    };
    state.list_keys().map(|(_, key)| describe_key(key)).collect()
}
