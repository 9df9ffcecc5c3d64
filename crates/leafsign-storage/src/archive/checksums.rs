//! Checksums of *spans* of consecutive records, in files of their own. They reveal records that are
//! valid by themselves, but were not appended there, such as a segment of another history.
//!
//! An append adds its records. Those that no span covers, as after the loss of the file, are added when
//! they are first indexed or scrubbed. No span covers a stored placeholder, since a repair replaces
//! it, or a block that has a hash (`prefix/`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crc32fast::Hasher;
use parking_lot::Mutex;

use super::frame::{get_frame_len, get_whole_records_len, is_anchored_frame};
use super::record::{MAX_COPY_LEN, has_placeholder, is_placeholder_frame, parse_records_at};
use super::segments::Segments;
use super::span_table::{FILE_NAME, LoadedSpans, MAX_SPAN_LEN, MAX_WINDOW_LEN, Span, SpanTable};
use crate::Result;

pub const DAMAGED_SPAN_DETAIL: &str = "starts a span that has a damaged record";
const _: () = assert!(MAX_SPAN_LEN <= MAX_COPY_LEN as u64, "a repair needs a span in one reply");
/// Spans end at the lengths of this many checkpoints, to one of which a restart truncates the archive.
const CHECKPOINT_COUNT: usize = 8;
/// Covers the concurrent reads of a few copies.
const MAX_CACHED_COUNT: usize = 16;

pub struct Checksums {
    segments: Arc<Segments>,
    pub table: SpanTable,
    /// By the start of each damaged span that was compared with the index: while the span counts as
    /// foreign, the offset to request from a peer, and the count of the scrub's steps in which none has supplied it.
    pub foreign_spans: Mutex<BTreeMap<u64, Option<(u64, u32)>>>,
    checkpoint_lens: Mutex<VecDeque<u64>>,
    /// The spans that [`Checksums::find_mismatch`] need not read again.
    cached_spans: Mutex<VecDeque<Span>>,
}

impl Checksums {
    pub fn new(segments: Arc<Segments>) -> Self {
        let (table, (foreign_spans, checkpoint_lens, cached_spans)) =
            (SpanTable::new(segments.clone()), Default::default());
        Self { segments, table, foreign_spans, checkpoint_lens, cached_spans }
    }

    /// Loads the spans up to the checkpoint's archive length `len`. A file that is missing, damaged
    /// or of another history has none. Release 0.3.0 leaves the file when it replaces a history.
    ///
    /// Returns false if the file may have been written for other records below `len`.
    pub fn load_file(&self, len: u64) -> Result<bool> {
        self.table.load_file()?;
        let crosses_len = self.table.list_spans(len..len + 1)?.iter().any(|span| span.start < len);
        self.table.truncate(len)?;
        let last = self.table.lock_for_update(len..len)?.spans.values().next_back().copied();
        // A restart discards the bytes of an unfinished remote segment.
        let last = last.filter(|last| last.start >= self.segments.remote.get_local_start());
        // If the file fits the checkpoint, a mismatch can be the segment's, so a peer decides it.
        if let Some(last) = last.filter(|last| last.get_end() != len)
            && !self.has_checksum(&last)?
        {
            tracing::warn!("ignoring {FILE_NAME}: it fits neither the checkpoint nor the records");
            self.table.clear();
            return Ok(false);
        }
        Ok(!crosses_len)
    }

    /// Adds those of the valid `records` at `offset` that no span covers.
    pub fn insert_records(&self, offset: u64, records: &[u8]) -> Result<()> {
        let mut state = self.table.lock_for_update(offset..offset + records.len() as u64)?;
        let mut start = offset;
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
                self.merge_spans(&mut state, start);
            }
            start += len.max(first_len) as u64;
        }
        Ok(())
    }

    /// Adds the flushed, valid records that fill `range`, unless spans cover them.
    pub fn insert_range(&self, range: Range<u64>) -> Result<()> {
        let hashed_len = self.segments.get_hashed_len();
        if range.end > hashed_len && !self.covers_range(&range)? {
            let records = self.segments.read_records(range.start, range.end, usize::MAX)?;
            self.insert_records(range.start, &records)?;
        }
        Ok(())
    }

    /// Removes the spans that start in a prefix whose blocks have hashes. Their checksums can have been
    /// computed from misplaced records.
    pub fn remove_prefix(&self, prefix_len: u64) -> Result<()> {
        self.table.lock_for_update(0..prefix_len)?.spans.retain(|_, span| span.start >= prefix_len);
        Ok(())
    }

    /// Removes the span that starts at `start`, if it has only valid records but not its checksum.
    /// Returns whether it did.
    pub fn remove_mismatch(&self, start: u64) -> Result<bool> {
        self.clear_cache();
        let is_mismatch = self.find_mismatch(start..start + 1)? == Some(start);
        if is_mismatch {
            self.table.lock_for_update(start..start)?.spans.retain(|_, span| span.start != start);
        }
        Ok(is_mismatch)
    }

    /// Removes the spans that end beyond `len`.
    pub fn truncate(&self, len: u64) -> Result<()> {
        self.table.truncate(len)?;
        self.foreign_spans.lock().clear();
        self.record_checkpoint_len(len);
        Ok(())
    }

    pub fn record_checkpoint_len(&self, len: u64) {
        let mut lens = self.checkpoint_lens.lock();
        if lens.back() != Some(&len) {
            lens.push_back(len);
        }
        let is_full = lens.len() > CHECKPOINT_COUNT;
        let oldest_len = lens.pop_front_if(|_| is_full);
        drop(lens);
        if let Some(offset) = oldest_len
            && let Some(mut state) = self.table.lock_unpaged(offset)
        {
            self.merge_spans(&mut state, offset);
        }
    }

    /// Returns the start of the span that contains `offset`, or `offset` if none does.
    pub fn find_span_start(&self, offset: u64) -> Result<u64> {
        Ok(self.table.list_spans(offset..offset + 1)?.first().map_or(offset, |span| span.start))
    }

    /// Call it before a checkpoint is saved, as the files may have spans of truncated records.
    pub fn write_file(&self) -> Result<()> {
        self.table.write_files()
    }

    /// Fails with `DamagedRecord` unless each span that overlaps `range` has its checksum, or has a
    /// placeholder for each damaged record. Returns the end of `range` or of its last span.
    pub fn verify_range(&self, range: Range<u64>) -> Result<u64> {
        let spans = self.table.list_spans(range.clone())?;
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
        for span in self.table.list_spans(range)? {
            if self.cached_spans.lock().contains(&span) {
                continue;
            }
            match self.has_other_records(&span) {
                Ok(true) => {
                    self.segments.report_misplaced(span.start);
                    first_start.get_or_insert(span.start);
                }
                Ok(false) => {
                    let cached_spans = &mut self.cached_spans.lock();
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
        for span in self.table.list_spans(range.clone())? {
            if self.cached_spans.lock().contains(&span) {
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
        self.cached_spans.lock().clear();
    }

    /// Writes each differing span that a peer's `records` at `offset` hold with its checksum.
    /// A checksum that both copies contradict with the same bytes is removed. If its span ends inside
    /// a record, so are all later ones, as no repair could start there. Does not sync.
    pub fn repair_spans(&self, offset: u64, records: &[u8]) -> Result<()> {
        for span in self.table.list_spans(offset..offset + records.len() as u64)? {
            let Some(index) = span.start.checked_sub(offset) else { continue };
            let Some(received) = records[index as usize..].get(..span.len as usize) else { break };
            let is_equal = self.read_span(&span)?.is_some_and(|local| local == received);
            match (crc32fast::hash(received) == span.checksum, is_equal) {
                (true, false) => {
                    self.segments.repair_at(span.start, received)?;
                    self.segments.remove_suspects(span.start..span.get_end());
                }
                (false, true) if !has_placeholder(received, span.start) => {
                    let end = span.get_end();
                    self.table.lock_for_update(end..end)?.spans.remove(&end);
                    let prefix_len = (end - offset) as usize;
                    if get_whole_records_len(&records[..prefix_len]) != prefix_len {
                        self.table.truncate(end)?;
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
        for span in self.table.list_spans(offset..offset + 1)? {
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

    fn covers_range(&self, range: &Range<u64>) -> Result<bool> {
        let extend = |end, span: &Span| if span.start <= end { span.get_end() } else { end };
        Ok(self.table.list_spans(range.clone())?.iter().fold(range.start, extend) >= range.end)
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

    fn get_window_len(&self) -> u64 {
        self.segments.get_chunk_len().min(MAX_WINDOW_LEN)
    }

    /// Joins the spans that meet at `offset`, if they start in one window.
    fn merge_spans(&self, state: &mut LoadedSpans, offset: u64) {
        let window_len = self.get_window_len();
        let mut spans = state.spans.range_mut(offset..).map(|(_, span)| span);
        if let (Some(left), Some(right)) = (spans.next(), spans.next())
            && (left.get_end(), right.start) == (offset, offset)
            && left.start / window_len == offset / window_len
            && !self.checkpoint_lens.lock().contains(&offset)
        {
            let mut hasher = Hasher::new_with_initial(left.checksum);
            hasher.combine(&Hasher::new_with_initial_len(right.checksum, right.len));
            *right = Span { len: left.len + right.len, checksum: hasher.finalize(), ..*left };
            state.spans.remove(&offset);
        }
    }
}
