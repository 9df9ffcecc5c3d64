//! Bounds the audit records that a team adds to a full ledger by its own calls.
//!
//! A retry may need a login, so a team keeps a few logins and new tokens. Its revocations, votes and
//! rejections need no budget, since each uses up a token or an approval that exists.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::TokenBucket;
use leafsign_protocol::{Refusal, TeamId};

use super::entry::EntryBuilder;
use crate::state::ADMIN_TEAM_ID;

const TOKEN_INTERVAL: Duration = Duration::from_secs(60);
const TOKEN_BURST_COUNT: u32 = 100;

#[derive(Clone, Debug, Default)]
pub struct GrowthBudget(BTreeMap<TeamId, TokenBucket>);

impl GrowthBudget {
    /// Call it just before the decision by which `team_id` gets a token through its own call.
    pub fn admit_token(&mut self, entry: &EntryBuilder, team_id: TeamId) -> Result<(), Refusal> {
        if entry.get_state().full_since_index.is_none() || team_id == ADMIN_TEAM_ID {
            return Ok(());
        }
        let now = entry.get_now().monotonic;
        let bucket =
            self.0.entry(team_id).or_insert(TokenBucket::new(TOKEN_INTERVAL, TOKEN_BURST_COUNT));
        (now >= bucket.get_next_token_time())
            .then(|| bucket.take_token(now))
            .ok_or(Refusal::LedgerFull)
    }
}
