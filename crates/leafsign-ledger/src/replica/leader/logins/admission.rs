//! Decides whether a job's login is kept for its whole lifetime or only cached, and removes the evicted ones.

use leafsign_protocol::operation::derive_id;
use leafsign_protocol::{Refusal, TeamId, TokenHash};

use crate::replica::leader::entry::{EntryBuilder, Event};
use crate::replica::leader::growth_budget::GrowthBudget;
use crate::state::{
    AdminEvent, CachedLogin, ControlEvent, Decision, LedgerState, TokenKind, TokenLogin,
};
use crate::{KeyEncryptionKey, ReplicaConfig};

/// One team gets this fraction of the table, and the cache has a third of the table's length.
const TEAM_SHARE_DIVISOR: usize = 20;
const CACHE_LEN_DIVISOR: usize = 3;
/// The logins that a team can keep although the table is full.
const GUARANTEED_LOGIN_COUNT: usize = 100;
/// 160,000 a second.
const MAX_REMOVED_COUNT: usize = 8192;

#[derive(Clone, Debug)]
pub struct LoginAdmission {
    table_len: usize,
    key_encryption_key: KeyEncryptionKey,
    /// The cache's first sequence at some time, and the count of the rounds that had started by then.
    eviction: (u64, u64),
}

impl LoginAdmission {
    pub fn new(config: &ReplicaConfig) -> Self {
        let key_encryption_key = config.key_encryption_key.clone();
        Self { table_len: config.login_table_len, key_encryption_key, eviction: (0, 0) }
    }

    /// Returns how many logins of its jobs the team can keep in the table now.
    pub fn get_team_limit(&self, state: &LedgerState) -> usize {
        let share = self.table_len / TEAM_SHARE_DIVISOR;
        match state.tokens.count_all_logins() < self.table_len {
            true => share,
            false => share.min(GUARANTEED_LOGIN_COUNT),
        }
    }

    /// Returns whether the table has room for a login of the team's jobs. Before cluster version 5 only
    /// an admin revokes a login, and that frees its room.
    pub fn has_room(&self, state: &LedgerState, team_id: TeamId) -> bool {
        let count_tokens = |kind| state.tokens.count_tokens(team_id, kind);
        let revoked_count =
            if state.header.has_version_5() { count_tokens(TokenKind::RevokedLogin) } else { 0 };
        count_tokens(TokenKind::JobLogin) + revoked_count < self.get_team_limit(state)
    }

    /// `lifetime` has the times of the token's creation and expiry.
    pub fn cache_login(
        &self,
        entry: &EntryBuilder,
        token_hash: TokenHash,
        team_id: TeamId,
        login: TokenLogin,
        (created_at_ms, expires_at_ms): (u64, u64),
    ) -> Result<AdminEvent, Refusal> {
        let (state, capacity) =
            (entry.get_state(), self.table_len.div_ceil(CACHE_LEN_DIVISOR).max(1));
        // The signer submits the call again, once the evicted logins are removed.
        if state.tokens.count_cached_logins() >= capacity + 4 * MAX_REMOVED_COUNT {
            return Err(Refusal::TreeNotReady);
        }
        let needs_salt = state.tokens.login_cache.find_salt().is_none();
        let salt = needs_salt
            .then(|| derive_id(&(entry.get_now().entropy, state.header.epoch, token_hash)));
        let capacity = capacity as u64;
        let event = CachedLogin {
            token_hash,
            team_id,
            created_at_ms,
            expires_at_ms,
            login,
            capacity,
            salt,
        };
        Ok(AdminEvent::Control(ControlEvent::CacheLogin(Box::new(event))))
    }

    /// Returns no event if the token is valid already.
    pub fn resume_login(
        &self,
        entry: &EntryBuilder,
        token_hash: TokenHash,
        sealed_ticket: &[u8],
        growth_budget: &mut GrowthBudget,
    ) -> Result<Option<Event>, Refusal> {
        let state = entry.get_state();
        if state.authenticate(&token_hash).is_ok() {
            return Ok(None);
        }
        let salt = state.tokens.login_cache.find_salt();
        let ticket = salt.and_then(|salt| {
            self.key_encryption_key.verify_ticket(salt, &token_hash, sealed_ticket)
        });
        let ticket = ticket.ok_or(Refusal::Unauthenticated)?;
        state.check_ticket(&token_hash, &ticket)?;
        growth_budget.admit_token(entry, ticket.team_id)?;
        let description =
            format!("resume the login to team {}", state.teams.get(ticket.team_id).name);
        let lifetime = (ticket.created_at_ms, ticket.expires_at_ms);
        Ok(Some((
            self.cache_login(entry, token_hash, ticket.team_id, ticket.login, lifetime)?,
            description,
        )))
    }

    /// Removes the evicted logins that no unfinished round has authorized, since a binding records its
    /// token's claims. Rounds finish in the order of their starts.
    pub fn remove_evicted_logins(
        &mut self,
        entry: &mut EntryBuilder,
        started_count: u64,
        finished_count: u64,
    ) {
        let (end_sequence, round_count) = self.eviction;
        if finished_count < round_count {
            return;
        }
        let tokens = &entry.get_state().tokens;
        let token_hashes =
            Vec::from_iter(tokens.list_cached_logins(end_sequence).take(MAX_REMOVED_COUNT));
        self.eviction = (tokens.login_cache.get_first_sequence(), started_count);
        if !token_hashes.is_empty() {
            entry.decide(Decision::RemoveTokens { token_hashes });
        }
    }
}
