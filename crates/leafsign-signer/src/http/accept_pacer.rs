//! Decides how often the listener empties the kernel's queue while it closes most new sockets unread.
//!
//! A closed socket fails its attempt at once, so the client tries another signer, and its pool keeps no
//! queue of attempts that are about to time out. But each costs about 11 µs. When more arrive than the
//! listener may close, closing some of them helps nobody, and it leaves most to the kernel to ignore.

use std::time::Duration;

/// With the short backlog, a thread closes at most 25,000 sockets a second. A busy one starts its passes
/// late, and reaches about half of that.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Two passes per this interval close 3,000 a second.
const FLOOD_INTERVAL: Duration = Duration::from_millis(160);
/// Pacing ends if no pass has closed a socket for this long after it was due.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct AcceptPacer {
    next_pass_at: Option<Duration>,
    /// Consecutive passes that found the kernel's queue full. It is full after every `FLOOD_INTERVAL`, so
    /// only the pass after that one shows whether the flood continues.
    full_pass_count: u64,
}

impl AcceptPacer {
    pub fn get_next_pass_time(&self) -> Duration {
        self.next_pass_at.unwrap_or_default()
    }

    pub fn is_pacing(&self, now: Duration) -> bool {
        self.next_pass_at.is_some_and(|next_pass_at| now < next_pass_at + IDLE_TIMEOUT)
    }

    /// Whether more sockets arrive than the listener may close.
    pub fn is_flooded(&self, now: Duration) -> bool {
        self.is_pacing(now) && self.full_pass_count >= 2
    }

    /// Records a pass that started at `now` and closed sockets, and whether the kernel's queue was full.
    pub fn record_pass(&mut self, now: Duration, is_queue_full: bool) {
        let earlier_count = if self.is_pacing(now) { self.full_pass_count } else { 0 };
        self.full_pass_count = if is_queue_full { earlier_count + 1 } else { 0 };
        let must_pause = is_queue_full && self.full_pass_count.is_multiple_of(2);
        self.next_pass_at = Some(now + if must_pause { FLOOD_INTERVAL } else { PASS_INTERVAL });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_only_after_each_second_consecutive_full_queue() {
        let mut pacer = AcceptPacer::default();
        for (is_queue_full, expected, is_flooded) in [
            (true, PASS_INTERVAL, false),
            (false, PASS_INTERVAL, false),
            (true, PASS_INTERVAL, false),
            (true, FLOOD_INTERVAL, true),
            (true, PASS_INTERVAL, true),
            (true, FLOOD_INTERVAL, true),
            (false, PASS_INTERVAL, false),
        ] {
            let now = pacer.get_next_pass_time();
            pacer.record_pass(now, is_queue_full);
            assert_eq!(pacer.get_next_pass_time() - now, expected, "at {now:?}");
            assert_eq!(pacer.is_flooded(now), is_flooded, "at {now:?}");
        }
        let due_at = pacer.get_next_pass_time();
        assert!(pacer.is_pacing(due_at) && !pacer.is_pacing(due_at + IDLE_TIMEOUT));
    }

    /// While the kernel's queue stays full, it ignores the attempts of every host, which so get no 503.
    #[test]
    #[should_panic(expected = "known issue: one pool's flood stops the accepts of every host")]
    fn known_issue_keeps_accepting_during_a_flood_of_connections() {
        let (mut pacer, flood_duration) = (AcceptPacer::default(), Duration::from_secs(6));
        let mut paused_duration = Duration::ZERO;
        while let now = pacer.get_next_pass_time()
            && now < flood_duration
        {
            pacer.record_pass(now, true);
            paused_duration += (pacer.get_next_pass_time() - now).saturating_sub(PASS_INTERVAL);
        }
        assert!(
            paused_duration < flood_duration / 2,
            "known issue: one pool's flood stops the accepts of every host"
        );
    }
}
