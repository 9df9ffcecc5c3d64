//! Reed-Solomon recovery shards, from which a receiver rebuilds lost segments without a round trip.
//!
//! An original shard is a segment's sequence number, length and payload, padded with zeros.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use super::wire::{Block, Segment, create_data_error};

/// A block ends this long after its first segment, which bounds the delay that a loss adds.
pub const MAX_BLOCK_TIME: Duration = Duration::from_millis(8);
pub const MAX_BLOCK_SEGMENT_COUNT: usize = 32;
/// Of the blocks; each that cannot be recovered stalls its channel for a round trip. A plain second
/// copy at 1% loss would leave this share of the *packets*.
const MAX_FAILURE_SHARE: f64 = 1e-4;
/// A path that has lost nothing lately still gets protection against this.
const MIN_ASSUMED_LOSS: f64 = 0.001;
const SHARD_HEADER_LEN: usize = 10;
/// Blocks that a receiver can still complete; more than one only matters after reordering.
const KEPT_BLOCK_COUNT: usize = 4;

/// Collects the shards of the latest blocks of one channel.
#[derive(Default)]
pub struct Decoder {
    /// By transmission.
    segments: BTreeMap<u64, Segment>,
    /// By the block's first transmission, then by index.
    recovery_shards: BTreeMap<u64, BTreeMap<usize, Bytes>>,
}

/// The code's parameter, which meets [`MAX_FAILURE_SHARE`] at 1% loss.
fn count_recovery_shards(segment_count: usize) -> usize {
    2 + segment_count / 8
}

/// Returns how many of a block's recovery shards are worth sending on a path with `loss`.
pub fn count_needed_shards(segment_count: usize, loss: f64) -> usize {
    // A bound on the probability that more than `shard_count` packets of the block are lost.
    let estimate_failure_share = |shard_count: usize| -> f64 {
        let factors =
            (0..=shard_count).map(|index| (segment_count + index) as f64 / (index + 1) as f64);
        factors.map(|factor| factor * loss.max(MIN_ASSUMED_LOSS)).product()
    };
    let max_count = count_recovery_shards(segment_count);
    (1..max_count)
        .find(|count| estimate_failure_share(*count) <= MAX_FAILURE_SHARE)
        .unwrap_or(max_count)
}

/// Returns the recovery shards of the block of `segments`.
pub fn encode_block(segments: &[Segment]) -> Vec<Vec<u8>> {
    let max_len = segments.iter().map(|segment| segment.payload.len()).max().unwrap_or(0);
    let shard_len = (SHARD_HEADER_LEN + max_len).next_multiple_of(2);
    let shards = segments.iter().map(|segment| create_shard(segment, shard_len));
    reed_solomon_simd::encode(segments.len(), count_recovery_shards(segments.len()), shards)
        .expect("a block has a supported number of equally long shards")
}

impl Decoder {
    pub fn add_segment(&mut self, transmission: u64, segment: Segment) {
        self.segments.insert(transmission, segment);
        if self.segments.len() > KEPT_BLOCK_COUNT * MAX_BLOCK_SEGMENT_COUNT {
            self.segments.pop_first();
        }
    }

    /// Returns the missing segments of `block` with their transmissions, once enough shards are known.
    pub fn add_recovery_shard(
        &mut self,
        block: Block,
        index: u8,
        shard: Bytes,
    ) -> io::Result<Vec<(u64, Segment)>> {
        let (first, segment_count) = (block.first_transmission, usize::from(block.segment_count));
        if segment_count > MAX_BLOCK_SEGMENT_COUNT
            || usize::from(index) >= count_recovery_shards(segment_count)
        {
            let message = format!("no block of {segment_count} segments has a shard {index}");
            return Err(create_data_error(message));
        }
        let known = self.segments.range(first..first.saturating_add(segment_count as u64));
        let missing_count = segment_count - known.clone().count();
        if missing_count == 0 {
            return Ok(Vec::new());
        }
        if self.recovery_shards.len() > KEPT_BLOCK_COUNT {
            self.recovery_shards.pop_first();
        }
        let shard_len = shard.len();
        let recovery_shards = self.recovery_shards.entry(first).or_default();
        recovery_shards.insert(index.into(), shard);
        if recovery_shards.len() < missing_count {
            return Ok(Vec::new());
        }
        let original_shards = known.map(|(transmission, segment)| {
            ((transmission - first) as usize, create_shard(segment, shard_len))
        });
        let restored = reed_solomon_simd::decode(
            segment_count,
            count_recovery_shards(segment_count),
            original_shards,
            std::mem::take(recovery_shards),
        );
        let parse_restored = |(index, shard): (usize, Vec<u8>)| {
            let segment = parse_shard(shard.into());
            let segment = segment.ok_or_else(|| create_data_error("malformed recovered shard"))?;
            Ok((first.saturating_add(index as u64), segment))
        };
        restored.map_err(create_data_error)?.into_iter().map(parse_restored).collect()
    }
}

fn create_shard(segment: &Segment, shard_len: usize) -> Vec<u8> {
    let mut shard = Vec::with_capacity(shard_len);
    shard.put_u64(segment.sequence);
    shard.put_u16(segment.payload.len() as u16);
    shard.put_slice(&segment.payload);
    shard.resize(shard_len, 0);
    shard
}

fn parse_shard(mut shard: Bytes) -> Option<Segment> {
    let (sequence, len) = (shard.try_get_u64().ok()?, usize::from(shard.try_get_u16().ok()?));
    (len <= shard.len()).then(|| Segment { sequence, payload: shard.split_to(len) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sends_more_shards_for_longer_blocks_and_more_loss() {
        let count_shards = |loss| [1, 4, 16, 32].map(|count| count_needed_shards(count, loss));
        assert_eq!(count_shards(0.0), [1, 1, 2, 2]);
        assert_eq!(count_shards(0.01), [1, 2, 3, 4]);
        assert_eq!(count_shards(0.05), [2, 2, 4, 6]);
    }

    #[test]
    fn recovers_as_many_segments_as_there_are_recovery_shards() {
        for segment_count in 1..=MAX_BLOCK_SEGMENT_COUNT as u8 {
            let create_segment = |index: u8| Segment {
                sequence: 1000 - u64::from(index),
                payload: vec![index; 1 + usize::from(index) * 37 % 100].into(),
            };
            let segments: Vec<_> = (0..segment_count).map(create_segment).collect();
            let shards = encode_block(&segments);
            let mut expected: Vec<_> = (50..).zip(segments).collect();
            let mut decoder = Decoder::default();
            for (transmission, segment) in expected.split_off(shards.len().min(expected.len())) {
                decoder.add_segment(transmission, segment);
            }
            let block = Block { first_transmission: 50, segment_count };
            let recovered: Vec<_> = (0..)
                .zip(shards)
                .take(expected.len())
                .flat_map(|(index, shard)| {
                    decoder.add_recovery_shard(block, index, shard.into()).unwrap()
                })
                .collect();
            assert_eq!(recovered, expected);
        }
    }
}
