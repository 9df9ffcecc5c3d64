//! Bounds the state that CI logins take, at any rate of logins.
//!
//! A login beyond the table of ordinary tokens is *cached*: later ones evict it. Its holder has a
//! *ticket*, with which a signer caches it again. So the state keeps only what ends a ticket early:
//! revocations, deleted rules, and a salt that a restore or a correction of the clock replaces.
//!
//! The state does not know an evicted login's team. So its revocation adds a *tombstone*: a revoked token
//! with only an ID, which ends the tickets of that ID in the revoking team, and has no effect on other teams.
//! A tombstone of the team `admin`, which caches no login, ends them in every team.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::{Refusal, TeamId, TokenHash};
use serde::{Deserialize, Serialize};

use super::{Token, Tokens};
use crate::state::check::{CheckFailure, ensure};
use crate::state::decision::access::CachedLogin;
use crate::state::{ADMIN_TEAM_ID, LedgerState, OperationKey, TokenLogin};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoginCache {
    /// Part of each ticket's HMAC, so that the key-encryption key alone forges none.
    salt: Option<u128>,
    next_sequence: u64,
    /// A token with a lower sequence is evicted. It keeps its claims until the leader removes it, since
    /// requests that it has authorized may still be bound.
    first_sequence: u64,
    /// No ticket is valid from this wall time on.
    max_expiry_ms: u64,
    /// By name, `next_sequence` and `max_expiry_ms` at a rule's deletion.
    deleted_rules: Arc<BTreeMap<String, (u64, u64)>>,
}

/// What a token needs to enter the cache again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoginTicket {
    pub team_id: TeamId,
    pub created_at_ms: u64,
    pub expires_at_ms: u64,
    pub login: TokenLogin,
    /// The token was valid with this sequence.
    pub sequence: u64,
}

impl LoginCache {
    pub fn find_salt(&self) -> Option<u128> {
        self.salt
    }

    pub fn get_first_sequence(&self) -> u64 {
        self.first_sequence
    }

    /// Returns whether the state may lack a valid token.
    pub fn may_lack_tokens(&self, wall_time_ms: u64) -> bool {
        self.first_sequence > 0 && wall_time_ms < self.max_expiry_ms
    }

    pub fn is_evicted(&self, token: &Token) -> bool {
        token.cache_sequence.is_some_and(|sequence| sequence < self.first_sequence)
    }

    pub(super) fn record_rule_deletion(&mut self, name: &str) {
        if self.salt.is_some() {
            let deletion = (self.next_sequence, self.max_expiry_ms);
            Arc::make_mut(&mut self.deleted_rules).insert(name.into(), deletion);
        }
    }

    /// Call it when the state may lack the revocation of an unexpired token: at a restore, and when the
    /// expiry time decreases, since a clock that was ahead has removed revocations as expired.
    pub(in crate::state) fn invalidate_tickets(&mut self) {
        self.salt = None;
    }
}

impl Token {
    /// Returns the ticket of a cached login.
    pub fn create_ticket(&self) -> Option<LoginTicket> {
        Some(LoginTicket {
            sequence: self.cache_sequence?,
            team_id: self.team_id,
            created_at_ms: self.created_at_ms,
            expires_at_ms: self.expires_at_ms?,
            login: self.login.as_deref()?.clone(),
        })
    }
}

/// Returns the key of a tombstone. No token's text has this hash.
pub(super) fn create_tombstone_hash(team_id: TeamId, credential_id: u64) -> TokenHash {
    let mut token_hash = TokenHash::default();
    token_hash.0[..8].copy_from_slice(&credential_id.to_be_bytes());
    token_hash.0[8..12].copy_from_slice(&team_id.0.to_be_bytes());
    token_hash
}

impl Tokens {
    pub(super) fn has_tombstone(&self, team_id: TeamId, credential_id: u64) -> bool {
        [team_id, ADMIN_TEAM_ID]
            .into_iter()
            .any(|team_id| self.tokens.contains_key(&create_tombstone_hash(team_id, credential_id)))
    }

    /// Counts the cached logins, with the evicted ones that are not removed yet.
    pub fn count_cached_logins(&self) -> usize {
        self.cached_hashes.size()
    }

    /// Returns the cached logins below `end_sequence`, oldest first.
    pub fn list_cached_logins(&self, end_sequence: u64) -> impl Iterator<Item = TokenHash> {
        self.cached_hashes.range(..end_sequence).map(|(_, token_hash)| *token_hash)
    }
}

impl LedgerState {
    /// Checks that nothing has ended the token of an authentic `ticket`.
    pub fn check_ticket(
        &self,
        token_hash: &TokenHash,
        ticket: &LoginTicket,
    ) -> Result<(), Refusal> {
        let deletion = self.tokens.login_cache.deleted_rules.get(&ticket.login.rule_name);
        let is_valid = self.get_expiry_time_ms() < ticket.expires_at_ms
            && deletion.is_none_or(|(sequence, _)| ticket.sequence >= *sequence)
            && self.can_cache_login(token_hash, ticket.team_id, &ticket.login);
        is_valid.then_some(()).ok_or(Refusal::Unauthenticated)?;
        self.check_active(ticket.team_id)
    }

    pub(in crate::state) fn cache_login(
        &mut self,
        event: CachedLogin,
        operation_id: u128,
    ) -> Result<(), CheckFailure> {
        let CachedLogin {
            token_hash,
            team_id,
            created_at_ms,
            expires_at_ms,
            login,
            capacity,
            salt,
        } = event;
        ensure(self.can_cache_login(&token_hash, team_id, &login), CheckFailure::UnknownSubject)?;
        let (now_ms, cache) = (self.get_expiry_time_ms(), &mut self.tokens.login_cache);
        let token = Token {
            login: Some(Arc::new(login)),
            cache_sequence: Some(cache.next_sequence),
            ..Token::new(&token_hash, team_id, created_at_ms, Some(expires_at_ms))
        };
        cache.salt = cache.salt.or(salt);
        cache.next_sequence += 1;
        cache.first_sequence =
            cache.first_sequence.max(cache.next_sequence.saturating_sub(capacity));
        cache.max_expiry_ms = cache.max_expiry_ms.max(expires_at_ms);
        let is_needed = |(_, expiry_ms): &(u64, u64)| now_ms < *expiry_ms;
        if !cache.deleted_rules.values().all(is_needed) {
            Arc::make_mut(&mut cache.deleted_rules).retain(|_, deletion| is_needed(deletion));
        }
        self.contexts.remove_credential(token.credential_id);
        self.tokens.sweeps.record_creation(&token);
        self.tokens.insert(token_hash, token);
        // A resumption has an earlier creation time, and its ticket may repeat it anyway.
        if self.header.has_version_6() && created_at_ms == self.header.clock.wall_time_ms {
            let credential_id = token_hash.to_credential_id();
            self.tokens.guards.cached_calls.insert(OperationKey { operation_id, credential_id });
        }
        Ok(())
    }

    /// Adds a tombstone, so that no ticket of `team_id` with `credential_id` enters the cache.
    pub(in crate::state) fn revoke_evicted_login(
        &mut self,
        team_id: TeamId,
        credential_id: u64,
    ) -> Result<(), CheckFailure> {
        ensure(self.teams.contains(team_id), CheckFailure::UnknownSubject)?;
        ensure(!self.tokens.is_id_taken(team_id, credential_id), CheckFailure::DuplicateSubject)?;
        let token_hash = create_tombstone_hash(team_id, credential_id);
        let (now_ms, expiry_ms) =
            (self.header.clock.wall_time_ms, self.tokens.login_cache.max_expiry_ms);
        let token = Token::new(&token_hash, team_id, now_ms, Some(expiry_ms));
        self.tokens.insert(
            token_hash,
            Token { credential_id, is_revoked: true, login: Some(Arc::default()), ..token },
        );
        Ok(())
    }

    /// Returns whether a rule for jobs of the team has issued `login`, the team has no tombstone for
    /// its ID, and no token has that ID but an evicted copy of this one.
    fn can_cache_login(&self, token_hash: &TokenHash, team_id: TeamId, login: &TokenLogin) -> bool {
        let rule = self.login_rules.get(&login.rule_name).filter(|rule| rule.role.is_none());
        let is_evicted_copy = |other: TokenHash| {
            other == *token_hash && self.tokens.login_cache.is_evicted(&self.tokens.tokens[&other])
        };
        let credential_id = token_hash.to_credential_id();
        rule.is_some_and(|rule| self.teams.find_team(&rule.team) == Ok(team_id))
            && !self.tokens.has_tombstone(team_id, credential_id)
            && self.tokens.list_with_id(credential_id).all(is_evicted_copy)
    }
}
