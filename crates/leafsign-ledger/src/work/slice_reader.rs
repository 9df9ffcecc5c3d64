//! Reads a tree's slices, and rejects the valid records of other subtrees.
//!
//! A record without an anchor is valid at any offset. Each hash depends on its tree and node number,
//! so such a record is this subtree's if roots and leaf hashes agree, or if one hash is the seed's.

use std::ops::Range;
use std::sync::Arc;

use leafsign_lms::{Checkpoints, Subtree, TreeSecret};
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::has_stored_leaves;

use crate::state::{LeafLocation, LeafLocations, SliceLayout};
use crate::storage::{ArchiveReader, LeafFiles, SliceAddress, StorageError};

pub(super) struct SliceReader<'a> {
    pub archive: ArchiveReader,
    pub secret: &'a TreeSecret,
    /// `None` for a slice whose offset is lost.
    pub slice_offsets: &'a [Option<u64>],
    /// Of the record that has, or had, those offsets.
    pub block_offset: u64,
    pub leaf_locations: &'a LeafLocations,
    /// `None` if all slices are inline.
    pub leaf_files: Option<(Arc<LeafFiles>, TreeId)>,
}

impl SliceReader<'_> {
    /// Returns the committed roots of a slice: from their record, or else from its leaf hashes.
    pub fn read_roots(&self, slice_index: u32) -> Result<Vec<u8>, StorageError> {
        let layout = self.get_layout();
        match self.read_root_record(slice_index) {
            Err(error @ StorageError::DamagedRecord { .. }) if has_stored_leaves(layout.0) => {
                let hashes = self.read_leaf_hashes(layout.locate_subtrees(slice_index))?;
                if hashes.is_empty() {
                    return Err(error);
                }
                let slice =
                    layout.create_slice(self.secret.identifier(), slice_index, hashes.into());
                Ok(slice.subtree_roots.into())
            }
            result => result,
        }
    }

    /// Like [`SliceLayout::read_leaf_hashes`], but a misplaced record is a `DamagedRecord`. Returns none
    /// if the tree has no such subtree or no stored leaves, or if they are released and deleted.
    pub fn read_leaf_hashes(&self, subtrees: Range<u32>) -> Result<Vec<u8>, StorageError> {
        let (layout, node_len) = (self.get_layout(), self.get_node_len());
        let (slice_len, mut roots) = (layout.get_subtrees_per_slice(), None);
        if !has_stored_leaves(layout.0) || subtrees.start >= layout.0.subtree_count() {
            return Ok(Vec::new());
        }
        let slice_index = subtrees.start / slice_len;
        let slice_offset = match self.locate_leaves(slice_index) {
            LeafLocation::Inline => self.get_slice_offset(slice_index)?,
            LeafLocation::Archived(offset) => offset,
            location => {
                let address = self.get_address(slice_index)?;
                let subtrees =
                    subtrees.start..subtrees.end.clamp(subtrees.start, address.subtrees.end);
                let (files, _) = self.leaf_files.as_ref().expect("`get_address` has checked it");
                let hashes = files.read_subtrees(&address, subtrees)?;
                let hashes = hashes.or((location == LeafLocation::Released).then(Vec::new));
                let detail = "has leaf hashes that this replica lacks".into();
                let offset = address.slice_offset;
                return hashes.ok_or(StorageError::DamagedRecord { offset, detail });
            }
        };
        let leaf_hashes = layout.read_leaf_hashes(&self.archive, slice_offset, subtrees.clone())?;
        for (index, hashes) in subtrees.zip(leaf_hashes.chunks(layout.get_subtree_leaves_len())) {
            // The records of one slice have one format.
            let Some(offset) = layout.find_unanchored_leaves(&self.archive, slice_offset, index)
            else {
                break;
            };
            let roots = roots
                .get_or_insert_with(|| self.archive.read_blob(slice_offset).unwrap_or_default());
            let root = roots.chunks(node_len).nth((index % slice_len) as usize);
            if root.is_some_and(|root| self.has_root(index, hashes, root)) {
                continue;
            }
            let computed = Subtree::compute(self.secret, index, Checkpoints::None);
            let mut pairs = hashes.chunks(node_len).zip(computed.leaf_hashes().chunks(node_len));
            if pairs.all(|(stored, expected)| stored != expected) {
                return Err(self.archive.report_misplaced(offset));
            }
        }
        Ok(leaf_hashes)
    }

    /// Returns where a local file would have the slice's leaf hashes.
    pub fn get_address(&self, slice_index: u32) -> Result<SliceAddress, StorageError> {
        let (_, tree_id) = self.leaf_files.as_ref().expect("the tree has slices in a file");
        Ok(self.get_layout().get_address(
            *tree_id,
            slice_index,
            self.get_slice_offset(slice_index)?,
        ))
    }

    pub fn locate_leaves(&self, slice_index: u32) -> LeafLocation {
        let offset = self.slice_offsets.get(slice_index as usize).copied().flatten();
        self.leaf_locations.locate_slice(slice_index, offset)
    }

    pub fn get_slice_offset(&self, slice_index: u32) -> Result<u64, StorageError> {
        self.slice_offsets[slice_index as usize]
            .ok_or_else(|| self.archive.report_placeholder(self.block_offset))
    }

    /// Like [`Self::read_roots`], but only from their record.
    pub fn read_root_record(&self, slice_index: u32) -> Result<Vec<u8>, StorageError> {
        let (layout, offset) = (self.get_layout(), self.get_slice_offset(slice_index)?);
        let roots = self.archive.read_blob(offset)?;
        let mut pairs = layout.locate_subtrees(slice_index).zip(roots.chunks(self.get_node_len()));
        let is_own_root = |(index, root): (u32, &[u8])| {
            let read_hashes = || layout.read_leaf_hashes(&self.archive, offset, index..index + 1);
            (has_stored_leaves(layout.0)
                && self.locate_leaves(slice_index) == LeafLocation::Inline
                && read_hashes().is_ok_and(|hashes| self.has_root(index, &hashes, root)))
                || Subtree::compute(self.secret, index, Checkpoints::None).root() == root
        };
        if self.archive.is_unanchored(offset) && !pairs.any(is_own_root) {
            return Err(self.archive.report_misplaced(offset));
        }
        Ok(roots)
    }

    pub fn has_root(&self, subtree_index: u32, leaf_hashes: &[u8], root: &[u8]) -> bool {
        let (params, identifier) = (self.secret.params(), self.secret.identifier());
        Subtree::from_leaf_hashes(params, identifier, subtree_index, leaf_hashes)
            .is_ok_and(|subtree| subtree.root() == root)
    }

    fn get_layout(&self) -> SliceLayout {
        SliceLayout(self.secret.params())
    }

    fn get_node_len(&self) -> usize {
        self.secret.params().hash().output_len()
    }
}
