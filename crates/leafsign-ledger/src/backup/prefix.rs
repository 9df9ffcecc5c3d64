//! Compares a backup's unanchored prefix with the hashes that the ledger has logged, and replaces the
//! records that a misdirected write had overwritten before the backup copied them.

use std::collections::BTreeSet;
use std::ops::Range;

use super::manifest::{PrefixComparison, compute_hash};
use super::{Backup, Result};
use crate::state::LedgerState;
use crate::storage::{
    BlockHash, BlockHashes, BlockLayout, compute_block_hash, get_whole_records_len,
    parse_records_at, verify_received_records,
};

/// Starts the name of the records that an accepted prefix has replaced. No command deletes them.
const REPLACED_RECORDS_PREFIX: &str = "replaced-records-";

/// What a checkpoint's state knows of the prefix.
#[derive(Clone, Copy)]
pub struct LoggedPrefix {
    pub layout: BlockLayout,
    /// The [`BlockHashes::get_digest`] of the prefix.
    pub digest: [u8; 32],
    pub is_accepted: bool,
}

pub struct PrefixHasher {
    layout: BlockLayout,
    hashes: Vec<BlockHash>,
    /// The start of the next block.
    buffer: Vec<u8>,
}

impl Backup {
    pub(super) fn get_logged_prefix(&self, state: &LedgerState) -> Option<LoggedPrefix> {
        let layout = BlockLayout::new(state.unanchored_archive_len, self.segment_len);
        let anchor = state.prefix_anchor?;
        Some(LoggedPrefix { layout, digest: anchor.digest, is_accepted: anchor.is_accepted })
    }

    /// Returns the records of the next restore point that differ from `prefix`, or `None` if it needs
    /// [`Self::compare_prefix`].
    pub fn list_differing_ranges(&self, prefix: &LoggedPrefix) -> Option<Vec<Range<u64>>> {
        let comparison = self.prefix_comparison.as_ref().filter(|it| it.digest == prefix.digest)?;
        Some(comparison.differing_ranges.clone())
    }

    /// Reads the whole prefix, which must have been appended. It has no result if a piece is damaged.
    pub fn compare_prefix(&mut self, expected: &BlockHashes) -> Result<()> {
        self.write_buffer()?;
        let layout = expected.get_layout();
        let mut hasher = PrefixHasher::new(layout);
        if !self.read_prefix(layout, |records, _| hasher.add_bytes(records))? {
            return Ok(());
        }
        let pairs = (0..).zip(hasher.hashes.iter().zip(expected.as_slice()));
        let indexes = BTreeSet::from_iter(pairs.filter(|(_, (a, b))| a != b).map(|it| it.0));
        let mut differing_ranges = Vec::<Range<u64>>::new();
        let add_ranges = |records: &[u8], offset: u64| {
            for (range, _) in parse_records_at(records, offset).flatten() {
                let range = offset + range.start as u64..offset + range.end as u64;
                match differing_ranges.last_mut() {
                    _ if indexes.range(layout.locate_blocks(range.clone())).next().is_none() => {}
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => differing_ranges.push(range),
                }
            }
        };
        if indexes.is_empty() || self.read_prefix(layout, add_ranges)? {
            let digest = expected.get_digest();
            self.prefix_comparison = Some(PrefixComparison { digest, differing_ranges });
        }
        Ok(())
    }

    /// Replaces one of [`Self::list_differing_ranges`] with its part of the ledger's `blocks`, which
    /// overlap it. Returns false, and changes nothing, unless those have the `expected` hashes.
    pub fn replace_differing_range(
        &mut self,
        (prefix, expected): (&LoggedPrefix, &BlockHashes),
        range: Range<u64>,
        blocks: &[u8],
    ) -> Result<bool> {
        assert_eq!(expected.get_digest(), prefix.digest, "the hashes are of another anchor");
        let indexes = prefix.layout.locate_blocks(range.clone());
        let start = prefix.layout.locate_bytes(indexes.clone()).start;
        let records = blocks.get((range.start - start) as usize..(range.end - start) as usize);
        let has_hashes = (prefix.layout.split_blocks(indexes.start, blocks))
            .all(|(index, block)| expected.matches_block(index, block));
        // An accepted block can have its hash and a damaged record.
        let Some(records) =
            records.filter(|it| has_hashes && verify_received_records(it, range.start).is_ok())
        else {
            return Ok(false);
        };
        if prefix.is_accepted {
            self.save_replaced_records(range.start, self.read_unverified_range(range.clone())?)?;
        }
        let is_replaced = self.replace_records(range.start, records)?;
        if let Some(comparison) = self.prefix_comparison.as_mut().filter(|_| is_replaced) {
            comparison.differing_ranges.retain(|other| *other != range);
        }
        Ok(is_replaced)
    }

    /// Keeps the backup's `bytes` at `offset` of an accepted prefix. No proof covers that prefix, so they
    /// may have the only intact records.
    pub(super) fn save_replaced_records(&mut self, offset: u64, bytes: Vec<u8>) -> Result<()> {
        let hash = hex::encode(compute_hash(&bytes));
        self.write_object(format!("{REPLACED_RECORDS_PREFIX}{offset:016}-{hash}"), bytes)
    }

    /// Passes whole records that cover the prefix to `consume`, with their offset. Returns false if a
    /// piece is damaged.
    fn read_prefix(
        &mut self,
        layout: BlockLayout,
        mut consume: impl FnMut(&[u8], u64),
    ) -> Result<bool> {
        let (mut buffer, mut offset) = (Vec::new(), 0);
        for piece in &self.pieces {
            if offset >= layout.get_prefix_len() {
                break;
            }
            let Some(bytes) = self.read_intact_object(&piece.get_name())? else {
                self.damage.pieces.insert(*piece);
                return Ok(false);
            };
            buffer.extend(bytes);
            let len = get_whole_records_len(&buffer);
            consume(&buffer[..len], offset);
            buffer.drain(..len);
            offset += len as u64;
        }
        assert!(
            offset >= layout.get_prefix_len(),
            "the archive ends at {offset}, inside the prefix"
        );
        Ok(true)
    }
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
