//! The names of a backup's objects, and the manifest that lists those of one restore point.
//!
//! Every name ends with a hash of the object, so an object never changes and verifies by itself.
//! Manifests sort last: a tool that copies in name order has a manifest's objects before it.

use std::ops::Range;

use leafsign_protocol::{Appended, LogPosition, Mark, decode, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::state::{KeyIndex, SliceId};
use crate::storage::{Result, StorageError, decode_document, encode_document};

pub const RECORDS_PREFIX: &str = "archive-";
pub const CHECKPOINT_PREFIX: &str = "checkpoint-";
pub const PAGE_PREFIX: &str = "index-";
pub const LEAVES_PREFIX: &str = "leaves-";
pub const MANIFEST_PREFIX: &str = "manifest-";
const FORMAT_VERSION: u32 = 2;
/// Replaces [`FORMAT_VERSION`] in a manifest that names pages, which release 0.4.0 would ignore.
const PAGED_FORMAT_VERSION: u32 = 3;

/// The first half of a SHA-256 digest.
pub type Hash = [u8; 16];

/// One restorable state of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePoint {
    /// From 1. A backup of format version 1 is restore point 0.
    pub number: u64,
    pub mark: Mark,
    /// Wall time of the entry at `mark`.
    pub wall_time_ms: u64,
    pub archive_len: u64,
    pub(super) checkpoint_hash: Hash,
    /// They cover the archive after `pages`, in order.
    pub(super) pieces: Vec<Piece>,
    /// Where the archive lacks records that the ledger had lost. A later run asks for them again.
    pub(super) placeholder_ranges: Appended<Vec<Range<u64>>>,
    /// `None` until the ledger has logged the hashes of an unanchored prefix.
    pub(super) prefix_comparison: Appended<Option<PrefixComparison>>,
    /// Their pieces cover the start of the archive, in order.
    pub(super) pages: Appended<Vec<Page>>,
    /// The `--keep-days` of its run. Release 0.5.0 recorded none.
    pub(super) retained_day_count: Appended<Option<u32>>,
    /// A restore works without them, and release 0.5.0 ignores them.
    pub(super) slices: Appended<Vec<SavedSlice>>,
}

/// The comparison of the unanchored prefix with its logged hashes. Only a new anchor needs another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrefixComparison {
    pub(super) digest: [u8; 32],
    /// Whole records that cover every block that lacks its hash, in order.
    pub(super) differing_ranges: Vec<Range<u64>>,
}

/// An object that lists the pieces of a range of the archive.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Page(Piece);

/// An object with a range of the archive's bytes, within one segment.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Piece {
    start: u64,
    end: u64,
    hash: Hash,
}

/// An object with a replica's reply to `ReadLeafHashes`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SavedSlice {
    pub slice: SliceId,
    pub hash: Hash,
}

impl SavedSlice {
    pub fn get_name(&self) -> String {
        let SliceId { key_index: KeyIndex(key_index), tree_index, slice_index } = self.slice;
        format!("{LEAVES_PREFIX}{key_index}-{tree_index}-{slice_index}-{}", hex::encode(self.hash))
    }
}

impl RestorePoint {
    /// Returns the key by which readers sort restore points. A copy can hold the backups from before and
    /// after a restore, whose numbers both start at 1.
    pub fn get_order(&self) -> (LogPosition, u64) {
        (self.mark.position, self.number)
    }

    pub(super) fn decode_manifest(name: &str, bytes: &[u8]) -> Result<Self> {
        let payload = match decode_document(name, FORMAT_VERSION, bytes) {
            Err(StorageError::UnsupportedVersion { found: PAGED_FORMAT_VERSION, .. }) => {
                decode_document(name, PAGED_FORMAT_VERSION, bytes)
            }
            payload => payload,
        };
        decode(payload?).map_err(|error| StorageError::from_corruption(name, error))
    }

    /// Returns the manifest's name and bytes.
    pub(super) fn encode_manifest(&self) -> (String, Vec<u8>) {
        let version = if self.pages.0.is_empty() { FORMAT_VERSION } else { PAGED_FORMAT_VERSION };
        let bytes = encode_document(version, &encode(self));
        (format_numbered_name(MANIFEST_PREFIX, self.number, compute_hash(&bytes)), bytes)
    }

    pub(super) fn get_checkpoint_name(&self) -> String {
        format_numbered_name(CHECKPOINT_PREFIX, self.number, self.checkpoint_hash)
    }

    pub(super) fn get_paged_len(&self) -> u64 {
        self.pages.0.last().map_or(0, |page| page.get_range().end)
    }
}

impl Page {
    pub(super) fn new(Range { start, end }: Range<u64>, bytes: &[u8]) -> Self {
        Self(Piece { start, end, hash: compute_hash(bytes) })
    }

    /// Reverses [`Self::get_name`].
    pub(super) fn parse_name(name: &str) -> Option<Self> {
        Piece::parse_suffix(name.strip_prefix(PAGE_PREFIX)?).map(Self)
    }

    pub(super) fn get_range(&self) -> Range<u64> {
        self.0.get_range()
    }

    pub(super) fn has_hash(&self, hash: Hash) -> bool {
        self.0.hash == hash
    }

    pub fn get_name(&self) -> String {
        self.0.format_name(PAGE_PREFIX)
    }
}

impl Piece {
    pub(super) fn new(start: u64, bytes: &[u8]) -> Self {
        Self { start, end: start + bytes.len() as u64, hash: compute_hash(bytes) }
    }

    /// Reverses [`Self::get_name`].
    pub(super) fn parse_name(name: &str) -> Option<Self> {
        Self::parse_suffix(name.strip_prefix(RECORDS_PREFIX)?)
    }

    fn parse_suffix(suffix: &str) -> Option<Self> {
        let (start, rest) = suffix.split_once('-')?;
        let (end, hash) = rest.split_once('-')?;
        let hash = hex::FromHex::from_hex(hash).ok()?;
        Some(Self { start: start.parse().ok()?, end: end.parse().ok()?, hash })
    }

    pub fn get_range(&self) -> Range<u64> {
        self.start..self.end
    }

    pub fn get_name(&self) -> String {
        self.format_name(RECORDS_PREFIX)
    }

    fn format_name(&self, prefix: &str) -> String {
        format!("{prefix}{:016}-{:016}-{}", self.start, self.end, hex::encode(self.hash))
    }
}

/// Returns a name that sorts after the pieces that start below `offset`, and before all other objects
/// of this format. For offset 0 it sorts before every name.
pub fn format_listing_start(offset: u64) -> String {
    if offset == 0 { String::new() } else { format!("{RECORDS_PREFIX}{offset:016}") }
}

pub fn compute_hash(bytes: &[u8]) -> Hash {
    *Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes")
}

pub fn matches_name(name: &str, bytes: &[u8]) -> bool {
    name.ends_with(&hex::encode(compute_hash(bytes)))
}

/// Returns whether a backup has written `name`, as an object or its temporary file.
pub fn is_own_name(name: &str) -> bool {
    let hash = name.trim_end_matches(".tmp").rsplit('-').next().unwrap_or_default();
    hex::decode_to_slice(hash, &mut Hash::default()).is_ok()
        && [RECORDS_PREFIX, CHECKPOINT_PREFIX, PAGE_PREFIX, LEAVES_PREFIX, MANIFEST_PREFIX]
            .iter()
            .any(|prefix| name.starts_with(prefix))
}

/// Returns the restore point number in `name`, if that is a finished object with `prefix`.
pub fn parse_number(prefix: &str, name: &str) -> Option<u64> {
    let (number, _) = name.strip_prefix(prefix)?.split_once('-')?;
    number.parse().ok().filter(|_| is_own_name(name) && !name.ends_with(".tmp"))
}

fn format_numbered_name(prefix: &str, number: u64, hash: Hash) -> String {
    format!("{prefix}{number:010}-{}", hex::encode(hash))
}
