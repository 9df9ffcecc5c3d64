//! A *partition*: for one range of the request hash, the run of each binding in the full runs.
//!
//! It holds only a fingerprint of each request, so a match is a candidate that the run then decides.
//! Entries are sorted by key first, so one aligned page answers a lookup, and a key's pages are adjacent.

use std::hash::Hasher;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use bytes::BufMut;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub use super::page::PartitionEntry;
use super::page::{
    BLOCK_HEADER_LEN, Blocks, Excerpt, MAX_VALUE_WIDTH, PADDING_LEN, PAGE_LEN, PAYLOAD_LEN,
};
use super::run_file::{FILE_HEADER_LEN, FrameReader, RunFile, RunFileWriter};
use super::terms::{HASH_BITS, REMAINDER_BITS, mix_bits};
use crate::archive::frame::HEADER_LEN;
use crate::error::ensure_argument;
use crate::{FileSystem, Result, StorageError};

const FILE_PREFIX: &str = "archive-index-partition-";
/// With 10^9 bindings of one key, one new request in 4,400 matches a fingerprint.
pub const FINGERPRINT_BITS: u32 = 42;
pub const FINGERPRINT_MASK: u64 = (1 << FINGERPRINT_BITS) - 1;
/// A packed value has a delta and a run's index.
pub const MAX_RUN_COUNT: usize = 1 << (MAX_VALUE_WIDTH - FINGERPRINT_BITS as usize);
pub const MAX_DEPTH: u32 = 16;
const MAX_BLOCKS_LEN: usize = PAYLOAD_LEN - PADDING_LEN;
const ENTRIES_PER_BLOCK: usize = 64;

/// The fingerprints whose upper `depth` bits are `number`.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct HashRange {
    pub depth: u32,
    pub number: u64,
}

pub struct Partition {
    pub file: RunFile,
    pub range: HashRange,
    /// The `Run::id` of each run whose bindings it lists, by the run's index.
    pub run_ids: Vec<u64>,
    /// The first sort key of each page.
    fences: Vec<[u8; 8]>,
    id: OnceLock<u64>,
}

#[derive(Serialize, Deserialize)]
struct Footer {
    run_ids: Vec<u64>,
    page_count: u64,
}

/// Writes a frame that aligns the pages, the pages, their fences and the footer.
///
/// A page holds blocks. Each has entries of one key group, as bit-packed pairs of a delta and a run's index.
pub struct PartitionWriter {
    output: RunFileWriter,
    range: HashRange,
    run_ids: Vec<u64>,
    fences: Vec<[u8; 8]>,
    page: Vec<u8>,
    block: Vec<PartitionEntry>,
}

impl HashRange {
    pub fn get_fingerprints(self) -> RangeInclusive<u64> {
        let start = self.number << (FINGERPRINT_BITS - self.depth);
        start..=start | FINGERPRINT_MASK >> self.depth
    }

    /// Returns the request terms that have these fingerprints.
    pub fn get_terms(self) -> RangeInclusive<u64> {
        let shift = HASH_BITS + REMAINDER_BITS - self.depth;
        self.number << shift..=((self.number + 1) << shift) - 1
    }

    pub fn format_file_name(self) -> String {
        format!("{FILE_PREFIX}{:02}-{:05}", self.depth, self.number)
    }

    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (depth, number) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
        let range = Self { depth: depth.parse().ok()?, number: number.parse().ok()? };
        let is_valid = range.depth <= MAX_DEPTH && range.number >> range.depth == 0;
        (is_valid && name == range.format_file_name()).then_some(range)
    }
}

impl Partition {
    pub fn open(file_system: &dyn FileSystem, range: HashRange) -> Result<Self> {
        let name = range.format_file_name();
        let (file, footer) = RunFile::open(file_system, &name)?;
        let Footer { run_ids, page_count } = leafsign_protocol::decode(&footer)
            .map_err(|error| StorageError::from_corruption(&name, error))?;
        let mut fences = vec![[0; 8]; page_count as usize];
        file.read_bytes(locate_page(fences.len()), fences.as_flattened_mut())?;
        Ok(Self { file, range, run_ids, fences, id: OnceLock::new() })
    }

    /// Returns a hash of what determines the pages: the range, the runs and the fences.
    pub fn get_id(&self) -> u64 {
        *self.id.get_or_init(|| {
            let mut hasher = SipHasher13::new();
            hasher.write(&leafsign_protocol::encode(&(self.range, &self.run_ids)));
            hasher.write(self.fences.as_flattened());
            hasher.finish()
        })
    }

    pub fn get_fences_start(&self) -> u64 {
        locate_page(self.fences.len())
    }

    pub fn get_fences_len(&self) -> u64 {
        self.fences.as_flattened().len() as u64
    }

    /// Starts the disk read of [`Self::find_entries`].
    pub fn prefetch_page(&self, sort_key: u64) {
        let positions = self.locate_pages(&(sort_key..=sort_key));
        if !positions.is_empty() {
            self.prefetch_local_page(positions.start);
        }
    }

    /// Starts the disk read of the page at `position`, unless that would fetch it.
    pub fn prefetch_local_page(&self, position: u64) {
        if self.file.has_range(&(position..position.saturating_add(PAGE_LEN))) {
            self.file.prefetch_frame(position);
        }
    }

    /// Passes the entries with `sort_key` to `visit`. Of a page that is not fetched, it needs only an excerpt.
    pub fn find_entries(
        &self,
        sort_key: u64,
        mut visit: impl FnMut(PartitionEntry) -> Result<()>,
    ) -> Result<()> {
        let sort_keys = sort_key..=sort_key;
        let positions = self.locate_pages(&sort_keys);
        if self.file.has_range(&positions) {
            return self.scan_entries(sort_keys, visit);
        }
        for position in positions.step_by(PAGE_LEN as usize) {
            let page = position..position + PAGE_LEN;
            if self.file.has_range(&page) {
                self.scan_pages(page, &sort_keys, &mut visit)?;
            } else {
                let encoded = self.file.read_excerpt(position, sort_key)?;
                self.verify_excerpt(&encoded, position, sort_key)?
                    .scan_entries(&sort_keys, &mut visit)?;
            }
        }
        Ok(())
    }

    /// Passes the entries with `sort_keys` to `visit`, in order.
    pub fn scan_entries(
        &self,
        sort_keys: RangeInclusive<u64>,
        mut visit: impl FnMut(PartitionEntry) -> Result<()>,
    ) -> Result<()> {
        self.scan_pages(self.locate_pages(&sort_keys), &sort_keys, &mut visit)
    }

    /// Returns what another archive's lookup of `sort_key` needs of the page at `position`. That archive
    /// verifies it.
    pub fn read_excerpt(&self, position: u64, sort_key: u64) -> Result<Vec<u8>> {
        let is_page = position.is_multiple_of(PAGE_LEN)
            && (locate_page(0)..self.get_fences_start()).contains(&position);
        ensure_argument!(is_page, "{} has no page at position {position}", self.file.name);
        let page = self.file.read_unverified(position..position + PAGE_LEN)?;
        Ok(Excerpt::encode(&page, compute_index_width(&self.run_ids), sort_key))
    }

    /// Passes the entries with `sort_keys` in the pages at `positions` to `visit`, in order.
    pub fn scan_pages(
        &self,
        positions: Range<u64>,
        sort_keys: &RangeInclusive<u64>,
        visit: &mut impl FnMut(PartitionEntry) -> Result<()>,
    ) -> Result<()> {
        let mut frames = FrameReader::with_long_reads(&self.file, positions);
        let index_width = compute_index_width(&self.run_ids);
        while let Some(bytes) = frames.read_frame()? {
            Blocks { bytes, index_width }.scan_entries(sort_keys, visit)?;
        }
        Ok(())
    }

    fn verify_excerpt<'a>(
        &self,
        encoded: &'a [u8],
        position: u64,
        sort_key: u64,
    ) -> Result<Blocks<'a>> {
        let fence = u64::from_le_bytes(self.fences[(position / PAGE_LEN - 1) as usize]);
        let excerpt = Excerpt::decode(encoded, compute_index_width(&self.run_ids));
        let excerpt = excerpt.filter(|it| {
            self.file.unmask_checksum(it.stored_checksum, position) == it.computed_checksum
        });
        excerpt.and_then(|it| it.find_blocks(fence, sort_key)).ok_or_else(|| {
            self.file
                .report_damage(format!("an excerpt of the page at position {position} is invalid"))
        })
    }

    /// Returns the part of the file that holds `sort_keys`. Equal ones can fill several pages.
    pub fn locate_pages(&self, sort_keys: &RangeInclusive<u64>) -> Range<u64> {
        let before_count =
            self.fences.partition_point(|it| u64::from_le_bytes(*it) < *sort_keys.start());
        let later_fences = self.fences[before_count..].iter();
        let inner = later_fences.take_while(|it| u64::from_le_bytes(**it) <= *sort_keys.end());
        locate_page(before_count.saturating_sub(1))..locate_page(before_count + inner.count())
    }
}

impl PartitionWriter {
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        range: HashRange,
        run_ids: Vec<u64>,
    ) -> Result<Self> {
        let run_count = run_ids.len();
        assert!(run_count <= MAX_RUN_COUNT, "run_count {run_count} exceeds {MAX_RUN_COUNT}");
        let mut output = RunFileWriter::create(file_system, &range.format_file_name())?;
        let padding_len = (PAGE_LEN - FILE_HEADER_LEN) as usize - HEADER_LEN;
        output.append_frame(|output| output.put_bytes(0, padding_len))?;
        Ok(Self { output, range, run_ids, fences: Vec::new(), page: Vec::new(), block: Vec::new() })
    }

    /// Appends `entry`, whose sort key must not be less than the previous one.
    #[inline]
    pub fn append_entry(&mut self, entry: PartitionEntry) -> Result<()> {
        while let Some(first) = self.block.first()
            && (self.block.len() == ENTRIES_PER_BLOCK
                || (first.sort_key ^ entry.sort_key) > FINGERPRINT_MASK)
        {
            self.write_block()?;
        }
        self.block.push(entry);
        Ok(())
    }

    /// Makes the file durable under its final name, in the place of any file of its range.
    pub fn finish(mut self) -> Result<Partition> {
        while !self.block.is_empty() {
            self.write_block()?;
        }
        self.write_page()?;
        let Self { mut output, range, run_ids, fences, .. } = self;
        assert_eq!(output.append_bytes(fences.as_flattened())?, locate_page(fences.len()));
        let footer = Footer { run_ids, page_count: fences.len() as u64 };
        let file = output.finish(&leafsign_protocol::encode(&footer))?;
        Ok(Partition { file, range, run_ids: footer.run_ids, fences, id: OnceLock::new() })
    }

    /// Moves the first entries of `block` that fit to the page, or else writes the page.
    fn write_block(&mut self) -> Result<()> {
        let deltas = self.block.windows(2).map(|pair| pair[1].sort_key - pair[0].sort_key);
        let delta_width = 64 - deltas.fold(0, |bits, delta| bits | delta).leading_zeros() as usize;
        assert!(delta_width <= FINGERPRINT_BITS as usize, "the entries of a block are not sorted");
        let index_width = compute_index_width(&self.run_ids);
        let (width, start) = (delta_width + index_width, self.page.len() + BLOCK_HEADER_LEN);
        let count = self.block.len().min(8 * MAX_BLOCKS_LEN.saturating_sub(start) / width);
        if count == 0 {
            return self.write_page();
        }
        let mut previous_key = self.block[0].sort_key;
        if self.page.is_empty() {
            self.fences.push(previous_key.to_le_bytes());
        }
        self.page.extend([count as u8, delta_width as u8]);
        self.page.put_u64_le(previous_key);
        let end = start + (count * width).div_ceil(8);
        self.page.resize(end + 8, 0);
        let mut pending = 0;
        for (index, PartitionEntry { sort_key, run_index }) in self.block.drain(..count).enumerate()
        {
            let delta = sort_key - std::mem::replace(&mut previous_key, sort_key);
            let (position, shift) = (start + index * width / 8, index * width % 8);
            pending |= (delta << index_width | run_index as u64) << shift;
            self.page[position..position + 8].copy_from_slice(&u64::to_le_bytes(pending));
            pending >>= (shift + width) & !7;
        }
        self.page.truncate(end);
        Ok(())
    }

    fn write_page(&mut self) -> Result<()> {
        if !self.page.is_empty() {
            self.page.resize(PAYLOAD_LEN, 0);
            self.output.append_frame(|output| output.put_slice(&self.page))?;
            self.page.clear();
        }
        Ok(())
    }
}

/// Returns the upper bits of a request's `term`, so fingerprints ascend with terms.
pub fn compute_fingerprint(term: u64) -> u64 {
    term >> (HASH_BITS + REMAINDER_BITS - FINGERPRINT_BITS)
}

/// Returns the lowest sort key of `key_id`. Keys that share one only cause false matches.
pub fn compute_key_group(key_id: u64) -> u64 {
    mix_bits(0, key_id) & !FINGERPRINT_MASK
}

pub fn compute_sort_key(term: u64, key_id: u64) -> u64 {
    compute_key_group(key_id) | compute_fingerprint(term)
}

fn locate_page(index: usize) -> u64 {
    (1 + index as u64) * PAGE_LEN
}

/// Returns the bits of a run's index, which are at least 1.
fn compute_index_width(run_ids: &[u64]) -> usize {
    run_ids.len().max(2).next_power_of_two().ilog2() as usize
}

/// Rewrites the partition `name` without half of its entries, as a merge with altered memory could.
#[cfg(test)]
pub fn remove_partition_entries(file_system: Arc<dyn FileSystem>, name: &str) {
    let range = HashRange::parse_file_name(name).unwrap();
    let partition = Partition::open(&*file_system, range).unwrap();
    let mut writer =
        PartitionWriter::create(file_system, range, partition.run_ids.clone()).unwrap();
    let copy_entry = |it: PartitionEntry| {
        if it.sort_key.is_multiple_of(2) { writer.append_entry(it) } else { Ok(()) }
    };
    partition.scan_entries(0..=u64::MAX, copy_entry).unwrap();
    writer.finish().unwrap();
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::MemoryFileSystem;

    const WHOLE_RANGE: HashRange = HashRange { depth: 0, number: 0 };

    fn write_partition(entries: &mut [PartitionEntry], run_count: usize) -> Partition {
        entries.sort_unstable();
        let disk = Arc::new(MemoryFileSystem::new());
        let mut writer =
            PartitionWriter::create(disk.clone(), WHOLE_RANGE, vec![0; run_count]).unwrap();
        entries.iter().for_each(|entry| writer.append_entry(*entry).unwrap());
        writer.finish().unwrap();
        Partition::open(&*disk, WHOLE_RANGE).unwrap()
    }

    /// Returns the entries with `sort_key` that the excerpts of its pages have.
    fn find_in_excerpts(partition: &Partition, sort_key: u64) -> Result<Vec<PartitionEntry>> {
        let (sort_keys, mut found) = (sort_key..=sort_key, Vec::new());
        for position in partition.locate_pages(&sort_keys).step_by(PAGE_LEN as usize) {
            let excerpt = partition.read_excerpt(position, sort_key)?;
            let blocks = partition.verify_excerpt(&excerpt, position, sort_key)?;
            blocks.scan_entries(&sort_keys, &mut |entry| {
                found.push(entry);
                Ok(())
            })?;
        }
        Ok(found)
    }

    fn create_random_entries(count: usize) -> Vec<PartitionEntry> {
        let mut rng = fastrand::Rng::with_seed(1);
        let generate_entry = |_| PartitionEntry {
            sort_key: rng.u64(..=FINGERPRINT_MASK >> 12),
            run_index: rng.usize(..112),
        };
        (0..count).map(generate_entry).collect()
    }

    #[test]
    fn rejects_an_excerpt_with_any_flipped_bit_or_of_another_length() {
        let mut entries = create_random_entries(5000);
        let partition = write_partition(&mut entries, 112);
        let sort_key = entries[2000].sort_key;
        assert_eq!(find_in_excerpts(&partition, sort_key).unwrap(), [entries[2000]]);
        let position = partition.locate_pages(&(sort_key..=sort_key)).start;
        let intact = partition.read_excerpt(position, sort_key).unwrap();
        assert!(intact.len() < 300, "the excerpt has {} bytes", intact.len());
        for bit in 0..8 * intact.len() {
            let mut excerpt = intact.clone();
            excerpt[bit / 8] ^= 1 << (bit % 8);
            assert!(partition.verify_excerpt(&excerpt, position, sort_key).is_err(), "bit {bit}");
            assert!(partition.verify_excerpt(&intact[..bit / 8], position, sort_key).is_err());
        }
    }

    /// Each has a valid checksum. A source whose memory alters the probe would send one.
    #[test]
    fn finds_the_entry_or_rejects_the_excerpt_of_another_sort_key_or_page() {
        let mut entries = create_random_entries(3000);
        let partition = write_partition(&mut entries, 112);
        let locate_entry = |it: &PartitionEntry| {
            partition.locate_pages(&(it.sort_key..=it.sort_key)).end - PAGE_LEN
        };
        let excerpts = entries
            .iter()
            .step_by(7)
            .map(|it| partition.read_excerpt(locate_entry(it), it.sort_key));
        let (excerpts, mut accepted_count) = (excerpts.collect::<Result<Vec<_>>>().unwrap(), 0);
        for entry in entries.iter().step_by(8) {
            for excerpt in &excerpts {
                let result = partition.verify_excerpt(excerpt, locate_entry(entry), entry.sort_key);
                let (Ok(blocks), mut is_found) = (result, false) else { continue };
                let mut visit = |found| {
                    is_found |= found == *entry;
                    Ok(())
                };
                blocks.scan_entries(&(entry.sort_key..=entry.sort_key), &mut visit).unwrap();
                assert!(is_found, "an accepted excerpt lacks {entry:?}");
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 1000, "{accepted_count} excerpts were accepted");
    }

    /// The density is that of a key with 7 x 10^8 bindings, in a ledger of 112 full runs.
    #[test]
    fn takes_about_three_bytes_per_entry() {
        let count = 700_000_000 >> 12;
        let mut entries = create_random_entries(count);
        let entry_len = write_partition(&mut entries, 112).file.get_len() as f64 / count as f64;
        assert!((2.8..3.1).contains(&entry_len), "{entry_len} bytes per entry");
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// A large `shift` makes equal sort keys fill several pages.
        #[test]
        fn scans_like_a_sorted_list(
            seed: u64,
            count in prop_oneof![0..200usize, 5000..40_000usize],
            key_count in prop_oneof![1..4u64, 100..5000u64],
            shift in 0..=FINGERPRINT_BITS,
            run_count in prop_oneof![1..4usize, Just(MAX_RUN_COUNT)],
        ) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut generate_entry = || PartitionEntry {
                sort_key: compute_key_group(rng.u64(..key_count)) | rng.u64(..=FINGERPRINT_MASK) >> shift,
                run_index: rng.usize(..run_count),
            };
            let mut entries = Vec::from_iter((0..count).map(|_| generate_entry()));
            let partition = write_partition(&mut entries, run_count);

            let stored = entries.iter().step_by(count / 20 + 1).map(|entry| entry.sort_key);
            let fences = partition.fences.iter().map(|fence| u64::from_le_bytes(*fence));
            let sort_keys = stored.chain(fences).chain((0..20).map(|_| generate_entry().sort_key));
            let group = compute_key_group(0);
            for range in sort_keys.map(|it| it..=it).chain([0..=u64::MAX, group..=group | FINGERPRINT_MASK]) {
                let mut found = Vec::new();
                partition.scan_entries(range.clone(), |entry| {
                    found.push(entry);
                    Ok(())
                })?;
                prop_assert!(entries.iter().filter(|entry| range.contains(&entry.sort_key)).eq(&found));
                if range.start() == range.end() {
                    prop_assert_eq!(find_in_excerpts(&partition, *range.start())?, found);
                }
            }
        }
    }
}
