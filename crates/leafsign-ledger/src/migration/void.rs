//! The bindings that a restore of data without heads voids (M5).
//!
//! Release 0.2.0 committed without a write to the stores. So another history may have given the leaves
//! of the bindings after its last accepted mark to other requests. The coordinator lists those leaves
//! in the restore's entry, and no replica reads its archive to apply that.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::KeyId;

use crate::ReplicaError;
use crate::consensus::Log;
use crate::state::{Batch, Decision, KeyIndex, LedgerState, RangeSet, Verdict};
use crate::storage::{ArchiveReader, ArchiveRecord, StorageError, parse_records_at};

const SCAN_BYTES: usize = 1 << 20;

type LeavesByKey = BTreeMap<KeyIndex, RangeSet>;

/// The leaves that the archive of an applied state binds.
#[derive(Clone, Debug, Default)]
pub struct BindingScan {
    /// The offset, key and leaf of each intact binding after the state's accepted mark.
    later_bindings: Vec<(u64, KeyIndex, u64)>,
    /// The leaves of the intact bindings before that mark. They are read only if a later record is lost.
    earlier_leaves: Option<LeavesByKey>,
}

impl BindingScan {
    /// Reads nothing if `state` has heads. Fails if records on both sides of the mark are damaged.
    pub fn new(
        state: &LedgerState,
        reader: &ArchiveReader,
        archive_len: u64,
    ) -> Result<Self, StorageError> {
        let (mut scan, accepted_len) = (Self::default(), state.header.accepted.archive_len);
        if state.header.has_heads() {
            return Ok(scan);
        }
        let result =
            visit_bindings(state, reader, accepted_len..archive_len, |offset, key, leaf| {
                scan.later_bindings.push((offset, key, leaf))
            });
        let has_lost_record = match result {
            Err(error) if error.is_corruption() => true,
            result => result?,
        };
        if has_lost_record {
            let leaves = scan.earlier_leaves.insert(LeavesByKey::new());
            visit_bindings(state, reader, 0..accepted_len, |_, key, leaf| {
                add_leaf(leaves, key, leaf)
            })?;
        }
        Ok(scan)
    }

    /// Returns the leaves to void in `kept`, which is the scanned state `applied` after more of `log`.
    ///
    /// A lost record can have bound any leaf, so then every leaf without an intact, accepted binding is void.
    pub fn list_voided_leaves(
        &self,
        applied: &LedgerState,
        kept: &LedgerState,
        log: &Log,
        max_version: u32,
    ) -> Result<Vec<(KeyIndex, Range<u64>)>, ReplicaError> {
        if kept.header.has_heads() {
            return Ok(Vec::new());
        }
        let mark = kept.header.accepted;
        let mut accepted = self.earlier_leaves.clone().unwrap_or_default();
        let mut voided = LeavesByKey::new();
        let mut add_binding = |is_accepted, key_index, leaf| {
            add_leaf(if is_accepted { &mut accepted } else { &mut voided }, key_index, leaf)
        };
        for &(offset, key_index, leaf) in &self.later_bindings {
            add_binding(offset < mark.archive_len, key_index, leaf);
        }
        let entries = log.iter_from(applied.history.get_next_index());
        for entry in entries.take_while(|it| it.mark.position.index < kept.history.get_next_index())
        {
            let batch = Batch::decode(entry.get_payload(), max_version)?;
            for decision in batch.into_iter().flat_map(|batch| batch.decisions) {
                let Decision::Sign(batch) = decision else { continue };
                for item in batch.items {
                    if let Verdict::Bind(leaf) | Verdict::Rebind(leaf) = item.verdict {
                        add_binding(entry.mark.position <= mark.position, item.key_index, leaf);
                    }
                }
            }
        }
        for (key_index, key) in kept.list_keys().filter(|_| self.earlier_leaves.is_some()) {
            let (leaves, mut start) = (voided.entry(key_index).or_default(), 0);
            for range in accepted.get(&key_index).into_iter().flat_map(RangeSet::iter) {
                leaves.insert(start..range.start);
                start = range.end;
            }
            leaves.insert(start..key.leaves.frontier);
        }
        let ranges = voided.iter().flat_map(|(key, leaves)| leaves.iter().map(|it| (*key, it)));
        let ranges = ranges.chain(kept.unconfirmed_leaves.iter().cloned());
        Ok(ranges.filter(|(_, leaves)| !leaves.is_empty()).collect())
    }
}

fn add_leaf(leaves: &mut LeavesByKey, key_index: KeyIndex, leaf: u64) {
    leaves.entry(key_index).or_default().insert(leaf..leaf + 1);
}

/// Passes the offset, key and leaf of each binding in `range` to `visit`, up to the first damaged record.
/// Returns whether a placeholder stands in for others.
fn visit_bindings(
    state: &LedgerState,
    reader: &ArchiveReader,
    Range { start: mut offset, end }: Range<u64>,
    mut visit: impl FnMut(u64, KeyIndex, u64),
) -> Result<bool, StorageError> {
    let mut has_placeholder = false;
    while offset < end {
        let bytes = reader.read_intact(offset, end, SCAN_BYTES)?;
        for item in parse_records_at(&bytes, offset) {
            match item? {
                (range, ArchiveRecord::Binding(binding)) => {
                    let key_index = state.key_ids[&KeyId(binding.key_id)];
                    visit(offset + range.start as u64, key_index, binding.leaf_index);
                }
                (_, ArchiveRecord::Placeholder(_)) => has_placeholder = true,
                (_, ArchiveRecord::Blob { .. }) => {}
            }
        }
        offset += bytes.len() as u64;
    }
    Ok(has_placeholder)
}

#[cfg(test)]
mod tests;
