//! One key: its identity, its leaves and its trees.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::KeyParams;
use leafsign_protocol::admin::GrantQuota;
use leafsign_protocol::login::ClaimPatterns;
use leafsign_protocol::signer::LeaseHint;
use leafsign_protocol::{KeyId, TeamId, TreeId, is_mutant};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::LedgerClock;
use super::decision::access::Quorum;
use super::decision::{KeyPolicy, NewKey};
use super::demand::{KeyDemand, Peaks};
use super::leaves::Leaves;
use super::ranges::RangeSet;
use super::rate::TokenBucket;
use super::sector_state::SectorState;
use super::slice::SliceLayout;
use crate::reservations::{RecordedControls, RecordedKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    pub identity: KeyIdentity,
    pub leaves: Leaves,
    pub sectors: SectorState,
    pub is_frozen: bool,
    pub policy: KeyPolicy,
    pub controls: Option<Arc<KeyControls>>,
    /// They are here, not with the teams, because a binding copies its key anyway. A quota outlives
    /// its grant, so that granting the key again resets nothing.
    pub grant_quotas: BTreeMap<TeamId, GrantQuota>,
    /// Whether evidence has shown that two histories may have used one of its leaves. It is never
    /// cleared.
    pub is_reuse_suspected: bool,
    pub last_spent_at_ms: u64,
    pub demand: Arc<KeyDemand>,
    pub tree_wait_count: u64,
    /// The built trees that sign messages, by tree index, except those in [`super::TreeBlocks`].
    pub trees: RedBlackTreeMapSync<u32, Tree>,
    /// The first tree at or after the frontier's that is not certified.
    pub first_uncertified: u64,
    /// The archive offsets of the slices of unfinished trees, by tree index and slice index.
    pub partial_trees: Arc<BTreeMap<u32, BTreeMap<u32, u64>>>,
    /// Leaves that were built wrongly.
    pub faulty_leaves: Arc<RangeSet>,
    /// Leaves whose bindings a restore has voided, and which must never sign.
    pub voided_leaves: Arc<RangeSet>,
}

/// What restricts a key beyond its grants. Most keys have none, and then a binding pays only for one comparison.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyControls {
    pub quorum: Option<Quorum>,
    /// The claims that the login of a team's token must have. They outlive the grant, like its quota.
    pub grant_claims: BTreeMap<TeamId, ClaimPatterns>,
    /// The ledger's elapsed time at which the key retires, so that no step of a wall clock shortens
    /// the waiting period.
    pub retirement_due_us: Option<u64>,
    /// Its `is_retired` is set only after a majority of the records has it.
    pub recorded: RecordedControls,
}

/// What never changes about a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyIdentity {
    pub id: KeyId,
    pub name: CompactString,
    pub params: KeyParams,
    /// The HSS public key.
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    /// Archive offset of the top tree's summary.
    pub top_summary_offset: u64,
    /// Of the request that created it.
    pub operation_id: u128,
    pub created_at_ms: u64,
    pub created_index: u64,
}

/// Archive offsets of a tree's records. Each is written once (I5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tree {
    pub slice_offsets: Arc<[u64]>,
    /// The entry that stored the last slice.
    pub built_index: u64,
    pub certificate_offset: Option<u64>,
}

impl KeyIdentity {
    pub fn to_recorded_key(&self, ceiling: u64) -> RecordedKey {
        let name = self.name.clone();
        RecordedKey { name, ..RecordedKey::from_public_key(&self.public_key, ceiling) }
    }
}

impl Key {
    pub(super) fn new(
        new_key: NewKey,
        operation_id: u128,
        top_summary_offset: u64,
        clock: LedgerClock,
    ) -> Self {
        let NewKey { id, name, params, public_key, wrapped_seed, max_rate, burst, policy } =
            new_key;
        Self {
            identity: KeyIdentity {
                id,
                name,
                params,
                public_key,
                wrapped_seed,
                top_summary_offset,
                operation_id,
                created_at_ms: clock.wall_time_ms,
                created_index: clock.index,
            },
            leaves: Leaves::new(
                params.capacity(),
                TokenBucket::new(max_rate, burst, clock.elapsed_us),
            ),
            sectors: SectorState::Unplaced,
            is_frozen: false,
            policy,
            controls: None,
            grant_quotas: BTreeMap::new(),
            is_reuse_suspected: false,
            last_spent_at_ms: 0,
            demand: Arc::default(),
            tree_wait_count: 0,
            trees: RedBlackTreeMapSync::default(),
            first_uncertified: u64::from(params.lower().is_none()),
            partial_trees: Arc::default(),
            faulty_leaves: Arc::default(),
            voided_leaves: Arc::default(),
        }
    }

    pub fn get_layout(&self) -> SliceLayout {
        SliceLayout(self.identity.params.bottom())
    }

    /// Returns the leaves of each tree that signs messages.
    pub fn get_tree_len(&self) -> u64 {
        self.identity.params.bottom().leaf_count()
    }

    /// Returns the tree of `leaf` and the leaf's index within it.
    pub fn locate_leaf(&self, leaf: u64) -> (TreeId, u32) {
        let tree_index = (leaf >> self.identity.params.bottom().height()) as u32;
        (TreeId { key_id: self.identity.id, tree_index }, (leaf & (self.get_tree_len() - 1)) as u32)
    }

    /// Returns the end of the leaves whose tree is certified.
    pub fn get_certified_end(&self) -> u64 {
        self.first_uncertified * self.get_tree_len()
    }

    /// Returns the end of the leaves whose tree is built. It visits each tree that is built in advance.
    pub fn get_built_end(&self) -> u64 {
        self.find_unbuilt_tree(0) * self.get_tree_len()
    }

    /// Returns whether the frontier has reached [`Self::get_built_end`], and visits no later tree.
    pub fn is_frontier_unbuilt(&self) -> bool {
        (self.first_uncertified..=self.leaves.frontier / self.get_tree_len())
            .any(|index| !self.trees.contains_key(&(index as u32)))
    }

    /// Returns the first tree from `start` on that is neither built nor below `first_uncertified`.
    pub fn find_unbuilt_tree(&self, start: u64) -> u64 {
        let start = start.max(self.first_uncertified);
        let trees = self.trees.range(start as u32..).zip(start..);
        start
            + trees.take_while(|((index, _), expected)| u64::from(**index) == *expected).count()
                as u64
    }

    pub fn get_peaks(&self, wall_time_ms: u64) -> Peaks {
        self.demand.get_peaks(wall_time_ms, self.leaves.spent)
    }

    /// Returns how many leaves beyond the frontier should be built, if the cluster's budget allows.
    pub fn get_prebuilt_leaves(&self, wall_time_ms: u64) -> u64 {
        self.find_fixed_prebuilt_leaves().unwrap_or_else(|| match self.is_frozen {
            true => 0,
            false => self.get_peaks(wall_time_ms).leaves_per_day.min(self.leaves.get_remaining()),
        })
    }

    /// Returns the admin's setting, which is 0 for a retired key.
    pub fn find_fixed_prebuilt_leaves(&self) -> Option<u64> {
        self.demand.fixed_prebuilt_leaves.map(|count| if self.is_retired() { 0 } else { count })
    }

    /// Call it before a leaf is spent at `wall_time_ms`.
    pub fn record_demand(&mut self, wall_time_ms: u64) {
        if !self.demand.is_second_open(wall_time_ms) {
            Arc::make_mut(&mut self.demand).open_second(wall_time_ms, self.leaves.spent);
        }
    }

    /// Returns a tree that can sign.
    pub fn find_certified_tree(&self, tree_index: u32) -> Option<&Tree> {
        let tree = self.trees.get(&tree_index)?;
        (tree.certificate_offset.is_some() || self.identity.params.lower().is_none())
            .then_some(tree)
    }

    /// Returns the built trees without a certificate whose first leaf is below the ceiling.
    pub fn list_uncertified_trees(&self) -> impl Iterator<Item = (u32, &Tree)> {
        let is_reserved = |index: u32| {
            u64::from(index) * self.get_tree_len() < self.leaves.ceiling
                || is_mutant!(CertifiesAboveCeiling)
        };
        let trees =
            self.trees.range(self.first_uncertified as u32..).map(|(index, tree)| (*index, tree));
        trees
            .take_while(move |(index, _)| is_reserved(*index))
            .filter(|(_, tree)| tree.certificate_offset.is_none())
    }

    /// A later history either has the same slices, or skips this tree. So its top leaf signs one
    /// root only, even if a slice is faulty (H7).
    pub fn is_certifiable(&self, tree_index: u32, accepted_index: Option<u64>) -> bool {
        self.list_uncertified_trees()
            .any(|(index, tree)| index == tree_index && Some(tree.built_index) <= accepted_index)
    }

    /// Returns the session's leased leaves, split at tree boundaries.
    pub fn list_leased_ranges(&self, session: u64) -> impl Iterator<Item = LeaseHint> {
        let tree_len = self.get_tree_len();
        let ranges = self.leaves.get_lease(session).into_iter().flat_map(|lease| lease.iter());
        ranges.flat_map(move |range| {
            (range.start / tree_len..range.end.div_ceil(tree_len)).map(move |tree_index| {
                let first_leaf = tree_index * tree_len;
                LeaseHint {
                    tree_id: TreeId { key_id: self.identity.id, tree_index: tree_index as u32 },
                    leaves: range.start.saturating_sub(first_leaf) as u32
                        ..(range.end - first_leaf).min(tree_len) as u32,
                }
            })
        })
    }

    /// Rounds `bound` up to a whole lower tree, unless its tree has a certificate here. A lost
    /// history can have certified that tree with other slices (H6).
    pub fn round_restore_bound(&self, bound: u64) -> u64 {
        let bound = bound.min(self.leaves.capacity);
        match self.find_certified_tree((bound / self.get_tree_len()) as u32) {
            Some(_) => bound,
            None => bound.next_multiple_of(self.get_tree_len()),
        }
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

    /// Returns whether a binding of `leaf` is void or faulty, so that it must not sign.
    pub fn is_unusable(&self, leaf: u64) -> bool {
        self.faulty_leaves.contains(leaf) || self.voided_leaves.contains(leaf)
    }

    /// Only leaves that were leased can be found faulty.
    pub fn can_skip_faulty(&self, leaves: &Range<u64>) -> bool {
        leaves.start < self.leaves.frontier.min(leaves.end)
            && leaves.end <= self.leaves.capacity
            && !self.faulty_leaves.contains(leaves.start)
    }

    pub fn get_tree_leaves(&self, tree_index: u32) -> Range<u64> {
        let first_leaf = u64::from(tree_index) * self.get_tree_len();
        first_leaf..first_leaf + self.get_tree_len()
    }

    /// Returns whether a new request can still get a leaf of this tree.
    pub fn has_unspent_leaf(&self, tree_index: u32) -> bool {
        let leaves = self.get_tree_leaves(tree_index);
        (leaves.end > self.leaves.frontier || self.leaves.has_unspent(leaves)) && !self.is_retired()
    }

    /// Only a lower tree that the frontier has reached, and that has an unspent leaf, can be skipped.
    pub fn can_skip_tree(&self, tree_index: u32) -> bool {
        let leaves = self.get_tree_leaves(tree_index);
        self.identity.params.lower().is_some()
            && leaves.start <= self.leaves.frontier
            && leaves.start < self.leaves.ceiling
            && self.leaves.has_unspent(leaves)
    }

    pub(super) fn skip_tree(&mut self, tree_index: u32, now_us: u64) {
        self.leaves.skip_faulty(self.get_tree_leaves(tree_index), now_us);
        self.first_uncertified = self.first_uncertified.max(u64::from(tree_index) + 1);
        self.advance_first_uncertified();
    }

    pub(super) fn store_slice(
        &mut self,
        tree_index: u32,
        slice_index: u32,
        offset: u64,
        entry_index: u64,
    ) {
        let slice_count = self.get_layout().get_slice_count();
        let partial_trees = Arc::make_mut(&mut self.partial_trees);
        let slices = partial_trees.entry(tree_index).or_default();
        slices.insert(slice_index, offset);
        if slices.len() == slice_count as usize {
            let slice_offsets = slices.values().copied().collect();
            partial_trees.remove(&tree_index);
            self.store_tree(tree_index, slice_offsets, entry_index);
        }
    }

    pub(super) fn store_tree(
        &mut self,
        tree_index: u32,
        slice_offsets: Arc<[u64]>,
        built_index: u64,
    ) {
        self.trees
            .insert_mut(tree_index, Tree { slice_offsets, built_index, certificate_offset: None });
    }

    pub(super) fn store_certificate(&mut self, tree_index: u32, certificate_offset: u64) {
        let tree = self.trees.get_mut(&tree_index).expect("a certified tree is built");
        tree.certificate_offset = Some(certificate_offset);
        self.advance_first_uncertified();
    }

    pub(super) fn skip_faulty(&mut self, leaves: Range<u64>, now_us: u64) {
        Arc::make_mut(&mut self.faulty_leaves).insert(leaves.clone());
        self.leaves.skip_faulty(leaves, now_us);
    }

    pub(super) fn skip_below(&mut self, bound: u64) {
        self.leaves.skip_below(bound);
        self.first_uncertified = self.first_uncertified.max(bound / self.get_tree_len());
        self.advance_first_uncertified();
        let first_index = self.first_uncertified;
        Arc::make_mut(&mut self.partial_trees).retain(|index, _| u64::from(*index) >= first_index);
    }

    /// The unusable `leaf` no longer stands for its request, so it counts as skipped.
    pub(super) fn count_replaced_binding(&mut self, leaf: u64) {
        self.leaves.spent -= 1;
        match self.voided_leaves.contains(leaf) {
            true => self.leaves.skipped_by_restore += 1,
            false => self.leaves.skipped_by_faulty_tree += 1,
        }
    }

    fn advance_first_uncertified(&mut self) {
        while self.find_certified_tree(self.first_uncertified as u32).is_some() {
            self.first_uncertified += 1;
        }
    }
}
