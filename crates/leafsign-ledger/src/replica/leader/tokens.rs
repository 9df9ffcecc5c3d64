//! Validates changes to tokens, by an admin or by the operator, and turns them into events.

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::audit::CredentialId;
use leafsign_protocol::operator::{AdminTokenChange, OperatorId};
use leafsign_protocol::{ADMIN_TEAM, Refusal, TokenHash, format_token_id};

use super::entry::{EntryBuilder, Event};
use super::operations::{find_outcome, record_outcome};
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, Answer, Decision, LedgerState, OperationKey, Origin, Token,
    TokenLogin,
};

/// Bounds the size of one entry.
const MAX_REPAIRED_ID_COUNT: usize = 64;

pub fn decide_admin_token_change(
    entry: &mut EntryBuilder,
    origin: Origin,
    operation_id: u128,
    change: AdminTokenChange,
    certificate: Option<OperatorId>,
) {
    let key = OperationKey { operation_id, credential_id: 0 };
    if let Some(result) = find_outcome(entry.get_state(), key) {
        return entry.answer(origin, Answer::Admin { operation_id, result, is_protective: true });
    }
    let event = match change {
        AdminTokenChange::Create { token_hash, role, expires_in_seconds } => create_token(
            entry.get_state(),
            (TokenRole::Admin, certificate.map(TokenLogin::from_certificate)),
            ADMIN_TEAM,
            token_hash,
            Some(role),
            expires_in_seconds,
        ),
        AdminTokenChange::Revoke { id } => revoke_token(entry.get_state(), ADMIN_TEAM, &id),
        AdminTokenChange::RevokeAll => unreachable!("`Revocations` decides this change"),
    };
    let result = event.map(|event| entry.decide_change(operation_id, None, event));
    record_outcome(entry, key, &result);
    entry.answer(origin, Answer::Admin { operation_id, result, is_protective: true });
}

/// Revokes the tokens that share an ID, and keeps one of them, so that the ID stays taken. These
/// decisions name full hashes, so every release applies them alike and then has the same indexes.
pub fn revoke_tokens_with_shared_ids(entry: &mut EntryBuilder) {
    let shared_ids = entry.get_state().tokens.list_shared_ids().take(MAX_REPAIRED_ID_COUNT);
    for credential_id in Vec::from_iter(shared_ids) {
        let mut token_hashes = Vec::from_iter(entry.get_state().tokens.list_with_id(credential_id));
        let (count, id) = (token_hashes.len(), format_token_id(credential_id));
        let description = format!("revoke {count} tokens that share the ID {id}");
        entry.decide(Decision::RemoveTokens { token_hashes: token_hashes.split_off(1) });
        let event = (AdminEvent::RevokeTokens { token_hashes }, description);
        entry.decide_change(entry.get_now().entropy.into(), None, event);
    }
}

/// An admin token inherits `caller_login`, so that it cannot outlive the certificate behind it.
pub fn create_token(
    state: &LedgerState,
    (caller_role, caller_login): (TokenRole, Option<TokenLogin>),
    team: &str,
    token_hash: TokenHash,
    role: Option<TokenRole>,
    lifetime_seconds: Option<u64>,
) -> Result<Event, Refusal> {
    let team_id = state.teams.find_team(team)?;
    let role = role.unwrap_or(Token::get_default_role(team_id));
    if (role == TokenRole::Signer) == (team_id == ADMIN_TEAM_ID) {
        return Err(Refusal::InvalidRequest(format!(
            "role {} is invalid for team {team:?}: the team \"admin\" has the roles admin, \
             manager and auditor, and every other team has the role signer",
            role.as_str()
        )));
    }
    if role == TokenRole::Admin && caller_role != TokenRole::Admin {
        return Err(Refusal::Forbidden(
            "a manager cannot create a token with the role admin: use manager or auditor".into(),
        ));
    }
    if lifetime_seconds == Some(0) {
        return Err(Refusal::InvalidRequest("expires_in_seconds is 0: use 1 or more".into()));
    }
    let id = token_hash.to_token_id();
    if state.tokens.is_id_taken(&token_hash) {
        return Err(Refusal::AlreadyExists(format!("token {id}")));
    }
    let now_ms = state.header.clock.wall_time_ms;
    let expires_at_ms =
        lifetime_seconds.map(|seconds| now_ms.saturating_add(seconds.saturating_mul(1000)));
    let mut description = format!("create token {id} of team {team}");
    if team_id == ADMIN_TEAM_ID {
        description += &format!(" (role {})", role.as_str());
    }
    let login = caller_login.filter(|_| team_id == ADMIN_TEAM_ID);
    Ok((AdminEvent::CreateToken { token_hash, team_id, expires_at_ms, role, login }, description))
}

/// The last admin token can be revoked too, since the operator can issue another.
pub fn revoke_token(state: &LedgerState, team: &str, id: &str) -> Result<Event, Refusal> {
    // A refusal goes to the log, and must not quote an `id` that is the token itself.
    CredentialId::parse(id)?;
    let (&token_hash, _) = (state.tokens)
        .find_by_id(state.teams.find_team(team)?, id)
        .filter(|(_, token)| !token.is_revoked)
        .ok_or_else(|| Refusal::NotFound(format!("token {id:?} of team {team:?}")))?;
    let description = format!("revoke token {} of team {team}", token_hash.to_token_id());
    Ok((AdminEvent::RevokeTokens { token_hashes: vec![token_hash] }, description))
}
