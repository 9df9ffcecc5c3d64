//! The requests that one connection has just had refused, by their encoded path and token.
//!
//! Decoding and hashing the token, and asking the core about it, are half of the cost of a refusal.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use tokio::time::Instant;

use super::head::{Head, MAX_TOKEN_BYTES};

/// A refused team has 50 ms of work queued, so it is not idle when it is admitted again.
const LIFETIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct RecentRefusals {
    /// A collision can only cause a 503.
    fingerprints: HashSet<u64>,
    hasher: RandomState,
    expires_at: Option<Instant>,
}

impl RecentRefusals {
    /// Returns true if a request like `head` was refused recently, and otherwise what `is_refused` returns.
    pub fn is_refused(
        &mut self,
        now: Instant,
        head: &Head,
        is_refused: impl FnOnce() -> bool,
    ) -> bool {
        if self.expires_at.take_if(|expires_at| now >= *expires_at).is_some() {
            self.fingerprints.clear();
        }
        let token = head.authorization.get_encoded_prefix(MAX_TOKEN_BYTES);
        let fingerprint = self.hasher.hash_one((head.path, token));
        if self.fingerprints.contains(&fingerprint) {
            return true;
        }
        let is_refused = is_refused();
        if is_refused {
            self.fingerprints.insert(fingerprint);
            self.expires_at.get_or_insert(now + LIFETIME);
        }
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_only_a_refusal_of_the_same_path_and_token_within_its_lifetime() {
        let (mut recent, start) = (RecentRefusals::default(), Instant::now());
        for (delay_ms, path, token, verdict, expected) in [
            (0, b'a', b't', false, false),
            (0, b'a', b't', true, true),
            (9, b'a', b't', false, true),
            (9, b'b', b't', false, false),
            (9, b'a', b'u', false, false),
            (10, b'a', b't', false, false),
        ] {
            let block = [0x83, 0x04, 1, path, 0x1f, 0x08, 1, token, 0x0f, 0x0d, 1, b'1'];
            let (now, head) =
                (start + Duration::from_millis(delay_ms), Head::parse(&block).unwrap());
            assert_eq!(
                recent.is_refused(now, &head, || verdict),
                expected,
                "{block:?} at {delay_ms} ms"
            );
        }
    }
}
