//! The offsets of recently bound or retried requests, so that a retry reads no index run.
//!
//! A backlog makes clients retry. If a retry cost more than a new request, the backlog would grow.

use super::memory::ZeroedBytes;

const OFFSET_BITS: u32 = 44;
const OFFSET_MASK: u64 = (1 << OFFSET_BITS) - 1;

/// Direct-mapped, so a later binding of a request always evicts its earlier one. A slot holds the
/// top bits of the hash, and below them one more than the offset.
pub struct OffsetCache(ZeroedBytes);

impl OffsetCache {
    /// With chunks of 8 MiB it has 2 million slots.
    pub fn new(chunk_len: u64) -> Self {
        Self(ZeroedBytes::new(8 * (chunk_len as usize / 4).next_power_of_two()))
    }

    /// Takes the page faults now, so that they stall no append.
    pub fn populate_memory(&mut self) {
        self.0.fill(0);
    }

    #[inline]
    pub fn insert_offset(&mut self, hash: u64, offset: u64) {
        let slot = if offset < OFFSET_MASK { hash & !OFFSET_MASK | (offset + 1) } else { 0 };
        self.0.set_word(hash as usize, slot);
    }

    #[inline]
    pub fn get_slot(&self, hash: u64) -> u64 {
        self.0.get_word(hash as usize)
    }

    /// The record at the result may be that of another request.
    pub fn find_offset(&self, hash: u64) -> Option<u64> {
        let slot = self.get_slot(hash);
        (slot & OFFSET_MASK).checked_sub(1).filter(|_| (slot ^ hash) & !OFFSET_MASK == 0)
    }
}
