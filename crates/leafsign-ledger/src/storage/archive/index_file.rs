//! The saved form of the request ID index: one frame per closed block, in archive order.
//!
//! The file is read only at startup. Any prefix of it is a valid index of a prefix of the archive.

use std::ops::Range;
use std::sync::Arc;

use super::fingerprint_table::Fingerprint;
use super::frame::{Frame, append_frame};
use super::unindexed::UnindexedArchive;
use crate::storage::document::{ENVELOPE_LEN, decode_document};
use crate::storage::{File, FileSystem, Result, StorageError, SyncJob, write_document};

const FILE_NAME: &str = "archive-index";
const FORMAT_VERSION: u32 = 1;
const FILE_HEADER_LEN: u64 = (ENVELOPE_LEN + size_of::<HashKey>()) as u64;
const BLOCK_TAG: u8 = 1;
const FLUSH_LEN: usize = 256 << 10;
const READ_LEN: u64 = 16 << 20;

type HashKey = [u8; 16];

/// A range of the archive: a 48-bit offset and a 16-bit length.
#[derive(Clone, Copy)]
pub struct Block(u64);

impl Block {
    pub fn new(range: Range<u64>) -> Self {
        let len = range.end - range.start;
        assert!(range.start < 1 << 48 && len < 1 << 16, "block {range:?} is out of range");
        Self(range.start << 16 | len)
    }

    pub fn start(self) -> u64 {
        self.0 >> 16
    }

    pub fn len(self) -> usize {
        usize::from(self.0 as u16)
    }

    pub fn end(self) -> u64 {
        self.start() + self.len() as u64
    }
}

pub struct IndexFile {
    file: Arc<dyn File>,
    /// Length of the file's valid prefix.
    len: u64,
    buffer: Vec<u8>,
    /// End of the last block. Each frame repeats it, which reveals a missing frame.
    indexed_len: u64,
}

impl IndexFile {
    /// Opens the file and returns its hash key. A file without a valid header of this version is
    /// replaced by an empty one with `new_key`.
    pub fn open(file_system: &dyn FileSystem, new_key: HashKey) -> Result<(Self, HashKey)> {
        if let Some(opened) = Self::open_existing(file_system)? {
            return Ok(opened);
        }
        write_document(file_system, FILE_NAME, FORMAT_VERSION, &new_key)?;
        Self::open_existing(file_system)?
            .ok_or_else(|| StorageError::from_corruption(FILE_NAME, "the new header is unreadable"))
    }

    pub fn estimate_fingerprint_count(&self) -> Result<u64> {
        // Framing is about 4% of the file.
        Ok(self.file.get_len()? / size_of::<Fingerprint>() as u64 * 24 / 25)
    }

    /// Passes the blocks to `on_blocks` in nonempty groups, up to the first one that is damaged
    /// or ends beyond `archive_len`.
    pub fn read_blocks(
        &mut self,
        archive_len: u64,
        mut on_blocks: impl FnMut(&[(Block, &[Fingerprint])]),
    ) -> Result<()> {
        let file_len = self.file.get_len()?;
        let mut buffer = vec![0; (file_len - self.len).min(READ_LEN) as usize];
        loop {
            let bytes = &mut buffer[..(file_len - self.len).min(READ_LEN) as usize];
            self.file.read_at(self.len, bytes)?;
            let mut rest = &*bytes;
            let mut blocks = Vec::new();
            while let Ok(frame) = Frame::decode(rest)
                && let Some((block, fingerprints)) = self.decode_block(&frame)
                && block.end() <= archive_len
            {
                rest = &rest[frame.get_encoded_len()..];
                self.len += frame.get_encoded_len() as u64;
                self.indexed_len = block.end();
                blocks.push((block, fingerprints));
            }
            if blocks.is_empty() {
                return Ok(());
            }
            on_blocks(&blocks);
        }
    }

    /// Marks all blocks as invalid.
    pub fn discard_blocks(&mut self) {
        (self.len, self.indexed_len) = (FILE_HEADER_LEN, 0);
    }

    /// Removes everything after the valid prefix.
    pub fn truncate_durably(&mut self, records: &UnindexedArchive) -> Result<()> {
        self.file.set_len(self.len)?;
        self.create_sync_job(records)?.run()
    }

    pub fn append_block(&mut self, block: Block, fingerprints: &[Fingerprint]) {
        append_frame(&mut self.buffer, BLOCK_TAG, |output| {
            output.extend_from_slice(&self.indexed_len.to_le_bytes());
            output.extend_from_slice(&block.0.to_le_bytes());
            output.extend_from_slice(fingerprints.as_flattened());
        });
        self.indexed_len = block.end();
    }

    pub fn flush_if_full(&mut self, records: &UnindexedArchive) -> Result<()> {
        if self.buffer.len() >= FLUSH_LEN {
            self.flush()?;
            records.request_writeback(self.file.clone());
        }
        Ok(())
    }

    pub fn create_sync_job(&mut self, records: &UnindexedArchive) -> Result<SyncJob> {
        self.flush()?;
        Ok(records.create_file_sync_job(self.file.clone()))
    }

    fn open_existing(file_system: &dyn FileSystem) -> Result<Option<(Self, HashKey)>> {
        let Some(file) = file_system.open_file(FILE_NAME)? else { return Ok(None) };
        let header = file.read_range(0, file.get_len()?.min(FILE_HEADER_LEN) as usize)?;
        let payload = decode_document(FILE_NAME, FORMAT_VERSION, &header).ok();
        let hash_key = payload.and_then(|payload| payload.try_into().ok());
        let index_file = Self { file, len: FILE_HEADER_LEN, buffer: Vec::new(), indexed_len: 0 };
        Ok(hash_key.map(|hash_key| (index_file, hash_key)))
    }

    fn decode_block<'a>(&self, frame: &Frame<'a>) -> Option<(Block, &'a [Fingerprint])> {
        let (previous_end, rest) = frame.payload.split_first_chunk()?;
        let (block, rest) = rest.split_first_chunk()?;
        let is_next =
            frame.tag == BLOCK_TAG && u64::from_le_bytes(*previous_end) == self.indexed_len;
        is_next.then(|| (Block(u64::from_le_bytes(*block)), rest.as_chunks().0))
    }

    fn flush(&mut self) -> Result<()> {
        self.file.write_at(self.len, &self.buffer)?;
        self.len += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
