//! Binds the requests of a batch to leaves.

use std::collections::BTreeSet;

use leafsign_protocol::{FencingToken, KeyId, SessionId, TeamId};

use super::State;
use super::entry::SignRequest;
use super::key::contains_leaf;
use super::leaves::LeaseRequest;
use crate::state::ADMIN_TEAM_ID;
use crate::storage::{Archive, BindingRecord, StorageError};

const MAX_REQUEST_ID_LEN: usize = 255;

impl State {
    pub(super) fn bind_batch(
        &mut self,
        session_id: SessionId,
        fencing_token: FencingToken,
        requests: Vec<SignRequest>,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let session = self.sessions.find(session_id, fencing_token);
        let Some(session) = session.filter(|session| self.sessions.can_bind(session)) else {
            return Ok(());
        };
        let lease = LeaseRequest {
            session_id,
            min_lease_len: session.min_lease_len,
            now_us: self.clock.elapsed_us,
        };
        let mut used_key_ids = BTreeSet::new();
        for request in requests {
            let Some((team_id, key_id)) = self.authorize_request(&request) else { continue };
            let earlier = archive.find_binding(team_id.0, key_id.0, &request.request_id)?;
            // A binding of an unspent leaf is a misplaced copy of a later record. Taking it for a
            // retry would give each later request the leaf of its predecessor.
            let earlier = earlier.filter(|it| !self.keys[&key_id].leaves.is_unspent(it.leaf_index));
            let subjects = (team_id, key_id);
            if let Some(binding) =
                self.bind_request(lease, subjects, request, earlier, archive.len())?
            {
                archive.append_binding(&binding)?;
                let record = self.encode_audit_record(&binding).expect("the request is authorized");
                self.extend_audit_chain(&record);
                used_key_ids.insert(key_id);
            }
        }
        for key_id in used_key_ids {
            let key = self.keys.get_mut(&key_id).expect("a bound key exists");
            key.leaves.extend_lease(lease, key.get_certified_end());
        }
        Ok(())
    }

    fn authorize_request(&self, request: &SignRequest) -> Option<(TeamId, KeyId)> {
        let team_id = self.teams.authenticate(&request.token_hash, self.clock.wall_time_ms)?;
        let key_id = *self.key_ids_by_name.get(&request.key_name)?;
        let is_granted =
            team_id == ADMIN_TEAM_ID || self.teams.teams[team_id.0 as usize].keys.contains(&key_id);
        let is_id_valid = (1..=MAX_REQUEST_ID_LEN).contains(&request.request_id.len())
            && request.request_id.bytes().all(|byte| byte.is_ascii_graphic());
        (is_granted && is_id_valid).then_some((team_id, key_id))
    }

    /// Returns the new binding at `offset`, unless the request is refused or is a retry.
    fn bind_request(
        &mut self,
        lease: LeaseRequest,
        (team_id, key_id): (TeamId, KeyId),
        request: SignRequest,
        earlier: Option<BindingRecord>,
        offset: u64,
    ) -> Result<Option<BindingRecord>, StorageError> {
        let key = self.keys.get_mut(&key_id).expect("a named key exists");
        let team = &mut self.teams.teams[team_id.0 as usize];
        let is_voided = earlier
            .as_ref()
            .is_some_and(|earlier| contains_leaf(&key.voided_leaves, earlier.leaf_index));
        let needs_leaf = earlier.as_ref().is_none_or(|earlier| {
            earlier.message_digest == request.message_digest
                && (is_voided || contains_leaf(&key.faulty_leaves, earlier.leaf_index))
        });
        let is_within_limits = team.leaf_quota.is_none_or(|leaf_quota| team.spent < leaf_quota)
            && team.rate_limit.as_ref().is_none_or(|bucket| bucket.get_level(lease.now_us) > 0);
        if !needs_leaf || !is_within_limits || key.is_frozen || key.leaves.get_unspent() == 0 {
            return Ok(None);
        }
        if let Some(released_tail) = &self.released_tail
            && key.leaves.has_spendable_leaf(lease.now_us, key.get_certified_end())
            && !released_tail.has_binding(offset, (team_id, key_id), &request)?
        {
            return Ok(None);
        }
        let Some(leaf) = key.leaves.spend_leaf(lease, key.get_certified_end()) else {
            key.tree_wait_count += u64::from(key.leaves.pacing.get_level(lease.now_us) > 0);
            return Ok(None);
        };
        if earlier.is_some() {
            key.leaves.spent -= 1;
            key.leaves.skipped_by_restore += u64::from(is_voided);
            key.leaves.skipped_by_faulty_tree += u64::from(!is_voided);
        } else {
            team.spent += 1;
            team.rate_limit.iter_mut().for_each(|bucket| bucket.withdraw(1, lease.now_us));
        }
        let index = self.clock.index;
        match self.unconfirmed_leaves.back_mut() {
            Some(run) if (run.0, run.1, run.2.end) == (index, key_id, leaf) => run.2.end += 1,
            _ => self.unconfirmed_leaves.push_back((index, key_id, leaf..leaf + 1)),
        }
        Ok(Some(BindingRecord {
            team_id: team_id.0,
            key_id: key_id.0,
            leaf_index: leaf,
            wall_time_ms: self.clock.wall_time_ms,
            message_digest: request.message_digest,
            request_id: request.request_id.into(),
            attribution: None,
        }))
    }
}
