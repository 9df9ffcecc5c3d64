//! Decides requests for approvals and votes, and holds back the changes that need approvals.

mod previous_values;

use std::sync::Arc;

use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalSpec, DEFAULT_APPROVAL_SECONDS};
use leafsign_protocol::operation::derive_id;
use leafsign_protocol::{ADMIN_TEAM, Refusal, TokenHash};

use self::previous_values::describe_previous_values;
use super::entry::{EntryBuilder, Event};
use super::growth_budget::GrowthBudget;
use super::logins::describe_rule;
use crate::state::{
    AdminEvent, Approval, ApprovalRequest, ControlEvent, LedgerState, Quorum, Subject, Token,
};

/// Approvers must be able to read the whole change.
const MAX_CHANGE_DESCRIPTION_BYTES: usize = 256 << 10;
/// A login rule for admins affects every key that requires approvals.
const MAX_NAMED_KEY_COUNT: usize = 100;

/// Returns no event if the caller's earlier request for these messages is still unused.
pub fn request_approval(
    entry: &EntryBuilder,
    budget: &mut GrowthBudget,
    token_hash: &TokenHash,
    spec: &ApprovalSpec,
) -> Result<Option<Event>, Refusal> {
    let (state, now) = (entry.get_state(), entry.get_now().monotonic);
    let token = state.authenticate_signer(token_hash)?;
    // A signer's stand-in for a refused request has no messages, and must record the same refusal.
    let key = state.get_key(state.find_granted_key(token.team_id, &spec.key)?);
    let subject = state.create_subject(spec)?;
    key.check_not_retiring()?;
    state.check_grant_claims(key, token.team_id, token.credential_id)?;
    let quorum = key.find_quorum().ok_or_else(|| {
        Refusal::InvalidRequest(format!("key {:?} requires no approvals", spec.key))
    })?;
    if find_reusable(state, token, &subject, quorum).is_some() {
        return Ok(None);
    }
    // Its audit record can take megabytes, and a full ledger signs none of its messages.
    if state.full_since_index.is_some() {
        return Err(Refusal::LedgerFull);
    }
    budget.check_approval_request(now, token.team_id)?;
    let seconds = spec.expires_in_seconds.unwrap_or(DEFAULT_APPROVAL_SECONDS);
    let request = create_request(state, token, subject, None, quorum, &spec.reason, seconds)?;
    let messages = spec.messages.iter();
    let messages = messages.map(|it| format!("{} {:?}", it.digest.to_ascii_lowercase(), it.name));
    let description = format!(
        "request approval {} for team {} to sign with key {} (reason {:?}, messages [{}])",
        request.id,
        state.teams.get(token.team_id).name,
        spec.key,
        spec.reason,
        Vec::from_iter(messages).join(", ")
    );
    budget.charge_approval_request(now, token.team_id, description.len());
    Ok(Some((AdminEvent::Control(ControlEvent::RequestApproval(request)), description)))
}

/// Returns no event if the vote would not count.
pub fn approve(
    state: &LedgerState,
    token_hash: &TokenHash,
    id: ApprovalId,
) -> Result<Option<Event>, Refusal> {
    let token = state.authenticate(token_hash)?;
    let approval = state.find_approval(token, id)?;
    let (number, count) = (approval.votes.len() + 1, approval.request.quorum.count);
    let description = format!("approve {id} ({number} of {count})");
    let event = (AdminEvent::Control(ControlEvent::Approve(id)), description);
    Ok(state.check_vote(token, approval)?.map(|_| event))
}

pub fn reject(
    state: &LedgerState,
    token_hash: &TokenHash,
    id: ApprovalId,
) -> Result<Event, Refusal> {
    let token = state.authenticate(token_hash)?;
    state.check_rejection(token, state.find_approval(token, id)?)?;
    Ok((AdminEvent::Control(ControlEvent::Reject(id)), format!("reject {id}")))
}

/// Returns what to decide for an admin's `events`: themselves, or one event that uses their approvals.
/// If one is missing, requests it and refuses.
pub fn authorize_events(
    entry: &mut EntryBuilder,
    operation_id: u128,
    token_hash: &TokenHash,
    events: Vec<Event>,
) -> Result<Vec<Event>, Refusal> {
    let state = entry.get_state();
    let quorums = state.list_required_quorums(events.iter().map(|(event, _)| event));
    if quorums.is_empty() {
        return Ok(events);
    }
    let (events, descriptions): (Vec<_>, Vec<_>) = events.into_iter().unzip();
    let (hash, mut description) = (state.hash_change(&events), descriptions.join("; "));
    let missing_quorums = Vec::from_iter(
        quorums.iter().copied().filter(|it| state.find_approved_change(hash, *it).is_none()),
    );
    if missing_quorums.is_empty() {
        for approval in quorums.iter().filter_map(|it| state.find_approved_change(hash, *it)) {
            let names = Vec::from_iter(approval.votes.iter().map(|vote| &vote.person.name));
            description += &format!(", with approval {} by {names:?}", approval.request.id);
        }
        return Ok(vec![(AdminEvent::Control(ControlEvent::ApplyApproved(events)), description)]);
    }
    let values = Vec::from_iter(events.iter().filter_map(|it| describe_previous_values(state, it)));
    if !values.is_empty() {
        description += &format!("; the values at this request are ({})", values.join(", "));
    }
    if state.header.has_version_6() {
        description += &describe_affected_keys(state, &events);
    }
    for rule in events.iter().flat_map(|event| state.list_empowered_rules(event)) {
        description += &format!("; this trusts {}", describe_rule(rule));
    }
    if description.len() > MAX_CHANGE_DESCRIPTION_BYTES {
        return Err(Refusal::InvalidRequest(format!(
            "this change needs an approval, and its description exceeds {MAX_CHANGE_DESCRIPTION_BYTES} bytes: \
             name fewer keys per request"
        )));
    }
    let mut pending = Vec::new();
    for quorum in missing_quorums {
        let id = request_change(entry, operation_id, token_hash, &events, &description, quorum)?;
        let teams = &entry.get_state().teams;
        let team = quorum.approver_team.map_or(ADMIN_TEAM, |team_id| &teams.get(team_id).name);
        pending.push(format!("approval {id} by {} approvers of team {team}", quorum.count));
    }
    Err(Refusal::ChangeApprovalPending(pending.join(" and ")))
}

fn describe_affected_keys(state: &LedgerState, events: &[AdminEvent]) -> String {
    let keys = state.list_affected_keys(events);
    let names = keys.keys().map(|key_index| state.get_key(*key_index).identity.name.as_str());
    let names = Vec::from_iter(names.take(MAX_NAMED_KEY_COUNT)).join(", ");
    match keys.len().saturating_sub(MAX_NAMED_KEY_COUNT) {
        0 => format!("; this affects the keys [{names}]"),
        omitted_count => format!("; this affects the keys [{names}] and {omitted_count} more"),
    }
}

/// Returns the ID of the open approval of a change, which it requests if there is none.
fn request_change(
    entry: &mut EntryBuilder,
    operation_id: u128,
    token_hash: &TokenHash,
    events: &[AdminEvent],
    change: &str,
    quorum: Quorum,
) -> Result<ApprovalId, Refusal> {
    let state = entry.get_state();
    let token = state.authenticate_admin(token_hash)?;
    let subject = Subject::Change { hash: state.hash_change(events), description: change.into() };
    if let Some(approval) = find_reusable(state, token, &subject, quorum) {
        return Ok(approval.request.id);
    }
    let events = state.header.has_version_6().then_some(events);
    let request =
        create_request(state, token, subject, events, quorum, "", DEFAULT_APPROVAL_SECONDS)?;
    let id = request.id;
    let event = AdminEvent::Control(match events {
        Some(events) => ControlEvent::RequestChangeApproval { request, events: events.into() },
        None => ControlEvent::RequestApproval(request),
    });
    // Under the call's own operation ID, a copy of the refused call would count as applied.
    let derived_id = derive_id(&(operation_id, id));
    let description = format!("request approval {id} to {change}");
    entry.decide_change(derived_id, Some(token_hash), (event, description));
    Ok(id)
}

fn find_reusable<'a>(
    state: &'a LedgerState,
    token: &Token,
    subject: &Subject,
    quorum: Quorum,
) -> Option<&'a Approval> {
    let approval = state.find_own_approval(token, subject, Some(quorum));
    approval.filter(|approval| approval.is_reusable(state.get_approval_time()))
}

fn create_request(
    state: &LedgerState,
    token: &Token,
    subject: Subject,
    events: Option<&[AdminEvent]>,
    quorum: Quorum,
    reason: &str,
    lifetime_seconds: u64,
) -> Result<Arc<ApprovalRequest>, Refusal> {
    let (header, created_at) = (&state.header, state.get_approval_time());
    let mut request = ApprovalRequest {
        id: ApprovalId::default(),
        team_id: token.team_id,
        subject,
        quorum,
        requester: state.create_requester(token),
        reason: reason.into(),
        created_at,
        lifetime_ms: lifetime_seconds * 1000,
    };
    // A vote names only the ID, so no other content may have it, in this history or another.
    request.id = ApprovalId(derive_id(&(header.epoch, header.clock.index, &request)).to_be_bytes());
    if state.controls.approvals.find_approval(request.id).is_some() {
        // This entry has requested and ended the same approval. The signer submits the call again.
        return Err(Refusal::TreeNotReady);
    }
    state.controls.approvals.list_displaced(&request, events, created_at)?;
    Ok(Arc::new(request))
}
