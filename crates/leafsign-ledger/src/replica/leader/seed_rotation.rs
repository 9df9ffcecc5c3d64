//! Wraps every seed with the newest key-encryption key, once every replica has loaded that key.
//!
//! The progress is in the state, so a new leader continues a rotation, and a restore of older data
//! starts it again.

use super::entry::EntryBuilder;
use crate::replica::messages::KeyCreation;
use crate::state::{Decision, LedgerState, SeedRewrapping, WrappingKeyId};
use crate::vault::GeneratedKey;
use crate::{KeyEncryptionKey, ReplicaError};

/// Seeds per decision: 20 KB of an entry, and 5,000 keys a second.
const MAX_SEED_COUNT: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct SeedRotation {
    key: KeyEncryptionKey,
    /// Whether a seed of this leader's state did not unwrap.
    has_failed: bool,
}

impl SeedRotation {
    pub fn new(key: KeyEncryptionKey) -> Self {
        Self { key, has_failed: false }
    }

    /// `common_key` is the newest key of every replica, if all answer and agree.
    pub fn rewrap_next_seeds(
        &mut self,
        entry: &mut EntryBuilder,
        common_key: Option<WrappingKeyId>,
    ) {
        let state = entry.get_state();
        // A rotation that has started needs no further replica.
        let Some(target) = common_key.or(state.header.find_wrapping_key()) else { return };
        let Some(first_key_index) = state.header.find_next_rewrapped_key(target) else { return };
        if self.has_failed || !state.header.has_version_5() || entry.is_full() {
            return;
        }
        let indexes = (first_key_index.0 as usize..state.keys.len()).take(MAX_SEED_COUNT);
        // The appliers compare the seeds with their state from before this entry.
        let keys = (indexes.clone().map(|index| &state.keys[index].identity))
            .take_while(|key| key.created_index < state.header.clock.index);
        match keys.map(|key| self.key.rewrap_key(target, key)).collect::<Result<Vec<_>, _>>() {
            Ok(wrapped_seeds) if wrapped_seeds.is_empty() && indexes.len() > 0 => {}
            Ok(wrapped_seeds) => {
                let rewrapping = SeedRewrapping { target, first_key_index, wrapped_seeds };
                entry.decide(Decision::RewrapSeeds(rewrapping.into()));
            }
            Err(error) => {
                tracing::error!(%error, ?first_key_index, "cannot wrap the next seeds again");
                self.has_failed = true;
            }
        }
    }

    /// Returns `creation` with its seed under the key that `state` has for new seeds.
    pub fn wrap_new_seed(
        &self,
        state: &LedgerState,
        creation: &KeyCreation,
    ) -> Result<KeyCreation, ReplicaError> {
        let mut key = GeneratedKey::clone(&creation.key);
        if let Some(rotation) = state.header.key_rotation {
            let values = (creation.spec.params, &key.public_key[..]);
            key.wrapped_seed = self.key.rewrap_seed(rotation.target, values, &key.wrapped_seed)?;
        }
        Ok(KeyCreation { key: key.into(), ..creation.clone() })
    }
}
