//! Describes what a change replaces, since its own description has only the new values.

use leafsign_protocol::DeviceProfile;

use crate::state::{AdminEvent, ControlEvent, KeyIndex, LedgerState};

/// Returns the present values of the settings that `event` writes, if it replaces any.
pub fn describe_previous_values(state: &LedgerState, event: &AdminEvent) -> Option<String> {
    let format_limit = |limit: Option<u64>| limit.map_or("none".into(), |limit| limit.to_string());
    let get_key = |key_index: &KeyIndex| state.get_key(*key_index);
    Some(match event {
        AdminEvent::SetKeyPolicy { key_index, .. } => {
            let policy = get_key(key_index).policy;
            let profile = policy.profile.map_or("none", DeviceProfile::as_str);
            format!("profile {profile}, held_leaves {}", policy.held_leaves)
        }
        AdminEvent::SetKeyRate { key_index, .. } => {
            format!("max_rate {}", get_key(key_index).leaves.pacing.rate)
        }
        AdminEvent::SetPrebuiltLeaves { key_index, .. } => {
            let leaf_count = get_key(key_index).demand.fixed_prebuilt_leaves;
            format!("prebuilt_leaves {}", leaf_count.map_or("auto".into(), |it| it.to_string()))
        }
        AdminEvent::UpdateTeam { team_id, change } => {
            let team = state.teams.get(*team_id);
            let [rate_limit, leaf_quota] = [team.rate_limit, team.leaf_quota].map(format_limit);
            let mut text = format!("rate_limit {rate_limit}, leaf_quota {leaf_quota}");
            for key in change.grant_quotas.iter().map(|(key_index, _)| get_key(key_index)) {
                let quota = format_limit(key.grant_quotas.get(team_id).map(|it| it.leaf_quota));
                text += &format!(", quota of {} {quota}", key.identity.name);
            }
            text
        }
        AdminEvent::Control(ControlEvent::SetQuorum { key_index, .. }) => {
            let quorum = get_key(key_index).find_quorum()?;
            let team = quorum.approver_team.map_or("none", |it| &state.teams.get(it).name);
            format!("required_approvals {}, approver_team {team}", quorum.count)
        }
        AdminEvent::Control(ControlEvent::SetGrantClaims { team_id, key_index, .. }) => {
            let key = get_key(key_index);
            let claims = key.find_grant_claims(*team_id).cloned().unwrap_or_default();
            format!("claims of {} {claims:?}", key.identity.name)
        }
        _ => return None,
    })
}
