//! Finds the runs of a view that may hold a request, by the catalog's partitions and filters.

use super::Catalog;
use super::partition::compute_sort_key;
use super::view::{Candidate, IndexView, Probe};
use crate::{Result, StorageError};

impl IndexView {
    /// Starts the disk read of [`Self::list_candidates`].
    pub fn prefetch_candidates(&self, catalog: &Catalog, probe: &Probe) {
        let key_filter = catalog.filters.find_key_filter(probe.key_id);
        if let Some(partition) = &self.select_runs(probe, key_filter.as_deref()).1.partition {
            partition.prefetch_page(compute_sort_key(probe.term, probe.key_id));
        }
    }

    /// Returns the runs that no partition excludes, in order. A damaged partition excludes none.
    pub fn list_candidates(&self, catalog: &Catalog, probe: &Probe) -> Result<Vec<Candidate>> {
        let key_filter = catalog.filters.find_key_filter(probe.key_id);
        let (runs, slot) = self.select_runs(probe, key_filter.as_deref());
        let create_unknown = |run_index| Candidate { run_index, is_likely: false };
        let mut candidates = Vec::from_iter(slot.list_uncovered(runs.clone()).map(create_unknown));
        let Some(partition) = &slot.partition else { return Ok(candidates) };
        let sort_key = compute_sort_key(probe.term, probe.key_id);
        let result = partition.find_entries(sort_key, |entry| {
            if slot.covers_run(entry.run_index) && runs.contains(&entry.run_index) {
                candidates.push(Candidate { run_index: entry.run_index, is_likely: true });
            }
            Ok(())
        });
        if let Err(error @ StorageError::Corrupt { .. }) = result {
            tracing::warn!(%error, "rebuilding a partition of the archive's index");
            catalog.notify_workers();
            return Ok(runs.map(create_unknown).collect());
        }
        candidates.sort_unstable();
        candidates.dedup();
        result.map(|()| candidates)
    }

    /// Returns the candidates that no filter excludes. If it needs a fetch, it demands the filters of all
    /// runs at once, so that those take one round trip.
    pub fn list_filtered_candidates(
        &self,
        catalog: &Catalog,
        probe: &Probe,
    ) -> Result<Vec<Candidate>> {
        let filter_candidate = |it| self.filter_candidate(catalog, probe, it).transpose();
        let listed = self.list_candidates(catalog, probe);
        let result =
            listed.and_then(|listed| listed.into_iter().filter_map(filter_candidate).collect());
        if let Err(StorageError::NotFetched { .. }) = result {
            let key_filter = catalog.filters.find_key_filter(probe.key_id);
            let (runs, slot) = self.select_runs(probe, key_filter.as_deref());
            for run_index in slot.list_uncovered(runs) {
                // The next attempt reports any error.
                _ = filter_candidate(Candidate { run_index, is_likely: false });
            }
        }
        result
    }

    /// Returns `None` if the filter of `candidate`, which this call may load, excludes the request.
    pub fn filter_candidate(
        &self,
        catalog: &Catalog,
        probe: &Probe,
        candidate: Candidate,
    ) -> Result<Option<Candidate>> {
        let Some(key_index) = self.runs[candidate.run_index].find_key(probe.key_id) else {
            return Ok(None);
        };
        if candidate.is_likely {
            return Ok(Some(candidate));
        }
        Ok(match catalog.load_filter(self, candidate.run_index, key_index)? {
            Some(filter) => {
                filter.contains(probe.term).then_some(Candidate { is_likely: true, ..candidate })
            }
            None => Some(candidate),
        })
    }
}
