//! Key, team and token requests.

use std::collections::BTreeSet;
use std::ops::Bound;

use leafsign_protocol::admin::{
    AdminReply, AdminRequest, KeyPage, TeamSpec, TeamStatus, TeamUpdate,
};
use leafsign_protocol::limits::{MAX_PAGE_LEN, MAX_RATE, check_name};
use leafsign_protocol::signer::Outcome;
use leafsign_protocol::{KeyId, Refusal, TeamId, TokenHash};

use super::entry::{KeyRequest, NewKey};
use super::key::Key;
use super::rate::TokenBucket;
use super::records::{BlobKind, Records};
use super::teams::{ADMIN_TEAM_ID, Team, Token};
use super::{ApplyError, Effect, LedgerState, split_refusal};
use crate::storage::StorageError;

/// Changes whose reply is kept for copies of the same operation.
const RECENT_OPERATION_COUNT: usize = 1024;

/// A change that was made: its reply and its description for the audit log.
type Change = (AdminReply, String);

impl LedgerState {
    pub(super) fn apply_admin_request(
        &mut self,
        operation_id: u128,
        token_hash: TokenHash,
        request: AdminRequest,
        records: &mut dyn Records,
    ) -> Result<Effect, StorageError> {
        let result =
            split_refusal(self.run_admin_request(operation_id, token_hash, request, records))?;
        Ok(result.unwrap_or_else(|refusal| create_reply(operation_id, Err(refusal))))
    }

    pub(super) fn apply_new_key(
        &mut self,
        new_key: &NewKey,
        records: &mut dyn Records,
    ) -> Result<Effect, StorageError> {
        let result = split_refusal(self.create_key(new_key, records))?;
        Ok(create_reply(new_key.request.operation_id, result))
    }

    pub(super) fn find_granted_key(&self, team_id: TeamId, name: &str) -> Result<KeyId, Refusal> {
        let key_id = self.find_key(name)?;
        if !self.teams.is_granted(team_id, key_id) {
            let team_name = &self.teams.get(team_id).name;
            return Err(Refusal::Forbidden(format!(
                "team {team_name:?} has no grant for key {name:?}"
            )));
        }
        Ok(key_id)
    }

    fn run_admin_request(
        &mut self,
        operation_id: u128,
        token_hash: TokenHash,
        request: AdminRequest,
        records: &mut dyn Records,
    ) -> Result<Effect, ApplyError> {
        let answer = |reply| Ok(create_reply(operation_id, Ok(reply)));
        if let Some((_, reply)) =
            self.recent_operations.iter().find(|(id, _)| *id == (operation_id, token_hash))
        {
            return answer(reply.clone());
        }
        let team_id = self.teams.authenticate(&token_hash, self.now.wall_time_ms)?;
        let (reply, action) = match request {
            AdminRequest::GetKey { name } => {
                return answer(self.describe_key(self.find_granted_key(team_id, &name)?));
            }
            AdminRequest::ListKeys { after, limit } => {
                return answer(self.list_keys(team_id, after, limit));
            }
            AdminRequest::SearchAudit(query) => {
                let team_id = Some(team_id).filter(|team_id| *team_id != ADMIN_TEAM_ID);
                return Ok(Effect::SearchAudit { operation_id, team_id, query });
            }
            _ if team_id != ADMIN_TEAM_ID => {
                return Err(Refusal::Forbidden("this request needs an admin token".into()).into());
            }
            AdminRequest::CreateKey(spec) => {
                let request = KeyRequest { operation_id, token_hash, spec };
                return match self.check_key_request(&request)? {
                    Some(reply) => answer(reply),
                    None => Ok(Effect::BuildKey(request)),
                };
            }
            AdminRequest::GetTeam { name } => {
                return answer(AdminReply::Team(self.describe_team(self.teams.find_team(&name)?)));
            }
            AdminRequest::ListTeams => {
                return answer(self.describe_teams(&self.teams.list_user_teams()));
            }
            AdminRequest::ListTokens { team } => {
                let tokens = self.teams.list_tokens(self.teams.find_team(&team)?);
                return answer(AdminReply::Tokens(
                    tokens.map(|(hash, _)| self.teams.get_token_status(hash)).collect(),
                ));
            }
            AdminRequest::SetKeyFrozen { name, is_frozen } => {
                self.set_key_frozen(&name, is_frozen)?
            }
            AdminRequest::CreateTeam(spec) => self.create_team(spec)?,
            AdminRequest::UpdateTeam { name, update } => self.update_team(&name, &update)?,
            AdminRequest::SetTeamSuspended { name, is_suspended } => {
                self.set_suspended(name, is_suspended)?
            }
            AdminRequest::CreateToken { team, token_hash, expires_in_seconds } => {
                self.create_token(&team, token_hash, expires_in_seconds)?
            }
            AdminRequest::RevokeToken { team, id } => self.revoke_token(&team, &id)?,
        };
        self.record_action(token_hash.to_token_id(), action, records)?;
        if self.recent_operations.len() == RECENT_OPERATION_COUNT {
            self.recent_operations.pop_front();
        }
        self.recent_operations.push_back(((operation_id, token_hash), reply.clone()));
        answer(reply)
    }

    /// Returns the reply if this request has already created its key.
    fn check_key_request(&self, request: &KeyRequest) -> Result<Option<AdminReply>, Refusal> {
        check_name("key", &request.spec.name)?;
        check_rate("max_rate", request.spec.max_rate)?;
        match self.find_key(&request.spec.name) {
            Ok(key_id) if self.keys[&key_id].operation_id == request.operation_id => {
                Ok(Some(self.describe_key(key_id)))
            }
            Ok(_) => Err(Refusal::AlreadyExists(format!("key {:?}", request.spec.name))),
            Err(_) => Ok(None),
        }
    }

    fn create_key(
        &mut self,
        new_key: &NewKey,
        records: &mut dyn Records,
    ) -> Result<AdminReply, ApplyError> {
        let request = &new_key.request;
        // The token may have been revoked, and the name taken, while the trees were being built.
        self.teams.authenticate(&request.token_hash, self.now.wall_time_ms)?;
        if let Some(reply) = self.check_key_request(request)? {
            return Ok(reply);
        }
        if self.keys.contains_key(&new_key.key_id) {
            return Err(
                Refusal::AlreadyExists(format!("random key ID {}", new_key.key_id.0)).into()
            );
        }
        let mut key = Key::new(
            new_key,
            records.append_blob(BlobKind::Summary, &new_key.top_summary_nodes)?,
            self.now,
        );
        let layout = key.get_layout();
        let offsets = new_key.first_slices.iter().map(|slice| layout.append_slice(slice, records));
        key.store_tree(0, offsets.collect::<Result<_, _>>()?);
        let action = format!(
            "create key {} ({}, public key {})",
            key.name,
            key.params,
            hex::encode(&key.public_key)
        );
        self.record_action(request.token_hash.to_token_id(), action, records)?;
        self.key_ids_by_name.insert(key.name.clone(), key.id);
        self.keys.insert(key.id, key);
        Ok(self.describe_key(new_key.key_id))
    }

    fn set_key_frozen(&mut self, name: &str, is_frozen: bool) -> Result<Change, Refusal> {
        let key_id = self.find_key(name)?;
        self.keys.get_mut(&key_id).expect("a named key exists").is_frozen = is_frozen;
        Ok((
            self.describe_key(key_id),
            format!("{} key {name}", if is_frozen { "freeze" } else { "unfreeze" }),
        ))
    }

    fn create_team(&mut self, spec: TeamSpec) -> Result<Change, Refusal> {
        check_name("team", &spec.name)?;
        if self.teams.find_team(&spec.name).is_ok() {
            return Err(Refusal::AlreadyExists(format!("team {:?}", spec.name)));
        }
        let update = TeamUpdate {
            grant_keys: spec.keys,
            rate_limit: spec.rate_limit,
            leaf_quota: spec.leaf_quota,
            ..TeamUpdate::default()
        };
        let team =
            self.get_updated_team(Team { name: spec.name.into(), ..Team::default() }, &update)?;
        let team_id = self.teams.add_team(team);
        Ok(self.describe_team_change("create", team_id))
    }

    fn update_team(&mut self, name: &str, update: &TeamUpdate) -> Result<Change, Refusal> {
        let team_id = self.find_user_team(name)?;
        *self.teams.get_mut(team_id) =
            self.get_updated_team(self.teams.get(team_id).clone(), update)?;
        Ok(self.describe_team_change("update", team_id))
    }

    fn get_updated_team(&self, mut team: Team, update: &TeamUpdate) -> Result<Team, Refusal> {
        check_rate("rate_limit", update.rate_limit)?;
        let find_keys = |names: &[String]| {
            names.iter().map(|name| self.find_key(name)).collect::<Result<BTreeSet<_>, _>>()
        };
        find_keys(&update.grant_keys)?.into_iter().for_each(|key_id| team.keys.insert(key_id, ()));
        find_keys(&update.revoke_keys)?.iter().for_each(|key_id| team.keys.remove(key_id));
        let new_rate_limit =
            update.rate_limit.map(|rate| TokenBucket::new(rate, rate, self.now.elapsed_us));
        team.rate_limit = new_rate_limit.or(team.rate_limit.filter(|_| !update.remove_rate_limit));
        team.leaf_quota =
            update.leaf_quota.or(team.leaf_quota.filter(|_| !update.remove_leaf_quota));
        Ok(team)
    }

    fn set_suspended(
        &mut self,
        name: Option<String>,
        is_suspended: bool,
    ) -> Result<Change, Refusal> {
        let (team_ids, subject) = match name {
            Some(name) => (vec![self.find_user_team(&name)?], format!("team {name}")),
            None => (self.teams.list_user_teams(), "all teams".into()),
        };
        for team_id in &team_ids {
            self.teams.get_mut(*team_id).is_suspended = is_suspended;
        }
        Ok((
            self.describe_teams(&team_ids),
            format!("{} {subject}", if is_suspended { "suspend" } else { "resume" }),
        ))
    }

    fn create_token(
        &mut self,
        team: &str,
        token_hash: TokenHash,
        lifetime_seconds: Option<u64>,
    ) -> Result<Change, Refusal> {
        let team_id = self.teams.find_team(team)?;
        if lifetime_seconds == Some(0) {
            return Err(Refusal::InvalidRequest("expires_in_seconds is 0: use 1 or more".into()));
        }
        if self.teams.tokens.contains_key(&token_hash)
            || self.teams.revoked_tokens.contains(&token_hash)
        {
            return Err(Refusal::AlreadyExists(format!("token {}", token_hash.to_token_id())));
        }
        let created_at_ms = self.now.wall_time_ms;
        let expires_at_ms = lifetime_seconds
            .map(|seconds| created_at_ms.saturating_add(seconds.saturating_mul(1000)));
        self.teams.tokens.insert(token_hash, Token { team_id, created_at_ms, expires_at_ms });
        let status = self.teams.get_token_status(&token_hash);
        let action = format!("create token {} of team {team}", status.id);
        Ok((AdminReply::Token(status), action))
    }

    fn revoke_token(&mut self, team: &str, id: &str) -> Result<Change, Refusal> {
        let team_id = self.teams.find_team(team)?;
        let (&token_hash, _) = self
            .teams
            .list_tokens(team_id)
            .find(|(hash, _)| hash.to_token_id().eq_ignore_ascii_case(id))
            .ok_or_else(|| Refusal::NotFound(format!("token {id:?} of team {team:?}")))?;
        let is_successor = |(hash, token): (&TokenHash, &Token)| {
            *hash != token_hash && token.expires_at_ms.is_none()
        };
        if team_id == ADMIN_TEAM_ID && !self.teams.list_tokens(team_id).any(is_successor) {
            return Err(Refusal::InvalidRequest(format!(
                "token {id} is the last admin token without an expiry; create another one first"
            )));
        }
        let status = self.teams.get_token_status(&token_hash);
        self.teams.tokens.remove(&token_hash);
        self.teams.revoked_tokens.insert(token_hash);
        let action = format!("revoke token {} of team {team}", status.id);
        Ok((AdminReply::Token(status), action))
    }

    fn list_keys(&self, team_id: TeamId, after: Option<String>, limit: u32) -> AdminReply {
        let start = after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let mut key_ids = self
            .key_ids_by_name
            .list_values_from(start)
            .filter(|key_id| self.teams.is_granted(team_id, **key_id));
        let page = key_ids.by_ref().take(limit.clamp(1, MAX_PAGE_LEN) as usize);
        let keys: Vec<_> =
            page.map(|key_id| self.get_replicated_key_status(&self.keys[key_id])).collect();
        let next = key_ids.next().and(keys.last()).map(|status| status.name.clone());
        AdminReply::Keys(KeyPage { keys, next })
    }

    fn find_key(&self, name: &str) -> Result<KeyId, Refusal> {
        self.key_ids_by_name
            .get(name)
            .copied()
            .ok_or_else(|| Refusal::NotFound(format!("key {name:?}")))
    }

    fn find_user_team(&self, name: &str) -> Result<TeamId, Refusal> {
        match self.teams.find_team(name)? {
            ADMIN_TEAM_ID => {
                Err(Refusal::InvalidRequest("the built-in team \"admin\" cannot be changed".into()))
            }
            team_id => Ok(team_id),
        }
    }

    fn describe_key(&self, key_id: KeyId) -> AdminReply {
        AdminReply::Key(Box::new(self.get_replicated_key_status(&self.keys[&key_id])))
    }

    fn describe_teams(&self, team_ids: &[TeamId]) -> AdminReply {
        AdminReply::Teams(team_ids.iter().map(|team_id| self.describe_team(*team_id)).collect())
    }

    fn describe_team(&self, team_id: TeamId) -> TeamStatus {
        let team = self.teams.get(team_id);
        let mut keys: Vec<_> =
            team.keys.iter().map(|(key_id, ())| self.keys[key_id].name.to_string()).collect();
        keys.sort_unstable();
        TeamStatus {
            name: team.name.to_string(),
            keys,
            suspended: team.is_suspended,
            rate_limit: team.rate_limit.as_ref().map(|bucket| bucket.rate),
            leaf_quota: team.leaf_quota,
            spent: team.spent,
        }
    }

    fn describe_team_change(&self, verb: &str, team_id: TeamId) -> Change {
        let status = self.describe_team(team_id);
        let format_limit =
            |limit: Option<u64>| limit.map_or("none".into(), |limit| limit.to_string());
        let action = format!(
            "{verb} team {} (keys [{}], rate_limit {}, leaf_quota {})",
            status.name,
            status.keys.join(", "),
            format_limit(status.rate_limit),
            format_limit(status.leaf_quota)
        );
        (AdminReply::Team(status), action)
    }
}

fn create_reply(operation_id: u128, result: Result<AdminReply, Refusal>) -> Effect {
    Effect::Reply(Outcome::Admin { operation_id, result })
}

fn check_rate(field: &str, rate: Option<u64>) -> Result<(), Refusal> {
    match rate {
        Some(rate) if !(1..=MAX_RATE).contains(&rate) => Err(Refusal::InvalidRequest(format!(
            "{field} {rate} is invalid: use 1 to {MAX_RATE} leaves per second"
        ))),
        _ => Ok(()),
    }
}
