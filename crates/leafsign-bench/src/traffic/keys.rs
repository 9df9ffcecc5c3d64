//! Which keys a load uses when, and which teams sign with each.

use std::time::Duration;

use rand::Rng;
use rand_distr::Zipf;

pub const DEFAULT_SKEW: f64 = 1.2;
const MIN_TEAMS_PER_KEY: usize = 8;

/// A Zipf distribution of keys. In each `hot_key_period` after the first, one of the coldest keys
/// swaps its rank with the hottest.
#[derive(Clone, Copy, Debug)]
pub struct KeyDistribution {
    ranks: Zipf<f64>,
    key_count: usize,
    hot_key_period: Duration,
}

impl KeyDistribution {
    pub fn new(key_count: usize, skew: f64, hot_key_period: Duration) -> Self {
        let ranks = Zipf::new(key_count as f64, skew);
        let ranks = ranks.expect("key_count is positive and skew is not negative");
        Self { ranks, key_count, hot_key_period }
    }

    /// Draws the index of a key for a request at `time` after the load's start.
    pub fn draw_key(&self, time: Duration, rng: &mut impl Rng) -> usize {
        let period_index = time.div_duration_f64(self.hot_key_period) as usize;
        let hot_key = (self.key_count - period_index % self.key_count) % self.key_count;
        match rng.sample(self.ranks) as usize - 1 {
            0 => hot_key,
            rank if rank == hot_key => 0,
            rank => rank,
        }
    }
}

/// Returns the indexes of the teams that may sign with a key. Every team gets a key.
pub fn list_teams_of_key(key_index: usize, key_count: usize, team_count: usize) -> Vec<u32> {
    let teams_per_key = team_count.div_ceil(key_count).max(MIN_TEAMS_PER_KEY).min(team_count);
    let teams = (key_index * teams_per_key..).take(teams_per_key);
    teams.map(|team| (team % team_count) as u32).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn the_hottest_key_changes_in_each_period() {
        let distribution = KeyDistribution::new(4, DEFAULT_SKEW, Duration::from_secs(10));
        let mut rng = StdRng::seed_from_u64(1);
        let hottest_keys = [0, 10, 20].map(|seconds| {
            let mut counts = [0; 4];
            for _ in 0..1000 {
                counts[distribution.draw_key(Duration::from_secs(seconds), &mut rng)] += 1;
            }
            (0..4).max_by_key(|key| counts[*key]).unwrap()
        });
        assert_eq!(hottest_keys, [0, 3, 2]);
    }
}
