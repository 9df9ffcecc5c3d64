//! Loads and frees filters as the budget grants them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;

use super::Catalog;
use super::filter::Filter;
use super::filter_budget::{FilterBudget, Grant, KeyUsage};
use super::key_filter::KeyFilter;
use super::run::Run;
use super::view::IndexView;
use crate::{Result, StorageError};

/// The filter of this many bindings is read about as fast as one page of a table.
const MAX_INLINE_LOAD_COUNT: u64 = 32 << 10;
/// No link fetches so many ranges of pages between two reviews.
const MAX_BUSY_RANGE_COUNT: usize = 64 << 10;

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

    /// Loads the run filters of `key_id`. Only those that a lookup waits for are fetched, and only the
    /// others pass `pace_read`.
    pub(super) fn load_run_filters(
        &self,
        key_id: u64,
        mut pace_read: Option<&mut dyn FnMut(u64) -> Result<()>>,
    ) -> Result<()> {
        let (view, filters) = (self.get_view(), &self.filters);
        for (index, run) in view.runs.iter().enumerate() {
            if filters.needs_run_filter(&view, index, key_id)
                && let Some(key_index) = run.find_key(key_id)
                && !run.filters.read().contains_key(&key_id)
                && (pace_read.is_none() || run.has_fetched_filter(key_index))
            {
                let filter = match run.read_filter(key_index) {
                    // The later runs demand theirs in the same round trip.
                    Err(StorageError::NotFetched { .. }) => continue,
                    filter => filter?,
                };
                // The key counts as unfiltered during the pause, at a review too.
                let len = filter.as_bytes().len() as u64;
                pace_read.as_mut().map_or(Ok(()), |pace_read| pace_read(len))?;
                run.filters.write().insert(key_id, filter);
            }
        }
        Ok(())
    }

    /// Frees the filters that have lost their grant or their use. Returns the keys that lack a granted
    /// filter, in the order of their builds.
    pub(super) fn review_filters(&self, mut usage: KeyUsage, max_len: u64) -> Vec<u64> {
        let (view, filters) = (self.get_view(), &self.filters);
        // Lookups need the lock, and a review takes longer with each key.
        let mut budget = filters.budget.lock().clone();
        let used_keys =
            budget.list_keys().map(|it| it.0).chain(usage.lookup_counts.keys().copied());
        let mut lens = BTreeMap::new();
        for key_id in used_keys.chain(usage.peak_rates.keys().copied()) {
            lens.entry(key_id).or_insert_with(|| filters.measure_filters(&view, key_id));
        }
        usage
            .peak_rates
            .retain(|key_id, _| lens[key_id].run_filters_len + lens[key_id].key_filter_len > 0);
        budget.review_grants(max_len.saturating_sub(measure_fences(&view)), usage, &lens);
        let mut reviewed = budget.clone();
        std::mem::swap(&mut *filters.budget.lock(), &mut reviewed);
        self.free_ungranted_filters(&view, &budget);

        let is_fetched = view.partitions.is_fetched();
        let fetched_keys =
            if is_fetched { Vec::new() } else { self.fetch_busy_pages(&view, &budget) };
        let mut due_keys = Vec::from_iter(budget.list_keys().filter_map(|(key_id, grant)| {
            let (filter, grade) = (filters.find_key_filter(key_id), grant.key_filter_grade);
            let is_outdated =
                |it: &Arc<KeyFilter>| it.find_outdated_shard(&view.partitions, grade).is_some();
            let is_due = grant.has_run_filters && lens[&key_id].lacks_run_filter
                || (is_fetched || fetched_keys.contains(&key_id))
                    && grade > 0
                    && filter.as_ref().is_none_or(is_outdated);
            // The other keys need the memory that its replacement frees.
            let is_too_long = filter.is_some_and(|it| it.get_highest_grade() > grade);
            is_due.then(|| (key_id, is_too_long, budget.get_weight(key_id)))
        }));
        due_keys.sort_by(|left, right| right.1.cmp(&left.1).then(right.2.total_cmp(&left.2)));
        due_keys.into_iter().map(|(key_id, ..)| key_id).collect()
    }

    /// Loads the granted run filters of `key_id`, and builds one shard of its key filter. Returns whether
    /// another step is needed.
    pub(super) fn run_filter_step(
        &self,
        key_id: u64,
        max_total_len: u64,
        mut pace_read: impl FnMut(u64) -> Result<()>,
    ) -> Result<bool> {
        let grant = self.filters.budget.lock().find_grant(key_id).unwrap_or_default();
        if grant.has_run_filters {
            self.load_run_filters(key_id, Some(&mut pace_read))?;
        }
        let (view, grade) = (self.get_view(), grant.key_filter_grade);
        let set = &view.partitions;
        if grade == 0
            || set.has_remote_partition() && set.list_unfetched_pages(key_id).next().is_some()
        {
            return Ok(false);
        }
        let filter = self.filters.find_key_filter(key_id);
        let len = KeyFilter::compute_len(set.count_bindings(key_id), grade);
        let filter = filter.unwrap_or_else(|| KeyFilter::new(len, max_total_len).into());
        let Some(index) = filter.find_outdated_shard(set, grade) else { return Ok(false) };
        let shard = filter.build_shard(set, (key_id, index), grade, pace_read)?;
        self.install_key_filter(key_id, filter.with_shard(index, shard), &view);
        Ok(true)
    }

    /// Makes a partial archive fetch the pages of its busiest keys first. Returns those that have all theirs.
    fn fetch_busy_pages(&self, view: &IndexView, budget: &FilterBudget) -> Vec<u64> {
        let mut key_ids =
            Vec::from_iter(budget.list_keys().filter(|(_, grant)| grant.is_busy).map(|it| it.0));
        key_ids
            .sort_by(|left, right| budget.get_weight(*right).total_cmp(&budget.get_weight(*left)));
        let (mut pages, mut fetched_keys) = (VecDeque::new(), Vec::new());
        for key_id in key_ids {
            let earlier_count = pages.len();
            pages.extend(view.partitions.list_unfetched_pages(key_id));
            if pages.len() == earlier_count {
                fetched_keys.push(key_id);
            } else if pages.len() >= MAX_BUSY_RANGE_COUNT {
                break;
            }
        }
        self.segments.remote.demands.lock().busy_pages = pages;
        fetched_keys
    }

    fn free_ungranted_filters(&self, view: &IndexView, budget: &FilterBudget) {
        // Each `removed` is freed after its lock is released.
        let grants = HashMap::from_iter(budget.list_keys());
        let get_grant = |key_id: &u64| grants.get(key_id).copied().unwrap_or_default();
        let lacks_grant = |key_id: &u64, filter: &mut Arc<KeyFilter>| {
            let Grant { key_filter_grade: grade, is_busy, .. } = get_grant(key_id);
            filter.get_highest_grade() > grade && !(is_busy && grade > 0)
        };
        let removed = Vec::from_iter(self.filters.key_filters.write().extract_if(lacks_grant));
        drop(removed);
        let covered_lens = HashMap::from_iter(
            self.filters.key_filters.read().iter().map(|(key_id, it)| (*key_id, it.covered_len)),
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
    }
}

fn measure_fences(view: &IndexView) -> u64 {
    view.partitions.list_partitions().map(|partition| partition.get_fences_len()).sum()
}
