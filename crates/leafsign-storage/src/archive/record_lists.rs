//! The offset and the checksum of each record of the unanchored prefix, in one file per segment
//! (journal/bug-lost-neighbours.md).
//!
//! A list ties a record to its offset, as an anchor does. It takes only records that were read while their
//! blocks had their hashes, or that a peer with the same hashes has proven. So it identifies the intact
//! records of a block that has lost its hash since.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::ArchiveReader;
use super::record::{ArchiveRecord, parse_records_at};
use super::segment_names::RECORD_LIST_PREFIX;
use super::segments::Segments;
use crate::{Result, StorageError, read_document, write_document};

const FORMAT_VERSION: u32 = 1;
const READ_LEN: usize = 256 << 10;

type RecordChecksum = [u8; 4];

#[derive(Serialize, Deserialize)]
struct ListFile {
    /// Of the block hashes that the records were verified with.
    digest: [u8; 32],
    is_complete: bool,
    /// The distance of each record from the previous one, or from offset 0, and its checksum.
    entries: Vec<(u64, RecordChecksum)>,
}

/// The records that start in one segment.
pub struct RecordList {
    number: u64,
    digest: [u8; 32],
    /// False if a record was damaged or lost when the segment was read.
    is_complete: bool,
    checksums: BTreeMap<u64, RecordChecksum>,
}

/// The next segment whose list a scrub examines, for the block hashes with `digest`.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListCursor {
    digest: [u8; 32],
    number: u64,
}

impl RecordList {
    /// Returns an empty list if the file of segment `number` is missing, damaged or of another `digest`.
    pub fn load(segments: &Segments, digest: [u8; 32], number: u64) -> Result<Self> {
        let name = format_file_name(number);
        let bytes = match read_document(&*segments.file_system, &name, FORMAT_VERSION)
            .map_err(StorageError::classify_read_error)
        {
            Err(error @ StorageError::Io { .. }) => return Err(error),
            result => result.ok().flatten(),
        };
        let file = bytes.and_then(|bytes| decode::<ListFile>(&bytes).ok());
        let file = file.filter(|file| file.digest == digest);
        let entries = file.iter().flat_map(|file| &file.entries);
        let checksums = BTreeMap::from_iter(entries.scan(0, |offset, &(distance, checksum)| {
            *offset += distance;
            Some((*offset, checksum))
        }));
        // A misdirected write can have put another segment's list here.
        let is_own = checksums.keys().all(|offset| offset / segments.segment_len == number);
        let is_complete = is_own && file.is_some_and(|file| file.is_complete);
        let checksums = if is_own { checksums } else { BTreeMap::new() };
        Ok(Self { number, digest, is_complete, checksums })
    }

    /// Adds the valid `record` at `offset`, and returns whether the list lacked it.
    pub fn insert_record(&mut self, offset: u64, record: &[u8]) -> bool {
        let checksum = *record.first_chunk().expect("a record starts with its checksum");
        self.checksums.insert(offset, checksum) != Some(checksum)
    }

    /// Returns whether the valid `record` is the one that was listed at `offset`.
    pub fn has_record(&self, offset: u64, record: &[u8]) -> bool {
        self.checksums.get(&offset).is_some_and(|checksum| record.starts_with(checksum))
    }

    pub fn list_offsets(&self, range: Range<u64>) -> Vec<u64> {
        self.checksums.range(range).map(|(offset, _)| *offset).collect()
    }

    /// Durably replaces the file.
    pub fn save(&self, segments: &Segments) -> Result<()> {
        let entries = self.checksums.iter().scan(0, |previous, (&offset, &checksum)| {
            Some((offset - std::mem::replace(previous, offset), checksum))
        });
        let (digest, is_complete) = (self.digest, self.is_complete);
        let file = encode(&ListFile { digest, is_complete, entries: entries.collect() });
        write_document(
            &*segments.file_system,
            &format_file_name(self.number),
            FORMAT_VERSION,
            &file,
        )
    }
}

impl ArchiveReader {
    /// Examines the next lists at `cursor`, and writes the first that is missing, damaged or incomplete.
    /// It reads about one segment's length.
    pub(super) fn update_record_lists(&self, cursor: &mut ListCursor) -> Result<()> {
        // A list takes about 6% of its segment.
        const MAX_EXAMINED_COUNT: usize = 16;
        let segments = &*self.catalog.segments;
        // A scan takes its start from the index.
        let Some(installed) = self.get_installed_hashes().filter(|it| it.is_index_verified) else {
            return Ok(());
        };
        let digest = installed.hashes.get_digest();
        let prefix_len = installed.hashes.get_layout().get_prefix_len();
        if cursor.digest != digest {
            *cursor = ListCursor { digest, number: 0 };
        }
        let numbers = cursor.number..prefix_len.div_ceil(segments.segment_len);
        for number in numbers.take(MAX_EXAMINED_COUNT) {
            let mut list = RecordList::load(segments, digest, number)?;
            // A postponed list only leaves the proofs to the index; a full disk stops the replica.
            if !list.is_complete
                && segments.file_system.get_free_bytes()? < 2 * segments.segment_len
            {
                return Ok(());
            }
            cursor.number = number + 1;
            if !list.is_complete {
                return self.complete_record_list(&mut list, prefix_len);
            }
        }
        Ok(())
    }

    /// Adds every readable record of its segment to `list`, and saves it.
    fn complete_record_list(&self, list: &mut RecordList, prefix_len: u64) -> Result<()> {
        let segments = &*self.catalog.segments;
        let start = list.number * segments.segment_len;
        let end = prefix_len.min(start + segments.segment_len);
        let (mut offset, mut has_new_record) = (self.find_record_start(start)?, false);
        list.is_complete = true;
        while offset < end {
            let records = match segments.read_records(offset, prefix_len, READ_LEN) {
                Err(StorageError::DamagedRecord { .. }) => {
                    list.is_complete = false;
                    let mut windows = (offset + 1..end).step_by(READ_LEN / 2);
                    let next = windows.find_map(|start| {
                        self.find_intact_record(start..prefix_len.min(start + READ_LEN as u64))
                    });
                    offset = next.unwrap_or(end);
                    continue;
                }
                // The archive was truncated for another history.
                Err(StorageError::InvalidArgument(_)) => return Ok(()),
                result => result?,
            };
            for (indexes, record) in parse_records_at(&records, offset).flatten() {
                let record_offset = offset + indexes.start as u64;
                match record {
                    ArchiveRecord::Placeholder(_) => list.is_complete = false,
                    _ if !(start..end).contains(&record_offset) => {}
                    _ => has_new_record |= list.insert_record(record_offset, &records[indexes]),
                }
            }
            offset += records.len() as u64;
        }
        // Otherwise the reads may not have been compared with the list's hashes.
        let is_current = self.find_prefix_len(&list.digest).is_some();
        match is_current && (has_new_record || list.is_complete) {
            true => list.save(segments),
            false => Ok(()),
        }
    }
}

fn format_file_name(number: u64) -> String {
    format!("{RECORD_LIST_PREFIX}{number:08}")
}
