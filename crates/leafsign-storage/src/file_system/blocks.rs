//! Reads and writes around unreadable blocks.
//!
//! A read error can be temporary, so the bytes of such a block are unknown, and not lost.

use std::ops::Range;

use super::File;
use crate::Result;

/// What a file system reads or writes as a whole.
pub const BLOCK_LEN: u64 = 4096;

/// Fills `output` from `position` of `file`, with zeros for each unreadable block and beyond the
/// file's end. Returns whether every block was readable.
pub fn read_readable_blocks(file: &dyn File, position: u64, output: &mut [u8]) -> Result<bool> {
    let len = file.get_len()?.saturating_sub(position).min(output.len() as u64);
    let (output, excess) = output.split_at_mut(len as usize);
    excess.fill(0);
    if output.is_empty() {
        return Ok(true);
    }
    match file.read_at(position, output) {
        Err(error) if error.is_unreadable() => {}
        result => return result.map(|()| true),
    }
    let blocks = position / BLOCK_LEN..(position + len).div_ceil(BLOCK_LEN);
    if blocks.end - blocks.start == 1 {
        output.fill(0);
        return Ok(false);
    }
    let middle = blocks.start.midpoint(blocks.end) * BLOCK_LEN;
    let (left, right) = output.split_at_mut((middle - position) as usize);
    Ok(read_readable_blocks(file, position, left)? & read_readable_blocks(file, middle, right)?)
}

/// Returns whether `range` of `file` covers only a part of an unreadable block. A write of `range`
/// would fail, since the file system must read the rest of that block.
pub fn splits_unreadable_block(file: &dyn File, range: Range<u64>) -> Result<bool> {
    for edge in [range.start, range.end].into_iter().filter(|it| !it.is_multiple_of(BLOCK_LEN)) {
        let mut block = [0; BLOCK_LEN as usize];
        if !read_readable_blocks(file, edge / BLOCK_LEN * BLOCK_LEN, &mut block)? {
            return Ok(true);
        }
    }
    Ok(false)
}
