//! Lets a command finish a step before SIGINT or SIGTERM ends it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGINT, SIGTERM};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct StopSignals {
    is_stopping: Arc<AtomicBool>,
}

impl StopSignals {
    /// From now on only a second signal ends the process, which also ends a write that blocks.
    pub fn register() -> std::io::Result<Self> {
        let is_stopping = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, is_stopping.clone())?;
            signal_hook::flag::register(signal, is_stopping.clone())?;
        }
        Ok(Self { is_stopping })
    }

    /// Returns `None`, and drops `future`, once a signal has arrived.
    pub async fn run_until_signal<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let wait_for_signal = async {
            while !self.is_stopping.load(Ordering::Relaxed) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_signal => None,
            output = future => Some(output),
        }
    }
}
