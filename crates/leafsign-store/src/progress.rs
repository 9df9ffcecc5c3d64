//! The progress of the record's transfers, which extends their timeouts.
//!
//! The record grows with the keys, so no fixed timeout fits every link. A request that has moved
//! [`STEP_LEN`] bytes fails only once it stops advancing. A shorter one keeps its fixed timeout.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// This many bytes of one request and its response count as progress.
pub(crate) const STEP_LEN: usize = 8 << 10;
/// The range of the time without progress after which a transfer fails. The minimum covers three
/// retransmission timeouts of one segment between continents.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(80);

/// Of one store's record. The default value never advances, unless it is given bytes.
#[derive(Debug, Default)]
pub(crate) struct TransferProgress(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The bytes since the last step.
    pending_len: usize,
    /// The time of the current or the latest request's last step.
    advanced_at: Option<Instant>,
    /// Buffers on the path hide the end of an upload. So each stall doubles this, and a success sets it
    /// by the time from its last step to its end.
    stall_timeout: Duration,
}

/// One request. Dropping it counts as a failure.
pub(crate) struct Transfer<'a> {
    progress: &'a TransferProgress,
    started_at: Instant,
}

impl State {
    fn get_stall_timeout(&self) -> Duration {
        self.stall_timeout.clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT)
    }

    fn find_step_since(&self, min_time: Instant) -> Option<Instant> {
        self.advanced_at.filter(|advanced_at| *advanced_at >= min_time)
    }
}

impl TransferProgress {
    pub fn start_transfer(&self) -> Transfer<'_> {
        self.0.lock().pending_len = 0;
        Transfer { progress: self, started_at: Instant::now() }
    }

    pub fn record_bytes(&self, byte_count: usize) {
        let mut state = self.0.lock();
        state.pending_len += byte_count;
        if state.pending_len >= STEP_LEN {
            (state.pending_len, state.advanced_at) = (0, Some(Instant::now()));
        }
    }

    /// Runs `future` for `timeout`, and for as long as a transfer advances after that. The error is the
    /// timeout that has expired.
    pub async fn limit_duration<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, Duration> {
        let (started_at, mut future) = (Instant::now(), std::pin::pin!(future));
        let mut deadline = started_at + timeout;
        loop {
            if let Ok(value) = timeout_at(deadline, &mut future).await {
                return Ok(value);
            }
            let state = self.0.lock();
            let advanced_at = state.find_step_since(started_at).ok_or(timeout)?;
            deadline = advanced_at + state.get_stall_timeout();
            if deadline <= Instant::now() {
                return Err(state.get_stall_timeout());
            }
        }
    }
}

impl Transfer<'_> {
    pub fn has_advanced(&self) -> bool {
        self.progress.0.lock().find_step_since(self.started_at).is_some()
    }

    /// Call it once the whole response has arrived.
    pub fn finish_transfer(self) {
        let mut state = self.progress.0.lock();
        if let Some(advanced_at) = state.find_step_since(self.started_at) {
            state.stall_timeout = 2 * advanced_at.elapsed();
        }
        drop(state);
        std::mem::forget(self);
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let mut state = self.progress.0.lock();
        let stall_timeout = state.get_stall_timeout();
        if state.find_step_since(self.started_at).is_some_and(|it| it.elapsed() >= stall_timeout) {
            state.stall_timeout = 2 * stall_timeout;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Moves `step_len` bytes a second for 20 s, and gets the response `pause_s` later. Returns the
    /// seconds until the request's end, as an error if it timed out.
    async fn run_transfer(
        progress: &TransferProgress,
        step_len: usize,
        pause_s: u64,
    ) -> Result<u64, u64> {
        let start_time = Instant::now();
        let request = async {
            let transfer = progress.start_transfer();
            for _ in 0..20 {
                progress.record_bytes(step_len);
                sleep(Duration::from_secs(1)).await;
            }
            sleep(Duration::from_secs(pause_s)).await;
            transfer.finish_transfer();
        };
        let result = progress.limit_duration(Duration::from_secs(2), request).await;
        let elapsed_s = start_time.elapsed().as_secs();
        result.map(|()| elapsed_s).map_err(|_| elapsed_s)
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_times_out_only_without_progress() {
        let progress = TransferProgress::default();
        assert_eq!(run_transfer(&progress, STEP_LEN, 0).await, Ok(20));
        assert_eq!(run_transfer(&progress, 100, 0).await, Err(2));
        // A buffer hides the last 12 s of each upload.
        for expected in [Err(24), Err(29), Ok(32), Ok(32)] {
            assert_eq!(run_transfer(&progress, STEP_LEN, 12).await, expected);
        }
        assert_eq!(run_transfer(&progress, 0, 0).await, Err(2));
    }
}
