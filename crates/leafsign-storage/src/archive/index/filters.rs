//! The loaded filters, and what each key's would take.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};

use super::filter::Filter;
use super::filter_budget::{FilterBudget, FilterLens};
use super::key_filter::{KeyFilter, MAX_GRADE};
use super::run::Run;
use super::view::IndexView;

/// A run's filters are not worth their memory for fewer lookups, as while one partition is rebuilt.
const MIN_LACKING_FRACTION: f64 = 1.0 / 64.0;
/// What a loaded filter takes besides its bytes.
const FILTER_OVERHEAD_LEN: u64 = 128;

/// The filters of runs are in their `Run`.
#[derive(Default)]
pub struct Filters {
    pub budget: Mutex<FilterBudget>,
    /// By key ID.
    pub key_filters: RwLock<HashMap<u64, Arc<KeyFilter>>>,
}

impl Filters {
    pub fn find_key_filter(&self, key_id: u64) -> Option<Arc<KeyFilter>> {
        self.key_filters.read().get(&key_id).cloned()
    }

    /// Returns the keys whose filter was built from another archive's partitions.
    pub fn list_adopted_keys(&self) -> Vec<u64> {
        let key_filters = self.key_filters.read();
        key_filters
            .iter()
            .filter(|(_, filter)| filter.is_adopted())
            .map(|(key_id, _)| *key_id)
            .collect()
    }

    /// Removes the filters of a new `run` that their keys have no grant for.
    pub fn remove_ungranted(&self, run: &Run) {
        let budget = self.budget.lock();
        let is_granted = |key_id| budget.find_grant(key_id).is_some_and(|it| it.has_run_filters);
        let removed = Vec::from_iter(run.filters.write().extract_if(|id, _| !is_granted(*id)));
        drop((budget, removed));
    }

    /// Returns whether lookups of `key_id` probe the run at `run_index` often enough to load its filter.
    pub fn needs_run_filter(&self, view: &IndexView, run_index: usize, key_id: u64) -> bool {
        view.partitions.get_lacking_fraction(run_index) >= MIN_LACKING_FRACTION
            || self.is_after_key_filter(&view.runs[run_index], key_id)
    }

    pub fn is_after_key_filter(&self, run: &Run, key_id: u64) -> bool {
        let key_filters = self.key_filters.read();
        key_filters.get(&key_id).is_some_and(|it| it.covered_len <= run.get_coverage().range.start)
    }

    pub fn measure_filters(&self, view: &IndexView, key_id: u64) -> FilterLens {
        let mut lens = FilterLens::default();
        let covered_count = view.locate_runs(&(0..view.partitions.get_covered_len())).end;
        let key_filter = self.find_key_filter(key_id);
        let first_index = key_filter.map_or(covered_count, |filter| {
            covered_count.min(view.locate_runs(&(0..filter.covered_len)).end)
        });
        for (index, run) in view.runs.iter().enumerate().skip(first_index) {
            if self.needs_run_filter(view, index, key_id)
                && let Some(key_index) = run.find_key(key_id)
            {
                let len = Filter::compute_len(run.footer.keys[key_index].binding_count);
                lens.run_filters_len += len as u64 + FILTER_OVERHEAD_LEN;
                lens.run_count += 1;
                lens.lacks_run_filter |=
                    !run.filters.read().contains_key(&key_id) && run.has_fetched_filter(key_index);
            }
        }
        let binding_count = view.partitions.count_bindings(key_id);
        if covered_count > 0 && binding_count > 0 {
            lens.key_filter_len =
                KeyFilter::compute_len(binding_count, MAX_GRADE) + FILTER_OVERHEAD_LEN;
        }
        lens
    }
}
