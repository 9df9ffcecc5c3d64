//! Ends the approvals and the votes whose premises have changed, from cluster version 6 on.
//!
//! Each end is recorded when its cause occurs. So a later change that restores the premise, such as
//! a lower count or a corrected clock, revives nothing.

use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::operator::RevokedCertificates;

use super::approvals::{Approval, VoteSource};
use super::decision::access::{ApprovalTime, ControlEvent, Subject};
use super::{ADMIN_TEAM_ID, AdminEvent, KeyIndex, LedgerState, Token};

impl AdminEvent {
    /// Returns false if the event cannot change the result of [`LedgerState::hash_change`].
    pub(super) fn may_void_changes(&self) -> bool {
        !matches!(
            self,
            Self::CreateToken { .. }
                | Self::CreateProfiledToken(_)
                | Self::RevokeTokens { .. }
                | Self::Control(
                    ControlEvent::CacheLogin(_)
                        | ControlEvent::CreateSuccessor(_)
                        | ControlEvent::RevokeEvictedLogin { .. }
                        | ControlEvent::RequestApproval(_)
                        | ControlEvent::RequestChangeApproval { .. }
                        | ControlEvent::Approve(_)
                        | ControlEvent::Reject(_)
                )
        )
    }
}

impl From<&Token> for VoteSource {
    fn from(token: &Token) -> Self {
        Self { credential_id: token.credential_id, login: token.login.clone().unwrap_or_default() }
    }
}

impl LedgerState {
    /// Voids each approval of a change that would now affect other keys or rules than it names.
    pub(super) fn void_outdated_changes(&mut self) {
        let (approvals, now) = (&self.controls.approvals, self.get_approval_time());
        let is_outdated = |approval: &&Approval| {
            approval.get_state(now).is_open()
                && approval.events.as_ref().is_some_and(|events| {
                    self.hash_change(events) != approval.request.subject.compute_hash()
                })
        };
        let outdated = approvals.list_for_team(ADMIN_TEAM_ID).filter(is_outdated);
        for id in Vec::from_iter(outdated.map(|approval| approval.request.id)) {
            let cause = "the keys or login rules that it affects have changed";
            self.controls.approvals.get_mut(id).mark_void(cause);
        }
    }

    /// Voids the approvals of messages for `key_index`.
    pub(super) fn void_messages(&mut self, key_index: KeyIndex, cause: &str) {
        self.void_approvals(cause, |_, approval| {
            matches!(approval.request.subject, Subject::Messages { key_index: index, .. } if index == key_index)
        });
    }

    /// Call it at the rise to version 6. An earlier approval of a change does not name its keys.
    pub(super) fn void_unbound_approvals(&mut self) {
        self.void_approvals("it precedes cluster version 6", |state, approval| {
            match approval.request.subject {
                Subject::Change { .. } => true,
                Subject::Messages { key_index, .. } => {
                    let quorum = state.find_active_quorum(key_index);
                    !quorum.is_some_and(|quorum| approval.request.quorum.covers(quorum))
                }
            }
        });
    }

    /// Call it at the rise to version 6. An earlier vote names no token, and a revoked token may have
    /// been removed since, so the state cannot show that the vote's token is still valid.
    pub(super) fn end_unbound_votes(&mut self) {
        self.end_votes(|_| false);
    }

    /// Call it when the wall time steps back from `previous`.
    pub(super) fn keep_approvals_expired(&mut self, previous: ApprovalTime) {
        if self.header.has_version_6() {
            self.controls.approvals.mark_expired(previous);
        }
    }

    /// Ends the votes of `token_hash`, unless it revokes itself, as in a logout or a rotation.
    pub(super) fn end_token_votes(&mut self, token_hash: &TokenHash, revoker_id: Option<u64>) {
        let token = self.tokens.get(token_hash).filter(|token| {
            token.role == TokenRole::Approver && Some(token.credential_id) != revoker_id
        });
        if let Some(credential_id) = token.map(|token| token.credential_id) {
            self.end_votes(|source| source.credential_id == credential_id);
        }
    }

    /// Ends the votes of the logins by the rule `name`.
    pub(super) fn end_rule_votes(&mut self, name: &str) {
        self.end_votes(|source| source.login.rule_name == name);
    }

    /// Ends the votes of the approvers that a revoked operator has issued.
    pub(super) fn end_certificate_votes(&mut self, revoked: &RevokedCertificates) {
        self.end_votes(|source| source.login.has_revoked_certificate(revoked));
    }

    /// Returns whether the revocation of `credential_id` by another token would end a vote.
    pub fn has_open_vote(&self, credential_id: u64) -> bool {
        let now = self.get_approval_time();
        let mut approvals = self.controls.approvals.list_voted_by(credential_id);
        approvals.any(|approval| approval.get_state(now).is_open())
    }

    /// Ends each vote on an open approval that has no source, or one that `is_ended`.
    fn end_votes(&mut self, is_ended: impl Fn(&VoteSource) -> bool) {
        if self.header.has_version_6() {
            let now = self.get_approval_time();
            self.controls
                .approvals
                .remove_open_votes(now, |vote| vote.source.as_ref().is_none_or(&is_ended));
        }
    }

    fn void_approvals(&mut self, cause: &str, is_void: impl Fn(&Self, &Approval) -> bool) {
        let now = self.get_approval_time();
        let approvals = self.controls.approvals.list_approvals(None).filter(|approval| {
            self.header.has_version_6()
                && is_void(self, approval)
                && approval.get_state(now).is_open()
        });
        for id in Vec::from_iter(approvals.map(|approval| approval.request.id)) {
            self.controls.approvals.get_mut(id).mark_void(cause);
        }
    }
}
