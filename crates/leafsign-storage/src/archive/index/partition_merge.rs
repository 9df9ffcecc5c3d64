//! Writes one partition: from the earlier one of its range, and the runs that that one does not cover.
//!
//! A run's requests are sorted by hash, so a merge reads only its own range of each run.

use std::collections::BTreeMap;

use super::builder::Builder;
use super::partition::{
    FINGERPRINT_MASK, HashRange, MAX_RUN_COUNT, Partition, PartitionEntry, PartitionWriter,
    compute_fingerprint, compute_key_group,
};
use super::partition_set::{PartitionSet, Slot};
use super::terms::Table;
use crate::Result;

const RUN_INDEX_BITS: u32 = MAX_RUN_COUNT.ilog2();

impl Builder<'_> {
    /// Returns the durable partition of `range` that covers all full runs of `set`.
    pub fn merge_partition(&self, set: &PartitionSet, range: HashRange) -> Result<Partition> {
        let slot = Some(set.find_slot(*range.get_terms().start()));
        let slot =
            slot.filter(|slot| slot.is_usable() && !slot.is_remote()).cloned().unwrap_or_default();
        let mut added = self.read_uncovered_entries(set, &slot, range)?.peekable();
        let run_ids = set.full_runs.iter().map(|run| run.id).collect();
        let mut writer =
            PartitionWriter::create(self.segments.file_system.clone(), range, run_ids)?;
        let fingerprints = range.get_fingerprints();
        if let Some(partition) = &slot.partition {
            partition.scan_entries(0..=u64::MAX, |entry| {
                self.check_cancellation()?;
                if !fingerprints.contains(&(entry.sort_key & FINGERPRINT_MASK))
                    || !slot.covers_run(entry.run_index)
                {
                    return Ok(());
                }
                while let Some(earlier) = added.next_if(|it| it.sort_key < entry.sort_key) {
                    writer.append_entry(earlier)?;
                }
                writer.append_entry(entry)
            })?;
        }
        added.try_for_each(|entry| writer.append_entry(entry))?;
        writer.finish()
    }

    /// Returns the sorted entries in `range` of the runs that `slot` lacks. Each takes 8 bytes of memory.
    fn read_uncovered_entries(
        &self,
        set: &PartitionSet,
        slot: &Slot,
        range: HashRange,
    ) -> Result<impl Iterator<Item = PartitionEntry> + use<>> {
        let (terms, mut group_indexes, mut groups) =
            (range.get_terms(), BTreeMap::new(), Vec::new());
        for run_index in slot.list_uncovered(0..set.full_runs.len()) {
            let run = &set.full_runs[run_index];
            let key_groups = Vec::from_iter(run.footer.keys.iter().map(|key| {
                let next_index = group_indexes.len();
                *group_indexes.entry(compute_key_group(key.key_id)).or_insert(next_index)
            }));
            groups.resize(group_indexes.len(), Vec::new());
            let mut cursor = run.seek(Table::Request, *terms.start(), 0)?;
            while let entry = cursor.get_entry()
                && terms.contains(&entry.term)
            {
                self.check_cancellation()?;
                let value = compute_fingerprint(entry.term) << RUN_INDEX_BITS | run_index as u64;
                groups[key_groups[entry.qualifier as usize]].push(value);
                cursor.advance()?;
            }
        }
        Ok(group_indexes.into_iter().flat_map(move |(key_group, index)| {
            let mut values = std::mem::take(&mut groups[index]);
            values.sort_unstable();
            values.into_iter().map(move |value| PartitionEntry {
                sort_key: key_group | value >> RUN_INDEX_BITS,
                run_index: value as usize % MAX_RUN_COUNT,
            })
        }))
    }
}
