//! Who may approve, and which changes need approvals. The leader decides by these rules, and every
//! replica checks by them (D1).

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalSpec, ApprovalState};
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::people::Person;
use leafsign_protocol::{Refusal, TeamId, encode, is_mutant};
use sha2::{Digest, Sha256};

use super::approvals::{Approval, Vote, VoteSource};
use super::check::{CheckFailure, ensure};
use super::decision::access::{
    ApprovalRequest, ApprovalTime, ControlEvent, Quorum, Requester, Subject,
};
use super::{ADMIN_TEAM_ID, AdminEvent, Key, KeyIndex, LedgerState, Token};

impl Token {
    /// Returns the owner, if this token's approval counts toward `quorum`.
    pub fn find_approver(&self, quorum: Quorum) -> Option<&Person> {
        let is_from_operator = self.login.as_ref().is_some_and(|login| login.is_from_operator());
        let is_eligible = is_from_operator || Some(self.team_id) == quorum.approver_team;
        self.find_owner().filter(|_| self.role == TokenRole::Approver && is_eligible)
    }

    pub fn can_read_approval(&self, approval: &Approval) -> bool {
        [ADMIN_TEAM_ID, approval.request.team_id].contains(&self.team_id)
            || self.find_approver(approval.request.quorum).is_some()
    }

    pub fn is_approver_of(&self, key: &Key) -> bool {
        key.find_quorum().is_some_and(|quorum| self.find_approver(quorum).is_some())
    }
}

impl LedgerState {
    pub fn get_approval_time(&self) -> ApprovalTime {
        let elapsed_ms = self.header.clock.elapsed_us / 1000;
        ApprovalTime { wall_time_ms: self.get_expiry_time_ms(), elapsed_ms }
    }

    pub fn create_requester(&self, token: &Token) -> Requester {
        let claims = token.login.as_ref().map(|login| login.claims.clone()).unwrap_or_default();
        Requester {
            credential_id: token.credential_id,
            person: token.find_owner().cloned(),
            claims,
        }
    }

    pub fn create_subject(&self, spec: &ApprovalSpec) -> Result<Subject, Refusal> {
        let names = spec.messages.iter().map(|message| message.name.clone());
        let messages = spec.parse_digests()?.into_iter().zip(names).collect();
        Ok(Subject::Messages { key_index: self.find_key(&spec.key)?, messages })
    }

    /// Returns the latest approval of `subject` that the team and the owner of `token` have requested.
    /// With a `quorum`, only one that needs it.
    pub fn find_own_approval(
        &self,
        token: &Token,
        subject: &Subject,
        quorum: Option<Quorum>,
    ) -> Option<&Approval> {
        self.controls.approvals.find_latest(token.team_id, subject.compute_hash(), |request| {
            request.requester.person.as_ref() == token.find_owner()
                && quorum.is_none_or(|quorum| quorum == request.quorum)
        })
    }

    /// An approval that `token` may not read does not exist for it.
    pub fn find_approval(&self, token: &Token, id: ApprovalId) -> Result<&Approval, Refusal> {
        let approval = self.controls.approvals.find_approval(id);
        let approval = approval.filter(|approval| token.can_read_approval(approval));
        approval.ok_or_else(|| Refusal::NotFound(format!("approval {id}")))
    }

    /// Returns the person whose vote `token` adds, or `None` if that person has voted or no vote is missing.
    pub fn check_vote<'a>(
        &self,
        token: &'a Token,
        approval: &Approval,
    ) -> Result<Option<&'a Person>, Refusal> {
        let ApprovalRequest { quorum, requester, .. } = &*approval.request;
        let Some(person) = token.find_approver(*quorum) else {
            let team = quorum.approver_team.map(|team_id| &self.teams.get(team_id).name);
            return Err(Refusal::Forbidden(format!(
                "only a token with the role approver, {}from `leafsign cluster admin-token create`, can approve this",
                team.map(|name| format!("of team {name:?} or ")).unwrap_or_default()
            )));
        };
        if requester.person.as_ref().is_some_and(|other| other.is_same_person(person)) {
            return Err(Refusal::Forbidden(format!(
                "{:?} owns the token that has requested this, and so cannot approve it",
                person.name
            )));
        }
        let is_pending = self.check_open(approval)? == ApprovalState::Pending;
        let is_new = !approval.has_vote(person) || is_mutant!(CountsPersonTwice);
        Ok(Some(person).filter(|_| is_pending && is_new))
    }

    /// One approver, one admin or the requester's team can end an approval, even an approved one.
    pub fn check_rejection(&self, token: &Token, approval: &Approval) -> Result<(), Refusal> {
        let is_allowed = match token.role {
            TokenRole::Admin | TokenRole::Manager => true,
            TokenRole::Signer | TokenRole::Maintainer => token.team_id == approval.request.team_id,
            TokenRole::Approver => token.find_approver(approval.request.quorum).is_some(),
            TokenRole::Auditor => false,
        };
        if !is_allowed {
            let cause =
                "only its approvers, its team, an admin or a manager can reject an approval";
            return Err(Refusal::Forbidden(cause.into()));
        }
        self.check_open(approval).map(drop)
    }

    /// Returns the quorums that `events` need: for each group of approvers, that of its strictest key.
    pub fn list_required_quorums<'a>(
        &self,
        events: impl IntoIterator<Item = &'a AdminEvent>,
    ) -> Vec<Quorum> {
        let mut counts = BTreeMap::new();
        for quorum in self.list_affected_keys(events).into_values() {
            let count = counts.entry(quorum.approver_team).or_default();
            *count = quorum.count.max(*count);
        }
        counts.into_iter().map(|(approver_team, count)| Quorum { count, approver_team }).collect()
    }

    /// Returns the keys that require approvals, and whose protection `events` would weaken.
    pub fn list_affected_keys<'a>(
        &self,
        events: impl IntoIterator<Item = &'a AdminEvent>,
    ) -> BTreeMap<KeyIndex, Quorum> {
        let key_indexes = events.into_iter().flat_map(|event| self.list_weakened_keys(event));
        key_indexes.filter_map(|index| Some((index, self.find_active_quorum(index)?))).collect()
    }

    /// From cluster version 6 on, a retired key needs no approvals: it cannot sign, and its approvers
    /// may be deleted.
    pub(super) fn find_active_quorum(&self, key_index: KeyIndex) -> Option<Quorum> {
        let key = self.find_key_by_index(key_index)?;
        key.find_quorum().filter(|_| !(key.is_retired() && self.header.has_version_6()))
    }

    /// Returns the login rules that gain power by `event`: those of a key's new approvers, or of a
    /// team with a new grant.
    pub fn list_empowered_rules(&self, event: &AdminEvent) -> Vec<&LoginRule> {
        match event {
            AdminEvent::Control(ControlEvent::SetQuorum {
                quorum: Some(Quorum { approver_team: Some(team_id), .. }),
                ..
            }) => self.list_team_rules(*team_id).filter(|rule| rule.admits_approvers()).collect(),
            AdminEvent::UpdateTeam { team_id, change } if !change.granted_keys.is_empty() => {
                self.list_team_rules(*team_id).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Identifies a change for its approval, with the rules that it empowers and, from cluster
    /// version 6 on, the keys that it affects.
    pub fn hash_change(&self, events: &[AdminEvent]) -> [u8; 32] {
        let rules = Vec::from_iter(events.iter().map(|event| self.list_empowered_rules(event)));
        let mut hasher = Sha256::new_with_prefix(encode(&("change", events, rules)));
        if self.header.has_version_6() {
            hasher.update(encode(&self.list_affected_keys(events)));
        }
        hasher.finalize().into()
    }

    /// Returns the approval that allows the change with `hash` under `quorum`.
    pub fn find_approved_change(&self, hash: [u8; 32], quorum: Quorum) -> Option<&Approval> {
        let now = self.get_approval_time();
        self.controls.approvals.find_approved_change(ADMIN_TEAM_ID, hash, quorum, now)
    }

    pub(super) fn use_change_approvals(
        &mut self,
        events: &[AdminEvent],
    ) -> Result<(), CheckFailure> {
        let hash = self.hash_change(events);
        let approvals = self.list_required_quorums(events).into_iter();
        let ids = approvals.map(|it| Some(self.find_approved_change(hash, it)?.request.id));
        for id in ids.collect::<Option<Vec<_>>>().ok_or(CheckFailure::ForbiddenByControls)? {
            self.controls.approvals.get_mut(id).used_flags.fill(true);
        }
        Ok(())
    }

    pub(super) fn add_approval(
        &mut self,
        request: Arc<ApprovalRequest>,
        events: Option<Arc<[AdminEvent]>>,
        credential_id: Option<u64>,
    ) -> Result<(), CheckFailure> {
        let token = self.authenticate_credential(credential_id)?;
        let is_own = token.team_id == request.team_id
            && token.find_owner() == request.requester.person.as_ref();
        ensure(is_own, CheckFailure::ForbiddenByControls)?;
        let is_bound = match (&request.subject, &events) {
            (Subject::Change { hash, .. }, Some(events)) => *hash == self.hash_change(events),
            (Subject::Change { .. }, None) => !self.header.has_version_6(),
            (Subject::Messages { .. }, events) => events.is_none(),
        };
        ensure(is_bound, CheckFailure::ForbiddenByControls)?;
        let now = self.get_approval_time();
        let result = self.controls.approvals.insert_request(request, events, now);
        result.or(Err(CheckFailure::DuplicateSubject))
    }

    pub(super) fn record_vote(
        &mut self,
        id: ApprovalId,
        credential_id: Option<u64>,
    ) -> Result<(), CheckFailure> {
        let token = self.authenticate_credential(credential_id)?;
        let voter = self.find_approval(token, id).and_then(|it| self.check_vote(token, it));
        let person = voter.ok().flatten().ok_or(CheckFailure::ForbiddenByControls)?.clone();
        let source = self.header.has_version_6().then(|| VoteSource::from(token));
        let vote = Vote { person, time_ms: self.header.clock.wall_time_ms, source };
        self.controls.approvals.add_vote(id, vote);
        Ok(())
    }

    pub(super) fn record_rejection(
        &mut self,
        id: ApprovalId,
        credential_id: Option<u64>,
    ) -> Result<(), CheckFailure> {
        let token = self.authenticate_credential(credential_id)?;
        let result = self.find_approval(token, id).and_then(|it| self.check_rejection(token, it));
        result.or(Err(CheckFailure::ForbiddenByControls))?;
        self.controls.approvals.get_mut(id).rejected_by = Some(token.format_actor());
        Ok(())
    }

    fn authenticate_credential(&self, credential_id: Option<u64>) -> Result<&Token, CheckFailure> {
        let token_hash = credential_id.and_then(|id| self.tokens.list_with_id(id).next());
        token_hash
            .and_then(|hash| self.authenticate(&hash).ok())
            .ok_or(CheckFailure::UnknownSubject)
    }

    fn check_open(&self, approval: &Approval) -> Result<ApprovalState, Refusal> {
        match approval.get_state(self.get_approval_time()) {
            state if state.is_open() => Ok(state),
            state => Err(Refusal::InvalidRequest(format!(
                "approval {} is {}",
                approval.request.id,
                state.as_str()
            ))),
        }
    }

    fn find_key_by_index(&self, key_index: KeyIndex) -> Option<&Key> {
        self.keys.get(key_index.0 as usize).map(|key| &**key)
    }

    pub fn list_team_rules(&self, team_id: TeamId) -> impl Iterator<Item = &LoginRule> {
        let name = self.teams.contains(team_id).then(|| self.teams.get(team_id).name.as_str());
        self.login_rules.values().filter(move |rule| Some(rule.team.as_str()) == name)
    }

    /// Returns the keys whose protection `event` would weaken, if they have any. The match names every
    /// event, so that a new one must be classified.
    fn list_weakened_keys(&self, event: &AdminEvent) -> Vec<KeyIndex> {
        let select = |key_index: &KeyIndex, is_weakened: &dyn Fn(&Key) -> bool| {
            Vec::from_iter(
                self.find_key_by_index(*key_index).filter(|it| is_weakened(it)).map(|_| *key_index),
            )
        };
        match event {
            AdminEvent::SetKeyFrozen { key_index, is_frozen } => {
                select(key_index, &|key| key.is_frozen && !is_frozen)
            }
            AdminEvent::SetKeyPolicy { key_index, policy } => select(key_index, &|key| {
                policy.held_leaves < key.policy.held_leaves || policy.profile != key.policy.profile
            }),
            AdminEvent::CreateTeam { change, .. } => change.granted_keys.clone(),
            AdminEvent::UpdateTeam { team_id, change } => {
                let is_new = |key_index: &KeyIndex| {
                    !(self.teams.contains(*team_id) && self.teams.is_granted(*team_id, *key_index))
                };
                change.granted_keys.iter().copied().filter(is_new).collect()
            }
            AdminEvent::SetLoginRule(rule) => self.list_keys_exposed_to(rule),
            AdminEvent::Control(event) => match event {
                ControlEvent::SetQuorum { key_index, quorum } => select(key_index, &|key| {
                    quorum.zip(key.find_quorum()).is_none_or(|(new, old)| !new.covers(old))
                }),
                ControlEvent::SetGrantClaims { team_id, key_index, claims } => {
                    select(key_index, &|key| {
                        let mut old_claims = key.find_grant_claims(*team_id).into_iter().flatten();
                        old_claims.any(|(name, pattern)| claims.get(name) != Some(pattern))
                    })
                }
                ControlEvent::ScheduleRetirement { key_index, .. } => {
                    select(key_index, &|key| key.check_not_retiring().is_ok())
                }
                ControlEvent::RequestApproval(_)
                | ControlEvent::RequestChangeApproval { .. }
                | ControlEvent::Approve(_)
                | ControlEvent::Reject(_)
                | ControlEvent::ApplyApproved(_)
                | ControlEvent::CancelRetirement(_)
                | ControlEvent::Retire(_)
                | ControlEvent::CacheLogin(_)
                | ControlEvent::CreateSuccessor(_)
                | ControlEvent::RevokeEvictedLogin { .. }
                | ControlEvent::DeleteTeam(_) => Vec::new(),
            },
            // A new token counts as its creator, and only a login or the operator creates an approver's.
            AdminEvent::CreateToken { .. }
            | AdminEvent::CreateProfiledToken(_)
            | AdminEvent::CreateKey(_)
            | AdminEvent::ImportKey { .. }
            | AdminEvent::SetSuspension { .. }
            | AdminEvent::RevokeTokens { .. }
            | AdminEvent::DeleteLoginRule { .. }
            | AdminEvent::RevokeCertificates(_)
            | AdminEvent::SetKeyRate { .. }
            | AdminEvent::SetPrebuiltLeaves { .. } => Vec::new(),
        }
    }

    /// Whoever controls a rule's issuer can invent approvers, claims, or a requester other than themselves.
    fn list_keys_exposed_to(&self, rule: &LoginRule) -> Vec<KeyIndex> {
        let Ok(team_id) = self.teams.find_team(&rule.team) else { return Vec::new() };
        if self.login_rules.get(&rule.name) == Some(rule) {
            return Vec::new();
        }
        let is_exposed = |(key_index, quorum): &(KeyIndex, Quorum)| match rule.role {
            Some(TokenRole::Approver) => quorum.approver_team == Some(team_id),
            // Also at the approvers' own issuer, where the rule can admit an approver's second account.
            Some(TokenRole::Admin | TokenRole::Manager) => true,
            Some(TokenRole::Auditor) => false,
            None | Some(TokenRole::Signer | TokenRole::Maintainer) => {
                self.teams.is_granted(team_id, *key_index)
            }
        };
        self.list_quorums().filter(is_exposed).map(|(key_index, _)| key_index).collect()
    }
}
