//! Subtree roots that were computed from a seed, because their record is damaged.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

/// A public key, and the tree and slice indexes of a signing tree, or `None` for the top tree.
type SummaryId = (Bytes, Option<(u32, u32)>);

#[derive(Default)]
pub struct ComputedSummaries {
    results: Mutex<BTreeMap<SummaryId, Option<Vec<u8>>>>,
    /// A tall tree takes minutes, so only one thread computes, and the others serve other keys.
    computation_lock: Mutex<()>,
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
        let _guard = self.computation_lock.try_lock()?;
        let result = compute();
        self.results.lock().insert(id, result.clone());
        result
    }
}
