//! What stops a login although a rule matches it, from cluster version 6 on.

use rpds::RedBlackTreeSetSync;
use serde::{Deserialize, Serialize};

use super::cached_calls::CachedCalls;
use crate::state::{ADMIN_TEAM_ID, LedgerState};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoginGuards {
    pub cached_calls: CachedCalls,
    /// The rules of the team `admin` that a restore has disabled.
    disabled_names: RedBlackTreeSetSync<String>,
}

impl LoginGuards {
    pub fn is_disabled(&self, name: &str) -> bool {
        self.disabled_names.contains(name)
    }

    pub(in crate::state) fn enable_rule(&mut self, name: &str) {
        self.disabled_names.remove_mut(name);
    }
}

impl LedgerState {
    pub(in crate::state) fn remove_login_rule(&mut self, name: &str) {
        self.tokens.guards.enable_rule(name);
        self.login_rules.remove_mut(name);
    }

    /// Call it when a restore replaces the admin tokens. The lost history may have deleted these rules.
    pub(in crate::state) fn disable_admin_rules(&mut self) {
        if self.header.has_version_6() {
            let rules = self.list_team_rules(ADMIN_TEAM_ID);
            self.tokens.guards.disabled_names = rules.map(|rule| rule.name.clone()).collect();
        }
    }
}
