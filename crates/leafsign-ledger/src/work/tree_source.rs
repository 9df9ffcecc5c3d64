//! Opens a tree that can sign, whether the state or a block of the archive has its offsets.

use super::jobs::JobContext;
use super::stored_tree::StoredTree;
use crate::ReplicaError;
use crate::state::{
    HashLocation, KeyIdentity, KeyIndex, LeafLocations, LedgerState, TreeBlock, TreeLocation,
};
use crate::storage::StorageError;

/// What the state knows of a tree that can sign.
pub(super) struct TreeSource {
    key: KeyIdentity,
    tree_index: u32,
    pub location: TreeLocation,
    hash_location: HashLocation,
    leaf_locations: LeafLocations,
    previous_block: Option<TreeBlock>,
}

impl TreeSource {
    /// Returns `None` if the state shows that the tree cannot sign.
    pub fn from_certified(
        state: &LedgerState,
        key_index: KeyIndex,
        tree_index: u32,
    ) -> Option<Self> {
        Some(Self {
            location: state.locate_certified_tree(key_index, tree_index)?,
            key: state.get_key(key_index).identity.clone(),
            tree_index,
            hash_location: state.locate_certificate_hash(key_index, tree_index),
            leaf_locations: state.locate_leaf_hashes(key_index, tree_index),
            previous_block: state.tree_blocks.find_before(key_index, tree_index),
        })
    }

    /// Returns `None` if the tree's block shows that it cannot sign.
    pub fn open_tree(&self, context: &JobContext) -> Result<Option<StoredTree>, ReplicaError> {
        let (archive, locations) = (context.get_archive(), self.leaf_locations.clone());
        match (self.location.read_tree(&archive), &self.location) {
            (
                Err(error @ StorageError::DamagedRecord { .. }),
                &TreeLocation::Block { block, .. },
            ) if archive.is_lost(block.offset) => {
                let identity = (self.key.clone(), self.tree_index, self.hash_location.clone());
                let previous = self.previous_block;
                let tree =
                    StoredTree::recover_offsets(context, identity, locations, block, previous)?;
                Ok(Some(tree.ok_or(error)?))
            }
            (result, _) => Ok(result?.map(|tree| {
                let mut tree = StoredTree::new(&self.key, self.tree_index, &tree, locations);
                tree.hash_location = self.hash_location.clone();
                tree
            })),
        }
    }
}
