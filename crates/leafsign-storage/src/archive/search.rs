//! Searches for bindings and events through the indexes.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;

use leafsign_protocol::request_id::unquote_request_id;

use super::ArchiveReader;
use super::checksums::DAMAGED_SPAN_DETAIL;
use super::frame::is_anchored_frame;
use super::index::Catalog;
use super::index::terms::{
    END_TERM, Entry, Table, TermHasher, WINDOW_LEN, ZONE_LEN, compute_id_term, compute_leaf_terms,
};
use super::index::{Placeholder, Run};
use super::record::{
    ArchiveRecord, BindingRecord, LostRequests, describe_damage, parse_records_at,
};
use super::segments::{PLACEHOLDER_DETAIL, Segments};
use super::span_table::MAX_WINDOW_LEN;
use crate::Result;
use crate::error::ensure_argument;

/// The least that one read of records counts toward `max_read_len`, as it can take a disk seek.
const MIN_READ_COST: u64 = 64 << 10;
/// What one skipped index entry counts toward `max_read_len`.
const ENTRY_COST: u64 = 8;
/// Windows that the disk reads at once. The count starts at 1, since a page may need only a few.
const MAX_PREFETCH_COUNT: usize = 64;

/// The conditions that a record must all meet. An event meets none but those on time.
#[derive(Clone, Debug, Default)]
pub struct SearchFilter {
    pub team_id: Option<u32>,
    pub key_id: Option<u64>,
    /// A quoted ID matches with and without its quotes, so the index of request IDs cannot find it.
    pub request_id: Option<String>,
    pub message_digest: Option<[u8; 32]>,
    pub leaf_index: Option<u64>,
    pub credential_id: Option<u64>,
    /// Unix time in milliseconds, inclusive.
    pub since_ms: Option<u64>,
    /// Unix time in milliseconds, exclusive.
    pub until_ms: Option<u64>,
}

/// The entries that lead to all records that match a filter.
#[derive(Clone)]
struct Plan {
    table: Table,
    terms: RangeInclusive<u64>,
}

struct Search<'a> {
    segments: &'a Segments,
    catalog: &'a Catalog,
    hasher: TermHasher,
    filter: &'a SearchFilter,
    plan: Option<Plan>,
    range: Range<u64>,
    /// Every match that starts in `range.start..position` has been consumed.
    position: u64,
    remaining_read_len: u64,
    visit: &'a mut dyn FnMut(ArchiveRecord<'_>) -> ControlFlow<()>,
    is_stopped: bool,
}

impl ArchiveReader {
    /// Passes the bindings and events that match `filter` and start in `range` to `visit`, in
    /// archive order. Any flushed offsets are a valid `range`.
    ///
    /// Returns the start of the range that is left, if the search has read about `max_read_len`
    /// bytes or `visit` breaks, which leaves its record in that range.
    /// A damaged index is `Corrupt` until it is rebuilt, which this call starts.
    pub fn search(
        &self,
        filter: &SearchFilter,
        range: Range<u64>,
        max_read_len: u64,
        visit: &mut dyn FnMut(ArchiveRecord<'_>) -> ControlFlow<()>,
    ) -> Result<Option<u64>> {
        let flushed_len = self.get_flushed_len();
        ensure_argument!(
            range.start <= range.end && range.end <= flushed_len,
            "range {range:?} is outside the archive of length {flushed_len}"
        );
        // A span may have been overwritten since an earlier search verified it.
        self.catalog.checksums.clear_cache();
        let hasher = self.catalog.get_hasher();
        let mut search = Search {
            segments: &self.catalog.segments,
            catalog: &self.catalog,
            filter,
            hasher,
            plan: filter.create_plan(&hasher),
            position: range.start,
            range,
            remaining_read_len: max_read_len,
            visit,
            is_stopped: false,
        };
        self.run_search(&mut search).inspect_err(|_| self.catalog.notify_workers())?;
        Ok(Some(search.position).filter(|&position| position < search.range.end))
    }

    fn run_search(&self, search: &mut Search<'_>) -> Result<()> {
        let runs = self.catalog.list_runs();
        for (index, run) in runs.iter().enumerate() {
            if index.is_multiple_of(MAX_PREFETCH_COUNT) {
                search.prefetch_runs(&runs[index..runs.len().min(index + MAX_PREFETCH_COUNT)]);
            }
            let run_end = run.get_coverage().range.end;
            if search.position < run_end && !search.is_finished() {
                search.search_run(run)?;
                search.skip_to(run_end);
            }
        }
        if search.is_finished() {
            return Ok(());
        }
        // No run covers the remaining records.
        let mut offset = self.catalog.find_scan_start(search.position)?;
        search.skip_to(offset);
        while !search.is_finished() {
            offset = search.scan_window(offset..search.position + 4 * ZONE_LEN, None)?;
        }
        Ok(())
    }
}

impl SearchFilter {
    /// Chooses the table that is usually the most selective.
    fn create_plan(&self, hasher: &TermHasher) -> Option<Plan> {
        let select_id = |id| compute_id_term(id)..=compute_id_term(id);
        let (table, terms) = if let Some(request_id) = &self.request_id
            && unquote_request_id(request_id).is_none()
        {
            (Table::Request, hasher.compute_request_terms(self.team_id, request_id))
        } else if let Some(leaf_index) = self.leaf_index {
            (Table::Leaf, compute_leaf_terms(leaf_index, self.key_id))
        } else if let Some(digest) = &self.message_digest {
            (Table::Digest, select_id(hasher.compute_digest_term(digest)))
        } else if let Some(credential_id) = self.credential_id {
            (Table::Credential, select_id(credential_id))
        } else if let Some(key_id) = self.key_id {
            (Table::Key, select_id(key_id))
        } else {
            (Table::Team, select_id(self.team_id?.into()))
        };
        Some(Plan { table, terms })
    }

    /// Returns whether a time from `min_time_ms` to `max_time_ms` can match.
    fn overlaps_times(&self, min_time_ms: u64, max_time_ms: u64) -> bool {
        min_time_ms <= max_time_ms
            && self.since_ms.is_none_or(|since_ms| since_ms <= max_time_ms)
            && self.until_ms.is_none_or(|until_ms| min_time_ms < until_ms)
    }

    fn matches_binding(&self, binding: &BindingRecord) -> bool {
        let credential_id = binding.attribution.as_ref().map(|by| by.credential_id);
        self.team_id.is_none_or(|team_id| team_id == binding.team_id)
            && self.key_id.is_none_or(|key_id| key_id == binding.key_id)
            && self.request_id.as_ref().is_none_or(|request_id| {
                *request_id == binding.request_id.as_str()
                    || unquote_request_id(request_id)
                        .is_some_and(|id| id == binding.request_id.as_str())
            })
            && self.message_digest.is_none_or(|digest| digest == binding.message_digest)
            && self.leaf_index.is_none_or(|leaf_index| leaf_index == binding.leaf_index)
            && (self.credential_id.is_none() || self.credential_id == credential_id)
    }
}

impl Search<'_> {
    /// Overlaps the two reads that each of `runs` needs for a term that few records have.
    fn prefetch_runs(&self, runs: &[Arc<Run>]) {
        let Some(Plan { table: table @ (Table::Request | Table::Digest | Table::Leaf), terms }) =
            &self.plan
        else {
            return;
        };
        let runs = runs.iter().filter(|run| {
            !self.is_finished()
                && self.position < run.get_coverage().range.end
                && self.may_run_match(run)
        });
        runs.clone().for_each(|run| run.prefetch_fences(*table, *terms.start()));
        // The search meets the same error, and reports it.
        runs.for_each(|run| _ = run.prefetch_entries(*table, *terms.start()));
    }

    fn may_run_match(&self, run: &Run) -> bool {
        let coverage = run.get_coverage();
        self.filter.overlaps_times(coverage.min_time_ms, coverage.max_time_ms)
            && self.filter.key_id.is_none_or(|key_id| run.find_key(key_id).is_some())
    }

    fn search_run(&mut self, run: &Run) -> Result<()> {
        self.check_placeholders(run)?;
        if !self.may_run_match(run) {
            return Ok(());
        }
        let Some(Plan { table, terms }) = self.plan.clone() else {
            return self.visit_zones(run, |search, zone| search.scan_window(zone, None).map(drop));
        };
        let qualifier = match table {
            Table::Request => {
                self.filter.key_id.and_then(|it| run.find_key(it)).map(|index| index as u64)
            }
            Table::Key => self.filter.team_id.map(u64::from),
            _ => None,
        };
        let is_candidate = |entry: &Entry| qualifier.is_none_or(|value| value == entry.qualifier);
        if matches!(table, Table::Request | Table::Leaf) {
            // These have few entries, under several terms.
            let mut entries = run.find_entries(table, terms)?;
            entries.retain(is_candidate);
            entries.sort_unstable_by_key(|entry| entry.offset);
            return entries.into_iter().try_for_each(|Entry { term, offset, .. }| {
                self.scan_window(offset..offset + 1, Some((table, term))).map(drop)
            });
        }
        let Some(range) = self.find_time_range(run)? else { return Ok(()) };
        self.skip_to(range.start);
        let window_len = if table == Table::Digest { 1 } else { WINDOW_LEN };
        let first_offset = self.position.saturating_sub(window_len - 1);
        let mut cursor = run.seek(table, *terms.start(), first_offset)?;
        let (mut entries, mut group_len) = (Vec::new(), 1);
        while !self.is_finished() {
            while let entry = cursor.get_entry()
                && terms.contains(&entry.term)
                && entry.offset < range.end
                && entries.len() < group_len
            {
                entries.push((
                    entry.offset..range.end.min(entry.offset + window_len),
                    is_candidate(&entry),
                ));
                cursor.advance()?;
            }
            if entries.is_empty() {
                break;
            }
            for (window, _) in entries.iter().filter(|(_, is_candidate)| *is_candidate) {
                self.segments.prefetch_records(window.clone());
            }
            for (window, is_candidate) in entries.drain(..) {
                if is_candidate {
                    self.scan_window(window, Some((table, *terms.start())))?;
                } else if !self.is_finished() {
                    self.skip_to(window.start);
                    self.add_cost(ENTRY_COST);
                }
            }
            group_len = (4 * group_len).min(MAX_PREFETCH_COUNT);
        }
        Ok(())
    }

    /// Fails if a record that `run` lists only as a placeholder could match.
    fn check_placeholders(&self, run: &Run) -> Result<()> {
        let may_match = |Placeholder { range, requests }: &&Placeholder| {
            (self.position..self.range.end).contains(&range.start)
                && (*requests != LostRequests::None || !self.needs_binding())
        };
        let Some(Placeholder { range, .. }) = run.footer.placeholders.0.iter().find(may_match)
        else {
            return Ok(());
        };
        Err(match self.segments.find_placeholder_end(range.start)? {
            Some(_) => self.segments.report_damage(range.start, PLACEHOLDER_DETAIL),
            None => run.file.report_damage("it lacks a record that was repaired since"),
        })
    }

    fn needs_binding(&self) -> bool {
        self.plan.is_some() || self.filter.request_id.is_some()
    }

    /// Returns the smallest range of whole zones that holds the records whose time matches.
    fn find_time_range(&mut self, run: &Run) -> Result<Option<Range<u64>>> {
        let coverage = run.get_coverage();
        let contains_time = |time_ms| self.filter.overlaps_times(time_ms, time_ms);
        if contains_time(coverage.min_time_ms) && contains_time(coverage.max_time_ms) {
            return Ok(Some(coverage.range.clone()));
        }
        let mut range: Option<Range<u64>> = None;
        self.visit_zones(run, |_, zone| {
            range.get_or_insert(zone.clone()).end = zone.end;
            Ok(())
        })?;
        Ok(range)
    }

    /// Calls `visit` with the range of each zone from `position` on whose times can match.
    fn visit_zones(
        &mut self,
        run: &Run,
        mut visit: impl FnMut(&mut Self, Range<u64>) -> Result<()>,
    ) -> Result<()> {
        let mut cursor = run.seek(Table::Zone, self.position / ZONE_LEN * ZONE_LEN, 0)?;
        while let zone = cursor.get_entry()
            && zone.term != END_TERM
            && !self.is_finished()
        {
            cursor.advance()?;
            if self.filter.overlaps_times(zone.offset, zone.qualifier) {
                visit(self, zone.term..cursor.get_entry().term.min(run.get_coverage().range.end))?;
            }
        }
        Ok(())
    }

    /// Visits the matches that start in `window`, which starts with a record and skips no match.
    /// Returns the start of the first record that it has not read.
    ///
    /// `first_term` is the table and the term under which the index lists the first record.
    fn scan_window(
        &mut self,
        window: Range<u64>,
        mut first_term: Option<(Table, u64)>,
    ) -> Result<u64> {
        if window.end <= self.position || self.is_finished() {
            return Ok(window.start);
        }
        let (position, filter) = (self.position, self.filter);
        let needs_binding = self.needs_binding();
        let starts = window.start..window.end.min(self.range.end);
        let needs_checksum = first_term.is_none() || self.has_unanchored_record(starts.clone())?;
        if needs_checksum {
            if let Some(start) = self.catalog.checksums.find_mismatch(starts.clone())? {
                return Err(self.segments.report_misplaced(start));
            }
            if let Some(start) = self.catalog.checksums.find_damaged_span(starts.clone())? {
                return Err(describe_damage(start, DAMAGED_SPAN_DETAIL));
            }
        }
        let mut error = None;
        let flow = self.segments.scan_records(starts, |range, record| {
            if let ArchiveRecord::Placeholder(requests) = record {
                if range.start < position || (requests == LostRequests::None && needs_binding) {
                    first_term = None;
                    return ControlFlow::Continue(());
                }
                error = Some(self.segments.report_damage(range.start, PLACEHOLDER_DETAIL));
                return ControlFlow::Break(());
            }
            if let Some((table, term)) = first_term.take()
                && !matches!(&record, ArchiveRecord::Binding(binding) if self.hasher.compute_term(table, binding) == Some(term))
            {
                error = Some(self.segments.report_misplaced(range.start));
                return ControlFlow::Break(());
            }
            let is_match = range.start >= position
                && record.get_time_ms().is_some_and(|time| filter.overlaps_times(time, time))
                && match &record {
                    ArchiveRecord::Binding(binding) => filter.matches_binding(binding),
                    _ => !needs_binding,
                };
            if is_match { (self.visit)(record) } else { ControlFlow::Continue(()) }
        })?;
        error.map_or(Ok(()), Err)?;
        let (ControlFlow::Continue(end) | ControlFlow::Break(end)) = flow;
        self.skip_to(end);
        self.is_stopped = flow.is_break();
        // A read close to the previous one needs no seek.
        let distance = end.saturating_sub(position);
        let read_cost =
            if needs_checksum && self.plan.is_some() { MAX_WINDOW_LEN } else { MIN_READ_COST };
        self.add_cost((end - window.start).max(distance.min(read_cost)));
        Ok(end)
    }

    /// Returns whether a record that starts in `starts` is valid at any offset.
    fn has_unanchored_record(&self, starts: Range<u64>) -> Result<bool> {
        let (mut offset, flushed_len) = (starts.start, self.segments.get_flushed_len());
        while offset < starts.end {
            let max_len = (starts.end - offset) as usize;
            let bytes = self.segments.read_records(offset, flushed_len, max_len)?;
            if parse_records_at(&bytes, offset)
                .flatten()
                .any(|(range, _)| !is_anchored_frame(&bytes[range]))
            {
                return Ok(true);
            }
            offset += bytes.len() as u64;
        }
        Ok(false)
    }

    fn skip_to(&mut self, offset: u64) {
        if !self.is_stopped {
            self.position = self.position.max(offset);
        }
    }

    /// Stops the search if it is over its budget, but not before it has advanced.
    fn add_cost(&mut self, read_len: u64) {
        self.remaining_read_len = self.remaining_read_len.saturating_sub(read_len);
        self.is_stopped |= self.position > self.range.start && self.remaining_read_len == 0;
    }

    fn is_finished(&self) -> bool {
        self.is_stopped || self.position >= self.range.end
    }
}
