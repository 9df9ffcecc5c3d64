//! The partitions of an archive, and the runs that each of them covers.
//!
//! A partition covers a run only if it was built from a run with the same `Run::id`. Lookups search
//! every other run, so a partition that is missing, outdated or of another archive costs only time.
//! No file lists the set: for each fingerprint, the narrowest partition on disk applies.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use super::partition::{
    FINGERPRINT_BITS, FINGERPRINT_MASK, HashRange, MAX_DEPTH, MAX_RUN_COUNT, Partition,
    compute_fingerprint, compute_key_group,
};
use super::run::Run;
use crate::{FileSystem, IndexOptions, Result, StorageError, get_final_name};

/// An immutable snapshot.
#[derive(Clone)]
pub struct PartitionSet {
    /// The archive's first runs, as long as each is too long for a merge.
    pub full_runs: Arc<[Arc<Run>]>,
    /// The bindings in `full_runs`, by key group.
    binding_counts: Arc<HashMap<u64, u64>>,
    binding_count: u64,
    /// One per hash range of one depth.
    slots: Vec<Slot>,
    /// For each of `full_runs`, the slots that do not cover it.
    lacking_counts: Vec<usize>,
    /// Of the slots with a remote partition.
    remote_count: usize,
}

/// What a lookup in one hash range searches.
#[derive(Clone, Default)]
pub struct Slot {
    /// It can have a wider range, until each part of that has its own.
    pub partition: Option<Arc<Partition>>,
    /// The partition covers the runs below this index, except for `stale_indexes`.
    pub covered_end: usize,
    pub stale_indexes: Vec<usize>,
}

/// The position of a scrub in the partitions.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartitionScrub {
    slot_number: usize,
    /// The length of that slot's file, which a merge can replace, and a position in it.
    file_position: (u64, u64),
}

impl Default for PartitionSet {
    fn default() -> Self {
        Self {
            full_runs: Arc::default(),
            binding_counts: Arc::default(),
            binding_count: 0,
            slots: vec![Slot::default()],
            lacking_counts: Vec::new(),
            remote_count: 0,
        }
    }
}

impl PartitionSet {
    /// Opens the partitions that cover any of `runs`. With `removes_others`, it removes all other files of partitions.
    pub fn open(
        file_system: &dyn FileSystem,
        runs: &[Arc<Run>],
        options: &IndexOptions,
        removes_others: bool,
    ) -> Result<Self> {
        let mut set = Self::default().with_runs(runs, options).unwrap_or_default();
        let mut names = file_system.list_files()?;
        names.retain(|name| HashRange::parse_file_name(get_final_name(name)).is_some());
        // Narrower ranges come later.
        for range in BTreeSet::from_iter(names.iter().flat_map(|it| HashRange::parse_file_name(it)))
        {
            match Partition::open(file_system, range) {
                Ok(partition) => set.insert_partition(partition),
                Err(error @ StorageError::Io { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "rebuilding a partition of the archive's index")
                }
            }
        }
        let used_names = BTreeSet::from_iter(set.list_partitions().map(|it| &it.file.name));
        let mut unused_names =
            names.iter().filter(|name| removes_others && !used_names.contains(name));
        unused_names.try_for_each(|name| file_system.remove_file(name))?;
        Ok(set)
    }

    /// Returns the set for the archive's present `runs`, unless their full ones are unchanged.
    pub fn with_runs(&self, runs: &[Arc<Run>], options: &IndexOptions) -> Option<Self> {
        let is_full = |run: &&Arc<Run>| {
            let chunks = &run.get_coverage().chunks;
            chunks.end - chunks.start >= options.max_run_chunk_count
        };
        let full_runs = &runs[..runs.iter().take(MAX_RUN_COUNT).take_while(is_full).count()];
        let pairs = self.full_runs.iter().zip(full_runs);
        let kept_count = pairs.take_while(|(old, new)| Arc::ptr_eq(old, new)).count();
        if kept_count == full_runs.len() && kept_count == self.full_runs.len() {
            return None;
        }
        let (mut counts, counted_runs) = match kept_count == self.full_runs.len() {
            true => ((*self.binding_counts).clone(), &full_runs[kept_count..]),
            false => (HashMap::default(), full_runs),
        };
        for key in counted_runs.iter().flat_map(|run| &run.footer.keys) {
            *counts.entry(compute_key_group(key.key_id)).or_default() += key.binding_count;
        }
        let mut set = Self {
            full_runs: full_runs.into(),
            binding_count: counts.values().sum(),
            binding_counts: counts.into(),
            slots: vec![Slot::default(); self.slots.len()],
            lacking_counts: vec![self.slots.len(); full_runs.len()],
            remote_count: 0,
        };
        for (number, slot) in self.slots.iter().enumerate() {
            set.replace_slot(number, Slot::new(slot.partition.clone(), full_runs));
        }
        let slot_count = set.binding_count.div_ceil(options.max_partition_entry_count);
        set.split_slots(slot_count.next_power_of_two().ilog2().min(MAX_DEPTH));
        Some(set)
    }

    /// Makes `partition` apply to its whole range, unless it covers no run.
    pub fn insert_partition(&mut self, partition: Partition) {
        let HashRange { depth, number } = partition.range;
        let slot = Slot::new(Some(Arc::new(partition)), &self.full_runs);
        if slot.covered_end > 0 {
            self.split_slots(depth);
            let shift = self.get_depth() - depth;
            for number in number << shift..(number + 1) << shift {
                self.replace_slot(number as usize, slot.clone());
            }
        }
    }

    pub fn find_slot(&self, term: u64) -> &Slot {
        self.find_sort_key_slot(compute_fingerprint(term))
    }

    pub fn find_sort_key_slot(&self, sort_key: u64) -> &Slot {
        &self.slots
            [((sort_key & FINGERPRINT_MASK) >> (FINGERPRINT_BITS - self.get_depth())) as usize]
    }

    /// Yields each partition in use once.
    pub fn list_partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        let mut ranges = BTreeSet::new();
        let partitions = self.slots.iter().flat_map(|slot| &slot.partition);
        partitions.filter(move |partition| ranges.insert(partition.range))
    }

    /// Yields each hash range of the set's depth.
    #[cfg(feature = "synthetic")]
    pub fn list_ranges(&self) -> impl Iterator<Item = HashRange> {
        (0..self.slots.len() as u64).map(|number| HashRange { depth: self.get_depth(), number })
    }

    /// Returns at least the bindings of `key_id` in the full runs.
    pub fn count_bindings(&self, key_id: u64) -> u64 {
        self.binding_counts.get(&compute_key_group(key_id)).copied().unwrap_or(0)
    }

    /// Returns whether another archive has built any of the partitions.
    pub fn has_remote_partition(&self) -> bool {
        self.remote_count > 0
    }

    /// Returns whether no read of a partition needs a fetch.
    pub fn is_fetched(&self) -> bool {
        self.list_partitions().all(|it| it.file.has_range(&(0..it.file.get_len())))
    }

    /// Yields the pages of `key_id` that are not all fetched, with the ID of their partition.
    pub fn list_unfetched_pages(&self, key_id: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
        let key_group = compute_key_group(key_id);
        self.list_partitions().filter(|it| it.file.is_remote()).filter_map(move |partition| {
            let positions = partition.locate_pages(&(key_group..=key_group | FINGERPRINT_MASK));
            (!partition.file.has_range(&positions)).then(|| (partition.get_id(), positions))
        })
    }

    /// Returns the end of the first runs that every slot covers.
    pub fn get_covered_len(&self) -> u64 {
        let count = self.lacking_counts.iter().take_while(|count| **count == 0).count();
        self.full_runs[..count].last().map_or(0, |run| run.get_coverage().range.end)
    }

    /// Returns the fraction of all lookups for which no partition covers the run at `run_index`.
    pub fn get_lacking_fraction(&self, run_index: usize) -> f64 {
        let count = self.lacking_counts.get(run_index).copied();
        count.map_or(1.0, |count| count as f64 / self.slots.len() as f64)
    }

    /// Returns the range that lacks the most runs, and about the bytes of disk that all outdated ones need.
    pub fn find_outdated_range(&self) -> Option<(HashRange, u64)> {
        /// An entry takes 3 to 4 bytes.
        const ENTRY_LEN: u64 = 4;
        let count_lacking = |slot: &Slot| match slot.is_usable() {
            true => self.full_runs.len() - slot.covered_end + slot.stale_indexes.len(),
            false => self.full_runs.len(),
        };
        let counts =
            self.slots.iter().map(|slot| count_lacking(slot) + usize::from(slot.is_remote()));
        let (number, count) = counts.enumerate().rev().max_by_key(|(_, count)| *count)?;
        let lacking_count = self.slots.iter().map(|slot| count_lacking(slot) as u64).sum::<u64>();
        let slot_len = ENTRY_LEN * self.binding_count / self.slots.len() as u64;
        let range = HashRange { depth: self.get_depth(), number: number as u64 };
        (count > 0)
            .then(|| (range, slot_len + slot_len * lacking_count / self.full_runs.len() as u64))
    }

    /// Verifies about `max_len` bytes at `cursor`, and advances it. Returns false after the last partition.
    pub fn scrub_partition(
        &self,
        file_system: &dyn FileSystem,
        cursor: &mut PartitionScrub,
        max_len: usize,
    ) -> Result<bool> {
        let mut slots = self.slots.iter().enumerate().skip(cursor.slot_number);
        let Some((number, partition)) =
            slots.find_map(|(number, slot)| Some((number, slot.partition.as_ref()?)))
        else {
            return Ok(false);
        };
        let (len, position) = (partition.file.get_len(), cursor.file_position);
        let position = if position.0 == len { position.1 } else { 0 };
        *cursor = PartitionScrub { slot_number: number + 1, ..PartitionScrub::default() };
        if let Some(position) = partition.file.verify_frames(file_system, position, max_len)? {
            *cursor = PartitionScrub { slot_number: number, file_position: (len, position) };
        }
        Ok(true)
    }

    fn get_depth(&self) -> u32 {
        self.slots.len().ilog2()
    }

    fn split_slots(&mut self, depth: u32) {
        while self.get_depth() < depth {
            self.slots = self.slots.iter().flat_map(|slot| [slot.clone(), slot.clone()]).collect();
            self.lacking_counts.iter_mut().for_each(|count| *count *= 2);
            self.remote_count *= 2;
        }
    }

    fn replace_slot(&mut self, number: usize, slot: Slot) {
        let runs = 0..self.full_runs.len();
        let old_slot = std::mem::replace(&mut self.slots[number], slot);
        self.remote_count += usize::from(self.slots[number].is_remote());
        self.remote_count -= usize::from(old_slot.is_remote());
        self.slots[number].list_uncovered(runs.clone()).for_each(|it| self.lacking_counts[it] += 1);
        old_slot.list_uncovered(runs).for_each(|index| self.lacking_counts[index] -= 1);
    }
}

impl Slot {
    fn new(partition: Option<Arc<Partition>>, full_runs: &[Arc<Run>]) -> Self {
        let run_ids = partition.as_ref().map_or(&[][..], |partition| &partition.run_ids);
        let matches = || run_ids.iter().zip(full_runs).map(|(run_id, run)| *run_id == run.id);
        let covered_end = matches().rposition(|is_equal| is_equal).map_or(0, |index| index + 1);
        let stale = matches().take(covered_end).enumerate().filter(|(_, is_equal)| !is_equal);
        let stale_indexes = stale.map(|(index, _)| index).collect();
        Self { partition, covered_end, stale_indexes }
    }

    /// Returns whether the slot has a partition in which no read has found damage.
    pub fn is_usable(&self) -> bool {
        self.partition.as_ref().is_some_and(|partition| !partition.file.is_damaged())
    }

    /// Returns whether another archive has built the partition. No merge may repeat its errors.
    pub fn is_remote(&self) -> bool {
        self.partition.as_ref().is_some_and(|partition| partition.file.is_remote())
    }

    pub fn covers_run(&self, run_index: usize) -> bool {
        run_index < self.covered_end && !self.stale_indexes.contains(&run_index)
    }

    /// Yields those of `run_indexes` that the partition does not cover, in order.
    pub fn list_uncovered(&self, run_indexes: Range<usize>) -> impl Iterator<Item = usize> + '_ {
        let later_indexes = run_indexes.start.max(self.covered_end)..run_indexes.end;
        let stale = self.stale_indexes.iter().filter(move |index| run_indexes.contains(index));
        stale.copied().chain(later_indexes)
    }
}
