//! Keys that share a master seed, and so their leaves. A machine that repeats its random bytes could
//! generate them. Such keys share the top tree's identifier too.

use std::collections::BTreeSet;

use leafsign_protocol::Refusal;

use crate::state::LedgerState;
use crate::vault::GeneratedKey;

/// The identifiers of the first `key_count` keys of one leader's state, which never loses a key.
#[derive(Clone, Debug, Default)]
pub(super) struct KeyIdentifiers {
    identifiers: BTreeSet<Vec<u8>>,
    key_count: usize,
}

impl KeyIdentifiers {
    /// Refuses a key that repeats one of this history, or one that only the stores know.
    pub fn check_key_is_new(
        &mut self,
        state: &LedgerState,
        key: &GeneratedKey,
    ) -> Result<(), Refusal> {
        for index in std::mem::replace(&mut self.key_count, state.keys.len())..state.keys.len() {
            self.identifiers
                .insert(get_identifier(&state.keys[index].identity.public_key).to_vec());
        }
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
