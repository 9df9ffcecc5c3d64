//! Erases the log entries from before a rotation, whose seeds a retired key-encryption key opens.
//!
//! No file records an erasure, so each process of a rotated ledger does one.

use std::time::Duration;

/// A request for a checkpoint can be lost with its leader.
const CHECKPOINT_REQUEST_INTERVAL: Duration = Duration::from_secs(5);

/// The last entry of a rotation, in the applied state with `install_count`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RotationEnd {
    pub install_count: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default)]
pub struct LogErasure {
    /// That of the latest erasure that has started.
    rotation_end: Option<RotationEnd>,
    running_count: usize,
    has_quarantined_files: bool,
    next_request_at: Duration,
}

impl LogErasure {
    /// Returns whether the caller must request a checkpoint, which [`Self::start_erasure`] needs.
    pub fn request_checkpoint(&mut self, now: Duration, rotation_end: RotationEnd) -> bool {
        let is_due = self.rotation_end != Some(rotation_end) && now >= self.next_request_at;
        if is_due {
            self.next_request_at = now + CHECKPOINT_REQUEST_INTERVAL;
        }
        is_due
    }

    /// Returns whether the caller must erase the first `saved_count` entries, which the checkpoint
    /// file now covers.
    pub fn start_erasure(&mut self, rotation_end: RotationEnd, saved_count: u64) -> bool {
        let is_due = self.rotation_end != Some(rotation_end) && rotation_end.index < saved_count;
        if is_due {
            (self.rotation_end, self.next_request_at) = (Some(rotation_end), Duration::ZERO);
            self.running_count += 1;
        }
        is_due
    }

    pub fn finish_erasure(&mut self, has_quarantined_files: bool) {
        self.running_count -= 1;
        self.has_quarantined_files = has_quarantined_files;
    }

    pub fn is_erased(&self, rotation_end: RotationEnd) -> bool {
        self.rotation_end == Some(rotation_end) && self.running_count == 0
    }

    pub fn has_quarantined_files(&self) -> bool {
        self.has_quarantined_files
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn erases_once_per_rotation_and_only_behind_a_checkpoint() {
        let (mut erasure, end) =
            (LogErasure::default(), RotationEnd { install_count: 0, index: 9 });
        assert!(erasure.request_checkpoint(Duration::ZERO, end));
        assert!(!erasure.request_checkpoint(Duration::from_secs(1), end));
        assert!(!erasure.start_erasure(end, 9));
        assert!(erasure.start_erasure(end, 10) && !erasure.is_erased(end));
        erasure.finish_erasure(false);
        assert!(erasure.is_erased(end) && !erasure.start_erasure(end, 20));
        assert!(!erasure.request_checkpoint(Duration::from_secs(60), end));
        assert!(!erasure.is_erased(RotationEnd { install_count: 1, ..end }));
    }
}
