//! What earlier probes and reads have found, so that each request costs a replica one search.
//!
//! A result holds for the records below an offset, which never change. A lookup searches only the rest.

use foldhash::HashMap;

use super::read_ahead::ListedRecord;
use super::terms::mix_bits;

/// The retries that one window holds.
const MAX_WINDOW_LEN: usize = 32 << 10;

/// A request's term and key ID.
pub type RequestKey = (u64, u64);

pub struct ResultCache {
    /// Direct-mapped: requests, each with an offset below which it has no binding.
    absent_ends: Vec<(RequestKey, u64)>,
    /// The current window, and the previous one.
    retries: [HashMap<RequestKey, ListedRecords>; 2],
    /// The flushed length at the last preparation, if the index was complete, had no placeholder, and
    /// listed none of the requests.
    pub unbound_batch_start: Option<u64>,
}

/// All that the runs below `end` list for a request.
#[derive(Clone, Default)]
pub struct ListedRecords {
    pub end: u64,
    pub records: Vec<ListedRecord>,
}

impl ResultCache {
    /// With chunks of 8 MiB it has 131,072 slots, for the requests between a leader's lookup and its entry.
    pub fn new(chunk_len: u64) -> Self {
        let slot_count = (chunk_len as usize / 64).max(1024).next_power_of_two();
        Self {
            absent_ends: vec![((0, 0), 0); slot_count],
            retries: Default::default(),
            unbound_batch_start: None,
        }
    }

    /// Returns an offset below which `request` has no binding.
    #[inline]
    pub fn get_absent_end(&self, request: RequestKey) -> u64 {
        let (cached, end) = self.absent_ends[self.locate_slot(request)];
        std::hint::select_unpredictable(cached == request, end, 0)
    }

    /// Returns bits of the cache lines that hold the slot of the request with `hash`.
    #[inline]
    pub fn load_slot(&self, hash: u64) -> u64 {
        let ((term, _), end) = self.absent_ends[hash as usize & (self.absent_ends.len() - 1)];
        term ^ end
    }

    #[inline]
    pub fn insert_absent(&mut self, request: RequestKey, end: u64) {
        let index = self.locate_slot(request);
        self.absent_ends[index] = (request, end);
    }

    pub fn find_retry(&self, request: RequestKey) -> Option<&ListedRecords> {
        self.retries.iter().find_map(|window| window.get(&request))
    }

    pub fn insert_retry(&mut self, request: RequestKey, listed: ListedRecords) {
        if self.retries[0].len() == MAX_WINDOW_LEN {
            self.expire_retries();
        }
        self.retries[0].insert(request, listed);
    }

    pub fn has_retries(&self) -> bool {
        self.retries.iter().any(|window| !window.is_empty())
    }

    /// Removes the retries that were inserted before the previous call.
    pub fn expire_retries(&mut self) {
        self.retries.swap(0, 1);
        self.retries[0].clear();
    }

    pub fn clear_retries(&mut self) {
        self.retries.iter_mut().for_each(HashMap::clear);
    }

    #[inline]
    fn locate_slot(&self, (term, key_id): RequestKey) -> usize {
        mix_bits(term, key_id) as usize & (self.absent_ends.len() - 1)
    }
}
