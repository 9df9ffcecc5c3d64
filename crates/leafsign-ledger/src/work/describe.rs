//! Builds the replies that describe keys, teams, tokens and the replica, from a snapshot.
//!
//! A read first passes through the log as a barrier, and its snapshot is taken after that entry. So
//! it is linearizable, and costs the applier nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use leafsign_protocol::admin::approvals::ApprovalId;
use leafsign_protocol::admin::{
    AdminReply, AdminRequest, KeyPage, KeyState, KeyStatus, Page, PageRequest, TeamStatus,
    TokenStatus,
};
use leafsign_protocol::audit::CredentialId;
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use leafsign_protocol::login::Login;
use leafsign_protocol::operator::{OperatorReply, ReplicaStatus};
use leafsign_protocol::people::IdentityProvider;
use leafsign_protocol::signer::{
    Outcome, Readiness, ReplicaFrame, ReplicaMessage, TaggedMark, TokenOwner,
};
use leafsign_protocol::{Appended, Refusal, TeamId, TokenHash, encode};

use super::applier::Applier;
use super::describe_approvals::{LISTED_MESSAGE_COUNT, describe_approval};
use super::jobs::{Job, JobOutput, JobQueueKind, Metrics, StatusRecipient, Waiter};
use super::snapshot::Snapshot;
use crate::state::{Approval, KeyIndex, Token};
use crate::storage::StorageError;

const HOUR_MS: u64 = 3_600_000;
/// A page of teams or tokens ends with the item that takes it to this many encoded bytes.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// The most encoded bytes of a list whose caller names no page.
const MAX_UNPAGED_BYTES: usize = 32 << 20;

/// A read, or a change that the log has recorded, whose reply is due.
#[derive(Clone, Debug)]
pub struct AdminQuery {
    pub operation_id: u128,
    pub token_hash: TokenHash,
    pub request: AdminRequest,
    pub snapshot: Arc<Snapshot>,
}

impl AdminQuery {
    pub fn get_queue_kind(&self) -> JobQueueKind {
        match self.request {
            AdminRequest::SearchAudit(_) => JobQueueKind::Search,
            _ => JobQueueKind::Describe,
        }
    }
}

impl Job {
    pub fn answer_query(
        waiter: Waiter,
        has_wire_version_5: bool,
        TaggedMark { mark, tag }: TaggedMark,
        wall_time_ms: u64,
        query: AdminQuery,
    ) -> Self {
        Self::new(query.get_queue_kind(), move |context| {
            let (snapshot, token_hash) = (&query.snapshot, &query.token_hash);
            let token = snapshot.state.tokens.get(match &query.request {
                AdminRequest::LogIn(login) => &login.token_hash,
                _ => token_hash,
            });
            let token_owner =
                Appended(token.map(|&Token { team_id, role, .. }| TokenOwner { team_id, role }));
            let result = match query.request {
                AdminRequest::SearchAudit(search) => {
                    match snapshot.search_audit(&context.get_archive(), token_hash, &search) {
                        Ok(result) => result,
                        Err(error @ StorageError::Io { .. }) => return Err(error.into()),
                        Err(StorageError::DamagedRecord { offset, .. })
                            if context.get_archive().is_placeholder(offset) =>
                        {
                            Err(Refusal::RecordDamaged { offset })
                        }
                        // The archive is damaged, or another history has replaced it.
                        Err(_) => return Ok(JobOutput::ReadFailed { waiter: Some(waiter) }),
                    }
                }
                AdminRequest::LogIn(login)
                    if let Some(result) = snapshot.state.describe_login(login.token_hash) =>
                {
                    Ok(context.key_encryption_key.create_login_reply(result))
                }
                // The change has taken effect, so a subject that has gone since gives no 4xx status.
                request if request.is_change() => {
                    snapshot.describe_result(token_hash, request).or(Err(Refusal::OperationExpired))
                }
                request => snapshot.describe_result(token_hash, request),
            };
            let mut outcome =
                Outcome::Admin { operation_id: query.operation_id, result, token_owner };
            if has_wire_version_5 {
                convert_to_wire_version_5(&mut outcome);
            }
            let message = ReplicaMessage::Applied {
                sequence: waiter.sequence,
                mark,
                outcome,
                mark_tag: Appended(Some(tag)),
            };
            Ok(JobOutput::Frame {
                to: waiter.connection,
                frame: encode(&ReplicaFrame { wall_time_ms, message }),
            })
        })
    }
}

/// Replaces the values that a signer of wire version 5 cannot decode.
pub fn convert_to_wire_version_5(outcome: &mut Outcome) {
    match outcome {
        Outcome::Admin { result, token_owner, .. } => {
            if let Some(owner) = &mut token_owner.0 {
                owner.role = owner.role.convert_to_wire_version_5();
            }
            *result = std::mem::replace(result, Err(Refusal::TreeNotReady))
                .and_then(AdminReply::convert_to_wire_version_5);
            result.as_mut().err().into_iter().for_each(Refusal::convert_to_wire_version_5);
        }
        Outcome::Signed { results, .. } => {
            let refusals = results.iter_mut().filter_map(|it| it.result.as_mut().err());
            refusals.for_each(Refusal::convert_to_wire_version_5)
        }
        _ => {}
    }
}

impl Applier {
    /// Completes `status`, which the event loop has filled with what it knows.
    pub(super) fn describe_replica(
        &self,
        recipient: StatusRecipient,
        mut status: Box<ReplicaStatus>,
    ) -> Job {
        let (snapshot, install_count) = (self.take_snapshot(), self.install_count);
        Job::new(JobQueueKind::Describe, move |context| {
            let (state, is_ready) = (&snapshot.state, status.readiness == Readiness::Ready);
            let suspects = state.keys.iter().filter(|key| key.is_reuse_suspected);
            status.suspect_keys = suspects.map(|key| key.identity.name.to_string()).collect();
            if let Some(generation) = &mut status.generation.0 {
                generation.lacks_sectors_backup = state.lacks_sectors_backup();
            }
            status.filter_read_count.0 = context.get_archive().count_initial_filter_reads();
            status.unfiltered_key_count.0 = context.get_archive().count_unfiltered_keys() as u64;
            if is_ready {
                status.audit_head = Some(state.audit_head.wait_for_head());
                snapshot.count_leased_leaves(&mut status);
            }
            Ok(match recipient {
                StatusRecipient::Operator(caller) => JobOutput::Answer {
                    install_count,
                    caller,
                    result: Ok(OperatorReply::Status(status)),
                },
                StatusRecipient::Metrics => {
                    let keys =
                        if is_ready { snapshot.describe_reported_keys() } else { Vec::new() };
                    let filter_bytes = Some(context.get_archive().get_filter_len());
                    let key_count = if is_ready { snapshot.state.keys.len() } else { 0 };
                    JobOutput::Metrics(Box::new(Metrics {
                        omitted_key_count: (key_count - keys.len()) as u64,
                        keys,
                        filter_bytes,
                        status: *status,
                        stages: Vec::new(),
                        steps: Vec::new(),
                    }))
                }
            })
        })
    }
}

impl Snapshot {
    pub fn describe_key(&self, key_index: KeyIndex) -> KeyStatus {
        self.state.assert_intact_counters(key_index);
        let (key, header) = (self.state.get_key(key_index), &self.state.header);
        let (identity, leaves) = (&key.identity, &key.leaves);
        let (unspent, leaves_per_hour) =
            (leaves.get_unspent(), self.rates.get_leaves_per_hour(key_index));
        let forecast_ms = (u128::from(unspent.saturating_sub(key.policy.held_leaves))
            * u128::from(HOUR_MS))
        .checked_div(leaves_per_hour.into())
        .and_then(|duration_ms| {
            u64::try_from(duration_ms).ok()?.checked_add(header.clock.wall_time_ms)
        });
        let built_leaves =
            leaves.count_unspent_below(key.get_built_end().min(leaves.get_sector_end()));
        KeyStatus {
            name: identity.name.to_string(),
            params: identity.params.to_string(),
            hash: identity.params.top().hash().to_string(),
            state: match (unspent, key.is_frozen) {
                (0, _) => KeyState::Exhausted,
                (_, true) => KeyState::Frozen,
                (_, false) => KeyState::Active,
            },
            max_rate: leaves.pacing.rate,
            burst: leaves.pacing.burst,
            capacity: leaves.capacity,
            spent: leaves.spent,
            skipped: leaves.get_skipped(),
            leased: leaves.leased + leaves.recovery_leaves,
            remaining: leaves.get_remaining(),
            skipped_by_restore: leaves.skipped_by_restore,
            skipped_by_faulty_tree: leaves.skipped_by_faulty_tree,
            reserved: leaves.count_unspent_below(leaves.ceiling),
            reuse_suspected: key.is_reuse_suspected,
            public_key: hex::encode(&identity.public_key),
            ready: built_leaves > 0 || unspent == 0,
            built_leaves,
            tree_waits: key.tree_wait_count,
            recent_leaves_per_hour: leaves_per_hour,
            exhaustion_forecast_ms: forecast_ms,
            backed_up: header.last_backup.is_some_and(|(index, _)| index >= identity.created_index),
            hour_old_restore_cost: leaves
                .count_unspent_below(key.round_restore_bound(leaves.ceiling)),
            created_at_ms: identity.created_at_ms,
            profile: key.policy.profile,
            held_leaves: key.policy.held_leaves,
            recovery_leaves: leaves.recovery_leaves,
            skipped_by_import: leaves.skipped_by_import,
            prebuilt_leaves: key.get_prebuilt_leaves(header.clock.wall_time_ms),
            prebuilt_leaves_fixed: key.demand.fixed_prebuilt_leaves.is_some(),
            peak_leaves_per_second: key.get_peaks(header.clock.wall_time_ms).leaves_per_second,
            required_approvals: key.find_quorum().map_or(0, |quorum| quorum.count),
            approver_team: (key.find_quorum().and_then(|quorum| quorum.approver_team))
                .map(|team_id| self.state.teams.get(team_id).name.to_string()),
            retires_at_ms: key.find_retirement_due_us().map(|due_us| {
                header.clock.wall_time_ms + due_us.saturating_sub(header.clock.elapsed_us) / 1000
            }),
            retired: key.is_retired(),
        }
    }

    /// Authorizes a read. The leader has authorized a change, which may have revoked its own token.
    fn describe_result(
        &self,
        token_hash: &TokenHash,
        request: AdminRequest,
    ) -> Result<AdminReply, Refusal> {
        let state = &self.state;
        let authenticate = || state.authenticate(token_hash);
        let find_team_as_admin =
            |name| state.authenticate_auditor(token_hash).and_then(|_| state.teams.find_team(name));
        let describe_key = |key_index| AdminReply::Key(Box::new(self.describe_key(key_index)));
        let describe_team = |team_id| AdminReply::Team(self.describe_team(team_id));
        let describe_teams = |team_ids: &mut dyn Iterator<Item = TeamId>, limit| {
            let teams = team_ids.map(|team_id| self.describe_team(team_id));
            collect_page(teams, limit, |team| &team.name).map(AdminReply::Teams)
        };
        let describe_token = |token: Option<&Token>| {
            token
                .map(|token| AdminReply::Token(state.describe_token(token)))
                .ok_or_else(|| Refusal::NotFound("the token".into()))
        };
        // The HTTP reply to a revocation has no body, so it needs no token.
        let describe_revoked = |token: Option<&Token>, team, id| {
            let status = token.map(|token| state.describe_token(token));
            AdminReply::Token(status.unwrap_or(TokenStatus { id, team, ..TokenStatus::default() }))
        };
        let describe_whole_approval = |token, approval: &Approval| {
            AdminReply::Approval(Box::new(describe_approval(state, token, approval, usize::MAX)))
        };
        Ok(match request {
            AdminRequest::GetKey { name } => match (authenticate()?, state.find_key(&name)?) {
                (token, index) if token.is_approver_of(state.get_key(index)) => describe_key(index),
                (token, _) => describe_key(state.find_granted_key(token.team_id, &name)?),
            },
            AdminRequest::ListKeys { after, limit } => {
                self.list_keys(authenticate()?, after, limit)
            }
            AdminRequest::SearchAudit(_) => unreachable!("`search_audit` answers a search"),
            AdminRequest::GetTeam { name } => match authenticate()?.team_id {
                team_id if state.teams.get(team_id).name == name => describe_team(team_id),
                _ => describe_team(find_team_as_admin(&name)?),
            },
            AdminRequest::ListTeams { page: Appended(page) } => {
                state.authenticate_auditor(token_hash)?;
                let (after, limit) = split_page_request(page);
                describe_teams(&mut state.teams.list_user_teams(after.as_deref()), limit)?
            }
            AdminRequest::ListTokens { team, page: Appended(page) } => {
                if state.authenticate_auditor(token_hash).is_err() {
                    state.authenticate_maintainer(token_hash, &team)?;
                }
                let (team_id, (after, limit)) =
                    (state.teams.find_team(&team)?, split_page_request(page));
                let after = after.as_deref().map(CredentialId::parse).transpose()?;
                let tokens = state.tokens.list_for_team(team_id, after.map(|id| id.0));
                let tokens = tokens.map(|(_, token)| state.describe_token(token));
                AdminReply::Tokens(collect_page(tokens, limit, |token| &token.id)?)
            }
            AdminRequest::CreateKey(spec) => describe_key(state.find_key(&spec.name)?),
            AdminRequest::SetKeyFrozen { name, .. }
            | AdminRequest::UpdateKey { name, .. }
            | AdminRequest::RetireKey { name, .. }
            | AdminRequest::CancelRetirement { name } => describe_key(state.find_key(&name)?),
            AdminRequest::CreateTeam(spec) => describe_team(state.teams.find_team(&spec.name)?),
            AdminRequest::UpdateTeam { name, .. } => describe_team(state.teams.find_team(&name)?),
            AdminRequest::SetTeamSuspended { name: Some(name), .. } => {
                describe_teams(&mut std::iter::once(state.teams.find_team(&name)?), None)?
            }
            AdminRequest::SetTeamSuspended { name: None, .. } => {
                describe_teams(&mut state.teams.list_user_teams(None), Some(usize::MAX))?
            }
            AdminRequest::CreateLoginRule(rule) => AdminReply::LoginRules(vec![rule]),
            AdminRequest::DeleteLoginRule { .. } => AdminReply::LoginRules(Vec::new()),
            AdminRequest::ListLoginRules => {
                state.authenticate_auditor(token_hash)?;
                AdminReply::LoginRules(state.login_rules.values().cloned().collect())
            }
            AdminRequest::CheckIssuer { issuer } => {
                let rule = state.login_rules.values().find(|rule| rule.issuer == issuer);
                rule.map(|_| AdminReply::LoginRules(Vec::new())).ok_or(Refusal::Unauthenticated)?
            }
            AdminRequest::DeleteTeam { .. } => describe_teams(&mut std::iter::empty(), None)?,
            AdminRequest::ListIdentityProviders => {
                let rules = state.login_rules.values().filter(|rule| rule.role.is_some());
                let providers = BTreeSet::from_iter(rules.map(|rule| IdentityProvider {
                    issuer: rule.issuer.clone(),
                    client_id: rule.audience.clone(),
                }));
                AdminReply::IdentityProviders(providers.into_iter().collect())
            }
            AdminRequest::RequestApproval(spec) => {
                let (token, subject) = (authenticate()?, state.create_subject(&spec)?);
                let quorum = state.get_key(state.find_key(&spec.key)?).find_quorum();
                let approval = state.find_own_approval(token, &subject, quorum);
                describe_whole_approval(token, approval.ok_or(Refusal::OperationExpired)?)
            }
            AdminRequest::GetApproval(id)
            | AdminRequest::Approve(id)
            | AdminRequest::Reject(id) => {
                let token = authenticate()?;
                describe_whole_approval(token, state.find_approval(token, id)?)
            }
            AdminRequest::ListApprovals { state: selected_state, page } => {
                let (token, (after, limit)) = (authenticate()?, split_page_request(Some(page)));
                let after = after.as_deref().map(ApprovalId::parse).transpose()?;
                let approvals = state.controls.approvals.list_approvals(after).filter(|approval| {
                    token.can_read_approval(approval)
                        && selected_state
                            .is_none_or(|it| it == approval.get_state(state.get_approval_time()))
                });
                let statuses =
                    approvals.map(|it| describe_approval(state, token, it, LISTED_MESSAGE_COUNT));
                AdminReply::Approvals(collect_page(statuses, limit, |status| &status.id)?)
            }
            AdminRequest::GetOwnToken => describe_token(Some(authenticate()?))?,
            AdminRequest::ResumeLogin { .. } => describe_token(state.tokens.get(token_hash))?,
            AdminRequest::RevokeOwnToken => describe_revoked(
                state.tokens.get(token_hash),
                String::new(),
                token_hash.to_token_id(),
            ),
            AdminRequest::CreateToken { token_hash, .. }
            | AdminRequest::CreateLabeledToken { token_hash, .. }
            | AdminRequest::RotateOwnToken { token_hash }
            | AdminRequest::LogIn(Login { token_hash, .. }) => {
                describe_token(state.tokens.get(&token_hash))?
            }
            AdminRequest::RevokeToken { team, id } => {
                let team_id = state.teams.find_team(&team).ok();
                let token = team_id.and_then(|team_id| state.tokens.find_by_id(team_id, &id));
                describe_revoked(token.map(|(_, token)| token), team, id)
            }
        })
    }

    fn list_keys(&self, token: &Token, after: Option<String>, limit: u32) -> AdminReply {
        let start = after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let indexes = self.state.key_names.list_values_from(start).copied();
        let mut indexes = indexes.filter(|key_index| {
            self.state.teams.is_granted(token.team_id, *key_index)
                || token.is_approver_of(self.state.get_key(*key_index))
        });
        let page = indexes.by_ref().take(limit.clamp(1, MAX_PAGE_ITEM_COUNT) as usize);
        let keys: Vec<_> = page.map(|key_index| self.describe_key(key_index)).collect();
        let next = indexes.next().and(keys.last()).map(|status| status.name.clone());
        AdminReply::Keys(KeyPage { keys, next })
    }

    fn describe_team(&self, team_id: TeamId) -> TeamStatus {
        let team = self.state.teams.get(team_id);
        let keys = team
            .granted_keys
            .iter()
            .map(|(index, ())| self.state.get_key(*index).identity.name.to_string());
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        let quotas = team.granted_keys.iter().filter_map(|(index, ())| {
            let key = self.state.get_key(*index);
            key.grant_quotas.get(&team_id).map(|quota| (key.identity.name.to_string(), *quota))
        });
        let claims = team.granted_keys.iter().filter_map(|(index, ())| {
            let key = self.state.get_key(*index);
            Some((key.identity.name.to_string(), key.find_grant_claims(team_id)?.clone()))
        });
        TeamStatus {
            name: team.name.to_string(),
            keys,
            suspended: team.suspension.is_some(),
            rate_limit: team.rate_limit,
            leaf_quota: team.leaf_quota,
            spent: self.state.teams.get_spent(team_id),
            grant_quotas: quotas.collect(),
            grant_claims: claims.collect(),
        }
    }

    fn count_leased_leaves(&self, status: &mut ReplicaStatus) {
        let mut counts = BTreeMap::<_, u64>::new();
        for (session, lease) in self.state.keys.iter().flat_map(|key| key.leaves.leases.iter()) {
            *counts.entry(self.state.sessions.open[session].id).or_default() +=
                lease.get_leaf_count();
        }
        for (signer, instance) in status.signers.iter_mut().zip(&status.signer_instances.0) {
            signer.leased = counts.remove(&instance.session_id).unwrap_or(0);
        }
    }
}

fn split_page_request(page: Option<PageRequest>) -> (Option<String>, Option<usize>) {
    page.map_or((None, None), |page| {
        (page.after, Some(page.limit.clamp(1, MAX_PAGE_ITEM_COUNT) as usize))
    })
}

/// Without a `limit`, returns all `items` or a refusal, since such a caller reads no further page.
fn collect_page<T: serde::Serialize>(
    mut items: impl Iterator<Item = T>,
    limit: Option<usize>,
    get_name: fn(&T) -> &String,
) -> Result<Page<T>, Refusal> {
    let max_bytes = if limit.is_some() { MAX_PAGE_BYTES } else { MAX_UNPAGED_BYTES };
    let (mut page, mut byte_count) = (Vec::new(), 0);
    while byte_count < max_bytes
        && Some(page.len()) != limit
        && let Some(item) = items.next()
    {
        byte_count += encode(&item).len();
        page.push(item);
    }
    let next = items.next().and(page.last()).map(|last| get_name(last).clone());
    if next.is_some() && limit.is_none() {
        return Err(Refusal::InvalidRequest(format!(
            "the list exceeds {MAX_UNPAGED_BYTES} bytes: read it in pages, with `limit` and `after`"
        )));
    }
    Ok(Page { items: page, next: Appended(next) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_names(
        count: usize,
        len: usize,
        limit: Option<usize>,
    ) -> Result<(usize, bool), Refusal> {
        let page = collect_page((0..count).map(|_| "x".repeat(len)), limit, |name| name)?;
        Ok((page.items.len(), page.next.0.is_some()))
    }

    #[test]
    fn ends_a_page_by_count_or_by_bytes_and_never_truncates_a_whole_list() {
        assert_eq!(collect_names(3, 1, Some(2)), Ok((2, true)));
        assert_eq!(collect_names(2, 1, Some(2)), Ok((2, false)));
        assert_eq!(collect_names(5, MAX_PAGE_BYTES / 2, Some(4)), Ok((2, true)));
        assert_eq!(collect_names(5, MAX_PAGE_BYTES, None), Ok((5, false)));
        assert!(matches!(collect_names(40, MAX_PAGE_BYTES, None), Err(Refusal::InvalidRequest(_))));
    }
}
