//! Hash back ends.
//!
//! A [`kernel::Kernel`] hashes a fixed number of independent inputs at once, one per lane. The
//! modules `chains`, `hashes` and `leaves` fill the lanes, in the same way for every kernel.
//!
//! No branch and no memory address depends on a hashed value. Only the step counts, which a
//! signature publishes, affect the schedule.

mod chains;
mod hashes;
mod kernel;
mod leaves;

use alloc::vec::Vec;
use core::fmt;

pub(crate) use chains::ChainBatch;
pub(crate) use hashes::HashBatch;
use kernel::InstructionSet;
pub(crate) use kernel::Secrecy;
pub(crate) use leaves::CheckpointTable;

use crate::{HashFamily, TreeParams};

/// The number of signatures that are processed together: enough to fill the widest kernel twice,
/// and few enough for their chains to stay in the L2 cache.
const MAX_GROUP_LEN: usize = 64;

/// A hash implementation that this CPU supports. All back ends give identical results.
///
/// The crate's functions use [`Backend::detect`]; the methods here serve tests and benchmarks.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Backend(InstructionSet);

impl Backend {
    /// Returns the fastest back end.
    pub fn detect() -> Self {
        Self::list_supported().next().unwrap_or(Self(InstructionSet::Portable))
    }

    /// Returns the back ends that this CPU supports, fastest first. The last one is portable.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        InstructionSet::ALL.iter().copied().filter(|set| set.is_supported()).map(Self)
    }

    /// Returns `avx512`, `sha-ni`, `avx2` or `portable`.
    pub fn as_str(self) -> &'static str {
        self.0.as_str()
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Calls `process_group` with the indices of items that share a hash family.
pub(crate) fn for_each_group<T>(
    items: &[T],
    get_params: impl Fn(&T) -> TreeParams,
    mut process_group: impl FnMut(HashFamily, &[usize]),
) {
    let get_family = |index: usize| get_params(&items[index]).hash();
    let mut indices: Vec<usize> = (0..items.len()).collect();
    // Equal `w` gives hash inputs of equal length, which can share a kernel call.
    indices.sort_by_key(|&index| (get_family(index), get_params(&items[index]).w()));
    for same_family in indices.chunk_by(|&left, &right| get_family(left) == get_family(right)) {
        for group in same_family.chunks(MAX_GROUP_LEN) {
            process_group(get_family(group[0]), group);
        }
    }
}
