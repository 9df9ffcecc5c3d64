//! Decides changes to the login rules, and which team a verified ID token acts as.

use std::collections::BTreeSet;

use leafsign_protocol::Refusal;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::limits::{
    MAX_ANNOTATION_COUNT, MAX_ANNOTATION_NAME_LEN, MAX_ANNOTATION_VALUE_LEN,
};
use leafsign_protocol::login::{Login, LoginRule, MAX_RECORDED_CLAIM_BYTES};

use super::entry::{EntryBuilder, Event};
use super::rule_index::RuleIndex;
use crate::state::{ADMIN_TEAM_ID, AdminEvent, LedgerState, TokenLogin};
use crate::storage::MAX_ATTRIBUTION_LEN;

const TOKEN_LIFETIME_MS: u64 = 3_600_000;
/// The encoded rules; 20,000 of a usual size. One reply lists them all.
const MAX_RULE_BYTES: usize = 4 << 20;
/// Bounds the state that one team's pipelines can add. An expired token counts until it is removed.
const MAX_TEAM_LOGIN_COUNT: usize = 10_000;
/// Above this many logins of all teams, each team may have [`GUARANTEED_LOGIN_COUNT`].
const MAX_SHARED_LOGIN_COUNT: usize = 20 * MAX_TEAM_LOGIN_COUNT;
const GUARANTEED_LOGIN_COUNT: usize = 100;

const _: () = assert!(
    MAX_ANNOTATION_COUNT * (MAX_ANNOTATION_NAME_LEN + MAX_ANNOTATION_VALUE_LEN + 4)
        + MAX_RECORDED_CLAIM_BYTES
        + 2
        <= MAX_ATTRIBUTION_LEN
);

pub fn create_login_rule(state: &LedgerState, rule: LoginRule) -> Result<Event, Refusal> {
    rule.check_fields()?;
    if state.teams.find_team(&rule.team)? == ADMIN_TEAM_ID {
        return Err(Refusal::InvalidRequest("a login rule cannot name the team \"admin\"".into()));
    }
    let LoginRule { name, team, issuer, audience, claims } = &rule;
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
            let description = format!(
                "create login rule {name} of team {team} (issuer {issuer:?}, audience {audience:?}, claims {claims:?})"
            );
            Ok((AdminEvent::SetLoginRule(rule), description))
        }
    }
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
    rule_index: &mut RuleIndex,
    operation_id: u128,
    login: &Login,
) -> Result<(), Refusal> {
    login.check_validity_period(
        entry.get_now().wall_time_ms.max(entry.get_state().get_expiry_time_ms()),
    )?;
    rule_index.update_rules(&entry.get_state().login_rules);
    let (state, rule, token_hash) =
        (entry.get_state(), find_login_rule(rule_index, login)?, login.token_hash);
    let team_id = state.teams.find_team(&rule.team)?;
    state.check_active(team_id)?;
    let recorded =
        TokenLogin { rule_name: rule.name.clone(), claims: rule.select_recorded_claims(login)? };
    let max_login_count = match state.tokens.count_all_logins() {
        ..MAX_SHARED_LOGIN_COUNT => MAX_TEAM_LOGIN_COUNT,
        _ => GUARANTEED_LOGIN_COUNT,
    };
    match state.authenticate(&token_hash) {
        Ok(token) if token.login.as_deref() == Some(&recorded) => return Ok(()),
        _ if state.tokens.is_id_taken(&token_hash) => {
            return Err(Refusal::AlreadyExists(format!("token {}", token_hash.to_token_id())));
        }
        _ if state.tokens.count_logins(team_id) >= max_login_count => {
            return Err(Refusal::Forbidden(format!(
                "team {:?} has reached the limit of {max_login_count} logins in two hours; run \
                 `leafsign login` once per job, not once per command",
                rule.team
            )));
        }
        _ => {}
    }
    let subject = login.claims.get("sub").unwrap_or_default();
    let description = format!("log in to team {} by rule {} as {subject:?}", rule.team, rule.name);
    let event = AdminEvent::CreateToken {
        token_hash,
        team_id,
        expires_at_ms: Some(state.header.clock.wall_time_ms + TOKEN_LIFETIME_MS),
        role: TokenRole::Signer,
        login: Some(recorded),
    };
    entry.decide_change(operation_id, Some(&token_hash), (event, description));
    Ok(())
}

/// Returns the first matching rule in name order. A refusal reveals nothing about other rules.
fn find_login_rule<'a>(rule_index: &'a RuleIndex, login: &Login) -> Result<&'a LoginRule, Refusal> {
    let is_match = |rule: &&LoginRule| {
        rule.matches(login) && login.team.as_ref().is_none_or(|team| *team == rule.team)
    };
    let (rules, ownerless_rules): (Vec<_>, Vec<_>) = rule_index
        .list_candidates(&login.claims)
        .filter(is_match)
        .partition(|rule| rule.names_owner());
    let teams: BTreeSet<_> = rules.iter().map(|rule| &rule.team).collect();
    let identity =
        format!("aud {:?}, sub {:?}", login.audiences, login.claims.get("sub").unwrap_or_default());
    match teams.len() {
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
        1 => Ok(rules[0]),
        _ => Err(Refusal::InvalidRequest(format!(
            "the ID token matches rules of several teams: name one of them as `team`, or in LEAFSIGN_TEAM: {teams:?}"
        ))),
    }
}

fn count_bytes(LoginRule { name, team, issuer, audience, claims }: &LoginRule) -> usize {
    let claims = claims.iter().flat_map(|(name, pattern)| [name, pattern]);
    [name, team, issuer, audience].into_iter().chain(claims).map(|text| 2 + text.len()).sum()
}
