//! Checks the entries that replicas log and commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use leafsign_ledger::consensus;
use leafsign_ledger::reservations::StoreChange;
use leafsign_ledger::state::{AdminEvent, Batch, Decision, EpochCause, EpochStart, KeyIndex};
use leafsign_protocol::{Mark, MessageDigest, Sectors};

use super::{Checker, KeyRecord, get_generation};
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
        let generation = get_generation(mark);
        self.logged_generations.insert(generation);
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
                    let (key, first_generation) = match change.event {
                        AdminEvent::CreateKey(key) => (key, generation),
                        AdminEvent::ImportKey { key, .. } => (key, 0),
                        _ => continue,
                    };
                    let tree_len = key.params.lower().map_or(1, |params| params.leaf_count());
                    let record = KeyRecord {
                        name: key.name.to_string(),
                        params: key.params,
                        sectors: Sectors::for_new_key(
                            key.params,
                            first_generation,
                            self.recovery_leaves.get(key.name.as_str()).copied(),
                        )
                        .expect("the ledger accepts only valid recovery_leaves"),
                        created_generation: generation,
                        is_from_version_4: self.history.get_outline(mark).cluster_version < 5,
                        imported_end: (self.first_unused_leaves.get(&key.public_key))
                            .map_or(0, |leaf| leaf.next_multiple_of(tree_len)),
                        max_rate: key.max_rate,
                        tree_len,
                        leases: Vec::new(),
                        skipped_ends: BTreeMap::new(),
                        bound_leaves: BTreeSet::new(),
                        bound_ids: BTreeSet::new(),
                        certificates: BTreeMap::new(),
                        returned_leaves: BTreeMap::new(),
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
                    let is_unused = u64::from(tree_index) * key.tree_len >= key.imported_end;
                    ensure(is_unused, Property::LeafUniqueness, || {
                        format!(
                            "top leaf {tree_index} of key {} signed before its import",
                            key.name
                        )
                    })?;
                    let certificates = key.certificates.entry(tree_index).or_default();
                    certificates.push((mark, digest));
                    let conflicts = certificates.iter().filter(|(_, other)| *other != digest);
                    let (conflicts, name) = (conflicts.copied().collect(), key.name.clone());
                    let conflict = self.find_unexplained_conflict(mark, conflicts);
                    ensure(conflict.is_none(), Property::LeafUniqueness, || {
                        format!("top leaf {tree_index} of key {name} certified two different roots")
                    })?;
                }
                Decision::StartEpoch(_)
                    if Some(generation) <= self.causes.rolled_back_generation
                        && !self.causes.is_rollback_tolerated =>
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
        self.record_voters(mark);
        let entry = self.history.get_entry(mark);
        self.max_session_count = self.max_session_count.max(entry.outline.sessions.len() as u64);
        self.check_commit_is_stored(mark)?;
        self.last_commit = Some(mark);
        let earlier = self.last_commits.insert(get_generation(mark), mark);
        let is_fork = earlier.is_some() && entry.parent != earlier;
        let is_explained =
            !is_fork || earlier.is_some_and(|earlier| self.is_separated_by_restore(earlier, mark));
        // A snapshot from before a restore is separated from it too, but has not skipped its leaves.
        let is_resumed = is_fork && earlier.is_some_and(|earlier| earlier.epoch() > mark.epoch());
        let is_forgotten = (!is_explained || is_resumed)
            && earlier.is_some_and(|earlier| self.record_fork(now_ms, earlier, mark));
        ensure(is_explained || is_forgotten, Property::Consensus, || {
            format!(
                "the committed history forks at {} although nothing was restored",
                mark.position
            )
        })?;
        // The marks of a later generation seal this one.
        let is_outdated = self.last_commits.keys().any(|other| *other > get_generation(mark));
        self.has_unrestored_branch |= is_fork || is_outdated;
        let mut is_restore = false;
        for decision in self.history.get_entry(mark).decisions.clone() {
            tracing::trace!(index = mark.position.index, "{:.200}", format!("{decision:?}"));
            match decision {
                Decision::StartEpoch(start) => {
                    is_restore = matches!(start.cause, EpochCause::Restored { .. });
                    self.check_epoch_start(mark, &start, earlier.is_none())?;
                }
                Decision::Lease { key_index, leaves, .. } => {
                    self.check_lease(mark, key_index, leaves)?
                }
                Decision::Sign(batch) => {
                    for item in batch.items {
                        if let Some(leaf) = item.verdict.get_new_leaf() {
                            self.check_not_refused(mark, &item.request_id)?;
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
                Decision::PlaceStores(placement) => match placement.change {
                    Some(StoreChange::Joint { is_revocable: true, .. }) => {
                        self.count_event("stores.Joint")
                    }
                    Some(StoreChange::Joint { .. }) => self.count_event("stores.AdoptedJoint"),
                    Some(StoreChange::Final) => self.count_event("stores.Final"),
                    None if placement.pending_move.is_some() => {
                        self.count_event("stores.MovingHeads")
                    }
                    None => {}
                },
                Decision::Seal { suspect_keys, description, .. } => {
                    self.check_seal(mark, !suspect_keys.is_empty(), &description)?
                }
                Decision::SuspectKeys { lost_mark, suspect_keys, description } => {
                    self.check_suspect_keys(mark, lost_mark, &suspect_keys, &description)?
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
        self.archive_lens.insert(state.mark, state.archive_len);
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

    /// Only a rollback makes keys suspect. A cold start also repeats the seals of earlier generations.
    fn check_seal(
        &mut self,
        mark: Mark,
        has_suspect_keys: bool,
        description: &str,
    ) -> Result<(), Violation> {
        self.count_event(if has_suspect_keys { "seals_with_suspect_keys" } else { "seals" });
        self.has_unrestored_branch = true;
        let decisions = &self.history.get_entry(mark).decisions;
        let is_cold_start = decisions.iter().any(|it| matches!(it, Decision::StartEpoch(_)));
        let lowest_generation = if is_cold_start { 0 } else { get_generation(mark) };
        let may_suspect = self.causes.rolled_back_generation >= Some(lowest_generation);
        ensure(
            self.causes.may_fork && (may_suspect || !has_suspect_keys),
            Property::Progress,
            || format!("without a cause: {description}"),
        )
    }

    /// Checks that no other generation has leased one of `leaves`, and that they are in their sector.
    fn check_lease(
        &mut self,
        mark: Mark,
        key_index: KeyIndex,
        leaves: Range<u64>,
    ) -> Result<(), Violation> {
        let (generation, key) = (get_generation(mark), self.get_key(mark, key_index));
        let conflict = key.leases.iter().find(|(other_mark, other)| {
            get_generation(*other_mark) != generation
                && other.start < leaves.end
                && leaves.start < other.end
        });
        ensure(conflict.is_none(), Property::LeafUniqueness, || {
            format!(
                "generation {generation} leases leaves {leaves:?} of key {}, like {conflict:?}",
                key.name
            )
        })?;
        ensure(leaves.start >= key.imported_end, Property::LeafUniqueness, || {
            format!("leaves {leaves:?} of key {} may have signed before its import", key.name)
        })?;
        let sector = key.get_sector(generation);
        let is_in_sector = sector.start <= leaves.start && leaves.end <= sector.end;
        ensure(is_in_sector || key.is_from_version_4, Property::Reservation, || {
            format!("leaves {leaves:?} of key {} are outside sector {sector:?}", key.name)
        })?;
        key.leases.push((mark, leaves));
        Ok(())
    }

    /// `is_first` says that nothing of its generation was committed before.
    fn check_epoch_start(
        &mut self,
        mark: Mark,
        start: &EpochStart,
        is_first: bool,
    ) -> Result<(), Violation> {
        let name = match start.cause {
            EpochCause::Bootstrap { .. } => "cold_start.bootstrap",
            _ if is_first => "cold_start.generation",
            _ => "cold_start.restored",
        };
        tracing::info!(position = %mark.position, "{name} is committed");
        self.count_event(name);
        self.record_cold_start(mark);
        let generation = get_generation(mark);
        ensure(generation <= self.causes.highest_generation, Property::LeafLoss, || {
            format!(
                "generation {generation} starts although the operator has not passed that number"
            )
        })?;
        // An epoch that a later one has overtaken answers nothing. It commits as part of a later one's log.
        let highest_epoch = self.highest_epochs.entry(generation).or_default();
        if start.epoch < *highest_epoch {
            self.count_event("stale_cold_starts");
            return Ok(());
        }
        *highest_epoch = start.epoch;
        let public_keys = self.history.get_outline(mark).public_keys.clone();
        ensure(public_keys.len() == start.bounds.len(), Property::Accounting, || {
            format!("a cold start has {} bounds for {} keys", start.bounds.len(), public_keys.len())
        })?;
        for (public_key, bound) in public_keys.iter().zip(&start.bounds) {
            self.check_skip(mark, public_key, *bound)?;
        }
        self.causes.are_stores_lost &=
            !(is_first && Some(generation) > self.causes.rolled_back_generation);
        self.has_unrestored_branch = false;
        Ok(())
    }

    /// Checks that a cold start skips the earlier sectors, every leaf that its generation has leased,
    /// and few others (P4).
    fn check_skip(&mut self, mark: Mark, public_key: &Bytes, bound: u64) -> Result<(), Violation> {
        let generation = get_generation(mark);
        let leases = self.keys[public_key].leases.iter().rev();
        let leases =
            leases.filter(|(other, it)| get_generation(*other) <= generation && it.end > bound);
        let leased_end = self
            .find_unexplained_conflict(mark, leases.map(|(other, it)| (*other, it.end)).collect());
        let has_sectors = self.has_accepted_sectors(mark, public_key);
        let key = self.keys.get_mut(public_key).expect("a key's creation was logged");
        let (name, sector, capacity) =
            (&key.name, key.get_sector(generation), key.params.capacity());
        let used_end = leased_end.or((bound < sector.start).then_some(sector.start));
        ensure(used_end.is_none(), Property::Accounting, || {
            let used_end = used_end.unwrap_or_default();
            format!(
                "a cold start resumes key {name} at leaf {bound}, but leaves below {used_end} may be used"
            )
        })?;
        if !has_sectors && generation > 0 && bound == capacity {
            self.count_event("keys_without_sectors");
            return Ok(());
        }
        let skipped_end =
            key.skipped_ends.entry(generation).or_insert(sector.start.max(key.imported_end));
        let skipped = bound.min(*skipped_end)..bound;
        *skipped_end = bound.max(*skipped_end);
        let lost_count =
            skipped.end - skipped.start - key.bound_leaves.range(skipped).count() as u64;
        // The leader also reserves a leaf for each request that waits.
        let waiting_count =
            self.request_ids.get(name).map_or(0, BTreeSet::len).saturating_sub(key.bound_ids.len())
                as u64;
        let max_count = capacity / MAX_LOSS_DIVISOR
            + waiting_count
            + self.requested_count * self.max_session_count
            + (key.tree_len - 1);
        ensure(lost_count <= max_count, Property::LeafLoss, || {
            format!(
                "a cold start costs key {name} {lost_count} unused leaves, more than {max_count}"
            )
        })
    }

    /// Returns whether the key was created with sectors, or the history of `last` has accepted some.
    fn has_accepted_sectors(&self, last: Mark, public_key: &Bytes) -> bool {
        let public_keys = &self.history.get_outline(last).public_keys;
        let mut decisions = self.history.list_decisions_backward(last);
        !self.keys[public_key].is_from_version_4
            || decisions.any(|(_, decision)| {
                matches!(decision, Decision::SetSectors(keys) if keys.iter().any(|(index, state)| {
                    state.is_accepted() && public_keys[index.0 as usize] == public_key
                }))
            })
    }

    fn get_key(&mut self, mark: Mark, key_index: KeyIndex) -> &mut KeyRecord {
        let public_key = &self.history.get_outline(mark).public_keys[key_index.0 as usize];
        self.keys.get_mut(public_key).expect("a key's creation was logged")
    }
}
