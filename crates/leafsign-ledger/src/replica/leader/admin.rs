//! Authorizes and validates changes to keys and teams, and turns them into events.

use std::collections::BTreeMap;

use leafsign_lms::KeyParams;
use leafsign_protocol::admin::{AdminRequest, KeySpec, KeyUpdate, TeamUpdate};
use leafsign_protocol::limits::{MAX_NAME_LEN, MAX_RATE, check_name};
use leafsign_protocol::operation::get_start_time_ms;
use leafsign_protocol::{DeviceProfile, Refusal, Sectors, TeamId, TokenHash};

use super::approvals::{self, authorize_events};
use super::controls;
use super::entry::{EntryBuilder, Event};
use super::growth_budget::GrowthBudget;
use super::logins::{Logins, create_login_rule, decide_login, delete_login_rule};
use super::operations::{find_outcome, record_outcome};
use super::prebuilding::check_prebuilt_leaves;
use super::refusal_budget::RefusalSource;
use super::refusals::RecentRefusals;
use super::repeated_seeds::{KeyIdentifiers, check_seed_is_not_lost};
use super::tokens::{TokenRequest, create_token, revoke_team_token, rotate_token};
use crate::replica::messages::KeyCreation;
use crate::replica::stores::Stores;
use crate::state::limits::{MAX_DESCRIPTION_BYTES, MAX_KEY_COUNT};
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, Answer, Decision, KeyIndex, KeyPolicy, LedgerState, NewKey,
    OperationKey, SectorState, Suspension, Team, TeamChange,
};

/// By default a key cannot be exhausted in fewer seconds than this.
const DEFAULT_LIFETIME_SECONDS: u64 = 40_000;
const BURST_SECONDS: u64 = 10;
const MIN_BURST: u64 = 1024;

/// Returns whether the request still needs its key; false if it has already created it.
pub fn check_key_request(
    state: &LedgerState,
    operation_id: u128,
    token_hash: &TokenHash,
    spec: &KeySpec,
) -> Result<bool, Refusal> {
    state.authenticate_admin(token_hash)?;
    check_name("key", &spec.name)?;
    check_rate("max_rate", spec.max_rate)?;
    check_key_policy(state, create_key_policy(spec), spec.params)?;
    let sectors = create_sectors(state, spec)?;
    let imported = spec.import.as_ref().map(|_| Sectors::for_imported_key(spec.params));
    let sector_len = sectors.or(imported).map_or(spec.params.capacity(), |it| it.recovery_start);
    check_held_leaves(create_key_policy(spec).held_leaves, sector_len)?;
    match state.find_key(&spec.name) {
        Ok(index) if state.get_key(index).identity.operation_id == operation_id => Ok(false),
        _ if state.may_have_lost_outcome(operation_id)
            && !leafsign_protocol::is_mutant!(RecreatesLostKey) =>
        {
            Err(Refusal::OperationExpired)
        }
        Ok(_) => Err(Refusal::AlreadyExists(format!("key {:?}", spec.name))),
        Err(_) if state.controls.absent_retired_names.contains(spec.name.as_str()) => {
            Err(Refusal::AlreadyExists(format!("the retired key {:?}", spec.name)))
        }
        Err(_) if state.keys.len() + state.absent_ceilings.len() >= MAX_KEY_COUNT => {
            Err(Refusal::InvalidRequest(format!(
                "the ledger has reached its limit of {MAX_KEY_COUNT} keys"
            )))
        }
        Err(_) => {
            if spec.prebuilt_leaves.is_some() {
                check_prebuilt_leaves(state, None, spec.params, spec.prebuilt_leaves)?;
            }
            find_import_start(state, spec).map(|_| true)
        }
    }
}

/// Returns the first leaf of an imported key, and `None` for any other (G4).
fn find_import_start(state: &LedgerState, spec: &KeySpec) -> Result<Option<u64>, Refusal> {
    let Some(import) = &spec.import else { return Ok(None) };
    if !state.header.has_version_5() {
        let cause = "an import needs cluster version 5; finish the upgrade";
        return Err(Refusal::InvalidRequest(cause.into()));
    }
    import.parse_identifier(spec.params)?;
    state.check_import_is_new(&import.public_key)?;
    state.compute_import_start(spec.params, import.first_leaf).map(Some)
}

pub(super) fn decide_admin_request(
    entry: &mut EntryBuilder,
    logins: &mut Logins,
    refusals: &mut RecentRefusals,
    signer_index: Option<u64>,
    operation_id: u128,
    token_hash: &TokenHash,
    request: AdminRequest,
) -> Answer {
    let is_protective = match &request {
        AdminRequest::SetKeyFrozen { is_frozen, .. } => *is_frozen,
        AdminRequest::SetTeamSuspended { is_suspended, .. } => *is_suspended,
        AdminRequest::UpdateTeam { update, .. } => {
            !update.revoke_keys.is_empty() || !update.grant_quotas.is_empty()
        }
        AdminRequest::UpdateKey { update, .. } => update.held_leaves > Some(0),
        request => matches!(
            request,
            AdminRequest::RevokeToken { .. } | AdminRequest::DeleteLoginRule { .. }
        ),
    };
    let create_answer = |result: Result<(), Refusal>| Answer::Admin {
        operation_id,
        is_protective: is_protective && result.is_ok(),
        result,
    };
    let credential_id = match &request {
        AdminRequest::LogIn(login) => login.token_hash.to_credential_id(),
        _ => token_hash.to_credential_id(),
    };
    let key = OperationKey { operation_id, credential_id };
    if let Some(result) = find_outcome(entry.get_state(), key) {
        return create_answer(result);
    }
    let is_admin = entry.get_state().authenticate_admin(token_hash).is_ok();
    let may_succeed = is_admin
        || request.is_login()
        || (request.is_self_service() && entry.get_state().authenticate(token_hash).is_ok());
    if may_succeed && refusals.is_superseded(key, signer_index) {
        return create_answer(Err(Refusal::TreeNotReady));
    }
    let added_token = match &request {
        AdminRequest::LogIn(login) => Some(login.token_hash),
        request => Some(*token_hash).filter(|_| request.is_login()),
    };
    // No other caller's refusal can turn into a success. An evicted token's 401 must not be final.
    let refusal_source = match &request {
        AdminRequest::LogIn(_) => Some(RefusalSource::Login),
        request if request.is_self_service() => {
            entry.get_state().find_valid_token(token_hash).map(|it| RefusalSource::Team(it.team_id))
        }
        _ => None,
    };
    let creates_token = request.find_created_token().is_some();
    let result = match request {
        AdminRequest::LogIn(login) => decide_login(entry, logins, operation_id, &login),
        AdminRequest::ResumeLogin { ticket } => {
            (logins.admission.resume_login(entry, *token_hash, &ticket, &mut logins.growth_budget))
                .map(|event| {
                    event
                        .into_iter()
                        .for_each(|it| entry.decide_change(operation_id, Some(token_hash), it))
                })
        }
        request => create_events(entry, &mut logins.growth_budget, token_hash, request)
            .and_then(|events| {
                if creates_token {
                    let team_id = entry.get_state().authenticate(token_hash)?.team_id;
                    logins.growth_budget.admit_token(entry, team_id)?;
                }
                authorize_events(entry, operation_id, token_hash, events)
            })
            .map(|events| {
                for event in events {
                    refusals.record_new_rights(entry.get_state(), &event.0);
                    entry.decide_change(operation_id, Some(token_hash), event)
                }
            }),
    };
    // The signer submits the call again, or answers with 503, which is not final.
    if matches!(
        result,
        Err(Refusal::TreeNotReady | Refusal::OperationExpired | Refusal::LedgerFull)
    ) {
        return create_answer(result);
    }
    let result = result.map_err(Refusal::prepare_for_log);
    // Outcomes at the rate of cached logins would exceed the cache, so the state keeps only their hashes.
    let token = added_token.and_then(|hash| entry.get_state().tokens.get(&hash));
    if result.is_ok() && token.is_some_and(|token| token.cache_sequence.is_some()) {
        return create_answer(result);
    }
    if result.is_ok() || is_admin {
        record_outcome(entry, key, &result);
    } else if let (Some(source), Some(_)) = (refusal_source, get_start_time_ms(operation_id)) {
        if !refusals.budget.try_take(entry.get_now().monotonic, source) {
            return create_answer(Err(Refusal::OperationExpired));
        }
        record_outcome(entry, key, &result);
    } else {
        refusals.record_refusal(key, entry.get_state().header.clock.index);
    }
    create_answer(result)
}

/// Returns whether the answer to `request` must wait until the stores have the keys' controls. A copy of
/// the request must wait too, so this does not depend on what the request has changed.
pub(super) fn may_change_controls(state: &LedgerState, request: &AdminRequest) -> bool {
    match request {
        AdminRequest::UpdateKey { update, .. } => {
            update.required_approvals.is_some() || update.approver_team.is_some()
        }
        AdminRequest::CreateLoginRule(rule) => rule.admits_approvers(),
        AdminRequest::DeleteLoginRule { .. } => state.list_quorums().next().is_some(),
        request => matches!(request, AdminRequest::RetireKey { .. }),
    }
}

/// The token may have been revoked, and the name taken, while the trees were built and uploaded.
pub(super) fn decide_key_creation(
    entry: &mut EntryBuilder,
    refusals: &mut RecentRefusals,
    identifiers: &mut KeyIdentifiers,
    stores: &Stores,
    creation: &KeyCreation,
) -> Answer {
    let KeyCreation { operation_id, token_hash, spec, key } = creation;
    let mut result = check_key_request(entry.get_state(), *operation_id, token_hash, spec);
    if result == Ok(true) {
        result = match &spec.import {
            None => identifiers.check_key_is_new(entry.get_state(), key).map(|()| true),
            Some(import) if import.public_key == key.public_key => {
                check_seed_is_not_lost(entry.get_state(), stores, &key.public_key).map(|()| true)
            }
            Some(_) => Err(Refusal::InvalidRequest(
                "the public key does not match the private key: the seed yields another root"
                    .into(),
            )),
        };
    }
    if result == Ok(true) {
        let default_rate = (spec.params.capacity() / DEFAULT_LIFETIME_SECONDS).clamp(1, MAX_RATE);
        let max_rate = spec.max_rate.unwrap_or(default_rate);
        let details = format!("{}, public key {}", spec.params, hex::encode(&key.public_key));
        let new_key = NewKey {
            id: key.id,
            name: spec.name.as_str().into(),
            params: spec.params,
            public_key: key.public_key.clone(),
            wrapped_seed: key.wrapped_seed.clone(),
            max_rate,
            burst: compute_burst(max_rate),
            policy: create_key_policy(spec),
        };
        let import_start = find_import_start(entry.get_state(), spec);
        let (event, description) = match import_start.expect("the request was checked") {
            None => {
                (AdminEvent::CreateKey(new_key), format!("create key {} ({details})", spec.name))
            }
            Some(first_leaf) => (
                AdminEvent::ImportKey { key: new_key, first_leaf },
                format!("import key {} ({details}, first leaf {first_leaf})", spec.name),
            ),
        };
        refusals.record_new_rights(entry.get_state(), &event);
        let key_index = KeyIndex(entry.get_state().keys.len() as u32);
        let sectors = create_sectors(entry.get_state(), spec).expect("the request was checked");
        entry.decide_change(*operation_id, Some(token_hash), (event, description));
        if let Some(sectors) = sectors {
            entry.decide(Decision::SetSectors(vec![(key_index, SectorState::Accepted(sectors))]));
        }
        if spec.prebuilt_leaves.is_some() {
            let event = create_prebuilding_event(key_index, &spec.name, spec.prebuilt_leaves);
            entry.decide_change(*operation_id, Some(token_hash), event);
        }
    }
    Answer::Admin { operation_id: *operation_id, result: result.map(drop), is_protective: false }
}

/// Authorizes a change other than a login.
fn create_events(
    entry: &EntryBuilder,
    growth_budget: &mut GrowthBudget,
    caller_hash: &TokenHash,
    request: AdminRequest,
) -> Result<Vec<Event>, Refusal> {
    let state = entry.get_state();
    let create = |team: &str, token_hash, lifetime_seconds, role, label| {
        let creator = state.authenticate_maintainer(caller_hash, team)?.into();
        create_token(
            state,
            creator,
            TokenRequest { team, token_hash, role, lifetime_seconds, label },
        )
    };
    Ok(match request {
        AdminRequest::CreateToken { team, token_hash, expires_in_seconds, role } => {
            vec![create(&team, token_hash, expires_in_seconds, role, None)?]
        }
        AdminRequest::CreateLabeledToken { team, token_hash, expires_in_seconds, role, label } => {
            vec![create(&team, token_hash, expires_in_seconds, role, Some(label))?]
        }
        AdminRequest::RevokeToken { team, id } => {
            let caller = state.authenticate_maintainer(caller_hash, &team)?;
            vec![revoke_team_token(state, caller, &team, &id)?]
        }
        AdminRequest::RevokeOwnToken => {
            let caller = state.authenticate(caller_hash)?;
            let team = &state.teams.get(caller.team_id).name;
            vec![revoke_team_token(state, caller, team, &caller_hash.to_token_id())?]
        }
        AdminRequest::RotateOwnToken { token_hash } => {
            rotate_token(state, caller_hash, token_hash)?
        }
        AdminRequest::RequestApproval(spec) => {
            Vec::from_iter(approvals::request_approval(entry, growth_budget, caller_hash, &spec)?)
        }
        AdminRequest::Approve(id) => Vec::from_iter(approvals::approve(state, caller_hash, id)?),
        AdminRequest::Reject(id) => vec![approvals::reject(state, caller_hash, id)?],
        AdminRequest::UpdateKey { name, update } => {
            create_key_update(state, caller_hash, &name, update)?
        }
        AdminRequest::UpdateTeam { name, update } => {
            state.authenticate_admin(caller_hash)?;
            let team_id = find_user_team(state, &name)?;
            let (change, details) = create_team_change(state, state.teams.get(team_id), &update)?;
            let description = format!("update team {name} ({details})");
            let mut events = controls::update_grant_claims(state, team_id, &update)?;
            events.insert(0, (AdminEvent::UpdateTeam { team_id, change }, description));
            events
        }
        request => vec![create_admin_event(state, caller_hash, request)?],
    })
}

fn create_admin_event(
    state: &LedgerState,
    token_hash: &TokenHash,
    request: AdminRequest,
) -> Result<Event, Refusal> {
    let caller = state.authenticate_admin(token_hash)?;
    match request {
        AdminRequest::SetKeyFrozen { name, is_frozen } => {
            let key_index = state.find_key(&name)?;
            if !is_frozen {
                state.get_key(key_index).check_not_retiring()?;
            }
            let description =
                format!("{} key {name}", if is_frozen { "freeze" } else { "unfreeze" });
            Ok((AdminEvent::SetKeyFrozen { key_index, is_frozen }, description))
        }
        AdminRequest::CreateTeam(spec) => {
            check_name("team", &spec.name)?;
            if let Ok(team_id) = state.teams.find_with_deleted(&spec.name) {
                let prefix =
                    if state.teams.is_deleted(team_id) { "the audit log's deleted " } else { "" };
                return Err(Refusal::AlreadyExists(format!("{prefix}team {:?}", spec.name)));
            }
            let (rate_limit, leaf_quota) = (spec.rate_limit, spec.leaf_quota);
            let update = TeamUpdate {
                grant_keys: spec.keys,
                grant_quotas: spec.grant_quotas,
                rate_limit,
                leaf_quota,
                ..TeamUpdate::default()
            };
            let (change, details) = create_team_change(state, &Team::default(), &update)?;
            let description = format!("create team {} ({details})", spec.name);
            Ok((AdminEvent::CreateTeam { name: spec.name.into(), change }, description))
        }
        AdminRequest::SetTeamSuspended { name, is_suspended } => {
            create_suspension(state, name, is_suspended)
        }
        AdminRequest::CreateLoginRule(rule) => create_login_rule(state, caller, rule),
        AdminRequest::DeleteLoginRule { name } => delete_login_rule(state, name),
        AdminRequest::RetireKey { name, after_seconds } => {
            controls::schedule_retirement(state, &name, after_seconds)
        }
        AdminRequest::CancelRetirement { name } => controls::cancel_retirement(state, &name),
        AdminRequest::DeleteTeam { name } => {
            controls::delete_team(state, find_user_team(state, &name)?)
        }
        _ => Err(Refusal::InvalidRequest("this request changes nothing".into())),
    }
}

fn create_key_update(
    state: &LedgerState,
    token_hash: &TokenHash,
    name: &str,
    update: KeyUpdate,
) -> Result<Vec<Event>, Refusal> {
    state.authenticate_admin(token_hash)?;
    let (key_index, mut events) = (state.find_key(name)?, Vec::new());
    if update.profile.is_some() || update.held_leaves.is_some() || update == KeyUpdate::default() {
        events.push(create_policy_update(state, key_index, name, &update)?);
    }
    match (update.prebuilt_leaves, update.reset_prebuilt_leaves) {
        (None, false) => {}
        (Some(_), true) => {
            let cause = "prebuilt_leaves and reset_prebuilt_leaves exclude each other";
            return Err(Refusal::InvalidRequest(cause.into()));
        }
        (leaf_count, _) => {
            let params = state.get_key(key_index).identity.params;
            check_prebuilt_leaves(state, Some(key_index), params, leaf_count)?;
            events.push(create_prebuilding_event(key_index, name, leaf_count));
        }
    }
    if let Some(max_rate) = update.max_rate {
        check_rate("max_rate", update.max_rate)?;
        if !state.header.has_version_5() {
            return Err(Refusal::InvalidRequest(
                "a change of max_rate needs cluster version 5".into(),
            ));
        }
        let event = AdminEvent::SetKeyRate { key_index, max_rate, burst: compute_burst(max_rate) };
        events.push((event, format!("update key {name} (max_rate {max_rate})")));
    }
    // A new quorum comes last, so that it does not apply to the other events.
    events.extend(controls::update_quorum(state, key_index, &update)?);
    Ok(events)
}

fn create_prebuilding_event(key_index: KeyIndex, name: &str, leaf_count: Option<u64>) -> Event {
    let value = leaf_count.map_or("auto".into(), |count| count.to_string());
    let description = format!("update key {name} (prebuilt_leaves {value})");
    (AdminEvent::SetPrebuiltLeaves { key_index, leaf_count }, description)
}

fn compute_burst(max_rate: u64) -> u64 {
    (BURST_SECONDS * max_rate).max(MIN_BURST)
}

fn create_policy_update(
    state: &LedgerState,
    key_index: KeyIndex,
    name: &str,
    update: &KeyUpdate,
) -> Result<Event, Refusal> {
    let key = state.get_key(key_index);
    let policy = KeyPolicy {
        profile: update.profile.or(key.policy.profile),
        held_leaves: update.held_leaves.unwrap_or(key.policy.held_leaves),
    };
    check_key_policy(state, policy, key.identity.params)?;
    if policy.held_leaves > key.policy.held_leaves {
        check_held_leaves(policy.held_leaves, key.leaves.get_sector_end())?;
    }
    let [old_options, new_options] =
        [key.policy.profile, policy.profile].map(DeviceProfile::format_sign_options);
    if key.leaves.spent > 0 && old_options != new_options {
        return Err(Refusal::InvalidRequest(format!(
            "key {name:?} has signed already, and this profile would change the output of unchanged \
             `leafsign sign` commands; pass `{new_options}` to those that need it"
        )));
    }
    let profile = policy.profile.map_or("none", |profile| profile.as_str());
    let description =
        format!("update key {name} (profile {profile}, held_leaves {})", policy.held_leaves);
    Ok((AdminEvent::SetKeyPolicy { key_index, policy }, description))
}

fn create_team_change(
    state: &LedgerState,
    team: &Team,
    update: &TeamUpdate,
) -> Result<(TeamChange, String), Refusal> {
    check_rate("rate_limit", update.rate_limit)?;
    let find_keys = |names: &[String]| {
        let mut names: Vec<_> = names.iter().map(String::as_str).collect();
        names.sort_unstable();
        names.dedup();
        let indexes =
            names.iter().map(|name| state.find_key(name)).collect::<Result<Vec<_>, _>>()?;
        Ok::<_, Refusal>((indexes, names.join(", ")))
    };
    let (granted_keys, granted_names) = find_keys(&update.grant_keys)?;
    let (revoked_keys, revoked_names) = find_keys(&update.revoke_keys)?;
    let rate_limit = update.rate_limit.or(team.rate_limit.filter(|_| !update.remove_rate_limit));
    let leaf_quota = update.leaf_quota.or(team.leaf_quota.filter(|_| !update.remove_leaf_quota));
    let format_limit = |limit: Option<u64>| limit.map_or("none".into(), |limit| limit.to_string());
    let mut details = format!(
        "grant [{granted_names}], revoke [{revoked_names}], rate_limit {}, leaf_quota {}",
        format_limit(rate_limit),
        format_limit(leaf_quota)
    );
    let is_granted = |key_index: &KeyIndex| {
        (team.granted_keys.contains_key(key_index) || granted_keys.contains(key_index))
            && !revoked_keys.contains(key_index)
    };
    let removals = update.remove_grant_quotas.iter().map(|name| (name, None));
    let additions = update.grant_quotas.iter().map(|(name, quota)| (name, Some(*quota)));
    let mut grant_quotas = Vec::new();
    for (name, quota) in BTreeMap::from_iter(removals.chain(additions)) {
        let key_index = state.find_key(name)?;
        if quota.is_some() && !is_granted(&key_index) {
            return Err(Refusal::InvalidRequest(format!(
                "grant_quotas names key {name:?}, for which the team has no grant"
            )));
        }
        details += &format!(", quota of {name} {}", format_limit(quota));
        grant_quotas.push((key_index, quota));
    }
    // The description adds a verb and the team's name.
    if details.len() + 2 * MAX_NAME_LEN > MAX_DESCRIPTION_BYTES {
        return Err(Refusal::InvalidRequest(format!(
            "the audit record of this change exceeds {MAX_DESCRIPTION_BYTES} bytes: name fewer keys per request"
        )));
    }
    Ok((TeamChange { granted_keys, revoked_keys, rate_limit, leaf_quota, grant_quotas }, details))
}

/// A request for all teams leaves those alone that an admin has suspended by name.
fn create_suspension(
    state: &LedgerState,
    name: Option<String>,
    is_suspended: bool,
) -> Result<Event, Refusal> {
    let teams = &state.teams;
    let (team_ids, suspension, subject) = match name {
        Some(name) => {
            (vec![find_user_team(state, &name)?], Suspension::Named, format!("team {name}"))
        }
        None => {
            let mut team_ids = Vec::from_iter(teams.list_user_teams(None));
            team_ids.retain(|team_id| teams.get(*team_id).suspension != Some(Suspension::Named));
            (team_ids, Suspension::AllTeams, "all teams".into())
        }
    };
    Ok((
        AdminEvent::SetSuspension { team_ids, suspension: is_suspended.then_some(suspension) },
        format!("{} {subject}", if is_suspended { "suspend" } else { "resume" }),
    ))
}

fn find_user_team(state: &LedgerState, name: &str) -> Result<TeamId, Refusal> {
    match state.teams.find_team(name)? {
        ADMIN_TEAM_ID => {
            Err(Refusal::InvalidRequest("the built-in team \"admin\" cannot be changed".into()))
        }
        team_id => Ok(team_id),
    }
}

/// Returns `None` for an imported key, whose sectors are fixed, and before cluster version 5. The
/// upgrade then gives the key its sectors.
fn create_sectors(state: &LedgerState, spec: &KeySpec) -> Result<Option<Sectors>, Refusal> {
    let result = match (state.header.has_version_5(), spec.recovery_leaves) {
        (_, None) if spec.import.is_some() => Ok(None),
        (_, Some(_)) if spec.import.is_some() => {
            Err("the recovery_leaves of an imported key are fixed".into())
        }
        (true, count) => Sectors::for_new_key(spec.params, state.get_generation(), count).map(Some),
        (false, Some(_)) => {
            Err("recovery_leaves needs cluster version 5; finish the upgrade".into())
        }
        (false, None) => Ok(None),
    };
    result.map_err(Refusal::InvalidRequest)
}

fn create_key_policy(spec: &KeySpec) -> KeyPolicy {
    let default_count =
        spec.profile.map(|profile| profile.get_default_held_leaves(spec.params.capacity()));
    KeyPolicy {
        profile: spec.profile,
        held_leaves: spec.held_leaves.or(default_count).unwrap_or(0),
    }
}

/// `sector_end` is the key's capacity without its recovery leaves.
fn check_held_leaves(held_leaves: u64, sector_end: u64) -> Result<(), Refusal> {
    if held_leaves >= sector_end {
        return Err(Refusal::InvalidRequest(format!(
            "held_leaves {held_leaves} is invalid: use less than {sector_end}, the capacity without \
             the recovery leaves"
        )));
    }
    Ok(())
}

fn check_key_policy(
    state: &LedgerState,
    KeyPolicy { profile, .. }: KeyPolicy,
    params: KeyParams,
) -> Result<(), Refusal> {
    if let Some(profile) =
        profile.filter(|it| it.needs_version_5() && !state.header.has_version_5())
    {
        let name = profile.as_str();
        return Err(Refusal::InvalidRequest(format!("the profile {name} needs cluster version 5")));
    }
    profile.map_or(Ok(()), |profile| profile.check_params(params))
}

fn check_rate(field: &str, rate: Option<u64>) -> Result<(), Refusal> {
    match rate {
        Some(rate) if !(1..=MAX_RATE).contains(&rate) => Err(Refusal::InvalidRequest(format!(
            "{field} {rate} is invalid: use 1 to {MAX_RATE} leaves per second"
        ))),
        _ => Ok(()),
    }
}
