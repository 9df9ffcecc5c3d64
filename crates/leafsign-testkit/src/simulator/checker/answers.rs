//! Checks the answers that clients get against the promises.

use std::collections::BTreeSet;

use leafsign_ledger::state::Decision;
use leafsign_lms::{HssPublicKey, HssSignature, SignError, verify_hss};
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeyStatus};
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{Mark, MessageDigest};
use leafsign_signer::jobs::{SignJobError, Signature};

use super::{Checker, Observation, ReturnedSignature, get_generation};
use crate::simulator::call::{Answer, Call, Request};
use crate::simulator::report::{Property, Violation, ensure};

impl Checker {
    pub fn record_call(&mut self, call: &Call) {
        self.record_update(call);
        if let Request::Sign(request, _) = &call.request {
            let request_ids = self.request_ids.entry(request.key_name.to_string()).or_default();
            request_ids.insert(request.request_id.to_string());
            self.final_refusals.record_attempt(request);
        }
        if let Request::Admin(request) | Request::Attempt(request, _) = &call.request
            && let AdminRequest::SetKeyFrozen { name, is_frozen: true } = request
        {
            self.frozen_key_names.insert(name.clone());
        }
        if let Request::Admin(AdminRequest::CreateKey(spec)) = &call.request {
            self.recovery_leaves
                .extend(spec.recovery_leaves.map(|count| (spec.name.clone(), count)));
            self.first_unused_leaves
                .extend(spec.import.iter().map(|it| (it.public_key.clone(), it.first_leaf)));
        }
    }

    pub fn check_answer(
        &mut self,
        now_ms: u64,
        call: &Call,
        answer: &Answer,
    ) -> Result<(), Violation> {
        self.check_update_answer(now_ms, call, answer)?;
        let observe = |mark: &Mark| Observation { mark: *mark, started_at_ms: call.started_at_ms };
        match (&call.request, answer) {
            (Request::Sign(request, _), Answer::Signature(signature, mark)) => {
                let leaf = self.check_signature(now_ms, call, request, signature, observe(mark))?;
                let binding = self.check_binding(request, leaf, *mark)?;
                self.check_token(request, observe(mark))?;
                let digest = MessageDigest::from_message(&signature.bytes);
                self.check_retry(
                    request,
                    ReturnedSignature { digest, binding, observation: observe(mark) },
                )
            }
            // A leaf that a faulty builder got wrong is found by the signature's verification.
            (_, Answer::SigningError(SignJobError::Sign(SignError::SelfVerification(_))))
                if self.causes.has_faulty_builder =>
            {
                self.count_event("signatures_withheld");
                Ok(())
            }
            (_, Answer::SigningError(error)) => {
                ensure(false, Property::Stability, || format!("{call:?} failed: {error}"))
            }
            (_, Answer::Refusal(problem)) => {
                self.count_event(&format!("refusal.{:?}", problem.code));
                self.record_final_refusal(call, problem);
                Ok(())
            }
            (_, Answer::Admin(AdminReply::Key(status), mark)) => {
                self.check_status(status, observe(mark))
            }
            (Request::Admin(AdminRequest::RevokeToken { id, .. }), Answer::Admin(_, mark)) => {
                self.count_event("revocations");
                self.revocations.push((id.clone(), now_ms, *mark));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Checks that the signature verifies, shares no leaf with another, and was reserved. Returns its leaf.
    fn check_signature(
        &mut self,
        now_ms: u64,
        call: &Call,
        request: &SignRequest,
        signature: &Signature,
        observation: Observation,
    ) -> Result<u64, Violation> {
        self.count_event("signatures");
        let SignRequest { request_id, key_name, .. } = request;
        let key = self.keys.iter_mut().find(|(public_key, record)| {
            record.name == key_name
                && verify_hss(public_key, call.get_message(), &signature.bytes).is_ok()
        });
        let Some((public_key, record)) = key else {
            let description = format!("the signature of {request_id} does not verify");
            return Err(Violation { property: Property::Durability, description });
        };
        let public_key = &public_key.clone();
        let parsed_key = HssPublicKey::parse(public_key).expect("the signature verified");
        let parsed = HssSignature::parse(&parsed_key, &signature.bytes).expect("it verified");
        let leaf = parsed.compute_key_leaf_index().expect("a simulated key is small");
        // `check_binding` reports a signature that has none.
        let binding = self.history.find_binding(request_id, leaf, observation.mark);
        let binding = binding.map_or(observation.mark, |binding| binding.mark);
        record.returned_leaves.entry((leaf, binding)).or_insert(now_ms);
        let generations = [record.sectors.first_generation, get_generation(binding)];
        if generations[1] > generations[0] {
            self.count_event(if generations[0] > 0 {
                "signatures.recovered_later_key"
            } else {
                "signatures.recovered_key"
            });
        }
        for (level_index, level) in parsed.levels().iter().enumerate() {
            let (leaf_index, digest) = (
                level.signature.leaf_index(),
                MessageDigest::from_message(level.signature.as_bytes()),
            );
            let entry = self.leaf_signatures.entry((level.public_key.identifier(), leaf_index));
            let signatures = entry.or_default();
            if signatures.iter().any(|other| other.digest == digest) {
                continue;
            }
            let conflicts = signatures.iter().map(|it| (it.binding, it.observation)).collect();
            signatures.push(ReturnedSignature { digest, binding, observation });
            let first = self.find_unexplained_conflict(binding, conflicts);
            ensure(first.is_none(), Property::LeafUniqueness, || {
                format!(
                    "{request_id} reuses leaf {leaf_index} at level {level_index} of key {key_name} (key leaf {leaf}): {first:?}, {observation:?}"
                )
            })?;
        }
        // A rollback revives a retired set.
        let accepts_any_set = self.causes.store_rollback_ms.is_some();
        let is_reserved =
            self.stores.is_reserved(public_key, leaf, get_generation(binding), accepts_any_set);
        ensure(is_reserved, Property::Reservation, || {
            format!("no majority of the stores reserves leaf {leaf} of key {key_name}")
        })?;
        Ok(leaf)
    }

    /// Returns the entry that bound the leaf of a signature.
    fn check_binding(
        &self,
        request: &SignRequest,
        leaf: u64,
        reply: Mark,
    ) -> Result<Mark, Violation> {
        let request_id = &request.request_id;
        let Some(binding) = self.history.find_binding(request_id, leaf, reply) else {
            let description = format!(
                "{request_id} got leaf {leaf}, but no entry up to {} binds it",
                reply.position
            );
            return Err(Violation { property: Property::Durability, description });
        };
        ensure(binding.is_token_current, Property::Fencing, || {
            format!(
                "{request_id} was bound at {} with a stale fencing token",
                binding.mark.position
            )
        })?;
        Ok(binding.mark)
    }

    fn check_retry(
        &mut self,
        request: &SignRequest,
        signature: ReturnedSignature,
    ) -> Result<(), Violation> {
        let earlier_signatures =
            self.signatures.get(request.request_id.as_str()).map_or(&[][..], Vec::as_slice);
        if earlier_signatures.iter().any(|earlier| earlier.digest == signature.digest) {
            self.count_event("identical_retries");
            return Ok(());
        }
        let limits: Option<Vec<_>> = earlier_signatures
            .iter()
            .map(|earlier| self.find_retry_limit(earlier, &signature))
            .collect();
        ensure(limits.is_some(), Property::Idempotence, || {
            format!("{} got two different signatures", request.request_id)
        })?;
        limits
            .into_iter()
            .flatten()
            .for_each(|limit| self.count_event(&format!("exemption.RetryChanged.{limit}")));
        self.signatures.entry(request.request_id.to_string()).or_default().push(signature);
        Ok(())
    }

    /// Returns the stated limit that lets one request have both signatures.
    fn find_retry_limit(
        &self,
        first: &ReturnedSignature,
        second: &ReturnedSignature,
    ) -> Option<&'static str> {
        let (older, newer) = (first.binding.min(second.binding), first.binding.max(second.binding));
        if self.history.is_ancestor(older, newer) && self.is_loss_accepted(older, newer) {
            return Some("AcceptedLoss");
        }
        if self.is_separated_by_restore(first.binding, second.binding) {
            return Some("LostInRestore");
        }
        self.is_separated_by_rollback(first.binding, second.binding)
            .then_some("UnreportedStoreRollback")
    }

    /// Returns whether an entry after `binding`, up to its descendant `last`, accepts the loss of bytes that
    /// were archived with `binding`.
    fn is_loss_accepted(&self, binding: Mark, last: Mark) -> bool {
        let find_len =
            |(mark, len): (&Mark, &u64)| self.history.is_ancestor(*mark, last).then_some(*len);
        let start = self.archive_lens.range(..binding).rev().find_map(find_len).unwrap_or(0);
        let end = self.archive_lens.range(binding..).find_map(find_len).unwrap_or(u64::MAX);
        let decisions = self.history.list_decisions_backward(last);
        decisions.take_while(|(entry, _)| entry.parent >= Some(binding)).any(|(_, decision)| {
            matches!(decision, Decision::AcceptLostRecords { ranges, .. }
                if ranges.iter().any(|range| range.start < end && start < range.end))
        })
    }

    /// A revocation is acknowledged once it is committed, so only a restore can undo it.
    fn check_token(
        &mut self,
        request: &SignRequest,
        observation: Observation,
    ) -> Result<(), Violation> {
        let token_id = request.token_hash.to_token_id();
        let is_earlier = |(id, revoked_at_ms, _): &&(String, u64, Mark)| {
            *id == token_id && *revoked_at_ms <= observation.started_at_ms
        };
        for (_, _, revocation) in
            Vec::from_iter(self.revocations.iter().filter(is_earlier).cloned())
        {
            if self.is_separated_by_restore(revocation, observation.mark) {
                self.count_event("exemption.RevocationLostInRestore");
                continue;
            }
            ensure(
                self.is_lost_in_rollback(revocation, observation.mark),
                Property::Revocation,
                || format!("{} was signed after token {token_id} was revoked", request.request_id),
            )?;
            self.count_event("exemption.UnreportedStoreRollback");
        }
        Ok(())
    }

    /// Returns whether the history up to `last` skips a tree, and none that was certified at cluster
    /// version 5. The seed and the hash of the certificate replace every record of such a tree.
    fn skips_only_unhashed_trees(&self, last: Mark) -> bool {
        let (mut skipped_trees, mut is_hashed_tree_skipped) = (BTreeSet::new(), false);
        for (_, decision) in self.history.list_decisions_backward(last) {
            match decision {
                Decision::SkipTree { key_index, tree_index, .. } => {
                    skipped_trees.insert((key_index, tree_index));
                }
                Decision::StoreCertificate { key_index, tree_index, .. } => {
                    is_hashed_tree_skipped |= skipped_trees.contains(&(key_index, tree_index));
                }
                Decision::RaiseVersion { cluster_version: 5.. } if is_hashed_tree_skipped => {
                    return false;
                }
                _ => {}
            }
        }
        !skipped_trees.is_empty()
    }

    fn check_status(
        &mut self,
        status: &KeyStatus,
        observation: Observation,
    ) -> Result<(), Violation> {
        self.count_event("status_reads");
        let public_key = hex::decode(&status.public_key).expect("a public key is hexadecimal");
        let returned_leaves = self.keys[&public_key[..]].returned_leaves.iter();
        // The leaves of a later generation count as leased.
        let used = returned_leaves.filter(|((_, binding), at_ms)| {
            **at_ms <= observation.started_at_ms
                && get_generation(*binding) <= get_generation(observation.mark)
        });
        let KeyStatus {
            capacity,
            spent,
            skipped,
            leased,
            remaining,
            skipped_by_restore,
            skipped_by_faulty_tree,
            skipped_by_import,
            ..
        } = *status;
        let kept = used
            .clone()
            .filter(|((_, binding), _)| !self.is_lost_in_rollback(*binding, observation.mark));
        let used_count = BTreeSet::from_iter(kept.map(|((leaf, _), _)| leaf)).len() as u64;
        let total_count = BTreeSet::from_iter(used.map(|((leaf, _), _)| leaf)).len() as u64;
        // An import in a later generation also skips the leaves of an earlier import.
        let imported_end = self.keys[&public_key[..]].imported_end;
        let covered_count =
            spent + skipped_by_restore + skipped_by_import.saturating_sub(imported_end);
        if (used_count..total_count).contains(&covered_count) {
            self.count_event("exemption.UnreportedStoreRollback");
        }
        let has_cold_start = self.history.get_outline(observation.mark).cold_start_count > 0;
        let has_lost_tree =
            || self.causes.has_damaged_segment && self.skips_only_unhashed_trees(observation.mark);
        let is_correct = spent + skipped + leased + remaining == capacity
            && covered_count >= used_count
            && (has_cold_start || skipped_by_restore == 0)
            && (self.causes.has_faulty_builder || skipped_by_faulty_tree == 0 || has_lost_tree())
            && (self.causes.has_altered_state
                || skipped == skipped_by_restore + skipped_by_faulty_tree + skipped_by_import);
        ensure(is_correct, Property::Accounting, || {
            format!("clients hold {used_count} leaves, but the status is {status:?}")
        })?;
        let key = &self.keys[&public_key[..]];
        let sector = key.get_sector(get_generation(observation.mark));
        let is_within_sector = remaining <= sector.end - sector.start
            && status.recovery_leaves == capacity - sector.end
            && leased >= status.recovery_leaves;
        ensure(is_within_sector || key.is_from_version_4, Property::Accounting, || {
            format!("the sector is {sector:?}, but the status is {status:?}")
        })?;
        if skipped_by_faulty_tree > 0 {
            self.count_event("status_reads_with_faulty_tree");
        }
        let request_count = self.request_ids.get(&status.name).map_or(0, BTreeSet::len) as u64;
        // Each lost binding has at least 64 bytes, and its retry can spend one more leaf.
        let count_lost_bindings = || -> u64 {
            let decisions = self.history.list_decisions_backward(observation.mark);
            let ranges = decisions.flat_map(|(_, decision)| match decision {
                Decision::AcceptLostRecords { ranges, .. } => ranges.as_slice(),
                _ => &[],
            });
            ranges.map(|range| (range.end - range.start) / 64).sum()
        };
        ensure(
            spent <= request_count || spent <= request_count + count_lost_bindings(),
            Property::Idempotence,
            || format!("{request_count} requests spent {spent} leaves of key {}", status.name),
        )
    }
}
