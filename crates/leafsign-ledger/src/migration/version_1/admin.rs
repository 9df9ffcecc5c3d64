//! Changes to keys, teams and tokens. `None` stands for a refusal, which changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use compact_str::CompactString;
use leafsign_protocol::{KeyId, TeamId, TokenHash};
use serde::Deserialize;

use super::entry::{AdminRequest, NewKey, TeamUpdate};
use super::key::MAX_RATE;
use super::{Key, State};
use crate::state::{ADMIN_TEAM_ID, TokenBucket};
use crate::storage::{Archive, StorageError};

const MAX_NAME_LEN: usize = 64;
const RECENT_OPERATION_COUNT: usize = 1024;

#[derive(Deserialize)]
pub struct Teams {
    /// Indexed by [`TeamId`].
    pub teams: Vec<Team>,
    ids_by_name: BTreeMap<CompactString, TeamId>,
    pub tokens: BTreeMap<TokenHash, Token>,
    pub revoked_tokens: BTreeSet<TokenHash>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Team {
    pub name: CompactString,
    pub keys: BTreeSet<KeyId>,
    pub is_suspended: bool,
    pub rate_limit: Option<TokenBucket>,
    pub leaf_quota: Option<u64>,
    pub spent: u64,
}

#[derive(Deserialize)]
pub struct Token {
    pub team_id: TeamId,
    pub created_at_ms: u64,
    pub expires_at_ms: Option<u64>,
}

/// A change that was made, so that its copies have no effect.
#[derive(Deserialize)]
pub struct Operation {
    pub id: u128,
    pub token_hash: TokenHash,
    _reply: Reply,
}

/// The field types of a stored reply, which the decoder needs in order to skip it.
#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields only describe the encoding")]
enum Reply {
    Key([String; 3], u32, [u64; 9], String, bool, [u64; 3], Option<u64>, bool, [u64; 2]),
    /// No change had this reply, so it stands for those that a replay does not build.
    Omitted,
    Team(TeamStatus),
    Teams(Vec<TeamStatus>),
    Token([String; 2], u64, Option<u64>),
}

type TeamStatus = (String, Vec<String>, bool, [Option<u64>; 2], u64);

impl Default for Teams {
    fn default() -> Self {
        let (tokens, revoked_tokens) = Default::default();
        let teams = vec![Team { name: "admin".into(), ..Team::default() }];
        Self {
            teams,
            ids_by_name: [("admin".into(), ADMIN_TEAM_ID)].into(),
            tokens,
            revoked_tokens,
        }
    }
}

impl Teams {
    pub(super) fn authenticate(&self, token_hash: &TokenHash, wall_time_ms: u64) -> Option<TeamId> {
        let token = self.tokens.get(token_hash)?;
        let is_valid = token.expires_at_ms.is_none_or(|expires_at_ms| wall_time_ms < expires_at_ms);
        (is_valid && !self.teams[token.team_id.0 as usize].is_suspended).then_some(token.team_id)
    }

    pub(super) fn replace_admin_tokens(&mut self, token_hash: TokenHash, created_at_ms: u64) {
        let replaced = self.tokens.extract_if(.., |_, token| token.team_id == ADMIN_TEAM_ID);
        self.revoked_tokens.extend(replaced.map(|(hash, _)| hash));
        self.tokens.insert(
            token_hash,
            Token { team_id: ADMIN_TEAM_ID, created_at_ms, expires_at_ms: None },
        );
    }

    pub(super) fn set_all_suspended(&mut self, is_suspended: bool) {
        self.teams[1..].iter_mut().for_each(|team| team.is_suspended = is_suspended);
    }

    fn find_user_team(&mut self, name: &str) -> Option<&mut Team> {
        let team_id = self.ids_by_name.get(name).filter(|team_id| **team_id != ADMIN_TEAM_ID)?;
        Some(&mut self.teams[team_id.0 as usize])
    }

    fn create_token(
        &mut self,
        team: &str,
        token_hash: TokenHash,
        lifetime_seconds: Option<u64>,
        created_at_ms: u64,
    ) -> Option<String> {
        let team_id = *self.ids_by_name.get(team)?;
        if lifetime_seconds == Some(0)
            || self.tokens.contains_key(&token_hash)
            || self.revoked_tokens.contains(&token_hash)
        {
            return None;
        }
        let expires_at_ms = lifetime_seconds
            .map(|seconds| created_at_ms.saturating_add(seconds.saturating_mul(1000)));
        self.tokens.insert(token_hash, Token { team_id, created_at_ms, expires_at_ms });
        Some(format!("create token {} of team {team}", token_hash.to_token_id()))
    }

    fn revoke_token(&mut self, team: &str, id: &str) -> Option<String> {
        let team_id = *self.ids_by_name.get(team)?;
        let mut tokens = self.tokens.iter().filter(|(_, token)| token.team_id == team_id);
        let (&token_hash, _) =
            tokens.clone().find(|(hash, _)| hash.to_token_id().eq_ignore_ascii_case(id))?;
        if team_id == ADMIN_TEAM_ID
            && !tokens.any(|(hash, token)| *hash != token_hash && token.expires_at_ms.is_none())
        {
            return None;
        }
        self.tokens.remove(&token_hash);
        self.revoked_tokens.insert(token_hash);
        Some(format!("revoke token {} of team {team}", token_hash.to_token_id()))
    }
}

impl State {
    pub(super) fn apply_admin_request(
        &mut self,
        id: u128,
        token_hash: TokenHash,
        request: AdminRequest,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let is_copy = self
            .recent_operations
            .iter()
            .any(|other| (other.id, other.token_hash) == (id, token_hash));
        if is_copy
            || self.teams.authenticate(&token_hash, self.clock.wall_time_ms) != Some(ADMIN_TEAM_ID)
        {
            return Ok(());
        }
        let Some(action) = self.apply_change(request) else { return Ok(()) };
        if self.recent_operations.len() == RECENT_OPERATION_COUNT {
            self.recent_operations.pop_front();
        }
        self.recent_operations.push_back(Operation { id, token_hash, _reply: Reply::Omitted });
        self.record_action(&token_hash.to_token_id(), &action, archive)
    }

    pub(super) fn create_key(
        &mut self,
        new_key: NewKey,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let is_new = !self.key_ids_by_name.contains_key(&new_key.name)
            && !self.keys.contains_key(&new_key.key_id);
        let is_authorized =
            self.teams.authenticate(&new_key.token_hash, self.clock.wall_time_ms).is_some();
        if !(is_new
            && is_authorized
            && is_valid_name(&new_key.name)
            && is_valid_rate(new_key.max_rate))
        {
            return Ok(());
        }
        let actor = new_key.token_hash.to_token_id();
        let key = Key::create(new_key, self.clock, archive)?;
        let action = format!(
            "create key {} ({}, public key {})",
            key.name,
            key.params,
            hex::encode(&key.public_key)
        );
        self.key_ids_by_name.insert(key.name.clone(), key.id);
        self.keys.insert(key.id, key);
        self.record_action(&actor, &action, archive)
    }

    /// Returns the change's description for the audit log.
    fn apply_change(&mut self, request: AdminRequest) -> Option<String> {
        match request {
            AdminRequest::SetKeyFrozen { name, is_frozen } => {
                self.keys.get_mut(self.key_ids_by_name.get(name.as_str())?)?.is_frozen = is_frozen;
                Some(format!("{} key {name}", if is_frozen { "freeze" } else { "unfreeze" }))
            }
            AdminRequest::CreateTeam { name, keys, rate_limit, leaf_quota } => {
                (is_valid_name(&name) && !self.teams.ids_by_name.contains_key(name.as_str()))
                    .then_some(())?;
                let update = TeamUpdate {
                    grant_keys: keys,
                    rate_limit,
                    leaf_quota,
                    ..TeamUpdate::default()
                };
                let (team, description) =
                    self.update_team(Team { name: name.into(), ..Team::default() }, &update)?;
                self.teams
                    .ids_by_name
                    .insert(team.name.clone(), TeamId(self.teams.teams.len() as u32));
                self.teams.teams.push(team);
                Some(format!("create {description}"))
            }
            AdminRequest::UpdateTeam { name, update } => {
                let team = self.teams.find_user_team(&name)?.clone();
                let (team, description) = self.update_team(team, &update)?;
                *self.teams.find_user_team(&name)? = team;
                Some(format!("update {description}"))
            }
            AdminRequest::SetTeamSuspended { name, is_suspended } => {
                match &name {
                    Some(name) => self.teams.find_user_team(name)?.is_suspended = is_suspended,
                    None => self.teams.set_all_suspended(is_suspended),
                }
                let subject = name.map_or("all teams".into(), |name| format!("team {name}"));
                Some(format!("{} {subject}", if is_suspended { "suspend" } else { "resume" }))
            }
            AdminRequest::CreateToken { team, token_hash, expires_in_seconds } => self
                .teams
                .create_token(&team, token_hash, expires_in_seconds, self.clock.wall_time_ms),
            AdminRequest::RevokeToken { team, id } => self.teams.revoke_token(&team, &id),
            _ => None,
        }
    }

    /// Returns the updated team and its description.
    fn update_team(&self, mut team: Team, update: &TeamUpdate) -> Option<(Team, String)> {
        is_valid_rate(update.rate_limit).then_some(())?;
        for name in &update.grant_keys {
            team.keys.insert(*self.key_ids_by_name.get(name.as_str())?);
        }
        for name in &update.revoke_keys {
            team.keys.remove(self.key_ids_by_name.get(name.as_str())?);
        }
        let rate_limit =
            update.rate_limit.map(|rate| TokenBucket::new(rate, rate, self.clock.elapsed_us));
        team.rate_limit = rate_limit.or(team.rate_limit.filter(|_| !update.remove_rate_limit));
        team.leaf_quota =
            update.leaf_quota.or(team.leaf_quota.filter(|_| !update.remove_leaf_quota));

        let mut key_names: Vec<_> =
            team.keys.iter().map(|key_id| self.keys[key_id].name.as_str()).collect();
        key_names.sort_unstable();
        let format_limit =
            |limit: Option<u64>| limit.map_or("none".into(), |limit| limit.to_string());
        let description = format!(
            "team {} (keys [{}], rate_limit {}, leaf_quota {})",
            team.name,
            key_names.join(", "),
            format_limit(team.rate_limit.as_ref().map(|bucket| bucket.rate)),
            format_limit(team.leaf_quota)
        );
        Some((team, description))
    }
}

fn is_valid_name(name: &str) -> bool {
    name.len() <= MAX_NAME_LEN
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

fn is_valid_rate(rate: Option<u64>) -> bool {
    rate.is_none_or(|rate| (1..=MAX_RATE).contains(&rate))
}
