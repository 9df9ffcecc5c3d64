//! Keys that share a master seed, and so their leaves. A machine that repeats its random bytes could
//! generate them. Such keys share the top tree's identifier too.

use leafsign_protocol::Refusal;

use crate::state::LedgerState;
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

/// Returns `I` of an HSS public key, which follows the level count and two types (RFC 8554, 5.3).
fn get_identifier(public_key: &[u8]) -> &[u8] {
    public_key.get(12..28).unwrap_or(public_key)
}
