//! The rules of release 0.2.0, which hold beside the heads until the cluster has switched to them.
//! Release 0.4.0 may delete this module.
//!
//! A replica of 0.2.0 has no head, so a commit proves nothing against a copy of the cluster. Instead
//! the leader writes a committed mark to the record every second, and a reply waits for reads of the
//! stores that show this history.

use std::time::Duration;

use crate::reservations::{Record, RecordedMark, RecordedTerm};
use crate::state::AcceptedMark;
use crate::work::AppliedSummary;

/// Period at which the leader writes a mark.
pub const MARK_INTERVAL: Duration = Duration::from_secs(1);

/// Puts the last applied entry, which is the leader's own, into `record`, and returns it.
pub fn add_mark(record: &mut Record, summary: &AppliedSummary) -> AcceptedMark {
    let (mark, clock) = (summary.mark.expect("an entry is applied"), summary.header.clock);
    let (elapsed_us, wall_time_ms) = (clock.elapsed_us, clock.wall_time_ms);
    record.mark = Some(RecordedMark { mark, elapsed_us, wall_time_ms });
    record.term = Some(RecordedTerm { ballot: mark.position.ballot(), previous: mark });
    AcceptedMark { position: mark.position, wall_time_ms, archive_len: summary.archive_len }
}
