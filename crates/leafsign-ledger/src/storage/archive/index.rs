//! The request ID index (journal/request-index.md).
//!
//! Consecutive bindings form blocks of a few KiB. A table in memory maps a keyed fingerprint of
//! each request to its block's number. A lookup reads the candidate blocks from the archive and
//! compares the whole request, so a fingerprint collision costs a read and changes no result.

use std::hash::Hasher;
use std::ops::Range;

use siphasher::sip::SipHasher13;

use super::fingerprint_table::{Fingerprint, FingerprintTable};
use super::frame::{HEADER_LEN, get_frame_len};
use super::index_file::{Block, IndexFile};
use super::record::{BINDING_FIELDS_LEN, BindingRecord, Record, parse_records, parse_records_at};
use super::unindexed::UnindexedArchive;
use crate::storage::{FileSystem, Result, StorageOptions};

/// A block spans at most this many bytes of the archive, blobs between its bindings included.
const MAX_BLOCK_LEN: u64 = 8 << 10;
const REBUILD_READ_LEN: usize = 256 << 10;

/// Team ID, key ID and request ID.
pub type Request<'a> = (u32, u64, &'a str);

pub struct RequestIndex {
    file: IndexFile,
    hasher: SipHasher13,
    table: FingerprintTable,
    /// The last block is open, and not in `file`, unless `open_fingerprints` is empty.
    blocks: Vec<Block>,
    open_fingerprints: Vec<Fingerprint>,
}

impl RequestIndex {
    /// Returns an empty index; `load_entries` must follow.
    pub fn open(file_system: &dyn FileSystem, options: &StorageOptions) -> Result<Self> {
        let (file, hash_key) = IndexFile::open(file_system, options.hash_seed)?;
        Ok(Self {
            file,
            hasher: SipHasher13::new_with_key(&hash_key),
            table: FingerprintTable::new(),
            blocks: Vec::new(),
            open_fingerprints: Vec::new(),
        })
    }

    /// Loads the valid prefix of the index file, and indexes the rest of `records`.
    pub fn load_entries(
        &mut self,
        records: &UnindexedArchive,
        options: &StorageOptions,
    ) -> Result<()> {
        let max_count = records.len() / (HEADER_LEN + BINDING_FIELDS_LEN) as u64;
        let expected_count = self.file.estimate_fingerprint_count()?.min(max_count) as usize;
        let mut last_fingerprints = Vec::new();
        self.file.read_blocks(records.len(), |blocks| {
            let first_number = self.blocks.len() as u64;
            let fingerprint_lists: Vec<_> = blocks.iter().map(|block| block.1).collect();
            self.table.insert_blocks(
                first_number,
                &fingerprint_lists,
                expected_count,
                options.thread_count,
            );
            self.blocks.extend(blocks.iter().map(|block| block.0));
            last_fingerprints = fingerprint_lists[blocks.len() - 1].to_vec();
        })?;
        if !self.is_last_block_current(records, &last_fingerprints)? {
            self.file.discard_blocks();
            self.table = FingerprintTable::new();
            self.blocks.clear();
        }
        // Discarded blocks must be durably gone before other records take their offsets.
        self.file.truncate_durably(records)?;

        let reader = records.create_reader();
        let mut offset = self.blocks.last().map_or(0, |block| block.end());
        while offset < records.len() {
            let bytes = reader.read_raw(offset, records.len(), REBUILD_READ_LEN)?;
            self.insert_records(&bytes, offset)?;
            self.file.flush_if_full(records)?;
            offset += bytes.len() as u64;
        }
        Ok(())
    }

    pub fn find_binding(
        &self,
        records: &UnindexedArchive,
        request: Request,
    ) -> Result<Option<BindingRecord>> {
        let fingerprint = self.compute_fingerprint(request);
        let numbers = self.table.find_blocks(fingerprint, self.blocks.len() as u64);
        for equal_numbers in numbers.chunk_by(u64::eq) {
            let block = self.blocks[equal_numbers[0] as usize];
            let bytes = records.read_unverified(block.start(), block.len())?;
            let mut matches = find_intact_bindings(&bytes, request);
            // An entry without a match is a collision, or damage that must not read as "not found".
            if matches.len() < equal_numbers.len() {
                parse_records_at(&bytes, block.start()).try_for_each(|item| item.map(drop))?;
            }
            if let Some(latest) = matches.pop() {
                return Ok(Some(latest));
            }
        }
        Ok(None)
    }

    pub fn prefetch_requests<'a>(&self, requests: impl IntoIterator<Item = Request<'a>>) {
        let fingerprints = requests.into_iter().map(|request| self.compute_fingerprint(request));
        self.table.prefetch_slots(&fingerprints.collect::<Vec<_>>());
    }

    /// Indexes `binding`, whose record occupies `range` of the archive.
    pub fn insert_binding(&mut self, binding: &BindingRecord, range: Range<u64>) {
        self.insert_fingerprint(self.compute_fingerprint(get_request(binding)), range);
    }

    /// Indexes the bindings in `records`, which are at `offset` of the archive.
    pub fn insert_records(&mut self, records: &[u8], offset: u64) -> Result<()> {
        let (fingerprints, ranges) = self.compute_fingerprints(records, offset)?;
        self.table.prefetch_slots(&fingerprints);
        for (fingerprint, range) in fingerprints.into_iter().zip(ranges) {
            self.insert_fingerprint(fingerprint, range);
        }
        Ok(())
    }

    pub fn file_mut(&mut self) -> &mut IndexFile {
        &mut self.file
    }

    fn insert_fingerprint(&mut self, fingerprint: Fingerprint, range: Range<u64>) {
        match self.blocks.last_mut().filter(|_| !self.open_fingerprints.is_empty()) {
            Some(block) if range.end - block.start() <= MAX_BLOCK_LEN => {
                *block = Block::new(block.start()..range.end);
            }
            open_block => {
                if let Some(&mut block) = open_block {
                    self.file.append_block(block, &self.open_fingerprints);
                    self.open_fingerprints.clear();
                }
                self.blocks.push(Block::new(range));
            }
        }
        self.open_fingerprints.push(fingerprint);
        self.table.insert(fingerprint, self.blocks.len() as u64 - 1);
    }

    /// Detects an index file that was written for another archive, such as one replaced by a backup.
    fn is_last_block_current(
        &self,
        records: &UnindexedArchive,
        expected: &[Fingerprint],
    ) -> Result<bool> {
        let Some(block) = self.blocks.last() else { return Ok(true) };
        let bytes = records.read_unverified(block.start(), block.len())?;
        Ok(self.compute_fingerprints(&bytes, 0).is_ok_and(|(actual, _)| actual == expected))
    }

    fn compute_fingerprints(
        &self,
        records: &[u8],
        offset: u64,
    ) -> Result<(Vec<Fingerprint>, Vec<Range<u64>>)> {
        let (mut fingerprints, mut ranges) = (Vec::new(), Vec::new());
        for item in parse_records_at(records, offset) {
            if let (range, Record::Binding(binding)) = item? {
                fingerprints.push(self.compute_fingerprint(get_request(&binding)));
                ranges.push(offset + range.start as u64..offset + range.end as u64);
            }
        }
        Ok((fingerprints, ranges))
    }

    fn compute_fingerprint(&self, (team_id, key_id, request_id): Request) -> Fingerprint {
        let mut hasher = self.hasher;
        hasher.write_u64(team_id.into());
        hasher.write_u64(key_id);
        hasher.write(request_id.as_bytes());
        let [fingerprint @ .., _, _] = hasher.finish().to_le_bytes();
        fingerprint
    }
}

fn get_request(binding: &BindingRecord) -> Request<'_> {
    (binding.team_id, binding.key_id, &binding.request_id)
}

/// Returns the bindings for `request` in `records`. It verifies only the records that end with the
/// request ID, so damage can hide a binding.
fn find_intact_bindings(mut records: &[u8], request: Request) -> Vec<BindingRecord> {
    let mut bindings = Vec::new();
    while let Some(record) = get_frame_len(records).and_then(|len| records.split_off(..len)) {
        if record.ends_with(request.2.as_bytes())
            && let Some(Ok((_, Record::Binding(binding)))) = parse_records(record).next()
            && get_request(&binding) == request
        {
            bindings.push(binding);
        }
    }
    bindings
}
