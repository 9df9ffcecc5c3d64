//! Checks and records the verdicts of a batch of requests.

use leafsign_protocol::Refusal;
use leafsign_protocol::signer::BoundLeaf;

use super::LedgerState;
use super::audit_head::{BatchBindings, BindingSubject, BoundBatch};
use super::check::{ApplyError, CheckFailure, ensure};
use super::contexts::{JobId, append_inline_data, append_reference};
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
        SignBatch { origin, fencing_token, items, .. }: SignBatch,
        records: &mut Records<'_>,
        effects: &mut Effects,
    ) -> Result<(), StorageError> {
        let needs_reply = effects.needs_reply(origin);
        let mut signed_items = Vec::with_capacity(if needs_reply { items.len() } else { 0 });
        let mut used_keys = Vec::new();
        let is_current = self.sessions.is_current(fencing_token);
        let session = is_current.then_some(fencing_token.counter);
        let mut bindings = BatchBindings::with_capacity(items.len());
        for (index, item) in items.iter().enumerate() {
            // A replay changes nothing, so only the replica that replies reads its binding.
            if !needs_reply && is_current && matches!(item.verdict, Verdict::Replay) {
                continue;
            }
            let result = match self.apply_verdict(session, (index, item), &mut bindings, records) {
                Ok(result) => result,
                Err(ApplyError::Storage(error)) => return Err(error),
                Err(ApplyError::Check(failure)) => Err(self.refuse_item(item, failure)),
            };
            if needs_reply {
                let key = result.is_ok().then(|| self.get_key(item.key_index));
                used_keys
                    .extend(result.iter().filter(|leaf| !leaf.is_replayed).map(|_| item.key_index));
                signed_items.push(SignedItem {
                    credential_id: item.credential_id,
                    key_name: key.map(|key| key.identity.name.clone()).unwrap_or_default(),
                    request_id: item.request_id.clone(),
                    message_digest: item.message_digest,
                    result,
                });
            }
        }
        let (wall_time_ms, items) = (self.header.clock.wall_time_ms, items.into_vec());
        self.audit_head.append_bindings(BoundBatch { wall_time_ms, items, bindings });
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

    /// `session` is `None` if the batch's fencing token is stale.
    fn apply_verdict(
        &mut self,
        session: Option<u64>,
        (index, item): (usize, &SignItem),
        bindings: &mut BatchBindings,
        records: &mut Records<'_>,
    ) -> Result<Result<BoundLeaf, Refusal>, ApplyError> {
        let session = session.ok_or(CheckFailure::StaleFencingToken)?;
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
                if records.is_speculative() {
                    self.spend_leaf(session, item)?;
                } else {
                    let subject_index = self.bind_leaf(session, leaf, item, bindings, records)?;
                    bindings.indexes.push((index, subject_index));
                }
                (leaf, false)
            }
        };
        let (tree_id, leaf_index) = self.get_key(item.key_index).locate_leaf(leaf);
        Ok(Ok(BoundLeaf { team_id: item.team_id, tree_id, leaf_index, is_replayed }))
    }

    /// Returns the index of the binding's subject in `bindings`.
    fn bind_leaf(
        &mut self,
        session: u64,
        leaf: u64,
        item: &SignItem,
        bindings: &mut BatchBindings,
        records: &mut Records<'_>,
    ) -> Result<usize, ApplyError> {
        let replaced_leaf = match self.is_known_new(item, records) {
            true => None,
            false => self.check_binding(item, records)?,
        };
        let is_compact = self.header.has_version_5();
        let (wall_time_ms, annotations) = (self.header.clock.wall_time_ms, &item.annotations);
        let subject_index = self.resolve_subject(item, bindings, records.get_archive_len());
        let (subject, data) = (&bindings.subjects[subject_index], &mut bindings.attribution_data);
        data.clear();
        match &subject.context {
            Some((offset, base)) => append_reference(data, *offset, base, annotations),
            None => append_inline_data(data, annotations, &subject.claims),
        }
        ensure(data.len() <= MAX_ATTRIBUTION_LEN, CheckFailure::AttributionTooLong)?;
        self.spend_leaf(session, item)?;
        if let Some(leaf) = replaced_leaf {
            self.get_key_mut(item.key_index)?.count_replaced_binding(leaf);
        }
        if is_compact && subject.context.is_none() && !data.is_empty() {
            let offset =
                self.contexts.append_context(item, &subject.claims, wall_time_ms, records)?;
            data.clear();
            append_reference(data, offset, annotations, annotations);
            if self.contexts.get_context_count() == 1 {
                bindings.open_subjects.clear();
            }
        }
        let binding = BindingRecord {
            team_id: item.team_id.0,
            key_id: self.get_key(item.key_index).identity.id.0,
            leaf_index: leaf,
            wall_time_ms,
            message_digest: item.message_digest.0,
            request_id: item.request_id.clone(),
            attribution: Some(Attribution { credential_id: item.credential_id, data: &data[..] }),
        };
        records.append_binding(&binding, item.id_hash, is_compact)?;
        Ok(subject_index)
    }

    /// Returns the index in `bindings` of the subject for a binding of `item` at `archive_len`.
    fn resolve_subject(
        &self,
        item: &SignItem,
        bindings: &mut BatchBindings,
        archive_len: u64,
    ) -> usize {
        let (job_id, key_index) = (JobId::from_item(item), item.key_index);
        let is_open = self.contexts.is_open(archive_len, self.header.clock.wall_time_ms);
        if is_open && let Some(index) = bindings.open_subjects.get(&(job_id, key_index)) {
            return *index;
        }
        let context = self.contexts.find_context(&job_id).filter(|_| is_open);
        let claims = match context {
            Some((_, context)) => {
                bindings.open_subjects.insert((job_id, key_index), bindings.subjects.len());
                Some(&context.claims)
            }
            None => self.tokens.find_login(item.team_id, item.credential_id).map(|it| &it.claims),
        };
        // `spend_leaf` refuses an unknown team or key.
        let team = self.teams.contains(item.team_id).then(|| self.teams.get(item.team_id));
        let key = self.keys.get(key_index.0 as usize);
        bindings.subjects.push(BindingSubject {
            team_name: team.map(|team| team.name.clone()).unwrap_or_default(),
            key_name: key.map(|key| key.identity.name.clone()).unwrap_or_default(),
            claims: claims.cloned().unwrap_or_default(),
            context: context.map(|(offset, context)| (*offset, context.annotations.clone())),
        });
        bindings.subjects.len() - 1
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
