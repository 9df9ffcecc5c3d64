//! Whether a node's report can show that the stores were not restored (S7).
//!
//! A memory snapshot includes the frames in sockets and queues, and no timestamp tells them from new
//! ones. So a report counts only if it echoes a value that this replica chose after its start and its
//! latest clock gap. Its sender then ran after the stores can have gone back.

use super::io::Now;

#[derive(Clone, Copy, Debug)]
pub struct WitnessChallenge {
    nonce: u64,
    /// The counter of the first status report with `nonce`.
    first_counter: u64,
    follows_clock_gap: bool,
}

/// What a node's report repeats of this replica's frames.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum WitnessResponse {
    /// It has received no frame.
    Missing,
    Nonce(u64),
    /// A peer of wire version 5 echoes only the counter of a status report. A resumed snapshot repeats its
    /// counters, so that too shows only that the peer ran after this process started.
    Counter(u64),
    /// A signer of wire version 5 echoes nothing. Its connection's handshake shows only that it ran
    /// after this process started.
    Connection,
}

impl WitnessChallenge {
    pub fn for_new_process(now: Now, first_counter: u64) -> Self {
        Self { nonce: now.derive_nonce(now.entropy), first_counter, follows_clock_gap: false }
    }

    pub fn for_clock_gap(now: Now, first_counter: u64) -> Self {
        Self { follows_clock_gap: true, ..Self::for_new_process(now, first_counter) }
    }

    pub fn get_nonce(&self) -> u64 {
        self.nonce
    }

    /// Call it if a lost history of this process has sent the counters below `first_counter`.
    pub fn raise_first_counter(&mut self, first_counter: u64) {
        self.first_counter = first_counter;
    }

    /// Returns whether the report with `response` was created after this challenge.
    pub fn accepts_response(&self, response: WitnessResponse) -> bool {
        match response {
            WitnessResponse::Missing => false,
            WitnessResponse::Nonce(nonce) => nonce == self.nonce,
            WitnessResponse::Counter(counter) => {
                !self.follows_clock_gap && counter >= self.first_counter
            }
            WitnessResponse::Connection => !self.follows_clock_gap,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::WitnessResponse::*;
    use super::*;

    #[test]
    fn accepts_no_response_from_before_a_clock_gap() {
        let now = Now { monotonic: Duration::from_secs(1), wall_time_ms: 50_000, entropy: 7 };
        let first = WitnessChallenge::for_new_process(now, 10);
        let queued = [Nonce(first.get_nonce()), Counter(10), Counter(19), Connection];
        assert!(queued.iter().all(|response| first.accepts_response(*response)));
        assert!(!first.accepts_response(Missing) && !first.accepts_response(Counter(9)));

        // A resumed snapshot repeats its random bytes, and its monotonic clock need not advance.
        let second = WitnessChallenge::for_clock_gap(Now { wall_time_ms: 70_000, ..now }, 20);
        assert!(!queued.iter().any(|response| second.accepts_response(*response)));
        assert!(second.accepts_response(Nonce(second.get_nonce())));
        // The peer's snapshot is later than this replica's, so its queued report echoes a lost report.
        assert!(!second.accepts_response(Counter(20)));
    }
}
