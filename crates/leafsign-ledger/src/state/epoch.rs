//! Records the first decision of an epoch: a bootstrap, a cold start or a restore.

use std::sync::Arc;

use leafsign_protocol::{KeyId, TokenHash};

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{EpochCause, EpochStart, Suspension};
use super::records::Records;
use super::teams::ADMIN_TEAM_ID;
use super::{LedgerState, Token};

impl LedgerState {
    pub(super) fn start_epoch(
        &mut self,
        start: EpochStart,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let EpochStart { epoch, cause, bounds, .. } = start;
        let is_restore = matches!(cause, EpochCause::Restored { .. });
        let skips_nothing = bounds.is_empty() && self.header.has_heads() && !is_restore;
        let are_bounds_valid = (bounds.len() == self.keys.len() || skips_nothing)
            && self.keys.iter().zip(&bounds).all(|(key, bound)| key.leaves.can_skip_below(*bound));
        ensure(are_bounds_valid, CheckFailure::LeavesOverLimit)?;
        let clock = self.header.clock;
        for (key, bound) in self.keys.iter_mut().zip(bounds) {
            Arc::make_mut(key).skip_below(bound, is_restore, clock.elapsed_us);
        }
        if self.header.is_provisional() {
            // Each replica derived that time from its own log.
            self.header.accepted.wall_time_ms = clock.wall_time_ms;
        }
        self.header.cluster_version = self.header.get_entry_version();
        (self.header.epoch, self.header.covered_until_ms) = (epoch, start.covered_until_ms);
        self.absent_ceilings = Arc::new(start.absent_ceilings);
        match cause {
            EpochCause::Bootstrap { admin_token_hash, key_fingerprint } => {
                self.header.key_fingerprint = Some(key_fingerprint);
                self.header.origin = Some(epoch);
                self.header.accepted.wall_time_ms = clock.wall_time_ms;
                self.replace_admin_tokens(admin_token_hash);
            }
            EpochCause::Automatic | EpochCause::NothingLost => {}
            EpochCause::Restored {
                receipt,
                new_admin_token_hash,
                voids_bindings,
                are_stores_lost,
            } => {
                if voids_bindings {
                    self.void_unaccepted_bindings(records)?;
                }
                self.close_sessions_and_suspend_teams()?;
                new_admin_token_hash.into_iter().for_each(|hash| self.replace_admin_tokens(hash));
                self.receipt = Some(Arc::new(receipt));
                (self.header.last_restore, self.header.seal) = (Some(epoch), None);
                // The frontiers are those of the receipt, so a later skip by time starts here.
                self.header.accepted.wall_time_ms = clock.wall_time_ms;
                if are_stores_lost {
                    self.header.stores_lost_epoch = Some(epoch);
                    self.stores.destination_ids.clear();
                }
            }
        }
        Ok(self.record_action(start.actor, start.description, records)?)
    }

    /// Another history may have given these leaves to other requests, before heads.
    fn void_unaccepted_bindings(&mut self, records: &Records<'_>) -> Result<(), ApplyError> {
        let mut leaves = Arc::unwrap_or_clone(std::mem::take(&mut self.unconfirmed_leaves));
        records.visit_bindings(self.header.accepted.archive_len, |binding| {
            let leaf = binding.leaf_index;
            leaves.push((self.key_ids[&KeyId(binding.key_id)], leaf..leaf + 1));
        })?;
        for (key_index, leaves) in leaves {
            Arc::make_mut(&mut self.get_key_mut(key_index)?.voided_leaves).insert(leaves);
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
        let token = Token::new(&token_hash, ADMIN_TEAM_ID, self.header.clock.wall_time_ms, None);
        self.tokens.insert(token_hash, token);
    }
}
