//! Validates changes to a key's required approvals, required claims and retirement, and writes them
//! to the stores.

use leafsign_protocol::admin::approvals::MAX_REQUIRED_APPROVALS;
use leafsign_protocol::admin::{KeyUpdate, MAX_RETIREMENT_SECONDS, TeamUpdate};
use leafsign_protocol::login::check_claim_patterns;
use leafsign_protocol::operation::derive_id;
use leafsign_protocol::{Refusal, TeamId};

use super::entry::{EntryBuilder, Event};
use crate::reservations::{CeilingId, RecordedControls, RecordedKey};
use crate::state::{ADMIN_TEAM_ID, AdminEvent, ControlEvent, KeyIndex, LedgerState, Quorum};

/// Tells when the record lacks a change of the keys' controls.
#[derive(Clone, Debug, Default)]
pub(super) struct ControlRecording {
    /// The state's `recorded_change_count` at the latest write.
    written_count: u64,
    /// The latest write has every retirement that was due at this elapsed time.
    written_us: Option<u64>,
}

impl ControlRecording {
    /// `committed_us` is the elapsed time of the applied state. No history can cancel a retirement
    /// that is due by then.
    pub fn is_write_due(&self, state: &LedgerState, committed_us: u64) -> bool {
        let count_due = |elapsed_us| state.controls.list_due_retirements(elapsed_us).count();
        state.controls.recorded_change_count != self.written_count
            || count_due(committed_us) > self.written_us.map_or(0, count_due)
    }

    /// Returns what a write that starts now adds to the record. `ceiling_ids` is by key index.
    pub fn start_write(
        &mut self,
        state: &LedgerState,
        committed_us: u64,
        ceiling_ids: &[CeilingId],
    ) -> Vec<RecordedKey> {
        if !self.is_write_due(state, committed_us) {
            return Vec::new();
        }
        *self = Self {
            written_count: state.controls.recorded_change_count,
            written_us: Some(committed_us),
        };
        let create_key = |key_index: KeyIndex| {
            let controls = state.get_key(key_index).controls.as_ref()?;
            let is_retired = controls.retirement_due_us.is_some_and(|it| it <= committed_us);
            let recorded =
                controls.recorded.merge(RecordedControls { is_retired, ..Default::default() });
            let key = RecordedKey::from_ceiling(ceiling_ids[key_index.0 as usize], 0);
            Some(RecordedKey { controls: Some(Box::new(recorded)), ..key })
        };
        state.controls.list_key_indexes().filter_map(create_key).collect()
    }

    /// Call it once a majority of the stores holds the latest write.
    pub fn retire_recorded_keys(&self, entry: &mut EntryBuilder) {
        let Some(written_us) = self.written_us else { return };
        for key_index in Vec::from_iter(entry.get_state().controls.list_due_retirements(written_us))
        {
            let name = &entry.get_state().get_key(key_index).identity.name;
            let description = format!("retire key {name}, whose waiting period has ended");
            let event = (AdminEvent::Control(ControlEvent::Retire(key_index)), description);
            entry.decide_change(derive_id(&("retire", key_index)), None, event);
        }
    }
}

/// Returns no event if `update` leaves the key's quorum as it is.
pub fn update_quorum(
    state: &LedgerState,
    key_index: KeyIndex,
    update: &KeyUpdate,
) -> Result<Option<Event>, Refusal> {
    let key = state.get_key(key_index);
    let (name, old_quorum) = (&key.identity.name, key.find_quorum());
    let count = update.required_approvals.or(old_quorum.map(|it| it.count)).unwrap_or(0);
    if count > MAX_REQUIRED_APPROVALS {
        return Err(Refusal::InvalidRequest(format!(
            "required_approvals {count} is invalid: use 0 to {MAX_REQUIRED_APPROVALS}"
        )));
    }
    let approver_team = match (&update.approver_team, old_quorum) {
        (Some(_), _) if count == 0 => {
            let cause = "approver_team needs a required_approvals of 1 or more";
            return Err(Refusal::InvalidRequest(cause.into()));
        }
        (Some(team), _) => Some(state.teams.find_team(team)?),
        (None, Some(old)) if old.count == count || state.header.has_version_6() => {
            old.approver_team
        }
        (None, old) => old.and_then(|it| it.approver_team).or(Some(ADMIN_TEAM_ID)),
    };
    let quorum = (count > 0).then_some(Quorum { count, approver_team });
    if quorum == old_quorum {
        return Ok(None);
    }
    check_version(state, "required_approvals")?;
    let team = quorum.and(approver_team).map(|team_id| &state.teams.get(team_id).name);
    let team = team.map(|name| format!(", approver_team {name}")).unwrap_or_default();
    let description = format!("update key {name} (required_approvals {count}{team})");
    Ok(Some((AdminEvent::Control(ControlEvent::SetQuorum { key_index, quorum }), description)))
}

pub fn update_grant_claims(
    state: &LedgerState,
    team_id: TeamId,
    update: &TeamUpdate,
) -> Result<Vec<Event>, Refusal> {
    let create_event = |(name, claims): (&String, &_)| {
        check_version(state, "grant_claims")?;
        check_claim_patterns(claims)?;
        let key_index = state.find_key(name)?;
        let is_granted =
            state.teams.is_granted(team_id, key_index) || update.grant_keys.contains(name);
        if !claims.is_empty() && !is_granted {
            return Err(Refusal::InvalidRequest(format!(
                "grant_claims names key {name:?}, for which the team has no grant"
            )));
        }
        let team = &state.teams.get(team_id).name;
        let description = format!("update team {team} (claims of {name} {claims:?})");
        let event = ControlEvent::SetGrantClaims { team_id, key_index, claims: claims.clone() };
        Ok((AdminEvent::Control(event), description))
    };
    update.grant_claims.iter().map(create_event).collect()
}

pub fn schedule_retirement(
    state: &LedgerState,
    name: &str,
    delay_seconds: u64,
) -> Result<Event, Refusal> {
    check_version(state, "a retirement")?;
    if !(1..=MAX_RETIREMENT_SECONDS).contains(&delay_seconds) {
        return Err(Refusal::InvalidRequest(format!(
            "after_seconds {delay_seconds} is invalid: use 1 to {MAX_RETIREMENT_SECONDS}"
        )));
    }
    let key_index = state.find_key(name)?;
    state.get_key(key_index).check_not_retiring()?;
    let event = AdminEvent::Control(ControlEvent::ScheduleRetirement { key_index, delay_seconds });
    Ok((event, format!("freeze key {name}, and retire it after {delay_seconds} s")))
}

pub fn cancel_retirement(state: &LedgerState, name: &str) -> Result<Event, Refusal> {
    let key_index = state.find_key(name)?;
    let key = state.get_key(key_index);
    match key.find_retirement_due_us() {
        Some(due_us) if due_us > state.header.clock.elapsed_us => Ok((
            AdminEvent::Control(ControlEvent::CancelRetirement(key_index)),
            format!("cancel the retirement of key {name}"),
        )),
        None if !key.is_retired() => {
            Err(Refusal::InvalidRequest(format!("no retirement of key {name:?} is scheduled")))
        }
        _ => Err(Refusal::KeyRetired),
    }
}

pub fn delete_team(state: &LedgerState, team_id: TeamId) -> Result<Event, Refusal> {
    check_version(state, "the deletion of a team")?;
    state.check_team_deletion(team_id)?;
    let name = &state.teams.get(team_id).name;
    let description = format!("delete team {name}, with its tokens, grants and login rules");
    Ok((AdminEvent::Control(ControlEvent::DeleteTeam(team_id)), description))
}

/// Refuses `feature` until the cluster version is 5.
pub fn check_version(state: &LedgerState, feature: &str) -> Result<(), Refusal> {
    match state.header.has_version_5() {
        true => Ok(()),
        false => Err(Refusal::InvalidRequest(format!(
            "{feature} needs cluster version 5; finish the upgrade"
        ))),
    }
}
