//! Removes the old rotated tokens of a team that nears its limit, so that it can rotate for ever.
//!
//! A revoked token keeps its secret from being registered again, and names its successor in the response
//! to a leak. So a team with few tokens keeps all of them, and no count of rotations removes a recent one.

use leafsign_protocol::TeamId;

use super::entry::EntryBuilder;
use super::tokens::MAX_SELF_SERVICE_TOKEN_COUNT;
use crate::state::{ADMIN_TEAM_ID, Decision, LedgerState, Token, TokenKind};

/// A team with at most this many static tokens loses none.
const RETAINED_TOKEN_COUNT: usize = MAX_SELF_SERVICE_TOKEN_COUNT / 2;
/// Since a token's rotation. The state has no time of any other revocation, so such a token stays.
const RETENTION_MS: u64 = 30 * 86_400_000;
/// Of teams, and of one team's tokens, per step.
const MAX_VISITED_COUNT: usize = 256;

/// Visits the teams in turn.
#[derive(Clone, Debug)]
pub(super) struct RevokedTokenSweep {
    team_id: TeamId,
    /// The last token of `team_id` that it has visited.
    last_credential_id: Option<u64>,
}

impl RevokedTokenSweep {
    pub fn new(team_id: TeamId) -> Self {
        Self { team_id, last_credential_id: None }
    }

    pub fn run_step(&mut self, entry: &mut EntryBuilder) {
        let (state, now_ms) = (entry.get_state(), entry.get_now().wall_time_ms);
        let Some(excess_count) = self.advance_to_full_team(state) else { return };
        let tokens = state.tokens.list_with_revoked(self.team_id, self.last_credential_id);
        let tokens = Vec::from_iter(tokens.take(MAX_VISITED_COUNT));
        match tokens.last() {
            Some((_, token)) => self.last_credential_id = Some(token.credential_id),
            None => *self = Self::new(TeamId(self.team_id.0 + 1)),
        }
        let removable = tokens.into_iter().filter(|(_, token)| is_removable(state, token, now_ms));
        let token_hashes = Vec::from_iter(removable.take(excess_count).map(|(hash, _)| *hash));
        if !token_hashes.is_empty() {
            entry.decide(Decision::RemoveTokens { token_hashes });
        }
    }

    /// Returns how many tokens the next team that has too many can lose.
    fn advance_to_full_team(&mut self, state: &LedgerState) -> Option<usize> {
        for _ in 0..MAX_VISITED_COUNT {
            if !state.teams.contains(self.team_id) {
                *self = Self::new(ADMIN_TEAM_ID);
                return None;
            }
            let count = state.tokens.count_tokens(self.team_id, TokenKind::Static);
            if count > RETAINED_TOKEN_COUNT {
                return Some(count - RETAINED_TOKEN_COUNT);
            }
            *self = Self::new(TeamId(self.team_id.0 + 1));
        }
        None
    }
}

fn is_removable(state: &LedgerState, token: &Token, now_ms: u64) -> bool {
    let is_old = |token: &Token| now_ms.saturating_sub(token.created_at_ms) > RETENTION_MS;
    state.tokens.is_rotated(token.credential_id)
        && token.is_revoked
        && is_old(token)
        && state.tokens.find_successor(token.credential_id).is_none_or(is_old)
        && !state.has_open_vote(token.credential_id)
}
