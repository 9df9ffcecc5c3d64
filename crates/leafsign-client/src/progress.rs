//! The progress of a transfer, which postpones its timeouts.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

/// Fewer bytes, such as those of probes and pings, are no progress.
const MIN_PROGRESS_LEN: usize = 16 << 10;

/// When an attempt last got a connection, or when it or a connection last transferred data.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Option<Instant>>>);

impl Progress {
    pub fn record_now(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Returns a function that takes the transferred bytes, and records each `MIN_PROGRESS_LEN`.
    pub fn create_recorder(&self) -> impl FnMut(&[u8]) + use<> {
        let (progress, mut unrecorded_len) = (self.clone(), 0);
        move |bytes| {
            unrecorded_len += bytes.len();
            if unrecorded_len >= MIN_PROGRESS_LEN {
                unrecorded_len = 0;
                progress.record_now();
            }
        }
    }

    /// Returns the time of the last progress, unless an earlier call has returned it.
    pub fn take_time(&self) -> Option<Instant> {
        self.0.lock().take()
    }
}
