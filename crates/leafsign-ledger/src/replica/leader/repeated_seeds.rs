//! Keys that share a master seed, and so their leaves. A replica of release 0.3.0 or earlier generates
//! them if its machine repeats its random bytes. Such keys share the top tree's identifier too.

use std::collections::BTreeMap;

use leafsign_protocol::Refusal;

use super::entry::EntryBuilder;
use crate::state::{AdminEvent, KeyIndex, LedgerState};
use crate::vault::GeneratedKey;

/// Refuses a key that repeats one of this history, or one that only the stores know.
pub fn check_key_is_new(state: &LedgerState, key: &GeneratedKey) -> Result<(), Refusal> {
    let identifier = get_identifier(&key.public_key);
    let is_repeated = state.key_ids.contains_key(&key.id)
        || state.is_key_lost(&key.public_key)
        || state.keys.iter().any(|other| get_identifier(&other.identity.public_key) == identifier);
    match is_repeated {
        true => Err(Refusal::AlreadyExists(format!(
            "a key with the generated identifier {}",
            hex::encode(identifier)
        ))),
        false => Ok(()),
    }
}

/// Freezes every key that shares its seed with another.
pub fn freeze_keys_with_shared_seeds(entry: &mut EntryBuilder) {
    let mut groups = BTreeMap::<Vec<u8>, Vec<KeyIndex>>::new();
    for (key_index, key) in entry.get_state().list_keys() {
        groups.entry(get_identifier(&key.identity.public_key).into()).or_default().push(key_index);
    }
    for (identifier, key_indexes) in groups.into_iter().filter(|(_, keys)| keys.len() > 1) {
        for key_index in key_indexes {
            let description = format!(
                "freeze key {}, which shares its seed and leaves with another key (identifier {})",
                entry.get_state().get_key(key_index).identity.name,
                hex::encode(&identifier)
            );
            tracing::error!("{description}");
            let event = AdminEvent::SetKeyFrozen { key_index, is_frozen: true };
            entry.decide_change(entry.get_now().entropy.into(), None, (event, description));
        }
    }
}

/// Returns `I` of an HSS public key, which follows the level count and two types (RFC 8554, 5.3).
fn get_identifier(public_key: &[u8]) -> &[u8] {
    public_key.get(12..28).unwrap_or(public_key)
}
