//! Zeroed memory for the structures that lookups probe at random.

use std::ops::{Deref, DerefMut};

use memmap2::{MmapMut, MmapOptions};

const MIN_MAPPED_LEN: usize = 32 << 10;
#[cfg(target_os = "linux")]
const HUGE_PAGE_LEN: usize = 2 << 20;

/// Large arrays bypass the allocator. They are allocated and freed on different threads, and
/// per-thread arenas would retain the freed memory.
pub enum ZeroedBytes {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl ZeroedBytes {
    pub fn new(len: usize) -> Self {
        if len < MIN_MAPPED_LEN {
            return Self::Heap(vec![0; len]);
        }
        let mapping = MmapOptions::new().len(len).map_anon();
        let mapping = mapping.expect("no memory is left for the archive's index");
        // Otherwise every probe is also a TLB miss.
        #[cfg(target_os = "linux")]
        if len >= HUGE_PAGE_LEN {
            _ = mapping.advise(memmap2::Advice::HugePage);
        }
        Self::Mapped(mapping)
    }

    /// Returns the 64-bit word at `index`, modulo the word count, which must be a power of two.
    #[inline]
    pub fn get_word(&self, index: usize) -> u64 {
        let words = self.as_chunks().0;
        u64::from_ne_bytes(words[index & (words.len() - 1)])
    }

    /// Replaces the word that `get_word` returns.
    #[inline]
    pub fn set_word(&mut self, index: usize, value: u64) {
        let words = self.as_chunks_mut().0;
        words[index & (words.len() - 1)] = value.to_ne_bytes();
    }

    /// Sets `bits` in the word that `get_word` returns.
    #[inline]
    pub fn set_bits(&mut self, index: usize, bits: u64) {
        self.set_word(index, self.get_word(index) | bits);
    }
}

impl Deref for ZeroedBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }
}

impl DerefMut for ZeroedBytes {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }
}

impl AsRef<[u8]> for ZeroedBytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
