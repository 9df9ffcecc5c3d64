//! An index run: the immutable indexes of consecutive chunks, in one file.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use leafsign_protocol::Appended;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::Placeholder;
use super::filter::{Filter, FilterBuffer};
use super::run_file::RunFile;
use super::table::{TableCursor, TableLayout};
use super::terms::{Entry, TABLE_COUNT, Table};
use crate::archive::segments::Segments;
use crate::{FileSystem, Result, StorageError, get_final_name};

const FILE_PREFIX: &str = "archive-index-";
/// Bounds the memory for the index that is saved from a run which ends beyond the archive.
const MAX_SAVED_SEGMENT_COUNT: u64 = 4;

pub struct Run {
    pub file: RunFile,
    pub footer: Footer,
    /// A hash of the footer. A rebuild that lists other requests has another.
    pub id: u64,
    /// The filters that are in memory, by key ID.
    pub filters: RwLock<HashMap<u64, Filter>>,
}

#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub hash_key: [u8; 16],
    pub coverage: Coverage,
    pub tables: [TableLayout; TABLE_COUNT],
    /// In ascending order of `key_id`.
    pub keys: Vec<KeySummary>,
    /// In archive order.
    pub placeholders: Appended<Vec<Placeholder>>,
    /// A hash of the table of requests. Release 0.4.0 wrote none.
    pub requests_hash: Appended<u64>,
}

/// The records that a run indexes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Coverage {
    pub chunks: Range<u64>,
    pub range: Range<u64>,
    /// The minimum exceeds the maximum if no record has a time.
    pub min_time_ms: u64,
    pub max_time_ms: u64,
    /// The last record's offset and checksum, which reveal a run of another archive.
    pub last_record: (u64, [u8; 4]),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeySummary {
    pub key_id: u64,
    pub binding_count: u64,
    pub filter_position: u64,
}

/// The result of building the runs that are missing between two others.
pub enum GapFill {
    Filled(Vec<Run>),
    /// A record is damaged. The gap can be filled after its repair.
    AwaitsRepair,
    /// The next run starts inside a record, where a placeholder did before its repair. A later one can fit.
    Misaligned,
    /// The later runs are of no use.
    Failed,
}

impl Run {
    /// `footer_bytes` are the encoding of `footer` in `file`.
    pub fn new(file: RunFile, footer: Footer, footer_bytes: &[u8]) -> Self {
        let id = SipHasher13::new().hash(footer_bytes);
        Self { file, footer, id, filters: RwLock::default() }
    }

    /// Returns the longest runs that index a prefix of `segments`, and the *detached* ones, which follow a
    /// gap that awaits the repair of a record. It durably removes all other index files: they must be gone
    /// before other records take their offsets.
    ///
    /// `fill_gap` builds the missing runs between the previous one and an intact later one, if it can.
    /// Before the removal, `save_cut_run` gets a run that ends beyond the archive, and the range of it to keep.
    pub fn open_all(
        segments: &Segments,
        fill_gap: impl Fn(Option<&Coverage>, &Footer) -> Result<GapFill>,
        save_cut_run: impl FnOnce(&Self, Range<u64>) -> Result<()>,
    ) -> Result<(Vec<Self>, Vec<Self>)> {
        let file_system = &*segments.file_system;
        let (mut runs, mut cut_run) = (Vec::<Self>::new(), None);
        let len = segments.get_flushed_len();
        let mut candidates = Vec::from_iter(
            file_system.list_files()?.iter().filter_map(|name| parse_file_name(name)),
        );
        candidates.sort_by_key(|chunks| (chunks.start, std::cmp::Reverse(chunks.end)));
        let (mut has_unfilled_gap, mut attached_count) = (false, None);
        for chunks in candidates {
            let previous = runs.last().map(|run| &run.footer);
            let next_number = previous.map_or(0, |footer| footer.coverage.chunks.end);
            if chunks.start < next_number || has_unfilled_gap {
                continue;
            }
            match Self::open(segments, &chunks, previous) {
                Ok(Some(run)) if run.get_coverage().range.end > len => {
                    cut_run = Some(run).filter(|_| chunks.start == next_number).or(cut_run)
                }
                Ok(Some(run)) if chunks.start > next_number && attached_count.is_none() => {
                    match fill_gap(previous.map(|it| &it.coverage), &run.footer)? {
                        GapFill::Filled(filled) => runs.extend(filled.into_iter().chain([run])),
                        GapFill::AwaitsRepair => {
                            attached_count = Some(runs.len());
                            runs.push(run);
                        }
                        GapFill::Misaligned => {}
                        GapFill::Failed => has_unfilled_gap = true,
                    }
                }
                Ok(run) => runs.extend(run),
                Err(error @ StorageError::Io { .. }) => return Err(error),
                Err(error) => tracing::warn!(%error, "rebuilding an archive index"),
            }
        }
        let indexed_len = runs.last().map_or(0, |run| run.get_coverage().range.end);
        let start =
            indexed_len.max(len.saturating_sub(MAX_SAVED_SEGMENT_COUNT * segments.segment_len));
        if let Some(run) = cut_run.filter(|_| start < len) {
            match save_cut_run(&run, start..len) {
                Err(error) if error.is_corruption() => {
                    tracing::warn!(%error, "rebuilding an archive index")
                }
                result => result?,
            }
        }
        remove_other_files(file_system, &runs)?;
        let detached_runs = runs.split_off(attached_count.unwrap_or(runs.len()));
        Ok((runs, detached_runs))
    }

    pub fn get_coverage(&self) -> &Coverage {
        &self.footer.coverage
    }

    /// Returns the index of `key_id` in `footer.keys`, if the run has a binding of that key.
    pub fn find_key(&self, key_id: u64) -> Option<usize> {
        self.footer.keys.binary_search_by_key(&key_id, |key| key.key_id).ok()
    }

    /// Returns whether [`Self::read_filter`] needs no fetch.
    pub fn has_fetched_filter(&self, key_index: usize) -> bool {
        let key = self.footer.keys[key_index];
        let len = Filter::compute_len(key.binding_count);
        self.file.has_range(&RunFile::locate_bytes(key.filter_position, len))
    }

    pub fn read_filter(&self, key_index: usize) -> Result<Filter> {
        let key = self.footer.keys[key_index];
        let mut buffer = FilterBuffer::new(key.binding_count);
        self.file.read_bytes(key.filter_position, buffer.as_bytes_mut())?;
        Ok(buffer.into_filter())
    }

    /// Returns a cursor at the first entry of `table` that is at least `(term, offset)`.
    pub fn seek(&self, table: Table, term: u64, offset: u64) -> Result<TableCursor<'_>> {
        TableCursor::seek(&self.file, &self.footer.tables[table as usize], (term, offset))
    }

    /// Starts the first disk read of a seek to `term`.
    pub fn prefetch_fences(&self, table: Table, term: u64) {
        if let Some(position) = self.footer.tables[table as usize].find_fence_page((term, 0)) {
            self.file.prefetch_frame(position);
        }
    }

    /// Completes the first disk read of a seek to `term`, and starts the second.
    pub fn prefetch_entries(&self, table: Table, term: u64) -> Result<()> {
        let position = self.footer.tables[table as usize].find_entry_page(&self.file, (term, 0))?;
        self.file.prefetch_frame(position);
        Ok(())
    }

    pub fn find_entries(&self, table: Table, terms: RangeInclusive<u64>) -> Result<Vec<Entry>> {
        let (mut cursor, mut entries) = (self.seek(table, *terms.start(), 0)?, Vec::new());
        while terms.contains(&cursor.get_entry().term) {
            entries.push(cursor.get_entry());
            cursor.advance()?;
        }
        Ok(entries)
    }

    /// Returns `None` unless the run can follow `previous`, and matches the records or they are damaged.
    /// It compares no run that ends beyond the archive with the records.
    fn open(
        segments: &Segments,
        chunks: &Range<u64>,
        previous: Option<&Footer>,
    ) -> Result<Option<Self>> {
        let name = format_file_name(chunks);
        let (file, footer_bytes) = RunFile::open(&*segments.file_system, &name)?;
        let footer: Footer = leafsign_protocol::decode(&footer_bytes)
            .map_err(|error| StorageError::from_corruption(&name, error))?;
        let Coverage { range, last_record: (offset, checksum), .. } = &footer.coverage;
        let (next_number, next_offset) =
            previous.map_or((0, 0), |it| (it.coverage.chunks.end, it.coverage.range.end));
        let is_current = footer.coverage.chunks == *chunks
            && range.start.cmp(&next_offset) == chunks.start.cmp(&next_number)
            && previous.is_none_or(|previous| previous.hash_key == footer.hash_key)
            && (range.end > segments.get_flushed_len()
                // Its source has this history.
                || file.is_remote()
                || segments.read_unverified(*offset, checksum.len()).is_ok_and(|bytes| bytes == checksum)
                // No rebuild would pass a damaged record, whose request only this run knows.
                || match segments.verify_records(range.start..offset + 1) {
                    Err(StorageError::DamagedRecord { .. }) => true,
                    result => result.map(|_| false)?,
                });
        Ok(is_current.then(|| Self::new(file, footer, &footer_bytes)))
    }
}

/// Durably removes every index file but those of `runs`.
pub fn remove_other_files(file_system: &dyn FileSystem, runs: &[Run]) -> Result<()> {
    for name in file_system.list_files()? {
        if parse_file_name(get_final_name(&name)).is_some()
            && runs.iter().all(|run| run.file.name != name)
        {
            file_system.remove_file(&name)?;
        }
    }
    file_system.sync_directory()
}

pub fn format_file_name(chunks: &Range<u64>) -> String {
    format!("{FILE_PREFIX}{:08}-{:08}", chunks.start, chunks.end)
}

pub fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?).filter(|chunks| name == format_file_name(chunks))
}
