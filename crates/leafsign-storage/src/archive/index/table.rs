//! Sorted tables in a run file: bit-packed pages of entries, under two levels of fences.
//!
//! A fence is the first entry of a page, with the page's position as its qualifier. The fences of
//! the entry pages form pages of their own, whose fences are in the run's footer.

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::run_file::{FrameReader, RunFile, RunFileWriter};
use super::terms::{END_TERM, Entry};
use crate::Result;

const ENTRIES_PER_PAGE: usize = 256;
/// A packed value is read and written as one `u64`, at any bit of its first byte.
const PAGE_PADDING_LEN: usize = 8;
const MAX_UNALIGNED_WIDTH: usize = 56;
const END_ENTRY: Entry = Entry { term: END_TERM, offset: 0, qualifier: 0 };

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TableLayout {
    /// The positions of the entry pages in the file.
    pages: Range<u64>,
    fence_pages_end: u64,
    root_fences: Vec<Entry>,
}

pub struct TableWriter<'a> {
    output: &'a mut RunFileWriter,
    page: Vec<Entry>,
    fences: Vec<Entry>,
}

/// A position in a table.
pub struct TableCursor<'a> {
    frames: FrameReader<'a>,
    /// Never empty; after the last page it holds `END_ENTRY`.
    page: Vec<Entry>,
    index: usize,
}

impl TableLayout {
    /// Returns the position of the fence page that a seek to `target` reads, if it reads one.
    pub fn find_fence_page(&self, target: (u64, u64)) -> Option<u64> {
        find_page(&self.root_fences, target)
    }

    /// Returns the position of the entry page at which a seek to `target` starts.
    pub fn find_entry_page(&self, file: &RunFile, target: (u64, u64)) -> Result<u64> {
        let Some(position) = self.find_fence_page(target) else { return Ok(self.pages.start) };
        let fences = TableCursor::open(file, position..self.fence_pages_end)?.page;
        Ok(find_page(&fences, target).unwrap_or(self.pages.start))
    }
}

impl<'a> TableWriter<'a> {
    pub fn new(output: &'a mut RunFileWriter) -> Self {
        Self { output, page: Vec::with_capacity(ENTRIES_PER_PAGE), fences: Vec::new() }
    }

    /// Appends `entry`, which must not sort before the previous one.
    #[inline]
    pub fn append_entry(&mut self, entry: Entry) -> Result<()> {
        self.page.push(entry);
        if self.page.len() == ENTRIES_PER_PAGE { self.write_page() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<TableLayout> {
        self.write_page()?;
        let (fences, end) = (std::mem::take(&mut self.fences), self.output.get_position());
        let start = fences.first().map_or(end, |fence| fence.qualifier);
        fences.into_iter().try_for_each(|fence| self.append_entry(fence))?;
        self.write_page()?;
        let fence_pages_end = self.output.get_position();
        Ok(TableLayout { pages: start..end, fence_pages_end, root_fences: self.fences })
    }

    fn write_page(&mut self) -> Result<()> {
        let Some(&first) = self.page.first() else { return Ok(()) };
        self.fences.push(Entry { qualifier: self.output.get_position(), ..first });
        self.output.append_frame(|output| encode_page(&self.page, output))?;
        self.page.clear();
        Ok(())
    }
}

impl<'a> TableCursor<'a> {
    /// Returns a cursor at the first entry that is at least `(term, offset)`.
    pub fn seek(file: &'a RunFile, layout: &TableLayout, target: (u64, u64)) -> Result<Self> {
        let is_before = |entry: &Entry| (entry.term, entry.offset) < target;
        let mut cursor = Self::open(file, layout.find_entry_page(file, target)?..layout.pages.end)?;
        while is_before(&cursor.get_entry()) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    /// Returns the current entry, whose term is [`END_TERM`] after the last one.
    #[inline]
    pub fn get_entry(&self) -> Entry {
        self.page[self.index]
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.index += 1;
        if self.index == self.page.len() { self.read_page() } else { Ok(()) }
    }

    fn open(file: &'a RunFile, range: Range<u64>) -> Result<Self> {
        let mut cursor = Self { frames: FrameReader::new(file, range), page: Vec::new(), index: 0 };
        cursor.read_page()?;
        Ok(cursor)
    }

    fn read_page(&mut self) -> Result<()> {
        self.page.clear();
        self.index = 0;
        match self.frames.read_frame()? {
            Some(payload) => decode_page(payload, &mut self.page),
            None => self.page.push(END_ENTRY),
        }
        Ok(())
    }
}

/// Returns the position of the last page whose fence is before `target`.
fn find_page(fences: &[Entry], target: (u64, u64)) -> Option<u64> {
    let count = fences.partition_point(|fence| (fence.term, fence.offset) < target);
    Some(fences[count.checked_sub(1)?].qualifier)
}

/// Writes the first term and offset, the entry count, and three columns: the term deltas, the
/// zigzag-encoded offset deltas, and the qualifiers.
fn encode_page(entries: &[Entry], output: &mut Vec<u8>) {
    output.put_u64_le(entries[0].term);
    output.put_u64_le(entries[0].offset);
    output.put_u16_le(entries.len() as u16);
    let mut column = [0; ENTRIES_PER_PAGE];
    let column = &mut column[..entries.len()];
    for (delta, pair) in column[1..].iter_mut().zip(entries.windows(2)) {
        *delta = pair[1].term - pair[0].term;
    }
    pack_column(column, output);
    for (zigzag_delta, pair) in column[1..].iter_mut().zip(entries.windows(2)) {
        let delta = pair[1].offset.wrapping_sub(pair[0].offset) as i64;
        *zigzag_delta = (delta << 1 ^ delta >> 63) as u64;
    }
    pack_column(column, output);
    column.iter_mut().zip(entries).for_each(|(value, entry)| *value = entry.qualifier);
    pack_column(column, output);
    output.put_bytes(0, PAGE_PADDING_LEN);
}

fn decode_page(mut payload: &[u8], entries: &mut Vec<Entry>) {
    let (mut term, mut offset) = (payload.get_u64_le(), payload.get_u64_le());
    let count = usize::from(payload.get_u16_le());
    entries.resize(count, Entry::default());
    unpack_column(&mut payload, entries, |entry, delta| {
        term += delta;
        entry.term = term;
    });
    unpack_column(&mut payload, entries, |entry, zigzag_delta| {
        offset = offset.wrapping_add(zigzag_delta >> 1 ^ (zigzag_delta & 1).wrapping_neg());
        entry.offset = offset;
    });
    unpack_column(&mut payload, entries, |entry, qualifier| entry.qualifier = qualifier);
}

/// Writes a bit width that fits all `values`, and then that many bits of each.
fn pack_column(values: &[u64], output: &mut Vec<u8>) {
    let width = 64 - values.iter().fold(0, |bits, value| bits | value).leading_zeros() as usize;
    output.put_u8(if width > MAX_UNALIGNED_WIDTH { 64 } else { width as u8 });
    if width > MAX_UNALIGNED_WIDTH {
        values.iter().for_each(|&value| output.put_u64_le(value));
    } else if width > 0 {
        let (start, len) = (output.len(), (values.len() * width).div_ceil(8));
        output.resize(start + len + PAGE_PADDING_LEN, 0);
        let (bytes, mut pending) = (&mut output[start..], 0);
        for (index, value) in values.iter().enumerate() {
            let (position, shift) = (index * width / 8, index * width % 8);
            pending |= value << shift;
            bytes[position..position + 8].copy_from_slice(&u64::to_le_bytes(pending));
            pending >>= (shift + width) & !7;
        }
        output.truncate(start + len);
    }
}

fn unpack_column(
    payload: &mut &[u8],
    entries: &mut [Entry],
    mut store: impl FnMut(&mut Entry, u64),
) {
    let width = usize::from(payload.get_u8());
    let mask = ((1u128 << width) - 1) as u64;
    for (index, entry) in entries.iter_mut().enumerate() {
        let bytes = payload[index * width / 8..].first_chunk().expect("the page is padded");
        store(entry, u64::from_le_bytes(*bytes) >> (index * width % 8) & mask);
    }
    payload.advance((entries.len() * width).div_ceil(8));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;
    use crate::MemoryFileSystem;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

        /// The largest tables have several fence pages; the shifts vary the widths and duplicates.
        #[test]
        fn seeks_like_binary_search(
            seed: u64,
            count in prop_oneof![0..600usize, 65_000..140_000usize],
            shifts in [1..64u32, 0..64u32, 0..64u32],
        ) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut generate_entry = || {
                let [term, offset, qualifier] = shifts.map(|shift| rng.u64(..) >> shift);
                Entry { term, offset, qualifier }
            };
            let get_sort_key = |entry: &Entry| (entry.term, entry.offset);
            let mut entries: Vec<_> = (0..count).map(|_| generate_entry()).collect();
            entries.sort_unstable_by_key(get_sort_key);
            let mut output = RunFileWriter::create(Arc::new(MemoryFileSystem::new()), "run")?;
            let mut writer = TableWriter::new(&mut output);
            entries.iter().try_for_each(|&entry| writer.append_entry(entry))?;
            let layout = writer.finish()?;
            let file = output.finish(&[])?;

            let stored = entries.iter().step_by(count / 20 + 1).copied();
            for target in stored.chain((0..20).map(|_| generate_entry())) {
                let target = get_sort_key(&target);
                let mut cursor = TableCursor::seek(&file, &layout, target)?;
                let index = entries.partition_point(|entry| get_sort_key(entry) < target);
                for expected in entries[index..].iter().chain(&[END_ENTRY; 2]).take(600) {
                    prop_assert_eq!(cursor.get_entry(), *expected);
                    cursor.advance()?;
                }
            }
        }
    }
}
