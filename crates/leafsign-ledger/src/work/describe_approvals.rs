//! Builds the replies that describe approvals.

use leafsign_protocol::admin::approvals::{
    ApprovalStatus, MessageStatus, RequesterStatus, VoteStatus,
};
use leafsign_protocol::format_token_id;

use crate::state::{Approval, ApprovalRequest, LedgerState, Subject, Token};

/// The messages that each approval of a list shows.
pub const LISTED_MESSAGE_COUNT: usize = 10;

/// Describes `approval` for the caller `token`, with at most `max_message_count` of its messages.
pub fn describe_approval(
    state: &LedgerState,
    token: &Token,
    approval: &Approval,
    max_message_count: usize,
) -> ApprovalStatus {
    let ApprovalRequest {
        id,
        team_id,
        subject,
        quorum,
        requester,
        reason,
        created_at,
        lifetime_ms,
    } = &*approval.request;
    let (key, messages, change) = match subject {
        Subject::Messages { key_index, messages } => {
            (Some(state.get_key(*key_index).identity.name.to_string()), &messages[..], None)
        }
        Subject::Change { description, .. } => (None, &[][..], Some(description.clone())),
    };
    let shown_messages = messages.iter().zip(&approval.used_flags).take(max_message_count);
    let shown_messages = shown_messages.map(|((digest, name), is_used)| MessageStatus {
        digest: hex::encode(digest.0),
        name: name.clone(),
        signed: *is_used,
    });
    let votes = approval.votes.iter();
    let get_team_name = |team_id| state.teams.get(team_id).name.to_string();
    ApprovalStatus {
        id: id.to_string(),
        state: approval.get_state(state.get_approval_time()),
        team: get_team_name(*team_id),
        key,
        change,
        messages: shown_messages.collect(),
        message_count: messages.len() as u32,
        reason: reason.clone(),
        requester: RequesterStatus {
            token_id: format_token_id(requester.credential_id),
            person: requester.person.as_ref().map(|person| person.name.clone()),
            claims: requester.claims.clone(),
        },
        required_approvals: quorum.count,
        approver_team: quorum.approver_team.map(get_team_name),
        approvals: votes
            .map(|vote| VoteStatus { person: vote.person.name.clone(), time_ms: vote.time_ms })
            .collect(),
        rejected_by: approval.rejected_by.clone(),
        created_at_ms: created_at.wall_time_ms,
        expires_at_ms: created_at.wall_time_ms + lifetime_ms,
        can_approve: matches!(state.check_vote(token, approval), Ok(Some(_))),
    }
}
