//! Quorum arithmetic, for replicas and for stores.

/// Returns whether `count` is more than half of `total_count`.
pub fn is_majority(count: usize, total_count: impl Into<usize>) -> bool {
    count > total_count.into() / 2
}
