//! Looks request IDs up, and checks a verdict against the result, also where records are lost.
//!
//! A placeholder with unknown requests can hide a binding of any key that is older than its end.
//!
//! - The leader binds no request of such a key, until an operator accepts the loss.
//! - The check of a logged verdict passes the placeholder. The leader's lookup has covered those records,
//!   and a majority that waited for them could not even apply the acceptance.
//! - After the acceptance, every check ignores the range. So a replica that still has its records
//!   accepts the same verdicts as one that lacks them.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::is_mutant;
use leafsign_protocol::request_id::quote_request_id;
use serde::{Deserialize, Serialize};

use super::LedgerState;
use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{SignItem, Verdict};
use super::records::Records;
use crate::storage::{Archive, CachedIdHash, PlannedLookup, StorageError};

/// What the archive holds for a request ID.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Lookup {
    Unbound,
    Bound {
        leaf: u64,
    },
    /// Bound to another message.
    Conflict,
    /// Bound to a leaf that is void or faulty, and so must not sign.
    Unusable {
        leaf: u64,
    },
    /// A damaged record may hide the binding. [`LedgerState::look_up`] fails instead.
    Damaged,
    /// The key has records in a prefix that this replica has not verified yet.
    Unverified,
    /// The request may be an old retry, whose records are still being read or fetched.
    Deferred,
}

/// The ranges of the archive whose loss an operator has accepted, in order. No two overlap or touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AcceptedLosses(Arc<Vec<Range<u64>>>);

/// The latest binding outside some ignored ranges.
struct PartialLookup {
    lookup: Lookup,
    /// The start of a placeholder that is not accepted, and that may hide a later binding.
    unknown_offset: Option<u64>,
}

impl AcceptedLosses {
    pub fn covers_range(&self, range: &Range<u64>) -> bool {
        self.0.iter().any(|accepted| accepted.start <= range.start && range.end <= accepted.end)
    }

    pub fn as_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    fn insert_ranges(&mut self, mut ranges: Vec<Range<u64>>) {
        ranges.extend(self.0.iter().cloned());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let touches = next.start <= previous.end;
            if touches {
                previous.end = previous.end.max(next.end);
            }
            touches
        });
        self.0 = Arc::new(ranges);
    }
}

impl LedgerState {
    /// Does the probes and the disk reads that the lookups of `items` need. Only that of an item without
    /// a new leaf can then be [`Lookup::Deferred`]. Returns true only if none has a binding.
    pub fn prepare_lookups<'a>(
        &self,
        items: impl Iterator<Item = &'a SignItem> + Clone,
        archive: &mut Archive,
    ) -> Result<bool, StorageError> {
        archive.prepare_lookups(self.plan_lookups(items))
    }

    /// Starts the disk reads of a later [`Self::prepare_lookups`].
    pub fn start_lookups<'a>(
        &self,
        items: impl Iterator<Item = &'a SignItem> + Clone,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        archive.start_lookups(self.plan_lookups(items))
    }

    /// Returns the binding of `item`'s request ID, for the leader's verdict or for a reply.
    pub fn look_up(&self, item: &SignItem, records: &Records<'_>) -> Result<Lookup, StorageError> {
        match self.look_up_fetched(item, records) {
            Ok(Lookup::Deferred) | Err(StorageError::NotFetched { .. })
                if is_mutant!(TreatsUnfetchedAsUnbound) =>
            {
                Ok(Lookup::Unbound)
            }
            Err(StorageError::NotFetched { .. }) => Ok(Lookup::Deferred),
            result => result,
        }
    }

    fn look_up_fetched(
        &self,
        item: &SignItem,
        records: &Records<'_>,
    ) -> Result<Lookup, StorageError> {
        if let Records::Archive(archive) = records
            && archive.has_deferred_lookups()
            && (self.plan_lookups(std::iter::once(item)))
                .any(|it| archive.is_lookup_deferred((it.team_id, it.key_id, &it.request_id)))
        {
            return Ok(Lookup::Deferred);
        }
        let accepted_ranges = &self.accepted_losses.0;
        let PartialLookup { lookup, unknown_offset } =
            self.look_up_outside(item, accepted_ranges, records)?;
        if let Lookup::Bound { .. } | Lookup::Conflict = lookup {
            return Ok(lookup);
        }
        // A repair after the acceptance restores the retries that have no new leaf yet.
        if !accepted_ranges.is_empty() {
            match self.look_up_outside(item, &[], records).map(|it| it.lookup) {
                Ok(repaired @ (Lookup::Bound { .. } | Lookup::Conflict)) => return Ok(repaired),
                Ok(_) | Err(StorageError::DamagedRecord { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        match unknown_offset.filter(|_| !is_mutant!(BindsPastUnknownRequests)) {
            Some(offset) => Err(records.report_lost_record(offset)),
            None => Ok(lookup),
        }
    }

    /// Fails with `DamagedRecord` or `NotFetched` if the check of `item`'s verdict must wait.
    pub fn read_checked_records(
        &self,
        item: &SignItem,
        records: &Records<'_>,
    ) -> Result<(), StorageError> {
        match self.check_binding(item, records) {
            Err(ApplyError::Storage(error)) => Err(error),
            Ok(_) | Err(ApplyError::Check(_)) => Ok(()),
        }
    }

    /// Returns true only if [`Self::check_binding`] would accept `item` without a replaced leaf. It is
    /// that check for a prepared batch of new requests, and takes no lock.
    pub(super) fn is_known_new(&self, item: &SignItem, records: &mut Records<'_>) -> bool {
        let (Records::Archive(archive), Verdict::Bind(_), false, Some(key)) =
            (records, &item.verdict, item.is_id_quoted, self.keys.get(item.key_index.0 as usize))
        else {
            return false;
        };
        archive
            .is_known_unbound((item.team_id.0, key.identity.id.0, &item.request_id), item.id_hash)
    }

    /// Checks that `item`'s request ID may get a leaf (D1), and returns the leaf that this replaces.
    pub(super) fn check_binding(
        &self,
        item: &SignItem,
        records: &Records<'_>,
    ) -> Result<Option<u64>, ApplyError> {
        let result = self.look_up_outside(item, &self.accepted_losses.0, records);
        if let Verdict::Replace { replaced_leaf, .. } = item.verdict {
            let is_valid = match result {
                Ok(PartialLookup { lookup: Lookup::Unusable { leaf }, .. })
                    if leaf == replaced_leaf =>
                {
                    true
                }
                Ok(PartialLookup { lookup, unknown_offset }) => {
                    matches!(lookup, Lookup::Unbound | Lookup::Unusable { .. })
                        && (unknown_offset.is_some()
                            || self.is_lookup_unverified(item.key_index, records))
                        && self.get_key(item.key_index).is_unusable(replaced_leaf)
                }
                Err(StorageError::DamagedRecord { offset, .. }) if records.is_lost(offset) => {
                    self.get_key(item.key_index).is_unusable(replaced_leaf)
                }
                Err(error) => return Err(error.into()),
            };
            ensure(is_valid && self.header.has_version_5(), CheckFailure::WrongBinding)?;
            return Ok(Some(replaced_leaf));
        }
        let PartialLookup { lookup, unknown_offset } = match (result, &item.verdict) {
            (Err(StorageError::DamagedRecord { offset, .. }), Verdict::Rebind(_))
                if records.is_lost(offset) =>
            {
                PartialLookup { lookup: Lookup::Unbound, unknown_offset: Some(offset) }
            }
            // The verification that corrects the index starts only after these entries.
            (Err(StorageError::DamagedRecord { offset, .. }), Verdict::Bind(_))
                if self.is_misplaced_before_prefix_end(offset, records) =>
            {
                return Ok(None);
            }
            (result, _) => result?,
        };
        match (&item.verdict, lookup, unknown_offset) {
            (Verdict::Bind(_), Lookup::Unbound, _) => Ok(None),
            // A replay can find a misplaced copy of the binding that it appends. Any other binding's
            // leaf is spent, so `spend_leaf` refuses this verdict.
            (Verdict::Bind(leaf), Lookup::Bound { leaf: found }, _) if *leaf == found => Ok(None),
            (Verdict::Rebind(_), Lookup::Unbound | Lookup::Unusable { .. }, Some(offset)) => {
                // The replaced leaf only selects a counter, so any leaf of its kind gives the same state.
                let key = self.get_key(item.key_index);
                // Only a binding from before cluster version 4 can be void. An intact one, or that of the
                // quoted ID, can be the replaced one too.
                let can_be_void = !self.has_anchors()
                    || offset < self.unanchored_archive_len
                    || lookup != Lookup::Unbound
                    || item.is_id_quoted;
                let voided_leaves = key.voided_leaves.iter().next().filter(|_| can_be_void);
                match (key.faulty_leaves.iter().next(), voided_leaves) {
                    (Some(leaves), None) | (None, Some(leaves)) => Ok(Some(leaves.start)),
                    _ => Err(records.report_lost_record(offset).into()),
                }
            }
            (Verdict::Rebind(_), Lookup::Unusable { leaf }, None) => Ok(Some(leaf)),
            _ if is_mutant!(TrustsDecisions) => Ok(None),
            _ => Err(CheckFailure::WrongBinding.into()),
        }
    }

    pub(super) fn accept_losses(
        &mut self,
        ranges: Vec<Range<u64>>,
        records: &Records<'_>,
    ) -> Result<(), CheckFailure> {
        // A range beyond the archive would hide later bindings.
        let is_valid = |range: &Range<u64>| {
            !range.is_empty()
                && (records.is_speculative() || range.end <= records.get_archive_len())
        };
        ensure(ranges.iter().all(is_valid), CheckFailure::UnknownSubject)?;
        self.accepted_losses.insert_ranges(ranges);
        Ok(())
    }

    /// Yields one lookup for each of the [`list_request_ids`] of each item, in any order.
    fn plan_lookups<'a>(
        &self,
        items: impl Iterator<Item = &'a SignItem> + Clone,
    ) -> impl Iterator<Item = PlannedLookup<Cow<'a, str>>> {
        let plan_lookup = |item: &SignItem, request_id, id_hash| {
            let key_id = self.keys.get(item.key_index.0 as usize)?.identity.id.0;
            let (team_id, is_deferrable) = (item.team_id.0, item.verdict.get_new_leaf().is_none());
            Some(PlannedLookup { team_id, key_id, request_id, id_hash, is_deferrable })
        };
        let quoted = items.clone().filter_map(move |item| {
            plan_lookup(item, find_quoted_id(item)?, CachedIdHash::default())
        });
        let plain = items.filter_map(move |item| {
            plan_lookup(item, item.request_id.as_str().into(), item.id_hash)
        });
        plain.chain(quoted)
    }

    fn look_up_outside(
        &self,
        item: &SignItem,
        ignored_ranges: &[Range<u64>],
        records: &Records<'_>,
    ) -> Result<PartialLookup, StorageError> {
        let (mut lookup, mut unknown_offset) = (Lookup::Unbound, None);
        // The leader may know a key that is not applied yet, which has no binding here.
        let Some(key) = self.keys.get(item.key_index.0 as usize) else {
            return Ok(PartialLookup { lookup, unknown_offset });
        };
        let may_hide_binding = |range: &Range<u64>| {
            range.end > key.identity.top_summary_offset && !self.accepted_losses.covers_range(range)
        };
        for request_id in list_request_ids(item) {
            let request_id = &*request_id;
            let binding =
                records.find_binding(item.team_id, key.identity.id, request_id, ignored_ranges)?;
            // The next lookup can follow a repair, and so pass other placeholders.
            let unknown_range = records.list_unknown_ranges().into_iter().find(may_hide_binding);
            unknown_offset = unknown_offset.or(unknown_range.map(|range| range.start));
            let Some(binding) = binding else { continue };
            // Only release 0.1.0 wrote no attribution. In a later binding, quotes are part of the ID.
            let is_other_id = item.request_id != request_id && binding.attribution.is_some();
            if is_other_id && self.header.has_version_4() {
                continue;
            }
            let leaf = binding.leaf_index;
            let is_usable = !key.is_unusable(leaf);
            lookup = match binding.message_digest == item.message_digest.0 {
                true if is_usable => Lookup::Bound { leaf },
                true => Lookup::Unusable { leaf },
                false => Lookup::Conflict,
            };
            if is_usable {
                break;
            }
        }
        Ok(PartialLookup { lookup, unknown_offset })
    }
}

/// Yields the IDs under which `item` can be bound. Release 0.1.0 stored a quoted ID with its quotes.
fn list_request_ids(item: &SignItem) -> impl Iterator<Item = Cow<'_, str>> {
    find_quoted_id(item).into_iter().chain([item.request_id.as_str().into()])
}

fn find_quoted_id(item: &SignItem) -> Option<Cow<'_, str>> {
    item.is_id_quoted.then(|| quote_request_id(&item.request_id).into())
}
