//! Bounds the refusals that callers without an admin token add to the state.
//!
//! A refusal is final only if the state records it (I11), and the state keeps it for up to five
//! minutes. Beyond the budget, a call that would be refused gets 503 instead.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::TokenBucket;
use leafsign_protocol::TeamId;

const TEAM_INTERVAL: Duration = Duration::from_millis(200);
const TEAM_BURST_COUNT: u32 = 1000;
const LOGIN_INTERVAL: Duration = Duration::from_millis(20);
const LOGIN_BURST_COUNT: u32 = 5000;

/// Whose budget a refusal takes.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum RefusalSource {
    Team(TeamId),
    /// Strangers can get any number of ID tokens, so all logins share one budget.
    Login,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RefusalBudget(BTreeMap<RefusalSource, TokenBucket>);

impl RefusalBudget {
    /// Returns whether the state may record another refusal of `source`, and counts it if so.
    pub fn try_take(&mut self, now: Duration, source: RefusalSource) -> bool {
        let bucket = self.0.entry(source).or_insert_with(|| match source {
            RefusalSource::Team(_) => TokenBucket::new(TEAM_INTERVAL, TEAM_BURST_COUNT),
            RefusalSource::Login => TokenBucket::new(LOGIN_INTERVAL, LOGIN_BURST_COUNT),
        });
        let has_room = now >= bucket.get_next_token_time();
        if has_room {
            bucket.take_token(now);
        }
        has_room
    }
}
