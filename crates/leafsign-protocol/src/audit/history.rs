//! The restores that have cut an audit log, by which a reader checks its cursor.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::AuditHead;

/// What a reader needs to continue after the end of the log.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditHistory {
    /// Identifies the cluster.
    pub origin: String,
    /// The `cursor` after the records that the page's `head` covers.
    pub end_cursor: u64,
    /// Oldest first. A cursor is valid only while this list stays the same.
    pub restores: Vec<RestoreBoundary>,
}

/// The end of the records that a restore has kept. Its own record follows.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RestoreBoundary {
    /// The epoch that the restore started. It is unique.
    pub epoch: String,
    pub time_ms: u64,
    pub cursor: u64,
    pub head: AuditHead,
}

/// Returns the end of the records that two histories of one cluster share, or `None` if one continues
/// the other. A restore of an older backup also drops the later restores.
pub fn find_divergence<'a>(
    first: &'a [RestoreBoundary],
    second: &'a [RestoreBoundary],
) -> Option<&'a RestoreBoundary> {
    let shared_count = first.iter().zip(second).take_while(|(a, b)| a == b).count();
    let branches =
        [first, second].into_iter().filter_map(|boundaries| boundaries.get(shared_count));
    branches.min_by_key(|boundary| boundary.cursor)
}
