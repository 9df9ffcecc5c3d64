//! Subtree roots that were computed from a seed, because their record is damaged.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

/// A public key, and a signing tree's index with a range of its subtrees, or `None` for the top tree.
type SummaryId = (Bytes, Option<(u32, [u32; 2])>);

#[derive(Default)]
pub struct ComputedSummaries {
    results: Mutex<BTreeMap<SummaryId, Option<Vec<u8>>>>,
    /// A tall tree takes minutes, so only one thread computes, and the others serve other keys.
    computation_lock: Mutex<()>,
    /// How often a caller has found that lock held.
    busy_count: AtomicU64,
}

impl ComputedSummaries {
    /// Calls `compute` once per `id`. Returns `None` if that must wait for another computation.
    pub fn get_or_compute(
        &self,
        id: SummaryId,
        compute: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        if let Some(result) = self.results.lock().get(&id) {
            return result.clone();
        }
        let Some(_guard) = self.computation_lock.try_lock() else {
            self.busy_count.fetch_add(1, Ordering::Relaxed);
            return None;
        };
        let result = compute();
        self.results.lock().insert(id, result.clone());
        result
    }

    /// Returns the result of `check`, unless it may have lacked roots only because of another computation.
    pub fn run_check<T>(&self, check: impl FnOnce() -> T) -> Option<T> {
        let busy_count = self.busy_count.load(Ordering::Relaxed);
        Some(check()).filter(|_| self.busy_count.load(Ordering::Relaxed) == busy_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_has_no_result_while_its_roots_are_being_computed() {
        let (summaries, id) = (ComputedSummaries::default(), SummaryId::default());
        let check = || summaries.run_check(|| summaries.get_or_compute(id.clone(), || None));
        summaries.get_or_compute(id.clone(), || {
            assert_eq!(check(), None);
            Some(vec![1])
        });
        assert_eq!(check(), Some(Some(vec![1])));
    }
}
