//! Teams, with their grants and limits.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use compact_str::CompactString;
use leafsign_protocol::{ADMIN_TEAM, Refusal, TeamId};
use serde::{Deserialize, Serialize};

use super::check::CheckFailure;
use super::decision::{KeyIndex, Suspension, TeamChange};
use super::hashed_map::HashedMap;

pub const ADMIN_TEAM_ID: TeamId = TeamId(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Teams {
    /// Indexed by [`TeamId`]. A deleted team keeps only its name.
    teams: Arc<Vec<Team>>,
    ids_by_name: Arc<BTreeMap<CompactString, TeamId>>,
    /// Apart from `teams`, so that a binding copies nothing that a clone shares.
    spent_counts: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Team {
    pub name: CompactString,
    pub granted_keys: Arc<HashedMap<KeyIndex, ()>>,
    pub suspension: Option<Suspension>,
    /// New leaves per second.
    pub rate_limit: Option<u64>,
    pub leaf_quota: Option<u64>,
}

impl Default for Teams {
    fn default() -> Self {
        let (teams, ids_by_name, spent_counts) = Default::default();
        let mut teams = Self { teams, ids_by_name, spent_counts };
        teams.add_team(Team { name: ADMIN_TEAM.into(), ..Team::default() }, 0);
        teams
    }
}

impl Teams {
    pub fn contains(&self, team_id: TeamId) -> bool {
        (team_id.0 as usize) < self.teams.len()
    }

    pub fn get(&self, team_id: TeamId) -> &Team {
        &self.teams[team_id.0 as usize]
    }

    pub fn get_spent(&self, team_id: TeamId) -> u64 {
        self.spent_counts[team_id.0 as usize]
    }

    pub fn find_team(&self, name: &str) -> Result<TeamId, Refusal> {
        let team_id =
            self.find_with_deleted(name).ok().filter(|team_id| !self.is_deleted(*team_id));
        team_id.ok_or_else(|| Refusal::NotFound(format!("team {name:?}")))
    }

    pub fn is_deleted(&self, team_id: TeamId) -> bool {
        self.get(team_id).suspension == Some(Suspension::Deleted)
    }

    /// Like [`Self::find_team`], and also finds a deleted team.
    pub fn find_with_deleted(&self, name: &str) -> Result<TeamId, Refusal> {
        let team_id = self.ids_by_name.get(name).copied();
        team_id.ok_or_else(|| Refusal::NotFound(format!("team {name:?}")))
    }

    /// Returns all teams but `admin`, in name order, from the first name above `after`.
    pub fn list_user_teams<'a>(
        &'a self,
        after: Option<&str>,
    ) -> impl Iterator<Item = TeamId> + use<'a> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let teams = self.ids_by_name.range::<str, _>((start, Bound::Unbounded));
        let team_ids = teams.map(|(_, team_id)| *team_id);
        team_ids.filter(|team_id| *team_id != ADMIN_TEAM_ID && !self.is_deleted(*team_id))
    }

    pub fn is_granted(&self, team_id: TeamId, key_index: KeyIndex) -> bool {
        team_id == ADMIN_TEAM_ID || self.get(team_id).granted_keys.contains_key(&key_index)
    }

    pub fn add_team(&mut self, team: Team, spent_count: u64) -> TeamId {
        let team_id = TeamId(self.teams.len() as u32);
        Arc::make_mut(&mut self.ids_by_name).insert(team.name.clone(), team_id);
        Arc::make_mut(&mut self.teams).push(team);
        self.spent_counts.push(spent_count);
        team_id
    }

    pub fn set_spent(&mut self, team_id: TeamId, spent_count: u64) {
        self.spent_counts[team_id.0 as usize] = spent_count;
    }

    pub(super) fn get_mut(&mut self, team_id: TeamId) -> Result<&mut Team, CheckFailure> {
        Arc::make_mut(&mut self.teams)
            .get_mut(team_id.0 as usize)
            .ok_or(CheckFailure::UnknownSubject)
    }

    pub(super) fn count_leaf(&mut self, team_id: TeamId) {
        self.spent_counts[team_id.0 as usize] += 1;
    }
}

impl Team {
    pub(super) fn apply_change(&mut self, change: TeamChange) {
        let keys = Arc::make_mut(&mut self.granted_keys);
        change.granted_keys.into_iter().for_each(|key_index| keys.insert(key_index, ()));
        change.revoked_keys.iter().for_each(|key_index| keys.remove(key_index));
        (self.rate_limit, self.leaf_quota) = (change.rate_limit, change.leaf_quota);
    }
}
