//! Limits the time for which the appender waits for the reads of old retries.
//!
//! A short wait answers a lone retry without a second submission, but it delays every other request.

use std::time::{Duration, Instant};

use foldhash::HashMap;

/// The longest single wait.
pub const WAIT_TIMEOUT: Duration = Duration::from_millis(5);
/// One team may take 1/20 of the time, and all teams 1/5.
const TEAM_DIVISOR: u32 = 20;
const TOTAL_DIVISOR: u32 = 5;
/// Shares are averaged over this period.
const BURST_PERIOD: Duration = Duration::from_millis(500);

/// Each time is that at which the past waits are within their share.
#[derive(Default)]
pub struct WaitLimit {
    team_times: HashMap<u32, Instant>,
    total_time: Option<Instant>,
}

impl WaitLimit {
    pub fn allows_wait(&self, now: Instant, team_id: u32) -> bool {
        let mut times = self.team_times.get(&team_id).into_iter().chain(&self.total_time);
        times.all(|time| *time <= now + BURST_PERIOD)
    }

    /// Charges a wait of `duration` that has ended at `now` to each of `team_ids`.
    pub fn record_wait(
        &mut self,
        now: Instant,
        duration: Duration,
        team_ids: impl IntoIterator<Item = u32>,
    ) {
        self.team_times.retain(|_, time| *time > now);
        for team_id in team_ids {
            *self.team_times.entry(team_id).or_insert(now) += duration * TEAM_DIVISOR;
        }
        let total_time = self.total_time.map_or(now, |time| time.max(now));
        self.total_time = Some(total_time + duration * TOTAL_DIVISOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds of 10 s for which the limit lets `get_team(millisecond)` wait.
    fn count_waits(limit: &mut WaitLimit, start: Instant, get_team: fn(u32) -> u32) -> usize {
        const MILLISECOND: Duration = Duration::from_millis(1);
        let waits = (0..10_000).filter(|&index| {
            let (now, team_id) = (start + index * MILLISECOND, get_team(index));
            let is_allowed = limit.allows_wait(now, team_id);
            if is_allowed {
                limit.record_wait(now, MILLISECOND, [team_id]);
            }
            is_allowed
        });
        waits.count()
    }

    #[test]
    fn one_team_takes_its_share_and_leaves_the_others_theirs() {
        let (mut limit, start) = (WaitLimit::default(), Instant::now());
        assert_eq!(count_waits(&mut limit, start, |_| 1), 525);
        assert!(limit.allows_wait(start + Duration::from_secs(10), 2));
    }

    #[test]
    fn many_teams_take_the_total_share() {
        assert_eq!(count_waits(&mut WaitLimit::default(), Instant::now(), |index| index), 2100);
    }
}
