//! Keeps a removed admin out after a restore that replaces the admin tokens.
//!
//! The lost history may have deleted any login rule of the team `admin`. From cluster version 6 on, the
//! restore disables those rules. An earlier state cannot hold that, so there it deletes them.

use leafsign_protocol::login::LoginRule;

use crate::state::{ADMIN_TEAM_ID, AdminEvent, Change, LedgerState};

/// Adds a deletion for each rule of `state` that `changes` do not delete yet.
pub fn add_rule_deletions(state: &LedgerState, changes: &mut Vec<Change>) {
    for rule in state.list_team_rules(ADMIN_TEAM_ID).filter(|_| !state.header.has_version_6()) {
        let LoginRule { name, issuer, audience, claims, .. } = rule;
        let is_deletion = |change: &Change| matches!(&change.event, AdminEvent::DeleteLoginRule { name: other } if other == name);
        if !changes.iter().any(is_deletion) {
            let role = rule.get_role().as_str();
            let description = format!(
                "restore: delete login rule {name} of team admin (role {role}, issuer {issuer:?}, \
                 audience {audience:?}, claims {claims:?})"
            );
            let event = AdminEvent::DeleteLoginRule { name: name.clone() };
            changes.push(Change { operation_id: 0, credential_id: None, event, description });
        }
    }
}
