//! Merkle nodes (RFC 8554 section 5.3). Node 1 is the root; node `r` has children `2r` and `2r + 1`.

use alloc::{vec, vec::Vec};

use crate::backend::HashBatch;
use crate::hash::{D_INTR, append_bytes, encode_prefix};
use crate::{Backend, TreeParams};

/// A complete binary tree that is part of one LMS tree.
#[derive(Clone, Eq, PartialEq)]
pub(crate) struct MerkleTree {
    pub(crate) params: TreeParams,
    pub(crate) identifier: [u8; 16],
    /// The nodes in level order, from the local root at index 1.
    bytes: Vec<u8>,
}

impl MerkleTree {
    /// Computes the nodes from `bottom_level` (a power of two of them) up to node `root_number`.
    pub(crate) fn build(
        backend: Backend,
        params: TreeParams,
        identifier: [u8; 16],
        root_number: u32,
        bottom_level: &[u8],
    ) -> Self {
        let node_len = params.hash().output_len();
        let mut bytes = vec![0; 2 * bottom_level.len()];
        bytes[bottom_level.len()..].copy_from_slice(bottom_level);
        let mut batch = HashBatch::new(backend, params.hash());
        for depth in (0..(bottom_level.len() / node_len).ilog2()).rev() {
            let level_len = node_len << depth;
            let (parents, children) = bytes[level_len..4 * level_len].split_at_mut(level_len);
            for (number, pair) in (root_number << depth..).zip(children.chunks(2 * node_len)) {
                batch.push(&encode_prefix(&identifier, number, D_INTR), [pair]);
            }
            for (parent, node) in parents.chunks_mut(node_len).zip(batch.finish()) {
                parent.copy_from_slice(&node[..node_len]);
            }
        }
        Self { params, identifier, bytes }
    }

    pub(crate) fn get_root(&self) -> &[u8] {
        self.get_node(1)
    }

    pub(crate) fn get_bottom_level(&self) -> &[u8] {
        &self.bytes[self.bytes.len() / 2..]
    }

    pub(crate) fn get_bottom_node(&self, index: u32) -> &[u8] {
        self.get_node(self.count_bottom_nodes() + index as usize)
    }

    /// Appends the siblings on the path from bottom node `index` to the local root.
    pub(crate) fn append_path(&self, index: u32, output: &mut Vec<u8>) {
        let mut node_index = self.count_bottom_nodes() + index as usize;
        while node_index > 1 {
            append_bytes(output, self.get_node(node_index ^ 1));
            node_index /= 2;
        }
    }

    pub(crate) fn is_part_of(&self, params: TreeParams, identifier: [u8; 16]) -> bool {
        self.params == params && self.identifier == identifier
    }

    pub(crate) fn memory_len(&self) -> usize {
        self.bytes.len()
    }

    fn count_bottom_nodes(&self) -> usize {
        self.bytes.len() / 2 / self.params.hash().output_len()
    }

    fn get_node(&self, node_index: usize) -> &[u8] {
        let node_len = self.params.hash().output_len();
        &self.bytes[node_index * node_len..][..node_len]
    }
}

impl core::fmt::Debug for MerkleTree {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        write!(
            formatter,
            "{} tree {:02x?}, root {:02x?}",
            self.params,
            self.identifier,
            self.get_root()
        )
    }
}

/// Checks that `nodes` holds exactly `node_count` hash values.
pub(crate) fn check_node_count(
    params: TreeParams,
    nodes: &[u8],
    node_count: u32,
) -> Result<(), crate::TreeError> {
    let expected = node_count as usize * params.hash().output_len();
    if nodes.len() != expected {
        return Err(crate::TreeError::WrongLength { expected, actual: nodes.len() });
    }
    Ok(())
}
