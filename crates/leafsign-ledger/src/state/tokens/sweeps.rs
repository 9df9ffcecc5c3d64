//! Ends the tokens of a deleted login rule or team at once, and removes them in steps.
//!
//! A team can have 100,000 logins, and to remove them in one entry would stall every replica. An
//! *ended* token still takes its ID and its room in the table, but no lookup by hash or ID returns it.
//! Before cluster version 6, the deletion itself removes every token.

use leafsign_protocol::TeamId;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

use super::{Token, Tokens};

/// The bounds of one step. They are part of the cluster version.
const MAX_VISITED_COUNT: usize = 4096;
const MAX_REMOVED_COUNT: usize = 256;

/// The teams that may have ended tokens.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sweeps(RedBlackTreeMapSync<TeamId, Sweep>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sweep {
    /// No ended token has a credential ID up to this one.
    last_credential_id: Option<u64>,
    is_team_deleted: bool,
    /// By the name of a deleted rule, the IDs of the tokens that a new rule with that name has issued.
    later_ids: RedBlackTreeMapSync<String, RedBlackTreeSetSync<u64>>,
}

impl Sweeps {
    pub fn has_ended(&self, token: &Token) -> bool {
        self.0.get(&token.team_id).is_some_and(|sweep| {
            let later_ids = token.login.as_ref().and_then(|it| sweep.later_ids.get(&it.rule_name));
            sweep.is_team_deleted
                || later_ids.is_some_and(|ids| !ids.contains(&token.credential_id))
        })
    }

    /// Call it for each new token, so that no earlier deletion ends it.
    pub fn record_creation(&mut self, token: &Token) {
        if self.has_ended(token)
            && let Some((sweep, login)) = self.0.get_mut(&token.team_id).zip(token.login.as_ref())
            && let Some(ids) = sweep.later_ids.get_mut(&login.rule_name)
        {
            ids.insert_mut(token.credential_id);
        }
    }
}

impl Tokens {
    /// Ends the tokens that the rule `rule_name` has issued, or with `None` all tokens of `team_id`.
    pub(super) fn start_sweep(&mut self, team_id: TeamId, rule_name: Option<&str>) {
        let mut sweep = self.sweeps.0.get(&team_id).cloned().unwrap_or_default();
        sweep.last_credential_id = None;
        match rule_name {
            Some(name) => sweep.later_ids.insert_mut(name.into(), RedBlackTreeSetSync::default()),
            None => sweep.is_team_deleted = true,
        }
        self.sweeps.0.insert_mut(team_id, sweep);
        self.sweep_team(team_id);
    }

    /// Returns a team that needs another step.
    pub fn find_unswept_team(&self) -> Option<TeamId> {
        self.sweeps.0.first().map(|(team_id, _)| *team_id)
    }

    /// Removes the next ended tokens of `team_id`.
    pub(in crate::state) fn sweep_team(&mut self, team_id: TeamId) {
        let Some(mut sweep) = self.sweeps.0.get(&team_id).cloned() else { return };
        let (mut tokens, mut token_hashes) =
            (self.list_with_revoked(team_id, sweep.last_credential_id), Vec::new());
        for (token_hash, token) in tokens.by_ref().take(MAX_VISITED_COUNT) {
            sweep.last_credential_id = Some(token.credential_id);
            token_hashes.extend(self.sweeps.has_ended(token).then_some(*token_hash));
            if token_hashes.len() == MAX_REMOVED_COUNT {
                break;
            }
        }
        let is_finished = tokens.next().is_none();
        drop(tokens);
        token_hashes.iter().for_each(|token_hash| self.remove(token_hash));
        match is_finished {
            true => _ = self.sweeps.0.remove_mut(&team_id),
            false => self.sweeps.0.insert_mut(team_id, sweep),
        }
    }
}
