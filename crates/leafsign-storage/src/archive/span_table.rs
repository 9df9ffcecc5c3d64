//! The checksums' spans, in memory and in their files.
//!
//! The latest spans are in one file, which each checkpoint writes. Earlier ones are in *pages*, by their
//! end. A page is read when a span of it is needed, and written only after a change.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leafsign_protocol::{Appended, decode, encode};
use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frame::ANCHORED_OVERHEAD_LEN;
use super::record::MAX_BLOB_LEN;
use super::segments::Segments;
use crate::document::update_document;
use crate::{Result, StorageError, get_final_name, read_document};

pub const FILE_NAME: &str = "archive-checksums";
const FORMAT_VERSION: u32 = 1;
/// A span's records start within one window, so a peer's reply holds it with any last record.
pub const MAX_WINDOW_LEN: u64 = 1 << 20;
/// Reached if the longest blob, with its kind byte, starts at the last byte of a window.
pub const MAX_SPAN_LEN: u64 = MAX_WINDOW_LEN + (ANCHORED_OVERHEAD_LEN + MAX_BLOB_LEN) as u64;
/// A page has about 1,000 spans, in 15 KB.
const PAGE_SEGMENT_COUNT: u64 = 32;
/// The unchanged pages that stay in memory.
const MAX_CACHED_PAGE_COUNT: usize = if cfg!(test) { 2 } else { 64 };

#[derive(Clone, Copy, Eq, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub start: u64,
    pub len: u64,
    pub checksum: u32,
}

pub struct SpanTable {
    segments: Arc<Segments>,
    state: Mutex<LoadedSpans>,
    /// Held for all I/O, and to change which pages are loaded. An append needs only `state`.
    file_lock: Mutex<()>,
    /// Whether it may write pages, which release 0.4.0 does not know.
    writes_pages: AtomicBool,
}

#[derive(Default)]
pub struct LoadedSpans {
    /// By their end: all those after the pages, and those of the loaded pages.
    pub spans: BTreeMap<u64, Span>,
    /// A file with a higher number is outdated.
    page_count: u64,
    /// The number of each loaded page, and whether it has changed. The oldest is first.
    loaded_pages: VecDeque<(u64, bool)>,
}

impl SpanTable {
    pub fn new(segments: Arc<Segments>) -> Self {
        let (state, file_lock, writes_pages) = Default::default();
        Self { segments, state, file_lock, writes_pages }
    }

    pub fn is_own_file(name: &str) -> bool {
        let number = name.strip_prefix(FILE_NAME).and_then(|it| it.strip_prefix('-')?.parse().ok());
        name == FILE_NAME || number.is_some_and(|number| name == format_page_name(number))
    }

    pub fn enable_pages(&self) {
        self.writes_pages.store(true, Ordering::Relaxed);
    }

    /// Reads the latest spans. A file that is missing or damaged has none, and names no page.
    pub fn load_file(&self) -> Result<()> {
        let content = self.read_file::<(Vec<Span>, Appended<u64>)>(FILE_NAME)?;
        let (spans, Appended(page_count)) = content.unwrap_or_default();
        let mut state = LoadedSpans { page_count, ..LoadedSpans::default() };
        self.insert_valid_spans(&mut state, spans, self.get_paged_len(page_count) + 1..=u64::MAX);
        *self.state.lock() = state;
        Ok(())
    }

    /// Returns the spans that overlap `range`.
    pub fn list_spans(&self, range: Range<u64>) -> Result<Vec<Span>> {
        let state = self.lock_pages(&range)?;
        let spans = state.spans.range(range.start + 1..).map(|(_, span)| *span);
        Ok(spans.take_while(|span| span.start < range.end).collect())
    }

    /// Lets the caller change the spans that overlap or touch `range`.
    pub fn lock_for_update(&self, range: Range<u64>) -> Result<MutexGuard<'_, LoadedSpans>> {
        let mut state = self.lock_pages(&range)?;
        let numbers = self.locate_pages(&state, &range);
        if !numbers.is_empty() {
            let pages = state.loaded_pages.iter_mut();
            pages.for_each(|(number, is_changed)| *is_changed |= numbers.contains(number));
        }
        Ok(state)
    }

    /// Like [`Self::lock_for_update`] for the spans from `offset` on, unless some are in a page.
    pub fn lock_unpaged(&self, offset: u64) -> Option<MutexGuard<'_, LoadedSpans>> {
        Some(self.state.lock()).filter(|state| offset > self.get_paged_len(state.page_count))
    }

    /// Forgets all spans, and changes no file.
    pub fn clear(&self) {
        let _guard = self.file_lock.lock();
        *self.state.lock() = LoadedSpans::default();
    }

    /// Removes the spans that end beyond `len`. Without any span left, it removes the files.
    pub fn truncate(&self, len: u64) -> Result<()> {
        let _guard = self.file_lock.lock();
        let number = len.saturating_sub(1) / self.get_paged_len(1);
        let page_count = self.state.lock().page_count;
        let mut state = self.load_pages(number..page_count.min(number + 1))?;
        state.page_count = page_count.min(number);
        state.loaded_pages.retain(|(loaded, _)| *loaded < number);
        state.spans.split_off(&(len + 1));
        drop(state);
        if len == 0 {
            let file_system = &self.segments.file_system;
            let mut names = file_system.list_files()?;
            names.retain(|name| Self::is_own_file(get_final_name(name)));
            names.iter().try_for_each(|name| file_system.remove_file(name))?;
        }
        Ok(())
    }

    /// Writes the changed and the new pages, and then the file that counts them.
    pub fn write_files(&self) -> Result<()> {
        let _guard = self.file_lock.lock();
        // The last two pages' worth of spans still changes with the appends.
        let full_count =
            (self.segments.get_flushed_len() / self.get_paged_len(1)).saturating_sub(1);
        let mut state = self.state.lock();
        if self.writes_pages.load(Ordering::Relaxed) && full_count > state.page_count {
            let numbers = std::mem::replace(&mut state.page_count, full_count)..full_count;
            state.loaded_pages.extend(numbers.map(|number| (number, true)));
        }
        let (page_count, changed) = (state.page_count, state.loaded_pages.iter().filter(|it| it.1));
        let mut numbers = Vec::from_iter(changed.map(|(number, _)| *number));
        drop(state);
        // A span that is joined with the next one moves to a later page. No crash may leave it in both.
        numbers.sort_unstable();
        for number in numbers {
            let mut state = self.state.lock();
            state.loaded_pages.iter_mut().for_each(|page| page.1 &= page.0 != number);
            let spans = state.copy_spans(self.locate_ends(number));
            drop(state);
            self.write_file(&format_page_name(number), &spans)?;
        }
        let mut state = self.state.lock();
        self.evict_pages(&mut state, &(0..0));
        let spans = state.copy_spans(self.get_paged_len(page_count) + 1..=u64::MAX);
        drop(state);
        match page_count {
            0 => self.write_file(FILE_NAME, &spans),
            _ => self.write_file(FILE_NAME, &(spans, page_count)),
        }
    }

    fn lock_pages(&self, range: &Range<u64>) -> Result<MutexGuard<'_, LoadedSpans>> {
        let state = self.state.lock();
        if self.locate_pages(&state, range).all(|number| state.is_loaded(number)) {
            return Ok(state);
        }
        drop(state);
        let _guard = self.file_lock.lock();
        let numbers = self.locate_pages(&self.state.lock(), range);
        self.load_pages(numbers)
    }

    /// The caller holds `file_lock`.
    fn load_pages(&self, numbers: Range<u64>) -> Result<MutexGuard<'_, LoadedSpans>> {
        for number in numbers.clone() {
            if !self.state.lock().is_loaded(number) {
                let spans = self.read_file(&format_page_name(number))?.unwrap_or_default();
                let mut state = self.state.lock();
                self.insert_valid_spans(&mut state, spans, self.locate_ends(number));
                state.loaded_pages.push_back((number, false));
            }
        }
        let mut state = self.state.lock();
        self.evict_pages(&mut state, &numbers);
        Ok(state)
    }

    /// It evicts few pages at a time, since the appends wait for `state`.
    fn evict_pages(&self, state: &mut LoadedSpans, kept_numbers: &Range<u64>) {
        let is_unused =
            |(number, is_changed): &(u64, bool)| !is_changed && !kept_numbers.contains(number);
        for _ in 0..MAX_CACHED_PAGE_COUNT {
            let index = state.loaded_pages.iter().position(is_unused);
            let index = index.filter(|_| state.loaded_pages.len() > MAX_CACHED_PAGE_COUNT);
            let Some((number, _)) = index.and_then(|it| state.loaded_pages.remove(it)) else {
                return;
            };
            state.spans.extract_if(self.locate_ends(number), |_, _| true).for_each(drop);
        }
    }

    /// Inserts none unless the spans are ascending and disjoint, have possible lengths, and end in `ends`.
    fn insert_valid_spans(
        &self,
        state: &mut LoadedSpans,
        spans: Vec<Span>,
        ends: RangeInclusive<u64>,
    ) {
        let last_end = spans.iter().try_fold(0, |previous_end, span| {
            let is_valid = span.start >= previous_end && (1..=MAX_SPAN_LEN).contains(&span.len);
            span.start.checked_add(span.len).filter(|end| is_valid && ends.contains(end))
        });
        let hashed_len = self.segments.get_hashed_len();
        let spans = spans.into_iter().filter(|span| last_end.is_some() && span.start >= hashed_len);
        state.spans.extend(spans.map(|span| (span.get_end(), span)));
    }

    /// Returns the pages that can have a span that overlaps or touches `range`.
    fn locate_pages(&self, state: &LoadedSpans, range: &Range<u64>) -> Range<u64> {
        let page_len = self.get_paged_len(1);
        let end = range.end.saturating_add(MAX_SPAN_LEN).div_ceil(page_len);
        range.start.saturating_sub(1) / page_len..end.min(state.page_count)
    }

    fn locate_ends(&self, page_number: u64) -> RangeInclusive<u64> {
        self.get_paged_len(page_number) + 1..=self.get_paged_len(page_number + 1)
    }

    fn get_paged_len(&self, page_count: u64) -> u64 {
        page_count.saturating_mul(PAGE_SEGMENT_COUNT * self.segments.segment_len).min(u64::MAX - 1)
    }

    fn read_file<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let result = read_document(&*self.segments.file_system, name, FORMAT_VERSION);
        match result.map_err(StorageError::classify_read_error) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "computing the archive's checksums again");
                Ok(None)
            }
            result => Ok(result?.and_then(|bytes| decode(&bytes).ok())),
        }
    }

    fn write_file(&self, name: &str, content: &impl Serialize) -> Result<()> {
        update_document(&*self.segments.file_system, name, FORMAT_VERSION, &encode(content))
    }
}

impl LoadedSpans {
    fn is_loaded(&self, page_number: u64) -> bool {
        self.loaded_pages.iter().any(|(number, _)| *number == page_number)
    }

    fn copy_spans(&self, ends: RangeInclusive<u64>) -> Vec<Span> {
        self.spans.range(ends).map(|(_, span)| *span).collect()
    }
}

impl Span {
    pub fn get_end(&self) -> u64 {
        self.start + self.len
    }
}

fn format_page_name(number: u64) -> String {
    format!("{FILE_NAME}-{number:06}")
}
