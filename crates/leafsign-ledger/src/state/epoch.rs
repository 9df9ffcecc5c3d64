//! Records the first decision of an epoch: a bootstrap, a cold start or a restore.

use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::audit::RestoreBoundary;
use leafsign_protocol::{Epoch, KeyId, TokenHash, is_mutant};

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{EpochCause, EpochStart, KeyIndex, Restore, Suspension};
use super::records::Records;
use super::teams::ADMIN_TEAM_ID;
use super::{Header, LedgerState, SectorState, Token};

impl Header {
    /// Returns whether `epoch` is of a later generation that the operator has given up for this history (G5).
    pub fn has_abandoned(&self, epoch: Epoch) -> bool {
        (self.epoch.get_generation() + 1..=self.abandoned_generation)
            .contains(&epoch.get_generation())
    }

    pub(super) fn abandon_generation(&mut self, generation: u8) {
        self.abandoned_generation = self.abandoned_generation.max(generation);
    }
}

impl LedgerState {
    pub(super) fn start_epoch(
        &mut self,
        start: EpochStart,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        self.check_epoch_start(&start)?;
        let EpochStart { epoch, cause, bounds, .. } = start;
        let clock = self.header.clock;
        for (key, bound) in self.keys.iter_mut().zip(bounds) {
            let key = crate::state::SharedKey::make_mut(key);
            // Release 0.4.0 bounded a lost history by the pacing, so its skips used that up.
            match cause {
                EpochCause::Restored(_) => {}
                EpochCause::RestoredWithReceipt { .. } => key.leaves.pacing.clear(clock.elapsed_us),
                _ => key.leaves.pace_skip(bound, clock.elapsed_us),
            }
            key.skip_below(bound);
        }
        if self.header.is_provisional() {
            // Each replica derived that time from its own log.
            self.header.accepted.wall_time_ms = clock.wall_time_ms;
        }
        self.header.cluster_version = self.header.get_entry_version();
        (self.header.epoch, self.header.covered_until_ms) = (epoch, start.covered_until_ms);
        self.absent_ceilings = Arc::new(start.absent_ceilings);
        Arc::make_mut(&mut self.replica_changes).leaving_slot = None;
        match cause {
            EpochCause::Bootstrap { admin_token_hash, key_fingerprint } => {
                self.header.key_fingerprint = Some(key_fingerprint);
                self.header.origin = Some(epoch);
                self.header.accepted.wall_time_ms = clock.wall_time_ms;
                self.replace_admin_tokens(admin_token_hash);
            }
            EpochCause::Automatic | EpochCause::NothingLost => {}
            EpochCause::RestoredWithReceipt {
                receipt,
                new_admin_token_hash,
                voids_bindings,
                are_stores_lost,
            } => {
                if voids_bindings {
                    self.void_unaccepted_bindings(records)?;
                }
                self.record_restore(new_admin_token_hash)?;
                self.receipt = Some(Arc::new(receipt));
                if are_stores_lost {
                    self.header.stores_lost_epoch = Some(epoch);
                    self.stores.destination_ids.clear();
                }
            }
            EpochCause::Restored(mut restore) => {
                let retired_names = std::mem::take(&mut restore.absent_retired_names);
                self.restore_controls(std::mem::take(&mut restore.controls), retired_names)?;
                self.void_leaves(&restore.voided_leaves)?;
                self.record_restore(restore.new_admin_token_hash)?;
                self.enter_generation(restore);
                self.record_restore_boundary(records);
            }
        }
        Ok(self.record_action(start.actor, start.description, records)?)
    }

    /// Checks that each key skips forward, and at least to the sector of the epoch's generation.
    fn check_epoch_start(&self, start: &EpochStart) -> Result<(), CheckFailure> {
        let EpochStart { epoch, cause, bounds, .. } = start;
        let skips_nothing = bounds.is_empty()
            && self.header.has_heads()
            && !matches!(cause, EpochCause::Restored(_) | EpochCause::RestoredWithReceipt { .. });
        let are_bounds_valid = (bounds.len() == self.keys.len() || skips_nothing)
            && self.keys.iter().zip(bounds).all(|(key, bound)| key.leaves.can_skip_below(*bound));
        ensure(are_bounds_valid, CheckFailure::LeavesOverLimit)?;
        let generation = epoch.get_generation();
        let EpochCause::Restored(Restore { sectors, .. }) = cause else {
            let keeps_generation = generation == self.get_generation() || self.keys.is_empty();
            return ensure(keeps_generation, CheckFailure::LeavesOverLimit);
        };
        let reaches_sector = |(index, state): (usize, &SectorState)| {
            let (key, params) = (&self.keys[index], self.keys[index].identity.params);
            (*state == key.sectors || !key.sectors.is_accepted())
                && state.find_sectors().is_none_or(|sectors| sectors.is_valid(params))
                && bounds[index] >= state.get_sector(params, generation).start
        };
        let are_sectors_valid = generation >= self.get_generation()
            && sectors.len() == self.keys.len()
            && sectors.iter().enumerate().all(reaches_sector);
        let is_unchecked = is_mutant!(RecoversWithoutSkip)
            || is_mutant!(RestoreOmitsSectorStart)
            || is_mutant!(RestoresOnEarlierGeneration);
        ensure(are_sectors_valid || is_unchecked, CheckFailure::LeavesOverLimit)
    }

    fn record_restore(
        &mut self,
        new_admin_token_hash: Option<TokenHash>,
    ) -> Result<(), CheckFailure> {
        self.close_sessions_and_suspend_teams()?;
        new_admin_token_hash.into_iter().for_each(|hash| self.replace_admin_tokens(hash));
        (self.header.last_restore, self.header.seal) = (Some(self.header.epoch), None);
        self.header.accepted.wall_time_ms = self.header.clock.wall_time_ms;
        Ok(())
    }

    /// A speculative state has no audit log.
    fn record_restore_boundary(&mut self, records: &Records<'_>) {
        if !records.is_speculative() {
            Arc::make_mut(&mut self.recovery.restore_boundaries).push(RestoreBoundary {
                epoch: self.header.epoch.to_string(),
                time_ms: self.header.clock.wall_time_ms,
                cursor: records.get_archive_len(),
                head: self.audit_head.wait_for_head(),
            });
        }
    }

    fn enter_generation(&mut self, restore: Restore) {
        let generation = self.get_generation();
        for (key, sectors) in self.keys.iter_mut().zip(restore.sectors) {
            let key = crate::state::SharedKey::make_mut(key);
            if std::mem::replace(&mut key.sectors, sectors) != sectors {
                self.recovery.sectors_index = self.header.clock.index;
            }
            key.limit_to_sector(generation);
        }
        self.recovery.absent_sectors = Arc::new(restore.absent_sectors);
        self.recovery.lost_mark = restore.lost_mark;
    }

    /// Replays the restore of an earlier release, whose entry does not list these leaves.
    fn void_unaccepted_bindings(&mut self, records: &Records<'_>) -> Result<(), ApplyError> {
        let mut leaves = Vec::clone(&self.unconfirmed_leaves);
        records.visit_bindings(self.header.accepted.archive_len, |binding| {
            let leaf = binding.leaf_index;
            leaves.push((self.key_ids[&KeyId(binding.key_id)], leaf..leaf + 1));
        })?;
        Ok(self.void_leaves(&leaves)?)
    }

    fn void_leaves(&mut self, leaves: &[(KeyIndex, Range<u64>)]) -> Result<(), CheckFailure> {
        self.unconfirmed_leaves = Arc::default();
        for (key_index, leaves) in leaves {
            Arc::make_mut(&mut self.get_key_mut(*key_index)?.voided_leaves).insert(leaves.clone());
        }
        Ok(())
    }

    /// The lost history may have revoked tokens or grants.
    fn close_sessions_and_suspend_teams(&mut self) -> Result<(), CheckFailure> {
        let session_ids: Vec<_> = self.sessions.open.values().map(|session| session.id).collect();
        session_ids.into_iter().for_each(|session_id| self.close_session(session_id));
        for team_id in Vec::from_iter(self.teams.list_user_teams(None)) {
            self.teams.get_mut(team_id)?.suspension.get_or_insert(Suspension::AllTeams);
        }
        Ok(())
    }

    /// Makes `token_hash` the only admin token.
    fn replace_admin_tokens(&mut self, token_hash: TokenHash) {
        let replaced: Vec<_> =
            self.tokens.list_for_team(ADMIN_TEAM_ID, None).map(|(hash, _)| *hash).collect();
        replaced.iter().for_each(|hash| self.tokens.revoke(hash));
        self.disable_admin_rules();
        let token = Token::new(&token_hash, ADMIN_TEAM_ID, self.header.clock.wall_time_ms, None);
        self.tokens.insert(token_hash, token);
    }
}
