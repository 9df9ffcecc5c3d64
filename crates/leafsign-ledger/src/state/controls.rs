//! What restricts a key beyond its grants: required approvals, required claims and retirement.

mod version_5;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use compact_str::CompactString;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::login::{ARRAY_SUFFIX, ClaimPatterns, matches_pattern};
use leafsign_protocol::{Refusal, TeamId, is_mutant};
use rpds::RedBlackTreeSetSync;
use serde::{Deserialize, Serialize};

pub use self::version_5::Version5Controls;
use super::approvals::{Approvals, MessageIndex};
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::access::{ControlEvent, Quorum};
use super::key::KeyControls;
use super::records::Records;
use super::{CeilingId, Key, KeyIndex, LedgerState, MICROS_PER_SECOND, SignItem};
use crate::reservations::{RecordedControls, Revision};

/// The approvals, and the indexes over the keys' controls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Controls {
    pub approvals: Approvals,
    /// The keys that have [`KeyControls`].
    key_indexes: RedBlackTreeSetSync<KeyIndex>,
    /// The keys that have a `retirement_due_us`, by that time.
    retirements: RedBlackTreeSetSync<(u64, KeyIndex)>,
    /// Counts the changes of [`KeyControls::recorded`], so that the leader notices them.
    pub recorded_change_count: u64,
    /// Of the keys that only other histories have.
    pub absent: Arc<BTreeMap<CeilingId, RecordedControls>>,
    /// No new key may have one of these names.
    pub absent_retired_names: Arc<BTreeSet<CompactString>>,
}

/// Shows that a key's controls allow a binding. Pass it to [`LedgerState::use_permit`].
#[must_use]
pub struct Permit(Option<MessageIndex>);

impl Key {
    pub fn find_quorum(&self) -> Option<Quorum> {
        self.controls.as_ref()?.quorum
    }

    pub fn find_retirement_due_us(&self) -> Option<u64> {
        self.controls.as_ref()?.retirement_due_us
    }

    pub fn is_retired(&self) -> bool {
        self.controls.as_ref().is_some_and(|controls| controls.recorded.is_retired)
    }

    pub fn find_grant_claims(&self, team_id: TeamId) -> Option<&ClaimPatterns> {
        self.controls.as_ref()?.grant_claims.get(&team_id)
    }

    /// Refuses a key that is retired, or whose retirement is scheduled.
    pub fn check_not_retiring(&self) -> Result<(), Refusal> {
        let name = &self.identity.name;
        match (self.is_retired(), self.find_retirement_due_us()) {
            (true, _) => Err(Refusal::KeyRetired),
            (_, Some(_)) => Err(Refusal::InvalidRequest(format!(
                "the retirement of key {name:?} is scheduled; an admin can run `leafsign key retire {name} --cancel`"
            ))),
            _ => Ok(()),
        }
    }
}

impl Controls {
    pub fn list_key_indexes(&self) -> impl Iterator<Item = KeyIndex> {
        self.key_indexes.iter().copied()
    }

    /// Returns the keys that are not retired yet, although their waiting period has ended by `elapsed_us`.
    pub fn list_due_retirements(&self, elapsed_us: u64) -> impl Iterator<Item = KeyIndex> {
        let due = self.retirements.iter().take_while(move |(due_us, _)| *due_us <= elapsed_us);
        due.map(|(_, key_index)| *key_index)
    }
}

impl LedgerState {
    /// Checks a new binding against its key's controls. The leader and every replica call it (D1).
    ///
    /// With `is_replacement` the message was bound before, to a leaf that cannot sign, so it needs no
    /// second approval.
    #[inline]
    pub fn check_controls(&self, item: &SignItem, is_replacement: bool) -> Result<Permit, Refusal> {
        match self.keys.get(item.key_index.0 as usize).filter(|key| key.controls.is_some()) {
            None => Ok(Permit(None)),
            Some(key) => self.check_controlled_binding(key, item, is_replacement),
        }
    }

    /// Returns how often the message of `item` may still be bound, if its key requires approvals.
    pub fn count_approved_copies(&self, item: &SignItem) -> Option<usize> {
        let quorum = self.get_key(item.key_index).find_quorum()?;
        Some(self.controls.approvals.count_messages(item, quorum, self.get_approval_time()))
    }

    /// Marks the approved message as signed.
    #[inline]
    pub(super) fn use_permit(&mut self, permit: Permit) {
        if let Some(index) = permit.0 {
            self.controls.approvals.use_message(index);
        }
    }

    /// Checks the claims that the team's grant of `key` requires.
    pub fn check_grant_claims(
        &self,
        key: &Key,
        team_id: TeamId,
        credential_id: u64,
    ) -> Result<(), Refusal> {
        let Some(patterns) = key.find_grant_claims(team_id) else { return Ok(()) };
        let login = self.tokens.find_login(team_id, credential_id);
        // A static token's record has its owner as a claim, which no login has verified.
        let has_version_6 = self.header.has_version_6();
        let login = login.filter(|login| !(has_version_6 && login.rule_name.is_empty()));
        let find_claim = |name: &str| login?.claims.get(name);
        let mut patterns = patterns.iter();
        match patterns.find(|(name, pattern)| {
            let is_match = |value| matches_pattern(pattern, value);
            let has_element = || {
                find_claim(&format!("{name}{ARRAY_SUFFIX}"))
                    .is_some_and(|it| it.lines().any(is_match))
            };
            !(find_claim(name).is_some_and(is_match) || has_version_6 && has_element())
        }) {
            None => Ok(()),
            Some((name, pattern)) => Err(Refusal::Forbidden(format!(
                "the grant of key {:?} needs a login with the claim {name}={pattern}, but the token's {}",
                key.identity.name,
                match find_claim(name) {
                    Some(value) => format!("is {value:?}"),
                    None => "login has not recorded it".into(),
                }
            ))),
        }
    }

    /// Returns the keys that require approvals, with their quorums.
    pub fn list_quorums(&self) -> impl Iterator<Item = (KeyIndex, Quorum)> {
        let key_indexes = self.controls.list_key_indexes();
        key_indexes.filter_map(|index| Some((index, self.get_key(index).find_quorum()?)))
    }

    /// Returns the keys whose approvers are those of `team_id`.
    pub fn list_keys_approved_by(&self, team_id: TeamId) -> impl Iterator<Item = KeyIndex> {
        let quorums = self.list_quorums();
        quorums.filter(move |(_, it)| it.approver_team == Some(team_id)).map(|(index, _)| index)
    }

    #[cold]
    fn check_controlled_binding(
        &self,
        key: &Key,
        item: &SignItem,
        is_replacement: bool,
    ) -> Result<Permit, Refusal> {
        match (key.is_retired(), key.is_frozen) {
            (true, _) => return Err(Refusal::KeyRetired),
            (_, true) => return Err(Refusal::KeyFrozen),
            _ => self.check_grant_claims(key, item.team_id, item.credential_id)?,
        }
        let Some(quorum) = key.find_quorum().filter(|_| !is_replacement) else {
            return Ok(Permit(None));
        };
        match self.controls.approvals.find_message(item, quorum, self.get_approval_time()) {
            None => Err(Refusal::ApprovalPending),
            index => Ok(Permit(index)),
        }
    }

    /// `credential_id` is `None` for the operator and for the ledger.
    pub(super) fn apply_control_event(
        &mut self,
        event: ControlEvent,
        operation_id: u128,
        credential_id: Option<u64>,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let elapsed_us = self.header.clock.elapsed_us;
        match event {
            ControlEvent::SetQuorum { key_index, quorum } => {
                let is_valid = quorum.is_none_or(|quorum| {
                    let is_known = |team_id| self.teams.contains(team_id);
                    quorum.count > 0
                        && quorum.approver_team.map_or(self.header.has_version_6(), is_known)
                });
                ensure(is_valid, CheckFailure::UnknownSubject)?;
                if self.get_key_mut(key_index)?.find_quorum() != quorum {
                    self.void_messages(key_index, "the required approvals of its key have changed");
                }
                self.set_quorum(key_index, quorum)?;
            }
            ControlEvent::SetGrantClaims { team_id, key_index, claims } => {
                self.update_controls(key_index, |controls| match claims.is_empty() {
                    true => _ = controls.grant_claims.remove(&team_id),
                    false => _ = controls.grant_claims.insert(team_id, claims),
                })?
            }
            ControlEvent::RequestApproval(request) => {
                self.add_approval(request, None, credential_id)?
            }
            ControlEvent::RequestChangeApproval { request, events } => {
                self.add_approval(request, Some(events), credential_id)?
            }
            ControlEvent::Approve(id) => self.record_vote(id, credential_id)?,
            ControlEvent::Reject(id) => self.record_rejection(id, credential_id)?,
            ControlEvent::ApplyApproved(events) => {
                self.use_change_approvals(&events)?;
                for event in events {
                    self.apply_event(event, 0, credential_id, records)?;
                }
            }
            ControlEvent::ScheduleRetirement { key_index, delay_seconds } => {
                let revision = self.get_revision();
                let key = self.get_key_mut(key_index)?;
                ensure(key.check_not_retiring().is_ok(), CheckFailure::DuplicateSubject)?;
                key.is_frozen = true;
                self.update_controls(key_index, |controls| {
                    let delay_us = delay_seconds.saturating_mul(MICROS_PER_SECOND);
                    controls.retirement_due_us = Some(elapsed_us.saturating_add(delay_us));
                    controls.recorded.retirement_revision = Some(revision);
                })?;
            }
            ControlEvent::CancelRetirement(key_index) => {
                let due_us = self.get_key_mut(key_index)?.find_retirement_due_us();
                ensure(due_us > Some(elapsed_us), CheckFailure::ForbiddenByControls)?;
                self.update_controls(key_index, |controls| controls.retirement_due_us = None)?;
            }
            ControlEvent::Retire(key_index) => {
                let due_us = self.get_key_mut(key_index)?.find_retirement_due_us();
                let is_due = due_us.is_some_and(|due_us| due_us <= elapsed_us);
                ensure(is_due, CheckFailure::ForbiddenByControls)?;
                self.update_controls(key_index, |controls| {
                    (controls.retirement_due_us, controls.recorded.is_retired) = (None, true);
                })?;
                self.void_messages(key_index, "its key is retired");
            }
            ControlEvent::DeleteTeam(team_id) => self.delete_team(team_id)?,
            ControlEvent::CacheLogin(login) => self.cache_login(*login, operation_id)?,
            ControlEvent::CreateSuccessor(creation) => {
                self.create_successor(*creation, credential_id)?
            }
            ControlEvent::RevokeEvictedLogin { team_id, credential_id } => {
                self.revoke_evicted_login(team_id, credential_id)?
            }
        }
        Ok(())
    }

    /// Call it when a login rule for the approvers of `team_id` is created or deleted.
    pub(super) fn record_approver_change(&mut self, team_id: TeamId) -> Result<(), CheckFailure> {
        for key_index in Vec::from_iter(self.list_keys_approved_by(team_id)) {
            self.set_quorum(key_index, self.get_key(key_index).find_quorum())?;
        }
        Ok(())
    }

    /// Ends what the lost history may have ended, and adopts the stricter controls in `recorded`.
    ///
    /// The record does not name a key's approvers. So if they may have changed, only those that the
    /// operator issues count, until they approve another `approver_team`.
    pub(super) fn restore_controls(
        &mut self,
        mut recorded: BTreeMap<CeilingId, RecordedControls>,
        absent_retired_names: BTreeSet<CompactString>,
    ) -> Result<(), CheckFailure> {
        self.controls.approvals = Approvals::default();
        self.tokens.revoke_role(TokenRole::Approver);
        self.tokens.login_cache.invalidate_tickets();
        // The lost history may have cancelled a retirement, which is irreversible. The key stays frozen.
        for key_index in Vec::from_iter(self.controls.list_due_retirements(u64::MAX)) {
            self.update_controls(key_index, |controls| controls.retirement_due_us = None)?;
        }
        if is_mutant!(RestoreIgnoresControls) {
            return Ok(());
        }
        for key_index in (0..self.keys.len() as u32).map(KeyIndex) {
            let id = CeilingId::from_public_key(&self.get_key(key_index).identity.public_key);
            let Some(recorded) = recorded.remove(&id) else { continue };
            let key = self.get_key_mut(key_index)?;
            let own = key.controls.as_ref().map(|controls| controls.recorded).unwrap_or_default();
            let merged = own.merge(recorded);
            key.is_frozen |=
                merged.is_retired || merged.retirement_revision > own.retirement_revision;
            self.update_controls(key_index, |controls| controls.recorded = merged)?;
            if merged.quorum_revision > own.quorum_revision {
                let quorum = Quorum { count: merged.max_required_approvals, approver_team: None };
                self.set_quorum(key_index, Some(quorum).filter(|quorum| quorum.count > 0))?;
            }
        }
        self.controls.absent = Arc::new(recorded);
        Arc::make_mut(&mut self.controls.absent_retired_names).extend(absent_retired_names);
        Ok(())
    }

    fn get_revision(&self) -> Revision {
        (self.header.epoch, self.header.clock.index)
    }

    fn set_quorum(
        &mut self,
        key_index: KeyIndex,
        quorum: Option<Quorum>,
    ) -> Result<(), CheckFailure> {
        let change = RecordedControls {
            max_required_approvals: quorum.map_or(0, |quorum| quorum.count),
            quorum_revision: Some(self.get_revision()),
            ..RecordedControls::default()
        };
        self.update_controls(key_index, |controls| {
            (controls.quorum, controls.recorded) = (quorum, controls.recorded.merge(change));
        })
    }

    /// The only writer of a key's controls, so that the indexes of [`Controls`] follow them.
    pub(super) fn update_controls(
        &mut self,
        key_index: KeyIndex,
        update: impl FnOnce(&mut KeyControls),
    ) -> Result<(), CheckFailure> {
        let controls = Arc::make_mut(self.get_key_mut(key_index)?.controls.get_or_insert_default());
        let (old_due_us, old_recorded) = (controls.retirement_due_us, controls.recorded);
        update(controls);
        let (due_us, recorded) = (controls.retirement_due_us, controls.recorded);
        assert_eq!(recorded, recorded.merge(old_recorded), "the recorded controls only rise");
        let Controls { key_indexes, retirements, recorded_change_count, .. } = &mut self.controls;
        key_indexes.insert_mut(key_index);
        old_due_us
            .into_iter()
            .for_each(|time_us| _ = retirements.remove_mut(&(time_us, key_index)));
        due_us.into_iter().for_each(|time_us| retirements.insert_mut((time_us, key_index)));
        *recorded_change_count += u64::from(recorded != old_recorded);
        Ok(())
    }
}
