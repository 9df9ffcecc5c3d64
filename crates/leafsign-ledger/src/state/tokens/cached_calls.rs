//! The calls whose logins the cache has taken, until their copies expire (I11).
//!
//! A cached login has no recorded outcome, and an eviction or its rule's deletion removes its token.
//! At 12,000 logins a second 1.5 million calls can still have copies, so each takes only 8 bytes.

use leafsign_protocol::operation::{OPERATION_LIFETIME_MS, get_start_time_ms};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::state::OperationKey;

/// The calls that start within this time expire together. It is part of the cluster version.
const PERIOD_MS: u64 = 8192;

/// Of the call's nonce, its claims and its token.
type CallHash = [u8; 8];

/// Sorted hashes by their period and their first byte, so that an insertion copies few of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CachedCalls(RedBlackTreeMapSync<(u64, u8), Vec<CallHash>>);

impl CachedCalls {
    pub fn contains(&self, call: OperationKey) -> bool {
        split_call(call).is_some_and(|(key, hash)| {
            self.0.get(&key).is_some_and(|hashes| hashes.binary_search(&hash).is_ok())
        })
    }

    pub(in crate::state) fn insert(&mut self, call: OperationKey) {
        let Some((key, hash)) = split_call(call) else { return };
        match self.0.get_mut(&key) {
            Some(hashes) => hashes.insert(hashes.partition_point(|other| *other < hash), hash),
            None => self.0.insert_mut(key, vec![hash]),
        }
    }

    /// `now_ms` is the time of the calls' clock, which never goes back.
    pub(in crate::state) fn remove_expired(&mut self, now_ms: u64) {
        let first_period = now_ms.saturating_sub(OPERATION_LIFETIME_MS) / PERIOD_MS;
        while let Some((&key, _)) = self.0.first().filter(|(key, _)| key.0 < first_period) {
            self.0.remove_mut(&key);
        }
    }
}

fn split_call(
    OperationKey { operation_id, credential_id }: OperationKey,
) -> Option<((u64, u8), CallHash)> {
    let hash = (operation_id as u64 ^ credential_id).to_be_bytes();
    Some(((get_start_time_ms(operation_id)? / PERIOD_MS, hash[0]), hash))
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::encode;
    use leafsign_protocol::operation::replace_start_time;

    use super::*;

    #[test]
    fn keeps_each_call_for_its_lifetime_in_about_8_bytes() {
        let create_key = |number: u64| OperationKey {
            operation_id: replace_start_time(0, number / 4),
            credential_id: number.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        };
        let (mut calls, count) = (CachedCalls::default(), 8 * PERIOD_MS);
        (0..count).for_each(|number| calls.insert(create_key(number)));
        assert!(encode(&calls).len() < count as usize * 81 / 10);
        assert!(!calls.contains(OperationKey { credential_id: 1, ..create_key(1) }));
        calls.remove_expired(PERIOD_MS - 1 + OPERATION_LIFETIME_MS);
        assert!((0..count).all(|number| calls.contains(create_key(number))));
        calls.remove_expired(2 * PERIOD_MS + OPERATION_LIFETIME_MS);
        assert!(calls.0.is_empty());
    }
}
