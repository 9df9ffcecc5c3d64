//! What a partial archive asks of a source. A source sends only bytes of its files, never the result of
//! a lookup, so the receiver verifies their checksums and stays an independent check (D1).

use std::ops::Range;

use bytes::Bytes;
use leafsign_protocol::operator::MAX_CHUNK_LEN;
use leafsign_protocol::{Mark, Slot};
use serde::{Deserialize, Serialize};

/// Of one [`HistoryRequest::Excerpts`].
pub const MAX_EXCERPT_COUNT: usize = 128;
pub const TYPICAL_EXCERPT_LEN: u64 = 256;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum FileId {
    Segment(u64),
    /// See [`ListedFile::id`].
    Index(u64),
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum HistoryRequest {
    /// The bytes in `range` of the archive of a history that has `mark`.
    Records { mark: Mark, range: Range<u64> },
    /// An encoded [`IndexListing`] of the runs that end by `end`, in a history that has `mark`.
    /// The source first verifies its index file `suspect_id`.
    Listing { mark: Mark, end: u64, suspect_id: Option<u64> },
    /// These ranges, each of the listed file with that ID, concatenated.
    IndexBytes(Vec<(u64, Range<u64>)>),
    /// An encoded list with the excerpt for each probe. From wire version 7 on, and not of a backup.
    Excerpts(Vec<PageProbe>),
}

/// A lookup of `sort_key` in the page at `position` of the listed partition `file_id`.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub struct PageProbe {
    pub file_id: u64,
    pub position: u64,
    pub sort_key: u64,
}

/// Answers a request from the backup that a partial archive was restored from.
pub type ReadBackup = dyn Fn(&HistoryRequest) -> crate::Result<Vec<u8>> + Send + Sync;

/// A request to send.
#[derive(Clone, Debug)]
pub struct Fetch {
    pub request: HistoryRequest,
    /// Whether no read waits for it.
    pub is_background: bool,
}

/// The end of a [`Fetch`].
#[derive(Clone, Debug)]
pub struct FetchResult {
    pub request: HistoryRequest,
    /// The source and its reply, or `None` after a refusal or a timeout.
    pub reply: Option<(Slot, Bytes)>,
}

/// The index files of one source.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexListing {
    pub hash_key: [u8; 16],
    /// The end of the full runs. The source soon merges the later ones.
    pub full_len: u64,
    pub files: Vec<ListedFile>,
}

/// A run or a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedFile {
    pub name: String,
    /// A hash of what the file lists. Files with one ID have the same bytes.
    pub id: u64,
    pub len: u64,
    /// Opening the file reads only its *outline*: the header, and the bytes from this position on.
    pub outline_start: u64,
    /// `None` for a partition.
    pub run_end: Option<RunEnd>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunEnd {
    /// The end of the run's records.
    pub offset: u64,
    /// The offset and the checksum of the last of them.
    pub last_record: (u64, [u8; 4]),
}

impl IndexListing {
    /// Returns the end of the listed runs.
    pub fn get_indexed_len(&self) -> u64 {
        self.files.iter().filter_map(|file| Some(file.run_end?.offset)).max().unwrap_or(0)
    }
}

impl HistoryRequest {
    /// Returns the mark that the source's history must have.
    pub fn find_mark(&self) -> Option<Mark> {
        match self {
            Self::Records { mark, .. } | Self::Listing { mark, .. } => Some(*mark),
            Self::IndexBytes(_) | Self::Excerpts(_) => None,
        }
    }

    /// Returns the length of the reply, which is unknown for a listing and for excerpts.
    pub fn find_reply_len(&self) -> Option<u64> {
        let measure = |range: &Range<u64>| range.end.saturating_sub(range.start);
        match self {
            Self::Records { range, .. } => Some(measure(range)),
            Self::Listing { .. } | Self::Excerpts(_) => None,
            Self::IndexBytes(ranges) => {
                Some(ranges.iter().map(|(_, range)| measure(range)).fold(0, u64::saturating_add))
            }
        }
    }

    pub fn estimate_reply_len(&self) -> u64 {
        match self {
            Self::Excerpts(probes) => probes.len() as u64 * TYPICAL_EXCERPT_LEN,
            _ => self.find_reply_len().unwrap_or(MAX_CHUNK_LEN as u64),
        }
    }

    pub(crate) fn has_valid_len(&self) -> bool {
        match self {
            Self::Excerpts(probes) => (1..=MAX_EXCERPT_COUNT).contains(&probes.len()),
            _ => (1..=MAX_CHUNK_LEN as u64).contains(&self.estimate_reply_len()),
        }
    }
}
