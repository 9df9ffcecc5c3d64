//! Keys that share a master seed, and so their leaves. A machine that repeats its random bytes could
//! generate them, and an operator could import one seed with two parameter sets.
//! Such keys share the top tree's identifier too.

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::{Refusal, is_mutant};

use super::MAX_VISITED_KEY_COUNT;
use super::entry::EntryBuilder;
use crate::replica::stores::Stores;
use crate::reservations::{RecordedKey, SeedId};
use crate::state::{Decision, LedgerState};
use crate::vault::GeneratedKey;

/// The identifiers of the first `key_count` keys of one leader's state, which never loses a key.
#[derive(Clone, Debug, Default)]
pub(super) struct KeyIdentifiers {
    identifiers: BTreeSet<Vec<u8>>,
    key_count: usize,
    /// Whether this leader has compared the state's absent seeds with the records.
    has_logged_absent_seeds: bool,
}

impl KeyIdentifiers {
    /// Logs the seeds of the keys that a restore before cluster version 6 has lost, so that they outlive
    /// the stores (G4).
    pub fn log_absent_seeds(&mut self, entry: &mut EntryBuilder, stores: &Stores) {
        let state = entry.get_state();
        if !self.has_logged_absent_seeds
            && state.header.has_version_6()
            && let Some(keys) = find_lost_keys(state, stores)
        {
            self.has_logged_absent_seeds = true;
            let mut seed_ids = BTreeMap::clone(&state.recovery.absent_seed_ids);
            seed_ids.extend(keys.iter().filter_map(|key| Some((key.id, key.seed_id?))));
            if seed_ids != *state.recovery.absent_seed_ids {
                entry.decide(Decision::SetAbsentSeedIds(seed_ids));
            }
        }
    }

    /// Adds a part of the keys, so that a creation does not have to add them all at once.
    pub fn add_next_keys(&mut self, state: &LedgerState) {
        self.add_keys(state, state.keys.len().min(self.key_count + MAX_VISITED_KEY_COUNT));
    }

    fn add_keys(&mut self, state: &LedgerState, end_index: usize) {
        for index in std::mem::replace(&mut self.key_count, end_index)..end_index {
            self.identifiers
                .insert(get_identifier(&state.keys[index].identity.public_key).to_vec());
        }
    }

    /// Refuses a key that repeats one of this history, or one that only the stores know.
    pub fn check_key_is_new(
        &mut self,
        state: &LedgerState,
        key: &GeneratedKey,
    ) -> Result<(), Refusal> {
        self.add_keys(state, state.keys.len());
        let identifier = get_identifier(&key.public_key);
        let is_repeated = state.key_ids.contains_key(&key.id)
            || state.is_key_lost(&key.public_key)
            || self.identifiers.contains(identifier);
        match is_repeated {
            true => Err(Refusal::AlreadyExists(format!(
                "a key with the generated identifier {}",
                hex::encode(identifier)
            ))),
            false => Ok(()),
        }
    }
}

/// Refuses to import the seed of a key that a restore has lost, whatever its parameters (G4).
///
/// Only the records have the seeds of all such keys, so only the leader can check that.
pub(super) fn check_seed_is_not_lost(
    state: &LedgerState,
    stores: &Stores,
    public_key: &[u8],
) -> Result<(), Refusal> {
    if state.absent_ceilings.is_empty()
        || is_mutant!(ImportsLostSeed)
        || is_mutant!(RecreatesLostKey)
    {
        return Ok(());
    }
    let seed_id = SeedId::from_public_key(public_key);
    let mut lost_keys = find_lost_keys(state, stores).ok_or(Refusal::TreeNotReady)?.into_iter();
    match lost_keys.find(|key| key.seed_id == seed_id) {
        Some(key) => Err(Refusal::AlreadyExists(format!(
            "a key can be imported only once; a restore has lost key {:?}, but a record of its identifier",
            key.format_name()
        ))),
        None => Ok(()),
    }
}

/// Returns what a quorum of the records has of the keys that restores have lost, once it is read.
fn find_lost_keys<'a>(state: &LedgerState, stores: &'a Stores) -> Option<Vec<&'a RecordedKey>> {
    // The latest restore has written every lost key to a quorum of the records.
    let records = stores.list_valid_records().map(|(_, record)| record);
    let records = Vec::from_iter(records.filter(|it| Some(it.owner) >= state.header.last_restore));
    let is_read = |store_id| records.iter().any(|record| record.store_id == store_id);
    stores.get_records().has_quorum(is_read).then_some(())?;
    let keys = (records.into_iter())
        .flat_map(|record| state.absent_ceilings.keys().filter_map(|id| record.find_key(*id)));
    Some(keys.collect())
}

/// Returns `I` of an HSS public key, which follows the level count and two types (RFC 8554, 5.3).
fn get_identifier(public_key: &[u8]) -> &[u8] {
    public_key.get(12..28).unwrap_or(public_key)
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::KeyId;

    use super::*;
    use crate::state::tests::fixture::{Fixture, create_key};

    #[test]
    fn refuses_the_identifier_of_each_key_from_its_creation_on() {
        let (mut fixture, mut identifiers) = (Fixture::new("h5w8", 1), KeyIdentifiers::default());
        // The fixture's public key is the key's name.
        let format_public_key = |header: &str, number: u64| format!("{header:-<12}{number:016}");
        for created_count in 0..4 {
            for number in 0..4 {
                let (public_key, (wrapped_seed, upload)) =
                    (format_public_key("other", number).into(), Default::default());
                let key = GeneratedKey { id: KeyId(1), public_key, wrapped_seed, upload };
                let result = identifiers.check_key_is_new(&fixture.state, &key);
                assert_eq!(result.is_err(), number < created_count);
            }
            let name = format_public_key("first", created_count);
            fixture.apply_valid(create_key(&name, 100 + created_count, "h5w8", 1));
        }
    }
}
