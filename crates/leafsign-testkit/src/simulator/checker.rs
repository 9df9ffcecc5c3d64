//! Checks the answers that clients and the operator get against the promises.
//!
//! The true [`History`] only decides whether a stated limit applies, and whether a cold start kept
//! every returned signature.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leafsign_ledger::simulation::EpochCause;
use leafsign_lms::{HssPublicKey, HssSignature, SignError, verify_hss};
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeyStatus};
use leafsign_protocol::operator::{Receipt, ReceiptLine};
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{Epoch, Mark, MessageDigest, SessionId, TreeId};
use leafsign_signer::jobs::{SignJobError, Signature};

use super::history::{Entry, History};
use super::report::{Counters, Limit, Property, Violation, ensure, increment_counter};
use super::settings::START_TIME_MS;
use super::signer::Answer;
use super::workload::{Call, Request};

#[derive(Default)]
pub struct Checker {
    pub history: History,
    pub counters: Counters,
    pub limit: Option<Limit>,
    /// Sessions whose process was cloned or reverted, so that one copy can miss what another saw.
    pub copied_sessions: BTreeSet<SessionId>,
    pub has_faulty_builder: bool,
    max_clock_error_ms: u64,
    /// How far the wall time of any applied entry was ahead of the true time.
    max_timestamp_lead_ms: u64,
    /// By public key. A name has several keys if a rollback lost one and its order was repeated.
    keys: BTreeMap<Bytes, KeyRecord>,
    /// A hash of the signature by each (tree identifier, leaf index), at every level.
    leaf_signatures: BTreeMap<([u8; 16], u32), MessageDigest>,
    certificates: BTreeMap<TreeId, MessageDigest>,
    /// The distinct signatures of each request ID, each with its entry.
    signatures: BTreeMap<String, Vec<(MessageDigest, Mark)>>,
    /// Each acknowledged revocation: the token's ID, the time of the reply, and its entry.
    revocations: Vec<(String, u64, Mark)>,
    /// The request IDs that were sent for each key name.
    request_ids: BTreeMap<String, BTreeSet<String>>,
    /// Why a restore's ceilings are too low, by its epoch, if it was first applied after a later
    /// epoch. The next restore commits such an entry as part of its log, and raises the ceilings.
    /// It is a violation only if the ledger uses the state between the two restores.
    stale_restores: BTreeMap<Epoch, String>,
}

#[derive(Default)]
struct KeyRecord {
    /// The highest ceiling in any history: a busier client could have used every leaf below it.
    highest_ceiling: u64,
    name: String,
    /// When each leaf was first returned.
    leaves: BTreeMap<u64, u64>,
}

impl Checker {
    pub fn new(max_clock_error_ms: u64) -> Self {
        Self { max_clock_error_ms, ..Self::default() }
    }

    pub fn count_event(&mut self, name: &str) {
        increment_counter(&mut self.counters, name);
    }

    pub fn enter_limit(&mut self, limit: Limit) {
        tracing::warn!(?limit, "a limit of the design applies from now on");
        if self.limit.is_none() {
            self.limit = Some(limit);
            self.count_event(&format!("limit.entered.{limit:?}"));
        }
    }

    pub fn record_call(&mut self, call: &Call) {
        if let Request::Sign(request, _) = &call.request {
            let request_ids = self.request_ids.entry(request.key_name.to_string()).or_default();
            request_ids.insert(request.request_id.to_string());
        }
    }

    /// Checks an entry that a replica applied, and returns whether it commits a restore.
    pub fn check_entry(&mut self, now_ms: u64, entry: Entry) -> Result<bool, Violation> {
        let mark = entry.mark;
        if !self.history.insert_entry(now_ms, entry)? {
            return Ok(false);
        }
        let entry = self.history.get_entry(mark);
        let lead_ms = entry.wall_time_ms.saturating_sub(START_TIME_MS + now_ms);
        self.max_timestamp_lead_ms = self.max_timestamp_lead_ms.max(lead_ms);
        for key in &entry.keys {
            let create_record = || KeyRecord { name: key.name.to_string(), ..KeyRecord::default() };
            let record = self.keys.entry(key.public_key.clone()).or_insert_with(create_record);
            record.highest_ceiling = record.highest_ceiling.max(key.ceiling);
        }
        // A certificate that no client sees is still a signature by a top leaf.
        for (tree_id, certificate) in &entry.certificates {
            let digest = MessageDigest::from_message(certificate);
            let first_digest = *self.certificates.entry(*tree_id).or_insert(digest);
            ensure(first_digest == digest, Property::LeafUniqueness, || {
                format!("the top leaf of {tree_id:?} certified two different roots")
            })?;
        }
        let Some(cause) = entry.epoch_cause.clone() else { return Ok(false) };
        let name = match &cause {
            EpochCause::Bootstrap { .. } => "cold_start.bootstrap",
            EpochCause::Vouched { .. } => "cold_start.automatic",
            EpochCause::NothingLost => "cold_start.nothing_lost",
            EpochCause::Restored { .. } => "cold_start.restored",
        };
        tracing::info!(position = %mark.position, "{name} is committed");
        self.count_event(name);
        if let EpochCause::Restored { receipt, .. } = &cause {
            let is_stale =
                self.history.epoch_starts.iter().any(|start| start.epoch() > mark.epoch());
            match self.check_receipt(receipt, mark) {
                Err(violation) if is_stale => {
                    self.count_event("stale_restores");
                    self.stale_restores.insert(mark.epoch(), violation.description);
                }
                result => result?,
            }
            return Ok(true);
        }
        self.check_last_restore(mark)?;
        if let EpochCause::Vouched { vouchers } = &cause
            && self.history.has_unrestored_branch
            && (self.history.were_closed_elsewhere(vouchers, mark)
                || !vouchers.is_disjoint(&self.copied_sessions))
        {
            self.enter_limit(Limit::CutOffVouchers);
        }
        let entries = self.signatures.values().flatten().map(|(_, binding_entry)| *binding_entry);
        for binding_entry in entries.collect::<BTreeSet<_>>() {
            self.check_binding_survives(binding_entry, mark)?;
        }
        Ok(false)
    }

    pub fn check_answer(
        &mut self,
        now_ms: u64,
        call: &Call,
        answer: &Answer,
    ) -> Result<(), Violation> {
        if let Answer::Signature(_, mark) | Answer::Admin(_, mark) = answer {
            self.check_last_restore(*mark)?;
        }
        match (&call.request, answer) {
            (Request::Sign(request, _), Answer::Signature(signature, mark)) => {
                for epoch_start in &self.history.epoch_starts {
                    self.check_binding_survives(*mark, *epoch_start)?;
                }
                self.check_signature(now_ms, call, request, signature)?;
                self.check_token(call, request, *mark)?;
                self.check_retry(request, signature, *mark)
            }
            // A leaf that a faulty builder got wrong is found by the signature's verification.
            (_, Answer::SigningError(SignJobError::Sign(SignError::SelfVerification(_))))
                if self.has_faulty_builder =>
            {
                self.count_event("signatures_withheld");
                Ok(())
            }
            (_, Answer::SigningError(error)) => {
                ensure(false, Property::Stability, || format!("{call:?} failed: {error}"))
            }
            (_, Answer::Refusal(problem)) => {
                self.count_event(&format!("refusal.{:?}", problem.code));
                Ok(())
            }
            (_, Answer::Admin(AdminReply::Key(status), mark)) => {
                self.check_status(call, status, *mark)
            }
            (Request::Admin(AdminRequest::RevokeToken { id, .. }), Answer::Admin(_, mark)) => {
                self.count_event("revocations");
                self.revocations.push((id.clone(), now_ms, *mark));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Checks that the signature verifies and shares no leaf with another.
    fn check_signature(
        &mut self,
        now_ms: u64,
        call: &Call,
        request: &SignRequest,
        signature: &Signature,
    ) -> Result<(), Violation> {
        self.count_event("signatures");
        let key = self.keys.iter_mut().find(|(public_key, record)| {
            record.name == request.key_name
                && verify_hss(public_key, call.get_message(), &signature.bytes).is_ok()
        });
        let Some((public_key, record)) = key else {
            let description = format!("the signature of {} does not verify", request.request_id);
            return Err(Violation { property: Property::Durability, description });
        };
        let public_key = HssPublicKey::parse(public_key).expect("the signature verified");
        let parsed = HssSignature::parse(&public_key, &signature.bytes).expect("it verified");
        let leaf = parsed.compute_key_leaf_index().expect("a simulated key is small");
        record.leaves.entry(leaf).or_insert(now_ms);
        for level in parsed.levels() {
            let leaf_index = level.signature.leaf_index();
            let digest = MessageDigest::from_message(level.signature.as_bytes());
            let entry = self.leaf_signatures.entry((level.public_key.identifier(), leaf_index));
            ensure(*entry.or_insert(digest) == digest, Property::LeafUniqueness, || {
                format!(
                    "{} reuses leaf {leaf_index} of a tree of key {} (key leaf {leaf})",
                    request.request_id, request.key_name
                )
            })?;
        }
        Ok(())
    }

    fn check_retry(
        &mut self,
        request: &SignRequest,
        signature: &Signature,
        mark: Mark,
    ) -> Result<(), Violation> {
        let digest = MessageDigest::from_message(&signature.bytes);
        let earlier_signatures = self.signatures.entry(request.request_id.to_string()).or_default();
        if earlier_signatures.iter().any(|(earlier_digest, _)| *earlier_digest == digest) {
            increment_counter(&mut self.counters, "identical_retries");
            return Ok(());
        }
        let earlier_entries: Vec<_> = earlier_signatures.iter().map(|(_, entry)| *entry).collect();
        earlier_signatures.push((digest, mark));
        for earlier in earlier_entries {
            let is_lost = self.is_separated_by_restore(earlier, mark);
            let is_voided =
                || self.history.is_voided(earlier, mark) || self.history.is_voided(mark, earlier);
            ensure(is_lost || is_voided(), Property::Idempotence, || {
                format!("{} got two different signatures", request.request_id)
            })?;
            self.count_event(if is_lost {
                "exemption.BindingLostInRestore"
            } else {
                "exemption.BindingVoidedByRestore"
            });
        }
        Ok(())
    }

    fn check_token(
        &mut self,
        call: &Call,
        request: &SignRequest,
        mark: Mark,
    ) -> Result<(), Violation> {
        let token_id = request.token_hash.to_token_id();
        let is_earlier = |(id, revoked_at_ms, _): &&(String, u64, Mark)| {
            *id == token_id && *revoked_at_ms <= call.started_at_ms
        };
        let revocations: Vec<_> = self.revocations.iter().filter(is_earlier).cloned().collect();
        for (_, _, revocation) in revocations {
            ensure(self.is_separated_by_restore(revocation, mark), Property::Revocation, || {
                format!("{} was signed after token {token_id} was revoked", request.request_id)
            })?;
            self.count_event("exemption.RevocationLostInRestore");
        }
        Ok(())
    }

    /// Checks that a cold start without a skip kept the entry of a returned signature.
    fn check_binding_survives(
        &self,
        binding_entry: Mark,
        epoch_start: Mark,
    ) -> Result<(), Violation> {
        let epoch = binding_entry.epoch();
        let is_kept = epoch >= epoch_start.epoch()
            || Some(epoch) < self.history.get_entry(epoch_start).last_restore
            || self.history.is_ancestor(binding_entry, epoch_start);
        ensure(is_kept, Property::Durability, || {
            format!(
                "the cold start at {} lost a signature's entry at {}",
                epoch_start.position, binding_entry.position
            )
        })
    }

    fn check_receipt(&mut self, receipt: &Receipt, restore: Mark) -> Result<(), Violation> {
        // The lines of keys that the restored history lacks are only carried forward.
        let keys = &self.history.get_entry(restore).keys;
        let is_restored = |line: &&ReceiptLine| {
            keys.iter().any(|key| hex::encode(&key.public_key) == line.public_key)
        };
        for line in receipt.keys.iter().filter(is_restored) {
            let record = self.find_key(&line.public_key);
            let highest_leaf = record.leaves.keys().next_back().copied();
            ensure(highest_leaf < Some(line.ceiling), Property::Accounting, || {
                format!(
                    "a restore resumes key {} at leaf {}, but leaf {highest_leaf:?} is used",
                    record.name, line.ceiling
                )
            })?;
            let shortfall = record.highest_ceiling - line.ceiling;
            if shortfall > 0 {
                // The skip trusts the clocks: a timestamp from the future shortens it.
                let lead_ms = self.max_timestamp_lead_ms;
                let is_explained = lead_ms > self.max_clock_error_ms
                    && shortfall * 1000 <= line.max_rate * lead_ms;
                ensure(is_explained, Property::Accounting, || {
                    format!(
                        "a restore resumes key {} {shortfall} leaves below an earlier ceiling",
                        record.name
                    )
                })?;
                increment_counter(&mut self.counters, "exemption.ClocksAheadOfSkip");
            }
        }
        Ok(())
    }

    /// Checks that the latest restore at `mark` is not in `stale_restores`.
    fn check_last_restore(&self, mark: Mark) -> Result<(), Violation> {
        let last_restore = self.history.get_entry(mark).last_restore;
        match last_restore.and_then(|epoch| self.stale_restores.get(&epoch)) {
            Some(cause) => Err(Violation {
                property: Property::Accounting,
                description: format!("{cause}; no later restore precedes {}", mark.position),
            }),
            None => Ok(()),
        }
    }

    fn check_status(
        &mut self,
        call: &Call,
        status: &KeyStatus,
        mark: Mark,
    ) -> Result<(), Violation> {
        self.count_event("status_reads");
        let returned_times = self.find_key(&status.public_key).leaves.values();
        let used_count =
            returned_times.filter(|at_ms| **at_ms <= call.started_at_ms).count() as u64;
        let request_count = self.request_ids.get(&status.name).map_or(0, BTreeSet::len) as u64;
        let is_restored = self.history.get_entry(mark).last_restore.is_some();
        let KeyStatus { capacity, spent, skipped, leased, remaining, .. } = *status;
        let is_correct = spent + skipped + leased + remaining == capacity
            && skipped == status.skipped_by_restore + status.skipped_by_faulty_tree
            && spent + status.skipped_by_restore >= used_count
            && (is_restored || status.skipped_by_restore == 0)
            && (self.has_faulty_builder || status.skipped_by_faulty_tree == 0);
        ensure(is_correct, Property::Accounting, || {
            format!("clients hold {used_count} leaves, but the status is {status:?}")
        })?;
        if status.skipped_by_faulty_tree > 0 {
            self.count_event("status_reads_with_faulty_tree");
        }
        ensure(spent <= request_count, Property::Idempotence, || {
            format!("{request_count} requests spent {spent} leaves of key {}", status.name)
        })
    }

    /// Returns whether the entries are on different branches, with a restore since their fork.
    fn is_separated_by_restore(&self, first: Mark, second: Mark) -> bool {
        let history = &self.history;
        !history.is_ancestor(first, second)
            && !history.is_ancestor(second, first)
            && history.get_entry(first).last_restore != history.get_entry(second).last_restore
    }

    fn find_key(&self, hex_public_key: &str) -> &KeyRecord {
        &self.keys[&hex::decode(hex_public_key).expect("a public key is hexadecimal")[..]]
    }
}

#[cfg(test)]
mod tests {
    use leafsign_ledger::simulation::KeyOutline;
    use leafsign_protocol::operator::RECEIPT_VERSION;
    use leafsign_signer::core::CallId;

    use super::*;

    /// Applies a restore that starts epoch `number` at `ceiling`, and returns its mark.
    fn apply_restore(
        checker: &mut Checker,
        parent: Option<Mark>,
        number: u64,
        ceiling: u64,
    ) -> Result<Mark, Violation> {
        let epoch = Epoch { number, nonce: 0 };
        let mut mark = Mark::default();
        mark.position.term.epoch = epoch;
        mark.position.index = parent.map_or(0, |parent| parent.position.index + 1);
        let public_key = Bytes::from_static(b"key");
        let line = ReceiptLine {
            public_key: hex::encode(&public_key),
            ceiling,
            max_rate: 1,
            wall_time_ms: 0,
        };
        let receipt = Receipt {
            version: RECEIPT_VERSION,
            origin: Epoch::default(),
            epoch,
            keys: vec![line],
            checksum: String::new(),
        };
        let keys = vec![KeyOutline { name: "main".into(), public_key, ceiling }];
        checker.check_entry(0, Entry::from_restore(mark, parent, receipt, keys)).map(|_| mark)
    }

    #[test]
    fn rejects_a_reply_from_a_stale_restore_but_not_from_its_successor() -> Result<(), Violation> {
        let mut checker = Checker::new(500);
        checker.history.may_fork = true;
        let root = apply_restore(&mut checker, None, 1, 100)?;
        apply_restore(&mut checker, Some(root), 3, 300)?;
        let stale = apply_restore(&mut checker, Some(root), 2, 200)?;
        let successor = apply_restore(&mut checker, Some(stale), 4, 400)?;

        let request = Request::Admin(AdminRequest::ListTeams);
        let call = Call { id: CallId(0), started_at_ms: 0, request };
        let create_answer = |mark| Answer::Admin(AdminReply::Tokens(Vec::new()), mark);
        checker.check_answer(0, &call, &create_answer(successor))?;
        let violation = checker.check_answer(0, &call, &create_answer(stale)).unwrap_err();
        assert_eq!(violation.property, Property::Accounting);

        // The check of the highest epoch is not deferred.
        let violation = apply_restore(&mut checker, Some(root), 5, 399).unwrap_err();
        assert_eq!(violation.property, Property::Accounting);
        Ok(())
    }
}
