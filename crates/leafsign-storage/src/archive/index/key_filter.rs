//! A Bloom filter of one key's requests in the partitions, which spares its new requests their page read.
//!
//! A probe reads one cache line. Its *grade* sets its size: the first bits per request save the most reads,
//! so keys whose filters do not all fit get coarse ones.

use super::builder::Builder;
use super::memory::ZeroedBytes;
use super::partition::{
    FINGERPRINT_BITS, FINGERPRINT_MASK, compute_fingerprint, compute_key_group,
};
use super::partition_set::PartitionSet;
use super::terms::mix_bits;
use crate::Result;

const BITS_PER_GRADE: u64 = 4;
pub const MAX_GRADE: usize = 3;
/// By grade; grade 0 is no filter.
pub const FALSE_POSITIVE_RATES: [f64; MAX_GRADE + 1] = [1.0, 0.15, 0.03, 0.005];
/// By grade, a request sets one bit in this many of a block's 32-bit words.
const SET_BIT_COUNTS: [usize; MAX_GRADE + 1] = [0, 3, 5, 8];
const BLOCK_LEN: usize = 32;

pub struct KeyFilter {
    /// It has every request of the key that starts below this offset.
    pub covered_len: u64,
    pub grade: usize,
    blocks: ZeroedBytes,
}

impl KeyFilter {
    /// Returns the bytes of a filter of `request_count` requests.
    pub fn compute_len(request_count: u64, grade: usize) -> u64 {
        (request_count * BITS_PER_GRADE * grade as u64 / 8 + 1).next_multiple_of(BLOCK_LEN as u64)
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
        let words = block.as_chunks().0.iter().zip(compute_masks(fingerprint, self.grade));
        words.fold(0, |missing, (word, mask)| missing | mask & !u32::from_ne_bytes(*word)) == 0
    }

    fn new(covered_len: u64, request_count: u64, grade: usize) -> Self {
        let blocks = ZeroedBytes::new(Self::compute_len(request_count, grade) as usize);
        Self { covered_len, grade, blocks }
    }

    #[inline]
    fn insert_fingerprint(&mut self, fingerprint: u64) {
        let index = self.locate_block(fingerprint);
        let block = &mut self.blocks.as_chunks_mut::<BLOCK_LEN>().0[index];
        for (word, mask) in
            block.as_chunks_mut().0.iter_mut().zip(compute_masks(fingerprint, self.grade))
        {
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
    pub fn build_key_filter(
        &self,
        set: &PartitionSet,
        key_id: u64,
        grade: usize,
    ) -> Result<KeyFilter> {
        let mut filter = KeyFilter::new(set.get_covered_len(), set.count_bindings(key_id), grade);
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
fn compute_masks(fingerprint: u64, grade: usize) -> [u32; BLOCK_LEN / 4] {
    let hash = mix_bits(mix_bits(fingerprint, 1), 2);
    // No bit's position depends on the top 3 bits.
    let is_used = |index: usize| (index + (hash >> 61) as usize) % 8 < SET_BIT_COUNTS[grade];
    std::array::from_fn(|index| u32::from(is_used(index)) << ((hash >> (8 * index)) % 32))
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
        let expected_counts = [(1, 28_000..33_000), (2, 4500..6500), (3, 800..1300)];
        for (grade, expected_count) in expected_counts {
            let mut filter = KeyFilter::new(0, terms.len() as u64, grade);
            terms.iter().for_each(|term| filter.insert_fingerprint(compute_fingerprint(*term)));
            assert!(terms.iter().all(|term| filter.contains(*term)));
            let match_count = (0..200_000).filter(|_| filter.contains(generate_term())).count();
            assert!(
                expected_count.contains(&match_count),
                "{match_count} matches at grade {grade}"
            );
        }
    }
}
