//! The blocks of a partition's page, and its *excerpt*: the few blocks that one lookup reads.
//!
//! A partial archive fetches an excerpt of about 250 bytes instead of the page. The source adds the
//! CRC-32 of the bytes before it and of those after it. From these the receiver computes the page's
//! checksum, and compares that with the one that the page was written with. So a fault in the source's
//! disk or memory hides no entry, and the receiver's lookup stays an independent check (D1).

use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut};
use crc32fast::Hasher;

use crate::Result;
use crate::archive::frame::HEADER_LEN;

pub const PAGE_LEN: u64 = 4096;
/// Of a page's frame.
pub const PAYLOAD_LEN: usize = PAGE_LEN as usize - HEADER_LEN;
/// At least this many zeros follow the blocks, so that the last packed value can be read as a `u64`.
pub const PADDING_LEN: usize = 8;
/// The entry count, the width of the deltas, and the first sort key.
pub const BLOCK_HEADER_LEN: usize = 10;
/// A packed value is read as one `u64`, at any bit of its first byte.
pub const MAX_VALUE_WIDTH: usize = 56;
/// The page's stored checksum, the two outer checksums, and the position of the blocks in the payload.
const EXCERPT_HEADER_LEN: usize = 14;

/// One binding.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct PartitionEntry {
    /// See [`super::partition::compute_sort_key`].
    pub sort_key: u64,
    pub run_index: usize,
}

/// Consecutive blocks of a page, and what follows them there.
#[derive(Clone, Copy)]
pub struct Blocks<'a> {
    pub bytes: &'a [u8],
    /// The bits of a run's index.
    pub index_width: usize,
}

/// An excerpt whose checksum is not compared yet.
pub struct Excerpt<'a> {
    /// As the page's frame has it.
    pub stored_checksum: [u8; 4],
    /// Of the frame that the excerpt describes.
    pub computed_checksum: u32,
    blocks: Blocks<'a>,
    starts_page: bool,
}

struct BlockHeader {
    entry_count: usize,
    value_width: usize,
    first_key: u64,
}

impl Blocks<'_> {
    /// Passes the entries with `sort_keys` to `visit`, in order. The bytes must be verified.
    #[inline]
    pub fn scan_entries(
        self,
        sort_keys: &RangeInclusive<u64>,
        visit: &mut impl FnMut(PartitionEntry) -> Result<()>,
    ) -> Result<()> {
        let Range { start: mut block_start, end } = self.locate_blocks(sort_keys);
        while let Some(header) = self.find_header(block_start).filter(|_| block_start < end) {
            let BlockHeader { entry_count, value_width: width, first_key: mut sort_key } = header;
            let values = &self.bytes[block_start + BLOCK_HEADER_LEN..];
            for position in (0..entry_count).map(|index| index * width) {
                let bytes = values[position / 8..].first_chunk().expect("the page is padded");
                let value = u64::from_le_bytes(*bytes) >> (position % 8) & ((1 << width) - 1);
                sort_key = sort_key.wrapping_add(value >> self.index_width);
                if sort_keys.contains(&sort_key) {
                    let run_index = value as usize & ((1 << self.index_width) - 1);
                    visit(PartitionEntry { sort_key, run_index })?;
                }
            }
            block_start += header.get_block_len();
        }
        Ok(())
    }

    /// Returns the positions of the blocks that can hold `sort_keys`. With damaged bytes, they can end
    /// beyond those.
    fn locate_blocks(self, sort_keys: &RangeInclusive<u64>) -> Range<usize> {
        let mut positions = 0..0;
        while let Some(header) = self.find_header(positions.end)
            && header.first_key <= *sort_keys.end()
        {
            if header.first_key < *sort_keys.start() {
                positions.start = positions.end;
            }
            positions.end += header.get_block_len();
        }
        positions
    }

    /// Returns `None` unless a valid header is at `position`.
    fn find_header(self, position: usize) -> Option<BlockHeader> {
        let mut bytes = self.bytes.get(position..position + BLOCK_HEADER_LEN)?;
        let header = BlockHeader {
            entry_count: bytes.get_u8().into(),
            value_width: usize::from(bytes.get_u8()) + self.index_width,
            first_key: bytes.get_u64_le(),
        };
        (header.entry_count > 0 && header.value_width <= MAX_VALUE_WIDTH).then_some(header)
    }
}

impl BlockHeader {
    fn get_block_len(&self) -> usize {
        BLOCK_HEADER_LEN + (self.entry_count * self.value_width).div_ceil(8)
    }
}

impl<'a> Excerpt<'a> {
    /// Returns the excerpt of the unverified frame `page` for a lookup of `sort_key`. It includes the
    /// header of the next block, which shows that the later ones are not needed.
    pub fn encode(page: &[u8], index_width: usize, sort_key: u64) -> Vec<u8> {
        let bytes = &page[HEADER_LEN..];
        let Range { start, end } =
            Blocks { bytes, index_width }.locate_blocks(&(sort_key..=sort_key));
        let end = bytes.len().min(end + BLOCK_HEADER_LEN);
        let mut excerpt = Vec::with_capacity(EXCERPT_HEADER_LEN + end - start);
        excerpt.put_slice(&page[..4]);
        excerpt.put_u32_le(crc32fast::hash(&page[4..HEADER_LEN + start]));
        excerpt.put_u32_le(crc32fast::hash(&bytes[end..]));
        excerpt.put_u16_le(start as u16);
        excerpt.put_slice(&bytes[start..end]);
        excerpt
    }

    /// Returns `None` if the lengths in `encoded` are those of no page.
    pub fn decode(encoded: &'a [u8], index_width: usize) -> Option<Self> {
        let (mut header, bytes) = encoded.split_at_checked(EXCERPT_HEADER_LEN)?;
        let stored_checksum = header.get_u32_le().to_le_bytes();
        let (mut hasher, suffix_checksum) =
            (Hasher::new_with_initial(header.get_u32_le()), header.get_u32_le());
        let start = usize::from(header.get_u16_le());
        let suffix_len = PAYLOAD_LEN.checked_sub(start + bytes.len())?;
        hasher.update(bytes);
        hasher.combine(&Hasher::new_with_initial_len(suffix_checksum, suffix_len as u64));
        let (blocks, starts_page) = (Blocks { bytes, index_width }, start == 0);
        Some(Self { stored_checksum, computed_checksum: hasher.finalize(), blocks, starts_page })
    }

    /// Returns the blocks, if they show that the rest of the page has no entry with `sort_key`.
    /// `fence` is the page's first sort key.
    pub fn find_blocks(&self, fence: u64, sort_key: u64) -> Option<Blocks<'a>> {
        let blocks = self.blocks;
        let first_key = blocks.find_header(0)?.first_key;
        let has_start = match self.starts_page {
            true => first_key == fence,
            false => (fence..sort_key).contains(&first_key),
        };
        let end = blocks.locate_blocks(&(sort_key..=sort_key)).end;
        let ends_page = blocks.bytes.get(end..end + PADDING_LEN) == Some(&[0; PADDING_LEN]);
        (has_start && (ends_page || blocks.find_header(end).is_some())).then_some(blocks)
    }
}
