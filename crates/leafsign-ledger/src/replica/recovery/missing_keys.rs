//! The keys that a restore loses, and the kept keys that can repeat their leaves (H6).

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::operator::ReceiptKey;

use crate::reservations::{CeilingId, RecordedKey, SeedId};
use crate::state::{AdminEvent, Change, Decision, KeyIndex, LedgerState};

/// Returns the keys that only a receipt knows. As lost keys, they refuse another import of their seeds (G4).
pub fn list_receipt_keys(
    keys: &[ReceiptKey],
    is_known: impl Fn(CeilingId) -> bool,
) -> BTreeMap<CeilingId, RecordedKey> {
    let keys = keys.iter().map(|key| RecordedKey {
        name: key.name.as_str().into(),
        seed_id: Some(SeedId(key.seed_id)),
        ..RecordedKey::from_ceiling(CeilingId(key.ceiling_id), 0)
    });
    keys.filter(|key| !is_known(key.id)).map(|key| (key.id, key)).collect()
}

/// Returns the sorted names that `--accept-key-loss` takes.
pub fn format_missing_keys(state: &LedgerState, missing_keys: &[RecordedKey]) -> Vec<String> {
    // Accepting the loss of one key must not accept that of another with its name.
    let format_name = |key: &RecordedKey| match state.find_key(&key.name) {
        Ok(_) => format!("{}@{}", key.name, hex::encode(key.id.0)),
        Err(_) => key.format_name(),
    };
    let mut names = Vec::from_iter(missing_keys.iter().map(format_name));
    names.sort_unstable();
    names
}

/// Returns the unfrozen keys that may have the master seed of another key, missing or kept (I10).
///
/// From cluster version 4 on, no history has two such keys unless it has frozen them, but two histories
/// can each import one. Before it, a missing key without a `seed_id` can share its seed with any key.
pub fn list_seed_sharing_keys(state: &LedgerState, missing_keys: &[RecordedKey]) -> Vec<KeyIndex> {
    let is_old = !state.header.has_version_4();
    let has_unknown_seed = is_old && missing_keys.iter().any(|key| key.seed_id.is_none());
    let known_ids = missing_keys.iter().map(|key| key.seed_id).filter(Option::is_some);
    let mut shared_ids = BTreeSet::from_iter(known_ids);
    let mut kept_ids = BTreeSet::new();
    let public_keys = state.keys.iter().map(|key| &key.identity.public_key);
    let seed_ids = Vec::from_iter(public_keys.map(|it| SeedId::from_public_key(it)));
    shared_ids.extend(seed_ids.iter().filter(|seed_id| is_old && !kept_ids.insert(**seed_id)));
    let keys = state.list_keys().zip(seed_ids).filter(|((_, key), seed_id)| {
        !key.is_frozen && (has_unknown_seed || shared_ids.contains(seed_id))
    });
    keys.map(|((key_index, _), _)| key_index).collect()
}

/// Returns the decision with which the seeds of `absent_keys` outlive the stores, if `version` has it.
pub fn record_absent_seeds(absent_keys: &[&RecordedKey], version: u32) -> Option<Decision> {
    let seed_ids = absent_keys.iter().filter_map(|key| Some((key.id, key.seed_id?)));
    let decision = Decision::SetAbsentSeedIds(seed_ids.collect());
    (!absent_keys.is_empty() && version >= decision.get_min_version()).then_some(decision)
}

pub fn create_freeze(state: &LedgerState, key_index: KeyIndex) -> Change {
    let name = &state.get_key(key_index).identity.name;
    Change {
        operation_id: 0,
        credential_id: None,
        event: AdminEvent::SetKeyFrozen { key_index, is_frozen: true },
        description: format!("freeze key {name}, which may share its seed with another key"),
    }
}
