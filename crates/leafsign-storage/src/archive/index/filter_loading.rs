//! Loads and frees filters as the budget grants them.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;

use super::Catalog;
use super::filter::Filter;
use super::filter_budget::KeyUsage;
use super::key_filter::KeyFilter;
use super::run::Run;
use super::view::IndexView;
use crate::{Result, StorageError};

/// The filter of this many bindings is read about as fast as one page of a table.
const MAX_INLINE_LOAD_COUNT: u64 = 32 << 10;

impl Catalog {
    /// Returns the bytes of memory that the filters and the partitions' fences take.
    pub fn get_filter_len(&self) -> u64 {
        let view = self.get_view();
        let measure_run = |run: &Arc<Run>| {
            run.filters.read().values().map(|filter| filter.as_bytes().len() as u64).sum::<u64>()
        };
        let key_filters_len: u64 =
            self.filters.key_filters.read().values().map(|it| it.get_len()).sum();
        view.runs.iter().map(measure_run).sum::<u64>() + key_filters_len + measure_fences(&view)
    }

    /// Returns the filter of the key at `key_index` of the run at `run_index`. Returns `None` while a
    /// worker loads it, and if the budget has no room for it.
    pub(super) fn load_filter(
        &self,
        view: &IndexView,
        run_index: usize,
        key_index: usize,
    ) -> Result<Option<Filter>> {
        let (run, filters) = (&view.runs[run_index], &self.filters);
        let key = run.footer.keys[key_index];
        if let Some(filter) = run.filters.read().get(&key.key_id) {
            return Ok(Some(filter.clone()));
        }
        if !filters.needs_run_filter(view, run_index, key.key_id) {
            return Ok(None);
        }
        let grant = filters.budget.lock().find_grant(key.key_id);
        let grant = grant.unwrap_or_else(|| {
            let lens = filters.measure_filters(view, key.key_id);
            filters.budget.lock().admit_key(key.key_id, lens)
        });
        if !grant.has_run_filters
            || key.binding_count > MAX_INLINE_LOAD_COUNT && self.request_filters(key.key_id)
        {
            return Ok(None);
        }
        let filter = run.read_filter(key_index)?;
        run.filters.write().insert(key.key_id, filter.clone());
        Ok(Some(filter))
    }

    pub(super) fn load_run_filters(&self, key_id: u64) -> Result<()> {
        let (view, filters) = (self.get_view(), &self.filters);
        for (index, run) in view.runs.iter().enumerate() {
            if filters.needs_run_filter(&view, index, key_id)
                && let Some(key_index) = run.find_key(key_id)
                && !run.filters.read().contains_key(&key_id)
            {
                match run.read_filter(key_index) {
                    // The later runs demand theirs in the same round trip.
                    Err(StorageError::NotFetched { .. }) => {}
                    filter => _ = run.filters.write().insert(key_id, filter?),
                }
            }
        }
        Ok(())
    }

    /// Frees the filters that have lost their grant or their use. Returns the keys that need a new key filter.
    pub(super) fn review_filters(&self, usage: KeyUsage, max_len: u64) -> Vec<u64> {
        let (view, filters) = (self.get_view(), &self.filters);
        let mut key_ids = Vec::from_iter(filters.budget.lock().list_keys().map(|it| it.0));
        key_ids.extend(usage.lookup_counts.keys());
        let mut lens = BTreeMap::new();
        for key_id in key_ids {
            lens.entry(key_id).or_insert_with(|| filters.measure_filters(&view, key_id));
        }
        let max_len = max_len.saturating_sub(measure_fences(&view));
        let mut budget = filters.budget.lock();
        budget.review_grants(max_len, usage, &lens);
        let grants = HashMap::from_iter(budget.list_keys());
        drop(budget);

        // Each `removed` is freed after its lock is released.
        let get_grant = |key_id: &u64| grants.get(key_id).copied().unwrap_or_default();
        let lacks_grant = |key_id: &u64, filter: &mut Arc<KeyFilter>| {
            filter.grade > get_grant(key_id).key_filter_grade
        };
        let removed = Vec::from_iter(filters.key_filters.write().extract_if(lacks_grant));
        drop(removed);
        let covered_lens = HashMap::from_iter(
            filters.key_filters.read().iter().map(|(key_id, it)| (*key_id, it.covered_len)),
        );
        for (index, run) in view.runs.iter().enumerate() {
            let is_lacked = view.partitions.get_lacking_fraction(index) > 0.0;
            let start = run.get_coverage().range.start;
            let is_unused = |key_id: &u64, _: &mut _| {
                let is_probed =
                    is_lacked || covered_lens.get(key_id).is_some_and(|it| *it <= start);
                !(is_probed && get_grant(key_id).has_run_filters)
            };
            let removed = Vec::from_iter(run.filters.write().extract_if(is_unused));
            drop(removed);
        }
        lens.into_keys().filter(|key_id| self.find_due_grade(&view, *key_id).is_some()).collect()
    }

    /// Returns the grade of the key filter that `key_id` is granted, unless it has an up-to-date one.
    pub(super) fn find_due_grade(&self, view: &IndexView, key_id: u64) -> Option<usize> {
        let grade = self.filters.budget.lock().find_grant(key_id)?.key_filter_grade;
        let is_current = self.filters.find_key_filter(key_id).is_some_and(|filter| {
            filter.grade == grade && filter.covered_len >= view.partitions.get_covered_len()
        });
        (grade > 0 && !is_current).then_some(grade)
    }
}

fn measure_fences(view: &IndexView) -> u64 {
    view.partitions.list_partitions().map(|partition| partition.get_fences_len()).sum()
}
