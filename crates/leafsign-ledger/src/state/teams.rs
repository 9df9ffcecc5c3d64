//! Teams, their grants and limits, and their tokens.

use std::collections::{BTreeMap, BTreeSet};

use compact_str::CompactString;
use leafsign_protocol::admin::TokenStatus;
use leafsign_protocol::{ADMIN_TEAM, KeyId, Refusal, TeamId, TokenHash};
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use super::rate::TokenBucket;

pub const ADMIN_TEAM_ID: TeamId = TeamId(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Teams {
    /// Indexed by [`TeamId`]; a team is never removed.
    teams: Vec<Team>,
    ids_by_name: BTreeMap<CompactString, TeamId>,
    pub(super) tokens: HashedMap<TokenHash, Token>,
    /// Kept so that neither a reused secret nor a signer that resumes from a snapshot can create
    /// one of them again.
    pub(super) revoked_tokens: BTreeSet<TokenHash>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Team {
    pub name: CompactString,
    /// The granted keys; encoded like a set.
    pub(super) keys: HashedMap<KeyId, ()>,
    pub(super) is_suspended: bool,
    pub(super) rate_limit: Option<TokenBucket>,
    pub(super) leaf_quota: Option<u64>,
    pub(super) spent: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Token {
    pub team_id: TeamId,
    pub created_at_ms: u64,
    pub expires_at_ms: Option<u64>,
}

impl Default for Teams {
    fn default() -> Self {
        let mut teams = Self {
            teams: Vec::new(),
            ids_by_name: BTreeMap::new(),
            tokens: HashedMap::default(),
            revoked_tokens: BTreeSet::new(),
        };
        teams.add_team(Team { name: ADMIN_TEAM.into(), ..Team::default() });
        teams
    }
}

impl Teams {
    pub fn get(&self, team_id: TeamId) -> &Team {
        &self.teams[team_id.0 as usize]
    }

    /// Returns all team names, indexed by [`TeamId`].
    pub fn list_names(&self) -> Vec<CompactString> {
        self.teams.iter().map(|team| team.name.clone()).collect()
    }

    pub(super) fn get_mut(&mut self, team_id: TeamId) -> &mut Team {
        &mut self.teams[team_id.0 as usize]
    }

    pub(super) fn find_team(&self, name: &str) -> Result<TeamId, Refusal> {
        self.ids_by_name
            .get(name)
            .copied()
            .ok_or_else(|| Refusal::NotFound(format!("team {name:?}")))
    }

    /// Returns all teams but `admin`, in name order.
    pub(super) fn list_user_teams(&self) -> Vec<TeamId> {
        self.ids_by_name.values().copied().filter(|team_id| *team_id != ADMIN_TEAM_ID).collect()
    }

    pub(super) fn add_team(&mut self, team: Team) -> TeamId {
        let team_id = TeamId(self.teams.len() as u32);
        self.ids_by_name.insert(team.name.clone(), team_id);
        self.teams.push(team);
        team_id
    }

    /// Returns the team of a valid token.
    ///
    /// The lookup compares SHA-256 hashes, so its timing reveals nothing about any token's text.
    pub(super) fn authenticate(
        &self,
        token_hash: &TokenHash,
        wall_time_ms: u64,
    ) -> Result<TeamId, Refusal> {
        let token = self
            .tokens
            .get(token_hash)
            .filter(|token| {
                token.expires_at_ms.is_none_or(|expires_at_ms| wall_time_ms < expires_at_ms)
            })
            .ok_or(Refusal::Unauthenticated)?;
        let team = self.get(token.team_id);
        if team.is_suspended {
            return Err(Refusal::Forbidden(format!(
                "team {0:?} is suspended; an admin can run `leafsign team resume {0}`",
                team.name
            )));
        }
        Ok(token.team_id)
    }

    pub(super) fn is_granted(&self, team_id: TeamId, key_id: KeyId) -> bool {
        team_id == ADMIN_TEAM_ID || self.get(team_id).keys.contains_key(&key_id)
    }

    pub(super) fn get_token_status(&self, token_hash: &TokenHash) -> TokenStatus {
        let token = &self.tokens[token_hash];
        TokenStatus {
            id: token_hash.to_token_id(),
            team: self.get(token.team_id).name.to_string(),
            created_at_ms: token.created_at_ms,
            expires_at_ms: token.expires_at_ms,
        }
    }

    pub(super) fn list_tokens(
        &self,
        team_id: TeamId,
    ) -> impl Iterator<Item = (&TokenHash, &Token)> {
        self.tokens.iter().filter(move |(_, token)| token.team_id == team_id)
    }

    /// Makes `token_hash` the only admin token.
    pub(super) fn replace_admin_tokens(&mut self, token_hash: TokenHash, created_at_ms: u64) {
        for replaced_hash in self.tokens.select_keys(|token| token.team_id == ADMIN_TEAM_ID) {
            self.tokens.remove(&replaced_hash);
            self.revoked_tokens.insert(replaced_hash);
        }
        self.tokens.insert(
            token_hash,
            Token { team_id: ADMIN_TEAM_ID, created_at_ms, expires_at_ms: None },
        );
    }
}

impl Team {
    /// Checks that the team may spend one more leaf.
    pub(super) fn check_limits(&self, now_us: u64) -> Result<(), Refusal> {
        if let Some(leaf_quota) = self.leaf_quota
            && self.spent >= leaf_quota
        {
            return Err(Refusal::QuotaExceeded { leaf_quota });
        }
        match &self.rate_limit {
            Some(bucket) if bucket.get_level(now_us) == 0 => {
                Err(Refusal::TeamRateExceeded { rate_limit: bucket.rate })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn count_leaf(&mut self, now_us: u64) {
        self.spent += 1;
        if let Some(bucket) = &mut self.rate_limit {
            bucket.withdraw(1, now_us);
        }
    }
}
