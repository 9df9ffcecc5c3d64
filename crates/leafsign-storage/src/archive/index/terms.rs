//! The tables of an index run, and the terms under which they list records.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub const TABLE_COUNT: usize = 7;
/// Greater than every term.
pub const END_TERM: u64 = u64::MAX;
/// A request term is a hash of the request ID, above this many bits that depend on the team too.
pub const REMAINDER_BITS: u32 = 16;
pub const HASH_BITS: u32 = 40;
/// An entry of a posting table stands for every record of its term that starts within this many
/// bytes of its offset.
pub const WINDOW_LEN: u64 = 4 << 10;
/// A zone holds the records of one chunk that start in one aligned range of this length.
pub const ZONE_LEN: u64 = 64 << 10;

/// Team ID, key ID and request ID.
pub type Request<'a> = (u32, u64, &'a str);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Table {
    /// One entry per binding; the qualifier is the key's index in the run's footer.
    Request,
    /// One entry per binding.
    Digest,
    /// One entry per binding.
    Leaf,
    /// Postings; the qualifier is the team ID.
    Key,
    /// Postings.
    Team,
    /// Postings.
    Credential,
    /// One entry per zone: its first record's offset, and its minimum and maximum time.
    Zone,
}

impl Table {
    pub const ALL: [Self; TABLE_COUNT] = [
        Self::Request,
        Self::Digest,
        Self::Leaf,
        Self::Key,
        Self::Team,
        Self::Credential,
        Self::Zone,
    ];
}

/// A row of a table, which is sorted by term and offset.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    pub offset: u64,
    pub qualifier: u64,
}

/// Computes terms. The hash is keyed, so that clients cannot choose values that collide.
#[derive(Clone, Copy)]
pub struct TermHasher {
    hasher: SipHasher13,
    /// Identifies the key, and is never 0.
    key_tag: u64,
}

/// The hash of a request ID, which any thread can compute in advance. A hasher ignores the default
/// value, and one of another key.
#[derive(Clone, Copy, Debug, Default)]
pub struct CachedIdHash {
    key_tag: u64,
    hash: u64,
}

impl TermHasher {
    pub fn new(hash_key: &[u8; 16]) -> Self {
        let hasher = SipHasher13::new_with_key(hash_key);
        Self { hasher, key_tag: hasher.hash(&[]) | 1 }
    }

    pub fn get_key(&self) -> [u8; 16] {
        self.hasher.key()
    }

    pub fn hash_request_id(&self, request_id: &str) -> CachedIdHash {
        CachedIdHash { key_tag: self.key_tag, hash: self.hasher.hash(request_id.as_bytes()) }
    }

    pub fn compute_request_term(&self, team_id: u32, request_id: &str) -> u64 {
        self.compute_cached_term(team_id, request_id, CachedIdHash::default())
    }

    /// Like [`Self::compute_request_term`]. `cached` must be the default, or a hash of `request_id`.
    #[inline]
    pub fn compute_cached_term(&self, team_id: u32, request_id: &str, cached: CachedIdHash) -> u64 {
        let is_usable = cached.key_tag == self.key_tag;
        let hash = if is_usable { cached.hash } else { self.hash_request_id(request_id).hash };
        debug_assert_eq!(hash, self.hash_request_id(request_id).hash, "`cached` is of another ID");
        let remainder = mix_bits(hash, team_id.into()) >> (64 - REMAINDER_BITS);
        (hash >> (64 - HASH_BITS)) << REMAINDER_BITS | remainder
    }

    /// Returns the terms of `request_id` for one team, or for all.
    pub fn compute_request_terms(
        &self,
        team_id: Option<u32>,
        request_id: &str,
    ) -> RangeInclusive<u64> {
        widen_term(self.compute_request_term(team_id.unwrap_or(0), request_id), team_id.is_none())
    }

    pub fn compute_digest_term(&self, digest: &[u8; 32]) -> u64 {
        self.hasher.hash(digest) >> (64 - HASH_BITS)
    }
}

pub fn compute_leaf_term(leaf_index: u64, key_id: u64) -> u64 {
    compute_id_term(leaf_index << REMAINDER_BITS | u64::from(key_id as u16))
}

/// Returns the terms of `leaf_index` for one key, or for all.
pub fn compute_leaf_terms(leaf_index: u64, key_id: Option<u64>) -> RangeInclusive<u64> {
    widen_term(compute_leaf_term(leaf_index, key_id.unwrap_or(0)), key_id.is_none())
}

/// Drops the top bit, to stay below [`END_TERM`]. Readers compare the whole record.
pub fn compute_id_term(id: u64) -> u64 {
    id & (u64::MAX >> 1)
}

/// Returns a hash of `value` whose bits all depend on the secret `hash`.
#[inline]
pub fn mix_bits(hash: u64, value: u64) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = u128::from(hash ^ value.wrapping_mul(MULTIPLIER)) * u128::from(MULTIPLIER);
    (product >> 64) as u64 ^ product as u64
}

fn widen_term(term: u64, ignores_remainder: bool) -> RangeInclusive<u64> {
    let mask = if ignores_remainder { (1 << REMAINDER_BITS) - 1 } else { 0 };
    term & !mask..=term | mask
}
