//! Chooses the keys whose filters are in memory. A lookup without a filter reads the disk instead.

use std::collections::{BTreeMap, BTreeSet};

use super::key_filter::{FALSE_POSITIVE_RATES, MAX_GRADE};

/// The weight that a lookup keeps at each review. With a review every 5 s, it halves in a minute.
const DECAY_FACTOR: f64 = 0.944;
/// A key is idle below this weight, which a single lookup has after 10 minutes.
const MIN_WEIGHT: f64 = 1.0 / 1024.0;
/// An exhausted key has filters only with this many lookups between two reviews.
const MIN_EXHAUSTED_LOOKUP_COUNT: u32 = 256;
/// Building this many bytes of a key filter costs about as much as one page read.
const BUILT_LEN_PER_READ: f64 = 16384.0;
/// A loaded filter yields only to one that saves this many times the reads per byte.
const HYSTERESIS_FACTOR: f64 = 2.0;
/// A run's table needs a fence page and an entry page.
const READS_PER_RUN: f64 = 2.0;

#[derive(Default)]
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
}

/// What the filters of one key would take.
#[derive(Clone, Copy, Default)]
pub struct FilterLens {
    /// The runs that have the key, and that no partition covers.
    pub run_count: u32,
    pub run_filters_len: u64,
    /// At the highest grade. It is 0 if no partition has the key.
    pub key_filter_len: u64,
}

/// The use of the keys since the previous review.
#[derive(Default)]
pub struct KeyUsage {
    pub lookup_counts: BTreeMap<u64, u32>,
    pub exhausted_keys: BTreeSet<u64>,
}

#[derive(Default)]
struct KeyUse {
    weight: f64,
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

    /// Grants an idle key its run filters at once, if they fit.
    pub fn admit_key(&mut self, key_id: u64, lens: FilterLens) -> Grant {
        self.find_grant(key_id).unwrap_or_else(|| {
            let has_run_filters = self.take_bytes(lens.run_filters_len);
            let grant = Grant { has_run_filters, key_filter_grade: 0 };
            self.keys.insert(key_id, KeyUse { weight: 1.0, grant });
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
        let KeyUsage { lookup_counts, mut exhausted_keys } = usage;
        exhausted_keys.retain(|it| lookup_counts.get(it) < Some(&MIN_EXHAUSTED_LOOKUP_COUNT));
        (self.free_len, self.denied_keys) = (max_len, exhausted_keys);
        self.keys.values_mut().for_each(|key| key.weight *= DECAY_FACTOR);
        for (key_id, count) in lookup_counts {
            self.keys.entry(key_id).or_default().weight += f64::from(count);
        }
        self.keys.retain(|key_id, key| {
            key.weight >= MIN_WEIGHT
                && lens.contains_key(key_id)
                && !self.denied_keys.contains(key_id)
        });
        let mut candidates = Vec::new();
        for (&key_id, KeyUse { weight, grant }) in &mut self.keys {
            let FilterLens { run_count, run_filters_len, key_filter_len } = lens[&key_id];
            let Grant { has_run_filters, key_filter_grade } = std::mem::take(grant);
            let compute_score = |read_count: f64, len: u64, is_loaded: bool| {
                let factor = if is_loaded { HYSTERESIS_FACTOR } else { 1.0 };
                factor * *weight * read_count / len.max(1) as f64
            };
            let read_count = READS_PER_RUN * f64::from(run_count.max(1));
            let score = compute_score(read_count, run_filters_len, has_run_filters);
            candidates.push((score, key_id, run_filters_len, None));
            let repays_build = *weight * BUILT_LEN_PER_READ >= key_filter_len as f64;
            if key_filter_len > 0 && (key_filter_grade > 0 || repays_build) {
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
    const LENS: FilterLens =
        FilterLens { run_count: 4, run_filters_len: MB, key_filter_len: 100 * MB };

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
    fn builds_no_key_filter_for_few_lookups() {
        assert_eq!(review(&mut FilterBudget::default(), u64::MAX, &[(1, 100)]), [vec![1], vec![]]);
    }

    #[test]
    fn frees_the_filters_of_an_idle_key() {
        let mut budget = FilterBudget::default();
        review(&mut budget, u64::MAX, &[(1, 1)]);
        let is_loaded = |_: &u32| !review(&mut budget, u64::MAX, &[])[0].is_empty();
        assert_eq!((0..1000).take_while(is_loaded).count(), 120);
        assert_eq!(budget.find_grant(1), None);
    }
}
