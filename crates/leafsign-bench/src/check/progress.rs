//! Progress lines on stderr, for checks that take long.

use std::fmt::Display;
use std::time::{Duration, Instant};

const PRINT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    printed_at: Instant,
}

impl Progress {
    pub fn new() -> Self {
        Self { printed_at: Instant::now() }
    }

    /// Prints `line` if [`PRINT_INTERVAL`] has passed since the last one, or since the start.
    pub fn print_if_due(&mut self, line: impl Display) {
        if self.printed_at.elapsed() >= PRINT_INTERVAL {
            self.printed_at = Instant::now();
            eprintln!("{line}");
        }
    }
}
