//! Validates changes to tokens, by a token or by the operator, and turns them into events.

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::audit::CredentialId;
use leafsign_protocol::operator::{AdminTokenChange, OperatorId};
use leafsign_protocol::people::{Person, check_display_name};
use leafsign_protocol::{ADMIN_TEAM, Refusal, TeamId, TokenHash, format_token_id};

use super::controls::check_version;
use super::entry::{EntryBuilder, Event};
use super::operations::{find_outcome, record_outcome};
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, Answer, ControlEvent, Decision, LOGIN_LIFETIME_MS, LedgerState,
    OperationKey, Origin, Token, TokenCreation, TokenKind, TokenLogin, TokenProfile,
};

/// Bounds the size of one entry.
const MAX_REPAIRED_ID_COUNT: usize = 64;
/// Bounds the state that a team can add by itself. A revoked token counts until it is removed.
pub(super) const MAX_SELF_SERVICE_TOKEN_COUNT: usize = 10_000;

/// A revocation moves a cached login into the table, so a team can do that only this often in two hours.
const MAX_SELF_REVOKED_LOGIN_COUNT: usize = 1000;

/// Who creates a token.
pub struct Creator {
    role: TokenRole,
    is_operator: bool,
    login: Option<TokenLogin>,
    /// For the operator, the person whom it names.
    owner: Option<Person>,
}

pub struct TokenRequest<'a> {
    pub team: &'a str,
    pub token_hash: TokenHash,
    pub role: Option<TokenRole>,
    pub lifetime_seconds: Option<u64>,
    pub label: Option<String>,
}

impl From<&Token> for Creator {
    fn from(token: &Token) -> Self {
        let (login, owner) = (token.login.as_deref().cloned(), token.find_owner().cloned());
        Self { role: token.role, is_operator: false, login, owner }
    }
}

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
    let create = |token_hash, role, lifetime_seconds, label, owner| {
        let login = certificate.clone().map(TokenLogin::from_certificate);
        let creator = Creator { role: TokenRole::Admin, is_operator: true, login, owner };
        let request = TokenRequest {
            team: ADMIN_TEAM,
            token_hash,
            role: Some(role),
            lifetime_seconds,
            label,
        };
        create_token(entry.get_state(), creator, request)
    };
    let event = match change {
        AdminTokenChange::Create { token_hash, role, expires_in_seconds } => {
            create(token_hash, role, expires_in_seconds, None, None)
        }
        AdminTokenChange::CreateProfiled { token_hash, role, expires_in_seconds, label, owner } => {
            let owner = owner.as_deref().map(Person::from_name).transpose();
            owner.and_then(|owner| create(token_hash, role, expires_in_seconds, label, owner))
        }
        AdminTokenChange::Revoke { id } => CredentialId::parse(&id)
            .and_then(|it| check_not_rotated(entry.get_state(), ADMIN_TEAM_ID, it.0))
            .and_then(|()| revoke_token(entry.get_state(), ADMIN_TEAM, &id)),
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

/// A token of the team `admin` inherits the creator's login, so that it cannot outlive the certificate
/// or the login rule behind it. Every token inherits the creator's owner.
pub fn create_token(
    state: &LedgerState,
    creator: Creator,
    request: TokenRequest<'_>,
) -> Result<Event, Refusal> {
    let TokenRequest { team, token_hash, role, lifetime_seconds, label } = request;
    let team_id = state.teams.find_team(team)?;
    let role = role.unwrap_or(Token::get_default_role(team_id));
    check_role(state, creator.role, team_id, role)?;
    if role == TokenRole::Approver && !(creator.is_operator && creator.owner.is_some()) {
        return Err(Refusal::Forbidden(
            "an approver's token comes only from a person's login, or from `leafsign cluster \
             admin-token create --role approver --owner NAME`"
                .into(),
        ));
    }
    if lifetime_seconds == Some(0) {
        return Err(Refusal::InvalidRequest("expires_in_seconds is 0: use 1 or more".into()));
    }
    label.as_deref().map(|label| check_display_name("label", label)).transpose()?;
    check_new_token(state, creator.role, team_id, &token_hash)?;
    let now_ms = state.header.clock.wall_time_ms;
    let expires_at_ms =
        lifetime_seconds.map(|seconds| now_ms.saturating_add(seconds.saturating_mul(1000)));
    let details = [
        (role != TokenRole::Signer).then(|| format!("role {}", role.as_str())),
        label.as_ref().map(|label| format!("label {label:?}")),
        creator.owner.as_ref().map(|owner| format!("owner {:?}", owner.name)),
    ];
    let details = Vec::from_iter(details.into_iter().flatten()).join(", ");
    let mut description = format!("create token {} of team {team}", token_hash.to_token_id());
    if !details.is_empty() {
        description += &format!(" ({details})");
    }
    let login = creator.login.filter(|_| team_id == ADMIN_TEAM_ID);
    let profile = TokenProfile { label, owner: creator.owner };
    let event = TokenCreation { token_hash, team_id, expires_at_ms, role, login, profile };
    let event = avoid_login_lifetime(state, event).into_event();
    if let AdminEvent::CreateProfiledToken(_) = event {
        check_version(state, "a token with this role, a label or an owner")?;
    }
    Ok((event, description))
}

/// The new token keeps the expiry, so that a leaked token cannot prolong itself.
pub fn rotate_token(
    state: &LedgerState,
    old_hash: &TokenHash,
    token_hash: TokenHash,
) -> Result<Vec<Event>, Refusal> {
    let old = state.authenticate(old_hash)?;
    if old.is_login() {
        let cause = "this token comes from a login: revoke it, and log in again";
        return Err(Refusal::InvalidRequest(cause.into()));
    }
    check_new_token(state, old.role, old.team_id, &token_hash)?;
    let Token { team_id, expires_at_ms, role, .. } = *old;
    let login = old.login.as_deref().cloned();
    let profile = old.profile.as_deref().cloned().unwrap_or_default();
    let creation = TokenCreation { token_hash, team_id, expires_at_ms, role, login, profile };
    let creation = avoid_login_lifetime(state, creation);
    let event = match state.header.has_version_6() {
        true => AdminEvent::Control(ControlEvent::CreateSuccessor(Box::new(creation))),
        false => creation.into_event(),
    };
    let (team, old_id) = (&state.teams.get(team_id).name, old_hash.to_token_id());
    let description =
        format!("create token {} of team {team} to replace {old_id}", token_hash.to_token_id());
    Ok(vec![(event, description), revoke_token(state, team, &old_id)?])
}

/// Takes a millisecond from a token that would look like the login that it inherits. Only the lifetime
/// tells them apart in every cluster version; see [`Token::is_login`].
fn avoid_login_lifetime(state: &LedgerState, mut creation: TokenCreation) -> TokenCreation {
    let login_expiry_ms = state.header.clock.wall_time_ms + LOGIN_LIFETIME_MS;
    let inherits_login = creation.login.as_ref().is_some_and(|login| !login.is_from_operator());
    if inherits_login && creation.expires_at_ms == Some(login_expiry_ms) {
        creation.expires_at_ms = Some(login_expiry_ms - 1);
    }
    creation
}

/// Checks that a caller with `caller_role` may give a token or a login rule of `team_id` the `role`.
pub fn check_role(
    state: &LedgerState,
    caller_role: TokenRole,
    team_id: TeamId,
    role: TokenRole,
) -> Result<(), Refusal> {
    let is_valid = match role {
        TokenRole::Signer | TokenRole::Maintainer => team_id != ADMIN_TEAM_ID,
        TokenRole::Admin | TokenRole::Manager | TokenRole::Auditor => team_id == ADMIN_TEAM_ID,
        TokenRole::Approver => true,
    };
    if !is_valid {
        return Err(Refusal::InvalidRequest(format!(
            "role {} is invalid for team {:?}: the team \"admin\" has the roles admin, manager and \
             auditor, and every other team has the roles signer and maintainer",
            role.as_str(),
            state.teams.get(team_id).name
        )));
    }
    if role == TokenRole::Admin && caller_role != TokenRole::Admin {
        return Err(Refusal::Forbidden(
            "a manager cannot create a token with the role admin: use manager or auditor".into(),
        ));
    }
    Ok(())
}

fn check_new_token(
    state: &LedgerState,
    caller_role: TokenRole,
    team_id: TeamId,
    token_hash: &TokenHash,
) -> Result<(), Refusal> {
    if state.tokens.is_id_taken(team_id, token_hash.to_credential_id()) {
        return Err(Refusal::AlreadyExists(format!("token {}", token_hash.to_token_id())));
    }
    let is_admin = matches!(caller_role, TokenRole::Admin | TokenRole::Manager);
    if !is_admin
        && state.tokens.count_tokens(team_id, TokenKind::Static) >= MAX_SELF_SERVICE_TOKEN_COUNT
    {
        return Err(Refusal::Forbidden(format!(
            "the team has {MAX_SELF_SERVICE_TOKEN_COUNT} tokens, including revoked ones and those \
             rotated in the last 30 days, so only an admin can create more"
        )));
    }
    Ok(())
}

/// Like [`revoke_token`], and also revokes a login of `team` that the cache may have evicted. The
/// state does not know such a login's team, so an admin's revocation ends it in every team.
pub fn revoke_team_token(
    state: &LedgerState,
    caller: &Token,
    team: &str,
    id: &str,
) -> Result<Event, Refusal> {
    let (CredentialId(credential_id), team_id) =
        (CredentialId::parse(id)?, state.teams.find_team(team)?);
    let (tokens, now_ms) = (&state.tokens, state.get_expiry_time_ms());
    check_not_rotated(state, caller.team_id, credential_id)?;
    let may_be_evicted = tokens.login_cache.may_lack_tokens(now_ms)
        && !tokens.is_id_taken(team_id, credential_id)
        && state.list_team_rules(team_id).any(|rule| rule.role.is_none());
    let is_cached =
        tokens.find_by_id(team_id, id).is_some_and(|(_, it)| it.cache_sequence.is_some());
    if (may_be_evicted || is_cached)
        && caller.team_id != ADMIN_TEAM_ID
        && tokens.count_tokens(team_id, TokenKind::RevokedLogin) >= MAX_SELF_REVOKED_LOGIN_COUNT
    {
        return Err(Refusal::Forbidden(format!(
            "the team has revoked {MAX_SELF_REVOKED_LOGIN_COUNT} logins in two hours, so only an admin can \
             revoke this one; it expires within an hour"
        )));
    }
    if !may_be_evicted {
        return revoke_token(state, team, id);
    }
    let id = format_token_id(credential_id);
    let (team_id, team) = match caller.team_id == ADMIN_TEAM_ID && state.header.has_version_6() {
        true => (ADMIN_TEAM_ID, "any team".into()),
        false => (team_id, format!("team {team}")),
    };
    let event = AdminEvent::Control(ControlEvent::RevokeEvictedLogin { team_id, credential_id });
    Ok((event, format!("revoke token {id} of {team}, if that is an evicted login")))
}

/// Refuses the revocation of a token that has a valid successor, which a caller of `team_id` may see.
fn check_not_rotated(
    state: &LedgerState,
    team_id: TeamId,
    credential_id: u64,
) -> Result<(), Refusal> {
    if let Some(successor) = state.tokens.find_last_successor(credential_id)
        && [ADMIN_TEAM_ID, successor.team_id].contains(&team_id)
    {
        return Err(Refusal::InvalidRequest(format!(
            "token {} is revoked, but its holder has rotated it. Unless that was its owner, run \
             `leafsign token revoke {} {}`, and search the audit log for that ID too",
            format_token_id(credential_id),
            state.teams.get(successor.team_id).name,
            format_token_id(successor.credential_id)
        )));
    }
    Ok(())
}

/// The last admin token can be revoked too, since the operator can issue another. A token that has
/// revoked itself can be revoked again, to end its votes.
fn revoke_token(state: &LedgerState, team: &str, id: &str) -> Result<Event, Refusal> {
    // A refusal goes to the log, and must not quote an `id` that is the token itself.
    CredentialId::parse(id)?;
    let (&token_hash, _) = (state.tokens)
        .find_by_id(state.teams.find_team(team)?, id)
        .filter(|(_, token)| !token.is_revoked || state.has_open_vote(token.credential_id))
        .ok_or_else(|| Refusal::NotFound(format!("token {id:?} of team {team:?}")))?;
    let description = format!("revoke token {} of team {team}", token_hash.to_token_id());
    Ok((AdminEvent::RevokeTokens { token_hashes: vec![token_hash] }, description))
}
