//! The container of an index run or partition: a header, checksummed frames, and a footer as the last frames.
//!
//! Each checksum is masked with the file's name and the frame's position, so a misplaced frame fails.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

use crate::archive::frame::{Frame, HEADER_LEN, append_frame, get_frame_len};
use crate::archive::writer::WRITEBACK_LEN;
use crate::document::{ENVELOPE_LEN, decode_document, encode_document};
use crate::error::ensure_argument;
use crate::{File, FileSystem, Result, StorageError};

const FORMAT_VERSION: u32 = 2;
/// A document with the footer's range of the file.
pub const FILE_HEADER_LEN: u64 = ENVELOPE_LEN as u64 + 16;
const FRAME_TAG: u8 = 1;
/// Most bytes per frame of `append_bytes`.
const MAX_PAYLOAD_LEN: usize = 256 << 10;
const MIN_READ_LEN: usize = 4 << 10;
const MAX_READ_LEN: usize = 256 << 10;

pub struct RunFile {
    pub name: String,
    file: Arc<dyn File>,
    len: u64,
    footer_start: u64,
    is_damaged: AtomicBool,
}

/// Writes under a temporary name, so that a run with its final name is complete.
pub struct RunFileWriter {
    file_system: Arc<dyn FileSystem>,
    name: String,
    file: Arc<dyn File>,
    written_len: u64,
    buffer: Vec<u8>,
}

/// Reads consecutive frames, with reads that grow while it is used.
pub struct FrameReader<'a> {
    file: &'a RunFile,
    /// The part of the file that is not yet in `buffer`.
    unread: Range<u64>,
    buffer: Vec<u8>,
    consumed_len: usize,
    read_len: usize,
}

/// Verifies a copy of a file, whose bytes arrive in order and in parts of any length.
pub struct IndexFileVerifier {
    name: String,
    /// Of the first byte of `pending`.
    position: u64,
    /// The start of the header, or of a frame.
    pending: Vec<u8>,
    has_failed: bool,
}

impl RunFile {
    /// Returns the file and its footer. Another version is `UnsupportedVersion`.
    pub fn open(file_system: &dyn FileSystem, name: &str) -> Result<(Self, Vec<u8>)> {
        let file = file_system.open_file(name)?;
        let file =
            file.ok_or_else(|| StorageError::from_corruption(name, "the file is missing"))?;
        let header = file.read_range(0, FILE_HEADER_LEN as usize);
        let header = header.map_err(StorageError::classify_read_error)?;
        let (&[start, end], []) = decode_document(name, FORMAT_VERSION, &header)?.as_chunks()
        else {
            unreachable!("the header's payload has 16 bytes");
        };
        let (start, len) = (u64::from_le_bytes(start), u64::from_le_bytes(end));
        let (name, is_damaged) = (name.to_owned(), AtomicBool::new(false));
        let file = Self { name, file, len, footer_start: start, is_damaged };
        let mut footer = Vec::new();
        let mut frames = FrameReader::new(&file, start..len);
        while let Some(payload) = frames.read_frame()? {
            footer.extend_from_slice(payload);
        }
        Ok((file, footer))
    }

    pub fn get_len(&self) -> u64 {
        self.len
    }

    pub fn get_footer_start(&self) -> u64 {
        self.footer_start
    }

    /// Returns whether another archive has built this file.
    pub fn is_remote(&self) -> bool {
        self.file.is_remote()
    }

    /// Returns the bytes in `range` for another archive, which verifies them.
    pub fn read_unverified(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let (name, len) = (&self.name, self.len);
        ensure_argument!(range.start <= range.end && range.end <= len, "{name} lacks {range:?}");
        ensure_argument!(!self.is_damaged(), "{name} is being rebuilt");
        let result = self.file.read_range(range.start, (range.end - range.start) as usize);
        result.map_err(|error| self.convert_read_error(error))
    }

    /// Returns false if a read of `range` would need a fetch.
    pub fn has_range(&self, range: &Range<u64>) -> bool {
        self.file.has_range(range)
    }

    /// See [`File::read_excerpt`].
    pub fn read_excerpt(&self, position: u64, sort_key: u64) -> Result<Bytes> {
        self.file.read_excerpt(position, sort_key)
    }

    /// Returns the checksum of the frame at `position`, whose first bytes are `stored`.
    pub fn unmask_checksum(&self, mut stored: [u8; 4], position: u64) -> u32 {
        mask_checksum(&mut stored, &self.name, position);
        u32::from_le_bytes(stored)
    }

    /// Starts the first disk read of a [`FrameReader`] at `position`.
    pub fn prefetch_frame(&self, position: u64) {
        self.file.prefetch_range(position, MIN_READ_LEN as u64);
    }

    /// Returns whether a read has failed its checks.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Returns the frames of the `len` bytes that `append_bytes` wrote at `position`.
    pub fn locate_bytes(position: u64, len: usize) -> Range<u64> {
        position..position + (len + len.div_ceil(MAX_PAYLOAD_LEN) * HEADER_LEN) as u64
    }

    /// Fills `output` with what `append_bytes` wrote at `position`.
    pub fn read_bytes(&self, position: u64, output: &mut [u8]) -> Result<()> {
        let range = Self::locate_bytes(position, output.len());
        if !self.has_range(&range) {
            // Otherwise each frame would take a round trip.
            self.file.prefetch_range(position, range.end - position);
            return Err(StorageError::NotFetched { file: self.name.clone() });
        }
        let mut frames = FrameReader::with_long_reads(self, range);
        for part in output.chunks_mut(MAX_PAYLOAD_LEN) {
            match frames.read_frame()? {
                Some(payload) if payload.len() == part.len() => part.copy_from_slice(payload),
                payload => {
                    let (actual, expected) = (payload.map_or(0, |it| it.len()), part.len());
                    return Err(self.report_damage(format!(
                        "a frame has {actual} bytes, expected {expected}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Verifies about `max_len` bytes of frames from `position`, where 0 includes the header.
    /// Returns the next position, unless it has reached the end.
    pub fn verify_frames(
        &self,
        file_system: &dyn FileSystem,
        position: u64,
        max_len: usize,
    ) -> Result<Option<u64>> {
        if position == 0
            && let Err(error) = Self::open(file_system, &self.name)
        {
            let is_io_error = matches!(error, StorageError::Io { .. });
            return Err(if is_io_error { error } else { self.report_damage(error) });
        }
        let mut position = position.max(FILE_HEADER_LEN);
        let end = position + max_len as u64;
        let mut frames = FrameReader::new(self, position..self.len);
        while let Some(payload) = frames.read_frame()? {
            position += (HEADER_LEN + payload.len()) as u64;
            if position >= end {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// Empties this damaged file, since its removal frees no space while lookups have it open. Every later
    /// read reports damage.
    pub fn free_damaged_bytes(&self) -> Result<()> {
        assert!(self.is_damaged(), "{} is not damaged", self.name);
        self.file.set_len(0)
    }

    /// Also schedules the rebuild of the run, or another fetch of a remote one.
    pub fn report_damage(&self, detail: impl ToString) -> StorageError {
        if let Some(error) = self.file.reject_fetched_bytes() {
            tracing::warn!(self.name, cause = detail.to_string(), "fetching an index again");
            return error;
        }
        self.is_damaged.store(true, Ordering::Relaxed);
        StorageError::from_corruption(&self.name, detail)
    }

    fn convert_read_error(&self, error: StorageError) -> StorageError {
        match error.classify_read_error() {
            StorageError::Corrupt { detail, .. } => self.report_damage(detail),
            error => error,
        }
    }
}

impl RunFileWriter {
    pub fn create(file_system: Arc<dyn FileSystem>, name: &str) -> Result<Self> {
        let file = file_system.create_file(&format!("{name}.tmp"))?;
        let (name, written_len) = (name.to_owned(), FILE_HEADER_LEN);
        Ok(Self { file_system, name, file, written_len, buffer: Vec::new() })
    }

    pub fn get_position(&self) -> u64 {
        self.written_len + self.buffer.len() as u64
    }

    pub fn append_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let (start, position) = (self.buffer.len(), self.get_position());
        append_frame(&mut self.buffer, FRAME_TAG, None, write_payload);
        mask_checksum(&mut self.buffer[start..], &self.name, position);
        if self.buffer.len() as u64 >= WRITEBACK_LEN { self.write_buffer() } else { Ok(()) }
    }

    /// Appends any number of bytes, and returns their position.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<u64> {
        let position = self.get_position();
        for part in bytes.chunks(MAX_PAYLOAD_LEN) {
            self.append_frame(|output| output.extend_from_slice(part))?;
        }
        Ok(position)
    }

    /// Makes the file durable under its final name.
    pub fn finish(mut self, footer: &[u8]) -> Result<RunFile> {
        let footer_start = self.append_bytes(footer)?;
        let fields = [footer_start, self.get_position()].map(u64::to_le_bytes);
        self.file.write_at(0, &encode_document(FORMAT_VERSION, fields.as_flattened()))?;
        self.write_buffer()?;
        self.file_system.rename_file(&format!("{}.tmp", self.name), &self.name)?;
        self.file_system.sync_directory()?;
        let Self { name, file, written_len: len, .. } = self;
        Ok(RunFile { name, file, len, footer_start, is_damaged: AtomicBool::new(false) })
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.file.write_at(self.written_len, &self.buffer)?;
        self.written_len = self.get_position();
        self.buffer.clear();
        self.file.sync()
    }
}

impl<'a> FrameReader<'a> {
    pub fn new(file: &'a RunFile, range: Range<u64>) -> Self {
        Self { file, unread: range, buffer: Vec::new(), consumed_len: 0, read_len: MIN_READ_LEN }
    }

    /// For a caller that reads all of `range`.
    pub fn with_long_reads(file: &'a RunFile, range: Range<u64>) -> Self {
        Self { read_len: MAX_READ_LEN, ..Self::new(file, range) }
    }

    /// Returns the next verified payload, or `None` at the end of the range.
    pub fn read_frame(&mut self) -> Result<Option<&[u8]>> {
        while !self.unread.is_empty() && !self.has_whole_frame() {
            self.fill_buffer()?;
        }
        let bytes = &mut self.buffer[self.consumed_len..];
        if bytes.is_empty() {
            return Ok(None);
        }
        let position = self.unread.start - bytes.len() as u64;
        mask_checksum(bytes, &self.file.name, position);
        let frame = Frame::decode(bytes, position).map_err(|error| {
            self.file.report_damage(format!("the frame at position {position} {error}"))
        })?;
        self.consumed_len += frame.get_encoded_len();
        Ok(Some(frame.payload))
    }

    fn has_whole_frame(&self) -> bool {
        let bytes = &self.buffer[self.consumed_len..];
        get_frame_len(bytes).is_some_and(|len| len <= bytes.len())
    }

    fn fill_buffer(&mut self) -> Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.consumed_len));
        let len = (self.unread.end - self.unread.start).min(self.read_len as u64);
        let start = self.buffer.len();
        self.buffer.resize(start + len as usize, 0);
        let result = self.file.file.read_at(self.unread.start, &mut self.buffer[start..]);
        result.map_err(|error| self.file.convert_read_error(error))?;
        self.unread.start += len;
        self.read_len = (2 * self.read_len).min(MAX_READ_LEN);
        Ok(())
    }
}

impl IndexFileVerifier {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), position: 0, pending: Vec::new(), has_failed: false }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        if self.has_failed {
            return;
        }
        self.pending.extend_from_slice(bytes);
        let mut rest = &mut self.pending[..];
        while let Some(len) = match self.position {
            0 => Some(FILE_HEADER_LEN as usize),
            _ => get_frame_len(rest),
        } && let Some(part) = rest.split_off_mut(..len)
        {
            self.has_failed |= match self.position {
                0 => decode_document(&self.name, FORMAT_VERSION, part).is_err(),
                position => {
                    mask_checksum(part, &self.name, position);
                    Frame::decode(part, position).is_err()
                }
            };
            self.position += len as u64;
        }
        let rest_len = rest.len();
        self.pending.drain(..self.pending.len() - rest_len);
    }

    /// Returns whether the bytes so far are a header and whole frames, all with their checksums.
    pub fn is_intact(&self) -> bool {
        !self.has_failed && self.pending.is_empty()
    }
}

/// Masks or unmasks the checksum at the start of `frame`.
fn mask_checksum(frame: &mut [u8], file_name: &str, position: u64) {
    let mask = crc32fast::hash(file_name.as_bytes()) ^ position as u32;
    frame.iter_mut().zip(mask.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}
