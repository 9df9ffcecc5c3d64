//! Deletes a team. Its name and its ID stay taken, since the audit log refers to both.

use leafsign_protocol::{Refusal, TeamId};

use super::check::{CheckFailure, ensure};
use super::{ADMIN_TEAM_ID, LedgerState, Suspension, Team};

impl LedgerState {
    /// Refuses to delete the approvers of a key that is not retired.
    pub fn check_team_deletion(&self, team_id: TeamId) -> Result<(), Refusal> {
        let mut keys = self.list_keys_approved_by(team_id).map(|index| self.get_key(index));
        match keys.find(|key| !key.is_retired()) {
            Some(key) => Err(Refusal::InvalidRequest(format!(
                "team {:?} is the approver_team of key {:?}; change that first",
                self.teams.get(team_id).name,
                key.identity.name
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn delete_team(&mut self, team_id: TeamId) -> Result<(), CheckFailure> {
        let is_user_team = team_id != ADMIN_TEAM_ID && self.teams.contains(team_id);
        ensure(is_user_team, CheckFailure::UnknownSubject)?;
        self.check_team_deletion(team_id).or(Err(CheckFailure::ForbiddenByControls))?;
        for name in Vec::from_iter(self.list_team_rules(team_id).map(|rule| rule.name.clone())) {
            self.remove_login_rule(&name);
        }
        for key_index in Vec::from_iter(self.controls.list_key_indexes()) {
            if self.get_key(key_index).find_grant_claims(team_id).is_some() {
                self.update_controls(key_index, |it| _ = it.grant_claims.remove(&team_id))?;
            }
        }
        for index in 0..self.keys.len() {
            if self.keys[index].grant_quotas.contains_key(&team_id) {
                crate::state::SharedKey::make_mut(&mut self.keys[index])
                    .grant_quotas
                    .remove(&team_id);
            }
        }
        self.tokens.remove_team(team_id, self.header.has_version_6());
        self.team_rates.remove_team(team_id);
        self.controls.approvals.remove_team(team_id);
        let team = self.teams.get_mut(team_id)?;
        let (name, suspension) = (team.name.clone(), Some(Suspension::Deleted));
        *team = Team { name, suspension, ..Team::default() };
        Ok(())
    }
}
