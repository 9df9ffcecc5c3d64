//! Decides changes to the login rules, and which team a verified ID token acts as.

mod admission;

use std::collections::BTreeSet;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::limits::{
    MAX_ANNOTATION_COUNT, MAX_ANNOTATION_NAME_LEN, MAX_ANNOTATION_VALUE_LEN,
};
use leafsign_protocol::login::{Login, LoginRule, MAX_RECORDED_CLAIM_BYTES};
use leafsign_protocol::people::Person;
use leafsign_protocol::{Refusal, TokenHash};

use self::admission::LoginAdmission;
use super::controls::check_version;
use super::entry::{EntryBuilder, Event};
use super::growth_budget::GrowthBudget;
use super::rule_index::RuleIndex;
use super::tokens::check_role;
use crate::ReplicaConfig;
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, LOGIN_LIFETIME_MS, LedgerState, OperationKey, Token, TokenCreation,
    TokenKind, TokenLogin, TokenProfile,
};
use crate::storage::MAX_ATTRIBUTION_LEN;

/// The encoded rules; 20,000 of a usual size. One reply lists them all.
const MAX_RULE_BYTES: usize = 4 << 20;
/// Of one role in one team. An expired token counts until it is removed.
const MAX_PERSON_LOGIN_COUNT: usize = 10_000;
/// In one team, so that one person cannot lock the others out.
const MAX_LOGIN_COUNT_PER_PERSON: usize = 1000;

const _: () = assert!(
    MAX_ANNOTATION_COUNT * (MAX_ANNOTATION_NAME_LEN + MAX_ANNOTATION_VALUE_LEN + 4)
        + MAX_RECORDED_CLAIM_BYTES
        + 2
        <= MAX_ATTRIBUTION_LEN
);

/// What the leader keeps to decide logins.
#[derive(Clone, Debug)]
pub struct Logins {
    rule_index: RuleIndex,
    pub admission: LoginAdmission,
    pub growth_budget: GrowthBudget,
}

impl Logins {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            rule_index: RuleIndex::default(),
            admission: LoginAdmission::new(config),
            growth_budget: GrowthBudget::default(),
        }
    }
}

pub fn create_login_rule(
    state: &LedgerState,
    caller: &Token,
    rule: LoginRule,
) -> Result<Event, Refusal> {
    rule.check_fields()?;
    let (team_id, name) = (state.teams.find_team(&rule.team)?, &rule.name);
    match rule.role {
        Some(role) => {
            check_version(state, "a login rule with a role")?;
            check_role(state, caller.role, team_id, role)?;
        }
        None if team_id == ADMIN_TEAM_ID => {
            let cause = "a login rule cannot name the team \"admin\", unless it has a role and so admits people";
            return Err(Refusal::InvalidRequest(cause.into()));
        }
        None => {}
    }
    match state.login_rules.get(name) {
        Some(existing) if *existing != rule => {
            Err(Refusal::AlreadyExists(format!("login rule {name:?}")))
        }
        None if state.login_rules.values().map(count_bytes).sum::<usize>() >= MAX_RULE_BYTES => {
            Err(Refusal::InvalidRequest(format!(
                "the login rules have reached their limit of {MAX_RULE_BYTES} bytes"
            )))
        }
        _ => {
            let description = format!("create {}", describe_rule(&rule));
            Ok((AdminEvent::SetLoginRule(rule), description))
        }
    }
}

pub fn describe_rule(
    LoginRule { name, team, issuer, audience, claims, role }: &LoginRule,
) -> String {
    let role = role.map(|role| format!("role {}, ", role.as_str())).unwrap_or_default();
    format!(
        "login rule {name} of team {team} ({role}issuer {issuer:?}, audience {audience:?}, claims {claims:?})"
    )
}

pub fn delete_login_rule(state: &LedgerState, name: String) -> Result<Event, Refusal> {
    if !state.login_rules.contains_key(&name) {
        return Err(Refusal::NotFound(format!("login rule {name:?}")));
    }
    let description = format!("delete login rule {name} and its tokens");
    Ok((AdminEvent::DeleteLoginRule { name }, description))
}

/// A copy of a login finds its token, and changes nothing.
pub fn decide_login(
    entry: &mut EntryBuilder,
    Logins { rule_index, admission, growth_budget }: &mut Logins,
    operation_id: u128,
    login: &Login,
) -> Result<(), Refusal> {
    let call = OperationKey { operation_id, credential_id: login.token_hash.to_credential_id() };
    if entry.get_state().tokens.guards.cached_calls.contains(call) {
        let is_usable = is_token_usable(entry.get_state(), &login.token_hash);
        return is_usable.then_some(()).ok_or(Refusal::OperationExpired);
    }
    login.check_validity_period(
        entry.get_now().wall_time_ms.max(entry.get_state().get_expiry_time_ms()),
    )?;
    rule_index.update_rules(&entry.get_state().login_rules);
    let (state, token_hash) = (entry.get_state(), login.token_hash);
    let tokens = &state.tokens;
    let rules = list_login_rules(state, rule_index, login)?;
    let (rule, team_id) = (rules[0], state.teams.find_team(&rules[0].team)?);
    let claims = rule.select_recorded_claims(login, &rules[1..])?;
    let recorded = TokenLogin { rule_name: rule.name.clone(), claims };
    let owner = rule.role.map(|_| Person::from_claims(&login.claims)).transpose()?;
    if tokens.get(&token_hash).is_some_and(|token| token.login.as_deref() == Some(&recorded))
        && is_token_usable(state, &token_hash)
    {
        return Ok(());
    }
    state.check_active(team_id)?;
    if tokens.is_id_taken(team_id, token_hash.to_credential_id()) {
        return Err(Refusal::AlreadyExists(format!("token {}", token_hash.to_token_id())));
    }
    let has_room = owner.is_some() || admission.has_room(state, team_id);
    if let Some(person) = &owner {
        let (name, role_count) =
            (&person.name, tokens.count_tokens(team_id, TokenKind::PersonLogin(rule.get_role())));
        if tokens.count_person_logins(team_id, person) >= MAX_LOGIN_COUNT_PER_PERSON {
            return Err(refuse_excess_login(&format!("{name:?}"), MAX_LOGIN_COUNT_PER_PERSON));
        }
        if role_count >= MAX_PERSON_LOGIN_COUNT {
            return Err(refuse_excess_login(
                &format!("team {:?}", rule.team),
                MAX_PERSON_LOGIN_COUNT,
            ));
        }
    } else if !has_room && !state.header.has_version_5() {
        return Err(refuse_excess_login(
            &format!("team {:?}", rule.team),
            admission.get_team_limit(state),
        ));
    }
    growth_budget.admit_token(entry, team_id)?;
    let subject = login.claims.get("sub").unwrap_or_default();
    let mut description =
        format!("log in to team {} by rule {} as {subject:?}", rule.team, rule.name);
    if let Some(role) = rule.role {
        description += &format!(" (role {}, issuer {:?})", role.as_str(), rule.issuer);
    }
    let now_ms = state.header.clock.wall_time_ms;
    let expires_at_ms = now_ms + LOGIN_LIFETIME_MS;
    let event = if has_room {
        let (role, profile) = (rule.get_role(), TokenProfile { label: None, owner });
        let (expires_at_ms, login) = (Some(expires_at_ms), Some(recorded));
        TokenCreation { token_hash, team_id, expires_at_ms, role, login, profile }.into_event()
    } else {
        admission.cache_login(entry, token_hash, team_id, recorded, (now_ms, expires_at_ms))?
    };
    entry.decide_change(operation_id, Some(&token_hash), (event, description));
    Ok(())
}

/// Returns whether the token is valid, or evicted and the ticket in a login's reply brings it back.
fn is_token_usable(state: &LedgerState, token_hash: &TokenHash) -> bool {
    let cache = &state.tokens.login_cache;
    let evicted = state.tokens.get(token_hash).filter(|token| cache.is_evicted(token));
    let ticket = evicted.and_then(Token::create_ticket).filter(|_| cache.find_salt().is_some());
    state.authenticate(token_hash).is_ok()
        || ticket.is_some_and(|ticket| state.check_ticket(token_hash, &ticket).is_ok())
}

fn refuse_excess_login(holder: &str, limit: usize) -> Refusal {
    Refusal::Forbidden(format!(
        "{holder} has reached the limit of {limit} logins in two hours; run \
         `leafsign login` once per job, not once per command"
    ))
}

/// Returns the matching rules in name order, at least one. A refusal reveals nothing about other rules.
fn list_login_rules<'a>(
    state: &LedgerState,
    rule_index: &'a RuleIndex,
    login: &Login,
) -> Result<Vec<&'a LoginRule>, Refusal> {
    let is_match = |rule: &&LoginRule| {
        rule.matches(login)
            && login.team.as_ref().is_none_or(|team| *team == rule.team)
            && login.role.is_none_or(|role| role == rule.get_role())
    };
    let (rules, ownerless_rules): (Vec<_>, Vec<_>) = rule_index
        .list_candidates(&login.claims)
        .filter(is_match)
        .partition(|rule| rule.names_owner());
    let (disabled_rules, rules): (Vec<_>, Vec<_>) =
        rules.into_iter().partition(|rule| state.tokens.guards.is_disabled(&rule.name));
    let teams: BTreeSet<_> = rules.iter().map(|rule| &rule.team).collect();
    let roles: BTreeSet<_> = rules.iter().map(|rule| rule.get_role()).collect();
    let identity =
        format!("aud {:?}, sub {:?}", login.audiences, login.claims.get("sub").unwrap_or_default());
    match teams.len() {
        0 if let Some(rule) = disabled_rules.first() => Err(Refusal::Forbidden(format!(
            "a restore has disabled the login rule {:?}; an admin can enable it by repeating its \
             `leafsign login-rule create`",
            rule.name
        ))),
        0 if !ownerless_rules.is_empty() => Err(Refusal::Forbidden(
            "the matching login rule is disabled because it names no owner; an admin must replace \
             it, see `leafsign login-rule list`"
                .into(),
        )),
        0 => Err(Refusal::Forbidden(format!(
            "no login rule{} matches the ID token ({:.512}); see `leafsign login-rule list`",
            login.team.as_ref().map(|team| format!(" of team {team:?}")).unwrap_or_default(),
            identity
        ))),
        1 if roles.len() == 1 => Ok(rules),
        1 => Err(Refusal::InvalidRequest(format!(
            "the ID token matches rules with several roles: name one of them as `role`, or with --role: {:?}",
            Vec::from_iter(roles.into_iter().map(TokenRole::as_str))
        ))),
        _ => Err(Refusal::InvalidRequest(format!(
            "the ID token matches rules of several teams: name one of them as `team`, or in LEAFSIGN_TEAM: {teams:?}"
        ))),
    }
}

fn count_bytes(LoginRule { name, team, issuer, audience, claims, .. }: &LoginRule) -> usize {
    let claims = claims.iter().flat_map(|(name, pattern)| [name, pattern]);
    [name, team, issuer, audience].into_iter().chain(claims).map(|text| 2 + text.len()).sum()
}
