//! Checks the entries that replicas log and commit.

use std::collections::BTreeSet;

use bytes::Bytes;
use leafsign_ledger::consensus;
use leafsign_ledger::state::{
    AdminEvent, Batch, Decision, EpochCause, EpochStart, KeyIndex, Verdict,
};
use leafsign_protocol::{Mark, MessageDigest};

use super::{Checker, KeyRecord};
use crate::simulator::report::{Property, Violation, ensure};
use crate::simulator::workers::AppliedState;

/// A cold start may cost a key this fraction of its capacity, beside the end of a lower tree.
const MAX_LOSS_DIVISOR: u64 = 256;

impl Checker {
    pub fn check_logged_entry(
        &mut self,
        now_ms: u64,
        entry: &consensus::Entry,
    ) -> Result<(), Violation> {
        let mark = entry.mark;
        if !self.history.insert_entry(now_ms, entry) {
            return Ok(());
        }
        // A rollback can take a vote from the heads, so that its ballot is won again.
        let is_position_reused = self.history.list_marks_at(mark.position.index).any(|other| {
            other != mark && other.position == mark.position && !self.precedes_store_rollback(other)
        });
        let is_leader_copied = self.copied_slots.contains(&mark.position.ballot().leader.slot);
        ensure(!is_position_reused || is_leader_copied, Property::Consensus, || {
            format!("two different entries were logged at {}", mark.position)
        })?;
        for decision in self.history.get_entry(mark).decisions.clone() {
            match decision {
                Decision::Change(change) => {
                    let AdminEvent::CreateKey(key) = change.event else { continue };
                    let tree_len = key.params.lower().map_or(1, |params| params.leaf_count());
                    let record = KeyRecord {
                        name: key.name.to_string(),
                        capacity: key.params.capacity(),
                        max_rate: key.max_rate,
                        burst: key.burst,
                        tree_len,
                        ..KeyRecord::default()
                    };
                    let record = self.keys.entry(key.public_key.clone()).or_insert(record);
                    ensure(record.name == key.name, Property::LeafUniqueness, || {
                        format!("keys {} and {} have one public key", record.name, key.name)
                    })?;
                }
                // An older build must refuse the entry before it decodes a decision.
                Decision::RaiseVersion { cluster_version } => {
                    let is_refused =
                        Batch::decode(entry.get_payload(), cluster_version - 1).is_err();
                    ensure(is_refused, Property::Stability, || {
                        format!("the entry that starts version {cluster_version} has a lower one")
                    })?;
                }
                // A certificate that no client sees is still a signature by a top leaf.
                Decision::StoreCertificate { key_index, tree_index, certificate } => {
                    let (key, digest) =
                        (self.get_key(mark, key_index), MessageDigest::from_message(&certificate));
                    let certificates = key.certificates.entry(tree_index).or_default();
                    certificates.push((mark, digest));
                    let conflicts = certificates.iter().filter(|(_, other)| *other != digest);
                    let (conflicts, name) = (conflicts.copied().collect(), key.name.clone());
                    let conflict = self.find_unexplained_conflict(mark, conflicts);
                    ensure(conflict.is_none(), Property::LeafUniqueness, || {
                        format!("top leaf {tree_index} of key {name} certified two different roots")
                    })?;
                }
                Decision::StartEpoch(start)
                    if self.causes.are_stores_lost
                        && !self.causes.is_rollback_tolerated
                        && !are_stores_distrusted(&start) =>
                {
                    let rollback_ms = self.causes.store_rollback_ms;
                    self.trusted_rollbacks.extend(rollback_ms.map(|time_ms| (mark, time_ms)));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Checks an entry that a replica takes for committed, and returns whether it commits a restore.
    pub fn check_commit(&mut self, now_ms: u64, mark: Mark) -> Result<bool, Violation> {
        if !self.history.record_commit(now_ms, mark) {
            return Ok(false);
        }
        self.count_event("entries");
        let entry = self.history.get_entry(mark);
        self.max_session_count = self.max_session_count.max(entry.outline.sessions.len() as u64);
        self.check_commit_is_stored(mark)?;
        let earlier = self.last_commit.replace(mark);
        let is_fork = entry.parent != earlier;
        let is_explained =
            !is_fork || earlier.is_some_and(|earlier| self.is_separated_by_restore(earlier, mark));
        let is_forgotten =
            !is_explained && earlier.is_some_and(|earlier| self.record_fork(now_ms, earlier, mark));
        ensure(is_explained || is_forgotten, Property::Consensus, || {
            format!(
                "the committed history forks at {} although nothing was restored",
                mark.position
            )
        })?;
        self.has_unrestored_branch |= is_fork;
        let mut is_restore = false;
        for decision in self.history.get_entry(mark).decisions.clone() {
            tracing::trace!(index = mark.position.index, "{:.200}", format!("{decision:?}"));
            match decision {
                Decision::StartEpoch(start) => {
                    is_restore = matches!(start.cause, EpochCause::Restored { .. });
                    self.check_epoch_start(mark, &start)?;
                }
                Decision::Lease { key_index, leaves, .. } => {
                    self.get_key(mark, key_index).lease_ends.push((mark, leaves.end))
                }
                Decision::Sign(batch) => {
                    for item in batch.items {
                        if let Verdict::Bind(leaf) | Verdict::Rebind(leaf) = item.verdict {
                            let key = self.get_key(mark, item.key_index);
                            key.bound_leaves.insert(leaf);
                            key.bound_ids.insert(item.request_id.into());
                        }
                    }
                }
                Decision::Change(change) => self.check_committed_change(mark, &change.event)?,
                Decision::CloseSession { .. } => self.count_event("closed_sessions"),
                Decision::RaiseVersion { .. } if mark.position.index > 0 => {
                    self.count_event("raised_versions")
                }
                Decision::PlaceStores(ref placement)
                    if let Some(pending_move) = &placement.pending_move =>
                {
                    self.count_event(&format!("move.{:?}", pending_move.step))
                }
                Decision::Seal { suspect_keys, description, .. } => {
                    self.check_seal(!suspect_keys.is_empty(), &description)?
                }
                _ => {}
            }
        }
        Ok(is_restore)
    }

    /// `is_altered` says that a fault has changed the memory of the replica that reached `state`.
    pub fn check_applied_state(
        &mut self,
        state: AppliedState,
        is_altered: bool,
    ) -> Result<(), Violation> {
        let position = state.mark.position;
        ensure(
            state.last_refused_index.is_none() || self.causes.has_altered_state,
            Property::Consensus,
            || format!("a correct leader's decision was refused at or before {position}"),
        )?;
        if is_altered {
            self.altered_digests.insert(state.mark, state.digest);
            return Ok(());
        }
        let is_same = *self.state_digests.entry(state.mark).or_insert(state.digest) == state.digest;
        ensure(is_same, Property::Consensus, || {
            format!("two replicas have different states after {position}")
        })
    }

    /// Returns whether the altered replica's last state that can be compared differs from the others'.
    pub fn are_states_diverged(&self) -> bool {
        let mut altered = self.altered_digests.iter().rev();
        altered
            .find_map(|(mark, digest)| Some(self.state_digests.get(mark)? != digest))
            .unwrap_or(false)
    }

    fn check_seal(&mut self, has_suspect_keys: bool, description: &str) -> Result<(), Violation> {
        self.count_event(if has_suspect_keys { "seals_with_suspect_keys" } else { "seals" });
        self.has_unrestored_branch = true;
        let causes = self.causes;
        let may_suspect = causes.has_damaged_majority;
        ensure(causes.may_fork && (may_suspect || !has_suspect_keys), Property::Progress, || {
            format!("without a cause: {description}")
        })
    }

    fn check_epoch_start(&mut self, mark: Mark, start: &EpochStart) -> Result<(), Violation> {
        let name = match start.cause {
            EpochCause::Bootstrap { .. } => "cold_start.bootstrap",
            EpochCause::Automatic => "cold_start.automatic",
            EpochCause::NothingLost if start.bounds.is_empty() => "cold_start.refill",
            EpochCause::NothingLost => "cold_start.upgrade",
            EpochCause::Restored { are_stores_lost: true, .. } => "cold_start.stores_lost",
            EpochCause::Restored { .. } => "cold_start.restored",
        };
        tracing::info!(position = %mark.position, "{name} is committed");
        self.count_event(name);
        self.record_cold_start(mark);
        // An epoch that a later one has overtaken answers nothing. It commits as part of a later one's log.
        if start.epoch < self.highest_epoch {
            self.count_event("stale_cold_starts");
            return Ok(());
        }
        self.highest_epoch = start.epoch;
        for (public_key, bound) in
            self.history.get_outline(mark).public_keys.clone().iter().zip(&start.bounds)
        {
            self.check_skip(mark, public_key, *bound, start)?;
        }
        self.causes.are_stores_lost &= !are_stores_distrusted(start);
        if let EpochCause::Restored { .. } = start.cause {
            (self.has_unrestored_branch, self.causes.pending_time_skip_count) = (false, 0);
            return Ok(());
        }
        self.check_signatures_survive(mark)
    }

    /// Checks that a cold start skips every leaf that any history has leased, and few others (P4).
    fn check_skip(
        &mut self,
        mark: Mark,
        public_key: &Bytes,
        bound: u64,
        start: &EpochStart,
    ) -> Result<(), Violation> {
        let leases = self.keys[public_key].lease_ends.iter().rev().filter(|(_, end)| *end > bound);
        let leased_end = self.find_unexplained_conflict(mark, leases.copied().collect());
        let key = self.keys.get_mut(public_key).expect("a key's creation was logged");
        let name = &key.name;
        ensure(leased_end.is_none(), Property::Accounting, || {
            let leased_end = leased_end.unwrap_or_default();
            format!(
                "a cold start resumes key {name} at leaf {bound}, but leaves below {leased_end} were leased"
            )
        })?;
        let skipped = key.skipped_end.min(bound)..bound;
        key.skipped_end = key.skipped_end.max(bound);
        let lost_count =
            skipped.end - skipped.start - key.bound_leaves.range(skipped).count() as u64;
        // The leader also reserves a leaf for each request that waits.
        let waiting_count =
            self.request_ids.get(name).map_or(0, BTreeSet::len).saturating_sub(key.bound_ids.len())
                as u64;
        let is_rounded = matches!(start.cause, EpochCause::Restored { .. });
        // A skip by time covers at most the whole run (S8).
        let elapsed_ms = self.history.get_entry(mark).logged_at_ms
            + 2 * self.causes.max_clock_offset_ms
            + 3 * self.max_clock_error_ms;
        let time_skip_len = key.burst + key.max_rate * elapsed_ms.div_ceil(1000) + key.tree_len;
        let skips_by_time = is_rounded && are_stores_distrusted(start);
        let max_count = key.capacity / MAX_LOSS_DIVISOR
            + waiting_count
            + self.requested_count * self.max_session_count
            + time_skip_len * self.causes.pending_time_skip_count.max(skips_by_time.into())
            + if is_rounded { key.tree_len - 1 } else { 0 };
        ensure(lost_count <= max_count, Property::LeafLoss, || {
            format!(
                "a cold start costs key {name} {lost_count} unused leaves, more than {max_count}"
            )
        })
    }

    /// Checks that a cold start without a restore has the entry of every returned signature (P2).
    fn check_signatures_survive(&mut self, start: Mark) -> Result<(), Violation> {
        let last_restore = self.history.get_outline(start).last_restore;
        let lost = self.signatures.values().flatten().filter(|signature| {
            Some(signature.observation.mark.epoch()) >= last_restore
                && !self.history.is_ancestor(signature.binding, start)
        });
        let conflicts = lost.map(|signature| (signature.binding, signature.binding.position));
        let position = self.find_unexplained_conflict(start, conflicts.collect());
        ensure(position.is_none(), Property::Durability, || {
            format!("the cold start at {} lost a signature's entry at {position:?}", start.position)
        })
    }

    fn get_key(&mut self, mark: Mark, key_index: KeyIndex) -> &mut KeyRecord {
        let public_key = &self.history.get_outline(mark).public_keys[key_index.0 as usize];
        self.keys.get_mut(public_key).expect("a key's creation was logged")
    }
}

fn are_stores_distrusted(start: &EpochStart) -> bool {
    match start.cause {
        EpochCause::Restored { are_stores_lost, .. } => are_stores_lost,
        EpochCause::NothingLost => start.bounds.is_empty(),
        _ => false,
    }
}
