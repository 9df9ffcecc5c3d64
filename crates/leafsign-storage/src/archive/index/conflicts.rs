//! The bindings that contradict an index or each other, until a peer's copy decides.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

#[derive(Default)]
pub struct Conflicts {
    pub(super) by_offset: Mutex<BTreeMap<u64, Conflict>>,
    /// The lowest offset at which an index lists a binding that was not appended there.
    pub(super) stale_offset: Mutex<Option<u64>>,
}

#[derive(Clone, Copy)]
pub(super) enum Conflict {
    /// The run that covers the binding does not list it.
    Unlisted,
    Duplicate {
        other_offset: u64,
    },
}

impl Conflicts {
    pub fn remove_range(&self, range: Range<u64>) {
        self.by_offset.lock().retain(|offset, _| !range.contains(offset));
    }
}
