//! Probes the tables and filters in memory for a batch of requests.
//!
//! Each loop does one step for a whole group, so the CPU overlaps their cache misses.

use std::cell::OnceCell;
use std::hint::black_box;

use super::RequestIndex;
use super::filter::Filter;
use super::result_cache::RequestKey;
use super::view::Probe;

/// The cache misses of this many requests fit the TLB.
const PROBE_GROUP_LEN: usize = 64;
/// The records of this many of the latest segments are assumed to be in the page cache.
const CACHED_SEGMENT_COUNT: u64 = 8;

#[derive(Clone, Copy)]
pub struct HashedLookup {
    pub request: RequestKey,
    /// Selects its slot in each table.
    pub hash: u64,
    pub team_id: u32,
    pub is_deferrable: bool,
}

/// What memory shows of a request. A later variant overrides an earlier one.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum Presence {
    Absent,
    /// A run or a partition has no filter in memory, or only a coarse one that matches.
    Unknown,
    /// A run's filter matches.
    Likely,
    /// A memtable or a cache matches, so the lookup needs no old part of the disk.
    Recent,
}

pub struct ProbedLookup {
    pub lookup: HashedLookup,
    pub probe: Probe,
    pub presence: Presence,
}

impl RequestIndex {
    /// Caches the result of each of `lookups` that is [`Presence::Absent`], and returns the others.
    pub(super) fn probe_memory(&mut self, lookups: &[HashedLookup]) -> Vec<ProbedLookup> {
        let (mut present, mut undecided) = (Vec::new(), Vec::new());
        let (indexed_len, open_start) =
            (self.view.get_indexed_len(), self.open_memtable.range.start);
        for group in lookups.chunks(PROBE_GROUP_LEN) {
            self.load_slots(group);
            for &lookup in group {
                let HashedLookup { request: request @ (term, key_id), hash, .. } = lookup;
                let offsets =
                    self.results.get_absent_end(request)..self.recent_filter.get_search_end(hash);
                if offsets.start == 0 {
                    *self.lookup_counts.entry(key_id).or_default() += 1;
                }
                let is_recent = |memtable: &super::Memtable| {
                    (memtable.range.start < offsets.end && memtable.range.end > offsets.start)
                        && memtable.find_offsets(hash).next().is_some()
                };
                if is_recent(&self.open_memtable) || self.closed_memtables.iter().any(is_recent) {
                    let probe = Probe { term, key_id, offsets };
                    present.push(ProbedLookup { lookup, probe, presence: Presence::Recent });
                } else if offsets.start < indexed_len.min(offsets.end) {
                    let probe = Probe { term, key_id, offsets };
                    undecided.push(ProbedLookup { lookup, probe, presence: Presence::Absent });
                } else {
                    self.results.insert_absent(request, open_start);
                }
            }
            if undecided.is_empty() {
                continue;
            }
            self.probe_filters(&mut undecided);
            for probed in undecided.drain(..) {
                match probed.presence {
                    Presence::Absent => {
                        self.results.insert_absent(probed.lookup.request, open_start)
                    }
                    _ if self.is_cached(&probed.lookup) => {
                        present.push(ProbedLookup { presence: Presence::Recent, ..probed })
                    }
                    _ => present.push(probed),
                }
            }
        }
        present
    }

    /// Loads the cache lines that the probes of `group` read, and those that an append writes.
    fn load_slots(&self, group: &[HashedLookup]) {
        black_box(group.iter().fold(0, |sum, it| sum ^ self.recent_filter.load_words(it.hash)));
        black_box(group.iter().fold(0, |sum, it| sum ^ self.results.load_slot(it.hash)));
        black_box(group.iter().fold(0, |sum, it| sum ^ self.open_memtable.get_home_slot(it.hash)));
        let appended = group.iter().filter(|it| !it.is_deferrable);
        black_box(appended.fold(0, |sum, it| sum ^ self.offset_cache.get_slot(it.hash)));
    }

    /// Sets the presence of each of `group` by the filters of the runs and of the partitions.
    fn probe_filters(&self, group: &mut [ProbedLookup]) {
        let (view, key_filters) = (&*self.view, self.catalog.filters.key_filters.read());
        let key_filters = Vec::from_iter(group.iter().map(|it| key_filters.get(&it.probe.key_id)));
        let lines = key_filters.iter().zip(&*group);
        black_box(lines.fold(0, |sum, (filter, it)| {
            sum ^ filter.map_or(0, |filter| filter.load_line(it.probe.term))
        }));
        let run_filters = Vec::from_iter(view.runs.iter().map(|_| OnceCell::new()));
        let mut filter_probes = Vec::with_capacity(8 * group.len());
        for (index, ProbedLookup { probe, presence, .. }) in group.iter_mut().enumerate() {
            let (runs, slot) = view.select_runs(probe, key_filters[index].map(|it| &**it));
            if slot.partition.is_some() {
                *presence = Presence::Unknown;
            }
            slot.list_uncovered(runs).for_each(|run_index| {
                let run = &view.runs[run_index];
                match run_filters[run_index].get_or_init(|| run.filters.read()).get(&probe.key_id) {
                    Some(filter) => filter_probes.push((filter, probe.term, index)),
                    None if run.find_key(probe.key_id).is_some() => *presence = Presence::Unknown,
                    None => {}
                }
            });
        }
        let mut matches = [false; PROBE_GROUP_LEN];
        Filter::probe_batch(&filter_probes, &mut matches);
        for (probed, _) in group.iter_mut().zip(matches).filter(|(_, is_match)| *is_match) {
            probed.presence = Presence::Likely;
        }
    }

    /// Returns whether a cache spares the lookup the old parts of the disk.
    fn is_cached(&self, lookup: &HashedLookup) -> bool {
        let cached_len = CACHED_SEGMENT_COUNT * self.catalog.segments.segment_len;
        let cached_start = self.open_memtable.range.end.saturating_sub(cached_len);
        self.offset_cache.find_offset(lookup.hash) >= Some(cached_start)
            || self.results.find_retry(lookup.request).is_some()
    }
}
