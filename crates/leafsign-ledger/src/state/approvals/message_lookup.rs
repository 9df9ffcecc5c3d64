//! Finds a digest among the messages of one approval.
//!
//! Each new binding asks every approval of its team, and nearly all of them lack its digest. A binary
//! search costs ten cache misses, so a bit filter answers first.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use leafsign_protocol::MessageDigest;
use leafsign_protocol::admin::approvals::ApprovalId;

/// One of this many absent digests passes the filter.
const BITS_PER_MESSAGE: usize = 64;

#[derive(Debug)]
pub(super) struct MessageLookup {
    /// Each approval has its own, so that no digest passes the filters of all.
    hasher: FixedState,
    filter: Box<[u64]>,
    /// In the order of their digests.
    indexes: Box<[u32]>,
}

impl MessageLookup {
    pub fn new(id: ApprovalId, messages: &[(MessageDigest, String)]) -> Self {
        let mut indexes = Box::from_iter(0..messages.len() as u32);
        indexes.sort_by_key(|index| &messages[*index as usize].0);
        let word_count = (messages.len() * BITS_PER_MESSAGE).div_ceil(64).next_power_of_two();
        let hasher = FixedState::with_seed(u128::from_le_bytes(id.0) as u64);
        let mut lookup = Self { hasher, filter: vec![0; word_count].into(), indexes };
        for (digest, _) in messages {
            let (word_index, mask) = lookup.locate_bit(digest);
            lookup.filter[word_index] |= mask;
        }
        lookup
    }

    /// Returns the indexes of the `messages` that have `digest`, in order.
    pub fn list_indexes(
        &self,
        messages: &[(MessageDigest, String)],
        digest: &MessageDigest,
    ) -> impl Iterator<Item = usize> {
        let get_digest = move |index: &u32| &messages[*index as usize].0;
        let indexes = if self.may_contain(digest) { &self.indexes[..] } else { &[] };
        let start = indexes.partition_point(|index| get_digest(index) < digest);
        let matches = indexes[start..].iter().take_while(move |index| get_digest(index) == digest);
        matches.map(|index| *index as usize)
    }

    fn may_contain(&self, digest: &MessageDigest) -> bool {
        let (word_index, mask) = self.locate_bit(digest);
        self.filter[word_index] & mask != 0
    }

    fn locate_bit(&self, digest: &MessageDigest) -> (usize, u64) {
        let hash = self.hasher.hash_one(digest.0);
        ((hash / 64) as usize & (self.filter.len() - 1), 1 << (hash % 64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_copy_and_searches_for_few_absent_digests() {
        let get_digest = |number: u32| MessageDigest::from_message(&number.to_le_bytes());
        let messages = Vec::from_iter((0..1000).map(|it| (get_digest(it % 999), String::new())));
        let lookup = MessageLookup::new(ApprovalId([1; 16]), &messages);
        for number in 0..2000 {
            let expected = (0..1000).filter(|index| index % 999 == number as usize);
            assert!(lookup.list_indexes(&messages, &get_digest(number)).eq(expected));
        }
        let search_count = (1000..11_000).filter(|it| lookup.may_contain(&get_digest(*it))).count();
        assert!(search_count < 300, "{search_count} of 10,000 absent digests pass the filter");
    }
}
