//! Checks and records the verdicts of a batch of requests.

use leafsign_protocol::signer::BoundLeaf;
use leafsign_protocol::{FencingToken, Refusal};

use super::LedgerState;
use super::audit_chain::encode_hashed_binding;
use super::check::{ApplyError, CheckFailure, ensure};
use super::contexts::{encode_inline_data, encode_reference};
use super::decision::{KeyIndex, SignBatch, SignItem, Verdict};
use super::effects::{Effects, Reply, SignedItem};
use super::lookups::Lookup;
use super::records::Records;
use crate::storage::{Attribution, BindingRecord, MAX_ATTRIBUTION_LEN, StorageError};

/// The most ranges of one lease that a reply describes.
const MAX_HINTS_PER_LEASE: usize = 4;

impl LedgerState {
    /// Spends the leaf of `item`'s verdict, without looking its request ID up.
    pub fn spend_leaf(&mut self, session: u64, item: &SignItem) -> Result<(), CheckFailure> {
        let Some(leaf) = item.verdict.get_new_leaf() else { return Ok(()) };
        ensure(self.teams.contains(item.team_id), CheckFailure::UnknownSubject)?;
        let permit = self.check_controls(item, !matches!(item.verdict, Verdict::Bind(_)));
        let permit = permit.or(Err(CheckFailure::ForbiddenByControls))?;
        let (wall_time_ms, has_version_5) =
            (self.header.clock.wall_time_ms, self.header.has_version_5());
        let key = self.get_key_mut(item.key_index)?;
        // The checkpoints of version 4 have no such field.
        if has_version_5 {
            key.record_demand(wall_time_ms);
        }
        key.leaves.spend_leaf(session, leaf)?;
        key.last_spent_at_ms = wall_time_ms;
        if let Verdict::Bind(_) = item.verdict {
            if let Some(quota) = key.grant_quotas.get_mut(&item.team_id) {
                quota.spent += 1;
            }
            self.teams.count_leaf(item.team_id);
        }
        self.use_permit(permit);
        if let Some(rate_limit) = self.teams.get(item.team_id).rate_limit {
            let now_us = self.header.clock.elapsed_us;
            self.team_rates.withdraw_leaf(item.team_id, rate_limit, now_us);
        }
        Ok(())
    }

    pub(super) fn apply_sign_batch(
        &mut self,
        SignBatch { origin, fencing_token, items }: SignBatch,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), StorageError> {
        let needs_reply = effects.needs_reply(origin);
        let mut signed_items = Vec::with_capacity(if needs_reply { items.len() } else { 0 });
        let mut used_keys = Vec::new();
        let is_current = self.sessions.is_current(fencing_token);
        if !records.is_speculative() {
            self.audit_head.reserve_records(items.len());
        }
        for item in items {
            // A replay changes nothing, so only the replica that replies reads its binding.
            if !needs_reply && is_current && matches!(item.verdict, Verdict::Replay) {
                continue;
            }
            let result = match self.apply_verdict(fencing_token, &item, records) {
                Ok(result) => result,
                Err(ApplyError::Storage(error)) => return Err(error),
                Err(ApplyError::Check(failure)) => Err(self.refuse_item(&item, failure)),
            };
            if needs_reply {
                let key = result.is_ok().then(|| self.get_key(item.key_index));
                used_keys
                    .extend(result.iter().filter(|leaf| !leaf.is_replayed).map(|_| item.key_index));
                signed_items.push(SignedItem {
                    credential_id: item.credential_id,
                    key_name: key.map(|key| key.identity.name.clone()).unwrap_or_default(),
                    request_id: item.request_id,
                    message_digest: item.message_digest,
                    result,
                });
            }
        }
        used_keys.sort_unstable();
        used_keys.dedup();
        let list_hints = |key_index: KeyIndex| {
            self.get_key(key_index)
                .list_leased_ranges(fencing_token.counter)
                .take(MAX_HINTS_PER_LEASE)
        };
        let leases = used_keys.into_iter().flat_map(list_hints).collect();
        effects.add_reply(
            self.header.clock.index,
            origin,
            Reply::Signed { items: signed_items, leases },
        );
        Ok(())
    }

    fn apply_verdict(
        &mut self,
        fencing_token: FencingToken,
        item: &SignItem,
        records: &mut Records<'_>,
    ) -> Result<Result<BoundLeaf, Refusal>, ApplyError> {
        ensure(self.sessions.is_current(fencing_token), CheckFailure::StaleFencingToken)?;
        let (leaf, is_replayed) = match item.verdict {
            Verdict::Refuse(ref refusal) => {
                self.record_refusal_index();
                return Ok(Err((**refusal).clone()));
            }
            Verdict::Defer { awaits_tree } => {
                self.get_key_mut(item.key_index)?.tree_wait_count += u64::from(awaits_tree);
                return Ok(Err(Refusal::TreeNotReady));
            }
            Verdict::Replay if self.is_lookup_unverified(item.key_index, records) => {
                return Ok(Err(Refusal::ArchiveUnverified));
            }
            Verdict::Replay => match self.look_up(item, records) {
                Ok(Lookup::Bound { leaf }) => (leaf, true),
                Ok(Lookup::Conflict) => return Ok(Err(Refusal::RequestIdConflict)),
                // The binding became unusable, or was refused, or a lookup failed or was deferred.
                Ok(_) => return Ok(Err(Refusal::TreeNotReady)),
                // A replay changes no state, so only this request depends on the record.
                Err(StorageError::DamagedRecord { offset, .. }) => {
                    return Ok(Err(Refusal::RecordDamaged { offset }));
                }
                Err(error) => return Err(error.into()),
            },
            Verdict::Bind(leaf) | Verdict::Rebind(leaf) | Verdict::Replace { leaf, .. } => {
                self.bind_leaf(fencing_token.counter, leaf, item, records)?;
                (leaf, false)
            }
        };
        let (tree_id, leaf_index) = self.get_key(item.key_index).locate_leaf(leaf);
        Ok(Ok(BoundLeaf { team_id: item.team_id, tree_id, leaf_index, is_replayed }))
    }

    fn bind_leaf(
        &mut self,
        session: u64,
        leaf: u64,
        item: &SignItem,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        if records.is_speculative() {
            return Ok(self.spend_leaf(session, item)?);
        }
        let replaced_leaf = self.check_binding(item, records)?;
        let is_compact = self.header.has_version_5();
        let wall_time_ms = self.header.clock.wall_time_ms;
        let context = self.contexts.find_context(item, records.get_archive_len(), wall_time_ms);
        let claims = match context {
            Some((_, context)) => context.claims.clone(),
            None => {
                let login = self.tokens.find_login(item.team_id, item.credential_id);
                login.map(|login| login.claims.clone()).unwrap_or_default()
            }
        };
        let annotations = &item.annotations;
        let mut data = match context {
            Some((offset, context)) => encode_reference(*offset, &context.annotations, annotations),
            None => encode_inline_data(annotations, &claims),
        };
        ensure(data.len() <= MAX_ATTRIBUTION_LEN, CheckFailure::AttributionTooLong)?;
        let needs_context = is_compact && context.is_none() && !data.is_empty();
        self.spend_leaf(session, item)?;
        if let Some(leaf) = replaced_leaf {
            self.get_key_mut(item.key_index)?.count_replaced_binding(leaf);
        }
        if needs_context {
            let offset = self.contexts.append_context(item, &claims, wall_time_ms, records)?;
            data = encode_reference(offset, annotations, annotations);
        }
        let identity = &self.keys[item.key_index.0 as usize].identity;
        let binding = BindingRecord {
            team_id: item.team_id.0,
            key_id: identity.id.0,
            leaf_index: leaf,
            wall_time_ms,
            message_digest: item.message_digest.0,
            request_id: item.request_id.clone(),
            attribution: Some(Attribution { credential_id: item.credential_id, data }),
        };
        records.append_binding(&binding, is_compact)?;
        let names = [self.teams.get(item.team_id).name.as_str(), identity.name.as_str()];
        self.audit_head.append_record(|output| {
            encode_hashed_binding(output, &binding, names, [annotations, &claims])
        });
        Ok(())
    }

    /// A faulty replica may have answered with the refused leaf, so it never signs anything else
    /// (D2). The signer submits the request again.
    fn refuse_item(&mut self, item: &SignItem, failure: CheckFailure) -> Refusal {
        self.record_failure(failure, Some(item));
        let now_us = self.header.clock.elapsed_us;
        if let Some(leaf) = item.verdict.get_new_leaf()
            && let Ok(key) = self.get_key_mut(item.key_index)
            && leaf < key.get_certified_end()
        {
            key.leaves.skip_refused(leaf, now_us);
        }
        Refusal::TreeNotReady
    }
}
