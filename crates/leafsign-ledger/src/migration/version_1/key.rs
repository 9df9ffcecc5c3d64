//! One key and its trees.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::KeyParams;
use leafsign_protocol::KeyId;
use serde::Deserialize;

use super::Clock;
use super::entry::NewKey;
use super::leaves::Leaves;
use crate::state::{BlobKind, Records, SliceLayout, TokenBucket, TreeSlice};
use crate::storage::{Archive, StorageError};

pub const MAX_RATE: u64 = 1_000_000_000;
const DEFAULT_LIFETIME_SECONDS: u64 = 40_000;
const BURST_SECONDS: u64 = 10;
const MIN_BURST: u64 = 1024;

#[derive(Deserialize)]
pub struct Key {
    pub id: KeyId,
    pub name: CompactString,
    pub params: KeyParams,
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    pub top_summary_offset: u64,
    pub leaves: Leaves,
    _rate_estimate: (u64, u64, u128, u128),
    pub tree_wait_count: u64,
    pub is_frozen: bool,
    pub operation_id: u128,
    pub created_at_ms: u64,
    pub created_index: u64,
    /// The archive offsets of each built tree's slices and of its certificate.
    pub trees: BTreeMap<u32, (Vec<u64>, Option<u64>)>,
    pub first_uncertified: u64,
    pub partial_trees: BTreeMap<u32, BTreeMap<u32, u64>>,
    /// The end of each range, by its start.
    pub faulty_leaves: BTreeMap<u64, u64>,
    pub voided_leaves: BTreeMap<u64, u64>,
}

impl Key {
    pub(super) fn create(
        new_key: NewKey,
        clock: Clock,
        archive: &mut Archive,
    ) -> Result<Self, StorageError> {
        let (params, capacity) = (new_key.params, new_key.params.capacity());
        let max_rate =
            new_key.max_rate.unwrap_or((capacity / DEFAULT_LIFETIME_SECONDS).clamp(1, MAX_RATE));
        let pacing =
            TokenBucket::new(max_rate, (BURST_SECONDS * max_rate).max(MIN_BURST), clock.elapsed_us);
        let top_summary_offset =
            archive.append_blob(BlobKind::Summary as u8, &new_key.top_summary_nodes)?;
        let append_slice = |slice| {
            SliceLayout(params.bottom()).append_slice(slice, &mut Records::Archive(archive))
        };
        let slice_offsets =
            new_key.first_slices.iter().map(append_slice).collect::<Result<_, _>>()?;
        Ok(Self {
            id: new_key.key_id,
            name: new_key.name,
            params,
            public_key: new_key.public_key,
            wrapped_seed: new_key.wrapped_seed,
            top_summary_offset,
            leaves: Leaves::new(capacity, 1 << params.bottom().subtree_height(), pacing),
            _rate_estimate: Default::default(),
            tree_wait_count: 0,
            is_frozen: false,
            operation_id: new_key.operation_id,
            created_at_ms: clock.wall_time_ms,
            created_index: clock.index,
            trees: BTreeMap::from([(0, (slice_offsets, None))]),
            first_uncertified: u64::from(params.lower().is_none()),
            partial_trees: BTreeMap::new(),
            faulty_leaves: BTreeMap::new(),
            voided_leaves: BTreeMap::new(),
        })
    }

    pub(super) fn get_certified_end(&self) -> u64 {
        self.first_uncertified * self.get_tree_len()
    }

    pub(super) fn store_slice(
        &mut self,
        tree_index: u32,
        slice_index: u32,
        slice: &TreeSlice,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let (layout, tree_count) =
            (SliceLayout(self.params.bottom()), self.leaves.capacity / self.get_tree_len());
        let is_stored = self.trees.contains_key(&tree_index)
            || self
                .partial_trees
                .get(&tree_index)
                .is_some_and(|slices| slices.contains_key(&slice_index));
        if is_stored
            || slice_index >= layout.get_slice_count()
            || !(self.first_uncertified..tree_count).contains(&tree_index.into())
        {
            return Ok(());
        }
        let slices = self.partial_trees.entry(tree_index).or_default();
        slices.insert(slice_index, layout.append_slice(slice, &mut Records::Archive(archive))?);
        if slices.len() == layout.get_slice_count() as usize {
            self.trees.insert(tree_index, (slices.values().copied().collect(), None));
            self.partial_trees.remove(&tree_index);
        }
        Ok(())
    }

    pub(super) fn store_certificate(
        &mut self,
        tree_index: u32,
        certificate: &[u8],
        now_us: u64,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let is_certifiable = u64::from(tree_index) >= self.first_uncertified
            && u64::from(tree_index) * self.get_tree_len() < self.leaves.get_paced_end(now_us);
        if is_certifiable && let Some((_, offset @ None)) = self.trees.get_mut(&tree_index) {
            *offset = Some(archive.append_blob(BlobKind::Certificate as u8, certificate)?);
            while let Some((_, Some(_))) = self.trees.get(&(self.first_uncertified as u32)) {
                self.first_uncertified += 1;
            }
        }
        Ok(())
    }

    /// Returns the range of `leaves` within the key, unless they are skipped or were never leased.
    pub(super) fn skip_faulty(
        &mut self,
        tree_index: u32,
        leaves: Range<u32>,
        now_us: u64,
    ) -> Option<Range<u64>> {
        let first_leaf = u64::from(tree_index) * self.get_tree_len();
        let leaves = first_leaf + u64::from(leaves.start)..first_leaf + u64::from(leaves.end);
        (leaves.start < self.leaves.frontier && !contains_leaf(&self.faulty_leaves, leaves.start))
            .then(|| {
                self.faulty_leaves.insert(leaves.start, leaves.end);
                self.leaves.skip_faulty(&leaves, now_us);
                leaves
            })
    }

    pub(super) fn skip_below(&mut self, bound: u64, now_us: u64) {
        self.leaves.skip_below(bound, now_us);
        self.first_uncertified = self.first_uncertified.max(bound / self.get_tree_len());
        self.partial_trees.retain(|index, _| u64::from(*index) >= self.first_uncertified);
    }

    fn get_tree_len(&self) -> u64 {
        self.params.bottom().leaf_count()
    }
}

pub fn contains_leaf(ranges: &BTreeMap<u64, u64>, leaf: u64) -> bool {
    ranges.range(..=leaf).next_back().is_some_and(|(_, end)| leaf < *end)
}
