//! The components that keep a replica's disk correct and bounded.

mod archive_report;
mod checkpoints;
mod disk_space;
mod exports;
mod leaf_fetches;
mod leaf_reviews;
mod log_erasure;
mod prefix;
mod reply_timeout;
mod scrub;

pub use self::archive_report::ArchiveReport;
pub use self::checkpoints::{CheckpointEvent, Checkpoints};
pub use self::disk_space::{DiskMonitor, FULL_BATCH_INTERVAL, is_ledger_full};
pub use self::exports::{Chunk, ExportEvent, Exports};
pub use self::leaf_reviews::{ArchiveVersion, LeafReviews};
pub use self::log_erasure::{LogErasure, RotationEnd};
pub use self::prefix::{PrefixEvent, PrefixReport, PrefixRequest, PrefixVerification, PrefixView};
pub use self::scrub::{Scrub, ScrubEvent};

#[cfg(test)]
pub fn create_checkpoint(index: u64, state: &[u8]) -> leafsign_protocol::operator::Checkpoint {
    let position = leafsign_protocol::LogPosition { index, ..Default::default() };
    leafsign_protocol::operator::Checkpoint {
        mark: leafsign_protocol::Mark { position, hash: [index as u8; 16] },
        wall_time_ms: 0,
        archive_len: 100 * index,
        contains_base: true,
        state: bytes::Bytes::copy_from_slice(state),
    }
}
