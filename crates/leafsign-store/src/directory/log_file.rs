//! An object whose compare-and-swap costs one append and one `fdatasync`.
//!
//! The contents of a [`SwapFile`] are a log of lines `EXPECTED_VERSION VERSION HEX_BYTES CRC32`.
//! `O_APPEND` orders the writers. The first entry is applied. A later one is applied if it expects
//! the version of the last applied entry and ends within `MAX_FILE_BYTES`. So a full file's value
//! never changes, and a writer can replace that file by the `SwapFile`'s own compare-and-swap.
//!
//! After a failed `fdatasync`, Linux keeps the lost pages in its cache as clean, and the next one
//! succeeds. So a process writes each line again, in place, before it first relies on that line.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_setfl};

use super::file_object::FileObject;
use super::swap_file::{HEADER_BYTES, SwapFile};
use crate::object::{Versioned, WriteOutcome, generate_version};

/// One write of a head in 500 replaces the file.
const MAX_FILE_BYTES: u64 = 256 << 10;
/// After the header, and the newline that precedes each entry.
const FIRST_ENTRY_OFFSET: u64 = HEADER_BYTES as u64 + 1;
/// The smallest unit of a write that a power loss can lose.
const SECTOR_BYTES: usize = 512;

pub(crate) struct LogFile {
    file: SwapFile,
    /// An applied entry that is known to be durable, and the version of its file.
    durable_entry: Mutex<Option<(String, Entry)>>,
}

#[derive(Clone)]
struct Entry {
    /// Of the line, in the file.
    offset: u64,
    end_offset: u64,
    expected_version: String,
    object: Versioned,
}

/// The open file, and what a scan of it found.
struct Log {
    file: File,
    file_version: String,
    /// A suffix of the applied entries; never empty.
    applied_entries: Vec<Entry>,
    is_full: bool,
    /// Whether a damaged line follows the last applied entry, which it may have replaced.
    has_damaged_tail: bool,
    /// The file's contents from `scan_offset` on.
    scanned_bytes: Vec<u8>,
    scan_offset: u64,
}

impl FileObject for LogFile {
    fn get_path(&self) -> &Path {
        &self.file.path
    }

    fn read_blocking(&self) -> io::Result<Option<Versioned>> {
        self.open_log()?.map(|log| self.make_durable(log)).transpose()
    }

    fn write_blocking(
        &self,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> io::Result<WriteOutcome> {
        let version = generate_version(&bytes);
        let line = encode_line(expected_version.unwrap_or("-"), &version, &bytes);
        let log = self.open_log()?;
        if log.as_ref().map(Log::get_version) != expected_version {
            return Ok(WriteOutcome::Conflict);
        }
        let Some(mut log) = log else { return self.replace_file(None, line, version) };
        if !log.is_full {
            log.append_line(&line)?;
        }
        if log.applied_entries.iter().any(|entry| entry.object.version == version) {
            self.make_durable(log)?;
            Ok(WriteOutcome::Written { version })
        } else if log.is_full && Some(log.get_version()) == expected_version {
            self.replace_file(Some(&log.file_version), line, version)
        } else {
            Ok(WriteOutcome::Conflict)
        }
    }
}

impl LogFile {
    pub fn new(directory: &Path, name: &str) -> Self {
        Self { file: SwapFile::new(directory, name), durable_entry: Mutex::new(None) }
    }

    fn replace_file(
        &self,
        file_version: Option<&str>,
        line: String,
        version: String,
    ) -> io::Result<WriteOutcome> {
        Ok(match self.file.write_blocking(line.into(), file_version)? {
            WriteOutcome::Written { .. } => WriteOutcome::Written { version },
            WriteOutcome::Conflict => WriteOutcome::Conflict,
        })
    }

    fn open_log(&self) -> io::Result<Option<Log>> {
        let current = self.file.open_current(File::options().read(true).append(true))?;
        let Some((file, file_version)) = current else { return Ok(None) };
        let mut log = Log {
            file,
            file_version,
            applied_entries: Vec::new(),
            is_full: false,
            has_damaged_tail: false,
            scanned_bytes: Vec::new(),
            scan_offset: 0,
        };
        let durable_entry = self.durable_entry.lock().clone();
        if let Some((file_version, entry)) = durable_entry
            && file_version == log.file_version
            && log.scan_from_entry(&entry)?
            && !log.has_damaged_tail
        {
            return Ok(Some(log));
        }
        // A torn write leaves an invalid line, but no entry that depends on that line.
        let ignored_entries = log.scan_entries(FIRST_ENTRY_OFFSET)?;
        let is_applied =
            |version| log.applied_entries.iter().any(|entry| entry.object.version == version);
        if log.has_damaged_tail
            || log.applied_entries.first().is_none_or(|first| first.offset != FIRST_ENTRY_OFFSET)
            || !ignored_entries.into_iter().map(|entry| entry.expected_version).all(is_applied)
        {
            return Err(io::Error::other(format!("{} is damaged", self.file.path.display())));
        }
        Ok(Some(log))
    }

    /// An append or a rename is visible before it is durable, so readers sync a new version too.
    fn make_durable(&self, log: Log) -> io::Result<Versioned> {
        let entry = log.get_last_entry().clone();
        let durable_entry = self.durable_entry.lock().clone();
        let durable_entry = durable_entry.filter(|(version, _)| *version == log.file_version);
        if durable_entry.is_none() {
            self.file.sync_directory()?;
        }
        if durable_entry.is_none_or(|(_, durable)| durable.object.version != entry.object.version) {
            log.rewrite_and_sync()?;
        }
        *self.durable_entry.lock() = Some((log.file_version, entry.clone()));
        Ok(entry.object)
    }
}

impl Log {
    fn get_last_entry(&self) -> &Entry {
        self.applied_entries.last().expect("a log has an applied entry")
    }

    fn get_version(&self) -> &str {
        &self.get_last_entry().object.version
    }

    fn append_line(&mut self, line: &str) -> io::Result<()> {
        // With `write_all`, another writer's line could fall between two parts of this one.
        if self.file.write(line.as_bytes())? < line.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match self.scan_from_entry(&self.applied_entries[0].clone())? {
            true => Ok(()),
            false => Err(io::Error::other("the file was overwritten during a write")),
        }
    }

    /// Makes the applied entries durable. The first one already is, since a scan starts at a durable entry.
    fn rewrite_and_sync(&self) -> io::Result<()> {
        let offsets =
            [&self.applied_entries[0], self.get_last_entry()].map(|entry| entry.end_offset);
        let [start, end] = offsets.map(|offset| (offset - self.scan_offset) as usize);
        // With `O_APPEND`, Linux ignores the offset of a write.
        fcntl_setfl(&self.file, OFlags::empty())?;
        self.file.write_all_at(&self.scanned_bytes[start..end], offsets[0])?;
        self.file.sync_data()
    }

    /// Returns false if the applied `entry` is gone, as after a restore of the file in place.
    fn scan_from_entry(&mut self, entry: &Entry) -> io::Result<bool> {
        self.scan_entries(entry.offset)?;
        Ok(self.applied_entries.first().is_some_and(|first| first.object == entry.object))
    }

    /// Reads the file from the applied entry at `offset`, and returns the entries that lost a race.
    fn scan_entries(&mut self, mut offset: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = Vec::new();
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.read_to_end(&mut bytes)?;
        self.is_full = offset + bytes.len() as u64 >= MAX_FILE_BYTES;
        self.applied_entries.clear();
        (self.scan_offset, self.has_damaged_tail) = (offset, false);
        let mut ignored_entries = Vec::new();
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n').peekable();
        while let Some(line) = lines.next() {
            let line_offset = offset;
            offset += line.len() as u64;
            let Some(entry) = decode_line(line, line_offset) else {
                self.has_damaged_tail |= !is_torn(line, line_offset, lines.peek().copied());
                continue;
            };
            match self.applied_entries.last() {
                Some(_) if offset > MAX_FILE_BYTES => break,
                Some(last) if last.object.version != entry.expected_version => {
                    ignored_entries.push(entry);
                }
                _ => {
                    self.applied_entries.push(entry);
                    self.has_damaged_tail = false;
                }
            }
        }
        self.scanned_bytes = bytes;
        Ok(ignored_entries)
    }
}

/// The leading newline ends a torn line.
fn encode_line(expected_version: &str, version: &str, bytes: &[u8]) -> String {
    let fields = format!("{expected_version} {version} {}", hex::encode(bytes));
    format!("\n{fields} {:08x}\n", crc32fast::hash(fields.as_bytes()))
}

fn decode_line(line: &[u8], offset: u64) -> Option<Entry> {
    let (fields, checksum) = str::from_utf8(line).ok()?.strip_suffix('\n')?.rsplit_once(' ')?;
    if u32::from_str_radix(checksum, 16) != Ok(crc32fast::hash(fields.as_bytes())) {
        return None;
    }
    let mut fields = fields.split(' ');
    let (expected_version, version) = (fields.next()?.to_owned(), fields.next()?.to_owned());
    let bytes = hex::decode(fields.next()?).ok()?.into();
    let end_offset = offset + line.len() as u64;
    Some(Entry { offset, end_offset, expected_version, object: Versioned { bytes, version } })
}

/// Returns whether an interrupted append explains the invalid `line`, which starts at `offset`: its
/// end is missing, or its part of some sector is all zeros.
fn is_torn(line: &[u8], offset: u64, next_line: Option<&[u8]>) -> bool {
    let is_complete = match line {
        [] | [b'\n'] | [.., 0] => false,
        // Otherwise the newline is the leading one of `next_line`.
        [.., b'\n'] => next_line.is_none_or(|next_line| next_line == b"\n"),
        [text @ .., _] => decode_line(&[text, b"\n"].concat(), offset).is_some(),
    };
    let first_len = line.len().min(SECTOR_BYTES - offset as usize % SECTOR_BYTES);
    let (first_part, rest) = line.split_at(first_len);
    let mut parts = rest.chunks(SECTOR_BYTES).chain([first_part]);
    !is_complete || parts.any(|part| part.iter().all(|byte| *byte == 0))
}
