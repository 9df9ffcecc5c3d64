//! The files that hold the archive's byte stream.
//!
//! Segment `number` holds the bytes from `number * segment_len`, so a record can span segments and
//! every replica has the same files. A full segment changes only in a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::block_copies::BlockCopies;
use super::block_hashes::{self, InstalledHashes};
use super::frame::{Frame, FrameError, HEADER_LEN, get_frame_len};
use super::record::{
    ArchiveRecord, MAX_COPY_LEN, describe_damage, has_anchored_record, has_placeholder,
    parse_records_at, verify_received_records,
};
use super::remote::RemoteFiles;
use super::retained::RetainedSegments;
use super::segment_names::{FILE_HEADER_LEN, RECORD_LIST_PREFIX};
pub use super::segment_names::{format_file_name, parse_file_name};
use crate::document::{decode_document, encode_document};
use crate::error::ensure_argument;
use crate::file_system::blocks::{read_readable_blocks, splits_unreadable_block};
use crate::sync_job::FailureLatch;
use crate::{File, FileSystem, Result, StorageError};

pub const PLACEHOLDER_DETAIL: &str = "is damaged, and no peer has supplied it";
const FORMAT_VERSION: u32 = 2;
const MAX_OPEN_FILE_COUNT: usize = 32;
/// Further damage is found by the scrub.
const MAX_SUSPECT_COUNT: usize = 64;
/// Normally holds the rest of a scan's last record.
const SCAN_MARGIN_LEN: usize = 512;
const SCAN_READ_LEN: usize = 256 << 10;
const SECTOR_LEN: usize = 512;

pub struct Segments {
    /// It is `remote`.
    pub file_system: Arc<dyn FileSystem>,
    pub remote: Arc<RemoteFiles>,
    pub segment_len: u64,
    flushed_len: AtomicU64,
    /// By segment number, least recently opened first.
    open_files: Mutex<VecDeque<(u64, Arc<dyn File>)>>,
    /// Held exclusively to create or remove files, so that no stale handle enters `open_files`.
    directory_lock: RwLock<()>,
    /// Held to write a segment, so that no write goes to a file that is being replaced.
    write_lock: Mutex<()>,
    pub retained: RetainedSegments,
    /// Caches [`Self::may_be_other_segment`] until the files are closed.
    foreign_numbers: Mutex<BTreeSet<u64>>,
    unsynced: Mutex<Unsynced>,
    latch: Mutex<FailureLatch>,
    /// Offsets at which a read of a record failed. They need not be the start of a record.
    /// The oldest is dropped first, so records that no peer has never hide further damage.
    suspects: Mutex<VecDeque<u64>>,
    /// The placeholders that scans have passed most recently. They evict none of `suspects`.
    placeholder_suspects: Mutex<VecDeque<u64>>,
    /// The overlays that wait to become `suspects`. All at once would evict each other.
    unrequested: Mutex<BTreeSet<u64>>,
    /// The suspects whose record is valid, but contradicts the index or the checksum of its span.
    misplaced: Mutex<BTreeSet<u64>>,
    /// By offset, the placeholders that reads return in the place of the files' damaged bytes.
    overlays: RwLock<BTreeMap<u64, Vec<u8>>>,
    installed_hashes: RwLock<Option<InstalledHashes>>,
    pub damaged_copies: Mutex<BlockCopies>,
    pub lost_ranges: Mutex<LostRanges>,
}

/// See `lost_ranges.rs`.
#[derive(Default)]
pub struct LostRanges {
    /// The ranges that hold only placeholders.
    pub ranges: Arc<RangeSet<u64>>,
    /// The candidates for `ranges` whose read has failed.
    pub unread_ranges: RangeSet<u64>,
    /// The repair count and the candidates that `ranges` was computed from.
    pub inputs: (u64, RangeSet<u64>),
    /// Whether the archive had no remote file at that time.
    pub is_whole: bool,
    /// The ranges that were written, or have lost their overlays, since then.
    pub changed_ranges: RangeSet<u64>,
    /// Selects the next of `ranges` whose files are read again.
    pub probe_count: usize,
    /// Every placeholder that a scan has passed, also if a repair has replaced it since.
    scanned_ranges: RangeSet<u64>,
}

#[derive(Default)]
struct Unsynced {
    files: BTreeMap<u64, Arc<dyn File>>,
    has_directory_change: bool,
}

impl Segments {
    pub fn new(file_system: Arc<dyn FileSystem>, segment_len: u64) -> Self {
        assert!((1..=1 << 25).contains(&segment_len), "segment_len {segment_len} is out of range");
        let remote = Arc::new(RemoteFiles::new(file_system, segment_len));
        Self {
            file_system: remote.clone(),
            remote,
            segment_len,
            flushed_len: AtomicU64::new(0),
            open_files: Mutex::default(),
            directory_lock: RwLock::default(),
            write_lock: Mutex::default(),
            retained: RetainedSegments::default(),
            foreign_numbers: Mutex::default(),
            unsynced: Mutex::default(),
            latch: Mutex::default(),
            suspects: Mutex::default(),
            placeholder_suspects: Mutex::default(),
            unrequested: Mutex::default(),
            misplaced: Mutex::default(),
            overlays: RwLock::default(),
            installed_hashes: RwLock::default(),
            damaged_copies: Mutex::default(),
            lost_ranges: Mutex::default(),
        }
    }

    /// Returns the length at which a chunk, the unit of indexing, ends.
    pub fn get_chunk_len(&self) -> u64 {
        self.segment_len.div_ceil(4)
    }

    pub fn get_flushed_len(&self) -> u64 {
        self.flushed_len.load(Ordering::Acquire)
    }

    pub fn set_flushed_len(&self, len: u64) {
        self.flushed_len.store(len, Ordering::Release);
    }

    pub fn get_installed_hashes(&self) -> Option<InstalledHashes> {
        self.installed_hashes.read().clone()
    }

    pub fn set_installed_hashes(&self, installed: Option<InstalledHashes>) {
        *self.installed_hashes.write() = installed;
    }

    pub fn is_index_verified(&self) -> bool {
        self.installed_hashes.read().as_ref().is_some_and(|installed| installed.is_index_verified)
    }

    /// Returns the length of the prefix that the installed hashes cover.
    pub fn get_hashed_len(&self) -> u64 {
        let installed = self.installed_hashes.read();
        installed.as_ref().map_or(0, |it| it.hashes.get_layout().get_prefix_len())
    }

    /// Returns `len` bytes from `offset`. A missing or short segment is `Corrupt`, and so is a block
    /// that lacks its hash.
    pub fn read_unverified(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let (mut bytes, end) = (vec![0; len], offset + len as u64);
        let get_index = |position: u64| (position.clamp(offset, end) - offset) as usize;
        let (mut file_ranges, mut index) = (Vec::new(), len);
        for (&start, overlay) in self.overlays.read().range(..end).rev() {
            let range = get_index(start)..get_index(start + overlay.len() as u64);
            if range.is_empty() {
                break;
            }
            let skipped_len = offset.saturating_sub(start) as usize;
            bytes[range.clone()].copy_from_slice(&overlay[skipped_len..][..range.len()]);
            file_ranges.push(range.end..std::mem::replace(&mut index, range.start));
        }
        for range in file_ranges.into_iter().chain(std::iter::once(0..index)) {
            self.read_files(offset + range.start as u64, &mut bytes[range])?;
        }
        Ok(bytes)
    }

    /// Returns the unverified bytes of `range`, with zeros around each unreadable sector.
    pub fn read_zero_filled(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let len = range.end.saturating_sub(range.start) as usize;
        match self.read_unverified(range.start, len) {
            Err(error) if error.is_corruption() && len <= SECTOR_LEN => Ok(vec![0; len]),
            Err(error) if error.is_corruption() => {
                let middle = range.start.midpoint(range.end);
                let mut bytes = self.read_zero_filled(range.start..middle)?;
                bytes.extend(self.read_zero_filled(middle..range.end)?);
                Ok(bytes)
            }
            result => result,
        }
    }

    /// Returns `range` of the segments whose names have `prefix` in front, with zeros for what is missing
    /// or unreadable, and whether no block was unreadable.
    pub fn read_renamed(&self, prefix: &str, range: Range<u64>) -> Result<(Vec<u8>, bool)> {
        let (mut bytes, mut is_readable) = (vec![0; range.clone().count()], true);
        for (number, position, indexes) in self.split_range(range.start, bytes.len()) {
            let name = format!("{prefix}{}", format_file_name(number));
            if let Some(file) = self.remote.disk.open_file(&name)? {
                is_readable &= read_readable_blocks(&*file, position, &mut bytes[indexes])?;
            }
        }
        Ok((bytes, is_readable))
    }

    /// Returns the bytes of `range` before the first segment that exists with `prefix` in front of its name.
    pub fn count_unrenamed_bytes(&self, prefix: &str, range: Range<u64>) -> Result<usize> {
        let len = range.clone().count();
        for (number, _, indexes) in self.split_range(range.start, len) {
            let name = format!("{prefix}{}", format_file_name(number));
            if self.file_system.open_file(&name)?.is_some() {
                return Ok(indexes.start);
            }
        }
        Ok(len)
    }

    /// Makes reads return `placeholder` at `offset`, and changes no file.
    pub fn insert_overlay(&self, offset: u64, placeholder: Vec<u8>) {
        self.remove_overlays(offset..offset + placeholder.len() as u64);
        self.overlays.write().insert(offset, placeholder);
    }

    /// Returns the overlays, and each placeholder that a scan has passed.
    pub fn list_placeholder_candidates(&self) -> RangeSet<u64> {
        let mut ranges = RangeSet::from_iter(
            self.overlays.read().iter().map(|(start, bytes)| *start..start + bytes.len() as u64),
        );
        ranges.extend(self.lost_ranges.lock().scanned_ranges.iter().cloned());
        ranges
    }

    pub fn has_overlay(&self, range: Range<u64>) -> bool {
        let overlays = self.overlays.read();
        let last = overlays.range(..range.end).next_back();
        last.is_some_and(|(start, overlay)| start + overlay.len() as u64 > range.start)
    }

    /// Removes all overlays if the files' records under the one at `offset` are valid again.
    /// Returns whether it did.
    pub fn remove_outdated_overlays(&self, offset: u64) -> bool {
        let Some(mut bytes) = self.overlays.read().get(&offset).cloned() else { return false };
        let is_outdated = self.read_files(offset, &mut bytes).is_ok()
            && verify_received_records(&bytes, offset).is_ok();
        if is_outdated {
            self.remove_overlays(0..u64::MAX);
        }
        is_outdated
    }

    /// Returns the end of the valid record at `offset` if that is a placeholder.
    pub fn find_placeholder_end(&self, offset: u64) -> Result<Option<u64>> {
        let record = self.read_records(offset, self.get_flushed_len(), 0)?;
        Ok(has_placeholder(&record, offset).then_some(offset + record.len() as u64))
    }

    /// Starts the disk reads of a later [`Self::scan_records`] of `starts`, which reports any error.
    pub fn prefetch_records(&self, starts: Range<u64>) {
        let end = (starts.end + SCAN_MARGIN_LEN as u64).min(self.get_flushed_len());
        let len = end.saturating_sub(starts.start) as usize;
        for (number, position, range) in self.split_range(starts.start, len) {
            if let Ok(file) = self.open_segment(number) {
                file.prefetch_range(position, range.len() as u64);
            }
        }
    }

    /// Implements `ArchiveReader::read_intact`, and records a failure as suspected damage.
    pub fn read_records(&self, offset: u64, end: u64, max_len: usize) -> Result<Vec<u8>> {
        let flushed_len = self.get_flushed_len();
        ensure_argument!(
            offset <= end && end <= flushed_len,
            "range {offset}..{end} is outside the archive of length {flushed_len}"
        );
        let mut bytes = self.read_first_frame(offset, end, max_len)?;
        let mut len = 0;
        while len < bytes.len() {
            match Frame::decode(&bytes[len..], offset + len as u64) {
                Ok(frame) => len += frame.get_encoded_len(),
                // The next read starts at that record, and reports any damage.
                Err(_) if len > 0 => break,
                Err(error) => return Err(self.report_damage(offset, error)),
            }
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    /// Passes each record that starts in `starts` to `visit` with its range, until `visit` breaks.
    /// A record must start at `starts.start`. Returns the start of the first record not consumed.
    pub fn scan_records(
        &self,
        starts: Range<u64>,
        mut visit: impl FnMut(Range<u64>, ArchiveRecord<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<u64, u64>> {
        let mut offset = starts.start;
        while offset < starts.end {
            let max_len = ((starts.end - offset) as usize + SCAN_MARGIN_LEN).min(SCAN_READ_LEN);
            let bytes = self.read_first_frame(offset, self.get_flushed_len(), max_len)?;
            if bytes.is_empty() {
                return Err(StorageError::InvalidArgument(format!(
                    "a scan to offset {} passes the flushed length {offset}",
                    starts.end
                )));
            }
            let base_offset = offset;
            for item in parse_records_at(&bytes, base_offset) {
                match item {
                    _ if offset >= starts.end => break,
                    Ok((range, record)) => {
                        let end = base_offset + range.end as u64;
                        if visit(offset..end, record).is_break() {
                            return Ok(ControlFlow::Break(offset));
                        }
                        offset = end;
                    }
                    // The read may have ended inside this record; the next one starts at it.
                    Err(_) if offset > base_offset => break,
                    Err(error) => {
                        self.add_suspect(offset);
                        return Err(error);
                    }
                }
            }
        }
        Ok(ControlFlow::Continue(offset))
    }

    /// Verifies the records that start in `starts`, and returns the end of the last one.
    pub fn verify_records(&self, starts: Range<u64>) -> Result<u64> {
        let (ControlFlow::Continue(end) | ControlFlow::Break(end)) =
            self.scan_records(starts, |_, _| ControlFlow::Continue(()))?;
        Ok(end)
    }

    /// Writes `bytes` at `offset`, and creates the segments that are missing.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let _guard = self.write_lock.lock();
        for (number, position, range) in self.split_range(offset, bytes.len()) {
            let file = self.open_or_create_segment(number)?;
            file.write_at(position, &bytes[range])?;
            self.unsynced.lock().files.insert(number, file);
        }
        Ok(())
    }

    /// Like [`Self::write_at`], for verified `bytes` below the flushed length. It also cuts off what a
    /// damaged file has beyond its segment.
    ///
    /// It writes over an unreadable block only if `bytes` cover that whole block. Otherwise it retains the
    /// file, and writes to a copy. If it cannot, it returns `InvalidArgument`.
    pub fn repair_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let max_file_len = FILE_HEADER_LEN + self.segment_len;
        for (number, position, range) in self.split_range(offset, bytes.len()) {
            let file = self.open_or_create_segment(number)?;
            let is_oversized = file.get_len()? > max_file_len;
            let cut = if is_oversized { max_file_len..max_file_len } else { 0..0 };
            let ranges = [position..position + range.len() as u64, cut];
            match ranges.map(|range| splits_unreadable_block(&*file, range)) {
                [Ok(true), _] | [_, Ok(true)] => self.replace_segment(number, &*file)?,
                [Err(error @ StorageError::Io { .. }), _] => return Err(error),
                _ if is_oversized => file.set_len(max_file_len)?,
                _ => {}
            }
        }
        self.write_at(offset, bytes)?;
        self.remove_overlays(offset..offset + bytes.len() as u64);
        Ok(())
    }

    /// Makes all completed writes durable.
    pub fn sync(&self) -> Result<()> {
        // The latch also makes a concurrent call wait for the files that this one has taken.
        self.latch.lock().run_sync("the archive", || {
            let unsynced = std::mem::take(&mut *self.unsynced.lock());
            unsynced.files.values().try_for_each(|file| file.sync())?;
            match unsynced.has_directory_change {
                true => self.file_system.sync_directory(),
                false => Ok(()),
            }
        })
    }

    /// Durably discards the bytes beyond `len`. A missing or short last segment is `Corrupt`.
    pub fn truncate(&self, len: u64) -> Result<()> {
        let _guard = self.directory_lock.write();
        self.set_flushed_len(len);
        if len == 0 {
            self.remote.remove_remote_files()?;
        }
        let removes_hashes = len < self.get_hashed_len().max(1);
        if removes_hashes {
            self.set_installed_hashes(None);
            self.file_system.remove_file(block_hashes::FILE_NAME)?;
        }
        self.remove_suspects(0..u64::MAX);
        self.remove_overlays(len..u64::MAX);
        self.unrequested.lock().split_off(&len);
        *self.lost_ranges.lock() = LostRanges::default();
        self.close_files();
        let segment_count = len.div_ceil(self.segment_len);
        if let Some(number) = segment_count.checked_sub(1) {
            let file = self.open_file(number)?;
            let expected_len = FILE_HEADER_LEN + len - number * self.segment_len;
            let file_len = file.get_len()?;
            if file_len < expected_len {
                let detail = format!("the file has {file_len} bytes, expected {expected_len}");
                return Err(StorageError::from_corruption(&format_file_name(number), detail));
            }
            // The next append needs this block.
            file.read_range(expected_len - 1, 1)?;
            file.set_len(expected_len)?;
            self.unsynced.lock().files.insert(number, file);
        }
        for name in self.file_system.list_files()? {
            if parse_file_name(&name).is_some_and(|number| number >= segment_count)
                || (removes_hashes && name.starts_with(RECORD_LIST_PREFIX))
            {
                self.file_system.remove_file(&name)?;
            }
        }
        self.unsynced.lock().has_directory_change = true;
        self.sync()
    }

    /// Makes the next reads open the files by name, which detects a removed or replaced file.
    pub fn close_files(&self) {
        drop(std::mem::take(&mut *self.open_files.lock()));
        self.foreign_numbers.lock().clear();
    }

    pub fn get_first_suspect(&self) -> Option<u64> {
        self.list_suspects().into_iter().min()
    }

    pub fn list_suspects(&self) -> Vec<u64> {
        let mut suspects = Vec::from(self.suspects.lock().clone());
        suspects.extend(self.placeholder_suspects.lock().iter());
        suspects
    }

    pub fn add_placeholder_suspect(&self, range: Range<u64>) {
        push_suspect(&mut self.placeholder_suspects.lock(), range.start);
        self.lost_ranges.lock().scanned_ranges.insert(range);
    }

    pub fn add_suspect(&self, offset: u64) {
        if let Some(oldest) = push_suspect(&mut self.suspects.lock(), offset) {
            self.misplaced.lock().remove(&oldest);
        }
    }

    /// Moves the suspect at `offset` to the queue of [`Self::suspect_unrequested`].
    pub fn add_unrequested(&self, offset: u64) {
        self.suspects.lock().retain(|suspect| *suspect != offset);
        self.unrequested.lock().insert(offset);
    }

    pub fn suspect_unrequested(&self) {
        let offsets = std::iter::from_fn(|| self.unrequested.lock().pop_first());
        offsets.take(MAX_SUSPECT_COUNT / 8).for_each(|offset| self.add_suspect(offset));
    }

    pub fn remove_suspects(&self, range: Range<u64>) {
        self.suspects.lock().retain(|offset| !range.contains(offset));
        self.placeholder_suspects.lock().retain(|offset| !range.contains(offset));
        self.misplaced.lock().retain(|offset| !range.contains(offset));
    }

    pub fn is_misplaced(&self, offset: u64) -> bool {
        self.misplaced.lock().contains(&offset)
    }

    /// Call it if the valid record at `offset` contradicts an index, or starts a span that has changed.
    pub fn report_misplaced(&self, offset: u64) -> StorageError {
        // Opening the segment again checks its header.
        self.close_files();
        self.misplaced.lock().insert(offset);
        self.report_damage(offset, "is not the record that was appended")
    }

    pub fn report_damage(&self, offset: u64, detail: impl ToString) -> StorageError {
        self.add_suspect(offset);
        describe_damage(offset, detail)
    }

    /// Like [`Self::read_files_unchecked`], and compares each overlapping block with its hash.
    fn read_files(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        let needs_hashes = offset < self.get_hashed_len() && !output.is_empty();
        let Some(InstalledHashes { hashes, .. }) =
            needs_hashes.then(|| self.get_installed_hashes()).flatten()
        else {
            return self.read_files_unchecked(offset, output);
        };
        let (layout, end) = (hashes.get_layout(), offset + output.len() as u64);
        let indexes = layout.locate_blocks(offset..end);
        let range = layout.locate_bytes(indexes.clone());
        let mut bytes = vec![0; (range.end.max(end) - range.start) as usize];
        self.read_files_unchecked(range.start, &mut bytes)?;
        let mut blocks = layout.split_blocks(indexes.start, &bytes[..range.clone().count()]);
        if let Some((index, _)) = blocks.find(|(index, block)| !hashes.matches_block(*index, block))
        {
            let start = layout.locate_bytes(index..index + 1).start;
            let detail = format!("the block at offset {start} lacks its hash");
            let name = format_file_name(start / self.segment_len);
            return Err(StorageError::from_corruption(&name, detail));
        }
        output.copy_from_slice(&bytes[(offset - range.start) as usize..][..output.len()]);
        Ok(())
    }

    /// Reads the files' bytes, whatever their hashes and overlays.
    pub fn read_files_unchecked(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        for (number, position, range) in self.split_range(offset, output.len()) {
            let result = self.open_segment(number)?.read_at(position, &mut output[range]);
            result.map_err(StorageError::classify_read_error)?;
        }
        Ok(())
    }

    /// Removes the overlays that overlap `range`.
    pub fn remove_overlays(&self, range: Range<u64>) {
        self.lost_ranges.lock().changed_ranges.extend((!range.is_empty()).then(|| range.clone()));
        let mut overlays = self.overlays.write();
        while let Some((&start, overlay)) = overlays.range(..range.end).next_back()
            && start + overlay.len() as u64 > range.start
        {
            overlays.remove(&start);
        }
    }

    /// Returns about `max_len` unverified bytes of `offset..end`, and the first frame whatever its
    /// length. If later bytes are unreadable it returns fewer, so an error concerns that frame.
    fn read_first_frame(&self, offset: u64, end: u64, max_len: usize) -> Result<Vec<u8>> {
        let available_len = end.saturating_sub(offset) as usize;
        let read_prefix = |len: usize| self.read_unverified(offset, len.min(available_len));
        let mut len = max_len.max(HEADER_LEN).min(available_len);
        let mut result = read_prefix(len);
        while len > HEADER_LEN && result.as_ref().is_err_and(StorageError::is_corruption) {
            len = (len / 2).max(HEADER_LEN);
            result = read_prefix(len);
        }
        let result = result.and_then(|bytes| match get_frame_len(&bytes) {
            Some(frame_len) if frame_len > bytes.len() => read_prefix(frame_len),
            _ => Ok(bytes),
        });
        match result {
            Ok(bytes) if bytes.is_empty() && offset != end => {
                Err(self.report_damage(offset, FrameError::Incomplete))
            }
            Err(error) if error.is_corruption() => {
                Err(self.report_damage(offset, format!("is unreadable: {error}")))
            }
            result => result,
        }
    }

    /// Yields the segment number, the position in its file, and the range within the `len` bytes.
    fn split_range(
        &self,
        offset: u64,
        len: usize,
    ) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
        let (segment_len, mut start) = (self.segment_len, 0);
        std::iter::from_fn(move || {
            let position = (offset + start as u64) % segment_len;
            let number = (offset + start as u64) / segment_len;
            let range = start..len.min(start + (segment_len - position) as usize);
            start = range.end;
            (!range.is_empty()).then_some((number, FILE_HEADER_LEN + position, range))
        })
    }

    fn open_segment(&self, number: u64) -> Result<Arc<dyn File>> {
        if let Some((_, file)) = self.open_files.lock().iter().rfind(|entry| entry.0 == number) {
            return Ok(file.clone());
        }
        let _guard = self.directory_lock.read();
        self.open_file(number).map_err(StorageError::classify_read_error)
    }

    /// The caller holds `directory_lock`.
    fn open_file(&self, number: u64) -> Result<Arc<dyn File>> {
        let name = format_file_name(number);
        let file = self.file_system.open_file(&name)?;
        let file =
            file.ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        if file.is_remote() {
            return Ok(file);
        }
        // The header follows from the name, and the records have their own checksums. So a wrong one
        // is rewritten, and an unreadable one stays as it is.
        let (expected_header, mut header) = (self.encode_header(number), [0; FILE_HEADER_LEN as _]);
        if read_readable_blocks(&*file, 0, &mut header)? && header[..] != expected_header {
            match decode_document(&name, FORMAT_VERSION, &header) {
                // A misdirected block can be a valid document of another kind, with that kind's version.
                Err(error @ StorageError::UnsupportedVersion { found, .. })
                    if header[..] == self.encode_versioned_header(found, number) =>
                {
                    return Err(error);
                }
                Ok(_) if self.may_be_other_segment(number)? => {
                    let cause = format!("its header does not match segment {number}");
                    return Err(StorageError::from_corruption(&name, cause));
                }
                _ => {}
            }
            tracing::warn!(name, "rewriting the header of an archive segment");
            file.write_at(0, &expected_header)?;
            self.unsynced.lock().files.insert(number, file.clone());
        }
        let mut open_files = self.open_files.lock();
        open_files.push_back((number, file.clone()));
        if open_files.len() > MAX_OPEN_FILE_COUNT {
            open_files.pop_front();
        }
        Ok(file)
    }

    fn open_or_create_segment(&self, number: u64) -> Result<Arc<dyn File>> {
        if let Ok(file) = self.open_segment(number) {
            return Ok(file);
        }
        let (_guard, name) = (self.directory_lock.write(), format_file_name(number));
        if self.file_system.open_file(&name)?.is_some() {
            match self.open_file(number) {
                Err(error) if error.is_corruption() => {
                    self.retained.retain_renamed(&*self.file_system, "", &[number].into())?
                }
                result => return result,
            }
        }
        let file = self.file_system.create_file(&name)?;
        file.write_at(0, &self.encode_header(number))?;
        self.unsynced.lock().has_directory_change = true;
        Ok(file)
    }

    /// Returns whether the records behind a foreign header may be foreign too, and pass their checks: one
    /// without an anchor is valid at any offset. Block hashes, or an anchored record near the end, rule that out.
    fn may_be_other_segment(&self, number: u64) -> Result<bool> {
        if self.foreign_numbers.lock().contains(&number) {
            return Ok(true);
        }
        let file = self.file_system.open_file(&format_file_name(number))?;
        let len = file.map_or(Ok(0), |file| file.get_len())?.saturating_sub(FILE_HEADER_LEN);
        let end = number * self.segment_len + len.min(self.segment_len);
        let start = end.saturating_sub(2 * MAX_COPY_LEN as u64).max(number * self.segment_len);
        let is_own = end <= self.get_hashed_len()
            || has_anchored_record(&self.read_renamed("", start..end)?.0, start..end);
        self.foreign_numbers.lock().extend((!is_own).then_some(number));
        Ok(!is_own)
    }

    /// Retains `file`, which is segment `number`, and gives its name to a copy of its readable blocks.
    fn replace_segment(&self, number: u64, file: &dyn File) -> Result<()> {
        let (file_system, max_len) = (&*self.file_system, FILE_HEADER_LEN + self.segment_len);
        ensure_argument!(!file.is_remote(), "the unfinished segment {number} is unreadable");
        let free_len = file_system.get_free_bytes()?;
        ensure_argument!(
            free_len >= 2 * max_len,
            "segment {number} has an unreadable block, and {free_len} free bytes are too few for its copy"
        );
        let _guards = (self.write_lock.lock(), self.directory_lock.write());
        self.close_files();
        self.retained.replace_segment(
            file_system,
            (number, file),
            &self.encode_header(number),
            max_len,
        )
    }

    pub fn encode_header(&self, number: u64) -> Vec<u8> {
        self.encode_versioned_header(FORMAT_VERSION, number)
    }

    fn encode_versioned_header(&self, version: u32, number: u64) -> Vec<u8> {
        let fields = [number * self.segment_len, self.segment_len].map(u64::to_le_bytes);
        encode_document(version, fields.as_flattened())
    }
}

/// Adds `offset` to `suspects`, and returns the offset that it evicts.
fn push_suspect(suspects: &mut VecDeque<u64>, offset: u64) -> Option<u64> {
    if !suspects.contains(&offset) {
        suspects.push_back(offset);
    }
    let is_full = suspects.len() > MAX_SUSPECT_COUNT;
    suspects.pop_front_if(|_| is_full)
}
