//! A multimap from fingerprints to block numbers, at about 7 bytes per entry.
//!
//! 18 bits of a fingerprint select a shard, and 24 more, the remainder, are stored beside a 24-bit
//! locator. Shards grow one at a time and by a small factor, so growth neither stalls an insertion
//! nor doubles the memory.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::thread;

/// 48 bits of a keyed hash, little-endian, of which the table uses the upper 42.
pub type Fingerprint = [u8; 6];

const SHARD_BITS: u32 = 18;
const SHARD_COUNT: usize = 1 << SHARD_BITS;
const REMAINDER_BITS: u32 = 24;
const LOCATOR_BITS: u32 = 24;
/// A locator is a block number modulo this value, which excludes the locator of `EMPTY`.
const LOCATOR_MODULUS: u64 = (1 << LOCATOR_BITS) - 1;
/// Greater than every entry.
const EMPTY: u64 = (1 << (REMAINDER_BITS + LOCATOR_BITS)) - 1;
/// The shards take 6 MiB even when empty, so they are allocated only at this many entries.
const MAX_SMALL_LEN: usize = 1024;
const PREFETCH_BATCH_LEN: usize = 256;

#[derive(Default)]
pub struct FingerprintTable {
    /// Holds all entries, with their shard indexes, while `shards` is empty.
    small_entries: BTreeSet<(usize, u64)>,
    shards: Vec<Shard>,
}

impl FingerprintTable {
    pub fn with_capacity(expected_count: usize) -> Self {
        let mut table = Self::default();
        if expected_count >= MAX_SMALL_LEN {
            table.allocate_shards(expected_count / SHARD_COUNT);
        }
        table
    }

    /// Returns, in descending order, the blocks below `block_count` that may have `fingerprint`.
    pub fn find_blocks(&self, fingerprint: Fingerprint, block_count: u64) -> Vec<u64> {
        let (shard_index, lowest) = create_entry(fingerprint, 0);
        let limit = lowest + LOCATOR_MODULUS;
        let mut numbers = Vec::new();
        let mut add_entry = |entry: u64| {
            numbers.extend((entry - lowest..block_count).step_by(LOCATOR_MODULUS as usize));
        };
        match self.shards.get(shard_index) {
            Some(shard) => {
                let entries = shard.slots[shard.find_position(lowest)..].iter().map(decode_slot);
                entries.take_while(|&entry| entry < limit).for_each(add_entry);
            }
            None => {
                let entries = self.small_entries.range((shard_index, lowest)..(shard_index, limit));
                entries.for_each(|&(_, entry)| add_entry(entry));
            }
        }
        numbers.sort_unstable_by(|left, right| right.cmp(left));
        numbers.dedup();
        numbers
    }

    pub fn insert(&mut self, fingerprint: Fingerprint, block_number: u64) {
        let (shard_index, entry) = create_entry(fingerprint, block_number);
        if let Some(shard) = self.shards.get_mut(shard_index) {
            return shard.insert(entry);
        }
        self.small_entries.insert((shard_index, entry));
        if self.small_entries.len() >= MAX_SMALL_LEN {
            self.allocate_shards(0);
        }
    }

    /// Inserts the fingerprints of consecutive blocks. Each thread fills its own range of shards.
    pub fn insert_blocks(
        &mut self,
        first_number: u64,
        blocks: &[&[Fingerprint]],
        thread_count: usize,
    ) {
        if self.shards.is_empty() {
            for (number, fingerprints) in (first_number..).zip(blocks) {
                fingerprints.iter().for_each(|&fingerprint| self.insert(fingerprint, number));
            }
            return;
        }
        let range_len = SHARD_COUNT.div_ceil(thread_count.max(1));
        let (first_range, other_shards) = self.shards.split_at_mut(range_len);
        thread::scope(|scope| {
            for (range_index, shards) in (1..).zip(other_shards.chunks_mut(range_len)) {
                let first_shard = range_index * range_len;
                scope.spawn(move || fill_shards(shards, first_shard, first_number, blocks));
            }
            fill_shards(first_range, 0, first_number, blocks);
        });
    }

    pub fn prefetch_slots(&self, fingerprints: &[Fingerprint]) {
        if !self.shards.is_empty() {
            for batch in fingerprints.chunks(PREFETCH_BATCH_LEN) {
                let entries = batch.iter().map(|&fingerprint| create_entry(fingerprint, 0));
                prefetch_entries(&self.shards, entries);
            }
        }
    }

    fn allocate_shards(&mut self, expected_shard_len: usize) {
        // Capacities are spread over the whole growth cycle, so that shards grow at different times.
        let create_shard = |index| {
            Shard::with_capacity(expected_shard_len * (142 + index * 16 / SHARD_COUNT) / 128)
        };
        self.shards = (0..SHARD_COUNT).map(create_shard).collect();
        for (shard_index, entry) in std::mem::take(&mut self.small_entries) {
            self.shards[shard_index].insert(entry);
        }
    }
}

/// Returns the shard index and the entry.
fn create_entry(fingerprint: Fingerprint, block_number: u64) -> (usize, u64) {
    let bits = decode_slot(&fingerprint) >> (48 - SHARD_BITS - REMAINDER_BITS);
    let remainder = bits & ((1 << REMAINDER_BITS) - 1);
    (
        (bits >> REMAINDER_BITS) as usize,
        (remainder << LOCATOR_BITS) | (block_number % LOCATOR_MODULUS),
    )
}

/// Inserts those fingerprints that belong to `shards`, whose first has index `first_shard`.
fn fill_shards(
    shards: &mut [Shard],
    first_shard: usize,
    first_number: u64,
    blocks: &[&[Fingerprint]],
) {
    let shard_count = shards.len();
    let mut insert_batch = |batch: &[(usize, u64)]| {
        prefetch_entries(shards, batch.iter().copied());
        batch.iter().for_each(|&(index, entry)| shards[index].insert(entry));
    };
    let mut batch = [(0, 0); PREFETCH_BATCH_LEN];
    let mut batch_len = 0;
    for (number, fingerprints) in (first_number..).zip(blocks) {
        for &fingerprint in *fingerprints {
            let (shard_index, entry) = create_entry(fingerprint, number);
            let index = shard_index.wrapping_sub(first_shard);
            // The write is unconditional, because a branch on the shard would be unpredictable.
            batch[batch_len] = (index, entry);
            batch_len += usize::from(index < shard_count);
            if batch_len == PREFETCH_BATCH_LEN {
                insert_batch(&batch);
                batch_len = 0;
            }
        }
    }
    insert_batch(&batch[..batch_len]);
}

/// Loads the shard headers, then the slots. No load depends on another in the same loop, so the
/// CPU overlaps their cache and TLB misses.
fn prefetch_entries(shards: &[Shard], entries: impl Iterator<Item = (usize, u64)> + Clone) {
    black_box(entries.clone().fold(0, |sum, (index, _)| sum ^ shards[index].slots.len()));
    black_box(entries.fold(0, |sum, (index, entry)| sum ^ shards[index].touch_slots(entry)));
}

type Slot = [u8; 6];

fn decode_slot(&[b0, b1, b2, b3, b4, b5]: &Slot) -> u64 {
    u64::from(u32::from_le_bytes([b0, b1, b2, b3])) | u64::from(u16::from_le_bytes([b4, b5])) << 32
}

fn encode_slot(entry: u64) -> Slot {
    let [slot @ .., _, _] = entry.to_le_bytes();
    slot
}

/// An ordered hash table with linear probing. Entries are in ascending order, and no empty slot
/// lies between an entry and its home slot.
struct Shard {
    slots: Box<[Slot]>,
    len: usize,
}

impl Shard {
    fn with_capacity(capacity: usize) -> Self {
        Self { slots: vec![encode_slot(EMPTY); capacity].into(), len: 0 }
    }

    fn get_home(&self, entry: u64) -> usize {
        (((entry >> LOCATOR_BITS) * self.slots.len() as u64) >> REMAINDER_BITS) as usize
    }

    /// Returns the position of the first entry that is at least `entry` in its cluster.
    fn find_position(&self, entry: u64) -> usize {
        let mut position = self.get_home(entry);
        while position > 0 && (entry..EMPTY).contains(&decode_slot(&self.slots[position - 1])) {
            position -= 1;
        }
        while self.slots.get(position).is_some_and(|slot| decode_slot(slot) < entry) {
            position += 1;
        }
        position
    }

    /// Reads one byte from each of the cache lines that an insertion of `entry` usually needs.
    fn touch_slots(&self, entry: u64) -> u8 {
        let Some(last) = self.slots.len().checked_sub(1) else { return 0 };
        let first = self.get_home(entry).saturating_sub(1);
        [0, 10, 20].iter().fold(0, |sum, distance| sum ^ self.slots[last.min(first + distance)][0])
    }

    fn insert(&mut self, entry: u64) {
        if self.len >= self.slots.len() * 59 / 64 {
            self.grow(entry);
        }
        let is_empty = |slot: &Slot| decode_slot(slot) == EMPTY;
        let mut position = self.find_position(entry);
        if let Some(distance) = self.slots[position..].iter().position(is_empty) {
            self.slots.copy_within(position..position + distance, position + 1);
        } else {
            let empty = self.slots.iter().rposition(is_empty).expect("the load is below 1");
            self.slots.copy_within(empty + 1..position, empty);
            position -= 1;
        }
        self.slots[position] = encode_slot(entry);
        self.len += 1;
    }

    /// Grows by about an eighth. `entry` varies the factor, which keeps shards out of phase.
    fn grow(&mut self, entry: u64) {
        let jitter = (entry >> LOCATOR_BITS) as usize % 8;
        let capacity = self.slots.len() * (141 + jitter) / 128 + 8 + jitter;
        let mut grown = Self { len: self.len, ..Self::with_capacity(capacity) };
        let (mut next_position, mut last_position) = (0, capacity - self.len);
        for slot in self.slots.iter().filter(|slot| decode_slot(slot) != EMPTY) {
            // `last_position` leaves room for the remaining entries.
            let position = grown.get_home(decode_slot(slot)).max(next_position).min(last_position);
            grown.slots[position] = *slot;
            (next_position, last_position) = (position + 1, last_position + 1);
        }
        *self = grown;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn create_fingerprint(shard_index: u64, remainder: u64) -> Fingerprint {
        encode_slot((shard_index << REMAINDER_BITS | remainder) << 6)
    }

    #[test]
    fn returns_every_block_that_shares_a_locator() {
        let mut table = FingerprintTable::default();
        table.insert([7; 6], LOCATOR_MODULUS + 3);
        let expected = [2 * LOCATOR_MODULUS + 3, LOCATOR_MODULUS + 3, 3];
        assert_eq!(table.find_blocks([7; 6], 2 * LOCATOR_MODULUS + 4), expected);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, ..ProptestConfig::default() })]

        /// All entries are in one shard. `skew` crowds them at its start or end, with duplicates.
        #[test]
        fn matches_multimap(seed: u64, count in 0..4000u64, skew in 0..20u32, is_reversed: bool) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let max_remainder = (1 << REMAINDER_BITS) - 1;
            let mut generate_fingerprint = || {
                let remainder = rng.u64(..=max_remainder) >> rng.u32(..=skew);
                create_fingerprint(5, if is_reversed { max_remainder - remainder } else { remainder })
            };
            let mut table = FingerprintTable::default();
            let mut expected = BTreeMap::<_, Vec<u64>>::new();
            for number in 0..count {
                let fingerprint = generate_fingerprint();
                table.prefetch_slots(&[fingerprint]);
                table.insert(fingerprint, number);
                expected.entry(fingerprint).or_default().insert(0, number);
                expected.entry(generate_fingerprint()).or_default();
            }
            for (fingerprint, numbers) in expected {
                prop_assert_eq!(table.find_blocks(fingerprint, count), numbers);
            }
        }
    }
}
