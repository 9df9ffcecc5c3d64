//! A Bloom filter of one key's requests in the partitions, which spares its new requests their page read.
//!
//! It takes 12 bits per request, has about 0.5% false positives, and a probe reads one cache line.

use super::builder::Builder;
use super::memory::ZeroedBytes;
use super::partition::{
    FINGERPRINT_BITS, FINGERPRINT_MASK, compute_fingerprint, compute_key_group,
};
use super::partition_set::PartitionSet;
use super::terms::mix_bits;
use crate::Result;

const BITS_PER_REQUEST: u64 = 12;
/// A request sets one bit in each of a block's 32-bit words.
const BLOCK_LEN: usize = 32;

pub struct KeyFilter {
    /// It has every request of the key that starts below this offset.
    pub covered_len: u64,
    blocks: ZeroedBytes,
}

impl KeyFilter {
    /// Returns the bytes of a filter of `request_count` requests.
    pub fn compute_len(request_count: u64) -> u64 {
        (request_count * BITS_PER_REQUEST / 8 + 1).next_multiple_of(BLOCK_LEN as u64)
    }

    pub fn get_len(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Returns a byte of the cache line that a probe of `term` reads.
    #[inline]
    pub fn load_line(&self, term: u64) -> u8 {
        self.blocks[self.locate_block(compute_fingerprint(term)) * BLOCK_LEN]
    }

    /// Returns false only if no request has `term`.
    #[inline]
    pub fn contains(&self, term: u64) -> bool {
        let fingerprint = compute_fingerprint(term);
        let block = &self.blocks.as_chunks::<BLOCK_LEN>().0[self.locate_block(fingerprint)];
        let words = block.as_chunks().0.iter().zip(compute_masks(fingerprint));
        words.fold(0, |missing, (word, mask)| missing | mask & !u32::from_ne_bytes(*word)) == 0
    }

    fn new(covered_len: u64, request_count: u64) -> Self {
        Self { covered_len, blocks: ZeroedBytes::new(Self::compute_len(request_count) as usize) }
    }

    #[inline]
    fn insert_fingerprint(&mut self, fingerprint: u64) {
        let index = self.locate_block(fingerprint);
        let block = &mut self.blocks.as_chunks_mut::<BLOCK_LEN>().0[index];
        for (word, mask) in block.as_chunks_mut().0.iter_mut().zip(compute_masks(fingerprint)) {
            *word = (u32::from_ne_bytes(*word) | mask).to_ne_bytes();
        }
    }

    /// The index ascends with `fingerprint`, so a build writes the blocks in order.
    fn locate_block(&self, fingerprint: u64) -> usize {
        let block_count = (self.blocks.len() / BLOCK_LEN) as u128;
        ((u128::from(fingerprint) * block_count) >> FINGERPRINT_BITS) as usize
    }
}

impl Builder<'_> {
    /// Reads the pages of `key_id` in every partition of `set`.
    pub fn build_key_filter(&self, set: &PartitionSet, key_id: u64) -> Result<KeyFilter> {
        let mut filter = KeyFilter::new(set.get_covered_len(), set.count_bindings(key_id));
        let key_group = compute_key_group(key_id);
        for partition in set.list_partitions() {
            self.check_cancellation()?;
            partition.scan_entries(key_group..=key_group | FINGERPRINT_MASK, |entry| {
                filter.insert_fingerprint(entry.sort_key & FINGERPRINT_MASK);
                Ok(())
            })?;
        }
        Ok(filter)
    }
}

#[inline]
fn compute_masks(fingerprint: u64) -> [u32; BLOCK_LEN / 4] {
    let hash = mix_bits(mix_bits(fingerprint, 1), 2);
    std::array::from_fn(|index| 1 << ((hash >> (8 * index)) % 32))
}

#[cfg(test)]
mod tests {
    use super::super::terms::{HASH_BITS, REMAINDER_BITS};
    use super::*;

    #[test]
    fn contains_every_inserted_term_and_few_others() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut generate_term = || rng.u64(..1 << (HASH_BITS + REMAINDER_BITS));
        let terms = Vec::from_iter((0..100_000).map(|_| generate_term()));
        let mut filter = KeyFilter::new(0, terms.len() as u64);
        terms.iter().for_each(|term| filter.insert_fingerprint(compute_fingerprint(*term)));
        assert!(terms.iter().all(|term| filter.contains(*term)));
        let match_count = (0..200_000).filter(|_| filter.contains(generate_term())).count();
        assert!((800..1300).contains(&match_count), "{match_count} false positives");
    }
}
