//! Checks and records each kind of decision.

use std::sync::Arc;

use leafsign_protocol::audit::AuditRecord;
use leafsign_protocol::{FencingToken, SessionId, TeamId, decode, encode, format_token_id};
use sha2::{Digest, Sha256};

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{
    AdminEvent, Answer, Batch, Change, Decision, NewKey, SignItem, SliceId, TeamChange, TreeUpload,
};
use super::effects::{Effects, Reply};
use super::limits::truncate_description;
use super::records::{BlobKind, Records};
use super::slice::TreeSlice;
use super::{ControlEvent, Key, KeyIndex, LedgerState, Session, Team, TokenCreation, TokenProfile};
use crate::consensus::Entry;
use crate::storage::{MAX_BLOB_LEN, StorageError};

/// The length of [`LedgerState::recent_operations`].
const RECENT_OPERATION_COUNT: usize = 1024;
/// A longer step back corrects wrong clocks, whose time must not expire every new token.
pub(super) const MAX_CLOCK_STEP_MS: u64 = 60_000;

impl LedgerState {
    /// Applies the next entry, whose payload is `batch`.
    pub fn apply_entry(
        &mut self,
        entry: &Entry,
        batch: Option<Batch>,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), StorageError> {
        let position = entry.mark.position;
        let history_hash = entry.mark.hash.first_chunk().copied();
        let is_anchored = self.has_anchors();
        records.set_history_hash(history_hash.filter(|_| is_anchored));
        self.record_position_jump(position);
        self.history.append_mark(entry.mark, records)?;
        self.header.clock.index = position.index;
        if let Some(members) = &entry.members {
            self.members = members.clone();
        }
        let Some(batch) = batch else { return Ok(()) };
        if self.header.has_version_4() && !self.header.has_version_5() {
            let start_ms = self.header.clock.wall_time_ms;
            self.recovery.version_4.record_batch(position, start_ms, batch.wall_time_ms);
        }
        self.advance_clock(batch.wall_time_ms, batch.elapsed_us);
        for decision in batch.decisions {
            if let Decision::CheckDigest(digest) = decision {
                effects.logged_digest = Some((position.leader.slot, digest));
            }
            self.apply_decision(decision, records, effects)?;
        }
        self.audit_head.start_hashing();
        if !is_anchored && self.has_anchors() {
            self.unanchored_archive_len = records.get_archive_len();
        }
        Ok(())
    }

    pub fn advance_clock(&mut self, wall_time_ms: u64, elapsed_us: u64) {
        let (previous_ms, approval_time) = (self.get_expiry_time_ms(), self.get_approval_time());
        self.header.clock.wall_time_ms = wall_time_ms;
        let previous_second = self.header.clock.elapsed_us / super::MICROS_PER_SECOND;
        self.header.clock.elapsed_us += elapsed_us;
        if self.header.clock.elapsed_us / super::MICROS_PER_SECOND != previous_second {
            self.update_counter_terms();
        }
        let step_back_ms = self.expiry_time_ms.saturating_sub(wall_time_ms);
        if self.header.has_version_4() && !(1..=MAX_CLOCK_STEP_MS).contains(&step_back_ms) {
            self.expiry_time_ms = wall_time_ms;
        }
        if self.header.has_version_5() {
            self.call_clock.advance(previous_ms, self.expiry_time_ms, elapsed_us / 1000);
            self.tokens.guards.cached_calls.remove_expired(self.call_clock.get_time_ms());
            if self.expiry_time_ms < previous_ms {
                self.tokens.login_cache.invalidate_tickets();
                self.keep_approvals_expired(approval_time);
            }
        }
    }

    /// Returns the wall time by which tokens expire.
    pub fn get_expiry_time_ms(&self) -> u64 {
        self.header.clock.wall_time_ms.max(self.expiry_time_ms)
    }

    pub fn apply_decision(
        &mut self,
        decision: Decision,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), StorageError> {
        // A restore adds the suspect keys that the first seal lacks.
        let passes_seal = matches!(decision, Decision::StartEpoch(_))
            || (matches!(decision, Decision::Seal { .. }) && self.header.has_version_4());
        if self.header.seal.is_some() && !passes_seal {
            return Ok(());
        }
        match self.check_and_record(decision, records, effects) {
            Ok(()) => Ok(()),
            Err(ApplyError::Storage(error)) => Err(error),
            Err(ApplyError::Check(failure)) => {
                self.record_failure(failure, None);
                Ok(())
            }
        }
    }

    pub(crate) fn record_failure(&mut self, failure: CheckFailure, item: Option<&SignItem>) {
        let index = self.header.clock.index;
        let digest = Sha256::digest(encode(&(self.header.refusal_hash, index, item)));
        self.header.refusal_hash =
            u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        if self.header.last_refused_index.replace(index) != Some(index) {
            tracing::error!(index, %failure, "a decision of the leader is refused");
        }
    }

    pub(super) fn record_action(
        &mut self,
        actor: String,
        action: String,
        records: &mut Records<'_>,
    ) -> Result<(), StorageError> {
        let mut record =
            AuditRecord::Admin { time_ms: self.header.clock.wall_time_ms, actor, action };
        // Release 0.3.0 can commit such a record, and then stops instead of applying it.
        if encode(&record).len() > MAX_BLOB_LEN
            && let AuditRecord::Admin { action, .. } = &mut record
        {
            truncate_description(action);
        }
        if !records.is_speculative() {
            let encoding = encode(&record);
            records.append_blob(BlobKind::AdminAction, &encoding)?;
            self.audit_head.append_record(|output| output.extend_from_slice(&encoding));
        }
        Ok(())
    }

    pub(super) fn record_refusal_index(&mut self) {
        if self.header.has_version_4() {
            self.last_refusal_index = self.header.clock.index;
        }
    }

    pub(super) fn close_session(&mut self, session_id: SessionId) {
        let Some(&counter) = self.sessions.counters.get(&session_id) else { return };
        let sessions = Arc::make_mut(&mut self.sessions);
        sessions.counters.remove(&session_id);
        sessions.open.remove(&counter);
        for index in 0..self.keys.len() {
            if self.keys[index].leaves.get_lease(counter).is_some() {
                crate::state::SharedKey::make_mut(&mut self.keys[index])
                    .leaves
                    .shrink_lease(counter, 0);
            }
        }
    }

    fn suspect_keys(&mut self, key_indexes: Vec<KeyIndex>) -> Result<(), CheckFailure> {
        for key_index in key_indexes {
            let key = self.get_key_mut(key_index)?;
            (key.is_frozen, key.is_reuse_suspected) = (true, true);
        }
        Ok(())
    }

    fn check_version(&self, min_version: u32) -> Result<(), CheckFailure> {
        ensure(self.header.cluster_version >= min_version, CheckFailure::UnknownSubject)
    }

    fn check_and_record(
        &mut self,
        decision: Decision,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), ApplyError> {
        let (clock, accepted_index) = (self.header.clock, self.header.get_accepted_index());
        self.check_version(decision.get_min_version())?;
        match decision {
            Decision::StartEpoch(start) => {
                let previous_restore = self.header.last_restore;
                self.start_epoch(*start, records)?;
                if self.header.last_restore != previous_restore {
                    self.expire_lost_calls();
                }
            }
            Decision::OpenSession { origin, session_id, name, min_lease_len } => {
                if self.sessions.find(session_id).is_none() {
                    let counter = self.sessions.last_counter + 1;
                    let fencing_token = FencingToken { epoch: self.header.epoch, counter };
                    let session = Session { id: session_id, name, fencing_token, min_lease_len };
                    Arc::make_mut(&mut self.sessions).insert(session);
                }
                let session = self.sessions.find(session_id).expect("the session is open");
                let reply = Reply::SessionOpen { session_id, fencing_token: session.fencing_token };
                effects.add_reply(clock.index, origin, reply);
            }
            Decision::CloseSession { .. } if leafsign_protocol::is_mutant!(KeepsClosedSession) => {}
            Decision::CloseSession { session_id } => self.close_session(session_id),
            Decision::Lease { key_index, session, leaves } => {
                self.sessions.open.get(&session).ok_or(CheckFailure::StaleFencingToken)?;
                let key = self.get_key_mut(key_index)?;
                key.leaves.extend_lease(
                    session,
                    leaves,
                    key.get_certified_end(),
                    clock.elapsed_us,
                )?;
            }
            Decision::ShrinkLease { key_index, session, kept_count } => {
                self.get_key_mut(key_index)?.leaves.shrink_lease(session, kept_count)
            }
            Decision::Sign(batch) => self.apply_sign_batch(batch, records, effects)?,
            // The answer may describe a change that was just refused.
            Decision::Answer { .. } if self.header.last_refused_index == Some(clock.index) => {}
            Decision::Answer { origin, answer } => {
                if let Answer::Admin { result: Err(_), .. } = answer {
                    self.record_refusal_index();
                }
                let has_new_login = std::mem::take(&mut effects.has_new_login);
                if effects.needs_reply(origin) {
                    effects.add_reply(clock.index, origin, self.create_reply(answer, has_new_login))
                }
            }
            Decision::RecordOutcome { key, result } => {
                // A change that failed its check has no outcome yet. Every other outcome must be kept,
                // since the leader answers further copies with it.
                let is_final = result.is_err()
                    || effects.refused_change_index != Some(clock.index)
                    || self.recent_operations.front()
                        == Some(&(key.operation_id, key.credential_id));
                if is_final {
                    self.record_outcome(key, result)?;
                }
            }
            Decision::Change(change) => self
                .apply_change(*change, records, effects)
                .inspect_err(|_| effects.refused_change_index = Some(clock.index))?,
            Decision::Upload { is_first, bytes } => {
                if is_first {
                    self.upload.clear();
                }
                self.upload.push(bytes);
            }
            Decision::StoreSlice { key_index, tree_index, slice_index } => {
                let slice = self.take_slice()?;
                self.store_slice(SliceId { key_index, tree_index, slice_index }, &slice, records)?
            }
            Decision::ReleaseLeafHashes(slices) => {
                slices.into_iter().try_for_each(|slice| self.leaf_hashes.release_slice(slice))?
            }
            Decision::ArchiveLeafHashes(slice_id) => {
                let slice = self.take_slice()?;
                self.archive_leaf_hashes(slice_id, &slice, records)?
            }
            Decision::StoreCertificate { key_index, tree_index, certificate } => {
                let key = self.get_key_mut(key_index)?;
                ensure(
                    key.is_certifiable(tree_index, accepted_index),
                    CheckFailure::LeavesOverLimit,
                )?;
                let offset = records.append_blob(BlobKind::Certificate, &certificate)?;
                key.store_certificate(tree_index, offset);
                if self.header.has_version_5() {
                    self.certificate_hashes.record_certificate(key_index, tree_index, &certificate);
                }
            }
            Decision::SupplyCertificateHashes(trees) => {
                self.supply_certificate_hashes(trees, records)?
            }
            Decision::AcceptLostRecords { ranges, description } => {
                self.accept_losses(ranges, records)?;
                self.record_action("operator".into(), description, records)?;
            }
            Decision::SkipLeaves { key_index, leaves, description } => {
                let key = self.get_key_mut(key_index)?;
                ensure(key.can_skip_faulty(&leaves), CheckFailure::LeavesOverLimit)?;
                key.skip_faulty(leaves, clock.elapsed_us);
                self.record_action("ledger".into(), description, records)?;
            }
            Decision::SkipTree { key_index, tree_index, description } => {
                let key = self.get_key_mut(key_index)?;
                ensure(key.can_skip_tree(tree_index), CheckFailure::LeavesOverLimit)?;
                key.skip_tree(tree_index, clock.elapsed_us);
                self.record_action("ledger".into(), description, records)?;
            }
            Decision::Accept { mark, ceilings } => {
                self.header.accepted = mark;
                self.unconfirmed_leaves = Arc::default();
                for (key_index, ceiling) in ceilings {
                    self.get_key_mut(key_index)?.leaves.raise_ceiling(ceiling)?;
                }
            }
            Decision::SetDestinationStores { store_ids } => self.stores.destination_ids = store_ids,
            Decision::RecordBackup { index, wall_time_ms } => {
                self.header.last_backup = self.header.last_backup.max(Some((index, wall_time_ms)));
            }
            Decision::RemoveTokens { token_hashes } => {
                token_hashes.iter().for_each(|token_hash| self.tokens.remove(token_hash))
            }
            Decision::SweepTokens(team_id) => self.tokens.sweep_team(team_id),
            Decision::Seal { seal, suspect_keys, description } => {
                self.header.seal = Some(seal);
                self.suspect_keys(suspect_keys)?;
                self.record_action("ledger".into(), description, records)?;
            }
            Decision::RaiseVersion { cluster_version } => {
                let is_migration =
                    !self.header.has_version_4() && self.header.origin < Some(self.header.epoch);
                if !self.header.has_version_4() {
                    // No checkpoint has held them, so they differ between the replicas.
                    self.team_rates = Default::default();
                }
                let had_version_5 = self.header.has_version_5();
                let had_version_6 = self.header.has_version_6();
                if !self.header.has_version_5() && cluster_version >= 5 {
                    self.record_unhashed_trees();
                    self.header.version_4_archive_len = records.get_archive_len();
                }
                self.header.cluster_version = self.header.cluster_version.max(cluster_version);
                if self.header.has_version_5() && !had_version_5 {
                    self.start_call_clock(is_migration);
                }
                if self.header.has_version_6() && !had_version_6 {
                    self.void_unbound_approvals();
                    self.end_unbound_votes();
                }
            }
            Decision::AnchorPrefix(anchoring) => self.anchor_prefix(anchoring, records)?,
            Decision::RewrapSeeds(rewrapping) => self.rewrap_seeds(*rewrapping, records)?,
            Decision::SetLedgerFull(is_full) => {
                self.full_since_index = is_full.then_some(clock.index);
                // No entry shows which requests were refused meanwhile.
                self.record_refusal_index();
            }
            Decision::Checkpoint => effects.needs_checkpoint = true,
            Decision::CheckDigest(_) => {}
            Decision::CheckCounters(checksum) => {
                ensure(checksum == self.compute_counter_checksum(), CheckFailure::CountersDiffer)?
            }
            Decision::PlaceVersion4Stores(placement) => {
                self.stores.placement = Some(Arc::new((*placement).into()));
            }
            Decision::PlaceStores(placement) => {
                self.stores.placement = Some(placement.into());
            }
            Decision::SetReplicaChanges { state, description } => {
                self.replica_changes = state.into();
                self.record_action("operator".into(), description, records)?;
            }
            Decision::SetStoreCommands(store_commands) => {
                self.stores.commands = store_commands.into();
            }
            Decision::ArchiveTrees { key_index, tree_count } => {
                self.archive_trees(key_index, tree_count as usize, records)?
            }
            Decision::RecordSkippedRanges(ranges) => self.recovery.version_4.add_ranges(ranges),
            Decision::CoverSeals(seals) => self.recovery.version_4.cover_seals(*seals),
            Decision::RecordEpoch(record) => self.recovery.version_4.record_epoch(*record),
            Decision::SetSectors(changes) => {
                for (key_index, sectors) in changes {
                    self.set_sectors(key_index, sectors)?;
                }
            }
            Decision::AbandonGeneration(generation) => self.header.abandon_generation(generation),
            Decision::SetAbsentSeedIds(seed_ids) => self.recovery.absent_seed_ids = seed_ids.into(),
            Decision::SetCommitGaps(gaps) => self.recovery.commit_gaps = gaps,
            Decision::SetUnreadStores(stores) => self.recovery.unread_stores = stores.into(),
            Decision::SuspectKeys { lost_mark, suspect_keys, description } => {
                self.suspect_keys(suspect_keys)?;
                self.recovery.lost_mark = self.recovery.lost_mark.max(Some(lost_mark));
                self.record_action("ledger".into(), description, records)?;
            }
            Decision::RecordUnseal { description } => {
                self.record_action("operator".into(), description, records)?
            }
            Decision::SetCoveredPosition(position) => {
                self.recovery.covered_position = position;
            }
        }
        Ok(())
    }

    fn create_reply(&self, answer: Answer, has_new_login: bool) -> Reply {
        if let Answer::Admin { operation_id, result: Ok(()), .. } = answer
            && let Some(&(id, credential_id)) = self.recent_operations.front()
            && (has_new_login && id == operation_id)
            && let Some(token_hash) = self.tokens.list_with_id(credential_id).next()
            && let Some(result) = self.describe_login(token_hash)
        {
            return Reply::LoggedIn { operation_id, result: Box::new(result) };
        }
        Reply::Answer(answer)
    }

    fn apply_change(
        &mut self,
        change: Change,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), ApplyError> {
        let Change { operation_id, credential_id, event, description } = change;
        self.check_version(event.get_min_version())?;
        ensure(self.list_required_quorums([&event]).is_empty(), CheckFailure::ForbiddenByControls)?;
        // A change can remove its own token, and a login creates it.
        let actor = credential_id.and_then(|id| self.tokens.format_actor(id));
        let created_token = event.find_created_token();
        let is_by_ledger = self.header.has_version_6()
            && matches!(event, AdminEvent::Control(ControlEvent::Retire(_)));
        let may_void_changes = event.may_void_changes();
        self.apply_event(event, operation_id, credential_id, records)?;
        if may_void_changes {
            self.void_outdated_changes();
        }
        effects.has_new_login =
            created_token.is_some_and(|hash| Some(hash.to_credential_id()) == credential_id);
        let operations = Arc::make_mut(&mut self.recent_operations);
        operations.truncate(RECENT_OPERATION_COUNT - 1);
        operations.push_front((operation_id, credential_id.unwrap_or(0)));
        let actor =
            credential_id.map_or(if is_by_ledger { "ledger" } else { "operator" }.into(), |id| {
                actor
                    .or_else(|| self.tokens.format_actor(id))
                    .unwrap_or_else(|| format_token_id(id))
            });
        Ok(self.record_action(actor, description, records)?)
    }

    /// The caller has checked the approvals that `event` needs.
    pub(super) fn apply_event(
        &mut self,
        event: AdminEvent,
        operation_id: u128,
        credential_id: Option<u64>,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        match event {
            AdminEvent::CreateKey(new_key) => {
                self.create_key(new_key, operation_id, records)?;
                self.record_refusal_index();
            }
            AdminEvent::ImportKey { key, first_leaf } => {
                self.import_key(key, first_leaf, operation_id, records)?;
                self.record_refusal_index();
            }
            AdminEvent::SetKeyFrozen { key_index, is_frozen } => {
                let key = self.get_key_mut(key_index)?;
                let is_allowed = is_frozen || key.check_not_retiring().is_ok();
                ensure(is_allowed, CheckFailure::ForbiddenByControls)?;
                key.is_frozen = is_frozen
            }
            AdminEvent::SetKeyPolicy { key_index, policy } => {
                self.get_key_mut(key_index)?.policy = policy
            }
            AdminEvent::SetKeyRate { key_index, max_rate, burst } => {
                let now_us = self.header.clock.elapsed_us;
                self.get_key_mut(key_index)?.leaves.pacing.set_rate(max_rate, burst, now_us)
            }
            AdminEvent::SetPrebuiltLeaves { key_index, leaf_count } => {
                let demand = &mut self.get_key_mut(key_index)?.demand;
                Arc::make_mut(demand).fixed_prebuilt_leaves = leaf_count
            }
            AdminEvent::CreateTeam { name, change } => {
                ensure(
                    self.teams.find_with_deleted(&name).is_err(),
                    CheckFailure::DuplicateSubject,
                )?;
                self.check_grants(&change)?;
                let team_id = self.teams.add_team(Team { name, ..Team::default() }, 0);
                self.change_team(team_id, change)?;
            }
            AdminEvent::UpdateTeam { team_id, change } => {
                self.check_grants(&change)?;
                self.change_team(team_id, change)?;
                self.record_refusal_index();
            }
            AdminEvent::SetSuspension { team_ids, suspension } => {
                for team_id in team_ids {
                    self.teams.get_mut(team_id)?.suspension = suspension;
                }
                self.record_refusal_index();
            }
            AdminEvent::CreateToken { token_hash, team_id, expires_at_ms, role, login } => {
                let profile = TokenProfile::default();
                self.create_token(TokenCreation {
                    token_hash,
                    team_id,
                    expires_at_ms,
                    role,
                    login,
                    profile,
                })?
            }
            AdminEvent::CreateProfiledToken(creation) => self.create_token(*creation)?,
            AdminEvent::Control(event) => {
                self.apply_control_event(event, operation_id, credential_id, records)?
            }
            AdminEvent::SetLoginRule(rule) => {
                let team_id =
                    self.teams.find_team(&rule.team).or(Err(CheckFailure::UnknownSubject))?;
                if rule.admits_approvers() {
                    self.record_approver_change(team_id)?;
                }
                self.tokens.guards.enable_rule(&rule.name);
                self.login_rules.insert_mut(rule.name.clone(), rule);
            }
            AdminEvent::DeleteLoginRule { name } => {
                let rule = self.login_rules.get(&name).ok_or(CheckFailure::UnknownSubject)?;
                let team_id = self.teams.find_team(&rule.team).expect("a rule's team exists");
                if rule.admits_approvers() {
                    self.record_approver_change(team_id)?;
                    self.end_rule_votes(&name);
                }
                self.remove_login_rule(&name);
                self.tokens.remove_logins(team_id, &name, self.header.has_version_6());
            }
            AdminEvent::RevokeCertificates(revoked) => {
                self.end_certificate_votes(&revoked);
                self.tokens.is_bootstrap_revoked |= self.revokes_bootstrap(&revoked);
                self.revocations.add_revocations(revoked);
            }
            AdminEvent::RevokeTokens { token_hashes } => {
                for token_hash in &token_hashes {
                    self.end_token_votes(token_hash, credential_id);
                    self.tokens.revoke(token_hash);
                }
            }
        }
        Ok(())
    }

    fn change_team(&mut self, team_id: TeamId, mut change: TeamChange) -> Result<(), CheckFailure> {
        let grant_quotas = std::mem::take(&mut change.grant_quotas);
        self.teams.get_mut(team_id)?.apply_change(change);
        for (key_index, leaf_quota) in grant_quotas {
            let quotas = &mut self.get_key_mut(key_index)?.grant_quotas;
            match leaf_quota {
                Some(leaf_quota) => quotas.entry(team_id).or_default().leaf_quota = leaf_quota,
                None => _ = quotas.remove(&team_id),
            }
        }
        Ok(())
    }

    fn check_grants(&self, change: &TeamChange) -> Result<(), CheckFailure> {
        let quota_keys = change.grant_quotas.iter().map(|(key_index, _)| key_index);
        let exist = change
            .granted_keys
            .iter()
            .chain(quota_keys)
            .all(|index| (index.0 as usize) < self.keys.len());
        ensure(exist, CheckFailure::UnknownSubject)
    }

    pub(super) fn create_key(
        &mut self,
        new_key: NewKey,
        operation_id: u128,
        records: &mut Records<'_>,
    ) -> Result<KeyIndex, ApplyError> {
        let upload = self.take_upload()?;
        let is_new =
            self.find_key(&new_key.name).is_err() && !self.key_ids.contains_key(&new_key.id);
        let is_lost = self.header.has_heads() && self.is_key_lost(&new_key.public_key);
        ensure(is_new && !is_lost, CheckFailure::DuplicateSubject)?;
        let top_summary_offset =
            records.append_blob(BlobKind::Summary, &upload.top_summary_nodes)?;
        let mut key = Key::new(new_key, operation_id, top_summary_offset, self.header.clock);
        key.limit_to_sector(self.get_generation());
        let layout = key.get_layout();
        let offsets = upload.slices.iter().map(|slice| layout.append_slice(slice, records));
        // The upload of an imported key has no lower tree.
        if !upload.slices.is_empty() {
            key.store_tree(0, offsets.collect::<Result<_, _>>()?, self.header.clock.index);
        }
        Ok(self.add_key(key))
    }

    fn take_slice(&mut self) -> Result<TreeSlice, CheckFailure> {
        self.take_upload()?.slices.pop().ok_or(CheckFailure::UnknownSubject)
    }

    fn take_upload(&mut self) -> Result<TreeUpload, CheckFailure> {
        decode(&std::mem::take(&mut self.upload).concat()).map_err(|_| CheckFailure::UnknownSubject)
    }
}
