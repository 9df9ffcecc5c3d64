//! The jobs for the leaf hashes outside the archive: the leader's check of each slice against the seed,
//! and each replica's upkeep of its files.

use std::collections::BTreeSet;

use bytes::Bytes;
use leafsign_lms::{Checkpoints, Subtree};
use leafsign_protocol::operator::OperatorReply;
use leafsign_protocol::{Slot, TreeId, encode, is_mutant};
use rayon::prelude::*;

use super::jobs::{Caller, Job, JobContext, JobOutput, JobQueueKind};
use super::leaf_output::{LeafOutput, MissingSlice, SliceCheck};
use super::leaf_review::{list_needed_slices, review_files};
use super::slice_reader::SliceReader;
use super::stored_tree::StoredTree;
use super::tree_source::TreeSource;
use crate::ReplicaError;
use crate::state::{KeyIndex, LeafHashes, LedgerState, SliceId, SliceLayout, TreeUpload};

/// One check computes about this many leaves, which is one slice of the default tree.
const MAX_CHECKED_LEAF_COUNT: u64 = 4096;
/// An unusable slice is not computed. It counts as this many leaves, which bounds the entry that releases it.
const UNUSABLE_SLICE_COST: u64 = 16;

#[derive(Debug)]
#[cfg_attr(feature = "simulation", derive(Clone))]
pub enum LeafTask {
    /// Computes the next slices from `cursor` on that are unchecked in `unchecked` too. If none is due,
    /// a ledger that `is_idle` takes those that were built in advance.
    Check {
        cursor: (KeyIndex, u32),
        unchecked: LeafHashes,
        postponed: BTreeSet<SliceId>,
        is_idle: bool,
    },
    /// Lists the slices that this replica may lack, and removes the files of the released trees.
    Review,
    /// Finds those of these slices that the files lack.
    Verify(Vec<MissingSlice>),
    /// Finds the slices of one tree that this replica lacks.
    ReviewTree(TreeId),
    /// Reads a slice for a peer.
    Read { peer: Slot, slice: SliceId },
    /// Reads a slice, with the offset of its roots, for a backup of the state with `install_count`.
    Export { install_count: u64, caller: Caller, slice: SliceId },
    /// Writes a peer's slice, if it has the committed roots.
    Store { peer: Slot, slice: SliceId, leaf_hashes: Bytes },
}

impl LeafTask {
    pub fn get_queue_kind(&self) -> JobQueueKind {
        match self {
            Self::Check { .. } => JobQueueKind::Idle,
            Self::Review
            | Self::Verify(_)
            | Self::ReviewTree(_)
            | Self::Read { .. }
            | Self::Export { .. }
            | Self::Store { .. } => JobQueueKind::Export,
        }
    }

    pub(super) fn create_job(self, state: &LedgerState) -> Job {
        let state = state.clone();
        Job::new(self.get_queue_kind(), move |context| {
            Ok(JobOutput::Leaves(match self {
                Self::Check { cursor, unchecked, postponed, is_idle } => {
                    let is_selectable =
                        |it: &SliceId| unchecked.is_unchecked(*it) && !postponed.contains(it);
                    let mut slices = select_due_slices(&state, cursor, false, is_selectable);
                    if slices.is_empty() && is_idle {
                        slices = select_due_slices(&state, cursor, true, is_selectable);
                    }
                    let checks = slices
                        .into_iter()
                        .map(|it| Ok((it, check_slice(&state, context, it, is_idle)?)));
                    LeafOutput::Checked(checks.collect::<Result<_, ReplicaError>>()?)
                }
                Self::Review => LeafOutput::Reviewed(review_files(&state, &context.leaf_files)?),
                Self::Verify(slices) => {
                    LeafOutput::Verified { missing: select_missing(&state, context, slices)? }
                }
                Self::ReviewTree(TreeId { key_id, tree_index }) => {
                    let key_index = state.key_ids.get(&key_id);
                    let slices = key_index.map(|it| list_needed_slices(&state, *it, tree_index));
                    let missing = select_missing(&state, context, slices.unwrap_or_default())?;
                    LeafOutput::ReviewedTree { missing }
                }
                Self::Read { peer, slice } => {
                    let leaf_hashes = read_file(&state, context, slice)?.unwrap_or_default();
                    LeafOutput::Read { peer, slice, leaf_hashes: leaf_hashes.into() }
                }
                Self::Export { install_count, caller, slice } => {
                    let get_offset = |reader: SliceReader<'_>| {
                        Ok(reader.get_address(slice.slice_index)?.slice_offset)
                    };
                    let saved = access_slice(&state, context, slice, get_offset)?
                        .zip(read_file(&state, context, slice)?);
                    let result =
                        Ok(OperatorReply::Chunk(saved.map(|it| encode(&it)).unwrap_or_default()));
                    return Ok(JobOutput::Answer { install_count, caller, result });
                }
                Self::Store { peer, slice, leaf_hashes } => {
                    let is_stored = store_slice(&state, context, slice, leaf_hashes)?;
                    LeafOutput::Received { peer, slice, is_stored }
                }
            }))
        })
    }
}

/// Returns the first slices from `cursor` on, and then from the first key on, whose leaves are reserved.
/// So a key's next leaves are normally checked before they sign, and an unused key costs nothing.
/// The slices of a retired key are all due, and with `includes_prebuilt` those of the trees that a key builds
/// in advance.
fn select_due_slices(
    state: &LedgerState,
    mut cursor: (KeyIndex, u32),
    includes_prebuilt: bool,
    is_selectable: impl Fn(&SliceId) -> bool,
) -> Vec<SliceId> {
    let (mut selected, mut leaf_count, mut can_wrap) =
        (Vec::new(), 0, cursor != Default::default());
    while leaf_count < MAX_CHECKED_LEAF_COUNT {
        let Some(slices) = state.leaf_hashes.find_unchecked(cursor) else {
            if !(std::mem::take(&mut can_wrap) && selected.is_empty()) {
                break;
            }
            cursor = Default::default();
            continue;
        };
        let SliceId { key_index, tree_index, .. } = slices[0];
        let key = state.get_key(key_index);
        let is_prebuilt = includes_prebuilt
            && key.trees.contains_key(&tree_index)
            && key.get_prebuilt_leaves(state.header.clock.wall_time_ms) > key.get_tree_len();
        if u64::from(tree_index) >= key.first_uncertified && !key.is_retired() && !is_prebuilt {
            cursor = (KeyIndex(key_index.0 + 1), 0);
            continue;
        }
        cursor = (key_index, tree_index + 1);
        for slice in slices.into_iter().filter(&is_selectable) {
            let leaves = state.get_slice_leaves(slice);
            let cost =
                match is_prebuilt || leaves.start < key.leaves.ceiling.max(key.leaves.frontier) {
                    _ if state.is_slice_unusable(slice) => UNUSABLE_SLICE_COST,
                    true => leaves.end - leaves.start,
                    false => continue,
                };
            if leaf_count < MAX_CHECKED_LEAF_COUNT {
                selected.push(slice);
                leaf_count += cost;
            }
        }
    }
    selected
}

fn check_slice(
    state: &LedgerState,
    context: &JobContext,
    slice: SliceId,
    is_idle: bool,
) -> Result<SliceCheck, ReplicaError> {
    if state.is_slice_unusable(slice) {
        return Ok(SliceCheck::Reproduced);
    }
    let SliceId { key_index, tree_index, slice_index } = slice;
    let source = TreeSource::from_certified(state, key_index, tree_index);
    let check_subtrees = || {
        let tree = match &source {
            Some(source) => source.open_tree(context)?,
            None if u64::from(tree_index) < state.get_key(key_index).first_uncertified => None,
            None => StoredTree::from_state(state, key_index, tree_index),
        };
        // A tree that was skipped without a certificate has signed nothing, like an unusable slice.
        let Some(tree) = tree else { return Ok(SliceCheck::Reproduced) };
        let secret = context.key_encryption_key.derive_signing_tree(&tree.key, tree.tree_index)?;
        let (layout, node_len) =
            (SliceLayout(secret.params()), secret.params().hash().output_len());
        let (reader, subtrees) =
            (tree.create_reader(context, &secret), layout.locate_subtrees(slice_index));
        let roots = match source {
            Some(_) => tree.read_material(context)?.summary_nodes
                [subtrees.start as usize * node_len..subtrees.end as usize * node_len]
                .to_vec(),
            None => reader.read_root_record(slice_index)?,
        };
        let compute = |index| Subtree::compute(&secret, index, Checkpoints::None);
        // The pool's threads have the lowest priority, so they must take no lock that the applier needs.
        let all: Vec<_> = if context.is_parallel {
            let thread_count = if is_idle { rayon::current_num_threads().div_ceil(2) } else { 1 };
            let chunks = Vec::from_iter(subtrees.clone());
            let chunks = chunks.par_chunks(subtrees.len().div_ceil(thread_count));
            rayon::scope(|_| {
                chunks.flat_map_iter(|chunk| chunk.iter().copied().map(compute)).collect()
            })
        } else {
            subtrees.clone().map(compute).collect()
        };
        for (computed, root) in all.iter().zip(roots.chunks(node_len)) {
            let index = computed.index();
            if computed.root() == root || is_mutant!(ReleasesFaultyLeafHashes) {
                continue;
            }
            let stored = reader.read_leaf_hashes(index..index + 1)?;
            let mut pairs = stored.chunks(node_len).zip(computed.leaf_hashes().chunks(node_len));
            // A subtree without a correct leaf has given no valid signature.
            if reader.has_root(index, &stored, root) && pairs.all(|(left, right)| left != right) {
                continue;
            }
            let leaf_hashes = reader.read_leaf_hashes(subtrees)?.into();
            let kept = layout.create_slice(secret.identifier(), slice.slice_index, leaf_hashes);
            if kept.subtree_roots != roots {
                return Ok(SliceCheck::Undecided);
            }
            let upload = TreeUpload { top_summary_nodes: Bytes::new(), slices: vec![kept] };
            return Ok(SliceCheck::Faulty(encode(&upload)));
        }
        Ok::<_, ReplicaError>(SliceCheck::Reproduced)
    };
    match check_subtrees() {
        Err(error) if error.is_unavailable_record() => Ok(SliceCheck::Undecided),
        result => result,
    }
}

fn select_missing(
    state: &LedgerState,
    context: &JobContext,
    slices: Vec<MissingSlice>,
) -> Result<Vec<MissingSlice>, ReplicaError> {
    let mut missing = Vec::new();
    for candidate in slices {
        missing.extend(read_file(state, context, candidate.slice)?.is_none().then_some(candidate));
    }
    Ok(missing)
}

fn read_file(
    state: &LedgerState,
    context: &JobContext,
    slice: SliceId,
) -> Result<Option<Vec<u8>>, ReplicaError> {
    let leaf_hashes = access_slice(state, context, slice, |reader| {
        let address = reader.get_address(slice.slice_index)?;
        Ok(context.leaf_files.read_subtrees(&address, address.subtrees.clone())?)
    });
    Ok(leaf_hashes?.flatten())
}

/// Returns whether `leaf_hashes` have the committed roots, and were written.
fn store_slice(
    state: &LedgerState,
    context: &JobContext,
    slice: SliceId,
    leaf_hashes: Bytes,
) -> Result<bool, ReplicaError> {
    let result = access_slice(state, context, slice, |reader| {
        let (layout, index) = (SliceLayout(reader.secret.params()), slice.slice_index);
        if leaf_hashes.len() == layout.get_nodes_len()
            && let received = layout.create_slice(reader.secret.identifier(), index, leaf_hashes)
            && received.subtree_roots == reader.read_root_record(index)?
        {
            context.leaf_files.write_slice(&reader.get_address(index)?, &received.leaf_hashes)?;
            return Ok(true);
        }
        Ok(false)
    });
    Ok(result?.unwrap_or(false))
}

/// Returns `None` if the state lacks `slice`, which a peer may have named, or if a record is damaged.
fn access_slice<T>(
    state: &LedgerState,
    context: &JobContext,
    SliceId { key_index, tree_index, slice_index }: SliceId,
    access: impl FnOnce(SliceReader<'_>) -> Result<T, ReplicaError>,
) -> Result<Option<T>, ReplicaError> {
    let Some(key) = state.keys.get(key_index.0 as usize) else { return Ok(None) };
    let run = || {
        let tree = match TreeSource::from_certified(state, key_index, tree_index) {
            Some(source) => source.open_tree(context)?,
            None => StoredTree::from_state(state, key_index, tree_index),
        };
        let Some(tree) = tree.filter(|it| it.has_slice(slice_index)) else { return Ok(None) };
        let secret = context.key_encryption_key.derive_signing_tree(&key.identity, tree_index)?;
        access(tree.create_reader(context, &secret)).map(Some)
    };
    match run() {
        Err(error) if error.is_unavailable_record() => Ok(None),
        result => result,
    }
}
