//! Decides requests to sign: authorization first, and a leaf once the request ID is looked up.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use leafsign_protocol::http::ANY_HSS_KEY;
use leafsign_protocol::limits::{check_name, check_request_id};
use leafsign_protocol::signer::{SignRequest, SignerCommand};
use leafsign_protocol::{DeviceProfile, Refusal, TeamId};

use super::Leader;
use crate::state::{
    Answer, Batch, Decision, KeyIndex, LedgerState, Lookup, Origin, SignBatch, SignItem, Verdict,
};
use crate::work::AppliedSummary;

/// A longer search takes more time than an authorization.
const MAX_CACHED_GRANT_COUNT: usize = 32;

/// The team, the key and the credential ID of an authorized request.
type Grant = (TeamId, KeyIndex, u64);

pub(super) fn list_bound_ids(hasher: &FixedState, batch: &Batch) -> impl Iterator<Item = u64> {
    let items = batch.decisions.iter().flat_map(|decision| match decision {
        Decision::Sign(batch) => batch.items.as_slice(),
        _ => &[],
    });
    let bindings = items.filter(|item| item.verdict.get_new_leaf().is_some());
    bindings.map(|item| hash_id(hasher, item))
}

fn hash_id(hasher: &FixedState, item: &SignItem) -> u64 {
    hasher.hash_one((item.team_id, item.key_index, item.request_id.as_str()))
}

/// A request's team, key name and request ID.
#[derive(Hash)]
struct RequestIdentity<'a>(TeamId, &'a str, &'a str);

/// The ID of a token that was refused, and that a caller who has chosen its secret can create later.
#[derive(Hash)]
struct Credential(u64);

impl<'a> RequestIdentity<'a> {
    fn from_item(state: &'a LedgerState, item: &'a SignItem) -> Self {
        Self(item.team_id, &state.get_key(item.key_index).identity.name, &item.request_id)
    }
}

impl Leader {
    /// Returns the batch with `Replay` as the verdict of each authorized request, for now.
    pub(super) fn authorize_batch(
        &mut self,
        origin: Origin,
        command: &SignerCommand,
    ) -> Option<SignBatch> {
        let SignerCommand::Sign { session_id, fencing_token, requests } = command else {
            return None;
        };
        let session = self.entry.get_state().sessions.find(*session_id);
        if session.is_none_or(|session| session.fencing_token != *fencing_token) {
            self.entry.answer(origin, Answer::StaleFencingToken);
            return None;
        }
        let mut grants = Vec::new();
        let create_item = |request| {
            let (grant, verdict) = match self.authorize_with_cache(request, &mut grants) {
                Ok(grant) => (Some(grant), Verdict::Replay),
                Err(refusal) => {
                    if refusal == Refusal::Unauthenticated {
                        let credential = Credential(request.token_hash.to_credential_id());
                        let index = self.entry.get_state().header.clock.index;
                        self.refusals.record_refusal(credential, index);
                    }
                    (None, Verdict::Refuse(Box::new(refusal.prepare_for_log())))
                }
            };
            let (team_id, key_index, credential_id) = grant.unwrap_or_default();
            let request_id = grant.map(|_| request.request_id.clone()).unwrap_or_default();
            let annotations = grant.map(|_| request.annotations.clone()).unwrap_or_default();
            let SignRequest { is_id_quoted, message_digest, .. } = *request;
            SignItem {
                team_id,
                key_index,
                credential_id,
                request_id,
                is_id_quoted,
                message_digest,
                annotations,
                verdict,
                id_hash: Default::default(),
            }
        };
        Some(SignBatch {
            origin,
            fencing_token: *fencing_token,
            items: requests.iter().map(create_item).collect(),
            packed_fields: requests.find_packed_fields(),
        })
    }

    pub(super) fn decide_sign_batch(
        &mut self,
        summary: &AppliedSummary,
        mut batch: SignBatch,
        lookups: &[Lookup],
        signer_index: Option<u64>,
    ) {
        let session = batch.fencing_token.counter;
        // The session may have expired during the lookup.
        if self.entry.get_state().sessions.open.get(&session).is_none() {
            return self.entry.answer(batch.origin, Answer::StaleFencingToken);
        }
        let has_version_5 = self.entry.get_state().header.has_version_5();
        let mut used_keys = Vec::new();
        for (item, lookup) in batch.items.iter_mut().zip(lookups.iter().copied()) {
            // The lookup precedes every limit, so a frozen or exhausted key still answers a retry.
            // The replica that replies repeats a lookup that has failed here.
            let is_bound = !matches!(lookup, Lookup::Unbound | Lookup::Unusable { .. });
            let id = hash_id(&self.id_hasher, item);
            if is_bound || !matches!(item.verdict, Verdict::Replay) || self.bound_ids.contains(id) {
                continue;
            }
            let choice =
                match self.entry.get_state().check_controls(item, lookup != Lookup::Unbound) {
                    Ok(_) => self.choose_leaf(summary, session, item, id, signer_index),
                    Err(refusal) => Err(Verdict::Refuse(Box::new(refusal))),
                };
            item.verdict = match (choice, lookup) {
                (Ok(leaf), Lookup::Unusable { leaf: replaced_leaf }) if has_version_5 => {
                    Verdict::Replace { leaf, replaced_leaf }
                }
                (Ok(leaf), Lookup::Unusable { .. }) => Verdict::Rebind(leaf),
                (Ok(leaf), _) => Verdict::Bind(leaf),
                (Err(verdict), _) => verdict,
            };
            if item.verdict.get_new_leaf().is_some() {
                self.entry.spend_leaf(session, item);
                self.bound_ids.insert(id);
                used_keys.push(item.key_index);
            } else if let Verdict::Refuse(_) = item.verdict {
                let state = self.entry.get_state();
                let identity = RequestIdentity::from_item(state, item);
                self.refusals.record_refusal(identity, state.header.clock.index);
            }
        }
        if self.can_refuse_without_entry(summary, &batch) {
            return self.unlogged_refusals.push(batch.origin);
        }
        // Only a binding keeps all the fields of its request.
        match used_keys.len() == batch.items.len() {
            true => batch.items.set_packed_fields(batch.packed_fields.take()),
            false => batch.items.iter_mut().for_each(SignItem::remove_unused_fields),
        }
        used_keys.sort_unstable();
        used_keys.dedup();
        for key_index in used_keys {
            self.leases.record_lease_use(
                &mut self.entry,
                &mut self.ceilings,
                summary,
                key_index,
                session,
            );
            self.trees.record_key_use(key_index);
        }
        batch.items.is_packed = has_version_5;
        self.entry.add_sign_batch(batch);
    }

    /// Like [`Self::authorize_request`]. `grants` has authorized requests of the same batch, whose
    /// token and key need no second check.
    fn authorize_with_cache<'a>(
        &self,
        request: &'a SignRequest,
        grants: &mut Vec<(&'a SignRequest, Grant)>,
    ) -> Result<Grant, Refusal> {
        let has_same_subjects = |(earlier, _): &&(&SignRequest, Grant)| {
            earlier.token_hash == request.token_hash
                && earlier.key_name == request.key_name
                && earlier.expected_key == request.expected_key
        };
        if let Some(&(_, grant)) = grants.iter().find(has_same_subjects) {
            check_request_id(&request.request_id)?;
            return request.annotations.check_annotations().map(|()| grant);
        }
        let grant = self.authorize_request(request)?;
        if grants.len() < MAX_CACHED_GRANT_COUNT {
            grants.push((request, grant));
        }
        Ok(grant)
    }

    fn authorize_request(&self, request: &SignRequest) -> Result<Grant, Refusal> {
        let token = self.entry.get_state().authenticate_signer(&request.token_hash)?;
        // A refusal quotes the name, and goes to the log.
        let key_index =
            self.entry
                .get_state()
                .find_granted_key(token.team_id, &request.key_name)
                .map_err(|refusal| check_name("key", &request.key_name).err().unwrap_or(refusal))?;
        check_request_id(&request.request_id)?;
        request.annotations.check_annotations()?;
        let key = self.entry.get_state().get_key(key_index);
        let is_expected = request.expected_key.matches_key(&key.identity.public_key)
            || request.expected_key.matches_key(ANY_HSS_KEY)
                && !key.policy.profile.is_some_and(DeviceProfile::is_bare_lms);
        if !is_expected {
            return Err(Refusal::PublicKeyMismatch);
        }
        Ok((token.team_id, key_index, token.credential_id))
    }

    /// Returns the next leaf of the session's lease.
    fn choose_leaf(
        &mut self,
        summary: &AppliedSummary,
        session: u64,
        item: &SignItem,
        id: u64,
        signer_index: Option<u64>,
    ) -> Result<u64, Verdict> {
        let refuse = |refusal| Err(Verdict::Refuse(Box::new(refusal)));
        let (key, team) = (
            self.entry.get_state().get_key(item.key_index),
            self.entry.get_state().teams.get(item.team_id),
        );
        if key.leaves.get_unspent() == 0 {
            return refuse(Refusal::KeyExhausted);
        }
        if key.is_frozen {
            return refuse(Refusal::KeyFrozen);
        }
        if key.leaves.get_unspent() <= key.policy.held_leaves {
            return refuse(Refusal::LeavesHeld { held_leaves: key.leaves.get_unspent() });
        }
        if let Some(quota) =
            key.grant_quotas.get(&item.team_id).filter(|quota| quota.spent >= quota.leaf_quota)
        {
            return refuse(Refusal::GrantQuotaExceeded { leaf_quota: quota.leaf_quota });
        }
        if self.is_ledger_full || self.entry.get_state().full_since_index.is_some() {
            return refuse(Refusal::LedgerFull);
        }
        if let Some(leaf_quota) = team
            .leaf_quota
            .filter(|quota| self.entry.get_state().teams.get_spent(item.team_id) >= *quota)
        {
            return refuse(Refusal::QuotaExceeded { leaf_quota });
        }
        let state = self.entry.get_state();
        let (team_rates, now_us) = (&state.team_rates, state.header.clock.elapsed_us);
        if let Some(rate_limit) =
            team.rate_limit.filter(|rate| !team_rates.has_leaf(item.team_id, *rate, now_us))
        {
            return refuse(Refusal::TeamRateExceeded { rate_limit });
        }
        if self.refusals.has_later_refusal(signer_index) {
            let identity = RequestIdentity::from_item(self.entry.get_state(), item);
            if self.refusals.precedes_right(item.team_id, identity.1, signer_index)
                || self.refusals.is_superseded(identity, signer_index)
                || self.refusals.is_superseded(Credential(item.credential_id), signer_index)
            {
                return Err(Verdict::Defer { awaits_tree: false });
            }
        }
        let Some(leaf) = self.leases.find_leased_leaf(
            &mut self.entry,
            &mut self.ceilings,
            summary,
            item.key_index,
            session,
        ) else {
            return Err(self.defer_request(item, id));
        };
        self.ceilings.remove_waiting(item.key_index, item.team_id, id);
        let (tree_id, _) = self.entry.get_state().get_key(item.key_index).locate_leaf(leaf);
        if self.lost_trees.is_suspended(self.entry.get_now().monotonic, tree_id) {
            return Err(Verdict::Defer { awaits_tree: false });
        }
        Ok(leaf)
    }

    fn defer_request(&mut self, item: &SignItem, id: u64) -> Verdict {
        self.trees.record_key_use(item.key_index);
        let key = self.entry.get_state().get_key(item.key_index);
        let allowed_count =
            key.leaves.get_paced_end(self.entry.get_state().header.clock.elapsed_us)
                - key.leaves.frontier;
        let is_paced = allowed_count < key.leaves.get_sector_end() - key.leaves.frontier;
        // Further requests for the message will be refused, so they must not raise the ceiling (S2).
        if let Some(max_count) = self.entry.get_state().count_approved_copies(item)
            && !self.ceilings.add_waiting_message(item, id, max_count.max(1))
        {
            return Verdict::Defer { awaits_tree: key.is_frontier_unbuilt() };
        }
        match self.ceilings.add_waiting(item.key_index, item.team_id, id, allowed_count) {
            false if is_paced => Verdict::Refuse(Box::new(Refusal::KeyRateExceeded {
                max_rate: key.leaves.pacing.rate,
            })),
            _ => Verdict::Defer { awaits_tree: key.is_frontier_unbuilt() },
        }
    }
}
