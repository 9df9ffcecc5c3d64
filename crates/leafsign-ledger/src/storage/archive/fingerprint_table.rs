//! A multimap from fingerprints to block numbers, at about 7 bytes per entry.
//!
//! 12 bits of a fingerprint select a shard and 6 a bucket in it. 24 more, the remainder, are stored
//! beside a 24-bit locator. Shards grow one at a time and by an eighth, so growth neither stalls an
//! insertion for long nor doubles the memory.
//!
//! A bucket is an ordered hash table with linear probing: its entries are in ascending order, and
//! no empty slot lies between an entry and its home slot.

use std::hint::{black_box, select_unpredictable};
use std::ops::{Deref, DerefMut, Range};
use std::thread;

use memmap2::{MmapMut, MmapOptions};

/// 48 bits of a keyed hash, little-endian, of which the table uses the upper 42.
pub type Fingerprint = [u8; 6];

const SHARD_COUNT: usize = 1 << 12;
const BUCKETS_PER_SHARD: usize = 1 << 6;
const REMAINDER_BITS: u32 = 24;
const LOCATOR_BITS: u32 = 24;
const ENTRY_BITS: u32 = REMAINDER_BITS + LOCATOR_BITS;
/// A locator is a block number modulo this value, which excludes the locator of `EMPTY`.
const LOCATOR_MODULUS: u64 = (1 << LOCATOR_BITS) - 1;
/// Greater than every entry.
const EMPTY: u64 = (1 << ENTRY_BITS) - 1;
const MAX_LOAD_PERCENT: usize = 92;
const GROWTH_FACTOR: f64 = 1.125;
const MIN_MAPPED_LEN: usize = 32 << 10;
const PREFETCH_BATCH_LEN: usize = 128;

pub struct FingerprintTable {
    shards: Vec<Shard>,
}

impl FingerprintTable {
    pub fn new() -> Self {
        let create_shard = |index| Shard { slots: SlotArray::new(0), len: 0, index: index as u32 };
        Self { shards: (0..SHARD_COUNT).map(create_shard).collect() }
    }

    /// Returns, in descending order, the blocks below `block_count` that may have `fingerprint`,
    /// each once per matching entry.
    pub fn find_blocks(&self, fingerprint: Fingerprint, block_count: u64) -> Vec<u64> {
        let (shard_index, item) = create_item(fingerprint, 0);
        let (bucket, lowest) = (self.shards[shard_index].get_bucket(item), item.get_entry());
        let entries = bucket[find_position(bucket, lowest)..].iter().map(decode_slot);
        let mut numbers = Vec::new();
        for entry in entries.take_while(|&entry| entry < lowest + LOCATOR_MODULUS) {
            numbers.extend((entry - lowest..block_count).step_by(LOCATOR_MODULUS as usize));
        }
        numbers.sort_unstable_by(|left, right| right.cmp(left));
        numbers
    }

    pub fn insert(&mut self, fingerprint: Fingerprint, block_number: u64) {
        let (shard_index, item) = create_item(fingerprint, block_number);
        self.shards[shard_index].insert(item);
    }

    /// Inserts the fingerprints of consecutive blocks; each thread fills its own range of shards.
    /// Shards first grow to their part of `expected_count`, the table's final size.
    pub fn insert_blocks(
        &mut self,
        first_number: u64,
        blocks: &[&[Fingerprint]],
        expected_count: usize,
        thread_count: usize,
    ) {
        let fill_range = |shards| fill_shards(shards, first_number, blocks, expected_count);
        let range_len = SHARD_COUNT.div_ceil(thread_count.max(1));
        let (first_range, other_shards) = self.shards.split_at_mut(range_len);
        thread::scope(|scope| {
            for shards in other_shards.chunks_mut(range_len) {
                scope.spawn(move || fill_range(shards));
            }
            fill_range(first_range);
        });
    }

    pub fn prefetch_slots(&self, fingerprints: &[Fingerprint]) {
        for batch in fingerprints.chunks(PREFETCH_BATCH_LEN) {
            prefetch_items(batch.iter().map(|&fingerprint| {
                let (shard_index, item) = create_item(fingerprint, 0);
                (&self.shards[shard_index], item)
            }));
        }
    }
}

/// A bucket index, above the bits of an entry.
#[derive(Clone, Copy)]
struct Item(u64);

impl Item {
    fn get_bucket_index(self) -> usize {
        (self.0 >> ENTRY_BITS) as usize
    }

    fn get_entry(self) -> u64 {
        self.0 & EMPTY
    }
}

/// Returns the shard index and the item.
fn create_item(fingerprint: Fingerprint, block_number: u64) -> (usize, Item) {
    let key_count = (BUCKETS_PER_SHARD as u64) << REMAINDER_BITS;
    let bits = decode_slot(&fingerprint) / ((1 << 48) / (SHARD_COUNT as u64 * key_count));
    let item = Item(((bits % key_count) << LOCATOR_BITS) | (block_number % LOCATOR_MODULUS));
    ((bits / key_count) as usize, item)
}

/// Inserts those fingerprints that belong to `shards`, one shard after the other for locality.
fn fill_shards(
    shards: &mut [Shard],
    first_number: u64,
    blocks: &[&[Fingerprint]],
    expected_count: usize,
) {
    let first_index = shards[0].index as usize;
    let mut item_lists = vec![Vec::new(); shards.len()];
    for (number, fingerprints) in (first_number..).zip(blocks) {
        for &fingerprint in *fingerprints {
            let (shard_index, item) = create_item(fingerprint, number);
            if let Some(items) = item_lists.get_mut(shard_index.wrapping_sub(first_index)) {
                items.push(item);
            }
        }
    }
    for (shard, items) in shards.iter_mut().zip(item_lists) {
        shard.reserve_buckets(expected_count / (SHARD_COUNT * BUCKETS_PER_SHARD));
        for batch in items.chunks(PREFETCH_BATCH_LEN) {
            prefetch_items(batch.iter().map(|&item| (&*shard, item)));
            batch.iter().for_each(|&item| shard.insert(item));
        }
    }
}

/// Reads the cache lines that an insertion of each item usually needs. The second loop has few
/// instructions and no load that depends on another, so the CPU overlaps many cache and TLB misses.
fn prefetch_items<'a>(items: impl Iterator<Item = (&'a Shard, Item)>) {
    let mut addresses = [[&0; 3]; PREFETCH_BATCH_LEN];
    for (addresses, (shard, item)) in addresses.iter_mut().zip(items) {
        let bucket = shard.get_bucket(item);
        if let Some(last) = bucket.len().checked_sub(1) {
            let first = get_home(bucket, item.get_entry()).saturating_sub(1);
            // 10 slots are just under one cache line.
            *addresses = [0, 10, 20].map(|distance| &bucket[last.min(first + distance)][0]);
        }
    }
    black_box(black_box(&addresses).as_flattened().iter().fold(0, |sum, &&byte| sum ^ byte));
}

/// `BUCKETS_PER_SHARD` buckets of equal length.
struct Shard {
    slots: SlotArray,
    len: u32,
    index: u32,
}

impl Shard {
    fn get_bucket_len(&self) -> usize {
        self.slots.len() / BUCKETS_PER_SHARD
    }

    fn get_bucket_range(&self, item: Item) -> Range<usize> {
        let start = item.get_bucket_index() * self.get_bucket_len();
        start..start + self.get_bucket_len()
    }

    fn get_bucket(&self, item: Item) -> &[Slot] {
        &self.slots[self.get_bucket_range(item)]
    }

    fn insert(&mut self, item: Item) {
        loop {
            let range = self.get_bucket_range(item);
            let is_below_max_load = self.len as usize * 100 < self.slots.len() * MAX_LOAD_PERCENT;
            if is_below_max_load && insert_entry(&mut self.slots[range], item.get_entry()) {
                self.len += 1;
                return;
            }
            self.grow_buckets(self.get_bucket_len() + 2);
        }
    }

    /// Makes room for a Poisson-distributed number of entries per bucket, with mean `mean_len`.
    fn reserve_buckets(&mut self, mean_len: usize) {
        let min_len = (mean_len * 100 / MAX_LOAD_PERCENT).max(mean_len + 3 * mean_len.isqrt());
        if self.get_bucket_len() < min_len {
            self.grow_buckets(min_len);
        }
    }

    /// Grows to the next length of at least `min_len` in a geometric sequence. Each shard has its
    /// own phase in that sequence, so the shards grow in turn.
    fn grow_buckets(&mut self, min_len: usize) {
        let phase = f64::from(self.index) / SHARD_COUNT as f64;
        let exponent = ((min_len as f64).log(GROWTH_FACTOR) - phase).ceil() + phase;
        let bucket_len = min_len.max(GROWTH_FACTOR.powf(exponent) as usize);
        let mut slots = SlotArray::new(bucket_len * BUCKETS_PER_SHARD);
        let old_buckets = self.slots.chunks(self.get_bucket_len().max(1));
        old_buckets.zip(slots.chunks_mut(bucket_len)).for_each(|(old, new)| copy_bucket(old, new));
        self.slots = slots;
    }
}

/// Large arrays bypass the allocator. Shards are allocated and freed on different threads, and
/// per-thread arenas would retain the freed memory.
enum SlotArray {
    Heap(Vec<Slot>),
    Mapped(MmapMut),
}

impl SlotArray {
    fn new(len: usize) -> Self {
        let byte_len = len * size_of::<Slot>();
        if byte_len < MIN_MAPPED_LEN {
            return Self::Heap(vec![encode_slot(EMPTY); len]);
        }
        let mapping = MmapOptions::new().len(byte_len).populate().map_anon();
        let mut mapping = mapping.expect("no memory is left for the request ID index");
        mapping.fill(u8::MAX);
        Self::Mapped(mapping)
    }
}

impl Deref for SlotArray {
    type Target = [Slot];

    fn deref(&self) -> &[Slot] {
        match self {
            Self::Heap(slots) => slots,
            Self::Mapped(mapping) => mapping.as_chunks().0,
        }
    }
}

impl DerefMut for SlotArray {
    fn deref_mut(&mut self) -> &mut [Slot] {
        match self {
            Self::Heap(slots) => slots,
            Self::Mapped(mapping) => mapping.as_chunks_mut().0,
        }
    }
}

type Slot = [u8; 6];

fn decode_slot(slot: &Slot) -> u64 {
    let mut bytes = [0; 8];
    bytes[..6].copy_from_slice(slot);
    u64::from_le_bytes(bytes)
}

fn encode_slot(entry: u64) -> Slot {
    let [slot @ .., _, _] = entry.to_le_bytes();
    slot
}

fn is_empty(slot: &Slot) -> bool {
    decode_slot(slot) == EMPTY
}

fn get_home(bucket: &[Slot], entry: u64) -> usize {
    (((entry >> LOCATOR_BITS) * bucket.len() as u64) >> REMAINDER_BITS) as usize
}

/// Returns the position of the first entry that is at least `entry` in its cluster.
fn find_position(bucket: &[Slot], entry: u64) -> usize {
    let mut position = get_home(bucket, entry);
    while position > 0 && (entry..EMPTY).contains(&decode_slot(&bucket[position - 1])) {
        position -= 1;
    }
    while bucket.get(position).is_some_and(|slot| decode_slot(slot) < entry) {
        position += 1;
    }
    position
}

/// Returns false if `bucket` is full.
fn insert_entry(bucket: &mut [Slot], entry: u64) -> bool {
    let mut position = find_position(bucket, entry);
    if let Some(distance) = bucket[position..].iter().position(is_empty) {
        bucket.copy_within(position..position + distance, position + 1);
    } else if let Some(empty) = bucket[..position].iter().rposition(is_empty) {
        bucket.copy_within(empty + 1..position, empty);
        position -= 1;
    } else {
        return false;
    }
    bucket[position] = encode_slot(entry);
    true
}

/// Copies the entries of `old` into `new`, which is empty and longer.
fn copy_bucket(old: &[Slot], new: &mut [Slot]) {
    let mut next_position = 0;
    for (index, slot) in old.iter().enumerate() {
        let entry = decode_slot(slot);
        // An empty slot is copied too and then overwritten, which avoids an unpredictable branch.
        let home = select_unpredictable(entry == EMPTY, 0, get_home(new, entry));
        let position = home.max(next_position);
        if position == new.len() {
            // The last cluster reached the end, so insertions must shift it towards the start.
            for slot in old[index..].iter().filter(|slot| !is_empty(slot)) {
                assert!(insert_entry(new, decode_slot(slot)), "new is shorter than old");
            }
            return;
        }
        new[position] = *slot;
        next_position = position + usize::from(entry != EMPTY);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn create_fingerprint(bucket_index: u64, remainder: u64) -> Fingerprint {
        encode_slot((bucket_index << REMAINDER_BITS | remainder) << 6)
    }

    #[test]
    fn returns_every_block_that_shares_a_locator() {
        let mut table = FingerprintTable::new();
        table.insert([7; 6], LOCATOR_MODULUS + 3);
        let expected = [2 * LOCATOR_MODULUS + 3, LOCATOR_MODULUS + 3, 3];
        assert_eq!(table.find_blocks([7; 6], 2 * LOCATOR_MODULUS + 4), expected);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, ..ProptestConfig::default() })]

        /// All entries are in one bucket. `skew` crowds them at its start or end, with duplicates.
        #[test]
        fn matches_multimap(seed: u64, count in 0..4000u64, skew in 0..20u32, is_reversed: bool) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let max_remainder = (1 << REMAINDER_BITS) - 1;
            let mut generate_fingerprint = || {
                let remainder = rng.u64(..=max_remainder) >> rng.u32(..=skew);
                create_fingerprint(5, if is_reversed { max_remainder - remainder } else { remainder })
            };
            let mut table = FingerprintTable::new();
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
