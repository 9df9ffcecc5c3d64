//! The hashes of the blocks of the unanchored prefix.

use std::ops::Range;

use bytes::Bytes;
use sha2::{Digest, Sha256};

const MIN_BLOCK_LEN: u64 = 4 << 10;
/// A peer's reply holds a few blocks.
const MAX_BLOCK_LEN: u64 = 1 << 20;
/// Blocks grow to keep the hashes within 32 MiB, which holds up to a prefix of 4 TiB.
const MAX_BLOCK_COUNT: u64 = 1 << 22;

/// The start of the SHA-256 of a block's index and bytes.
pub type BlockHash = [u8; 8];

/// How a prefix divides into blocks. Only the last block can be shorter than `block_len`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct BlockLayout {
    prefix_len: u64,
    block_len: u64,
}

/// One hash per block of a prefix.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct BlockHashes {
    layout: BlockLayout,
    bytes: Bytes,
    digest: [u8; 32],
}

impl BlockLayout {
    /// The result is part of the format, since a logged digest depends on it.
    pub fn new(prefix_len: u64, segment_len: u64) -> Self {
        let block_len = prefix_len.div_ceil(MAX_BLOCK_COUNT).next_power_of_two();
        let block_len = block_len.clamp(MIN_BLOCK_LEN, MAX_BLOCK_LEN).min(segment_len.div_ceil(8));
        Self { prefix_len, block_len }
    }

    pub fn get_prefix_len(self) -> u64 {
        self.prefix_len
    }

    pub fn get_block_count(self) -> u64 {
        self.prefix_len.div_ceil(self.block_len)
    }

    /// Returns the length of [`BlockHashes::as_bytes`].
    pub fn get_hashes_len(self) -> usize {
        self.get_block_count() as usize * size_of::<BlockHash>()
    }

    /// Returns the start of the block that contains `offset`.
    pub fn find_block_start(self, offset: u64) -> u64 {
        offset - offset % self.block_len
    }

    /// Returns the indexes of the blocks that overlap the archive's `range`.
    pub fn locate_blocks(self, range: Range<u64>) -> Range<u64> {
        let end = range.end.min(self.prefix_len);
        match range.start < end {
            true => range.start / self.block_len..end.div_ceil(self.block_len),
            false => 0..0,
        }
    }

    /// Returns the range of the archive that the blocks at `indexes` fill.
    pub fn locate_bytes(self, indexes: Range<u64>) -> Range<u64> {
        let get_offset = |index: u64| index.saturating_mul(self.block_len).min(self.prefix_len);
        get_offset(indexes.start)..get_offset(indexes.end)
    }

    /// Yields each block of `bytes`, which start with the one at `first_index`, with its index.
    pub fn split_blocks(
        self,
        first_index: u64,
        bytes: &[u8],
    ) -> impl Iterator<Item = (u64, &[u8])> {
        (first_index..self.get_block_count()).zip(bytes.chunks(self.block_len as usize))
    }
}

impl BlockHashes {
    /// Returns `None` unless `bytes` have one hash per block of `layout`.
    pub fn from_bytes(layout: BlockLayout, bytes: Bytes) -> Option<Self> {
        let lens = [layout.prefix_len, layout.block_len].map(u64::to_le_bytes);
        let digest = Sha256::new_with_prefix(lens.as_flattened()).chain_update(&bytes);
        let digest = digest.finalize().into();
        (bytes.len() == layout.get_hashes_len()).then_some(Self { layout, bytes, digest })
    }

    pub fn get_layout(&self) -> BlockLayout {
        self.layout
    }

    /// Returns the SHA-256 of the layout and all hashes.
    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn as_slice(&self) -> &[BlockHash] {
        self.bytes.as_chunks().0
    }

    pub fn matches_block(&self, index: u64, block: &[u8]) -> bool {
        self.as_slice().get(index as usize) == Some(&compute_block_hash(index, block))
    }
}

pub fn compute_block_hash(index: u64, block: &[u8]) -> BlockHash {
    let digest = Sha256::new_with_prefix(index.to_le_bytes()).chain_update(block).finalize();
    *digest.first_chunk().expect("a digest has 32 bytes")
}

pub const FILE_NAME: &str = "archive-block-hashes";

/// The hashes that reads are compared with.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct InstalledHashes {
    pub hashes: BlockHashes,
    /// Whether an operator has accepted the prefix without a proof. A block that lacks its hash may
    /// then be the intact one, so a repair keeps it in a file.
    pub is_accepted: bool,
    /// Whether the indexes list exactly the records of these blocks.
    pub is_index_verified: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_stable_layouts_and_digest() {
        let get_block_len = |prefix_len| BlockLayout::new(prefix_len, 32 << 20).block_len;
        let prefix_lens = [1, 16 << 30, (16 << 30) + 1, 4 << 40, 100 << 40];
        assert_eq!(prefix_lens.map(get_block_len), [4096, 4096, 8192, 1 << 20, 1 << 20]);
        let layout = BlockLayout::new(4099, 32 << 20);
        let hashes = [compute_block_hash(0, &[0; 4096]), compute_block_hash(1, b"abc")];
        let hashes = BlockHashes::from_bytes(layout, hashes.concat().into()).unwrap();
        let digest: String = hashes.get_digest().iter().map(|it| format!("{it:02x}")).collect();
        // Computed with Python's `struct` and `hashlib`.
        assert_eq!(digest, "95bccc8658076bdb380806032a7f5fcff0dcb5c33dec40561fbaf84be6c99df8");
    }
}
