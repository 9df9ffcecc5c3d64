//! The progress of an attempt's transfer, which postpones its timeouts.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

/// When an attempt last got a connection, sent a chunk of its request, or received one of its reply.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Option<Instant>>>);

impl Progress {
    pub fn record_now(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Returns the time of the last progress, unless an earlier call has returned it.
    pub fn take_time(&self) -> Option<Instant> {
        self.0.lock().take()
    }
}
