//! Bounds the concurrent calls of a pipeline by the rate that the client's link has shown.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// About the time that each of several concurrent calls takes on a saturated link. A signer ends a slow
/// transfer only after 10 s.
const TARGET_DELAY: Duration = Duration::from_secs(4);
/// What a link of any rate may hold beside its longest transfer: short groups, but no full one.
const MIN_LIMIT: f64 = (32 << 10) as f64;
/// A link may pass a burst faster than its rate, so the first transfers raise the limit by at most this factor.
const MAX_EXTRAPOLATION_FACTOR: f64 = 4.0;

/// Admits one transfer of any length, and beside it the bytes that the link has carried within the last
/// [`TARGET_DELAY`].
///
/// Further transfers would finish no sooner, and would slow each other below a signer's minimum rate. It
/// counts only finished bytes: connections share a link, so a short transfer's delay does not show its rate.
#[derive(Default)]
pub(crate) struct LinkWindow {
    running_lens: Vec<u64>,
    is_unlimited: bool,
    first_start: Option<Instant>,
    /// The recent successful transfers, each with its end, oldest first.
    finished_transfers: VecDeque<(Transfer, Instant)>,
}

/// The bytes of a call in both directions.
pub(crate) struct Transfer {
    start: Instant,
    len: u64,
}

impl LinkWindow {
    pub fn create_unlimited() -> Self {
        Self { is_unlimited: true, ..Self::default() }
    }

    /// Returns whether a transfer of `len` bytes may start.
    pub fn has_capacity(&self, now: Instant, len: u64) -> bool {
        let max_len = self.running_lens.iter().copied().fold(len, u64::max);
        let other_len = self.running_lens.iter().sum::<u64>() + len - max_len;
        self.is_unlimited || other_len as f64 <= self.compute_limit(now)
    }

    pub fn start_transfer(&mut self, now: Instant, len: u64) -> Transfer {
        self.first_start.get_or_insert(now);
        self.running_lens.push(len);
        Transfer { start: now, len }
    }

    pub fn finish_transfer(&mut self, now: Instant, transfer: Transfer, is_successful: bool) {
        let index = self.running_lens.iter().position(|len| *len == transfer.len);
        self.running_lens.swap_remove(index.expect("this window has started the transfer"));
        while self.finished_transfers.pop_front_if(|(_, end)| *end + TARGET_DELAY < now).is_some() {
        }
        if is_successful {
            self.finished_transfers.push_back((transfer, now));
        }
    }

    fn compute_limit(&self, now: Instant) -> f64 {
        let count_recent_bytes = |(Transfer { start, len }, end): &(Transfer, Instant)| {
            let (overlap, duration) = (TARGET_DELAY.saturating_sub(now - *end), *end - *start);
            let fraction =
                if overlap >= duration { 1.0 } else { overlap.div_duration_f64(duration) };
            *len as f64 * fraction
        };
        let recent_len: f64 = self.finished_transfers.iter().map(count_recent_bytes).sum();
        let factor = TARGET_DELAY.div_duration_f64(now - self.first_start.unwrap_or(now));
        MIN_LIMIT + recent_len * factor.clamp(1.0, MAX_EXTRAPOLATION_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP_LEN: u64 = 260_000;

    /// Returns the transfers of each round, on a link with `rate` bytes a second and a round trip of 0.2 s.
    fn count_transfers(rate: u64, first_len: u64) -> [usize; 4] {
        let (mut window, mut now, mut len) = (LinkWindow::default(), Instant::now(), first_len);
        [(); 4].map(|()| {
            let mut transfers = Vec::new();
            while window.has_capacity(now, len) {
                transfers.push(window.start_transfer(now, len));
            }
            let transfer_count = transfers.len();
            now += Duration::from_millis(200 + 1000 * transfer_count as u64 * len / rate);
            transfers.into_iter().for_each(|transfer| window.finish_transfer(now, transfer, true));
            len = GROUP_LEN;
            transfer_count
        })
    }

    #[test]
    fn fills_a_fast_link_within_three_round_trips() {
        assert_eq!(count_transfers(1 << 30, GROUP_LEN), [1, 5, 25, 125]);
    }

    #[test]
    fn keeps_one_transfer_on_a_slow_link_even_after_a_long_message() {
        for first_len in [GROUP_LEN, 16 << 20] {
            assert_eq!(count_transfers(32 << 10, first_len), [1; 4]);
        }
    }
}
