//! Bloom filters of the latest requests of all keys. They spare most lookups the filters of the
//! many small runs.

use std::hint::select_unpredictable;

use super::memory::ZeroedBytes;

/// A window ends at each multiple of this many chunks, which a merge later makes one run.
pub const CHUNKS_PER_WINDOW: u64 = 256;

pub struct RecentFilter {
    current: Window,
    /// Covers the small runs that wait for their merge.
    previous: Window,
}

struct Window {
    /// The offset of its first record.
    start: u64,
    /// Each request sets three bits of one word.
    words: ZeroedBytes,
}

impl RecentFilter {
    /// With 104-byte records, a full window has 6.5 bits per request.
    pub fn new(start: u64, chunk_len: u64) -> Self {
        let len = 8 * (chunk_len as usize / 4).next_power_of_two();
        let create_window = || Window { start, words: ZeroedBytes::new(len) };
        Self { current: create_window(), previous: create_window() }
    }

    /// Takes the page faults now, so that they stall no append.
    pub fn populate_memory(&mut self) {
        [&mut self.current, &mut self.previous].iter_mut().for_each(|table| table.words.fill(0));
    }

    pub fn start_window(&mut self, start: u64) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.start = start;
        self.current.words.fill(0);
    }

    #[inline]
    pub fn insert_request(&mut self, hash: u64) {
        self.current.words.set_bits(hash as usize, compute_mask(hash));
    }

    /// Returns bits of the cache lines that a probe of `hash` reads.
    #[inline]
    pub fn load_words(&self, hash: u64) -> u64 {
        self.current.words.get_word(hash as usize) ^ self.previous.words.get_word(hash as usize)
    }

    /// Returns an offset from which no record has a request with `hash`.
    #[inline]
    pub fn get_search_end(&self, hash: u64) -> u64 {
        let (index, mask) = (hash as usize, compute_mask(hash));
        let Self { current, previous } = self;
        let is_absent = |window: &Window| !window.words.get_word(index) & mask != 0;
        let end = select_unpredictable(is_absent(previous), previous.start, current.start);
        select_unpredictable(is_absent(current), end, u64::MAX)
    }
}

fn compute_mask(hash: u64) -> u64 {
    1 << (hash >> 58) | 1 << ((hash >> 52) % 64) | 1 << ((hash >> 46) % 64)
}
