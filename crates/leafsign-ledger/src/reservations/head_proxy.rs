//! Reads and writes the heads of other slots, for a candidate or a leader that lacks them (H11).

use std::collections::BTreeMap;
use std::time::Duration;

use super::head::Head;
use super::head_transfer::{HeadSearch, LocationState};
use super::head_writer::{HeadUpdate, StoredHead, apply_update};
use super::objects::{Content, ObjectAddress, Objects};
use crate::timing::HEAD_READ_INTERVAL;

#[derive(Clone, Debug, Default)]
pub struct HeadProxy {
    /// Each write without a result, and its sequence.
    attempts: BTreeMap<ObjectAddress, (Head, u64)>,
}

impl HeadProxy {
    /// Starts the reads that are due, and returns the head that `start` leads to if its store works.
    /// The head may be outdated, in which case a write to it fails.
    pub fn read_head(
        now: Duration,
        objects: &mut Objects,
        search: HeadSearch<'_>,
        start: &ObjectAddress,
    ) -> Option<(ObjectAddress, Head)> {
        let location = search.locate_head(objects, start);
        location.advance_location(now, objects, HEAD_READ_INTERVAL);
        objects.refresh_object(now, start, search.min_sequence, HEAD_READ_INTERVAL);
        let LocationState::Stored(head) = location.state else { return None };
        objects.find_error(&location.address).is_none().then_some((location.address, head))
    }

    /// Starts to apply `update`, if `address` was last seen to hold `head` and is idle.
    pub fn write_head(
        &mut self,
        (now, wall_time_ms): (Duration, u64),
        objects: &mut Objects,
        address: &ObjectAddress,
        head: Head,
        update: HeadUpdate,
    ) {
        let (attempt, sequence) =
            (apply_update(head, update, wall_time_ms), objects.get_next_sequence());
        if find_head(objects, address, 0) == Some(Some(head))
            && objects.write_head(now, address, attempt)
        {
            self.attempts.insert(address.clone(), (attempt, sequence));
        }
    }

    /// Returns the heads whose writes have succeeded since the last call.
    pub fn take_written_heads(&mut self, objects: &Objects) -> Vec<StoredHead> {
        let mut written = Vec::new();
        self.attempts.retain(|address, (attempt, sequence)| {
            let found = find_head(objects, address, *sequence);
            written.extend((found == Some(Some(*attempt))).then_some(StoredHead(*attempt)));
            found.is_none()
        });
        written
    }
}

/// Returns `None` unless `address` was observed from `min_sequence` on.
fn find_head(
    objects: &Objects,
    address: &ObjectAddress,
    min_sequence: u64,
) -> Option<Option<Head>> {
    Some(match objects.find_object(address)?.find_content_since(min_sequence)? {
        Content::Head(head) => Some(*head),
        _ => None,
    })
}
