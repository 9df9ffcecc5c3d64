//! A Bloom filter of one key's requests in the partitions, which spares its new requests their page read.
//!
//! A probe reads one cache line. Its *grade* sets its size: the first bits per request save the most reads,
//! so keys whose filters do not all fit get coarse ones.
//!
//! A long filter has several *shards*, each for one range of fingerprints. They are built and replaced one
//! at a time, so a key keeps its filter during a rebuild, which needs the memory of only one more shard.

use std::ops::RangeInclusive;
use std::sync::Arc;

use leafsign_protocol::is_mutant;

use super::memory::ZeroedBytes;
use super::partition::{
    FINGERPRINT_BITS, FINGERPRINT_MASK, HashRange, compute_fingerprint, compute_key_group,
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

/// The upper bits of a fingerprint that select a shard of a long filter.
const SHARD_BITS: u32 = 4;
/// A filter is long from this fraction of the memory of all filters on, and from [`MIN_SHARDED_LEN`].
const SHARDED_LEN_DIVISOR: u64 = 64;
const MIN_SHARDED_LEN: u64 = 2 << 10;
const MAX_READ_LEN: u64 = 256 << 10;
/// Of a binding in a partition, with its share of a block's header.
const MAX_ENTRY_LEN: u64 = 8;

#[derive(Clone)]
pub struct KeyFilter {
    /// Each built shard has all its requests that start below this offset.
    pub covered_len: u64,
    shard_bits: u32,
    /// A shard that is not built yet excludes no request.
    shards: Vec<Option<Arc<Shard>>>,
}

pub struct Shard {
    covered_len: u64,
    grade: usize,
    /// Whether another archive's partitions have supplied the requests. It repeats their errors.
    is_adopted: bool,
    /// The lower bits of a fingerprint, which select a block.
    fingerprint_bits: u32,
    blocks: ZeroedBytes,
}

impl KeyFilter {
    /// Returns a filter of `len` bytes without a built shard. All filters may take `max_total_len` bytes.
    pub fn new(len: u64, max_total_len: u64) -> Self {
        let is_long = len >= MIN_SHARDED_LEN.max(max_total_len / SHARDED_LEN_DIVISOR);
        let shard_bits = if is_long { SHARD_BITS } else { 0 };
        Self { covered_len: 0, shard_bits, shards: vec![None; 1 << shard_bits] }
    }

    /// Returns the bytes of a filter of `request_count` requests.
    pub fn compute_len(request_count: u64, grade: usize) -> u64 {
        (request_count * BITS_PER_GRADE * grade as u64 / 8 + 1).next_multiple_of(BLOCK_LEN as u64)
    }

    pub fn get_len(&self) -> u64 {
        self.list_shards().map(|shard| shard.blocks.len() as u64).sum()
    }

    pub fn get_highest_grade(&self) -> usize {
        self.list_shards().map(|shard| shard.grade).max().unwrap_or(0)
    }

    pub fn is_adopted(&self) -> bool {
        self.list_shards().any(|shard| shard.is_adopted)
    }

    /// Returns the index of a shard that a build from `set` at `grade` would change. A missing one comes first.
    pub fn find_outdated_shard(&self, set: &PartitionSet, grade: usize) -> Option<usize> {
        let is_outdated = |shard: &Arc<Shard>| {
            shard.grade != grade
                || shard.covered_len < set.get_covered_len()
                || shard.is_adopted && !set.has_remote_partition()
        };
        let missing_index = self.shards.iter().position(Option::is_none);
        missing_index.or_else(|| self.shards.iter().flatten().position(is_outdated))
    }

    /// Returns a byte of the cache line that a probe of `term` reads.
    #[inline]
    pub fn load_line(&self, term: u64) -> u8 {
        let fingerprint = compute_fingerprint(term);
        self.find_shard(fingerprint)
            .map_or(0, |it| it.blocks[it.locate_block(fingerprint) * BLOCK_LEN])
    }

    /// Returns false only if no request below `covered_len` has `term`.
    #[inline]
    pub fn contains(&self, term: u64) -> bool {
        let fingerprint = compute_fingerprint(term);
        self.find_shard(fingerprint).is_none_or(|shard| shard.contains(fingerprint))
    }

    /// Reads the pages of `key_id` in `set` for the shard at `index`. `pace_read` precedes each read, with about the key's bytes in it.
    pub fn build_shard(
        &self,
        set: &PartitionSet,
        (key_id, index): (u64, usize),
        grade: usize,
        mut pace_read: impl FnMut(u64) -> Result<()>,
    ) -> Result<Shard> {
        let mut shard = self.create_shard(set.count_bindings(key_id), grade);
        (shard.covered_len, shard.is_adopted) = (set.get_covered_len(), set.has_remote_partition());
        let fingerprints =
            HashRange { depth: self.shard_bits, number: index as u64 }.get_fingerprints();
        let key_group = compute_key_group(key_id);
        let sort_keys = key_group | fingerprints.start()..=key_group | fingerprints.end();
        let overlaps = |other: RangeInclusive<u64>| {
            other.start() <= fingerprints.end() && fingerprints.start() <= other.end()
        };
        let mut partitions = Vec::from_iter(
            set.list_partitions().filter(|it| overlaps(it.range.get_fingerprints())),
        );
        if is_mutant!(OmitsPartitionFromKeyFilter) {
            partitions.pop();
        }
        for partition in partitions {
            let positions = partition.locate_pages(&sort_keys);
            let own_len =
                MAX_ENTRY_LEN * (1 + (set.count_bindings(key_id) >> partition.range.depth));
            for start in positions.clone().step_by(MAX_READ_LEN as usize) {
                let end = positions.end.min(start + MAX_READ_LEN);
                pace_read(own_len.min(end - start))?;
                partition.scan_pages(start..end, &sort_keys, &mut |entry| {
                    shard.insert_fingerprint(entry.sort_key & FINGERPRINT_MASK);
                    Ok(())
                })?;
            }
        }
        Ok(shard)
    }

    /// Returns this filter with `shard` at `index`. No rebuild may have changed a run's requests since
    /// the other shards were built.
    pub fn with_shard(&self, index: usize, shard: Shard) -> Self {
        let mut filter = self.clone();
        filter.shards[index] = Some(Arc::new(shard));
        let covered_len = filter.list_shards().map(|shard| shard.covered_len).min();
        Self { covered_len: covered_len.expect("a shard is built"), ..filter }
    }

    fn create_shard(&self, request_count: u64, grade: usize) -> Shard {
        let block_count = Self::compute_len(request_count, grade) as usize / BLOCK_LEN;
        Shard {
            covered_len: 0,
            grade,
            is_adopted: false,
            fingerprint_bits: FINGERPRINT_BITS - self.shard_bits,
            blocks: ZeroedBytes::new((block_count >> self.shard_bits).max(1) * BLOCK_LEN),
        }
    }

    fn list_shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        self.shards.iter().flatten()
    }

    #[inline]
    fn find_shard(&self, fingerprint: u64) -> Option<&Shard> {
        self.shards[(fingerprint >> (FINGERPRINT_BITS - self.shard_bits)) as usize].as_deref()
    }
}

impl Shard {
    #[inline]
    fn contains(&self, fingerprint: u64) -> bool {
        let block = &self.blocks.as_chunks::<BLOCK_LEN>().0[self.locate_block(fingerprint)];
        let words = block.as_chunks().0.iter().zip(compute_masks(fingerprint, self.grade));
        words.fold(0, |missing, (word, mask)| missing | mask & !u32::from_ne_bytes(*word)) == 0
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
        let lower_bits = fingerprint & ((1 << self.fingerprint_bits) - 1);
        ((u128::from(lower_bits) * block_count) >> self.fingerprint_bits) as usize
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
        let cases = expected_counts.into_iter().flat_map(|it| [(it.clone(), 0), (it, u64::MAX)]);
        for ((grade, expected_count), max_total_len) in cases {
            let mut filter = KeyFilter::new(MIN_SHARDED_LEN, max_total_len);
            while let Some(index) = filter.shards.iter().position(Option::is_none) {
                let mut shard = filter.create_shard(terms.len() as u64, grade);
                let range = HashRange { depth: filter.shard_bits, number: index as u64 };
                let own_terms = terms.iter().filter(|term| range.get_terms().contains(term));
                own_terms.for_each(|term| shard.insert_fingerprint(compute_fingerprint(*term)));
                filter = filter.with_shard(index, shard);
                assert!(terms.iter().all(|term| filter.contains(*term)));
            }
            let match_count = (0..200_000).filter(|_| filter.contains(generate_term())).count();
            assert!(
                expected_count.contains(&match_count),
                "{match_count} matches at grade {grade}"
            );
        }
    }
}
