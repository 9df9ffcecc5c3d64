//! Writes index runs: from the records of one chunk, or by merging runs.

use std::collections::BTreeMap;
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use leafsign_protocol::Appended;

use super::Placeholder;
use super::filter::FilterBuffer;
use super::run::{Coverage, Footer, KeySummary, Run, format_file_name};
use super::run_file::RunFileWriter;
use super::table::{TableCursor, TableLayout, TableWriter};
use super::terms::{
    END_TERM, Entry, TABLE_COUNT, Table, TermHasher, WINDOW_LEN, ZONE_LEN, compute_id_term,
    compute_leaf_term, mix_bits,
};
use crate::archive::checksums::Checksums;
use crate::archive::record::{ArchiveRecord, BindingRecord};
use crate::archive::segments::Segments;
use crate::{Result, StorageError};

/// Runs per merge.
pub const MERGE_FAN_IN: u64 = 4;

pub struct Builder<'a> {
    pub segments: &'a Segments,
    pub checksums: &'a Checksums,
    pub hasher: TermHasher,
    /// Makes the running call fail soon.
    pub is_cancelled: &'a AtomicBool,
}

/// The unsorted entries of one chunk.
#[derive(Default)]
pub struct ChunkEntries {
    /// A request's qualifier is its key ID.
    pub tables: [Vec<Entry>; TABLE_COUNT],
    /// The offset of the latest posting, by table, term and qualifier.
    latest_postings: HashMap<(u8, u64, u64), u64>,
    binding_counts: HashMap<u64, u64>,
    pub placeholders: Vec<Placeholder>,
    /// Of the last record.
    pub last_range: Range<u64>,
}

/// Writes the tables in the order of [`Table::ALL`], then the filters and the footer.
pub struct RunWriter<'a> {
    builder: &'a Builder<'a>,
    output: RunFileWriter,
    tables: [TableLayout; TABLE_COUNT],
    /// One per key of `binding_counts`.
    pub filters: Vec<FilterBuffer>,
    binding_counts: BTreeMap<u64, u64>,
    coverage: Coverage,
    requests_hash: u64,
}

impl Builder<'_> {
    /// Merges consecutive runs, and leaves their files. The result has all its filters loaded.
    pub fn merge_runs(&self, runs: &[Arc<Run>]) -> Result<Run> {
        let mut binding_counts = BTreeMap::new();
        for key in runs.iter().flat_map(|run| &run.footer.keys) {
            *binding_counts.entry(key.key_id).or_default() += key.binding_count;
        }
        let coverages = runs.iter().map(|run| run.get_coverage().clone());
        let coverage = coverages.reduce(|left, right| Coverage {
            chunks: left.chunks.start..right.chunks.end,
            range: left.range.start..right.range.end,
            min_time_ms: left.min_time_ms.min(right.min_time_ms),
            max_time_ms: left.max_time_ms.max(right.max_time_ms),
            last_record: right.last_record,
        });
        let coverage = coverage.expect("a merge has an input");
        let key_indices = number_keys(&binding_counts);
        let translate_keys = |run: &Arc<Run>| {
            Vec::from_iter(run.footer.keys.iter().map(|key| key_indices[&key.key_id]))
        };
        let key_index_maps = Vec::from_iter(runs.iter().map(translate_keys));
        let mut writer = RunWriter::create(self, coverage, binding_counts)?;
        for table in Table::ALL {
            let cursors = runs.iter().map(|run| run.seek(table, 0, 0));
            let mut cursors = cursors.collect::<Result<Vec<TableCursor>>>()?;
            let mut terms = Vec::from_iter(cursors.iter().map(|cursor| cursor.get_entry().term));
            writer.write_table(table, || {
                let index = find_first_minimum(&terms);
                let mut entry = cursors[index].get_entry();
                if entry.term == END_TERM {
                    return Ok(None);
                }
                if table == Table::Request {
                    entry.qualifier = key_index_maps[index][entry.qualifier as usize];
                }
                cursors[index].advance()?;
                terms[index] = cursors[index].get_entry().term;
                Ok(Some(entry))
            })?;
        }
        writer.finish(runs.iter().flat_map(|run| run.footer.placeholders.0.clone()).collect())
    }

    #[inline]
    pub fn check_cancellation(&self) -> Result<()> {
        match self.is_cancelled.load(Ordering::Relaxed) {
            true => Err(StorageError::from_io(
                "finish",
                "an archive index",
                io::ErrorKind::Interrupted.into(),
            )),
            false => Ok(()),
        }
    }

    /// Indexes the one chunk of `chunks`, whose records start in `starts`. The run has all its filters loaded.
    pub fn build_chunk_run(&self, chunks: Range<u64>, starts: Range<u64>) -> Result<Run> {
        let start = starts.start;
        self.checksums.verify_range(starts.clone())?;
        let mut entries = ChunkEntries::scan_records(self.segments, &self.hasher, starts)?;
        let last_range = entries.last_range.clone();
        let checksum = self.segments.read_unverified(last_range.start, 4)?;
        let zones = &entries.tables[Table::Zone as usize];
        let coverage = Coverage {
            chunks,
            range: start..last_range.end,
            min_time_ms: zones.iter().map(|zone| zone.offset).min().unwrap_or(u64::MAX),
            max_time_ms: zones.iter().map(|zone| zone.qualifier).max().unwrap_or(0),
            last_record: (last_range.start, checksum.try_into().expect("4 bytes were read")),
        };
        let binding_counts = entries.binding_counts.into_iter().collect();
        let key_indices = number_keys(&binding_counts);
        for entry in &mut entries.tables[Table::Request as usize] {
            entry.qualifier = key_indices[&entry.qualifier];
        }
        let mut writer = RunWriter::create(self, coverage, binding_counts)?;
        for (table, mut entries) in Table::ALL.into_iter().zip(entries.tables) {
            // The entries are in offset order, and this sort is stable.
            entries.sort_by_key(|entry| entry.term);
            let mut entries = entries.into_iter();
            writer.write_table(table, || Ok(entries.next()))?;
        }
        writer.finish(entries.placeholders)
    }
}

impl TermHasher {
    /// Returns the term of `binding` in `table`, if that lists it.
    pub fn compute_term(&self, table: Table, binding: &BindingRecord) -> Option<u64> {
        Some(match table {
            Table::Request => self.compute_request_term(binding.team_id, &binding.request_id),
            Table::Digest => self.compute_digest_term(&binding.message_digest),
            Table::Leaf => compute_leaf_term(binding.leaf_index, binding.key_id),
            Table::Key => compute_id_term(binding.key_id),
            Table::Team => compute_id_term(binding.team_id.into()),
            Table::Credential => compute_id_term(binding.attribution.as_ref()?.credential_id),
            Table::Zone => return None,
        })
    }
}

impl ChunkEntries {
    /// Returns the entries of the records that start in `starts`.
    pub fn scan_records(
        segments: &Segments,
        hasher: &TermHasher,
        starts: Range<u64>,
    ) -> Result<Self> {
        let mut entries = Self { last_range: starts.start..starts.start, ..Self::default() };
        _ = segments.scan_records(starts, |range, record| {
            entries.add_zone_record(range.start, record.get_time_ms());
            match record {
                ArchiveRecord::Binding(binding) => {
                    entries.add_binding(hasher, range.start, &binding)
                }
                ArchiveRecord::Blob { .. } => {}
                ArchiveRecord::Placeholder(requests) => {
                    entries.placeholders.push(Placeholder { range: range.clone(), requests })
                }
            }
            entries.last_range = range;
            ControlFlow::Continue(())
        })?;
        Ok(entries)
    }

    fn add_zone_record(&mut self, offset: u64, time_ms: Option<u64>) {
        let zones = &mut self.tables[Table::Zone as usize];
        if zones.last().is_none_or(|zone| zone.term / ZONE_LEN != offset / ZONE_LEN) {
            zones.push(Entry { term: offset, offset: u64::MAX, qualifier: 0 });
        }
        if let (Some(zone), Some(time_ms)) = (zones.last_mut(), time_ms) {
            (zone.offset, zone.qualifier) = (zone.offset.min(time_ms), zone.qualifier.max(time_ms));
        }
    }

    fn add_binding(&mut self, hasher: &TermHasher, offset: u64, binding: &BindingRecord) {
        *self.binding_counts.entry(binding.key_id).or_default() += 1;
        for table in Table::ALL {
            let Some(term) = hasher.compute_term(table, binding) else { continue };
            let qualifier = match table {
                Table::Request => binding.key_id,
                Table::Key => binding.team_id.into(),
                _ => 0,
            };
            match table {
                Table::Key | Table::Team | Table::Credential => {
                    self.add_posting(table, term, offset, qualifier)
                }
                _ => self.tables[table as usize].push(Entry { term, offset, qualifier }),
            }
        }
    }

    fn add_posting(&mut self, table: Table, term: u64, offset: u64, qualifier: u64) {
        let latest = self.latest_postings.entry((table as u8, term, qualifier)).or_insert(offset);
        if *latest == offset || offset >= *latest + WINDOW_LEN {
            *latest = offset;
            self.tables[table as usize].push(Entry { term, offset, qualifier });
        }
    }
}

impl<'a> RunWriter<'a> {
    pub fn create(
        builder: &'a Builder<'a>,
        coverage: Coverage,
        binding_counts: BTreeMap<u64, u64>,
    ) -> Result<Self> {
        let name = format_file_name(&coverage.chunks);
        let output = RunFileWriter::create(builder.segments.file_system.clone(), &name)?;
        let filters = binding_counts.values().copied().map(FilterBuffer::new).collect();
        Ok(Self {
            builder,
            output,
            tables: Default::default(),
            filters,
            binding_counts,
            coverage,
            requests_hash: 0,
        })
    }

    pub fn write_table(
        &mut self,
        table: Table,
        mut read_entry: impl FnMut() -> Result<Option<Entry>>,
    ) -> Result<()> {
        let mut writer = TableWriter::new(&mut self.output);
        while let Some(entry) = read_entry()? {
            self.builder.check_cancellation()?;
            if table == Table::Request {
                self.filters[entry.qualifier as usize].insert_term(entry.term);
                let hash = [entry.offset, entry.qualifier].into_iter().fold(entry.term, mix_bits);
                self.requests_hash = self.requests_hash.wrapping_add(hash);
            }
            writer.append_entry(entry)?;
        }
        self.tables[table as usize] = writer.finish()?;
        Ok(())
    }

    pub fn finish(mut self, placeholders: Vec<Placeholder>) -> Result<Run> {
        let (mut keys, mut filters) = (Vec::new(), HashMap::default());
        for ((key_id, binding_count), buffer) in self.binding_counts.into_iter().zip(self.filters) {
            let filter = buffer.finish();
            let filter_position = self.output.append_bytes(filter.as_bytes())?;
            keys.push(KeySummary { key_id, binding_count, filter_position });
            filters.insert(key_id, filter);
        }
        let hash_key = self.builder.hasher.get_key();
        let footer = Footer {
            hash_key,
            coverage: self.coverage,
            tables: self.tables,
            keys,
            placeholders: Appended(placeholders),
            requests_hash: Appended(self.requests_hash),
        };
        let footer_bytes = leafsign_protocol::encode(&footer);
        let run = Run::new(self.output.finish(&footer_bytes)?, footer, &footer_bytes);
        Ok(Run { filters: filters.into(), ..run })
    }
}

/// Returns the longest aligned ranges that fill `chunks`, as merges leave them.
pub fn split_chunks(mut chunks: Range<u64>, max_count: u64) -> Vec<Range<u64>> {
    Vec::from_iter(std::iter::from_fn(|| {
        let Range { start, end } = chunks;
        let counts = (0..).map(|level| MERGE_FAN_IN.pow(level)).take_while(|count| {
            *count <= max_count && start.is_multiple_of(*count) && start + count <= end
        });
        chunks.start += counts.last()?;
        Some(start..chunks.start)
    }))
}

/// Returns the index that each key has in the run's footer.
fn number_keys(binding_counts: &BTreeMap<u64, u64>) -> HashMap<u64, u64> {
    binding_counts.keys().copied().zip(0..).collect()
}

/// Among equal terms the earlier run has the lower offsets, so the first minimum keeps the order.
fn find_first_minimum(terms: &[u64]) -> usize {
    let mut minimum = (0, terms[0]);
    for candidate in terms.iter().copied().enumerate().skip(1) {
        minimum = std::hint::select_unpredictable(candidate.1 < minimum.1, candidate, minimum);
    }
    minimum.0
}
