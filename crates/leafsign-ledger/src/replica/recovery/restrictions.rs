//! Repeats the restrictions in the changes that a restore drops (H6).
//!
//! Such a change may have been confirmed, or may never have committed. So the restore takes away the same
//! rights, with events that need no approval. It never retires a key or deletes a team.

use leafsign_protocol::login::ClaimPatterns;
use leafsign_protocol::{TeamId, TokenHash};

use super::plan::SECTORS_VERSION;
use crate::reservations::{CeilingId, StoreRecord};
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, Change, ControlEvent, Decision, Effects, Key, KeyIndex, KeyPolicy,
    LedgerState, Quorum, Records, Suspension, TeamChange,
};

/// Returns the changes that follow the start of the epoch. `record` has the controls that it adopts.
pub fn list_restrictions(
    kept: &LedgerState,
    record: &StoreRecord,
    dropped: &[Change],
) -> Vec<Change> {
    let mut planner = Planner { kept, record, state: kept.clone() };
    let header = &mut planner.state.header;
    (header.seal, header.cluster_version) = (None, header.cluster_version.max(SECTORS_VERSION));
    let mut restrictions = Vec::new();
    for change in dropped {
        planner.repeat_event(change, &change.event, &mut restrictions);
    }
    restrictions
}

struct Planner<'a> {
    kept: &'a LedgerState,
    record: &'a StoreRecord,
    /// `kept`, after the restrictions so far.
    state: LedgerState,
}

impl Planner<'_> {
    fn repeat_event(
        &mut self,
        change: &Change,
        event: &AdminEvent,
        restrictions: &mut Vec<Change>,
    ) {
        if let AdminEvent::Control(ControlEvent::ApplyApproved(events)) = event {
            return events.iter().for_each(|event| self.repeat_event(change, event, restrictions));
        }
        for restriction in self.list_restricting_events(event) {
            let action = self.describe_restriction(&restriction);
            let repeated = Change {
                // A copy of the call must not take this part for the whole change.
                operation_id: 0,
                credential_id: change.credential_id,
                event: restriction,
                description: format!("restore: {action}: {}", change.description),
            };
            let decision = Decision::Change(Box::new(repeated.clone()));
            (self.state.apply_decision(
                decision,
                &mut Records::Speculative,
                &mut Effects::default(),
            ))
            .expect("a speculative change uses no storage");
            restrictions.push(repeated);
        }
    }

    fn describe_restriction(&self, event: &AdminEvent) -> String {
        if let AdminEvent::SetKeyFrozen { key_index, .. } = event {
            let name = &self.state.get_key(*key_index).identity.name;
            format!("freeze key {name} because of this change")
        } else if let AdminEvent::SetSuspension { team_ids, .. } = event {
            let names =
                Vec::from_iter(team_ids.iter().map(|it| self.state.teams.get(*it).name.as_str()));
            format!("suspend team {} because of this change", names.join(", "))
        } else {
            "keep only the rights that this change removes".into()
        }
    }

    /// Skips the keys, teams and tokens that only a dropped entry has created.
    fn list_restricting_events(&self, event: &AdminEvent) -> Vec<AdminEvent> {
        let state = &self.state;
        let restriction = match event {
            AdminEvent::SetKeyFrozen { key_index, is_frozen } => {
                self.create_freeze(*key_index).filter(|_| *is_frozen)
            }
            AdminEvent::RevokeTokens { token_hashes } => {
                self.create_revocation(token_hashes.iter().copied())
            }
            AdminEvent::SetSuspension { team_ids, suspension } => match suspension {
                Some(Suspension::Named | Suspension::Deleted) => self.create_suspension(team_ids),
                // The restore itself suspends all teams.
                Some(Suspension::AllTeams) | None => None,
            },
            AdminEvent::UpdateTeam { team_id, change } => self.restrict_team(*team_id, change),
            AdminEvent::RevokeCertificates(_) => Some(event.clone()),
            AdminEvent::DeleteLoginRule { name } => {
                state.login_rules.contains_key(name).then(|| event.clone())
            }
            &AdminEvent::SetKeyPolicy {
                key_index,
                policy: KeyPolicy { held_leaves, profile: _ },
            } => {
                let key =
                    self.find_key(key_index).filter(|key| key.policy.held_leaves < held_leaves);
                let policy = key.map(|key| KeyPolicy { held_leaves, ..key.policy });
                policy.map(|policy| AdminEvent::SetKeyPolicy { key_index, policy })
            }
            &AdminEvent::SetKeyRate { key_index, max_rate, burst } => {
                let pacing = self.find_key(key_index).map(|key| &key.leaves.pacing);
                pacing.filter(|pacing| max_rate < pacing.rate).map(|pacing| {
                    AdminEvent::SetKeyRate { key_index, max_rate, burst: burst.min(pacing.burst) }
                })
            }
            AdminEvent::Control(event) => return self.list_restricting_controls(event),
            AdminEvent::CreateKey(_)
            | AdminEvent::ImportKey { .. }
            | AdminEvent::CreateTeam { .. }
            | AdminEvent::CreateToken { .. }
            | AdminEvent::CreateProfiledToken(_)
            | AdminEvent::SetLoginRule(_)
            | AdminEvent::SetPrebuiltLeaves { .. } => None,
        };
        Vec::from_iter(restriction)
    }

    fn list_restricting_controls(&self, event: &ControlEvent) -> Vec<AdminEvent> {
        Vec::from_iter(match event {
            ControlEvent::SetQuorum { key_index, quorum } => {
                quorum.and_then(|quorum| self.raise_quorum(*key_index, quorum))
            }
            ControlEvent::SetGrantClaims { team_id, key_index, claims } => {
                self.add_claims(*team_id, *key_index, claims)
            }
            ControlEvent::ScheduleRetirement { key_index, .. }
            | ControlEvent::Retire(key_index) => self.create_freeze(*key_index),
            ControlEvent::DeleteTeam(team_id) => return self.disable_team(*team_id),
            // The restore ends all tickets, but the kept state can be from before the eviction.
            ControlEvent::RevokeEvictedLogin { credential_id, .. } => {
                self.create_revocation(self.state.tokens.list_with_id(*credential_id))
            }
            ControlEvent::ApplyApproved(_) => unreachable!("`repeat_event` visits its events"),
            // The restore ends all approvals and all scheduled retirements.
            ControlEvent::RequestApproval(_)
            | ControlEvent::RequestChangeApproval { .. }
            | ControlEvent::CreateSuccessor(_)
            | ControlEvent::Approve(_)
            | ControlEvent::Reject(_)
            | ControlEvent::CancelRetirement(_)
            | ControlEvent::CacheLogin(_) => None,
        })
    }

    fn find_key(&self, key_index: KeyIndex) -> Option<&Key> {
        self.state.keys.get(key_index.0 as usize).map(|key| &**key)
    }

    fn create_freeze(&self, key_index: KeyIndex) -> Option<AdminEvent> {
        let key = self.find_key(key_index).filter(|key| !key.is_frozen);
        key.map(|_| AdminEvent::SetKeyFrozen { key_index, is_frozen: true })
    }

    fn create_revocation(
        &self,
        token_hashes: impl Iterator<Item = TokenHash>,
    ) -> Option<AdminEvent> {
        let token_hashes =
            Vec::from_iter(token_hashes.filter(|it| self.state.tokens.get(it).is_some()));
        (!token_hashes.is_empty()).then_some(AdminEvent::RevokeTokens { token_hashes })
    }

    fn create_suspension(&self, team_ids: &[TeamId]) -> Option<AdminEvent> {
        let team_ids = Vec::from_iter(team_ids.iter().copied().filter(|it| self.has_team(*it)));
        let suspension = Some(Suspension::Named);
        (!team_ids.is_empty()).then_some(AdminEvent::SetSuspension { team_ids, suspension })
    }

    fn has_team(&self, team_id: TeamId) -> bool {
        self.state.teams.contains(team_id) && !self.state.teams.is_deleted(team_id)
    }

    fn disable_team(&self, team_id: TeamId) -> Vec<AdminEvent> {
        let Some(suspension) = self.create_suspension(&[team_id]) else { return Vec::new() };
        let tokens = self.state.tokens.list_for_team(team_id, None);
        let revocation = self.create_revocation(tokens.map(|(token_hash, _)| *token_hash));
        let rules = self.state.list_team_rules(team_id);
        let deletions = rules.map(|rule| AdminEvent::DeleteLoginRule { name: rule.name.clone() });
        [suspension].into_iter().chain(revocation).chain(deletions).collect()
    }

    /// Keeps the revoked grants of `change`, and each limit that it lowers.
    fn restrict_team(&self, team_id: TeamId, change: &TeamChange) -> Option<AdminEvent> {
        let team = self.has_team(team_id).then(|| self.state.teams.get(team_id))?;
        let TeamChange { granted_keys: _, revoked_keys, rate_limit, leaf_quota, grant_quotas } =
            change;
        let is_lower = |(key_index, quota): &(KeyIndex, Option<u64>)| {
            self.find_key(*key_index).is_some_and(|key| {
                let kept_quota = key.grant_quotas.get(&team_id).map(|quota| quota.leaf_quota);
                choose_lower_limit(kept_quota, *quota) != kept_quota
            })
        };
        let is_granted = |key_index: &KeyIndex| team.granted_keys.contains_key(key_index);
        let change = TeamChange {
            granted_keys: Vec::new(),
            revoked_keys: revoked_keys.iter().copied().filter(is_granted).collect(),
            rate_limit: choose_lower_limit(team.rate_limit, *rate_limit),
            leaf_quota: choose_lower_limit(team.leaf_quota, *leaf_quota),
            grant_quotas: grant_quotas.iter().copied().filter(is_lower).collect(),
        };
        let has_effect = !(change.revoked_keys.is_empty() && change.grant_quotas.is_empty())
            || (change.rate_limit, change.leaf_quota) != (team.rate_limit, team.leaf_quota);
        has_effect.then_some(AdminEvent::UpdateTeam { team_id, change })
    }

    /// Other approvers would need an approval, so the key is frozen instead.
    fn raise_quorum(&self, key_index: KeyIndex, quorum: Quorum) -> Option<AdminEvent> {
        let present = self.find_key(key_index)?.find_quorum();
        if let Some(count) = self.find_adopted_count(key_index) {
            return self.create_freeze(key_index).filter(|_| count < quorum.count);
        }
        let has_approvers = quorum.approver_team.is_some_and(|team_id| self.has_team(team_id));
        match present {
            Some(present) if present.covers(quorum) => None,
            _ if has_approvers && present.is_none_or(|present| quorum.covers(present)) => {
                Some(AdminEvent::Control(ControlEvent::SetQuorum {
                    key_index,
                    quorum: Some(quorum),
                }))
            }
            _ => self.create_freeze(key_index),
        }
    }

    /// Returns the count of the operator's approvers that the restore requires because of the record (A1).
    fn find_adopted_count(&self, key_index: KeyIndex) -> Option<u32> {
        let key = self.kept.get_key(key_index);
        let own = key.controls.as_ref().map(|controls| controls.recorded).unwrap_or_default();
        let recorded =
            self.record.find_key(CeilingId::from_public_key(&key.identity.public_key))?;
        let merged = own.merge(**recorded.controls.as_ref()?);
        (merged.quorum_revision > own.quorum_revision).then_some(merged.max_required_approvals)
    }

    /// One claim cannot require two patterns, so a changed pattern revokes the grant.
    fn add_claims(
        &self,
        team_id: TeamId,
        key_index: KeyIndex,
        added: &ClaimPatterns,
    ) -> Option<AdminEvent> {
        let key = self.find_key(key_index).filter(|_| self.has_team(team_id))?;
        let kept = key.find_grant_claims(team_id).cloned().unwrap_or_default();
        let mut claims = added.clone();
        claims.extend(kept.clone());
        if added.iter().all(|(name, pattern)| claims[name] == *pattern) {
            let event = ControlEvent::SetGrantClaims { team_id, key_index, claims: claims.clone() };
            return (claims != kept).then_some(AdminEvent::Control(event));
        }
        match team_id {
            ADMIN_TEAM_ID => self.create_freeze(key_index),
            _ => self.restrict_team(
                team_id,
                &TeamChange { revoked_keys: vec![key_index], ..TeamChange::default() },
            ),
        }
    }
}

/// `None` is no limit.
fn choose_lower_limit(first: Option<u64>, second: Option<u64>) -> Option<u64> {
    first.into_iter().chain(second).min()
}
