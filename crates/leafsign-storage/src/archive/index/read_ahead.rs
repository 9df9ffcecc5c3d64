//! Reads what the lookups of several requests need from the disk, with the reads overlapping.
//!
//! A retry of an old request needs up to four dependent reads: a partition's page, a run's fence page
//! and entry page, and its record. Each step starts the next read of every request before it waits.

use std::sync::Arc;

use super::terms::{Table, TermHasher, mix_bits};
use super::view::{Candidate, IndexView, Probe};
use super::{BINDING_READ_LEN, Catalog, compute_binding_hash, parse_binding};
use crate::archive::record::BindingRecord;
use crate::{Result, StorageError};

#[derive(Clone)]
pub struct ReadTask {
    pub view: Arc<IndexView>,
    pub probe: Probe,
    pub team_id: u32,
    /// Otherwise the reads end once the request is likely to be a retry.
    pub needs_records: bool,
}

/// An offset that a run lists for a request, and its record if that is intact and has the request's hash.
pub type ListedRecord = (u64, Option<BindingRecord>);

pub enum ReadResult {
    /// All that the runs of the task's view list, in order.
    Listed(Vec<ListedRecord>),
    /// Only for a task without `needs_records`.
    LikelyRetry,
    /// The lookup repeats the read, and reports the error.
    Failed(StorageError),
}

/// Returns the result of each of `tasks`.
pub fn run_reads(catalog: &Catalog, hasher: &TermHasher, tasks: &[ReadTask]) -> Vec<ReadResult> {
    let (segments, overlaps) = (&catalog.segments, tasks.len() > 1);
    for task in tasks.iter().filter(|_| overlaps) {
        task.view.prefetch_candidates(catalog, &task.probe);
    }
    let candidates = advance_tasks(tasks, tasks.iter().map(|_| Ok(Some(()))), |task, ()| {
        let ReadTask { view, probe, .. } = task;
        let candidates = view.list_filtered_candidates(catalog, probe)?;
        if !task.needs_records && candidates.iter().any(|candidate| candidate.is_likely) {
            return Ok(None);
        }
        for Candidate { run_index, .. } in &candidates {
            view.runs[*run_index].prefetch_fences(Table::Request, probe.term);
        }
        Ok(Some(candidates))
    });
    let candidates =
        advance_tasks(tasks, candidates, |ReadTask { view, probe, .. }, candidates| {
            for Candidate { run_index, .. } in &candidates {
                view.runs[*run_index].prefetch_entries(Table::Request, probe.term)?;
            }
            Ok(Some(candidates))
        });
    let offsets = advance_tasks(tasks, candidates, |task, candidates| {
        let mut offsets = Vec::new();
        for candidate in candidates {
            offsets.extend(task.view.read_offsets(&task.probe, candidate)?);
        }
        if !task.needs_records && !offsets.is_empty() {
            return Ok(None);
        }
        for &offset in offsets.iter().filter(|_| overlaps) {
            segments.prefetch_records(offset..offset + BINDING_READ_LEN as u64);
        }
        Ok(Some(offsets))
    });
    let records = advance_tasks(tasks, offsets, |ReadTask { probe, .. }, offsets| {
        let read_binding = |offset| {
            let bytes = segments.read_records(offset, segments.get_flushed_len(), BINDING_READ_LEN);
            let hash = mix_bits(probe.term, probe.key_id);
            parse_binding(&bytes.ok()?, offset)
                .filter(|it| compute_binding_hash(hasher, it) == hash)
        };
        Ok(Some(offsets.into_iter().map(|offset| (offset, read_binding(offset))).collect()))
    });
    Vec::from_iter(records.into_iter().map(|records| match records {
        Ok(Some(records)) => ReadResult::Listed(records),
        Ok(None) => ReadResult::LikelyRetry,
        Err(error) => ReadResult::Failed(error),
    }))
}

/// Runs `run_step` for each of `tasks` that has neither failed nor ended with `None`.
fn advance_tasks<T, U>(
    tasks: &[ReadTask],
    states: impl IntoIterator<Item = Result<Option<T>>>,
    mut run_step: impl FnMut(&ReadTask, T) -> Result<Option<U>>,
) -> Vec<Result<Option<U>>> {
    let states = tasks.iter().zip(states);
    states.map(|(task, state)| state?.map_or(Ok(None), |it| run_step(task, it))).collect()
}
