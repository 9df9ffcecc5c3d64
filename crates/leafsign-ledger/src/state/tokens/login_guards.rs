//! What stops a login although a rule matches it, from cluster version 6 on.
//!
//! A cached login has no recorded outcome, so its copy is decided again (I11). The deletion of its
//! rule removes its token and its revocation, and another rule may then match. So the state keeps
//! the highest start time of each rule's cached logins, also for a while after the rule's deletion.

use std::sync::Arc;

use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operation::{OPERATION_LIFETIME_MS, get_start_time_ms};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

use crate::state::{ADMIN_TEAM_ID, LedgerState};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoginGuards {
    /// By the name of a rule, the highest start time of the logins that it has cached.
    start_times: RedBlackTreeMapSync<String, u64>,
    /// The deleted rules, each with that time, as long as such a login's copy may not have expired.
    deleted_rules: Arc<Vec<(LoginRule, u64)>>,
    /// The rules of the team `admin` that a restore has disabled.
    disabled_names: RedBlackTreeSetSync<String>,
}

impl LoginGuards {
    /// Returns whether the rule `name` may have cached the login with `operation_id`.
    pub fn may_have_cached(&self, name: &str, operation_id: u128) -> bool {
        self.start_times.get(name).is_some_and(|time_ms| starts_by(operation_id, *time_ms))
    }

    /// Returns whether a deleted rule may have cached `login`.
    pub fn may_have_deleted(&self, login: &Login, operation_id: u128) -> bool {
        let mut rules = self.deleted_rules.iter();
        rules.any(|(rule, time_ms)| starts_by(operation_id, *time_ms) && rule.matches(login))
    }

    pub fn is_disabled(&self, name: &str) -> bool {
        self.disabled_names.contains(name)
    }

    pub(in crate::state) fn enable_rule(&mut self, name: &str) {
        self.disabled_names.remove_mut(name);
    }
}

impl LedgerState {
    pub(in crate::state) fn record_cached_login(&mut self, rule_name: &str, operation_id: u128) {
        let guards = &mut self.tokens.guards;
        if let Some(time_ms) = get_start_time_ms(operation_id)
            && self.header.has_version_6()
            && !guards.may_have_cached(rule_name, operation_id)
        {
            guards.start_times.insert_mut(rule_name.into(), time_ms);
        }
    }

    pub(in crate::state) fn remove_login_rule(&mut self, name: &str) {
        let (guards, now_ms) = (&mut self.tokens.guards, self.call_clock.get_time_ms());
        if let (Some(rule), Some(&time_ms)) =
            (self.login_rules.get(name), guards.start_times.get(name))
        {
            let deleted_rules = Arc::make_mut(&mut guards.deleted_rules);
            deleted_rules.push((rule.clone(), time_ms));
            deleted_rules.retain(|(_, time_ms)| now_ms <= time_ms + OPERATION_LIFETIME_MS);
            guards.start_times.remove_mut(name);
        }
        guards.enable_rule(name);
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

fn starts_by(operation_id: u128, time_ms: u64) -> bool {
    get_start_time_ms(operation_id).is_some_and(|started_at_ms| started_at_ms <= time_ms)
}
