//! Lists the slices of leaf hashes that a replica should have in its files, and does not know to be intact.

use std::collections::BTreeSet;

use leafsign_protocol::TreeId;

use super::leaf_output::{FileReview, MissingSlice};
use crate::state::{KeyIndex, LeafLocation, LedgerState, SliceId};
use crate::storage::{LeafFiles, StorageError};

/// Removes the files of the released trees. It reads no file.
pub(super) fn review_files(
    state: &LedgerState,
    files: &LeafFiles,
) -> Result<FileReview, StorageError> {
    let (released, tree_ids): (BTreeSet<_>, _) =
        files.list_trees().into_iter().partition(|it| state.is_tree_released(*it));
    released.into_iter().try_for_each(|tree_id| files.remove_tree(tree_id))?;
    let mut trees = Vec::new();
    for (key_index, tree_index) in list_needed_trees(state) {
        let key = state.get_key(key_index);
        let tree_id = TreeId { key_id: key.identity.id, tree_index };
        let mut slices = list_needed_slices(state, key_index, tree_index);
        slices.retain(|it| {
            let first_subtree = key.get_layout().locate_subtrees(it.slice.slice_index).start;
            !files.is_slice_intact(tree_id, first_subtree)
        });
        if !slices.is_empty() {
            let distance = (key.leaves.frontier / key.get_tree_len()).abs_diff(tree_index.into());
            trees.push((distance, tree_ids.contains(&tree_id), slices));
        }
    }
    trees.sort_by_key(|(distance, ..)| *distance);
    let mut review = FileReview::default();
    for (_, has_file, slices) in trees {
        review.missing_tree_count += u64::from(!has_file);
        if has_file { &mut review.unverified } else { &mut review.missing }.extend(slices);
    }
    Ok(review)
}

/// Returns the slices of a tree that are unchecked, or whose hashes a signer would have to compute.
pub(super) fn list_needed_slices(
    state: &LedgerState,
    key_index: KeyIndex,
    tree_index: u32,
) -> Vec<MissingSlice> {
    let (key, locations) =
        (state.get_key(key_index), state.locate_leaf_hashes(key_index, tree_index));
    let (layout, can_sign) = (key.get_layout(), key.has_unspent_leaf(tree_index));
    let is_needed = |slice_index: &u32| {
        let offset = match key.trees.get(&tree_index) {
            Some(tree) => tree.slice_offsets.get(*slice_index as usize),
            None => key.partial_trees.get(&tree_index).and_then(|it| it.get(slice_index)),
        };
        match locations.locate_slice(*slice_index, offset.copied()) {
            LeafLocation::Unchecked => true,
            LeafLocation::Released => can_sign,
            LeafLocation::Inline | LeafLocation::Archived(_) => false,
        }
    };
    let byte_count = layout.get_nodes_len() as u32;
    let create_slice = |slice_index| MissingSlice {
        slice: SliceId { key_index, tree_index, slice_index },
        byte_count,
    };
    (0..layout.get_slice_count()).filter(is_needed).map(create_slice).collect()
}

/// Returns the trees with an unchecked slice, and the built ones that can still sign.
fn list_needed_trees(state: &LedgerState) -> BTreeSet<(KeyIndex, u32)> {
    let find_unchecked = |start| {
        let SliceId { key_index, tree_index, .. } = state.leaf_hashes.find_unchecked(start)?[0];
        Some((key_index, tree_index))
    };
    let find_next =
        |(key_index, tree_index): &(_, u32)| find_unchecked((*key_index, tree_index + 1));
    let unchecked = std::iter::successors(find_unchecked(Default::default()), find_next);
    let usable = (0..).map(KeyIndex).zip(state.keys.iter()).flat_map(|(key_index, key)| {
        let tree_indexes = key.trees.keys().chain(key.partial_trees.keys()).copied();
        // A key's first tree has its hashes in the archive.
        tree_indexes
            .filter(|it| *it > 0 && key.has_unspent_leaf(*it))
            .map(move |it| (key_index, it))
    });
    unchecked.chain(usable).collect()
}
