//! What the failed reads of all remote files need, and the excerpts that have arrived for them.
//!
//! Each queue is bounded. A read that finds its queue full adds nothing, and its caller repeats it. The
//! applier repeats its reads in the order of the log, so the oldest entry waits for at most one queue.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::request::{FileId, PageProbe};

/// A longer range, such as a run's filter, is in [`Demands::long_ranges`].
const MAX_SHORT_LEN: u64 = 1 << 20;
/// This many pages fill one window of requests.
const MAX_RANGE_COUNT: usize = 4096;
const MAX_PROBE_COUNT: usize = 32 << 10;
/// An excerpt is kept until at least this many later ones have arrived.
const MAX_WINDOW_LEN: usize = 2 * MAX_PROBE_COUNT;

/// Each range counts as requested in its file.
pub type RangeQueue = VecDeque<(FileId, Range<u64>)>;

#[derive(Default)]
pub struct Demands {
    pub short_ranges: RangeQueue,
    pub long_ranges: RangeQueue,
    /// The pages of the busy keys in the partitions, by file ID, which the background fetches first. They
    /// do not count as requested.
    pub busy_pages: VecDeque<(u64, Range<u64>)>,
    /// An index file whose fetched bytes have failed a checksum.
    pub rejected_id: Option<u64>,
    unsent_probes: VecDeque<PageProbe>,
    /// The unsent probes, and the unanswered ones.
    pending_probes: HashSet<PageProbe>,
    /// The current window, and the previous one.
    excerpts: [HashMap<PageProbe, Bytes>; 2],
}

impl Demands {
    /// Returns the queue for a read of `len` bytes, unless it is full.
    pub fn find_queue(&mut self, len: u64) -> Option<&mut RangeQueue> {
        let queue =
            if len > MAX_SHORT_LEN { &mut self.long_ranges } else { &mut self.short_ranges };
        (queue.len() < MAX_RANGE_COUNT).then_some(queue)
    }

    /// Returns the excerpt for `probe`, or else demands it.
    pub fn find_excerpt(&mut self, probe: PageProbe) -> Option<Bytes> {
        let excerpt = self.excerpts.iter().find_map(|window| window.get(&probe)).cloned();
        if excerpt.is_none()
            && self.pending_probes.len() < MAX_PROBE_COUNT
            && self.pending_probes.insert(probe)
        {
            self.unsent_probes.push_back(probe);
        }
        excerpt
    }

    /// Returns the oldest unsent probe, which must end with [`Self::finish_probe`].
    pub fn pop_probe(&mut self) -> Option<PageProbe> {
        self.unsent_probes.pop_front()
    }

    /// Without `excerpt`, a later read demands it again.
    pub fn finish_probe(&mut self, probe: PageProbe, excerpt: Option<Bytes>) {
        let was_pending = self.pending_probes.remove(&probe);
        let Some(excerpt) = excerpt.filter(|_| was_pending) else { return };
        if self.excerpts[0].len() == MAX_WINDOW_LEN {
            self.excerpts.swap(0, 1);
            self.excerpts[0].clear();
        }
        self.excerpts[0].insert(probe, excerpt);
    }

    /// Records that bytes of the index file `id` have failed a checksum, and removes its excerpts.
    pub fn reject_file(&mut self, id: u64) {
        self.rejected_id = Some(id);
        self.pending_probes.retain(|probe| probe.file_id != id);
        self.unsent_probes.retain(|probe| probe.file_id != id);
        self.excerpts.iter_mut().for_each(|window| window.retain(|probe, _| probe.file_id != id));
    }
}
