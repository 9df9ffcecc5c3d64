//! Finds misplaced bindings where no span's checksum can: among the records of release 0.3.0 before
//! their first scrub, and beside a placeholder.
//!
//! A run that was built before the misplaced write does not list such a binding. Any other index
//! reveals it as a duplicate, since a leaf is bound once. A peer's copy decides which record is wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use parking_lot::MutexGuard;

use super::conflicts::Conflict;
use super::terms::{Table, compute_leaf_term};
use super::{Catalog, Run};
use crate::{BindingRecord, Record, Result};

/// A cursor that needs more steps to reach a term seeks instead.
const MAX_CURSOR_STEP_COUNT: usize = 64;

/// Sorted like [`Table::Leaf`].
#[derive(Eq, Ord, PartialEq, PartialOrd)]
struct ScannedBinding {
    leaf_term: u64,
    offset: u64,
    time_ms: u64,
}

impl Catalog {
    /// Reports the misplaced spans and bindings in `range`, which starts with a record, and returns
    /// the lowest of their offsets.
    pub fn find_misplaced_offset(&self, range: Range<u64>) -> Result<Option<u64>> {
        let binding_offset = self.find_misplaced_binding(range.clone(), |_| Vec::new())?;
        Ok(self.checksums.find_mismatch(range)?.into_iter().chain(binding_offset).min())
    }

    /// Reports the conflicting bindings in `range`, which starts with a record, up to its first
    /// damaged record. Returns the lowest of their offsets in `range`.
    ///
    /// `list_candidates` returns the offsets after the runs at which a binding may have a duplicate.
    pub fn find_misplaced_binding(
        &self,
        range: Range<u64>,
        list_candidates: impl Fn(&BindingRecord) -> Vec<u64>,
    ) -> Result<Option<u64>> {
        let range = range.start..range.end.min(self.segments.get_flushed_len());
        if range.is_empty() {
            return Ok(None);
        }
        // The span of a duplicate can have received its checksum before the other one was read.
        let known_conflicts = self.conflicts.by_offset.lock();
        let mut pairs = Vec::from_iter(known_conflicts.range(range.clone()).filter_map(
            |(&offset, conflict)| match *conflict {
                Conflict::Duplicate { other_offset } => Some((offset, other_offset)),
                Conflict::Unlisted => None,
            },
        ));
        drop(known_conflicts);
        let mut conflicts = BTreeMap::new();
        if !self.checksums.can_verify(range.clone()) {
            let mut bindings = Vec::new();
            ignore_corruption(self.segments.scan_records(range.clone(), |range, record| {
                if let Record::Binding(binding) = record {
                    let (offset, time_ms) = (range.start, binding.wall_time_ms);
                    let leaf_term = compute_leaf_term(binding.leaf_index, binding.key_id);
                    bindings.push(ScannedBinding { leaf_term, offset, time_ms });
                    pairs
                        .extend(list_candidates(&binding).into_iter().map(|other| (offset, other)));
                }
                ControlFlow::Continue(())
            }))?;
            bindings.sort_unstable();
            for group in bindings.chunk_by(|left, right| left.leaf_term == right.leaf_term) {
                for (index, binding) in group.iter().enumerate() {
                    pairs.extend(group[..index].iter().map(|other| (binding.offset, other.offset)));
                }
            }
            for run in self.list_runs() {
                let offsets = compare_with_run(&run, &bindings, &mut pairs)?;
                conflicts.extend(offsets.into_iter().map(|offset| (offset, Conflict::Unlisted)));
            }
        }
        // An unlisted binding is the misplaced one of its pair.
        pairs.retain(|(left, right)| {
            !conflicts.contains_key(left) && !conflicts.contains_key(right)
        });
        for (left, right) in pairs {
            if left != right && self.are_records_equal(left, right)? {
                conflicts.insert(left, Conflict::Duplicate { other_offset: right });
                conflicts.insert(right, Conflict::Duplicate { other_offset: left });
            }
        }
        self.conflicts.by_offset.lock().extend(&conflicts);
        // Later reports evict earlier ones, and a repair must start at a block's first record.
        conflicts.keys().rev().for_each(|offset| _ = self.segments.report_misplaced(*offset));
        let first_offset = conflicts.range(range).next().map(|(offset, _)| *offset);
        Ok(first_offset.inspect(|offset| _ = self.segments.report_misplaced(*offset)))
    }

    /// Like [`Self::find_misplaced_binding`], but a conflict is a `DamagedRecord`.
    pub fn verify_bindings(
        &self,
        range: Range<u64>,
        list_candidates: impl Fn(&BindingRecord) -> Vec<u64>,
    ) -> Result<()> {
        let offset = self.find_misplaced_binding(range, list_candidates)?;
        offset.map_or(Ok(()), |offset| Err(self.segments.report_misplaced(offset)))
    }

    pub fn has_conflict(&self, offset: u64) -> bool {
        self.conflicts.by_offset.lock().contains_key(&offset)
    }

    /// Resolves the conflicts in `copy_range`, in which a peer's records equal the local ones except in
    /// `replaced_ranges`. If that refutes an index, it returns a guard: hold it while writing them.
    pub fn resolve_conflicts(
        &self,
        copy_range: Range<u64>,
        replaced_ranges: &[Range<u64>],
    ) -> Result<Option<MutexGuard<'_, Option<u64>>>> {
        let is_replaced = |offset: &u64| replaced_ranges.iter().any(|range| range.contains(offset));
        let is_resolved =
            |offset: &u64, _: &mut _| copy_range.contains(offset) || is_replaced(offset);
        let conflicts = Vec::from_iter(self.conflicts.by_offset.lock().extract_if(.., is_resolved));
        let mut guard = None;
        for (offset, conflict) in conflicts {
            if is_replaced(&offset) == matches!(conflict, Conflict::Duplicate { .. }) {
                self.checksums.remove_span(offset);
                if guard.is_none() {
                    let stale_offset = guard.insert(self.conflicts.stale_offset.lock());
                    **stale_offset = Some(stale_offset.map_or(offset, |other| other.min(offset)));
                    self.remove_run_file(offset)?;
                }
            }
        }
        Ok(guard)
    }

    /// Returns the offset from which the caller must index the records again.
    pub fn take_stale_offset(&self) -> Option<u64> {
        self.conflicts.stale_offset.lock().take()
    }

    /// Durably removes the file of the run that covers `offset`.
    pub fn remove_run_file(&self, offset: u64) -> Result<()> {
        let (runs, file_system) = (self.list_runs(), &self.segments.file_system);
        let run = runs.iter().find(|run| run.get_coverage().range.contains(&offset));
        run.map_or(Ok(()), |run| {
            file_system.remove_file(&run.file.name)?;
            file_system.sync_directory()
        })
    }

    fn are_records_equal(&self, left_offset: u64, right_offset: u64) -> Result<bool> {
        let flushed_len = self.segments.get_flushed_len();
        if left_offset.max(right_offset) >= flushed_len {
            return Ok(false);
        }
        let read_record =
            |offset| ignore_corruption(self.segments.read_records(offset, flushed_len, 0));
        let left = read_record(left_offset)?;
        Ok(left.is_some() && left == read_record(right_offset)?)
    }
}

/// Returns the offsets of the sorted `bindings` that `run` covers but does not list. Adds to `pairs`
/// each other offset at which it lists their leaves. A damaged page of `run` contributes nothing.
fn compare_with_run(
    run: &Run,
    bindings: &[ScannedBinding],
    pairs: &mut Vec<(u64, u64)>,
) -> Result<BTreeSet<u64>> {
    let coverage = run.get_coverage();
    let is_covered = |offset: &u64| {
        coverage.range.contains(offset)
            && !run.footer.placeholders.0.iter().any(|it| it.range.contains(offset))
    };
    let (mut unlisted_offsets, mut previous_cursor) = (BTreeSet::new(), None);
    let mut list_offsets = |term: u64| -> Result<Vec<u64>> {
        let mut cursor =
            previous_cursor.take().map_or_else(|| run.seek(Table::Leaf, term, 0), Ok)?;
        let (mut offsets, mut step_count) = (Vec::new(), 0);
        while cursor.get_entry().term < term {
            step_count += 1;
            match step_count > MAX_CURSOR_STEP_COUNT {
                true => cursor = run.seek(Table::Leaf, term, 0)?,
                false => cursor.advance()?,
            }
        }
        while cursor.get_entry().term == term {
            offsets.push(cursor.get_entry().offset);
            cursor.advance()?;
        }
        previous_cursor = Some(cursor);
        Ok(offsets)
    };
    for group in bindings.chunk_by(|left, right| left.leaf_term == right.leaf_term) {
        let times_ms = coverage.min_time_ms..=coverage.max_time_ms;
        if group.iter().any(|it| is_covered(&it.offset) || times_ms.contains(&it.time_ms))
            && let Some(listed_offsets) = ignore_corruption(list_offsets(group[0].leaf_term))?
        {
            for &ScannedBinding { offset, .. } in group {
                let other_offsets = listed_offsets.iter().filter(|other| **other != offset);
                pairs.extend(other_offsets.map(|other| (offset, *other)));
                if is_covered(&offset) && !listed_offsets.contains(&offset) {
                    unlisted_offsets.insert(offset);
                }
            }
        }
    }
    Ok(unlisted_offsets)
}

/// The failed read has already reported the damage.
fn ignore_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => result.map(Some),
    }
}
