//! Detects a socket whose requests wait so long that their callers leave.
//!
//! A socket is a first-in, first-out queue that no stage sees. Once it holds a caller's timeout of
//! requests, each is cancelled just after it is read, so the stages stay empty and admit them all.

use std::time::Duration;

use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use tokio::time::Instant;

use super::Mode;

/// A backlog is stale once it has lasted this long, and the client has reset this many streams in it.
/// A burst or an upload has no resets, and the resets after a short stall are read sooner.
const MIN_STALE_DURATION: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();
const MIN_STALE_RESET_COUNT: u64 = 32;

#[derive(Default)]
pub struct InputBacklog {
    /// The time and the count of resets at the first of the consecutive polls that left input.
    start: Option<(Instant, u64)>,
    is_stale: bool,
}

impl InputBacklog {
    /// Call it at the end of each poll, with the resets in the life of the connection.
    pub fn record_poll(&mut self, has_input_left: bool, reset_count: u64) {
        if !has_input_left {
            return *self = Self::default();
        }
        let now = Instant::now();
        let (started_at, earlier_count) = *self.start.get_or_insert((now, reset_count));
        self.is_stale = now >= started_at + MIN_STALE_DURATION
            && reset_count >= earlier_count + MIN_STALE_RESET_COUNT;
    }

    /// Returns how long a stale backlog has lasted.
    pub fn find_stale_duration(&self) -> Option<Duration> {
        self.start.filter(|_| self.is_stale).map(|(started_at, _)| started_at.elapsed())
    }

    /// A stale backlog is shed whole, which is 20 times as fast as admitting it.
    pub(in crate::http) fn choose_mode(&self, has_refusals: bool) -> Mode {
        match (self.is_stale, has_refusals) {
            (true, _) => Mode::All,
            (false, true) => Mode::NotAdmitted,
            (false, false) => Mode::Off,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_long_backlog_with_resets_is_shed_and_only_until_it_is_read() {
        let mut backlog = InputBacklog::default();
        for (delay_ms, has_input_left, reset_count, expected) in [
            (0, true, 100, Mode::Off),
            (1000, true, 131, Mode::Off),
            (0, true, 132, Mode::All),
            (0, false, 200, Mode::Off),
            (0, true, 200, Mode::Off),
            (249, true, 900, Mode::Off),
            (1, true, 900, Mode::All),
        ] {
            tokio::time::advance(Duration::from_millis(delay_ms)).await;
            backlog.record_poll(has_input_left, reset_count);
            assert_eq!(backlog.choose_mode(false), expected, "{delay_ms} ms, {reset_count} resets");
        }
    }
}
