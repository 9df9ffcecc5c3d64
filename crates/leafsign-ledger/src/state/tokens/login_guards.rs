//! What stops a login although a rule matches it, from cluster version 6 on.
//!
//! A cached login has no recorded outcome, so its copy is decided again (I11). The deletion of its
//! rule removes its token and its revocation, and another rule may then match. So the state keeps
//! the highest start time of each rule's cached logins, and for a while after the rule's deletion
//! also the IDs of its tokens.

use std::sync::Arc;

use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operation::{OPERATION_LIFETIME_MS, get_start_time_ms};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

use super::{Token, Tokens};
use crate::state::{ADMIN_TEAM_ID, LedgerState};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoginGuards {
    /// By the name of a rule, the highest start time of the logins that it has cached.
    start_times: RedBlackTreeMapSync<String, u64>,
    /// The latest creation time of an evicted login.
    evicted_login_time_ms: u64,
    /// As long as the copy of one of their logins may not have expired.
    deleted_rules: Vec<Arc<DeletedRule>>,
    /// The rules of the team `admin` that a restore has disabled.
    disabled_names: RedBlackTreeSetSync<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeletedRule {
    rule: LoginRule,
    /// The highest start time of the logins that it has cached.
    start_time_ms: u64,
    /// Of its removed tokens. `None` if the cache has evicted a login whose copy may not have expired.
    credential_ids: Option<RedBlackTreeSetSync<u64>>,
}

impl LoginGuards {
    /// Returns whether the rule `name` may have cached the login with `operation_id`.
    pub fn may_have_cached(&self, name: &str, operation_id: u128) -> bool {
        self.start_times.get(name).is_some_and(|time_ms| starts_by(operation_id, *time_ms))
    }

    /// Call it when an ended token is removed.
    pub(super) fn record_removal(&mut self, token: &Token) {
        let rule_name = token.login.as_ref().map(|login| &login.rule_name);
        for deleted in self.deleted_rules.iter_mut().filter(|it| Some(&it.rule.name) == rule_name) {
            if let Some(ids) = &mut Arc::make_mut(deleted).credential_ids {
                ids.insert_mut(token.credential_id);
            }
        }
    }

    pub fn is_disabled(&self, name: &str) -> bool {
        self.disabled_names.contains(name)
    }

    pub(in crate::state) fn enable_rule(&mut self, name: &str) {
        self.disabled_names.remove_mut(name);
    }
}

impl Tokens {
    /// Returns whether a deleted rule may have cached `login`.
    pub fn may_have_deleted(&self, login: &Login, operation_id: u128) -> bool {
        let has_token = |ids: &RedBlackTreeSetSync<u64>| {
            ids.contains(&login.token_hash.to_credential_id())
                || self.tokens.get(&login.token_hash).is_some_and(|it| self.sweeps.has_ended(it))
        };
        self.guards.deleted_rules.iter().any(|deleted| {
            starts_by(operation_id, deleted.start_time_ms)
                && deleted.credential_ids.as_ref().is_none_or(has_token)
                && deleted.rule.matches(login)
        })
    }
}

impl LedgerState {
    /// Call it after the cache has taken the login.
    pub(in crate::state) fn record_cached_login(&mut self, rule_name: &str, operation_id: u128) {
        let Some(time_ms) = get_start_time_ms(operation_id).filter(|_| self.header.has_version_6())
        else {
            return;
        };
        let tokens = &self.tokens;
        let sequence = tokens.login_cache.get_first_sequence().checked_sub(1);
        let evicted = sequence.and_then(|it| tokens.tokens.get(tokens.cached_hashes.get(&it)?));
        let evicted_time_ms = evicted.map_or(0, |token| token.created_at_ms);
        let (guards, now_ms) = (&mut self.tokens.guards, self.call_clock.get_time_ms());
        guards.evicted_login_time_ms = guards.evicted_login_time_ms.max(evicted_time_ms);
        guards.deleted_rules.retain(|it| now_ms <= it.start_time_ms + OPERATION_LIFETIME_MS);
        if !guards.may_have_cached(rule_name, operation_id) {
            guards.start_times.insert_mut(rule_name.into(), time_ms);
        }
    }

    /// Call it before the rule's tokens are removed.
    pub(in crate::state) fn remove_login_rule(&mut self, name: &str) {
        let deleted_rule = self.create_deleted_rule(name);
        let guards = &mut self.tokens.guards;
        guards.deleted_rules.extend(deleted_rule.map(Arc::new));
        guards.start_times.remove_mut(name);
        guards.enable_rule(name);
        self.login_rules.remove_mut(name);
    }

    fn create_deleted_rule(&self, name: &str) -> Option<DeletedRule> {
        let (rule, guards) = (self.login_rules.get(name)?, &self.tokens.guards);
        let start_time_ms = *guards.start_times.get(name)?;
        // A start time can be one lifetime ahead of the login's creation.
        let has_every_token =
            self.get_expiry_time_ms().saturating_sub(guards.evicted_login_time_ms)
                > 2 * OPERATION_LIFETIME_MS;
        let credential_ids = has_every_token.then(RedBlackTreeSetSync::default);
        Some(DeletedRule { rule: rule.clone(), start_time_ms, credential_ids })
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
