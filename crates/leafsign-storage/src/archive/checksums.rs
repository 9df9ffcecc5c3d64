//! Checksums of *spans* of consecutive records, in a file of their own. They reveal records that are
//! valid by themselves, but were not appended there, such as a segment of another history.
//!
//! An append adds its records. Those that no span covers, as after the loss of the file, are added when
//! they are first indexed or scrubbed. No span covers a stored placeholder, since a repair replaces
//! it, or a block that has a hash (`prefix/`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crc32fast::Hasher;
use leafsign_protocol::{decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::frame::{
    ANCHORED_OVERHEAD_LEN, get_frame_len, get_whole_records_len, is_anchored_frame,
};
use super::record::{
    MAX_BLOB_LEN, MAX_COPY_LEN, has_placeholder, is_placeholder_frame, parse_records_at,
};
use super::segments::Segments;
use crate::{Result, StorageError, read_document, write_document};

pub const FILE_NAME: &str = "archive-checksums";
pub const DAMAGED_SPAN_DETAIL: &str = "starts a span that has a damaged record";
const FORMAT_VERSION: u32 = 1;
/// A span's records start within one window, so a peer's reply holds it with any last record.
pub const MAX_WINDOW_LEN: u64 = 1 << 20;
/// Reached if the longest blob, with its kind byte, starts at the last byte of a window.
const MAX_SPAN_LEN: u64 = MAX_WINDOW_LEN + (ANCHORED_OVERHEAD_LEN + MAX_BLOB_LEN) as u64;
const _: () = assert!(MAX_SPAN_LEN <= MAX_COPY_LEN as u64, "a repair needs a span in one reply");
/// Spans end at the lengths of this many checkpoints, to one of which a restart truncates the archive.
const CHECKPOINT_COUNT: usize = 8;
/// Covers the concurrent reads of a few copies.
const MAX_CACHED_COUNT: usize = 16;

pub struct Checksums {
    segments: Arc<Segments>,
    state: Mutex<State>,
    file_lock: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// By their end.
    spans: BTreeMap<u64, Span>,
    checkpoint_lens: VecDeque<u64>,
    /// The spans that [`Checksums::find_mismatch`] need not read again.
    cached_spans: VecDeque<Span>,
}

#[derive(Clone, Copy, Eq, PartialEq, Serialize, Deserialize)]
struct Span {
    start: u64,
    len: u64,
    checksum: u32,
}

impl Checksums {
    pub fn new(segments: Arc<Segments>) -> Self {
        Self { segments, state: Mutex::default(), file_lock: Mutex::default() }
    }

    /// Loads the spans up to the checkpoint's archive length `len`. A file that is missing, damaged
    /// or of another history has none. Release 0.3.0 leaves the file when it replaces a history.
    ///
    /// Returns false if the file may have been written for other records below `len`.
    pub fn load_file(&self, len: u64) -> Result<bool> {
        let result = read_document(&*self.segments.file_system, FILE_NAME, FORMAT_VERSION);
        let bytes = match result.map_err(StorageError::classify_read_error) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "computing the archive's checksums again");
                None
            }
            result => result?,
        };
        let mut spans = bytes.and_then(|bytes| decode_spans(&bytes)).unwrap_or_default();
        let crosses_len = spans.iter().any(|span| span.start < len && len < span.get_end());
        let hashed_len = self.segments.get_hashed_len();
        spans.retain(|span| hashed_len <= span.start && span.get_end() <= len);
        // If the file fits the checkpoint, a mismatch can be the segment's, so a peer decides it.
        if let Some(last) = spans.last().filter(|last| last.get_end() != len)
            && !self.has_checksum(last)?
        {
            tracing::warn!("ignoring {FILE_NAME}: it fits neither the checkpoint nor the records");
            return Ok(false);
        }
        self.state.lock().spans.extend(spans.into_iter().map(|span| (span.get_end(), span)));
        Ok(!crosses_len)
    }

    /// Adds those of the valid `records` at `offset` that no span covers.
    pub fn insert_records(&self, offset: u64, records: &[u8]) {
        let (mut state, mut start) = (self.state.lock(), offset);
        let hashed_len = self.segments.get_hashed_len();
        while let Some(rest) = records.get((start - offset) as usize..)
            && let Some(first_len) = get_frame_len(rest)
        {
            let next = state.spans.range(start + 1..).next().map(|(_, span)| *span);
            // Only `records` determine where one starts: a span can end inside another history's.
            if start < hashed_len || next.is_some_and(|span| span.start <= start) {
                start += first_len as u64;
                continue;
            }
            let window_end = (start + 1).next_multiple_of(self.get_window_len());
            let max_len = next.map_or(window_end, |span| span.start.min(window_end)) - start;
            let mut len = 0;
            while (len as u64) < max_len
                && let Some(frame_len) = get_frame_len(&rest[len..])
                && !is_placeholder_frame(&rest[len..])
            {
                len += frame_len;
            }
            let span = Span { start, len: len as u64, checksum: crc32fast::hash(&rest[..len]) };
            if len > 0 && next.is_none_or(|next| span.get_end() <= next.start) {
                state.spans.insert(span.get_end(), span);
                state.merge_spans(start, self.get_window_len());
            }
            start += len.max(first_len) as u64;
        }
    }

    /// Adds the flushed, valid records that fill `range`, unless spans cover them.
    pub fn insert_range(&self, range: Range<u64>) -> Result<()> {
        let hashed_len = self.segments.get_hashed_len();
        if range.end > hashed_len && !self.covers_range(&range) {
            let records = self.segments.read_records(range.start, range.end, usize::MAX)?;
            self.insert_records(range.start, &records);
        }
        Ok(())
    }

    /// Removes the spans that start in a prefix whose blocks have hashes. Their checksums can have been
    /// computed from misplaced records.
    pub fn remove_prefix(&self, prefix_len: u64) {
        self.state.lock().spans.retain(|_, span| span.start >= prefix_len);
    }

    /// Removes the span that starts at `start`, if it has only valid records but not its checksum.
    /// Returns whether it did.
    pub fn remove_mismatch(&self, start: u64) -> Result<bool> {
        self.clear_cache();
        let is_mismatch = self.find_mismatch(start..start + 1)? == Some(start);
        if is_mismatch {
            self.state.lock().spans.retain(|_, span| span.start != start);
        }
        Ok(is_mismatch)
    }

    /// Removes the spans that end beyond `len`.
    pub fn truncate(&self, len: u64) -> Result<()> {
        let _guard = self.file_lock.lock();
        self.state.lock().spans.split_off(&(len + 1));
        self.record_checkpoint_len(len);
        if len == 0 {
            self.segments.file_system.remove_file(FILE_NAME)?;
        }
        Ok(())
    }

    pub fn record_checkpoint_len(&self, len: u64) {
        let mut state = self.state.lock();
        if state.checkpoint_lens.back() != Some(&len) {
            state.checkpoint_lens.push_back(len);
        }
        if state.checkpoint_lens.len() > CHECKPOINT_COUNT
            && let Some(oldest_len) = state.checkpoint_lens.pop_front()
        {
            state.merge_spans(oldest_len, self.get_window_len());
        }
    }

    /// Returns the start of the span that contains `offset`, or `offset` if none does.
    pub fn find_span_start(&self, offset: u64) -> u64 {
        self.list_spans(offset..offset + 1).first().map_or(offset, |span| span.start)
    }

    /// Call it before a checkpoint is saved, as the file may have spans of truncated records.
    pub fn write_file(&self) -> Result<()> {
        let _guard = self.file_lock.lock();
        let bytes = encode(&self.list_spans(0..u64::MAX));
        write_document(&*self.segments.file_system, FILE_NAME, FORMAT_VERSION, &bytes)
    }

    /// Fails with `DamagedRecord` unless each span that overlaps `range` has its checksum, or has a
    /// placeholder for each damaged record. Returns the end of `range` or of its last span.
    pub fn verify_range(&self, range: Range<u64>) -> Result<u64> {
        let spans = self.list_spans(range.clone());
        for span in &spans {
            if self.has_other_records(span)? {
                return Err(self.segments.report_misplaced(span.start));
            }
        }
        Ok(spans.last().map_or(0, Span::get_end).max(range.end))
    }

    /// Reports the spans in `range` that have only valid records, but not their checksum, and
    /// returns the first one's start. Any reader finds other damage by itself.
    pub fn find_mismatch(&self, range: Range<u64>) -> Result<Option<u64>> {
        let mut first_start = None;
        for span in self.list_spans(range) {
            if self.state.lock().cached_spans.contains(&span) {
                continue;
            }
            match self.has_other_records(&span) {
                Ok(true) => {
                    self.segments.report_misplaced(span.start);
                    first_start.get_or_insert(span.start);
                }
                Ok(false) => {
                    let cached_spans = &mut self.state.lock().cached_spans;
                    cached_spans.push_front(span);
                    cached_spans.truncate(MAX_CACHED_COUNT);
                }
                Err(error) if error.is_corruption() => {}
                Err(error) => return Err(error),
            }
        }
        // The failed reads of later spans may have evicted it.
        Ok(first_start.inspect(|start| _ = self.segments.report_misplaced(*start)))
    }

    /// Returns the start of the first span in `range` whose checksum is unusable because of a damaged
    /// record, and whose records may be misplaced: one before the damage, or the one at the start of
    /// `range`, has no anchor. Call it after [`Self::find_mismatch`], which caches the intact spans.
    pub fn find_damaged_span(&self, range: Range<u64>) -> Result<Option<u64>> {
        for span in self.list_spans(range.clone()) {
            if self.state.lock().cached_spans.contains(&span) {
                continue;
            }
            let has_unanchored_record = |start: u64| {
                let result =
                    self.segments.read_unverified(start, (span.get_end() - start) as usize);
                let bytes = result.unwrap_or_default();
                let mut records = parse_records_at(&bytes, start).flatten();
                records.any(|(range, _)| !is_anchored_frame(&bytes[range]))
            };
            match self.has_other_records(&span) {
                Err(error) if !error.is_corruption() => return Err(error),
                Err(_)
                    if [span.start, span.start.max(range.start)]
                        .into_iter()
                        .any(has_unanchored_record) =>
                {
                    return Ok(Some(span.start));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    pub fn clear_cache(&self) {
        self.state.lock().cached_spans.clear();
    }

    /// Writes each differing span that a peer's `records` at `offset` hold with its checksum.
    /// A checksum that both copies contradict with the same bytes is removed. If its span ends inside
    /// a record, so are all later ones, as no repair could start there. Does not sync.
    pub fn repair_spans(&self, offset: u64, records: &[u8]) -> Result<()> {
        for span in self.list_spans(offset..offset + records.len() as u64) {
            let Some(index) = span.start.checked_sub(offset) else { continue };
            let Some(received) = records[index as usize..].get(..span.len as usize) else { break };
            let is_equal = self.read_span(&span)?.is_some_and(|local| local == received);
            match (crc32fast::hash(received) == span.checksum, is_equal) {
                (true, false) => {
                    self.segments.repair_at(span.start, received)?;
                    self.segments.remove_suspects(span.start..span.get_end());
                }
                (false, true) if !has_placeholder(received, span.start) => {
                    let spans = &mut self.state.lock().spans;
                    spans.remove(&span.get_end());
                    let prefix_len = (span.get_end() - offset) as usize;
                    if get_whole_records_len(&records[..prefix_len]) != prefix_len {
                        spans.split_off(&span.get_end());
                        break;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Makes the next repair start at the span of the record at `offset`, if that span has changed.
    /// Returns its start.
    pub fn suspect_span(&self, offset: u64) -> Result<Option<u64>> {
        for span in self.list_spans(offset..offset + 1) {
            if !self.has_checksum(&span)? {
                self.segments.report_misplaced(span.start);
                return Ok(Some(span.start));
            }
        }
        Ok(None)
    }

    /// Fails if `span` has a damaged record.
    fn has_other_records(&self, span: &Span) -> Result<bool> {
        let bytes = self.read_span(span)?;
        if bytes.as_ref().is_some_and(|bytes| crc32fast::hash(bytes) == span.checksum)
            || self.segments.has_overlay(span.start..span.get_end())
        {
            return Ok(false);
        }
        self.segments.verify_records(span.start..span.get_end())?;
        Ok(bytes.is_none_or(|bytes| !has_placeholder(&bytes, span.start)))
    }

    fn covers_range(&self, range: &Range<u64>) -> bool {
        let extend = |end, span: &Span| if span.start <= end { span.get_end() } else { end };
        self.list_spans(range.clone()).iter().fold(range.start, extend) >= range.end
    }

    fn has_checksum(&self, span: &Span) -> Result<bool> {
        Ok(self.read_span(span)?.is_some_and(|bytes| crc32fast::hash(&bytes) == span.checksum))
    }

    /// Returns `None` if `span` is unreadable.
    fn read_span(&self, span: &Span) -> Result<Option<Vec<u8>>> {
        match self.segments.read_unverified(span.start, span.len as usize) {
            Err(error) if error.is_corruption() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the spans that overlap `range`.
    fn list_spans(&self, range: Range<u64>) -> Vec<Span> {
        let state = self.state.lock();
        let spans = state.spans.range(range.start + 1..).map(|(_, span)| *span);
        spans.take_while(|span| span.start < range.end).collect()
    }

    fn get_window_len(&self) -> u64 {
        self.segments.get_chunk_len().min(MAX_WINDOW_LEN)
    }
}

impl State {
    /// Joins the spans that meet at `offset`, if they start in one window of `window_len` bytes.
    fn merge_spans(&mut self, offset: u64, window_len: u64) {
        let mut spans = self.spans.range_mut(offset..).map(|(_, span)| span);
        if let (Some(left), Some(right)) = (spans.next(), spans.next())
            && (left.get_end(), right.start) == (offset, offset)
            && left.start / window_len == offset / window_len
            && !self.checkpoint_lens.contains(&offset)
        {
            let mut hasher = Hasher::new_with_initial(left.checksum);
            hasher.combine(&Hasher::new_with_initial_len(right.checksum, right.len));
            *right = Span { len: left.len + right.len, checksum: hasher.finalize(), ..*left };
            self.spans.remove(&offset);
        }
    }
}

impl Span {
    fn get_end(&self) -> u64 {
        self.start + self.len
    }
}

/// Returns `None` unless the spans are ascending and disjoint, and have possible lengths.
fn decode_spans(bytes: &[u8]) -> Option<Vec<Span>> {
    let spans: Vec<Span> = decode(bytes).ok()?;
    spans.iter().try_fold(0, |previous_end, span| {
        let is_valid = span.start >= previous_end && (1..=MAX_SPAN_LEN).contains(&span.len);
        span.start.checked_add(span.len).filter(|_| is_valid)
    })?;
    Some(spans)
}
