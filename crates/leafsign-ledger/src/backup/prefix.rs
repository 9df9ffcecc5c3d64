//! Hashes a backup's unanchored prefix, for the comparison with the state's anchor.

use crate::storage::{BlockHash, BlockHashes, BlockLayout, compute_block_hash};

pub struct PrefixHasher {
    layout: BlockLayout,
    hashes: Vec<BlockHash>,
    /// The start of the next block.
    buffer: Vec<u8>,
}

impl PrefixHasher {
    pub fn new(layout: BlockLayout) -> Self {
        Self { layout, hashes: Vec::new(), buffer: Vec::new() }
    }

    /// Takes the archive's next `bytes`, and ignores those after the prefix.
    pub fn add_bytes(&mut self, mut bytes: &[u8]) {
        while let index = self.hashes.len() as u64
            && index < self.layout.get_block_count()
            && !bytes.is_empty()
        {
            let missing_len =
                self.layout.locate_bytes(index..index + 1).count() - self.buffer.len();
            let (part, rest) = bytes.split_at(missing_len.min(bytes.len()));
            self.buffer.extend(part);
            if part.len() == missing_len {
                self.hashes.push(compute_block_hash(index, &std::mem::take(&mut self.buffer)));
            }
            bytes = rest;
        }
    }

    /// Returns `None` if the archive ends inside the prefix.
    pub fn compute_digest(self) -> Option<[u8; 32]> {
        Some(BlockHashes::from_bytes(self.layout, self.hashes.concat().into())?.get_digest())
    }
}
