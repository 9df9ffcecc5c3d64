//! Combines the copies of a block of the unanchored prefix, if each replica's has other damage.
//!
//! Only a combination with the block's hash is returned, so no copy needs to be trusted.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use super::block_hashes::BlockHashes;

/// The bytes of all kept copies. The oldest is dropped first.
const MAX_KEPT_LEN: usize = 16 << 20;
/// The bytes that each kind of search hashes.
const MAX_HASHED_LEN: usize = 32 << 20;
/// The parts of a block that a search takes from different copies.
const MAX_PART_COUNT: usize = 8;

/// The latest distinct copies that lack their hash, with the indexes of their blocks.
#[derive(Default)]
pub struct BlockCopies(VecDeque<(u64, Vec<u8>)>);

impl BlockCopies {
    /// Adds `copies` of the block at `index`, and returns that block if all its kept copies combine to it.
    /// It repeats no search that has failed.
    pub fn combine_block(
        &mut self,
        hashes: &BlockHashes,
        index: u64,
        copies: [&[u8]; 2],
    ) -> Option<Vec<u8>> {
        let (previous_count, block_len) = (self.0.len(), copies[0].len());
        for copy in copies {
            // Zeros stand for an unreadable block.
            let is_known = self.0.iter().any(|(other, kept)| *other == index && kept == copy);
            if !is_known && copy.iter().any(|byte| *byte != 0) {
                self.0.push_back((index, copy.into()));
            }
        }
        if self.0.len() == previous_count {
            return None;
        }
        while self.0.iter().map(|(_, kept)| kept.len()).sum::<usize>() > MAX_KEPT_LEN {
            self.0.pop_front();
        }
        let kept = self.0.iter().filter(|(other, kept)| *other == index && kept.len() == block_len);
        let kept = Vec::from_iter(kept.map(|(_, kept)| kept.as_slice()));
        let max_count = MAX_HASHED_LEN / block_len;
        let block = std::iter::once(select_majority_bytes(&kept))
            .chain(list_combinations(&kept).take(max_count))
            .chain(list_splices(&kept).take(max_count))
            .find(|block| hashes.matches_block(index, block))?;
        self.0.retain(|(other, _)| *other != index);
        Some(block)
    }
}

/// Returns the most frequent byte of `copies` at each position.
fn select_majority_bytes(copies: &[&[u8]]) -> Vec<u8> {
    Vec::from_iter((0..copies[0].len()).filter_map(|position| {
        let bytes = copies.iter().map(|copy| copy[position]);
        bytes.clone().max_by_key(|byte| bytes.clone().filter(|other| other == byte).count())
    }))
}

/// Yields each block that has one of `copies` in each range of [`split_differences`].
fn list_combinations<'a>(copies: &'a [&'a [u8]]) -> impl Iterator<Item = Vec<u8>> + 'a {
    let parts = Vec::from_iter(split_differences(copies).into_iter().map(|range| {
        let mut versions = Vec::from_iter(copies.iter().map(|copy| &copy[range.clone()]));
        versions.sort_unstable();
        versions.dedup();
        (range, versions)
    }));
    let count = parts.iter().map(|(_, versions)| versions.len()).fold(1, usize::saturating_mul);
    (0..count).map(move |mut number| {
        let mut block = copies[0].to_vec();
        for (range, versions) in &parts {
            block[range.clone()].copy_from_slice(versions[number % versions.len()]);
            number /= versions.len();
        }
        block
    })
}

/// Yields each block that starts as one of `copies` and ends as another. Adjacent damage leaves no gap.
fn list_splices<'a>(copies: &'a [&'a [u8]]) -> impl Iterator<Item = Vec<u8>> + 'a {
    let pairs = copies.iter().flat_map(|first| copies.iter().map(move |second| (first, second)));
    pairs.flat_map(|(first, second)| {
        let positions = (0..first.len()).filter(|position| first[*position] != second[*position]);
        positions.map(|position| [&first[..position], &second[position..]].concat())
    })
}

/// Splits a block into at most [`MAX_PART_COUNT`] ranges, at the longest gaps between the bytes in
/// which `copies` differ.
fn split_differences(copies: &[&[u8]]) -> Vec<Range<usize>> {
    let (first, len) = (copies[0], copies[0].len());
    let is_different = |position: &usize| copies.iter().any(|it| it[*position] != first[*position]);
    let positions = Vec::from_iter((0..len).filter(is_different));
    let mut gaps = Vec::from_iter(positions.windows(2));
    gaps.sort_by_key(|gap| Reverse(gap[1] - gap[0]));
    let starts = gaps.iter().take(MAX_PART_COUNT - 1).map(|gap| gap[1]);
    let mut bounds = Vec::from_iter(starts.chain([0, len]));
    bounds.sort_unstable();
    Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]))
}
