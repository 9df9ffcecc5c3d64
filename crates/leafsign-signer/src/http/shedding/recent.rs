//! The tokens of the sign requests that this thread has just inspected, by their encoded path and token.
//!
//! Decoding and hashing the token, and asking the core about it, would be half of the cost of a refusal.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::RandomState;
use leafsign_protocol::TokenHash;
use tokio::time::Instant;

use super::super::headers::classify_path;
use super::head::{Head, MAX_TOKEN_BYTES};

/// A refused team has 50 ms of work queued, so it is not idle when it is admitted again.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(10);
const SLOT_COUNT: usize = 4096;

thread_local! {
    static CACHE: RefCell<Cache> =
        Cache { slots: vec![None; SLOT_COUNT], hasher: RandomState::default() }.into();
}

/// A fingerprint selects one slot, whose earlier entry it replaces.
struct Cache {
    slots: Vec<Option<Entry>>,
    hasher: RandomState,
}

#[derive(Clone)]
struct Entry {
    /// A collision can only misjudge the admission of a request.
    fingerprint: u64,
    /// `None` unless the request is one for a signature, with a bearer token.
    token_hash: Option<TokenHash>,
    refused_until: Instant,
}

/// Returns what `is_admitted` says of the token of `head`, or false if it has just refused it. Returns
/// `None` unless `head` asks for one signature.
pub fn check_admission(
    now: Instant,
    head: &Head,
    is_admitted: impl FnOnce(&TokenHash) -> bool,
) -> Option<bool> {
    CACHE.with_borrow_mut(|Cache { slots, hasher }| {
        let token = head.authorization.get_encoded_prefix(MAX_TOKEN_BYTES);
        let fingerprint = hasher.hash_one((head.path, token));
        let slot = &mut slots[fingerprint as usize % SLOT_COUNT];
        slot.take_if(|entry| entry.fingerprint != fingerprint);
        let entry = slot.get_or_insert_with(|| Entry {
            fingerprint,
            token_hash: hash_token(head).filter(|_| is_sign_path(head)),
            refused_until: now,
        });
        if now >= entry.refused_until && !is_admitted(&entry.token_hash?) {
            entry.refused_until = now + REFUSAL_LIFETIME;
        }
        Some(now >= entry.refused_until)
    })
}

pub fn is_sign_path(head: &Head) -> bool {
    head.path.decode(&mut [0; 128]).and_then(classify_path) == Some("sign")
}

/// Returns `None` unless the value is in its plain form, whose token the prefix identifies. The router
/// also accepts other forms, such as further spaces, and then decides about the admission itself.
fn hash_token(head: &Head) -> Option<TokenHash> {
    let buffer = &mut [0; MAX_TOKEN_BYTES];
    let token = head.authorization.decode_prefix(buffer)?.strip_prefix("Bearer ")?;
    token.bytes().all(|byte| byte.is_ascii_graphic()).then(|| TokenHash::from_token(token))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_only_a_refusal_of_the_same_path_and_token_within_its_lifetime() {
        let start = Instant::now();
        for (delay_ms, key, token, is_admitted, expected) in [
            (0, 'a', "t", true, true),
            (0, 'a', "t", false, false),
            (9, 'a', "t", true, false),
            (9, 'b', "t", true, true),
            (9, 'a', "u", true, true),
            (10, 'a', "t", true, true),
        ] {
            let block =
                format!("\x04\x0f/v1/keys/{key}/sign\x1f\x08\x08Bearer {token}\x0f\x0d\x011");
            let block = [b"\x83", block.as_bytes()].concat();
            let now = start + Duration::from_millis(delay_ms);
            let check_token = |token_hash: &TokenHash| {
                assert_eq!(*token_hash, TokenHash::from_token(token));
                is_admitted
            };
            let head = Head::parse(&block).unwrap();
            assert_eq!(
                check_admission(now, &head, check_token),
                Some(expected),
                "{key} {token} at {delay_ms} ms"
            );
        }
    }
}
