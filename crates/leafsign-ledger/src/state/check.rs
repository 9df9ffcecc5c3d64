//! Why applying a decision can fail.

use crate::storage::StorageError;

/// Why a decision was refused (D1). A correct leader causes none.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum CheckFailure {
    #[error("it names a key, team, token, tree or upload that does not exist")]
    UnknownSubject,
    #[error("it creates something that exists")]
    DuplicateSubject,
    #[error("its fencing token is stale")]
    StaleFencingToken,
    #[error("its leaves are not free")]
    LeavesNotFree,
    #[error("its leaves exceed the certified trees, the ceiling or the pacing")]
    LeavesOverLimit,
    #[error("its leaf is not in the session's lease")]
    LeafNotLeased,
    #[error("it contradicts the request ID's binding")]
    WrongBinding,
    #[error("its annotations and claims are too long for the archive")]
    AttributionTooLong,
    #[error("its counters of leaves differ from this replica's")]
    CountersDiffer,
    #[error("it lacks an approval or a claim, or contradicts a key's retirement")]
    ForbiddenByControls,
    #[error("its seeds are not the next ones under the new key-encryption key")]
    WrongWrapping,
}

/// A failed check concerns one decision; a storage error stops the replica.
#[derive(Debug, thiserror::Error)]
pub(super) enum ApplyError {
    #[error(transparent)]
    Check(#[from] CheckFailure),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub(super) fn ensure(condition: bool, failure: CheckFailure) -> Result<(), CheckFailure> {
    condition.then_some(()).ok_or(failure)
}
