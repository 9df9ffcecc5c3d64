//! One key: its identity, its trees and its status.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::KeyParams;
use leafsign_protocol::admin::{KeyState, KeyStatus};
use leafsign_protocol::signer::LeaseHint;
use leafsign_protocol::{KeyId, SessionId, TreeId, is_mutant};
use serde::{Deserialize, Serialize};

use super::SliceLayout;
use super::entry::NewKey;
use super::leaves::Leaves;
use super::rate::{RateEstimate, TokenBucket};

/// By default a key cannot be exhausted in fewer seconds than this.
const DEFAULT_LIFETIME_SECONDS: u64 = 40_000;
const BURST_SECONDS: u64 = 10;
const MIN_BURST: u64 = 1024;
/// Lower trees are built for this much traffic beyond the frontier, and at least one tree.
const BUILD_AHEAD_SECONDS: u64 = 6;
const MIN_BUILD_AHEAD_LEAVES: u64 = 1024;
const MAX_TREES_AHEAD: u64 = 1024;
const MAX_HINTS_PER_LEASE: usize = 4;
/// A restore's clock margin is this many times `max_clock_error`: once for the clock that stamped
/// the ceiling, once for the clocks of the restore, and once for the lost history's own.
const MARGIN_FACTOR: u64 = 3;
const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    pub id: KeyId,
    pub name: CompactString,
    pub params: KeyParams,
    /// The HSS public key.
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    /// Archive offset of the top tree's summary.
    pub top_summary_offset: u64,
    pub leaves: Leaves,
    pub(super) rate: RateEstimate,
    pub(super) tree_wait_count: u64,
    pub(super) is_frozen: bool,
    pub(super) operation_id: u128,
    created_at_ms: u64,
    created_index: u64,
    /// The trees that sign messages, by tree index.
    trees: BTreeMap<u32, Tree>,
    /// The first tree at or after the frontier that is not certified.
    first_uncertified: u64,
    /// The archive offsets of the slices of unfinished trees, by tree index and slice index.
    partial_trees: BTreeMap<u32, BTreeMap<u32, u64>>,
    /// The end of each range of leaves that were built wrongly, by its start.
    faulty_leaves: BTreeMap<u64, u64>,
    /// The end of each range of leaves whose bindings a restore has voided, by its start.
    voided_leaves: BTreeMap<u64, u64>,
}

/// Archive offsets of a tree's records. Each is written once (I5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tree {
    pub slice_offsets: Arc<[u64]>,
    pub certificate_offset: Option<u64>,
}

/// The ledger's clocks and position at the entry being applied.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Now {
    /// Sum of the elapsed times of all ticks.
    pub elapsed_us: u64,
    /// Wall time of the latest tick or epoch start.
    pub wall_time_ms: u64,
    pub index: u64,
}

impl Key {
    pub(super) fn new(new_key: &NewKey, top_summary_offset: u64, now: Now) -> Self {
        let spec = &new_key.request.spec;
        let capacity = spec.params.capacity();
        let max_rate = spec.max_rate.unwrap_or(
            (capacity / DEFAULT_LIFETIME_SECONDS).clamp(1, leafsign_protocol::limits::MAX_RATE),
        );
        let pacing =
            TokenBucket::new(max_rate, (BURST_SECONDS * max_rate).max(MIN_BURST), now.elapsed_us);
        let mut key = Self {
            id: new_key.key_id,
            name: spec.name.as_str().into(),
            params: spec.params,
            public_key: Bytes::copy_from_slice(&new_key.public_key),
            wrapped_seed: Bytes::copy_from_slice(&new_key.wrapped_seed),
            top_summary_offset,
            leaves: Leaves::new(capacity, 1 << spec.params.bottom().subtree_height(), pacing),
            rate: RateEstimate::default(),
            tree_wait_count: 0,
            is_frozen: false,
            operation_id: new_key.request.operation_id,
            created_at_ms: now.wall_time_ms,
            created_index: now.index,
            trees: BTreeMap::new(),
            first_uncertified: 0,
            partial_trees: BTreeMap::new(),
            faulty_leaves: BTreeMap::new(),
            voided_leaves: BTreeMap::new(),
        };
        if spec.params.lower().is_none() {
            key.first_uncertified = 1;
        }
        key
    }

    pub fn get_tree(&self, tree_index: u32) -> Option<&Tree> {
        self.trees.get(&tree_index)
    }

    pub fn get_layout(&self) -> SliceLayout {
        SliceLayout(self.params.bottom())
    }

    pub fn get_tree_len(&self) -> u64 {
        self.params.bottom().leaf_count()
    }

    /// Returns the tree of `leaf` and the leaf's index within it.
    pub fn locate_leaf(&self, leaf: u64) -> (TreeId, u32) {
        let tree_index = (leaf >> self.params.bottom().height()) as u32;
        (TreeId { key_id: self.id, tree_index }, (leaf & (self.get_tree_len() - 1)) as u32)
    }

    /// Returns whether a restore has voided the binding of `leaf`, which then must never sign.
    pub fn is_voided(&self, leaf: u64) -> bool {
        contains_leaf(&self.voided_leaves, leaf)
    }

    /// Returns the end of the leaves whose tree is certified.
    pub fn get_usable_end(&self) -> u64 {
        self.first_uncertified * self.get_tree_len()
    }

    /// Returns the leaves per second that trees must be built for.
    pub fn get_peak_rate(&self) -> u64 {
        self.rate.get_peak_rate().min(self.leaves.pacing.rate)
    }

    /// Returns each lower tree that should be built now, and the seconds until it is needed.
    pub fn list_unbuilt_trees(&self) -> impl Iterator<Item = (u32, u64)> {
        let rate = self.get_peak_rate();
        let tree_len = self.get_tree_len();
        let lookahead = (rate * BUILD_AHEAD_SECONDS)
            .max(MIN_BUILD_AHEAD_LEAVES)
            .clamp(tree_len, MAX_TREES_AHEAD * tree_len);
        let end =
            (self.leaves.frontier + lookahead + 1).min(self.leaves.capacity).div_ceil(tree_len);
        (self.first_uncertified..end)
            .filter(|index| !self.trees.contains_key(&(*index as u32)))
            .map(move |index| {
                (
                    index as u32,
                    (index * tree_len).saturating_sub(self.leaves.frontier) / rate.max(1),
                )
            })
    }

    /// Returns the built trees without a certificate whose first leaf is below the ceiling.
    ///
    /// A restore skips past the ceiling, so no later history certifies these top leaves again (R6).
    pub fn list_certifiable_trees(&self, now_us: u64) -> impl Iterator<Item = (u32, &Tree)> {
        let ceiling = self.leaves.get_ceiling(now_us);
        self.trees
            .range(self.first_uncertified as u32..)
            .take_while(move |(index, _)| {
                u64::from(**index) * self.get_tree_len() < ceiling
                    || is_mutant!(CertifiesAboveCeiling)
            })
            .filter(|(_, tree)| tree.certificate_offset.is_none())
            .map(|(index, tree)| (*index, tree))
    }

    /// Returns the session's leased leaves, split at tree boundaries.
    pub fn list_leased_ranges(&self, session_id: SessionId) -> impl Iterator<Item = LeaseHint> {
        let tree_len = self.get_tree_len();
        self.leaves.get_lease(session_id).into_iter().flat_map(|lease| lease.iter()).flat_map(
            move |range| {
                (range.start / tree_len..range.end.div_ceil(tree_len)).map(move |tree_index| {
                    let first_leaf = tree_index * tree_len;
                    LeaseHint {
                        tree_id: TreeId { key_id: self.id, tree_index: tree_index as u32 },
                        leaves: range.start.saturating_sub(first_leaf) as u32
                            ..(range.end - first_leaf).min(tree_len) as u32,
                    }
                })
            },
        )
    }

    /// `hour_old_restore_cost` is left at 0; see [`super::LedgerState::get_key_status`].
    pub(super) fn get_status(&self, now: Now, backup_index: Option<u64>) -> KeyStatus {
        let leaves = &self.leaves;
        let unspent = leaves.get_unspent();
        let leaves_per_hour = self.rate.get_leaves_per_hour();
        let forecast_ms = (u128::from(unspent) * u128::from(HOUR_MS))
            .checked_div(leaves_per_hour.into())
            .and_then(|duration_ms| u64::try_from(duration_ms).ok()?.checked_add(now.wall_time_ms));
        let built_leaves = unspent - (leaves.capacity - self.get_usable_end());
        KeyStatus {
            name: self.name.to_string(),
            params: self.params.to_string(),
            hash: self.params.top().hash().to_string(),
            state: match (unspent, self.is_frozen) {
                (0, _) => KeyState::Exhausted,
                (_, true) => KeyState::Frozen,
                (_, false) => KeyState::Active,
            },
            max_rate: leaves.pacing.rate,
            burst: leaves.pacing.burst,
            capacity: leaves.capacity,
            spent: leaves.spent,
            skipped: leaves.get_skipped(),
            leased: leaves.leased,
            remaining: leaves.get_remaining(),
            skipped_by_restore: leaves.skipped_by_restore,
            skipped_by_faulty_tree: leaves.skipped_by_faulty_tree,
            public_key: hex::encode(&self.public_key),
            ready: built_leaves > 0 || unspent == 0,
            built_leaves,
            tree_waits: self.tree_wait_count,
            recent_leaves_per_hour: leaves_per_hour,
            exhaustion_forecast_ms: forecast_ms,
            backed_up: backup_index >= Some(self.created_index),
            hour_old_restore_cost: 0,
            created_at_ms: self.created_at_ms,
        }
    }

    /// Returns the leaves that a restore of this state would skip an hour later.
    pub fn get_hour_old_restore_cost(&self, max_clock_error_ms: u64) -> u64 {
        let bound =
            self.get_restore_bound(self.get_ceiling_intercept(0), HOUR_MS, max_clock_error_ms);
        self.leaves.count_unspent_below(bound)
    }

    /// Returns `1000 * ceiling - max_rate * wall_time_ms` for the highest ceiling that any tick can
    /// give this frontier. A backup may come from a branch that lacks a long tick of the history
    /// that went on.
    pub fn get_ceiling_intercept(&self, wall_time_ms: u64) -> i128 {
        let pacing = &self.leaves.pacing;
        1000 * i128::from(self.leaves.frontier + pacing.burst)
            - i128::from(pacing.rate) * i128::from(wall_time_ms)
    }

    /// Returns the first leaf that no history with `intercept` can have leased by `stop_time_ms`.
    pub fn get_restore_bound(
        &self,
        intercept: i128,
        stop_time_ms: u64,
        max_clock_error_ms: u64,
    ) -> u64 {
        let horizon_ms =
            i128::from(stop_time_ms) + i128::from(MARGIN_FACTOR) * i128::from(max_clock_error_ms);
        let bound_millis =
            u128::try_from(intercept + i128::from(self.leaves.pacing.rate) * horizon_ms)
                .expect("the horizon is after the wall time of the intercept");
        self.round_restore_bound(bound_millis.div_ceil(1000).try_into().unwrap_or(u64::MAX))
    }

    /// Rounds `bound` up to a whole lower tree, whose top leaf no lost history can have used.
    pub fn round_restore_bound(&self, bound: u64) -> u64 {
        let unit = if self.params.lower().is_some() { self.get_tree_len() } else { 1 };
        bound.min(self.leaves.capacity).next_multiple_of(unit)
    }

    /// Reads the fields that a binding uses, which span several cache lines.
    pub(super) fn prefetch_fields(&self) {
        let counts =
            (self.leaves.get_unspent(), self.leaves.spent, self.rate.get_unsampled_count());
        black_box((counts, self.get_usable_end(), self.id, self.name.len(), self.is_frozen));
    }

    pub(super) fn list_lease_hints(
        &self,
        session_id: SessionId,
    ) -> impl Iterator<Item = LeaseHint> {
        self.list_leased_ranges(session_id).take(MAX_HINTS_PER_LEASE)
    }

    /// The first writer of a slice wins (I5).
    pub fn needs_slice(&self, tree_index: u32, slice_index: u32) -> bool {
        let tree_count = self.leaves.capacity / self.get_tree_len();
        (self.first_uncertified..tree_count).contains(&tree_index.into())
            && slice_index < self.get_layout().get_slice_count()
            && !self.trees.contains_key(&tree_index)
            && self
                .partial_trees
                .get(&tree_index)
                .is_none_or(|slices| !slices.contains_key(&slice_index))
    }

    pub(super) fn store_slice(&mut self, tree_index: u32, slice_index: u32, offset: u64) {
        let slice_count = self.get_layout().get_slice_count();
        let slices = self.partial_trees.entry(tree_index).or_default();
        slices.insert(slice_index, offset);
        if slices.len() == slice_count as usize {
            let slice_offsets = slices.values().copied().collect();
            self.store_tree(tree_index, slice_offsets);
        }
    }

    pub(super) fn store_tree(&mut self, tree_index: u32, slice_offsets: Arc<[u64]>) {
        self.partial_trees.remove(&tree_index);
        self.trees.insert(tree_index, Tree { slice_offsets, certificate_offset: None });
    }

    pub(super) fn store_certificate(&mut self, tree_index: u32, certificate_offset: u64) {
        let tree = self.trees.get_mut(&tree_index).expect("a certified tree has a summary");
        tree.certificate_offset = Some(certificate_offset);
        while self
            .get_tree(self.first_uncertified as u32)
            .is_some_and(|tree| tree.certificate_offset.is_some())
        {
            self.first_uncertified += 1;
        }
    }

    pub(super) fn void_bindings(&mut self, leaves: Range<u64>) {
        self.voided_leaves.insert(leaves.start, leaves.end);
    }

    pub(super) fn is_faulty(&self, leaf: u64) -> bool {
        contains_leaf(&self.faulty_leaves, leaf)
    }

    /// Skips the unspent ones of `leaves` and returns their range within the key, unless they are
    /// skipped or unleased.
    pub(super) fn skip_leaves(
        &mut self,
        tree_index: u32,
        leaves: Range<u32>,
        now_us: u64,
    ) -> Option<Range<u64>> {
        let first_leaf = u64::from(tree_index) * self.get_tree_len();
        let leaves = first_leaf + u64::from(leaves.start)..first_leaf + u64::from(leaves.end);
        (leaves.start < self.leaves.frontier && !self.is_faulty(leaves.start)).then(|| {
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
}

/// `ranges` maps the start of each range to its end.
fn contains_leaf(ranges: &BTreeMap<u64, u64>, leaf: u64) -> bool {
    ranges.range(..=leaf).next_back().is_some_and(|(_, end)| leaf < *end)
}
