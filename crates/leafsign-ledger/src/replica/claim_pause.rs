//! Pauses the writes of a busy head, so that a restore with `--take-over` can claim it (H6).
//!
//! A claim reads a head, and then writes it conditionally. It loses every time against a replica that is
//! nearer to the store and commits steadily. But it gets the head beside its own coordinator, whose
//! replica then reports that claim. A pause is always safe, since it equals a slow store.

use std::time::Duration;

use leafsign_protocol::Epoch;

use super::io::Now;
use crate::reservations::Head;
use crate::timing::STEP_TIMEOUT;

/// Covers a few reads and writes of a head from another region.
const PAUSE_DURATION: Duration = Duration::from_secs(2);
/// An attempt chooses its epoch in one step, and claims the heads in the next.
const MAX_CLAIM_AGE_MS: u64 = 2 * STEP_TIMEOUT.as_millis() as u64;

#[derive(Clone, Debug, Default)]
pub struct ClaimPause {
    /// The latest claim that was seen. Each one gets a single pause, so a failed one stops nothing.
    epoch: Epoch,
    ends_at: Duration,
}

impl ClaimPause {
    /// Returns whether this replica must not write its head now. `peer_heads` are those that its peers
    /// report. A replica that does not commit writes too rarely to delay a claim.
    pub fn update_pause(
        &mut self,
        now: Now,
        vote_epoch: Epoch,
        is_committing: bool,
        peer_heads: impl Iterator<Item = Head>,
    ) -> bool {
        let claimed_epochs = peer_heads.filter(Head::is_claimed).map(|head| head.vote.term.epoch);
        if let Some(epoch) = claimed_epochs.max().filter(|it| *it > vote_epoch.max(self.epoch)) {
            self.epoch = epoch;
            if is_committing && now.wall_time_ms < epoch.get_time_ms() + MAX_CLAIM_AGE_MS {
                tracing::warn!(%epoch, "a cold start has claimed a peer's head; pausing for its other claims");
                self.ends_at = now.monotonic + PAUSE_DURATION;
            }
        }
        now.monotonic < self.ends_at && vote_epoch < self.epoch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    const CLAIM_TIME_MS: u64 = 1_000_000;

    fn is_paused(
        pause: &mut ClaimPause,
        age_ms: u64,
        vote_epoch: Epoch,
        is_committing: bool,
    ) -> bool {
        let head =
            Head { vote: create_ballot(create_epoch(CLAIM_TIME_MS), 0), ..create_head(1, None) };
        let (monotonic, wall_time_ms) = (Duration::from_millis(age_ms), CLAIM_TIME_MS + age_ms);
        let now = Now { monotonic, wall_time_ms, ..Now::default() };
        pause.update_pause(now, vote_epoch, is_committing, [head].into_iter())
    }

    #[test]
    fn pauses_once_for_a_claim_until_its_own_head_has_it() {
        let mut pause = ClaimPause::default();
        assert!(is_paused(&mut pause, 500, ORIGIN, true));
        assert!(!is_paused(&mut pause, 600, create_epoch(CLAIM_TIME_MS), false));
        assert!(is_paused(&mut pause, 2499, ORIGIN, false));
        assert!(!is_paused(&mut pause, 2500, ORIGIN, true));
    }

    #[test]
    fn ignores_an_old_claim_and_one_from_an_outage() {
        assert!(!is_paused(&mut ClaimPause::default(), MAX_CLAIM_AGE_MS, ORIGIN, true));
        let mut pause = ClaimPause::default();
        assert!(!is_paused(&mut pause, 500, ORIGIN, false));
        assert!(!is_paused(&mut pause, 600, ORIGIN, true));
    }
}
