//! One segment file of the Raft log, and its record format.
//!
//! *Commit records* can follow a record. They have no index of their own, and count as its last bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use crate::{File, FileSystem, Result, StorageError};

const NAME_PREFIX: &str = "log-";
const HEADER_LEN: usize = 28;
/// Set in the length field of a commit record.
const COMMIT_FLAG: u32 = 1 << 31;

pub struct Segment {
    file: Arc<dyn File>,
    salt: u64,
    first_index: u64,
    /// The offset of each record, followed by the end of the last one.
    offsets: Vec<u64>,
    /// Such a file is not recycled, since a write to a part of that block would fail.
    pub has_unreadable_block: bool,
}

/// What a file shows besides its records.
#[derive(Default)]
pub struct ScanResult {
    /// The highest `synced_index` of any header, including those after a damaged record.
    pub synced_index: u64,
    /// That of the last commit record among the valid records, or 0.
    pub commit_count: u64,
}

impl Segment {
    fn new(file: Arc<dyn File>, salt: u64, first_index: u64) -> Self {
        Self { file, salt, first_index, offsets: vec![0], has_unreadable_block: false }
    }

    pub fn create(file_system: &dyn FileSystem, salt: u64, first_index: u64) -> Result<Self> {
        let file = file_system.create_file(&format_name(salt, first_index))?;
        Ok(Self::new(file, salt, first_index))
    }

    /// Returns an empty segment in this one's file. The old records stay until they are overwritten,
    /// but none has an index from `first_index` on under `salt`, so a scan ignores them.
    pub fn recycle(
        self,
        file_system: &dyn FileSystem,
        salt: u64,
        first_index: u64,
    ) -> Result<Self> {
        assert!(
            salt != self.salt || first_index >= self.get_next_index(),
            "first_index {first_index} does not follow the records of {}",
            self.get_name()
        );
        let name = format_name(salt, first_index);
        file_system.rename_file(&self.get_name(), &name)?;
        // The errors of a handle name the path that it was opened with.
        let file = file_system.open_file(&name)?;
        let file =
            file.ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        Ok(Self::new(file, salt, first_index))
    }

    /// Takes the valid records at the start of `bytes`, which were read from `file`.
    pub fn scan(
        file: Arc<dyn File>,
        bytes: &[u8],
        salt: u64,
        first_index: u64,
    ) -> (Self, ScanResult) {
        let mut segment = Self::new(file, salt, first_index);
        let (mut offset, mut synced_index, mut commit_count) = (0, 0, 0);
        while let Some((header, payload)) =
            decode_record(&bytes[offset..], salt, segment.get_next_index())
        {
            offset += HEADER_LEN + payload.len();
            segment.add_end_offset(&header, offset as u64);
            commit_count = header.find_commit_count(payload).unwrap_or(commit_count);
            synced_index = synced_index.max(header.synced_index);
        }
        while let Some(window) = bytes.get(offset..offset + HEADER_LEN) {
            let header = Header::decode(window, salt);
            synced_index =
                synced_index.max(header.as_ref().map_or(0, |header| header.synced_index));
            // The records of a recycled file are skipped whole, which is faster.
            let old_header = header.filter(|header| header.index < first_index);
            offset += old_header.map_or(1, |header| HEADER_LEN + header.payload_len as usize);
        }
        (segment, ScanResult { synced_index, commit_count })
    }

    pub fn get_file(&self) -> &Arc<dyn File> {
        &self.file
    }

    pub fn get_name(&self) -> String {
        format_name(self.salt, self.first_index)
    }

    pub fn get_first_index(&self) -> u64 {
        self.first_index
    }

    pub fn get_next_index(&self) -> u64 {
        self.first_index + (self.offsets.len() as u64 - 1)
    }

    pub fn len(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    /// Returns the offset of record `index`, clamped to this segment.
    pub fn get_offset(&self, index: u64) -> u64 {
        self.offsets
            [(index.clamp(self.first_index, self.get_next_index()) - self.first_index) as usize]
    }

    pub fn append_record(&mut self, synced_index: u64, payload: &[u8]) -> Result<()> {
        self.write_record(synced_index, false, payload)
    }

    /// The segment must have a record.
    pub fn append_commit_record(&mut self, synced_index: u64, commit_count: u64) -> Result<()> {
        self.write_record(synced_index, true, &commit_count.to_le_bytes())
    }

    fn write_record(&mut self, synced_index: u64, is_commit: bool, payload: &[u8]) -> Result<()> {
        let header = Header {
            index: self.get_next_index(),
            synced_index,
            is_commit,
            payload_len: payload.len() as u32,
            payload_checksum: crc32fast::hash(payload),
        };
        let record = [&header.encode(self.salt), payload].concat();
        self.file.write_at(self.len(), &record)?;
        self.add_end_offset(&header, self.len() + record.len() as u64);
        Ok(())
    }

    fn add_end_offset(&mut self, header: &Header, end_offset: u64) {
        if header.is_commit {
            self.offsets.pop();
        }
        self.offsets.push(end_offset);
    }

    pub fn read_record(&self, index: u64) -> Result<Bytes> {
        let offset = self.get_offset(index);
        let record =
            self.file.read_range(offset, (self.get_offset(index + 1) - offset) as usize)?;
        let Some((_, payload)) = decode_record(&record, self.salt, index) else {
            let detail = format!("record {index} at offset {offset} fails its checksum");
            return Err(StorageError::from_corruption(&self.get_name(), detail));
        };
        let range = HEADER_LEN..HEADER_LEN + payload.len();
        Ok(Bytes::from(record).slice(range))
    }

    /// Removes the records from `index` on, and any bytes after them. Does not sync.
    pub fn truncate_from(&mut self, index: u64) -> Result<()> {
        self.offsets.truncate((index - self.first_index) as usize + 1);
        self.file.set_len(self.len())
    }

    /// Writes the records from `index` on again, so that the next sync covers them.
    pub fn rewrite_from(&self, index: u64) -> Result<()> {
        let offset = self.get_offset(index);
        self.file.write_at(offset, &self.file.read_range(offset, (self.len() - offset) as usize)?)
    }
}

pub fn format_name(salt: u64, first_index: u64) -> String {
    format!("{NAME_PREFIX}{salt:016x}-{first_index:020}")
}

/// Returns the salt and the first index, if `name` is that of a segment.
pub fn parse_name(name: &str) -> Option<(u64, u64)> {
    let (salt, first_index) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    let (salt, first_index) = (u64::from_str_radix(salt, 16).ok()?, first_index.parse().ok()?);
    (name == format_name(salt, first_index)).then_some((salt, first_index))
}

/// Returns the payloads of the consecutive intact records from `first_index` on, wherever in `bytes`
/// they start, and the last commit count among them.
pub fn extract_records(bytes: &[u8], salt: u64, first_index: u64) -> (Vec<&[u8]>, u64) {
    let is_start = |offset: &usize| decode_record(&bytes[*offset..], salt, first_index).is_some();
    let mut rest = &bytes[(0..bytes.len()).find(is_start).unwrap_or(bytes.len())..];
    let (mut payloads, mut commit_count) = (Vec::new(), 0);
    while let Some((header, payload)) =
        decode_record(rest, salt, first_index + payloads.len() as u64)
    {
        match header.find_commit_count(payload) {
            Some(count) => commit_count = count,
            None => payloads.push(payload),
        }
        rest = &rest[HEADER_LEN + payload.len()..];
    }
    (payloads, commit_count)
}

/// Returns the part of a segment's `bytes` that holds its records from `needed_index` on, and that shows
/// where they end. Returns `None` if no intact record shows where they start.
///
/// `end_index` is the first index of the next segment, if there is one.
pub fn locate_needed_bytes(
    bytes: &[u8],
    (salt, first_index): (u64, u64),
    needed_index: u64,
    end_index: Option<u64>,
) -> Option<Range<usize>> {
    let measure_record = |offset: usize, index| {
        let (header, payload) = decode_record(&bytes[offset..], salt, index)?;
        Some((HEADER_LEN + payload.len(), header.is_commit))
    };
    let start = match needed_index {
        _ if needed_index <= first_index => 0,
        _ if end_index.is_some_and(|end_index| end_index <= needed_index) => return Some(0..0),
        _ => (0..bytes.len()).find_map(|offset| {
            let previous =
                measure_record(offset, needed_index - 1).filter(|(_, is_commit)| !is_commit);
            let previous_end = previous.map(|(len, _)| offset + len);
            previous_end.or(measure_record(offset, needed_index).map(|_| offset))
        })?,
    };
    let (mut end, mut index) = (start, first_index.max(needed_index));
    while let Some((len, is_commit)) = measure_record(end, index) {
        (end, index) = (end + len, index + u64::from(!is_commit));
    }
    if end_index != Some(index) {
        let header = bytes.get(end..end + HEADER_LEN).and_then(|it| Header::decode(it, salt));
        end += HEADER_LEN
            + header.filter(|it| it.index == index).map_or(0, |it| it.payload_len as usize);
    }
    Some(start..end.min(bytes.len()))
}

/// Returns the header and the payload if `bytes` starts with the intact record `index`, or with a
/// commit record that precedes it.
fn decode_record(bytes: &[u8], salt: u64, index: u64) -> Option<(Header, &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER_LEN)?;
    let header = Header::decode(header, salt)?;
    let payload = rest.get(..header.payload_len as usize)?;
    (header.index == index && crc32fast::hash(payload) == header.payload_checksum)
        .then_some((header, payload))
}

struct Header {
    index: u64,
    /// Every record before this index was durable when this record was written.
    synced_index: u64,
    is_commit: bool,
    payload_len: u32,
    payload_checksum: u32,
}

impl Header {
    fn find_commit_count(&self, payload: &[u8]) -> Option<u64> {
        self.is_commit.then(|| payload.try_into().map_or(0, u64::from_le_bytes))
    }

    fn encode(&self, salt: u64) -> [u8; HEADER_LEN] {
        let mut bytes = [0; HEADER_LEN];
        let (fields, mut checksum) = bytes.split_at_mut(HEADER_LEN - 4);
        let mut output = &mut *fields;
        output.put_u64_le(self.index);
        output.put_u64_le(self.synced_index);
        output.put_u32_le(self.payload_len | if self.is_commit { COMMIT_FLAG } else { 0 });
        output.put_u32_le(self.payload_checksum);
        checksum.put_u32_le(compute_header_checksum(fields, salt));
        bytes
    }

    fn decode(bytes: &[u8], salt: u64) -> Option<Self> {
        let mut input = bytes;
        let (index, synced_index, len_field) =
            (input.get_u64_le(), input.get_u64_le(), input.get_u32_le());
        let header = Self {
            index,
            synced_index,
            is_commit: len_field & COMMIT_FLAG != 0,
            payload_len: len_field & !COMMIT_FLAG,
            payload_checksum: input.get_u32_le(),
        };
        // The range check keeps a search through megabytes of payload from matching by chance.
        let is_valid = header.index.checked_sub(header.synced_index)? <= u32::MAX.into()
            && input.get_u32_le() == compute_header_checksum(&bytes[..HEADER_LEN - 4], salt);
        is_valid.then_some(header)
    }
}

/// The salt keeps client-chosen payload bytes from passing as a header.
fn compute_header_checksum(fields: &[u8], salt: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(fields);
    hasher.finalize()
}
