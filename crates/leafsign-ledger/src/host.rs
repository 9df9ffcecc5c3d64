//! What a replica needs from its machine. The simulator provides another implementation.

use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Address, Slot};
use tokio::sync::oneshot;

pub trait Host: Send + Sync + 'static {
    /// Returns Unix time in milliseconds.
    fn get_wall_time_ms(&self) -> u64;
    /// Returns time since an arbitrary start, including time spent suspended.
    fn get_monotonic_time(&self) -> Duration;
    /// Fills `output` from the operating system, never from state that a snapshot would copy.
    fn fill_random(&self, output: &mut [u8]);
    /// Sends a frame without blocking. The frame may be lost, duplicated or reordered.
    fn send_frame(&self, to: Address, frame: Bytes);
    /// Like [`Self::send_frame`], for log entries and other data. Its frames must not delay that
    /// function's, or a slow link would look like a failed replica.
    fn send_bulk_frame(&self, to: Slot, frame: Bytes) {
        self.send_frame(Address::Replica(to), frame);
    }
    /// Returns false while the connection to `peer` is known to be closed. Only speeds elections up.
    fn is_connected(&self, _peer: Slot) -> bool {
        true
    }
    /// Runs `job` where it may block.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// Called after each applied entry, with the state locked.
    #[cfg(feature = "simulation")]
    fn observe_entry(&self, _: crate::simulation::AppliedEntry<'_>) {}
    /// Called after the state was replaced by a copy from a peer.
    #[cfg(feature = "simulation")]
    fn observe_catch_up(&self) {}
}

impl dyn Host {
    pub(crate) fn get_random_u64(&self) -> u64 {
        let mut bytes = [0; 8];
        self.fill_random(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    /// Runs `job` to completion, even if the returned future is dropped.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(sender.send(job()))));
        match receiver.await {
            Ok(output) => output,
            // The host discards jobs only while the process exits.
            Err(_) => std::future::pending().await,
        }
    }
}
