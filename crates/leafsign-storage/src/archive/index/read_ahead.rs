//! Starts the disk reads of many retries at once.
//!
//! A retry of an old request needs three dependent reads: a fence page, an entry page and its
//! record. One after the other, those of a batch would stop the applier for hundreds of milliseconds.

use super::terms::{Table, mix_bits};
use super::{BINDING_READ_LEN, RequestIndex};
use crate::Result;

impl RequestIndex {
    /// Reads ahead for the requests of the last `prefetch_requests` that a closed chunk may contain.
    pub fn read_ahead(&mut self) {
        // The lookups meet the same error, and report it.
        let _ = self.try_read_ahead();
    }

    fn try_read_ahead(&mut self) -> Result<()> {
        self.runs.iter_mut().for_each(|view| view.found_offsets.clear());
        let mut requests = std::mem::take(&mut self.possible_retries);
        requests.retain(|&(term, key_id)| {
            self.offset_cache.find_offset(mix_bits(term, key_id)).is_none()
        });
        // A lone request has no reads to overlap.
        if requests.len() < 2 {
            return Ok(());
        }
        let mut lookups = Vec::new();
        for (term, key_id) in requests {
            for index in 0..self.count_searched_runs(mix_bits(term, key_id)) {
                if self.may_run_contain(index, term, key_id)? {
                    self.runs[index].run.prefetch_fences(Table::Request, term);
                    lookups.push((index, term, key_id));
                }
            }
        }
        for &(index, term, _) in &lookups {
            self.runs[index].run.prefetch_entries(Table::Request, term)?;
        }
        for (index, term, key_id) in lookups {
            let offsets = self.find_run_offsets(index, term, key_id)?;
            for &offset in &offsets {
                self.catalog.segments.prefetch_records(offset..offset + BINDING_READ_LEN as u64);
            }
            self.runs[index].found_offsets.insert((term, key_id), offsets);
        }
        Ok(())
    }
}
