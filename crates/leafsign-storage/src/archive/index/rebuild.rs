//! Builds the runs again that are damaged, missing or adopted.
//!
//! A rebuild needs little more free space than the run that it replaces has freed. It leaves the parts
//! whose merge has no room as runs of their own, and the ordinary merges join them later.

use std::ops::Range;
use std::sync::Arc;

use super::builder::{Builder, MERGE_FAN_IN, split_chunks};
use super::run::{Coverage, GapFill, Run, parse_file_name};
use crate::{Result, StorageError, get_final_name};

/// Below this many times a damaged run's length of free space, its rebuild first frees the file.
const KEPT_RUN_SPACE_FACTOR: u64 = 4;

/// The number and the first record of a chunk that follows the ones to be built.
///
/// A placeholder that replaces the end of a chunk moves that end and all later ones, and so does its repair.
/// The chunks before a bound make up for that, so the runs after it stay.
#[derive(Clone, Copy)]
struct ChunkBound {
    number: u64,
    offset: u64,
}

impl ChunkBound {
    /// Returns the offsets at which the records of the earlier chunk `number` start. Unless a chunk's end
    /// has moved, they select the same records as the `chunk_len` bytes from `start`.
    fn locate_chunk(self, number: u64, start: u64, chunk_len: u64) -> Range<u64> {
        let end = match self.number - number - 1 {
            0 => self.offset,
            later_count => {
                (start + chunk_len).min(self.offset.saturating_sub(later_count * chunk_len))
            }
        };
        start..end.max(start + 1)
    }
}

impl Builder<'_> {
    /// Indexes `chunks`, whose first record is at `start`. The result is one run with all its filters
    /// loaded, unless the disk has no room for a merge.
    fn build_runs(
        &self,
        chunks: Range<u64>,
        mut start: u64,
        bound: ChunkBound,
    ) -> Result<Vec<Run>> {
        let (chunk_count, file_system) = (chunks.end - chunks.start, &self.segments.file_system);
        if chunk_count == 1 {
            let starts = bound.locate_chunk(chunks.start, start, self.segments.get_chunk_len());
            return Ok(vec![self.build_chunk_run(chunks, starts)?]);
        }
        let (mut parts, part_len) = (Vec::new(), chunk_count.div_ceil(MERGE_FAN_IN));
        for first in chunks.clone().step_by(part_len as usize) {
            for part in self.build_runs(first..chunks.end.min(first + part_len), start, bound)? {
                part.filters.write().clear();
                start = part.get_coverage().range.end;
                parts.push(part);
            }
        }
        let len: u64 = parts.iter().map(|part| part.file.get_len()).sum();
        // The runs of single chunks are the shortest, and their merge saves the most space.
        let has_room = part_len == 1 || len + len / 4 <= file_system.get_free_bytes()?;
        if parts.len() > MERGE_FAN_IN as usize || !has_room {
            return Ok(parts);
        }
        let parts = Vec::from_iter(parts.into_iter().map(Arc::new));
        let run = self.merge_runs(&parts)?;
        parts.iter().try_for_each(|part| file_system.remove_file(&part.file.name))?;
        Ok(vec![run])
    }

    /// Returns the runs that replace `run`, which is in use.
    pub fn rebuild_run(&self, run: &Run) -> Result<Vec<Run>> {
        let Coverage { chunks, range, .. } = run.get_coverage();
        let free_bytes = self.segments.file_system.get_free_bytes()?;
        if run.file.is_damaged() && free_bytes / KEPT_RUN_SPACE_FACTOR < run.file.get_len() {
            // Its intact pages may be all that knows the request of a damaged record.
            self.verify_records(&mut range.clone())?;
            run.file.free_damaged_bytes()?;
        }
        self.build_runs(
            chunks.clone(),
            range.start,
            ChunkBound { number: chunks.end, offset: range.end },
        )
    }

    /// Builds the runs between `previous` and `next`, at a start.
    pub fn fill_gap(
        &self,
        previous: Option<&Coverage>,
        next: &Coverage,
        max_chunk_count: u64,
    ) -> Result<GapFill> {
        let (first_number, start) = previous.map_or((0, 0), |it| (it.chunks.end, it.range.end));
        let chunks = first_number..next.chunks.start;
        tracing::warn!(?chunks, "rebuilding a missing or damaged archive index");
        let (mut unverified, end) = (start..next.range.start, next.range.start);
        let result = match self.verify_records(&mut unverified) {
            Ok(()) if unverified.start > end => return Ok(GapFill::Misaligned),
            result => result.and_then(|()| self.replace_files(chunks, start..end, max_chunk_count)),
        };
        // A concurrent repair can have changed the records since their verification.
        match result {
            Ok(runs) if runs.last().is_some_and(|it| it.get_coverage().range.end == end) => {
                Ok(GapFill::Filled(runs))
            }
            Ok(_) => Ok(GapFill::Misaligned),
            // A partial archive adopts a source's index instead.
            Err(StorageError::DamagedRecord { .. }) if !self.segments.remote.is_partial() => {
                Ok(GapFill::AwaitsRepair)
            }
            Err(error @ StorageError::Io { .. }) => Err(error),
            Err(error) => {
                tracing::warn!(cause = %error, "discarding the later indexes");
                Ok(GapFill::Failed)
            }
        }
    }

    /// Reads the records that start in `starts` as a build does, and removes the intact chunks from that range.
    pub fn verify_records(&self, starts: &mut Range<u64>) -> Result<()> {
        while !starts.is_empty() {
            self.check_cancellation()?;
            let chunk = starts.start..starts.end.min(starts.start + self.segments.get_chunk_len());
            self.checksums.verify_range(chunk.clone())?;
            starts.start = self.segments.verify_records(chunk)?;
        }
        Ok(())
    }

    /// Removes the files within `chunks`, none of which has opened, and builds its runs.
    fn replace_files(
        &self,
        chunks: Range<u64>,
        Range { mut start, end }: Range<u64>,
        max_chunk_count: u64,
    ) -> Result<Vec<Run>> {
        let (file_system, mut runs) = (&self.segments.file_system, Vec::new());
        let is_within = |other: Range<u64>| chunks.start <= other.start && other.end <= chunks.end;
        for name in file_system.list_files()? {
            if parse_file_name(get_final_name(&name)).is_some_and(is_within) {
                file_system.remove_file(&name)?;
            }
        }
        let bound = ChunkBound { number: chunks.end, offset: end };
        for chunks in split_chunks(chunks, max_chunk_count) {
            for run in self.build_runs(chunks, start, bound)? {
                run.filters.write().clear();
                start = run.get_coverage().range.end;
                runs.push(run);
            }
        }
        Ok(runs)
    }
}
