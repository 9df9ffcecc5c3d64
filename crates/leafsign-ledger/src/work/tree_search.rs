//! Finds an archived tree's records by a scan, if no replica has the block with their offsets.
//!
//! No record names its key. A slice is recognized by hashes that the seed gives, and a certificate by
//! its top leaf's index and its verification.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use leafsign_lms::{Checkpoints, Subtree, TreeSecret};
use leafsign_protocol::TreeId;
use parking_lot::Mutex;

use crate::state::{BlobKind, SliceLayout};
use crate::storage::{ArchiveReader, ArchiveRecord, StorageError, parse_records_at};

/// One call reads this much, so that other trees wait only briefly for its thread.
const STEP_LEN: u64 = 64 << 20;
const READ_LEN: usize = 1 << 20;
/// The first nodes of a record that are compared. One equal node suffices, since a builder may have been faulty.
const COMPARED_NODE_COUNT: usize = 32;

/// The searches of one replica. Each continues where the previous read of its tree has left it.
#[derive(Default)]
pub struct TreeSearches {
    running: Mutex<BTreeMap<TreeId, TreeSearch>>,
    /// With the offset of the lost block, which another history would not share.
    results: Mutex<BTreeMap<(TreeId, u64), FoundRecords>>,
}

#[derive(Clone, Debug)]
pub struct FoundRecords {
    pub slice_offsets: Vec<Option<u64>>,
    /// Those of every key's certificate of this top leaf index.
    pub certificate_offsets: Vec<u64>,
}

pub struct TreeSearch {
    tree_index: u32,
    block_offset: u64,
    layout: SliceLayout,
    /// The slice of some subtree roots and leaf hashes.
    slice_indexes: HashMap<Vec<u8>, usize>,
    /// The ranges that remain. The last one is next.
    ranges: Vec<Range<u64>>,
    /// The offset of the previous record, if that has subtree roots.
    summary_offset: Option<u64>,
    found: FoundRecords,
}

impl TreeSearches {
    pub fn find_result(&self, tree_id: TreeId, block_offset: u64) -> Option<FoundRecords> {
        self.results.lock().get(&(tree_id, block_offset)).cloned()
    }

    /// Takes one step, unless another thread is searching. Returns the records once `select_records` accepts
    /// them after a range. A search without a result starts again with the next call.
    pub fn advance_search(
        &self,
        archive: &ArchiveReader,
        (tree_id, block_offset): (TreeId, u64),
        create_search: impl FnOnce() -> TreeSearch,
        mut select_records: impl FnMut(&FoundRecords) -> Option<FoundRecords>,
    ) -> Result<Option<FoundRecords>, StorageError> {
        let Some(mut running) = self.running.try_lock() else { return Ok(None) };
        running.retain(|id, search| *id != tree_id || search.block_offset == block_offset);
        let search = running.entry(tree_id).or_insert_with(create_search);
        let (mut result, mut budget) = (None, STEP_LEN);
        while result.is_none() && !search.ranges.is_empty() {
            if !search.scan_range(archive, &mut budget)? {
                return Ok(None);
            }
            result = select_records(&search.found);
        }
        running.remove(&tree_id);
        self.results.lock().extend(result.clone().map(|found| ((tree_id, block_offset), found)));
        Ok(result)
    }
}

impl TreeSearch {
    /// `range` has all records of the tree, and ends at its block. Most trees start after `likely_start`.
    pub fn new(secret: &TreeSecret, tree_index: u32, range: Range<u64>, likely_start: u64) -> Self {
        let (layout, node_len) =
            (SliceLayout(secret.params()), secret.params().hash().output_len());
        let mut slice_indexes = HashMap::new();
        for slice_index in 0..layout.get_slice_count() {
            for subtree_index in layout.locate_subtrees(slice_index).take(2) {
                let subtree = Subtree::compute(secret, subtree_index, Checkpoints::None);
                let leaf_hashes = subtree.leaf_hashes().chunks(node_len).take(COMPARED_NODE_COUNT);
                let nodes = leaf_hashes.chain([subtree.root()]);
                slice_indexes.extend(nodes.map(|node| (node.to_vec(), slice_index as usize)));
            }
        }
        let slice_offsets = vec![None; layout.get_slice_count() as usize];
        let likely_start = likely_start.clamp(range.start, range.end);
        Self {
            tree_index,
            block_offset: range.end,
            layout,
            slice_indexes,
            ranges: vec![range.start..likely_start, likely_start..range.end],
            summary_offset: None,
            found: FoundRecords { slice_offsets, certificate_offsets: Vec::new() },
        }
    }

    /// Returns whether it has finished the next range within `budget` bytes. It fails at a damaged record,
    /// until that is repaired or has a placeholder.
    fn scan_range(
        &mut self,
        archive: &ArchiveReader,
        budget: &mut u64,
    ) -> Result<bool, StorageError> {
        while let Some(&Range { start, end }) = self.ranges.last()
            && start < end
        {
            if *budget == 0 {
                return Ok(false);
            }
            // A placeholder can extend over either end of the range.
            let records = match archive.read_intact(start, archive.get_flushed_len(), READ_LEN) {
                Err(error @ StorageError::DamagedRecord { .. }) => {
                    archive.read_placeholder_suffix(start).ok_or(error)?
                }
                result => result?,
            };
            for item in parse_records_at(&records, start) {
                let (range, record) = item?;
                self.visit_record(start + range.start as u64, record);
            }
            *budget = budget.saturating_sub(records.len() as u64);
            self.ranges.last_mut().expect("the loop has a range").start += records.len() as u64;
        }
        self.summary_offset = None;
        Ok(self.ranges.pop().is_some())
    }

    fn visit_record(&mut self, offset: u64, record: ArchiveRecord<'_>) {
        let previous_summary_offset = self.summary_offset.take();
        let ArchiveRecord::Blob { kind, bytes } = record else { return };
        let slice_offset = if kind == BlobKind::Summary as u8 {
            self.summary_offset = Some(offset);
            Some(offset)
        } else {
            previous_summary_offset.filter(|_| kind == BlobKind::Leaves as u8)
        };
        let FoundRecords { slice_offsets, certificate_offsets } = &mut self.found;
        // An LMS signature starts with its leaf's index.
        if kind == BlobKind::Certificate as u8 && bytes.starts_with(&self.tree_index.to_be_bytes())
        {
            certificate_offsets.push(offset);
        }
        let Some(slice_offset) = slice_offset else { return };
        let node_len = self.layout.0.hash().output_len();
        let mut nodes = bytes.chunks(node_len).take(COMPARED_NODE_COUNT);
        let Some(&slice_index) = nodes.find_map(|node| self.slice_indexes.get(node)) else {
            return;
        };
        // A key's first tree without stored leaves has all its roots in one record.
        if slice_offset == offset
            && bytes.len() == self.layout.0.subtree_count() as usize * node_len
        {
            slice_offsets.truncate(1);
        }
        if let Some(found_offset) = slice_offsets.get_mut(slice_index) {
            *found_offset = Some(slice_offset);
        }
    }
}
