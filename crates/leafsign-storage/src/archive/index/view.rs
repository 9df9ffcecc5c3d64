//! An immutable snapshot of the runs and partitions, and the search for one request in it.

use std::ops::Range;
use std::sync::Arc;

use super::key_filter::KeyFilter;
use super::partition_set::{PartitionSet, Slot};
use super::run::Run;
use super::terms::Table;
use crate::Result;

static UNPARTITIONED_SLOT: Slot =
    Slot { partition: None, covered_end: 0, stale_indexes: Vec::new() };

#[derive(Default)]
pub struct IndexView {
    /// They cover a prefix of the archive, in order.
    pub runs: Vec<Arc<Run>>,
    pub partitions: Arc<PartitionSet>,
    /// Counts the rebuilds that have changed what a run lists. No result of a lookup outlasts one.
    pub content_version: u64,
    /// The end of each run's records.
    ends: Vec<u64>,
}

/// A request to search for.
#[derive(Clone)]
pub struct Probe {
    pub term: u64,
    pub key_id: u64,
    /// The runs have no binding of the request outside this range.
    pub offsets: Range<u64>,
}

/// A run that may have a binding of a request.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Candidate {
    pub run_index: usize,
    /// Whether a partition or a filter has matched. Otherwise nothing is known.
    pub is_likely: bool,
}

impl IndexView {
    pub fn new(runs: Vec<Arc<Run>>, partitions: Arc<PartitionSet>, content_version: u64) -> Self {
        let ends = runs.iter().map(|run| run.get_coverage().range.end).collect();
        Self { runs, partitions, content_version, ends }
    }

    pub fn get_indexed_len(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Returns the indexes of the runs that overlap `offsets`.
    #[inline]
    pub fn locate_runs(&self, offsets: &Range<u64>) -> Range<usize> {
        let start = self.ends.partition_point(|end| *end <= offsets.start);
        let end = self.ends.len().min(self.ends.partition_point(|end| *end < offsets.end) + 1);
        start..if offsets.is_empty() { start } else { end }
    }

    /// Returns the runs that `key_filter` does not exclude, and the slot whose partition, if it has
    /// one, must be read for those that it covers. It does no I/O.
    #[inline]
    pub fn select_runs(
        &self,
        probe: &Probe,
        key_filter: Option<&KeyFilter>,
    ) -> (Range<usize>, &Slot) {
        let (runs, full_count) =
            (self.locate_runs(&probe.offsets), self.partitions.full_runs.len());
        if runs.start >= full_count {
            return (runs, &UNPARTITIONED_SLOT);
        }
        let first_index = match key_filter {
            Some(filter) if !filter.contains(probe.term) => {
                self.ends.partition_point(|end| *end <= filter.covered_len)
            }
            None if self.partitions.count_bindings(probe.key_id) == 0 => full_count,
            _ => {
                let slot = self.partitions.find_slot(probe.term);
                let is_used = slot.is_usable() && runs.start < slot.covered_end;
                return (runs, if is_used { slot } else { &UNPARTITIONED_SLOT });
            }
        };
        (runs.start.max(first_index)..runs.end, &UNPARTITIONED_SLOT)
    }

    /// Returns the offsets that the table of `candidate` lists for the request, in order.
    pub fn read_offsets(&self, probe: &Probe, candidate: Candidate) -> Result<Vec<u64>> {
        let run = &self.runs[candidate.run_index];
        let key_index = run.find_key(probe.key_id).map(|index| index as u64);
        let entries = run.find_entries(Table::Request, probe.term..=probe.term)?.into_iter();
        Ok(entries.filter(|entry| Some(entry.qualifier) == key_index).map(|it| it.offset).collect())
    }
}
