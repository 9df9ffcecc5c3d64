//! Chooses the keys whose filters are in memory. A lookup without a filter reads the disk instead.
//!
//! Every key gets its filters while memory is free, since a step of the load leaves no time to build them.

use std::collections::{BTreeMap, BTreeSet};

use super::key_filter::{FALSE_POSITIVE_RATES, MAX_GRADE};

/// The weight that a lookup keeps at each review. With a review every 5 s, it halves in a minute.
const DECAY_FACTOR: f64 = 0.944;
/// A key without a peak rate is idle below this weight, which a single lookup has after 10 minutes.
const MIN_WEIGHT: f64 = 1.0 / 1024.0;
/// An exhausted key has filters only with this many lookups between two reviews.
const MIN_EXHAUSTED_LOOKUP_COUNT: u32 = 256;
/// The weight of a steady rate of one lookup a second.
const WEIGHT_PER_RATE: f64 = 5.0 / (1.0 - DECAY_FACTOR);
/// A key's peak rate counts as this fraction of a present one, so that the keys in use come first.
const PEAK_FACTOR: f64 = 1.0 / 16.0;
/// From this many lookups a second, a key keeps a filter that is too long until that is replaced.
const MIN_BUSY_RATE: f64 = 20.0;
/// A loaded filter yields only to one that saves this many times the reads per byte.
const HYSTERESIS_FACTOR: f64 = 2.0;
/// A run's table needs a fence page and an entry page.
const READS_PER_RUN: f64 = 2.0;

#[derive(Clone, Default)]
pub struct FilterBudget {
    /// The bytes that no grant has taken.
    free_len: u64,
    keys: BTreeMap<u64, KeyUse>,
    /// The exhausted keys with few lookups.
    denied_keys: BTreeSet<u64>,
}

/// The filters that a key may have in memory.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Grant {
    pub has_run_filters: bool,
    /// It is 0 without a key filter.
    pub key_filter_grade: usize,
    /// See [`MIN_BUSY_RATE`].
    pub is_busy: bool,
}

/// What the filters of one key would take.
#[derive(Clone, Copy, Default)]
pub struct FilterLens {
    /// The runs that have the key, and that no partition covers.
    pub run_count: u32,
    pub run_filters_len: u64,
    /// Whether one of those filters is on this disk, and not in memory.
    pub lacks_run_filter: bool,
    /// At the highest grade. It is 0 if no partition has the key.
    pub key_filter_len: u64,
}

/// The use of the keys since the previous review.
#[derive(Default)]
pub struct KeyUsage {
    pub lookup_counts: BTreeMap<u64, u32>,
    pub exhausted_keys: BTreeSet<u64>,
    /// The highest recent rate of each key that may get requests, per second. It can be 0.
    pub peak_rates: BTreeMap<u64, u64>,
}

#[derive(Clone, Default)]
struct KeyUse {
    /// Of the recent lookups.
    weight: f64,
    /// Of the peak rate.
    peak_weight: f64,
    grant: Grant,
}

impl FilterBudget {
    pub fn new(max_len: u64) -> Self {
        Self { free_len: max_len, ..Self::default() }
    }

    /// Returns `None` for a key that is idle.
    pub fn find_grant(&self, key_id: u64) -> Option<Grant> {
        let grant = self.keys.get(&key_id).map(|key| key.grant);
        grant.or(self.denied_keys.contains(&key_id).then_some(Grant::default()))
    }

    pub fn list_keys(&self) -> impl Iterator<Item = (u64, Grant)> {
        self.keys.iter().map(|(key_id, key)| (*key_id, key.grant))
    }

    /// Returns the sum of the weights of `key_id`, which is 0 for an idle key.
    pub fn get_weight(&self, key_id: u64) -> f64 {
        self.keys.get(&key_id).map_or(0.0, |key| key.weight + key.peak_weight)
    }

    /// Grants an idle key its run filters at once, if they fit.
    pub fn admit_key(&mut self, key_id: u64, lens: FilterLens) -> Grant {
        self.find_grant(key_id).unwrap_or_else(|| {
            let has_run_filters = self.take_bytes(lens.run_filters_len);
            let grant = Grant { has_run_filters, ..Grant::default() };
            self.keys.insert(key_id, KeyUse { weight: 1.0, peak_weight: 0.0, grant });
            grant
        })
    }

    /// Divides `max_len` bytes again, by the reads that each byte saves. `lens` has the keys of
    /// [`Self::list_keys`] and of `usage`; any other becomes idle.
    pub fn review_grants(
        &mut self,
        max_len: u64,
        usage: KeyUsage,
        lens: &BTreeMap<u64, FilterLens>,
    ) {
        let KeyUsage { lookup_counts, mut exhausted_keys, peak_rates } = usage;
        exhausted_keys.retain(|it| lookup_counts.get(it) < Some(&MIN_EXHAUSTED_LOOKUP_COUNT));
        (self.free_len, self.denied_keys) = (max_len, exhausted_keys);
        self.keys
            .values_mut()
            .for_each(|key| (key.weight, key.peak_weight) = (key.weight * DECAY_FACTOR, 0.0));
        for (key_id, rate) in peak_rates {
            self.keys.entry(key_id).or_default().peak_weight =
                1.0 + rate as f64 * PEAK_FACTOR * WEIGHT_PER_RATE;
        }
        for (key_id, count) in lookup_counts {
            self.keys.entry(key_id).or_default().weight += f64::from(count);
        }
        self.keys.retain(|key_id, key| {
            key.weight + key.peak_weight >= MIN_WEIGHT
                && lens.contains_key(key_id)
                && !self.denied_keys.contains(key_id)
        });
        let mut candidates = Vec::new();
        for (&key_id, KeyUse { weight, peak_weight, grant }) in &mut self.keys {
            let FilterLens { run_count, run_filters_len, key_filter_len, .. } = lens[&key_id];
            let Grant { has_run_filters, key_filter_grade, .. } = std::mem::take(grant);
            grant.is_busy = *weight >= MIN_BUSY_RATE * WEIGHT_PER_RATE;
            let compute_score = |read_count: f64, len: u64, is_loaded: bool| {
                let factor = if is_loaded { HYSTERESIS_FACTOR } else { 1.0 };
                factor * (*weight + *peak_weight) * read_count / len.max(1) as f64
            };
            let read_count = READS_PER_RUN * f64::from(run_count.max(1));
            let score = compute_score(read_count, run_filters_len, has_run_filters);
            candidates.push((score, key_id, run_filters_len, None));
            if key_filter_len > 0 {
                // Each grade adds as many bytes as the one before, and saves fewer reads.
                let len = key_filter_len.div_ceil(MAX_GRADE as u64);
                for grade in 1..=MAX_GRADE {
                    let read_count = FALSE_POSITIVE_RATES[grade - 1] - FALSE_POSITIVE_RATES[grade];
                    let score = compute_score(read_count, len, grade <= key_filter_grade);
                    candidates.push((score, key_id, len, Some(grade)));
                }
            }
        }
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        for (_, key_id, len, grade) in candidates {
            let is_granted = self.take_bytes(len);
            let grant = &mut self.keys.get_mut(&key_id).expect("a candidate has a key").grant;
            match grade {
                Some(grade) if is_granted => grant.key_filter_grade = grade,
                Some(_) => {}
                None => grant.has_run_filters = is_granted,
            }
        }
    }

    fn take_bytes(&mut self, len: u64) -> bool {
        self.free_len.checked_sub(len).map(|free_len| self.free_len = free_len).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;
    const LENS: FilterLens = FilterLens {
        run_count: 4,
        run_filters_len: MB,
        lacks_run_filter: false,
        key_filter_len: 100 * MB,
    };

    /// Returns the keys with run filters, and those with a key filter.
    fn review(budget: &mut FilterBudget, max_len: u64, counts: &[(u64, u32)]) -> [Vec<u64>; 2] {
        let lookup_counts = counts.iter().copied().collect();
        let usage = KeyUsage { lookup_counts, ..KeyUsage::default() };
        budget.review_grants(max_len, usage, &(0..10).map(|key_id| (key_id, LENS)).collect());
        [|it: Grant| it.has_run_filters, |it: Grant| it.key_filter_grade > 0].map(|is_granted| {
            budget.list_keys().filter(|it| is_granted(it.1)).map(|it| it.0).collect()
        })
    }

    #[test]
    fn admits_keys_only_while_their_filters_fit() {
        let mut budget = FilterBudget::new(2 * MB);
        let grants = [1, 2, 3, 1].map(|key_id| budget.admit_key(key_id, LENS).has_run_filters);
        assert_eq!(grants, [true, true, false, true]);
    }

    /// Returns the grades of the keys 1 to 3.
    fn review_grades(budget: &mut FilterBudget, counts: &[(u64, u32)]) -> [usize; 3] {
        assert_eq!(review(budget, 110 * MB, counts)[0], [1, 2, 3]);
        [1, 2, 3].map(|key_id| budget.find_grant(key_id).unwrap().key_filter_grade)
    }

    #[test]
    fn gives_the_finest_filter_to_a_hot_key_and_follows_a_clear_change() {
        let budget = &mut FilterBudget::default();
        assert_eq!(review_grades(budget, &[(1, 500_000), (2, 10_000), (3, 10)]), [3, 0, 0]);
        assert_eq!(review_grades(budget, &[(2, 10_000)]), [3, 0, 0]);
        assert_eq!(review_grades(budget, &[(2, 100_000_000)]), [0, 3, 0]);
    }

    #[test]
    fn gives_coarse_filters_to_keys_with_similar_rates() {
        let counts = [(1, 50_000), (2, 40_000), (3, 10_000)];
        assert_eq!(review_grades(&mut FilterBudget::default(), &counts), [1, 1, 1]);
    }

    #[test]
    fn grants_the_filters_of_idle_keys_by_their_peaks_until_a_busy_key_needs_the_memory() {
        let mut budget = FilterBudget::default();
        let mut review_peaks = |max_len, counts: &[(u64, u32)]| {
            let usage = KeyUsage {
                lookup_counts: counts.iter().copied().collect(),
                peak_rates: [(1, 0), (2, 12_000), (3, 10)].into(),
                ..KeyUsage::default()
            };
            budget.review_grants(max_len, usage, &(0..10).map(|key_id| (key_id, LENS)).collect());
            [1, 2, 3].map(|key_id| budget.find_grant(key_id).unwrap().key_filter_grade)
        };
        (0..1000).for_each(|_| assert_eq!(review_peaks(400 * MB, &[]), [3, 3, 3]));
        assert_eq!(review_peaks(110 * MB, &[]), [0, 3, 0]);
        assert_eq!(review_peaks(110 * MB, &[(1, 60_000)]), [1, 2, 0]);
    }

    #[test]
    fn frees_the_filters_of_an_idle_key_without_a_peak_rate() {
        let mut budget = FilterBudget::default();
        review(&mut budget, u64::MAX, &[(1, 1)]);
        let is_loaded = |_: &u32| !review(&mut budget, u64::MAX, &[])[0].is_empty();
        assert_eq!((0..1000).take_while(is_loaded).count(), 120);
        assert_eq!(budget.find_grant(1), None);
    }
}
