//! Compares the indexes with the blocks of the unanchored prefix, once those have their hashes.
//!
//! An index that was built from a misplaced block hides the bindings that the block overwrote.

use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use super::block_hashes::InstalledHashes;
use super::index::builder::ChunkEntries;
use super::index::terms::{END_TERM, Entry, Table, TermHasher, ZONE_LEN, mix_bits};
use super::index::{RequestIndex, Run};
use crate::{Archive, ArchiveReader, ArchiveRecord, Result, StorageError};

/// The position of the comparison.
#[derive(Clone, Default)]
pub struct IndexCheck {
    /// The end of the runs that agree with their records.
    checked_end: u64,
    run_check: Option<RunCheck>,
    /// A run that contradicts its records.
    wrong_run: Option<Arc<Run>>,
}

/// The result of [`ArchiveReader::check_index`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum IndexCheckStep {
    Advanced,
    /// [`Archive::finish_index_check`] is due.
    Finished,
    /// A record or a run needs a repair first.
    Damaged,
    /// The record at `offset` has a placeholder, whose request only an unverified index supplies.
    Lost {
        offset: u64,
    },
}

#[derive(Clone)]
struct RunCheck {
    run: Arc<Run>,
    /// The start of the next chunk.
    offset: u64,
    table_count: usize,
    /// The sum of the hashes of the records' entries, minus that of the run's.
    difference: u64,
}

impl fmt::Debug for IndexCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("IndexCheck");
        fields.field("checked_end", &self.checked_end).finish_non_exhaustive()
    }
}

impl ArchiveReader {
    /// Reads one chunk of records, or one table of a run.
    pub fn check_index(&self, check: &mut IndexCheck) -> Result<IndexCheckStep> {
        let Some(installed) = self.get_installed_hashes() else {
            return Ok(IndexCheckStep::Finished);
        };
        match self.advance_check(check, &installed) {
            Err(StorageError::DamagedRecord { offset, .. }) if !self.is_lost(offset) => {
                Ok(IndexCheckStep::Damaged)
            }
            Err(StorageError::DamagedRecord { offset, .. }) if !installed.is_accepted => {
                Ok(IndexCheckStep::Lost { offset })
            }
            // An operator has accepted that the index may lack the lost requests.
            Err(StorageError::DamagedRecord { .. }) => Ok(match check.run_check.take() {
                Some(RunCheck { run, .. }) => {
                    check.checked_end = run.get_coverage().range.end;
                    IndexCheckStep::Advanced
                }
                None => IndexCheckStep::Finished,
            }),
            // A worker rebuilds the run.
            Err(StorageError::Corrupt { .. }) => {
                self.catalog.notify_workers();
                check.run_check = None;
                Ok(IndexCheckStep::Damaged)
            }
            result => result,
        }
    }

    fn advance_check(
        &self,
        check: &mut IndexCheck,
        installed: &InstalledHashes,
    ) -> Result<IndexCheckStep> {
        let prefix_len = installed.hashes.get_layout().get_prefix_len();
        if check.wrong_run.is_some() || check.checked_end >= prefix_len {
            return Ok(IndexCheckStep::Finished);
        }
        if check.run_check.is_none() {
            check.run_check = self.find_unchecked_run(check.checked_end).map(|run| {
                let offset = run.get_coverage().range.start;
                RunCheck { run, offset, table_count: 0, difference: 0 }
            });
        }
        let Some(run_check) = &mut check.run_check else {
            // The last step indexes these records again.
            let flow = (self.catalog.segments).scan_records(
                check.checked_end..prefix_len,
                |_, record| match record {
                    ArchiveRecord::Placeholder(_) => ControlFlow::Break(()),
                    _ => ControlFlow::Continue(()),
                },
            )?;
            return match flow {
                ControlFlow::Break(offset) => Err(self.report_placeholder(offset)),
                ControlFlow::Continue(_) => Ok(IndexCheckStep::Finished),
            };
        };
        let run = run_check.run.clone();
        let end = run.get_coverage().range.end.min(prefix_len);
        if run_check.offset < end {
            self.add_chunk_entries(run_check, prefix_len)?;
        } else if let Some(&table) = Table::ALL.get(run_check.table_count) {
            run_check.difference =
                run_check.difference.wrapping_sub(sum_table(&run, table, prefix_len)?);
            run_check.table_count += 1;
        } else {
            match (run_check.offset, run_check.difference) == (end, 0) {
                true => check.checked_end = end,
                false => check.wrong_run = Some(run),
            }
            check.run_check = None;
        }
        Ok(IndexCheckStep::Advanced)
    }

    fn add_chunk_entries(&self, run_check: &mut RunCheck, prefix_len: u64) -> Result<()> {
        let (segments, start) = (&self.catalog.segments, run_check.offset);
        let starts = start..prefix_len.min(start + segments.get_chunk_len());
        let hasher = TermHasher::new(&run_check.run.footer.hash_key);
        let entries = ChunkEntries::scan_records(segments, &hasher, starts)?;
        if let Some(placeholder) = entries.placeholders.first() {
            return Err(self.report_placeholder(placeholder.range.start));
        }
        for (table, entries) in Table::ALL.into_iter().zip(&entries.tables) {
            let hashes = entries.iter().map(|entry| compute_entry_hash(table, *entry, prefix_len));
            run_check.difference = hashes.fold(run_check.difference, u64::wrapping_add);
        }
        run_check.offset = entries.last_range.end;
        Ok(())
    }

    fn find_unchecked_run(&self, checked_end: u64) -> Option<Arc<Run>> {
        self.catalog.list_runs().into_iter().find(|run| run.get_coverage().range.end > checked_end)
    }
}

impl Archive {
    /// Indexes the records after the runs again, and those from a wrong run on, which can take as
    /// long as [`Self::open`]. Unless [`Self::is_prefix_verified`] then holds, `check` continues.
    pub fn finish_index_check(&mut self, check: &mut IndexCheck) -> Result<()> {
        self.flush()?;
        let (catalog, index) = (self.reader.catalog.clone(), self.index.get_mut());
        let Some(installed) = self.reader.get_installed_hashes() else { return Ok(()) };
        index.stop_workers();
        // The check has not seen these.
        catalog.remove_detached_runs(installed.hashes.get_layout().get_prefix_len())?;
        // A worker may have built this run from bytes that it read before the installation.
        let has_unchecked_run = check.checked_end < installed.hashes.get_layout().get_prefix_len()
            && self.reader.find_unchecked_run(check.checked_end).is_some();
        if let Some(wrong_run) = check.wrong_run.take() {
            let offset = wrong_run.get_coverage().range.start;
            tracing::warn!(offset, "indexing the archive again: its index contradicts its records");
            // A merge may have replaced the run.
            let run = self.reader.find_unchecked_run(offset);
            check.checked_end = run.map_or(offset, |run| run.get_coverage().range.start);
            catalog.remove_run_file(offset)?;
        }
        *index = RequestIndex::open(catalog.clone(), &self.options, &self.writer)?;
        let installed = InstalledHashes { is_index_verified: !has_unchecked_run, ..installed };
        catalog.segments.set_installed_hashes(Some(installed));
        Ok(())
    }
}

fn sum_table(run: &Run, table: Table, prefix_len: u64) -> Result<u64> {
    let (mut cursor, mut sum) = (run.seek(table, 0, 0)?, 0u64);
    while let mut entry = cursor.get_entry()
        && entry.term != END_TERM
    {
        if table == Table::Request {
            entry.qualifier = run.footer.keys[entry.qualifier as usize].key_id;
        }
        sum = sum.wrapping_add(compute_entry_hash(table, entry, prefix_len));
        cursor.advance()?;
    }
    Ok(sum)
}

/// Returns 0 for an entry that depends on a record after the prefix.
fn compute_entry_hash(table: Table, entry: Entry, prefix_len: u64) -> u64 {
    let is_in_prefix = match table {
        Table::Zone => entry.term / ZONE_LEN < prefix_len / ZONE_LEN,
        _ => entry.offset < prefix_len,
    };
    let fields = [entry.term, entry.offset, entry.qualifier];
    if is_in_prefix { fields.into_iter().fold(table as u64 + 1, mix_bits) } else { 0 }
}
