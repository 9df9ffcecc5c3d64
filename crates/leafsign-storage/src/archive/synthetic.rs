//! Extends a real archive to any age on a small disk, for benchmarks. No replica calls it.
//!
//! The added records are valid blobs of zeros, in sparse files. The added runs have real zones, and
//! real filters of random requests, but list no binding in their tables. The partitions have random requests too.
//! A full run's table of digests has random entries, so that a search reads as many pages as in a real one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use super::frame::{ANCHORED_OVERHEAD_LEN, Anchor};
use super::index::Catalog;
use super::index::builder::{Builder, MERGE_FAN_IN, RunWriter, split_chunks};
use super::index::partition::{PartitionEntry, PartitionWriter, compute_key_group};
use super::index::run::Coverage;
use super::index::terms::{Entry, HASH_BITS, REMAINDER_BITS, Table};
use super::record::{BLOB_PREFIX_LEN, MAX_BLOB_LEN, encode_blob};
use super::segments::Segments;
use super::span_table::Span;
use crate::error::ensure_argument;
use crate::{Archive, Result};

/// No release appends a blob of this kind.
const FILLER_KIND: u8 = 0;
const THREAD_COUNT: usize = 8;
/// Per chunk of a run. Those of a full run fill two pages of fences.
const DIGEST_COUNT: u64 = 32;

/// The history that [`Archive::append_synthetic_history`] adds.
pub struct SyntheticHistory {
    /// The archive's length afterwards, which is rounded up to a chunk.
    pub archive_len: u64,
    /// The random requests that the indexes get, by key ID. They are spread evenly over the runs.
    pub binding_counts: BTreeMap<u64, u64>,
    /// Otherwise the indexes are those that release 0.4.0 has.
    pub has_partitions: bool,
}

/// Identical blobs, of which a whole number fills a chunk.
struct Filler {
    /// The number and the offset of the first chunk that has only these blobs.
    first_chunk: (u64, u64),
    chunk_len: u64,
    record_len: u64,
    /// The bytes before the zeros, for offset 0.
    header: [u8; BLOB_PREFIX_LEN],
}

impl Archive {
    /// Appends `history`, and returns the archive with its indexes merged. The records so far keep
    /// their indexes, so their requests are found. It does not sync the added segments.
    pub fn append_synthetic_history(mut self, history: &SyntheticHistory) -> Result<Self> {
        let filler = self.close_chunk()?;
        let (first_number, start) = filler.first_chunk;
        let archive_len = history.archive_len;
        ensure_argument!(archive_len > start, "archive_len {archive_len} is not above {start}");
        let end_number = first_number + (archive_len - start).div_ceil(filler.chunk_len);
        let (catalog, options) = (self.reader.catalog.clone(), self.options.clone());
        drop(self);

        let builder = Builder {
            segments: &catalog.segments,
            checksums: &catalog.checksums,
            hasher: catalog.get_hasher(),
            is_cancelled: &AtomicBool::new(false),
        };
        let max_chunk_count = options.index.max_run_chunk_count;
        let ranges = split_chunks(first_number..end_number, max_chunk_count);
        // A merge with the real runs would drop random requests, since no table lists them.
        let merged_end = (0..).map(|level| MERGE_FAN_IN.pow(level));
        let merged_end = merged_end.take_while(|it| *it <= end_number.min(max_chunk_count));
        let merged_end = merged_end.last().unwrap_or(1);
        let first_filled = first_number.next_multiple_of(merged_end).min(end_number);
        filler.write_records(&catalog.segments, &(first_number..end_number))?;
        if history.has_partitions {
            catalog.checksums.table.enable_pages();
        }
        filler.write_checksums(&catalog, &(first_number..end_number))?;
        run_in_parallel(&ranges, |chunks| {
            let count_bindings = |total_count: u64, end: u64| {
                let product =
                    u128::from(total_count) * u128::from(end.saturating_sub(first_filled));
                product.checked_div((end_number - first_filled).into()).unwrap_or(0) as u64
            };
            let counts = history.binding_counts.iter().map(|(key_id, count)| {
                (*key_id, count_bindings(*count, chunks.end) - count_bindings(*count, chunks.start))
            });
            filler.write_run(&builder, chunks, counts.filter(|(_, count)| *count > 0).collect())
        })?;

        let file_system = catalog.segments.file_system.clone();
        let mut archive = Self::open(file_system, &options, filler.locate_chunk(end_number))?;
        archive.wait_for_indexes()?;
        if history.has_partitions {
            archive.write_partitions(start, history)?;
            let (file_system, len) = (catalog.segments.file_system.clone(), archive.len());
            drop(archive);
            archive = Self::open(file_system, &options, len)?;
            archive.enable_partitions();
            archive.wait_for_indexes()?;
        }
        Ok(archive)
    }

    /// Writes partitions of random requests for the full runs from `real_len` on. Ordinary merges add the others.
    fn write_partitions(&self, real_len: u64, history: &SyntheticHistory) -> Result<()> {
        let (catalog, set) = (&self.reader.catalog, self.reader.catalog.get_view().partitions);
        let real_count =
            set.full_runs.partition_point(|it| it.get_coverage().range.start < real_len);
        let run_indexes = real_count..set.full_runs.len();
        let mut run_ids = Vec::from_iter(set.full_runs.iter().map(|run| run.id));
        run_ids[..real_count].fill(0);
        let counts = history
            .binding_counts
            .keys()
            .map(|it| (compute_key_group(*it), set.count_bindings(*it)));
        let counts = BTreeMap::from_iter(counts);
        let ranges = Vec::from_iter(set.list_ranges().filter(|_| !run_indexes.is_empty()));
        run_in_parallel(&ranges, |range| {
            let file_system = catalog.segments.file_system.clone();
            let mut writer = PartitionWriter::create(file_system, *range, run_ids.clone())?;
            let (start, last) = range.get_fingerprints().into_inner();
            let mut rng = fastrand::Rng::with_seed(range.number);
            for (key_group, count) in &counts {
                for fingerprint in
                    generate_sorted(&mut rng.fork(), start..last + 1, count >> range.depth)
                {
                    let run_index = rng.usize(run_indexes.clone());
                    writer.append_entry(PartitionEntry {
                        sort_key: key_group | fingerprint,
                        run_index,
                    })?;
                }
            }
            writer.finish().map(drop)
        })
    }

    /// Appends blobs until every record has a run.
    fn close_chunk(&mut self) -> Result<Filler> {
        let chunk_len = self.reader.catalog.segments.get_chunk_len();
        let record_len = chunk_len.min(MAX_BLOB_LEN as u64);
        ensure_argument!(
            chunk_len.is_multiple_of(record_len),
            "chunk_len {chunk_len} is no multiple of {record_len}"
        );
        let zeros = vec![0; record_len as usize - ANCHORED_OVERHEAD_LEN - 1];
        self.set_history_hash(Some([0; 4]));
        let first_chunk = loop {
            self.append_blob(FILLER_KIND, &zeros)?;
            self.wait_for_indexes()?;
            let runs = self.reader.catalog.list_runs();
            let end = runs.last().map(|run| run.get_coverage());
            if let Some(last) = end.filter(|last| last.range.end == self.len()) {
                break (last.chunks.end, last.range.end);
            }
        };
        self.create_sync_job()?.run()?;
        let header = encode_header(0, &zeros);
        Ok(Filler { first_chunk, chunk_len, record_len, header })
    }
}

impl Filler {
    fn locate_chunk(&self, number: u64) -> u64 {
        self.first_chunk.1 + (number - self.first_chunk.0) * self.chunk_len
    }

    fn list_offsets(&self, chunks: &Range<u64>) -> impl Iterator<Item = u64> {
        let range = self.locate_chunk(chunks.start)..self.locate_chunk(chunks.end);
        range.step_by(self.record_len as usize)
    }

    /// The offset only masks the checksum, and in the same way for every payload.
    fn get_header(&self, offset: u64) -> [u8; BLOB_PREFIX_LEN] {
        let (mut header, [left, right]) =
            (self.header, [0, offset].map(|it| encode_header(it, &[])));
        (0..header.len()).for_each(|index| header[index] ^= left[index] ^ right[index]);
        header
    }

    fn write_records(&self, shared: &Segments, chunks: &Range<u64>) -> Result<()> {
        // Each value keeps its unsynced files open, so this one is replaced regularly.
        let offsets = Vec::from_iter(self.list_offsets(chunks));
        for offsets in offsets.chunks(256) {
            let segments = Segments::new(shared.file_system.clone(), shared.segment_len);
            for &offset in offsets {
                segments.write_at(offset, &self.get_header(offset))?;
                // A zero at its end gives a file its length.
                let zeros = offset + BLOB_PREFIX_LEN as u64..offset + self.record_len;
                let last_offset = (offset + 1).next_multiple_of(segments.segment_len) - 1;
                if zeros.contains(&last_offset) {
                    segments.write_at(last_offset, &[0])?;
                }
            }
        }
        shared.write_at(self.locate_chunk(chunks.end) - 1, &[0])
    }

    /// Each record is one span, so there are half as many as in a real archive.
    fn write_checksums(&self, catalog: &Catalog, chunks: &Range<u64>) -> Result<()> {
        let range = self.locate_chunk(chunks.start)..self.locate_chunk(chunks.end);
        let mut zeros = crc32fast::Hasher::new();
        zeros.update(&vec![0; self.record_len as usize - BLOB_PREFIX_LEN]);
        let spans = self.list_offsets(chunks).map(|start| {
            let mut hasher = crc32fast::Hasher::new();
            hasher.update(&self.get_header(start));
            hasher.combine(&zeros);
            let span = Span { start, len: self.record_len, checksum: hasher.finalize() };
            (span.get_end(), span)
        });
        let table = &catalog.checksums.table;
        table.lock_for_update(range.clone())?.spans.extend(spans);
        catalog.segments.set_flushed_len(range.end);
        table.write_files()
    }

    fn write_run(
        &self,
        builder: &Builder<'_>,
        chunks: &Range<u64>,
        binding_counts: BTreeMap<u64, u64>,
    ) -> Result<()> {
        let range = self.locate_chunk(chunks.start)..self.locate_chunk(chunks.end);
        let last_offset = range.end - self.record_len;
        let checksum = *self.get_header(last_offset).first_chunk().expect("a header has 9 bytes");
        let coverage = Coverage {
            chunks: chunks.clone(),
            range,
            min_time_ms: u64::MAX,
            max_time_ms: 0,
            last_record: (last_offset, checksum),
        };
        let mut writer = RunWriter::create(builder, coverage, binding_counts.clone())?;
        let mut rng = fastrand::Rng::with_seed(chunks.start);
        for (filter, count) in writer.filters.iter_mut().zip(binding_counts.into_values()) {
            let terms = generate_sorted(&mut rng, 0..1 << (HASH_BITS + REMAINDER_BITS), count);
            terms.for_each(|term| filter.insert_term(term));
        }
        for table in Table::ALL {
            let mut entries: Box<dyn Iterator<Item = Entry>> = match table {
                Table::Zone => Box::new(self.list_offsets(chunks).map(|offset| Entry {
                    term: offset,
                    offset: u64::MAX,
                    qualifier: 0,
                })),
                Table::Digest => {
                    let count = DIGEST_COUNT * (chunks.end - chunks.start);
                    let terms = generate_sorted(&mut rng, 0..1 << HASH_BITS, count);
                    Box::new(terms.map(|term| Entry { term, offset: last_offset, qualifier: 0 }))
                }
                _ => Box::new(std::iter::empty()),
            };
            writer.write_table(table, || Ok(entries.next()))?;
        }
        writer.finish(Vec::new()).map(drop)
    }
}

fn encode_header(offset: u64, blob: &[u8]) -> [u8; BLOB_PREFIX_LEN] {
    let mut record = Vec::new();
    encode_blob(&mut record, Some(Anchor { offset, history_hash: [0; 4] }), FILLER_KIND, blob);
    *record.first_chunk().expect("a record has a header")
}

/// Yields `count` ascending values, one at random from each equal part of `range`.
fn generate_sorted(
    rng: &mut fastrand::Rng,
    range: Range<u64>,
    count: u64,
) -> impl Iterator<Item = u64> {
    let step = ((range.end - range.start) / count.max(1)).max(1);
    (0..count).map(move |index| (range.start + index * step + rng.u64(..step)).min(range.end - 1))
}

fn run_in_parallel<T: Sync>(items: &[T], run: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let next_index = AtomicUsize::new(0);
    let take_item = || items.get(next_index.fetch_add(1, Ordering::Relaxed));
    std::thread::scope(|scope| {
        let run_items = || std::iter::from_fn(take_item).try_for_each(&run);
        let threads = Vec::from_iter((0..THREAD_COUNT).map(|_| scope.spawn(run_items)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}
