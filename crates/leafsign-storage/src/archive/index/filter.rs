//! A static set of request terms, with 2.3 bytes per term and 35 false positives per million.
//!
//! A term's hash selects a bucket, which stores the term's 16-bit remainder. The bytes are one
//! 16-byte header per group of 24 buckets, a final header, and the remainders in bucket order. A
//! header holds the 4-bit length of each bucket, and above them the index of its first remainder.

use std::hint::black_box;
use std::ops::Range;

use bytes::Bytes;

use super::memory::ZeroedBytes;
use super::terms::{HASH_BITS, REMAINDER_BITS};

const BUCKETS_PER_GROUP: usize = 24;
const MEAN_TERMS_PER_GROUP: usize = 54;
const HEADER_LEN: usize = 16;
const START_SHIFT: u32 = 96;
/// Set in a header whose bucket lengths are invalid; a probe then compares the whole group.
const OVERFLOW_FLAG: u128 = 1 << 127;
/// Remainders that a probe compares without a branch. That many follow the last one.
const LANE_COUNT: usize = 8;

#[derive(Clone)]
pub struct Filter {
    bytes: Bytes,
    group_count: usize,
}

/// The bytes of a filter that is being built or read.
pub struct FilterBuffer {
    bytes: ZeroedBytes,
    group_count: usize,
    inserted_count: usize,
    /// Groups whose header is written.
    started_group_count: usize,
}

impl Filter {
    /// Returns the bytes of a filter with `term_count` terms.
    pub fn compute_len(term_count: u64) -> usize {
        (count_groups(term_count) + 1) * HEADER_LEN + 2 * (term_count as usize + LANE_COUNT)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns false only if `term` was not inserted.
    pub fn contains(&self, term: u64) -> bool {
        self.has_remainder(self.locate_remainders(term), term)
    }

    /// Sets `results[index]` if a probe with that index matches. Each loop does one step of all
    /// probes, so the CPU overlaps their cache misses.
    pub fn probe_batch<'a>(probes: &[(&'a Self, u64, usize)], results: &mut [bool]) {
        let headers: Vec<_> = (probes.iter())
            .map(|(filter, term, _)| {
                &filter.bytes[locate_bucket(*term, filter.group_count).0 * HEADER_LEN]
            })
            .collect();
        load_bytes(&headers);
        let ranges: Vec<_> =
            probes.iter().map(|(filter, term, _)| filter.locate_remainders(*term)).collect();
        let locate_lanes = |((filter, ..), range): (&(&'a Self, _, _), &Range<usize>)| {
            [0, LANE_COUNT - 1].map(|lane| &filter.get_remainders()[range.start + lane][1])
        };
        load_bytes(Vec::from_iter(probes.iter().zip(&ranges).map(locate_lanes)).as_flattened());
        for ((filter, term, index), range) in probes.iter().zip(ranges) {
            results[*index] |= filter.has_remainder(range, *term);
        }
    }

    fn get_remainders(&self) -> &[[u8; 2]] {
        self.bytes[(self.group_count + 1) * HEADER_LEN..].as_chunks().0
    }

    #[inline]
    fn locate_remainders(&self, term: u64) -> Range<usize> {
        const LOW_NIBBLES: u64 = 0x0f0f_0f0f_0f0f_0f0f;
        let (group, bucket) = locate_bucket(term, self.group_count);
        let get_header = |group: usize| u128::from_le_bytes(self.bytes.as_chunks().0[group]);
        let get_start = |header: u128| ((header & !OVERFLOW_FLAG) >> START_SHIFT) as usize;
        let header = get_header(group);
        if header & OVERFLOW_FLAG != 0 {
            return get_start(header)..get_start(get_header(group + 1));
        }
        let earlier_lens = header & ((1 << (4 * bucket)) - 1);
        let add_pairs = |nibbles: u64| (nibbles & LOW_NIBBLES) + (nibbles >> 4 & LOW_NIBBLES);
        let byte_sums = add_pairs(earlier_lens as u64) + add_pairs((earlier_lens >> 64) as u64);
        let start = get_start(header) + (byte_sums.wrapping_mul(u64::MAX / 255) >> 56) as usize;
        start..start + (header >> (4 * bucket)) as usize % 16
    }

    #[inline]
    fn has_remainder(&self, range: Range<usize>, term: u64) -> bool {
        let (remainders, expected) = (self.get_remainders(), term as u16);
        if range.len() > LANE_COUNT {
            return remainders[range].contains(&expected.to_le_bytes());
        }
        const LOW_BITS: u128 = u128::MAX / 0xffff;
        let lanes = remainders[range.start..].as_flattened().first_chunk().expect("it is padded");
        let differences = u128::from_le_bytes(*lanes) ^ (u128::from(expected) * LOW_BITS);
        // The lowest set bit is in the first lane that is zero.
        let zero_lanes = differences.wrapping_sub(LOW_BITS) & !differences & LOW_BITS << 15;
        (zero_lanes.trailing_zeros() as usize) < 16 * range.len()
    }
}

impl FilterBuffer {
    /// Allocates the zeroed bytes of a filter with `term_count` terms.
    pub fn new(term_count: u64) -> Self {
        assert!(term_count < 1 << 31, "term_count {term_count} exceeds 31 bits");
        Self {
            bytes: ZeroedBytes::new(Filter::compute_len(term_count)),
            group_count: count_groups(term_count),
            inserted_count: 0,
            started_group_count: 0,
        }
    }

    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Inserts `term`, which must not be less than the previous one.
    pub fn insert_term(&mut self, term: u64) {
        let (group, bucket) = locate_bucket(term, self.group_count);
        self.start_groups(group + 1);
        let (index, headers_len) = (self.inserted_count, (self.group_count + 1) * HEADER_LEN);
        self.inserted_count += 1;
        let (headers, remainders) = self.as_bytes_mut().split_at_mut(headers_len);
        remainders.as_chunks_mut().0[index] = (term as u16).to_le_bytes();
        let slot = &mut headers.as_chunks_mut().0[group];
        let header = u128::from_le_bytes(*slot);
        // `locate_remainders` sums the lengths in one byte.
        let is_full = header & OVERFLOW_FLAG != 0
            || (header >> (4 * bucket)) % 16 == 15
            || index - (header >> START_SHIFT) as usize == 255;
        let header = if is_full { header | OVERFLOW_FLAG } else { header + (1 << (4 * bucket)) };
        *slot = header.to_le_bytes();
    }

    /// Returns the filter of the inserted terms.
    pub fn finish(mut self) -> Filter {
        self.start_groups(self.group_count + 1);
        self.into_filter()
    }

    /// Returns the filter whose bytes were copied into this buffer.
    pub fn into_filter(self) -> Filter {
        Filter { bytes: Bytes::from_owner(self.bytes), group_count: self.group_count }
    }

    fn start_groups(&mut self, group_count: usize) {
        while self.started_group_count < group_count {
            let (group, start) = (self.started_group_count, self.inserted_count as u128);
            self.as_bytes_mut().as_chunks_mut().0[group] = (start << START_SHIFT).to_le_bytes();
            self.started_group_count += 1;
        }
    }
}

fn count_groups(term_count: u64) -> usize {
    (term_count as usize).div_ceil(MEAN_TERMS_PER_GROUP).max(1)
}

/// Loads each byte into the CPU cache. No load depends on another.
fn load_bytes(addresses: &[&u8]) {
    black_box(black_box(addresses).iter().fold(0, |sum, &&byte| sum ^ byte));
}

/// Returns the group, and the bucket within it. Both ascend with `term`.
fn locate_bucket(term: u64, group_count: usize) -> (usize, usize) {
    let product = u128::from(term >> REMAINDER_BITS << (64 - HASH_BITS)) * group_count as u128;
    let fraction = product as u64 >> 32;
    ((product >> 64) as usize, ((fraction * BUCKETS_PER_GROUP as u64) >> 32) as usize)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TERM_BITS: u32 = HASH_BITS + REMAINDER_BITS;

    fn build_filter(terms: &mut [u64]) -> Filter {
        terms.sort_unstable();
        let mut buffer = FilterBuffer::new(terms.len() as u64);
        terms.iter().for_each(|&term| buffer.insert_term(term));
        buffer.finish()
    }

    #[test]
    fn has_stated_size_and_false_positive_rate() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut generate_term = || rng.u64(..1 << TERM_BITS);
        let filter = build_filter(&mut Vec::from_iter((0..100_000).map(|_| generate_term())));
        assert!(filter.as_bytes().len() < 230_000);
        let match_count = (0..2_000_000).filter(|_| filter.contains(generate_term())).count();
        assert!((40..100).contains(&match_count), "{match_count} false positives");
    }

    proptest! {
        /// `skew` crowds the terms into few buckets, which overflow.
        #[test]
        fn contains_every_inserted_term(seed: u64, count in 0..2000usize, skew in 0..12u32, is_reversed: bool) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mask = if is_reversed { (1 << TERM_BITS) - 1 } else { 0 };
            let mut generate_term = || (rng.u64(..1 << TERM_BITS) >> rng.u32(..=skew)) ^ mask;
            let mut terms: Vec<_> = (0..count).map(|_| generate_term()).collect();
            let filter = build_filter(&mut terms);
            prop_assert!(terms.iter().all(|&term| filter.contains(term)));

            terms.extend((0..100).map(|_| generate_term()));
            let probes: Vec<_> = (0..terms.len()).map(|index| (&filter, terms[index], index)).collect();
            let mut results = vec![false; terms.len()];
            Filter::probe_batch(&probes, &mut results);
            prop_assert!(terms.iter().map(|&term| filter.contains(term)).eq(results));
        }
    }
}
