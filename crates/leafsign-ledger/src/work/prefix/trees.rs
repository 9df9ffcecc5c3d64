//! Checks the trees that have records in the prefix against their keys.

use leafsign_lms::{TreeSecret, TreeSummary, verify_lms};

use crate::state::{BlobKind, Key, KeyIndex, LeafLocations, LedgerState, Tree, TreeLocation};
use crate::storage::ArchiveReader;
use crate::work::slice_reader::SliceReader;
use crate::{KeyEncryptionKey, ReplicaError};

/// The position of the check.
#[derive(Clone, Debug, Default)]
pub struct TreeCursor {
    key_index: u32,
    /// The first tree that was not listed yet. `None` before the key's top tree is checked.
    next_tree_index: Option<u64>,
    /// Listed trees that are not checked yet.
    pending_trees: Vec<(u32, Tree)>,
}

struct KeyCheck<'a> {
    key: &'a Key,
    archive: &'a ArchiveReader,
    vault: &'a KeyEncryptionKey,
    prefix_len: u64,
}

impl TreeCursor {
    /// Checks about `max_len` bytes of trees, and returns whether none is left. It fails with
    /// `DamagedRecord` at a record that is not its tree's.
    pub fn verify_next_trees(
        &mut self,
        state: &LedgerState,
        archive: &ArchiveReader,
        vault: &KeyEncryptionKey,
        max_len: u64,
    ) -> Result<bool, ReplicaError> {
        let mut read_len = 0;
        while read_len < max_len {
            let key = state.keys.get(self.key_index as usize);
            // The keys are in the order of their creation.
            let Some(key) = key.filter(|key| state.is_key_in_prefix(key)) else { return Ok(true) };
            let check = KeyCheck { key, archive, vault, prefix_len: state.unanchored_archive_len };
            let layout = key.get_layout();
            read_len += u64::from(layout.get_slice_count()) * layout.get_nodes_len() as u64;
            match (self.pending_trees.pop(), self.next_tree_index) {
                (Some((tree_index, tree)), _) => check.verify_tree(tree_index, &tree)?,
                (None, None) => {
                    check.verify_top_tree()?;
                    check.verify_partial_trees()?;
                    self.next_tree_index = Some(0);
                }
                (None, Some(u64::MAX)) => {
                    *self = Self { key_index: self.key_index + 1, ..Self::default() }
                }
                (None, Some(tree_index)) => self.list_trees(state, archive, tree_index as u32)?,
            }
        }
        Ok(false)
    }

    /// Lists the block of trees that has `tree_index`, or else the trees of the state.
    fn list_trees(
        &mut self,
        state: &LedgerState,
        archive: &ArchiveReader,
        tree_index: u32,
    ) -> Result<(), ReplicaError> {
        let key_index = KeyIndex(self.key_index);
        (self.pending_trees, self.next_tree_index) =
            match state.locate_certified_tree(key_index, tree_index) {
                // A block after the prefix has an anchor, but its trees' records may have none.
                Some(TreeLocation::Block { block, .. }) => {
                    (block.read(archive)?.trees, Some(u64::from(block.last_tree_index) + 1))
                }
                _ => {
                    let trees = state.get_key(key_index).trees.iter();
                    (trees.map(|(index, tree)| (*index, tree.clone())).collect(), Some(u64::MAX))
                }
            };
        Ok(())
    }
}

impl KeyCheck<'_> {
    fn verify_top_tree(&self) -> Result<(), ReplicaError> {
        let (identity, offset) = (&self.key.identity, self.key.identity.top_summary_offset);
        if identity.params.lower().is_some() {
            let nodes = self.archive.read_blob_of_kind(offset, BlobKind::Summary as u8)?;
            if !self.vault.matches_public_key(identity, Some(&nodes)) {
                return Err(self.archive.report_misplaced(offset).into());
            }
        }
        Ok(())
    }

    fn verify_partial_trees(&self) -> Result<(), ReplicaError> {
        for (&tree_index, slices) in self.key.partial_trees.iter() {
            let secret = self.vault.derive_signing_tree(&self.key.identity, tree_index)?;
            for (&slice_index, &offset) in slices.iter().filter(|(_, it)| **it < self.prefix_len) {
                let slice_offsets = vec![offset; slice_index as usize + 1];
                self.verify_slice(&secret, &slice_offsets, slice_index)?;
            }
        }
        Ok(())
    }

    /// Reads only the tree's records in the prefix.
    fn verify_tree(&self, tree_index: u32, tree: &Tree) -> Result<(), ReplicaError> {
        if tree.slice_offsets.iter().all(|offset| *offset >= self.prefix_len) {
            return Ok(());
        }
        let secret = self.vault.derive_signing_tree(&self.key.identity, tree_index)?;
        let mut nodes = Vec::new();
        for (slice_index, offset) in (0..).zip(tree.slice_offsets.iter()) {
            if *offset < self.prefix_len {
                nodes.extend(self.verify_slice(&secret, &tree.slice_offsets, slice_index)?);
            }
        }
        // Each slice precedes the certificate, so `nodes` are then the whole summary.
        let Some(offset) = tree.certificate_offset.filter(|offset| *offset < self.prefix_len)
        else {
            return Ok(());
        };
        let certificate = self.archive.read_blob_of_kind(offset, BlobKind::Certificate as u8)?;
        // An HSS public key starts with its count of levels.
        let top_public_key = &self.key.identity.public_key[size_of::<u32>()..];
        let summary = TreeSummary::from_nodes(secret.params(), secret.identifier(), &nodes);
        match summary
            .is_ok_and(|it| verify_lms(top_public_key, &it.public_key(), &certificate).is_ok())
        {
            true => Ok(()),
            false => Err(self.archive.report_misplaced(offset).into()),
        }
    }

    /// Returns the slice's roots.
    fn verify_slice(
        &self,
        secret: &TreeSecret,
        slice_offsets: &[u64],
        slice_index: u32,
    ) -> Result<Vec<u8>, ReplicaError> {
        let slice_offsets = &Vec::from_iter(slice_offsets.iter().copied().map(Some));
        let reader = SliceReader {
            archive: self.archive.clone(),
            secret,
            slice_offsets,
            block_offset: 0,
            leaf_locations: &LeafLocations::INLINE,
            leaf_files: None,
        };
        reader.read_leaf_hashes(self.key.get_layout().locate_subtrees(slice_index))?;
        Ok(reader.read_root_record(slice_index)?)
    }
}
