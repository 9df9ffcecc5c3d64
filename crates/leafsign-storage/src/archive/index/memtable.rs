//! The requests of one chunk that has no run yet: a hash table from request hashes to offsets.

use std::ops::Range;

use super::Placeholder;
use super::memory::ZeroedBytes;
use crate::archive::frame::HEADER_LEN;
use crate::archive::record::BINDING_FIELDS_LEN;

const EMPTY: u64 = 0;

pub struct Memtable {
    /// The chunk's records so far.
    pub range: Range<u64>,
    /// The offset of each binding, and its whole hash.
    pub bindings: Vec<(u64, u64)>,
    pub placeholders: Vec<Placeholder>,
    /// Linear probing, at most half full. A slot holds the upper half of the hash, and below it
    /// one more than the record's offset within the chunk.
    slots: ZeroedBytes,
}

impl Memtable {
    /// Returns a table for the records that start within `chunk_len` bytes of `start`.
    pub fn new(start: u64, chunk_len: u64) -> Self {
        let max_binding_count = chunk_len as usize / (HEADER_LEN + BINDING_FIELDS_LEN) + 1;
        Self {
            range: start..start,
            bindings: Vec::new(),
            placeholders: Vec::new(),
            slots: ZeroedBytes::new(8 * (2 * max_binding_count).next_power_of_two()),
        }
    }

    /// Empties the table for the chunk at `start`. A new huge page could wait for compaction.
    pub fn reset(mut self, start: u64) -> Self {
        self.range = start..start;
        self.slots.fill(0);
        self.bindings.clear();
        self.placeholders.clear();
        self
    }

    #[inline]
    pub fn insert_request(&mut self, hash: u64, offset: u64) {
        self.bindings.push((offset, hash));
        let mut index = hash as u32 as usize;
        while self.slots.get_word(index) != EMPTY {
            index += 1;
        }
        self.slots.set_bits(index, hash >> 32 << 32 | (offset - self.range.start + 1));
    }

    /// Yields the offsets of the records that may have `hash`, in ascending order.
    #[inline]
    pub fn find_offsets(&self, hash: u64) -> impl Iterator<Item = u64> {
        ((hash as u32 as usize..).map(|index| self.slots.get_word(index)))
            .take_while(|&slot| slot != EMPTY)
            .filter(move |slot| slot >> 32 == hash >> 32)
            .map(|slot| self.range.start + u64::from(slot as u32) - 1)
    }

    #[inline]
    pub fn get_home_slot(&self, hash: u64) -> u64 {
        self.slots.get_word(hash as usize)
    }
}
