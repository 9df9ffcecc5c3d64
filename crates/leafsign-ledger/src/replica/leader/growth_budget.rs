//! Bounds the audit records that a team adds by its own calls: its approval requests, and on a full
//! ledger its tokens.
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

const APPROVAL_BYTES_PER_SECOND: u64 = 4 << 10;
/// Above the records of all the approvals that a team can have open, whose digests are in hexadecimal.
const APPROVAL_BURST_BYTES: u64 = 5 << 20;

#[derive(Clone, Debug, Default)]
pub struct GrowthBudget {
    token_buckets: BTreeMap<TeamId, TokenBucket>,
    /// When each team has its whole burst again.
    approval_refill_times: BTreeMap<TeamId, Duration>,
}

impl GrowthBudget {
    /// Refuses while `team_id` has used up its burst. The last request may exceed that, so a long one
    /// waits no longer than a short one.
    pub fn check_approval_request(&self, now: Duration, team_id: TeamId) -> Result<(), Refusal> {
        let refill_time = self.approval_refill_times.get(&team_id).copied().unwrap_or_default();
        match refill_time.checked_sub(now + compute_refill_duration(APPROVAL_BURST_BYTES)) {
            None => Ok(()),
            Some(delay) => Err(Refusal::Forbidden(format!(
                "the team's approval requests have exceeded {APPROVAL_BURST_BYTES} bytes of audit \
                 records, and {APPROVAL_BYTES_PER_SECOND} more per second; repeat the request in {} s",
                delay.as_secs() + 1
            ))),
        }
    }

    pub fn charge_approval_request(&mut self, now: Duration, team_id: TeamId, byte_count: usize) {
        let refill_time = self.approval_refill_times.entry(team_id).or_default();
        *refill_time = now.max(*refill_time) + compute_refill_duration(byte_count as u64);
    }

    /// Call it just before the decision by which `team_id` gets a token through its own call.
    pub fn admit_token(&mut self, entry: &EntryBuilder, team_id: TeamId) -> Result<(), Refusal> {
        if entry.get_state().full_since_index.is_none() || team_id == ADMIN_TEAM_ID {
            return Ok(());
        }
        let now = entry.get_now().monotonic;
        let bucket = self
            .token_buckets
            .entry(team_id)
            .or_insert(TokenBucket::new(TOKEN_INTERVAL, TOKEN_BURST_COUNT));
        (now >= bucket.get_next_token_time())
            .then(|| bucket.take_token(now))
            .ok_or(Refusal::LedgerFull)
    }
}

fn compute_refill_duration(byte_count: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / APPROVAL_BYTES_PER_SECOND)
}
