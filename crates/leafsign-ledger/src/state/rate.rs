//! Rate limits on the ledger's clock, in integer arithmetic.

use leafsign_protocol::TeamId;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

pub const MICROS_PER_SECOND: u64 = 1_000_000;

/// A token bucket. For a key, its level is how far the frontier may advance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenBucket {
    pub rate: u64,
    pub burst: u64,
    /// Millionths of a leaf at `updated_us`; negative after a forced withdrawal.
    pub level_micros: i128,
    pub updated_us: u64,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(rate: u64, burst: u64, now_us: u64) -> Self {
        Self { rate, burst, level_micros: to_micros(burst), updated_us: now_us }
    }

    /// Returns the whole leaves available at `now_us`.
    pub fn get_level(&self, now_us: u64) -> u64 {
        u64::try_from(self.get_level_micros(now_us)).unwrap_or(0) / MICROS_PER_SECOND
    }

    pub fn withdraw(&mut self, leaf_count: u64, now_us: u64) {
        self.level_micros = self.get_level_micros(now_us) - to_micros(leaf_count);
        self.updated_us = now_us;
    }

    pub fn clear(&mut self, now_us: u64) {
        self.level_micros = 0;
        self.updated_us = now_us;
    }

    /// Keeps the level up to the new `burst`, so that no change of the rate refills the bucket.
    pub fn set_rate(&mut self, rate: u64, burst: u64, now_us: u64) {
        let level_micros = self.get_level_micros(now_us).min(to_micros(burst));
        *self = Self { rate, burst, level_micros, updated_us: now_us };
    }

    fn get_level_micros(&self, now_us: u64) -> i128 {
        let refill = i128::from(self.rate) * i128::from(now_us - self.updated_us);
        (self.level_micros + refill).min(to_micros(self.burst))
    }
}

/// The bucket of each team that has spent a leaf under a rate limit. Its burst is one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TeamRates(RedBlackTreeMapSync<TeamId, TokenBucket>);

impl TeamRates {
    pub fn has_leaf(&self, team_id: TeamId, rate_limit: u64, now_us: u64) -> bool {
        let bucket = self.0.get(&team_id).filter(|bucket| bucket.rate == rate_limit);
        bucket.map_or(rate_limit, |bucket| bucket.get_level(now_us)) > 0
    }

    pub(super) fn remove_team(&mut self, team_id: TeamId) {
        self.0.remove_mut(&team_id);
    }

    /// A new `rate_limit` starts with a full bucket.
    pub(super) fn withdraw_leaf(&mut self, team_id: TeamId, rate_limit: u64, now_us: u64) {
        if self.0.get(&team_id).is_none_or(|bucket| bucket.rate != rate_limit) {
            self.0.insert_mut(team_id, TokenBucket::new(rate_limit, rate_limit, now_us));
        }
        self.0.get_mut(&team_id).expect("the bucket was inserted").withdraw(1, now_us);
    }
}

fn to_micros(leaf_count: u64) -> i128 {
    i128::from(leaf_count) * i128::from(MICROS_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_rate_applies_only_to_later_time() {
        let mut bucket = TokenBucket::new(10, 100, 0);
        bucket.withdraw(100, 0);
        bucket.set_rate(1000, 10_000, MICROS_PER_SECOND);
        assert_eq!([1, 2].map(|second| bucket.get_level(second * MICROS_PER_SECOND)), [10, 1010]);
        bucket.set_rate(1, 50, 2 * MICROS_PER_SECOND);
        assert_eq!(bucket.get_level(2 * MICROS_PER_SECOND), 50);
    }
}
