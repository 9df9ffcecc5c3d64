//! Finds a leaf that an audit log has twice, in bounded memory.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};

use anyhow::{Context, bail, ensure};
use leafsign_protocol::KeyLeafIndex;
use rangemap::RangeInclusiveSet;

/// Bounds the verifier's memory. A real log has about one range per lease and restore.
const MAX_RANGE_COUNT: usize = 4_000_000;

/// A key's index, and the first and the last leaf of a range.
type LeafRange = [u64; 3];

/// The spent leaves of each key, as ranges: leases are contiguous, so neighbours merge.
///
/// Too many ranges move to a temporary file, as a sorted run. [`Self::finish_check`] merges those runs.
pub struct SpentLeaves {
    key_indexes: HashMap<String, usize>,
    /// By the key's index, the ranges since the last run.
    ranges_by_key: Vec<RangeInclusiveSet<u64>>,
    range_count: usize,
    max_range_count: usize,
    runs: Vec<BufReader<File>>,
}

impl Default for SpentLeaves {
    fn default() -> Self {
        let (key_indexes, ranges_by_key, runs) = Default::default();
        Self { key_indexes, ranges_by_key, range_count: 0, max_range_count: MAX_RANGE_COUNT, runs }
    }
}

impl SpentLeaves {
    /// Fails if the leaf is among those in memory.
    pub fn insert_leaf(&mut self, key: &str, leaf_index: KeyLeafIndex) -> anyhow::Result<()> {
        ensure!(leaf_index < 1 << 50, "leaf_index {leaf_index} is beyond the capacity of any key");
        let key_index = self.key_indexes.get(key).copied().unwrap_or_else(|| {
            self.key_indexes.insert(key.into(), self.ranges_by_key.len());
            self.ranges_by_key.push(RangeInclusiveSet::new());
            self.ranges_by_key.len() - 1
        });
        ensure!(key_index < MAX_RANGE_COUNT, "the log names more than {MAX_RANGE_COUNT} keys");
        let ranges = &mut self.ranges_by_key[key_index];
        ensure!(!ranges.contains(&leaf_index), format_reuse(key, leaf_index));
        self.range_count -= ranges.len();
        ranges.insert(leaf_index..=leaf_index);
        self.range_count += ranges.len();
        if self.range_count > self.max_range_count {
            self.write_run()?;
        }
        Ok(())
    }

    pub fn count_keys(&self) -> usize {
        self.key_indexes.len()
    }

    /// Fails if two runs share a leaf.
    pub fn finish_check(mut self) -> anyhow::Result<()> {
        if self.runs.is_empty() {
            return Ok(());
        }
        self.write_run()?;
        let mut next_ranges = BinaryHeap::new();
        for (run_index, run) in self.runs.iter_mut().enumerate() {
            next_ranges.extend(read_range(run)?.map(|range| Reverse((range, run_index))));
        }
        let mut previous_end = None;
        while let Some(Reverse(([key_index, first, last], run_index))) = next_ranges.pop() {
            if previous_end.replace((key_index, last)) >= Some((key_index, first)) {
                let key = self.key_indexes.iter().find(|(_, index)| **index as u64 == key_index);
                bail!(format_reuse(key.context("a temporary file is damaged")?.0, first));
            }
            let range = read_range(&mut self.runs[run_index])?;
            next_ranges.extend(range.map(|range| Reverse((range, run_index))));
        }
        Ok(())
    }

    fn write_run(&mut self) -> anyhow::Result<()> {
        let mut write_ranges = || {
            let mut writer = BufWriter::new(tempfile::tempfile()?);
            for (key_index, ranges) in (0u64..).zip(&mut self.ranges_by_key) {
                for range in std::mem::take(ranges) {
                    let values = [key_index, *range.start(), *range.end()];
                    writer.write_all(values.map(u64::to_le_bytes).as_flattened())?;
                }
            }
            let mut file = writer.into_inner()?;
            file.rewind().map(|()| file)
        };
        let file = write_ranges().context("cannot write the spent leaves to a file in TMPDIR")?;
        self.runs.push(BufReader::new(file));
        self.range_count = 0;
        Ok(())
    }
}

fn read_range(run: &mut BufReader<File>) -> std::io::Result<Option<LeafRange>> {
    if run.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut values = [[0; 8]; 3];
    run.read_exact(values.as_flattened_mut())?;
    Ok(Some(values.map(u64::from_le_bytes)))
}

fn format_reuse(key: &str, leaf_index: KeyLeafIndex) -> String {
    format!("leaf {leaf_index} of key {key:?} is reused")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_interleaved_leases() {
        let mut spent_leaves = SpentLeaves::default();
        for index in 0..10_000 {
            spent_leaves.insert_leaf("a", index / 2 + index % 2 * 5000).unwrap();
            assert!(spent_leaves.range_count <= 2);
        }
    }

    /// Each key has the leaves 0 to 2, 4 to 6 and so on, and then `key` has `leaf_index`.
    fn check_leaves(key: &str, leaf_index: u64) -> anyhow::Result<()> {
        let mut spent_leaves = SpentLeaves { max_range_count: 4, ..SpentLeaves::default() };
        for index in (0..40).filter(|index| index % 4 < 3) {
            spent_leaves.insert_leaf("a", index)?;
            spent_leaves.insert_leaf("b", index)?;
            assert!(spent_leaves.range_count <= 4);
        }
        spent_leaves.insert_leaf(key, leaf_index)?;
        spent_leaves.finish_check()
    }

    #[test]
    fn finds_exactly_the_reused_leaves_among_more_ranges_than_its_memory_holds() {
        for (key, leaf_index) in
            ["a", "b"].into_iter().flat_map(|key| (0..40).map(move |it| (key, it)))
        {
            let error = check_leaves(key, leaf_index).err().map(|error| error.to_string());
            assert_eq!(error, (leaf_index % 4 < 3).then(|| format_reuse(key, leaf_index)));
        }
    }
}
